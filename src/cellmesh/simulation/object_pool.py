"""Nodes as objects in the scheduler's process, with simulated disks."""

import contextlib
from collections.abc import Iterator, Sequence

from cellmesh.simulation.messages import Grant, Report
from cellmesh.simulation.scheduler import SimulationError
from cellmesh.simulation.worker import NodeWorker


class ObjectPool:
    concurrency = 0

    def __init__(self, workers: Sequence[NodeWorker]) -> None:
        self.workers = workers

    def run_nodes(self, nodes: list[int], grants: list[Grant]) -> Iterator[tuple[int, Report]]:
        workers = self.workers
        for node, grant in zip(nodes, grants, strict=True):
            try:
                report = workers[node].run(grant)
            except Exception as error:
                name = workers[node].host.provisioning.member.name
                cause = str(error) if isinstance(error, OSError) else repr(error)  # With its path.
                raise SimulationError(f"node {name!r} failed: {cause}") from error
            yield node, report

    def close(self) -> None:
        """Flush every node's history, even if that fails for one."""
        with contextlib.ExitStack() as stack:
            for worker in self.workers:
                stack.callback(worker.host.recorder.flush)

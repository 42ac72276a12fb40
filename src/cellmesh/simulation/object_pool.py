"""Nodes as objects in the scheduler's process, with simulated disks."""

import contextlib
from collections.abc import Iterator, Sequence

from cellmesh.simulation.huge_pages import collapse_heap_pages
from cellmesh.simulation.messages import Grant, Report
from cellmesh.simulation.scheduler import SimulationError
from cellmesh.simulation.worker import NodeWorker

# About 2 s of CPU time in a large mesh. Each call costs about 1 ms, and the copying of new pages.
COLLAPSE_INTERVAL_GRANTS = 10_000
MIN_COLLAPSE_NODE_COUNT = 200


class ObjectPool:
    def __init__(self, workers: Sequence[NodeWorker]) -> None:
        self.workers = workers
        self._grant_count = 0  # Since the last collapse.

    def run_nodes(self, nodes: list[int], grants: list[Grant]) -> Iterator[tuple[int, Report]]:
        workers = self.workers
        self._grant_count += len(grants)
        if (
            self._grant_count >= COLLAPSE_INTERVAL_GRANTS
            and len(workers) >= MIN_COLLAPSE_NODE_COUNT
        ):
            self._grant_count = 0
            collapse_heap_pages()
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

"""Nodes as objects in the scheduler's process, with simulated disks."""

from collections.abc import Iterator, Sequence

from cellmesh.simulation.messages import Grant, Report
from cellmesh.simulation.scheduler import SimulationError
from cellmesh.simulation.worker import NodeWorker


class ObjectPool:
    def __init__(self, workers: Sequence[NodeWorker]) -> None:
        self.workers = workers

    def run_nodes(self, nodes: list[int], grants: list[Grant]) -> Iterator[tuple[int, Report]]:
        workers = self.workers
        for node, grant in zip(nodes, grants, strict=True):
            try:
                report = workers[node].run(grant)
            except Exception as error:
                name = workers[node].host.provisioning.member.name
                raise SimulationError(f"node {name!r} failed: {error!r}") from error
            yield node, report

    def close(self) -> None:
        for worker in self.workers:
            worker.host.recorder.flush()

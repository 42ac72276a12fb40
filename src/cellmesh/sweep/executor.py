"""The executor of `cellmesh compare`, `capacity`, `sites` and `soak`."""

import contextlib
import functools
import logging
import pickle
from collections.abc import Iterable, Iterator
from concurrent import futures
from dataclasses import dataclass
from typing import Any, Protocol

import msgspec
import platformdirs

from cellmesh.errors import InputError
from cellmesh.simulation.forking import count_usable_cores
from cellmesh.simulation.scheduler import SimulationError
from cellmesh.sweep.checkpoints import CheckpointStore
from cellmesh.sweep.processes import LocalBackend
from cellmesh.sweep.tasks import Reply, Request, Result, Status, Task, describe_program_version

MAX_PROCESS_LOSS_COUNT = 4  # Of one task. It ends a sweep whose task kills every process.
POLL_INTERVAL_S = 0.5

_logger = logging.getLogger(__name__)


class Backend(Protocol):
    def count_slots(self) -> int:
        """Return how many requests can run at once, which is at least 1."""

    def submit_request(self, request: Request) -> futures.Future[Reply]: ...

    def read_reply(self, future: futures.Future[Reply]) -> Reply: ...

    def close(self) -> None:
        """End the requests that still run."""


@dataclass
class _Job:
    task: Task[Any]
    key: str | None
    process_loss_count: int = 0


class Executor:
    def __init__(self, backend: Backend, checkpoints: CheckpointStore) -> None:
        self._backend = backend
        self._checkpoints = checkpoints
        self._get_program_version = functools.cache(describe_program_version)
        self._has_resumed = False

    def run_tasks(self, tasks: Iterable[Task[Result]]) -> Iterator[tuple[Task[Result], Result]]:
        """Yield results as they complete. A task is taken from `tasks` only when a slot is free.

        A task's `InputError` is raised as such, and its other failures as `SimulationError`.
        """
        jobs: dict[futures.Future[Reply], _Job] = {}
        for task in tasks:
            job = _Job(task, task.compute_key(self._get_program_version(task.protocol)))
            if encoded_result := self._read_checkpoint(job):
                yield task, msgspec.msgpack.decode(encoded_result, type=task.result_type)
                continue
            jobs[self._submit_task(task)] = job
            while len(jobs) >= self._backend.count_slots():
                yield from self._collect_results(jobs)
        while jobs:
            self._backend.count_slots()  # Reports a lost scheduler, or the loss of all workers.
            yield from self._collect_results(jobs)

    def _read_checkpoint(self, job: _Job) -> bytes | None:
        encoded_result = self._checkpoints.read_result(job.key) if job.key else None
        if encoded_result and not self._has_resumed:
            self._has_resumed = True
            _logger.warning("Resuming with the finished runs of an interrupted sweep")
        return encoded_result

    def _submit_task(self, task: Task[Any]) -> futures.Future[Reply]:
        program_version = self._get_program_version(task.protocol)
        return self._backend.submit_request(
            Request(task.protocol, program_version, pickle.dumps(task))
        )

    def _collect_results(
        self, jobs: dict[futures.Future[Reply], _Job]
    ) -> Iterator[tuple[Task[Any], Any]]:
        for future in futures.wait(jobs, POLL_INTERVAL_S, futures.FIRST_COMPLETED).done:
            job, reply = jobs.pop(future), self._backend.read_reply(future)
            task = job.task
            job.process_loss_count += reply.status is Status.PROCESS_LOST
            match reply.status:
                case Status.COMPLETED:
                    if job.key:
                        self._checkpoints.write_result(job.key, reply.encoded_result)
                    yield task, msgspec.msgpack.decode(reply.encoded_result, type=task.result_type)
                case Status.REFUSED:
                    raise InputError(f"{task.description}: {reply.error}")
                case Status.OTHER_VERSION:
                    raise InputError(reply.error)
                case Status.PROCESS_LOST | Status.MACHINE_LOST if (
                    job.process_loss_count < MAX_PROCESS_LOSS_COUNT
                ):
                    _logger.warning("warning: repeating %r: %s", task.description, reply.error)
                    jobs[self._submit_task(task)] = job
                case _:
                    raise SimulationError(f"the run of {task.description} failed: {reply.error}")


@contextlib.contextmanager
def open_executor(job_count: int | None, scheduler: str | None = None) -> Iterator[Executor]:
    """Without `job_count`, use all cores. After an exception, a later executor reuses the results.

    `SystemExit` counts as the normal end, because a finished sweep exits with its verdict.
    """
    checkpoints = CheckpointStore(platformdirs.user_cache_path("cellmesh") / "sweeps")
    try:
        with contextlib.closing(_create_backend(job_count, scheduler)) as backend:
            yield Executor(backend, checkpoints)
    except SystemExit:
        checkpoints.remove_results()
        raise
    except BaseException as error:
        if checkpoints.used_keys:
            run_count = len(checkpoints.used_keys)
            error.add_note(f"Finished runs: {run_count}. Repeat the command to resume.")
        raise
    checkpoints.remove_results()


def _create_backend(job_count: int | None, scheduler: str | None) -> Backend:
    if scheduler is None:
        return LocalBackend(job_count or count_usable_cores())
    if not scheduler.strip():  # Dask would substitute an address of its own.
        raise InputError("--scheduler is empty; give an address such as tcp://HOST:8786")
    try:
        from cellmesh.sweep.cluster import ClusterBackend
    except ModuleNotFoundError as error:
        raise InputError(
            f"--scheduler needs the module {error.name}; install cellmesh with its extra `dask`"
        ) from error
    return ClusterBackend(scheduler, job_count)

"""Sweeps on a Dask cluster. Each thread of a Dask worker waits for one worker process.

In the thread itself a task would share the GIL, could not handle signals and could not be stopped.
"""

import logging
import time
import warnings
from concurrent.futures import Future

import distributed

from cellmesh.errors import InputError
from cellmesh.simulation.scheduler import SimulationError
from cellmesh.sweep.processes import WorkerPool
from cellmesh.sweep.tasks import Reply, Request, Status

CONNECT_TIMEOUT_S = 10
IDLE_TIMEOUT_S = 20  # After a sweep, the worker processes release their memory.
SLOT_COUNT_INTERVAL_S = 1

_logger = logging.getLogger(__name__)
_pool = WorkerPool(IDLE_TIMEOUT_S)  # Of a Dask worker.


def run_on_worker(request: Request) -> Reply:
    worker = distributed.get_worker()
    key = worker.get_current_task()
    is_abandoned = False

    def is_cancelled() -> bool:
        nonlocal is_abandoned
        task_state = worker.state.tasks.get(key)
        is_abandoned = task_state is None or task_state.state == "cancelled"
        return is_abandoned

    reply = _pool.run_request(request, is_cancelled)
    return Reply(Status.MACHINE_LOST, "Dask cancelled it") if is_abandoned else reply


class ClusterBackend:
    def __init__(self, address: str, max_job_count: int | None) -> None:
        self._address = address
        self._max_job_count = max_job_count
        self._thread_count: int | None = None
        self._next_count_s = 0.0
        logging.getLogger("distributed").setLevel(logging.CRITICAL)  # This class reports errors.
        try:
            self._client = distributed.Client(  # type: ignore[no-untyped-call]
                address, timeout=CONNECT_TIMEOUT_S, set_as_default=False
            )
        except (OSError, ValueError, TypeError) as error:
            raise InputError(f"cannot connect to --scheduler {address}: {error}") from error
        self._executor = self._client.get_executor(pure=False)  # type: ignore[no-untyped-call]

    def count_slots(self) -> int:
        """Follow the workers as they join and leave. Without any, one task waits for the first."""
        if time.monotonic() >= self._next_count_s:
            try:
                thread_count = sum(self._client.nthreads().values())  # type: ignore[no-untyped-call]
            except (OSError, RuntimeError, AttributeError) as error:  # The last: a closed client.
                raise self._create_disconnection_error() from error
            if thread_count == 0 != self._thread_count:
                _logger.warning("Waiting for a worker to join %s", self._address)
            self._thread_count = thread_count
            self._next_count_s = time.monotonic() + SLOT_COUNT_INTERVAL_S
        slot_count = self._thread_count or 1
        return min(slot_count, self._max_job_count or slot_count)

    def submit_request(self, request: Request) -> Future[Reply]:
        if self._client.status != "running":
            raise self._create_disconnection_error()
        with warnings.catch_warnings():  # A request holds its scenario's elevation file.
            warnings.filterwarnings("ignore", "Sending large graph")
            future: Future[Reply] = self._executor.submit(run_on_worker, request)
        return future

    def read_reply(self, future: Future[Reply]) -> Reply:
        if future.cancelled():
            raise self._create_disconnection_error()
        if (error := future.exception()) is None:
            return future.result()
        if isinstance(error, distributed.KilledWorker):
            return Reply(Status.MACHINE_LOST, "its workers were lost")
        return Reply(
            Status.FAILED,
            f"{type(error).__name__}: {error}\n"
            "The scheduler and every worker need this version of cellmesh[dask].",
        )

    def close(self) -> None:
        self._client.close()  # type: ignore[no-untyped-call]

    def _create_disconnection_error(self) -> SimulationError:
        return SimulationError(f"the connection to --scheduler {self._address} was lost")

"""Sweeps on a Dask cluster. Each thread of a Dask worker waits for one worker process.

In the thread itself a task would share the GIL, could not handle signals and could not be stopped.
"""

import asyncio
import logging
import time
import warnings
from concurrent.futures import Future
from typing import Any

import distributed

from cellmesh.errors import InputError
from cellmesh.simulation.scheduler import SimulationError
from cellmesh.sweep.processes import WorkerPool
from cellmesh.sweep.tasks import Reply, Request, Status

CONNECT_TIMEOUT_S = 10
IDLE_TIMEOUT_S = 20  # After a sweep, the worker processes release their memory.
SLOT_COUNT_INTERVAL_S = 1
REQUEST_TIMEOUT_S = 60
# Of consecutive slot counts without a heartbeat. Dask itself waits for 5 to 10 minutes.
MAX_SILENT_POLL_COUNT = 45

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


async def _request_identity(address: str) -> None:
    """`Client` has no timeout for its handshake, and cannot be closed after a failed start."""
    arguments = distributed.Security().get_connection_args("client")  # type: ignore[no-untyped-call]
    async with distributed.rpc(address, connection_args=arguments) as server:  # type: ignore[no-untyped-call]
        identity = await server.identity()
    if identity.get("type") != "Scheduler":
        raise ValueError(f"the server has type={identity.get('type')!r}, not 'Scheduler'")


class ClusterBackend:
    def __init__(self, address: str, max_job_count: int | None) -> None:
        self._address = address
        self._max_job_count = max_job_count
        self._thread_count: int | None = None
        self._next_count_s = 0.0
        self._heartbeats: dict[str, tuple[float, int]] = {}  # By worker: its time, and polls since.
        logging.getLogger("distributed").setLevel(logging.CRITICAL)  # This class reports errors.
        try:
            asyncio.run(asyncio.wait_for(_request_identity(address), CONNECT_TIMEOUT_S))
            self._client = distributed.Client(  # type: ignore[no-untyped-call]
                address, timeout=CONNECT_TIMEOUT_S, set_as_default=False
            )
        except (OSError, ValueError, TypeError, RuntimeError) as error:
            cause = str(error) or f"no scheduler answered within {CONNECT_TIMEOUT_S} s"
            raise InputError(f"cannot connect to --scheduler {address}: {cause}") from error
        self._executor = self._client.get_executor(pure=False)  # type: ignore[no-untyped-call]

    def count_slots(self) -> int:
        """Follow the workers as they join and leave. Without any, one task waits for the first."""
        if time.monotonic() >= self._next_count_s:
            try:
                self._remove_silent_workers()
                thread_count = sum(self._call_scheduler("ncores").values())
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

    def _call_scheduler(self, operation: str, **arguments: object) -> Any:
        return self._client.sync(  # type: ignore[no-untyped-call]
            getattr(self._client.scheduler, operation),
            callback_timeout=REQUEST_TIMEOUT_S,
            **arguments,
        )

    def _remove_silent_workers(self) -> None:
        """Dask then repeats their runs elsewhere. A worker without a sweep's run is left alone."""
        previous_heartbeats, self._heartbeats = self._heartbeats, {}
        for address, worker in self._call_scheduler("identity")["workers"].items():
            last_seen, poll_count = previous_heartbeats.get(address, (None, 0))
            poll_count = poll_count + 1 if last_seen == worker["last_seen"] else 0
            self._heartbeats[address] = worker["last_seen"], poll_count
            if poll_count < MAX_SILENT_POLL_COUNT:
                continue
            keys = self._call_scheduler("processing").get(address, ())
            if any(str(key).startswith(run_on_worker.__name__) for key in keys):
                _logger.warning("warning: repeating the runs of the silent worker %s", address)
                self._call_scheduler(
                    "unregister", address=address, close=False, stimulus_id="cellmesh-silent-worker"
                )

    def _create_disconnection_error(self) -> SimulationError:
        return SimulationError(f"the connection to --scheduler {self._address} was lost")

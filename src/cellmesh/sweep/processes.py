"""The worker processes of one machine, which local and Dask sweeps both use."""

import contextlib
import multiprocessing
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor

from cellmesh.simulation.forking import describe_exit_status, raise_open_file_limit
from cellmesh.sweep.tasks import Reply, Request, Status

CANCELLATION_POLL_INTERVAL_S = 0.2
# Consecutive polls, not a duration: the time for which the whole sweep is stopped does not count.
MAX_STOPPED_POLL_COUNT = 225
DESCRIPTORS_PER_PROCESS = 6  # Two once it has started.


class WorkerProcess:
    """It exits with this process, and after `idle_timeout_s` without a task unless that is 0."""

    def __init__(self, idle_timeout_s: float) -> None:
        self._directory = tempfile.mkdtemp(prefix="cellmesh-")
        self._connection, child_connection = multiprocessing.Pipe()
        descriptor = child_connection.fileno()
        environment = {
            "OPENBLAS_NUM_THREADS": "1",
            **os.environ,
            "PYTHONPATH": os.pathsep.join(sys.path),
            "TMPDIR": self._directory,
        }
        command = [sys.executable, "-P", "-m", "cellmesh.sweep.worker"]
        # The child inherits the mask, so Ctrl-C reaches only its parent.
        signal_mask = signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGINT})
        try:
            self._process = subprocess.Popen(
                [*command, str(descriptor), str(idle_timeout_s)],
                stdin=subprocess.PIPE,
                pass_fds=[descriptor],
                env=environment,
            )
        finally:
            signal.pthread_sigmask(signal.SIG_SETMASK, signal_mask)
            child_connection.close()

    @property
    def has_exited(self) -> bool:
        return self._process.poll() is not None

    def run_request(self, request: Request, is_cancelled: Callable[[], bool]) -> Reply:
        """A thread does the exchange, because a stopped process also blocks a large transfer."""
        stopped_poll_count = 0
        with ThreadPoolExecutor(1) as threads:
            exchange = threads.submit(self._exchange_request, request)
            while stopped_poll_count < MAX_STOPPED_POLL_COUNT and not is_cancelled():
                try:
                    return exchange.result(CANCELLATION_POLL_INTERVAL_S)
                except TimeoutError:
                    stopped_poll_count = stopped_poll_count + 1 if self._is_stopped() else 0
                except (EOFError, OSError):
                    break
            self._process.kill()
        cause = describe_exit_status(self._process.wait())
        if stopped_poll_count == MAX_STOPPED_POLL_COUNT:
            cause = "stayed stopped, and was killed"
        return Reply(Status.PROCESS_LOST, f"its process {cause}")

    def close(self) -> None:
        with self._process, self._connection:
            self._process.kill()
        shutil.rmtree(self._directory, ignore_errors=True)

    def _exchange_request(self, request: Request) -> Reply:
        self._connection.send(request)
        reply: Reply = self._connection.recv()
        return reply

    def _is_stopped(self) -> bool:
        options = os.WSTOPPED | os.WEXITED | os.WNOHANG | os.WNOWAIT
        state = os.waitid(os.P_PID, self._process.pid, options)
        return state is not None and state.si_code == os.CLD_STOPPED


class WorkerPool:
    """Gives each calling thread a process, and keeps it for a later call."""

    def __init__(self, idle_timeout_s: float = 0) -> None:
        self._idle_timeout_s = idle_timeout_s
        self._idle_processes: deque[WorkerProcess] = deque()

    def run_request(self, request: Request, is_cancelled: Callable[[], bool]) -> Reply:
        process = self._take_process()
        with contextlib.ExitStack() as stack:
            stack.callback(process.close)
            reply = process.run_request(request, is_cancelled)
            if reply.status is Status.COMPLETED:
                stack.pop_all()
                self._idle_processes.append(process)
        return reply

    def close(self) -> None:
        while self._idle_processes:
            self._idle_processes.pop().close()

    def _take_process(self) -> WorkerProcess:
        with contextlib.suppress(IndexError):
            while (process := self._idle_processes.pop()).has_exited:
                process.close()
            return process
        return WorkerProcess(self._idle_timeout_s)


class LocalBackend:
    def __init__(self, job_count: int) -> None:
        raise_open_file_limit(DESCRIPTORS_PER_PROCESS * job_count)
        self._job_count = job_count
        self._threads = ThreadPoolExecutor(job_count)
        self._pool = WorkerPool()
        self._is_closed = threading.Event()

    def count_slots(self) -> int:
        return self._job_count

    def submit_request(self, request: Request) -> Future[Reply]:
        return self._threads.submit(self._pool.run_request, request, self._is_closed.is_set)

    def read_reply(self, future: Future[Reply]) -> Reply:
        return future.result()

    def close(self) -> None:
        self._is_closed.set()
        self._threads.shutdown(cancel_futures=True)
        self._pool.close()

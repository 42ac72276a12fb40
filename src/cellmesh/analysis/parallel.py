"""A parallel map over forked processes, which share the loaded history without copying it.

Threads do not help here: the work is many short NumPy calls (journal/checker-speed.md).
"""

import multiprocessing
import signal
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from multiprocessing.connection import Connection
from multiprocessing.process import BaseProcess
from typing import Any, TypeVar

Item = TypeVar("Item")
Result = TypeVar("Result")

MAX_PROCESS_COUNT = 10  # Beyond this, merging the results takes longer than the time saved.


class WorkerExitError(RuntimeError):
    """A child process ended without a result, as when the system kills it for its memory."""


def _serve_items(
    function: Callable[[Any], Any], items: Sequence[Any], receiver: Connection, sender: Connection
) -> None:
    for number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(number, signal.SIG_IGN)  # The parent ends its children.
    receiver.close()  # If the parent dies, the send then fails instead of blocking.
    with suppress(BrokenPipeError):
        try:
            results = [function(item) for item in items]
        except Exception as error:
            sender.send(error)
        else:
            sender.send(results)


def map_in_processes(
    function: Callable[[Item], Result], items: Sequence[Item], job_count: int
) -> list[Result]:
    """Return the results in order. Changes that `function` makes to objects may be lost."""
    process_count = min(job_count, MAX_PROCESS_COUNT, len(items))
    if process_count <= 1:
        return [function(item) for item in items]
    with _start_processes(function, items, process_count) as receive_results:
        return receive_results()


@contextmanager
def start_call(function: Callable[[], Result], job_count: int) -> Iterator[Callable[[], Result]]:
    """Yield a function that returns the result, once. With several jobs, a child computes it."""
    if job_count <= 1:
        yield function
        return
    with _start_processes(lambda _: function(), [None], 1) as receive_results:
        yield lambda: receive_results()[0]


@contextmanager
def _start_processes(
    function: Callable[[Item], Result], items: Sequence[Item], process_count: int
) -> Iterator[Callable[[], list[Result]]]:
    context = multiprocessing.get_context("fork")
    workers: list[tuple[BaseProcess, Connection]] = []

    def receive_results() -> list[Result]:
        results: list[Any] = [None] * len(items)
        for index, (process, receiver) in enumerate(workers):
            try:
                outcome = receiver.recv()
            except EOFError:
                process.join()
                outcome = WorkerExitError(
                    f"a checker process ended with exitcode={process.exitcode}"
                )
            if isinstance(outcome, Exception):
                raise outcome
            results[index::process_count] = outcome
        return results

    try:
        for index in range(process_count):
            receiver, sender = context.Pipe(duplex=False)
            arguments = (function, items[index::process_count], receiver, sender)
            child = context.Process(target=_serve_items, args=arguments)
            child.start()
            workers.append((child, receiver))
            sender.close()
        yield receive_results
    finally:
        for process, receiver in workers:
            process.kill()
            process.join()
            receiver.close()

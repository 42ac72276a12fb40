"""A parallel map over forked processes, which share the loaded history without copying it.

Threads do not help here: the work is many short NumPy calls (journal/checker-speed.md).
"""

import multiprocessing
import signal
from collections.abc import Callable, Sequence
from contextlib import suppress
from multiprocessing.connection import Connection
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
    context = multiprocessing.get_context("fork")
    workers = []
    results: list[Any] = [None] * len(items)
    try:
        for index in range(process_count):
            receiver, sender = context.Pipe(duplex=False)
            arguments = (function, items[index::process_count], receiver, sender)
            process = context.Process(target=_serve_items, args=arguments)
            process.start()
            workers.append((process, receiver))
            sender.close()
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
    finally:
        for process, receiver in workers:
            process.kill()
            process.join()
            receiver.close()
    return results

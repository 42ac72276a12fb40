"""An ordered parallel map for work that NumPy and Arrow do outside the interpreter lock."""

from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from typing import TypeVar

Item = TypeVar("Item")
Result = TypeVar("Result")

MAX_THREAD_COUNT = 8  # Beyond this, the threads wait for the interpreter lock.


def map_in_order(
    function: Callable[[Item], Result], items: Iterable[Item], job_count: int
) -> Iterator[Result]:
    """Like `map`, on up to `job_count` threads, with two buffered results for each thread."""
    thread_count = min(job_count, MAX_THREAD_COUNT)
    if thread_count <= 1:
        yield from map(function, items)
        return
    with ThreadPoolExecutor(thread_count) as executor:
        futures: deque[Future[Result]] = deque()
        for item in items:
            futures.append(executor.submit(function, item))
            if len(futures) >= 2 * thread_count:
                yield futures.popleft().result()
        for future in futures:
            yield future.result()

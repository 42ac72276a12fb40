"""Timing and output for the benchmarks of a live mesh's interfaces."""

import statistics
import time
from collections.abc import Callable


def print_durations(name: str, durations_ms: list[float]) -> None:
    median_ms, max_ms = statistics.median(durations_ms), max(durations_ms)
    print(f"{name:44} median {median_ms:8.1f} ms   max {max_ms:8.1f} ms", flush=True)


def time_operation(name: str, run_operation: Callable[[], object], repeat_count: int = 5) -> None:
    durations_ms = []
    for _ in range(repeat_count):
        start_s = time.perf_counter()
        run_operation()
        durations_ms.append((time.perf_counter() - start_s) * 1000)
    print_durations(name, durations_ms)

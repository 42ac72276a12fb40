"""Caches of pure functions that pay only among nodes which share an interpreter.

Those nodes receive the same frames. In a process with one node, the entries only take memory.
"""

from collections.abc import Callable
from functools import lru_cache
from typing import Any, TypeVar, cast

Function = TypeVar("Function", bound=Callable[..., Any])

_cache_clearers: list[Callable[[], None]] = []


def share_results(max_entry_count: int) -> Callable[[Function], Function]:
    def add_cache(function: Function) -> Function:
        cached_function = lru_cache(max_entry_count)(function)
        _cache_clearers.append(cached_function.cache_clear)
        return cast(Function, cached_function)

    return add_cache


def clear_shared_results() -> None:
    """A process with one node calls this after its inputs, and so reuses the same memory."""
    for clear_cache in _cache_clearers:
        clear_cache()

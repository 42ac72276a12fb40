"""Pins the scheduler to one core, and each node that gets a grant to the least busy other core.

With hundreds of processes that each run for a millisecond, Linux often queues a woken one on a busy
core, or on the scheduler's, while others are idle. See journal/simulator-speed.md.
"""

import ctypes
import os
import sys
from collections.abc import Mapping

from cellmesh.simulation.forking import count_usable_cores

MIN_CORE_COUNT = 12  # With fewer, the nodes cannot spare a whole core for the scheduler.
MIN_NODE_COUNT_PER_CORE = 10  # A smaller mesh leaves most cores idle.


def is_assignment_useful(node_count: int) -> bool:
    max_core_count = node_count // MIN_NODE_COUNT_PER_CORE
    return sys.platform == "linux" and MIN_CORE_COUNT <= count_usable_cores() <= max_core_count


class CoreAssigner:
    """`process_ids` is by node. Call `close` last, so that later children get all cores."""

    def __init__(self, process_ids: Mapping[int, int]) -> None:
        self._process_ids = process_ids
        self._usable_cores = os.sched_getaffinity(0)
        # Linux has chosen the current core, so it is seldom that of another busy program.
        scheduler_core = ctypes.CDLL(None).sched_getcpu()
        self._masks = [{core} for core in self._usable_cores - {scheduler_core}]
        self._grant_counts = [0] * len(self._masks)
        self._mask_indexes: dict[int, int] = {}  # By node.
        _set_affinity(0, {scheduler_core})

    def assign_core(self, node: int) -> None:
        """Call before the node's grant is sent. It keeps its core if no other is less busy."""
        grant_counts, index = self._grant_counts, self._mask_indexes.get(node)
        min_count = min(grant_counts)
        if index is None or grant_counts[index] > min_count:
            self._mask_indexes[node] = index = grant_counts.index(min_count)
            _set_affinity(self._process_ids[node], self._masks[index])
        grant_counts[index] += 1

    def release_core(self, node: int) -> None:
        self._grant_counts[self._mask_indexes[node]] -= 1

    def close(self) -> None:
        _set_affinity(0, self._usable_cores)


def _set_affinity(process_id: int, cores: set[int]) -> None:
    try:  # noqa: SIM105, because `suppress` would add a microsecond to each grant.
        os.sched_setaffinity(process_id, cores)
    except OSError:  # A container may deny it, which only costs speed.
        pass

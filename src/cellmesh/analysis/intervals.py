"""Vectorized operations on half-open time intervals, in microseconds."""

from typing import Any, Self

import numpy as np
from numpy.typing import ArrayLike, NDArray

Integers = NDArray[np.int64]
Booleans = NDArray[np.bool_]
Floats = NDArray[np.float64]

SECOND_US = 1_000_000
TIME_BITS = 42  # 50 days; a scenario lasts at most 7.
NEVER_US = (1 << TIME_BITS) - 1


def combine_keys(keys: ArrayLike, times_us: ArrayLike) -> Integers:
    """Return integers that sort like the pairs (key, time)."""
    combined: Integers = (np.asarray(keys, np.int64) << TIME_BITS) + np.asarray(times_us, np.int64)
    return combined


def expand_ranges(starts: Integers, counts: Integers) -> Integers:
    """Concatenate `range(start, start + count)` for each start and count."""
    values: Integers = (starts - counts.cumsum() + counts).repeat(counts)
    values += np.arange(len(values))
    return values


def find_decreases(rows: Integers, orders: Integers) -> list[tuple[int, int]]:
    """Return (row, first row with the maximum) for each order below the maximum before it."""
    maximums = np.maximum.accumulate(orders)
    indexes = np.flatnonzero(orders < maximums)
    previous_indexes = maximums.searchsorted(maximums[indexes])
    return list(zip(rows[indexes].tolist(), rows[previous_indexes].tolist(), strict=True))


def merge_intervals(starts_us: Integers, ends_us: Integers) -> tuple[Integers, Integers]:
    """Return the union as sorted intervals that neither overlap nor touch."""
    starts_us, ends_us = np.sort(starts_us), np.sort(ends_us)
    is_boundary = np.ones(len(starts_us) + 1, bool)
    is_boundary[1:-1] = starts_us[1:] > ends_us[:-1]
    return starts_us[is_boundary[:-1]], ends_us[is_boundary[1:]]


class IntervalSet:
    """Intervals with integer keys, sorted by key. The starts and ends of one key are sorted."""

    def __init__(self, keys: ArrayLike, starts_us: ArrayLike, ends_us: ArrayLike) -> None:
        self.keys: Integers = np.asarray(keys, np.int64)
        self.starts_us: Integers = np.asarray(starts_us, np.int64)
        self.ends_us: Integers = np.asarray(ends_us, np.int64)
        self._sort_keys = combine_keys(self.keys, self.starts_us)

    @classmethod
    def from_rows(cls, rows: list[tuple[int, int, int]]) -> Self:
        """Take (key, start_us, end_us) in any order."""
        return cls(*np.array(sorted(rows), np.int64).reshape(-1, 3).T)

    @classmethod
    def from_mask(cls, mask: Booleans, boundaries_us: Integers) -> Self:
        """`mask[key, i]` holds from `boundaries_us[i]` to `boundaries_us[i + 1]`."""
        padded = np.zeros((mask.shape[0], mask.shape[1] + 2), bool)
        padded[:, 1:-1] = mask
        edges = np.flatnonzero(padded[:, 1:] != padded[:, :-1])
        keys, columns = np.divmod(edges, mask.shape[1] + 1)
        return cls(keys[::2], boundaries_us[columns[::2]], boundaries_us[columns[1::2]])

    def replace_bounds(self, starts_us: Integers, ends_us: Integers) -> "IntervalSet":
        """Return these keys with other bounds, without the intervals that become empty."""
        is_kept = starts_us < ends_us
        return IntervalSet(self.keys[is_kept], starts_us[is_kept], ends_us[is_kept])

    def remove_subset(self, subset: "IntervalSet") -> "IntervalSet":
        """Return the rest. The intervals of `subset` lie within these and do not overlap."""
        starts = np.sort(np.append(self._sort_keys, combine_keys(subset.keys, subset.ends_us)))
        ends = np.sort(np.append(combine_keys(self.keys, self.ends_us), subset._sort_keys))
        starts, ends = starts[starts < ends], ends[starts < ends]
        return IntervalSet(starts >> TIME_BITS, starts & NEVER_US, ends & NEVER_US)

    def _find_bounds(self, bounds_us: Integers, keys: ArrayLike, times_us: ArrayLike) -> Any:
        queries = combine_keys(keys, times_us)
        if not len(bounds_us):
            return np.full(queries.shape, -1)
        indexes = self._sort_keys.searchsorted(queries, "right") - 1
        is_inside = (indexes >= 0) & (self.keys[indexes] == keys)
        is_inside &= self.ends_us[indexes] > np.asarray(times_us)
        return np.where(is_inside, bounds_us[indexes], -1)

    def find_starts(self, keys: ArrayLike, times_us: ArrayLike) -> Integers:
        """Return the start of the interval of each key that contains each time, or -1."""
        starts_us: Integers = self._find_bounds(self.starts_us, keys, times_us)
        return starts_us

    def find_ends(self, keys: ArrayLike, times_us: ArrayLike) -> Integers:
        """Return the end of the interval of each key that contains each time, or -1."""
        ends_us: Integers = self._find_bounds(self.ends_us, keys, times_us)
        return ends_us

    def find_last_starts(self, keys: Integers, times_us: Integers) -> Integers:
        """Return the last start of each key at or before each time, or -1."""
        indexes = self._sort_keys.searchsorted(combine_keys(keys, times_us), "right")
        is_found = np.append(-1, self.keys)[indexes] == keys
        return np.where(is_found, np.append(-1, self.starts_us)[indexes], -1)

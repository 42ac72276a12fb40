"""The periods in which `loss_probability` is 1, so that no frame is received."""

import numpy as np
from numpy.typing import ArrayLike

from cellmesh.analysis.history.reading import History
from cellmesh.analysis.intervals import Integers, IntervalSet, expand_ranges


class Outages:
    """An outage ends no connection. Usable time is the time outside `intervals_us`."""

    def __init__(self, history: History) -> None:
        probabilities = {0: history.scenario.settings.channel.loss_probability}
        for action in history.actions:
            if action.action == "loss" and action.time_us < history.end_us:
                probabilities[action.time_us] = float(action.value)
        probabilities[history.end_us] = 0
        self.intervals_us: list[tuple[int, int]] = []  # Sorted and half-open.
        start_us = None
        for time_us, probability in sorted(probabilities.items()):
            if probability >= 1 and start_us is None:
                start_us = time_us
            elif probability < 1 and start_us is not None:
                self.intervals_us.append((start_us, time_us))
                start_us = None

    def contains_time(self, time_us: int) -> bool:
        return any(start_us <= time_us < end_us for start_us, end_us in self.intervals_us)

    def measure_usable_us(self, starts_us: ArrayLike, ends_us: ArrayLike) -> Integers:
        """Return the usable time from each start to each end; at most 0 if the end is earlier."""
        usable_us: Integers = np.subtract(ends_us, starts_us)
        for bounds_us in self.intervals_us:
            usable_us -= np.clip(ends_us, *bounds_us) - np.clip(starts_us, *bounds_us)
        return usable_us

    def measure_overlaps_us(
        self, intervals: IntervalSet, keys: Integers, starts_us: Integers, ends_us: Integers
    ) -> tuple[Integers, Integers]:
        """Return the usable time of each key's intervals within each window: (total, longest)."""
        first_rows = intervals.keys.searchsorted(keys)
        counts = intervals.keys.searchsorted(keys, "right") - first_rows
        rows, windows = expand_ranges(first_rows, counts), np.arange(len(keys)).repeat(counts)
        first_us = np.maximum(intervals.starts_us[rows], starts_us[windows])
        last_us = np.minimum(intervals.ends_us[rows], ends_us[windows]).clip(first_us)
        usable_us = self.measure_usable_us(first_us, last_us)
        totals_us, longest_us = np.zeros((2, len(keys)), np.int64)
        np.add.at(totals_us, windows, usable_us)
        np.maximum.at(longest_us, windows, usable_us)
        return totals_us, longest_us

    def add_usable_time(self, time_us: int, duration_us: int) -> int:
        """Return the first time that is `duration_us` of usable time after `time_us`."""
        result_us = time_us + duration_us
        for start_us, end_us in self.intervals_us:
            if time_us < end_us and start_us < result_us:
                result_us += end_us - max(start_us, time_us)
        return result_us

    def subtract_usable_time(self, time_us: int, duration_us: int) -> int:
        """Return the last time that is `duration_us` of usable time before `time_us`."""
        result_us = time_us - duration_us
        for start_us, end_us in reversed(self.intervals_us):
            if start_us < time_us and result_us < end_us:
                result_us -= min(end_us, time_us) - start_us
        return result_us

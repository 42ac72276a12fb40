"""The time from a boot until the reader shows the positions of 95% of the owners around it."""

import math

import numpy as np

from cellmesh.analysis.history.schema import POSITION
from cellmesh.analysis.intervals import SECOND_US, Integers, IntervalSet, merge_intervals
from cellmesh.analysis.truth.connectivity import SETTLED_UPTIME_US
from cellmesh.analysis.truth.run import Run
from cellmesh.analysis.truth.views import ReaderView

INITIAL_BOOTS_US = 60 * SECOND_US  # Nodes without a `start` event boot within this time.
MIN_CONNECTION_US = 600 * SECOND_US
OWNERS_PER_MISSING_POSITION = 20  # 95% are shown.


def measure_map_fills_s(run: Run, view: ReaderView, connected: IntervalSet) -> list[float]:
    """Return the fill time of each of the reader's boots that counts."""
    running = run.lifecycle.running
    starts_us, ends_us = merge_intervals(connected.starts_us, connected.ends_us)
    fills_s = []
    for boot_us in running.starts_us[running.keys == view.reader].tolist():
        reference_us = max(boot_us, INITIAL_BOOTS_US)
        is_counted = (connected.starts_us <= reference_us) & (reference_us < connected.ends_us)
        if boot_us > INITIAL_BOOTS_US:
            is_counted &= (
                running.find_starts(connected.keys, boot_us) <= boot_us - SETTLED_UPTIME_US
            )
        if (
            is_counted.any()
            and running.find_starts(view.reader, reference_us) == boot_us
            and ((starts_us <= reference_us) & (boot_us + MIN_CONNECTION_US <= ends_us)).any()
        ):
            owners, owner_ends_us = connected.keys[is_counted], connected.ends_us[is_counted]
            fills_s.append(_measure_fill_s(run, view, boot_us, owners, owner_ends_us))
    return fills_s


def _measure_fill_s(
    run: Run, view: ReaderView, boot_us: int, owners: Integers, ends_us: Integers
) -> float:
    """Each of `owners` counts until its entry in `ends_us`, when its connection breaks."""
    runs = view.find_runs(owners, np.full(len(owners), boot_us), ends_us, np.array([POSITION]))
    is_missing = run.versions.is_missing[runs.ranks]
    missing_starts_us = np.sort(runs.starts_us[is_missing])
    missing_ends_us = np.sort(runs.ends_us[is_missing])
    times_us = np.append(boot_us, missing_ends_us)  # The shown share rises only at these.
    missing_counts = missing_starts_us.searchsorted(times_us, "right")
    missing_counts -= missing_ends_us.searchsorted(times_us, "right")
    owner_counts = len(owners) - np.sort(ends_us).searchsorted(times_us, "right")
    is_filled = (owner_counts > 0) & (missing_counts * OWNERS_PER_MISSING_POSITION <= owner_counts)
    return (int(times_us[is_filled][0]) - boot_us) / SECOND_US if is_filled.any() else math.inf

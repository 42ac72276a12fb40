"""Promise 4's extreme: a copy that does not change although a newer version is within reach."""

from collections.abc import Sequence

import numpy as np

from cellmesh.analysis.intervals import (
    NEVER_US,
    SECOND_US,
    Integers,
    IntervalSet,
    combine_keys,
)
from cellmesh.analysis.truth.run import Run
from cellmesh.analysis.truth.versions import KIND_COUNT
from cellmesh.analysis.truth.views import ReaderView
from cellmesh.analysis.violations import ViolationKind, ViolationLog, format_time

STUCK_US = 900 * SECOND_US  # As long as it takes to give up on an owner that is not heard at all.


def list_outdated_periods(run: Run, view: ReaderView, connected: IntervalSet) -> Integers:
    """Return the columns (rank, start_us, end_us) of the long periods with one outdated copy."""
    runs = view.find_runs(connected.keys, connected.starts_us, connected.ends_us)
    # Showing the same copy again does not end a period.
    is_boundary = np.ones(len(runs.ranks) + 1, bool)
    is_boundary[1:-1] = (runs.ranks[1:] != runs.ranks[:-1]) | (
        runs.windows[1:] != runs.windows[:-1]
    )
    ranks, ends_us = runs.ranks[is_boundary[1:]], runs.ends_us[is_boundary[1:]]
    starts_us = np.maximum(runs.starts_us[is_boundary[:-1]], run.versions.superseded_us[ranks])
    is_long = ends_us - starts_us > STUCK_US
    return np.stack([ranks[is_long], starts_us[is_long], ends_us[is_long]])


def check_stuck_copies(
    run: Run, periods_by_reader: Sequence[Integers], first_held_us: Integers, log: ViolationLog
) -> None:
    """Report the longest stuck copy of each reader and owner.

    Only versions stored since the owner last lost a disk count as newer: others may be lost. An
    outdated copy is stuck from when another reader holds one; a missing copy, as of an owner that
    stays gone, from when the owner stores one.
    """
    versions = run.versions
    store_keys = combine_keys(versions.cells, np.where(versions.is_missing, 0, versions.stored_us))
    held_keys = combine_keys(versions.cells, first_held_us)
    # By rank: when a reader first held that version or a newer one. A rank beyond a cell's last
    # is the next cell's missing rank, or the appended entry.
    spread_us = np.minimum.accumulate(held_keys[::-1])[::-1] & NEVER_US
    spread_us = np.append(np.where(versions.is_missing, NEVER_US, spread_us), NEVER_US)
    stored_us = np.append(versions.stored_us, NEVER_US)
    for reader, (ranks, starts_us, ends_us) in enumerate(periods_by_reader):
        cells = versions.cells[ranks]
        owners = cells // KIND_COUNT
        loss_keys = combine_keys(cells, run.disks.find_last_losses_us(owners, starts_us))
        newer_ranks = np.maximum(ranks + 1, store_keys.searchsorted(loss_keys))
        available_us = np.where(
            versions.is_missing[ranks], stored_us[newer_ranks], spread_us[newer_ranks]
        )
        since_us = np.maximum(starts_us, available_us)
        usable_us = run.outages.measure_usable_us(since_us, ends_us)
        stuck = np.flatnonzero(usable_us > STUCK_US)
        stuck = stuck[(-usable_us[stuck]).argsort(kind="stable")]
        for index in stuck[np.unique(owners[stuck], return_index=True)[1]].tolist():
            detail = (
                f"shows {versions.describe_rank(ranks[index])} until "
                f"{format_time(ends_us[index])}, although the connected owner has a newer version"
            )
            log.add(since_us[index], ViolationKind.STUCK_COPY, reader, owners[index], detail)

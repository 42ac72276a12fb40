"""Promise 1 at a reader: versions never move back, and every value is one its owner stored."""

import numpy as np

from cellmesh.analysis.checks.lost_disk import are_later_writes_lost, classify_displacement
from cellmesh.analysis.history.reading import Columns
from cellmesh.analysis.intervals import Integers
from cellmesh.analysis.truth.run import Run
from cellmesh.analysis.truth.versions import KIND_COUNT
from cellmesh.analysis.truth.views import ReaderView
from cellmesh.analysis.violations import ViolationKind, ViolationLog


class ShownCopyChecker:
    def __init__(self, run: Run) -> None:
        self._run = run
        self._epoch_orders: Integers = np.unique(run.versions.epochs, return_inverse=True)[1]

    def check_reader(self, view: ReaderView, copies: Columns, log: ViolationLog) -> None:
        versions = self._run.versions
        for row in np.flatnonzero(~view.is_stored_copy & copies["is_shown"]).tolist():
            version_id = copies["version_id"][row]
            log.add(
                copies["time_us"][row],
                ViolationKind.UNSTORED_VALUE,
                view.reader,
                self._run.history.versions["owner"][version_id],
                f"shows {versions.describe_version(version_id)} with "
                f"value={versions.get_value(version_id)!r}, which the owner had not stored",
            )
        rows = np.flatnonzero(~versions.is_missing[view.ranks])
        ranks = view.ranks[rows]
        # Each order increases with the cell, so one running maximum finds each decrease. Epochs
        # compare on one disk of the reader: after a lost disk, a later session may have a lower
        # epoch.
        loss_times_us = self._run.disks.loss_times_us[view.reader]
        disks = versions.cells[ranks] * (len(loss_times_us) + 1)
        disks += np.searchsorted(loss_times_us, view.times_us[rows])
        is_reported = np.zeros(len(rows), bool)
        for kind, orders in (
            (ViolationKind.VERSION_REGRESSION, ranks),
            (
                ViolationKind.EPOCH_DECREASED,
                disks * len(versions.cells) + self._epoch_orders[ranks],
            ),
            (ViolationKind.LATER_WRITE_DISPLACED, versions.write_ranks[ranks]),
        ):
            maximums = np.maximum.accumulate(orders)
            indexes = np.flatnonzero((orders < maximums) & ~is_reported)
            is_reported[indexes] = True
            previous_ranks = ranks[maximums.searchsorted(maximums[indexes])]
            for row, previous_rank in zip(rows[indexes], previous_ranks, strict=True):
                self._report_decrease(kind, view, row, previous_rank, log)

    def _report_decrease(
        self, kind: ViolationKind, view: ReaderView, row: int, previous_rank: int, log: ViolationLog
    ) -> None:
        versions = self._run.versions
        rank = view.ranks[row]
        if versions.session_orders[rank] < versions.session_orders[previous_rank]:
            kind = ViolationKind.OLD_SESSION_PREFERRED
        detail = (
            f"shows {versions.describe_rank(rank)} after {versions.describe_rank(previous_rank)}"
        )
        if kind is ViolationKind.LATER_WRITE_DISPLACED:
            kind = classify_displacement(self._run, kind, rank, previous_rank)
            if are_later_writes_lost(self._run, view, row):
                kind = ViolationKind.UNORDERED_AFTER_DISK_LOSS
            detail += f"; it republishes {versions.describe_rank(versions.write_ranks[rank])}"
        log.add(view.times_us[row], kind, view.reader, view.cells[row] // KIND_COUNT, detail)

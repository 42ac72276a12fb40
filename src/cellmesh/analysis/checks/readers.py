"""Promise 1 at a reader: versions never move back, and every value is one its owner stored."""

import numpy as np

from cellmesh.analysis.checks.epochs import ShownEpochIndex
from cellmesh.analysis.checks.lost_disk import are_later_writes_lost, is_earlier_write_winner
from cellmesh.analysis.history.reading import Columns
from cellmesh.analysis.intervals import Integers, find_decreases
from cellmesh.analysis.truth.run import Run
from cellmesh.analysis.truth.versions import KIND_COUNT
from cellmesh.analysis.truth.views import ReaderView
from cellmesh.analysis.violations import ViolationKind, ViolationLog

_EXEMPT = ViolationKind.UNORDERED_AFTER_DISK_LOSS


class ShownCopyChecker:
    def __init__(self, run: Run) -> None:
        self._run = run
        self._epochs = ShownEpochIndex(run)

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
        rows = np.flatnonzero(~versions.is_missing[view.ranks] & view.is_recorded)
        findings: dict[int, tuple[ViolationKind, int]] = {}  # (kind, previous row) by row.
        for row, previous_row in self._find_earlier_writes(view, rows):
            findings[row] = (self._classify_earlier_write(view, row, previous_row), previous_row)
        for row, previous_row in self._find_earlier_stores(view, rows):
            kind = self._classify_regression(view.ranks[row], view.ranks[previous_row])
            findings.setdefault(row, (kind, previous_row))
        for row, previous_row in self._epochs.find_session_decreases(view, rows):
            if row not in findings or findings[row][0] is _EXEMPT:
                kind = self._classify_regression(view.ranks[row], view.ranks[previous_row])
                findings[row] = (kind, previous_row)
        for row, previous_row in self._epochs.find_decreases(view, rows):
            if row not in findings or findings[row][0] is _EXEMPT:
                findings[row] = (ViolationKind.EPOCH_DECREASED, previous_row)
        for row, (kind, previous_row) in findings.items():
            rank, previous_rank = view.ranks[[row, previous_row]]
            detail = f"shows {versions.describe_rank(rank)} after "
            detail += versions.describe_rank(previous_rank)
            if (write_rank := versions.write_ranks[rank]) != rank:
                detail += f"; it was written as {versions.describe_rank(write_rank)}"
            log.add(view.times_us[row], kind, view.reader, view.cells[row] // KIND_COUNT, detail)

    def _find_earlier_writes(self, view: ReaderView, rows: Integers) -> list[tuple[int, int]]:
        """Return (row, previous row) where a write follows one that was truly made later.

        A version that was written twice counts as its first write, unless that is a decrease.
        """
        versions, ranks = self._run.versions, view.ranks[rows]
        orders = versions.write_ranks[versions.first_store_ranks[ranks]]
        indexes = np.flatnonzero(orders < np.maximum.accumulate(orders))
        orders[indexes] = versions.write_ranks[ranks[indexes]]
        return find_decreases(rows, orders)

    def _find_earlier_stores(self, view: ReaderView, rows: Integers) -> list[tuple[int, int]]:
        """Return (row, previous row) where a version follows one that replaced it knowingly."""
        versions = self._run.versions

        def is_replaced(rank: int, later_rank: int) -> bool:
            owner, version_id = int(versions.cells[rank]) // KIND_COUNT, versions.version_ids[rank]
            stored_us = versions.stored_us[[rank, later_rank]].tolist()
            return versions.write_ranks[rank] == versions.write_ranks[later_rank] and (
                versions.origin_version_ids[later_rank] == version_id
                or self._run.disks.is_inherited(owner, *stored_us)
            )

        decreases = find_decreases(rows, view.ranks[rows])
        return [pair for pair in decreases if is_replaced(*view.ranks[list(pair)])]

    def _classify_earlier_write(
        self, view: ReaderView, row: int, previous_row: int
    ) -> ViolationKind:
        rank, previous_rank = view.ranks[[row, previous_row]]
        if is_earlier_write_winner(
            self._run, rank, previous_rank, int(view.times_us[row])
        ) or are_later_writes_lost(self._run, view, row):
            return _EXEMPT
        if rank > previous_rank:
            return ViolationKind.LATER_WRITE_DISPLACED
        return self._classify_regression(rank, previous_rank)

    def _classify_regression(self, rank: int, previous_rank: int) -> ViolationKind:
        session_orders = self._run.versions.session_orders
        if session_orders[rank] < session_orders[previous_rank]:
            return ViolationKind.OLD_SESSION_PREFERRED
        return ViolationKind.VERSION_REGRESSION

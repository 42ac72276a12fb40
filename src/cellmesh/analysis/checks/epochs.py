"""What the numbers in a history claim about order. No write is ranked by them.

A session's epoch rises on one disk. A version's fields are opaque unless its `session_id` names a
session of its owner, as in the histories of earlier releases. It then has that session's epoch.
"""

from itertools import pairwise

import numpy as np

from cellmesh.analysis.history.schema import EventType
from cellmesh.analysis.intervals import Integers, find_decreases
from cellmesh.analysis.truth.run import Run
from cellmesh.analysis.truth.versions import KIND_COUNT
from cellmesh.analysis.truth.views import ReaderView
from cellmesh.analysis.violations import ViolationKind, ViolationLog


def _list_session_ranks(run: Run) -> Integers:
    """Return the ranks of the first stores of the versions that name a session."""
    versions, columns = run.versions, run.history.versions
    keys = [owner << 32 | each for owner, sessions in run.sessions.items() for each in sessions]
    is_named = np.isin(columns["owner"].astype(np.int64) << 32 | columns["session_id"], keys)
    return np.sort(versions.first_ranks[is_named & (versions.first_ranks >= 0)])


def check_owner_epochs(run: Run, log: ViolationLog) -> None:
    for previous, event in pairwise(run.history.iterate_events(EventType.SESSION_STARTED)):
        if (
            previous.node == event.node
            and event.epoch <= previous.epoch
            and not run.disks.has_lost_disk(event.node, previous.time_us, event.time_us)
        ):
            detail = f"opens epoch={event.epoch} after epoch={previous.epoch} on the same disk"
            log.add(event.time_us, ViolationKind.EPOCH_NOT_RAISED, event.node, event.node, detail)
    versions, ranks = run.versions, _list_session_ranks(run)
    session_ids, sequences = (
        run.history.versions[name][versions.version_ids[ranks]]
        for name in ("session_id", "sequence")
    )
    is_same_session = (np.diff(versions.cells[ranks]) == 0) & (np.diff(session_ids) == 0)
    for index in np.flatnonzero(is_same_session & (np.diff(sequences) < 0)).tolist():
        previous_rank, rank = ranks[index : index + 2]
        owner, kind = versions.cells[rank] // KIND_COUNT, ViolationKind.VERSION_REGRESSION
        detail = f"stores {versions.describe_rank(rank)}, after "
        detail += versions.describe_rank(previous_rank)
        log.add(versions.stored_us[rank], kind, owner, owner, detail)


def has_raised_epoch(run: Run, rank: int, time_us: int) -> bool:
    """Return whether the owner's disk at `time_us` had raised its epoch above that of `rank`."""
    versions = run.versions
    owner = int(versions.cells[rank]) // KIND_COUNT
    sessions = run.sessions[owner]
    named = sessions.get(run.history.versions["session_id"][versions.version_ids[rank]])
    return named is not None and any(
        session.is_raised
        and session.epoch > named.epoch
        and session.started_us > versions.stored_us[rank]
        and run.disks.is_inherited(owner, session.started_us, time_us)
        for session in sessions.values()
    )


class ShownEpochIndex:
    def __init__(self, run: Run) -> None:
        self._run = run
        versions, ranks = run.versions, _list_session_ranks(run)
        epochs = run.history.versions["epoch"][versions.version_ids[ranks]]
        orders = np.full(len(versions.cells), -1)
        orders[ranks] = np.unique(epochs, return_inverse=True)[1]
        self._orders: Integers = orders[versions.first_store_ranks]

    def find_session_decreases(self, view: ReaderView, rows: Integers) -> list[tuple[int, int]]:
        """Return (row, previous row) where a version names an earlier session or sequence."""
        rows = rows[self._orders[view.ranks[rows]] >= 0]
        return find_decreases(rows, self._run.versions.first_store_ranks[view.ranks[rows]])

    def find_decreases(self, view: ReaderView, rows: Integers) -> list[tuple[int, int]]:
        """Return (row, previous row) where a cell's epoch falls on one disk of the reader."""
        rows = rows[self._orders[view.ranks[rows]] >= 0]
        loss_times_us = self._run.disks.loss_times_us[view.reader]
        disks = view.cells[rows].astype(np.int64) * (len(loss_times_us) + 1)
        disks += np.searchsorted(loss_times_us, view.times_us[rows])
        return find_decreases(rows, disks * len(self._orders) + self._orders[view.ranks[rows]])

"""The transitions of owners to gone, as each reader's clients see them."""

import numpy as np

from cellmesh.analysis.history.reading import EVENT_TYPES, History
from cellmesh.analysis.history.schema import EventType
from cellmesh.analysis.intervals import NEVER_US, Booleans, Integers, IntervalSet
from cellmesh.analysis.truth.views import ReaderView


class GoneStates:
    """When each reader called an owner gone: from a report to its withdrawal or the next boot."""

    def __init__(self, history: History) -> None:
        events = history.events
        rows = history.find_events(EventType.OWNER_GONE, EventType.GONE_WITHDRAWN, EventType.BOOT)
        self._readers, self._owners, self._times_us = (
            events[name][rows].astype(np.int64) for name in ("node", "owner", "time_us")
        )
        self._is_report = np.isin(rows, history.find_events(EventType.OWNER_GONE))

    def compute_intervals(self, reader: int) -> IntervalSet:
        """Return an interval for each report, with the owner as the key. They may overlap."""
        rows = np.arange(*self._readers.searchsorted([reader, reader + 1]))
        boot_rows = rows[self._owners[rows] < 0]
        rows = rows[self._owners[rows].argsort(kind="stable")]
        reports, withdrawals = rows[self._is_report[rows]], rows[~self._is_report[rows]]
        row_count = len(self._owners)
        keys = np.append(
            self._owners[withdrawals] * row_count + withdrawals, np.iinfo(np.int64).max
        )
        offsets = self._owners[reports] * row_count
        end_rows = np.minimum(
            keys[keys.searchsorted(offsets + reports)] - offsets,
            np.append(boot_rows, row_count)[boot_rows.searchsorted(reports)],
        )
        ends_us = np.where(
            end_rows < row_count, self._times_us.take(end_rows, mode="clip"), NEVER_US
        )
        return IntervalSet(self._owners[reports], self._times_us[reports], ends_us)


class GoneReports:
    """The rows are gone reports and disk events, by reader. A disk event's owner is negative."""

    def __init__(self, history: History) -> None:
        events = history.events
        rows = history.find_events(
            EventType.OWNER_GONE, EventType.WIPE, EventType.SNAPSHOT, EventType.RESTORE
        )
        rows = rows[events["owner"][rows] < history.node_count]
        self._readers, self.owners, self._times_us, self._types = (
            events[name][rows].astype(np.int64) for name in ("node", "owner", "time_us", "type")
        )
        self._is_restored: Booleans = events["is_restored"][rows]

    def find_readers(self, owner: int, first_us: int, last_us: int) -> Integers:
        """Return the readers that newly reported `owner` gone from `first_us` to `last_us`."""
        is_inside = (first_us <= self._times_us) & (self._times_us <= last_us)
        readers: Integers = self._readers[is_inside & (self.owners == owner) & ~self._is_restored]
        return readers

    def list_transitions(self, view: ReaderView) -> tuple[Integers, Integers]:
        """Return the columns (owner, time_us).

        A report restored at boot is none if the owner was gone when the reader last used that disk.
        """
        rows = np.arange(*self._readers.searchsorted([view.reader, view.reader + 1]))
        if self._is_restored[rows].any():
            rows = np.setdiff1d(rows, self._find_continued_reports(view, rows))
        rows = rows[self.owners[rows] >= 0]
        return self.owners[rows], self._times_us[rows]

    def _find_continued_reports(self, view: ReaderView, rows: Integers) -> list[int]:
        gone_since_us: dict[int, int] = {}  # By owner, on the current disk.
        snapshot_owners: list[int] = []
        continued_rows = []

        def is_gone(owner: int, time_us: int) -> bool:
            since_us = gone_since_us.get(owner)
            return since_us is not None and not view.has_shown_owner(owner, since_us, time_us)

        for row in rows.tolist():
            owner, time_us = int(self.owners[row]), int(self._times_us[row])
            match EVENT_TYPES[self._types[row]]:
                case EventType.OWNER_GONE:
                    if self._is_restored[row] and is_gone(owner, time_us):
                        continued_rows.append(row)
                    gone_since_us[owner] = time_us
                case EventType.SNAPSHOT:
                    snapshot_owners = [each for each in gone_since_us if is_gone(each, time_us)]
                case EventType.RESTORE:
                    gone_since_us = dict.fromkeys(snapshot_owners, time_us)
                case EventType.WIPE:
                    gone_since_us = {}
        return continued_rows

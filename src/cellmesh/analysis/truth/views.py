"""What one reader showed for each cell over time."""

import copy
from collections.abc import Iterable
from typing import NamedTuple

import numpy as np

from cellmesh.analysis.history.reading import NULL, Columns, History
from cellmesh.analysis.history.schema import EventType
from cellmesh.analysis.intervals import (
    NEVER_US,
    Booleans,
    Integers,
    combine_keys,
    expand_ranges,
)
from cellmesh.analysis.truth.versions import KIND_COUNT, VersionIndex, get_cells, list_used_kinds


class Runs(NamedTuple):
    """Non-empty periods with one shown rank, each inside the queried window `windows[i]`."""

    windows: Integers
    ranks: Integers
    starts_us: Integers
    ends_us: Integers


class ResetIndex:
    """The events after which a reader shows nothing of one owner, or of any."""

    def __init__(self, history: History) -> None:
        self._events = history.events
        self._node_count = history.node_count
        self.kinds = list_used_kinds(history)
        self._rows = history.find_events(EventType.CRASH, EventType.STOP, EventType.OWNER_GONE)
        self._rows = self._rows[self._events["owner"][self._rows] < history.node_count]
        self._first_indexes = self._events["node"][self._rows].searchsorted(
            np.arange(history.node_count + 1)
        )

    def list_resets(self, reader: int) -> tuple[Integers, Integers, Integers]:
        """Return (cell, time_us, copy_row_count) columns. The first rows are at 0."""
        rows = self._rows[self._first_indexes[reader] : self._first_indexes[reader + 1]]
        owners, times_us, copy_row_counts = (
            np.concatenate([[first_value], self._events[name][rows]], dtype=np.int64)
            for name, first_value in (("owner", NULL), ("time_us", 0), ("copy_row_count", 0))
        )
        counts = np.where(owners == NULL, self._node_count, 1)
        return (
            get_cells(expand_ranges(owners.clip(0), counts)[:, None], self.kinds).ravel(),
            times_us.repeat(counts * len(self.kinds)),
            copy_row_counts.repeat(counts * len(self.kinds)),
        )


class ReaderView:
    """Each change of a shown cell, sorted by cell and then in order. Each cell has a row at 0.

    It has the cells of `kinds`.

    Copies that their owner had not stored are left out. When the owner stores a shown version
    again, the view gets a row with the new rank. `is_recorded` is false for such a row.
    """

    def __init__(
        self, reader: int, copies: Columns, versions: VersionIndex, resets: ResetIndex
    ) -> None:
        self.reader = reader
        self.kinds = resets.kinds
        self._is_missing = versions.is_missing
        ranks = versions.find_ranks(copies["version_id"], copies["time_us"])
        cells = versions.cells[ranks]
        self.is_stored_copy: Booleans = (ranks != NULL) & (
            versions.stored_us[ranks] <= copies["time_us"]
        )
        is_foreign = self.is_stored_copy & (cells // KIND_COUNT != reader)
        self.held_ranks: Integers = versions.first_store_ranks[ranks[is_foreign]]
        self.held_times_us: Integers = copies["time_us"][is_foreign]
        shown_rows = np.flatnonzero(is_foreign & copies["is_shown"])
        reset_cells, reset_times_us, copy_row_counts = resets.list_resets(reader)
        # `sources` indexes the concatenation of the shown rows and the resets.
        sources = np.insert(
            np.arange(len(shown_rows)),
            shown_rows.searchsorted(copy_row_counts),
            len(shown_rows) + np.arange(len(reset_cells)),
        )
        cells = np.append(cells[shown_rows], reset_cells).astype(np.int16)
        sources = sources[cells[sources].argsort(kind="stable")]
        self.cells = cells[sources]
        self.ranks: Integers = np.append(ranks[shown_rows], versions.missing_ranks[reset_cells])[
            sources
        ]
        self.times_us: Integers = np.append(copies["time_us"][shown_rows], reset_times_us)[sources]
        self.is_recorded: Booleans = np.ones(len(sources), bool)
        self._ends_us = self._compute_ends_us()
        while len(rows := np.flatnonzero(versions.repeated_us[self.ranks] < self._ends_us)):
            ranks = versions.next_ranks[self.ranks[rows]]
            self.cells = np.insert(self.cells, rows + 1, self.cells[rows])
            self.ranks = np.insert(self.ranks, rows + 1, ranks)
            self.times_us = np.insert(self.times_us, rows + 1, versions.stored_us[ranks])
            self.is_recorded = np.insert(self.is_recorded, rows + 1, False)
            self._ends_us = self._compute_ends_us()
        self._sort_keys = combine_keys(self.cells, self.times_us)

    def fill_periods(
        self, periods: Iterable[tuple[int, int, int]], versions: VersionIndex
    ) -> "ReaderView":
        """Return a copy that shows each (rank, start_us, end_us)."""
        view = copy.copy(self)
        for rank, start_us, end_us in periods:
            cell = versions.cells[rank]
            times_us = np.array([start_us, end_us][: 1 + (end_us < NEVER_US)])
            rows = view.find_rows(np.full(len(times_us), cell), times_us)
            view.cells = np.insert(view.cells, rows + 1, cell)
            view.ranks = np.insert(view.ranks, rows + 1, view.ranks[rows])
            view.times_us = np.insert(view.times_us, rows + 1, times_us)
            view.is_recorded = np.insert(view.is_recorded, rows + 1, False)
            is_inside = (view.times_us >= start_us) & (view.times_us < end_us)
            view.ranks[(view.cells == cell) & is_inside] = rank
            view._sort_keys = combine_keys(view.cells, view.times_us)
        view._ends_us = view._compute_ends_us()
        return view

    def _compute_ends_us(self) -> Integers:
        ends_us = np.append(self.times_us[1:], NEVER_US)
        ends_us[:-1][self.cells[1:] != self.cells[:-1]] = NEVER_US
        return ends_us

    def find_rows(self, cells: Integers, times_us: Integers) -> Integers:
        """Return the row that is in effect for each cell after all changes at each time."""
        return self._sort_keys.searchsorted(combine_keys(cells, times_us), "right") - 1

    def has_shown_owner(self, owner: int, start_us: int, end_us: int) -> bool:
        return not self._is_missing[
            self.find_runs(*np.array([[owner], [start_us], [end_us]])).ranks
        ].all()

    def find_runs(
        self,
        owners: Integers,
        starts_us: Integers,
        ends_us: Integers,
        kinds: Integers | None = None,
    ) -> Runs:
        """Return what the reader showed for the cells `kinds` of each owner within each window."""
        kinds = self.kinds if kinds is None else kinds
        windows = np.flatnonzero(starts_us < ends_us)
        cells = get_cells(owners[windows, None], kinds).ravel()
        windows = windows.repeat(len(kinds))
        first_rows = self.find_rows(cells, starts_us[windows])
        counts = self.find_rows(cells, ends_us[windows] - 1) + 1 - first_rows
        rows = expand_ranges(first_rows, counts)
        windows = windows.repeat(counts)
        run_starts_us = np.maximum(self.times_us[rows], starts_us[windows])
        run_ends_us = np.minimum(self._ends_us[rows], ends_us[windows])
        kept = np.flatnonzero(run_starts_us < run_ends_us)
        return Runs(windows[kept], self.ranks[rows[kept]], run_starts_us[kept], run_ends_us[kept])

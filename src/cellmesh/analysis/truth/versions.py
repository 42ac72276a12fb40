"""The versions that the owners stored, in their true order."""

import numpy as np
from numpy.typing import ArrayLike

from cellmesh.analysis.history.reading import NULL, History
from cellmesh.analysis.history.schema import CELL_KIND_NAMES, EventType
from cellmesh.analysis.intervals import NEVER_US, Floats, Integers

KIND_COUNT = len(CELL_KIND_NAMES)
UNITS_PER_DEGREE = 10_000_000


def get_cells(owners: ArrayLike, kinds: ArrayLike) -> Integers:
    """Return the index of each cell among all cells."""
    cells: Integers = np.asarray(owners, np.int64) * KIND_COUNT + np.asarray(kinds, np.int64)
    return cells


def decode_positions(values: Integers) -> tuple[Floats, Floats]:
    """Return (latitudes, longitudes) of position values."""
    return (values >> 32) / UNITS_PER_DEGREE - 90, (values & 0xFFFFFFFF) / UNITS_PER_DEGREE - 180


class VersionIndex:
    """Ranks number the stored versions by (cell, true session order, sequence).

    Each cell has one more rank, below those of its versions, for a missing copy. `ranks` is
    indexed by version id and is `NULL` for a version that its owner never stored. `missing_ranks`
    is indexed by cell. All other arrays are indexed by rank.
    """

    def __init__(self, history: History) -> None:
        self._columns = columns = history.versions
        events = history.events
        cell_count = history.node_count * KIND_COUNT
        rows = history.find_events(EventType.CELL_STORED)
        stored_ids = events["version_id"][rows]
        rows = rows[
            (columns["owner"][stored_ids] == events["node"][rows])
            & (columns["kind"][stored_ids].astype(np.uint8) < KIND_COUNT)
        ]
        stored_ids, first_indexes = np.unique(events["version_id"][rows], return_index=True)
        rows = rows[first_indexes]

        session_rows: dict[tuple[int, int], int] = {}
        for index, event in enumerate(history.iterate_events(EventType.SESSION_STARTED)):
            session_rows.setdefault((event.node, event.session_id), index)
        owners = columns["owner"][stored_ids]
        sessions = zip(owners.tolist(), columns["session_id"][stored_ids].tolist(), strict=True)
        session_orders = np.array([session_rows.get(s, NULL) for s in sessions], np.int64)

        def append_missing(values: ArrayLike, missing_value: ArrayLike) -> Integers:
            return np.append(np.asarray(values, np.int64), np.full(cell_count, missing_value))

        cells = append_missing(
            get_cells(owners, columns["kind"][stored_ids]), np.arange(cell_count)
        )
        session_orders = append_missing(session_orders, NULL - 1)
        sequences = append_missing(columns["sequence"][stored_ids], NULL)
        order = np.lexsort((sequences, session_orders, cells))
        self.cells: Integers = cells[order]
        self.session_orders: Integers = session_orders[order]  # `NULL` if it never started.
        self.sequences: Integers = sequences[order]
        self.epochs: Integers = append_missing(columns["epoch"][stored_ids], NULL)[order]
        self.version_ids: Integers = append_missing(stored_ids, NULL)[order]
        self.stored_us: Integers = append_missing(events["time_us"][rows], NEVER_US)[order]
        self.origin_version_ids = append_missing(events["origin_version_id"][rows], NULL)[order]
        self.is_missing = self.version_ids == NULL
        self.missing_ranks: Integers = np.flatnonzero(self.is_missing)
        stored_ranks = np.flatnonzero(~self.is_missing)
        self.ranks: Integers = np.full(len(columns["owner"]), NULL)
        self.ranks[self.version_ids[stored_ranks]] = stored_ranks
        # A missing rank separates the cells, so the last version of a cell is never superseded.
        self.superseded_us: Integers = np.append(self.stored_us[1:], NEVER_US)
        self.write_ranks = self._find_write_ranks()

    def _find_write_ranks(self) -> Integers:
        """Return the rank at which each version's value was first written."""
        write_ranks = np.arange(len(self.cells))
        for rank in np.flatnonzero(self.origin_version_ids != NULL).tolist():
            origin_rank = self.ranks[self.origin_version_ids[rank]]
            if self.missing_ranks[self.cells[rank]] < origin_rank < rank:
                write_ranks[rank] = write_ranks[origin_rank]
        return write_ranks

    def find_current_ranks(self, time_us: int) -> Integers:
        """Return the rank of each cell's newest version that was stored by `time_us`."""
        ranks = np.arange(len(self.cells))
        ranks[~self.is_missing & (self.stored_us > time_us)] = 0
        current_ranks: Integers = np.maximum.reduceat(ranks, self.missing_ranks)
        return current_ranks

    def get_value(self, version_id: int) -> int | str:
        text: str | None = self._columns["text"][version_id]
        return int(self._columns["value"][version_id]) if text is None else text

    def describe_version(self, version_id: int) -> str:
        kind, epoch, session_id, sequence = (
            int(self._columns[name][version_id])
            for name in ("kind", "epoch", "session_id", "sequence")
        )
        kind_name = CELL_KIND_NAMES[kind] if 0 <= kind < KIND_COUNT else f"kind {kind}"
        return f"{kind_name}(epoch={epoch} session_id={session_id} sequence={sequence})"

    def describe_rank(self, rank: int) -> str:
        if self.is_missing[rank]:
            return f"no {CELL_KIND_NAMES[self.cells[rank] % KIND_COUNT]}"
        return self.describe_version(self.version_ids[rank])

"""The versions that the owners stored, in true time order. A version's fields are opaque."""

import numpy as np
from numpy.typing import ArrayLike

from cellmesh.analysis.history.reading import EVENT_TYPES, NULL, History
from cellmesh.analysis.history.schema import (
    ACTIVE_EMERGENCY_PREFIXES,
    BASIC_KIND_NAMES,
    CELL_KIND_NAMES,
    EMERGENCY,
    EventType,
)
from cellmesh.analysis.intervals import NEVER_US, Floats, Integers

KIND_COUNT = max(CELL_KIND_NAMES) + 1
UNITS_PER_DEGREE = 10_000_000


def get_cells(owners: ArrayLike, kinds: ArrayLike) -> Integers:
    """Return the index of each cell among all cells."""
    cells: Integers = np.asarray(owners, np.int64) * KIND_COUNT + np.asarray(kinds, np.int64)
    return cells


def list_used_kinds(history: History) -> Integers:
    """Return the basic kinds, and those of the place cells that the run has a version of."""
    kinds = np.intersect1d(history.versions["kind"], list(CELL_KIND_NAMES))
    return np.union1d(kinds, range(len(BASIC_KIND_NAMES)))


def decode_positions(values: Integers) -> tuple[Floats, Floats]:
    """Return (latitudes, longitudes) of position values."""
    return (values >> 32) / UNITS_PER_DEGREE - 90, (values & 0xFFFFFFFF) / UNITS_PER_DEGREE - 180


def _list_restored_versions(history: History) -> list[tuple[int, int]]:
    """Return (event row, version id) for each version that a restored disk made current again.

    The row is the next session's start. A version that the boot replaced at once is left out.
    """
    events, kinds = history.events, history.versions["kind"]
    rows = history.find_events(
        EventType.CELL_SYNCED,
        EventType.SESSION_STARTED,
        EventType.WIPE,
        EventType.SNAPSHOT,
        EventType.RESTORE,
    )
    nodes, restored = events["node"][rows], []
    for node in np.unique(events["node"][history.find_events(EventType.RESTORE)]):
        disk: dict[int, tuple[int, int]] = {}  # (sync time, version id) by kind.
        snapshot, is_restored = {}, False
        for row in rows[nodes == node].tolist():
            time_us, version_id = events["time_us"][row], events["version_id"][row]
            match EVENT_TYPES[events["type"][row]]:
                case EventType.CELL_SYNCED:
                    disk[kinds[version_id]] = (time_us, version_id)
                case EventType.SNAPSHOT:
                    snapshot = dict(disk)
                case EventType.WIPE:
                    disk = {}
                case EventType.RESTORE:
                    disk, is_restored = dict(snapshot), True
                case EventType.SESSION_STARTED if is_restored:
                    restored += [(row, each) for us, each in disk.values() if us < time_us]
                    is_restored = False
    return restored


def _list_stores(history: History) -> Integers:
    """Return the columns (event row, version id, origin's version id) of the owners' stores."""
    events, columns = history.events, history.versions
    rows = history.find_events(EventType.CELL_STORED)
    restored = np.array(_list_restored_versions(history), np.int64).reshape(-1, 2).T
    stores: Integers = np.hstack(
        [[rows, events["version_id"][rows], events["origin_version_id"][rows]], restored[[0, 1, 1]]]
    )
    is_own = columns["owner"][stores[1]] == events["node"][stores[0]]
    return stores[:, is_own & np.isin(columns["kind"][stores[1]], list(CELL_KIND_NAMES))]


class VersionIndex:
    """Ranks number the stores of each cell in the order in which its owner made them.

    A version has several ranks if it became current again after a lost disk: it was restored,
    adopted from the mesh, or written again. `write_ranks` holds the rank of the client write
    behind each store, and so orders the versions by true write time.

    Each cell has one more rank, below those of its stores, for a missing copy. `first_ranks` is
    indexed by version id and is `NULL` for a version that its owner never stored. `missing_ranks`
    is indexed by cell. All other arrays are indexed by rank.
    """

    def __init__(self, history: History) -> None:
        self._columns = columns = history.versions
        cell_count = history.node_count * KIND_COUNT
        rows, stored_ids, origin_ids = _list_stores(history)
        cells = get_cells(columns["owner"][stored_ids], columns["kind"][stored_ids])
        cells = np.append(cells, np.arange(cell_count))
        order = np.lexsort((np.append(rows, np.full(cell_count, NULL)), cells))

        def sort_stores(values: ArrayLike, missing_value: int) -> Integers:
            column = np.append(np.asarray(values, np.int64), np.full(cell_count, missing_value))
            return column[order]

        self.cells: Integers = cells[order]
        self.version_ids = sort_stores(stored_ids, NULL)
        self.origin_version_ids = sort_stores(origin_ids, NULL)
        self.stored_us = sort_stores(history.events["time_us"][rows], NEVER_US)
        session_rows = history.find_events(EventType.SESSION_STARTED)
        self.session_orders = sort_stores(session_rows.searchsorted(rows, "right"), NULL)
        self.is_missing = self.version_ids == NULL
        self.missing_ranks: Integers = np.flatnonzero(self.is_missing)
        # A missing rank separates the cells, so the last store of a cell is never superseded.
        self.superseded_us: Integers = np.append(self.stored_us[1:], NEVER_US)

        ranks = np.flatnonzero(~self.is_missing)
        ranks = ranks[self.version_ids[ranks].argsort(kind="stable")]
        is_repeated = np.diff(self.version_ids[ranks], prepend=NULL) == 0
        self.first_ranks: Integers = np.full(len(columns["owner"]), NULL)
        self.first_ranks[self.version_ids[ranks[~is_repeated]]] = ranks[~is_repeated]
        self.first_store_ranks: Integers = np.arange(len(cells))  # Of the same version.
        self.first_store_ranks[ranks] = self.first_ranks[self.version_ids[ranks]]
        # The next store of the same version, or else rank 0, which is never stored.
        self.next_ranks: Integers = np.zeros(len(cells), np.int64)
        self.next_ranks[ranks[np.flatnonzero(is_repeated) - 1]] = ranks[is_repeated]
        self.repeated_us: Integers = self.stored_us[self.next_ranks]
        self.write_ranks = self._find_write_ranks()
        self.is_call = columns["kind"] == EMERGENCY  # By version id: an active emergency.
        self.is_call[self.is_call] = [
            str(text).startswith(ACTIVE_EMERGENCY_PREFIXES)
            for text in columns["text"][self.is_call]
        ]

    def _find_write_ranks(self) -> Integers:
        write_ranks = np.arange(len(self.cells))
        for rank in np.flatnonzero(self.origin_version_ids != NULL).tolist():
            origin_rank = self.first_ranks[self.origin_version_ids[rank]]
            while self.missing_ranks[self.cells[rank]] < origin_rank < rank:
                write_ranks[rank] = write_ranks[origin_rank]
                origin_rank = self.next_ranks[origin_rank]
        return write_ranks

    def find_ranks(self, version_ids: Integers, times_us: Integers) -> Integers:
        """Return each version's last store by each time, or else its first, or `NULL`."""
        ranks = self.first_ranks[version_ids]
        while (is_repeated := (self.repeated_us[ranks] <= times_us) & (ranks != NULL)).any():
            ranks[is_repeated] = self.next_ranks[ranks[is_repeated]]
        return ranks

    def find_current_ranks(self, time_us: int) -> Integers:
        """Return the rank of each cell's last store by `time_us`."""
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
        kind_name = CELL_KIND_NAMES.get(kind, f"kind {kind}")
        return f"{kind_name}(epoch={epoch} session_id={session_id} sequence={sequence})"

    def describe_rank(self, rank: int) -> str:
        if self.is_missing[rank]:
            return f"no {CELL_KIND_NAMES[self.cells[rank] % KIND_COUNT]}"
        return self.describe_version(self.version_ids[rank])

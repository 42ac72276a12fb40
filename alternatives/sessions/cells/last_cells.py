"""The newest cells that this node holds of each owner, in whichever session, shown or not.

Rows carry a position only from memory, and only until the gone timeout. So a holder turns a silent
owner's last position into an entry, which is stored and repaired like a status.
"""

from collections.abc import Iterable, Sequence
from typing import NamedTuple

from alternatives.sessions.cells.rows import POSITION, ROW_KINDS, STATUS, Cell
from alternatives.sessions.cells.shown_rows import ShownRowLog
from alternatives.sessions.context import NodeContext
from alternatives.sessions.entries import CellWrite, Session, SessionEnd

UNVERIFIED_ROWS_KEY_PREFIX = "unverified-rows/"


class SessionCells(NamedTuple):
    session: Session
    cells: Sequence[Cell | None]  # By kind.


def _create_row_write(session: Session, kind: int, cell: Cell) -> CellWrite:
    return CellWrite(session, kind, cell.sequence, cell.value, cell.sequence)


class LastCells:
    def __init__(self, context: NodeContext, shown_rows: ShownRowLog) -> None:
        self._context = context
        self._shown_rows = shown_rows
        records = context.load_records(UNVERIFIED_ROWS_KEY_PREFIX, CellWrite)
        self._unverified_writes = {(write.owner, write.kind): write for _, write in records}
        self.stored_writes: dict[tuple[int, int], CellWrite] = {}  # In entries, by (owner, kind).
        self._unpublished_addresses: set[int] = set()  # At the last `choose_position`.
        self._published_us = 0  # When this node last stored a position entry of any owner.

    def note_write(self, write: CellWrite, now_us: int) -> None:
        if write.value is not None:
            self._add_write(write)
        if write.kind == POSITION:
            self._published_us = now_us

    def note_end(self, end: SessionEnd) -> None:
        for kind, cell in zip(ROW_KINDS, (end.position, end.telemetry), strict=True):
            if cell is not None:
                self._add_write(_create_row_write(end.session, kind, Cell(*cell)))

    def store_unverified_rows(self, held: SessionCells) -> None:
        """Sync a silent owner's row cells that are only in memory, before a client lists them."""
        owner = held.session.owner
        for kind in ROW_KINDS:
            write = self.get_newest_write(held, kind)
            if write is not None and write not in self._list_synced_writes(owner, kind):
                self._unverified_writes[owner, kind] = write
                self._context.store_record(f"{UNVERIFIED_ROWS_KEY_PREFIX}{owner}/{kind}", write)

    def get_newest_write(self, held: SessionCells, kind: int) -> CellWrite | None:
        writes = self._list_synced_writes(held.session.owner, kind)
        if kind in ROW_KINDS and (cell := held.cells[kind]):
            writes.append(_create_row_write(held.session, kind, cell))
        return max(writes, key=lambda write: write.order, default=None)

    def choose_position(
        self,
        silent: Iterable[SessionCells],
        missed_addresses: set[int],
        running_count: int,
        interval_us: int,
        missed_interval_us: int,
        now_us: int,
    ) -> CellWrite | None:
        """Return a position to publish that no entry had at the previous call either.

        A connected group publishes one in each `interval_us`. Without a repeater it publishes
        fewer if they outnumber its `running_count` other nodes: it is then probably out of range,
        and a mesh can have many such groups. A returned reader lacks those of `missed_addresses`,
        so any group publishes one of them in each `missed_interval_us`.
        """
        writes = {
            write.owner: write
            for held in (silent if running_count else ())
            if (write := self.get_newest_write(held, POSITION))
            and write.stamp > self._get_stored_stamp(write.owner, POSITION)
        }
        due_addresses = self._unpublished_addresses & writes.keys()
        self._unpublished_addresses = set(writes)
        if not due_addresses:
            return None
        interval_count = 1 if self._context.is_repeater else max(1, len(writes) / running_count)
        if now_us < self._published_us + interval_us * interval_count:
            due_addresses &= missed_addresses
        if not due_addresses or now_us < self._published_us + missed_interval_us:
            return None
        # All holders choose the same owner: the one with the newest status.
        return writes[
            max(due_addresses, key=lambda key: (self._get_stored_stamp(key, STATUS), key))
        ]

    def _list_synced_writes(self, owner: int, kind: int) -> list[CellWrite]:
        writes = [self.stored_writes.get((owner, kind))]
        if kind in ROW_KINDS and self._shown_rows.get_cell(owner, kind):
            writes.append(self._shown_rows.create_write(owner, kind))
        return list(filter(None, [*writes, self._unverified_writes.get((owner, kind))]))

    def _get_stored_stamp(self, owner: int, kind: int) -> int:
        write = self.stored_writes.get((owner, kind))
        return -1 if write is None else write.stamp

    def _add_write(self, write: CellWrite) -> None:
        stored = self.stored_writes.get((write.owner, write.kind))
        if stored is None or write.order > stored.order:
            self.stored_writes[write.owner, write.kind] = write

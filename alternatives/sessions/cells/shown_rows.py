"""The row cells that this reader has shown, synced before a client sees them.

A sync stores its cells as one record of a circular log. Record 0 holds every cell, so the others
can then be overwritten.
"""

from typing import NamedTuple

from alternatives.sessions.cells.rows import CELL_KINDS, Cell
from alternatives.sessions.cells.write_order import ShortSession, extend_lineage
from alternatives.sessions.clock import MeshClock
from alternatives.sessions.context import DISTANT_PAST_US, NodeContext
from alternatives.sessions.entries import CellWrite, Session
from cellmesh.protocol.effects import Effects
from cellmesh.protocol.wire.bits import MAX_UNSIGNED

SHOWN_ROWS_KEY_PREFIX = "shown-rows/"
SHOWN_SESSIONS_KEY_PREFIX = "shown-sessions/"
LOG_RECORD_COUNT = 32  # So many turns hold as many cells as record 0 does in a large mesh.


class ShownCell(NamedTuple):
    session: Session
    cell: Cell
    written_us: int  # A lower bound; DISTANT_PAST_US if unknown.
    wall_offset_s: int | None = None  # `MeshClock.get_wall_offset_s` when it was first shown.

    def get_min_stamp(self, successor: Cell) -> int:
        """Two disks can give one stamp to different values. Only the owner can order those."""
        return self.cell.sequence + bool(successor.value != self.cell.value)


def _get_cell_index(owner: int, kind: int) -> int:
    return owner * len(CELL_KINDS) + kind


class ShownRowLog:
    def __init__(self, context: NodeContext, clock: MeshClock) -> None:
        self._context = context
        self._clock = clock
        records = context.load_records(SHOWN_ROWS_KEY_PREFIX, dict[int, ShownCell])
        items = (item for _, record in records for item in record.items())
        self._cells: dict[int, ShownCell] = {}
        for index, (session, (sequence, value), _, wall_offset_s) in sorted(
            items, key=lambda item: (item[1].cell.sequence, item[1].session.order)
        ):
            cell = Cell(sequence, tuple(value) if isinstance(value, list) else value)
            self._cells[index] = ShownCell(session, cell, DISTANT_PAST_US, wall_offset_s)
        lineages = context.load_records(SHOWN_SESSIONS_KEY_PREFIX, tuple[ShortSession, ...])
        self._earlier_sessions = {int(index): lineage for index, lineage in lineages}
        self._record_index = -1
        self._record = self._cells
        self._effects: Effects | None = None  # Those that sync `_record`.

    def get_cell(self, owner: int, kind: int) -> ShownCell | None:
        return self._cells.get(_get_cell_index(owner, kind))

    def create_write(self, owner: int, kind: int) -> CellWrite:
        """Return the entry that takes a shown cell back to its owner."""
        index = _get_cell_index(owner, kind)
        session, cell, _, shown_offset_s = self._cells[index]
        lineage = self._earlier_sessions.get(index, ())
        if (offset_s := self._clock.get_wall_offset_s()) is None or shown_offset_s is None:
            return CellWrite(session, kind, *cell, cell.sequence, (), lineage)
        pause_s = min(max(0, offset_s - shown_offset_s), MAX_UNSIGNED)
        shown_offset_s = max(0, shown_offset_s)
        return CellWrite(session, kind, *cell, cell.sequence, (), lineage, pause_s, shown_offset_s)

    def store_cell(self, kind: int, shown: ShownCell) -> None:
        context = self._context
        if self._effects is not context.effects:
            self._effects = context.effects
            self._record_index = (self._record_index + 1) % LOG_RECORD_COUNT
            self._record = {} if self._record_index else self._cells
            context.require_record(f"{SHOWN_ROWS_KEY_PREFIX}{self._record_index}", self._record)
        index = _get_cell_index(shown.session.owner, kind)
        if (previous := self._cells.get(index)) and previous.session != shown.session:
            lineage = extend_lineage(self._earlier_sessions.get(index, ()), previous.session)
            self._earlier_sessions[index] = lineage
            context.require_record(f"{SHOWN_SESSIONS_KEY_PREFIX}{index}", lineage)
        self._cells[index] = self._record[index] = shown

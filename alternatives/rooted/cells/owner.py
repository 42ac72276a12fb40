"""The node's own session and cells."""

from typing import Any

from alternatives.rooted.cells.rows import (
    CELL_KINDS,
    NO_CELLS,
    POSITION,
    SUBTICK_BITS,
    TICK_US,
    Cell,
    Row,
    Stamp,
    create_copy,
    create_row,
    update_row,
)
from alternatives.rooted.context import NodeContext
from alternatives.rooted.wire.value_codec import SESSION_ID_BITS
from cellmesh.protocol.core.grid import is_within_tolerance, quantize_position
from cellmesh.protocol.effects import CellAcknowledged, CellStored, SessionStarted
from cellmesh.protocol.values import CellCopy

EPOCH_KEY = "epoch"
CELL_KEY_PREFIX = "cell/"
MAX_EPOCH = (1 << 31) - 1


class Owner:
    row: Row
    session_start_us: int

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._acknowledged_sequences: list[int] = []
        stored_epoch = max((epoch for _, epoch in context.load_records(EPOCH_KEY)), default=0)
        self._open_session(0, stored_epoch + 1)
        for key, (stamp, value) in context.load_records(CELL_KEY_PREFIX):
            kind = int(key)
            self._store_cell(0, kind, tuple(value) if kind == POSITION else value, Stamp(*stamp))

    def get_tick_age_us(self, now_us: int) -> int:
        return now_us - self.session_start_us - self.row.tick * TICK_US

    def write_position(self, now_us: int, latitude: float, longitude: float) -> CellCopy:
        network, cell = self._context.network, self.row.cells[POSITION]
        if cell is not None and is_within_tolerance(network, cell.value, latitude, longitude):
            return self.write_cell(now_us, POSITION, cell.value)
        return self.write_cell(now_us, POSITION, quantize_position(network, latitude, longitude))

    def write_cell(self, now_us: int, kind: int, value: Any) -> CellCopy:
        """Keep the version if the value is equal, unless a later write could displace it."""
        cell, copy = self.row.cells[kind], self.row.copies[kind]
        if cell and copy and cell.value == value and cell.origin is None:
            return copy
        return self._store_cell(now_us, kind, value, None)

    def advance_tick(self, now_us: int) -> None:
        row = self.row
        if (tick := self._get_tick(now_us)) > row.tick:
            self.row = update_row(self._context.network, row, tick, row.cells, row.is_ended)

    def end_session(self, now_us: int) -> None:
        tick = self._get_tick(now_us)
        self.row = update_row(self._context.network, self.row, tick, self.row.cells, True)

    def note_session(self, now_us: int, epoch: int, session_id: int) -> None:
        """Raise the epoch above that of another session of this node."""
        if session_id != self.row.session_id and epoch >= self.row.epoch:
            self.renew_session(now_us, epoch + 1)

    def renew_session(self, now_us: int, epoch: int) -> None:
        previous = self.row
        if previous.is_ended or epoch > MAX_EPOCH:
            return
        self._open_session(now_us, epoch)
        for kind, cell in enumerate(previous.cells):
            if cell is not None:
                self._store_cell(now_us, kind, cell.value, cell.origin)

    def adopt_write(self, now_us: int, kind: int, stamp: Stamp, value: Any) -> None:
        """Take back a write of an earlier session that this disk lacks."""
        cell = self.row.cells[kind]
        if cell is None or cell.yields_to(stamp):
            self._store_cell(now_us, kind, value, stamp)

    def note_other_session(self, now_us: int, row: Row) -> None:
        """Take a row of another session of this node."""
        self.note_session(now_us, row.epoch, row.session_id)
        for kind, cell in enumerate(row.cells):
            if cell is not None:
                self.adopt_write(now_us, kind, row.get_stamp(cell), cell.value)

    def acknowledge_copy(self, copy: CellCopy | None) -> None:
        """Take proof that another node holds `copy`, of the current session."""
        if copy is not None and copy.sequence > self._acknowledged_sequences[copy.kind]:
            self._acknowledged_sequences[copy.kind] = copy.sequence
            self._context.emit_event(CellAcknowledged(copy))

    def _get_tick(self, now_us: int) -> int:
        return max(self.row.tick, (now_us - self.session_start_us) // TICK_US)

    def _open_session(self, now_us: int, epoch: int) -> None:
        context = self._context
        session_id = context.rng.getrandbits(SESSION_ID_BITS)
        member = None if context.address in context.network.roster else context.member
        self.session_start_us = now_us
        self.row = create_row(
            context.network, context.address, epoch, session_id, 0, NO_CELLS, member=member
        )
        self._acknowledged_sequences = [-1] * len(CELL_KINDS)
        context.store_record(EPOCH_KEY, epoch)
        context.emit_event(SessionStarted(epoch, session_id))

    def _store_cell(self, now_us: int, kind: int, value: Any, origin: Stamp | None) -> CellCopy:
        context, row = self._context, self.row
        previous = row.cells[kind]
        tick = self._get_tick(now_us)
        sequence = max(tick << SUBTICK_BITS, 0 if previous is None else previous.sequence + 1)
        cell = Cell(sequence, value, origin)
        cells = (*row.cells[:kind], cell, *row.cells[kind + 1 :])
        self.row = update_row(context.network, row, sequence >> SUBTICK_BITS, cells, row.is_ended)
        copy = self.row.copies[kind]
        assert copy is not None
        context.store_record(f"{CELL_KEY_PREFIX}{kind}", (self.row.get_stamp(cell), value), copy)
        original = origin and create_copy(context.network, context.address, kind, origin, value)
        context.emit_event(CellStored(copy, original))
        return copy

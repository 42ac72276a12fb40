"""The node's own session and cells."""

from collections.abc import Callable
from typing import Any

import msgspec

from alternatives.sessions.cells.grid import GridPoint, is_within_tolerance, quantize_position
from alternatives.sessions.cells.lost_histories import LostHistories
from alternatives.sessions.cells.rows import (
    CELL_KINDS,
    POSITION,
    ROW_KINDS,
    SUBTICK_BITS,
    TELEMETRY,
    TEXT_COUNTER_BITS,
    TEXT_KINDS,
    TICK_US,
    UNDATED_FLAG,
    Cell,
)
from alternatives.sessions.cells.write_order import (
    CLOCK_SET_MARKER,
    RowOrigin,
    ShortSession,
    WriteOrder,
    compare_row_writes,
    compare_text_writes,
    extend_clockless_ids,
    extend_lineage,
    is_contested,
    is_ordered_by_stamp,
    merge_clockless_ids,
)
from alternatives.sessions.clock import MIN_SET_WALL_CLOCK_S, MeshClock
from alternatives.sessions.context import DISTANT_PAST_US, SECOND_US, NodeContext
from alternatives.sessions.entries import (
    SESSION_ID_MODULUS,
    CellWrite,
    Entry,
    Session,
    SessionEnd,
    create_copy,
)
from alternatives.sessions.gossip.fragments import count_windows
from cellmesh.protocol.effects import CellAcknowledged, CellStored, SessionStarted
from cellmesh.protocol.values import CellCopy

SESSION_KEY = "session"
PARENT_SESSIONS_KEY = "parent-sessions"
LOST_DISK_KEY = "lost-disk"
WRITE_KEY_PREFIX = "write/"
ORIGIN_KEY_PREFIX = "origin/"
MAX_PARENT_COUNT = 3  # Each adds 3 bytes to a text cell.
SEND_AGES_US = (0, 30 * SECOND_US)  # Of a new write, and at the end of a shutdown that follows it.
CLOCKLESS_COUNTER_BITS = 16  # Without a wall clock, a text stamp is the epoch and a counter.
MAX_STAMP_LEAD = 60 << TEXT_COUNTER_BITS  # A minute of the wall clock, or 60 clockless epochs.
# Each doubling of a cell's age adds two bits to a row, so an old cell overflows a report slot.
MAX_ROW_CELL_AGE_US = 32 * TICK_US


def _compute_next_stamp(write: CellWrite, is_dated: bool) -> int:
    stamp = write.stamp + 1
    return stamp + (write.kind in ROW_KINDS and bool(stamp & UNDATED_FLAG) == is_dated)


class Owner:
    def __init__(
        self,
        context: NodeContext,
        clock: MeshClock,
        publish_entry: Callable[[Entry, int, int], None],  # (entry, now_us, created_us)
    ) -> None:
        self._context = context
        self._clock = clock
        self._publish_entry = publish_entry
        self.session: Session = context.load_record(
            SESSION_KEY, Session(context.address, 0, 0), Session
        )
        self._writes: dict[int, CellWrite] = {
            write.kind: write for _, write in context.load_records(WRITE_KEY_PREFIX, CellWrite)
        }
        self._origins: dict[int, RowOrigin | None] = {
            int(kind): origin for kind, origin in context.load_records(ORIGIN_KEY_PREFIX, RowOrigin)
        }
        self._parent_sessions: tuple[ShortSession, ...] = context.load_record(
            PARENT_SESSIONS_KEY, (), tuple[ShortSession, ...]
        )  # The last ones that this disk ran before `session`.
        self._lost_histories = LostHistories(context)
        self.cells: list[Cell | None] = [None] * len(CELL_KINDS)
        self.written_us: dict[int, int] = {}  # By kind, if a client wrote the value since the boot.
        self.is_ended = False
        self.has_lost_disk: bool = context.load_record(LOST_DISK_KEY, False)  # As far as it knows.
        self._acknowledged_sequences: dict[int, int] = {}
        self._is_session_confirmed = False
        self._copied_cells: dict[int, Cell | None] = {}  # By kind; held elsewhere, not reported.

    @property
    def text_sequences(self) -> tuple[int, ...]:
        return tuple(cell.sequence if (cell := self.cells[kind]) else 0 for kind in TEXT_KINDS)

    def start_session(self) -> None:
        stored = self.session
        self._open_session(stored.epoch + 1, stored.history_id if stored.epoch else 0, 0)

    def end_session(self, now_us: int) -> None:
        self.is_ended = True
        cells = self.cells[POSITION], self.cells[TELEMETRY]
        self._publish_entry(SessionEnd(self.session, *cells, self.text_sequences), now_us, now_us)

    def write_position(self, now_us: int, latitude: float, longitude: float) -> CellCopy:
        network, cell = self._context.network, self.cells[POSITION]
        if cell is not None and is_within_tolerance(network, cell.value, latitude, longitude):
            return self.write_cell(now_us, POSITION, cell.value)
        return self.write_cell(now_us, POSITION, quantize_position(network, latitude, longitude))

    def write_cell(self, now_us: int, kind: int, value: int | str | GridPoint) -> CellCopy:
        """Keep an equal value's version, unless it is old or a later write could displace it."""
        previous = self._writes.get(kind)
        # A fix that is newer than a reader's boot needs no full row to vouch for it.
        is_settled = kind in self.written_us and (
            kind != POSITION or kind in self._acknowledged_sequences
        )
        if kind in ROW_KINDS and is_settled:
            is_settled = now_us < self.written_us[kind] + MAX_ROW_CELL_AGE_US
        if previous is not None and previous.value == value and is_settled:
            return self._create_copy(previous)
        self.written_us[kind] = now_us
        self._lost_histories.note_writes([kind], self.session)
        clockless_ids = () if previous is None else tuple(filter(None, previous.clockless_ids))
        if kind in ROW_KINDS:
            stamp = self._get_tick_stamp(now_us)
            self._set_origin(kind, self._create_origin())
        elif self._context.boot_wall_clock_s >= MIN_SET_WALL_CLOCK_S:
            stamp = int(self._context.boot_wall_clock_s + now_us / SECOND_US) << TEXT_COUNTER_BITS
            clockless_ids += (CLOCK_SET_MARKER,) if clockless_ids else ()
        else:
            stamp = min(self.session.epoch << CLOCKLESS_COUNTER_BITS, MIN_SET_WALL_CLOCK_S)
            clockless_ids = extend_clockless_ids(clockless_ids, self.session)
        if previous is not None:
            stamp = max(stamp, _compute_next_stamp(previous, is_dated=True))
        write = CellWrite(self.session, kind, 0, value, stamp, clockless_ids)
        return self._store_write(write, None, now_us)

    def note_clock_jump(self, now_us: int) -> None:
        """Give this boot's row cells the stamps that they would have on the new clock."""
        if not self.is_ended:
            self._restamp_row_cells(now_us)

    def note_other_session(self, other: Session, now_us: int) -> None:
        """Raise the epoch above that of a session which this disk does not know of."""
        if other.history_id != self.session.history_id and not self.has_lost_disk:
            self._record_lost_disk()
        if other != self.session and other.epoch >= self.session.epoch:
            self._supersede_lost_session(other, now_us)
        if other.history_id != self.session.history_id:
            self._lost_histories.add_history(other.history_id)
            self._lost_histories.note_writes(self.written_us, self.session)

    def note_superseded_session(self, now_us: int) -> None:
        """Raise the epoch, because readers hold a lost session that has it too."""
        # The first session of a history shares its epoch with no other session of that history.
        may_share_history = self.session.inherited_history_id != 0
        self._raise_epoch(self.session.epoch, may_share_history, now_us)

    def note_lost_message(self, session: Session, now_us: int) -> None:
        """Leave the history of `session`, because this disk lacked one of its messages."""
        self._record_lost_disk()
        if session.history_id == self.session.history_id and not self.is_ended:
            self._supersede_lost_session(session, now_us)

    def note_other_write(self, other: CellWrite, now_us: int) -> None:
        """Take a write from a lost disk: adopt it, or stamp the present value above it.

        If their order is unknown, neither replaces the other until a client writes again.
        """
        own = self._writes.get(other.kind)
        if self.is_ended or (own is not None and not is_contested(own, other)):
            return
        if other.value is None:
            origin = self._origins.get(other.kind)
            if own and origin and origin.follows_row_floors and not origin.has_conflict:
                self._outrank_write(own, other, now_us)
        elif (
            own is None or (order := self._compare_writes(own, other)) is WriteOrder.OTHER_IS_LATER
        ):
            self.written_us.pop(other.kind, None)
            self._set_origin(other.kind, None)
            self._lost_histories.note_adoption(other.kind)
            stamp = other.stamp
            if other.kind in ROW_KINDS:  # Its stamp is its sequence, which must be a new one.
                stamp = max(stamp | UNDATED_FLAG, _compute_next_stamp(own, False) if own else 0)
            clockless_ids = other.clockless_ids
            if (own is None or is_ordered_by_stamp(own)) and not is_ordered_by_stamp(other):
                clockless_ids += (CLOCK_SET_MARKER,)  # It has no precedence as this disk's write.
            self._republish_write(
                other, now_us, stamp=stamp, clockless_ids=clockless_ids, earlier_sessions=()
            )
        elif order is WriteOrder.OWN_IS_LATER:
            self._outrank_write(own, other, now_us)
        else:
            self._set_conflict(own.kind, True)

    def has_conflict(self, kind: int) -> bool:
        """Return whether a write of a lost disk may be later than the stored one."""
        origin = self._origins.get(kind)
        return origin is not None and origin.has_conflict

    def is_first_position_pending(self) -> bool:
        """Return whether this session has a position, and no other node is known to hold any."""
        return self.cells[POSITION] is not None and POSITION not in self._acknowledged_sequences

    def confirm_session(self) -> None:
        """Take proof that another node holds no higher epoch, and so can show this one's cells."""
        self._is_session_confirmed = True
        while self._copied_cells:
            self.acknowledge_cell(*self._copied_cells.popitem())

    def acknowledge_cell(self, kind: int, cell: Cell | None) -> None:
        """Take proof that another node holds `cell`, of the current session."""
        if not self._is_session_confirmed:
            self._copied_cells[kind] = cell
        elif cell is not None and cell.sequence > self._acknowledged_sequences.get(kind, -1):
            self._acknowledged_sequences[kind] = cell.sequence
            copy = create_copy(self._context.network, self.session, kind, cell)
            self._context.emit_event(CellAcknowledged(copy))

    def _record_lost_disk(self) -> None:
        self.has_lost_disk = True
        self._context.store_record(LOST_DISK_KEY, True)

    def _supersede_lost_session(self, lost: Session, now_us: int) -> None:
        self._raise_epoch(lost.epoch, lost.history_id == self.session.history_id, now_us)

    def _raise_epoch(self, lost_epoch: int, needs_new_history: bool, now_us: int) -> None:
        self._record_lost_disk()
        history_id = 0 if needs_new_history else self.session.history_id
        self._open_session(max(lost_epoch, self.session.epoch) + 1, history_id, now_us)
        if self.is_ended:  # A store keeps only the notice of the highest epoch.
            self._restamp_row_cells(now_us)
            self.end_session(now_us)

    def _restamp_row_cells(self, now_us: int) -> None:
        for kind in ROW_KINDS:
            if kind in self.written_us:
                write, stamp = self._writes[kind], self._get_tick_stamp(self.written_us[kind])
                self._set_origin(kind, self._create_origin())
                if stamp > write.stamp:
                    self._republish_write(write, now_us, stamp=stamp)

    def _outrank_write(self, own: CellWrite, other: CellWrite, now_us: int) -> None:
        self._set_conflict(own.kind, False)
        stamp = _compute_next_stamp(other, is_dated=own.kind in self.written_us)
        if own.kind in TEXT_KINDS and own.stamp < MIN_SET_WALL_CLOCK_S:
            # A restored disk may outrank `other` too, with an earlier write.
            stamp += min(own.stamp, MAX_STAMP_LEAD)
        clockless_ids = own.clockless_ids
        if self._is_proven_earlier(other):  # A restored disk with `other` then adopts `own`.
            clockless_ids = merge_clockless_ids(own, other)
        self._republish_write(own, now_us, stamp=stamp, clockless_ids=clockless_ids)

    def _is_proven_earlier(self, other: CellWrite) -> bool:
        """Return whether `other` precedes the stored write, whatever the clocks say."""
        kind = other.kind
        return kind in self.written_us or self._lost_histories.precedes_write(other.session, kind)

    def _compare_writes(self, own: CellWrite, other: CellWrite) -> WriteOrder:
        if self._is_proven_earlier(other):
            return WriteOrder.OWN_IS_LATER
        if own.kind in TEXT_KINDS:
            return compare_text_writes(own, other)
        if origin := self._origins.get(own.kind):
            return compare_row_writes(own, origin, other, self._clock.get_wall_offset_s())
        return WriteOrder.OTHER_IS_LATER  # `own` was adopted or migrated.

    def _create_origin(self) -> RowOrigin:
        return RowOrigin(self.session, self._clock.get_wall_offset_s(), follows_row_floors=True)

    def _set_origin(self, kind: int, origin: RowOrigin | None) -> None:
        if origin != self._origins.get(kind):
            self._origins[kind] = origin
            self._context.store_record(f"{ORIGIN_KEY_PREFIX}{kind}", origin)

    def _set_conflict(self, kind: int, has_conflict: bool) -> None:
        if origin := self._origins.get(kind):
            self._set_origin(kind, origin._replace(has_conflict=has_conflict))

    def _get_tick_stamp(self, time_us: int) -> int:
        return (time_us + self._clock.offset_us) // TICK_US << SUBTICK_BITS

    def _open_session(self, epoch: int, inherited_history_id: int, now_us: int) -> None:
        context = self._context
        session_id = context.rng.randrange(SESSION_ID_MODULUS)
        if self.session.epoch:
            parents = extend_lineage(self._parent_sessions, self.session)
            self._parent_sessions = parents[-MAX_PARENT_COUNT:]
            context.store_record(PARENT_SESSIONS_KEY, self._parent_sessions)
        self.session = Session(context.address, epoch, session_id, inherited_history_id)
        self._acknowledged_sequences.clear()
        self._is_session_confirmed, self._copied_cells = False, {}
        self.cells = [None] * len(CELL_KINDS)
        context.store_record(SESSION_KEY, self.session)
        context.emit_event(SessionStarted(epoch, session_id))
        self._publish_entry(self.session, now_us, now_us)
        for write in list(self._writes.values()):
            if origin := self._origins.get(write.kind):
                later_sessions = extend_lineage(origin.later_sessions, self.session)
                self._set_origin(write.kind, origin._replace(later_sessions=later_sessions))
            self._republish_write(write, now_us)

    def _republish_write(self, write: CellWrite, now_us: int, **changes: Any) -> None:
        origin = self._create_copy(write)
        self._store_write(msgspec.structs.replace(write, **changes), origin, now_us)

    def _store_write(self, write: CellWrite, origin: CellCopy | None, now_us: int) -> CellCopy:
        """Store the value and stamp of `write` as the next version of the current session."""
        kind, previous = write.kind, self.cells[write.kind]
        if kind in ROW_KINDS:
            sequence = write.stamp
            self._clock.advance_to((sequence >> SUBTICK_BITS) * TICK_US, now_us)
        else:
            sequence = 1 if previous is None else previous.sequence + 1
        write = msgspec.structs.replace(write, session=self.session, sequence=sequence)
        if kind in TEXT_KINDS:
            write = self._add_ancestors(write)
        self._writes[kind], self.cells[kind] = write, Cell(sequence, write.value)
        copy = self._create_copy(write)
        self._context.store_record(f"{WRITE_KEY_PREFIX}{kind}", write, copy)
        self._context.emit_event(CellStored(copy, origin))
        if kind in TEXT_KINDS:
            # Readers date a value by every version of a session but the first.
            written_us = now_us if previous is None else self.written_us.get(kind, DISTANT_PAST_US)
            self._publish_entry(write, now_us, written_us)
        return copy

    def _add_ancestors(self, write: CellWrite) -> CellWrite:
        """Name the parent session, and as many older ones as need no additional window."""
        network = self._context.network
        candidates = (
            msgspec.structs.replace(write, earlier_sessions=self._parent_sessions[-count:])
            for count in range(MAX_PARENT_COUNT, 0, -1)
        )
        return min(
            candidates,
            key=lambda each: sum(count_windows(network, each, age_us) for age_us in SEND_AGES_US),
        )

    def _create_copy(self, write: CellWrite) -> CellCopy:
        cell = Cell(write.sequence, write.value)
        return create_copy(self._context.network, write.session, write.kind, cell)

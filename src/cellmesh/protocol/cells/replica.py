"""The reader's copies of all other owners' cells. Every rule for what a client sees is here.

Evidence is a lower bound, on this node's monotonic clock, of a time at which an owner was running.
The node holds the session with the highest epoch, but shows a cell of it only if:

- the session has evidence from after this node learned of the session that it showed before.
  Two sessions never overlap, so the new one is the later, whatever a lost disk did to the epochs.
  A text cell that names that session as an ancestor proves the same;
- the cell was current at some time since this node's boot, so it is not older than what the node
  showed before, and since the owner's last timeout (`_get_required_cell_us`); and
- the node knows of no later write, which the owner's disk may have lost.

A silent owner may never give that proof. Its newest cells are then listed as unverified.
"""

import struct
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field

from cellmesh.protocol.cells.last_cells import LastCells, SessionCells
from cellmesh.protocol.cells.rows import (
    CELL_KINDS,
    POSITION,
    ROW_KINDS,
    STATUS,
    SUBTICK_BITS,
    TELEMETRY,
    TEXT_KINDS,
    TICK_US,
    UNDATED_FLAG,
    Cell,
    Form,
    Row,
)
from cellmesh.protocol.cells.shown_rows import ShownCell, ShownRowLog
from cellmesh.protocol.cells.silences import SilenceLog
from cellmesh.protocol.cells.write_order import ShortSession, get_short_session
from cellmesh.protocol.clock import MeshClock
from cellmesh.protocol.context import DISTANT_PAST_US, NEVER_US, SECOND_US, NodeContext
from cellmesh.protocol.effects import GoneWithdrawn, OwnerGone
from cellmesh.protocol.entries import CellWrite, Session, SessionEnd, create_copy
from cellmesh.protocol.interface import CellView, OwnerState
from cellmesh.protocol.provisioning import MAX_NODE_COUNT
from cellmesh.protocol.store import get_record_key
from cellmesh.protocol.values import CellCopy, CellKind

GONE_TIMEOUT_US = 900 * SECOND_US
MIN_EXPIRY_SCAN_INTERVAL_US = 10 * SECOND_US  # A third of the 30 s by which a report may be late.
# How long a reader waits for the last text cells after a notice. With the scan interval, and the
# 30 s by which a notice in a report can follow the shutdown, it then reports within 120 s.
LAST_WRITES_TIMEOUT_US = 80 * SECOND_US
MAX_SHUTDOWN_US = 35 * SECOND_US  # An owner stops 30 s after its notice, whose time is rounded.
MIN_CATCH_UP_US = 120 * SECOND_US  # The time in which a mesh must converge.
MIN_ISOLATION_US = 180 * SECOND_US  # Every owner writes each 120 s, and a copy may be 60 s stale.
GONE_KEY_PREFIX = "gone/"
ROW_FLOORS_KEY = "row-floors"  # Record format 2 has the ticks of the shown row cells here.
ROW_FLOOR_FORMAT = struct.Struct("<I")  # A tick, for each owner and each of `ROW_KINDS`.


@dataclass(slots=True)
class OwnerRecord:
    session: Session
    learned_us: int  # When this node first held `session`, which had started by then.
    required_evidence_us: int = 0  # `session` is shown once `evidence_us` reaches this.
    evidence_us: int = DISTANT_PAST_US  # Of `session`.
    # The last proven session before `session`, and its evidence.
    predecessor: tuple[ShortSession, int] | None = None
    is_child: bool = False  # `session` descends from the disk of that one.
    boot_session: Session | None = None  # The one on the disk at boot, which may have been shown.
    full_row_us: int = DISTANT_PAST_US  # The evidence of the newest full row.
    text_sequences: tuple[int, ...] = (0,) * len(TEXT_KINDS)  # Of that row.
    cells: list[Cell | None] = field(default_factory=lambda: [None] * len(CELL_KINDS))
    written_us: list[int] = field(default_factory=lambda: [DISTANT_PAST_US] * len(CELL_KINDS))
    # What a client last saw, perhaps of an earlier session. It stays while the owner is gone.
    shown_cells: dict[int, ShownCell] = field(default_factory=dict)
    hidden_kinds: frozenset[int] = frozenset()  # Of `shown_cells`: unproven since a gone report.
    required_cell_us: int = 0  # A cell is shown once it is known to have been current since then.
    ended_us: int | None = None  # The evidence of the session's `SessionEnd`.
    end_learned_us: int = DISTANT_PAST_US  # When this node first held that notice.
    # Another session has its epoch, or a later one a lower epoch. The owner then opens a new one.
    expects_successor: bool = False
    report_deadline_us: int = NEVER_US  # Set by a predecessor's notice that waited for `session`.
    is_synced: bool = False  # The store defers `session`, but a shown one must survive a crash.

    @property
    def is_proven(self) -> bool:
        """Whether `session` started after every other one that this node has shown."""
        return self.is_child or self.evidence_us >= self.required_evidence_us

    @property
    def started_us(self) -> int:
        """A lower bound on the start of `session`."""
        return self.predecessor[1] if self.predecessor and self.is_child else DISTANT_PAST_US

    def list_current_kinds(self) -> list[int]:
        return sorted(self.shown_cells.keys() - self.hidden_kinds)


class Replica:
    def __init__(self, context: NodeContext, clock: MeshClock) -> None:
        self._context = context
        self._clock = clock
        self.records: list[OwnerRecord | None] = [None] * MAX_NODE_COUNT
        self.heard_us = [DISTANT_PAST_US] * MAX_NODE_COUNT  # The evidence of any session.
        self._newest_heard_us = DISTANT_PAST_US  # Of any other owner.
        self.catch_up_us = MIN_CATCH_UP_US  # The time that evidence needs to reach this node.
        self.lost_writes: list[CellWrite] = []  # Row cells to be published as entries.
        self.incomplete_owners: set[int] = set()  # Their rows name entries that are not held.
        self._member_addresses = set(context.network.roster) - {context.address}
        self._alive_addresses: set[int] = set()
        self._ended_addresses: set[int] = set()  # A superset of `list_awaited_owners`.
        self._late_addresses: set[int] = set()  # Gone, with entries since the last scan.
        # By address and kind: the value that a gone report made unreadable, and the highest stamp
        # that was held then. Earlier releases stored True.
        self._expired_values: dict[int, dict[int, tuple[int | str, int]]] = {
            int(key): {} if values is True else values
            for key, values in context.load_records(GONE_KEY_PREFIX)
        }
        self._gone_addresses = set(self._expired_values)
        self._lost_stamps: dict[tuple[int, int], int] = {}  # Of row cells, by (owner, kind).
        self._shown_rows = ShownRowLog(context, clock)
        self._last_cells = LastCells(context, self._shown_rows)
        self._position_review_us = 0
        self._returned_us = (
            DISTANT_PAST_US  # When another node last restarted, or was gone and returned.
        )
        self._unverified_copies: dict[int, list[CellCopy]] = {}  # As last reported, by address.
        self._silences = SilenceLog(context)
        self.next_expiry_us = TICK_US if self._silences.stored_us else MIN_CATCH_UP_US
        row_floors = context.load_record(ROW_FLOORS_KEY, b"")
        for index, (tick,) in enumerate(ROW_FLOOR_FORMAT.iter_unpack(row_floors)):
            owner, kind_index = divmod(index, len(ROW_KINDS))
            self._lost_stamps[owner, ROW_KINDS[kind_index]] = tick << SUBTICK_BITS
        self._row_floors = dict(self._lost_stamps)
        for address in sorted(self._gone_addresses):
            context.emit_event(OwnerGone(address, is_restored=True))

    def add_member(self, address: int, now_us: int) -> None:
        self._member_addresses.add(address)
        self._update_view(address, now_us)
        self.next_expiry_us = min(self.next_expiry_us, now_us + GONE_TIMEOUT_US)

    def set_session(self, session: Session, now_us: int) -> None:
        previous = self.records[session.owner]
        record = self.records[session.owner] = OwnerRecord(session, now_us)
        if previous is not None:
            self._returned_us = now_us
            record.shown_cells, record.hidden_kinds = previous.shown_cells, previous.hidden_kinds
            record.required_cell_us = previous.required_cell_us
            record.boot_session = previous.boot_session if previous.learned_us else previous.session
            if session.owner not in self._alive_addresses:
                record.hidden_kinds = frozenset(record.shown_cells)
            record.expects_successor = previous.session.epoch == session.epoch
            if previous.expects_successor and previous.ended_us is not None:
                deadline_us = previous.ended_us + LAST_WRITES_TIMEOUT_US
                record.report_deadline_us = deadline_us if now_us < deadline_us else NEVER_US
            was_proven = previous.is_proven
            record.predecessor = previous.predecessor
            if was_proven:
                record.predecessor = get_short_session(previous.session), previous.evidence_us
            record.required_evidence_us = (
                previous.learned_us if was_proven else previous.required_evidence_us
            )

    def note_evidence(self, addresses: Iterable[int], evidence_us: int, now_us: int) -> None:
        """Take proof that the owners were running, in whichever session."""
        heard_us = self.heard_us
        for address in [address for address in addresses if heard_us[address] < evidence_us]:
            self._renew_evidence(address, evidence_us, now_us)

    def note_session_evidence(self, session: Session, evidence_us: int, now_us: int) -> None:
        self.note_evidence((session.owner,), evidence_us, now_us)
        record = self.records[session.owner]
        if record is not None and evidence_us > record.evidence_us and record.session == session:
            was_proven = record.evidence_us >= record.required_evidence_us
            record.evidence_us = evidence_us
            if not was_proven:
                self._update_view(session.owner, now_us)
            self._schedule_late_cells(session.owner, now_us)

    def merge_rows(self, rows: Sequence[Row], now_us: int) -> list[Row]:
        """Take rows whose cells are of the held sessions; return those with anything new."""
        new_rows = []
        records, heard_us, offset_us = self.records, self.heard_us, self._clock.offset_us
        for row in rows:
            address, form, tick, position, _, _ = row
            evidence_us, record = tick * TICK_US - offset_us, records[address]
            if evidence_us > heard_us[address]:
                self._renew_evidence(address, evidence_us, now_us)
            if record is None:
                continue
            if form is Form.FULL:
                if self._merge_full_row(record, row, evidence_us):
                    self._update_view(address, now_us)
                    new_rows.append(row)
            elif position is not None and position != record.cells[POSITION]:
                record.evidence_us = max(record.evidence_us, evidence_us)
                if self._merge_cell(record, POSITION, position, evidence_us):
                    self._update_view(address, now_us, (POSITION,))
                    new_rows.append(row)
        return new_rows

    def merge_cells(
        self, address: int, position: Cell | None, telemetry: Cell | None, now_us: int
    ) -> None:
        """Take cells of the held session that come without evidence."""
        record = self.records[address]
        if record is not None and self._merge_row_cells(record, position, telemetry):
            self._update_view(address, now_us, ROW_KINDS)
            self._schedule_late_cells(address, now_us)

    def merge_write(self, write: CellWrite, created_us: int, now_us: int) -> None:
        """Take the write with the highest stamp that this node knows for its cell."""
        record, cell = self.records[write.owner], Cell(write.sequence, write.value)
        self._last_cells.note_write(write, now_us)
        is_held = record is not None and (
            write.kind in ROW_KINDS or record.session != write.session
        )
        if is_held and write.value is not None:
            copy = create_copy(self._context.network, write.session, write.kind, cell)
            self._context.effects.held_copies.append(copy)
        if write.kind in ROW_KINDS:
            key = (write.owner, write.kind)
            self._lost_stamps[key] = max(write.stamp, self._lost_stamps.get(key, 0))
        elif record is not None and record.session != write.session:
            record.cells[write.kind] = None
            if self._may_show_earlier_write(record, write, created_us):
                self._store_shown_cell(record, write.kind, write.session, cell, created_us)
                record.hidden_kinds -= {write.kind}
                self._report_cells(record, [write.kind])
        elif record is not None:
            if record.predecessor and record.predecessor[0] in write.earlier_sessions:
                record.is_child = True
            self._merge_cell(record, write.kind, cell, created_us)
            self._update_view(write.owner, now_us)
        self._schedule_late_cells(write.owner, now_us)

    def merge_end(self, end: SessionEnd, created_us: int, now_us: int) -> None:
        record = self.records[end.owner]
        if record is None:
            return
        self._last_cells.note_end(end)
        self._schedule_late_cells(end.owner, now_us)
        if record.session == end.session:
            position, telemetry = (cell and Cell(*cell) for cell in (end.position, end.telemetry))
            row = Row(end.owner, Form.FULL, 0, position, telemetry, end.text_sequences)
            self._merge_full_row(record, row, created_us)
        elif created_us < record.learned_us:
            return  # Otherwise `end` is of a later session, whose epoch a lost disk has lowered.
        record.expects_successor |= record.session != end.session
        record.ended_us, record.end_learned_us = created_us, now_us
        self._ended_addresses.add(end.owner)
        self._update_view(end.owner, now_us)

    def has_later_row(self, row: Row) -> bool:
        """Return whether the sender of `row` lacks a held cell, or a much later full row."""
        if (record := self.records[row.address]) is None:
            return False
        row_us = row.tick * TICK_US - self._clock.offset_us
        is_outdated = row.form is Form.FULL and row_us + self.catch_up_us < record.full_row_us
        return (is_outdated and record.ended_us is None) or any(
            cell is not None and held is not None and cell.sequence < held.sequence
            for cell, held in (
                (row.position, record.cells[POSITION]),
                (row.telemetry, record.cells[TELEMETRY]),
            )
        )

    def list_awaited_owners(self) -> list[int]:
        """Return the stopped owners whose gone report waits for their last text cells."""
        self._ended_addresses = {
            address
            for address in self._ended_addresses - self._gone_addresses
            if (record := self.records[address]) is not None
            and record.ended_us is not None
            and not self._has_text_cells(record)
        }
        return sorted(self._ended_addresses)

    def expire_owners(self, now_us: int) -> None:
        for address in sorted(self._late_addresses & self._gone_addresses):
            if (record := self.records[address]) is not None:
                self._review_last_cells(record, now_us)
        self._late_addresses.clear()
        next_scan_us, silences_us = NEVER_US, {}
        for address in sorted(self._member_addresses - self._gone_addresses):
            if (expiry_us := self._get_expiry_us(address)) <= now_us:
                was_gone = (record := self.records[address]) and record.required_cell_us
                self._report_gone(address, now_us)
                if record and was_gone:
                    self._review_last_cells(record, now_us)
                continue
            last_evidence_us = self._get_last_evidence_us(address)
            if (overdue_us := last_evidence_us + self.catch_up_us) <= now_us:
                silences_us[address], overdue_us = now_us - last_evidence_us, now_us + TICK_US
            next_scan_us = min(next_scan_us, expiry_us, overdue_us)
        self._silences.store_silences(silences_us)
        for record in filter(None, [self.records[address] for address in silences_us]):
            self._review_last_cells(record, now_us)
        if silent_addresses := self._gone_addresses | silences_us.keys():
            self._publish_last_position(silent_addresses, now_us)
            next_scan_us = min(next_scan_us, self._position_review_us)
        self.next_expiry_us = max(next_scan_us, now_us + MIN_EXPIRY_SCAN_INTERVAL_US)

    def get_state(self, address: int) -> OwnerState:
        if address in self._alive_addresses:
            return OwnerState.ALIVE
        return OwnerState.GONE if address in self._gone_addresses else OwnerState.CATCHING_UP

    def get_cells(self, address: int, now_us: int) -> dict[CellKind, CellView]:
        record = self.records[address]
        if record is None or address not in self._alive_addresses:
            return {}
        return {
            CellKind(kind): CellView(
                create_copy(self._context.network, session, kind, cell),
                None if written_us == DISTANT_PAST_US else now_us - written_us,
            )
            for kind, (session, cell, written_us, _) in sorted(record.shown_cells.items())
            if kind not in record.hidden_kinds
        }

    def get_last_known(
        self, address: int, readable_cells: dict[CellKind, CellView], now_us: int
    ) -> dict[CellKind, CellView]:
        """Return the newest held cells that are not readable. Only a shown one has an age."""
        if (record := self.records[address]) is None:
            return {}
        network, held = self._context.network, SessionCells(record.session, record.cells)
        copies = {copy.kind: copy for copy in self.list_unverified_copies(address, now_us)}
        for kind in set(CELL_KINDS).difference(readable_cells, copies):
            if write := self._last_cells.get_newest_write(held, kind):
                cell = Cell(write.sequence, write.value)
                copies[kind] = create_copy(network, write.session, kind, cell)
        views = {}
        for kind, copy in sorted(copies.items()):
            shown, age_us = record.shown_cells.get(kind), None
            is_shown = shown and create_copy(network, shown.session, kind, shown.cell) == copy
            if shown and is_shown and shown.written_us != DISTANT_PAST_US:
                age_us = now_us - shown.written_us
            views[CellKind(kind)] = CellView(copy, age_us)
        return views

    def has_shut_down(self, address: int) -> bool:
        """Return whether the owner is gone, with no evidence from after its shutdown notice."""
        record = self.records[address]
        if address not in self._gone_addresses or record is None or record.ended_us is None:
            return False
        is_dated = record.ended_us != DISTANT_PAST_US
        ended_us = record.ended_us if is_dated else record.end_learned_us
        return self.heard_us[address] <= ended_us + MAX_SHUTDOWN_US

    def is_last_write_missing(self, address: int) -> bool:
        """A shutdown notice contains the last position, so only the status can be missing."""
        record = self.records[address]
        if record is None or not self.has_shut_down(address):
            return False
        return not self._has_text_cells(record, (STATUS,))

    def is_isolated(self, now_us: int) -> bool:
        return self._newest_heard_us + max(MIN_ISOLATION_US, self.catch_up_us) < now_us

    def list_unverified_copies(self, address: int, now_us: int) -> list[CellCopy]:
        """Return a silent owner's newest cells, except for readable values and expired writes."""
        record = self.records[address]
        is_overdue = self._get_last_evidence_us(address) + self.catch_up_us <= now_us
        if record is None or not (is_overdue or address in self._gone_addresses):
            return []
        held, copies = SessionCells(record.session, record.cells), []
        views, expired_values = self.get_cells(address, 0), self._expired_values.get(address, {})
        for kind in CELL_KINDS if self._is_noted_silent(address) else TEXT_KINDS:
            if (write := self._last_cells.get_newest_write(held, kind)) is None:
                continue
            cell = Cell(write.sequence, write.value)
            copy = create_copy(self._context.network, write.session, kind, cell)
            value, max_stamp = expired_values.get(kind, (None, -1))
            if view := views.get(CellKind(kind)):
                value, max_stamp = view.copy.value, write.stamp
            if copy.value != value or write.stamp > max_stamp:
                copies.append(copy)
        return copies

    def _is_noted_silent(self, address: int) -> bool:
        """Return whether the owner is stored as gone or overdue, and so its row cells too."""
        return address in self._gone_addresses or address in self._silences.stored_us

    def _expire_values(self, address: int) -> None:
        """Add the readable values to `_expired_values`, and sync the other row cells."""
        values = self._expired_values[address] = dict(self._expired_values.get(address, {}))
        if (record := self.records[address]) is not None:
            held = SessionCells(record.session, record.cells)
            self._last_cells.store_unverified_rows(held)
            for kind, view in self.get_cells(address, 0).items():
                write = self._last_cells.get_newest_write(held, kind)
                values[int(kind)] = view.copy.value, -1 if write is None else write.stamp

    def _review_last_cells(self, record: OwnerRecord, now_us: int) -> None:
        """Report what has arrived of a silent owner, for which no further row will vouch."""
        address = record.session.owner
        self._merge_last_position(record, now_us)
        if address in self._gone_addresses:
            self._report_late_cells(record)
        else:
            self._update_view(address, now_us, (POSITION,))
        self._last_cells.store_unverified_rows(SessionCells(record.session, record.cells))
        copies = self.list_unverified_copies(address, now_us)
        if copies != self._unverified_copies.get(address, []):
            self._unverified_copies[address] = copies
            self._context.effects.changed_owners.append(address)

    def _merge_last_position(self, record: OwnerRecord, now_us: int) -> None:
        write = self._last_cells.stored_writes.get((record.session.owner, POSITION))
        if write is None or write.session != record.session or not record.is_proven:
            return
        cell = Cell(write.sequence, write.value)
        if (written_us := self._get_tick_us(cell)) > now_us:
            return  # The mesh clock of its write was lost, and no row can have a future tick.
        self._merge_row_cells(record, cell, None)
        if record.cells[POSITION] == cell:  # The evidence may have arrived after the cell.
            written_us = min(written_us, record.evidence_us)
            record.written_us[POSITION] = max(record.written_us[POSITION], written_us)

    def _publish_last_position(self, silent_addresses: set[int], now_us: int) -> None:
        """Repeaters go first, because a radio's entry needs a window."""
        if now_us < self._position_review_us:
            return
        divisor = 2 if self._context.is_repeater else 1
        interval_us = self.catch_up_us // divisor
        # Two cycles: the catch-up time has three above its minimum.
        missed_interval_us = (self.catch_up_us - MIN_CATCH_UP_US) * 2 // 3 // divisor
        review_interval_us = missed_interval_us if self._gone_addresses else interval_us
        self._position_review_us = now_us + review_interval_us
        silent = [
            SessionCells(record.session, record.cells)
            for address in silent_addresses
            if (record := self.records[address]) and not self._is_position_in_rows(record)
        ]
        running_count = len(self._member_addresses - silent_addresses)
        missed_addresses = {
            each for each in self._gone_addresses if self.heard_us[each] < self._returned_us
        }
        if write := self._last_cells.choose_position(
            silent, missed_addresses, running_count, interval_us, missed_interval_us, now_us
        ):
            self.lost_writes.append(write)

    def _is_position_in_rows(self, record: OwnerRecord) -> bool:
        address, cell = record.session.owner, record.cells[POSITION]
        shown = self._shown_rows.get_cell(address, POSITION)
        return (
            address in self._alive_addresses
            and cell is not None
            and (shown is None or shown.cell.sequence <= cell.sequence)
        )

    def _get_tick_us(self, cell: Cell) -> int:
        return (cell.sequence >> SUBTICK_BITS) * TICK_US - self._clock.offset_us

    def _renew_evidence(self, address: int, evidence_us: int, now_us: int) -> None:
        self.heard_us[address] = evidence_us
        if evidence_us > self._newest_heard_us and address != self._context.address:
            self._newest_heard_us = evidence_us
        if address in self._silences.stored_us:
            self._silences.shorten_silence(address, now_us - evidence_us, self.catch_up_us)
        if address in self._gone_addresses:
            self._update_view(address, now_us)
        if address in self._gone_addresses and self._is_running(address, now_us):
            self._schedule_expiry(address, now_us)
            self._withdraw_gone_report(address, now_us)

    def _is_running(self, address: int, now_us: int) -> bool:
        """Return whether the owner has recent evidence, from after any shutdown."""
        record, heard_us = self.records[address], self.heard_us[address]
        return heard_us + GONE_TIMEOUT_US > now_us and (
            record is None or self._is_heard_after_notice(record)
        )

    def _is_heard_after_notice(self, record: OwnerRecord) -> bool:
        return self.heard_us[record.session.owner] > record.end_learned_us + MAX_SHUTDOWN_US

    def _merge_cell(self, record: OwnerRecord, kind: int, cell: Cell, written_us: int) -> bool:
        held = record.cells[kind]
        if held is not None and held.sequence >= cell.sequence:
            return False
        record.cells[kind], record.written_us[kind] = cell, written_us
        address = record.session.owner
        if address not in self._alive_addresses or not self._may_show(record, kind):
            copy = create_copy(self._context.network, record.session, kind, cell)
            self._context.effects.held_copies.append(copy)
            if self._is_noted_silent(address):
                self._last_cells.store_unverified_rows(SessionCells(record.session, record.cells))
        return True

    def _merge_row_cells(
        self, record: OwnerRecord, position: Cell | None, telemetry: Cell | None
    ) -> bool:
        is_new = False
        for kind, cell in (POSITION, position), (TELEMETRY, telemetry):
            if cell is not None and cell != record.cells[kind]:
                written_us = min(self._get_tick_us(cell), record.evidence_us)
                is_new |= self._merge_cell(record, kind, cell, written_us)
        return is_new

    def _merge_full_row(self, record: OwnerRecord, row: Row, evidence_us: int) -> bool:
        is_new = evidence_us > record.full_row_us
        if is_new:
            record.full_row_us = evidence_us
            record.evidence_us = max(record.evidence_us, evidence_us)
        if row.text_sequences != record.text_sequences:
            record.text_sequences = tuple(map(max, record.text_sequences, row.text_sequences))
        if is_new := self._merge_row_cells(record, row.position, row.telemetry) or is_new:
            self._find_lost_writes(record)
            if not self._has_text_cells(record) or row.address not in self._member_addresses:
                self.incomplete_owners.add(row.address)
        return is_new

    def _find_lost_writes(self, record: OwnerRecord) -> None:
        for kind in ROW_KINDS:
            shown, cell = self._shown_rows.get_cell(record.session.owner, kind), record.cells[kind]
            if shown is None and cell is not None:
                stamp = self._row_floors.get((record.session.owner, kind), 0) - 1
                if cell.sequence <= stamp:
                    self.lost_writes.append(CellWrite(record.session, kind, stamp, None, stamp))
            if shown is None or shown.session == record.session:
                continue
            if cell is None or cell.sequence < shown.get_min_stamp(cell):
                self.lost_writes.append(self._shown_rows.create_write(record.session.owner, kind))

    @staticmethod
    def _has_text_cells(record: OwnerRecord, kinds: Sequence[int] = TEXT_KINDS) -> bool:
        """Return whether the text cells among `kinds` are as new as the full row says."""
        for kind, sequence in zip(TEXT_KINDS, record.text_sequences, strict=True):
            if sequence and kind in kinds and (record.cells[kind] or (0,))[0] < sequence:
                return False
        return True

    def _may_show(self, record: OwnerRecord, kind: int, is_late: bool = False) -> bool:
        cell, shown = record.cells[kind], record.shown_cells.get(kind)
        if cell is None or not record.is_proven:
            return False
        if shown is not None and shown.session is record.session:
            if kind not in record.hidden_kinds:
                return True
        elif (
            shown is not None
            and shown.session.epoch == record.session.epoch
            and shown.cell.sequence > cell.sequence
        ):
            return False  # `LostSession` makes the owner raise its epoch.
        if kind in ROW_KINDS:
            lost_stamp = self._lost_stamps.get((record.session.owner, kind), 0)
            shown = self._shown_rows.get_cell(record.session.owner, kind)
            if cell.sequence < max(lost_stamp, 0 if shown is None else shown.get_min_stamp(cell)):
                return False
        since_us = 0 if is_late else self._get_required_cell_us(record, kind)
        return max(record.written_us[kind], record.started_us) >= since_us or (
            record.full_row_us >= since_us and self._has_text_cells(record, (kind,))
        )

    def _get_required_cell_us(self, record: OwnerRecord, kind: int) -> int:
        """Return the time since which the held cell must have been current.

        An owner that died before the gone report has no later row. The start of the timeout is
        then enough. So it is for any cell that is new to this node's clients.
        """
        shown, report_us = record.shown_cells.get(kind), record.required_cell_us
        is_new = shown is None or shown[:2] != (record.session, record.cells[kind])
        is_silent = self.heard_us[record.session.owner] < report_us
        if (is_new or is_silent) and self._has_text_cells(record, (kind,)):
            return max(0, report_us - GONE_TIMEOUT_US + 1)
        return report_us

    def _may_show_earlier_write(
        self, record: OwnerRecord, write: CellWrite, created_us: int
    ) -> bool:
        """Return whether `write` is between the shown cell and the held session.

        The owner may have died before that session republished it.
        """
        shown, session = record.shown_cells.get(write.kind), write.session
        if write.owner not in self._alive_addresses or session.epoch >= record.session.epoch:
            return False
        if shown is not None and shown.session == session:
            return write.sequence > shown.cell.sequence and write.kind not in record.hidden_kinds
        if (stored := record.boot_session) and stored != session and stored.epoch >= session.epoch:
            return False
        since_us = max(record.required_evidence_us, record.required_cell_us)
        return (
            session.history_id == record.session.history_id
            and (shown is None or shown.session.epoch < session.epoch)
            and since_us <= created_us <= min(record.evidence_us, record.learned_us)
        )

    def _get_last_evidence_us(self, address: int) -> int:
        """Return the latest evidence that this node may have had, also before its boot."""
        return max(self.heard_us[address], self._silences.get_evidence_limit_us(address))

    def _get_expiry_us(self, address: int) -> int:
        record = self.records[address]
        if record and record.ended_us is not None and not self._is_heard_after_notice(record):
            has_restarted = self.heard_us[address] > record.ended_us + MAX_SHUTDOWN_US
            if record.evidence_us < record.required_evidence_us:
                if record.ended_us == DISTANT_PAST_US:  # The held evidence may precede the notice.
                    return record.end_learned_us + MAX_SHUTDOWN_US + self.catch_up_us
                if not has_restarted:  # Evidence of a later session may still be on its way.
                    expiry_us = max(self.catch_up_us, record.learned_us + MIN_CATCH_UP_US)
                    return min(expiry_us, record.report_deadline_us)
            elif record.ended_us == DISTANT_PAST_US:  # Recent evidence may be of a later session.
                return self.heard_us[address] + LAST_WRITES_TIMEOUT_US
            elif not has_restarted:
                is_waiting = record.expects_successor or not self._has_text_cells(record)
                return record.ended_us + LAST_WRITES_TIMEOUT_US * is_waiting
        return max(self._get_last_evidence_us(address) + GONE_TIMEOUT_US, self.catch_up_us)

    def _update_view(self, address: int, now_us: int, kinds: Sequence[int] = CELL_KINDS) -> None:
        record = self.records[address]
        if record is None:
            return
        if address in self._gone_addresses and (
            record.ended_us is not None or self.heard_us[address] + GONE_TIMEOUT_US <= now_us
        ):
            return
        changed_kinds = []
        for kind in kinds:
            cell, shown = record.cells[kind], record.shown_cells.get(kind)
            is_shown = shown is not None and shown.cell is cell and shown.session is record.session
            if cell is None or (is_shown and kind not in record.hidden_kinds):
                continue
            if self._may_show(record, kind):
                changed_kinds.append(kind)
                if kind in record.hidden_kinds:
                    record.hidden_kinds -= {kind}
                if not is_shown:
                    written_us = record.written_us[kind]
                    self._store_shown_cell(record, kind, record.session, cell, written_us)
        if address not in self._alive_addresses:
            is_alive = self._report_alive(record, now_us)
            changed_kinds = record.list_current_kinds() if is_alive else []
        self._report_cells(record, changed_kinds)
        is_member = address in self._member_addresses
        if record.ended_us is not None and is_member and address not in self._gone_addresses:
            if (expiry_us := self._get_expiry_us(address)) <= now_us:
                self._report_gone(address, now_us)
            else:
                self.next_expiry_us = min(self.next_expiry_us, expiry_us)

    def _store_shown_cell(
        self, record: OwnerRecord, kind: int, session: Session, cell: Cell, written_us: int
    ) -> None:
        if not record.is_synced:
            record.is_synced = True
            self._context.store_record(get_record_key(record.session), record.session)
        # A later session's first version may be a republished value of any age.
        shown = record.shown_cells.get(kind)
        is_dated = session.epoch == 1 or (shown is not None and shown.session == session)
        if not is_dated or (kind in ROW_KINDS and cell.sequence & UNDATED_FLAG):
            written_us = DISTANT_PAST_US
        offset_s = self._clock.get_wall_offset_s()
        record.shown_cells[kind] = ShownCell(session, cell, written_us, offset_s)
        if kind in ROW_KINDS:
            self._shown_rows.store_cell(kind, record.shown_cells[kind])

    def _report_cells(self, record: OwnerRecord, kinds: list[int]) -> None:
        context = self._context
        for kind in kinds:
            session, cell, _, _ = record.shown_cells[kind]
            context.effects.shown_copies.append(create_copy(context.network, session, kind, cell))

    def _schedule_late_cells(self, address: int, now_us: int) -> None:
        """The rest of the frame may yet withdraw the gone report."""
        if address in self._gone_addresses:
            self._late_addresses.add(address)
            self.next_expiry_us = min(self.next_expiry_us, now_us)

    def _report_late_cells(self, record: OwnerRecord) -> None:
        """Pass on the cells that arrived after a gone report. Their owner stays gone."""
        session, late_kinds = record.session, []
        for kind, cell in enumerate(record.cells):
            shown = record.shown_cells.get(kind)
            is_new = shown is None or shown[:2] != (session, cell)
            if cell is not None and is_new and self._may_show(record, kind, is_late=True):
                self._store_shown_cell(record, kind, session, cell, record.written_us[kind])
                record.hidden_kinds |= {kind}
                late_kinds.append(kind)
        if late_kinds:
            self._report_cells(record, late_kinds)
            self._context.emit_event(OwnerGone(session.owner, is_restored=True))

    def _report_alive(self, record: OwnerRecord, now_us: int) -> bool:
        """Make the owner's cells readable, if that is allowed; return whether it is."""
        address = record.session.owner
        is_gone = address in self._gone_addresses
        if (
            not record.is_proven
            or not (record.list_current_kinds() or record.full_row_us >= record.required_cell_us)
            or self.heard_us[address] + GONE_TIMEOUT_US <= now_us
            or address not in self._member_addresses
            or (record.ended_us is not None and self._is_heard_after_notice(record))
        ):
            return False
        self._alive_addresses.add(address)
        self._schedule_expiry(address, now_us)
        if is_gone:
            self._withdraw_gone_report(address, now_us)
        # The host reports events after copies, so an unreported one would hide the new copies.
        if OwnerGone(address) in self._context.effects.events:
            self._context.effects.events.remove(OwnerGone(address))
            record.hidden_kinds = frozenset()
        return True

    def _schedule_expiry(self, address: int, now_us: int) -> None:
        expiry_us = self.heard_us[address] + GONE_TIMEOUT_US
        self.next_expiry_us = min(self.next_expiry_us, expiry_us, now_us + self.catch_up_us)

    def _withdraw_gone_report(self, address: int, now_us: int) -> None:
        self._returned_us = now_us
        self._gone_addresses.remove(address)
        self._context.store_record(f"{GONE_KEY_PREFIX}{address}", None)
        self._context.effects.changed_owners.append(address)
        self._context.emit_event(GoneWithdrawn(address))

    def _report_gone(self, address: int, now_us: int) -> None:
        self._expire_values(address)
        self._alive_addresses.discard(address)
        self._gone_addresses.add(address)
        if (record := self.records[address]) is not None and record.ended_us is None:
            record.hidden_kinds = frozenset(record.shown_cells)
            record.required_cell_us = now_us
        self._context.store_record(f"{GONE_KEY_PREFIX}{address}", self._expired_values[address])
        self._context.emit_event(OwnerGone(address))

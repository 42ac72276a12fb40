"""The reader's copies of all other owners' rows. Every safety rule for cells is here.

Evidence is a lower bound, on this node's clock, of a time at which the owner was running. Two
sessions of one owner never overlap, so a session with evidence from after another one's start
is the later of the two, whatever their epochs say.
"""

from dataclasses import dataclass, field
from typing import Any, NamedTuple

from alternatives.rooted.cells.rows import (
    MAX_TICK_US,
    MIN_TICK_US,
    SUBTICK_BITS,
    Row,
    Stamp,
    keep_later_fix,
)
from alternatives.rooted.context import DISTANT_PAST_US, NEVER_US, SECOND_US, NodeContext
from alternatives.rooted.wire.frames import Correction, EpochFloor
from cellmesh.protocol.effects import OwnerGone
from cellmesh.protocol.interface import CellView, OwnerState
from cellmesh.protocol.provisioning import MAX_NODE_COUNT
from cellmesh.protocol.values import CellCopy, CellKind

GONE_TIMEOUT_US = 900 * SECOND_US
MIN_EXPIRY_SCAN_INTERVAL_US = 10 * SECOND_US
CATCH_UP_TIMEOUT_US = 240 * SECOND_US


class RetainedWrite(NamedTuple):
    """A write of an earlier session that the current session has not yet replaced."""

    stamp: Stamp
    value: Any
    readable_copy: CellCopy | None


@dataclass(slots=True)
class OwnerRecord:
    row: Row  # The newest version of each cell: `whole_row`, perhaps with a later position.
    whole_row: Row  # The newest row that the owner had at one instant.
    evidence_us: int  # A lower bound of the start of `row.tick`.
    started_by_us: int  # An upper bound of the start of the session.
    is_shown: bool = False
    retained: dict[int, RetainedWrite] = field(default_factory=dict)

    @property
    def whole_evidence_us(self) -> int:
        return self.evidence_us - (self.row.tick - self.whole_row.tick) * MAX_TICK_US

    def is_same_session(self, tick: int, evidence_us: int, now_us: int) -> bool:
        """Return whether a session that reached `tick` after `evidence_us` must be this one.

        It started before this one was last running, and was running after this one started. The
        bounds of the two starts must overlap too, because a replayed frame overstates evidence.
        """
        started_by_us = now_us - tick * MIN_TICK_US
        return (
            self.evidence_us - self.row.tick * MAX_TICK_US <= started_by_us <= self.evidence_us
            and evidence_us > self.started_by_us
            and evidence_us - tick * MAX_TICK_US <= self.started_by_us
        )


def get_cell_views(row: Row, tick_age_us: int) -> dict[CellKind, CellView]:
    views = {}
    for kind, (cell, copy) in enumerate(zip(row.cells, row.copies, strict=True)):
        if cell is not None and copy is not None:
            tick_offset = row.tick - (cell.sequence >> SUBTICK_BITS)
            age_us = None if cell.origin else tick_age_us + tick_offset * MAX_TICK_US
            views[CellKind(kind)] = CellView(copy, age_us)
    return views


class Replica:
    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self.records: list[OwnerRecord | None] = [None] * MAX_NODE_COUNT
        self.known_records: list[OwnerRecord] = []
        self.heard_us = [DISTANT_PAST_US] * MAX_NODE_COUNT
        self._ended_ids: dict[int, int] = {}  # By address: the session of the last notice.
        self.next_expiry_us = NEVER_US
        self.epoch_floors: dict[int, EpochFloor] = {}  # To be sent to their owners.

    def merge_row(self, row: Row, evidence_us: int, now_us: int, is_whole: bool = True) -> bool:
        """Return whether `row` is new. Unless `is_whole`, it is the held row with a later fix."""
        record = self.records[row.address]
        previous = None
        if record is None:
            record = self.records[row.address] = OwnerRecord(row, row, evidence_us, NEVER_US)
            self.known_records.append(record)
        elif record.row.session_id == row.session_id:
            previous = record.row
            if row.order <= (record.whole_row if is_whole else previous).order:
                return False
            if is_whole:
                has_fix, record.whole_row = previous is not record.whole_row, row
                if has_fix:
                    row = keep_later_fix(self._context.network, row, previous)
            predicted_us = record.evidence_us + (row.tick - previous.tick) * MIN_TICK_US
            if predicted_us > evidence_us:
                evidence_us = min(predicted_us, now_us)
        elif self._is_later_session(record, row, evidence_us):
            evidence_us = max(evidence_us, record.evidence_us)
            self._retain_writes(record)
            record.whole_row = row
            record.started_by_us = NEVER_US
        else:
            return False
        record.row = row
        record.evidence_us = evidence_us
        started_by_us = now_us - row.tick * MIN_TICK_US
        if started_by_us < record.started_by_us:
            record.started_by_us = started_by_us
        if evidence_us > self.heard_us[row.address]:
            self.heard_us[row.address] = evidence_us
        if record.is_shown and previous is not None and not (record.retained or row.is_ended):
            shown_copies = self._context.effects.shown_copies
            for old, new in zip(previous.copies, row.copies, strict=True):
                if new is not old and new != old and new is not None:
                    shown_copies.append(new)
        else:
            self._report_row(record, previous, now_us)
        return True

    def note_evidence(self, address: int, evidence_us: int, now_us: int) -> None:
        """Take proof that an owner was running, in whichever session."""
        if evidence_us > self.heard_us[address]:
            self.heard_us[address] = evidence_us
            record = self.records[address]
            if record is not None and not record.is_shown and self._is_readable(record, now_us):
                self._report_row(record, None, now_us)

    def end_session(self, address: int, session_id: int) -> bool:
        """Take a shutdown notice, which may precede any row. Return whether it is new."""
        record = self.records[address]
        is_held = record is not None and record.row.session_id == session_id
        if self._ended_ids.get(address) == session_id or (self.has_ended(address) and not is_held):
            return False
        self._ended_ids[address] = session_id
        if record is not None and is_held and record.is_shown:
            self._hide_owner(record)
        return True

    def has_ended(self, address: int) -> bool:
        """Return whether a notice has ended the held session. Its row may not say so."""
        record = self.records[address]
        return record is not None and self._ended_ids.get(address) == record.row.session_id

    def expire_owners(self, now_us: int) -> None:
        self.next_expiry_us = NEVER_US
        for record in self.known_records:
            if record.is_shown:
                heard_us = self.heard_us[record.row.address]
                if heard_us + GONE_TIMEOUT_US <= now_us:
                    self._hide_owner(record)
                else:
                    self.next_expiry_us = min(self.next_expiry_us, heard_us + GONE_TIMEOUT_US)
        self.next_expiry_us = max(self.next_expiry_us, now_us + MIN_EXPIRY_SCAN_INTERVAL_US)

    def is_alive(self, address: int) -> bool:
        record = self.records[address]
        return record is not None and record.is_shown

    def list_corrections(self, address: int) -> list[Correction]:
        record = self.records[address]
        if record is None or not record.is_shown:
            return []
        return [
            Correction(address, kind, write.stamp, write.value)
            for kind, write in record.retained.items()
        ]

    def get_state(self, address: int, now_us: int) -> OwnerState:
        record = self.records[address]
        if record is not None and record.is_shown:
            return OwnerState.ALIVE
        is_ended = (
            record is not None
            and (record.row.is_ended or self.has_ended(address))
            and record.evidence_us >= 0
        )
        # Evidence from before the boot counts once newer evidence has had time to arrive.
        is_informed = record is not None and now_us >= CATCH_UP_TIMEOUT_US
        heard_us = self.heard_us[address] if is_informed else max(self.heard_us[address], 0)
        if is_ended or now_us - heard_us >= GONE_TIMEOUT_US:
            return OwnerState.GONE
        return OwnerState.CATCHING_UP

    def get_cells(self, address: int, now_us: int) -> dict[CellKind, CellView]:
        record = self.records[address]
        if record is None or not record.is_shown:
            return {}
        views = get_cell_views(record.row, now_us - record.evidence_us)
        for kind, write in record.retained.items():
            views.pop(CellKind(kind), None)
            if write.readable_copy is not None:
                views[CellKind(kind)] = CellView(write.readable_copy, None)
        return views

    def _is_later_session(self, record: OwnerRecord, row: Row, evidence_us: int) -> bool:
        """Require both proof of order and a higher epoch. If they disagree, tell the owner."""
        held = record.row
        is_proven_later = evidence_us > record.started_by_us
        if is_proven_later and row.epoch > held.epoch:
            return True
        if is_proven_later or row.epoch >= held.epoch:
            highest = held if is_proven_later else row
            floor = EpochFloor(row.address, highest.epoch, highest.session_id)
            self.epoch_floors[row.address] = floor
        return False

    @staticmethod
    def _retain_writes(record: OwnerRecord) -> None:
        row = record.row
        for kind, cell in enumerate(row.cells):
            if cell is not None and kind not in record.retained:
                copy = row.copies[kind] if record.is_shown else None
                record.retained[kind] = RetainedWrite(row.get_stamp(cell), cell.value, copy)

    def _is_readable(self, record: OwnerRecord, now_us: int) -> bool:
        """A row made after this reader's boot is not older than anything it showed before."""
        return (
            record.whole_evidence_us >= 0
            and not (record.row.is_ended or self.has_ended(record.row.address))
            and now_us - self.heard_us[record.row.address] < GONE_TIMEOUT_US
        )

    def _report_row(self, record: OwnerRecord, previous: Row | None, now_us: int) -> None:
        row, effects = record.row, self._context.effects
        was_shown = record.is_shown
        if self._is_readable(record, now_us):
            record.is_shown = True
            expiry_us = self.heard_us[row.address] + GONE_TIMEOUT_US
            self.next_expiry_us = min(self.next_expiry_us, expiry_us)
            self._cancel_gone_event(row.address)
        elif was_shown:
            self._hide_owner(record)
        for kind, (cell, copy) in enumerate(zip(row.cells, row.copies, strict=True)):
            if cell is None or copy is None:
                continue
            write = record.retained.get(kind)
            if write is not None and not cell.yields_to(write.stamp):
                del record.retained[kind]
            is_new = previous is None or previous.copies[kind] != copy
            if record.is_shown and kind not in record.retained:
                if is_new or not was_shown:
                    effects.shown_copies.append(copy)
            elif is_new:
                effects.held_copies.append(copy)

    def _cancel_gone_event(self, address: int) -> None:
        """The host reports events after copies, so an unreported one would hide the new copies."""
        events = self._context.effects.events
        if events and OwnerGone(address) in events:
            events.remove(OwnerGone(address))

    def _hide_owner(self, record: OwnerRecord) -> None:
        record.is_shown = False
        for kind, write in record.retained.items():
            record.retained[kind] = write._replace(readable_copy=None)
        self._context.emit_event(OwnerGone(record.row.address))

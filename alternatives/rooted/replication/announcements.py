"""What has been broadcast of each owner, which decides how short its next record can be."""

from dataclasses import dataclass

from alternatives.rooted.cells.owner import Owner
from alternatives.rooted.cells.records import OMISSION_TICK_COUNT, Form, Record, describe_row
from alternatives.rooted.cells.replica import Replica
from alternatives.rooted.cells.rows import TICK_US, Row
from alternatives.rooted.context import SECOND_US, NodeContext

MAX_SHORT_AGE_US = 700 * SECOND_US
# The age of a short record, plus this, must be within the uptime that a reader has evidence of.
PROOF_MARGIN_US = 30 * SECOND_US


@dataclass(slots=True)
class Announcement:
    session_id: int
    complete_count: int = 0
    whole_row: Row | None = None
    complete_tick: int = 0  # Of the last complete record.
    earlier_tick: int = 0  # Of the complete record before it.


class Announcements:
    def __init__(self, context: NodeContext, owner: Owner, replica: Replica) -> None:
        self._context = context
        self._owner = owner
        self._replica = replica
        self.table: dict[int, Announcement] = {}

    def note_record(self, record: Record) -> None:
        """Take a broadcast record that this node has merged."""
        row = self._get_whole_row(record.address)
        if row is None:
            return
        announcement = self.table.get(record.address)
        if announcement is None or announcement.session_id != row.session_id:
            announcement = self.table[record.address] = Announcement(row.session_id)
        if record.session == (row.epoch, row.session_id):
            announcement.complete_count += 1
            announcement.earlier_tick = announcement.complete_tick
            announcement.complete_tick = record.tick
        elif record.session is None:
            announcement.earlier_tick = announcement.complete_tick = max(
                announcement.complete_tick, record.tick - OMISSION_TICK_COUNT // 2
            )
        if record.form is not Form.FIX and record.tick == row.tick:
            announcement.whole_row = row

    def describe_owner(
        self, address: int, form: Form, complete_count: int, has_texts: bool, now_us: int
    ) -> list[Record]:
        """Return the records of `form` or longer. A session starts with `complete_count` long."""
        held = self._replica.records[address]
        if address == self._context.address:
            row = whole_row = self._owner.row
            age_us = whole_age_us = self._owner.get_tick_age_us(now_us)
        elif held is None or (self._replica.has_ended(address) and not held.row.is_ended):
            return []
        else:
            row, age_us = held.row, now_us - held.evidence_us
            whole_row, whole_age_us = held.whole_row, now_us - held.whole_evidence_us
        announcement = self.table.get(address)
        if (
            row.is_ended
            or announcement is None
            or announcement.session_id != row.session_id
            or announcement.complete_count < complete_count
        ):
            form = Form.COMPLETE
        else:
            tick = announcement.earlier_tick if complete_count > 1 else announcement.complete_tick
            max_age_us = min(MAX_SHORT_AGE_US, tick * TICK_US - PROOF_MARGIN_US)
            if (age_us if form is Form.FIX else whole_age_us) > max_age_us:
                form = Form.COMPLETE
            has_texts |= whole_row.has_urgent_change(announcement.whole_row)
        fix = describe_row(row, Form.FIX, age_us)
        has_fix = fix.cells != (None,) * len(fix.cells) and age_us <= MAX_SHORT_AGE_US
        if form is Form.FIX and has_fix:
            return [fix]
        whole = describe_row(whole_row, max(form, Form.BRIEF), whole_age_us, has_texts)
        if (
            announcement
            and announcement.whole_row
            and whole.base_tick > announcement.whole_row.tick
        ):
            whole = describe_row(whole_row, Form.COMPLETE, whole_age_us)  # Readers lack the base.
        return [whole, fix] if has_fix and row is not whole_row else [whole]

    def _get_whole_row(self, address: int) -> Row | None:
        if address == self._context.address:
            return self._owner.row
        held = self._replica.records[address]
        return None if held is None else held.whole_row

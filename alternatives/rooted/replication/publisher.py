"""When the node's own row is due, in which form, and whether another node has confirmed it."""

from collections import deque

from alternatives.rooted.cells.owner import Owner
from alternatives.rooted.cells.records import Form, Record, describe_row, is_record_of
from alternatives.rooted.cells.rows import POSITION, TELEMETRY, TICK_US, Row
from alternatives.rooted.context import DISTANT_PAST_US, NEVER_US, SECOND_US, NodeContext

MIN_HEARTBEAT_INTERVAL_US = 60 * SECOND_US
HEARTBEAT_INTERVAL_PER_MEMBER_US = 3 * SECOND_US
MAX_HEARTBEAT_INTERVAL_US = 300 * SECOND_US
MAX_WHOLE_INTERVAL_US = 520 * SECOND_US  # A restarted reader needs a whole row of each owner.


COMPLETE_ATTEMPT_COUNT = 3  # After this many failures, the receivers may lack a brief row's base.
SENT_ROW_COUNT = 8


class Publisher:
    def __init__(self, context: NodeContext, owner: Owner) -> None:
        self._context = context
        self._owner = owner
        self._sent_rows: deque[Row] = deque(maxlen=SENT_ROW_COUNT)
        self._confirmed_row: Row | None = None  # Another node holds its tick and position.
        self._confirmed_whole_row: Row | None = None
        self._broadcast_key: tuple[object, ...] = ()  # The root, the session and its sequences.
        self._first_writes_us = [NEVER_US, NEVER_US]  # Of unsent positions and telemetry.
        self._last_fix_us = DISTANT_PAST_US
        self._retry_us = DISTANT_PAST_US
        self._jitter = context.rng.random()
        self.attempt_count = 0
        self.report_delay_us = 0
        self.uses_fixes = False
        self.is_broadcaster = False  # The root of rounds: only a complete record can be confirmed.

        self._heartbeat_interval_us = min(
            MIN_HEARTBEAT_INTERVAL_US
            + HEARTBEAT_INTERVAL_PER_MEMBER_US * len(context.network.roster),
            MAX_HEARTBEAT_INTERVAL_US,
        )

    @property
    def _base_row(self) -> Row | None:
        row = self._confirmed_whole_row
        return row if row and row.session_id == self._owner.row.session_id else None

    @property
    def is_settled(self) -> bool:
        """Whether another node has confirmed all current cells."""
        return self._base_row is not None and self._base_row.order[1:] == self._owner.row.order[1:]

    @property
    def is_unknown(self) -> bool:
        return self._base_row is None

    @property
    def is_urgent(self) -> bool:
        row, base = self._owner.row, self._base_row
        return (row.is_ended and base is None) or (base is not None and row.has_urgent_change(base))

    def note_write(self, kind: int, now_us: int) -> None:
        if kind in (POSITION, TELEMETRY):
            index = kind - POSITION
            self._first_writes_us[index] = min(self._first_writes_us[index], now_us)
            if kind == POSITION:
                self._last_fix_us = now_us
        else:
            self.hasten_retry(now_us + SECOND_US // 4)

    def hasten_retry(self, retry_us: int) -> None:
        self._retry_us = min(self._retry_us, retry_us)

    def get_due_us(self) -> int:
        base, confirmed = self._base_row, self._confirmed_row
        if self.attempt_count or self.is_urgent:
            return self._retry_us
        if base is None or confirmed is None:
            spread_us = int(2 * self._jitter * self.report_delay_us)
            if self._owner.row.epoch > 1:  # A restart; only a cold start needs to be spread out.
                spread_us //= 4
            return max(self._retry_us, self._owner.session_start_us + spread_us)
        heartbeat_us = self._get_tick_start_us(confirmed) + int(
            (MAX_WHOLE_INTERVAL_US if self.uses_fixes else self._heartbeat_interval_us)
            * (1 - self._jitter / 4)
        )
        return min(heartbeat_us, self._get_position_due_us(), self._get_telemetry_due_us())

    def note_broadcast(self, record: Record, root: int | None) -> None:
        """Take a record of the current session from a broadcast of `root`."""
        row = self._owner.row
        if record.form is not Form.FIX and any(
            each.session_id == row.session_id
            and each.order[1:] == row.order[1:]
            and is_record_of(record, each)
            for each in (*self._sent_rows, row)
        ):
            self._broadcast_key = (root, row.session_id, row.order[1:])

    def awaits_broadcast(self, root: int | None) -> bool:
        """Return whether `root` may lack the cells. It can miss the frame that confirmed them."""
        row = self._owner.row
        return not self.uses_fixes and self._broadcast_key != (root, row.session_id, row.order[1:])

    def has_report(self, now_us: int) -> bool:
        """Return whether an invited owner sends its row, or only a sign of life."""
        base = self._base_row
        if base is None or self.is_urgent:
            return True
        writes_us = self._first_writes_us[:1] if self.uses_fixes else self._first_writes_us
        return (
            self.attempt_count > 0
            or min(*writes_us, self.get_due_us() - self.report_delay_us // 2) <= now_us
            or now_us - self._get_tick_start_us(base) > self.whole_interval_us
        )

    @property
    def whole_interval_us(self) -> int:
        """Return the age of its last whole row from which an owner's report is whole."""
        return MAX_WHOLE_INTERVAL_US - self.report_delay_us // 2

    def describe_own_row(self, now_us: int) -> Record:
        owner, base = self._owner, self._base_row
        owner.advance_tick(now_us)
        row = owner.row
        if base is None or self.is_broadcaster or self.attempt_count >= COMPLETE_ATTEMPT_COUNT:
            return describe_row(row, Form.COMPLETE)
        is_whole = (
            not self.uses_fixes
            or self.is_urgent
            or self.attempt_count
            or self._first_writes_us[0] == NEVER_US
            or now_us - self._get_tick_start_us(base) > self.whole_interval_us
        )
        record = describe_row(row, Form.BRIEF if is_whole else Form.FIX, has_texts=self.is_urgent)
        return describe_row(row, Form.COMPLETE) if record.base_tick > base.tick else record

    def note_sent(self, record: Record, retry_us: int) -> None:
        self._sent_rows.append(self._owner.row)
        self._first_writes_us[0] = NEVER_US
        if record.form is not Form.FIX:
            self._first_writes_us[1] = NEVER_US

        self.attempt_count += 1
        self._retry_us = retry_us

    def note_echo(self, record: Record) -> bool:
        """Take a record of the current session that another node sent; return if it is news."""
        owner = self._owner
        if is_record_of(record, owner.row) and record.form is not Form.FIX:
            self._first_writes_us = [NEVER_US, NEVER_US]
        for row in (*self._sent_rows, owner.row):
            if row.session_id == owner.row.session_id and is_record_of(record, row):
                break
        else:
            return False
        for copy in (row.copies[POSITION],) if record.form is Form.FIX else row.copies:
            owner.acknowledge_copy(copy)
        base = self._base_row
        if base is None or self._confirmed_row is None or row.order > self._confirmed_row.order:
            self._confirmed_row = row
        if record.form is not Form.FIX and (base is None or row.order > base.order):
            self._confirmed_whole_row = row
        if not self.attempt_count or row.order < self._sent_rows[-1].order:
            return False
        whole_row = self._confirmed_whole_row
        if (
            record.form is Form.FIX
            and whole_row
            and row.cells[TELEMETRY] != whole_row.cells[TELEMETRY]
        ):
            self.note_write(TELEMETRY, self._get_tick_start_us(row))
        self.attempt_count, self._retry_us = 0, DISTANT_PAST_US
        self._jitter = self._context.rng.random()
        return True

    def _get_tick_start_us(self, row: Row) -> int:
        return self._owner.session_start_us + row.tick * TICK_US

    def _get_position_due_us(self) -> int:
        """Prefer the moment just after a write, when the value stays current for longest."""
        first_us = self._first_writes_us[0]
        threshold_us = self.report_delay_us - int(self._jitter * TICK_US)
        if self._last_fix_us - first_us >= threshold_us:
            return self._last_fix_us
        return first_us + min(self.report_delay_us + SECOND_US, 2 * self.report_delay_us)

    def _get_telemetry_due_us(self) -> int:
        return NEVER_US if self.uses_fixes else self._first_writes_us[1] + self.report_delay_us

"""When the node's own row is due to be sent."""

from cellmesh.protocol.cells.owner import Owner
from cellmesh.protocol.cells.rows import POSITION, SUBTICK_BITS, TELEMETRY, TICK_US, Row
from cellmesh.protocol.context import DISTANT_PAST_US, SECOND_US, NodeContext
from cellmesh.protocol.replication.pace import Pace

HEARTBEAT_INTERVAL_US = 390 * SECOND_US
MAX_HEARTBEAT_INTERVAL_US = 480 * SECOND_US
EXPIRING_AGE_US = 600 * SECOND_US
TREE_HEARTBEAT_INTERVAL_US = 200 * SECOND_US  # A row may take minutes to climb a deep tree.
TELEMETRY_DELAY_FACTOR = 4


class Publisher:
    def __init__(self, context: NodeContext, owner: Owner, pace: Pace) -> None:
        self._pace = pace
        self._context = context
        self._owner = owner
        self.logged_row: Row | None = None  # The newest own row seen in the followed log.
        self.is_presumed = False  # `logged_row` is a guess, made while the tables lag.
        self.sent_row: Row | None = None
        self.attempt_count = 0
        self.report_delay_us = 0
        self._retry_us = DISTANT_PAST_US
        self._first_contact_us: int | None = None
        self._jitter = context.rng.random()
        self._write_times_us: tuple[list[tuple[int, int]], ...] = ([], [], [], [])

    @property
    def base_row(self) -> Row | None:
        """The logged row, if it is the current row or an earlier one of its session."""
        row, own = self.logged_row, self._owner.row
        return row if row and row.session_id == own.session_id and row.order <= own.order else None

    @property
    def overload_delay_us(self) -> int:
        """The part of the report delay that the 60 s promise has no room for."""
        return max(0, self.report_delay_us - TICK_US)

    @property
    def can_use_report(self) -> bool:
        """Whether only position, telemetry and tick differ from the logged row."""
        return self.base_row is not None and not self.is_urgent

    @property
    def is_urgent(self) -> bool:
        return self.base_row is not None and self._owner.row.has_urgent_change(self.base_row)

    def is_expiring(self, now_us: int) -> bool:
        """Return whether readers will soon report this node gone."""
        base = self.base_row
        return (
            base is not None
            and now_us - self._owner.session_start_us - base.tick * TICK_US > EXPIRING_AGE_US
        )

    def note_write(self, kind: int, sequence: int, now_us: int) -> None:
        """Record the first and the last write that the log lacks."""
        writes = self._write_times_us[kind]
        if not writes or writes[-1][0] != sequence:
            writes.append((sequence, now_us))
            del writes[8:-1]
            if kind not in (POSITION, TELEMETRY):
                self._retry_us = min(self._retry_us, now_us + SECOND_US)

    def note_report_delay(self, report_delay_us: int, now_us: int) -> None:
        self.report_delay_us = report_delay_us
        if self._first_contact_us is None:
            self._first_contact_us = now_us

    def set_logged_row(self, row: Row | None, now_us: int) -> None:
        previous, self.logged_row, self.is_presumed = self.logged_row, row, False
        if row is None and previous is not None:
            self._first_contact_us = now_us
        if (base := self.base_row) is not None and base.supersedes(previous):
            if self.sent_row is None or not self.sent_row.supersedes(base):
                self.attempt_count = 0
                self._retry_us = DISTANT_PAST_US
            self._jitter = self._context.rng.random()
            for kind, writes in enumerate(self._write_times_us):
                writes[:] = [write for write in writes if write[0] > base.order[2 + kind]]

    def presume_logged(self, now_us: int) -> None:
        if self.sent_row is not None:
            self.set_logged_row(self.sent_row, now_us)
            self.is_presumed = True

    def note_sent(self, now_us: int, timeout_us: int) -> None:
        self.sent_row = self._owner.row
        self.attempt_count += 1
        self._retry_us = now_us + timeout_us

    def postpone_retry(self, retry_us: int) -> None:
        self._retry_us = max(self._retry_us, retry_us)

    def restart_first_report(self, now_us: int) -> None:
        """Spread the first reports from now on, because the log has taken none so far."""
        self._first_contact_us = now_us

    def clear_retry(self) -> None:
        self._retry_us = DISTANT_PAST_US

    def refresh_row(self, now_us: int) -> Row:
        """Return the row to send. A row of the previous tick is sent as it is: that is shorter."""
        owner, base = self._owner, self.base_row
        if (
            base is None
            or owner.row.order == base.order
            or owner.get_tick_age_us(now_us) > TICK_US * 3 // 2
        ):
            owner.advance_tick(now_us)
        return owner.row

    def get_due_us(self) -> int:
        row, base, delay_us = self._owner.row, self.base_row, self.report_delay_us
        if base is None:
            spread_us = 0 if row.is_ended else int(self._jitter * delay_us)
            due_us = (self._first_contact_us or 0) + spread_us
        elif row.has_urgent_change(base):
            due_us = 0
        else:
            due_us = self._get_heartbeat_us(base)
            if row.cells[POSITION] != base.cells[POSITION]:
                due_us = min(due_us, self._get_position_due_us())
            if row.cells[TELEMETRY] != base.cells[TELEMETRY]:
                first_us, _ = self._get_write_span_us(TELEMETRY)
                # A tree's report delay is long already, and copies must converge in 2 minutes.
                factor = 1 if self._pace.is_routed else TELEMETRY_DELAY_FACTOR
                due_us = min(
                    due_us,
                    first_us + factor * delay_us,
                )
        return max(due_us, self._retry_us)

    def _get_heartbeat_us(self, base: Row) -> int:
        """Heartbeats are frequent at first, for the readers that booted just after this node."""
        interval_us = min(
            max(HEARTBEAT_INTERVAL_US, 2 * self.report_delay_us),
            MAX_HEARTBEAT_INTERVAL_US,
            max((base.tick + 1) * TICK_US, 2 * self.report_delay_us),
        )
        if self._pace.is_large_tree:
            interval_us = min(interval_us, TREE_HEARTBEAT_INTERVAL_US)
        if base.order[2:] == self._owner.row.order[2:] and not (
            self._owner.is_acknowledged or self.is_presumed
        ):
            interval_us = min(interval_us, 2 * TICK_US)
        spread_us = int(
            self._jitter * min(interval_us - TICK_US, TICK_US) + self._jitter * SECOND_US
        )
        tick_start_us = self._owner.session_start_us + base.tick * TICK_US
        return tick_start_us + max(TICK_US, interval_us - TICK_US) + spread_us

    def _get_position_due_us(self) -> int:
        """Prefer the moment just after a write, when the value stays current for longest."""
        first_us, last_us = self._get_write_span_us(POSITION)
        delay_us = self.report_delay_us
        threshold_us = delay_us - int(self._jitter * TICK_US)
        if last_us - first_us >= threshold_us:
            return last_us
        return first_us + delay_us + min(delay_us, SECOND_US)

    def _get_write_span_us(self, kind: int) -> tuple[int, int]:
        if writes := self._write_times_us[kind]:
            return writes[0][1], writes[-1][1]
        tick = self._owner.row.order[2 + kind] >> SUBTICK_BITS
        written_us = self._owner.session_start_us + tick * TICK_US
        return written_us, written_us

"""Which row an owner reports, judged by the echoes of its earlier reports."""

from collections import deque

from cellmesh.protocol.access.slots import SlotGrid
from cellmesh.protocol.context import SECOND_US, NodeContext
from cellmesh.protocol.core.node_state import NodeState
from cellmesh.protocol.core.presence import GONE_TIMEOUT_US
from cellmesh.protocol.core.records import Cell, is_newer_cell
from cellmesh.protocol.core.rows import TICK_MS, TICK_US, Form, Row
from cellmesh.protocol.sync.liveness import MAX_AGE_STEPS, SAFE_AGE_STEPS
from cellmesh.protocol.wire.frames import LIVENESS_STEP_US, PREDECESSOR_COUNT, LivenessSet

# A full row is twice as long as a fix. Each this much of a cycle adds a cycle between full rows.
FULL_ROW_CYCLE_US = 35 * SECOND_US
MAX_FULL_ROW_CYCLE_COUNT = 5
HEARTBEAT_CYCLES = 0.6  # Under the shortest time between two of an owner's slots, after rounding.
MAX_UNECHOED_COUNT = 3  # At a capture rate of 80%, under 1% of the owners lose so many by chance.
MIN_RETRY_ROW_COUNT = 100  # With fewer in a lap's turns, a captured report may have had no echo.
FULL_ROW_GROUP_SIZE = 16  # So many successive owners share the cycle of their full rows.
FIRST_SET_US = (MAX_AGE_STEPS + 2) * LIVENESS_STEP_US  # In a cold start, most echoes come by then.
SPREAD_US = 2 * LIVENESS_STEP_US  # Of evidence, to the weakest readers of a large mesh.
SET_TIMEOUT_US = 5 * LIVENESS_STEP_US  # Relays send no sets while their rows renew all owners.
MIN_ECHO_ROW_COUNT = 12  # In a turn. With fewer, most captured reports get no echo.
ROW_COUNT_SMOOTHING = 0.05
NEAR_MARGIN_DB = 10  # Below the strongest repeater's.
IDLE_TIMEOUT_US = TICK_US + TICK_US // 4  # Without a fix for this long, the client has stopped.


class Reporter:
    def __init__(self, context: NodeContext, grid: SlotGrid, state: NodeState) -> None:
        self._address = context.address
        self._grid = grid
        self._state = state
        # Only where owners share slots do the predecessors' fixes need the room of a full row.
        cycle_count = round(min(grid.cycle_us / FULL_ROW_CYCLE_US, grid.lane_count))
        self._full_row_cycle_count = min(max(1, cycle_count), MAX_FULL_ROW_CYCLE_COUNT)
        interval_us = HEARTBEAT_CYCLES * grid.cycle_us
        self._heartbeat_tick_count = round(interval_us / TICK_US + 0.5)
        self._echoed_tick = -1
        self._proven_tick = -1  # Of the last echo with cells.
        self._sent_ticks: deque[int] = deque(maxlen=GONE_TIMEOUT_US // TICK_US)
        self.best_margin_db = 0.0  # Of the repeaters.
        self.is_weak = False  # Its reports are lost in a cold start too. See `WeakWindows`.
        self._omitted_tick = -1  # Up to this, liveness sets show that frames were lost.
        self._set_tick: int | None = None  # Of the last set about this owner, or its first frame.
        self.has_many_repeaters = False  # Their turns may have no room for echoes.
        self._propagated_tick = -1  # The same, without the echoes that may not have left this area.
        self._predecessor_reports: dict[int, tuple[Row, int]] = {}
        self._echoed_position: Cell | None = None
        self._echoed_full_row: Row | None = None
        self._is_full_row_due = False
        self._is_full_row_lost = False  # Then the next cycle has another, once.
        self._relayed_row_count = 0  # Of any owner's rows with cells, in the turns since an echo.
        self._turn_row_count = 0.0  # The mean of the last turns that had any.
        self._cycle_row_count = 0  # The same, since the last report.
        self._partial_echo_count = 0  # Successive reports whose telemetry no echo had.
        self.fix_us = 0  # When the client last wrote a position, changed or not.
        self.unechoed_row: Row | None = None  # The last report.

    def start_cycle(self, slot: int) -> None:
        sent = self.unechoed_row
        if self.has_many_repeaters and sent is not None and sent.form is Form.FULL:
            # Turns may have no room for echoes, and a full row leaves none for the predecessors.
            self._is_full_row_due &= self._echoed_tick < sent.tick
        # Staggered by address: by each owner's own timer, full rows would coincide.
        phase = self._grid.get_cycle(self._address, slot) + self._address // FULL_ROW_GROUP_SIZE
        self._is_full_row_due |= phase % self._full_row_cycle_count == 0 or self._is_full_row_lost
        self._is_full_row_lost, self._cycle_row_count = False, 0

    def are_turns_full(self) -> bool:
        return self.has_many_repeaters and self._turn_row_count <= MIN_ECHO_ROW_COUNT

    def note_sent_frame(self, mesh_us: int) -> None:
        if (tick := mesh_us // TICK_US) not in self._sent_ticks:
            self._sent_ticks.append(tick)
        if self._set_tick is None:
            self._set_tick = tick

    def note_relayed_rows(self, row_count: int) -> None:
        self._turn_row_count += ROW_COUNT_SMOOTHING * (row_count - self._turn_row_count)
        self._relayed_row_count += row_count
        self._cycle_row_count += row_count

    def choose_row(self, now_us: int) -> Row | None:
        """Return the row that is due, if any."""
        state = self._state
        row, echoed = state.get_row(self._address, Form.FULL, now_us), self._echoed_full_row
        if self._is_flush_due(row, now_us) or (
            self._is_full_row_due and (echoed is None or row[:-1] != echoed[:-1])
        ):
            return row
        # An unchanged fix still lets a reader that has just booted show the position.
        is_due = row.tick >= self._echoed_tick + self._heartbeat_tick_count
        is_due |= row.position != self._echoed_position or self.lacks_proof(now_us)
        return state.get_row(self._address, Form.FIX, now_us) if is_due else None

    def count_unheard_cycles(self, now_us: int) -> float:
        """Return for how many cycles beyond its heartbeat interval this owner has had no echo."""
        tick_count = self._count_unheard_ticks(now_us) - self._heartbeat_tick_count
        # Under a duty cycle limit, only every other turn of a sweep has a newer echo.
        echo_us = self._grid.turn_interval_us * (1 + self._grid.are_turns_limited)
        cycle_us = max(self._grid.cycle_us, echo_us, 2 * TICK_US)
        return min(tick_count * TICK_US, now_us) / cycle_us

    def get_unheard_us(self, now_us: int) -> int:
        """Return the age of the newest evidence of this owner that distant readers can have."""
        tick_count = self._count_unheard_ticks(now_us) + self._echoed_tick - self._propagated_tick
        return min(tick_count * TICK_US, now_us)

    def is_omitted(self, now_us: int) -> bool:
        """Return whether the sets of many relays show that a whole report was lost."""
        return self.has_many_repeaters and self.count_unheard_cycles(now_us) >= 1

    def is_expiring(self, now_us: int) -> bool:
        """Return whether half of the gone timeout has passed without an echo.

        Among many repeaters, it also takes a set, and new evidence needs longer to spread.
        """
        limit_us = GONE_TIMEOUT_US // 2 - SPREAD_US * self.has_many_repeaters
        is_overdue = limit_us < self.get_unheard_us(now_us) < GONE_TIMEOUT_US
        return is_overdue and (now_us > FIRST_SET_US or self.is_weak)

    def needs_retry(self) -> bool:
        """Return whether the last report seems lost. Lost telemetry first waits for a cycle."""
        row = self.unechoed_row
        if self.has_many_repeaters and self._cycle_row_count < MIN_RETRY_ROW_COUNT:
            return False
        return row is not None and (
            row.tick > self._echoed_tick + 1
            or row.position not in (None, self._echoed_position)
            or self._partial_echo_count >= MAX_UNECHOED_COUNT
        )

    def lacks_proof(self, now_us: int) -> bool:
        """Return whether the echoes of two reports were only the successors' heartbeats.

        A reader that has booted meanwhile can show no cell of this owner.
        """
        if self.has_many_repeaters or self._grid.are_turns_limited or self._proven_tick < 0:
            return False
        tick = self._state.get_row(self._address, Form.HEARTBEAT, now_us).tick
        is_overdue = tick > self._proven_tick + 2 * self._heartbeat_tick_count
        return is_overdue and self._have_turns_had_room(now_us)

    def needs_window(self, now_us: int) -> bool:
        """Return whether cells lack an echo that no later report is likely to get them."""
        row = self._state.get_row(self._address, Form.FULL, now_us)
        is_due = self._is_flush_due(row, now_us) or self._partial_echo_count >= MAX_UNECHOED_COUNT
        return is_due and self._have_turns_had_room(now_us)

    def note_evidence(self, tick: int, is_local: bool = False) -> None:
        """Take a relay's evidence of this owner. If `is_local`, the repeaters may lack it."""
        if self.has_many_repeaters and self._sent_ticks and tick >= self._sent_ticks[0]:
            # A set understates the evidence, whose source is a frame of that tick or a later one.
            tick = next((each for each in self._sent_ticks if each >= tick), tick)
        self._echoed_tick = max(self._echoed_tick, tick)
        if not is_local:
            self._propagated_tick = max(self._propagated_tick, tick)

    def note_set(self, item: LivenessSet, is_local: bool, margin_db: float, mesh_us: int) -> None:
        """Take a liveness set from a relay's turn at `mesh_us`."""
        lag = 0 if item.mask >> self._address & 1 else dict(item.exceptions).get(self._address)
        step_tick_count = LIVENESS_STEP_US // TICK_US
        if self._address in item.span:
            self._set_tick = mesh_us // TICK_US
        if lag or item.mask >> self._address & 1:
            self.note_evidence((item.step - (lag or 0)) * step_tick_count, is_local)
        if not item.mask >> self._address & 1 and (
            lag is not None or self._address >= self._grid.owner_count
        ):
            tick, end_tick = item.step * step_tick_count, (mesh_us - self._grid.round_us) // TICK_US
            # A distant relay may just not have learnt of a frame that a near one has captured.
            is_lost = not self.are_turns_full() or (
                margin_db > self.best_margin_db - NEAR_MARGIN_DB
                and any(self._echoed_tick < tick <= each < end_tick for each in self._sent_ticks)
            )
            tick += SAFE_AGE_STEPS * step_tick_count * is_lost
            self._omitted_tick = max(self._omitted_tick, tick)

    def note_report(self, rows: tuple[Row, ...], now_us: int) -> None:
        for row in rows:
            if 0 < self._address - row.address <= PREDECESSOR_COUNT:
                self._predecessor_reports[row.address] = (row, now_us)

    def list_predecessor_rows(self, now_us: int) -> tuple[Row, ...]:
        """Return the rows of the last slots, which a relay may capture from this owner instead."""
        rows = []
        for _, (row, heard_us) in sorted(self._predecessor_reports.items()):
            if now_us - heard_us < 2 * self._grid.round_us:
                fix = self._state.get_row(row.address, Form.FIX, now_us)
                is_new = fix.position is not None and (
                    fix.position.stamp // TICK_MS > row.tick - 2 * self._heartbeat_tick_count - 1
                )
                rows.append(fix if is_new else Row(row.address, Form.HEARTBEAT, row.tick))
        return tuple(rows)

    def note_echo(self, row: Row, is_local: bool = False) -> None:
        self.note_evidence(row.tick, is_local)
        sent = self.unechoed_row
        if row.form:
            self._proven_tick = max(self._proven_tick, row.tick)
        # A repeat of an earlier row is no echo of the last report.
        if row.form and (sent is None or row.tick >= sent.tick - (row.form is Form.FIX)):
            self._relayed_row_count = 0
        if row.form is Form.FULL and row.tick >= (self._echoed_full_row or row).tick:
            if row.telemetry != self._get_echoed_telemetry():
                self._partial_echo_count, self._is_full_row_lost = 0, False
            self._echoed_full_row = row
        if row.position and is_newer_cell(row.position, self._echoed_position):
            self._echoed_position = row.position
        if sent is None or (sent.position and sent.position != self._echoed_position):
            return
        # A busy relay echoes a full row as a fix. An idle owner waits for its last telemetry.
        if row.tick < sent.tick - (row.form is Form.FIX):
            return
        is_partial = sent.form is Form.FULL and sent.telemetry != self._get_echoed_telemetry()
        if is_partial:
            # The echo may be of a successor's report, which repeats no telemetry.
            if self._partial_echo_count >= MAX_UNECHOED_COUNT:
                return
            self._partial_echo_count += 1
        self.unechoed_row = None
        self._is_full_row_due &= sent.form is not Form.FULL
        self._is_full_row_lost |= is_partial and self._partial_echo_count == 1

    def _have_turns_had_room(self, now_us: int) -> bool:
        """In a cold start or under overload, the cells of most owners get no echo."""
        since_us = now_us - GONE_TIMEOUT_US
        live_count = sum(each > since_us for each in self._state.presence.heard_us)
        return self._relayed_row_count >= live_count

    def _is_flush_due(self, row: Row, now_us: int) -> bool:
        is_idle, echoed = now_us > self.fix_us + IDLE_TIMEOUT_US, self._echoed_full_row
        return is_idle and (echoed is None or row[3:5] != echoed[3:5])

    def _count_unheard_ticks(self, now_us: int) -> int:
        """Among many relays, a missing echo may mean overload, so only a set proves a loss.

        An overload brings many sets, so a long time without any is proof too.
        """
        tick = self._state.get_row(self._address, Form.HEARTBEAT, now_us).tick
        has_sets = self._set_tick is None or tick < self._set_tick + SET_TIMEOUT_US // TICK_US
        if self.has_many_repeaters and has_sets:
            tick = min(tick, self._omitted_tick)
        return max(0, tick - self._echoed_tick)

    def _get_echoed_telemetry(self) -> Cell | None:
        return None if self._echoed_full_row is None else self._echoed_full_row.telemetry

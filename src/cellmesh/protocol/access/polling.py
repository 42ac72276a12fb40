"""The root's choice of the repeaters to poll, from an estimate of the rows that each one holds."""

from dataclasses import dataclass

from cellmesh.protocol.access.turns import find_turn_slot, get_cycle_us
from cellmesh.protocol.cells.rows import POSITION, SUBTICK_BITS
from cellmesh.protocol.context import SECOND_US
from cellmesh.protocol.replication.state import NodeState
from cellmesh.protocol.wire.envelope import Frame
from cellmesh.protocol.wire.frames import Poll, Schedule
from cellmesh.protocol.wire.header_codec import MAX_POLL_STEP_COUNT, MIN_POLL_STEP_COUNT

STEP_SIZE_BYTES = 5.5
EMPTY_POLL_STEP_COUNT = 8
MAX_TOTAL_STEP_COUNT = 90
RECORD_SIZES_BYTES = (5, 7, 14)  # Typical, by form.
SIZE_SMOOTHING = 0.02
BACKLOG_SMOOTHING = 0.1
MIN_POLLED_COUNT = 3.5  # Rows that make a poll after the first worth its header.
REPEATERS_PER_POLLED_ROW = 12  # With more repeaters, a poll must bring more rows.
MIN_RATE = 0.2  # Rows that any repeater is assumed to collect in one round.
PLACED_SHARE = 0.7  # Of the reports, reach the repeater that delivered the owner's last one.
MOVING_TICK_COUNT = 4
STATIC_INTERVAL_US = 350 * SECOND_US  # Between the records of an owner that does not move.
FAILURE_DISCOUNT = 0.6
MAX_FAILURE_COUNT = 4


@dataclass(slots=True, eq=False)
class Collector:
    expected_count: float = 1
    failure_count: int = 0

    @property
    def merit(self) -> float:
        return self.expected_count * FAILURE_DISCOUNT ** max(0, self.failure_count - 1)


class Polling:
    def __init__(self, state: NodeState, repeaters: list[int]) -> None:
        self._state = state
        self._collectors = {address: Collector() for address in repeaters}
        self._unanswered: set[int] = set()
        self._sources: dict[int, Collector] = {}  # By owner.
        self._awaited: dict[int, tuple[Collector, float]] = {}  # With its share of the count.
        self._row_size_bytes = float(RECORD_SIZES_BYTES[-1])
        self.backlog_count = 0.0  # The recent mean of the rows that a poll leaves behind.

    def note_frame(self, frame: Frame) -> None:
        collector, backlog_count = self._collectors.get(frame.sender), frame.header.backlog_count
        if collector is None:
            return
        for record in frame.content.records:
            size_bytes = RECORD_SIZES_BYTES[record.form]
            self._row_size_bytes += SIZE_SMOOTHING * (size_bytes - self._row_size_bytes)
            self._sources[record.address] = collector
            if (awaited := self._awaited.pop(record.address, None)) is not None:
                awaited[0].expected_count = max(0, awaited[0].expected_count - awaited[1])
        if backlog_count is None:
            return
        if frame.sender in self._unanswered:
            self._unanswered.remove(frame.sender)
            self.backlog_count += BACKLOG_SMOOTHING * (backlog_count - self.backlog_count)
        collector.expected_count, collector.failure_count = backlog_count, 0
        self._awaited = {
            key: each for key, each in self._awaited.items() if each[0] is not collector
        }

    def choose_polls(self, room_bytes: int) -> tuple[Poll, ...]:
        """Return polls that bring about `room_bytes` of rows."""
        for address in self._unanswered:
            collector = self._collectors[address]
            collector.failure_count = min(collector.failure_count + 1, MAX_FAILURE_COUNT)
            if collector.failure_count > 1:
                collector.expected_count = 0
        if self._state.schedule is not None and self._collectors:
            self._await_reports(self._state.schedule)
        min_count = MIN_POLLED_COUNT + len(self._collectors) / REPEATERS_PER_POLLED_ROW
        polls: list[Poll] = []
        free_count = MAX_TOTAL_STEP_COUNT
        for address, collector in sorted(self._collectors.items(), key=lambda each: -each[1].merit):
            if polls and (room_bytes <= 0 or collector.merit < min_count):
                break
            size_bytes = collector.expected_count * self._row_size_bytes
            step_count = EMPTY_POLL_STEP_COUNT + round(size_bytes / STEP_SIZE_BYTES)
            step_count = min(max(step_count, MIN_POLL_STEP_COUNT), MAX_POLL_STEP_COUNT)
            if step_count > free_count + EMPTY_POLL_STEP_COUNT:
                break
            polls.append(Poll(address, step_count))
            free_count -= step_count
            room_bytes -= int((step_count - EMPTY_POLL_STEP_COUNT) * STEP_SIZE_BYTES)
        self._unanswered = {poll.address for poll in polls}
        return tuple(polls)

    def _await_reports(self, schedule: Schedule) -> None:
        """Expect each owner whose turn has passed at the repeater that last delivered its row."""
        network, records = self._state.context.network, self._state.replica.records
        static_count = min(1, get_cycle_us(network, schedule) / STATIC_INTERVAL_US)
        unplaced_count = 0.0
        for address in network.roster:
            if find_turn_slot(network, schedule, address) is None:
                continue
            record, collector = records[address], self._sources.get(address)
            if record is None or collector is None:
                unplaced_count += 1
                continue
            cell = record.row.cells[POSITION]
            fix_tick = 0 if cell is None else cell.sequence >> SUBTICK_BITS
            count = 1 if record.row.tick - fix_tick < MOVING_TICK_COUNT else static_count
            collector.expected_count += PLACED_SHARE * count
            unplaced_count += (1 - PLACED_SHARE) * count
            self._awaited[address] = (collector, PLACED_SHARE * count)
        for collector in self._collectors.values():
            collector.expected_count += MIN_RATE + unplaced_count / len(self._collectors)

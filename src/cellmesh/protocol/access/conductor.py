"""The root's decisions in rounds: whom to poll, who relays, and how often owners report."""

import math
from dataclasses import dataclass

import numpy as np

from cellmesh.protocol.access.relay_planning import RelayPlanner
from cellmesh.protocol.access.turns import find_turn_slot, get_lane_size
from cellmesh.protocol.cells.rows import POSITION, SUBTICK_BITS
from cellmesh.protocol.context import SECOND_US
from cellmesh.protocol.replication.state import NodeState
from cellmesh.protocol.wire.envelope import Frame
from cellmesh.protocol.wire.frames import Poll, Schedule
from cellmesh.protocol.wire.header_codec import (
    MIN_POLL_STEP_COUNT,
    TURN_BITS,
    list_roster_repeaters,
)

MIN_STAR_SIZE = 13  # Nodes that the root hears directly, which must be most of the mesh.
MIN_STAR_SHARE = 0.85
MIN_MEMBER_COUNT = 44
MIN_AUDIBLE_REPEATER_COUNT = 4
MIN_AUDIBLE_REPEATER_SHARE = 0.55
MIN_AUDIBLE_NODE_COUNT = 60

INITIAL_PERIOD_S = 7
PERIOD_SMOOTHING = 0.1
MAX_TURN_COUNT = 8
INITIAL_CYCLE_PER_MEMBER_S = 0.45
MIN_CYCLE_S = 20
MAX_CYCLE_US = 280 * SECOND_US
MAX_REPAIR_LEVEL = 7
REPAIR_LEVEL_STEP = 0.1  # Down in each round, and seven such steps up for a failed poll.
MIN_POLL_ROW_COUNT = 3
MAX_SHARED_STEP_COUNT = 30
EMPTY_POLL_STEP_COUNT = 8
STEP_SIZE_BYTES = 5.5
RECORD_SIZES_BYTES = (5, 7, 14)  # Typical, by form.
MIN_RATE = 0.1  # Rows that any repeater is assumed to collect in one round.
PLACED_SHARE = 0.7  # Of the reports, reach the repeater that delivered the owner's last one.
MOVING_TICK_COUNT = 4
STATIC_INTERVAL_US = 350 * SECOND_US
MIN_RELAY_MARGIN_DB = 5
FAILURE_DISCOUNT = 0.6
MAX_FAILURE_COUNT = 4
TARGET_BACKLOG_COUNT = 3
CONTROL_GAIN = 0.025
PRESSURE_SMOOTHING = 0.15


@dataclass(slots=True)
class Collector:
    expected_count: float = 0  # Rows that it probably holds for the root.
    failure_count: int = 0

    @property
    def merit(self) -> float:
        return self.expected_count * FAILURE_DISCOUNT ** max(0, self.failure_count - 1)


class Conductor:
    def __init__(self, state: NodeState) -> None:
        self._state = state
        self._context = context = state.context
        repeaters = list_roster_repeaters(context.network)
        self._collectors = {each: Collector() for each in repeaters if each != context.address}
        self._planner: RelayPlanner | None = None
        self._polled: dict[int, Collector] = {}
        self._sources: dict[int, Collector] = {}  # By owner.
        self._awaited: dict[int, tuple[Collector, float]] = {}  # With its share of the count.
        self._poll_backlog_count = 0.0
        self._pressure = 0.0
        self.cycle_us = float(
            context.scale_delay_us(
                max(MIN_CYCLE_S, INITIAL_CYCLE_PER_MEMBER_S * len(context.network.roster))
            )
        )
        self._turn_credit = 0.0
        self._period_us = float(context.scale_delay_us(INITIAL_PERIOD_S))
        self._planned_us = 0
        self._row_size_bytes = 12.0  # The recent mean.
        self._min_repair_level = max(0, math.log2(max(1, len(context.network.roster)) / 160))
        self._repair_level = float(MAX_REPAIR_LEVEL if self._min_repair_level else 0)
        self.successor: tuple[int, int] | None = None  # Score and address of a better root.

    def is_mesh_suitable(self, now_us: int) -> bool:
        """Rounds need a crowd, and a root that can poll most repeaters directly."""
        state, context = self._state, self._context
        if context.options.access != "rounds" or not state.can_collect:
            return False
        table, heard_us = state.neighbours.table, state.replica.heard_us
        hysteresis = 1 if state.schedule is None else 0.5
        if self._is_star(hysteresis):
            return True
        if len(context.network.roster) < MIN_MEMBER_COUNT:
            return False
        audible_count = sum(
            each in table and table[each].margin_db > 2 for each in self._collectors
        )
        alive_count = sum(now_us - heard_us[each] < 400 * SECOND_US for each in self._collectors)
        return audible_count >= hysteresis * MIN_AUDIBLE_REPEATER_SHARE * alive_count and (
            audible_count >= hysteresis * MIN_AUDIBLE_REPEATER_COUNT
            or len(table) >= hysteresis * MIN_AUDIBLE_NODE_COUNT
        )

    def _is_star(self, hysteresis: float) -> bool:
        table = self._state.neighbours.table
        if len(table) < MIN_STAR_SIZE * hysteresis:
            return False
        audible_count = sum(each.margin_db > 2 for each in table.values())
        owner_count = sum(record.is_shown for record in self._state.replica.known_records)
        return audible_count >= max(
            MIN_STAR_SIZE * hysteresis, (1 - (1 - MIN_STAR_SHARE) / hysteresis) * owner_count
        )

    def note_poll(self, frame: Frame) -> None:
        if frame.header.score and self.successor is None:
            self.successor = (frame.header.score, frame.sender)
        collector = self._collectors.get(frame.sender)
        if collector is None:
            return
        for record in frame.content.records:
            self._row_size_bytes += 0.02 * (RECORD_SIZES_BYTES[record.form] - self._row_size_bytes)
            self._sources[record.address] = collector
            source = self._awaited.pop(record.address, None)
            if source is not None:
                source[0].expected_count = max(0, source[0].expected_count - source[1])
        if frame.sender in self._polled:
            del self._polled[frame.sender]
            collector.expected_count, collector.failure_count = frame.header.backlog_count, 0
            self._awaited = {
                key: each for key, each in self._awaited.items() if each[0] is not collector
            }
            self._poll_backlog_count += 0.2 * (
                frame.header.backlog_count - self._poll_backlog_count
            )

    def _await_reports(self, schedule: Schedule) -> None:
        """Expect each owner whose turn has passed at the repeater that last delivered its row."""
        network, records = self._context.network, self._state.replica.records
        unplaced_count = 0.0
        for address in range(len(network.roster)):
            if find_turn_slot(network, schedule, address) is not None:
                record, collector = records[address], self._sources.get(address)
                if record is None or collector is None:
                    unplaced_count += 1
                    continue
                cell = record.row.cells[POSITION]
                is_moving = (
                    cell and record.row.tick - (cell.sequence >> SUBTICK_BITS) < MOVING_TICK_COUNT
                )
                count = 1 if is_moving else min(1, self.cycle_us / STATIC_INTERVAL_US)
                collector.expected_count += PLACED_SHARE * count
                unplaced_count += (1 - PLACED_SHARE) * count
                self._awaited[address] = (collector, PLACED_SHARE * count)
        for collector in self._collectors.values():
            collector.expected_count += MIN_RATE + unplaced_count / len(self._collectors)

    def plan_round(self, room_bytes: int, now_us: int) -> Schedule:
        """Return the next round, without its start. Its polls bring about `room_bytes`."""
        context, previous = self._context, self._state.schedule
        if previous is not None and now_us - self._planned_us < 3 * self._period_us:
            self._period_us += PERIOD_SMOOTHING * (now_us - self._planned_us - self._period_us)
        self._planned_us = now_us
        self._turn_credit += get_lane_size(context.network) * self._period_us / self.cycle_us
        turn_count = min(max(1, int(self._turn_credit)), MAX_TURN_COUNT)
        self._turn_credit = min(max(0, self._turn_credit - turn_count), 1)
        first_turn = 0 if previous is None else previous.first_turn + previous.turn_count
        return Schedule(
            0,
            int(self._period_us),
            first_turn % (1 << TURN_BITS),
            turn_count,
            round(self._repair_level),
            self._choose_polls(room_bytes),
            self._choose_relays(),
        )

    def steer_report_delay(self, unsent_count: int) -> None:
        """Take the number of rows that a broadcast left behind."""
        load = max(unsent_count / 4, self._poll_backlog_count) / TARGET_BACKLOG_COUNT
        self._pressure += PRESSURE_SMOOTHING * (min(load, 3) - 1 - self._pressure)
        cycle_us = self.cycle_us * (1 + CONTROL_GAIN * self._pressure)
        self.cycle_us = min(max(self._context.scale_delay_us(MIN_CYCLE_S), cycle_us), MAX_CYCLE_US)

    def _choose_polls(self, room_bytes: int) -> tuple[Poll, ...]:
        level = self._repair_level - REPAIR_LEVEL_STEP
        for address in self._polled:
            collector = self._collectors[address]
            if not collector.failure_count and self._has_margin(address):
                level += 3 * REPAIR_LEVEL_STEP
            collector.failure_count = min(collector.failure_count + 1, MAX_FAILURE_COUNT)
            if collector.failure_count > 1:
                collector.expected_count = 0
        self._repair_level = min(max(self._min_repair_level, level), MAX_REPAIR_LEVEL)
        if self._state.schedule is not None:
            self._await_reports(self._state.schedule)
        ranked = sorted(self._collectors, key=lambda each: -self._collectors[each].merit)
        free_count = self._context.options.pollb
        polls: list[Poll] = []
        for address in ranked:
            collector = self._collectors[address]
            if polls and (
                room_bytes <= 0
                or collector.merit < min(self._context.options.b, 1 + len(ranked) / 6)
            ):
                break
            size_bytes = collector.expected_count * self._row_size_bytes
            step_count = EMPTY_POLL_STEP_COUNT + round(size_bytes / STEP_SIZE_BYTES)
            step_count = min(max(step_count, MIN_POLL_STEP_COUNT + 1), MAX_SHARED_STEP_COUNT)
            if step_count > free_count + EMPTY_POLL_STEP_COUNT:
                break
            polls.append(Poll(address, step_count))

            free_count -= step_count
            room_bytes -= int(size_bytes)
        self._polled = {poll.address: self._collectors[poll.address] for poll in polls}
        return tuple(polls)

    def _has_margin(self, address: int) -> bool:
        neighbour = self._state.neighbours.table.get(address)
        return neighbour is not None and neighbour.margin_db > MIN_RELAY_MARGIN_DB

    def _choose_relays(self) -> tuple[tuple[int, ...], ...]:
        state, context = self._state, self._context
        own = state.owner.row.cells[POSITION]
        audible = [
            address
            for address, collector in self._collectors.items()
            if self._has_margin(address) and collector.failure_count < 3
        ]
        points = {
            record.row.address: cell.value
            for record in state.replica.known_records
            if record.is_shown and (cell := record.row.cells[POSITION]) is not None
        }
        candidates = [address for address in audible if address in points]
        if own is None or not candidates:
            return tuple((each,) for each in context.rng.sample(audible, min(2, len(audible))))
        if self._planner is None:
            self._planner = RelayPlanner()
        cell_size_m = context.network.position_tolerance_m
        return self._planner.choose_relays(
            np.array(own.value) * cell_size_m,
            candidates,
            list(points),
            np.array(list(points.values())) * cell_size_m,
        )

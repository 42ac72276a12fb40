"""The sequencer's plan for the next round: its layout, relays, polls and the report delay."""

from collections import deque

from cellmesh.protocol.access.polling import Polling
from cellmesh.protocol.access.relay_planning import plan_relays
from cellmesh.protocol.cells.rows import POSITION
from cellmesh.protocol.context import SECOND_US
from cellmesh.protocol.replication.pace import GUARD_US
from cellmesh.protocol.replication.replicator import Replicator
from cellmesh.protocol.wire.frames import MAX_FRAME_SIZE_BYTES, MESSAGE_SLOT_COUNT, Block, Schedule

MIN_ROUNDS_OWNER_COUNT = 44  # A smaller mesh is quicker with carrier sense alone.
MIN_POLLED_COLLECTOR_COUNT = 5
SURVEY_ROUND_COUNT = 10  # Polled rounds before the sequencer judges how deep the mesh is.
MIN_AUDIBLE_SHARE = 0.45
RESUME_AUDIBLE_SHARE = 0.7
LIVE_LOG_AGE_US = 90 * SECOND_US  # An older log's schedule may have timed out.
PASS_GAP_US = 30_000  # A relay syncs the block's messages and turns its radio around.
FORWARD_WAIT_SENSE_COUNT = 6
REPLAN_ROUND_COUNT = 12
STARTUP_US = 900 * SECOND_US
MIN_RELAY_MARGIN_DB = 11
MIN_BLOCK_FRAME_SIZE_BYTES = 80
MIN_REPAIR_SIZE_BYTES = 92
LIST_SIZE_BYTES = 12  # A reply carries no relays and polls.
DEMAND_SMOOTHING = 0.2


class Planner:
    def __init__(self, replicator: Replicator, now_us: int) -> None:
        self._state = replicator.state
        self._options = replicator.state.context.options
        self._sequencer = replicator.sequencer
        self.polling = Polling(self._state, now_us)
        self._round_count = 0
        log = self._state.follower.log
        is_live = log is not None and now_us - log.newest_arrival_us < LIVE_LOG_AGE_US
        self._is_deep = is_live and not self._state.pace.is_polled
        self._relay_sets: list[tuple[int, ...]] = []
        self._demand_bytes = 120.0
        self._recent_sizes_bytes = deque([MIN_BLOCK_FRAME_SIZE_BYTES], maxlen=8)
        self._row_rate = 0.0
        self._is_starting = False
        self._repair_countdown = 0
        self._wide_rate = 0.0

    def choose_mode(self) -> bool:
        """Return whether the next block opens a round; otherwise the mesh uses carrier sense."""
        state = self._state
        if self._options.access == "contention":
            return False
        if len(state.directory.list_members()) < MIN_ROUNDS_OWNER_COUNT:
            return False
        collector_count = len(self.polling.collectors)
        if not state.context.is_repeater or collector_count < MIN_POLLED_COLLECTOR_COUNT:
            return False
        if self._is_deep or self._round_count >= SURVEY_ROUND_COUNT:
            least_share = RESUME_AUDIBLE_SHARE if self._is_deep else MIN_AUDIBLE_SHARE
            self._is_deep = self.polling.get_audible_share() < least_share
        return not self._is_deep

    def choose_relays(self, now_us: int) -> tuple[tuple[int, ...], ...]:
        """Return the relays of the block, then those of its messages. The first two alternate."""
        if (
            self._round_count % REPLAN_ROUND_COUNT == 0
            or self._round_count < 3 * REPLAN_ROUND_COUNT
        ) or any(self._is_suspect(address) for relays in self._relay_sets for address in relays):
            self._relay_sets = self._plan_relay_sets(now_us)
        sets = self._relay_sets
        if self._options.relay_rotation and self._round_count % 2 and len(sets) > 1:
            sets = [sets[1], sets[0], *sets[2:]]
        return tuple(sets)

    def plan_round(
        self,
        relays: tuple[tuple[int, ...], ...],
        block_size_bytes: int,
        reserved_size_bytes: int,
        now_us: int,
    ) -> Schedule:
        """`block_size_bytes` is the size of the frame that readers may need repaired."""
        state, options = self._state, self._options
        radio, slot_us = state.context.radio, state.pace.slot_us
        self._round_count += 1
        collector_count = len(self.polling.collectors)
        slot_count = options.slot_count or min(32 + collector_count // 12, 36)
        expected_count = self._count_expected_sessions(now_us)
        is_starting = expected_count > len(state.context.network.roster) // 16
        self._is_starting = is_starting
        if is_starting:
            slot_count = options.startup_slot_count
        message_slot = 1 + (options.uplink_slot_count or (13 if collector_count < 15 else 9))
        self._recent_sizes_bytes.append(max(block_size_bytes, MIN_REPAIR_SIZE_BYTES))
        repair_us = radio.airtime_us[max(self._recent_sizes_bytes) - LIST_SIZE_BYTES] + GUARD_US
        repair_slot_count = min(-(-repair_us // slot_us), message_slot - 2, 7)
        repair_period = options.repair_period or (3 if collector_count < 15 else 4)
        self._repair_countdown = (self._repair_countdown - 1) % repair_period
        wide_slot_count = 1 + int(self._wide_rate / options.wide_per_slot)
        wide_slot_count = min(wide_slot_count + 3 * is_starting, (message_slot - 2) // 2)
        frame_size_bytes = min(
            max(int(self._demand_bytes * options.block_slack), reserved_size_bytes),
            MAX_FRAME_SIZE_BYTES,
        )
        pass_us = radio.airtime_us[max(frame_size_bytes, MIN_BLOCK_FRAME_SIZE_BYTES)] + PASS_GAP_US
        downlink_us = (1 + options.pass_count) * pass_us + options.downlink_reserve_ms * 1000
        gather_start_us = (message_slot + MESSAGE_SLOT_COUNT) * slot_us
        gather_us = slot_count * slot_us - downlink_us - gather_start_us
        polls = self.polling.choose_polls(gather_us, now_us)
        gather_us = sum(radio.airtime_us[poll.size_bytes] + GUARD_US for poll in polls)
        return Schedule(
            slot_count,
            message_slot,
            wide_slot_count,
            True,
            (gather_start_us + gather_us) // slot_us,
            repair_slot_count,
            repair_period,
            self._repair_countdown,
            min(8, 1 + int(options.retry_factor * collector_count / max(len(polls), 1))),
            relays,
            polls,
        )

    def note_block(self, block: Block, frame_size_bytes: int, schedule: Schedule) -> None:
        """Steer the report delay so that rows arrive as fast as the rounds can carry them."""
        sequencer, options, batch = self._sequencer, self._options, block.batch
        if block.header.is_blank:
            return
        demand_bytes = frame_size_bytes + sequencer.unsent_size_bits / 8 * options.backlog_weight
        self._demand_bytes += DEMAND_SMOOTHING * (
            min(demand_bytes, options.max_demand) - self._demand_bytes
        )
        wide_count = len(batch.rows) + len(batch.items) // 2
        self._wide_rate += 0.15 * (wide_count - self._wide_rate)
        self._row_rate += 0.4 * (
            len(batch.deltas) + options.wide_cost * len(batch.rows) - self._row_rate
        )
        slot_yield = options.slot_yield * (1 + len(self.polling.collectors)) ** 0.52
        backlog_bytes = sequencer.unsent_size_bits / 16 + self.polling.mean_backlog_bytes
        excess = max(
            self._row_rate / ((schedule.message_slot - 1) * slot_yield) - 1,
            (backlog_bytes / options.backlog_target - 1) / 2
            if backlog_bytes > options.backlog_target / 2
            else -1,
            (sequencer.late_share - options.late_share) * options.late_gain,
        )
        if self._is_starting:
            return
        round_us = schedule.slot_count * self._state.pace.slot_us
        scale_us = max(round_us, sequencer.report_delay_us // 10)
        step_us = options.delay_gain * min(excess, 1) * scale_us
        if excess < -0.3:
            step_us += (excess + 0.3) * options.delay_release * sequencer.report_delay_us
        limit_us = int(
            options.max_delay_per_owner * SECOND_US * len(self._state.context.network.roster)
        )
        sequencer.change_report_delay(min(int(step_us), limit_us - sequencer.report_delay_us))

    def limit_report_delay(self) -> None:
        """Rounds carry several times what carrier sense does."""
        limit_us = int(self._options.max_delay_per_owner * SECOND_US) * len(
            self._state.context.network.roster
        )
        self._sequencer.report_delay_us = min(self._sequencer.report_delay_us, limit_us)

    def _count_expected_sessions(self, now_us: int) -> int:
        """Count the roster members that a young mesh has yet to log, with a wide frame each."""
        if (
            now_us
            > self._options.max_delay_per_owner
            * SECOND_US
            * len(self._state.context.network.roster)
            + 150 * SECOND_US
        ):
            return 0
        return sum(
            self._state.replica.records[address] is None
            for address in self._state.context.network.roster
        )

    def _is_suspect(self, address: int) -> bool:
        return self.polling.collectors[address].miss_count > 2

    def _get_position_m(self, address: int) -> tuple[float, float] | None:
        state = self._state
        row = (
            state.owner.row if address == state.context.address else state.replica.get_row(address)
        )
        cell = None if row is None else row.cells[POSITION]
        cell_size_m = state.context.network.position_tolerance_m
        return None if cell is None else (cell.value[0] * cell_size_m, cell.value[1] * cell_size_m)

    def _plan_relay_sets(self, now_us: int) -> list[tuple[int, ...]]:
        state = self._state
        candidates = [
            neighbour
            for address in self.polling.collectors
            if (neighbour := state.neighbours.table.get(address)) is not None
            and neighbour.margin_db >= MIN_RELAY_MARGIN_DB
            and not self._is_suspect(address)
        ]
        candidates_m = {
            each.address: position_m
            for each in candidates
            if (position_m := self._get_position_m(each.address)) is not None
        }
        readers_m = [
            position_m
            for member in state.directory.list_members()
            if state.replica.heard_us[member.address] > now_us - STARTUP_US
            and (position_m := self._get_position_m(member.address)) is not None
        ]
        own_position_m = self._get_position_m(state.context.address)
        pass_count = self._options.pass_count + self._options.message_pass_count
        if own_position_m is None or len(candidates_m) < pass_count or not readers_m:
            addresses = [each.address for each in candidates] or list(self.polling.collectors)
            chosen = state.context.rng.sample(addresses, min(pass_count, len(addresses)))
            return [(address,) for address in chosen]
        gains = dict.fromkeys(candidates_m, 1.0)
        return plan_relays(own_position_m, candidates_m, gains, readers_m, pass_count)

"""The sequencer's plan for the next round: whether to poll, and how to divide the time."""

from collections import deque

from cellmesh.protocol.access.layout import MIN_LARGE_MESH_COLLECTOR_COUNT, choose_layout
from cellmesh.protocol.access.passes import PassTiming
from cellmesh.protocol.access.polling import Polling
from cellmesh.protocol.access.rate_control import RateControl
from cellmesh.protocol.access.relay_choice import RelayChoice
from cellmesh.protocol.context import SECOND_US
from cellmesh.protocol.replication.pace import GUARD_US
from cellmesh.protocol.replication.replicator import Replicator
from cellmesh.protocol.replication.server import REPLY_OVERHEAD_BYTES
from cellmesh.protocol.wire.frames import (
    MAX_FRAME_SIZE_BYTES,
    MESSAGE_SLOT_COUNT,
    Block,
    Notice,
    Schedule,
)

MIN_ROUNDS_OWNER_COUNT = 44  # A smaller mesh is quicker with carrier sense alone.
MIN_POLLED_COLLECTOR_COUNT = 5
SURVEY_ROUND_COUNT = 10  # Polled rounds before the sequencer judges how deep the mesh is.
# Outside rounds, a node that has run this long and hears this few repeaters needs no survey.
SURVEY_UPTIME_US = 130 * SECOND_US
SPARSE_AUDIBLE_SHARE = 0.4
MIN_AUDIBLE_SHARE = 0.45
RESUME_AUDIBLE_SHARE = 0.7
LIVE_LOG_AGE_US = 90 * SECOND_US  # An older log's schedule may have timed out.
TYPICAL_MESSAGE_SIZE_BYTES = 20
STARTUP_ALLOWANCE_US = 400 * SECOND_US
STARTUP_UNLOGGED_SHARE = 0.04
MIN_BLOCK_SIZE_BYTES = 50
MIN_REPAIR_SIZE_BYTES = 80
MAX_REPAIR_SLOT_COUNT = 9
MIN_POLL_SLOT_COUNT = 4
REPAIR_DEMAND_ROUND_COUNT = 5
DEMAND_SMOOTHING = 0.2
WIDE_RATE_SMOOTHING = 0.15
WIDE_PER_SLOT = 3.5
WIDE_PERIOD = 2
FORWARD_RESERVE_MS = 650
BLOCK_SLACK = 1.12
RETRY_FACTOR = 0.55


class Planner:
    def __init__(self, replicator: Replicator, now_us: int) -> None:
        state = self._state = replicator.state
        self._options = state.context.options
        self._sequencer = replicator.sequencer
        self.polling = Polling(state, now_us)
        self.relay_choice = RelayChoice(state, self.polling)
        owner_count = len(state.context.network.roster)
        self.rate_control = RateControl(replicator.sequencer, owner_count)
        self._round_count = 0
        log = state.follower.log
        is_live = log is not None and now_us - log.newest_arrival_us < LIVE_LOG_AGE_US
        self._is_deep = is_live and not state.pace.is_polled
        self._demand_bytes = 100.0
        self._wide_rate = 0.0
        self._recent_sizes_bytes = deque([0], maxlen=8)
        self._repair_countdown = 0

    def choose_mode(self, now_us: int) -> bool:
        """Return whether the next block opens a round; otherwise the mesh uses carrier sense."""
        state = self._state
        if self._options.access == "contention":
            return False
        if len(state.directory.list_members()) < MIN_ROUNDS_OWNER_COUNT:
            return False
        collector_count = len(self.polling.collectors)
        if not state.context.is_repeater or collector_count < MIN_POLLED_COLLECTOR_COUNT:
            return False
        is_sparse = self.polling.get_audible_share() < SPARSE_AUDIBLE_SHARE
        if is_sparse and now_us > SURVEY_UPTIME_US and not state.pace.is_polled:
            self._is_deep = True
        elif self._is_deep or self._round_count >= SURVEY_ROUND_COUNT:
            least_share = RESUME_AUDIBLE_SHARE if self._is_deep else MIN_AUDIBLE_SHARE
            self._is_deep = self.polling.get_audible_share() < least_share
        return not self._is_deep

    def limit_report_delay(self) -> None:
        """Rounds carry several times what carrier sense does."""
        self.rate_control.limit_delay()

    def plan_round(
        self, block: Block, relays: tuple[tuple[int, ...], ...], reserved_bytes: int, now_us: int
    ) -> Schedule:
        """Plan the round after `block`. Its block must have room for `reserved_bytes`."""
        state = self._state
        airtime_us, slot_us = state.context.radio.airtime_us, state.pace.slot_us
        self._round_count += 1
        collector_count = len(self.polling.collectors)
        is_starting = self._is_starting(now_us)
        layout = choose_layout(collector_count, is_starting)
        round_us = layout.slot_count * slot_us
        self._note_demand(block)
        backlog_bytes = self.polling.mean_backlog_bytes
        if is_starting:
            self.rate_control.pace_startup(backlog_bytes)
        elif not block.header.is_blank:
            self.rate_control.adapt_delay(block.batch, layout, backlog_bytes, round_us)
        wide_slot_count = layout.min_wide_slot_count + int(self._wide_rate / WIDE_PER_SLOT)
        if wide_slot_count == 1 and self._round_count % WIDE_PERIOD:
            wide_slot_count = int(self._wide_rate > WIDE_PER_SLOT / 2)
        self._repair_countdown = (self._repair_countdown - 1) % layout.repair_period
        has_demand = now_us - state.repair_demand_us < REPAIR_DEMAND_ROUND_COUNT * round_us
        repair_slot_count = self._count_repair_slots() if has_demand else 0

        poll_slot = 1 + layout.report_slot_count + MESSAGE_SLOT_COUNT
        poll_slot += 0 if self._repair_countdown else repair_slot_count
        free_us = round_us - poll_slot * slot_us - FORWARD_RESERVE_MS * 1000
        # The polls keep a share of the time for messages, unless one record needs it all.
        max_poll_us = free_us - self._measure_passes(reserved_bytes)
        poll_us = max(
            free_us - self._measure_passes(int(self._demand_bytes * BLOCK_SLACK)),
            MIN_POLL_SLOT_COUNT * slot_us,
        )
        polls = self.polling.choose_polls(min(poll_us, max_poll_us), now_us)
        poll_us = sum(airtime_us[poll.size_bytes] + GUARD_US for poll in polls)
        is_large = collector_count >= MIN_LARGE_MESH_COLLECTOR_COUNT
        return Schedule(
            layout.slot_count,
            1 + layout.report_slot_count,
            min(wide_slot_count, (layout.report_slot_count - 2 * is_large) // 2),
            True,
            poll_slot + poll_us // slot_us,
            repair_slot_count,
            layout.repair_period,
            self._repair_countdown,
            min(8, 1 + int(RETRY_FACTOR * collector_count / self.polling.mean_poll_count)),
            relays,
            polls,
        )

    def _measure_passes(self, block_size_bytes: int) -> int:
        timing = PassTiming(self._state, TYPICAL_MESSAGE_SIZE_BYTES)
        size_bytes = min(max(block_size_bytes, MIN_BLOCK_SIZE_BYTES), timing.max_block_size_bytes)
        return timing.measure_passes(timing.max_pass_count, size_bytes)

    def _note_demand(self, block: Block) -> None:
        self._recent_sizes_bytes.append(len(block.data))
        if not block.header.is_blank:
            unsent_bytes = self._sequencer.unsent_size_bits / 8
            demand_bytes = min(len(block.data) + unsent_bytes, MAX_FRAME_SIZE_BYTES)
            self._demand_bytes += DEMAND_SMOOTHING * (demand_bytes - self._demand_bytes)
            wide_count = len(block.batch.rows) + sum(
                isinstance(item, Notice) for item in block.batch.items
            )
            self._wide_rate += WIDE_RATE_SMOOTHING * (wide_count - self._wide_rate)

    def _count_repair_slots(self) -> int:
        size_bytes = max(MIN_REPAIR_SIZE_BYTES, *self._recent_sizes_bytes) + REPLY_OVERHEAD_BYTES
        airtime_us = self._state.context.radio.airtime_us[min(size_bytes, MAX_FRAME_SIZE_BYTES)]
        return min(-(-airtime_us // self._state.pace.slot_us), MAX_REPAIR_SLOT_COUNT)

    def _is_starting(self, now_us: int) -> bool:
        """Return whether this node is young and the log still lacks much of the roster."""
        if now_us > self.rate_control.max_delay_us + STARTUP_ALLOWANCE_US:
            return False
        roster, follower = self._state.context.network.roster, self._state.follower
        unlogged_count = sum(follower.get_logged_row(address) is None for address in roster)
        return unlogged_count > STARTUP_UNLOGGED_SHARE * len(roster)

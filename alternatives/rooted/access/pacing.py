"""How often a node may send under carrier sense: its airtime ration and its intervals.

Collisions cause retries, and retries cause collisions, so the rates follow the measured load.
"""

from alternatives.rooted.context import DISTANT_PAST_US, NEVER_US, SECOND_US
from alternatives.rooted.mesh_size import is_large_mesh
from alternatives.rooted.replication.backlog import Priority, Task
from alternatives.rooted.replication.duty import AirtimeBudget
from alternatives.rooted.replication.state import NodeState

# A node that serves others may use (CHANNEL_SHARE - the load that it hears) / OWN_LOAD_WEIGHT.
CHANNEL_SHARE = 0.75
OWN_LOAD_WEIGHT = 1.4
MIN_RELAYS_SHARE = 0.5  # What a relay and those that it hears may always use together.
BURST_S = 3
# In a large mesh, a leaf is heard by many relays whose congestion levels it does not follow.
LARGE_LEAF_CHANNEL_SHARE = 0.1  # What all its leaves use together.
LARGE_LEAF_BURST_S = 0.75
URGENT_RESERVE_US = 5 * SECOND_US  # Of the duty cycle.

PROMPT_CROWD_SIZE = 14  # Up to this many nodes, each position is reported at once.
REPORT_DELAY_PER_NODE_S = 0.8
MAX_REPORT_DELAY_US = 360 * SECOND_US
# A value that has not changed for this long is likely to last, so it waits half the delay.
STABLE_VALUE_US = 33 * SECOND_US
MAX_STABLE_CROWD_SIZE = 128
# A relay's interval between frames of rows.
BATCH_INTERVAL_S = 5
BATCH_INTERVAL_PER_RELAY_S = 1
BATCH_SHARE = 0.03  # Of the report delay.
RADIO_BATCH_FACTOR = 1.3
EXHAUSTED_BATCH_FACTOR = 1.5
RELAY_BEACON_INTERVAL_S = 12
FOLLOW_UP_S = 6  # After a frame with data, a relay's digest soon shows who missed it.
# Radios of a large mesh stay silent after their boot, so that the repeaters can organize it.
BOOT_SILENCE_PER_MEMBER_S = 0.15
# Urgent frames bypass the ration. After this long, one of them takes other data along.
STARVATION_TIMEOUT_S = 20
MAX_URGENT_BACKOFF_FACTOR = 12


class Pacing:
    def __init__(self, state: NodeState) -> None:
        self._state = state
        self._context = context = state.context
        self._ration = AirtimeBudget(CHANNEL_SHARE, context.scale_delay_us(BURST_S))
        self._is_large = is_large_mesh(context.network)
        self._silence_us = 0
        self._starvation_us = NEVER_US
        self.written_us = DISTANT_PAST_US  # When the node last changed a cell or sent a message.
        self.batch_interval_us = 0

    @property
    def rest_us(self) -> int:
        """Return the time until which frames wait unless they are urgent."""
        return max(self._ration.get_refill_us(), self._silence_us)

    def start_access(self, now_us: int) -> None:
        context = self._context
        self.review_load(now_us)
        if now_us == 0 and not context.is_repeater:
            member_count = max(0, len(context.network.roster) - PROMPT_CROWD_SIZE)
            silence_s = BOOT_SILENCE_PER_MEMBER_S * member_count
            self._silence_us = now_us + context.draw_delay_us(silence_s, 3 * silence_s)
        self.note_routine_data(max(now_us, self._silence_us))

    def is_rested(self, is_reply: bool, is_granted: bool, now_us: int) -> bool:
        """Return whether a frame may carry routine data.

        A reply may overdraw the ration. A granted frame seldom fails, so it may use the reserve.
        """
        return (
            now_us >= min(self.rest_us, self._starvation_us)
            or (is_reply and self._ration.get_balance_us(now_us) > -self._ration.burst_us // 2)
            or (
                is_granted
                and not self._is_large
                and self._state.duty.get_balance_us(now_us) > URGENT_RESERVE_US
            )
        )

    def note_routine_data(self, now_us: int) -> None:
        self._starvation_us = now_us + max(
            self._context.scale_delay_us(STARVATION_TIMEOUT_S),
            2 * self._state.publisher.report_delay_us,
        )

    def charge_airtime(self, airtime_us: int, now_us: int) -> None:
        self.review_load(now_us)
        self._ration.charge_airtime(int(airtime_us * self._context.rng.uniform(0.8, 1.2)), now_us)

    def review_load(self, now_us: int) -> None:
        """Share the channel by the number of nodes that may use it, and by its load."""
        state, context = self._state, self._context
        neighbours = state.neighbours.table.values()
        crowd_size = len(context.network.roster)
        if now_us > self._silence_us > 0 and not any(each.is_repeater for each in neighbours):
            crowd_size = sum(record.is_shown for record in state.replica.known_records)
        crowd_size = max(crowd_size, len(neighbours)) + 1
        self._set_intervals(crowd_size, now_us)
        share = self._compute_share(now_us)
        has_reserve = state.duty.has_reserve(now_us)
        if not has_reserve:
            share = min(share, state.duty.share)
        is_recovered = state.duty.get_balance_us(now_us) > state.duty.burst_us // 2
        if not context.is_repeater and (is_recovered or not has_reserve):
            state.router.is_exhausted = not has_reserve
        self._ration.charge_airtime(0, now_us)
        self._ration.share = share
        if self._is_large:
            burst_s = BURST_S if state.router.is_relay else LARGE_LEAF_BURST_S
            self._ration.burst_us = context.scale_delay_us(burst_s)

    def draw_beacon_delay_us(self, has_sent_data: bool, now_us: int) -> int:
        context, router = self._context, self._state.router
        if not router.is_relay:
            return int(router.get_beacon_interval_us() * context.rng.uniform(0.6, 1.1))
        interval_s = RELAY_BEACON_INTERVAL_S + 2 * self._count_relays(now_us)
        delay_us = context.draw_delay_us(0.6 * interval_s, 1.1 * interval_s)
        if has_sent_data:
            follow_up_us = context.draw_delay_us(FOLLOW_UP_S, 1.5 * FOLLOW_UP_S)
            delay_us = min(delay_us, follow_up_us + self.batch_interval_us // 2)
        return delay_us

    def draw_row_timeout_us(self) -> int:
        publisher = self._state.publisher
        backoff = min(1 + publisher.attempt_count / 4, 4)
        timeout_us = self._context.draw_delay_us(4 * backoff, 7 * backoff)
        timeout_us += int(backoff * publisher.report_delay_us / 4 * self._context.rng.random())
        timeout_us += self.batch_interval_us
        return timeout_us // 2 if self._state.owner.row.is_ended else timeout_us

    def draw_repeat_delay_us(self, task: Task) -> int:
        if task.priority is not Priority.URGENT:
            # The next relay's batch is the acknowledgement of a row.
            batch_us = self.batch_interval_us // 2 if task.item is None else 0
            return self._context.draw_delay_us(3, 6) + batch_us
        backoff = min(max(1, task.send_count - 1), MAX_URGENT_BACKOFF_FACTOR)
        return self._context.draw_delay_us(1.4 * backoff, 3 * backoff)

    def _set_intervals(self, crowd_size: int, now_us: int) -> None:
        context = self._context
        delay_s = REPORT_DELAY_PER_NODE_S * max(0, crowd_size - PROMPT_CROWD_SIZE)
        delay_us = min(context.scale_delay_us(delay_s), MAX_REPORT_DELAY_US)
        batch_s: float = BATCH_INTERVAL_S + BATCH_INTERVAL_PER_RELAY_S * self._count_relays(now_us)
        batch_s *= 1 if context.is_repeater else RADIO_BATCH_FACTOR
        if not self._state.duty.has_reserve(now_us):  # Fuller frames have less overhead.
            batch_s *= EXHAUSTED_BATCH_FACTOR
        self.batch_interval_us = context.scale_delay_us(batch_s) + int(BATCH_SHARE * delay_us)
        if now_us - self.written_us > STABLE_VALUE_US and crowd_size <= MAX_STABLE_CROWD_SIZE:
            delay_us //= 2
        self._state.publisher.report_delay_us = delay_us

    def _compute_share(self, now_us: int) -> float:
        load, network = self._state.load, self._context.network
        if self._is_large and not self._state.router.is_relay:
            return LARGE_LEAF_CHANNEL_SHARE / len(network.roster)
        spare_share = (CHANNEL_SHARE - load.get_relay_load(now_us)) / OWN_LOAD_WEIGHT
        return max(MIN_RELAYS_SHARE / (2 + self._count_relays(now_us)), spare_share)

    def _count_relays(self, now_us: int) -> int:
        since_us = now_us - self._context.scale_delay_us(5 * RELAY_BEACON_INTERVAL_S)
        return sum(
            each.route is not None and each.route.is_relay and each.heard_us > since_us
            for each in self._state.neighbours.table.values()
        )

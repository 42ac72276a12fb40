"""When a node sends a query or an announcement outside its own slots, and with what airtime.

The receiver may be on another clock, on which each of this node's turns meets one of its own.
So these answers contend for random slots of both clocks.
"""

import math

from cellmesh.protocol.access.slots import SlotGrid, SlotKind
from cellmesh.protocol.context import NodeContext
from cellmesh.protocol.sync.offers import DOUBLING_ROUNDS

LAPS_PER_TURN = 8  # Over time, announcements take the airtime of one turn in so many laps,
BURST_TURN_COUNT = 18  # after that of so many at once.
MAX_ANSWER_TURNS = 1.5  # The airtime of a long frame, which the least budget holds.
WAIT_ROUNDS = 0.1  # For each contender, since the relays' turns mostly suffice where many hear.
MAX_WAIT_LAPS = 2
BACKOFF_STEP = 0.5  # Each own answer lengthens the next delay by this share of the first,
CONTENDERS_PER_BACKOFF = 4  # up to one such delay for so many contenders,
MAX_BACKOFF_FACTOR = 4  # and this many in all.
MIN_RETRY_LAPS = 0.25  # The receiver mostly shows in that time that it has the revocation.
OWN_CLOCK_PROBABILITY = 1 / 3  # The frames around the receiver may be those of this clock.


def get_long_size_bytes(context: NodeContext, grid: SlotGrid) -> int:
    airtime_us = round(MAX_ANSWER_TURNS * grid.airtimes_us[SlotKind.TURN])
    return context.radio.get_max_size_bytes(airtime_us)


def draw_delay_us(
    context: NodeContext, grid: SlotGrid, contender_count: int, answer_count: int
) -> int:
    """Each answer that is heard restarts the delay. Collisions are not heard, so it grows."""
    wait_us = min(contender_count * WAIT_ROUNDS * grid.round_us, MAX_WAIT_LAPS * grid.lap_us)
    rank = context.rng.random() * max(0, contender_count - 1)  # As for an offer.
    delay_us = wait_us + DOUBLING_ROUNDS * math.log2(1 + rank) * grid.round_us
    max_factor = min(max(1, contender_count / CONTENDERS_PER_BACKOFF), MAX_BACKOFF_FACTOR)
    delay_us *= min(1 + BACKOFF_STEP * answer_count, max_factor)
    min_delay_us = MIN_RETRY_LAPS * grid.turn_interval_us * (answer_count > 0)
    return grid.round_us // 2 + round(max(delay_us, min_delay_us))


def draw_start_us(
    context: NodeContext, grid: SlotGrid, earliest_us: int, own_offset_us: int, other_offset_us: int
) -> int:
    """Return the start of a slot within a round. A frame that starts within another is lost."""
    offset_us = own_offset_us if context.rng.random() < OWN_CLOCK_PROBABILITY else other_offset_us
    mesh_us = earliest_us + offset_us
    slots = range(grid.find_next_slot(mesh_us), grid.find_next_slot(mesh_us + grid.round_us))
    has_idle_turns = grid.lane_count < 2  # Among many repeaters, a turn drowns any other frame.
    choices = [each for each in slots if has_idle_turns or grid.get_kind(each) is not SlotKind.TURN]
    return grid.get_start_us(context.rng.choice(choices)) - offset_us


class AnnouncementBudget:
    """A token bucket of airtime."""

    def __init__(self, context: NodeContext, grid: SlotGrid) -> None:
        self._airtimes_us = context.radio.airtime_us
        self._turn_airtime_us = grid.airtimes_us[SlotKind.TURN]
        self._turn_cost_us = LAPS_PER_TURN * grid.turn_interval_us
        self._repaid_us = 0

    def get_available_us(self, reserve_turns: int = 0) -> int:
        """Return the time from which it has a frame beside that reserve."""
        return self._repaid_us - (BURST_TURN_COUNT - reserve_turns) * self._turn_cost_us

    def spend_airtime(self, size_bytes: int, now_us: int) -> None:
        """Heard frames leave no debt beyond the last one."""
        start_us = max(now_us, self._repaid_us - max(0, self.get_available_us() - now_us))
        share = self._airtimes_us[size_bytes] / self._turn_airtime_us
        self._repaid_us = start_us + round(share * self._turn_cost_us)

    def refund_turns(self, turn_count: float) -> None:
        self._repaid_us -= round(turn_count * self._turn_cost_us)

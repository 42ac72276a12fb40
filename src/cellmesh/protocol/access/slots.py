"""The slot grid, which every node derives from the roster and the modem setting.

A round is | report slots | message window | relay turns |. In a lap every relay has one turn, and
in a cycle every owner has one report slot. Slots are numbered from time 0 of the mesh clock.
"""

import bisect
import math
import random
from enum import Enum, auto
from functools import lru_cache
from itertools import accumulate

from cellmesh.protocol.context import SYNC_DURATION_US
from cellmesh.protocol.core.presence import GONE_TIMEOUT_US, SHUTDOWN_NOTICE_US
from cellmesh.protocol.provisioning import Network, NodeKind, RadioSettings

# journal/slot-grid.md and journal/lean-transport.md have the measurements behind these.
MIN_REPORT_COUNT = 2
REPORT_COUNT = 4  # In a round, unless the slots hold too many owners.
MAX_CYCLE_ROUNDS = 40  # In a longer cycle, one lost report nearly expires its owner's evidence.
ROUND_REPORT_COUNT = 17  # The turns of a round can spread so many reports.
REPORT_SIZE_BYTES = 22  # The envelope takes 10; a full row, or a fix with three predecessors, 12.
WINDOW_SIZE_BYTES = 49  # Holds about nineteen in twenty field messages whole.
TURN_COUNT = 3
MIN_TURN_SIZE_BYTES = 110  # Below this, the preamble and the headers take over a third of a turn.
TURN_BASE_SIZE_BYTES = 58
ROW_SIZE_BYTES = 4.3  # Of each turn, for each owner with a slot in the round,
OWNER_SIZE_BYTES = 0.116  # or for each on the roster, since messages grow with that.
# Turn counts and sizes for a mesh whose cycle is too long for promise 4 only with the usual turns.
SHORT_TURNS = ((2, 110), (2, 88))
MAX_FRESH_CYCLE_US = 29_000_000  # Two cycles, for one lost report, then fit into 60 s.
# Under a duty cycle limit, windows and turns have this size if the limit pays for one in that time.
LIMITED_SIZE_BYTES = 180
MAX_TURN_ACCRUAL_US = 154_000_000  # The bucket then holds three and a half.
LIMITED_TURN_COUNT = 4
# Independent relays capture different reports from one slot. Two relays capture only one.
LANES_PER_RELAY = 0.2
MAX_LANE_COUNT = 9.0
OWNERS_PER_RELAY = 16  # Assumed where radios must relay.
RELAYS_PER_TURN = 2
MIN_COLOUR_COUNT = 8  # A line of relays that hear two on either side needs 5; radios add some.
MAX_COLOUR_COUNT = 20  # About as many repeaters as one radio hears.
SPREAD_ROUNDS = 4  # Most readers have a pushed record after so many, or after a lap.
CATCH_UP_CYCLES = 3  # At a capture rate of 80%, under 1% of the owners lose so many reports.
GAP_TIMEOUT_LAPS = 6  # Three attempts of a request and its answer.
CLOCK_ERROR_US = 1_000  # Two clocks drift this far apart in 25 s.
# The stored clock is at most this far behind a sent frame. A node that boots listens for at least
# as long, so its neighbours refuse none of its frames as a replay.
CLOCK_LEASE_ROUNDS = 2


class SlotKind(Enum):
    REPORT = auto()
    WINDOW = auto()
    TURN = auto()

    __hash__ = object.__hash__  # That of `Enum` is a Python function.


class SlotGrid:
    def __init__(self, network: Network) -> None:
        radio, roster = network.radio, network.roster
        self._radio = radio
        self.repeaters = sorted(key for key in roster if roster[key].kind is NodeKind.REPEATER)
        self.owner_count = max(roster, default=0) + 1
        self._group_size = max(REPORT_COUNT, self.owner_count)  # The owners that a cycle holds.
        relay_count = max(len(self.repeaters), self.owner_count / OWNERS_PER_RELAY)
        self.lane_count = min(1 + LANES_PER_RELAY * max(0, relay_count - 2), MAX_LANE_COUNT)
        report_count = round(ROUND_REPORT_COUNT / self.lane_count)
        self.report_count = min(max(report_count, MIN_REPORT_COUNT), REPORT_COUNT)
        needed_count = min(len(self.repeaters) / RELAYS_PER_TURN, MAX_COLOUR_COUNT)
        self.colour_count = max(MIN_COLOUR_COUNT, 2 * math.ceil(needed_count / 2))
        # Not in roster order, in which a regular layout would pair neighbours.
        shuffled = random.Random(0).sample(self.repeaters, len(self.repeaters))
        self.initial_colours = {
            key: index % self.colour_count for index, key in enumerate(shuffled)
        }
        self._cycle_report_count = max(REPORT_COUNT, math.ceil(self.owner_count / self.lane_count))
        row_size_bytes = ROW_SIZE_BYTES * self.lane_count * self.report_count
        load_size_bytes = max(row_size_bytes, OWNER_SIZE_BYTES * self.owner_count)
        size_bytes = round(TURN_BASE_SIZE_BYTES + load_size_bytes)
        min_count = math.ceil(self._cycle_report_count / MAX_CYCLE_ROUNDS)
        self.report_count = max(self.report_count, min(min_count, REPORT_COUNT))
        usual_turns = (TURN_COUNT, max(MIN_TURN_SIZE_BYTES, size_bytes))
        # With more repeaters than colours, rows cross too many hops for short turns to carry them.
        short_turns = SHORT_TURNS if len(self.repeaters) <= self.colour_count else ()
        for turns in (usual_turns, *short_turns, usual_turns):
            self._lay_out_round(radio, *turns)
            if self.cycle_us <= MAX_FRESH_CYCLE_US:
                break
        # The time between a relay's turns, which a legal duty cycle limit can extend beyond a lap.
        limited_us = round(self.airtimes_us[SlotKind.TURN] / radio.max_duty_cycle)
        self.are_turns_limited = limited_us > self.lap_us
        if self.are_turns_limited:  # The channel is idle, and each further frame costs a preamble.
            size_bytes = radio.get_max_size_bytes(round(radio.max_duty_cycle * MAX_TURN_ACCRUAL_US))
            size_bytes = max(min(size_bytes, LIMITED_SIZE_BYTES), self.sizes_bytes[SlotKind.TURN])
            self._lay_out_round(radio, LIMITED_TURN_COUNT, size_bytes, size_bytes)
            limited_us = round(self.airtimes_us[SlotKind.TURN] / radio.max_duty_cycle)
        self.turn_interval_us = max(self.lap_us, limited_us)
        # Then few radios hold a record that the relays lack, and the windows are mostly idle.
        self.is_small = self.lane_count < 2 and not self.are_turns_limited
        # In this time, a node in contact gets evidence of each running owner.
        catch_up_us = SHUTDOWN_NOTICE_US + CATCH_UP_CYCLES * max(self.cycle_us, limited_us)
        self.catch_up_us = min(catch_up_us, GONE_TIMEOUT_US)
        # In this time, a request for a message reaches a holder, and the message its reader.
        gap_timeout_us = GAP_TIMEOUT_LAPS * self.turn_interval_us + CATCH_UP_CYCLES * self.cycle_us
        self.gap_timeout_us = min(gap_timeout_us, GONE_TIMEOUT_US)

    def _lay_out_round(
        self,
        radio: RadioSettings,
        turn_count: int,
        turn_size_bytes: int,
        window_size_bytes: int = WINDOW_SIZE_BYTES,
    ) -> None:
        self.airtimes_us = airtimes_us = {
            SlotKind.REPORT: radio.airtime_us[REPORT_SIZE_BYTES],
            SlotKind.WINDOW: radio.airtime_us[window_size_bytes],
            SlotKind.TURN: radio.airtime_us[turn_size_bytes],
        }
        self.sizes_bytes = {kind: radio.get_max_size_bytes(airtimes_us[kind]) for kind in SlotKind}
        self._kinds = (
            [SlotKind.REPORT] * self.report_count + [SlotKind.WINDOW] + [SlotKind.TURN] * turn_count
        )
        # A node can sync what it received in one slot and still send in the next.
        guard_us = radio.turnaround_us + SYNC_DURATION_US + CLOCK_ERROR_US
        durations_us = [airtimes_us[kind] + guard_us for kind in self._kinds]
        self._slot_count = len(self._kinds)  # In a round.
        self._offsets_us = list(accumulate(durations_us[:-1], initial=0))
        self.round_us: int = sum(durations_us)
        self.lap_us: int = self.round_us * self.colour_count // turn_count
        self.cycle_us: int = self.round_us * self._cycle_report_count // self.report_count
        self.spread_us = max(SPREAD_ROUNDS * self.round_us, self.lap_us)
        self._indexes = {
            kind: [index for index, other in enumerate(self._kinds) if other is kind]
            for kind in SlotKind
        }

    def get_kind(self, slot: int) -> SlotKind:
        return self._kinds[slot % self._slot_count]

    def get_size_bytes(self, slot: int, slot_count: int = 1) -> int:
        """Return the size of a frame that takes `slot_count` slots from `slot`."""
        last_slot = slot + slot_count - 1
        lead_us = self.get_start_us(last_slot) - self.get_start_us(slot)
        return self._radio.get_max_size_bytes(lead_us + self.airtimes_us[self.get_kind(last_slot)])

    def get_start_us(self, slot: int) -> int:
        return slot // self._slot_count * self.round_us + self._offsets_us[slot % self._slot_count]

    def get_deadline_us(self, slot: int) -> int:
        """Return the last time at which a transmission for `slot` may be requested."""
        return self.get_start_us(slot) + SYNC_DURATION_US + CLOCK_ERROR_US

    def find_next_slot(self, mesh_us: int) -> int:
        """Return the first slot that starts at or after `mesh_us`."""
        round_number, offset_us = divmod(mesh_us, self.round_us)
        return round_number * len(self._kinds) + bisect.bisect_left(self._offsets_us, offset_us)

    def count_slots(self, kind: SlotKind, end_slot: int) -> int:
        """Return how many slots of `kind` precede `end_slot`."""
        round_number, index = divmod(end_slot, len(self._kinds))
        indexes = self._indexes[kind]
        return round_number * len(indexes) + bisect.bisect_left(indexes, index)

    def get_slot(self, kind: SlotKind, number: int) -> int:
        """Return the slot of `kind` that follows `number` others."""
        round_number, index = divmod(number, len(self._indexes[kind]))
        return round_number * len(self._kinds) + self._indexes[kind][index]

    def find_slot(self, kind: SlotKind, first_slot: int, skip_count: int = 0) -> int:
        return self.get_slot(kind, self.count_slots(kind, first_slot) + skip_count)

    def get_colour(self, slot: int) -> int:
        return self.count_slots(SlotKind.TURN, slot) % self.colour_count

    def get_cycle(self, address: int, slot: int) -> int:
        """An owner's cycle starts at its report slot before the shift of its lane."""
        count = self._cycle_report_count
        return (self.count_slots(SlotKind.REPORT, slot) - address % count) // count

    def find_report_slot(self, address: int, first_slot: int, member_count: int = 0) -> int:
        """Return the owner's next report slot. Successive addresses have successive slots.

        If walk-ins make `member_count` a multiple of what a cycle holds, they alternate by cycle.
        """
        group, group_count = address // self._group_size, self._count_groups(member_count)
        count, cycle = self._cycle_report_count, max(0, self.get_cycle(address, first_slot))
        while True:
            # Wrapping the index would at times put two cycles between an owner's slots.
            index = address % count + _get_lane_offset(cycle, address // count, count)
            slot = self.get_slot(SlotKind.REPORT, cycle * count + index)
            if slot >= first_slot and (cycle - group) % group_count == 0:
                return slot
            cycle += 1

    def get_report_interval_us(self, member_count: int) -> int:
        return self.cycle_us * self._count_groups(member_count)

    def _count_groups(self, member_count: int) -> int:
        return max(1, round(member_count / self._group_size))


@lru_cache(maxsize=64)
def _get_lane_offset(cycle: int, lane: int, cycle_report_count: int) -> int:
    """Shift each lane by up to a fifth of a cycle, so that no two owners always share a slot."""
    return random.Random(f"{cycle}/{lane}").randrange(max(2, cycle_report_count // 5))


@lru_cache(maxsize=4)
def get_slot_grid(network: Network) -> SlotGrid:
    return SlotGrid(network)

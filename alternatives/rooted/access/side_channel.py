"""When, and at what power, a frame for a near neighbour disturbs no scheduled frame.

During the polls only the root must listen, and no radio has a scheduled frame. In the slots, a
frame must be too weak for the repeaters, and a report of the same crew drowns it.
"""

import math
from itertools import pairwise
from typing import NamedTuple

from alternatives.rooted.access.layout import GUARD_US, Layout
from alternatives.rooted.replication.neighbours import REPEATER_POWER_ADVANTAGE_DB, Neighbour
from alternatives.rooted.replication.state import NodeState
from alternatives.rooted.wire.frames import MAX_POWER_REDUCTION_DB, POWER_STEP_DB, Schedule
from alternatives.rooted.wire.header_codec import list_roster_repeaters

# The limit of one frame at the root, by the poll's margin level. Several such frames add up.
POLL_LIMITS_DB = (-16, -7, 0, 6)
SINGLE_FRAME_ALLOWANCE_DB = 8
INAUDIBLE_MARGIN_DB = -6  # A repeater that locks on a frame misses those that start later.
UNHEARD_ROOT_MARGIN_DB = -8
REPORT_NOISE_DB = 16  # The typical margin of the reports of a slot, at a radio.
MIN_NOISE_DB = 4  # Of other frames of the side channel, and of messages.
ANTENNA_GAIN_DB = 18  # A repeater hears another by this much better than a radio beside it does.
# Capture, and the shadowing by which the interference at a neighbour differs from that here.
MIN_CLEARANCE_DB = 8
AMPLE_CLEARANCE_DB = 20
REPEATER_CLEARANCE_DB = 16  # A near sender's message is still captured there.
POWER_CLEARANCE_DB = 36  # The margin of a near link changes by 20 dB as its ends move.


class Window(NamedTuple):
    start_us: int
    end_us: int
    power_reduction_db: int
    clearance_db: float = AMPLE_CLEARANCE_DB  # Expected at the neighbour, above the interference.


def _round_reduction_db(excess_db: float) -> int:
    step_count = max(0, math.ceil(excess_db / POWER_STEP_DB))
    return min(step_count * POWER_STEP_DB, MAX_POWER_REDUCTION_DB)


class SideChannel:
    """The windows of one round."""

    def __init__(self, state: NodeState, layout: Layout, schedule: Schedule) -> None:
        self._state = state
        self._layout = layout
        self._schedule = schedule

    def list_polls(self) -> list[Window]:
        """Return the time of each poll, as a window at full power."""
        spans_us = pairwise((*self._layout.polls_us, self._layout.uplink_us))
        return [Window(start_us, end_us - GUARD_US, 0) for start_us, end_us in spans_us]

    def list_parent_windows(self, least_reduction_db: int) -> list[Window]:
        """Return the polls, each at the power that it tolerates from one sender."""
        windows = []
        for window, poll in zip(self.list_polls(), self._schedule.polls, strict=True):
            limit_db = POLL_LIMITS_DB[poll.margin_level] + SINGLE_FRAME_ALLOWANCE_DB
            reduction_db = _round_reduction_db(self._get_root_margin_db() - limit_db)
            excess_db = max(0, reduction_db - least_reduction_db)
            windows.append(Window(*window[:2], least_reduction_db + excess_db, -excess_db))
        return windows

    def list_poll_windows(self, target: Neighbour) -> list[Window]:
        """Return the polls, and the runs of polls, in which a frame probably reaches `target`."""
        state, polls = self._state, self.list_polls()
        gain_db = ANTENNA_GAIN_DB * (target.is_repeater - state.context.is_repeater)
        root_db = self._get_root_margin_db()
        windows = []
        for first, start in enumerate(polls):
            noise_db: float = MIN_NOISE_DB
            limit_db = POLL_LIMITS_DB[-1]
            for last, poll in enumerate(self._schedule.polls[first:], first):
                if poll.address in (state.context.address, target.address):
                    break
                polled = state.neighbours.table.get(poll.address)
                noise_db = max(noise_db, gain_db + (0 if polled is None else polled.margin_db))
                limit_db = min(limit_db, POLL_LIMITS_DB[max(0, poll.margin_level - poll.is_repeat)])
                if last > first:
                    limit_db = min(limit_db, INAUDIBLE_MARGIN_DB)
                window = Window(
                    start.start_us, polls[last].end_us, _round_reduction_db(root_db - limit_db)
                )
                windows += self._fit_window(window, target, noise_db)
        return windows

    def list_message_windows(self, repeater: Neighbour) -> list[Window]:
        """Return the message slots, at a power that other repeaters may hear too."""
        layout = self._layout
        return [
            window
            for index in range(layout.message_slot, layout.slot_count)
            for window in self._fit_window(
                Window(layout.get_slot_start_us(index), layout.forward_us - GUARD_US, 0),
                repeater,
                MIN_NOISE_DB,
            )
        ]

    def list_slot_windows(self, target: Neighbour) -> list[Window]:
        """A repeater must hear the reports. A message reaches several, so one can be busy."""
        state, layout = self._state, self._layout
        neighbours = state.neighbours
        margins_db = [
            neighbours.get_two_way_margin_db(neighbours.table[each])
            for each in list_roster_repeaters(state.context.network)
            if each != target.address and each in neighbours.table
        ]
        reduction_db = _round_reduction_db(max(margins_db, default=0) - INAUDIBLE_MARGIN_DB)
        noises_db = self._estimate_slot_noises_db(target)
        first_index = layout.message_slot if target.is_repeater or state.can_collect else 0
        windows = []
        for first in range(first_index, layout.slot_count):
            for end in range(first + 1, layout.slot_count + 1):
                end_us = layout.get_slot_start_us(end) - GUARD_US
                window = Window(layout.get_slot_start_us(first), end_us, reduction_db)
                windows += self._fit_window(window, target, max(noises_db[first:end]))
        return windows

    def _get_root_margin_db(self) -> float:
        root, neighbours = self._state.router.root, self._state.neighbours
        if root is None or root not in neighbours.table:
            return UNHEARD_ROOT_MARGIN_DB
        return neighbours.get_two_way_margin_db(neighbours.table[root])

    def _estimate_slot_noises_db(self, target: Neighbour) -> list[float]:
        layout, table = self._layout, self._state.neighbours.table
        noises_db: list[float] = [REPORT_NOISE_DB] * self._schedule.turn_count
        noises_db += [MIN_NOISE_DB] * (layout.slot_count - len(noises_db))
        for address, slot in self._schedule.invitations:
            slot = min(slot, self._schedule.turn_count)  # A summons uses the open slot.
            if address in (self._state.context.address, target.address):
                noises_db[slot] = math.inf
            elif address in table:
                noises_db[slot] = max(noises_db[slot], table[address].margin_db)
        return noises_db

    def _fit_window(self, window: Window, target: Neighbour, noise_db: float) -> list[Window]:
        """Lower the power to what `target` needs. Return no window if it is too low for that."""
        context = self._state.context
        advantage_db = REPEATER_POWER_ADVANTAGE_DB * (context.is_repeater - target.is_repeater)
        full_clearance_db = target.margin_db + advantage_db - noise_db
        if full_clearance_db - window.power_reduction_db < MIN_CLEARANCE_DB:
            return []
        clearance_db: float = REPEATER_CLEARANCE_DB if target.is_repeater else POWER_CLEARANCE_DB
        reduction_db = _round_reduction_db(full_clearance_db - clearance_db)
        reduction_db = max(reduction_db, window.power_reduction_db)
        clearance_db = min(full_clearance_db - reduction_db, AMPLE_CLEARANCE_DB)
        return [Window(window.start_us, window.end_us, reduction_db, clearance_db)]

"""When, and at what power, a frame for a near neighbour disturbs no scheduled frame.

During the polls only the root must listen, and no radio has a scheduled frame. In the slots, a
frame must be too weak for the repeaters, and a report of the same crew drowns it.
"""

from itertools import pairwise
from typing import NamedTuple

from cellmesh.protocol.access.layout import GUARD_US, Layout
from cellmesh.protocol.replication.neighbours import REPEATER_POWER_ADVANTAGE_DB, Neighbour
from cellmesh.protocol.replication.state import NodeState
from cellmesh.protocol.wire.frames import MAX_POWER_REDUCTION_DB, POWER_STEP_DB, Schedule
from cellmesh.protocol.wire.header_codec import list_roster_repeaters

# The limits at a repeater that must listen. A frame that starts with the scheduled one loses by
# capture. One that starts earlier must be inaudible, or the repeater locks on it.
ALIGNED_MARGIN_DB = -2
INAUDIBLE_MARGIN_DB = -6
REPORT_NOISE_DB = 16  # The typical margin of the reports of a slot, at a radio.
MIN_NOISE_DB = 4  # Of other frames of the side channel, and of messages.
ANTENNA_GAIN_DB = 18  # A repeater hears another by this much better than a radio beside it does.
# Capture, and the shadowing by which the interference at a neighbour differs from that here.
MIN_CLEARANCE_DB = 8
AMPLE_CLEARANCE_DB = 20
POWER_CLEARANCE_DB = 32  # The margin of a near link changes by 20 dB as its ends move.


class Window(NamedTuple):
    start_us: int
    end_us: int
    power_reduction_db: int
    clearance_db: float = AMPLE_CLEARANCE_DB  # Expected at the neighbour, above the interference.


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

    def list_poll_windows(self, target: Neighbour) -> list[Window]:
        """Return the polls, and the runs of polls, in which a frame probably reaches `target`."""
        state, polls = self._state, self.list_polls()
        if target.is_repeater:  # It hears every poll too well.
            return []
        aligned_db = self._compute_reduction_db(state.router.root, ALIGNED_MARGIN_DB)
        inaudible_db = self._compute_reduction_db(state.router.root, INAUDIBLE_MARGIN_DB)
        windows = []
        for first, poll in enumerate(polls):
            noise_db: float = MIN_NOISE_DB
            for last in range(first, len(polls)):
                address = self._schedule.polls[last].address
                if address == state.context.address:
                    break
                if (polled := state.neighbours.table.get(address)) is not None:
                    noise_db = max(noise_db, polled.margin_db - ANTENNA_GAIN_DB * state.can_collect)
                reduction_db = aligned_db if last == first else inaudible_db
                window = Window(poll.start_us, polls[last].end_us, reduction_db)
                windows += self._fit_window(window, target, noise_db)
        return windows

    def list_slot_windows(self, target: Neighbour) -> list[Window]:
        """A repeater must hear the reports. A message reaches several, so one can be busy."""
        state, layout = self._state, self._layout
        reduction_db = max(
            (
                self._compute_reduction_db(each, INAUDIBLE_MARGIN_DB)
                for each in list_roster_repeaters(state.context.network)
                if each != target.address
            ),
            default=0,
        )
        first_index = layout.message_slot if target.is_repeater or state.can_collect else 0
        end_us, windows = layout.forward_us - GUARD_US, []
        for index in range(first_index, layout.slot_count):
            noise_db = REPORT_NOISE_DB if index < layout.message_slot else MIN_NOISE_DB
            window = Window(layout.get_slot_start_us(index), end_us, reduction_db)
            windows += self._fit_window(window, target, noise_db)
        return windows

    def _fit_window(self, window: Window, target: Neighbour, noise_db: float) -> list[Window]:
        """Lower the power to what `target` needs. Return no window if it is too low for that."""
        neighbours, context = self._state.neighbours, self._state.context
        reduction_db = neighbours.get_power_reduction_db(target, noise_db + POWER_CLEARANCE_DB)
        reduction_db = max(reduction_db, window.power_reduction_db)
        advantage_db = REPEATER_POWER_ADVANTAGE_DB * (context.is_repeater - target.is_repeater)
        clearance_db = target.margin_db + advantage_db - reduction_db - noise_db
        if clearance_db < MIN_CLEARANCE_DB:
            return []
        clearance_db = min(clearance_db, AMPLE_CLEARANCE_DB)
        return [Window(window.start_us, window.end_us, reduction_db, clearance_db)]

    def _compute_reduction_db(self, address: int | None, max_margin_db: float) -> int:
        neighbours = self._state.neighbours
        repeater = None if address is None else neighbours.table.get(address)
        if repeater is None:
            return 0
        excess_db = neighbours.get_two_way_margin_db(repeater) - max_margin_db
        step_count = max(0, -int(-excess_db // POWER_STEP_DB))
        return min(step_count * POWER_STEP_DB, MAX_POWER_REDUCTION_DB)

"""Separates radios' frames from repeaters' in time, in meshes too large for carrier sense alone.

A receiver that has locked on a weak frame loses a strong one that starts later, and a repeater in
range of hundreds of radios is nearly always locked. So blocks come at a fixed interval, and each
starts three phases: the relays of the block, radios' frames, then repeaters' frames.
"""

from enum import Enum, auto

from cellmesh.protocol.context import NEVER_US, SECOND_US, NodeContext
from cellmesh.protocol.replication.pace import PhaseLengths
from cellmesh.protocol.wire.frames import BlockFrame, BlockRole

MAX_TIMING_AGE_US = 16 * SECOND_US  # An older copy may have been rounded up many times.
PHASE_GUARD_US = 900_000  # No frame starts this near the end of its phase.
# This part of each phase, at its start, is left to messages.
RADIO_URGENT_SHARE = 0.25
REPEATER_URGENT_SHARE = 0.5


class Traffic(Enum):
    MESSAGE = auto()
    REPLY = auto()
    BACKGROUND = auto()


class Phases:
    def __init__(self, context: NodeContext, lengths: PhaseLengths) -> None:
        self._context = context
        self._lengths = lengths
        self._block_start_us: int | None = None
        self._relay_time_us = 0
        self._offset_share = 0.0  # Where in its phase this node starts to contend.

    def note_block_frame(self, frame: BlockFrame, airtime_us: int, now_us: int) -> None:
        if frame.age_us <= MAX_TIMING_AGE_US or self._block_start_us is None:
            age_us = 0 if frame.role is BlockRole.ORIGINAL else frame.age_us - SECOND_US // 2
            self.start_cycle(now_us - airtime_us - age_us, airtime_us)

    def start_cycle(self, block_start_us: int, airtime_us: int) -> None:
        self._block_start_us = block_start_us
        self._relay_time_us = self._lengths.get_relay_time_us(airtime_us)
        self._offset_share = self._context.rng.random()

    def get_next_cycle_us(self, due_us: int) -> int:
        if self._block_start_us is None or due_us >= NEVER_US:
            return due_us
        return due_us + (self._block_start_us - due_us) % self._lengths.cycle_us

    def defer_to_phase(self, due_us: int, traffic: Traffic, now_us: int) -> int:
        """Return the first time from `due_us` on at which the node may send `traffic`."""
        if self._block_start_us is None or due_us >= NEVER_US:
            return due_us
        cycle_us = self._lengths.cycle_us
        cycle_index, offset_us = divmod(max(due_us, now_us) - self._block_start_us, cycle_us)
        start_us, end_us = self._get_window_us(traffic, cycle_index)
        if start_us <= offset_us < end_us:
            return max(due_us, self._block_start_us + cycle_index * cycle_us + start_us)
        cycle_index += offset_us >= end_us
        start_us, _ = self._get_window_us(traffic, cycle_index)
        return self._block_start_us + cycle_index * cycle_us + start_us

    def _get_window_us(self, traffic: Traffic, cycle_index: int) -> tuple[int, int]:
        """Return offsets from the cycle's start. A block that was missed may be of any size."""
        lengths = self._lengths
        start_us = lengths.max_relay_time_us if cycle_index else self._relay_time_us
        end_us = lengths.cycle_us - lengths.repeater_phase_us
        if traffic is Traffic.REPLY:
            return start_us, end_us - PHASE_GUARD_US
        urgent_share = RADIO_URGENT_SHARE
        if self._context.is_repeater:
            start_us, end_us, urgent_share = end_us, lengths.cycle_us, REPEATER_URGENT_SHARE
        end_us -= PHASE_GUARD_US
        share = urgent_share * self._offset_share
        if traffic is Traffic.BACKGROUND:
            share = urgent_share + (0.95 - urgent_share) * self._offset_share
        return start_us + int(share * (end_us - start_us)), end_us

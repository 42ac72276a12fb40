"""The parts of a round, as times on this node's clock.

| polls | uplink slots | forwards | broadcast | pass |
"""

from dataclasses import dataclass

from cellmesh.protocol.context import REPORT_SIZE_BYTES, NodeContext
from cellmesh.protocol.wire.frames import Schedule

GUARD_US = 16_000  # A disk sync, the turnaround and clock error.
SMALL_MEMBER_COUNT = 64  # Up to it, each owner has a slot of its own.
SMALL_POLL_SIZE_BYTES = 38
PASS_GAP_US = 30_000  # From the end of the broadcast to the request for its pass.
MAX_LATENESS_US = 25_000  # A frame that would start later than this after its slot is not sent.


def get_poll_size_bytes(context: NodeContext) -> int:
    is_small = len(context.network.roster) <= SMALL_MEMBER_COUNT
    return SMALL_POLL_SIZE_BYTES if is_small else context.options.pollb


def get_slot_us(context: NodeContext, size_bytes: int = REPORT_SIZE_BYTES) -> int:
    radio = context.radio
    return radio.airtime_us[size_bytes] + GUARD_US + radio.symbol_us // 2


@dataclass(frozen=True, slots=True)
class Layout:
    start_us: int
    poll_us: int
    uplink_us: int
    slot_us: int
    slot_count: int
    end_us: int

    @property
    def forward_us(self) -> int:
        return self.get_slot_start_us(self.slot_count)

    def get_slot_start_us(self, index: int) -> int:
        return self.uplink_us + index * self.slot_us


def compute_layout(context: NodeContext, schedule: Schedule, start_us: int) -> Layout:
    poll_us = get_slot_us(context, get_poll_size_bytes(context))
    uplink_us = start_us + len(schedule.polls) * poll_us
    end_us = start_us + schedule.period_us
    return Layout(start_us, poll_us, uplink_us, get_slot_us(context), schedule.slot_count, end_us)

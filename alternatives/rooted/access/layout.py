"""The parts of a round, as times on this node's clock.

| exchange | call | polls | reports | retries | messages | forwards | broadcasts, passes |
"""

from dataclasses import dataclass
from itertools import accumulate

from alternatives.rooted.context import REPORT_SIZE_BYTES, NodeContext
from alternatives.rooted.mesh_size import is_large_mesh
from alternatives.rooted.wire.frames import MAX_FRAME_SIZE_BYTES, SUMMONS_SLOT, Schedule

GUARD_US = 16_000  # A disk sync, the turnaround and clock error.

SUMMONS_PER_SLOT_COUNT = 3  # With more, a round has a second open slot.
OPEN_SIZE_BYTES = 32
REQUEST_SLOT_COUNT = 2
REQUEST_SIZE_BYTES = 33
CALL_SIZE_BYTES = 20
REPORT_STEP_COUNT = 9  # A poll of so many steps holds a report.
MESSAGE_SLOT_COUNT = 2  # Most messages fit these.
PASS_GAP_US = 30_000  # From the end of the broadcast to the request for its pass.
PASS_PITCH_US = 45_000  # From the end of one downlink frame to the first symbol of the next.
MAX_LATENESS_US = 25_000  # A frame that would start later than this after its slot is not sent.


def get_slot_us(context: NodeContext, size_bytes: int = REPORT_SIZE_BYTES) -> int:
    radio = context.radio
    return radio.airtime_us[size_bytes] + GUARD_US + radio.symbol_us // 2


@dataclass(frozen=True, slots=True)
class Layout:
    start_us: int  # Also of the request slots, if the round has an exchange.
    reply_us: int
    call_us: int
    has_call: bool
    polls_us: tuple[int, ...]  # The start of each poll.
    uplink_us: int
    slot_us: int
    open_extension_us: int  # The open slot is longer than the others by this.
    message_slot: int
    slot_count: int
    period_us: int

    @property
    def forward_us(self) -> int:
        return self.get_slot_start_us(self.slot_count)

    def get_slot_start_us(self, index: int) -> int:
        is_later = index >= self.message_slot
        return self.uplink_us + index * self.slot_us + is_later * self.open_extension_us


def compute_layout(context: NodeContext, schedule: Schedule, start_us: int) -> Layout:
    summons_count = sum(each.slot == SUMMONS_SLOT for each in schedule.invitations)
    message_slot = schedule.turn_count + 1 + (summons_count > SUMMONS_PER_SLOT_COUNT)
    slot_count = message_slot + MESSAGE_SLOT_COUNT * schedule.window_count
    airtime_us = context.radio.airtime_us
    step_us = (airtime_us[242] - airtime_us[REPORT_SIZE_BYTES]) // 40  # 5.5 bytes.
    # With a fast modem setting or a long preamble, the steps alone leave no room for content.
    extension_us = max(0, airtime_us[REPORT_SIZE_BYTES] + GUARD_US - REPORT_STEP_COUNT * step_us)
    has_call = is_large_mesh(context.network)
    request_us = get_slot_us(context, REQUEST_SIZE_BYTES)
    reply_us = start_us + schedule.has_exchange * REQUEST_SLOT_COUNT * request_us
    call_us = reply_us + schedule.has_exchange * get_slot_us(context, MAX_FRAME_SIZE_BYTES)
    poll_us = call_us + has_call * get_slot_us(context, CALL_SIZE_BYTES)
    *polls_us, uplink_us = accumulate(
        (poll.step_count * step_us + extension_us for poll in schedule.polls), initial=poll_us
    )
    return Layout(
        start_us,
        reply_us,
        call_us,
        has_call,
        tuple(polls_us),
        uplink_us,
        get_slot_us(context),
        airtime_us[OPEN_SIZE_BYTES] - airtime_us[REPORT_SIZE_BYTES],
        message_slot,
        slot_count,
        schedule.period_us,
    )

"""The exchange: request slots and a reply slot, in which the whole mesh repairs locally at once.

Beside the polls, a radio that the root hears well has hardly any window (`side_channel.py`). Such a
radio sends a frame in the call slot. If the root senses any, the next round has an exchange.
"""

from alternatives.rooted.access.agenda import Agenda
from alternatives.rooted.access.layout import GUARD_US, REQUEST_SLOT_COUNT, Layout
from alternatives.rooted.access.side_channel import Window
from alternatives.rooted.access.transmitter import Transmitter
from alternatives.rooted.replication.neighbours import Neighbour
from alternatives.rooted.replication.state import NodeState
from alternatives.rooted.wire.frames import POWER_STEP_DB, Content, Header, Request, Role

MIN_MARGIN_DB = 16
SENSE_OFFSET_SYMBOLS = 12  # Into the call slot.
SENSE_COUNT = 2  # One sense can miss a frame.


def get_power_reduction_db(state: NodeState, target: Neighbour) -> int:
    """Give up half of the spare margin: a near pair then outdoes the frames of far pairs."""
    spare_db = state.neighbours.get_power_reduction_db(target, MIN_MARGIN_DB)
    return spare_db // (2 * POWER_STEP_DB) * POWER_STEP_DB


def get_request_window(layout: Layout, index: int, reduction_db: int) -> Window:
    slot_us = (layout.reply_us - layout.start_us) // REQUEST_SLOT_COUNT
    start_us = layout.start_us + index * slot_us
    return Window(start_us, start_us + slot_us - GUARD_US, reduction_db)


def get_reply_window(layout: Layout, reduction_db: int) -> Window:
    return Window(layout.reply_us, layout.call_us - GUARD_US, reduction_db)


class Calls:
    def __init__(self, state: NodeState, transmitter: Transmitter, agenda: Agenda) -> None:
        self._state = state
        self._transmitter = transmitter
        self._agenda = agenda
        self._sense_count = 0
        self.is_sensing = False
        self.is_called = False  # The root has sensed a call in this round.

    def send_call(self, request: Request | None, now_us: int) -> None:
        transmission = self._state.envelope.seal_frame(
            now_us, Header(Role.REPLY), Content(request=request)
        )
        self._transmitter.transmit(transmission, now_us)

    def plan_sensing(self, layout: Layout) -> None:
        self.is_called, self._sense_count = False, 0
        if layout.has_call:
            offset_us = SENSE_OFFSET_SYMBOLS * self._state.context.radio.symbol_us
            self._agenda.plan_action(layout.call_us + offset_us, self._begin_sensing)

    def handle_carrier_sense(self, now_us: int, is_busy: bool) -> None:
        self.is_sensing, self.is_called = False, is_busy
        if not is_busy and self._sense_count < SENSE_COUNT:
            self._begin_sensing(now_us)

    def _begin_sensing(self, now_us: int) -> None:
        self._sense_count += 1
        self._state.context.effects.sense_carrier = self.is_sensing = True

"""The gather sequence: the core repeaters, then the root, each get a short chance to start a frame.

Core repeaters hear one another. One that has nothing to send costs a single step, and one that
sends uses only the airtime that it needs. Each frame restarts the count from its sender's rank.
"""

from collections.abc import Callable

from cellmesh.protocol.access.agenda import Agenda
from cellmesh.protocol.context import NodeContext

SENSE_COUNT = 2
CLOCK_ERROR_US = 7_000
RESTART_GAP_US = 15_000  # After a frame, for a disk sync and the turnaround.
ROOT_SENSE_COUNT = 4
RETRY_STEP_COUNT = 8  # After a frame that it could not decode, a node waits up to this long.
MAX_DURATION_S = 7


class GatherSequence:
    def __init__(self, context: NodeContext, agenda: Agenda) -> None:
        self._context = context
        self._agenda = agenda
        radio = context.radio
        self._step_us = radio.carrier_sense_us + radio.turnaround_us + CLOCK_ERROR_US
        self._order: tuple[int, ...] = ()
        self._rank = 0
        self._start_us = 0
        self._idle_count = 0
        self._is_deferring = False
        self._resume_us: int | None = None
        self._has_data: Callable[[int], bool] | None = None
        self._send_frame: Callable[[int], None] | None = None
        self.is_sensing = False

    def join_sequence(
        self,
        order: tuple[int, ...],
        start_us: int,
        has_data: Callable[[int], bool],
        send_frame: Callable[[int], None],
    ) -> None:
        """A node that is not in `order` is the root, and comes last."""
        address = self._context.address
        self._order, self._start_us = order, start_us
        self._rank = order.index(address) if address in order else len(order) + 1
        self._has_data, self._send_frame, self._is_deferring = has_data, send_frame, False
        self._agenda.plan_action(start_us + self._rank * self._step_us, self._begin_sensing)

    def leave_sequence(self) -> None:
        self._send_frame = self._resume_us = None

    def note_frame(self, sender: int, arrival_us: int) -> None:
        if self._send_frame is None or arrival_us < self._start_us:
            return
        rank = self._order.index(sender) if sender in self._order else -1
        step_count = self._rank - rank - 1
        if step_count < 0:  # It missed its chance, and takes one after all others.
            step_count = len(self._order) - rank
        time_us = arrival_us + RESTART_GAP_US + step_count * self._step_us
        self._is_deferring = False
        if self.is_sensing:
            self._resume_us = time_us
        else:
            self._agenda.plan_action(time_us, self._begin_sensing)

    def handle_carrier_sense(self, now_us: int, is_busy: bool) -> None:
        self.is_sensing = False
        is_root = self._rank > len(self._order)
        is_overdue = now_us - self._start_us > self._context.scale_delay_us(MAX_DURATION_S)
        if self._send_frame is None or (is_overdue and not is_root):
            return
        if self._resume_us is not None:
            time_us, self._resume_us = self._resume_us, None
            self._agenda.plan_action(max(time_us, now_us), self._begin_sensing)
            return
        self._idle_count = 0 if is_busy else self._idle_count + 1
        self._is_deferring |= is_busy
        needed_count = ROOT_SENSE_COUNT if is_root else SENSE_COUNT
        if self._is_deferring:  # Without a decoded frame, nothing orders the nodes that wait.
            needed_count += RETRY_STEP_COUNT * 2 if is_root else 2 + self._rank % RETRY_STEP_COUNT
        if self._idle_count < needed_count and not is_overdue:
            self._context.effects.sense_carrier = self.is_sensing = True
        elif self._has_data is not None and self._has_data(now_us):
            send_frame, self._send_frame = self._send_frame, None
            send_frame(now_us)

    def _begin_sensing(self, now_us: int) -> None:
        if self._send_frame and self._has_data and self._has_data(now_us):
            self._idle_count = 0
            self._context.effects.sense_carrier = self.is_sensing = True

"""The forward sequence: each core repeater, then the root, gets a short chance to send.

One that has no message costs a single step. Each frame restarts the count from its sender's rank,
and tells the later repeaters that they need not forward the same message.
"""

from collections.abc import Callable

from cellmesh.protocol.access.agenda import Agenda
from cellmesh.protocol.replication.state import NodeState

SENSE_COUNT = 2
ROOT_SENSE_COUNT = 4
CLOCK_ERROR_US = 7_000
RESTART_GAP_US = 15_000  # After a frame, for a disk sync and the turnaround.
MAX_DURATION_S = 8
# A repeater may let its chance pass for each earlier member that it cannot hear.
SILENCE_PROBABILITY = 0.98
MIN_AUDIBLE_MARGIN_DB = 4


class ForwardSequence:
    def __init__(self, state: NodeState, agenda: Agenda) -> None:
        self._state = state
        self._context = state.context
        self._agenda = agenda
        radio = state.context.radio
        self._step_us = radio.carrier_sense_us + radio.turnaround_us + CLOCK_ERROR_US
        self._order: tuple[int, ...] = ()
        self._rank = 0
        self._next_rank = 0  # The rank after that of the last frame's sender.
        self._start_us = 0
        self._idle_count = 0
        self._needed_count = 0
        self._resume_us: int | None = None
        self._has_data: Callable[[int], bool] = bool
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
        self._order, self._start_us, self._next_rank = order, start_us, 0
        self._rank = order.index(address) if address in order else len(order)
        self._has_data, self._send_frame = has_data, send_frame
        self._agenda.plan_action(start_us + self._rank * self._step_us, self._begin_sensing)

    def leave_sequence(self) -> None:
        self._send_frame = self._resume_us = None

    def note_frame(self, sender: int, arrival_us: int) -> None:
        if self._send_frame is None or sender not in self._order:
            return
        self._next_rank = self._order.index(sender) + 1
        if self._next_rank > self._rank:
            self.leave_sequence()
            return
        time_us = arrival_us + RESTART_GAP_US + (self._rank - self._next_rank) * self._step_us
        if self.is_sensing:
            self._resume_us = time_us
        else:
            self._agenda.plan_action(time_us, self._begin_sensing)

    def handle_carrier_sense(self, now_us: int, is_busy: bool) -> None:
        self.is_sensing = False
        if self._send_frame is None:
            return
        if self._resume_us is not None:
            time_us, self._resume_us = self._resume_us, None
            self._agenda.plan_action(max(time_us, now_us), self._begin_sensing)
            return
        self._idle_count = 0 if is_busy else self._idle_count + 1
        if is_busy:
            if self._rank < len(self._order):
                return  # It continues if it decodes the frame.
            # If the root does not, it must outwait any member that may follow.
            wait_us = (self._rank - self._next_rank) * self._step_us
            self._needed_count = ROOT_SENSE_COUNT + wait_us // self._context.radio.carrier_sense_us
        is_overdue = now_us - self._start_us > self._context.scale_delay_us(MAX_DURATION_S)
        if self._idle_count < self._needed_count and not is_overdue:
            self._context.effects.sense_carrier = self.is_sensing = True
        elif self._has_data(now_us):
            send_frame, self._send_frame = self._send_frame, None
            send_frame(now_us)

    def _begin_sensing(self, now_us: int) -> None:
        is_root = self._rank == len(self._order)
        if self._send_frame is None or not self._has_data(now_us):
            return
        hidden_count = sum(
            not self._is_audible(each) for each in self._order[self._next_rank : self._rank]
        )
        if is_root or self._context.rng.random() < SILENCE_PROBABILITY**hidden_count:
            self._idle_count, self._needed_count = 0, ROOT_SENSE_COUNT if is_root else SENSE_COUNT
            self._context.effects.sense_carrier = self.is_sensing = True

    def _is_audible(self, member: int) -> bool:
        neighbour = self._state.neighbours.table.get(member)
        return neighbour is not None and neighbour.margin_db >= MIN_AUDIBLE_MARGIN_DB

"""The forward sequence: each core repeater gets a short chance to send, and the root listens.

One that has no message costs a single step. Each frame restarts the count from its sender's rank,
and tells the later repeaters that they need not forward the same message. The ranks follow the
map, so the repeaters whose steps fall within a frame are mostly near enough to sense it.
"""

from collections.abc import Callable

from cellmesh.protocol.access.agenda import Action, Agenda
from cellmesh.protocol.context import NodeContext

SENSE_COUNT = 2
CLOCK_ERROR_US = 5_000
RESTART_GAP_US = 15_000  # After a frame, for a disk sync and the turnaround.
RESEND_PROBABILITY = 0.65  # After a restart, for a repeater whose frame may have collided.

FINAL_SENSE_COUNT = 4  # Before the root transmits.
SAMPLE_INTERVAL_SYMBOLS = 18  # Any frame spans a sample, and a message two or more.
MAX_RESTART_COUNT = 2
MAX_DURATION_S = 8


def get_step_us(context: NodeContext) -> int:
    return context.radio.carrier_sense_us + context.radio.turnaround_us + CLOCK_ERROR_US


class SequenceMember:
    def __init__(
        self,
        context: NodeContext,
        agenda: Agenda,
        has_data: Callable[[int], bool],
        send_frame: Action,
    ) -> None:
        self._context = context
        self._agenda = agenda
        self._has_data = has_data
        self._send_frame = send_frame
        self._order: tuple[int, ...] = ()  # Empty outside the sequence.
        self._idle_count = 0
        self._resume_us: int | None = None
        self._is_waiting = self._has_sent = False
        self.is_sensing = False

    def join_sequence(self, order: tuple[int, ...], start_us: int) -> None:
        self._order, self._is_waiting, self._has_sent = order, True, False
        self._plan_step(start_us, 0)

    def leave_sequence(self) -> None:
        self._order, self._is_waiting, self._resume_us = (), False, None

    def restart_sequence(self, arrival_us: int) -> None:
        """Take the root's notice that it has missed a frame."""
        if self._order and (not self._has_sent or self._context.rng.random() < RESEND_PROBABILITY):
            self.join_sequence(self._order, arrival_us + RESTART_GAP_US)
        self._has_sent = False

    def note_frame(self, sender: int, arrival_us: int) -> None:
        if self._is_waiting and sender in self._order:
            next_rank = self._order.index(sender) + 1
            self._is_waiting = next_rank <= self._order.index(self._context.address)
            if self._is_waiting:
                self._plan_step(arrival_us + RESTART_GAP_US, next_rank)

    def _plan_step(self, start_us: int, first_rank: int) -> None:
        step_count = self._order.index(self._context.address) - first_rank
        time_us = start_us + step_count * get_step_us(self._context)
        if self.is_sensing:
            self._resume_us = time_us
        else:
            self._agenda.plan_action(time_us, self._begin_sensing)

    def _begin_sensing(self, now_us: int) -> None:
        if self._is_waiting and self._has_data(now_us):
            self._idle_count = 0
            self._context.effects.sense_carrier = self.is_sensing = True

    def handle_carrier_sense(self, now_us: int, is_busy: bool) -> None:
        """If the carrier is busy, the count continues once that frame is decoded."""
        self.is_sensing = False
        if self._resume_us is not None:
            time_us, self._resume_us = self._resume_us, None
            self._agenda.plan_action(max(time_us, now_us), self._begin_sensing)
        elif self._is_waiting and not is_busy:
            self._idle_count += 1
            if self._idle_count < SENSE_COUNT:
                self._context.effects.sense_carrier = self.is_sensing = True
            elif self._has_data(now_us):
                self._is_waiting, self._has_sent = False, True
                self._send_frame(now_us)


class SequenceMonitor:
    """The root's side. It restarts the sequence if it senses a frame that it does not decode."""

    def __init__(
        self,
        context: NodeContext,
        agenda: Agenda,
        send_restart: Callable[[int], int],
        send_broadcast: Action,
    ) -> None:
        """`send_restart` returns the time at which its frame ends."""
        self._context = context
        self._agenda = agenda
        self._send_restart = send_restart
        self._send_broadcast = send_broadcast
        self._interval_us = SAMPLE_INTERVAL_SYMBOLS * context.radio.symbol_us
        self._order: tuple[int, ...] | None = None
        self._end_us = self._timeout_us = 0
        self._busy_us: list[int] = []  # The samples that no decoded frame explains.
        self._idle_count = self._restart_count = 0
        self.is_sensing = False

    def join_sequence(self, order: tuple[int, ...], start_us: int) -> None:
        self._order, self._restart_count = order, 0
        self._timeout_us = start_us + self._context.scale_delay_us(MAX_DURATION_S)
        self._start_count(start_us)

    def leave_sequence(self) -> None:
        self._order = None

    def note_frame(self, sender: int, start_us: int, arrival_us: int) -> None:
        self._busy_us = [each for each in self._busy_us if not start_us <= each <= arrival_us]
        if self._order and sender in self._order and self._timeout_us - arrival_us < self._span_us:
            step_count = len(self._order) - self._order.index(sender) - 1
            end_us = arrival_us + RESTART_GAP_US + step_count * get_step_us(self._context)
            self._end_us = max(self._end_us, end_us)

    @property
    def _span_us(self) -> int:
        return self._context.scale_delay_us(MAX_DURATION_S)

    def _start_count(self, start_us: int) -> None:
        self._end_us = start_us + len(self._order or ()) * get_step_us(self._context)
        self._busy_us, self._idle_count = [], 0
        self._plan_sample(start_us)

    def _plan_sample(self, now_us: int) -> None:
        time_us = min(now_us + self._interval_us, max(now_us, self._end_us))
        self._agenda.plan_action(time_us, self._begin_sensing)

    def _begin_sensing(self, now_us: int) -> None:
        if self._order is not None:
            self._context.effects.sense_carrier = self.is_sensing = True

    def handle_carrier_sense(self, now_us: int, is_busy: bool) -> None:
        self.is_sensing = False
        if self._order is None:
            return
        is_due = now_us > self._end_us or bool(
            self._busy_us and self._restart_count < MAX_RESTART_COUNT
        )
        self._idle_count = self._idle_count + 1 if is_due and not is_busy else 0
        if now_us < self._timeout_us and self._idle_count < FINAL_SENSE_COUNT:
            if is_busy:
                self._busy_us.append(now_us - self._context.radio.symbol_us)
                self._agenda.plan_action(now_us + self._interval_us // 3, self._begin_sensing)
            elif is_due:
                self._begin_sensing(now_us)
            else:
                self._plan_sample(now_us)
        elif (
            self._busy_us
            and self._order
            and self._restart_count < MAX_RESTART_COUNT
            and now_us < self._timeout_us
        ):
            self._restart_count += 1
            self._start_count(self._send_restart(now_us) + RESTART_GAP_US)
        else:
            self._order = None
            self._send_broadcast(now_us)

"""The forward sequence: each core repeater gets a short chance to send, and the root listens.

One that has no message costs a single step. Each frame restarts the count from its sender's rank,
and tells the later repeaters that they need not forward the same message. Distant repeaters cannot
sense each other, so a large core is cut into regions, and the root starts each one with a frame.
"""

from collections.abc import Callable

from alternatives.rooted.access.agenda import Action, Agenda
from alternatives.rooted.context import NodeContext
from alternatives.rooted.wire.frames import MAX_REGION_COUNT

Order = tuple[int, ...]

MAX_REGION_SIZE = 24
SENSE_COUNT = 2
CLOCK_ERROR_US = 5_000
RESTART_GAP_US = 15_000  # After a frame, for a disk sync and the turnaround.
RESEND_PROBABILITY = 0.65  # After a restart, for a repeater whose frame may have collided.

FINAL_SENSE_COUNT = 4  # Before the root transmits.
SAMPLE_INTERVAL_SYMBOLS = 18  # Any frame spans a sample, and a message two or more.
MAX_RESTART_COUNT = 3
MAX_DURATION_S = 10  # Of one region. With 5 s, the retries of a burst filled the message slots.


def get_step_us(context: NodeContext) -> int:
    return context.radio.carrier_sense_us + context.radio.turnaround_us + CLOCK_ERROR_US


def split_core(core: Order) -> list[Order]:
    count = min(max(1, -(-len(core) // MAX_REGION_SIZE)), MAX_REGION_COUNT)
    return [
        core[len(core) * index // count : len(core) * (index + 1) // count]
        for index in range(count)
    ]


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
        self._region = self._idle_count = 0
        self._resume_us: int | None = None
        self._is_waiting = self._has_sent = False
        self.is_sensing = False

    def join_sequence(self, core: Order, start_us: int) -> None:
        self._region, self._order = next(
            each for each in enumerate(split_core(core)) if self._context.address in each[1]
        )
        self._has_sent = False
        self.start_region(0, start_us - RESTART_GAP_US)

    def leave_sequence(self) -> None:
        self._order, self._is_waiting, self._resume_us = (), False, None

    def start_region(self, region: int, arrival_us: int) -> None:
        """Take the root's frame. It starts a region again if it has missed a forward there."""
        self._is_waiting = (
            bool(self._order)
            and region == self._region
            and (not self._has_sent or self._context.rng.random() < RESEND_PROBABILITY)
        )
        self._has_sent = False
        if self._is_waiting:
            self._plan_step(arrival_us + RESTART_GAP_US, 0)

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
    """The root's side. It restarts a region if it senses a frame that it does not decode."""

    def __init__(
        self,
        context: NodeContext,
        agenda: Agenda,
        send_start: Callable[[int, int], int],
        send_broadcast: Action,
    ) -> None:
        """`send_start` takes a region and the time, and returns the end of its frame."""
        self._context = context
        self._agenda = agenda
        self._send_start = send_start
        self._send_broadcast = send_broadcast
        self._interval_us = SAMPLE_INTERVAL_SYMBOLS * context.radio.symbol_us
        self._regions: list[Order] = []  # Empty outside the sequence.
        self._start_us = self._end_us = 0
        self._busy_us: list[int] = []  # The samples that no decoded frame explains.
        self._region = self._idle_count = self._restart_count = 0
        self.is_sensing = False

    def join_sequence(self, core: Order, start_us: int) -> None:
        self._regions, self._region, self._restart_count = split_core(core), 0, 0
        self._start_count(start_us)

    def leave_sequence(self) -> None:
        self._regions = []

    def note_frame(self, sender: int, start_us: int, arrival_us: int) -> None:
        self._busy_us = [each for each in self._busy_us if not start_us <= each <= arrival_us]
        order = self._regions[self._region] if self._regions else ()
        if sender in order and arrival_us > self._start_us:
            step_count = len(order) - order.index(sender) - 1
            end_us = arrival_us + RESTART_GAP_US + step_count * get_step_us(self._context)
            self._end_us = max(self._end_us, end_us)

    def _start_count(self, start_us: int) -> None:
        self._start_us, self._busy_us, self._idle_count = start_us, [], 0
        self._end_us = start_us + len(self._regions[self._region]) * get_step_us(self._context)
        self._plan_sample(start_us)

    def _plan_sample(self, now_us: int) -> None:
        time_us = min(now_us + self._interval_us, max(now_us, self._end_us))
        self._agenda.plan_action(time_us, self._begin_sensing)

    def _begin_sensing(self, now_us: int) -> None:
        if self._regions:
            self._context.effects.sense_carrier = self.is_sensing = True

    def handle_carrier_sense(self, now_us: int, is_busy: bool) -> None:
        self.is_sensing = False
        if not self._regions:
            return
        is_overdue = now_us - self._start_us > self._context.scale_delay_us(MAX_DURATION_S)
        needs_restart = (
            bool(self._busy_us and self._regions[self._region])
            and self._restart_count < MAX_RESTART_COUNT
            and not is_overdue
        )
        is_due = needs_restart or now_us > self._end_us
        self._idle_count = self._idle_count + 1 if is_due and not is_busy else 0
        if is_overdue or self._idle_count == FINAL_SENSE_COUNT:
            self._end_region(needs_restart, now_us)
        elif is_busy:
            self._busy_us.append(now_us - self._context.radio.symbol_us)
            self._agenda.plan_action(now_us + self._interval_us // 3, self._begin_sensing)
        elif is_due:
            self._begin_sensing(now_us)
        else:
            self._plan_sample(now_us)

    def _end_region(self, needs_restart: bool, now_us: int) -> None:
        self._restart_count += needs_restart
        self._region += not needs_restart
        if self._region < len(self._regions):
            self._start_count(self._send_start(self._region, now_us) + RESTART_GAP_US)
        else:
            self._regions = []
            self._send_broadcast(now_us)

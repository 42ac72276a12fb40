"""Rounds: shared slots for radios, then gathering and relay passes by the repeaters.

    | requests | reports | messages | (replies) | polls | forwards | block | relay passes |
    ^ anchor

Many radios send in one slot, and each repeater captures the nearest. Neighbours answer requests
every few rounds, or at reduced power during the polls.
"""

from functools import partial

from cellmesh.protocol.access.agenda import Agenda
from cellmesh.protocol.access.conductor import Conductor
from cellmesh.protocol.access.flooding import BlockFlooding
from cellmesh.protocol.access.passes import PASS_GAP_US, SecondPass, choose_second_pass
from cellmesh.protocol.access.repair_slots import RepairSlots
from cellmesh.protocol.access.slots import SlotSender
from cellmesh.protocol.access.transmitter import Transmitter
from cellmesh.protocol.context import NEVER_US, SECOND_US
from cellmesh.protocol.replication.custody import is_urgent
from cellmesh.protocol.replication.neighbours import Neighbour
from cellmesh.protocol.replication.pace import GUARD_US
from cellmesh.protocol.replication.replicator import Replicator
from cellmesh.protocol.wire.frames import (
    Block,
    BlockFrame,
    BlockRole,
    Schedule,
)

LATE_TOLERANCE_US = 25_000  # A later timer, after a pause for example, skips its transmission.
PASS_ROLES = (BlockRole.ORIGINAL, BlockRole.FIRST_PASS, BlockRole.SECOND_PASS)
MIN_SENSES_AFTER_BUSY = 3
FORWARD_WAIT_SENSE_COUNT = 9
TAKEOVER_SENSE_COUNT = 18
FORWARD_SLOT_COUNT = 5
UNLISTED_MARGIN_DB = 6
BACKUP_FORWARD_PROBABILITY = 0.3
COVERAGE_GAP_US = 400 * SECOND_US
# A forwarder that the sequencer might not sense would collide with the block.
MIN_FORWARD_MARGIN_DB = 8


class RoundAccess:
    def __init__(
        self,
        replicator: Replicator,
        transmitter: Transmitter,
        flooding: BlockFlooding,
        conductor: Conductor,
    ) -> None:
        self._replicator = replicator
        self._state = replicator.state
        self._context = replicator.state.context
        self._pace = replicator.state.pace
        self._transmitter = transmitter
        self._flooding = flooding
        self._conductor = conductor
        self._agenda = Agenda()
        self.slots = SlotSender(replicator, transmitter, self._agenda)
        self.repair_slots = RepairSlots(replicator, transmitter, flooding, self._agenda)
        self._round_start_us = -NEVER_US  # Of the last round whose agenda was made.
        self._gather_end_us = 0
        self._remaining_sense_count = 0  # Consecutive idle senses before a forward or a block.
        self._sense_deadline_us = 0
        self._is_taking_over = False
        self._is_backup = False
        self._can_forward = False  # The node knows when this round's polls end.

    @property
    def is_sensing(self) -> bool:
        return self._remaining_sense_count > 0

    def get_deadline_us(self, now_us: int) -> int:
        if self.is_sensing:
            return NEVER_US
        next_start_us = self._get_next_round_start_us(now_us)
        return min(self._agenda.next_time_us, next_start_us)

    def handle_timer(self, now_us: int) -> None:
        if self.is_sensing:
            return
        if (start_us := self._get_next_round_start_us(now_us)) <= now_us:
            self._open_round(start_us)
        effects = self._context.effects
        while self._agenda.next_time_us <= now_us and not effects.sense_carrier:
            time_us, action = self._agenda.pop_action()
            is_idle = self._transmitter.idle_us <= now_us + GUARD_US
            if is_idle and now_us - time_us <= LATE_TOLERANCE_US:
                action(now_us)

    def handle_carrier_sense(self, now_us: int, is_busy: bool) -> None:
        self._remaining_sense_count -= 1
        is_active = self._replicator.sequencer.is_active
        anchor_us = self._round_start_us + self._pace.block_interval_us
        if not self._pace.is_polled:
            self._remaining_sense_count = 0
        elif is_active or self._is_taking_over:
            if is_busy:
                # A successor takes any frame for the sequencer's, which it may have failed to hear.
                self._remaining_sense_count = is_active * FORWARD_WAIT_SENSE_COUNT
            if (is_active or not is_busy) and (
                not self._remaining_sense_count
                or now_us >= self._gather_end_us + FORWARD_SLOT_COUNT * self._pace.slot_us
            ):
                self._remaining_sense_count = 0
                self._send_block(anchor_us, now_us)
        elif now_us >= self._sense_deadline_us or not self._has_unforwarded_message():
            self._remaining_sense_count = 0
        elif is_busy:
            self._remaining_sense_count = self._context.rng.randrange(
                MIN_SENSES_AFTER_BUSY, FORWARD_WAIT_SENSE_COUNT - 1
            )
        elif not self._remaining_sense_count:
            size_bytes = self._context.radio.get_max_size_bytes(self._sense_deadline_us - now_us)
            offer = self._replicator.uplink.build_offer(
                now_us, size_bytes, has_own_row=False, has_background=False
            )
            self._transmitter.transmit(offer, now_us)
        self._context.effects.sense_carrier = self.is_sensing

    def note_block_frame(
        self, frame: BlockFrame, sender: Neighbour, is_new: bool, size_bytes: int, now_us: int
    ) -> None:
        schedule, log = frame.schedule, self._state.follower.log
        if schedule is None or log is None or frame.block.header.id != log.newest_header.id:
            return
        if frame.role in PASS_ROLES and schedule.is_polled:
            self._sense_deadline_us = 0
            if is_new:
                self._plan_relay(frame, schedule, size_bytes, now_us)

    def _get_next_round_start_us(self, now_us: int) -> int:
        """Return the start of the first round that has no agenda yet."""
        round_us = self._pace.round_us
        if round_us is None:
            return NEVER_US
        start_us = max(self._pace.get_round_start_us(now_us), self._pace.anchor_us)
        return start_us + round_us if start_us - self._round_start_us < round_us // 2 else start_us

    def _open_round(self, start_us: int) -> None:
        schedule, slot_us = self._pace.schedule, self._pace.slot_us
        assert schedule is not None
        self._round_start_us = start_us
        self._agenda.clear_actions()
        poll_slot = self.repair_slots.plan_round(schedule, start_us)
        self.slots.plan_round(schedule, start_us)
        if not schedule.is_polled:
            return
        time_us = start_us + poll_slot * slot_us
        is_current = abs(start_us - self._pace.anchor_us) < slot_us
        if is_current and schedule.polls:
            for poll in schedule.polls:
                if poll.address == self._context.address:
                    self.slots.plan_poll(time_us, poll.size_bytes)
                time_us += self._context.radio.airtime_us[poll.size_bytes] + GUARD_US
        else:
            time_us = start_us + max(schedule.gather_end_slot, poll_slot) * slot_us
            is_current = is_current and schedule.gather_end_slot == poll_slot
        self._gather_end_us = time_us
        self._can_forward = is_current
        if self._context.is_repeater or self._state.is_sequencer:
            self._agenda.add_action(time_us, self._end_gathering)

    def _has_unforwarded_message(self) -> bool:
        """A message that missed one block is forwarded by a few more of its holders."""
        return any(
            is_urgent(item, task)
            and (
                task.is_named
                or task.is_own
                or (self._is_backup and task.since_us < self._round_start_us)
            )
            and task.due_us <= self._gather_end_us
            for item, task in self._state.custody.items.items()
        )

    def _end_gathering(self, now_us: int) -> None:
        """Repeaters forward the messages that no poll took; the sequencer waits for silence."""
        sequencer = self._replicator.sequencer
        self._is_backup = self._context.rng.random() < BACKUP_FORWARD_PROBABILITY
        self._is_taking_over = sequencer.get_takeover_us() <= now_us
        if sequencer.is_active:
            self._remaining_sense_count = FORWARD_WAIT_SENSE_COUNT
        elif self._is_taking_over:
            self._remaining_sense_count = TAKEOVER_SENSE_COUNT + self._context.rng.randrange(8)
        elif (
            self._can_forward
            and self._has_unforwarded_message()
            and self._state.get_sequencer_margin_db() >= MIN_FORWARD_MARGIN_DB
        ):
            self._remaining_sense_count = self._context.rng.randrange(
                1, FORWARD_WAIT_SENSE_COUNT - 1
            )
            self._sense_deadline_us = now_us + FORWARD_SLOT_COUNT * self._pace.slot_us
        self._context.effects.sense_carrier = self.is_sensing

    def _send_block(self, anchor_us: int, now_us: int) -> None:
        if self._conductor.choose_mode(now_us):
            self._transmitter.transmit(
                self._conductor.build_polled_block(anchor_us, now_us), now_us
            )
        else:
            self._pace.set_schedule(None)

    def _plan_relay(
        self, frame: BlockFrame, schedule: Schedule, size_bytes: int, now_us: int
    ) -> None:
        """The first pass is as long as the original, and the second follows it."""
        pass_us = self._context.radio.airtime_us[size_bytes] + PASS_GAP_US
        time_us = now_us + PASS_GAP_US - self._context.radio.turnaround_us
        for index, relays in enumerate(schedule.relays[frame.role :], start=frame.role):
            if self._context.address in relays and self._state.duty.get_balance_us(now_us) > 0:
                self._agenda.add_action(time_us, partial(self._send_pass, frame.block, index))
                return
            time_us += pass_us
        # The sequencer cannot list a repeater that it does not hear, so that one joins by itself.
        is_needed = now_us - self._state.coverage_gap_us < COVERAGE_GAP_US
        is_needed &= self._state.get_sequencer_margin_db() < UNLISTED_MARGIN_DB
        if (
            self._context.is_repeater
            and is_needed
            and len(schedule.relays) == 2
            and frame.role < BlockRole.SECOND_PASS
            and self._state.duty.has_reserve(now_us)
        ):
            self._agenda.add_action(time_us - pass_us, partial(self._send_copy, frame.block))

    def _send_copy(self, block: Block, now_us: int) -> None:
        if (
            choose_second_pass(block.header.id.number, self._context.options)
            is not SecondPass.MESSAGES
        ):
            self._transmitter.transmit(
                self._replicator.server.build_pass(block, BlockRole.SECOND_PASS, now_us), now_us
            )

    def _send_pass(self, block: Block, index: int, now_us: int) -> None:
        server = self._replicator.server
        second_pass = choose_second_pass(block.header.id.number, self._context.options)
        if index == 0 or second_pass is SecondPass.COPY:
            transmission = server.build_pass(block, PASS_ROLES[1 + index], now_us)
        elif second_pass is SecondPass.PARITY:
            transmission = server.build_parity_pass(block, now_us)
        else:
            transmission = server.build_message_pass(block, now_us)
        self._transmitter.transmit(transmission, now_us)

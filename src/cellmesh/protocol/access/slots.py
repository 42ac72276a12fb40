"""What a node sends toward the sequencer in a round: reports, wide frames, messages, poll answers.

Every frame starts with a slot, because a receiver that has locked on one frame misses all that
start later, however strong they are.
"""

from functools import partial

from cellmesh.protocol.access.agenda import Action, Agenda
from cellmesh.protocol.access.transmitter import Transmitter
from cellmesh.protocol.context import NEVER_US, SECOND_US
from cellmesh.protocol.replication.custody import Task, is_urgent
from cellmesh.protocol.replication.pace import GUARD_US
from cellmesh.protocol.replication.replicator import Replicator
from cellmesh.protocol.wire.frames import MAX_FRAME_SIZE_BYTES, MESSAGE_SLOT_COUNT, Entry, Schedule

MAX_MESSAGE_FRAME_SIZE_BYTES = 110  # Unless one message alone is larger.
MAX_POLLED_BODY_SIZE_BYTES = 90
OVERSIZED_SLOT_COUNT = 4
WIDE_FRAME_SIZE_BYTES = 55  # Two slots.
MIN_COLLECTOR_MARGIN_DB = 3
FAR_COLLECTOR_ROUND_COUNT = 5
MIN_WIDE_PROBABILITY = 0.25
POLL_WAIT_US = 150 * SECOND_US
EARLY_OWN_ROW_ROUND_COUNT = 10
WHOLE_ROW_ATTEMPT_INTERVAL = 5  # Every fifth attempt is an offer, which needs no shared base.
WIDE_BACKOFF = 0.6


class SlotSender:
    def __init__(self, replicator: Replicator, transmitter: Transmitter, agenda: Agenda) -> None:
        self._uplink = replicator.uplink
        self._state = replicator.state
        self._context = replicator.state.context
        self._pace = replicator.state.pace
        self._transmitter = transmitter
        self._agenda = agenda
        self._is_oversized = False

    def plan_round(self, schedule: Schedule, start_us: int) -> None:
        if not self._state.is_sequencer:
            self._plan_row(schedule, start_us)
            self.plan_messages(start_us)

    def plan_poll(self, time_us: int, size_bytes: int) -> None:
        self._agenda.add_action(time_us, partial(self._answer_poll, size_bytes))

    def plan_messages(self, now_us: int) -> None:
        """A long frame starts early, so that it overlaps reports and not polls."""
        schedule, slot_us = self._pace.schedule, self._pace.slot_us
        if schedule is None or self._state.is_sequencer:
            return
        start_us = self._pace.get_round_start_us(now_us + GUARD_US)
        end_slot = schedule.message_slot + MESSAGE_SLOT_COUNT
        size_bytes = self._measure_messages(start_us + end_slot * slot_us)
        if self._state.owner.row.is_ended and self._state.is_row_unlogged(self._state.owner.row):
            size_bytes = max(size_bytes, WIDE_FRAME_SIZE_BYTES)
        if size_bytes:
            airtime_us = self._context.radio.airtime_us[size_bytes]
            slot_count = -(-(airtime_us + GUARD_US) // slot_us)
            if slot_count <= 2 * MESSAGE_SLOT_COUNT:
                slot_count += slot_count % 2  # Start with the wide slot.
            time_us = start_us + max(0, end_slot - max(slot_count, MESSAGE_SLOT_COUNT)) * slot_us
            if time_us >= now_us - GUARD_US:
                size_bytes = max(size_bytes, WIDE_FRAME_SIZE_BYTES)
                self._agenda.add_action(time_us, partial(self._send_messages, size_bytes))

    @property
    def _is_collector(self) -> bool:
        """A repeater that the sequencer hears hands in others' rows and items when it is polled."""
        return (
            self._context.is_repeater
            and self._state.get_sequencer_margin_db() >= MIN_COLLECTOR_MARGIN_DB
        )

    def _plan_row(self, schedule: Schedule, start_us: int) -> None:
        publisher, slot_us, rng = self._state.publisher, self._pace.slot_us, self._context.rng
        end_us = start_us + schedule.message_slot * slot_us
        own_due_us = publisher.get_due_us()
        if self._is_collector and not publisher.is_urgent:
            own_due_us += POLL_WAIT_US
        background_due_us, attempt_count = self._get_background_need()
        if min(own_due_us, background_due_us) > end_us:
            return
        first_wide_slot = schedule.message_slot - 2 * schedule.wide_slot_count
        wide_slots = range(first_wide_slot, schedule.message_slot, 2)
        if own_due_us <= end_us:
            attempt_count = publisher.attempt_count
        can_report = own_due_us <= end_us and self._can_report()
        needs_offer = background_due_us <= end_us or not can_report
        needs_offer |= (publisher.attempt_count + 1) % WHOLE_ROW_ATTEMPT_INTERVAL == 0
        # Wide slots are few, and the sequencer cannot see them collapse.
        probability = WIDE_BACKOFF ** max(attempt_count - 1, 0)
        action: Action
        if needs_offer and wide_slots and rng.random() < max(MIN_WIDE_PROBABILITY, probability):
            slot = rng.choice(wide_slots)
            if self._is_oversized:
                slot = max(1, min(slot, schedule.message_slot - OVERSIZED_SLOT_COUNT))
            action = partial(self._send_wide_frame, end_us)
        elif can_report:
            # Adjacent addresses are often side by side, so first attempts keep them apart.
            slots = [*range(1, first_wide_slot), *wide_slots[first_wide_slot > 1 :]]
            log = self._state.follower.log
            index = self._context.address + (0 if log is None else log.newest_number)
            slot = rng.choice(slots) if publisher.attempt_count else slots[index % len(slots)]
            action = self._send_report
        else:
            return
        self._agenda.add_action(start_us + slot * slot_us, action)

    def _can_report(self) -> bool:
        """Return whether the own row fits a report, and a collector is likely to hear it."""
        neighbours, publisher = self._state.neighbours, self._state.publisher
        _, parent = neighbours.get_route(self._pace.anchor_us)
        return (
            (neighbours.repeater_count > 0 or (parent is not None and parent.rank == 0))
            and publisher.base_row is not None
            and not publisher.is_urgent
        )

    def _get_background_need(self) -> tuple[int, int]:
        """Return when a wide frame is due for the custody, and how often that task has failed."""
        custody = self._state.custody
        if not (custody.items or custody.rows) or self._is_collector:
            return NEVER_US, 0
        tasks = [task for item, task in custody.items.items() if not is_urgent(item, task)]
        tasks += custody.rows.values()
        # Other repeaters heard most of the same reports, and their polls come first.
        wait_us = (
            self._context.is_repeater * FAR_COLLECTOR_ROUND_COUNT * self._pace.block_interval_us
        )
        return min(
            ((max(task.due_us, task.since_us + wait_us), task.attempt_count) for task in tasks),
            default=(NEVER_US, 0),
        )

    def _takes_message_slot(self, entry: Entry, task: Task) -> bool:
        """A repeater drowns the radios in the slot, so it sends only what no poll could hold."""
        is_oversized = task.is_named and len(entry.body or b"") > MAX_POLLED_BODY_SIZE_BYTES
        return (
            task.is_own
            or is_oversized
            or (
                not self._is_collector
                and (
                    task.is_named
                    or not self._context.is_repeater
                    or task.since_us < self._pace.anchor_us - self._pace.block_interval_us
                )
            )
        )

    def _measure_messages(self, due_by_us: int) -> int:
        """Return the size of a frame with the messages that are due, or 0."""
        size_bytes = 0
        for item, task in self._state.custody.items.items():
            if (
                isinstance(item, Entry)
                and is_urgent(item, task)
                and task.due_us <= due_by_us
                and self._takes_message_slot(item, task)
            ):
                is_implied = item.id.session_id == self._state.owner.row.session_id
                entry_size_bytes = len(item.body or b"") + (5 if is_implied else 10)
                if size_bytes and size_bytes + entry_size_bytes > MAX_MESSAGE_FRAME_SIZE_BYTES:
                    break
                size_bytes += entry_size_bytes
        overhead_bytes = self._state.envelope.get_overhead_bytes(
            self._state.publisher.base_row is not None
        )
        return size_bytes and min(size_bytes + overhead_bytes + 6, MAX_FRAME_SIZE_BYTES)

    def _send_report(self, now_us: int) -> None:
        if self._state.publisher.get_due_us() <= now_us:
            self._transmitter.transmit(self._uplink.build_report(now_us), now_us)

    def _send_wide_frame(self, end_us: int, now_us: int) -> None:
        """A record that needs more than two slots starts earlier in a later round."""
        has_own_row = self._state.publisher.get_due_us() <= now_us + SECOND_US
        size_bytes = WIDE_FRAME_SIZE_BYTES
        if self._is_oversized:
            size_bytes = max(size_bytes, self._context.radio.get_max_size_bytes(end_us - now_us))
        sizes_bytes = [size_bytes, MAX_FRAME_SIZE_BYTES] if self._is_oversized else [size_bytes]
        self._is_oversized = not any(
            self._transmitter.transmit(
                self._uplink.build_offer(
                    now_us,
                    size_bytes,
                    has_own_row=has_own_row,
                    has_entries=False,
                    has_background=not self._is_collector,
                ),
                now_us,
            )
            for size_bytes in sizes_bytes
        ) and (has_own_row or self._get_background_need()[0] <= now_us)

    def _send_messages(self, size_bytes: int, now_us: int) -> None:
        for limit_bytes in (size_bytes, min(size_bytes + 11, MAX_FRAME_SIZE_BYTES)):
            offer = self._uplink.build_offer(
                now_us,
                limit_bytes,
                has_own_row=self._state.owner.row.is_ended,
                has_background=False,
            )
            if self._transmitter.transmit(offer, now_us):
                return

    def _answer_poll(self, size_bytes: int, now_us: int) -> None:
        # The slot is reserved anyway, so the own row goes early rather than in a shared slot.
        lead_us = EARLY_OWN_ROW_ROUND_COUNT * self._pace.block_interval_us
        has_own_row = self._state.publisher.get_due_us() <= now_us + lead_us
        offer = self._uplink.build_offer(
            now_us, size_bytes, has_own_row=has_own_row, is_poll_answer=True
        )
        self._transmitter.transmit(offer, now_us)

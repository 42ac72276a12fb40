"""A repeater's frames in rounds: what it has collected, and passes of the broadcast."""

from itertools import chain, pairwise

from alternatives.rooted.access.agenda import Agenda
from alternatives.rooted.access.broadcasting import select_lasting_content
from alternatives.rooted.access.layout import GUARD_US, Layout
from alternatives.rooted.access.succession import compute_reach
from alternatives.rooted.access.transmitter import Transmitter
from alternatives.rooted.context import NEVER_US, SECOND_US
from alternatives.rooted.replication.backlog import Priority, Task
from alternatives.rooted.replication.packing import Packer
from alternatives.rooted.replication.replicator import Replicator
from alternatives.rooted.wire.envelope import OVERHEAD_SIZE_BYTES, Frame
from alternatives.rooted.wire.frames import (
    MAX_FRAME_SIZE_BYTES,
    Entry,
    Header,
    Notice,
    Role,
    Schedule,
)
from alternatives.rooted.wire.header_codec import MAX_BACKLOG_COUNT
from cellmesh.protocol.wire.bits import count_bytes

FORWARD_SIZE_BYTES = 110

POLL_ITEM_BYTES = 26  # Of other items than new messages, before the rows that the poll is for.
ROW_RETRY_ROUNDS = 3
EVIDENCE_TIMEOUT_US = 240 * SECOND_US
OVERDUE_FORWARD_PROBABILITY = 0.5  # Hidden repeaters may hold the same evidence.
STAND_IN_PROBABILITY = 0.25  # After a restart, for a holder that had left a message to others.
ENTRY_COUNT = 3  # An entry counts as this many rows.
MIN_COMPARISON_BYTES = 150
OVERSIZE_COUNT = 14  # A first record that does not fit a poll counts as this many.
LARGE_POLL_BYTES = 90  # A row that does not fit an empty poll of this size needs a forward.
ENTRY_FRAME_OVERHEAD_BYTES = 30  # Of a poll with one entry, beside its body.
MAX_LACKING_COUNT = 30  # A repeater that lacks more rows and entries does not bid to be root.
REQUEST_ADDRESS_COUNT = 8
NEW_ROOT_NOTICE_S = 30
REQUEST_INTERVAL_S = 15


class Gathering:
    def __init__(self, replicator: Replicator, transmitter: Transmitter, agenda: Agenda) -> None:
        self._replicator = replicator
        self._state = replicator.state
        self._context = replicator.state.context
        self._transmitter = transmitter
        self._agenda = agenda
        self._period_us = 0
        self._poll_size_bytes = self._compared_us = 0
        self._is_repeat = self._is_audible = False
        self._evidence_us: dict[int, int] = {}  # When each owner reported without a row.
        self._sent_evidence_us: dict[int, int] = {}
        self._overdue_addresses: list[int] = []  # Their evidence is worth a forward in this round.

        self._pass: tuple[Frame, int, int] | None = None  # With its index and the next round.
        self.should_request = False

    def begin_round(self, layout: Layout, schedule: Schedule) -> None:
        context, self._period_us = self._context, layout.period_us
        self._collect_omitted_owners(layout.start_us)
        spans_us = pairwise((*layout.polls_us, layout.uplink_us))
        for poll, (start_us, end_us) in zip(schedule.polls, spans_us, strict=True):
            if poll.address == context.address:
                self._poll_size_bytes = context.radio.get_max_size_bytes(
                    end_us - start_us - GUARD_US
                )
                self._is_repeat, self._is_audible = poll.is_repeat, poll.margin_level > 0
                self._agenda.plan_action(start_us, self._send_poll)

    def note_frame(self, frame: Frame, schedule: Schedule, now_us: int) -> None:
        """Collect the reports without a row, and drop those that another repeater delivers."""
        content = frame.content
        if frame.header.role is Role.OFFER and content.is_empty:
            if schedule.find_slot(frame.sender) is not None:
                self._evidence_us[frame.sender] = now_us
        elif frame.header.role is Role.GATHER or frame.header.role is Role.BROADCAST:
            spans = content.liveness.spans if content.liveness and not frame.header.route else ()
            for address in chain((each.address for each in content.records), *spans):
                self._evidence_us.pop(address, None)

    def _collect_omitted_owners(self, now_us: int) -> None:
        """Beats and forwards get lost, so the root's ranges decide what is still to be sent."""
        liveness = self._replicator.liveness
        addresses, liveness.omitted_addresses = liveness.omitted_addresses, []
        self._evidence_us |= dict.fromkeys(addresses, now_us)
        is_forwarding = addresses and self._context.rng.random() < OVERDUE_FORWARD_PROBABILITY
        self._overdue_addresses = (
            [*filter(self._state.replica.is_alive, addresses)] if is_forwarding else []
        )

    @property
    def _has_due_liveness(self) -> bool:
        """Whether a shutdown notice or overdue evidence needs a forward, even without content."""
        return self._state.shutdowns.needs_forward or any(
            each in self._evidence_us for each in self._overdue_addresses
        )

    def _add_evidence(self, packer: Packer, now_us: int) -> None:
        liveness, since_us = self._replicator.liveness, now_us - EVIDENCE_TIMEOUT_US
        addresses = [each for each, heard_us in self._evidence_us.items() if heard_us > since_us]
        self._evidence_us = {each: self._evidence_us[each] for each in addresses}
        while addresses and not packer.add_fields(
            liveness=liveness.describe_evidence(addresses, now_us)
        ):
            del addresses[0]
        self._sent_evidence_us = {each: self._evidence_us.pop(each) for each in addresses}

    def plan_pass(self, frame: Frame, index: int, time_us: int, next_round_us: int) -> None:
        self._pass = (frame, index, next_round_us)
        self._agenda.plan_action(time_us, self._send_pass)

    def note_region_start(self, frame: Frame, now_us: int) -> None:
        """`frame` lists the messages that the root has; all others are due again."""
        held_ids = {item.id for item in frame.content.items if isinstance(item, Notice)}
        for item, task in self._state.backlog.items.items():
            if isinstance(item, Entry) and task.priority is Priority.URGENT:
                if item.id in held_ids:
                    task.due_us = now_us + self._period_us // 2
                elif task.send_count or self._context.rng.random() < STAND_IN_PROBABILITY:
                    task.due_us = min(task.due_us, now_us)

    def has_forward(self, now_us: int) -> bool:
        """Return whether this repeater holds something that cannot wait for a poll."""
        state, publisher = self._state, self._state.publisher
        return (
            state.backlog.get_due_us(Priority.URGENT) <= now_us
            or self._has_due_liveness
            or (publisher.is_urgent and publisher.get_due_us() <= now_us)
            or any(
                max(task.forward_us, task.due_us) <= now_us for task in state.backlog.list_tasks()
            )
        )

    def send_forward(self, now_us: int) -> None:
        packer = self._begin_frame(Role.GATHER, FORWARD_SIZE_BYTES, now_us, can_overflow=True)
        if self._state.publisher.is_urgent:
            packer.add_own_record()

        def is_uninvited(task: Task) -> bool:
            return task.forward_us != NEVER_US and task.due_us <= now_us

        packer.add_items(is_uninvited)
        packer.add_rows(is_uninvited)
        if self._has_due_liveness or not packer.is_empty:
            self._add_evidence(packer, now_us)
            self._send_frame(packer, now_us)

    def _send_poll(self, now_us: int) -> None:
        """The core takes over the content of a repeater that the root may not hear."""
        state, publisher = self._state, self._state.publisher
        role = Role.GATHER if state.is_core or self._is_audible else Role.OFFER
        self._review_sent_rows(now_us)
        packer = self._begin_frame(role, self._poll_size_bytes, now_us)

        def is_due(task: Task) -> bool:
            return task.due_us <= now_us

        lead_us = publisher.report_delay_us // 2
        if (
            publisher.get_due_us() <= now_us + lead_us
            or (self._is_repeat and publisher.attempt_count)
            or (publisher.is_settled and publisher.awaits_broadcast(state.router.root))
        ):
            packer.add_own_record()
        self._add_comparison(packer, now_us)
        self._add_evidence(packer, now_us)
        packer.max_size_bytes = min(self._poll_size_bytes, packer.size_bytes + POLL_ITEM_BYTES)
        packer.add_items(lambda task: is_due(task) and task.priority is Priority.NORMAL)
        self._add_request(packer, now_us)
        packer.max_size_bytes = self._poll_size_bytes
        packer.add_items(lambda task: is_due(task) and isinstance(task.item, Entry))
        packer.add_rows(is_due)
        address = packer.refused_address
        if address is not None and packer.is_empty and self._poll_size_bytes >= LARGE_POLL_BYTES:
            if state.is_core:  # Only a forward can hold the row, which meanwhile blocks all others.
                state.backlog.rows[address].priority = Priority.URGENT
            else:
                del state.backlog.rows[address]
        packer.add_items(is_due)
        self._send_frame(packer, now_us)
        self._divert_large_entries(now_us)

    def _divert_large_entries(self, now_us: int) -> None:
        """No poll may be long enough. Outside the core, another repeater must supply the entry."""
        items = self._state.backlog.items
        room_bytes = max(self._poll_size_bytes, LARGE_POLL_BYTES) - ENTRY_FRAME_OVERHEAD_BYTES
        for item, task in list(items.items()):
            if not isinstance(item, Entry) or len(item.body or b"") <= room_bytes:
                continue
            if self._state.is_core:
                task.forward_us = min(task.forward_us, now_us)
            elif self._poll_size_bytes >= LARGE_POLL_BYTES and not task.awaits_acknowledgement:
                del items[item]

    def _review_sent_rows(self, now_us: int) -> None:
        """The root has the rows of the last poll, unless it asks for a repeat."""
        if self._is_repeat:
            self._evidence_us = {**self._sent_evidence_us, **self._evidence_us}
        rows = self._state.backlog.rows
        for address, task in list(rows.items()):
            if task.send_count and task.priority is not Priority.URGENT:
                if self._is_repeat:
                    task.due_us, task.send_count = now_us, 0  # It may not fit into this poll.
                    task.remaining_count += 1  # The lost send does not count.
                elif task.forward_us == NEVER_US:
                    del rows[address]

    def _begin_frame(
        self, role: Role, size_bytes: int, now_us: int, can_overflow: bool = False
    ) -> Packer:
        """Return a frame that has the urgent items and rows."""
        state, router = self._state, self._state.router
        root_age_us = now_us - router.root_since_us
        lacking_count = len(state.inbox.missing_entries) + len(
            self._replicator.intake.unresolved_us
        )
        is_new_root = root_age_us < self._context.scale_delay_us(NEW_ROOT_NOTICE_S)
        header = Header(
            role,
            route=router.describe_route(now_us) if is_new_root else None,
            backlog_count=0,
            score=0 if lacking_count > MAX_LACKING_COUNT else compute_reach(state, now_us),
        )
        packer = Packer(state, state.backlog, header, size_bytes, now_us)
        packer.can_overflow = can_overflow

        def is_urgent(task: Task) -> bool:
            return task.priority is Priority.URGENT and task.due_us <= now_us

        packer.add_items(is_urgent)
        packer.add_rows(is_urgent)
        return packer

    def _send_frame(self, packer: Packer, now_us: int) -> None:
        state, publisher, period_us = self._state, self._state.publisher, self._period_us
        if (record := packer.content.own_record) is not None:
            round_count = 1 if publisher.is_urgent else ROW_RETRY_ROUNDS
            publisher.note_sent(record, now_us + round_count * period_us)
        sent_count = len(packer.content.items) + len(packer.addresses)
        count = sum(task.due_us <= now_us for task in state.backlog.list_tasks()) - sent_count
        count += OVERSIZE_COUNT * (count > 0 and not sent_count)
        count += (ENTRY_COUNT - 1) * len(self._list_repair_entries(packer))
        count += MAX_BACKLOG_COUNT * self._replicator.requester.is_comparison_due

        packer.header = packer.header._replace(backlog_count=min(count, MAX_BACKLOG_COUNT))

        def get_repeat_delay_us(task: Task) -> int:
            if task.priority is not Priority.URGENT:
                delay_us = ROW_RETRY_ROUNDS * period_us
                if task.forward_us != NEVER_US:
                    task.forward_us = now_us + delay_us
                return delay_us
            return period_us // 2

        self._transmitter.transmit(packer.seal_frame(get_repeat_delay_us), now_us)

    def _list_repair_entries(self, packer: Packer) -> list[Task]:
        """Return the entries for the root that are neither sent nor in `packer`."""
        return [
            task
            for item, task in self._state.backlog.items.items()
            if isinstance(item, Entry)
            and item.is_backfill
            and not (task.send_count or task in packer.tasks)
        ]

    def _add_comparison(self, packer: Packer, now_us: int) -> None:
        """A long poll brings the root a vector of nearly all senders, without contention."""
        requester, root = self._replicator.requester, self._state.router.root
        room_bytes = self._poll_size_bytes - packer.size_bytes
        if root is None or not requester.is_comparison_due or room_bytes < MIN_COMPARISON_BYTES:
            return
        if self._compared_us < self._state.router.root_since_us or not self._list_repair_entries(
            packer
        ):
            request = requester.build_request(root, 0, room_bytes)
            if packer.add_fields(request=request):
                requester.note_request_sent(request, self._period_us, now_us)
                self._compared_us = now_us
                requester.is_comparison_due = self.should_request = False

    def _add_request(self, packer: Packer, now_us: int) -> None:
        requester, root = self._replicator.requester, self._state.router.root
        if (
            self.should_request
            and packer.content.request is None
            and root is not None
            and requester.get_due_us() <= now_us
        ):
            request = requester.build_request(root, REQUEST_ADDRESS_COUNT)
            if packer.add_fields(request=request):
                interval_us = self._context.scale_delay_us(REQUEST_INTERVAL_S)
                requester.note_request_sent(request, interval_us, now_us)
        self.should_request = False

    def _send_pass(self, now_us: int) -> None:
        state, radio = self._state, self._context.radio
        assert self._pass is not None
        frame, index, next_round_us = self._pass
        content = (
            select_lasting_content(self._context.network, frame.content) if index else frame.content
        )
        schedule, route = frame.header.schedule, frame.header.route
        assert route is not None
        offset_us = next_round_us - now_us - radio.turnaround_us
        header = Header(
            Role.PASS,
            route=route._replace(root_age_us=now_us - state.router.root_heard_us, cost=2),
            schedule=schedule and schedule._replace(start_offset_us=max(0, offset_us)),
        )
        body = state.envelope.encode_body(now_us, header, content)
        if OVERHEAD_SIZE_BYTES + count_bytes(body.size_bits) <= MAX_FRAME_SIZE_BYTES:
            transmission = state.envelope.seal_frame(now_us, header, content)
            self._transmitter.transmit(transmission, now_us)

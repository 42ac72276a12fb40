"""A repeater's frames in rounds: polls and forwards to the root, and passes of its broadcast."""

from cellmesh.protocol.access.agenda import Agenda
from cellmesh.protocol.access.broadcasting import select_lasting_content
from cellmesh.protocol.access.layout import GUARD_US, Layout
from cellmesh.protocol.access.transmitter import Transmitter
from cellmesh.protocol.access.uplink import Uplink
from cellmesh.protocol.context import SECOND_US
from cellmesh.protocol.replication.backlog import Priority, Task
from cellmesh.protocol.replication.packing import Packer
from cellmesh.protocol.replication.relaying import ENTRY_GATHER_COUNT
from cellmesh.protocol.replication.replicator import Replicator
from cellmesh.protocol.wire.bits import count_bytes
from cellmesh.protocol.wire.envelope import OVERHEAD_SIZE_BYTES, Frame
from cellmesh.protocol.wire.frames import MAX_FRAME_SIZE_BYTES, Header, Role

FORWARD_SIZE_BYTES = 110
FORWARD_ROW_SIZE_BYTES = 20
# Idle carrier senses before a forward. The root waits for more than any forwarder.
NAMED_SENSE_COUNTS = (1, 14)
BACKUP_SENSE_COUNTS = (15, 21)
ROOT_SENSE_COUNT = 23
GOOD_ROOT_MARGIN_DB = 11
MIN_IDLE_COUNT = 2
BACKUP_PROBABILITY = 0.4
FORWARD_WINDOW_S = 2.2
ROW_RETRY_ROUNDS = 4
OVERSIZE_COUNT = 14
EVIDENCE_SIZE_BYTES = 2
HANDOVER_SCORE_MARGIN = 2
SETTLED_ROOT_US = 480 * SECOND_US  # Each minute until then adds one to that margin.
NEW_ROOT_NOTICE_S = 60
REQUEST_INTERVAL_S = 15


class Gathering:
    def __init__(
        self, replicator: Replicator, transmitter: Transmitter, agenda: Agenda, uplink: Uplink
    ) -> None:
        self._replicator = replicator
        self._state = replicator.state
        self._context = replicator.state.context
        self._transmitter = transmitter
        self._agenda = agenda
        self._uplink = uplink
        self._period_us = 0
        self._poll_size_bytes = 0
        self._pass: tuple[Frame, int, int] | None = None  # With its index and the next round.
        self.is_named = False  # A sender of this round chose this repeater as its forwarder.
        self.should_request = False

    @property
    def _has_root_link(self) -> bool:
        return self._state.get_root_margin_db() >= GOOD_ROOT_MARGIN_DB

    def plan_poll(self, layout: Layout, index: int | None) -> None:
        self._period_us, self.is_named = layout.period_us, False
        if index is not None:
            self._agenda.plan_action(layout.polls_us[index], self._send_poll)
            duration_us = (*layout.polls_us, layout.uplink_us)[index + 1] - layout.polls_us[index]
            self._poll_size_bytes = self._context.radio.get_max_size_bytes(duration_us - GUARD_US)

    def plan_pass(self, frame: Frame, index: int, time_us: int, next_round_us: int) -> None:
        self._pass = (frame, index, next_round_us)
        self._agenda.plan_action(time_us, self._send_pass)

    def has_forward(self, now_us: int) -> bool:
        publisher = self._state.publisher
        return self._state.backlog.get_due_us(Priority.URGENT) <= now_us or (
            publisher.is_urgent and publisher.get_due_us() <= now_us
        )

    def has_retry(self, now_us: int) -> bool:
        """Return whether a forward of this node's own data, or one that it made before, is due."""
        state, rng = self._state, self._context.rng
        return state.publisher.is_urgent or any(
            task.priority is Priority.URGENT
            and task.due_us <= now_us
            and (
                task.remaining_count > ENTRY_GATHER_COUNT
                or (task.send_count and self._has_root_link)
                or (now_us - task.since_us > self._period_us // 2 and rng.random() < 0.15)
            )
            for task in state.backlog.list_tasks()
        )

    def send_forward(self, now_us: int) -> None:
        state = self._state
        packer = Packer(
            state,
            state.backlog,
            Header(Role.GATHER, has_root_link=self._has_root_link),
            FORWARD_SIZE_BYTES,
            now_us,
        )

        def is_due(task: Task) -> bool:
            return task.priority is Priority.URGENT and task.due_us <= now_us

        packer.add_items(is_due)
        if state.publisher.is_urgent:
            packer.add_own_record()
        packer.add_rows(is_due)
        # Rows share the frame's header, and so save more of a later poll than they cost.
        size_bytes = packer.size_bytes + FORWARD_ROW_SIZE_BYTES * self._has_root_link
        airtime_us = self._context.radio.airtime_us[min(size_bytes, MAX_FRAME_SIZE_BYTES)]
        packer.max_size_bytes = self._context.radio.get_max_size_bytes(airtime_us)
        packer.add_rows(lambda task: task.due_us <= now_us)
        self._send_frame(packer, now_us)

    def _send_poll(self, now_us: int) -> None:
        state, router, requester = self._state, self._state.router, self._replicator.requester
        score = state.neighbours.compute_score()
        is_new_root = now_us - router.root_since_us < self._context.scale_delay_us(
            NEW_ROOT_NOTICE_S
        )
        margin = HANDOVER_SCORE_MARGIN + min(now_us - router.root_since_us, SETTLED_ROOT_US) // (
            60 * SECOND_US
        )
        header = Header(
            Role.GATHER,
            route=router.describe_route(now_us) if is_new_root else None,
            backlog_count=30,  # It reserves the width of this field.
            has_root_link=self._has_root_link,
            score=score if score > router.root_score + margin else 0,
        )
        size_bytes = self._poll_size_bytes
        packer = Packer(state, state.backlog, header, size_bytes, now_us)
        packer.can_overflow = False

        def is_due(task: Task) -> bool:
            return task.due_us <= now_us

        packer.add_items(lambda task: is_due(task) and task.priority is not Priority.REPAIR)
        if state.publisher.get_due_us() <= now_us + 4 * self._period_us * (
            not state.publisher.attempt_count
        ):
            packer.add_own_record()
        if self.should_request and router.root is not None and requester.get_due_us() <= now_us:
            request = requester.build_request(router.root, 8)
            if packer.add_fields(
                request=request._replace(
                    ranges=request.ranges[:2],
                    addresses=() if request.summaries else request.addresses,
                )
            ):
                interval_us = self._context.scale_delay_us(REQUEST_INTERVAL_S)
                requester.note_request_sent(request, interval_us, now_us)
                self.should_request = False
        liveness = self._replicator.liveness
        unreported = liveness.list_unreported_addresses()
        # Rows leave room for the evidence of the owners whose rows are not sent.
        reserve_bytes = min(EVIDENCE_SIZE_BYTES * len(unreported), size_bytes // 3)
        packer.max_size_bytes -= reserve_bytes * (len(unreported) > len(state.backlog.rows) // 2)
        packer.add_rows(is_due)
        packer.max_size_bytes = size_bytes
        liveness.note_gathered(record.address for record in packer.content.records)
        unreported = liveness.list_unreported_addresses()
        while unreported and not packer.add_fields(
            liveness=liveness.describe_evidence(unreported, now_us)
        ):
            unreported.pop()
        liveness.note_gathered(unreported)
        packer.add_rows(is_due)
        packer.add_items(is_due)
        waiting = [task for task in state.backlog.list_tasks() if is_due(task)]
        sent_count = len(packer.content.items) + len({r.address for r in packer.content.records})
        # A first record that did not fit is large, so it counts as several.
        backlog_count = (
            len(waiting) - sent_count + OVERSIZE_COUNT * (bool(waiting) and not sent_count)
        )
        packer.header = header._replace(backlog_count=min(backlog_count, 30))
        self._send_frame(packer, now_us)

    def _send_frame(self, packer: Packer, now_us: int) -> None:
        period_us = self._period_us
        if (record := packer.content.own_record) is not None:
            self._state.publisher.note_sent(
                record,
                now_us + (1 if self._state.publisher.is_urgent else ROW_RETRY_ROUNDS) * period_us,
            )

        def get_repeat_delay_us(task: Task) -> int:
            is_urgent = task.priority is Priority.URGENT
            return period_us // 2 if is_urgent else ROW_RETRY_ROUNDS * period_us

        self._transmitter.transmit(packer.seal_frame(get_repeat_delay_us), now_us)

    def _send_pass(self, now_us: int) -> None:
        state, radio = self._state, self._context.radio
        assert self._pass is not None
        frame, index, next_round_us = self._pass
        content = select_lasting_content(frame.content) if index else frame.content
        schedule, route = frame.header.schedule, frame.header.route
        assert schedule is not None and route is not None
        offset_us = next_round_us - now_us - radio.turnaround_us
        header = Header(
            Role.PASS,
            route=route._replace(root_age_us=now_us - state.router.root_heard_us, cost=2),
            schedule=schedule._replace(start_offset_us=max(0, offset_us), passes=()),
        )
        body = state.envelope.encode_body(now_us, header, content)
        if OVERHEAD_SIZE_BYTES + count_bytes(body.size_bits) <= MAX_FRAME_SIZE_BYTES:
            transmission = state.envelope.seal_frame(now_us, header, content)
            self._transmitter.transmit(transmission, now_us)

"""A repeater's frames in rounds: what it has collected, and passes of the broadcast."""

from cellmesh.protocol.access.agenda import Agenda
from cellmesh.protocol.access.broadcasting import select_lasting_content
from cellmesh.protocol.access.layout import POLL_SIZE_BYTES, Layout
from cellmesh.protocol.access.transmitter import Transmitter
from cellmesh.protocol.context import SECOND_US
from cellmesh.protocol.replication.backlog import Priority, Task
from cellmesh.protocol.replication.packing import Packer, TaskFilter
from cellmesh.protocol.replication.replicator import Replicator
from cellmesh.protocol.wire.bits import count_bytes
from cellmesh.protocol.wire.envelope import OVERHEAD_SIZE_BYTES, Frame
from cellmesh.protocol.wire.frames import GATHER_BASE, MAX_FRAME_SIZE_BYTES, MAX_LEVEL, Header, Role

GATHER_SIZE_BYTES = 130
GATHER_DURATION_S = 3.2  # After it, only messages are gathered.
MAX_WAIT_ROUNDS = 8
ROW_RETRY_ROUNDS = 6
MAX_HURRIED_COUNT = 60  # While the root omits more owners than this, their evidence waits too.
EVIDENCE_SIZE_BYTES = 2
EVIDENCE_WEIGHT = 0.4  # In rows.
HANDOVER_SCORE_MARGIN = 2
MARGIN_STEP_US = 150 * SECOND_US  # Each such time under one root adds one to that margin.
SETTLED_ROOT_US = 900 * SECOND_US
REQUEST_ADDRESS_COUNT = 8
NEW_ROOT_NOTICE_S = 60
REQUEST_INTERVAL_S = 15


class Gathering:
    def __init__(self, replicator: Replicator, transmitter: Transmitter, agenda: Agenda) -> None:
        self._replicator = replicator
        self._state = replicator.state
        self._context = replicator.state.context
        self._transmitter = transmitter
        self._agenda = agenda
        self._period_us = 0
        self._closing_us = 0
        self._sent_us = 0
        self._pass: tuple[Frame, int, int] | None = None  # With its index and the next round.
        self.should_request = False

    def begin_round(self, layout: Layout) -> None:
        self._period_us = layout.period_us
        self._closing_us = layout.gather_us + self._context.scale_delay_us(GATHER_DURATION_S)

    def plan_pass(self, frame: Frame, index: int, time_us: int, next_round_us: int) -> None:
        self._pass = (frame, index, next_round_us)
        self._agenda.plan_action(time_us, self._send_pass)

    def has_data(self, now_us: int) -> bool:
        """Return whether a frame in the gather sequence is worth its header."""
        state, publisher, schedule = self._state, self._state.publisher, self._state.schedule
        is_own_due = publisher.get_due_us() <= now_us
        tasks = [task for task in state.backlog.list_tasks() if task.due_us <= now_us]
        if (is_own_due and publisher.is_urgent) or any(
            task.priority is Priority.URGENT for task in tasks
        ):
            return True
        liveness = self._replicator.liveness
        if (
            liveness.overdue_addresses
            and liveness.omitted_count < MAX_HURRIED_COUNT
            and now_us <= self._closing_us
        ):
            return True
        if schedule is None or not self._is_open(now_us):
            return False
        count = len(tasks) + EVIDENCE_WEIGHT * len(self._replicator.liveness.unreported_addresses)
        count += is_own_due + self.should_request
        wait_share = (now_us - self._sent_us) / (MAX_WAIT_ROUNDS * self._period_us)
        is_unheard = is_own_due and not self._sent_us
        return is_unheard or count * max(1, wait_share) ** 2 >= GATHER_BASE**schedule.gather_level

    def _is_open(self, now_us: int) -> bool:
        """Return whether the root takes more than messages now."""
        schedule = self._state.schedule
        return (
            schedule is not None
            and schedule.gather_level < MAX_LEVEL
            and now_us <= self._closing_us
        )

    def send_gather(self, now_us: int) -> None:
        self._send_collected(Role.GATHER, GATHER_SIZE_BYTES, now_us)

    def send_poll(self, now_us: int) -> None:
        """The core repeaters take the content over, because the root may not hear it."""
        self._send_collected(Role.OFFER, POLL_SIZE_BYTES, now_us)

    def _send_collected(self, role: Role, size_bytes: int, now_us: int) -> None:
        state, router, publisher = self._state, self._state.router, self._state.publisher
        root_age_us, score = now_us - router.root_since_us, state.neighbours.compute_score()
        margin = HANDOVER_SCORE_MARGIN + min(root_age_us, SETTLED_ROOT_US) // MARGIN_STEP_US
        is_new_root = root_age_us < self._context.scale_delay_us(NEW_ROOT_NOTICE_S)
        header = Header(
            role,
            route=router.describe_route(now_us) if is_new_root else None,
            score=score if role is Role.GATHER and score > router.root_score + margin else 0,
        )
        packer = Packer(state, state.backlog, header, size_bytes, now_us)

        def is_due(task: Task) -> bool:
            return task.due_us <= now_us

        def is_urgent(task: Task) -> bool:
            return is_due(task) and task.priority is Priority.URGENT

        packer.add_items(is_urgent)
        packer.add_rows(is_urgent)
        lead_us = 0 if publisher.attempt_count else MAX_WAIT_ROUNDS * self._period_us // 2
        if publisher.get_due_us() <= now_us + lead_us:
            packer.add_own_record()
        if role is Role.OFFER or self._is_open(now_us):
            packer.add_items(lambda task: is_due(task) and task.priority is Priority.NORMAL)
            self._add_request(packer, now_us)
            self._add_rows(packer, is_due, now_us)
            packer.add_items(is_due)
        self._add_evidence(packer, now_us)
        if (record := packer.content.own_record) is not None:
            round_count = 1 if publisher.is_urgent else ROW_RETRY_ROUNDS
            publisher.note_sent(record, now_us + round_count * self._period_us)

        def get_repeat_delay_us(task: Task) -> int:
            is_urgent = task.priority is Priority.URGENT
            return self._period_us // 2 if is_urgent else ROW_RETRY_ROUNDS * self._period_us

        self._sent_us = now_us
        self._transmitter.transmit(packer.seal_frame(get_repeat_delay_us), now_us)

    def _add_request(self, packer: Packer, now_us: int) -> None:
        requester, root = self._replicator.requester, self._state.router.root
        if self.should_request and root is not None and requester.get_due_us() <= now_us:
            request = requester.build_request(root, REQUEST_ADDRESS_COUNT)
            if packer.add_fields(request=request):
                interval_us = self._context.scale_delay_us(REQUEST_INTERVAL_S)
                requester.note_request_sent(request, interval_us, now_us)
        self.should_request = False

    def _add_rows(self, packer: Packer, is_due: TaskFilter, now_us: int) -> None:
        """Leave room for the evidence of the owners that were heard without a new row."""
        liveness, size_bytes = self._replicator.liveness, packer.max_size_bytes
        count = len(liveness.unreported_addresses)
        packer.max_size_bytes -= min(EVIDENCE_SIZE_BYTES * count, size_bytes // 4)
        packer.add_rows(is_due)
        packer.max_size_bytes = size_bytes

    def _add_evidence(self, packer: Packer, now_us: int) -> None:
        liveness = self._replicator.liveness
        liveness.note_gathered(record.address for record in packer.content.records)
        addresses = liveness.list_unreported_addresses()
        while addresses and not packer.add_fields(
            liveness=liveness.describe_evidence(addresses, now_us)
        ):
            addresses.pop()
        liveness.note_gathered(addresses)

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

"""The root's frame of each round: new messages and rows, liveness, and the next schedule."""

from dataclasses import replace

from cellmesh.protocol.access.conductor import Conductor
from cellmesh.protocol.access.layout import GUARD_US, PASS_PITCH_US
from cellmesh.protocol.access.transmitter import Transmitter
from cellmesh.protocol.cells.records import TEXT_KINDS, Form
from cellmesh.protocol.context import SYNC_DURATION_US
from cellmesh.protocol.replication.backlog import Priority, Task
from cellmesh.protocol.replication.packing import Packer
from cellmesh.protocol.replication.replicator import Replicator
from cellmesh.protocol.wire.frames import (
    MAX_FRAME_SIZE_BYTES,
    Content,
    Header,
    Role,
    Schedule,
    Topic,
)

LIVENESS_INTERVAL_ROUNDS = 2

REPEAT_SIZE_BYTES = 60  # Repeats of rows fill a frame up to this size, and more in a large mesh.

MAX_OFFSET_FRAME_COUNT = 4
DIGEST_SIZE_BYTES = 5
REPAIR_SHARE = 0.6  # Repeats and repair fill a frame up to this share while new rows wait.
REQUEST_INTERVAL_S = 20


def select_lasting_content(content: Content) -> Content:
    """Return what the second pass carries: all that no later update would replace."""
    records = tuple(
        record
        for record in content.records
        if record.form is Form.COMPLETE
        or any((cell := record.cells[kind]) and cell.value is not None for kind in TEXT_KINDS)
    )
    return replace(content, records=records)


class Broadcasting:
    def __init__(
        self, replicator: Replicator, transmitter: Transmitter, conductor: Conductor
    ) -> None:
        self._replicator = replicator
        self._state = replicator.state
        self._context = replicator.state.context
        self._transmitter = transmitter
        self._conductor = conductor
        self._round_count = 0

    def send_broadcast(self, now_us: int) -> tuple[Schedule, int]:
        """Return the next round's schedule and start."""
        state, radio, conductor = self._state, self._context.radio, self._conductor
        self._round_count += 1
        schedule = conductor.plan_round(now_us)
        if conductor.successor is not None:
            score, successor = conductor.successor
            conductor.successor = None
            state.router.follow_root(successor, score, now_us, now_us)
        route = state.router.describe_route(now_us)
        assert route is not None
        header = Header(Role.BROADCAST, 0, route._replace(cost=0, parent=None), schedule)
        packer = self._fill_frame(header, now_us)
        durations_us = [radio.airtime_us[packer.size_bytes]] * min(1 + len(schedule.passes), 2)
        if len(schedule.passes) > 1:
            lasting = select_lasting_content(packer.content)
            durations_us.append(radio.airtime_us[packer.measure_content(lasting)])
        start_us = now_us + sum(durations_us) + len(durations_us) * PASS_PITCH_US + GUARD_US
        if not state.duty.has_reserve(now_us):  # Idle time keeps the root within its duty cycle.
            start_us += max(0, int(durations_us[0] / state.duty.share) - schedule.period_us)
        start_us = min(start_us, now_us + MAX_OFFSET_FRAME_COUNT * radio.airtime_us[-1])
        packer.sync_entries()
        sync_us = SYNC_DURATION_US if self._context.effects.records else 0
        offset_us = start_us - now_us - sync_us - radio.turnaround_us
        packer.header = header._replace(schedule=schedule._replace(start_offset_us=offset_us))

        def get_repeat_delay_us(task: Task) -> int:
            return schedule.period_us // 2

        self._transmitter.transmit(packer.seal_frame(get_repeat_delay_us), now_us)

        return schedule, start_us

    def _fill_frame(self, header: Header, now_us: int) -> Packer:
        state, publisher = self._state, self._state.publisher
        packer = Packer(
            state, state.backlog, header, MAX_FRAME_SIZE_BYTES - DIGEST_SIZE_BYTES, now_us
        )
        if publisher.get_due_us() <= now_us:
            record = publisher.describe_own_row(now_us)
            priority = Priority.URGENT if publisher.is_urgent else Priority.NORMAL
            form = max(record.form, Form.BRIEF)
            state.backlog.add_row(record.address, form, priority, now_us, now_us, 2)
            assert header.schedule is not None
            publisher.note_sent(record, now_us + 3 * header.schedule.period_us)

        def is_new_message(task: Task) -> bool:
            return task.priority is Priority.URGENT and not task.send_count

        def is_urgent(task: Task) -> bool:
            is_repeat = task.send_count < 3 or task.remaining_count > 3
            return task.priority is Priority.URGENT and task.due_us <= now_us and is_repeat

        packer.add_items(is_new_message)
        packer.add_rows(is_new_message)
        size_bytes = self._context.options.bb
        if not self._round_count % LIVENESS_INTERVAL_ROUNDS:
            packer.add_fields(liveness=self._replicator.liveness.describe_mesh(now_us))
        packer.add_items(is_urgent)
        packer.add_rows(is_urgent)
        packer.add_items(lambda task: task.priority is Priority.NORMAL and not task.send_count)
        packer.max_size_bytes = int(REPAIR_SHARE * size_bytes)
        self._add_request(packer, now_us)
        packer.add_items(lambda task: task.due_us <= now_us)
        packer.max_size_bytes = size_bytes - DIGEST_SIZE_BYTES
        packer.add_rows(lambda task: not task.send_count)
        packer.add_items(lambda task: task.due_us <= now_us)
        packer.max_size_bytes = min(
            size_bytes - DIGEST_SIZE_BYTES,
            REPEAT_SIZE_BYTES + len(self._context.network.roster) // 3,
        )
        packer.add_rows(lambda task: task.due_us <= now_us)
        packer.max_size_bytes = MAX_FRAME_SIZE_BYTES
        packer.add_digests([Topic.HEADS])
        return packer

    def _add_request(self, packer: Packer, now_us: int) -> None:
        state, requester = self._state, self._replicator.requester
        request = requester.build_mutual_request()
        if request is None and requester.get_due_us() <= now_us and packer.header.schedule:
            source, core = requester.get_entry_source(), packer.header.schedule.core
            if source is None or not state.directory.is_repeater(source):
                source = self._context.rng.choice(core) if core else None
            request = None if source is None else requester.build_request(source, 8)
        if request is not None and packer.add_fields(request=request):
            interval_us = self._context.scale_delay_us(REQUEST_INTERVAL_S)
            requester.note_request_sent(request, interval_us, now_us)

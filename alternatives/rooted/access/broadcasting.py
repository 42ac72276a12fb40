"""The root's frames of each round. The first has the messages and the next schedule.

Up to two more follow with what does not fit into it, mostly rows. Relays repeat each frame.
"""

from collections import deque
from dataclasses import replace

from alternatives.rooted.access.agenda import Agenda
from alternatives.rooted.access.conductor import Conductor
from alternatives.rooted.access.layout import GUARD_US, PASS_PITCH_US
from alternatives.rooted.access.transmitter import Transmitter
from alternatives.rooted.cells.records import TEXT_KINDS, Form, Record
from alternatives.rooted.cells.rows import SUBTICK_BITS
from alternatives.rooted.context import SECOND_US, SYNC_DURATION_US
from alternatives.rooted.mesh_size import is_large_mesh, is_small_mesh
from alternatives.rooted.replication.backlog import Priority, Task
from alternatives.rooted.replication.packing import Packer
from alternatives.rooted.replication.replicator import Replicator
from alternatives.rooted.wire.frames import (
    MAX_FRAME_SIZE_BYTES,
    Content,
    Entry,
    Header,
    Notice,
    NoticeKind,
    Role,
    Schedule,
    Topic,
)
from alternatives.rooted.wire.header_codec import get_max_offset_us
from cellmesh.protocol.core.recipients import list_recipients
from cellmesh.protocol.provisioning import Network

FIRST_LIVENESS_US = 60 * SECOND_US
YOUNG_UPTIME_US = 600 * SECOND_US
LIVENESS_INTERVAL_US = 17 * SECOND_US  # In a small mesh, the rows alone keep their owners alive.
# Beside new rows, repeats fill a frame up to this size.
REPEAT_SIZE_BYTES = 100
CALM_ROUNDS, MAX_CALM_CHANGE_COUNT = 2, 8  # With so few changes, repeats fill the whole frame.
REPAIR_SIZE_BYTES = 190  # Repair fills a frame up to this size while new rows wait.
DIGEST_SIZE_BYTES = 5
MAX_HELD_COUNT = 8
NEW_TEXT_TICK_COUNT = 8
MIN_SECOND_PASS_COUNT = 5  # Complete records that earn the second frame a second pass.
MAX_FRAME_COUNT = 3
MIN_ROW_FRAME_COUNT = 12  # Fewer rows wait for the next round rather than get a second frame.
MAX_ITEM_WAIT_ROUNDS = 4  # A large entry never fits beside a schedule and rows.
REQUEST_INTERVAL_S = 20
REQUEST_ADDRESS_COUNT = 8
OWN_RETRY_ROUNDS = 3
FINAL_REPEAT_ROUNDS = {2: 3, 1: 9}  # By the number of sends that remain.
STABLE_ROUNDS = 2  # Until the rows have been unchanged for this long, their digest says little.


def select_lasting_content(network: Network, content: Content) -> Content:
    """Return what the second pass carries: all that no later update would replace."""

    def is_lasting(record: Record) -> bool:
        return (
            record.is_ended
            or (record.form is Form.COMPLETE and not is_large_mesh(network))
            or any(
                (cell := record.cells[kind])
                and cell.value is not None
                and record.tick - (cell.sequence >> SUBTICK_BITS) < NEW_TEXT_TICK_COUNT
                for kind in TEXT_KINDS
            )
        )

    return replace(content, records=tuple(filter(is_lasting, content.records)))


def _is_unsent(task: Task) -> bool:
    return not task.send_count


def _is_new_message(task: Task) -> bool:
    return task.priority is Priority.URGENT and not task.send_count


class Broadcasting:
    def __init__(
        self, replicator: Replicator, transmitter: Transmitter, agenda: Agenda, conductor: Conductor
    ) -> None:
        self._replicator = replicator
        self._state = replicator.state
        self._context = replicator.state.context
        self._transmitter = transmitter
        self._agenda = agenda
        self._conductor = conductor
        self._period_us = 0
        self._change_counts = deque([0], maxlen=CALM_ROUNDS)  # Of rows, at the last broadcasts.
        self._was_liveness_recent = False
        self._liveness_us = FIRST_LIVENESS_US
        self._later_frames: list[tuple[int, Packer]] = []  # The time and the plan of each.

    def send_broadcast(self, has_exchange: bool, now_us: int) -> tuple[Schedule, int]:
        """Return the next round's schedule and start."""
        state, radio, conductor = self._state, self._context.radio, self._conductor
        schedule = conductor.plan_round(now_us)._replace(has_exchange=has_exchange)
        self._period_us = schedule.period_us
        if (successor := conductor.choose_successor(now_us)) is not None:
            score = state.router.root_score
            state.router.follow_root(successor, score, now_us, now_us)
        route = state.router.describe_route(now_us)
        assert route is not None
        route = route._replace(cost=0, parent=None)
        passes = conductor.choose_relays(self._list_narrow_recipients())
        packer = self._fill_frame(Header(Role.BROADCAST, 0, route, schedule, passes), now_us)
        self._drop_needless_pass(packer)
        header = packer.header
        start_us = now_us + self._measure_frames_us(packer)
        airtime_us = radio.airtime_us[packer.size_bytes]
        packers, self._later_frames = [packer], []
        last_start_us = now_us + get_max_offset_us(self._context.network)
        while (
            len(packers) < MAX_FRAME_COUNT
            and (later := self._plan_later_frame(packers, passes, now_us, start_us))
            and start_us + self._measure_frames_us(later) + GUARD_US <= last_start_us
        ):
            packers.append(later)
            self._later_frames.append((start_us, later))
            start_us += self._measure_frames_us(later)
            airtime_us += radio.airtime_us[later.size_bytes]
        if not state.duty.has_reserve(now_us):  # Idle time keeps the root within its duty cycle.
            start_us += max(0, int(airtime_us / state.duty.share) - schedule.period_us)
        start_us = min(start_us + GUARD_US, last_start_us)
        packer.sync_entries()
        sync_us = SYNC_DURATION_US if self._context.effects.records else 0
        offset_us = start_us - now_us - sync_us - radio.turnaround_us
        packer.header = header._replace(schedule=schedule._replace(start_offset_us=offset_us))
        self._send_frame(packer, now_us)
        return schedule, start_us

    def send_region_start(self, region: int, now_us: int) -> int:
        """Start a region of the forward sequence, and list the messages that have arrived."""
        state, radio = self._state, self._context.radio
        ids = [
            item.id
            for item, task in state.backlog.items.items()
            if isinstance(item, Entry) and _is_new_message(task) and state.rings.sync_entry(item.id)
        ]
        notices = tuple(Notice(NoticeKind.HELD, each) for each in ids[-MAX_HELD_COUNT:])
        transmission = state.envelope.seal_frame(
            now_us, Header(Role.GATHER, region=region), Content(items=notices)
        )
        self._transmitter.transmit(transmission, now_us)
        return self._transmitter.idle_us - radio.turnaround_us

    def _measure_frames_us(self, packer: Packer) -> int:
        """Return the duration of a frame and its passes."""
        sizes_bytes = [packer.size_bytes] * min(1 + len(packer.header.passes), 2)
        if len(packer.header.passes) > 1:
            sizes_bytes.append(
                packer.measure_content(
                    select_lasting_content(self._context.network, packer.content)
                )
            )
        return sum(self._context.radio.airtime_us[size] + PASS_PITCH_US for size in sizes_bytes)

    def _plan_later_frame(
        self, earlier: list[Packer], passes: tuple[tuple[int, ...], ...], now_us: int, time_us: int
    ) -> Packer | None:
        """Return a frame for the tasks that are due at `now_us`, if they are worth one."""
        sent = {task for packer in earlier for task in packer.tasks}
        tasks = {
            task
            for task in self._state.backlog.list_tasks()
            if task.due_us <= now_us
            and task not in sent
            and (task.item or _is_unsent(task) or task.priority is Priority.URGENT)
        }
        is_pressing = any(
            (task.priority is Priority.URGENT and not (task.ends_with_stub and task.send_count))
            or (task.item and now_us - task.due_us > MAX_ITEM_WAIT_ROUNDS * self._period_us)
            for task in tasks
        )
        # One very large row may need a frame of its own.
        is_blocked = bool(tasks) and len(earlier) == 1 and not earlier[0].addresses
        if len(tasks) < MIN_ROW_FRAME_COUNT and not (is_pressing or is_blocked):
            return None
        header = earlier[0].header._replace(schedule=None, passes=passes)
        packer = self._fill_later_frame(header, MAX_FRAME_SIZE_BYTES - 1, tasks, time_us)
        self._drop_needless_pass(packer)
        return None if packer.is_empty else packer

    def _fill_later_frame(
        self, header: Header, size_bytes: int, tasks: set[Task], now_us: int
    ) -> Packer:
        packer = Packer(self._state, self._state.backlog, header, size_bytes, now_us)
        for priority in Priority:
            selected = {task for task in tasks if task.priority is priority}
            packer.add_items(selected.__contains__)
            if priority is Priority.NORMAL:  # Repaired messages go before routine rows.
                packer.add_items(lambda task: task in tasks and isinstance(task.item, Entry))
            packer.add_rows(selected.__contains__)
        return packer

    def _drop_needless_pass(self, packer: Packer) -> None:
        lasting = select_lasting_content(self._context.network, packer.content)
        min_count = 1 if packer.header.schedule else MIN_SECOND_PASS_COUNT
        if (
            len(lasting.records) < min_count
            and not any(each.is_ended for each in lasting.records)
            and not any(isinstance(each, Entry) and each.body for each in lasting.items)
        ):
            packer.header = packer.header._replace(passes=packer.header.passes[:1])

    def _list_narrow_recipients(self) -> list[int]:
        state = self._state
        return [
            address
            for item, task in state.backlog.items.items()
            if isinstance(item, Entry) and _is_new_message(task) and task.ends_with_stub
            for address in list_recipients(self._context.network, item.recipient)
        ]

    def _send_later_frame(self, now_us: int) -> None:
        _, planned = self._later_frames.pop(0)
        tasks = set(planned.tasks)
        self._send_frame(
            self._fill_later_frame(planned.header, planned.size_bytes, tasks, now_us), now_us
        )

    def _send_frame(self, packer: Packer, now_us: int) -> None:
        self._transmitter.transmit(packer.seal_frame(self._get_repeat_delay_us), now_us)
        if self._later_frames:
            self._agenda.plan_action(self._later_frames[0][0], self._send_later_frame)

    def _get_repeat_delay_us(self, task: Task) -> int:
        """The last repeats of a status are late, for the readers that were briefly away."""
        if task.item is None and task.priority is Priority.URGENT:
            return int(self._period_us * (FINAL_REPEAT_ROUNDS.get(task.remaining_count, 1) - 0.5))
        return self._period_us // 2

    def _fill_frame(self, header: Header, now_us: int) -> Packer:
        state, size_bytes = self._state, MAX_FRAME_SIZE_BYTES - DIGEST_SIZE_BYTES
        packer = Packer(state, state.backlog, header, size_bytes, now_us)
        self._queue_own_row(now_us)

        def is_due(task: Task) -> bool:
            return task.due_us <= now_us

        def is_urgent(task: Task) -> bool:
            return task.priority is Priority.URGENT and is_due(task)

        if not is_small_mesh(self._context.network):
            self._add_liveness(packer, now_us)
        if (owed := self._replicator.repair.mutual.owed) and owed.heads:
            self._add_request(packer, now_us)  # It fills this frame, and a later one has the rest.
        packer.add_items(_is_new_message)
        packer.add_rows(_is_new_message)
        if packer.content.request is None:
            self._add_request(packer, now_us)
        packer.add_rows(is_urgent)
        packer.add_items(is_urgent)
        packer.add_items(lambda task: task.priority is Priority.NORMAL and _is_unsent(task))
        packer.max_size_bytes = REPAIR_SIZE_BYTES
        packer.add_items(is_due)
        packer.max_size_bytes = size_bytes
        packer.add_rows(_is_unsent)
        packer.add_items(is_due)
        change_count = self._replicator.intake.row_change_count
        is_calm = change_count - self._change_counts[0] <= MAX_CALM_CHANGE_COUNT
        is_calm &= not (packer.content.items or is_small_mesh(self._context.network))
        self._change_counts.append(change_count)
        if packer.addresses and not is_calm:
            packer.max_size_bytes = min(size_bytes, REPEAT_SIZE_BYTES)
        packer.add_rows(is_due)
        packer.max_size_bytes = MAX_FRAME_SIZE_BYTES
        is_stable = (
            now_us - self._replicator.intake.row_changed_us > STABLE_ROUNDS * self._period_us
        )
        packer.add_digests(Topic if is_stable and state.publisher.is_settled else [Topic.HEADS])
        if is_stable and is_calm:
            self._replicator.repair.repeat_changed_rows(now_us)
        return packer

    def _add_liveness(self, packer: Packer, now_us: int) -> None:
        """Ranges of all the living alternate with ranges of those that were heard lately."""
        if now_us < self._liveness_us:
            return
        tracker = self._replicator.liveness
        liveness = None if self._was_liveness_recent else tracker.describe_recent_mesh(now_us)
        self._was_liveness_recent = liveness is not None
        if packer.add_fields(liveness=liveness or tracker.describe_mesh(now_us)):
            is_young = now_us < YOUNG_UPTIME_US  # So are all rows, unless this root has restarted.
            self._liveness_us = now_us + LIVENESS_INTERVAL_US * (8 if is_young else 1)

    def _queue_own_row(self, now_us: int) -> None:
        state, publisher = self._state, self._state.publisher
        if publisher.get_due_us() <= now_us:
            record = publisher.describe_own_row(now_us)
            priority = Priority.URGENT if publisher.is_urgent else Priority.NORMAL
            form = max(record.form, Form.BRIEF)
            state.backlog.add_row(record.address, form, priority, now_us, now_us, 2)
            publisher.note_sent(record, now_us + OWN_RETRY_ROUNDS * self._period_us)

    def _add_request(self, packer: Packer, now_us: int) -> None:
        requester, schedule = self._replicator.requester, packer.header.schedule
        mutual = self._replicator.repair.mutual
        if request := mutual.build_request(packer.max_size_bytes - packer.size_bytes):
            if packer.add_fields(request=request):
                mutual.note_request_sent(request)
        elif requester.get_due_us() <= now_us and schedule and schedule.polls:
            source = requester.get_entry_source()
            if source is None or not self._state.directory.is_repeater(source):
                source = schedule.polls[0].address
            request = requester.build_request(source, REQUEST_ADDRESS_COUNT)
            if packer.add_fields(request=request):
                interval_us = self._context.scale_delay_us(REQUEST_INTERVAL_S)
                requester.note_request_sent(request, interval_us, now_us)

"""Fills one frame from a backlog. Nothing changes until the frame is sealed."""

from collections import Counter
from collections.abc import Callable, Iterable
from dataclasses import replace
from typing import Any

from alternatives.rooted.cells.records import Record
from alternatives.rooted.context import DISTANT_PAST_US
from alternatives.rooted.replication.backlog import Backlog, Priority, Task
from alternatives.rooted.replication.forms import describe_queued_rows
from alternatives.rooted.replication.state import NodeState
from alternatives.rooted.wire.envelope import OVERHEAD_SIZE_BYTES
from alternatives.rooted.wire.frames import (
    MAX_FRAME_SIZE_BYTES,
    Content,
    Entry,
    Header,
    Item,
    Role,
    Topic,
)
from cellmesh.protocol.effects import Transmission
from cellmesh.protocol.wire.bits import count_bytes

MAX_REFUSAL_COUNT = 3  # The search for items that fit ends after this many that do not.
MAX_RECORD_COUNT = 80
MIN_NOTICE_FRAME_BYTES = 60  # A shorter frame has no room to spare for shutdown notices.

TaskFilter = Callable[[Task], bool]


class Packer:
    def __init__(
        self, state: NodeState, backlog: Backlog, header: Header, size_bytes: int, now_us: int
    ) -> None:
        self._state = state
        self._backlog = backlog
        self._now_us = now_us
        self._items: list[Item] = []
        self.addresses: list[int] = []
        self.tasks: list[Task] = []
        self.refused_address: int | None = None  # The first row, if the last call added none.
        self.header = header
        self.content = Content()
        self.max_size_bytes = size_bytes
        self.can_overflow = True
        self.size_bytes = self.measure_content(self.content)
        is_wide = header.role in (Role.GATHER, Role.BROADCAST) or header.schedule is not None
        has_notices = (is_wide and size_bytes >= MIN_NOTICE_FRAME_BYTES) or state.owner.row.is_ended
        if has_notices and state.schedule and (sessions := state.shutdowns.list_sessions()):
            self.add_fields(ended_sessions=sessions if is_wide else sessions[:1])

    @property
    def is_empty(self) -> bool:
        return self.content.is_empty

    def add_fields(self, can_overflow: bool = False, **fields: Any) -> bool:
        """Set fields of the content if they fit. `can_overflow` exempts an empty frame's first."""
        content = replace(self.content, **fields)
        size_bytes = self.measure_content(content)
        can_overflow &= self.can_overflow and self.is_empty
        if size_bytes > (MAX_FRAME_SIZE_BYTES if can_overflow else self.max_size_bytes):
            return False
        self.content, self.size_bytes = content, size_bytes
        return True

    def add_own_record(self) -> bool:
        record = self._state.publisher.describe_own_row(self._now_us)
        return self.add_fields(can_overflow=True, own_record=record)

    def add_digests(self, topics: Iterable[Topic]) -> None:
        """A digest is withheld while news of its topic waits, which would explain a mismatch."""
        backlog, digests = self._backlog, list(self.content.digests)
        for topic in topics:
            if topic is Topic.HEADS:
                is_waiting = any(
                    isinstance(item, Entry) and not task.send_count and item not in self._items
                    for item, task in backlog.items.items()
                )
            else:
                is_waiting = any(
                    not task.send_count and address not in self.addresses
                    for address, task in backlog.rows.items()
                )
            if not is_waiting:
                digests[topic] = self._state.digests.compute_digest(topic)
        self.add_fields(digests=tuple(digests))

    def add_items(self, is_selected: TaskFilter) -> None:
        """Senders take turns, so that one sender's burst does not hold up the others."""
        turns: Counter[int] = Counter()
        ranked: list[tuple[tuple[int, ...], Item]] = []
        for task in self._backlog.items.values():
            if is_selected(task) and task.item is not None and task.item not in self._items:
                sender = task.item.id.sender if isinstance(task.item, Entry) else -1
                turns[sender] += task.priority is Priority.URGENT
                key = (task.priority, min(task.send_count, 1), turns[sender], len(ranked))
                ranked.append((key, task.item))
        refusal_count = 0
        for _, item in sorted(ranked, key=lambda pair: pair[0]):
            task, sent = self._backlog.items[item], self._state.rings.attach_heads(item)
            if task.ends_with_stub and task.remaining_count == 1 and isinstance(sent, Entry):
                sent = replace(sent, body=None)
            if self.add_fields(can_overflow=True, items=(*self.content.items, sent)):
                self._items.append(item)
                self.tasks.append(task)
            elif (refusal_count := refusal_count + 1) == MAX_REFUSAL_COUNT:
                return

    def add_rows(self, is_selected: TaskFilter) -> None:
        rows = self._backlog.rows
        addresses = [
            each for each in rows if is_selected(rows[each]) and each not in self.addresses
        ]
        addresses = sorted(addresses, key=self._rank_row)[:MAX_RECORD_COUNT]
        if self._state.schedule is None:
            groups = describe_queued_rows(self._state, addresses, self._now_us)
        else:
            groups = [self._describe_owner(address) for address in addresses]
        held, count = self.content.records, 0
        low, high = 1, len(groups)
        while low <= high:
            middle = high if not count and high == len(groups) else (low + high) // 2
            records = (*held, *(record for group in groups[:middle] for record in group))
            if self.add_fields(can_overflow=middle == 1, records=records):
                count, low = middle, middle + 1
            else:
                high = middle - 1
        if not count and groups and len(groups[0]) > 1 and self.is_empty:
            count = self.add_fields(can_overflow=True, records=(groups[0][0],))
        self.addresses += addresses[:count]
        self.tasks += (rows[address] for address in addresses[:count])
        self.refused_address = addresses[0] if addresses and not count else None

    def sync_entries(self) -> None:
        """An entry in a frame acknowledges it, so its body must be on this node's disk."""
        for item in self.content.items:
            if isinstance(item, Entry) and item.body is not None:
                self._state.rings.sync_entry(item.id)

    def seal_frame(self, get_repeat_delay_us: Callable[[Task], int]) -> Transmission:
        state, backlog, now_us = self._state, self._backlog, self._now_us
        self.sync_entries()
        state.shutdowns.note_sent(self.content.ended_sessions)
        for item in self._items:
            if self._note_sent(backlog.items[item], get_repeat_delay_us):
                del backlog.items[item]
        for address in self.addresses:
            if self._note_sent(backlog.rows[address], get_repeat_delay_us):
                del backlog.rows[address]
        if state.schedule is None or self.header.role is Role.BROADCAST:
            for record in self.content.records:
                state.announcements.note_record(record)
        return state.envelope.seal_frame(now_us, self.header, self.content)

    def _note_sent(self, task: Task, get_repeat_delay_us: Callable[[Task], int]) -> bool:
        """Return whether the task is finished."""
        task.send_count += 1
        task.remaining_count -= 1
        task.due_us = self._now_us + get_repeat_delay_us(task)
        return task.remaining_count <= 0

    def _rank_row(self, address: int) -> tuple[int, ...]:
        """Rows that arrived together stay together, because they are near and so code shorter."""
        task, announcement = (
            self._backlog.rows[address],
            self._state.announcements.table.get(address),
        )
        is_routine = task.priority is not Priority.URGENT
        time_us = task.since_us if announcement else DISTANT_PAST_US + task.since_us
        return is_routine and task.send_count > 0, task.send_count, is_routine, time_us, address

    def _describe_owner(self, address: int) -> list[Record]:
        task = self._backlog.rows[address]
        return self._state.announcements.describe_owner(
            address,
            task.form,
            1,
            task.priority is Priority.URGENT,
            self._now_us,
        )

    def measure_content(self, content: Content) -> int:
        body = self._state.envelope.encode_body(self._now_us, self.header, content)
        return OVERHEAD_SIZE_BYTES + count_bytes(body.size_bits)

"""The rows and items that wait to be sent. A row is encoded when it is sent, so changes merge."""

from dataclasses import dataclass, field
from enum import IntEnum

from alternatives.rooted.cells.records import Form
from alternatives.rooted.context import NEVER_US
from alternatives.rooted.wire.frames import Item

MAX_ITEM_COUNT = 1024  # Beyond it an item is dropped, and its origin or the digests recover it.
UNTIL_ACKNOWLEDGED = 1 << 30


class Priority(IntEnum):
    URGENT = 0  # Messages, statuses and shutdowns on their first way through the mesh.
    NORMAL = 1
    REPAIR = 2


@dataclass(slots=True, eq=False)
class Task:
    priority: Priority
    due_us: int
    since_us: int
    remaining_count: int
    send_count: int = 0
    form: Form = Form.FIX  # The least form in which a row must be sent.
    item: Item | None = None
    ends_with_stub: bool = False  # The last send of the entry omits its body.
    forward_us: int = NEVER_US  # When a repeater in rounds stops waiting for its poll.
    holders: set[int] = field(default_factory=set)  # The neighbours heard to send the same.

    @property
    def awaits_acknowledgement(self) -> bool:
        return self.remaining_count > UNTIL_ACKNOWLEDGED // 2


class Backlog:
    def __init__(self) -> None:
        self.rows: dict[int, Task] = {}  # By address; the replica holds the row.
        self.items: dict[Item, Task] = {}

    def __bool__(self) -> bool:
        return bool(self.rows or self.items)

    def add_row(
        self, address: int, form: Form, priority: Priority, due_us: int, now_us: int, count: int
    ) -> None:
        task = self.rows.get(address)
        if task is None or (task.send_count and task.priority is not Priority.URGENT):
            self.rows[address] = Task(priority, due_us, now_us, count, form=form)
        else:
            task.form, task.priority = max(task.form, form), min(task.priority, priority)
            task.due_us = min(task.due_us, due_us)
            task.holders.clear()
            task.remaining_count = max(task.remaining_count, count)

    def add_item(
        self, item: Item, priority: Priority, due_us: int, now_us: int, count: int
    ) -> None:
        task = self.items.get(item)
        if task is not None:
            task.due_us, task.priority = min(task.due_us, due_us), min(task.priority, priority)
            task.remaining_count = max(task.remaining_count, count)
        elif len(self.items) < MAX_ITEM_COUNT or count == UNTIL_ACKNOWLEDGED:
            self.items[item] = Task(priority, due_us, now_us, count, item=item)

    def list_tasks(self) -> list[Task]:
        return [*self.items.values(), *self.rows.values()]

    def list_unacknowledged_tasks(self) -> list[Task]:
        """Return the tasks of this node's own pending entries, in ring order."""
        return [task for task in self.items.values() if task.awaits_acknowledgement]

    def get_due_us(self, lowest_priority: Priority = Priority.REPAIR) -> int:
        return min(
            (task.due_us for task in self.list_tasks() if task.priority <= lowest_priority),
            default=NEVER_US,
        )

    def count_unsent_rows(self) -> int:
        return sum(not task.send_count for task in self.rows.values())

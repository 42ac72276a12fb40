"""The rows and items that this node must move toward the sequencer, until the log has them."""

from dataclasses import dataclass

from cellmesh.protocol.context import NEVER_US, SECOND_US
from cellmesh.protocol.wire.frames import Entry, Item

MAX_ITEM_COUNT = 1024
RECENTLY_LOGGED_US = 15 * SECOND_US


@dataclass(slots=True)
class Task:
    due_us: int
    since_us: int
    attempt_count: int = 0
    overheard_count: int = 0
    is_forced: bool = False  # Send it although the log's tables have it.
    is_named: bool = False  # The sender named this node as its next hop.
    source: int | None = None  # The node that last offered it.
    is_own: bool = False  # An unacknowledged entry of this node; it is never dropped.


class Custody:
    def __init__(self) -> None:
        self.rows: dict[int, Task] = {}  # By address; the replica holds the row.
        self.items: dict[Item, Task] = {}
        self._logged_us: dict[Item, int] = {}

    def add_row(self, address: int, due_us: int, now_us: int) -> Task:
        task = self.rows.get(address)
        if task is None or task.attempt_count or task.overheard_count:
            task = self.rows[address] = Task(due_us, now_us)
        task.due_us = min(task.due_us, due_us)
        return task

    def add_item(self, item: Item, due_us: int, now_us: int, is_named: bool = False) -> None:
        """Ignore an item that was just logged. Beyond `MAX_ITEM_COUNT`, its origin must retry."""
        task = self.items.get(item)
        if task is None:
            if len(self.items) >= MAX_ITEM_COUNT or self.is_recently_logged(item, now_us):
                return
            task = self.items[item] = Task(due_us, now_us)
        task.due_us = min(task.due_us, due_us)
        task.is_named |= is_named
        task.is_forced |= isinstance(item, Entry) and item.is_backfill

    def is_recently_logged(self, item: Item, now_us: int) -> bool:
        return now_us - self._logged_us.get(item, -NEVER_US) < RECENTLY_LOGGED_US

    def add_own_entry(self, entry: Entry, now_us: int) -> None:
        self.items[entry] = Task(now_us, now_us, is_own=True)

    def note_logged(self, item: Item, now_us: int) -> None:
        self._logged_us[item] = now_us
        task = self.items.get(item)
        if task is not None and not task.is_own:
            del self.items[item]

    def expire_history(self, now_us: int) -> None:
        self._logged_us = {
            item: logged_us
            for item, logged_us in self._logged_us.items()
            if now_us - logged_us < RECENTLY_LOGGED_US
        }

    def get_entry_due_us(self) -> int:
        return min(
            (task.due_us for item, task in self.items.items() if is_urgent(item, task)),
            default=NEVER_US,
        )

    def get_new_entry_due_us(self) -> int:
        """Return when an own message is due, unless an offer of any is unconfirmed."""
        tasks = [task for task in self.items.values() if task.is_own]
        if any(task.attempt_count for task in tasks):
            return NEVER_US
        return min((task.due_us for task in tasks), default=NEVER_US)

    def get_due_us(self) -> int:
        tasks = (*self.rows.values(), *self.items.values())
        return min((task.due_us for task in tasks), default=NEVER_US)


def is_urgent(item: Item, task: Task) -> bool:
    """Return whether the item is a message on its first way to the log."""
    return isinstance(item, Entry) and not task.is_forced

"""The current items, and those that have changed since the server's connection last asked."""

import threading
from collections.abc import Callable, Iterable
from typing import TypeVar

from cellmesh.gateways.bridge.items import Alert, Entry, Eviction, Item, Request
from cellmesh.gateways.bridge.store import BridgeStore, Forwarded, Record

# Of forwarded inbox entries, and of finished requests. It is below mosquitto's default queue of
# 1,000 messages, so a new subscriber gets all of them.
HISTORY_SIZE = 500

ItemT = TypeVar("ItemT", bound=Item)


class Feed:
    """Threads may share it. Hold `lock` between a read and a write that depends on it."""

    def __init__(self, store: BridgeStore) -> None:
        self.store = store
        self.lock = threading.RLock()
        self.handle_change: Callable[[], object] = lambda: None  # Must not block.
        self._items: dict[type, dict[str, Item]] = {}
        self._changes: dict[str, Item] = {}
        self._forwarded_keys: set[str] = set()
        self._added_entry_keys: set[str] = set()
        for record in store.read_records():
            if isinstance(record, Forwarded):
                self._forwarded_keys.add(record.key)
            else:
                self._get_table(type(record))[record.key] = record

    def get_item(self, item_type: type[ItemT], key: str) -> ItemT | None:
        with self.lock:
            return self._get_table(item_type).get(key)

    def list_items(self, item_type: type[ItemT]) -> list[ItemT]:
        """Return them in the order in which their keys were added."""
        with self.lock:
            return list(self._get_table(item_type).values())

    def set_item(self, item: Item) -> None:
        with self.lock:
            table = self._get_table(type(item))
            if table.get(item.key) == item:
                return
            table[item.key] = self._changes[item.key] = item
            if isinstance(item, Record):
                self.store.set_record(item.key, item)
            self.handle_change()

    def add_entries(self, entries: list[Entry]) -> None:
        """Skip repeats, and the forwarded entries that precede the history."""
        with self.lock:
            for index, entry in enumerate(entries, -len(entries)):
                is_needed = index >= -HISTORY_SIZE or not self.is_forwarded(entry)
                if is_needed and entry.key not in self._added_entry_keys:
                    self.set_item(entry)
                self._added_entry_keys.add(entry.key)

    def is_forwarded(self, entry: Entry) -> bool:
        return entry.key in self._forwarded_keys

    def take_changes(self, include_unchanged: bool = False) -> list[Item]:
        """Return alerts first."""
        with self.lock:
            items, self._changes = self._changes, {}
            if include_unchanged:
                items = {k: v for table in self._items.values() for k, v in table.items()} | items
        return sorted(items.values(), key=lambda item: not isinstance(item, Alert))

    def confirm_items(self, items: Iterable[Item]) -> None:
        """Record that the server has `items`, and evict what exceeds the history."""
        with self.lock:
            for item in items:
                if isinstance(item, Entry) and not self.is_forwarded(item):
                    self._forwarded_keys.add(item.key)
                    self.store.set_record(item.key, Forwarded(item.key))
            for entry in self.list_items(Entry)[:-HISTORY_SIZE]:
                if self.is_forwarded(entry):
                    self._evict_item(entry)
            finished = [each for each in self.list_items(Request) if each.is_finished]
            for request in finished[:-HISTORY_SIZE]:
                if request.key not in self._changes:
                    self._evict_item(request)
                    self.store.set_record(request.key, None)

    def _evict_item(self, item: Entry | Request) -> None:
        del self._items[type(item)][item.key]
        self._changes[item.key] = Eviction(item)
        self.handle_change()

    def _get_table(self, item_type: type[ItemT]) -> dict[str, ItemT]:
        return self._items.setdefault(item_type, {})  # type: ignore[return-value]

"""The current items, and those that have changed since the server's connection last asked."""

import threading
from collections.abc import Callable, Container, Iterable
from typing import TypeVar, cast

from msgspec.structs import replace

from cellmesh.client.model import InboxMessage
from cellmesh.gateways.bridge.items import (
    Alert,
    Entry,
    Eviction,
    Forwarded,
    Item,
    Marker,
    Outage,
    PrivateRecord,
    Record,
    Request,
    ServerContact,
    Shown,
)
from cellmesh.gateways.bridge.store import BridgeStore
from cellmesh.gateways.presentation import sort_calls

# Of forwarded inbox entries, and of finished requests. It is below mosquitto's default queue of
# 1,000 messages, so a new subscriber gets all of them.
HISTORY_SIZE = 500
MAX_OUTAGE_COUNT = 10
CONTACT_STORE_INTERVAL_S = 10

ItemT = TypeVar("ItemT", bound=Item | PrivateRecord)


class Feed:
    """Threads may share it. Hold `lock` between a read and a write that depends on it."""

    def __init__(self, store: BridgeStore) -> None:
        self.store = store
        self.lock = threading.RLock()
        self.handle_change: Callable[[], object] = lambda: None  # Must not block.
        # The lookup keys of the nodes and channels that the node knows, or has lost at a restart.
        self.recipient_keys: frozenset[str] = frozenset()
        self._items: dict[type, dict[str, Item | PrivateRecord]] = {}
        self._changes: dict[str, Item] = {}
        self._added_entry_keys: set[str] = set()
        for record in store.read_records():
            self._get_table(type(record))[record.key] = record
        self.is_new = not self._items
        # As in `ServerContact`, but current. A request that arrives now was made after it.
        self.contact_time = next((each.time for each in self.list_items(ServerContact)), None)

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

    def set_record(self, record: PrivateRecord) -> None:
        with self.lock:
            table = self._get_table(type(record))
            if table.get(record.key) != record:
                table[record.key] = record
                self.store.set_record(record.key, record)

    def remove_record(self, record: Record) -> None:
        with self.lock:
            del self._items[type(record)][record.key]
            self.store.set_record(record.key, None)

    def record_contact(self, start_time: float) -> None:
        """Call when the server has answered a request that was sent at Unix time `start_time`."""
        with self.lock:
            self.contact_time = start_time
            stored = self.list_items(ServerContact)
            if not stored or abs(start_time - stored[0].time) >= CONTACT_STORE_INTERVAL_S:
                self.set_record(ServerContact(start_time))

    def record_outage(self, end_time: float) -> None:
        """Call at a server's first answer, if it has kept nothing since the last contact."""
        with self.lock:
            if self.contact_time is not None:
                outages = self.list_items(Outage)
                is_extension = outages and outages[-1].end_time == self.contact_time
                start_time = outages[-1].start_time if is_extension else self.contact_time
                self.set_item(Outage(start_time, end_time))
            self.contact_time = end_time
            self.set_record(ServerContact(end_time))
            for outage in self.list_items(Outage)[:-MAX_OUTAGE_COUNT]:
                self.evict_item(outage)

    def add_entries(self, entries: list[Entry]) -> None:
        """Skip repeats, and the forwarded entries that precede the history."""
        with self.lock:
            for index, entry in enumerate(entries, -len(entries)):
                is_needed = index >= -HISTORY_SIZE or not self.is_forwarded(entry)
                if is_needed and entry.key not in self._added_entry_keys:
                    self.set_item(entry)
                self._added_entry_keys.add(entry.key)

    def is_forwarded(self, entry: Entry) -> bool:
        return self.get_item(Forwarded, entry.key) is not None

    def record_shown(self, items: Iterable[Item]) -> None:
        """Call at the server's confirmation, before the next request is read from it.

        A request that the server sent earlier cannot refer to `items`.
        """
        for item in items:
            if isinstance(item, Alert) or (isinstance(item, Marker) and item.is_active):
                shown = _create_shown(item)
                if not self.is_shown(item):
                    has_predecessor = self.get_item(Shown, shown.key) is not None
                    self.set_record(replace(shown, has_predecessor=has_predecessor))

    def is_shown(self, item: Alert | Marker) -> bool:
        shown = _create_shown(item)
        stored = self.get_item(Shown, shown.key)
        return stored is not None and stored.version == shown.version

    def take_changes(self, include_unchanged: bool = False) -> list[Item]:
        """Return alerts first."""
        with self.lock:
            items, self._changes = self._changes, {}
            if include_unchanged:
                tables = (table for kind, table in self._items.items() if issubclass(kind, Item))
                items = {k: cast(Item, v) for table in tables for k, v in table.items()} | items
        alerts = sort_calls(item for item in items.values() if isinstance(item, Alert))
        return [*alerts, *(item for item in items.values() if not isinstance(item, Alert))]

    def list_new_alerts(self) -> list[Alert]:
        """Return those that the server has yet to confirm, in their radios' order."""
        with self.lock:
            alerts = self.list_items(Alert)
            return sort_calls(x for x in alerts if not (self.is_shown(x) or x.is_converted))

    def add_preceding_alerts(self, new_alerts: list[Alert]) -> list[Alert]:
        """Add their radios' changed alerts and last other one, whose end may not have been sent."""
        new_keys, addresses = {x.key for x in new_alerts}, {x.address for x in new_alerts}
        with self.lock:
            alerts = sort_calls(x for x in self.list_items(Alert) if x.address in addresses)
            last_keys = {x.address: x.key for x in alerts if x.key not in new_keys}
            keys = new_keys | set(last_keys.values())
            return [x for x in alerts if x.key in keys or x.key in self._changes]

    def list_urgent_entries(
        self, skipped_keys: Container[str], repeated_keys: Container[str] = ()
    ) -> list[Entry]:
        """Return the urgent messages that are not forwarded, each after its sender's earlier ones.

        Of a sender's forwarded entries, the result has only those in `repeated_keys`.
        """
        addresses, entries = set(), []  # The addresses of the urgent messages' senders.
        with self.lock:
            for entry in reversed(self.list_items(Entry)):
                item = entry.inbox_item
                is_new = not (entry.key in skipped_keys or self.is_forwarded(entry))
                if is_new and isinstance(item, InboxMessage) and item.urgent:
                    addresses.add(item.sender_address)
                if item.sender_address in addresses and (is_new or entry.key in repeated_keys):
                    entries.append(entry)
        return entries[::-1]

    def confirm_items(self, items: list[Item]) -> None:
        """Record that the server has `items`, and evict what exceeds the history."""
        with self.lock:
            self.record_shown(items)
            for item in items:
                if isinstance(item, Entry):
                    self.set_record(Forwarded(item.key))
            for entry in self.list_items(Entry)[:-HISTORY_SIZE]:
                if self.is_forwarded(entry):
                    self.evict_item(entry)
            finished = [each for each in self.list_items(Request) if each.is_finished]
            for request in finished[:-HISTORY_SIZE]:
                if request.key not in self._changes:
                    self.evict_item(request)

    def evict_item(self, item: Alert | Entry | Request | Outage) -> None:
        """Hold `lock`."""
        if isinstance(item, Alert):
            self.remove_record(_create_shown(item))
        if isinstance(item, Entry):
            del self._items[Entry][item.key]
        else:
            self.remove_record(item)
        self._changes[item.key] = Eviction(item)
        self.handle_change()

    def _get_table(self, item_type: type[ItemT]) -> dict[str, ItemT]:
        return self._items.setdefault(item_type, {})  # type: ignore[return-value]


def _create_shown(item: Alert | Marker) -> Shown:
    """A call keeps its key, whatever its version."""
    return Shown(item.key, item.version if isinstance(item, Marker) else None)

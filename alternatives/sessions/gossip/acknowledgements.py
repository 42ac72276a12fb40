"""The entries that a relay has to acknowledge, and what another relay's acknowledgement covers."""

from collections.abc import Iterable, Iterator
from itertools import islice

from alternatives.sessions.entries import Entry, Key, Message, Receipt
from alternatives.sessions.store import EntryStore
from alternatives.sessions.wire.frame_codec import FrameBody
from alternatives.sessions.wire.frames import Acknowledgement, Update

MAX_ITEM_COUNT = 4  # A quarter of the shortest turn.


def _iterate_run(store: EntryStore, entry: Entry | None) -> Iterator[Entry]:
    """Yield `entry`, and then each lower number of its session until one is not held."""
    while entry is not None:
        yield entry
        if not isinstance(entry, Message | Receipt):
            return
        entry = store.get_entry((*entry.key[:-1], entry.id.number - 1))


def list_acknowledged_entries(
    store: EntryStore, item: Acknowledgement, awaited_keys: Iterable[Key]
) -> list[Entry]:
    """Return what `item` covers, if it names one of `awaited_keys`."""
    entries = filter(None, map(store.get_entry, awaited_keys))
    named = next((entry for entry in entries if entry.fingerprint == item.fingerprint), None)
    return list(islice(_iterate_run(store, named), 1 + item.predecessor_count))


class PendingAcknowledgements:
    def __init__(self, store: EntryStore) -> None:
        self._store = store
        self.demands: dict[Key, float] = {}  # The overheard exposure that would make one needless.

    def add_exposure(self, key: Key, exposure: float) -> None:
        """Take another relay's echo or acknowledgement, which the sender may have heard too."""
        if (demand := self.demands.pop(key, 0) - exposure) > 0:
            self.demands[key] = demand

    def count_bits(self, body: FrameBody) -> int:
        return sum(map(body.count_bits, self._list_items(body)))

    def flush_items(self, body: FrameBody) -> None:
        """Add the items that fit. The sender of any other entry repeats it."""
        for item in self._list_items(body):
            body.add_item(item)
        self.demands.clear()

    def _list_items(self, body: FrameBody) -> list[Acknowledgement]:
        """Return items for the pending entries that `body` does not echo."""
        keys = self.demands.keys() - {
            each.content.key for each in body.items if type(each) is Update
        }
        items = []
        # A session's repeats use report slots, but any other entry's take the windows.
        for key in sorted(keys, key=lambda each: (each[0] != "session", each), reverse=True):
            if key in keys and (run := list(_iterate_run(self._store, self._store.get_entry(key)))):
                items.append(Acknowledgement(run[0].fingerprint, len(run) - 1))
                keys.difference_update(entry.key for entry in run)
        return items[:MAX_ITEM_COUNT]

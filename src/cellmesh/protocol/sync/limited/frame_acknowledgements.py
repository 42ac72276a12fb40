"""One acknowledgement for all records of a frame. Without one, a sender repeats them all.

Its fingerprint is the XOR of theirs, so any node that has sent or heard that frame can expand it.
"""

from collections.abc import Iterable
from functools import reduce
from operator import xor

from cellmesh.protocol.core.records import Record
from cellmesh.protocol.core.store import RecordStore
from cellmesh.protocol.sync.acknowledgements import (
    PendingAcknowledgements,
    list_acknowledged_records,
)
from cellmesh.protocol.sync.fragments import get_short_fingerprint
from cellmesh.protocol.wire.frame_codec import FrameBody
from cellmesh.protocol.wire.frames import Acknowledgement, Item, Update

MAX_FRAME_COUNT = 64  # Those of about ten minutes, if each window has one.


class FrameLog:
    def __init__(self) -> None:
        self.frames: dict[int, tuple[Record, ...]] = {}  # By fingerprint, the oldest first.

    def note_frame(self, items: Iterable[Item]) -> None:
        contents = (each.content for each in items if isinstance(each, Update))
        records = tuple(dict.fromkeys(each for each in contents if isinstance(each, Record)))
        if len(records) > 1:
            fingerprint = reduce(xor, map(get_short_fingerprint, records))
            self.frames[fingerprint] = self.frames.pop(fingerprint, records)
            if len(self.frames) > MAX_FRAME_COUNT:
                del self.frames[next(iter(self.frames))]

    def expand_items(self, items: Iterable[Item]) -> tuple[Item, ...]:
        """Replace each acknowledgement of a frame with one for each of its records."""
        expanded: list[Item] = []
        for item in items:
            if isinstance(item, Acknowledgement) and item.fingerprint in self.frames:
                fingerprints = map(get_short_fingerprint, self.frames[item.fingerprint])
                expanded += (Acknowledgement(each, 0) for each in fingerprints)
            else:
                expanded.append(item)
        return tuple(expanded)


class FrameAcknowledgements(PendingAcknowledgements):
    def __init__(self, store: RecordStore, log: FrameLog) -> None:
        super().__init__(store)
        self._log = log

    def flush_items(self, body: FrameBody) -> None:
        """Those that do not fit stay pending, because their senders' retries cost more."""
        for item in self._list_items(body):
            body.add_item(item)
        for record in self._list_covered_records(body.items):
            if self._demands.get(record.key, (None,))[0] == record:
                del self._demands[record.key]

    def _list_items(self, body: FrameBody) -> list[Acknowledgement]:
        pending = dict.fromkeys(self.list_records())
        covered, items = self._list_covered_records(body.items), []
        for fingerprint, records in reversed(self._log.frames.items()):
            # An owner must get no acknowledgement of a version that this relay has refused.
            if sum(x in pending and x not in covered for x in records) > 1 and all(
                x in pending or self._store.get_record(x.key) == x for x in records
            ):
                items.append(Acknowledgement(fingerprint, 0))
                covered.update(records)
        return items + self._list_record_items(covered)

    def _list_covered_records(self, items: Iterable[Item]) -> set[Record]:
        records, covered = self.list_records(), set[Record]()
        for item in self._log.expand_items(items):
            if isinstance(item, Acknowledgement):
                covered.update(list_acknowledged_records(self._store, item, records))
            elif isinstance(item, Update) and isinstance(item.content, Record):
                covered.add(item.content)
        return covered

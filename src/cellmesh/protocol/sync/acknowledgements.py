"""The records that a relay has to acknowledge, and what another relay's acknowledgement covers."""

from collections.abc import Iterable, Iterator
from itertools import islice

from cellmesh.protocol.core.records import Key, Message, Record
from cellmesh.protocol.core.store import RecordStore
from cellmesh.protocol.sync.fragments import get_short_fingerprint
from cellmesh.protocol.wire.frame_codec import FrameBody
from cellmesh.protocol.wire.frames import Acknowledgement, Update

MAX_ITEM_COUNT = 4  # A quarter of the shortest turn.


def _iterate_run(store: RecordStore, record: Record | None) -> Iterator[Record]:
    """Yield `record`, and for a message each lower number of its session while it has a body."""
    while record is not None:
        yield record
        if not isinstance(record, Message):
            return
        record = store.get_record((record.owner, record.session_id, record.number - 1))
        if isinstance(record, Message) and record.body is None:
            return


def list_acknowledged_records(
    store: RecordStore, item: Acknowledgement, awaited: Iterable[Record]
) -> list[Record]:
    """Return what `item` covers, if it names one of `awaited`."""
    named = next(
        (each for each in awaited if get_short_fingerprint(each) == item.fingerprint), None
    )
    return list(islice(_iterate_run(store, named), 1 + item.predecessor_count))


class PendingAcknowledgements:
    def __init__(self, store: RecordStore) -> None:
        self._store = store
        # With the overheard exposure that would make each needless.
        self._demands: dict[Key, tuple[Record, float]] = {}

    def add_record(self, record: Record, demand: float) -> None:
        self._demands[record.key] = (record, demand)

    def list_records(self) -> list[Record]:
        return [record for record, _ in self._demands.values()]

    def add_exposure(self, record: Record, exposure: float) -> None:
        """Take another relay's echo or acknowledgement, which the sender may have heard too."""
        if (pending := self._demands.pop(record.key, None)) and pending[1] > exposure:
            self._demands[record.key] = (pending[0], pending[1] - exposure)

    def count_bits(self, body: FrameBody) -> int:
        return sum(map(body.count_bits, self._list_items(body)))

    def flush_items(self, body: FrameBody) -> None:
        """Add the items that fit. The sender of any other record repeats it."""
        for item in self._list_items(body):
            body.add_item(item)
        self._demands.clear()

    def _list_items(self, body: FrameBody) -> list[Acknowledgement]:
        """Return items for the pending records that `body` does not echo."""
        contents = (each.content for each in body.items if type(each) is Update)
        return self._list_record_items({each for each in contents if isinstance(each, Record)})

    def _list_record_items(self, covered: set[Record]) -> list[Acknowledgement]:
        items = []
        for _, (record, _) in sorted(self._demands.items(), reverse=True):
            if record not in covered:
                run = list(_iterate_run(self._store, record))
                items.append(Acknowledgement(get_short_fingerprint(record), len(run) - 1))
                covered.update(run)
        return items[:MAX_ITEM_COUNT]

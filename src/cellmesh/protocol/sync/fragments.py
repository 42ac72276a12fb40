"""Fragmentation and reassembly of the records that do not fit into a frame."""

from cellmesh.protocol.core.records import Message, Record, compute_fingerprint
from cellmesh.protocol.effects import Purpose
from cellmesh.protocol.provisioning import Network
from cellmesh.protocol.values import MessageId
from cellmesh.protocol.wire.bits import MalformedFrameError
from cellmesh.protocol.wire.frame_codec import FrameBody, decode_record, encode_record
from cellmesh.protocol.wire.frames import FINGERPRINT_BITS, Fragment, Item, Update

MAX_TRACKED_RECORD_COUNT = 256  # Of each kind: incomplete, and complete. The oldest is forgotten.
MIN_FRAGMENT_SIZE_BYTES = 12  # Unless it is the last. Its header takes 9 more.


def get_short_fingerprint(record: Record) -> int:
    return compute_fingerprint(record) >> 64 - FINGERPRINT_BITS


class Fragmenter:
    def __init__(self, network: Network) -> None:
        self._network = network
        # By fingerprint and size: the bytes, and a bit for each one that has arrived.
        self._parts: dict[tuple[int, int], tuple[bytearray, int]] = {}
        self._records: dict[int, Record] = {}  # Those split or reassembled here, by fingerprint.

    def add_fragment(
        self,
        body: FrameBody,
        update: Update,
        offset: int,
        purpose: Purpose | None = None,
        reserved_bits: int = 0,
    ) -> Fragment | None:
        """Add as much of the record of `update`, from `offset`, as fits."""
        record = update.content
        assert not isinstance(record, Fragment)
        data = encode_record(self._network, record)
        offset *= offset < len(data)
        rest = Fragment(get_short_fingerprint(record), len(data), offset, data[offset:])
        excess_bits = (
            body.count_bits(update._replace(content=rest)) + reserved_bits - body.free_bits
        )
        size_bytes = len(rest.data) - max(0, (excess_bits + 7) // 8)
        if size_bytes < min(MIN_FRAGMENT_SIZE_BYTES, len(rest.data)):
            return None
        fragment = rest._replace(data=rest.data[:size_bytes])
        body.add_item(update._replace(content=fragment), purpose)
        self._remember_record(record)
        return fragment

    def merge_fragment(self, fragment: Fragment) -> Record | None:
        """Return the fragment's record, once this node has all its bytes."""
        fingerprint, size_bytes, offset, data = fragment
        if (record := self._records.get(fingerprint)) is not None:
            return record
        buffer, mask = self._parts.pop(fragment[:2], (bytearray(size_bytes), 0))
        buffer[offset : offset + len(data)] = data
        mask |= (1 << len(data)) - 1 << offset
        if mask.bit_count() < size_bytes:
            self._parts[fragment[:2]] = (buffer, mask)
            if len(self._parts) > MAX_TRACKED_RECORD_COUNT:
                del self._parts[next(iter(self._parts))]
            return None
        try:
            record = decode_record(self._network, bytes(buffer))
        except MalformedFrameError:
            return None
        if get_short_fingerprint(record) != fingerprint:
            return None
        self._remember_record(record)
        return record

    def list_message_ids(self, items: list[Item]) -> tuple[MessageId, ...]:
        contents = (item.content for item in items if isinstance(item, Update))
        records = (
            self._records.get(each.fingerprint) if isinstance(each, Fragment) else each
            for each in contents
        )
        messages = (each for each in records if isinstance(each, Message) and each.body is not None)
        return tuple(dict.fromkeys(each.id for each in messages))

    def _remember_record(self, record: Record) -> None:
        self._records[get_short_fingerprint(record)] = record
        if len(self._records) > MAX_TRACKED_RECORD_COUNT:
            del self._records[next(iter(self._records))]

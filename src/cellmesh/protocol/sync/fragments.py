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
    return _compute_bundle_fingerprint((record,))


def _compute_bundle_fingerprint(records: tuple[Record, ...]) -> int:
    fields = records[0] if len(records) == 1 else records
    return compute_fingerprint(fields) >> 64 - FINGERPRINT_BITS


class Fragmenter:
    """A record is split together with its attachments, as one bundle that ends with it."""

    def __init__(self, network: Network) -> None:
        self._network = network
        # By fingerprint and size: the bytes, and a bit for each one that has arrived.
        self._parts: dict[tuple[int, int], tuple[bytearray, int]] = {}
        self._bundles: dict[int, tuple[Record, ...]] = {}  # Split or reassembled, by fingerprint.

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
        bundle, update = (*update.attachments, record), update._replace(attachments=())
        data = b"".join(encode_record(self._network, each) for each in bundle)
        offset *= offset < len(data)
        rest = Fragment(_compute_bundle_fingerprint(bundle), len(data), offset, data[offset:])
        excess_bits = (
            body.count_bits(update._replace(content=rest)) + reserved_bits - body.free_bits
        )
        size_bytes = len(rest.data) - max(0, (excess_bits + 7) // 8)
        if size_bytes < min(MIN_FRAGMENT_SIZE_BYTES, len(rest.data)):
            return None
        fragment = rest._replace(data=rest.data[:size_bytes])
        body.add_item(update._replace(content=fragment), purpose)
        self._remember_bundle(bundle)
        return fragment

    def merge_fragment(self, fragment: Fragment) -> Record | None:
        """Return the fragment's record, once this node has all its bytes."""
        fingerprint, size_bytes, offset, data = fragment
        if (bundle := self._bundles.get(fingerprint)) is not None:
            return bundle[-1]
        buffer, mask = self._parts.pop(fragment[:2], (bytearray(size_bytes), 0))
        buffer[offset : offset + len(data)] = data
        mask |= (1 << len(data)) - 1 << offset
        if mask.bit_count() < size_bytes:
            self._parts[fragment[:2]] = (buffer, mask)
            if len(self._parts) > MAX_TRACKED_RECORD_COUNT:
                del self._parts[next(iter(self._parts))]
            return None
        bundle = ()
        try:
            while buffer:
                bundle += (decode_record(self._network, bytes(buffer)),)
                del buffer[: len(encode_record(self._network, bundle[-1]))]
        except MalformedFrameError:
            return None
        if _compute_bundle_fingerprint(bundle) != fingerprint:
            return None
        self._remember_bundle(bundle)
        return bundle[-1]

    def list_attachments(self, fragment: Fragment) -> tuple[Record, ...]:
        """Call this once `merge_fragment` has returned the record."""
        return self._bundles[fragment.fingerprint][:-1]

    def list_message_ids(self, items: list[Item]) -> tuple[MessageId, ...]:
        contents = (item.content for item in items if isinstance(item, Update))
        records = (
            self._bundles.get(each.fingerprint, (None,))[-1] if isinstance(each, Fragment) else each
            for each in contents
        )
        messages = (each for each in records if isinstance(each, Message) and each.body is not None)
        return tuple(dict.fromkeys(each.id for each in messages))

    def _remember_bundle(self, bundle: tuple[Record, ...]) -> None:
        self._bundles[_compute_bundle_fingerprint(bundle)] = bundle
        if len(self._bundles) > MAX_TRACKED_RECORD_COUNT:
            del self._bundles[next(iter(self._bundles))]

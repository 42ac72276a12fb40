"""Fragmentation and reassembly of the records that do not fit into a frame.

Each fragment has other symbols of an erasure code. So a receiver needs only enough bytes, from any
senders and any passes, and not each part. An offset counts how far a sender's pass has got.
"""

import random

from cellmesh.protocol.core.records import Message, Record, compute_fingerprint
from cellmesh.protocol.effects import Purpose
from cellmesh.protocol.provisioning import Network
from cellmesh.protocol.values import MessageId
from cellmesh.protocol.wire.bits import MalformedFrameError
from cellmesh.protocol.wire.erasure_code import SYMBOL_SIZE_BYTES, interpolate_symbols
from cellmesh.protocol.wire.frame_codec import (
    MAX_RECORD_SIZE_BYTES,
    FrameBody,
    decode_record,
    encode_record,
)
from cellmesh.protocol.wire.frames import FINGERPRINT_BITS, SERIES_BITS, Fragment, Item, Update

MAX_TRACKED_RECORD_COUNT = 256  # Of each kind: incomplete, and complete. The oldest is forgotten.
MIN_FRAGMENT_SIZE_BYTES = 12  # Unless it is the last. Its header takes 10 more.
FIRST_POINT = MAX_RECORD_SIZE_BYTES // SYMBOL_SIZE_BYTES  # A record's own symbols precede it.
SERIES_POINT_COUNT = 1024  # Between the first points of two series.


def get_short_fingerprint(record: Record) -> int:
    return _compute_bundle_fingerprint((record,))


def _compute_bundle_fingerprint(records: tuple[Record, ...]) -> int:
    fields = records[0] if len(records) == 1 else records
    return compute_fingerprint(fields) >> 64 - FINGERPRINT_BITS


def _list_points(fragment: Fragment) -> range:
    first = (
        FIRST_POINT + fragment.series * SERIES_POINT_COUNT + fragment.offset // SYMBOL_SIZE_BYTES
    )
    return range(first, first + len(fragment.data) // SYMBOL_SIZE_BYTES)


class Fragmenter:
    """A record is split together with its attachments, as one bundle that ends with it."""

    def __init__(self, network: Network) -> None:
        self._network = network
        self._parts: dict[tuple[int, int], dict[int, bytes]] = {}  # By fingerprint, size and point.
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
        data += bytes(len(data) % SYMBOL_SIZE_BYTES)
        offset = (offset - offset % SYMBOL_SIZE_BYTES) * (offset < len(data))
        series = random.Random(body.origin.salt).getrandbits(SERIES_BITS)
        fingerprint = _compute_bundle_fingerprint(bundle)
        rest = Fragment(fingerprint, len(data), offset, data[offset:], series)
        excess_bits = (
            body.count_bits(update._replace(content=rest)) + reserved_bits - body.free_bits
        )
        size_bytes = len(rest.data) - max(0, (excess_bits + 7) // 8)
        size_bytes -= size_bytes % SYMBOL_SIZE_BYTES
        if size_bytes < min(MIN_FRAGMENT_SIZE_BYTES, len(rest.data)):
            return None
        targets = _list_points(rest)[: size_bytes // SYMBOL_SIZE_BYTES]
        points = range(len(data) // SYMBOL_SIZE_BYTES)
        fragment = rest._replace(data=interpolate_symbols(points, data, targets))
        body.add_item(update._replace(content=fragment), purpose)
        self._remember_bundle(bundle)
        return fragment

    def merge_fragment(self, fragment: Fragment) -> Record | None:
        """Return the fragment's record, once this node has as many bytes as that has."""
        fingerprint, size_bytes, _, data, _ = fragment
        if (bundle := self._bundles.get(fingerprint)) is not None:
            return bundle[-1]
        symbols = self._parts.pop(fragment[:2], {})
        for index, point in enumerate(_list_points(fragment)):
            symbols[point] = data[index * SYMBOL_SIZE_BYTES : (index + 1) * SYMBOL_SIZE_BYTES]
        if len(symbols) * SYMBOL_SIZE_BYTES < size_bytes:
            self._parts[fragment[:2]] = symbols
            if len(self._parts) > MAX_TRACKED_RECORD_COUNT:
                del self._parts[next(iter(self._parts))]
            return None
        targets = range(-(-size_bytes // SYMBOL_SIZE_BYTES))
        buffer = bytearray(interpolate_symbols(tuple(symbols), b"".join(symbols.values()), targets))
        bundle = ()
        try:
            while len(buffer) >= SYMBOL_SIZE_BYTES:  # Less is padding.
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

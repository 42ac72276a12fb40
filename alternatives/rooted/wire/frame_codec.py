"""Bit coding of a frame's body: the sender's epoch, a header and the content.

Decoders are pure and return immutable values, so their caches never change a result.
"""

from functools import lru_cache
from typing import NamedTuple

from alternatives.rooted.cells.rows import TICK_US
from alternatives.rooted.context import SECOND_US
from alternatives.rooted.wire.frames import (
    BUCKET_HASH_BITS,
    DIGEST_BITS,
    HEAD_CODE_BITS,
    SALT_BITS,
    SESSION_TAG_BITS,
    Content,
    EndedSession,
    Header,
    HeadVector,
    Interval,
    Liveness,
    MissingRange,
    Request,
    Summary,
    Topic,
)
from alternatives.rooted.wire.header_codec import read_header
from alternatives.rooted.wire.item_codec import (
    END_CODE,
    ImpliedStream,
    encode_item,
    get_next_implied_stream,
    read_item,
)
from alternatives.rooted.wire.record_codec import (
    encode_own_record,
    encode_records,
    get_gap_order,
    read_address,
    read_own_record,
    read_records,
)
from alternatives.rooted.wire.value_codec import (
    MAX_WIRE_EPOCH,
    SESSION_ID_BITS,
    read_age,
    write_age,
)
from cellmesh.protocol.effects import Purpose
from cellmesh.protocol.provisioning import ADDRESS_BITS, MAX_NODE_COUNT, Network
from cellmesh.protocol.wire.bits import BitReader, BitWriter

MAX_BUCKET_COUNT = 128
MAX_INTERVAL_COUNT = 4
INTERVAL_UNIT_US = 2 * SECOND_US
SPAN_ORDER = 4  # Of the lengths, or in a sparse list of the gaps. The other order is 0.
SPARSE_SPAN_SIZE = 10


class Author(NamedTuple):
    """What the envelope tells about a frame's sender, so that its content can omit it."""

    address: int
    session_id: int
    tick: int


class Body(NamedTuple):
    epoch: int
    header: Header
    content: Content


def encode_request(network: Network, request: Request) -> BitWriter:
    writer = BitWriter()
    writer.write_bits(request.server, ADDRESS_BITS)
    writer.write_unsigned(len(request.addresses))
    previous = 0
    for address in request.addresses:
        writer.write_unsigned(address - previous, get_gap_order(network, len(request.addresses)))
        previous = address
    writer.write_unsigned(len(request.ranges))
    for missing in request.ranges:
        writer.write_bits(missing.sender, ADDRESS_BITS)
        writer.write_bits(missing.session_tag, SESSION_TAG_BITS)
        writer.write_unsigned(missing.first_number - 1)
        writer.write_unsigned(missing.entry_count)
    writer.write_unsigned(len(request.summaries))
    for summary in request.summaries:
        writer.write_bits(summary.topic, 1)
        writer.write_bits(summary.salt, SALT_BITS)
        writer.write_unsigned(len(summary.hashes) - 1, 3)
        for value in summary.hashes:
            writer.write_bits(value, BUCKET_HASH_BITS)
    writer.write_flag(request.is_mutual)
    writer.write_unsigned(len(request.intervals))
    for interval in request.intervals:
        writer.write_bits(interval.topic, 1)
        write_age(writer, interval.start_age_us, INTERVAL_UNIT_US)
        write_age(writer, interval.end_age_us, INTERVAL_UNIT_US)
    if writer.write_flag(request.heads is not None) and request.heads:
        _write_head_vector(writer, request.heads)
    writer.attribute_bits(Purpose.REPAIR, writer.size_bits)
    return writer


def _write_head_vector(writer: BitWriter, vector: HeadVector) -> None:
    writer.write_bits(vector.first_address, ADDRESS_BITS)
    writer.write_bits(vector.address_count - 1, ADDRESS_BITS)
    writer.write_bits(vector.salt, SALT_BITS)
    writer.write_unsigned(len(vector.codes), 4)
    end = 0
    for offset, code in vector.codes:
        writer.write_unsigned(offset - end, 1)
        writer.write_bits(code, HEAD_CODE_BITS)
        end = offset + 1


def _read_head_vector(reader: BitReader) -> HeadVector:
    first, address_count = reader.read_bits(ADDRESS_BITS), reader.read_bits(ADDRESS_BITS) + 1
    salt, offset, codes = reader.read_bits(SALT_BITS), -1, []
    for _ in range(reader.read_unsigned(4, address_count)):
        offset += 1 + reader.read_unsigned(1, address_count - 2 - offset)
        codes.append((offset, reader.read_bits(HEAD_CODE_BITS)))
    return HeadVector(first, address_count, salt, tuple(codes))


def _read_summary(reader: BitReader) -> Summary:
    topic, salt = Topic(reader.read_bits(1)), reader.read_bits(SALT_BITS)
    bucket_count = reader.read_unsigned(3, MAX_BUCKET_COUNT - 1) + 1
    return Summary(
        topic, salt, tuple(reader.read_bits(BUCKET_HASH_BITS) for _ in range(bucket_count))
    )


def _read_request(reader: BitReader, network: Network) -> Request:
    server, address_count = reader.read_bits(ADDRESS_BITS), reader.read_unsigned(0, MAX_NODE_COUNT)
    addresses = [0]
    for _ in range(address_count):
        addresses.append(read_address(reader, addresses[-1], get_gap_order(network, address_count)))
    ranges = tuple(
        MissingRange(
            reader.read_bits(ADDRESS_BITS),
            reader.read_bits(SESSION_TAG_BITS),
            reader.read_unsigned() + 1,
            reader.read_unsigned(),
        )
        for _ in range(reader.read_unsigned(0, MAX_NODE_COUNT))
    )
    summaries = tuple(_read_summary(reader) for _ in range(reader.read_unsigned(0, len(Topic))))
    is_mutual = reader.read_flag()
    intervals = tuple(
        Interval(
            Topic(reader.read_bits(1)),
            read_age(reader, INTERVAL_UNIT_US),
            read_age(reader, INTERVAL_UNIT_US),
        )
        for _ in range(reader.read_unsigned(0, MAX_INTERVAL_COUNT))
    )
    heads = _read_head_vector(reader) if reader.read_flag() else None
    return Request(server, tuple(addresses[1:]), ranges, summaries, is_mutual, intervals, heads)


def _write_liveness(writer: BitWriter, liveness: Liveness) -> None:
    start_bits = writer.size_bits
    write_age(writer, liveness.age_us, TICK_US)
    writer.write_unsigned(len(liveness.spans))
    is_sparse = all(len(span) <= SPARSE_SPAN_SIZE for span in liveness.spans)
    gap_order = SPAN_ORDER * writer.write_flag(is_sparse)
    end = 0
    for span in liveness.spans:
        writer.write_unsigned(span.start - end, gap_order)
        writer.write_unsigned(len(span) - 1, SPAN_ORDER - gap_order)
        end = span.stop
    writer.attribute_bits(Purpose.LIVENESS, writer.size_bits - start_bits)


def _read_liveness(reader: BitReader) -> Liveness:
    age_us, end, spans = read_age(reader, TICK_US), 0, []
    span_count = reader.read_unsigned(0, MAX_NODE_COUNT)
    gap_order = SPAN_ORDER * reader.read_flag()
    for _ in range(span_count):
        start = end + reader.read_unsigned(gap_order, MAX_NODE_COUNT - 1 - end)
        end = start + 1 + reader.read_unsigned(SPAN_ORDER - gap_order, MAX_NODE_COUNT - 1 - start)
        spans.append(range(start, end))
    return Liveness(age_us, tuple(spans))


def encode_content(network: Network, content: Content, author: Author | None) -> BitWriter:
    """`author` is None in a broadcast and its pass, whose content has more than one sender."""
    writer = BitWriter()
    if author is not None:
        writer.write_flag(content.own_record is not None)
        if content.own_record is not None:
            writer.append_writer(encode_own_record(network, content.own_record, author.tick))
    if writer.write_flag(bool(content.records)):
        writer.append_writer(encode_records(network, content.records))
    has_digest = content.digests != (None, None)
    if writer.write_flag(
        has_digest or bool(content.liveness or content.request or content.ended_sessions)
    ):
        for digest in content.digests:
            writer.write_flag(digest is not None)
            if digest is not None:
                writer.write_bits(digest, DIGEST_BITS)
                writer.attribute_bits(Purpose.SUMMARIES, DIGEST_BITS)
        writer.write_flag(content.liveness is not None)
        if content.liveness is not None:
            _write_liveness(writer, content.liveness)
        writer.write_flag(content.request is not None)
        if content.request is not None:
            writer.append_writer(encode_request(network, content.request))
        writer.write_rice(len(content.ended_sessions), 0)
        for address, session_id in content.ended_sessions:
            writer.write_bits(address, ADDRESS_BITS)
            writer.write_bits(session_id, SESSION_ID_BITS)
            writer.attribute_bits(Purpose.LIVENESS, ADDRESS_BITS + SESSION_ID_BITS)
    implied: ImpliedStream = author and author[:2]
    for item in content.items:
        writer.append_writer(encode_item(item, implied))
        implied = get_next_implied_stream(item, implied)
    writer.write_rice(END_CODE, 0)
    return writer


def _read_content(reader: BitReader, network: Network, author: Author | None) -> Content:
    own_record = liveness = request = None
    if author is not None and reader.read_flag():
        own_record = read_own_record(reader, network, author.address, author.tick)
    records = read_records(reader, network) if reader.read_flag() else ()
    heads_digest = rows_digest = None
    ended_sessions: tuple[EndedSession, ...] = ()
    if reader.read_flag():
        heads_digest = reader.read_bits(DIGEST_BITS) if reader.read_flag() else None
        rows_digest = reader.read_bits(DIGEST_BITS) if reader.read_flag() else None
        liveness = _read_liveness(reader) if reader.read_flag() else None
        request = _read_request(reader, network) if reader.read_flag() else None
        ended_sessions = tuple(
            EndedSession(reader.read_bits(ADDRESS_BITS), reader.read_bits(SESSION_ID_BITS))
            for _ in range(reader.read_rice(0))
        )
    items = []
    implied: ImpliedStream = author and author[:2]
    while (code := reader.read_rice(0)) != END_CODE:
        items.append(read_item(reader, network, code, implied))
        implied = get_next_implied_stream(items[-1], implied)
    reader.expect_end()
    digests = (heads_digest, rows_digest)
    return Content(own_record, records, tuple(items), digests, liveness, request, ended_sessions)


@lru_cache(maxsize=8)
def _decode_shared_content(network: Network, value: int, size_bits: int) -> Content:
    """A broadcast and its pass yield one object, so that a reader can skip the second."""
    reader = BitReader(b"")
    reader.value, reader.remaining_bits = value, size_bits
    return _read_content(reader, network, None)


@lru_cache(maxsize=64)
def decode_body(network: Network, author: Author, data: bytes) -> Body:
    reader = BitReader(data)
    epoch, header = reader.read_unsigned(1, MAX_WIRE_EPOCH), read_header(reader, network)
    if not header.role.is_downlink:
        return Body(epoch, header, _read_content(reader, network, author))
    reader.read_bits(reader.remaining_bits % 8)
    return Body(epoch, header, _decode_shared_content(network, reader.value, reader.remaining_bits))

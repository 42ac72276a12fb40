"""Bit coding of frame bodies.

Decoders are pure and return immutable values, so their caches never change a result.
"""

from collections.abc import Collection, Sequence
from functools import lru_cache

from cellmesh.protocol.cells.rows import RowDelta
from cellmesh.protocol.context import SECOND_US
from cellmesh.protocol.effects import Purpose
from cellmesh.protocol.provisioning import ADDRESS_BITS, MAX_NODE_COUNT, Network
from cellmesh.protocol.wire.batch_codec import (
    BatchBuilder,
    read_batch,
    read_next_address,
    reencode_batch,
)
from cellmesh.protocol.wire.bits import BitReader, BitWriter, MalformedFrameError
from cellmesh.protocol.wire.frames import (
    BLOCK_NUMBER_BITS,
    LOG_ID_BITS,
    LOG_TAG_BITS,
    MAX_FRAME_SIZE_BYTES,
    MAX_RANK,
    MAX_SCORE,
    PARITY_WINDOW_SIZE,
    REPORT_TYPES,
    SESSION_TAG_BITS,
    AgedBlock,
    Batch,
    Block,
    BlockFrame,
    BlockHeader,
    BlockId,
    BlockRole,
    FrameType,
    MissingRange,
    Offer,
    OfferHeader,
    ParityFrame,
    Request,
    RequestKind,
    Schedule,
    Snapshot,
)
from cellmesh.protocol.wire.item_codec import read_heads
from cellmesh.protocol.wire.row_codec import read_age, read_delta, read_row, write_age
from cellmesh.protocol.wire.schedule_codec import read_schedule, write_schedule

BLOCK_ID_BITS = LOG_ID_BITS + BLOCK_NUMBER_BITS
REPORT_DELAY_UNIT_US = 2 * SECOND_US
SNAPSHOT_HEADER_SIZE_BITS = 1 + BLOCK_ID_BITS + 2 * ADDRESS_BITS + 7
MAX_SNAPSHOT_RECORD_COUNT = 127
SNAPSHOT_GAP_ORDER = 0
RANGE_GAP_ORDER = 4
BLOCK_SIZE_ORDER = 5
BACKLOG_UNIT_BYTES = 12
MAX_BACKLOG = 14
MAX_BACKLOG_SIZE_BITS = 7

FrameBody = RowDelta | Offer | BlockFrame | ParityFrame | Request | Snapshot | Batch


def _write_block_id(writer: BitWriter, block_id: BlockId) -> None:
    writer.write_bits(block_id.log_id, LOG_ID_BITS)
    writer.write_bits(block_id.number, BLOCK_NUMBER_BITS)


def _read_block_id(reader: BitReader) -> BlockId:
    return BlockId(reader.read_bits(LOG_ID_BITS), reader.read_bits(BLOCK_NUMBER_BITS))


def _write_optional_address(writer: BitWriter, address: int | None) -> None:
    writer.write_flag(address is not None)
    if address is not None:
        writer.write_bits(address, ADDRESS_BITS)


def _read_optional_address(reader: BitReader) -> int | None:
    return reader.read_bits(ADDRESS_BITS) if reader.read_flag() else None


def encode_block_header(header: BlockHeader) -> BitWriter:
    writer = BitWriter()
    _write_block_id(writer, header.id)
    if header.id.number == 0:
        writer.write_flag(header.parent is not None)
        if header.parent is not None:
            _write_block_id(writer, header.parent)
    writer.write_bits(header.sequencer, ADDRESS_BITS)
    writer.write_bits(header.weight, 4)
    _write_optional_address(writer, header.deputy)
    writer.write_flag(header.is_handover)
    writer.write_flag(header.requests_echo)
    writer.write_flag(header.is_blank)
    write_age(writer, header.report_delay_us, REPORT_DELAY_UNIT_US)
    writer.attribute_bits(Purpose.SCHEDULING, writer.size_bits)
    return writer


@lru_cache(maxsize=48)
def decode_block(network: Network, data: bytes) -> Block:
    reader = BitReader(data)
    block_id = _read_block_id(reader)
    header = BlockHeader(
        block_id,
        _read_block_id(reader) if block_id.number == 0 and reader.read_flag() else None,
        reader.read_bits(ADDRESS_BITS),
        reader.read_bits(4),
        _read_optional_address(reader),
        reader.read_flag(),
        reader.read_flag(),
        reader.read_flag(),
        read_age(reader, REPORT_DELAY_UNIT_US),
    )
    batch = read_batch(reader, network)
    reader.expect_end()
    return Block(header, batch, data)


@lru_cache(maxsize=4)
def measure_block(network: Network, data: bytes) -> dict[Purpose, int]:
    """Return a block's bits by purpose, for the off-air airtime ledger."""
    block = decode_block(network, data)
    writer = encode_block_header(block.header)
    writer.append_writer(reencode_batch(network, block.batch))
    return writer.purpose_sizes_bits


def encode_block_prefix(
    role: BlockRole,
    rank: int,
    age_us: int,
    schedule: Schedule | None,
    earlier_blocks: Sequence[AgedBlock] = (),
) -> BitWriter:
    """Encode the part of a block frame that changes at each hop, padded to whole bytes."""
    writer = BitWriter()
    writer.write_bits(role, 3)
    writer.write_bits(rank, MAX_RANK.bit_length())
    write_age(writer, age_us, SECOND_US)
    writer.write_flag(schedule is not None)
    if schedule is not None:
        write_schedule(writer, schedule)
    else:
        for block, earlier_age_us in earlier_blocks:
            writer.write_flag(True)
            write_age(writer, earlier_age_us, SECOND_US)
            writer.write_unsigned(len(block.data), BLOCK_SIZE_ORDER)
            writer.write_bytes(block.data)
            writer.attribute_bits(Purpose.REPAIR, 8 * len(block.data))
        writer.write_flag(False)
    writer.write_bits(0, -writer.size_bits % 8)
    repair_size_bits = writer.purpose_sizes_bits.get(Purpose.REPAIR, 0)
    writer.attribute_bits(Purpose.SCHEDULING, writer.size_bits - repair_size_bits)
    return writer


def _read_block_prefix(reader: BitReader) -> tuple[BlockRole, int, int, Schedule | None]:
    role = reader.read_bits(3)
    if role >= len(BlockRole):
        raise MalformedFrameError(f"unknown block role={role}")
    rank = reader.read_bits(MAX_RANK.bit_length())
    age_us = read_age(reader, SECOND_US)
    schedule = read_schedule(reader) if reader.read_flag() else None
    return BlockRole(role), rank, age_us, schedule


def _read_block_frame(reader: BitReader, network: Network) -> BlockFrame:
    role, rank, age_us, schedule = _read_block_prefix(reader)
    earlier_blocks = []
    while schedule is None and reader.read_flag():
        earlier_age_us = read_age(reader, SECOND_US)
        data = reader.read_bytes(reader.read_unsigned(BLOCK_SIZE_ORDER, MAX_FRAME_SIZE_BYTES))
        earlier_blocks.append(AgedBlock(decode_block(network, data), earlier_age_us))
    block = decode_block(network, reader.read_remainder())
    return BlockFrame(role, rank, age_us, schedule, block, tuple(earlier_blocks))


def encode_parity(block_id: BlockId, numbers: Collection[int], data: bytes) -> BitWriter:
    """Encode what follows the block prefix in a parity frame. `numbers` includes the block's."""
    writer = BitWriter()
    _write_block_id(writer, block_id)
    for offset in range(1, PARITY_WINDOW_SIZE):
        writer.write_flag(block_id.number - offset in numbers)
    writer.write_bits(0, -writer.size_bits % 8)
    writer.write_bytes(data)
    writer.attribute_bits(Purpose.REPAIR, writer.size_bits)
    return writer


def _read_parity_frame(reader: BitReader) -> ParityFrame:
    _, rank, age_us, schedule = _read_block_prefix(reader)
    reader.read_bits(reader.remaining_bits % 8)
    block_id = _read_block_id(reader)
    offsets = [0, *(offset for offset in range(1, PARITY_WINDOW_SIZE) if reader.read_flag())]
    if offsets[-1] > block_id.number:
        raise MalformedFrameError(f"parity offset={offsets[-1]} exceeds number={block_id.number}")
    numbers = tuple(block_id.number - offset for offset in offsets)
    return ParityFrame(rank, age_us, schedule, block_id, numbers, reader.read_remainder())


def encode_offer_header(header: OfferHeader) -> BitWriter:
    writer = BitWriter()
    writer.write_unsigned(header.rank, 2)
    if writer.write_flag(header.score > 0):
        writer.write_bits(header.score, MAX_SCORE.bit_length())
    _write_optional_address(writer, header.next_hop)
    writer.write_flag(header.is_escalated)
    writer.write_flag(header.has_repair_demand)
    return writer


def encode_offer(header: OfferHeader, builder: BatchBuilder, base: BlockId | None) -> BitWriter:
    writer = encode_offer_header(header)
    writer.append_writer(builder.encode())
    if builder.has_deltas:
        assert base is not None
        _write_block_id(writer, base)
    backlog = -(-builder.refused_size_bits // (8 * BACKLOG_UNIT_BYTES))
    writer.write_unsigned(min(backlog, MAX_BACKLOG))
    return writer


def _read_offer(reader: BitReader, network: Network, sender: int, session_id: int) -> Offer:
    header = OfferHeader(
        reader.read_unsigned(2, MAX_RANK),
        reader.read_bits(MAX_SCORE.bit_length()) if reader.read_flag() else 0,
        _read_optional_address(reader),
        reader.read_flag(),
        reader.read_flag(),
    )
    batch = read_batch(reader, network, (sender, session_id))
    base = _read_block_id(reader) if batch.deltas else None
    return Offer(header, base, batch, BACKLOG_UNIT_BYTES * reader.read_unsigned(0, MAX_BACKLOG))


def encode_request(request: Request) -> BitWriter:
    writer = BitWriter()
    writer.write_bits(request.server, ADDRESS_BITS)
    writer.write_bits(request.kind, 2)
    if request.kind is RequestKind.ENTRIES:
        writer.write_flag(request.needs_all_bodies)
        writer.write_unsigned(len(request.ranges), 1)
        previous = -1
        for missing in request.ranges:
            writer.write_rice(missing.sender - previous - 1, RANGE_GAP_ORDER)
            writer.write_bits(missing.session_tag, SESSION_TAG_BITS)
            writer.write_unsigned(missing.first_number - 1)
            previous = missing.sender
    else:
        writer.write_bits(request.log_tag, LOG_TAG_BITS)
        writer.write_bits(request.start, BLOCK_NUMBER_BITS)
        writer.write_flag(request.has_more)
        writer.write_flag(request.requests_lease)
        writer.write_flag(request.is_open)
    writer.attribute_bits(Purpose.REPAIR, writer.size_bits)
    return writer


def _read_request(reader: BitReader) -> Request:
    server, kind = reader.read_bits(ADDRESS_BITS), RequestKind(reader.read_bits(2))
    if kind is not RequestKind.ENTRIES:
        log_tag, start = reader.read_bits(LOG_TAG_BITS), reader.read_bits(BLOCK_NUMBER_BITS)
        return Request(
            server, kind, log_tag, start, reader.read_flag(), reader.read_flag(), reader.read_flag()
        )
    needs_all_bodies = reader.read_flag()
    ranges = []
    sender = -1
    for _ in range(reader.read_unsigned(1, MAX_NODE_COUNT)):
        sender = read_next_address(reader, sender, RANGE_GAP_ORDER)
        session_tag = reader.read_bits(SESSION_TAG_BITS)
        ranges.append(MissingRange(sender, session_tag, reader.read_unsigned() + 1))
    return Request(server, kind, ranges=tuple(ranges), needs_all_bodies=needs_all_bodies)


def measure_snapshot_record(gap: int, record: BitWriter) -> int:
    return (gap >> SNAPSHOT_GAP_ORDER) + 1 + SNAPSHOT_GAP_ORDER + record.size_bits


def encode_snapshot(
    kind: RequestKind, block_id: BlockId, start: int, end: int, records: dict[int, BitWriter]
) -> BitWriter:
    """`records` maps ascending addresses to encoded rows or heads."""
    writer = BitWriter()
    writer.write_flag(kind is RequestKind.HEADS)
    _write_block_id(writer, block_id)
    writer.write_bits(start, ADDRESS_BITS)
    writer.write_bits(end - 1, ADDRESS_BITS)
    writer.write_bits(len(records), MAX_SNAPSHOT_RECORD_COUNT.bit_length())
    previous = start - 1
    for address, record in records.items():
        writer.write_rice(address - previous - 1, SNAPSHOT_GAP_ORDER)
        writer.write_bits(record.value, record.size_bits)
        previous = address
    writer.attribute_bits(Purpose.REPAIR, writer.size_bits)
    return writer


def _read_snapshot(reader: BitReader, network: Network) -> Snapshot:
    kind = RequestKind.HEADS if reader.read_flag() else RequestKind.ROWS
    block_id = _read_block_id(reader)
    start, end = reader.read_bits(ADDRESS_BITS), reader.read_bits(ADDRESS_BITS) + 1
    rows = []
    heads = []
    address = start - 1
    for _ in range(reader.read_bits(MAX_SNAPSHOT_RECORD_COUNT.bit_length())):
        address = read_next_address(reader, address, SNAPSHOT_GAP_ORDER)
        if kind is RequestKind.ROWS:
            rows.append(read_row(reader, network, address))
        else:
            heads.append((address, read_heads(reader)))
    if end <= max(start, address):
        raise MalformedFrameError(f"snapshot start={start}, end={end}, last address={address}")
    return Snapshot(kind, block_id, start, end, tuple(rows), tuple(heads))


@lru_cache(maxsize=48)
def decode_body(
    network: Network, frame_type: int, sender: int, session_id: int, data: bytes
) -> FrameBody:
    reader = BitReader(data)
    body: FrameBody
    if frame_type in REPORT_TYPES:
        body = read_delta(reader, sender)
    elif frame_type == FrameType.OFFER:
        body = _read_offer(reader, network, sender, session_id)
    elif frame_type == FrameType.BLOCK:
        body = _read_block_frame(reader, network)
    elif frame_type == FrameType.REQUEST:
        body = _read_request(reader)
    elif frame_type == FrameType.SNAPSHOT:
        body = _read_snapshot(reader, network)
    elif frame_type == FrameType.ENTRIES:
        body = read_batch(reader, network)
    else:
        body = _read_parity_frame(reader)
    reader.expect_end()
    return body

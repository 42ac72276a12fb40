"""Bit coding of ring entries and control items."""

from functools import lru_cache

from alternatives.rooted.wire.frames import (
    EVICTED_RECIPIENT,
    LOCAL_NOTICE_KINDS,
    MAX_HEAD_COUNT,
    PREFACE_RECIPIENT,
    SERIAL_BITS,
    Correction,
    Entry,
    EpochFloor,
    Heads,
    Item,
    Notice,
    NoticeKind,
    Preface,
    StreamHead,
)
from alternatives.rooted.wire.value_codec import (
    MAX_WIRE_EPOCH,
    SESSION_ID_BITS,
    read_member,
    read_stamp,
    read_value,
    write_member,
    write_stamp,
    write_value,
)
from cellmesh.protocol.core.recipients import (
    FIRST_CHANNEL_CODE,
    FIRST_HASHED_CODE,
    is_direct,
)
from cellmesh.protocol.effects import Purpose
from cellmesh.protocol.provisioning import ADDRESS_BITS, Network
from cellmesh.protocol.values import MessageId
from cellmesh.protocol.wire.bits import BitReader, BitWriter, MalformedFrameError

# Item type codes, written in unary. 0 ends the list.
END_CODE, ENTRY_CODE, NOTICE_CODE, EPOCH_FLOOR_CODE, CORRECTION_CODE = range(5)
MAX_BODY_SIZE_BYTES = 206

# The stream that an id is most likely to belong to: (sender, session id).
ImpliedStream = tuple[int, int] | None


def write_heads(writer: BitWriter, heads: Heads) -> None:
    writer.write_unsigned(len(heads), 1)
    for head in heads:
        writer.write_bits(head.session_id, SESSION_ID_BITS)
        writer.write_unsigned(head.entry_count - 1, 1)


def read_heads(reader: BitReader) -> Heads:
    return tuple(
        StreamHead(reader.read_bits(SESSION_ID_BITS), reader.read_unsigned(1) + 1)
        for _ in range(reader.read_unsigned(1, MAX_HEAD_COUNT))
    )


def encode_preface(network: Network, preface: Preface) -> bytes:
    writer = BitWriter()
    write_heads(writer, preface.links)
    writer.write_flag(preface.member is not None)
    if preface.member is not None:
        write_member(writer, network, preface.member)
    return writer.to_bytes()


@lru_cache(maxsize=64)
def decode_preface(network: Network, sender: int, body: bytes) -> Preface:
    reader = BitReader(body)
    links = read_heads(reader)
    member = read_member(reader, network, sender) if reader.read_flag() else None
    reader.expect_end()
    return Preface(links, member)


def _write_id(writer: BitWriter, message_id: MessageId, implied: ImpliedStream) -> None:
    if not writer.write_flag(message_id[:2] == implied):
        writer.write_bits(message_id.sender, ADDRESS_BITS)
        writer.write_bits(message_id.session_id, SESSION_ID_BITS)
    writer.write_unsigned(message_id.number - 1, 1)


def _read_id(reader: BitReader, implied: ImpliedStream) -> MessageId:
    if not reader.read_flag():
        implied = reader.read_bits(ADDRESS_BITS), reader.read_bits(SESSION_ID_BITS)
    elif implied is None:
        raise MalformedFrameError("a message id refers to no stream")
    return MessageId(*implied, reader.read_unsigned(1) + 1)


def _write_recipient(writer: BitWriter, recipient: int) -> None:
    if is_direct(recipient):
        writer.write_rice(1, 0)
        writer.write_bits(recipient, ADDRESS_BITS)
    elif recipient >= FIRST_HASHED_CODE:
        writer.write_rice(3, 0)
        writer.write_bits(recipient - FIRST_HASHED_CODE, 32)
    elif recipient >= FIRST_CHANNEL_CODE:
        writer.write_rice(0, 0)
        writer.write_unsigned(recipient - FIRST_CHANNEL_CODE, 2)
    else:
        writer.write_rice(2, 0)
        writer.write_flag(recipient == EVICTED_RECIPIENT)


def _read_recipient(reader: BitReader) -> int:
    form = reader.read_rice(0)
    if form == 0:
        return FIRST_CHANNEL_CODE + reader.read_unsigned(2)
    if form == 1:
        return reader.read_bits(ADDRESS_BITS)
    if form == 2:
        return EVICTED_RECIPIENT if reader.read_flag() else PREFACE_RECIPIENT
    if form == 3:
        return FIRST_HASHED_CODE + reader.read_bits(32)
    raise MalformedFrameError(f"unknown recipient form={form}")


def _read_entry(reader: BitReader, network: Network, implied: ImpliedStream) -> Entry:
    message_id = _read_id(reader, implied)
    is_backfill = reader.read_flag()
    recipient = _read_recipient(reader)
    body = reader.read_sized_bytes() if reader.read_flag() else None
    if body is not None and len(body) > MAX_BODY_SIZE_BYTES:
        raise MalformedFrameError(f"body_size_bytes={len(body)} exceeds {MAX_BODY_SIZE_BYTES}")
    if recipient < 0:
        if message_id.number != 1 or (body is None) != (recipient == EVICTED_RECIPIENT):
            raise MalformedFrameError(f"invalid first entry: number={message_id.number}")
        if body is not None:
            decode_preface(network, message_id.sender, body)
    has_heads = message_id.number == 1 and reader.read_flag()
    return Entry(message_id, recipient, body, is_backfill, read_heads(reader) if has_heads else ())


def get_next_implied_stream(item: Item, implied: ImpliedStream) -> ImpliedStream:
    return item.id[:2] if isinstance(item, Entry | Notice) else implied


def encode_item(item: Item, implied: ImpliedStream) -> BitWriter:
    writer = BitWriter()
    purpose = Purpose.MESSAGES
    if isinstance(item, Entry):
        writer.write_rice(ENTRY_CODE, 0)
        _write_id(writer, item.id, implied)
        if writer.write_flag(item.is_backfill):
            purpose = Purpose.REPAIR
        _write_recipient(writer, item.recipient)
        writer.write_flag(item.body is not None)
        if item.body is not None:
            writer.write_sized_bytes(item.body)
        if item.id.number == 1 and writer.write_flag(bool(item.unlinked_heads)):
            write_heads(writer, item.unlinked_heads)
    elif isinstance(item, Notice):
        writer.write_rice(NOTICE_CODE, 0)
        writer.write_rice(item.kind, 0)
        _write_id(writer, item.id, implied)
        if item.kind not in LOCAL_NOTICE_KINDS:
            writer.write_bits(item.serial, SERIAL_BITS)
    elif isinstance(item, EpochFloor):
        purpose = Purpose.LIVENESS
        writer.write_rice(EPOCH_FLOOR_CODE, 0)
        writer.write_bits(item.address, ADDRESS_BITS)
        writer.write_unsigned(item.epoch)
        writer.write_bits(item.session_id, SESSION_ID_BITS)
        writer.write_bits(item.serial, SERIAL_BITS)
        write_heads(writer, item.heads)
    else:
        purpose = Purpose.REPAIR
        writer.write_rice(CORRECTION_CODE, 0)
        writer.write_bits(item.address, ADDRESS_BITS)
        writer.write_bits(item.kind, 2)
        write_stamp(writer, item.stamp)
        write_value(writer, item.kind, item.value)
        writer.write_bits(item.serial, SERIAL_BITS)
    writer.attribute_bits(purpose, writer.size_bits)
    return writer


def read_item(reader: BitReader, network: Network, code: int, implied: ImpliedStream) -> Item:
    if code == ENTRY_CODE:
        return _read_entry(reader, network, implied)
    if code == NOTICE_CODE:
        kind = reader.read_rice(0)
        if kind >= len(NoticeKind):
            raise MalformedFrameError(f"unknown notice kind={kind}")
        message_id = _read_id(reader, implied)
        serial = 0 if kind in LOCAL_NOTICE_KINDS else reader.read_bits(SERIAL_BITS)
        return Notice(NoticeKind(kind), message_id, serial)
    address = reader.read_bits(ADDRESS_BITS)
    if code == EPOCH_FLOOR_CODE:
        epoch = reader.read_unsigned(0, MAX_WIRE_EPOCH)
        session_id, serial = reader.read_bits(SESSION_ID_BITS), reader.read_bits(SERIAL_BITS)
        return EpochFloor(address, epoch, session_id, serial, read_heads(reader))
    if code == CORRECTION_CODE:
        kind = reader.read_bits(2)
        return Correction(
            address,
            kind,
            read_stamp(reader),
            read_value(reader, kind),
            reader.read_bits(SERIAL_BITS),
        )
    raise MalformedFrameError(f"unknown item code={code}")

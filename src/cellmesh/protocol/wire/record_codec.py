"""Bit coding of records. A field that the frame implies takes one bit."""

from typing import Any, NamedTuple

from cellmesh.protocol.core.recipients import (
    FIRST_CHANNEL_CODE,
    FIRST_HASHED_CODE,
)
from cellmesh.protocol.core.records import (
    CALL_LOG,
    CHAIN_ID_BITS,
    DISPLACED_KINDS,
    EMERGENCY,
    END,
    FORK,
    IDENTITY,
    KIND_COUNT,
    LINK_LEVEL_BITS,
    LINKS,
    LOSS,
    MAX_LAST_MESSAGE_COUNT,
    MAX_LINK_COUNT,
    POSITION,
    ROW_KINDS,
    SECOND_MS,
    SESSION_ID_BITS,
    SITE,
    TELEMETRY,
    TEXT_HASH_BITS,
    Cell,
    LastMessages,
    Link,
    Message,
    Receipt,
    Record,
    get_chain_id,
    has_dated_cells,
)
from cellmesh.protocol.core.rows import TICK_MS
from cellmesh.protocol.provisioning import ADDRESS_BITS, MAX_NODE_COUNT, Network
from cellmesh.protocol.values import (
    MAX_DISPLAY_NAME_SIZE_BYTES,
    MAX_STATUS_SIZE_BYTES,
    MAX_TEMPERATURE_C,
    MIN_TEMPERATURE_C,
    PLACE_KINDS,
    MessageId,
    pack_telemetry,
    unpack_telemetry,
)
from cellmesh.protocol.wire.bits import BitReader, BitWriter, MalformedFrameError
from cellmesh.protocol.wire.call_codec import read_call, read_call_log, write_call, write_call_log
from cellmesh.protocol.wire.place_codec import read_place, write_place
from cellmesh.protocol.wire.roster_codec import MEMBERSHIP_KINDS, read_membership, write_membership
from cellmesh.protocol.wire.text_codec import read_text, write_text

REPEATER_COUNT_ORDER = 6
ROTATED_KIND_COUNT = 10  # Their codes start at `END`, so that it has the shortest.
COORDINATE_ORDER = 9
TYPICAL_TEMPERATURE_C = 22
HASHED_CODE_BITS = 33
MAX_STAMP_CODE = 1 << 50  # Of a folded difference in milliseconds.
STAMP_ORDER = 3
ABSOLUTE_STAMP_ORDER = 32
NUMBER_ORDER = 2
DISTANCE_ORDER = 8
LAST_MESSAGES_CODE = MAX_LINK_COUNT + 1  # In place of the code of the link count, which follows.


class RecordContext(NamedTuple):
    sender: int
    session_id: int
    time_ms: int  # About the record's stamp, or 0.
    previous: Message | None  # The preceding item of the frame.


def write_recipient(writer: BitWriter, recipient: int) -> None:
    if writer.write_flag(recipient < FIRST_CHANNEL_CODE):
        writer.write_bits(recipient, ADDRESS_BITS)
    elif recipient < FIRST_HASHED_CODE:
        writer.write_unsigned(recipient - FIRST_CHANNEL_CODE + 1, 1)
    else:
        writer.write_unsigned(0, 1)
        writer.write_bits(recipient - FIRST_HASHED_CODE, HASHED_CODE_BITS)


def read_recipient(reader: BitReader) -> int:
    if reader.read_flag():
        return reader.read_bits(ADDRESS_BITS)
    if code := reader.read_unsigned(1):
        return FIRST_CHANNEL_CODE + code - 1
    return FIRST_HASHED_CODE + reader.read_bits(HASHED_CODE_BITS)


def _write_implied(writer: BitWriter, value: int, implied: int, width: int) -> None:
    if not writer.write_flag(value == implied):
        writer.write_bits(value, width)


def _read_implied(reader: BitReader, implied: int, width: int) -> int:
    value = implied if reader.read_flag() else reader.read_bits(width)
    if value < 0:
        raise MalformedFrameError("a fragmented record refers to its frame")
    return value


def _write_stamp(writer: BitWriter, stamp: int, near_ms: int, unit_ms: int = SECOND_MS) -> None:
    order = STAMP_ORDER if near_ms else ABSOLUTE_STAMP_ORDER
    writer.write_signed(stamp // unit_ms - near_ms // unit_ms, order)
    if writer.write_flag(stamp % unit_ms > 0):
        writer.write_bits(stamp % unit_ms, unit_ms.bit_length())


def _read_stamp(reader: BitReader, near_ms: int, unit_ms: int = SECOND_MS) -> int:
    order = STAMP_ORDER if near_ms else ABSOLUTE_STAMP_ORDER
    count = near_ms // unit_ms + reader.read_signed(order, MAX_STAMP_CODE // unit_ms)
    return count * unit_ms + reader.read_bits(unit_ms.bit_length() * reader.read_flag())


def _write_kind(writer: BitWriter, kind: int) -> None:
    is_rotated = kind < ROTATED_KIND_COUNT
    writer.write_unsigned((kind - END) % ROTATED_KIND_COUNT if is_rotated else kind, 1)


def _read_kind(reader: BitReader) -> int:
    code = reader.read_unsigned(1, DISPLACED_KINDS[-1])
    if KIND_COUNT <= code < PLACE_KINDS.start:
        raise MalformedFrameError(f"no cell has kind={code}")
    return (code + END) % ROTATED_KIND_COUNT if code < ROTATED_KIND_COUNT else code


def write_value(writer: BitWriter, kind: int, value: Any) -> None:
    if kind in (POSITION, SITE):
        writer.write_signed(value[0], COORDINATE_ORDER)
        writer.write_signed(value[1], COORDINATE_ORDER)
    elif kind == TELEMETRY:
        battery_percent, temperature_c = unpack_telemetry(value)
        writer.write_bits(battery_percent, 7)
        writer.write_signed(temperature_c - TYPICAL_TEMPERATURE_C, 4)
    elif kind == FORK:
        writer.write_bits(value, SESSION_ID_BITS)
    elif kind == LINKS:
        writer.write_unsigned(len(value), REPEATER_COUNT_ORDER)
        for level in value:
            writer.write_bits(level, LINK_LEVEL_BITS)
    else:
        write_text(writer, value)


def read_value(reader: BitReader, kind: int) -> Any:
    if kind in (POSITION, SITE):
        return tuple(reader.read_signed(COORDINATE_ORDER, 1 << 30) for _ in range(2))
    if kind == TELEMETRY:
        battery_percent = reader.read_bits(7)
        temperature_c = TYPICAL_TEMPERATURE_C + reader.read_signed(4)
        if battery_percent > 100 or not MIN_TEMPERATURE_C <= temperature_c <= MAX_TEMPERATURE_C:
            raise MalformedFrameError(f"{battery_percent=} or {temperature_c=} is out of range")
        return pack_telemetry(battery_percent, temperature_c)
    if kind == LINKS:
        count = reader.read_unsigned(REPEATER_COUNT_ORDER, MAX_NODE_COUNT)
        return bytes(reader.read_bits(LINK_LEVEL_BITS) for _ in range(count))
    if kind == FORK:
        return reader.read_bits(SESSION_ID_BITS)
    return read_text(
        reader, MAX_DISPLAY_NAME_SIZE_BYTES if kind == IDENTITY else MAX_STATUS_SIZE_BYTES
    )


def _write_cell(writer: BitWriter, network: Network, cell: Cell, context: RecordContext) -> None:
    _write_implied(writer, cell.owner, context.sender, ADDRESS_BITS)
    _write_kind(writer, cell.kind)
    _write_stamp(writer, cell.stamp, context.time_ms)
    if cell.kind in MEMBERSHIP_KINDS:
        write_membership(writer, network, cell)
    elif cell.kind in PLACE_KINDS:
        write_place(writer, network, cell.value)
    elif cell.kind in DISPLACED_KINDS:
        write_place(writer, network, cell.value[0])
        _write_stamp(writer, cell.value[1], cell.stamp)
    elif cell.kind == EMERGENCY:
        write_call(writer, cell.value, context.session_id)
    elif cell.kind == CALL_LOG:
        write_call_log(writer, cell.value, cell.stamp)
    elif cell.kind == LOSS:
        if writer.write_flag(cell.value is not None):
            _write_stamp(writer, cell.value, cell.stamp)
    elif cell.kind == END:
        if not writer.write_flag(cell.value is not None):
            return
        for kind, fields in zip(ROW_KINDS, cell.value, strict=False):
            if writer.write_flag(fields is not None):
                _write_stamp(writer, fields[0], cell.stamp, TICK_MS)
                write_value(writer, kind, fields[1])
        writer.write_flag(has_dated_cells(cell))
        _write_implied(writer, cell.value[-1], 0, TEXT_HASH_BITS)
    else:
        write_value(writer, cell.kind, cell.value)


def _read_cell(reader: BitReader, network: Network, context: RecordContext) -> Cell:
    owner = _read_implied(reader, context.sender, ADDRESS_BITS)
    kind = _read_kind(reader)
    stamp = _read_stamp(reader, context.time_ms)
    if kind in MEMBERSHIP_KINDS:
        return Cell(owner, kind, stamp, read_membership(reader, network, kind))
    if kind in DISPLACED_KINDS:
        return Cell(owner, kind, stamp, (read_place(reader, network), _read_stamp(reader, stamp)))
    if kind in PLACE_KINDS:
        return Cell(owner, kind, stamp, read_place(reader, network))
    if kind == EMERGENCY:
        return Cell(owner, kind, stamp, read_call(reader, context.session_id))
    if kind == CALL_LOG:
        return Cell(owner, kind, stamp, read_call_log(reader, stamp))
    if kind == LOSS:
        return Cell(owner, kind, stamp, _read_stamp(reader, stamp) if reader.read_flag() else None)
    if kind != END:
        return Cell(owner, kind, stamp, read_value(reader, kind))
    if not reader.read_flag():
        return Cell(owner, kind, stamp, None)
    cells = [
        (_read_stamp(reader, stamp, TICK_MS), read_value(reader, each))
        if reader.read_flag()
        else None
        for each in ROW_KINDS
    ]
    flags = (True,) * reader.read_flag()
    return Cell(owner, kind, stamp, (*cells, *flags, _read_implied(reader, 0, TEXT_HASH_BITS)))


def write_id(
    writer: BitWriter, record: Message | Receipt | MessageId, context: RecordContext
) -> None:
    _write_implied(writer, record[0], context.sender, ADDRESS_BITS)
    _write_implied(writer, record.session_id, context.session_id, SESSION_ID_BITS)
    writer.write_unsigned(record.number - 1, NUMBER_ORDER)


def read_id(reader: BitReader, context: RecordContext) -> tuple[int, int, int]:
    return (
        _read_implied(reader, context.sender, ADDRESS_BITS),
        _read_implied(reader, context.session_id, SESSION_ID_BITS),
        reader.read_unsigned(NUMBER_ORDER) + 1,
    )


def _write_last_messages(writer: BitWriter, last_messages: LastMessages, link: Link) -> None:
    writer.write_unsigned(len(last_messages))
    for recipient, (session_id, number) in last_messages:
        write_recipient(writer, recipient)
        _write_implied(writer, session_id, link[0], SESSION_ID_BITS)
        writer.write_unsigned(link[1] - number, DISTANCE_ORDER)


def _read_last_messages(reader: BitReader, link: Link) -> LastMessages:
    return tuple(
        (
            read_recipient(reader),
            (
                _read_implied(reader, link[0], SESSION_ID_BITS),
                link[1] - reader.read_unsigned(DISTANCE_ORDER, link[1] - 1),
            ),
        )
        for _ in range(reader.read_unsigned(0, MAX_LAST_MESSAGE_COUNT))
    )


def _write_message(writer: BitWriter, message: Message, context: RecordContext) -> None:
    previous = context.previous
    if previous is not None and writer.write_flag(
        (previous[:2], previous.chain_id) == (message[:2], message.chain_id)
    ):
        writer.write_signed(message.number - previous.number - 1)
        _write_stamp(writer, message.stamp, previous.stamp)
    else:
        write_id(writer, message, context)
        _write_implied(writer, message.chain_id, get_chain_id(message.session_id), CHAIN_ID_BITS)
        _write_stamp(writer, message.stamp, context.time_ms)
    write_recipient(writer, message.recipient)
    writer.write_unsigned(message.skip_count)
    if message.last_messages is not None:
        writer.write_unsigned(LAST_MESSAGES_CODE)
        _write_last_messages(writer, message.last_messages, message.link)
    writer.write_unsigned((len(message.links) - 1) % (MAX_LINK_COUNT + 1))
    for session_id, number in message.links:
        _write_implied(writer, session_id, message.session_id, SESSION_ID_BITS)
        writer.write_signed(number - (message.number - message.skip_count - 1))
    if writer.write_flag(message.body is not None):
        writer.write_sized_bytes(message.body or b"")
    is_flagged = writer.write_flag(message.is_urgent or message.needs_confirmation)
    if is_flagged and writer.write_flag(message.is_urgent):
        writer.write_flag(message.needs_confirmation)
        if writer.write_flag(message.position is not None):
            write_value(writer, POSITION, message.position)


def _read_message(reader: BitReader, context: RecordContext) -> Message:
    if (previous := context.previous) is not None and reader.read_flag():
        owner, session_id, chain_id = *previous[:2], previous.chain_id
        number = previous.number + 1 + reader.read_signed()
        stamp = _read_stamp(reader, previous.stamp)
    else:
        owner, session_id, number = read_id(reader, context)
        chain_id = _read_implied(reader, get_chain_id(session_id), CHAIN_ID_BITS)
        stamp = _read_stamp(reader, context.time_ms)
    recipient, skip_count = read_recipient(reader), reader.read_unsigned(0, number - 1)
    last_messages = None
    if (link_code := reader.read_unsigned(0, LAST_MESSAGES_CODE)) == LAST_MESSAGES_CODE:
        last_messages = _read_last_messages(reader, (session_id, number))
        link_code = reader.read_unsigned(0, MAX_LINK_COUNT)
    links = tuple(
        (
            _read_implied(reader, session_id, SESSION_ID_BITS),
            number - skip_count - 1 + reader.read_signed(),
        )
        for _ in range((link_code + 1) % (MAX_LINK_COUNT + 1))
    )
    if any(link[1] < 1 or (link[0] == session_id and link[1] >= number) for link in links):
        raise MalformedFrameError(f"a message of {number=} has {links=}")
    body = reader.read_sized_bytes() if reader.read_flag() else None
    is_urgent = (is_flagged := reader.read_flag()) and reader.read_flag()
    needs_confirmation = reader.read_flag() if is_urgent else is_flagged
    position = read_value(reader, POSITION) if is_urgent and reader.read_flag() else None
    header = (owner, session_id, number, stamp, chain_id, recipient, skip_count, links)
    return Message(*header, body, is_urgent, needs_confirmation, position, last_messages)


def write_record(
    writer: BitWriter, network: Network, record: Record, context: RecordContext
) -> None:
    if isinstance(record, Cell):
        _write_cell(writer, network, record, context)
    elif isinstance(record, Message):
        _write_message(writer, record, context)
    else:
        write_id(writer, record, context)
        _write_stamp(writer, record.stamp, context.time_ms)
        writer.write_unsigned(record.last_number - record.number)
        if not writer.write_flag(record.recipient == context.sender):
            write_recipient(writer, record.recipient)


def read_record(
    reader: BitReader, network: Network, record_type: type, context: RecordContext
) -> Record:
    if record_type is Cell:
        return _read_cell(reader, network, context)
    if record_type is Message:
        return _read_message(reader, context)
    owner, session_id, number = read_id(reader, context)
    stamp, last_number = _read_stamp(reader, context.time_ms), number + reader.read_unsigned()
    recipient = context.sender if reader.read_flag() else read_recipient(reader)
    return Receipt(owner, session_id, number, stamp, last_number, recipient)

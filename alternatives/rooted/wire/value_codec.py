"""Bit coding of cell values, stamps, ages and members."""

from functools import lru_cache
from typing import Any

from alternatives.rooted.cells.rows import (
    IDENTITY,
    MAX_TICK,
    POSITION,
    SUBTICK_BITS,
    SUBTICK_MASK,
    TELEMETRY,
    Stamp,
)
from alternatives.rooted.context import SECOND_US
from cellmesh.protocol.core.recipients import list_roster_channels
from cellmesh.protocol.provisioning import KEY_SIZE_BYTES, Member, Network, NodeKind
from cellmesh.protocol.text import compress_text, decompress_text
from cellmesh.protocol.values import (
    MAX_DISPLAY_NAME_SIZE_BYTES,
    MAX_STATUS_SIZE_BYTES,
    MAX_TEMPERATURE_C,
    MIN_TEMPERATURE_C,
    pack_telemetry,
    unpack_telemetry,
)
from cellmesh.protocol.wire.bits import MAX_UNSIGNED, BitReader, BitWriter, MalformedFrameError

SESSION_ID_BITS = 32
# Twice the highest epoch that an owner adopts from a frame, so that its later boots still encode.
MAX_WIRE_EPOCH = 2 * MAX_UNSIGNED
ROW_AGE_UNIT_US = 4 * SECOND_US
MAX_NAME_SIZE_BYTES = 32
MAX_CHANNEL_COUNT = 8
# Channels that no roster member has are spelt out. They share this many compressed bytes with the
# member's name, so that the largest row still fits a frame.
MAX_MEMBER_TEXT_SIZE_BYTES = 48
COORDINATE_ORDER = 9
TYPICAL_TEMPERATURE_C = 22
NODE_KINDS = tuple(NodeKind)

_compress_text = lru_cache(maxsize=256)(compress_text)  # A frame is encoded often as it fills.


def write_text(writer: BitWriter, text: str) -> None:
    data = _compress_text(text)
    writer.write_unsigned(len(data), 3)
    writer.write_bytes(data)


def read_text(reader: BitReader, max_size_bytes: int) -> str:
    try:
        text = decompress_text(reader.read_bytes(reader.read_unsigned(3, 255)))
    except ValueError as error:
        raise MalformedFrameError(f"invalid text: {error}") from error
    if len(text.encode()) > max_size_bytes:
        raise MalformedFrameError(f"text exceeds max_size_bytes={max_size_bytes}")
    return text


def write_age(writer: BitWriter, age_us: int, unit_us: int = ROW_AGE_UNIT_US) -> None:
    """The age saturates at 68 years or more, which is older than any session."""
    writer.write_unsigned(min(max(0, -(-age_us // unit_us)), MAX_UNSIGNED), 3)


def read_age(reader: BitReader, unit_us: int = ROW_AGE_UNIT_US) -> int:
    return reader.read_unsigned(3) * unit_us


def write_member(writer: BitWriter, network: Network, member: Member) -> None:
    write_text(writer, member.name)
    writer.write_bits(NODE_KINDS.index(member.kind), 2)
    writer.write_bytes(member.public_key)
    roster_channels = list_roster_channels(network)
    spelt_size_bytes = len(compress_text(member.name))
    for channel in member.channels[:MAX_CHANNEL_COUNT]:
        if channel in roster_channels:
            writer.write_bits(0b10, 2)
            writer.write_unsigned(roster_channels.index(channel), 2)
            continue
        spelt_size_bytes += len(compress_text(channel))
        if spelt_size_bytes <= MAX_MEMBER_TEXT_SIZE_BYTES:
            writer.write_bits(0b11, 2)
            write_text(writer, channel)
    writer.write_flag(False)


def read_member(reader: BitReader, network: Network, address: int) -> Member:
    name = read_text(reader, MAX_NAME_SIZE_BYTES)
    kind_index = reader.read_bits(2)
    public_key = reader.read_bytes(KEY_SIZE_BYTES)
    roster_channels = list_roster_channels(network)
    channels = []
    while reader.read_flag():
        if reader.read_flag():
            channels.append(read_text(reader, MAX_NAME_SIZE_BYTES))
        else:
            channels.append(roster_channels[reader.read_unsigned(2, len(roster_channels) - 1)])
    if kind_index >= len(NODE_KINDS) or len(channels) > MAX_CHANNEL_COUNT:
        raise MalformedFrameError(f"kind_index={kind_index}, channel_count={len(channels)}")
    return Member(address, name, NODE_KINDS[kind_index], tuple(channels), public_key)


def write_value(writer: BitWriter, kind: int, value: Any) -> None:
    if kind == POSITION:
        writer.write_signed(value[0], COORDINATE_ORDER)
        writer.write_signed(value[1], COORDINATE_ORDER)
    elif kind == TELEMETRY:
        battery_percent, temperature_c = unpack_telemetry(value)
        writer.write_bits(battery_percent, 7)
        writer.write_signed(temperature_c - TYPICAL_TEMPERATURE_C, 4)
    else:
        write_text(writer, value)


def read_value(reader: BitReader, kind: int) -> Any:
    if kind == POSITION:
        return reader.read_signed(COORDINATE_ORDER), reader.read_signed(COORDINATE_ORDER)
    if kind == TELEMETRY:
        battery_percent = reader.read_bits(7)
        temperature_c = TYPICAL_TEMPERATURE_C + reader.read_signed(4)
        if battery_percent > 100 or not MIN_TEMPERATURE_C <= temperature_c <= MAX_TEMPERATURE_C:
            raise MalformedFrameError(f"{battery_percent=} or {temperature_c=} is out of range")
        return pack_telemetry(battery_percent, temperature_c)
    return read_text(
        reader, MAX_DISPLAY_NAME_SIZE_BYTES if kind == IDENTITY else MAX_STATUS_SIZE_BYTES
    )


def write_stamp(writer: BitWriter, stamp: Stamp, previous: Stamp | None = None) -> None:
    """`previous` is the stamp before it in the same record, which is often of the same session."""
    if previous is None or not writer.write_flag(stamp[:2] == previous[:2]):
        writer.write_unsigned(stamp.epoch)
        writer.write_bits(stamp.session_id, SESSION_ID_BITS)
    writer.write_unsigned(stamp.sequence >> SUBTICK_BITS, 4)
    writer.write_unsigned(stamp.sequence & SUBTICK_MASK)


def read_stamp(reader: BitReader, previous: Stamp | None = None) -> Stamp:
    if previous is not None and reader.read_flag():
        epoch, session_id = previous[:2]
    else:
        epoch = reader.read_unsigned(0, MAX_WIRE_EPOCH)
        session_id = reader.read_bits(SESSION_ID_BITS)
    tick, subtick = reader.read_unsigned(4, MAX_TICK), reader.read_unsigned(0, SUBTICK_MASK)
    return Stamp(epoch, session_id, tick << SUBTICK_BITS | subtick)

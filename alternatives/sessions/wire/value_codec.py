"""Bit coding of cell values, sequences and members."""

from typing import Any

from alternatives.sessions.cells.rows import (
    IDENTITY,
    POSITION,
    SUBTICK_BITS,
    SUBTICK_MASK,
    TELEMETRY,
)
from alternatives.sessions.mail.recipients import list_roster_channels
from cellmesh.protocol.provisioning import KEY_SIZE_BYTES, Member, Network, NodeKind
from cellmesh.protocol.text import compress_text, decompress_text
from cellmesh.protocol.values import (
    MAX_DISPLAY_NAME_SIZE_BYTES,
    MAX_MESSAGE_SIZE_BYTES,
    MAX_STATUS_SIZE_BYTES,
    MAX_TEMPERATURE_C,
    MIN_TEMPERATURE_C,
    pack_telemetry,
    unpack_telemetry,
)
from cellmesh.protocol.wire.bits import BitReader, BitWriter, MalformedFrameError

COORDINATE_ORDER = 9
TYPICAL_TEMPERATURE_C = 22
NODE_KINDS = tuple(NodeKind)


def write_text(writer: BitWriter, text: str) -> None:
    writer.write_sized_bytes(compress_text(text))


def read_text(reader: BitReader, max_size_bytes: int = MAX_MESSAGE_SIZE_BYTES) -> str:
    try:
        text = decompress_text(reader.read_sized_bytes())
    except ValueError as error:
        raise MalformedFrameError(f"invalid text: {error}") from error
    if len(text.encode()) > max_size_bytes:
        raise MalformedFrameError(f"text exceeds max_size_bytes={max_size_bytes}")
    return text


def write_row_sequence(writer: BitWriter, sequence: int) -> None:
    writer.write_unsigned(sequence >> SUBTICK_BITS, 8)
    writer.write_unsigned(sequence & SUBTICK_MASK)


def read_row_sequence(reader: BitReader) -> int:
    return reader.read_unsigned(8) << SUBTICK_BITS | reader.read_unsigned(0, SUBTICK_MASK)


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


def write_member(writer: BitWriter, network: Network, member: Member) -> None:
    write_text(writer, member.name)
    writer.write_unsigned(NODE_KINDS.index(member.kind))
    writer.write_bytes(member.public_key)
    roster_channels = list_roster_channels(network)
    writer.write_unsigned(len(member.channels), 2)
    for channel in member.channels:
        if writer.write_flag(channel in roster_channels):
            writer.write_unsigned(roster_channels.index(channel), 2)
        else:
            write_text(writer, channel)


def read_member(reader: BitReader, network: Network, address: int) -> Member:
    name = read_text(reader)
    kind = NODE_KINDS[reader.read_unsigned(0, len(NODE_KINDS) - 1)]
    public_key = reader.read_bytes(KEY_SIZE_BYTES)
    roster_channels = list_roster_channels(network)
    channels = tuple(
        roster_channels[reader.read_unsigned(2, len(roster_channels) - 1)]
        if reader.read_flag()
        else read_text(reader)
        for _ in range(reader.read_unsigned(2))
    )
    return Member(address, name, kind, channels, public_key)

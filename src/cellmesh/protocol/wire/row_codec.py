"""Bit coding of rows, deltas and members."""

from typing import Any

from cellmesh.protocol.cells.rows import (
    CELL_KINDS,
    IDENTITY,
    MAX_TICK,
    POSITION,
    SUBTICK_BITS,
    SUBTICK_MASK,
    TELEMETRY,
    CellChange,
    RowDelta,
    Stamp,
    create_row,
    describe_change,
    restore_cell,
)
from cellmesh.protocol.context import SECOND_US
from cellmesh.protocol.effects import Purpose
from cellmesh.protocol.mail.recipients import list_roster_channels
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
from cellmesh.protocol.wire.frames import AgedRow

SESSION_ID_BITS = 32
# Twice the highest epoch that an owner adopts from a frame, so that its later boots still encode.
MAX_WIRE_EPOCH = 2 * MAX_UNSIGNED
ROW_AGE_UNIT_US = 4 * SECOND_US
MAX_NAME_SIZE_BYTES = 32
MAX_CHANNEL_COUNT = 8
# Channels that no roster member has are spelt out. They share this many compressed bytes with the
# member's name, so that the largest row still fits a block.
MAX_MEMBER_TEXT_SIZE_BYTES = 48
COORDINATE_ORDER = 9
TYPICAL_TEMPERATURE_C = 22
NODE_KINDS = tuple(NodeKind)

# Prefix codes of the width of a position step: (code, code width). Other widths are escaped.
STEP_WIDTH_CODES = {2: (0b00, 2), 3: (0b01, 2), 4: (0b100, 3), 5: (0b101, 3), 6: (0b110, 3)}
STEP_WIDTH_ESCAPE = 0b111
MAX_STEP_WIDTH = 32  # Holds the difference of any two coordinates.
# (battery, temperature) steps with a 3-bit code. The last code is the escape.
TELEMETRY_STEPS = ((-1, 0), (0, 1), (0, -1), (-1, 1), (-1, -1), (0, 0), (-2, 0))
# Changed kinds of a compact delta, in the order of their unary code. The next code is "general".
COMPACT_FORMS = ((POSITION,), (POSITION, TELEMETRY), (TELEMETRY,), ())
FORM_PURPOSES = (Purpose.POSITIONS, Purpose.POSITIONS, Purpose.TELEMETRY, Purpose.LIVENESS)


def write_text(writer: BitWriter, text: str) -> None:
    data = compress_text(text)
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


def write_stamp(writer: BitWriter, stamp: Stamp) -> None:
    writer.write_unsigned(stamp.epoch)
    writer.write_bits(stamp.session_id, SESSION_ID_BITS)
    writer.write_unsigned(stamp.sequence >> SUBTICK_BITS, 4)
    writer.write_unsigned(stamp.sequence & SUBTICK_MASK)


def read_stamp(reader: BitReader) -> Stamp:
    epoch, session_id = reader.read_unsigned(0, MAX_WIRE_EPOCH), reader.read_bits(SESSION_ID_BITS)
    tick, subtick = reader.read_unsigned(4, MAX_TICK), reader.read_unsigned(0, SUBTICK_MASK)
    return Stamp(epoch, session_id, tick << SUBTICK_BITS | subtick)


def _write_sequence(writer: BitWriter, change: CellChange) -> None:
    """Code 3 escapes a write that is not the first of its tick; larger offsets shift up by one."""
    order = 0 if change.kind == POSITION else 2
    if change.subtick:
        writer.write_unsigned(3, order)
        writer.write_unsigned(change.tick_offset)
        writer.write_unsigned(change.subtick - 1)
    else:
        writer.write_unsigned(change.tick_offset + (change.tick_offset >= 3), order)


def _read_sequence(reader: BitReader, kind: int) -> tuple[int, int]:
    code = reader.read_unsigned(0 if kind == POSITION else 2)
    if code == 3:
        return reader.read_unsigned(), reader.read_unsigned(0, SUBTICK_MASK - 1) + 1
    return code - (code > 3), 0


def _write_changes(writer: BitWriter, changes: tuple[CellChange, ...]) -> None:
    changes_by_kind = {change.kind: change for change in changes}
    for kind in CELL_KINDS:
        if writer.write_flag(kind in changes_by_kind):
            change = changes_by_kind[kind]
            _write_sequence(writer, change)
            write_value(writer, kind, change.value)
            writer.write_flag(change.origin is not None)
            if change.origin is not None:
                write_stamp(writer, change.origin)


def _read_changes(reader: BitReader) -> tuple[CellChange, ...]:
    return tuple(
        CellChange(
            kind,
            *_read_sequence(reader, kind),
            read_value(reader, kind),
            read_stamp(reader) if reader.read_flag() else None,
        )
        for kind in CELL_KINDS
        if reader.read_flag()
    )


def encode_row(network: Network, aged_row: AgedRow) -> BitWriter:
    """Encode a self-contained row, without its address."""
    row = aged_row.row
    writer = BitWriter()
    writer.write_unsigned(row.epoch, 1)
    writer.write_bits(row.session_id, SESSION_ID_BITS)
    writer.write_unsigned(row.tick, 5)
    write_age(writer, aged_row.age_us)
    writer.write_flag(row.is_ended)
    writer.write_flag(row.member is not None)
    if row.member is not None:
        write_member(writer, network, row.member)
    _write_changes(
        writer,
        tuple(describe_change(kind, cell, row.tick) for kind, cell in enumerate(row.cells) if cell),
    )
    writer.attribute_bits(Purpose.SUMMARIES, writer.size_bits)
    return writer


def read_row(reader: BitReader, network: Network, address: int) -> AgedRow:
    epoch = reader.read_unsigned(1, MAX_WIRE_EPOCH)
    session_id = reader.read_bits(SESSION_ID_BITS)
    tick = reader.read_unsigned(5, MAX_TICK)
    age_us = read_age(reader)
    is_ended = reader.read_flag()
    member = read_member(reader, network, address) if reader.read_flag() else None
    cells: list[Any] = [None] * len(CELL_KINDS)
    for change in _read_changes(reader):
        if change.tick_offset > tick:
            raise MalformedFrameError(f"tick_offset={change.tick_offset} exceeds tick={tick}")
        cells[change.kind] = restore_cell(change, tick, change.value)
    row = create_row(network, address, epoch, session_id, tick, tuple(cells), is_ended, member)
    return AgedRow(row, age_us)


def _write_position_step(writer: BitWriter, step: tuple[int, int]) -> None:
    width = max(2, *((~axis if axis < 0 else axis).bit_length() + 1 for axis in step))
    if width in STEP_WIDTH_CODES:
        writer.write_bits(*STEP_WIDTH_CODES[width])
    else:
        writer.write_bits(STEP_WIDTH_ESCAPE, 3)
        writer.write_unsigned(width - 7)
    for axis in step:
        writer.write_bits(axis + (1 << width - 1), width)


def _read_position_step(reader: BitReader) -> tuple[int, int]:
    code = reader.read_bits(2)
    if code < 2:
        width = 2 + code
    else:
        width = code << 1 | reader.read_bits(1)
        if width == STEP_WIDTH_ESCAPE:
            width += reader.read_unsigned(0, MAX_STEP_WIDTH - STEP_WIDTH_ESCAPE)
    bias = 1 << width - 1
    return reader.read_bits(width) - bias, reader.read_bits(width) - bias


def _write_telemetry_step(writer: BitWriter, step: tuple[int, int]) -> None:
    if step in TELEMETRY_STEPS:
        writer.write_bits(TELEMETRY_STEPS.index(step), 3)
    else:
        writer.write_bits(len(TELEMETRY_STEPS), 3)
        writer.write_signed(step[0], 1)
        writer.write_signed(step[1], 1)


def _read_telemetry_step(reader: BitReader) -> tuple[int, int]:
    code = reader.read_bits(3)
    if code < len(TELEMETRY_STEPS):
        return TELEMETRY_STEPS[code]
    return reader.read_signed(1), reader.read_signed(1)


def encode_delta(delta: RowDelta) -> BitWriter:
    """Encode a delta, without its address."""
    writer = BitWriter()
    if delta.is_compact:
        form = COMPACT_FORMS.index(tuple(change.kind for change in delta.changes))
        writer.write_bits(1, form + 1)
        writer.write_unsigned(delta.tick_step, 2 if form < 2 else 3)
        for change in delta.changes:
            _write_sequence(writer, change)
            if change.kind == POSITION:
                _write_position_step(writer, change.value)
            else:
                _write_telemetry_step(writer, change.value)
        writer.attribute_bits(FORM_PURPOSES[form], writer.size_bits)
    else:
        writer.write_bits(1, len(COMPACT_FORMS) + 1)
        writer.write_unsigned(delta.tick_step, 2)
        writer.write_flag(delta.is_ended)
        _write_changes(writer, delta.changes)
        writer.attribute_bits(Purpose.SUMMARIES, writer.size_bits)
    return writer


def read_delta(reader: BitReader, address: int) -> RowDelta:
    form = reader.read_rice(0)
    if form > len(COMPACT_FORMS):
        raise MalformedFrameError(f"unknown delta form={form}")
    if form == len(COMPACT_FORMS):
        tick_step, is_ended = reader.read_unsigned(2, MAX_TICK), reader.read_flag()
        return RowDelta(address, tick_step, _read_changes(reader), False, is_ended)
    tick_step = reader.read_unsigned(2 if form < 2 else 3, MAX_TICK)
    changes = tuple(
        CellChange(
            kind,
            *_read_sequence(reader, kind),
            _read_position_step(reader) if kind == POSITION else _read_telemetry_step(reader),
        )
        for kind in COMPACT_FORMS[form]
    )
    return RowDelta(address, tick_step, changes, True)

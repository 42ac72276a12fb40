"""Bit coding of rows and liveness sets, which take most of the air."""

from cellmesh.protocol.cells.grid import GridPoint
from cellmesh.protocol.cells.rows import (
    SUBTICK_BITS,
    SUBTICK_MASK,
    TELEMETRY,
    TEXT_KINDS,
    TICK_US,
    Cell,
    Form,
    Row,
)
from cellmesh.protocol.entries import SESSION_ID_BITS
from cellmesh.protocol.provisioning import ADDRESS_BITS, MAX_NODE_COUNT
from cellmesh.protocol.wire.bits import BitReader, BitWriter, MalformedFrameError, fold_signed
from cellmesh.protocol.wire.frames import FrameOrigin, LivenessSet, Rows
from cellmesh.protocol.wire.value_codec import read_value, write_value

TYPICAL_COORDINATE_BITS = 10  # 20 km on the default grid.
MAX_COORDINATE_BITS = 30  # The Earth needs 29 on the finest grid.
DIFFERENCE_ORDER = 3  # Crew members are about 4 grid cells apart on each axis.
MAX_NEIGHBOUR_GAP = 12  # Rows whose addresses are farther apart are not of one crew.


def _count_difference_bits(value: int) -> int:
    return 2 * (fold_signed(value) + (1 << DIFFERENCE_ORDER)).bit_length() - 1 - DIFFERENCE_ORDER


def _write_gap(writer: BitWriter, gap: int, order: int) -> None:
    if writer.write_flag(gap == 1):
        return
    if writer.write_flag(gap < 4):
        writer.write_bits(gap - 2, 1)
    else:
        writer.write_unsigned(gap - 4, order)


def _read_gap(reader: BitReader, order: int) -> int:
    if reader.read_flag():
        return 1
    return 2 + reader.read_bits(1) if reader.read_flag() else 4 + reader.read_unsigned(order)


def write_rows(writer: BitWriter, item: Rows, origin: FrameOrigin) -> int:
    """Return how many of the written bits are telemetry."""
    rows, frame_tick = item.rows, origin.time_us // TICK_US
    gap_order = min(7, (rows[-1].address // len(rows)).bit_length())
    if origin.is_turn:
        writer.write_unsigned(len(rows) - 1, 4)
        writer.write_bits(gap_order, 3)
        writer.write_bits(item.session_check, SESSION_ID_BITS)
    points = [row.position.value for row in rows if row.position] or [(0, 0)]
    widths = [max(max(axis), ~min(axis)).bit_length() + 1 for axis in zip(*points, strict=True)]
    for width in widths:
        writer.write_signed(width - TYPICAL_COORDINATE_BITS, 2)
    has_subticks = writer.write_flag(
        any(cell and cell.sequence & SUBTICK_MASK for row in rows for cell in row[3:5])
    )

    def write_sequence(sequence: int, order: int) -> None:
        writer.write_unsigned(frame_tick - (sequence >> SUBTICK_BITS), order)
        if has_subticks:
            writer.write_unsigned(sequence & SUBTICK_MASK)

    previous_address, previous_point, telemetry_bits = -1, None, 0
    for address, form, tick, position, telemetry, text_sequences in rows:
        gap, previous_address = address - previous_address, address
        if origin.is_turn:
            _write_gap(writer, gap, gap_order)
        if not writer.write_flag(form is Form.FIX):
            writer.write_unsigned(frame_tick - tick, 1)
            if not writer.write_flag(form is Form.FULL):
                continue
            start_bits = writer.size_bits
            for sequence in text_sequences:
                writer.write_unsigned(sequence)
            writer.write_unsigned(2 * (position is None) + (telemetry is None))
            if telemetry is not None:
                write_sequence(telemetry.sequence, 3)
                write_value(writer, TELEMETRY, telemetry.value)
            telemetry_bits += writer.size_bits - start_bits
        if position is None:
            continue
        write_sequence(position.sequence, 2 if form is Form.FULL else 1)
        _write_point(writer, position.value, previous_point, gap, widths)
        previous_point = position.value
    return telemetry_bits


def _write_point(
    writer: BitWriter, point: GridPoint, previous: GridPoint | None, gap: int, widths: list[int]
) -> None:
    if previous is not None and gap <= MAX_NEIGHBOUR_GAP:
        differences = point[0] - previous[0], point[1] - previous[1]
        if writer.write_flag(sum(map(_count_difference_bits, differences)) < sum(widths)):
            for difference in differences:
                writer.write_signed(difference, DIFFERENCE_ORDER)
            return
    for coordinate, width in zip(point, widths, strict=True):
        writer.write_bits(coordinate + (1 << width - 1), width)


def _read_point(
    reader: BitReader, previous: GridPoint | None, gap: int, widths: list[int]
) -> GridPoint:
    if previous is not None and gap <= MAX_NEIGHBOUR_GAP and reader.read_flag():
        east, north = (value + reader.read_signed(DIFFERENCE_ORDER) for value in previous)
    else:
        east, north = (reader.read_bits(width) - (1 << width - 1) for width in widths)
    if max(abs(east), abs(north)) >> MAX_COORDINATE_BITS - 1:
        raise MalformedFrameError(f"{east=} or {north=} is not on the Earth")
    return east, north


def read_rows(reader: BitReader, origin: FrameOrigin) -> Rows:
    frame_tick = origin.time_us // TICK_US
    row_count, gap_order, session_check, address = 1, 0, 0, origin.sender
    if origin.is_turn:
        row_count, gap_order = reader.read_unsigned(4) + 1, reader.read_bits(3)
        session_check, address = reader.read_bits(SESSION_ID_BITS), -1
    widths = [TYPICAL_COORDINATE_BITS + reader.read_signed(2) for _ in range(2)]
    if not 1 <= min(widths) <= max(widths) <= MAX_COORDINATE_BITS:
        raise MalformedFrameError(f"coordinate {widths=} are outside 1 to {MAX_COORDINATE_BITS}")
    has_subticks = reader.read_flag()

    def read_sequence(order: int) -> int:
        sequence = frame_tick - reader.read_unsigned(order, frame_tick) << SUBTICK_BITS
        return sequence | reader.read_unsigned(0, SUBTICK_MASK) if has_subticks else sequence

    rows, point = [], None
    for _ in range(row_count):
        gap = _read_gap(reader, gap_order) if origin.is_turn else 0
        if (address := address + gap) >= MAX_NODE_COUNT:
            raise MalformedFrameError(f"{address=} exceeds max_node_count={MAX_NODE_COUNT}")
        if reader.read_flag():
            sequence, point = read_sequence(1), _read_point(reader, point, gap, widths)
            rows.append(Row(address, Form.FIX, sequence >> SUBTICK_BITS, Cell(sequence, point)))
            continue
        tick = frame_tick - reader.read_unsigned(1, frame_tick)
        if not reader.read_flag():
            rows.append(Row(address, Form.HEARTBEAT, tick))
            continue
        text_sequences = tuple(reader.read_unsigned() for _ in TEXT_KINDS)
        lacks_position, lacks_telemetry = divmod(reader.read_unsigned(0, 3), 2)
        position = telemetry = None
        if not lacks_telemetry:
            telemetry = Cell(read_sequence(3), read_value(reader, TELEMETRY))
        if not lacks_position:
            sequence, point = read_sequence(2), _read_point(reader, point, gap, widths)
            position = Cell(sequence, point)
        rows.append(Row(address, Form.FULL, tick, position, telemetry, text_sequences))
    return Rows(tuple(rows), session_check)


def write_address_set(writer: BitWriter, span: range, addresses: tuple[int, ...]) -> None:
    """Write the lengths of the runs of members that lie between the non-members of `span`."""
    runs, members = [0], set(addresses)
    for address in span:
        if address in members:
            runs[-1] += 1
        else:
            runs.append(0)
    order = min(max(0, (len(addresses) * 2 // (3 * len(runs))).bit_length()), 7)
    writer.write_bits(order, 3)
    writer.write_unsigned(len(runs) - 1, 2)
    for length in runs:
        writer.write_rice(length, order)


def read_address_set(reader: BitReader, span: range) -> tuple[int, tuple[int, ...]]:
    """Return how many addresses of `span` the set covers, and its members."""
    order, index = reader.read_bits(3), -1
    addresses: list[int] = []
    for _ in range(reader.read_unsigned(2) + 1):
        start, index = index + 1, index + 1 + reader.read_rice(order)
        addresses += span[start:index]
    if index > len(span):
        raise MalformedFrameError(f"an address set covers {index} of {len(span)} addresses")
    return index, tuple(addresses)


def write_liveness_set(writer: BitWriter, item: LivenessSet, origin: FrameOrigin) -> None:
    writer.write_unsigned(origin.time_us // TICK_US - item.tick, 4)
    writer.write_bits(item.first_address, ADDRESS_BITS)
    span = range(item.first_address, item.first_address + item.address_count)
    write_address_set(writer, span, tuple(address for address in span if item.mask >> address & 1))


def read_liveness_set(reader: BitReader, origin: FrameOrigin) -> LivenessSet:
    frame_tick = origin.time_us // TICK_US
    tick = frame_tick - reader.read_unsigned(4, frame_tick)
    span = range(reader.read_bits(ADDRESS_BITS), MAX_NODE_COUNT)
    address_count, addresses = read_address_set(reader, span)
    return LivenessSet(tick, span.start, address_count, sum(1 << each for each in addresses))

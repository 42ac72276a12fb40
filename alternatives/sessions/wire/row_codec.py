"""Bit coding of rows and liveness sets, which take most of the air."""

from alternatives.sessions.cells.grid import GridPoint
from alternatives.sessions.cells.rows import (
    SUBTICK_BITS,
    SUBTICK_MASK,
    TELEMETRY,
    TEXT_KINDS,
    TICK_US,
    Cell,
    Form,
    Row,
)
from alternatives.sessions.entries import SESSION_ID_BITS
from alternatives.sessions.wire.frames import (
    LIVENESS_STEP_US,
    PREDECESSOR_COUNT,
    FrameOrigin,
    LivenessSet,
    Rows,
)
from alternatives.sessions.wire.value_codec import read_value, write_value
from cellmesh.protocol.provisioning import ADDRESS_BITS, MAX_NODE_COUNT
from cellmesh.protocol.wire.bits import BitReader, BitWriter, MalformedFrameError, fold_signed

TYPICAL_COORDINATE_BITS = 10  # 20 km on the default grid.
MAX_COORDINATE_BITS = 30  # The Earth needs 29 on the finest grid.
RICE_ORDER_BITS = 3
TICK_ORDERS = (1, 3, 2)  # Of the difference from the previous row's tick of the same kind.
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
    elif writer.write_flag(len(rows) > 1):
        mask = sum(1 << origin.sender - 1 - row.address for row in rows[:-1])
        writer.write_bits(mask, PREDECESSOR_COUNT)
    points = [row.position.value for row in rows if row.position] or [(0, 0)]
    widths = [max(max(axis), ~min(axis)).bit_length() + 1 for axis in zip(*points, strict=True)]
    for width in widths:
        writer.write_signed(width - TYPICAL_COORDINATE_BITS, 2)
    has_subticks = writer.write_flag(
        any(cell and cell.sequence & SUBTICK_MASK for row in rows for cell in row[3:5])
    )

    previous_ticks = [frame_tick - 2] * 3  # Of a row, of telemetry, and of a full row's position.

    def write_tick(tick: int, index: int) -> None:
        writer.write_signed(tick - previous_ticks[index], TICK_ORDERS[index])
        previous_ticks[index] = tick

    def write_sequence(sequence: int, index: int) -> None:
        write_tick(sequence >> SUBTICK_BITS, index)
        if has_subticks:
            writer.write_unsigned(sequence & SUBTICK_MASK)

    previous_address, previous_point, telemetry_bits = -1, None, 0
    for address, form, tick, position, telemetry, text_sequences in rows:
        gap, previous_address = address - previous_address, address
        if origin.is_turn:
            _write_gap(writer, gap, gap_order)
        if not writer.write_flag(form is Form.FIX):
            write_tick(tick, 0)
            if not writer.write_flag(form is Form.FULL):
                continue
            start_bits = writer.size_bits
            for sequence in text_sequences:
                writer.write_unsigned(sequence)
            writer.write_unsigned(2 * (position is None) + (telemetry is None))
            if telemetry is not None:
                write_sequence(telemetry.sequence, 1)
                write_value(writer, TELEMETRY, telemetry.value)
            telemetry_bits += writer.size_bits - start_bits
        if position is None:
            continue
        write_sequence(position.sequence, 2 if form is Form.FULL else 0)
        _write_point(writer, position.value, previous_point, gap, widths)
        previous_point = position.value
    if origin.is_turn and any(row.form for row in rows):
        writer.write_bits(item.session_check, SESSION_ID_BITS)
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
    row_count, gap_order, address, addresses = 1, 0, -1, [origin.sender]
    if origin.is_turn:
        row_count, gap_order = reader.read_unsigned(4) + 1, reader.read_bits(3)
    elif reader.read_flag():
        predecessors = range(origin.sender - PREDECESSOR_COUNT, origin.sender)
        addresses[:0] = [each for each in predecessors if reader.read_flag()]
        row_count = len(addresses)
    widths = [TYPICAL_COORDINATE_BITS + reader.read_signed(2) for _ in range(2)]
    if not 1 <= min(widths) <= max(widths) <= MAX_COORDINATE_BITS:
        raise MalformedFrameError(f"coordinate {widths=} are outside 1 to {MAX_COORDINATE_BITS}")
    has_subticks = reader.read_flag()

    previous_ticks = [frame_tick - 2] * 3

    def read_tick(index: int) -> int:
        previous_ticks[index] += reader.read_signed(TICK_ORDERS[index])
        if not 0 <= previous_ticks[index] <= frame_tick:
            raise MalformedFrameError(f"tick={previous_ticks[index]} is outside 0 to {frame_tick}")
        return previous_ticks[index]

    def read_sequence(index: int) -> int:
        sequence = read_tick(index) << SUBTICK_BITS
        return sequence | reader.read_unsigned(0, SUBTICK_MASK) if has_subticks else sequence

    rows, point = [], None
    for index in range(row_count):
        gap = _read_gap(reader, gap_order) if origin.is_turn else addresses[index] - address
        if not 0 <= (address := address + gap) < MAX_NODE_COUNT:
            raise MalformedFrameError(f"{address=} exceeds max_node_count={MAX_NODE_COUNT}")
        if reader.read_flag():
            sequence, point = read_sequence(0), _read_point(reader, point, gap, widths)
            rows.append(Row(address, Form.FIX, sequence >> SUBTICK_BITS, Cell(sequence, point)))
            continue
        tick = read_tick(0)
        if not reader.read_flag():
            rows.append(Row(address, Form.HEARTBEAT, tick))
            continue
        text_sequences = tuple(reader.read_unsigned() for _ in TEXT_KINDS)
        lacks_position, lacks_telemetry = divmod(reader.read_unsigned(0, 3), 2)
        position = telemetry = None
        if not lacks_telemetry:
            telemetry = Cell(read_sequence(1), read_value(reader, TELEMETRY))
        if not lacks_position:
            sequence, point = read_sequence(2), _read_point(reader, point, gap, widths)
            position = Cell(sequence, point)
        rows.append(Row(address, Form.FULL, tick, position, telemetry, text_sequences))
    has_check = origin.is_turn and any(row.form for row in rows)
    return Rows(tuple(rows), reader.read_bits(SESSION_ID_BITS) if has_check else 0)


def _choose_rice_order(total: int, count: int) -> int:
    return min((total * 2 // (3 * count)).bit_length(), (1 << RICE_ORDER_BITS) - 1)


def write_address_set(writer: BitWriter, span: range, addresses: tuple[int, ...]) -> None:
    """Write the lengths of the runs of members that lie between the non-members of `span`."""
    runs, members = [0], set(addresses)
    for address in span:
        if address in members:
            runs[-1] += 1
        else:
            runs.append(0)
    order = _choose_rice_order(len(addresses), len(runs))
    writer.write_bits(order, RICE_ORDER_BITS)
    writer.write_unsigned(len(runs) - 1, 2)
    for length in runs:
        writer.write_rice(length, order)


def read_address_set(reader: BitReader, span: range) -> tuple[int, tuple[int, ...]]:
    """Return how many addresses of `span` the set covers, and its members."""
    order, index = reader.read_bits(RICE_ORDER_BITS), -1
    addresses: list[int] = []
    for _ in range(reader.read_unsigned(2) + 1):
        start, index = index + 1, index + 1 + reader.read_rice(order)
        addresses += span[start:index]
    if index > len(span):
        raise MalformedFrameError(f"an address set covers {index} of {len(span)} addresses")
    return index, tuple(addresses)


def write_liveness_set(writer: BitWriter, item: LivenessSet, origin: FrameOrigin) -> None:
    """Write each exception's distance and lag. Adjacent owners without evidence form one run."""
    runs: list[list[int]] = []  # Distance, lag and length.
    next_address = item.span.start
    for address, lag in item.exceptions:
        if runs and address == next_address and not (lag or runs[-1][1]):
            runs[-1][2] += 1
        else:
            runs.append([address - next_address, lag, 1])
        next_address = address + 1
    # Without lags and long runs, the distances alone are shorter: at most one bit for each owner.
    is_bitmap = not any(lag for _, lag, _ in runs) and len(item.exceptions) < 3 * len(runs)
    if is_bitmap:
        runs = [
            [distance * (not index), 0, 1]
            for distance, _, length in runs
            for index in range(length)
        ]
    order = _choose_rice_order(len(item.span) - len(item.exceptions), len(runs) + 1)
    writer.write_unsigned(origin.time_us // LIVENESS_STEP_US - item.step, 3)
    if writer.write_flag(item.span.start > 0):
        writer.write_bits(item.span.start, ADDRESS_BITS)
    writer.write_bits(order, RICE_ORDER_BITS)
    writer.write_unsigned(len(runs), 3)
    if runs:
        writer.write_flag(is_bitmap)
    for distance, lag, length in runs:
        writer.write_rice(distance, order)
        if is_bitmap:
            continue
        if writer.write_flag(lag > 0):
            writer.write_rice(lag - 1, 0)
        else:
            writer.write_unsigned(length - 1)
    writer.write_rice(item.span.stop - next_address, order)


def read_liveness_set(reader: BitReader, origin: FrameOrigin) -> LivenessSet:
    frame_step = origin.time_us // LIVENESS_STEP_US
    step = frame_step - reader.read_unsigned(3, frame_step)
    address = first_address = reader.read_bits(ADDRESS_BITS) if reader.read_flag() else 0
    order = reader.read_bits(RICE_ORDER_BITS)
    exceptions: list[tuple[int, int]] = []
    run_count = reader.read_unsigned(3)
    is_bitmap = run_count > 0 and reader.read_flag()
    for _ in range(run_count):
        address += reader.read_rice(order)
        if is_bitmap:
            lag, length = 0, 1
        elif reader.read_flag():
            lag, length = reader.read_rice(0) + 1, 1
        else:
            lag, length = 0, reader.read_unsigned(0, MAX_NODE_COUNT - address) + 1
        exceptions += ((address + index, lag) for index in range(length))
        address += length
    if (address := address + reader.read_rice(order)) > MAX_NODE_COUNT:
        raise MalformedFrameError(f"{address=} exceeds max_node_count={MAX_NODE_COUNT}")
    return LivenessSet(step, range(first_address, address), tuple(exceptions))

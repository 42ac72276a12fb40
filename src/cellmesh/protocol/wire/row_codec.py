"""Bit coding of rows and liveness sets, which take most of the air."""

from cellmesh.protocol.core.grid import GridPoint
from cellmesh.protocol.core.records import (
    POSITION,
    ROW_KINDS,
    SECOND_MS,
    TELEMETRY,
    TEXT_HASH_BITS,
    Cell,
)
from cellmesh.protocol.core.rows import (
    FIX_FORM,
    FORMS,
    FULL_FORM,
    HEARTBEAT_FORM,
    TICK_MS,
    TICK_US,
    Form,
    Row,
    create_tuple,
)
from cellmesh.protocol.core.text_hashes import CALL_HASH_BITS, TEXT_HASH_MASK
from cellmesh.protocol.provisioning import ADDRESS_BITS, MAX_NODE_COUNT
from cellmesh.protocol.wire.bits import (
    MAX_UNSIGNED,
    BitReader,
    BitWriter,
    Code,
    MalformedFrameError,
    cache_codes,
    fold_signed,
    unfold_signed,
)
from cellmesh.protocol.wire.frames import (
    LIVENESS_STEP_US,
    PREDECESSOR_COUNT,
    FrameOrigin,
    LivenessSet,
    Rows,
)
from cellmesh.protocol.wire.record_codec import MAX_STAMP_CODE, read_value, write_value

TYPICAL_COORDINATE_BITS = 10  # 20 km on the default grid.
MAX_COORDINATE_BITS = 30  # The Earth needs 29 on the finest grid.
GRID_LIMIT = 1 << MAX_COORDINATE_BITS - 1
RICE_ORDER_BITS = 3
CALL_LAYOUT = len(Form)  # A full row with a call hash.
OLD_LAYOUT = CALL_LAYOUT + 1  # A full row whose cells are old, undated and stamped with a tick.
# The most frequent first. None is a fix whose stamp is the start of its row's tick.
LAYOUTS = (None, Form.HEARTBEAT, Form.FULL, Form.FIX, CALL_LAYOUT, OLD_LAYOUT)
AGE_ORDER = 1  # Of the ticks from a row to its frame.
MAX_HEADER_GAP = 2  # Rows of closer addresses mostly have one layout and age.
CELL_TICK_ORDER = 2  # Of the difference from the row's tick.
OLD_TICK_ORDER = 13  # 14 bits reach 68 hours, so a row fits into a report after a weekend.
MIN_OLD_TICK_COUNT = 64  # From this age on, that is the shorter code.
MAX_TICK_COUNT = MAX_STAMP_CODE // TICK_MS
SUBTICK_BITS = 5  # For the seconds.
DIFFERENCE_ORDER = 3  # Crew members are about 4 grid cells apart on each axis.
MAX_NEIGHBOUR_GAP = 12  # Rows whose addresses are farther apart are not of one crew.

Header = tuple[int | None, int]  # A row's layout, and its age in ticks.
Stamps = tuple[int | None, int | None, tuple[int, ...]]  # Position, telemetry and undated kinds.


@cache_codes
def _encode_gap(writer: BitWriter, gap: int, order: int) -> None:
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


@cache_codes
def _encode_header(writer: BitWriter, layout: int | None, age: int) -> None:
    writer.write_unsigned(LAYOUTS.index(layout))
    writer.write_unsigned(age, AGE_ORDER)


def _read_header(reader: BitReader, previous: Header | None, frame_tick: int) -> Header:
    if previous is not None and reader.read_flag():
        return previous
    layout = LAYOUTS[reader.read_unsigned(0, len(LAYOUTS) - 1)]
    return layout, reader.read_unsigned(AGE_ORDER, frame_tick)


def write_rows(
    writer: BitWriter, item: Rows, origin: FrameOrigin, max_size_bits: int = MAX_UNSIGNED
) -> int:
    """Stop once `writer` exceeds `max_size_bits`. Return how many of its bits are telemetry."""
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
        writer.write_signed(width - TYPICAL_COORDINATE_BITS, 1)
    previous_address, previous_point, telemetry_bits = -1, None, 0
    header: Header | None = None
    is_turn, value, size_bits = origin.is_turn, writer.value, writer.size_bits
    # A relay encodes each row about eight times to find how many fit, so the codes are cached.
    for row in rows:
        address, form, tick, position, _, text_hash, undated_kinds = row
        gap, previous_address = address - previous_address, address
        is_short = (
            form is FIX_FORM
            and position is not None
            and position.stamp == tick * TICK_MS
            and not undated_kinds
        )
        if is_turn:
            code, width = _encode_gap(gap, gap_order)
            value, size_bits = value << width | code, size_bits + width
        previous = header if gap <= MAX_HEADER_GAP else None  # It is probably of the same crew.
        layout = CALL_LAYOUT if text_hash > TEXT_HASH_MASK else form
        if undated_kinds and _has_old_layout(row):
            layout = OLD_LAYOUT
        header = (None if is_short else layout, frame_tick - tick)
        if header == previous:
            code = width = 1
        else:
            code, width = _encode_header(*header)
            width += previous is not None  # A flag of 0.
        value, size_bits = value << width | code, size_bits + width
        if form and not is_short:
            code, width = _encode_details(row)
            value, size_bits = value << width | code, size_bits + width
            if form is FULL_FORM:
                telemetry_bits += width
        if position is not None:
            neighbour = previous_point if gap <= MAX_NEIGHBOUR_GAP else None
            code, width = _encode_point(previous_point := position.value, neighbour, widths)
            value, size_bits = value << width | code, size_bits + width
        if size_bits > max_size_bits:
            break
    writer.value, writer.size_bits = value, size_bits
    return telemetry_bits


@cache_codes
def _encode_details(writer: BitWriter, row: Row) -> None:
    _write_stamps(writer, row)
    if row.form is FULL_FORM:
        if row.text_hash > TEXT_HASH_MASK:
            writer.write_bits(row.text_hash, CALL_HASH_BITS + TEXT_HASH_BITS)
        elif writer.write_flag(row.text_hash != 0):
            writer.write_bits(row.text_hash, TEXT_HASH_BITS)
        if row.telemetry is not None:
            write_value(writer, TELEMETRY, row.telemetry.value)


def _has_old_layout(row: Row) -> bool:
    max_stamp = (row.tick - MIN_OLD_TICK_COUNT) * TICK_MS
    return (
        row.form is FULL_FORM
        and row.undated_kinds == ROW_KINDS
        and row.text_hash <= TEXT_HASH_MASK
        and all(x and x.stamp <= max_stamp and not x.stamp % TICK_MS for x in row[3:5])
    )


def _read_old_stamps(reader: BitReader, row_tick: int) -> Stamps:
    ages = [reader.read_unsigned(OLD_TICK_ORDER, MAX_TICK_COUNT) for _ in ROW_KINDS]
    return (row_tick - ages[0]) * TICK_MS, (row_tick - ages[1]) * TICK_MS, ROW_KINDS


def _write_stamps(writer: BitWriter, row: Row) -> None:
    """A regular row has each cell of its form, dated, and stamped with a tick up to the row's."""
    cells = (row.position, row.telemetry)[: row.form]
    if row.undated_kinds and _has_old_layout(row):
        for old in filter(None, cells):
            writer.write_unsigned(row.tick - old.stamp // TICK_MS, OLD_TICK_ORDER)
        return
    is_regular, row_ms = not row.undated_kinds, row.tick * TICK_MS
    for cell in cells:
        if cell is None or cell.stamp % TICK_MS or cell.stamp > row_ms:
            is_regular = False
    writer.write_flag(is_regular)
    for cell in cells:
        if not is_regular and row.form is FULL_FORM:
            writer.write_flag(cell is not None)
        if cell is None:
            continue
        tick, subtick_ms = divmod(cell.stamp, TICK_MS)
        if is_regular:
            writer.write_unsigned(row.tick - tick, CELL_TICK_ORDER)
            continue
        writer.write_signed(row.tick - tick, CELL_TICK_ORDER)
        writer.write_flag(cell.kind in row.undated_kinds)
        if writer.write_flag(subtick_ms > 0):
            writer.write_bits(subtick_ms // SECOND_MS, SUBTICK_BITS)
            writer.write_unsigned(subtick_ms % SECOND_MS)


def _read_stamps(reader: BitReader, form: Form, row_tick: int) -> Stamps:
    if reader.read_flag():
        position_ms = (row_tick - reader.read_unsigned(CELL_TICK_ORDER, MAX_TICK_COUNT)) * TICK_MS
        if form is FIX_FORM:
            return position_ms, None, ()
        telemetry_ms = (row_tick - reader.read_unsigned(CELL_TICK_ORDER, MAX_TICK_COUNT)) * TICK_MS
        return position_ms, telemetry_ms, ()
    stamps: dict[int, int] = {}
    undated_kinds: tuple[int, ...] = ()
    for kind in ROW_KINDS[:form]:
        if form is FIX_FORM or reader.read_flag():
            tick = row_tick - reader.read_signed(CELL_TICK_ORDER, MAX_TICK_COUNT)
            stamps[kind] = tick * TICK_MS
            undated_kinds += (kind,) * reader.read_flag()
            if reader.read_flag():
                stamps[kind] += reader.read_bits(SUBTICK_BITS) * SECOND_MS
                stamps[kind] += reader.read_unsigned(0, SECOND_MS - 1)
    return stamps.get(POSITION), stamps.get(TELEMETRY), undated_kinds


@cache_codes
def _encode_difference(writer: BitWriter, folded_east: int, folded_north: int) -> None:
    writer.write_flag(True)
    writer.write_rice(folded_east, DIFFERENCE_ORDER)
    writer.write_rice(folded_north, DIFFERENCE_ORDER)


def _encode_point(point: GridPoint, neighbour: GridPoint | None, widths: list[int]) -> Code:
    (east, north), (east_width, north_width) = point, widths
    size_bits = east_width + north_width
    if neighbour is not None:
        east_step, north_step = fold_signed(east - neighbour[0]), fold_signed(north - neighbour[1])
        prefix_bits = (east_step >> DIFFERENCE_ORDER) + (north_step >> DIFFERENCE_ORDER)
        if prefix_bits + 2 * (1 + DIFFERENCE_ORDER) < size_bits:
            return _encode_difference(east_step, north_step)
        size_bits += 1  # A flag of 0.
    return east + (1 << east_width - 1) << north_width | north + (1 << north_width - 1), size_bits


def _read_point(
    reader: BitReader, previous: GridPoint | None, gap: int, widths: list[int]
) -> GridPoint:
    if previous is not None and gap <= MAX_NEIGHBOUR_GAP and reader.read_flag():
        east = previous[0] + unfold_signed(reader.read_rice(DIFFERENCE_ORDER))
        north = previous[1] + unfold_signed(reader.read_rice(DIFFERENCE_ORDER))
    else:
        east_width, north_width = widths
        east = reader.read_bits(east_width) - (1 << east_width - 1)
        north = reader.read_bits(north_width) - (1 << north_width - 1)
    if not (-GRID_LIMIT < east < GRID_LIMIT and -GRID_LIMIT < north < GRID_LIMIT):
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
    widths = [TYPICAL_COORDINATE_BITS + reader.read_signed(1) for _ in range(2)]
    if not 1 <= min(widths) <= max(widths) <= MAX_COORDINATE_BITS:
        raise MalformedFrameError(f"coordinate {widths=} are outside 1 to {MAX_COORDINATE_BITS}")
    rows, point, header, is_turn = [], None, None, origin.is_turn
    for index in range(row_count):
        gap = _read_gap(reader, gap_order) if is_turn else addresses[index] - address
        if not 0 <= (address := address + gap) < MAX_NODE_COUNT:
            raise MalformedFrameError(f"{address=} exceeds max_node_count={MAX_NODE_COUNT}")
        header = _read_header(reader, header if gap <= MAX_HEADER_GAP else None, frame_tick)
        layout, tick, text_hash = header[0], frame_tick - header[1], 0
        stamps: Stamps = (None, None, ())
        if layout is None:
            form, stamps = FIX_FORM, (tick * TICK_MS, None, ())
        elif layout == OLD_LAYOUT:
            form, stamps = FULL_FORM, _read_old_stamps(reader, tick)
        elif (form := FULL_FORM if layout == CALL_LAYOUT else FORMS[layout]) is not HEARTBEAT_FORM:
            stamps = _read_stamps(reader, form, tick)
        position_ms, telemetry_ms, undated_kinds = stamps
        position = telemetry = None
        if layout == CALL_LAYOUT:
            text_hash = reader.read_bits(CALL_HASH_BITS + TEXT_HASH_BITS)
        elif form is FULL_FORM and reader.read_flag():
            text_hash = reader.read_bits(TEXT_HASH_BITS)
        if telemetry_ms is not None:
            value = read_value(reader, TELEMETRY)
            telemetry = create_tuple(Cell, (address, TELEMETRY, telemetry_ms, value))
        if position_ms is not None:
            point = _read_point(reader, point, gap, widths)
            position = create_tuple(Cell, (address, POSITION, position_ms, point))
        fields = (address, form, tick, position, telemetry, text_hash, undated_kinds)
        rows.append(create_tuple(Row, fields))
    return Rows(tuple(rows))


def _choose_rice_order(total: int, count: int) -> int:
    return min((total * 2 // (3 * count)).bit_length(), (1 << RICE_ORDER_BITS) - 1)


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
        if length == 1:
            exceptions.append((address, lag))
        else:
            exceptions += [(address + index, lag) for index in range(length)]
        address += length
    if (address := address + reader.read_rice(order)) > MAX_NODE_COUNT:
        raise MalformedFrameError(f"{address=} exceeds max_node_count={MAX_NODE_COUNT}")
    return LivenessSet(step, range(first_address, address), tuple(exceptions))

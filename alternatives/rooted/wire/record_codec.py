"""Bit coding of records. Those of one frame share a base tick, and cluster in address and space."""

from collections.abc import Sequence
from itertools import compress
from statistics import median_low
from typing import NamedTuple

from alternatives.rooted.cells.records import OMISSION_TICK_COUNT, TEXT_KINDS, Form, Record
from alternatives.rooted.cells.rows import (
    CELL_KINDS,
    MAX_COORDINATE,
    MAX_TICK,
    POSITION,
    SUBTICK_BITS,
    SUBTICK_MASK,
    TELEMETRY,
    Cell,
    Cells,
)
from alternatives.rooted.context import SECOND_US
from alternatives.rooted.wire.value_codec import (
    MAX_WIRE_EPOCH,
    SESSION_ID_BITS,
    read_age,
    read_member,
    read_stamp,
    read_value,
    write_age,
    write_member,
    write_stamp,
    write_value,
)
from cellmesh.protocol.core.grid import GridPoint
from cellmesh.protocol.effects import Purpose
from cellmesh.protocol.provisioning import MAX_NODE_COUNT, Member, Network
from cellmesh.protocol.wire.bits import BitReader, BitWriter, MalformedFrameError

SHORT_AGE_UNIT_US = 16 * SECOND_US
TICK_ORDER_BITS = 4
NEAR_GAP_COUNT = 6
NEAR_ORDER = 3
NEAR_CELL_COUNT = 60  # A position this close to the previous record's is coded as a difference.
OFFSET_ORDERS = (3, 0, 2, 3)  # By cell kind.


def get_gap_order(network: Network, count: int) -> int:
    """Return the Exp-Golomb order for the gaps between `count` addresses."""
    return max(0, (len(network.roster) // count).bit_length() - 2)


def read_address(reader: BitReader, previous: int, order: int) -> int:
    return previous + reader.read_unsigned(order, MAX_NODE_COUNT - 1 - previous)


def _write_position(writer: BitWriter, point: GridPoint, previous: GridPoint | None) -> None:
    if previous is not None:
        east, north = point[0] - previous[0], point[1] - previous[1]
        if writer.write_flag(max(abs(east), abs(north)) < NEAR_CELL_COUNT):
            writer.write_signed(east, NEAR_ORDER)
            writer.write_signed(north, NEAR_ORDER)
            return
    write_value(writer, POSITION, point)


def _read_position(reader: BitReader, previous: GridPoint | None) -> GridPoint:
    if previous is None or not reader.read_flag():
        point: GridPoint = read_value(reader, POSITION)
        return point
    point = (
        previous[0] + reader.read_signed(NEAR_ORDER),
        previous[1] + reader.read_signed(NEAR_ORDER),
    )
    if max(map(abs, point)) > MAX_COORDINATE:
        raise MalformedFrameError(f"position={point} exceeds {MAX_COORDINATE}")
    return point


class Shape(NamedTuple):
    form: Form
    has_cells: tuple[bool, ...]  # By kind.
    is_plain: bool = True  # No cell has an origin or a subtick, and only a text is a reference.
    is_ended: bool = False


# The shapes that have a unary code. The next code is followed by the fields of any other.
COMMON_SHAPES = (
    Shape(Form.BRIEF, (False, True, True, False)),
    Shape(Form.FIX, (False, True, False, False)),
    Shape(Form.COMPLETE, (False, True, True, False)),
    Shape(Form.BRIEF, (False, False, True, False)),
)


def _write_shape(writer: BitWriter, record: Record) -> Shape:
    shape = Shape(
        record.form,
        tuple(cell is not None for cell in record.cells),
        not any(
            cell.origin
            or cell.sequence & SUBTICK_MASK
            or (cell.value is None and kind not in TEXT_KINDS)
            for kind, cell in enumerate(record.cells)
            if cell
        ),
        record.is_ended,
    )
    if shape in COMMON_SHAPES:
        writer.write_rice(COMMON_SHAPES.index(shape), 0)
        return shape
    writer.write_bits(0, len(COMMON_SHAPES))
    if writer.write_flag(shape.form is not Form.FIX):
        for flag in (shape.form is Form.COMPLETE, *shape.has_cells, shape.is_plain, shape.is_ended):
            writer.write_flag(flag)
    return shape


def _read_shape(reader: BitReader) -> Shape:
    for shape in COMMON_SHAPES:
        if reader.read_flag():
            return shape
    if not reader.read_flag():
        return COMMON_SHAPES[1]._replace(is_plain=False)
    form = Form.COMPLETE if reader.read_flag() else Form.BRIEF
    has_cells = tuple(reader.read_flag() for _ in CELL_KINDS)
    return Shape(form, has_cells, reader.read_flag(), reader.read_flag())


def _write_gap(writer: BitWriter, gap: int, order: int) -> None:
    """The members of a crew have successive addresses, and report together."""
    if not writer.write_flag(gap == 1):
        writer.write_unsigned(gap, 1 if writer.write_flag(gap < NEAR_GAP_COUNT) else order + 1)


def _read_next_address(reader: BitReader, previous: int, order: int) -> int:
    if not reader.read_flag():
        return read_address(reader, previous, 1 if reader.read_flag() else order + 1)
    if previous + 1 == MAX_NODE_COUNT:
        raise MalformedFrameError(f"address={previous + 1} is out of range")
    return previous + 1


def _can_refer(form: Form, kind: int, is_plain: bool) -> bool:
    """Return whether a flag tells a cell's value from a reference."""
    return form is Form.BRIEF and (kind in TEXT_KINDS or not is_plain)


def _get_point(cells: Cells, previous: GridPoint | None) -> GridPoint | None:
    position = cells[POSITION]
    return previous if position is None or position.value is None else position.value


def _write_cells(
    writer: BitWriter, network: Network, record: Record, is_plain: bool, previous: GridPoint | None
) -> None:
    stamp = None
    for kind, cell in enumerate(record.cells):
        if cell is None:
            continue
        writer.write_unsigned(record.tick - (cell.sequence >> SUBTICK_BITS), OFFSET_ORDERS[kind])
        if not is_plain:
            writer.write_unsigned(cell.sequence & SUBTICK_MASK)
            writer.write_flag(cell.origin is not None)
            if cell.origin is not None:
                write_stamp(writer, cell.origin, stamp)
                stamp = cell.origin
        if _can_refer(record.form, kind, is_plain) and not writer.write_flag(
            cell.value is not None
        ):
            continue
        if kind == POSITION:
            _write_position(writer, cell.value, previous)
        else:
            write_value(writer, kind, cell.value)
    if record.form is Form.BRIEF:
        window = (record.tick - record.base_tick) // OMISSION_TICK_COUNT
        writer.write_unsigned(window.bit_length() if record.base_tick else 0)
    if record.form is Form.COMPLETE:
        writer.write_flag(record.member is not None)
        if record.member is not None:
            write_member(writer, network, record.member)


def _read_cells(
    reader: BitReader,
    network: Network,
    address: int,
    shape: Shape,
    tick: int,
    previous: GridPoint | None,
) -> tuple[Cells, bool, Member | None, int]:
    if not 0 <= tick <= MAX_TICK:
        raise MalformedFrameError(f"tick={tick} is outside 0 to {MAX_TICK}")
    form, has_cells, is_plain, is_ended = shape
    cells: list[Cell | None] = [None] * len(CELL_KINDS)
    stamp = None
    for kind in compress(CELL_KINDS, has_cells):
        sequence = tick - reader.read_unsigned(OFFSET_ORDERS[kind], tick) << SUBTICK_BITS
        origin = value = None
        if not is_plain:
            sequence |= reader.read_unsigned(0, SUBTICK_MASK)
            if reader.read_flag():
                origin = stamp = read_stamp(reader, stamp)
        if not _can_refer(form, kind, is_plain) or reader.read_flag():
            value = (
                _read_position(reader, previous) if kind == POSITION else read_value(reader, kind)
            )
        cells[kind] = Cell(sequence, value, origin)
    base_tick = 0
    if form is Form.BRIEF and (exponent := reader.read_unsigned(0, MAX_TICK.bit_length())):
        base_tick = tick - (OMISSION_TICK_COUNT << exponent - 1)
        if base_tick < 1:
            raise MalformedFrameError(f"base_tick={base_tick} is not positive")
    has_member = form is Form.COMPLETE and reader.read_flag()
    member = read_member(reader, network, address) if has_member else None
    return tuple(cells), is_ended, member, base_tick


def _attribute_record(writer: BitWriter, record: Record, size_bits: int) -> None:
    """For the ledger, a brief record's address and tick count with its position, if it has one."""
    if record.form is Form.COMPLETE:
        writer.attribute_bits(Purpose.SUMMARIES, size_bits)
        return
    telemetry = BitWriter()
    if (cell := record.cells[TELEMETRY]) is not None and cell.value is not None:
        telemetry.write_unsigned(
            record.tick - (cell.sequence >> SUBTICK_BITS), OFFSET_ORDERS[TELEMETRY]
        )
        write_value(telemetry, TELEMETRY, cell.value)
        writer.attribute_bits(Purpose.TELEMETRY, telemetry.size_bits)
    purpose = Purpose.LIVENESS if record.cells[POSITION] is None else Purpose.POSITIONS
    writer.attribute_bits(purpose, size_bits - telemetry.size_bits)


def encode_own_record(network: Network, record: Record, frame_tick: int) -> BitWriter:
    """The envelope supplies the address, the session and, through its counter, `frame_tick`."""
    writer = BitWriter()
    shape = _write_shape(writer, record)
    writer.write_signed(record.tick - frame_tick)
    _write_cells(writer, network, record, shape.is_plain, None)
    _attribute_record(writer, record, writer.size_bits)
    return writer


def read_own_record(reader: BitReader, network: Network, address: int, frame_tick: int) -> Record:
    shape, tick = _read_shape(reader), frame_tick + reader.read_signed()
    form = shape.form
    cells, is_ended, member, base_tick = _read_cells(reader, network, address, shape, tick, None)
    return Record(address, form, tick, cells, is_ended=is_ended, member=member, base_tick=base_tick)


def encode_records(network: Network, records: Sequence[Record]) -> BitWriter:
    writer = BitWriter()
    if not records:
        return writer
    base_tick = median_low(record.tick for record in records)
    spread = median_low(abs(record.tick - base_tick) for record in records)
    tick_order = min(spread.bit_length(), (1 << TICK_ORDER_BITS) - 1)
    writer.write_unsigned(len(records) - 1, 2)
    writer.write_unsigned(base_tick, 6)
    writer.write_bits(tick_order, TICK_ORDER_BITS)
    short_age_us = max((each.age_us for each in records if each.session is None), default=0)
    write_age(writer, short_age_us, SHORT_AGE_UNIT_US)
    gap_order, address, point = get_gap_order(network, len(records)), 0, None
    for record in sorted(records, key=lambda record: record.address):
        start_bits = writer.size_bits
        _write_gap(writer, record.address - address, gap_order)
        shape = _write_shape(writer, record)
        writer.write_signed(record.tick - base_tick, tick_order)
        if record.session is not None:
            writer.write_unsigned(record.session[0], 1)
            writer.write_bits(record.session[1], SESSION_ID_BITS)
            write_age(writer, record.age_us)
        _write_cells(writer, network, record, shape.is_plain, point)
        _attribute_record(writer, record, writer.size_bits - start_bits)
        address, point = record.address, _get_point(record.cells, point)
    return writer


def read_records(reader: BitReader, network: Network) -> tuple[Record, ...]:
    count = reader.read_unsigned(2, MAX_NODE_COUNT) + 1
    base_tick, tick_order = reader.read_unsigned(6, MAX_TICK), reader.read_bits(TICK_ORDER_BITS)
    short_age_us = read_age(reader, SHORT_AGE_UNIT_US)
    gap_order, address, point = get_gap_order(network, count), 0, None
    records = []
    for _ in range(count):
        address = _read_next_address(reader, address, gap_order)
        shape, tick = _read_shape(reader), base_tick + reader.read_signed(tick_order)
        form = shape.form
        session, age_us = None, short_age_us
        if form is Form.COMPLETE:
            session = reader.read_unsigned(1, MAX_WIRE_EPOCH), reader.read_bits(SESSION_ID_BITS)
            age_us = read_age(reader)
        cells, is_ended, member, required_tick = _read_cells(
            reader, network, address, shape, tick, point
        )
        records.append(
            Record(address, form, tick, cells, age_us, session, is_ended, member, required_tick)
        )
        point = _get_point(cells, point)
    return tuple(records)

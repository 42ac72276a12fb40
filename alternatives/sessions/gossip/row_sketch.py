"""Coded repair of rows: one sketch gives each reader the few rows that it lacks.

A sketch covers every nth address. A reader that differs from its sender at no more addresses than
the sketch has values recovers the sender's rows there. The stride varies, so that readers with few
and with many differences all get sketches that suit them.
"""

import hashlib
import math
import random
from collections.abc import Sequence
from typing import NamedTuple

from alternatives.sessions.cells.rows import (
    POSITION,
    SUBTICK_BITS,
    SUBTICK_MASK,
    TELEMETRY,
    TICK_US,
    Cell,
)
from alternatives.sessions.state import ReplicatedState
from alternatives.sessions.wire.frame_codec import FrameBody
from alternatives.sessions.wire.frames import CHECK_BITS, FrameOrigin, Sketch
from alternatives.sessions.wire.reed_solomon import (
    LOCATOR_MODULUS,
    compute_locators,
    compute_syndromes,
    get_value_modulus,
    locate_errors,
    solve_errors,
)
from cellmesh.protocol.provisioning import MAX_NODE_COUNT
from cellmesh.protocol.wire.bits import fold_signed, unfold_signed

HASH_MODULUS = (1 << 127) - 1  # A prime.
HASH_MASK = (1 << CHECK_BITS) - 1
HEADER_SIZE_BITS = 90
TARGET_LOAD = 0.75  # Expected differences, as a share of the capacity. Then 4 in 5 decode.
MIN_BLOCK_FACTOR = 1.5  # Times the capacity. Below this, plain rows would be as short.
STRIDE_EXPONENT = 2  # Favours short strides, because most readers lack only one or two rows.

Cells = tuple[Cell | None, Cell | None]  # Position and telemetry.


class SketchResult(NamedTuple):
    difference_count: int  # An estimate, if the sketch could not be decoded.
    row_count: int
    recovered_cells: dict[int, Cells]  # The sender's, at each address at which they differed.


def _list_cells(state: ReplicatedState, addresses: range) -> dict[int, Cells]:
    return {
        address: (cells[POSITION], cells[TELEMETRY])
        for address in addresses
        if (cells := state.get_cells(address))[POSITION] or cells[TELEMETRY]
    }


def _hash_versions(
    state: ReplicatedState, table: dict[int, Cells], origin: FrameOrigin
) -> dict[int, int]:
    """The hash covers the session, which binds a recovered row to the one that the reader holds."""
    multiplier = int.from_bytes(hashlib.shake_128(origin.time_us.to_bytes(8)).digest(16))
    hashes = {}
    for address, (position, telemetry) in table.items():
        version = (position[0] + 1 if position else 0) << 56 | (
            telemetry[0] + 1 if telemetry else 0
        )
        version = version << 32 | (state.sessions.get_session_id(address) or 0)
        hashes[address] = (
            version * MAX_NODE_COUNT + address
        ) * multiplier % HASH_MODULUS & HASH_MASK
    return hashes


def _compute_check(hashes: dict[int, int]) -> int:
    """Squaring makes the check independent of the locators, which are linear in the hashes."""
    return sum(value * value for value in hashes.values()) >> CHECK_BITS // 2 & HASH_MASK


def _list_fields(cells: Cells, tick: int) -> list[int]:
    position, telemetry = cells
    fields = [
        *map(fold_signed, position.value if position else (0, 0)),
        telemetry[1] if telemetry else 0,
    ]
    for cell in cells:
        fields += (tick + 1 - (cell[0] >> SUBTICK_BITS), cell[0] & SUBTICK_MASK) if cell else (0, 0)
    return fields


def _pack_cells(cells: Cells, tick: int, widths: Sequence[int]) -> int:
    value = 0
    for field, width in zip(_list_fields(cells, tick), widths, strict=True):
        value = (value << width) + field
    return value


def _unpack_cells(value: int, tick: int, widths: Sequence[int]) -> Cells:
    fields: list[int] = []
    for width in reversed(widths):
        value, field = divmod(value, 1 << width)
        fields.insert(0, field)

    def build_cell(age: int, subtick: int, cell_value: object) -> Cell | None:
        return Cell(tick + 1 - age << SUBTICK_BITS | subtick, cell_value) if age else None

    point = tuple(map(unfold_signed, fields[:2]))
    return build_cell(fields[3], fields[4], point), build_cell(fields[5], fields[6], fields[2])


def add_sketch(body: FrameBody, state: ReplicatedState, density: float, rng: random.Random) -> None:
    """Fill `body` with a sketch for the readers of whose rows a share `density` or more differs."""
    table, tick = _list_cells(state, range(MAX_NODE_COUNT)), body.origin.time_us // TICK_US
    columns = zip(*(_list_fields(cells, tick) for cells in table.values()), strict=True)
    widths = tuple(max(column).bit_length() for column in columns)
    value_bits = sum(widths) + 2 * math.log2(LOCATOR_MODULUS)
    capacity = min(len(table), int((body.free_bits - HEADER_SIZE_BITS) / value_bits))
    if capacity < 1:
        return
    max_stride = max(1, len(table) / (MIN_BLOCK_FACTOR * capacity))
    min_stride = min(max(1, len(table) * density / (TARGET_LOAD * capacity)), max_stride)
    stride = round(min_stride * (max_stride / min_stride) ** (rng.random() ** STRIDE_EXPONENT))
    first_address = rng.randrange(stride)
    table = {key: cells for key, cells in table.items() if key % stride == first_address}
    hashes = _hash_versions(state, table, body.origin)
    packed = {address: _pack_cells(cells, tick, widths) for address, cells in table.items()}
    values = tuple(compute_syndromes(packed, capacity, get_value_modulus(sum(widths))))
    locators = tuple(compute_locators(hashes, 2 * capacity))
    item = Sketch(stride, first_address, widths, locators, values, _compute_check(hashes))
    while item.values and not body.add_item(item):
        item = item._replace(locators=item.locators[:-2], values=item.values[:-1])


def merge_sketch(
    state: ReplicatedState, sketch: Sketch, origin: FrameOrigin, now_us: int
) -> SketchResult:
    """Take the rows that the sketch yields."""
    table = _list_cells(state, range(sketch.first_address, MAX_NODE_COUNT, sketch.stride))
    hashes, capacity = _hash_versions(state, table, origin), len(sketch.values)
    row_count = max(len(table), capacity)
    if _compute_check(hashes) == sketch.check:
        return SketchResult(0, row_count, {})
    locators = zip(sketch.locators, compute_locators(hashes, 2 * capacity), strict=True)
    if not (addresses := locate_errors([other - own for other, own in locators])):
        return SketchResult(2 * capacity, row_count, {})
    tick, modulus = origin.time_us // TICK_US, get_value_modulus(sum(sketch.widths))
    packed = {address: _pack_cells(cells, tick, sketch.widths) for address, cells in table.items()}
    values = zip(sketch.values, compute_syndromes(packed, len(addresses), modulus), strict=False)
    errors = solve_errors(addresses, [other - own for other, own in values], modulus)
    recovered = {}
    for address, error in zip(addresses, errors, strict=True):
        hashes.pop(address, None)
        if value := (packed.get(address, 0) + error) % modulus:
            recovered[address] = _unpack_cells(value, tick, sketch.widths)
    if _compute_check(hashes | _hash_versions(state, recovered, origin)) != sketch.check:
        return SketchResult(len(addresses), row_count, {})
    for address, cells in recovered.items():
        state.replica.merge_cells(address, *cells, now_us)
    no_cells: dict[int, Cells] = dict.fromkeys(addresses, (None, None))
    return SketchResult(len(addresses), row_count, no_cells | recovered)

"""Coded repair of sessions and rows: one sketch gives each reader the few records that it lacks.

A sketch covers every nth address. A reader that differs from its sender at no more addresses than
the sketch has values recovers the sender's records there. The stride is drawn from a log-uniform
distribution, so that readers with few and with many differences all get sketches that suit them.
"""

import hashlib
import math
import random
from abc import ABC, abstractmethod
from collections.abc import Sequence

from cellmesh.protocol.cells.rows import (
    POSITION,
    SUBTICK_BITS,
    SUBTICK_MASK,
    TELEMETRY,
    TICK_US,
    Cell,
)
from cellmesh.protocol.context import DISTANT_PAST_US
from cellmesh.protocol.entries import Session
from cellmesh.protocol.provisioning import MAX_NODE_COUNT
from cellmesh.protocol.state import ReplicatedState
from cellmesh.protocol.wire.bits import fold_signed, unfold_signed
from cellmesh.protocol.wire.frame_codec import FrameBody
from cellmesh.protocol.wire.frames import SKETCH_CHECK_BITS, FrameOrigin, Sketch
from cellmesh.protocol.wire.reed_solomon import (
    LOCATOR_MODULUS,
    compute_locators,
    compute_syndromes,
    get_value_modulus,
    locate_errors,
    solve_errors,
)

HASH_MODULUS = (1 << 127) - 1  # A prime.
HASH_MASK = (1 << SKETCH_CHECK_BITS) - 1
TARGET_LOAD = 0.75  # Expected differences, as a share of the capacity. Then 4 in 5 decode.
SKETCH_HEADER_BITS = 100
MIN_BLOCK_FACTOR = 1.5  # Times the capacity. Below this, plain records would be as short.

Fields = tuple[int, ...]


class Table(ABC):
    """Records by address. A record is a tuple of natural numbers, all 0 if it is absent."""

    field_count: int

    def __init__(self, state: ReplicatedState, origin: FrameOrigin) -> None:
        self._state = state
        self._tick = origin.time_us // TICK_US
        self._multiplier = int.from_bytes(hashlib.shake_128(origin.time_us.to_bytes(8)).digest(16))

    @abstractmethod
    def list_versions(self, addresses: Sequence[int]) -> dict[int, int]:
        """Return a number that identifies each record that is present."""

    @abstractmethod
    def get_fields(self, address: int) -> Fields: ...

    @abstractmethod
    def get_version(self, address: int, fields: Fields) -> int: ...

    @abstractmethod
    def merge_record(self, address: int, fields: Fields, now_us: int) -> None: ...

    @abstractmethod
    def list_erasures(self, addresses: Sequence[int]) -> list[int] | None:
        """Return the addresses whose records are known to be in doubt, if the table can tell."""

    def hash_versions(self, versions: dict[int, int]) -> dict[int, int]:
        multiplier = self._multiplier
        return {
            address: (version * MAX_NODE_COUNT + address) * multiplier % HASH_MODULUS & HASH_MASK
            for address, version in versions.items()
        }


class SessionRecords(Table):
    field_count = 3

    def list_versions(self, addresses: Sequence[int]) -> dict[int, int]:
        sessions = filter(None, map(self._state.sessions.get_session, addresses))
        return {session.owner: session.session_id for session in sessions}

    def get_fields(self, address: int) -> Fields:
        session = self._state.sessions.get_session(address)
        assert session is not None
        return session.epoch, session.session_id, session.inherited_history_id

    def list_erasures(self, addresses: Sequence[int]) -> list[int]:
        return [address for address in addresses if not self._state.is_session_fresh(address)]

    def get_version(self, address: int, fields: Fields) -> int:
        return fields[1]

    def merge_record(self, address: int, fields: Fields, now_us: int) -> None:
        self._state.merge_entry(Session(address, *fields), DISTANT_PAST_US, now_us)


class RowRecords(Table):
    field_count = 7

    def list_versions(self, addresses: Sequence[int]) -> dict[int, int]:
        get_cells = self._state.get_cells
        return {
            address: self._identify_cells(address, cells[POSITION], cells[TELEMETRY])
            for address in addresses
            if (cells := get_cells(address))[POSITION] or cells[TELEMETRY]
        }

    def get_fields(self, address: int) -> Fields:
        position, telemetry = self._state.get_cells(address)[POSITION : TELEMETRY + 1]
        return (
            *self._split_sequence(position),
            *self._split_sequence(telemetry),
            *(map(fold_signed, position.value) if position else (0, 0)),
            telemetry.value if telemetry else 0,
        )

    def get_version(self, address: int, fields: Fields) -> int:
        return self._identify_cells(address, *self._build_cells(fields))

    def merge_record(self, address: int, fields: Fields, now_us: int) -> None:
        self._state.replica.merge_cells(address, *self._build_cells(fields), now_us)

    def list_erasures(self, addresses: Sequence[int]) -> None:
        return None

    def _identify_cells(self, address: int, position: Cell | None, telemetry: Cell | None) -> int:
        version = (position.sequence + 1 if position else 0) << 64
        version |= telemetry.sequence + 1 if telemetry else 0
        return version << 32 | (self._state.sessions.get_session_id(address) or 0)

    def _split_sequence(self, cell: Cell | None) -> Fields:
        if cell is None:
            return 0, 0
        return self._tick + 1 - (cell.sequence >> SUBTICK_BITS), cell.sequence & SUBTICK_MASK

    def _build_cells(self, fields: Fields) -> tuple[Cell | None, Cell | None]:
        def build_cell(age: int, subtick: int, value: object) -> Cell | None:
            return Cell(self._tick + 1 - age << SUBTICK_BITS | subtick, value) if age else None

        point = tuple(map(unfold_signed, fields[4:6]))
        return build_cell(fields[0], fields[1], point), build_cell(fields[2], fields[3], fields[6])


def _pack_fields(fields: Fields, widths: Sequence[int]) -> int:
    value = 0
    for field, width in zip(fields, widths, strict=True):
        value = (value << width) + field
    return value


def _unpack_fields(value: int, widths: Sequence[int]) -> Fields:
    fields = []
    for width in reversed(widths):
        value, field = divmod(value, 1 << width)
        fields.append(field)
    return tuple(reversed(fields))


def _create_table(state: ReplicatedState, origin: FrameOrigin, has_rows: bool) -> Table:
    return RowRecords(state, origin) if has_rows else SessionRecords(state, origin)


def add_sketch(
    body: FrameBody, state: ReplicatedState, has_rows: bool, density: float, rng: random.Random
) -> bool:
    """Fill `body` with a sketch for readers of whose records at least `density` differ."""
    table = _create_table(state, body.origin, has_rows)
    versions = table.list_versions(range(MAX_NODE_COUNT))
    for address in table.list_erasures(list(versions)) or ():
        del versions[address]
    records = {address: table.get_fields(address) for address in versions}
    widths = tuple(max(column).bit_length() for column in zip(*records.values(), strict=True))
    locator_count = 2 * has_rows  # For each value.
    value_bits = sum(widths) + locator_count * math.log2(LOCATOR_MODULUS)
    if not records or (capacity := int((body.free_bits - SKETCH_HEADER_BITS) / value_bits)) < 1:
        return False
    max_stride = max(1, len(records) / (MIN_BLOCK_FACTOR * capacity))
    min_stride = min(max(1, len(records) * density / (TARGET_LOAD * capacity)), max_stride)
    stride = round(min_stride * (max_stride / min_stride) ** rng.random() ** 2)
    block = range(rng.randrange(stride), MAX_NODE_COUNT, stride)
    hashes = table.hash_versions({key: versions[key] for key in block if key in versions})
    packed = {address: _pack_fields(records[address], widths) for address in hashes}
    values = tuple(compute_syndromes(packed, capacity + 1, get_value_modulus(sum(widths))))
    locators = tuple(compute_locators(hashes, locator_count * len(values)))
    addresses, check = tuple(block if has_rows else hashes), _compute_check(hashes)
    return any(
        body.add_item(
            Sketch(
                has_rows,
                stride,
                addresses,
                widths,
                locators[: locator_count * count],
                values[:count],
                check,
            )
        )
        for count in range(min(len(values), len(hashes)), 0, -1)
    )


def _compute_check(hashes: dict[int, int]) -> int:
    """Squaring makes the check independent of the locators, which are linear in the hashes."""
    return sum(value * value for value in hashes.values()) >> SKETCH_CHECK_BITS // 2 & HASH_MASK


def merge_sketch(
    state: ReplicatedState, sketch: Sketch, origin: FrameOrigin, now_us: int
) -> tuple[float, bool]:
    """Take the records that the sketch yields.

    Return the share of records that differ, and whether that is exact or only a lower bound.
    """
    table = _create_table(state, origin, sketch.has_rows)
    hashes = table.hash_versions(table.list_versions(sketch.addresses))
    if _compute_check(hashes) == sketch.check:
        return 0, True
    addresses = table.list_erasures(sketch.addresses)
    if addresses is None:
        record_count = max(len(hashes), len(sketch.values))
        locators = zip(sketch.locators, compute_locators(hashes, len(sketch.locators)), strict=True)
        addresses = locate_errors([other - own for other, own in locators])
    else:
        record_count = len(sketch.addresses)
    if addresses is None:
        return (len(sketch.values) + 1) / record_count, False
    result = max(len(addresses), 1) / record_count, True
    if len(addresses) > len(sketch.values) or len(sketch.widths) != table.field_count:
        return result
    modulus = get_value_modulus(sum(sketch.widths))
    packed = {address: _pack_fields(table.get_fields(address), sketch.widths) for address in hashes}
    own_values = compute_syndromes(packed, len(addresses), modulus)
    differences = [a - b for a, b in zip(sketch.values, own_values, strict=False)]
    records = {}
    for address, error in zip(
        addresses, solve_errors(addresses, differences, modulus), strict=True
    ):
        hashes.pop(address, None)
        if value := (packed.get(address, 0) + error) % modulus:
            records[address] = _unpack_fields(value, sketch.widths)
    hashes |= table.hash_versions({key: table.get_version(key, records[key]) for key in records})
    if _compute_check(hashes) == sketch.check:
        for address, fields in records.items():
            table.merge_record(address, fields, now_us)
    return result

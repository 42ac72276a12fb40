"""A row is all of one owner's latest-value cells at one instant. Rows replicate atomically.

A session's uptime is counted in ticks. A row's `tick` proves that the owner was running when that
tick began, and a cell's sequence is its write's tick followed by a counter within the tick. One
small number therefore gives version, value age and liveness, and no relay can refresh it.
"""

from dataclasses import dataclass
from functools import lru_cache
from typing import Any, NamedTuple

from cellmesh.protocol.cells.grid import get_coordinates
from cellmesh.protocol.context import SECOND_US
from cellmesh.protocol.provisioning import Member, Network
from cellmesh.protocol.values import (
    MAX_TEMPERATURE_C,
    MIN_TEMPERATURE_C,
    CellCopy,
    CellKind,
    pack_position,
    pack_telemetry,
    unpack_telemetry,
)

TICK_US = 30 * SECOND_US
# Bounds on another node's tick by this node's clock: two clocks differ by up to 40 ppm.
MIN_TICK_US = TICK_US - TICK_US // 20_000
MAX_TICK_US = TICK_US + TICK_US // 20_000
MAX_TICK = (1 << 22) - 1
MAX_COORDINATE = (1 << 30) - 1  # What the wire holds; the Earth needs 2^28 at the finest grid.
SUBTICK_BITS = 20
SUBTICK_MASK = (1 << SUBTICK_BITS) - 1

IDENTITY, POSITION, TELEMETRY, STATUS = CELL_KINDS = tuple(int(kind) for kind in CellKind)


class Stamp(NamedTuple):
    """The version under which a value was first written."""

    epoch: int
    session_id: int
    sequence: int

    def is_later_than(self, other: "Stamp") -> bool:
        """Two sessions with one epoch have no order, so the owner keeps the value that it has."""
        if self.session_id == other.session_id:
            return self.sequence > other.sequence
        return self.epoch > other.epoch


class Cell(NamedTuple):
    sequence: int
    value: Any  # A GridPoint, packed telemetry, or text.
    origin: Stamp | None = None  # Set if the value is republished from an earlier session.

    def yields_to(self, stamp: Stamp) -> bool:
        """Return whether the write with `stamp`, of an earlier session, is the later of the two."""
        return self.origin is not None and stamp.is_later_than(self.origin)


Cells = tuple[Cell | None, ...]  # Indexed by CellKind.
NO_CELLS: Cells = (None,) * len(CELL_KINDS)


@dataclass(slots=True, eq=False)
class Row:
    """Immutable. Build it with `create_row`."""

    address: int
    epoch: int
    session_id: int
    tick: int
    cells: Cells
    is_ended: bool
    member: Member | None  # Set if the owner is not on the roster.
    copies: tuple[CellCopy | None, ...]
    order: tuple[int, ...]  # Totally orders the rows of one session.

    def get_stamp(self, cell: Cell) -> Stamp:
        return cell.origin or Stamp(self.epoch, self.session_id, cell.sequence)

    def supersedes(self, other: "Row | None") -> bool:
        if other is None:
            return True
        if other.session_id == self.session_id:
            return self.order > other.order
        return self.epoch > other.epoch

    def has_urgent_change(self, base: "Row | None") -> bool:
        """Return whether anything other than position, telemetry and tick differs from `base`."""
        return (
            base is None
            or base.session_id != self.session_id
            or base.is_ended != self.is_ended
            or base.cells[STATUS] != self.cells[STATUS]
            or base.cells[IDENTITY] != self.cells[IDENTITY]
        )


def create_copy(network: Network, address: int, kind: int, stamp: Stamp, value: Any) -> CellCopy:
    if kind == POSITION:
        value = pack_position(*get_coordinates(network, value))
    return CellCopy(address, kind, *stamp, value)


def create_row(
    network: Network,
    address: int,
    epoch: int,
    session_id: int,
    tick: int,
    cells: Cells,
    is_ended: bool = False,
    member: Member | None = None,
    base: Row | None = None,
) -> Row:
    """`base`, an earlier row of the same session, supplies the copies of unchanged cells."""
    copies: list[CellCopy | None] = []
    order = [tick, is_ended]
    for kind, cell in enumerate(cells):
        order.append(-1 if cell is None else cell.sequence)
        if cell is None:
            copies.append(None)
        elif base is not None and base.cells[kind] is cell:
            copies.append(base.copies[kind])
        else:
            stamp = Stamp(epoch, session_id, cell.sequence)
            copies.append(create_copy(network, address, kind, stamp, cell.value))
    return Row(
        address, epoch, session_id, tick, cells, is_ended, member, tuple(copies), tuple(order)
    )


def update_row(network: Network, base: Row, tick: int, cells: Cells, is_ended: bool) -> Row:
    return create_row(
        network, base.address, base.epoch, base.session_id, tick, cells, is_ended, base.member, base
    )


def strip_row(network: Network, row: Row, tick: int) -> Row:
    """Return the row without position and telemetry: a base that does not go out of date."""
    cells = (row.cells[IDENTITY], None, None, row.cells[STATUS])
    return update_row(network, row, tick, cells, False)


class CellChange(NamedTuple):
    kind: int
    tick_offset: int  # The row's tick minus the write's.
    subtick: int
    value: Any  # A pair of differences if the delta is compact, otherwise the cell's value.
    origin: Stamp | None = None


@dataclass(slots=True, eq=False)
class RowDelta:
    """A row as its difference from an earlier row of the same session. Immutable."""

    address: int
    tick_step: int
    changes: tuple[CellChange, ...]
    is_compact: bool  # Only position and telemetry change, and their values are differences.
    is_ended: bool = False


def describe_change(kind: int, cell: Cell, tick: int) -> CellChange:
    tick_offset = tick - (cell.sequence >> SUBTICK_BITS)
    return CellChange(kind, tick_offset, cell.sequence & SUBTICK_MASK, cell.value, cell.origin)


def restore_cell(change: CellChange, tick: int, value: Any) -> Cell:
    return Cell(tick - change.tick_offset << SUBTICK_BITS | change.subtick, value, change.origin)


def _get_pair(kind: int, cell: Cell) -> tuple[int, int]:
    return cell.value if kind == POSITION else unpack_telemetry(cell.value)


def compute_delta(base: Row, row: Row) -> RowDelta:
    """`row` is `base` or a later row of the same session."""
    changes = []
    differences = []
    for kind, (old, new) in enumerate(zip(base.cells, row.cells, strict=True)):
        if new is None or new == old:
            continue
        change = describe_change(kind, new, row.tick)
        changes.append(change)
        if kind in (POSITION, TELEMETRY) and old is not None and new.origin is None:
            old_pair, new_pair = _get_pair(kind, old), _get_pair(kind, new)
            difference = (new_pair[0] - old_pair[0], new_pair[1] - old_pair[1])
            differences.append(change._replace(value=difference))
    is_compact = len(differences) == len(changes) and not row.is_ended
    return RowDelta(
        row.address,
        row.tick - base.tick,
        tuple(differences if is_compact else changes),
        is_compact,
        row.is_ended,
    )


@lru_cache(maxsize=512)
def apply_delta(network: Network, base: Row, delta: RowDelta) -> Row | None:
    """Return None if `delta` cannot have been computed from `base`."""
    tick = base.tick + delta.tick_step
    cells = list(base.cells)
    for change in delta.changes:
        value = change.value
        old = cells[change.kind]
        if delta.is_compact:
            if old is None:
                return None
            old_pair = _get_pair(change.kind, old)
            value = (old_pair[0] + value[0], old_pair[1] + value[1])
            if change.kind == TELEMETRY:
                pair, value = value, pack_telemetry(*value)
                if not (0 <= pair[0] <= 100 and MIN_TEMPERATURE_C <= pair[1] <= MAX_TEMPERATURE_C):
                    return None
            elif max(map(abs, value)) > MAX_COORDINATE:
                return None
        new = cells[change.kind] = restore_cell(change, tick, value)
        if change.tick_offset > tick or (old is not None and new.sequence <= old.sequence):
            return None
    if tick > MAX_TICK:
        return None
    return update_row(network, base, tick, tuple(cells), delta.is_ended)

"""A row is all of one owner's latest-value cells at one instant.

A session's uptime is counted in ticks. A row's `tick` proves that the owner was running when that
tick began, and a cell's sequence is its write's tick followed by a counter within the tick. One
small number therefore gives version, value age and liveness, and no relay can refresh it.
"""

from dataclasses import dataclass
from typing import Any, NamedTuple

from alternatives.rooted.context import SECOND_US
from cellmesh.protocol.core.grid import get_coordinates
from cellmesh.protocol.provisioning import Member, Network
from cellmesh.protocol.values import (
    CellCopy,
    CellKind,
    pack_position,
)

TICK_US = 30 * SECOND_US
# Bounds on another node's tick by this node's clock: two clocks differ by up to 40 ppm.
MIN_TICK_US = TICK_US - TICK_US // 20_000
MAX_TICK_US = TICK_US + TICK_US // 20_000
MAX_TICK = (1 << 22) - 1
MAX_COORDINATE = (1 << 30) - 1  # What the wire holds; the Earth needs 2^28 at the finest grid.
SUBTICK_BITS = 20
SUBTICK_MASK = (1 << SUBTICK_BITS) - 1

IDENTITY, POSITION, TELEMETRY, STATUS = CELL_KINDS = tuple(int(kind) for kind in CellKind)[:4]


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


def keep_later_fix(network: Network, row: Row, other: Row) -> Row:
    """Return `row` with the tick and position of `other`, of the same session, if later."""
    position, other_position = row.cells[POSITION], other.cells[POSITION]
    if other_position and (position is None or other_position.sequence > position.sequence):
        position = other_position
    elif other.tick <= row.tick:
        return row
    cells = (row.cells[IDENTITY], position, *row.cells[TELEMETRY:])
    return update_row(network, row, max(row.tick, other.tick), cells, row.is_ended)

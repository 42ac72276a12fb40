"""Rows: an owner's position and telemetry, which change often and are gossiped without repair.

The sequence of such a cell is the mesh clock's tick at its write, followed by a counter within the
tick. One small difference therefore gives a row's version, value age and evidence of liveness.
"""

from enum import IntEnum
from typing import Any, NamedTuple

from alternatives.sessions.context import SECOND_US
from cellmesh.protocol.values import CellKind

TICK_US = 30 * SECOND_US  # The usual period of fixes, so that the counter is usually 0.
SUBTICK_BITS = 20
SUBTICK_MASK = (1 << SUBTICK_BITS) - 1
# Set in a sequence whose value is from an earlier boot: the clock may have stood still since then.
UNDATED_FLAG = 1

IDENTITY, POSITION, TELEMETRY, STATUS = CELL_KINDS = tuple(int(kind) for kind in CellKind)[:4]
ROW_KINDS = (POSITION, TELEMETRY)
TEXT_KINDS = (IDENTITY, STATUS)  # Their sequences count from 1 in each session.
TEXT_COUNTER_BITS = 16  # A text stamp is the wall clock in seconds, and a counter within it.
NO_CELLS = (None,) * len(CELL_KINDS)


class Cell(NamedTuple):
    sequence: int
    value: Any  # A GridPoint, packed telemetry, or text.


class Form(IntEnum):
    HEARTBEAT = 0  # No cell, and no particular session.
    FIX = 1  # The position alone; `tick` is that of its write.
    FULL = 2  # Every cell is at least as new as the owner's was when `tick` began.


class Row(NamedTuple):
    address: int
    form: Form
    tick: int  # The owner was running at or after the start of this tick.
    position: Cell | None = None
    telemetry: Cell | None = None
    text_sequences: tuple[int, ...] = ()  # Of `TEXT_KINDS`; 0 for a cell that was never written.


def build_row(
    address: int, form: Form, tick: int, cells: list[Cell | None], text_sequences: tuple[int, ...]
) -> Row:
    """`cells` is indexed by kind. A fix without a position is a heartbeat."""
    position = cells[POSITION]
    if form is Form.FULL:
        return Row(address, form, tick, position, cells[TELEMETRY], text_sequences)
    if form is Form.FIX and position is not None:
        return Row(address, form, position.sequence >> SUBTICK_BITS, position)
    return Row(address, Form.HEARTBEAT, tick)

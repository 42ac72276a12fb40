"""Rows: an owner's position and telemetry, with the time at which they were its newest.

These cells are stamped with the start of a tick, so one small difference usually gives a row's
version, its age and evidence of its owner.
"""

from enum import IntEnum
from typing import NamedTuple

from cellmesh.protocol.core.records import POSITION, TELEMETRY, Cell

TICK_MS = 30_000  # The usual period of fixes.
TICK_US = TICK_MS * 1_000


class Form(IntEnum):
    HEARTBEAT = 0  # No cell.
    FIX = 1  # The position.
    FULL = 2  # The position, the telemetry and the hash of the text cells.


# In Python 3.11, `Form.FIX` takes 0.1 µs, `Form(1)` 0.4 µs, and a named tuple's constructor twice
# as long as `create_tuple`.
HEARTBEAT_FORM, FIX_FORM, FULL_FORM = FORMS = tuple(Form)
create_tuple = tuple.__new__


class Row(NamedTuple):
    """The owner ran at or after the start of `tick`, and had no newer cell of `form` before it."""

    address: int
    form: Form
    tick: int
    position: Cell | None = None
    telemetry: Cell | None = None
    text_hash: int = 0
    # The kinds whose stamp gives no age: the clock may have stood still since the write.
    undated_kinds: tuple[int, ...] = ()


def build_row(
    address: int,
    form: Form,
    tick: int,
    cells: tuple[Cell | None, Cell | None],
    created_us: tuple[int, int],
    text_hash: int,
) -> Row:
    """`created_us` bounds the mesh times of the writes of `cells`, the position and telemetry."""
    position, telemetry = cells if form is FULL_FORM else (cells[0], None)
    if form is HEARTBEAT_FORM or (form is FIX_FORM and position is None):
        return create_tuple(Row, (address, HEARTBEAT_FORM, tick, None, None, 0, ()))
    undated_kinds: tuple[int, ...] = ()
    if position is not None and created_us[0] // TICK_US < position.stamp // TICK_MS:
        undated_kinds = (POSITION,)
    if telemetry is not None and created_us[1] // TICK_US < telemetry.stamp // TICK_MS:
        undated_kinds += (TELEMETRY,)
    if form is FULL_FORM:
        fields = (address, form, tick, position, telemetry, text_hash, undated_kinds)
        return create_tuple(Row, fields)
    if position is not None and not undated_kinds and position.stamp // TICK_MS == tick - 1:
        tick -= 1  # The tick of the write has the shortest code.
    return create_tuple(Row, (address, form, tick, position, None, 0, undated_kinds))

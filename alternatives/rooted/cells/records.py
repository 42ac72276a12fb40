"""A record is a row as it travels. It never depends on one particular earlier frame.

A short record has no session id. A reader uses it only if the record's tick and age prove that it
is of the session that the reader holds (`OwnerRecord.is_same_session`).
"""

from dataclasses import dataclass
from enum import IntEnum
from functools import lru_cache

from alternatives.rooted.cells.rows import (
    IDENTITY,
    POSITION,
    STATUS,
    SUBTICK_BITS,
    TELEMETRY,
    Cells,
    Row,
    create_row,
)
from cellmesh.protocol.provisioning import Member, Network

# A brief record omits the cells that were written more than this many ticks before it.
# The distance to its base tick is a power of two, and at least this.
OMISSION_TICK_COUNT = 32
TEXT_KINDS = (IDENTITY, STATUS)


class Form(IntEnum):
    FIX = 0  # The position alone.
    BRIEF = 1  # The recent cells. A cell may be a reference: a sequence with the value None.
    COMPLETE = 2  # All cells, and the member of a walk-in radio.


@dataclass(slots=True, eq=False)
class Record:
    """Immutable."""

    address: int
    form: Form
    tick: int
    cells: Cells
    age_us: int = 0  # Since the tick began.
    session: tuple[int, int] | None = None  # Epoch and session id; None in a short record.
    is_ended: bool = False
    member: Member | None = None
    base_tick: int = 0  # A whole row of this tick or later has the cells that are omitted.


def describe_row(row: Row, form: Form, age_us: int = 0, has_texts: bool = True) -> Record:
    if form is Form.COMPLETE:
        session = (row.epoch, row.session_id)
        return Record(
            row.address, form, row.tick, row.cells, age_us, session, row.is_ended, row.member
        )
    if form is Form.FIX:
        return Record(row.address, form, row.tick, (None, row.cells[POSITION], None, None), age_us)
    cells = tuple(
        None
        if cell is None or cell.sequence >> SUBTICK_BITS < row.tick - OMISSION_TICK_COUNT
        else cell
        if has_texts or kind not in TEXT_KINDS
        else cell._replace(value=None, origin=None)
        for kind, cell in enumerate(row.cells)
    )
    ages = [
        row.tick - (cell.sequence >> SUBTICK_BITS)
        for cell, kept in zip(row.cells, cells, strict=True)
        if cell is not None and kept is None
    ]
    base_tick = row.tick - (1 << (min(ages) - 1).bit_length() - 1) if ages else 0
    return Record(
        row.address, form, row.tick, cells, age_us, is_ended=row.is_ended, base_tick=base_tick
    )


def is_record_of(record: Record, row: Row) -> bool:
    """Return whether `record` describes `row`, given that both are of one session."""
    expected = describe_row(row, record.form)
    return (record.tick, record.is_ended) == (expected.tick, expected.is_ended) and all(
        (cell and cell.sequence) == (other and other.sequence)
        for cell, other in zip(record.cells, expected.cells, strict=True)
    )


def is_record_outdated(record: Record, row: Row) -> bool:
    """Return whether `row`, a whole row of the record's session, is later than the record."""
    if record.tick != row.tick:
        return record.tick < row.tick
    return any(
        cell is not None and held is not None and cell.sequence < held.sequence
        for cell, held in zip(record.cells, row.cells, strict=True)
    )


@lru_cache(maxsize=256)
def _get_row_slot(*values: object) -> list[Row]:
    """Nodes in one process share equal rows, so that the caches keyed by identity hit."""
    return []


def _build_row(
    network: Network,
    record: Record,
    session: tuple[int, int],
    cells: Cells,
    member: Member | None,
    base: Row | None,
) -> Row:
    values = (network, record.address, *session, record.tick, cells, record.is_ended, member)
    slot = _get_row_slot(*values)
    if not slot:
        slot.append(create_row(*values, base))
    return slot[0]


@lru_cache(maxsize=256)
def restore_row(
    network: Network, record: Record, session: tuple[int, int], base: Row | None
) -> Row | None:
    """Return the whole row, or None if `base`, a whole row of `session`, lacks part of it."""
    if record.form is Form.COMPLETE:
        return _build_row(network, record, session, record.cells, record.member, None)
    if base is None and record.address not in network.roster:
        return None
    if (0 if base is None else base.tick) < record.base_tick:
        return None
    cells = list(record.cells)
    for kind, cell in enumerate(cells):
        held = None if base is None else base.cells[kind]
        if cell is None or (held is not None and held.sequence == cell.sequence):
            cells[kind] = held
        elif cell.value is None or (held is not None and held.sequence > cell.sequence):
            return None
    member = None if base is None else base.member
    return _build_row(network, record, session, tuple(cells), member, base)


@lru_cache(maxsize=256)
def apply_fix(network: Network, record: Record, base: Row) -> Row:
    """Return `base`, an earlier row of the record's session, with the record's position."""
    position, held = record.cells[POSITION], base.cells[POSITION]
    if position is None or position.value is None or (held and held.sequence >= position.sequence):
        position = held
    cells = (base.cells[IDENTITY], position, *base.cells[TELEMETRY:])
    return _build_row(network, record, (base.epoch, base.session_id), cells, base.member, base)

"""Conversion of own and copied cells, walk-in identities, and what is known of gone owners."""

from collections.abc import Iterator
from typing import Any

from cellmesh.protocol.core.node_state import BOOT_COUNT_KEY
from cellmesh.protocol.core.owner import OWN_KEY_PREFIX, OwnCell
from cellmesh.protocol.core.presence import GONE_KEY, SILENCES_KEY
from cellmesh.protocol.core.records import (
    CONVERTED_STAMP_OFFSET,
    MEMBER,
    ROW_KINDS,
    SITE,
    Cell,
    freeze_value,
)
from cellmesh.protocol.core.store import CELL_KEY_PREFIX, ROW_LOG_KEY_PREFIX
from cellmesh.storage.conversion.old_records import (
    FORMAT_1_HISTORY_ID,
    SESSION_KEY,
    CellWrite,
    OldRecords,
    Session,
    SessionEnd,
    ShownCell,
    Site,
)

FORMAT_1_STAMP_BITS = 45
FORMAT_1_COUNTER_BITS = 20  # A sequence is a tick, and a counter within it.
OLD_KIND_COUNT = 4


def convert_cells(old: OldRecords, version: int, address: int) -> dict[str, Any]:
    session = old.get_value(SESSION_KEY, Session, Session(address, 0, 0))
    values: dict[str, Any] = {
        BOOT_COUNT_KEY: old.get_value("epoch", int, session.epoch),
        GONE_KEY: [int(owner) for owner in old.map_values("gone/", object)],
        SILENCES_KEY: list(old.get_value("silences", dict[int, int], {}).items()),
        **convert_own_cells(old, version),
    }
    versions = sorted(_iterate_copies(old, version), key=lambda each: (each[0].stamp, each[1]))
    newest_cells = {cell.key: cell for cell, _ in versions}
    row_cells = []
    for cell in (*newest_cells.values(), *_iterate_identities(old)):
        if cell.owner == address:
            values.setdefault(f"{OWN_KEY_PREFIX}{cell.kind}", create_own_cell(*cell[2:]))
        elif cell.kind in ROW_KINDS:
            row_cells.append(cell)
        else:
            values[f"{CELL_KEY_PREFIX}{cell.owner}/{cell.kind}"] = cell
    return values | {f"{ROW_LOG_KEY_PREFIX}0": row_cells}


def convert_own_cells(old: OldRecords, version: int) -> dict[str, OwnCell]:
    cells = {
        kind: create_own_cell(*_convert_write(write, version)[2:])
        for kind, write in old.map_values("write/", CellWrite).items()
    }
    format_1_cells = old.map_values("cell/", tuple[tuple[int, int, int], Any])
    for kind, ((epoch, _, sequence), value) in format_1_cells.items():
        cells[kind] = create_own_cell(_convert_format_1_version(epoch, sequence), value)
    return {OWN_KEY_PREFIX + kind: cell for kind, cell in cells.items()}


def create_own_cell(stamp: int, value: Any) -> OwnCell:
    """The cell is pending, because no old format says whether another node holds it."""
    return OwnCell(stamp, value, stamp, True, None)


def _convert_format_1_version(epoch: int, sequence: int) -> int:
    """Code each field as its bit length and its digits, so a small one leaves room for the next.

    Formats 3 to 5 have the leading bits of this code as the stamp.
    """
    tick, counter = divmod(sequence, 1 << FORMAT_1_COUNTER_BITS)
    fields = (epoch, tick + 1, counter + 1)
    digits = "".join(f"{field.bit_length():05b}" + f"{field:b}"[1:] for field in fields)
    code = int(digits[:FORMAT_1_STAMP_BITS].ljust(FORMAT_1_STAMP_BITS, "0"), 2)
    return code - CONVERTED_STAMP_OFFSET


def _get_truncated_stamp_bits(kind: int) -> int:
    return 20 if kind in ROW_KINDS else 30


def _create_cell(owner: int, kind: int, stamp: int, value: Any) -> Cell:
    """Keep the order of stamps. A truncated one outranks each version of format 1 that gives it."""
    bit_count = _get_truncated_stamp_bits(kind)
    if stamp < 1 << bit_count:
        stamp = (stamp + 1 << FORMAT_1_STAMP_BITS - bit_count) - 1
    else:
        stamp += 1 << FORMAT_1_STAMP_BITS
    return Cell(owner, kind, min(stamp - CONVERTED_STAMP_OFFSET, -1), freeze_value(value))


def _convert_write(write: CellWrite, version: int) -> Cell:
    """Format 2 gave the writes of format 1 low stamps, which a restored disk must not outrank."""
    stamp, floor = write.stamp, 1 << _get_truncated_stamp_bits(write.kind) - 1
    if version == 2 and write.session.history_id == FORMAT_1_HISTORY_ID and stamp < floor:
        stamp += floor
    return _create_cell(write.session.owner, write.kind, stamp, write.value)


def _iterate_copies(old: OldRecords, version: int) -> Iterator[tuple[Cell, Session]]:
    """Yield each stored version of a client's cell. Its session broke ties between stamps."""
    for prefix in ("entries/cell/", "unverified-rows/"):
        for write in old.list_values(prefix, CellWrite):
            if write.value is not None:
                yield _convert_write(write, version), write.session
    for end in old.list_values("entries/end/", SessionEnd):
        for kind, fields in zip(ROW_KINDS, (end.position, end.telemetry), strict=True):
            if fields is not None:
                yield _create_cell(end.session.owner, kind, *fields), end.session
    for record in old.list_values("shown-rows/", dict[int, ShownCell]):
        for index, shown in record.items():
            yield _create_cell(*divmod(index, OLD_KIND_COUNT), *shown.cell), shown.session


def _iterate_identities(old: OldRecords) -> Iterator[Cell]:
    """Yield the identities of walk-ins and the sites of repeaters."""
    for address, *identity in old.list_values("member/", list[Any]):
        yield Cell(address, MEMBER, -CONVERTED_STAMP_OFFSET, identity)
    for _, member in old.list_values("entries/member/", tuple[int, dict[str, Any]]):
        identity = [member[field] for field in ("name", "kind", "channels", "public_key")]
        yield Cell(member["address"], MEMBER, -CONVERTED_STAMP_OFFSET, identity)
    for site in old.list_values("entries/site/", Site):
        yield Cell(site.owner, SITE, site.revision - CONVERTED_STAMP_OFFSET, site.point)

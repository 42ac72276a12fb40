"""The wall-clock times of the versions of text cells, by which an owner orders those of two disks.

A stamp is a time of the mesh clock, which can lead, pause or jump. A write time is the owner's wall
clock, raised above the write time of the version that it replaces, so a successor's is never lower.
It equals the stamp unless a receipt, which travels with that version, holds the difference.
A disk that adopts a version takes the upper bound of its write time.
"""

from typing import NamedTuple

from cellmesh.protocol.core.records import SECOND_MS, Cell, Receipt
from cellmesh.protocol.core.store import RecordStore
from cellmesh.protocol.values import PLACE_KINDS

WRITE_TIME_TOLERANCE_MS = 15 * SECOND_MS  # With correct clocks, a stamp lags by at most 10 s.
MAX_DIFFERENCE_S = (1 << 30) - 1  # 34 years, which the wire format allows.


class WriteTimeBounds(NamedTuple):
    min_ms: int
    max_ms: int


def _create_receipt(cell: Cell, code: int) -> Receipt:
    number = PLACE_KINDS.stop + 1 + cell.kind  # Above the numbers of `overwrites.py`.
    return Receipt(cell.owner, cell.order[1], number, cell.stamp, number + code, cell.owner)


def create_time_receipt(cell: Cell, write_time_ms: int) -> Receipt | None:
    """Return None if the stamp of `cell` is accurate enough."""
    if abs(write_time_ms - cell.stamp) <= WRITE_TIME_TOLERANCE_MS:
        return None
    difference_s = min(abs(write_time_ms - cell.stamp) // SECOND_MS, MAX_DIFFERENCE_S)
    return _create_receipt(cell, 2 * difference_s + (write_time_ms < cell.stamp))


def list_time_receipts(store: RecordStore, cell: Cell) -> tuple[Receipt, ...]:
    if not (receipts := store.list_receipts(cell.owner, PLACE_KINDS.stop + 1 + cell.kind)):
        return ()
    key = _create_receipt(cell, 0).key
    return tuple(each for each in receipts if each.key == key)


def is_earlier_write(store: RecordStore, cell: Cell, write_time_ms: int) -> bool:
    """Return whether `cell` cannot succeed a version with at least `write_time_ms`."""
    return get_write_time_bounds(store, cell).max_ms < write_time_ms


def get_write_time_bounds(store: RecordStore, cell: Cell) -> WriteTimeBounds:
    for receipt in list_time_receipts(store, cell):
        difference_s, is_earlier = divmod(receipt.last_number - receipt.number, 2)
        differences_ms = (difference_s * SECOND_MS, (difference_s + 1) * SECOND_MS - 1)
        sign = -1 if is_earlier else 1
        return WriteTimeBounds(*sorted(cell.stamp + sign * each for each in differences_ms))
    tolerance_ms = WRITE_TIME_TOLERANCE_MS
    return WriteTimeBounds(cell.stamp - tolerance_ms, cell.stamp + tolerance_ms)

"""Receipts by which an owner says that it has overwritten a provisional write.

A write is provisional if it precedes any contact of its boot, so that no shared clock dates it.
A later boot that finds it cannot tell whether the disk is current or has been restored. So the disk
that overwrites it publishes a receipt, which travels with each version of that cell. The receipt's
recipient is its owner, so it covers no message.

From its first such write without a wall clock, a disk puts a tag into the ids of that cell's
provisional writes. Receipts with another tag are of another disk, which never had the write.
"""

from typing import NamedTuple

from cellmesh.protocol.core.call_receipts import list_last_end_receipts
from cellmesh.protocol.core.records import EMERGENCY, SESSION_ID_BITS, Cell, Receipt, is_urgent
from cellmesh.protocol.core.store import CELL_RECEIPT_COUNT, RecordStore
from cellmesh.protocol.core.write_times import list_time_receipts

DISK_TAG_COUNT = 1 << 8  # The other 24 bits of an id tell the sessions of one disk apart.


class ProvisionalWrite(NamedTuple):
    session_id: int  # See `add_disk_tag`.
    write_count: int  # Of the provisional writes of its cell in that session, up to this one.


def add_disk_tag(session_id: int, disk_tag: int | None) -> int:
    return session_id if disk_tag is None else session_id - session_id % DISK_TAG_COUNT + disk_tag


def create_overwrite_receipt(owner: int, kind: int, write: ProvisionalWrite, stamp: int) -> Receipt:
    """It covers `write` and the earlier ones of its session."""
    inverted_id = write.session_id ^ (1 << SESSION_ID_BITS) - 1  # Unlike a message's receipt.
    return Receipt(owner, inverted_id, kind + 1, stamp, kind + write.write_count, owner)


def is_overwritten(store: RecordStore, owner: int, kind: int, write: ProvisionalWrite) -> bool:
    receipt = create_overwrite_receipt(owner, kind, write, 0)
    held = store.get_record(receipt.key)
    return isinstance(held, Receipt) and held.last_number >= receipt.last_number


def has_full_receipt_ring(store: RecordStore, owner: int, kind: int) -> bool:
    return len(store.list_receipts(owner, kind + 1)) >= CELL_RECEIPT_COUNT


def may_be_overwritten(store: RecordStore, owner: int, kind: int, write: ProvisionalWrite) -> bool:
    """Return whether later receipts of the same disk may have evicted that of `write`."""
    tag = create_overwrite_receipt(owner, kind, write, 0).session_id % DISK_TAG_COUNT
    receipts = store.list_receipts(owner, kind + 1)
    return sum(each.session_id % DISK_TAG_COUNT == tag for each in receipts) >= CELL_RECEIPT_COUNT


def list_cell_receipts(store: RecordStore, cell: Cell) -> tuple[Receipt, ...]:
    """Return the receipts that travel with `cell`."""
    receipts = sorted(store.list_receipts(cell.owner, cell.kind + 1))
    if cell.kind == EMERGENCY and not is_urgent(cell):  # An active call has to stay short.
        receipts += list_last_end_receipts(store, cell.owner)
    return *receipts, *list_time_receipts(store, cell)

"""Receipts by which an owner says that it has overwritten an undated write.

Nothing dates a write that precedes any contact of a boot without a wall clock. A later boot that
finds it cannot tell whether the disk is current, and the write is the last, or has been restored.
So the disk that overwrites it publishes a receipt, which travels with each version of that cell.
The receipt's recipient is its owner, so it covers no message.
"""

from typing import NamedTuple

from cellmesh.protocol.core.records import SESSION_ID_BITS, Receipt
from cellmesh.protocol.core.store import RecordStore

MAX_ATTACHED_COUNT = 3  # Each adds about 13 bytes to every send of the cell.


class UndatedWrite(NamedTuple):
    session_id: int
    write_count: int  # Of the undated writes of its cell in that session, up to this one.


def create_overwrite_receipt(owner: int, kind: int, write: UndatedWrite, stamp: int) -> Receipt:
    """It covers `write` and the earlier ones of its session. Its key is that of no other receipt."""
    inverted_id = write.session_id ^ (1 << SESSION_ID_BITS) - 1
    return Receipt(owner, inverted_id, kind + 1, stamp, kind + write.write_count, owner)


def is_overwritten(store: RecordStore, owner: int, kind: int, write: UndatedWrite) -> bool:
    receipt = create_overwrite_receipt(owner, kind, write, 0)
    held = store.get_record(receipt.key)
    return isinstance(held, Receipt) and held.last_number >= receipt.last_number


def list_overwrite_receipts(store: RecordStore, owner: int, kind: int) -> list[Receipt]:
    """Return the newest of one cell."""
    receipts = (
        each
        for each in store.list_receipts(owner)
        if (each.recipient, each.number) == (owner, kind + 1)
    )
    return sorted(receipts, key=lambda each: each.rank)[-MAX_ATTACHED_COUNT:]

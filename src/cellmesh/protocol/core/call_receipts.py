"""Receipts by which an owner says that its client has ended the calls of another boot.

The emergency cell proves that only for its own boot, and the call log can take minutes to arrive.
"""

from cellmesh.protocol.calls import CallValue
from cellmesh.protocol.core.records import CALL_LOG, SESSION_ID_BITS, Receipt
from cellmesh.protocol.core.store import RecordStore
from cellmesh.protocol.values import PLACE_KINDS

RING_INDEX = PLACE_KINDS.stop + 1 + CALL_LOG  # A call log has no receipts of `write_times.py`.


def create_end_receipt(owner: int, call: CallValue, stamp: int) -> Receipt:
    """It covers `call` and the earlier ones of its boot."""
    inverted_id = call.session_id ^ (1 << SESSION_ID_BITS) - 1  # Unlike a message's receipt.
    return Receipt(owner, inverted_id, RING_INDEX, stamp, RING_INDEX + call.number, owner)


def has_end_receipt(store: RecordStore, owner: int, call: CallValue) -> bool:
    receipt = create_end_receipt(owner, call, 0)
    held = store.get_record(receipt.key)
    return isinstance(held, Receipt) and held.last_number >= receipt.last_number


def list_last_end_receipts(store: RecordStore, owner: int) -> list[Receipt]:
    """Return those of the last write that published any."""
    receipts = store.list_receipts(owner, RING_INDEX)
    stamp = max((each.stamp for each in receipts), default=0)
    return sorted(each for each in receipts if each.stamp == stamp)

"""The hash by which a full row names its owner's text cells.

The low bits name all of them together. If the owner has places and an active call, the high bits
name that call alone, so that a reader which lacks a place can still vouch for the call.
"""

from cellmesh.protocol.core.records import (
    CLIENT_KINDS,
    EMERGENCY,
    ROW_KINDS,
    TEXT_HASH_BITS,
    TEXT_KINDS,
    Cell,
    compute_fingerprint,
    compute_text_hash,
    is_urgent,
)

CALL_HASH_BITS = 12  # A report has no room for a second text hash.
TEXT_HASH_MASK = (1 << TEXT_HASH_BITS) - 1
TEXT_KINDS_MASK = sum(1 << kind for kind in CLIENT_KINDS - set(ROW_KINDS))


def _compute_call_hash(texts: list[Cell | None]) -> int:
    """Return 0 without an active call."""
    call = texts[TEXT_KINDS.index(EMERGENCY)]
    if call is None or not is_urgent(call):
        return 0
    return compute_fingerprint(call) % ((1 << CALL_HASH_BITS) - 1) + 1


def compute_row_hash(texts: list[Cell | None]) -> int:
    """`texts` is the result of `RecordStore.list_text_cells`."""
    call_hash = _compute_call_hash(texts) if len(texts) > len(TEXT_KINDS) else 0
    return call_hash << TEXT_HASH_BITS | compute_text_hash(*texts)


def compute_named_mask(texts: list[Cell | None], row_hash: int) -> int:
    """Return a bit for each kind whose version in `texts`, or absence, `row_hash` names."""
    if row_hash & TEXT_HASH_MASK == compute_text_hash(*texts):
        return TEXT_KINDS_MASK
    call_hash = row_hash >> TEXT_HASH_BITS
    return (call_hash > 0 and call_hash == _compute_call_hash(texts)) << EMERGENCY

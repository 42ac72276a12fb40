"""The hash by which a full row names its owner's text cells.

The low bits name all of them together. If the owner has places and an active call, the high bits
name that call alone, so that a reader which lacks a place can still vouch for the call.

An owner that has lost a disk adds a code to the low bits, which says which cells are guesses: see
`shown_texts.py`. It has a bit for each of `TEXT_KINDS`, and above them the number of places,
oldest first. A reader accepts a code only if it holds the owner's loss cell, so that the hashes of
all other owners keep their strength.
"""

from collections.abc import Collection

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


def _sort_places(texts: list[Cell | None]) -> list[Cell]:
    return sorted(filter(None, texts[len(TEXT_KINDS) :]), key=lambda each: each.order)


def _encode_guesses(texts: list[Cell | None], kinds: Collection[int]) -> int:
    counts = (count for count, each in enumerate(_sort_places(texts), 1) if each.kind in kinds)
    flags = sum(1 << index for index, kind in enumerate(TEXT_KINDS) if kind in kinds)
    return max(counts, default=0) << len(TEXT_KINDS) | flags


def compute_row_hash(texts: list[Cell | None], guessed_kinds: Collection[int] = ()) -> int:
    """`texts` is the result of `RecordStore.list_text_cells`, and has each of `guessed_kinds`."""
    call_hash = _compute_call_hash(texts) if len(texts) > len(TEXT_KINDS) else 0
    text_hash = compute_text_hash(*texts)
    if guessed_kinds:
        text_hash = (text_hash - 1 + _encode_guesses(texts, guessed_kinds)) % TEXT_HASH_MASK + 1
    return call_hash << TEXT_HASH_BITS | text_hash


def list_guessed_cells(texts: list[Cell | None], row_hash: int) -> list[Cell]:
    """Return the guesses among `texts`, or nothing unless `row_hash` names `texts` with a code."""
    code = ((row_hash & TEXT_HASH_MASK) - compute_text_hash(*texts)) % TEXT_HASH_MASK
    places, place_count = _sort_places(texts), code >> len(TEXT_KINDS)
    flagged = [texts[index] for index in range(len(TEXT_KINDS)) if code >> index & 1]
    is_valid = row_hash > 0 and place_count <= len(places) and all(flagged)
    return [*filter(None, flagged), *places[:place_count]] if is_valid else []


def compute_named_mask(texts: list[Cell | None], row_hash: int, has_loss: bool) -> int:
    """Return a bit for each kind whose version in `texts`, or absence, `row_hash` names."""
    if row_hash & TEXT_HASH_MASK == compute_text_hash(*texts) or (
        has_loss and list_guessed_cells(texts, row_hash)
    ):
        return TEXT_KINDS_MASK
    call_hash = row_hash >> TEXT_HASH_BITS
    return (call_hash > 0 and call_hash == _compute_call_hash(texts)) << EMERGENCY

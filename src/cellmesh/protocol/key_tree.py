"""Encryption of a secret for every address but the revoked ones, whatever each has missed.

This is the subset-difference method of Naor, Naor and Lotspiech, "Revocation and Tracing Schemes
for Stateless Receivers" (2001). Addresses are the leaves of a binary tree, in which vertex v has
the children 2v and 2v + 1. The subset (top, excluded) holds the leaves below `top` that are not
below `excluded`. Its label follows from the label of (top, the parent of `excluded`), so a node
needs only the labels that branch off its own path. r revoked addresses need at most 2r - 1 subsets.
"""

import hashlib
from collections.abc import Iterable, Iterator

DEPTH = 10  # The bits of an address.
FIRST_LEAF = 1 << DEPTH
LABEL_SIZE_BYTES = 16  # Also of the secret.

Subset = tuple[int, int]


def derive_node_labels(administrator_key: bytes, address: int) -> bytes:
    """Return the 55 labels that the node at `address` is provisioned with."""
    leaf, labels = FIRST_LEAF + address, []
    for top_height in range(1, DEPTH + 1):
        label = _derive_top_label(administrator_key, leaf >> top_height)
        for height in reversed(range(top_height)):
            labels.append(_descend_tree(label, leaf >> height ^ 1, 1))
            label = _descend_tree(label, leaf >> height, 1)
    return b"".join(labels)


def encrypt_secret(administrator_key: bytes, revoked: Iterable[int], salt: bytes) -> bytes:
    """Return one copy of a secret for each subset. The secret is new for each `salt`."""
    secret = _compute_hash(administrator_key, b"secret", salt)
    copies = []
    for top, excluded in list_subsets(revoked):
        label = _derive_top_label(administrator_key, top)
        label = _descend_tree(label, excluded, excluded.bit_length() - top.bit_length())
        copies.append(_apply_pad(label, salt, secret))
    return b"".join(copies)


def decrypt_secret(
    labels: bytes, address: int, revoked: Iterable[int], salt: bytes, copies: bytes
) -> bytes | None:
    """Return None if `address` is in no subset, which means that it is revoked."""
    leaf = FIRST_LEAF + address
    for index, (top, excluded) in enumerate(list_subsets(revoked)):
        if _is_below(leaf, top) and not _is_below(leaf, excluded):
            top_height, excluded_height = _get_height(top), _get_height(excluded)
            # The steps from where the path to `excluded` leaves the path to `leaf`.
            step_count = (leaf >> excluded_height ^ excluded).bit_length() - 1
            label_index = top_height * (top_height + 1) // 2 - 1 - excluded_height - step_count
            label = _descend_tree(_get_block(labels, label_index), excluded, step_count)
            return _apply_pad(label, salt, _get_block(copies, index))
    return None


def list_subsets(revoked: Iterable[int]) -> list[Subset]:
    """Return disjoint subsets that hold all other addresses. `revoked` is not empty."""
    return list(_iterate_subsets(1, sorted(FIRST_LEAF + address for address in revoked)))


def _iterate_subsets(top: int, leaves: list[int]) -> Iterator[Subset]:
    ancestor = leaves[0] >> (leaves[0] ^ leaves[-1]).bit_length()
    if ancestor != top:
        yield top, ancestor
    for child in (2 * ancestor, 2 * ancestor + 1) if ancestor < FIRST_LEAF else ():
        yield from _iterate_subsets(child, [leaf for leaf in leaves if _is_below(leaf, child)])


def _get_height(vertex: int) -> int:
    return DEPTH + 1 - vertex.bit_length()


def _is_below(leaf: int, vertex: int) -> bool:
    return leaf >> _get_height(vertex) == vertex


def _get_block(data: bytes, index: int) -> bytes:
    return data[index * LABEL_SIZE_BYTES : (index + 1) * LABEL_SIZE_BYTES]


def _compute_hash(key: bytes, purpose: bytes, data: bytes) -> bytes:
    return hashlib.blake2s(data, digest_size=LABEL_SIZE_BYTES, key=key, person=purpose).digest()


def _derive_top_label(administrator_key: bytes, top: int) -> bytes:
    return _compute_hash(administrator_key, b"top", top.to_bytes(2))


def _descend_tree(label: bytes, vertex: int, step_count: int) -> bytes:
    """Return the label of `vertex` from that of its ancestor `step_count` levels above."""
    for shift in reversed(range(step_count)):
        label = _compute_hash(label, b"child", bytes([vertex >> shift & 1]))
    return label


def _apply_pad(label: bytes, salt: bytes, data: bytes) -> bytes:
    pad = _compute_hash(label, b"pad", salt)
    return (int.from_bytes(pad) ^ int.from_bytes(data)).to_bytes(LABEL_SIZE_BYTES)

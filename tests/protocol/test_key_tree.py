import random

import pytest

from cellmesh.protocol import key_tree
from cellmesh.protocol.key_tree import (
    FIRST_LEAF,
    LABEL_SIZE_BYTES,
    decrypt_secret,
    derive_node_labels,
    encrypt_secret,
    list_subsets,
)
from cellmesh.protocol.provisioning import MAX_NODE_COUNT

KEY, SALT = bytes(range(32)), b"salt"
REVOKED_SETS = [(0,), (1023,), (4, 5), (0, 1023), *(
    tuple(random.Random(count).sample(range(MAX_NODE_COUNT), count)) for count in (3, 8, 32)
)]  # fmt: skip


@pytest.fixture(scope="module")
def labels():
    return [derive_node_labels(KEY, address) for address in range(MAX_NODE_COUNT)]


def split_blocks(data):
    return {data[start : start + LABEL_SIZE_BYTES] for start in range(0, len(data), 16)}


@pytest.mark.parametrize("revoked", REVOKED_SETS)
def test_exactly_the_other_addresses_get_the_secret(revoked, labels):
    copies = encrypt_secret(KEY, revoked, SALT)
    secrets = [decrypt_secret(each, i, revoked, SALT, copies) for i, each in enumerate(labels)]
    assert {address for address, secret in enumerate(secrets) if secret is None} == set(revoked)
    assert len(set(secrets) - {None}) == 1
    assert len(copies) <= (2 * len(revoked) - 1) * LABEL_SIZE_BYTES
    other_copies = encrypt_secret(KEY, revoked, b"another salt")
    assert split_blocks(other_copies).isdisjoint(split_blocks(copies))


@pytest.mark.parametrize("revoked", REVOKED_SETS)
def test_revoked_radios_together_have_no_label_above_that_of_a_subset(revoked, labels):
    pooled_labels = set().union(*(split_blocks(labels[address]) for address in revoked))
    assert FIRST_LEAF == MAX_NODE_COUNT
    for top, excluded in list_subsets(revoked):
        top_label = key_tree._derive_top_label(KEY, top)
        depth = excluded.bit_length() - top.bit_length()
        for height in range(depth + 1):
            label = key_tree._descend_tree(top_label, excluded >> height, depth - height)
            assert label not in pooled_labels

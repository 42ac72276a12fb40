"""The merge of signed cells, for random histories of changes by signers that lack some."""

import random
from functools import reduce
from itertools import pairwise

import pytest

from cellmesh.protocol.core.records import ROSTER, Cell
from cellmesh.protocol.core.revocations import list_key_periods, open_revocation, sign_revocation
from cellmesh.protocol.core.signed_cells import (
    Entry,
    compute_entry,
    list_versions,
    merge_versions,
    sign_version,
)
from cellmesh.protocol.key_tree import derive_node_labels
from cellmesh.protocol.wire.frame_codec import decode_record, encode_record

KEY = bytes(32)
MEMBER_ADDRESS = 9


def merge_cells(cells):
    return reduce(lambda a, b: merge_versions(list_versions(a) + list_versions(b)), cells)


def draw_entries(rng):
    """Return the versions, every name in order, and the last channels."""
    versions, names, channels = [], [], ("#all",)
    for stamp in range(1000, 9000, 1000):
        known = rng.sample(versions, rng.randint(0, len(versions)))
        entry = compute_entry(merge_cells(known)) if known else Entry((), ("#all",), None)
        if rng.random() < 0.5:
            names.append(f"name-{stamp}")
            entry = entry._replace(names=(*entry.names, names[-1]), name_stamp=stamp)
        else:
            channels = (f"#channel-{stamp}",)
            entry = entry._replace(channels=channels, channels_stamp=stamp)
        versions.append(sign_version(KEY, Cell(1, ROSTER, stamp, entry.to_value(stamp))))
    return versions, names, channels


@pytest.mark.parametrize("seed", range(30))
def test_entries_merge_to_every_name_and_the_last_channels_in_any_order(seed):
    rng = random.Random(seed)
    versions, names, channels = draw_entries(rng)
    merged = merge_cells(versions)
    rng.shuffle(versions)
    assert merge_cells([merge_cells(versions[:5]), merge_cells(versions[3:])]) == merged
    entry = compute_entry(merged)
    assert (sorted(entry.names), entry.channels) == (names, channels)
    assert list(entry.names[-1:]) == names[-1:]


def test_merged_cells_survive_the_wire(network):
    cells = [merge_cells(draw_entries(random.Random(seed))[0]) for seed in range(10)]
    cells.append(merge_versions(sign_revocation(KEY, 1, x, {1, x}, 75) for x in (2, 3, 4)))
    assert all(len(list_versions(each)) > 1 for each in cells[-2:])
    for cell in cells:
        assert decode_record(network, encode_record(network, cell)) == cell


@pytest.mark.parametrize("seed", range(30))
def test_groups_that_exchange_their_current_revocations_agree_on_the_secret(seed):
    rng, labels = random.Random(seed), derive_node_labels(KEY, MEMBER_ADDRESS)
    revocations = []
    for _ in range(8):
        addresses, stamp = rng.sample(range(8), rng.randint(1, 4)), 1000 * rng.randint(1, 6)
        version = sign_revocation(KEY, addresses[0], stamp, addresses, 75)
        revocations.append(open_revocation(version, labels, MEMBER_ADDRESS))
    first, second = revocations[:5], revocations[3:]
    periods = list_key_periods(revocations)
    for own, other in ((first, second), (second, first)):
        announced = list_key_periods(other)[-1].revocations
        assert list_key_periods({*own, *announced})[-1].secret == periods[-1].secret
    excluded = [{x for each in period.revocations for x in each.addresses} for period in periods]
    assert all(earlier <= later for earlier, later in pairwise(excluded))
    assert excluded[-1] == {address for each in revocations for address in each.addresses}

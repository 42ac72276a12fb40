"""Fragmentation of the longest records."""

import random

import pytest

from cellmesh.protocol.access.slots import SlotKind
from cellmesh.protocol.core.records import MEMBER, Cell
from cellmesh.protocol.provisioning import NodeKind
from cellmesh.protocol.sync.fragments import (
    MAX_TRACKED_RECORD_COUNT,
    Fragmenter,
)
from cellmesh.protocol.wire.erasure_code import POINT_COUNT, SYMBOL_SIZE_BYTES, interpolate_symbols
from cellmesh.protocol.wire.frames import Update
from cellmesh.scenario import limits
from tests.support.detached_node import DetachedNode
from tests.support.protocol_stack import ProtocolStack
from tests.support.raw_text import create_raw_text


def split_record(sender, record):
    """Return the fragments that fill successive windows, with the greatest age."""
    fragmenter, fragments, offset = Fragmenter(sender.context.network), [], 0
    while not fragments or offset < fragments[0].size_bytes:
        body = sender.create_body(SlotKind.WINDOW)
        fragments.append(fragmenter.add_fragment(body, Update(record, 0), offset))
        assert body.items == [Update(fragments[-1], 0)]
        offset += len(fragments[-1].data)
    assert len(fragments) > 1
    return fragments


@pytest.fixture(params=["message", "walk-in"])
def record(request, ana):
    if request.param == "message":
        return ana.send_message("ben", create_raw_text(limits.MAX_MESSAGE_SIZE_BYTES))
    channels = tuple(
        "#" + create_raw_text(limits.MAX_CHANNEL_NAME_SIZE_BYTES - 1, seed)
        for seed in range(limits.MAX_CHANNELS_PER_NODE)
    )
    name = create_raw_text(limits.MAX_NAME_SIZE_BYTES)
    return Cell(
        1023,
        MEMBER,
        ana.mesh_us // 1000,
        (name, NodeKind.VEHICLE.value, channels, bytes(range(32))),
    )


@pytest.fixture
def fragments(ana, record):
    return split_record(ana, record)


@pytest.fixture
def fragmenter(network):
    return Fragmenter(network)


def test_reordered_and_duplicated_fragments_reassemble(fragmenter, record, fragments):
    last, *others = random.Random(0).sample(fragments, len(fragments))
    assert not any(map(fragmenter.merge_fragment, others * 2))
    assert fragmenter.merge_fragment(last) == record


def test_fragment_of_another_record_with_the_same_fingerprint_yields_none(
    fragmenter, record, fragments
):
    colliding = fragments[-1]._replace(data=bytes(byte ^ 0x80 for byte in fragments[-1].data))
    assert not any(map(fragmenter.merge_fragment, [*fragments[:-1], colliding]))
    assert list(map(fragmenter.merge_fragment, fragments))[-1] == record


@pytest.mark.parametrize("other_count", [MAX_TRACKED_RECORD_COUNT - 1, MAX_TRACKED_RECORD_COUNT])
def test_oldest_incomplete_record_is_evicted(fragmenter, fragments, other_count):
    first, *others = fragments
    for offset in range(other_count + 1):
        fragmenter.merge_fragment(first._replace(fingerprint=first.fingerprint + offset))
    assert any(map(fragmenter.merge_fragment, others)) == (other_count < MAX_TRACKED_RECORD_COUNT)


def test_relay_grants_the_next_window_until_it_has_every_fragment(start_mesh):
    mesh = start_mesh()
    ridge, ana = DetachedNode(mesh, "ridge"), ProtocolStack(mesh.get_host("ana").provisioning)
    fragments = split_record(ana, ana.send_message("#all", create_raw_text(70)))
    addresses = []
    for fragment in fragments:
        slot = ridge.wait_for_slot(kind=SlotKind.WINDOW)
        assert ridge.receive_frame(ana.seal_items(slot, [Update(fragment, -1)], False))
        addresses.append(ridge.node._gossip.relay.grants.grant_window(slot + 1, ridge.now_us))
    assert addresses == [ana.address] * (len(fragments) - 1) + [None]


def test_first_fragments_of_different_frames_reassemble(ana, fragmenter):
    """Several relays each send a record's start, or a sender's retry loses the same part again."""
    record = ana.send_message("#all", create_raw_text(100))
    sender, results = Fragmenter(ana.context.network), []
    for _ in range(len(split_record(ana, record)) + 1):  # Two may have the same series.
        ana.timeline.advance(5)
        body = ana.create_body(SlotKind.WINDOW, ana.now_us)
        results.append(fragmenter.merge_fragment(sender.add_fragment(body, Update(record, 0), 0)))
    assert results[-1] == record


@pytest.mark.parametrize("symbol_count", [1, 2, 100, 500])
def test_any_symbols_give_the_data(symbol_count):
    rng, points = random.Random(symbol_count), range(symbol_count)
    others = tuple(rng.sample(range(symbol_count, POINT_COUNT), symbol_count))
    for data in (rng.randbytes(SYMBOL_SIZE_BYTES * symbol_count), bytes(2 * symbol_count)):
        assert (
            interpolate_symbols(others, interpolate_symbols(points, data, others), points) == data
        )

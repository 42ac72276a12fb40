"""Fragmentation of the longest entries."""

import itertools
import random

import msgspec
import pytest

from cellmesh.protocol.access.slots import SlotKind
from cellmesh.protocol.context import SECOND_US
from cellmesh.protocol.entries import WalkIn
from cellmesh.protocol.gossip.fragments import MAX_TRACKED_ENTRY_COUNT, Fragmenter
from cellmesh.protocol.gossip.window import Window
from cellmesh.protocol.provisioning import Member, NodeKind
from cellmesh.protocol.wire.envelope import HeaderForm
from cellmesh.protocol.wire.frames import Update
from cellmesh.scenario import limits
from tests.support.detached_node import DetachedNode
from tests.support.protocol_stack import ProtocolStack
from tests.support.raw_text import create_raw_text


def create_fragmenter(stack):
    return Fragmenter(stack.context.network, stack.grid.sizes_bytes[SlotKind.WINDOW])


@pytest.fixture(params=["message", "walk-in"])
def entry(request, ana):
    if request.param == "message":
        return ana.send_message("ben", create_raw_text(limits.MAX_MESSAGE_SIZE_BYTES))
    channels = tuple(
        "#" + create_raw_text(limits.MAX_CHANNEL_NAME_SIZE_BYTES - 1, seed)
        for seed in range(limits.MAX_CHANNELS_PER_NODE)
    )
    name = create_raw_text(limits.MAX_NAME_SIZE_BYTES)
    return WalkIn(Member(1023, name, NodeKind.VEHICLE, channels, bytes(range(32))))


@pytest.fixture
def fragments(ana, entry):
    fragments = create_fragmenter(ana).split_entry(entry)
    assert len(fragments) > 1
    return fragments


def test_fragments_of_the_greatest_age_fit_windows_and_reassemble(ana, ben, entry, fragments):
    first_slot = ana.grid.find_next_slot(limits.MAX_DURATION_S * SECOND_US)
    fragmenter, results = create_fragmenter(ben), []
    for index, fragment in enumerate(fragments):
        slot = ana.grid.find_slot(SlotKind.WINDOW, first_slot, index)
        payload = ana.seal_items(slot, [Update(fragment, 0)], HeaderForm.WITH_SESSION)
        assert len(payload) <= ana.grid.get_size_bytes(slot)
        (update,) = ben.envelope.open_frame(ben.grid.get_start_us(slot) + 1, payload).items
        results.append(fragmenter.add_fragment(update.content))
    assert results == [None] * (len(fragments) - 1) + [entry]


def test_reordered_and_duplicated_fragments_reassemble(ben, entry, fragments):
    fragmenter = create_fragmenter(ben)
    last, *others = random.Random(0).sample(fragments, len(fragments))
    assert not any(map(fragmenter.add_fragment, others * 2))
    assert fragmenter.add_fragment(last) == entry
    assert set(map(fragmenter.get_entry, fragments)) == {entry}


def test_fragment_of_another_entry_with_the_same_hash_yields_no_entry(ben, entry, fragments):
    fragmenter = create_fragmenter(ben)
    colliding = fragments[-1]._replace(data=bytes(byte ^ 1 for byte in fragments[-1].data))
    assert not any(map(fragmenter.add_fragment, [*fragments[:-1], colliding]))
    assert list(map(fragmenter.add_fragment, fragments))[-1] == entry
    assert fragmenter.get_entry(colliding) is None


@pytest.mark.parametrize("other_count", [MAX_TRACKED_ENTRY_COUNT - 1, MAX_TRACKED_ENTRY_COUNT])
def test_oldest_incomplete_entry_is_evicted(ben, fragments, other_count):
    fragmenter, (first, *others) = create_fragmenter(ben), fragments
    for offset in range(other_count + 1):
        fragmenter.add_fragment(first._replace(entry_hash=first.entry_hash + offset))
    assert any(map(fragmenter.add_fragment, others)) == (other_count < MAX_TRACKED_ENTRY_COUNT)


def test_relay_grants_the_next_window_until_it_has_every_fragment(start_mesh):
    mesh = start_mesh()
    ridge, ana = DetachedNode(mesh, "ridge"), ProtocolStack(mesh.get_host("ana").provisioning)
    fragments = create_fragmenter(ana).split_entry(ana.send_message("#all", create_raw_text(70)))
    addresses = []
    for fragment in fragments:
        slot = ridge.wait_for_slot(kind=SlotKind.WINDOW)
        items = [Update(fragment, -1)]
        assert ridge.receive_frame(ana.seal_items(slot, items, HeaderForm.WITH_SESSION))
        addresses.append(ridge.node._gossip.relay.grants.grant_window(slot + 1, ridge.now_us))
    assert addresses == [ana.session.owner] * (len(fragments) - 1) + [None]


@pytest.mark.parametrize("is_granted", [False, True])
def test_offer_of_a_long_message_does_not_expire_after_a_grant(ana, ben, is_granted):
    message = ana.send_message("#all", create_raw_text(70))
    ben.merge_entries(message)
    window = Window(ben.context, ben.grid, ben.clock, ben.state, create_fragmenter(ben))
    window.offer_entry(message, ben.now_us)
    slot = ben.grid.find_slot(SlotKind.WINDOW, 100)
    window.backoff.note_grant(slot, is_granted)
    window.add_offers(ben.envelope.create_body(HeaderForm.WITH_SESSION, slot), slot, ben.now_us)
    window.expire_offers(600 * SECOND_US)
    assert window.has_due_entries(False, 600 * SECOND_US) == is_granted


def test_entries_with_one_hash_and_a_common_text_are_not_confused(ana, ben):
    message, messages_by_hash = ana.send_message("#all", create_raw_text(150)), {}
    sender, receiver = create_fragmenter(ana), create_fragmenter(ben)
    for suffix in itertools.count():
        second = msgspec.structs.replace(message, body=message.body + suffix.to_bytes(4))
        first = messages_by_hash.setdefault(sender.split_entry(second)[0].entry_hash, second)
        if first != second:
            break
    first_parts, second_parts = sender.split_entry(first), sender.split_entry(second)
    assert second not in map(sender.get_entry, first_parts)  # That would acknowledge it.
    assert list(map(receiver.add_fragment, first_parts))[-1] == first
    assert list(filter(None, map(receiver.add_fragment, second_parts))) == [second]

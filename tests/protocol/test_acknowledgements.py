"""What an acknowledgement covers, and how relays grant reserved windows."""

import pytest

from cellmesh.protocol.access.contention import WindowBackoff, WindowGrants
from cellmesh.protocol.access.slots import SlotKind, get_slot_grid
from cellmesh.protocol.gossip.acknowledgements import (
    PendingAcknowledgements,
    list_acknowledged_entries,
)
from cellmesh.protocol.wire.envelope import HeaderForm


@pytest.mark.parametrize(
    ("held_numbers", "item_count"), [([1, 2, 3, 4, 5], 1), ([1, 2, 4, 5], 2), ([3], 1)], ids=str
)
def test_acknowledgements_cover_exactly_the_held_messages(
    ana, ridge, network, held_numbers, item_count
):
    store = ana.state.store
    messages = [store.get_message(ana.state.send_message(0, "#all", "text")) for _ in range(6)]
    held_messages = [message for message in messages if message.number in held_numbers]
    ridge.merge_entries(*held_messages)
    pending = PendingAcknowledgements(ridge.state.store)
    pending.demands = {message.key: 1 for message in messages}
    slot = get_slot_grid(network).find_slot(SlotKind.TURN, 0)
    body = ridge.envelope.create_body(HeaderForm.SHORT, slot)
    pending.flush_items(body)
    assert len(body.items) == item_count
    assert set(held_messages) == {
        entry
        for item in body.items
        for entry in list_acknowledged_entries(store, item, ana.state.unacknowledged_entries)
    }


def test_each_window_and_each_reservation_has_one_grant(network):
    grid = get_slot_grid(network)
    slots = [grid.get_slot(SlotKind.WINDOW, number) + 1 for number in range(4)]
    grants = WindowGrants(grid)
    for address in (7, 8, 9):
        grants.note_request(address, 0)
    grants.note_grant(8, slots[0])
    assert [grants.grant_window(slot, 0) for slot in slots] == [None, 7, 9, None]


@pytest.mark.parametrize("is_own", [False, True])
def test_retry_defers_to_the_grant_of_another_node(network, is_own):
    grid = get_slot_grid(network)
    backoff = WindowBackoff(grid)
    backoff.note_attempt(part_count=1, slot=0)
    backoff.note_grant(grid.get_slot(SlotKind.TURN, 0), is_own)
    assert backoff.get_probability(grid.get_slot(SlotKind.WINDOW, 1), is_fresh=False) == is_own

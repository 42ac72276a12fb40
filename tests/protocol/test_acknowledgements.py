"""What an acknowledgement covers, and how relays grant reserved windows."""

import pytest

from cellmesh.protocol.access.contention import WindowBackoff, WindowGrants
from cellmesh.protocol.access.slots import SlotKind, get_slot_grid
from cellmesh.protocol.sync.acknowledgements import (
    PendingAcknowledgements,
    list_acknowledged_records,
)


@pytest.mark.parametrize(
    ("held_numbers", "item_count"), [([1, 2, 3, 4, 5], 1), ([1, 2, 4, 5], 2), ([3], 1)], ids=str
)
def test_acknowledgements_cover_exactly_the_held_messages(ana, ridge, held_numbers, item_count):
    messages = [ana.send_message("#all", "text") for _ in range(6)]
    held_messages = [message for message in messages if message.number in held_numbers]
    ridge.merge_records(*held_messages, messages[-1]._replace(body=None))
    pending = PendingAcknowledgements(ridge.state.store)
    for message in held_messages:
        pending.add_record(message, 1)
    body = ridge.create_body()
    pending.flush_items(body)
    assert len(body.items) == item_count
    assert set(held_messages) == {
        record
        for item in body.items
        for record in list_acknowledged_records(ana.state.store, item, messages)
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

"""A receipt is true, outlives the ring of receipts while its message is held, and is not lost."""

import pytest

from cellmesh.protocol.entries import Receipt
from cellmesh.protocol.interface import WriteState
from cellmesh.protocol.store import RECEIPT_RING_SIZE, Scope
from cellmesh.protocol.values import RING_SIZE
from tests.support.inbox import read_texts
from tests.support.inbox_events import deliver_messages, skip_gap


def send_acknowledged_messages(sender, recipient, count):
    messages = []
    for _ in range(count):
        messages.append(sender.send_message(recipient, "text"))
        sender.state.acknowledge_entry(messages[-1])
    return messages


@pytest.fixture
def distant_messages(ana):
    """Return a direct message to "ben", and one to "cho" that is over a ring of receipts later."""
    (old,) = send_acknowledged_messages(ana, "ben", 1)
    send_acknowledged_messages(ana, "#all", RECEIPT_RING_SIZE)
    return old, ana.send_message("cho", "text")


def test_wiped_reader_waits_for_a_message_that_a_confirmed_one_followed(ana, ben):
    missed, confirmed = (ana.send_message("ben", text) for text in "ab")
    ana.merge_entries(Receipt(confirmed.id))
    later = ana.send_message("#all", "c")
    assert deliver_messages(ben, later, missed, confirmed) == ["a", "b", "c"]


def test_reader_confirms_no_message_that_it_omits(ana, ben):
    omitted = ana.send_message("ben", "a")
    ana.merge_entries(Receipt(omitted.id))
    assert deliver_messages(ben, ana.send_message("#all", "b"), omitted) == ["b"]
    assert ben.state.store.get_receipt(omitted.id) is None


@pytest.mark.parametrize("step", [1, -1])
def test_receipt_behind_the_ring_is_kept_with_its_message(ridge, distant_messages, step):
    ridge.merge_entries(*distant_messages, *(Receipt(each.id) for each in distant_messages[::step]))
    for store in (ridge.state.store, ridge.boot_successor().state.store):
        assert all(store.get_receipt(each.id) for each in distant_messages)
        assert store.list_undelivered_messages() == []


def test_receipt_behind_the_ring_changes_no_digest(ridge, cho, distant_messages):
    old, new = distant_messages
    ridge.merge_entries(old, Receipt(old.id), Receipt(new.id))
    cho.merge_entries(Receipt(new.id))
    scope = Scope(old.owner)
    for store in (ridge.state.store, ridge.boot_successor().state.store):
        assert store.compute_digest(scope) == cho.state.store.compute_digest(scope)


def test_relay_stores_a_bounded_number_of_late_receipts_without_their_messages(ana, ridge):
    message_id = ana.send_message("ben", "text").id
    ridge.merge_entries(Receipt(message_id._replace(number=1000)))
    for number in range(1, 3 * RING_SIZE):
        receipt = Receipt(message_id._replace(number=number))
        ridge.merge_entries(receipt)
        assert ridge.state.store.get_receipt(receipt.id) == receipt
    assert sum(key.startswith("entries/receipt/") for key in ridge.records) == RING_SIZE + 2


def test_unacknowledged_receipt_survives_a_restart(ana, ben):
    receipt = Receipt((message := ana.send_message("ben", "text")).id)
    ben.merge_entries(message)
    ben = ben.boot_successor()
    assert receipt.key in ben.state.unacknowledged_entries
    ben.state.acknowledge_entry(receipt)
    ben.context.flush_deferred_records()
    assert receipt.key not in ben.boot_successor().state.unacknowledged_entries


def test_message_after_a_gap_notice_gets_its_receipt_at_once(ana, ben):
    _, blocked = (ana.send_message("ben", text) for text in "ab")
    ben.merge_entries(blocked)
    assert skip_gap(ben, ana) == ["gap 1-1", "b"]
    assert Receipt(blocked.id).key in ben.state.unacknowledged_entries


def test_holder_of_an_evicted_message_is_answered_with_the_newest(ana, cho, ridge):
    old, *messages = send_acknowledged_messages(ana, "ben", RING_SIZE + 1)
    cho.merge_entries(old)
    cho.state.take_custody(old)
    ridge.merge_entries(*messages)
    ridge.state.new_entries.clear()
    ridge.merge_entries(old)
    cho.merge_entries(*ridge.state.new_entries)
    assert old.key not in cho.state.unacknowledged_entries


def test_receipts_reach_a_sender_that_filled_its_ring_while_cut_off(start_mesh):
    mesh = start_mesh(duration_s=3000)
    mesh.apply_action("partition", ["ben"])
    ids = [mesh.send_message("ana", "ben", "early") for _ in range(4)]
    mesh.wait_until(lambda: WriteState.PENDING not in map(mesh.get_message_state, ids), 180)
    mesh.apply_action("heal")
    mesh.apply_action("partition", ["ana"])
    ids += [mesh.send_message("ana", "ben", "later") for _ in range(RING_SIZE)]
    mesh.advance(300)
    assert read_texts(mesh, "ben") == ["early"] * 4
    ana, ben, ridge = (mesh.get_node(name)._state for name in ("ana", "ben", "ridge"))
    for message in map(ana.store.get_message, ids[4:]):  # The upload precedes any receipt's repair.
        ben.merge_entry(message, 0, 0)
        for entry in (message, ben.store.get_receipt(message.id)):
            ridge.merge_entry(entry, 0, 0)
    mesh.apply_action("heal")
    mesh.wait_until(lambda: set(map(mesh.get_message_state, ids)) == {WriteState.DELIVERED}, 1500)

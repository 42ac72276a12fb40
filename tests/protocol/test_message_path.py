"""Messages and receipts when frames collide or are missed."""

from functools import partial

from cellmesh.protocol.interface import WriteState
from cellmesh.scenario.loading import load_scenario
from tests.support.inbox import read_texts
from tests.support.valley import generate_valley, list_nodes, record_message_ids, start_valley


def has_state(mesh, message_id, state):
    return mesh.get_message_state(message_id) is state


def block_reception(mesh, receiver, is_blocked):
    for sender in set(range(len(mesh.provisionings))) - {receiver}:
        mesh.set_link_blocked(sender, receiver, is_blocked)


def test_many_senders_do_not_jam_the_message_window():
    mesh = start_valley(load_scenario("crew"))
    message_ids = [
        mesh.send_message(sender, "#all", f"report {number} of {sender}")
        for sender in list_nodes(mesh, is_repeater=False)[:20]
        for number in range(3)
    ]
    mesh.wait_until(
        lambda: not any(has_state(mesh, each, WriteState.PENDING) for each in message_ids), 150
    )


def test_unheard_sender_repeats_its_oldest_entries():
    """Any later entry that a reader overheard would leave it with a hole to repair."""
    mesh = start_valley(load_scenario("crew"))
    sender = list_nodes(mesh, is_repeater=False)[15]
    for receiver in set(range(len(mesh.provisionings))) - {sender}:
        mesh.set_link_blocked(sender, receiver, True)
    message_ids = [mesh.send_message(sender, "#all", f"backlog {index}") for index in range(60)]
    sent_ids = record_message_ids(mesh, [sender])
    mesh.advance(90)
    assert message_ids[0] in sent_ids
    assert sent_ids.isdisjoint(message_ids[8:])


def test_root_repeats_a_missed_receipt_although_the_recipient_has_stopped():
    mesh = start_valley(generate_valley())
    sender, *_, recipient = list_nodes(mesh, is_repeater=False)
    message_id = mesh.send_message(sender, mesh.provisionings[recipient].member.name, "call in")
    mesh.wait_until(partial(has_state, mesh, message_id, WriteState.ACKNOWLEDGED), 60, 0.1)
    block_reception(mesh, sender, True)
    mesh.advance(50)
    assert "call in" in read_texts(mesh, recipient)
    mesh.apply_action("crash", [recipient])
    block_reception(mesh, sender, False)
    assert has_state(mesh, message_id, WriteState.ACKNOWLEDGED)
    mesh.wait_until(partial(has_state, mesh, message_id, WriteState.DELIVERED), 180)

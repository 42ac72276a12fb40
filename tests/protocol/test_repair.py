"""Repair of missed messages and shutdown notices in generated valleys."""

import pytest

from cellmesh.protocol.interface import OwnerState
from tests.support.inbox import read_texts
from tests.support.valley import generate_valley, list_nodes, record_message_ids, start_valley


@pytest.fixture
def mesh():
    return start_valley(generate_valley(duration_s=1800), settling_time_s=400)


def wait_for_text(mesh, readers, text, timeout_s):
    mesh.wait_until(lambda: all(text in read_texts(mesh, each) for each in readers), timeout_s, 5)


def test_resumed_reader_gets_a_missed_message(mesh):
    sender, *others = list_nodes(mesh, is_repeater=False)
    reader = others.pop(20)
    mesh.apply_action("pause", [reader])
    mesh.send_message(sender, "#all", "missed")
    mesh.advance(90)
    assert all("missed" in read_texts(mesh, each) for each in others)
    mesh.apply_action("resume", [reader])
    wait_for_text(mesh, [reader], "missed", timeout_s=120)


def test_message_that_only_radios_overheard_outlives_its_sender(mesh):
    sender, *readers = list_nodes(mesh, is_repeater=False)
    for repeater in list_nodes(mesh, is_repeater=True):
        mesh.set_link_blocked(sender, repeater, True)
    mesh.send_message(sender, "#all", "help")
    mesh.wait_until(lambda: any("help" in read_texts(mesh, each) for each in readers), 60, 0.5)
    mesh.apply_action("crash", [sender])
    assert not all("help" in read_texts(mesh, each) for each in readers)
    wait_for_text(mesh, readers, "help", timeout_s=240)


def test_both_sides_of_a_heal_get_the_messages_of_the_other(mesh):
    nodes = mesh.setup.scenario.nodes
    indexes = sorted(range(len(nodes)), key=lambda index: nodes[index].longitude)
    sides = indexes[: len(nodes) // 2], indexes[len(nodes) // 2 :]
    radios = list_nodes(mesh, is_repeater=False)
    mesh.apply_action("partition", sides[0])
    mesh.advance(200)
    senders = [next(each for each in side if each in radios) for side in sides]
    for sender in senders:
        mesh.send_message(sender, "#all", f"from {sender}")
    mesh.advance(200)
    mesh.apply_action("heal", [])
    for sender in senders:
        readers = [each for each in radios if each != sender]
        wait_for_text(mesh, readers, f"from {sender}", timeout_s=240)


def get_owner_states(mesh, readers, owner):
    return {mesh.get_owner(reader, owner).state for reader in readers}


def test_shutdown_notice_reaches_every_reader(mesh):
    owner, *readers = list_nodes(mesh, is_repeater=False)
    mesh.apply_action("shutdown", [owner])
    mesh.wait_until(lambda: get_owner_states(mesh, readers, owner) == {OwnerState.GONE}, 120)


def test_owner_that_hears_no_node_still_announces_its_shutdown(mesh):
    owner, *readers = list_nodes(mesh, is_repeater=False)
    for sender in set(range(len(mesh.provisionings))) - {owner}:
        mesh.set_link_blocked(sender, owner, True)
    mesh.advance(20)
    mesh.apply_action("shutdown", [owner])
    mesh.wait_until(lambda: get_owner_states(mesh, readers, owner) == {OwnerState.GONE}, 120)


def test_notice_of_an_earlier_session_does_not_hide_the_next(mesh):
    owner, *readers = list_nodes(mesh, is_repeater=False)
    mesh.apply_action("shutdown", [owner])
    mesh.advance(31)
    mesh.apply_action("start", [owner])
    mesh.wait_until(lambda: get_owner_states(mesh, readers, owner) == {OwnerState.GONE}, 90)
    mesh.wait_until(lambda: get_owner_states(mesh, readers, owner) == {OwnerState.ALIVE}, 400, 5)


def test_restarted_reader_is_sent_only_the_entries_that_it_lacks(mesh):
    *senders, reader = list_nodes(mesh, is_repeater=False)[:9]
    held_ids = {mesh.send_message(sender, "#all", f"held {sender}") for sender in senders}
    for sender in senders:
        wait_for_text(mesh, [reader], f"held {sender}", timeout_s=120)
    mesh.advance(60)
    mesh.apply_action("crash", [reader])
    missed_id = mesh.send_message(senders[0], "#all", "missed")
    mesh.advance(120)
    mesh.apply_action("start", [reader])
    sent_ids = record_message_ids(mesh, range(len(mesh.provisionings)))
    wait_for_text(mesh, [reader], "missed", timeout_s=120)
    assert missed_id in sent_ids
    assert sent_ids.isdisjoint(held_ids)


def test_wiped_readers_of_a_large_mesh_get_the_history():
    mesh = start_valley(generate_valley(250, 16, duration_s=1800), settling_time_s=300)
    radios = list_nodes(mesh, is_repeater=False)
    texts = {f"history {sender}" for sender in radios[5::25]}
    for sender in radios[5::25]:
        mesh.send_message(sender, "#all", f"history {sender}")
        mesh.advance(15)
    mesh.advance(90)
    readers = radios[1::20]
    for action in ("crash", "wipe", "start"):
        mesh.apply_action(action, readers)
    mesh.wait_until(lambda: all(texts <= set(read_texts(mesh, each)) for each in readers), 400, 10)

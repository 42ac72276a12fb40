"""Repair in rounds: what a reader missed comes from its neighbours, without a storm of requests."""

import pytest

from cellmesh.protocol.interface import OwnerState
from cellmesh.protocol.wire.frames import Entry, Role
from tests.support.inbox import read_texts
from tests.support.valley import (
    decode_frame,
    find_root,
    generate_valley,
    get_scheduled_share,
    list_nodes,
    start_valley,
)


@pytest.fixture
def mesh():
    mesh = start_valley(generate_valley(duration_s=1800), settling_time_s=400)
    assert get_scheduled_share(mesh) > 0.9
    return mesh


def decode_frames(mesh, frames):
    return [decode_frame(mesh.provisionings[0].network, frame.payload) for frame in frames]


def wait_for_text(mesh, readers, text, timeout_s):
    mesh.wait_until(lambda: all(text in read_texts(mesh, each) for each in readers), timeout_s, 5)


def test_missed_message_comes_from_a_neighbour_and_not_from_the_root(mesh):
    sender, *others = list_nodes(mesh, is_repeater=False)
    reader = others.pop(20)
    mesh.apply_action("pause", [reader])
    message_id = mesh.send_message(sender, "#all", "missed")
    mesh.advance(90)
    assert all("missed" in read_texts(mesh, each) for each in others)
    mesh.apply_action("resume", [reader])
    frames = mesh.capture_frames()
    wait_for_text(mesh, [reader], "missed", timeout_s=120)
    roles = {
        body.header.role
        for body in decode_frames(mesh, frames)
        if any(isinstance(item, Entry) and item.id == message_id for item in body.content.items)
    }
    assert roles == {Role.REPLY}


def test_message_that_only_radios_overheard_outlives_its_sender(mesh):
    sender, *readers = list_nodes(mesh, is_repeater=False)
    for repeater in list_nodes(mesh, is_repeater=True):
        mesh.set_link_blocked(sender, repeater, True)
    mesh.send_message(sender, "#all", "help")
    mesh.wait_until(lambda: any("help" in read_texts(mesh, each) for each in readers), 60, 0.5)
    mesh.apply_action("crash", [sender])
    assert not all("help" in read_texts(mesh, each) for each in readers)
    wait_for_text(mesh, readers, "help", timeout_s=240)


def test_loss_of_the_root_causes_few_requests(mesh):
    """Every reader misses several rounds, but none has missed what another holds."""
    frames = mesh.capture_frames()
    mesh.apply_action("crash", [find_root(mesh)])
    mesh.advance(180)
    assert get_scheduled_share(mesh) > 0.9
    bodies = decode_frames(mesh, frames)
    request_count = sum(
        body.content.request is not None and not body.header.role.is_downlink for body in bodies
    )
    assert request_count < len(mesh.provisionings) / 2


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


def test_shutdown_notice_is_in_the_frames_of_owner_repeaters_and_root(mesh):
    owner, *readers = list_nodes(mesh, is_repeater=False)
    frames = mesh.capture_frames()
    mesh.apply_action("shutdown", [owner])
    mesh.wait_until(lambda: get_owner_states(mesh, readers, owner) == {OwnerState.GONE}, 120)
    mesh.advance(60)
    roles = {
        body.header.role
        for body in decode_frames(mesh, frames)
        if any(each.address == owner for each in body.content.ended_sessions)
    }
    assert roles >= {Role.OFFER, Role.GATHER, Role.BROADCAST, Role.PASS}


def test_owner_without_a_schedule_still_announces_its_shutdown(mesh):
    owner = list_nodes(mesh, is_repeater=False)[0]
    for sender in set(range(len(mesh.provisionings))) - {owner}:
        mesh.set_link_blocked(sender, owner, True)
    mesh.advance(20)
    frames = mesh.capture_frames()
    mesh.apply_action("shutdown", [owner])
    mesh.advance(30)
    bodies = decode_frames(mesh, [frame for frame in frames if frame.sender == owner])
    assert [each.address for body in bodies for each in body.content.ended_sessions] == [owner]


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
    frames = mesh.capture_frames()
    wait_for_text(mesh, [reader], "missed", timeout_s=120)
    sent_ids = {
        item.id
        for body in decode_frames(mesh, frames)
        for item in body.content.items
        if isinstance(item, Entry)
    }
    assert missed_id in sent_ids
    assert sent_ids.isdisjoint(held_ids)


def test_wiped_readers_of_a_large_mesh_call_for_exchanges_until_they_have_the_history():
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
    frames = mesh.capture_frames()
    mesh.wait_until(lambda: all(texts <= set(read_texts(mesh, each)) for each in readers), 400, 10)
    schedules = filter(None, (body.header.schedule for body in decode_frames(mesh, frames)))
    assert any(schedule.has_exchange for schedule in schedules)

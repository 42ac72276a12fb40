"""Repair in rounds: what a reader missed comes from its neighbours, without a storm of requests."""

import pytest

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

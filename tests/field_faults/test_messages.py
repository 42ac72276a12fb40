"""Faults of message delivery that users of other meshes have reported."""

from cellmesh.protocol.interface import WriteState
from tests.support.inbox import read_texts


def wait_for_state(mesh, message_id, state, timeout_s):
    mesh.wait_until(lambda: mesh.get_message_state(message_id) is state, timeout_s)


def test_direct_message_to_a_stopped_radio_is_delivered_after_its_start(start_mesh):
    mesh = start_mesh(duration_s=1800)
    mesh.apply_action("shutdown", ["ben"])
    mesh.advance(30)
    message_id = mesh.send_message("ana", "ben", "call in")
    wait_for_state(mesh, message_id, WriteState.ACKNOWLEDGED, 30)
    mesh.advance(1000)
    assert mesh.get_message_state(message_id) is WriteState.ACKNOWLEDGED
    mesh.apply_action("start", ["ben"])
    wait_for_state(mesh, message_id, WriteState.DELIVERED, 180)
    assert read_texts(mesh, "ben") == ["call in"]
    assert mesh.finish().violations == []


def test_broken_return_path_causes_neither_failure_nor_duplicate(start_mesh):
    mesh = start_mesh()
    for sender in ("ridge", "ben", "cho"):
        mesh.set_link_blocked(sender, "ana", True)
    message_id = mesh.send_message("ana", "ben", "once")
    mesh.wait_until(lambda: read_texts(mesh, "ben"), 60)
    for _ in range(180):
        mesh.advance(1)
        assert mesh.get_message_state(message_id) is WriteState.PENDING
    for sender in ("ridge", "ben", "cho"):
        mesh.set_link_blocked(sender, "ana", False)
    wait_for_state(mesh, message_id, WriteState.DELIVERED, 120)
    assert mesh.finish().violations == []
    assert read_texts(mesh, "ben") == ["once"]


def test_direct_messages_reach_a_radio_after_its_factory_reset(start_mesh):
    mesh = start_mesh()
    wait_for_state(mesh, mesh.send_message("ana", "ben", "before"), WriteState.DELIVERED, 60)
    wait_for_state(mesh, mesh.send_message("ben", "ana", "reply 1"), WriteState.DELIVERED, 60)
    for action in ("crash", "wipe", "clock_unset", "start"):
        mesh.apply_action(action, ["ben"])
    wait_for_state(mesh, mesh.send_message("ana", "ben", "after"), WriteState.DELIVERED, 120)
    wait_for_state(mesh, mesh.send_message("ben", "ana", "reply 2"), WriteState.DELIVERED, 120)
    assert read_texts(mesh, "ben")[-1] == "after"
    assert read_texts(mesh, "ana") == ["reply 1", "reply 2"]
    assert mesh.finish().violations == []

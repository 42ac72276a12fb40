"""Nonces, forgeries and replays."""

from dataclasses import replace

import pytest

from cellmesh.node.writes import StatusWrite
from cellmesh.protocol.context import SECOND_US
from cellmesh.protocol.wire import envelope
from cellmesh.protocol.wire.crypto import encrypt_data
from cellmesh.protocol.wire.frames import Content, Header, Role
from tests.support.detached_node import DetachedNode
from tests.support.valley import Sender, get_node_state

EMPTY_FRAME = Header(Role.OFFER), Content()


@pytest.fixture
def nonces(monkeypatch):
    """Return a list that collects (address, session id, counter) of every sealed frame."""
    collected = []

    def record_nonce(key, *arguments):
        collected.append(arguments[:3])
        return encrypt_data(key, *arguments)

    monkeypatch.setattr(envelope, "encrypt_data", record_nonce)
    return collected


def seal_empty_frame(node):
    return get_node_state(node.node).envelope.seal_frame(node.now_us, *EMPTY_FRAME).payload


def record_traffic(mesh):
    """Return the frames that "ben" receives while "ana" writes."""
    frames = mesh.capture_frames()
    for text in ("one", "two"):
        mesh.write_cell("ana", StatusWrite(text))
        mesh.send_message("ana", "ben", text)
        mesh.advance(30)
    return [frame for frame in frames if mesh.get_index("ben") in frame.receivers]


def test_nonces_never_repeat_across_reboots_wipes_and_restores(start_mesh, nonces):
    mesh = start_mesh()
    mesh.apply_action("snapshot", ["ana", "ridge"])
    for action in ("restore", "wipe", "restore", "wipe"):
        for step in ("crash", action, "start"):
            mesh.apply_action(step, ["ana", "ridge"])
        mesh.send_message("ana", "#all", action)
        mesh.advance(90)
    assert len({session_id for _, session_id, _ in nonces}) >= 12
    assert len(set(nonces)) == len(nonces)


def test_burst_gets_distinct_nonces_and_is_accepted_in_order(start_mesh, nonces):
    mesh = start_mesh()
    sender, receiver = DetachedNode(mesh, "ana"), DetachedNode(mesh, "ben")
    payloads = [seal_empty_frame(sender) for _ in range(2000)]
    assert len(set(nonces)) == len(nonces)
    assert all(map(receiver.receive_frame, payloads[::2]))
    receiver.assert_ignored(payloads[:-1])


def test_session_is_renewed_before_its_counter_overflows(start_mesh, nonces):
    node = DetachedNode(start_mesh(), "ana")
    previous = get_node_state(node.node).owner.row
    node.now_us = envelope.MAX_SESSION_COUNTER * SECOND_US
    node.advance(90)
    seal_empty_frame(node)
    row = get_node_state(node.node).owner.row
    assert row.epoch == previous.epoch + 1
    assert nonces[-1][1] == row.session_id != previous.session_id
    assert nonces[-1][2] < 1000


def test_frame_opens_at_a_node_that_has_never_heard_its_sender(start_mesh):
    mesh = start_mesh()
    sender, receiver = DetachedNode(mesh, "ana"), DetachedNode(mesh, "ben")
    sender.now_us += 30 * 86_400 * SECOND_US
    receiver.records.clear()
    receiver.reboot()
    assert receiver.receive_frame(seal_empty_frame(sender))


def test_frame_is_on_time_only_if_its_counter_matches_the_time_since_the_previous_one(start_mesh):
    node = DetachedNode(start_mesh(), "ben")
    sender, opener = Sender(node.network, 900, 5, 1), get_node_state(node.node).envelope
    steps = (
        (0, 0, False),
        (100, 100, True),
        (200, 260, False),
        (300, 360, True),
        (400, 361, False),
    )
    for counter, arrival_s, expected in steps:
        frame = opener.open_frame(arrival_s * SECOND_US, sender.seal_frame(counter, *EMPTY_FRAME))
        assert frame.is_on_time == expected


def test_altered_truncated_and_extended_frames_change_nothing(start_mesh):
    mesh = start_mesh()
    node = DetachedNode(mesh, "ben")
    frames = record_traffic(mesh)
    assert len(frames) >= 4
    for frame in frames:
        payload, node.now_us = (
            frame.payload,
            mesh.get_host("ben").clock.to_monotonic_us(frame.end_us),
        )
        value, size_bytes = int.from_bytes(payload), len(payload)
        node.assert_ignored(
            [
                *((value ^ 1 << bit).to_bytes(size_bytes) for bit in range(8 * size_bytes)),
                *(payload[:end] for end in range(size_bytes)),
                payload + b"\0",
            ]
        )
        assert node.receive_frame(payload)


def test_frame_under_another_key_or_with_the_own_address_changes_nothing(start_mesh):
    mesh = start_mesh()
    node = DetachedNode(mesh, "ben")
    sender = Sender(node.network, address=900, session_id=5, epoch=1)
    impostors = (
        sender._replace(network=replace(node.network, key=bytes(32))),
        sender._replace(address=mesh.get_index("ben")),
    )
    node.assert_ignored(each.seal_frame(0, *EMPTY_FRAME) for each in impostors)
    assert node.receive_frame(sender.seal_frame(0, *EMPTY_FRAME))


def test_frame_of_another_wire_version_changes_nothing(start_mesh, monkeypatch):
    mesh = start_mesh()
    sender, receiver = DetachedNode(mesh, "ana"), DetachedNode(mesh, "ben")
    with monkeypatch.context() as patch:
        patch.setattr(envelope, "ASSOCIATED_DATA", bytes([envelope.WIRE_VERSION + 1]))
        payload = seal_empty_frame(sender)
    receiver.assert_ignored([payload])


def test_replayed_frames_change_nothing(start_mesh):
    mesh = start_mesh()
    payloads = [frame.payload for frame in record_traffic(mesh)]
    node = DetachedNode(mesh, "ben")
    for _ in range(5):
        node.assert_ignored(payloads)
        node.advance(128)


def test_frame_of_an_earlier_session_is_refused_and_proves_no_liveness(start_mesh):
    mesh = start_mesh()
    payload = seal_empty_frame(DetachedNode(mesh, "ana"))
    for action in ("crash", "start"):
        mesh.apply_action(action, ["ana"])
    mesh.advance(90)
    node = DetachedNode(mesh, "ben")
    owners = node.node.list_owners(node.now_us)
    assert not node.receive_frame(payload)
    assert node.node.list_owners(node.now_us) == owners

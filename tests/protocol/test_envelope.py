"""Nonces, forgeries and replays."""

import pytest

from cellmesh.node.writes import StatusWrite
from cellmesh.protocol.context import SECOND_US
from cellmesh.protocol.wire import envelope
from cellmesh.protocol.wire.bits import BitWriter
from cellmesh.protocol.wire.crypto import encrypt_data
from cellmesh.protocol.wire.frames import FrameType
from tests.support.detached_node import DetachedNode
from tests.support.valley import Sender, get_node_state

EMPTY_BATCH = bytes([0b10010000])


@pytest.fixture
def nonces(monkeypatch):
    """Return a list that collects (address, session id, counter) of every sealed frame."""
    collected = []

    def record_nonce(key, *arguments):
        collected.append(arguments[:3])
        return encrypt_data(key, *arguments)

    monkeypatch.setattr(envelope, "encrypt_data", record_nonce)
    return collected


def seal_empty_batch(node, is_short=False):
    body = BitWriter()
    body.write_bytes(EMPTY_BATCH)
    sealer = get_node_state(node.node).envelope
    return sealer.seal_frame(node.now_us, FrameType.ENTRIES, body, is_short).payload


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


def test_burst_gets_distinct_nonces_and_then_needs_long_headers(start_mesh, nonces):
    node = DetachedNode(start_mesh(), "ana")
    assert get_node_state(node.node).can_use_short_header(node.now_us)
    for _ in range(2000):
        seal_empty_batch(node)
    assert len(set(nonces)) == len(nonces)
    assert not get_node_state(node.node).can_use_short_header(node.now_us)


def test_session_is_renewed_before_its_counter_overflows(start_mesh, nonces):
    node = DetachedNode(start_mesh(), "ana")
    previous = get_node_state(node.node).owner.row
    node.now_us = envelope.MAX_SESSION_COUNTER * envelope.COUNTER_UNIT_US
    node.advance(60)
    seal_empty_batch(node)
    row = get_node_state(node.node).owner.row
    assert row.epoch == previous.epoch + 1
    assert nonces[-1][1] == row.session_id != previous.session_id
    assert nonces[-1][2] < 1000


def test_short_header_opens_after_its_counter_wrapped_but_not_one_period_late(start_mesh):
    mesh = start_mesh()
    sender, receiver = DetachedNode(mesh, "ana"), DetachedNode(mesh, "ben")
    assert receiver.receive_frame(seal_empty_batch(sender))
    period_us = envelope.COUNTER_UNIT_US << envelope.SHORT_COUNTER_BITS
    for node in (sender, receiver):
        node.now_us += 3 * period_us + SECOND_US
    payload, late_receiver = seal_empty_batch(sender, is_short=True), receiver.clone()
    assert receiver.receive_frame(payload)
    late_receiver.now_us += period_us
    late_receiver.assert_ignored([payload])


def test_altered_truncated_and_extended_frames_change_nothing(start_mesh):
    mesh = start_mesh()
    node = DetachedNode(mesh, "ben")
    frames = record_traffic(mesh)
    assert {frame.payload[0] >> 7 for frame in frames} == {0, 1}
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
    sender = Sender(node.network.key, address=900, session_id=5, epoch=1)
    node.assert_ignored(
        each.seal_frame(FrameType.ENTRIES, 0, EMPTY_BATCH)
        for each in (sender._replace(key=bytes(32)), sender._replace(address=mesh.get_index("ben")))
    )
    assert node.receive_frame(sender.seal_frame(FrameType.ENTRIES, 0, EMPTY_BATCH))


def test_replayed_frames_change_nothing(start_mesh):
    mesh = start_mesh()
    payloads = [frame.payload for frame in record_traffic(mesh)]
    node = DetachedNode(mesh, "ben")
    for _ in range(5):
        node.assert_ignored(payloads)
        node.advance(128)


def test_frame_of_an_earlier_session_is_refused_and_proves_no_liveness(start_mesh):
    mesh = start_mesh()
    payload = seal_empty_batch(DetachedNode(mesh, "ana"))
    for action in ("crash", "start"):
        mesh.apply_action(action, ["ana"])
    mesh.advance(90)
    node = DetachedNode(mesh, "ben")
    owners = node.node.list_owners(node.now_us)
    assert not node.receive_frame(payload)
    assert node.node.list_owners(node.now_us) == owners

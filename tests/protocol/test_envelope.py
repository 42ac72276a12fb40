"""Frame headers, forgery, replay and nonces."""

import random
from dataclasses import replace

import pytest

from cellmesh.node.writes import StatusWrite
from cellmesh.protocol.access.slots import SlotKind
from cellmesh.protocol.cells.rows import Form
from cellmesh.protocol.context import SECOND_US
from cellmesh.protocol.wire import envelope
from cellmesh.protocol.wire.envelope import HeaderForm
from cellmesh.protocol.wire.frames import Rows, Update
from tests.support.detached_node import DetachedNode
from tests.support.protocol_stack import ProtocolStack


@pytest.fixture
def slot(ana):
    return ana.grid.get_slot(SlotKind.WINDOW, 1000)


def open_in_slot(receiver, slot, payload):
    return receiver.envelope.open_frame(receiver.grid.get_start_us(slot) + 1, payload)


@pytest.mark.parametrize("form", HeaderForm)
def test_frame_opens_once(ana, ben, slot, form):
    ben.merge_entries(ana.session)
    items = (Update(ana.send_message("#all", "copy"), 0),)
    payload = ana.seal_items(slot, items, form)
    frame = open_in_slot(ben, slot, payload)
    assert (frame.slot, frame.items) == (slot, items)
    assert frame.origin[:2] == (ana.session.owner, ana.session.session_id)
    assert open_in_slot(ben, slot, payload) is None


@pytest.mark.parametrize("form", HeaderForm)
def test_only_a_short_header_needs_the_senders_session(ana, ben, slot, form):
    frame = open_in_slot(ben, slot, ana.seal_items(slot, [], form))
    assert (frame is None) == (form in (HeaderForm.SHORT, HeaderForm.WITH_PREDECESSORS))


@pytest.mark.parametrize("form", HeaderForm)
def test_only_a_header_with_the_clock_opens_without_it(ana, ben, slot, form):
    ben.merge_entries(ana.session)
    frame = open_in_slot(ben, 0, ana.seal_items(slot, [], form))
    assert (frame is not None) == (form is HeaderForm.WITH_CLOCK)


@pytest.mark.parametrize("form", HeaderForm)
def test_frame_of_a_past_slot_is_refused_by_a_node_that_missed_it(ana, ben, slot, form):
    ben.merge_entries(ana.session)
    payload = ana.seal_items(slot, [], form)
    assert not any(open_in_slot(ben, slot + delay, payload) for delay in range(1, 300))


@pytest.mark.parametrize("age_s", [0, 15, 29])
@pytest.mark.parametrize("position", [(45.09, -119.88), (44.91, -120.12), (45, -120)])
def test_position_report_within_10_km_takes_at_most_11_bytes(ana, position, age_s):
    slot = ana.grid.get_slot(SlotKind.REPORT, 3000)
    now_us = ana.grid.get_start_us(slot)
    ana.state.owner.write_position(now_us - age_s * SECOND_US, *position)
    row = ana.state.get_row(ana.session.owner, Form.FIX, now_us)
    assert row.position is not None
    assert len(ana.seal_items(slot, [Rows((row,))], HeaderForm.SHORT)) <= 11


def test_nonces_never_repeat_across_restarts_wipes_and_restores(start_mesh, monkeypatch):
    nonces, encrypt = [], envelope.encrypt_with_nonce

    def record_nonce(key, nonce, *arguments):
        nonces.append(nonce)
        return encrypt(key, nonce, *arguments)

    monkeypatch.setattr(envelope, "encrypt_with_nonce", record_nonce)
    mesh = start_mesh(duration_s=3000)
    all_nodes = range(len(mesh.provisionings))
    mesh.apply_action("snapshot", all_nodes)
    # When all disks are lost together, the mesh clock repeats its slot numbers.
    for nodes in (["ana"], ["ridge"], all_nodes, all_nodes):
        for disk_actions in ((), ("wipe",), ("restore",), ("wipe", "clock_unset")):
            for action in ("crash", *disk_actions, "start"):
                mesh.apply_action(action, nodes)
            frames = mesh.capture_frames()
            mesh.advance(120)
            assert {frame.sender for frame in frames} >= set(map(mesh.get_index, nodes))
    assert len(set(nonces)) == len(nonces) > 200


@pytest.fixture
def mesh(start_mesh):
    return start_mesh()


@pytest.mark.parametrize("form", HeaderForm)
def test_altered_truncated_extended_and_random_frames_change_nothing(mesh, form):
    reader, sender = DetachedNode(mesh, "ben"), ProtocolStack(mesh.get_host("ana").provisioning)
    sender.merge_entries(mesh.get_node("ridge")._state.owner.session)
    assert reader.receive_frame(sender.seal_items(reader.wait_for_slot(), []))
    slot = reader.wait_for_slot(kind=SlotKind.WINDOW)
    payload = sender.seal_items(slot, [Update(sender.send_message("#all", "copy"), 0)], form)
    value, size_bytes, rng = int.from_bytes(payload), len(payload), random.Random(0)
    reader.assert_ignored(
        [
            *((value ^ 1 << bit).to_bytes(size_bytes) for bit in range(8 * size_bytes)),
            *(payload[:size] for size in range(1, size_bytes)),
            payload + b"\0",
            *(rng.randbytes(size) for size in range(1, 256)),
        ]
    )
    assert reader.receive_frame(payload)


def test_frame_of_another_key_or_wire_version_or_the_own_address_changes_nothing(mesh, monkeypatch):
    reader, provisioning = DetachedNode(mesh, "ben"), mesh.get_host("ana").provisioning
    foreign = replace(provisioning, network=replace(provisioning.network, key=bytes(32)))
    slot = reader.wait_for_slot()
    payloads = [ProtocolStack(each).seal_items(slot, []) for each in (foreign, reader.provisioning)]
    with monkeypatch.context() as patch:
        patch.setattr(envelope, "ASSOCIATED_DATA", bytes([envelope.WIRE_VERSION - 1]))
        payloads.append(ProtocolStack(provisioning).seal_items(slot, []))
    reader.assert_ignored(payloads)
    assert reader.receive_frame(ProtocolStack(provisioning).seal_items(slot, []))


def test_authentic_frame_with_a_malformed_body_changes_nothing(mesh):
    reader, sender = DetachedNode(mesh, "ben"), ProtocolStack(mesh.get_host("ana").provisioning)
    slot = reader.wait_for_slot(kind=SlotKind.WINDOW)
    body = sender.envelope.create_body(HeaderForm.WITH_CLOCK, slot)
    assert body.add_item(Update(sender.send_message("#all", "copy"), 0))
    data = body.writer.to_bytes()
    reader.assert_ignored([sender.seal_data(slot, each) for each in (data[:-1], data + b"\0\1")])
    assert reader.receive_frame(sender.seal_data(slot, data))


@pytest.mark.parametrize("actions", [(), ("crash", "start"), ("crash", "wipe", "start")], ids=str)
def test_replayed_frames_change_no_view_and_prove_no_liveness(mesh, actions):
    frames = mesh.capture_frames()
    mesh.write_cell("ana", StatusWrite("old"))
    mesh.send_message("ana", "#all", "once")
    mesh.advance(90)
    mesh.capture_frames()
    for action in actions:
        mesh.apply_action(action, ["ana"])
    mesh.write_cell("ana", StatusWrite("new"))
    mesh.advance(90)
    reader = DetachedNode(mesh, "ben")
    assert {mesh.get_index("ana"), mesh.get_index("ridge")} <= {each.sender for each in frames}
    expected = reader.node.list_owners(reader.now_us)
    for frame in frames:
        assert not reader.node.receive_frame(reader.now_us, frame.payload, -90)
    assert reader.node.take_effects() is None
    assert reader.node.list_owners(reader.now_us) == expected

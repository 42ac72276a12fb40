"""Frame headers, forgery, replay and nonces."""

import random
from dataclasses import replace

import pytest

from cellmesh.node.writes import StatusWrite
from cellmesh.protocol.access.discovery import GroupDiscovery
from cellmesh.protocol.access.slots import SlotKind
from cellmesh.protocol.core.rows import Form
from cellmesh.protocol.wire import crypto, envelope
from cellmesh.protocol.wire.frames import Rows, Update
from tests.support.detached_node import DetachedNode
from tests.support.open_bugs import check_limit, expect_miss
from tests.support.protocol_stack import ProtocolStack

HEADER_FORMS = pytest.mark.parametrize("has_clock", [False, True], ids=["short", "with clock"])


@pytest.fixture
def slot(ana):
    return ana.grid.find_slot(SlotKind.WINDOW, ana.grid.find_next_slot(ana.mesh_us), 1000)


def open_in_slot(receiver, slot, payload, delay_us=1):
    request_us = receiver.grid.get_start_us(slot) + delay_us - receiver.mesh_us
    return receiver.framer.open_payload(request_us, payload)


@HEADER_FORMS
def test_frame_opens_once_at_a_node_that_has_never_heard_its_sender(ana, ben, slot, has_clock):
    items = (Update(ana.send_message("#all", "copy"), ana.mesh_us),)
    payload = ana.seal_items(slot, items, has_clock)
    frame = open_in_slot(ben, slot, payload)
    assert (frame.slot, frame.items) == (slot, items)
    assert frame.origin[:2] == (ana.address, ana.context.session_id)
    assert open_in_slot(ben, slot, payload) is None


@HEADER_FORMS
def test_only_a_header_with_the_clock_opens_without_it(ana, ben, slot, has_clock):
    frame = open_in_slot(ben, slot - 1000, ana.seal_items(slot, [], has_clock))
    assert (frame is not None) == has_clock


@HEADER_FORMS
def test_frame_of_a_past_slot_is_refused_by_a_node_that_missed_it(ana, ben, slot, has_clock):
    payload = ana.seal_items(slot, [], has_clock)
    assert not any(open_in_slot(ben, slot + delay, payload) for delay in range(1, 300))


@pytest.mark.parametrize(("lag_us", "expected"), [(0, False), (500_000, True)])
def test_turn_that_is_late_within_its_slot_shows_a_lagging_clock(ana, ben, slot, lag_us, expected):
    slot = ana.grid.find_slot(SlotKind.TURN, slot)
    assert open_in_slot(ben, slot, ana.seal_items(slot, []), 1 + lag_us) is not None
    assert ben.framer.has_lagging_neighbour == expected


@pytest.mark.parametrize("age_s", [0, 15, 29])
@pytest.mark.parametrize("position", [(45.09, -119.88), (44.91, -120.12), (45, -120)])
def test_position_within_10_km_takes_at_most_5_bytes(ana, position, age_s):
    ana.timeline.advance(300)
    ana.state.write_position(*position, ana.now_us)
    ana.timeline.advance(age_s)
    body, row = (
        ana.create_body(SlotKind.REPORT, ana.now_us),
        ana.state.get_row(ana.address, Form.FIX, ana.now_us),
    )
    assert row.position is not None
    assert body.count_bits(Rows((row,))) <= 5 * 8


def test_nonces_never_repeat_across_restarts_wipes_and_restores(start_mesh, monkeypatch):
    nonces, encrypt = [], envelope.encrypt_with_nonce

    def record_nonce(key, nonce, *arguments):
        nonces.append((key, nonce))
        return encrypt(key, nonce, *arguments)

    for module in (envelope, crypto):  # For frames, and for direct messages.
        monkeypatch.setattr(module, "encrypt_with_nonce", record_nonce)
    mesh = start_mesh(duration_s=3000)
    all_nodes = range(len(mesh.provisionings))
    mesh.apply_action("snapshot", all_nodes)
    # When all disks are lost together, the mesh clock repeats its slot numbers.
    for nodes in (["ana"], ["ridge"], all_nodes, all_nodes):
        for disk_actions in ((), ("wipe",), ("restore",), ("wipe", "clock_unset")):
            for action in ("crash", *disk_actions, "start"):
                mesh.apply_action(action, nodes)
            frames = mesh.capture_frames()
            mesh.send_message("ana", "ben", "direct")
            mesh.advance(120)
            assert {frame.sender for frame in frames} >= set(map(mesh.get_index, nodes))
    assert len(set(nonces)) == len(nonces) > 200
    assert sum(key != mesh.provisionings[0].network.key for key, _ in nonces) == 16


@pytest.fixture
def mesh(start_mesh):
    return start_mesh()


def create_update(sender):
    return Update(sender.send_message("#all", "copy"), -1)


@HEADER_FORMS
def test_altered_truncated_extended_and_random_frames_change_nothing(mesh, has_clock):
    reader, sender = DetachedNode(mesh, "ben"), ProtocolStack(mesh.get_host("ana").provisioning)
    slot = reader.wait_for_slot(kind=SlotKind.WINDOW)
    payload = sender.seal_items(slot, [create_update(sender)], has_clock)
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
    body = sender.framer.create_frame(slot).body
    assert body.add_item(create_update(sender))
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


@expect_miss("journal/bug-crew-never-joins.md")
def test_forged_header_of_a_missing_repeater_changes_nothing(start_mesh, monkeypatch):
    """Such a header is all that a group on another clock can read of its neighbour."""
    mesh = start_mesh(duration_s=2000)
    sender = ProtocolStack(mesh.get_host("ridge").provisioning)
    mesh.apply_action("crash", ["ridge"])
    mesh.advance(1200)
    reader = DetachedNode(mesh, "ben")
    slot = reader.wait_for_slot(kind=SlotKind.WINDOW)
    payload = sender.seal_items(slot, [])
    addresses = []
    monkeypatch.setattr(GroupDiscovery, "note_sender", lambda _, x, __: addresses.append(x))
    reader.assert_ignored([payload[:-1] + bytes([payload[-1] ^ 1])])  # All else is unchanged.
    check_limit([len(set(addresses))], 0, 1)

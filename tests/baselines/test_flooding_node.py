"""Behaviour that both baselines share."""

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from cellmesh.baselines.managed_flood import create_flood_node
from cellmesh.baselines.repeater_flood import create_repeater_flood_node
from cellmesh.protocol.effects import CellAcknowledged, MessageDelivered, OwnerGone
from cellmesh.protocol.interface import OwnerState, WriteState
from cellmesh.protocol.values import CellKind, WriteRefusedError
from tests.support.flooding_mesh import FloodingMesh

FACTORIES = [create_flood_node, create_repeater_flood_node]


@pytest.fixture(params=FACTORIES)
def factory(request):
    return request.param


def get_copy(mesh, reader, owner, kind):
    view = mesh.nodes[reader].get_owner(mesh.now_us, owner).cells.get(kind)
    return view and view.copy


def test_every_cell_kind_reaches_a_reader_behind_a_repeater(factory):
    mesh = FloodingMesh(factory, "hrh")
    owner = mesh.nodes[0]
    assert mesh.nodes[2].get_owner(0, 0).state is OwnerState.CATCHING_UP
    copies = [
        owner.write_position(0, 45.1, -120.2),
        owner.write_telemetry(0, 87, -3),
        owner.write_status(0, "en route ✓"),
        owner.write_display_name(0, "Éngine 4"),
    ]
    mesh.run_for(200)
    for copy in copies:
        assert get_copy(mesh, 2, 0, copy.kind) == copy
        assert CellAcknowledged(copy) in mesh.events[0]
    assert [view.member.address for view in mesh.nodes[2].list_owners(mesh.now_us)] == [0, 1, 2]


def test_channel_message_is_delivered_once_to_members_only(factory):
    mesh = FloodingMesh(factory, "hrrh", links=dict.fromkeys([(0, 1), (0, 2), (1, 3), (2, 3)], -99))
    message_id = mesh.nodes[0].send_message(0, "#all", "é" * 100)
    assert mesh.nodes[0].get_message_state(message_id) is WriteState.PENDING
    mesh.nodes[0].send_message(0, "#other", "not for radio3")
    mesh.run_for(60)
    assert [mesh.list_texts(index) for index in range(4)] == [[], [], [], ["é" * 100]]
    assert mesh.nodes[0].get_message_state(message_id) is WriteState.ACKNOWLEDGED


def test_direct_message_gets_a_receipt(factory):
    mesh = FloodingMesh(factory, "hrrh")
    message_id = mesh.nodes[0].send_message(0, "radio3", "hello")
    mesh.run_for(60)
    assert MessageDelivered(message_id, "radio0", "radio3", "hello") in mesh.events[3]
    assert mesh.list_texts(1) == []
    assert mesh.nodes[0].get_message_state(message_id) is WriteState.DELIVERED


def test_direct_message_is_resent_until_its_receipt_arrives(factory):
    mesh = FloodingMesh(factory, "hrh", links={(0, 1): -120}, direct_attempts=4)
    message_id = mesh.nodes[0].send_message(0, "radio2", "hello")
    mesh.run_for(20)
    assert mesh.nodes[0].get_message_state(message_id) is WriteState.ACKNOWLEDGED
    mesh.links[1, 2] = -120
    mesh.run_for(100)
    assert mesh.list_texts(2) == ["hello"]
    assert mesh.list_senders().count(0) == 3


def test_text_is_repeated_until_a_relay_is_heard(factory):
    alone = FloodingMesh(factory, "hr", links={}, link_attempts=3)
    relayed = FloodingMesh(factory, "hr", link_attempts=3)
    for mesh in (alone, relayed):
        mesh.nodes[0].send_message(0, "#all", "hello")
        mesh.run_for(60)
    assert alone.list_senders() == [0, 0, 0]
    assert relayed.list_senders() == [0, 1]


def test_walk_in_becomes_addressable_after_its_identity_is_heard(factory):
    mesh = FloodingMesh(factory, "hrw")
    with pytest.raises(WriteRefusedError, match="radio2"):
        mesh.nodes[0].send_message(0, "radio2", "too early")
    mesh.run_for(60)
    mesh.nodes[0].send_message(mesh.now_us, "radio2", "welcome")
    mesh.run_for(30)
    assert mesh.list_texts(2) == ["welcome"]


def test_fix_within_the_tolerance_keeps_the_version(factory):
    node = FloodingMesh(factory, "h").nodes[0]
    first = node.write_position(0, 45, -120)
    assert node.write_position(1, 45.00015, -120) == first  # 17 m
    assert node.write_position(2, 45.0002, -120).sequence == first.sequence + 1  # 22 m


def test_smart_position_sends_early_only_after_movement(factory):
    options = {"position_interval_s": 3600, "smart_interval_s": 30, "smart_distance_m": 100}
    mesh = FloodingMesh(factory, "hh", **options)
    first = mesh.nodes[0].write_position(0, 45, -120)
    mesh.run_for(400)
    mesh.nodes[0].write_position(mesh.now_us, 45.0005, -120)  # 56 m
    mesh.run_for(60)
    assert get_copy(mesh, 1, 0, CellKind.POSITION) == first
    moved = mesh.nodes[0].write_position(mesh.now_us, 45.001, -120)  # 111 m
    mesh.run_for(5)
    assert get_copy(mesh, 1, 0, CellKind.POSITION) == moved


def test_utilization_gate_holds_positions_but_not_texts(factory):
    mesh = FloodingMesh(factory, "hh", utilization_gate_percent=25, link_attempts=1, hop_limit=0)
    mesh.run_for(30)
    for _ in range(12):
        mesh.nodes[1].send_message(mesh.now_us, "#all", "x" * 200)
    mesh.run_for(45)
    position = mesh.nodes[0].write_position(mesh.now_us, 45, -120)
    mesh.nodes[0].send_message(mesh.now_us, "#all", "urgent")
    mesh.run_for(10)
    assert mesh.list_texts(1) == ["urgent"]
    assert get_copy(mesh, 1, 0, CellKind.POSITION) is None
    mesh.run_for(90)
    assert get_copy(mesh, 1, 0, CellKind.POSITION) == position


@pytest.mark.parametrize(("interval_scaling", "expected_count"), [("false", 10), ("true", 4)])
def test_interval_grows_with_the_online_count(factory, interval_scaling, expected_count):
    links = {(0, other): -120 for other in range(1, 61)}  # 60 online: a factor of 2.64.
    options = {"interval_scaling": interval_scaling, "utilization_gate_percent": 100}
    mesh = FloodingMesh(factory, "h" * 61, links, hop_limit=0, link_attempts=1, **options)
    for node in mesh.nodes[1:]:
        node.write_status(0, "here")
    mesh.run_for(120)
    mesh.frames.clear()
    for _ in range(10):
        mesh.nodes[0].write_position(mesh.now_us, 45, -120)
        mesh.run_for(29.5)
    assert mesh.list_senders().count(0) == expected_count


def test_full_node_table_evicts_the_least_recently_heard(factory):
    links = {(0, other): -120 for other in (1, 2, 3)}
    mesh = FloodingMesh(factory, "hhhh", links, node_table_size=2)
    for owner in (1, 2, 1, 3):
        mesh.nodes[owner].write_status(mesh.now_us, f"at {mesh.now_us}")
        mesh.run_for(30)
    assert [event for event in mesh.events[0] if isinstance(event, OwnerGone)] == [OwnerGone(2)]
    assert mesh.nodes[0].get_owner(mesh.now_us, 2).state is OwnerState.GONE


def test_restart_keeps_own_cells_under_a_new_session(factory):
    mesh = FloodingMesh(factory, "h")
    before = mesh.nodes[0].write_status(0, "staged")
    mesh.run_for(1)
    after = mesh.boot_node(0).get_owner(0, 0).cells[CellKind.STATUS].copy
    assert (after.value, after.epoch) == ("staged", before.epoch + 1)
    assert after.session_id != before.session_id


@pytest.mark.parametrize("options", [{"hop_limt": 3}, {"hop_limit": 99}, {"hop_limit": "x"}])
def test_invalid_option_is_named(factory, options):
    with pytest.raises(ValueError, match=next(iter(options))):
        FloodingMesh(factory, "h", **options)


@pytest.mark.parametrize("factory", FACTORIES)
@settings(deadline=None, max_examples=150)
@given(cut_size=st.integers(1, 60), index=st.integers(0, 20), value=st.integers(0, 255))
def test_damaged_frame_is_handled_without_an_exception(factory, cut_size, index, value):
    mesh = FloodingMesh(factory, "hr", links={})
    mesh.nodes[0].send_message(0, "radio1", "hello")
    mesh.run_for(1)
    payload = bytearray(mesh.frames[0].payload)
    payload[index] = value
    is_accepted = mesh.nodes[1].receive_frame(mesh.now_us, bytes(payload[:cut_size]), -100)
    mesh.run_for(5)
    assert mesh.nodes[1].rejected_frame_count == (0 if is_accepted else 1)

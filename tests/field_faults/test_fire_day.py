"""Urgent messages, emergencies and confirmations through faults, judged from outside the nodes."""

import contextlib

import pytest

from cellmesh.node.writes import EmergencyWrite, PositionWrite, StatusWrite
from cellmesh.protocol.calls import unpack_call
from cellmesh.protocol.effects import MessageExpired, Purpose
from cellmesh.protocol.interface import OwnerState, WriteState
from cellmesh.protocol.values import (
    RING_SIZE,
    CellKind,
    WriteRefusedError,
    unpack_position,
)
from cellmesh.scenario.generator import GeneratorSettings, Shape, generate_scenario
from tests.support.valley import start_valley


def read_emergency(mesh, reader, owner, attribute="cells"):
    cell = getattr(mesh.get_owner(reader, owner), attribute).get(CellKind.EMERGENCY)
    if cell is None:
        return "absent"
    return call.text if (call := unpack_call(cell.copy.value)) and call.is_active else None


def list_missing(mesh, message_id):
    view = mesh.get_node(message_id.sender).get_confirmation(message_id)
    return [mesh.setup.scenario.nodes[address].name for address in view.missing]


@contextlib.contextmanager
def ignore_confirmations(mesh, node):
    exchange = mesh.get_node(node)._gossip.uplink.confirmations
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setattr(exchange, "receive_item", lambda *_: None)
        yield
        mesh.get_node(node)  # It handles the frames that it has received.


def send_unconfirmed_order(mesh, sender):
    """Return the id of an acknowledged order, whose sender has ignored all confirmations so far."""
    with ignore_confirmations(mesh, sender):
        order = mesh.send_message(sender, "#all", "evacuate", confirm=True)
        mesh.wait_until(lambda: mesh.get_message_state(order) is WriteState.ACKNOWLEDGED, 60, 0.1)
    return order


def restart_node(mesh, name, *disk_actions):
    for action in ("crash", *disk_actions, "start"):
        mesh.apply_action(action, [name])


def test_urgent_message_has_the_position_of_this_boot_only(start_mesh):
    mesh = start_mesh()
    mesh.write_cell("ana", PositionWrite(45.002, -120.003))
    mesh.send_message("ana", "#all", "routine")
    mesh.send_message("ana", "ben", "MAYDAY", urgent=True)
    restart_node(mesh, "ana")
    mesh.send_message("ana", "#all", "MAYDAY again", urgent=True)
    mesh.wait_until(lambda: len(mesh.read_inbox("ben")) == 3, 120)
    routine, first, second = (entry.event for entry in mesh.read_inbox("ben"))
    assert [each.is_urgent for each in (routine, first, second)] == [False, True, True]
    assert unpack_position(first.position) == pytest.approx((45.002, -120.003), abs=3e-4)
    assert routine.position is second.position is None
    assert mesh.finish().violations == []


def test_stuck_button_is_bounded_across_restarts_and_lets_another_call_pass(start_mesh):
    mesh, sent_count = start_mesh(), 0
    for second in range(300):
        if second % 50 == 10:
            restart_node(mesh, "ana")
        try:
            mesh.send_message("ana", "#all", "MAYDAY", urgent=True)
            sent_count += 1
        except WriteRefusedError as error:
            assert "one every 60 s; this one is allowed in" in str(error)
        mesh.advance(1)
    assert 6 <= sent_count <= 3 + 300 // 60
    mesh.send_message("ana", "#all", "MAYDAY, now two are hurt", urgent=True)
    mesh.send_message("ana", "#all", "routine")
    mesh.write_cell("ana", EmergencyWrite("two are hurt"))
    mesh.wait_until(lambda: len(mesh.read_inbox("ben")) == sent_count + 2, 120)
    assert mesh.finish().violations == []


def test_emergencies_are_bounded_but_clearing_is_not(start_mesh):
    mesh = start_mesh()
    for number in range(6):
        for text in (None, None, f"help {number}"):
            mesh.write_cell("ana", EmergencyWrite(text))
    with pytest.raises(WriteRefusedError, match="6 emergencies at once"):
        mesh.write_cell("ana", EmergencyWrite("help 6"))
    mesh.wait_until(lambda: read_emergency(mesh, "ben", "ana") == "help 5", 60)
    mesh.write_cell("ana", EmergencyWrite(None))
    mesh.wait_until(lambda: read_emergency(mesh, "ben", "ana") is None, 60)


@pytest.mark.parametrize("action", ["crash", "shutdown"])
def test_emergency_of_a_dead_radio_reaches_a_reader_that_was_off(start_mesh, action):
    mesh = start_mesh(duration_s=1500)
    mesh.apply_action("crash", ["cho"])
    mesh.write_cell("ana", EmergencyWrite("trapped"))
    if action == "crash":
        mesh.wait_until(lambda: read_emergency(mesh, "ben", "ana") == "trapped", 60)
    mesh.apply_action(action, ["ana"])
    mesh.wait_until(lambda: mesh.get_owner("ben", "ana").state is OwnerState.GONE, 930)
    restart_node(mesh, "ben")
    mesh.apply_action("start", ["cho"])
    assert read_emergency(mesh, "ben", "ana", "last_known") == "trapped"
    mesh.wait_until(lambda: read_emergency(mesh, "cho", "ana", "last_known") == "trapped", 120)
    assert mesh.finish().violations == []


def test_calls_of_a_radio_out_of_range_reach_a_reader_that_was_off(start_mesh):
    mesh, texts = start_mesh(), ["two trapped", "one hurt", "one hurt"]
    mesh.apply_action("crash", ["cho"])
    mesh.apply_action("partition", ["ana"])
    for text in texts:
        mesh.write_cell("ana", EmergencyWrite(text))
        mesh.write_cell("ana", EmergencyWrite(None))
    mesh.apply_action("heal")
    mesh.wait_until(lambda: len(mesh.get_owner("ben", "ana").calls) == 3, 120)
    mesh.apply_action("crash", ["ana"])
    mesh.apply_action("start", ["cho"])
    mesh.wait_until(lambda: len(mesh.get_owner("cho", "ana").calls) == 3, 120)
    assert [call[2:] for call in mesh.get_owner("cho", "ana").calls] == [(x, False) for x in texts]
    assert mesh.finish().violations == []


def test_lost_disk_does_not_clear_an_emergency(start_mesh):
    mesh = start_mesh()
    mesh.write_cell("ana", EmergencyWrite(""))
    mesh.wait_until(lambda: read_emergency(mesh, "ben", "ana") == "", 60)
    restart_node(mesh, "ana", "wipe")
    mesh.write_cell("ana", StatusWrite("resting"))
    mesh.wait_until(lambda: read_emergency(mesh, "ana", "ana", "last_known") == "", 120)
    assert read_emergency(mesh, "ben", "ana") == ""
    mesh.write_cell("ana", EmergencyWrite(None))
    mesh.wait_until(lambda: read_emergency(mesh, "ben", "ana") is None, 60)
    assert mesh.finish().violations == []


def test_order_waits_silently_for_a_reader_that_is_off_for_an_hour(start_mesh):
    mesh, sizes_bytes = start_mesh(duration_s=4500), []

    def record_effects(_, effects):
        if effects.transmission:
            sizes_bytes.append(effects.transmission.purpose_sizes_bytes.get(Purpose.MESSAGES, 0))

    mesh.apply_action("crash", ["cho"])
    order = mesh.send_message("ana", "#all", "evacuate", confirm=True)
    mesh.wait_until(lambda: list_missing(mesh, order) == ["cho"], 60)
    restart_node(mesh, "ana")
    assert list_missing(mesh, order) == ["cho"]
    mesh.advance(1800)
    for name in ("ridge", "ana", "ben"):
        mesh.get_host(name).effects_observer = record_effects
    mesh.advance(1800)
    assert set(sizes_bytes) == {0}
    assert mesh.get_message_state(order) is WriteState.ACKNOWLEDGED
    mesh.apply_action("start", ["cho"])
    mesh.wait_until(lambda: mesh.get_message_state(order) is WriteState.DELIVERED, 120)
    assert mesh.finish().violations == []


@pytest.mark.parametrize("fault", ["reader_dies", "relay_loses_disk"])
def test_sender_that_was_off_learns_every_confirmation(start_mesh, fault):
    mesh = start_mesh(duration_s=2000)
    order = send_unconfirmed_order(mesh, "ana")
    mesh.apply_action("crash", ["ana"])
    mesh.advance(120)
    if fault == "reader_dies":
        mesh.apply_action("crash", ["cho"])
    else:
        restart_node(mesh, "ridge", "wipe")
    mesh.advance(1000)
    mesh.apply_action("start", ["ana"])
    assert list_missing(mesh, order)
    mesh.wait_until(lambda: not list_missing(mesh, order), 300)
    assert mesh.finish().violations == []


def test_reused_number_gets_no_confirmation_of_the_lost_order(start_mesh):
    mesh = start_mesh()
    mesh.apply_action("snapshot", ["ana"])
    lost = mesh.send_message("ana", "#all", "go east", confirm=True)
    mesh.wait_until(lambda: not list_missing(mesh, lost), 60)
    mesh.apply_action("crash", ["cho"])
    restart_node(mesh, "ana", "restore")
    order = mesh.send_message("ana", "#all", "go west", confirm=True)
    assert order.number == lost.number
    mesh.advance(400)
    assert list_missing(mesh, order) == ["cho"]
    assert mesh.finish().violations == []


def test_order_that_leaves_the_ring_unconfirmed_expires(start_mesh):
    mesh, events = start_mesh(duration_s=1500), []
    mesh.apply_action("crash", ["cho"])
    mesh.get_host("ana").effects_observer = lambda _, effects: events.extend(effects.events)
    order = mesh.send_message("ana", "#all", "evacuate", confirm=True)
    for _ in range(RING_SIZE):
        mesh.advance(2)
        mesh.send_message("ana", "#all", "ok")
    assert [each for each in events if isinstance(each, MessageExpired)] == [MessageExpired(order)]
    assert mesh.get_node("ana").get_confirmation(order) is None


@pytest.mark.parametrize("shape", [Shape.NO_REPEATERS, Shape.CANYON])
def test_order_is_confirmed_across_a_partition(shape, tmp_path):
    settings = GeneratorSettings(12, shape, messages_per_hour=0, warmup_s=480, duration_s=1500)
    mesh = start_valley(generate_scenario(settings), tmp_path)
    nodes = mesh.setup.scenario.nodes
    sender = next(index for index, node in enumerate(nodes) if "#all" in node.channels)
    order = send_unconfirmed_order(mesh, sender)
    mesh.apply_action("partition", [sender])
    with ignore_confirmations(mesh, sender):  # A turn that is in the air still arrives.
        mesh.advance(2)
    mesh.advance(598)
    assert len(list_missing(mesh, order)) > 5
    mesh.apply_action("heal")
    mesh.wait_until(lambda: mesh.get_message_state(order) is WriteState.DELIVERED, 300)
    assert mesh.finish().violations == []

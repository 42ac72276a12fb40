"""Receipts, requests and shutdown notices on their way to a relay."""

import pytest

from cellmesh.node.writes import StatusWrite, TelemetryWrite
from cellmesh.protocol.access.slots import SlotKind, get_slot_grid
from cellmesh.protocol.context import SECOND_US
from cellmesh.protocol.core.records import END
from cellmesh.protocol.interface import OwnerState, WriteState
from cellmesh.protocol.sync.repair import Repair
from cellmesh.protocol.sync.uplink import Uplink
from cellmesh.protocol.wire.frame_codec import FrameBody
from cellmesh.protocol.wire.frames import Reservation, Update
from tests.support.detached_node import DetachedNode
from tests.support.frame_loss import drop_frames, list_cell_kinds
from tests.support.inbox import read_texts
from tests.support.protocol_stack import ProtocolStack
from tests.support.raw_text import create_raw_text
from tests.support.small_mesh import wait_for_non_relay


def are_delivered(mesh, message_ids):
    return set(map(mesh.get_message_state, message_ids)) == {WriteState.DELIVERED}


def test_radio_that_leaves_the_range_keeps_its_receipts(start_mesh):
    mesh = start_mesh(duration_s=2000)
    for receiver in ("ridge", "ana", "cho"):
        mesh.set_link_blocked("ben", receiver, True)
    message_ids = [mesh.send_message("ana", "ben", f"order {index}") for index in range(20)]
    mesh.wait_until(lambda: len(read_texts(mesh, "ben")) == len(message_ids), 300)
    mesh.apply_action("partition", ["ben"])
    for receiver in ("ridge", "ana", "cho"):
        mesh.set_link_blocked("ben", receiver, False)
    mesh.advance(600)
    mesh.apply_action("heal")
    mesh.wait_until(lambda: are_delivered(mesh, message_ids), 120)


def test_radios_that_stop_together_are_all_reported_gone(start_mesh):
    crew = [f"crew-{index}" for index in range(10)]
    mesh = start_mesh(["coordinator", *crew])
    mesh.apply_action("shutdown", crew)
    mesh.advance(120)
    assert {mesh.get_owner("coordinator", each).state for each in crew} == {OwnerState.GONE}


def test_shutdown_whose_frames_are_all_lost_is_reported_as_a_silence(start_mesh):
    """It equals a crash."""
    mesh = start_mesh(duration_s=1000)
    mesh.apply_action("partition", ["ana"])
    mesh.apply_action("shutdown", ["ana"])
    mesh.advance(30)
    mesh.apply_action("heal")
    mesh.advance(120)
    assert mesh.get_owner("ben", "ana").state is OwnerState.ALIVE
    mesh.advance(750)
    view = mesh.get_owner("ben", "ana")
    assert (view.state, view.has_shut_down) == (OwnerState.GONE, False)


def test_receipt_uses_a_window_if_its_reports_are_lost(start_mesh, monkeypatch):
    mesh = start_mesh([f"radio-{index}" for index in range(6)])
    sender, recipient = [each for each in range(1, 7) if not mesh.get_node(each)._gossip.relay][:2]
    drop_frames(
        monkeypatch,
        lambda frame, grid: (
            frame.origin.sender == recipient and grid.get_kind(frame.slot) is SlotKind.REPORT
        ),
    )
    message_id = mesh.send_message(sender, mesh.provisionings[recipient].member.name, "call in")
    mesh.wait_until(lambda: are_delivered(mesh, [message_id]), 60)


def test_wiped_reader_requests_its_mail_without_extra_frames(start_mesh, monkeypatch):
    mesh = start_mesh([f"radio-{index}" for index in range(6)])
    sender, reader = [each for each in range(1, 7) if not mesh.get_node(each)._gossip.relay][:2]
    mesh.send_message(sender, "#all", "history")
    mesh.advance(150)
    monkeypatch.setattr(Uplink, "_has_room", lambda *_: False)
    for action in ("crash", "wipe", "start"):
        mesh.apply_action(action, [reader])
    for battery_percent in range(30):  # A full row leaves a report no room for a request.
        mesh.write_cell(reader, TelemetryWrite(battery_percent, 20))
        mesh.advance(4)
    assert read_texts(mesh, reader) == ["history"]


def test_radio_passes_on_a_shutdown_notice_that_only_it_heard_once(start_mesh):
    mesh = start_mesh([f"radio-{index}" for index in range(6)])
    owner, holder = [each for each in range(1, 7) if not mesh.get_node(each)._gossip.relay][:2]
    for receiver in set(range(7)) - {owner, holder}:
        mesh.set_link_blocked(owner, receiver, True)
    mesh.apply_action("shutdown", [owner])
    mesh.wait_until(lambda: mesh.get_owner(holder, owner).state is OwnerState.GONE, 30, 0.1)
    mesh.set_link_blocked(owner, holder, True)
    mesh.wait_until(lambda: mesh.get_owner("ridge", owner).state is OwnerState.GONE, 90)


def test_node_sends_soon_after_the_frame_that_sets_its_clock(start_mesh):
    mesh = start_mesh()
    ana, ridge = DetachedNode(mesh, "ana"), ProtocolStack(mesh.get_host("ridge").provisioning)
    ana.reboot()
    assert not ana.receive_frame(ridge.seal_items(ridge.grid.find_next_slot(ridge.mesh_us), []))
    ana.advance(10)
    assert ana.transmissions


def test_pending_messages_leave_windows_for_a_notice_that_exceeds_a_report(start_mesh, monkeypatch):
    names = [f"radio-{index}" for index in range(4)]
    mesh = start_mesh(names)
    radio = wait_for_non_relay(mesh, names)
    add_item, grid = FrameBody.add_item, get_slot_grid(mesh.provisionings[0].network)

    def is_notice_in_report(body, item):
        kind = grid.get_kind(grid.find_next_slot(body.origin.time_us) - 1)
        return kind is SlotKind.REPORT and isinstance(item, Update)

    monkeypatch.setattr(  # As if the row's cells were old, which makes it longer.
        FrameBody,
        "add_item",
        lambda body, item, *rest: (
            not is_notice_in_report(body, item) and add_item(body, item, *rest)
        ),
    )
    for index in range(4):
        mesh.send_message(radio, "#all", create_raw_text(190, index))
    mesh.apply_action("shutdown", [radio])
    mesh.wait_until(lambda: mesh.get_owner("ridge", radio).state is OwnerState.GONE, 120)


@pytest.mark.parametrize("has_last_status", [True, False])
def test_notice_reserves_a_window_for_the_last_status(start_mesh, has_last_status):
    mesh = start_mesh(names := [f"radio-{index}" for index in range(4)])
    radio = DetachedNode(mesh, wait_for_non_relay(mesh, names))
    slot = radio.wait_for_slot(kind=SlotKind.REPORT)
    if has_last_status:
        radio.node.write_status(radio.now_us, "need help")
    radio.node.begin_shutdown(radio.now_us)
    uplink = radio.node._gossip.uplink
    bodies = [uplink.build_report(slot, is_extra, radio.now_us).body for is_extra in (False, True)]
    # An end with a text hash may fill a report, and the reservation then has one of its own.
    assert (Reservation in map(type, bodies[0].items)) == has_last_status
    assert list_cell_kinds(bodies[1]) == [END]
    has_room = bodies[0].count_bits(bodies[1].items[0]) <= bodies[0].free_bits
    assert list_cell_kinds(bodies[0]) == [END] or (has_last_status and not has_room)


def test_windows_of_a_radio_that_hears_no_node_show_its_clock(start_mesh):
    """A neighbour on a later clock can open no other header, and so does not answer."""
    ana = DetachedNode(start_mesh(), "ana")
    ana.reboot()
    ana.node.send_message(0, "ben", "help")
    ana.advance(180)
    grid = ana.node._gossip.grid
    clock_flags = {
        transmission.payload[0] >> 7
        for mesh_us, transmission in ana.transmissions
        if grid.get_kind(grid.find_next_slot(mesh_us)) is SlotKind.WINDOW
    }
    assert 1 in clock_flags


def test_notice_is_repeated_without_repair(start_mesh, monkeypatch):
    mesh = start_mesh()
    reader = wait_for_non_relay(mesh, ("ben", "cho"))
    monkeypatch.setattr(Repair, "receive_summary", lambda *_: None)
    loss_end_us = mesh.now_us + 70 * SECOND_US
    drop_frames(
        monkeypatch,
        lambda frame, _: mesh.now_us < loss_end_us and END in list_cell_kinds(frame),
        mesh.get_index(reader),
    )
    mesh.apply_action("loss", value=0)
    mesh.apply_action("shutdown", ["ana"])
    mesh.advance(120)
    assert mesh.get_owner(reader, "ana").state is OwnerState.GONE


def test_gone_report_follows_the_last_status_or_says_that_it_is_missing(start_mesh, monkeypatch):
    """All the owner's windows are lost."""
    mesh, copies = start_mesh(names := [f"radio-{index}" for index in range(4)]), []
    radio = wait_for_non_relay(mesh, names)
    mesh.get_host("ridge").effects_observer = lambda _, effects: copies.extend(effects.shown_copies)
    monkeypatch.setattr(mesh.get_node(radio)._gossip.uplink, "build_window", lambda *_: None)
    expected = mesh.write_cell(radio, StatusWrite("need help"))
    mesh.apply_action("shutdown", [radio])
    mesh.advance(120)
    view = mesh.get_owner("ridge", radio)
    assert (view.state, view.is_last_write_missing) == (OwnerState.GONE, expected not in copies)

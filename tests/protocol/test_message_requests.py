"""A blocked reader asks every holder for the missing messages before it reports a gap."""

import pytest

from cellmesh.protocol.access.slots import SlotKind
from cellmesh.protocol.context import DISTANT_PAST_US
from cellmesh.protocol.interface import WriteState
from cellmesh.protocol.wire.frames import Filter
from cellmesh.scenario.model import Node, NodeKind, Scenario, Settings
from cellmesh.simulation.setup import RunSetup
from cellmesh.simulation.stepping import Simulation
from tests.support.frame_loss import drop_frames
from tests.support.inbox import read_texts
from tests.support.inbox_events import describe_events


def test_wiped_reader_gets_a_confirmed_message_that_its_relay_never_held():
    nodes = [Node(name, NodeKind.REPEATER, 45.01, -120, 15, 27, ()) for name in ("hall", "ridge")]
    nodes += [
        Node(name, NodeKind.HANDHELD, 45, -120, 1.5, 22, ("#all",)) for name in ("ana", "ben")
    ]
    mesh = Simulation(RunSetup(Scenario("square", Settings(duration_s=2400), tuple(nodes))))
    for link in (("hall", "ben"), ("ben", "hall"), ("ridge", "ana"), ("ana", "ridge")):
        mesh.set_link_blocked(*link, True)
    mesh.advance(300)
    mesh.apply_action("crash", ["ridge"])
    mesh.advance(150)
    mesh.send_message("ana", "ben", "direct")
    mesh.send_message("ana", "#all", "old")
    mesh.advance(200)
    mesh.apply_action("crash", ["ben"])
    mesh.apply_action("wipe", ["ben"])
    for name in ("ridge", "ben"):
        mesh.apply_action("start", [name])
        mesh.advance(300)
    mesh.send_message("ana", "#all", "new")
    mesh.advance(120)
    assert describe_events(each.event for each in mesh.read_inbox("ben")) == [
        "direct",
        "old",
        "new",
    ]


def is_request_in_report_slot(frame, grid):
    return grid.get_kind(frame.slot) is SlotKind.REPORT and Filter in map(type, frame.items)


@pytest.mark.parametrize("are_requests_lost", [False, True])
def test_message_that_only_its_sender_holds_is_delivered_after_a_relay_wipe(
    start_mesh, monkeypatch, are_requests_lost
):
    if are_requests_lost:
        drop_frames(monkeypatch, is_request_in_report_slot)
    mesh = start_mesh(duration_s=1800)
    mesh.apply_action("crash", ["ben"])
    message_id = mesh.send_message("ana", "ben", "return to base")
    mesh.wait_until(lambda: mesh.get_message_state(message_id) is WriteState.ACKNOWLEDGED, 60)
    mesh.apply_action("crash", ["ana"])  # Otherwise it relays, and advertises the message in turns.
    for action in ("crash", "wipe", "start"):
        mesh.apply_action(action, ["ridge"])
    mesh.advance(300)
    mesh.apply_action("start", ["ben"])
    mesh.advance(120)
    mesh.apply_action("start", ["ana"])
    mesh.advance(900)
    assert read_texts(mesh, "ben") == ["return to base"]
    assert mesh.get_message_state(message_id) is WriteState.DELIVERED


@pytest.mark.parametrize("recipient", ["ben", "#all"])
def test_holder_that_compares_no_summary_supplies_the_message(start_mesh, monkeypatch, recipient):
    mesh = start_mesh(duration_s=1800)
    mesh.apply_action("partition", ["ana", "cho"])
    first_id = mesh.send_message("ana", recipient, "first")
    mesh.wait_until(lambda: mesh.get_message_state(first_id) is not WriteState.PENDING, 180)
    mesh.apply_action("crash", ["cho"])
    second_id = mesh.send_message("ana", recipient, "second")
    second = mesh.get_node("ana")._state.store.get_record(second_id)
    mesh.apply_action("crash", ["ana"])
    mesh.get_node("ridge")._state.merge_record(
        second, DISTANT_PAST_US, mesh.get_node("ridge")._now_us
    )
    mesh.apply_action("heal")
    mesh.apply_action("start", ["cho"])
    for name in ("receive_summary", "receive_filter", "add_requests", "add_sweep"):
        monkeypatch.setattr(mesh.get_node("cho")._gossip._repair, name, lambda *_: None)
    mesh.wait_until(lambda: len(mesh.read_inbox("ben")) >= 2, 600)
    assert describe_events(each.event for each in mesh.read_inbox("ben")) == ["first", "second"]


def test_one_request_names_every_hole_of_a_chain(ana, ben):
    others = [ana.send_message("cho", "ok") for _ in range(9)]
    ben.merge_records(*others[::2], ana.restart().send_message("#all", "blocked"))
    (request,) = ben.state.list_missing_messages(ana.address, False)
    assert request.numbers == (2, 4, 6, 8)

"""A sender with many pending messages gets turns and windows, and wastes no airtime."""

import pytest

from cellmesh.protocol.access.backbone import LEASE_LAPS, Backbone
from cellmesh.protocol.access.slots import SlotKind
from cellmesh.protocol.access.turns import MAX_SPARSE_COUNT, TurnScheduler
from cellmesh.protocol.core.rows import TICK_US
from cellmesh.protocol.interface import WriteState
from cellmesh.protocol.wire.frames import Route, TurnUsage
from cellmesh.scenario.model import Node, NodeKind, Scenario, Settings
from cellmesh.simulation.setup import RunSetup
from cellmesh.simulation.stepping import Simulation
from tests.support.detached_node import DetachedNode
from tests.support.frame_loss import drop_frames
from tests.support.raw_text import create_raw_text

TRIAL_COUNT = 200


@pytest.mark.parametrize(
    ("repeater_count", "message_count", "expected_count"),
    [
        (MAX_SPARSE_COUNT - 1, 100, TRIAL_COUNT),
        (MAX_SPARSE_COUNT - 1, 7, 0),
        (MAX_SPARSE_COUNT, 100, 0),
    ],
)
def test_relaying_radio_does_not_deny_a_sender_its_lease(
    start_mesh, monkeypatch, repeater_count, message_count, expected_count
):
    ana = DetachedNode(start_mesh(), "ana")
    gossip, relays = ana.node._gossip, dict.fromkeys(range(repeater_count + 1))
    monkeypatch.setattr(gossip.grid, "repeaters", list(range(repeater_count)))
    monkeypatch.setattr(gossip._neighbours, "list_relays", lambda _: relays)
    monkeypatch.setattr(gossip._turns, "list_free_colours", lambda _: [0])
    for number in range(message_count):
        ana.node.send_message(ana.now_us, "#all", str(number))
    assert sum(gossip._draw_lease(ana.now_us) for _ in range(TRIAL_COUNT)) == expected_count


@pytest.mark.parametrize("item_type", [TurnUsage, Route])
def test_claims_and_routes_leave_every_other_window_to_a_message(
    start_mesh, monkeypatch, item_type
):
    ana = DetachedNode(start_mesh(), "ana")
    first_slot = ana.wait_for_slot()
    gossip, now_us = ana.node._gossip, ana.now_us
    uplink, slot = gossip.uplink, gossip.grid.find_slot(SlotKind.WINDOW, first_slot)
    ana.node.send_message(now_us, "#all", create_raw_text(190))
    monkeypatch.setattr(Backbone, "needs_advertisement", lambda *_: item_type is Route)
    route = Route(0, gossip.grid.get_start_us(slot) // TICK_US, 900, 0, 22)
    monkeypatch.setattr(Backbone, "get_advertisement", lambda *_: route)
    uplink.window.backoff.note_attempt(1, slot)
    contents = []
    for _ in range(6):
        if item_type is TurnUsage:
            uplink.add_token()
            uplink.announce_usage(gossip._turns.build_usage(slot, False, now_us), now_us)
        items = uplink.build_window(slot, now_us)[1].items
        has_message = bool(gossip._fragmenter.list_message_ids(items))
        contents.append((item_type in map(type, items), has_message))
    has_items, has_messages = zip(*contents, strict=True)
    assert all(has_items[::2]) and all(has_messages[1::2])


def test_relaying_radio_among_many_repeaters_sends_its_messages_in_windows(monkeypatch):
    """Its turns collide, which its parent's rare turn usages have not shown yet."""
    repeaters = [
        Node(f"ridge-{index}", NodeKind.REPEATER, 45.01, -120 + index * 0.002, 15, 27, ())
        for index in range(MAX_SPARSE_COUNT + 1)
    ]
    nodes = (*repeaters, Node("ana", NodeKind.HANDHELD, 45, -120, 1.5, 22, ("#all",)))
    mesh, ana = Simulation(RunSetup(Scenario("dense", Settings(), nodes))), len(repeaters)
    mesh.advance(400)
    drop_frames(monkeypatch, lambda frame, _: frame.origin.is_turn and frame.origin.sender == ana)
    monkeypatch.setattr(TurnScheduler, "are_turns_lost", lambda _: False)
    gossip = mesh.get_node(ana)._gossip
    gossip._backbone._recruited_us = 10**10  # As if a child kept naming it as its parent.
    mesh.wait_until(lambda: gossip.relay, 60)
    message_ids = [mesh.send_message(ana, "#all", create_raw_text(20, n)) for n in range(10)]
    mesh.wait_until(lambda: WriteState.PENDING not in map(mesh.get_message_state, message_ids), 120)


@pytest.fixture
def radio(start_mesh):
    mesh = start_mesh()
    mesh.advance(300)
    names = (name for name in ("ana", "ben", "cho") if mesh.get_node(name)._gossip.relay is None)
    return DetachedNode(mesh, next(names))


def test_radio_without_spare_airtime_reports_at_most_once_in_a_lap(radio, monkeypatch):
    gossip, slots = radio.node._gossip, []
    monkeypatch.setattr(gossip.uplink, "start_report", lambda slot, _: slots.append(slot))
    gossip._budget.spend_airtime(radio.now_us, 0.8 * gossip._budget.get_balance_us(radio.now_us))
    radio.advance(4 * gossip.grid.lap_us / 1e6)
    assert 3 <= len(slots) <= 4


def test_radio_resigns_soon_after_its_backlog_ends(radio):
    gossip = radio.node._gossip
    gossip._backbone.renew_lease(radio.now_us)
    assert not gossip._backbone.is_resigning(radio.now_us + gossip.grid.lap_us)
    assert gossip._backbone.is_resigning(radio.now_us + LEASE_LAPS // 2 * gossip.grid.lap_us)

"""A sender with many pending messages gets turns, and relays spend their turns on those."""

import pytest

from cellmesh.node.writes import StatusWrite
from cellmesh.protocol.access.backbone import Backbone
from cellmesh.protocol.access.slots import SlotKind
from cellmesh.protocol.access.turns import MAX_SPARSE_COUNT, TurnScheduler
from cellmesh.protocol.cells.rows import STATUS, Form
from cellmesh.protocol.context import DISTANT_PAST_US
from cellmesh.protocol.gossip.queue import URGENT_ROUNDS
from cellmesh.protocol.interface import WriteState
from cellmesh.protocol.provisioning import ADDRESS_BITS
from cellmesh.protocol.store import Scope
from cellmesh.protocol.wire.envelope import HeaderForm
from cellmesh.protocol.wire.frames import Route, Rows, TurnUsage, Update
from cellmesh.scenario.model import Node, NodeKind, Scenario, Settings
from cellmesh.simulation.setup import RunSetup
from cellmesh.simulation.stepping import Simulation
from tests.support.detached_node import DetachedNode
from tests.support.frame_loss import drop_frames
from tests.support.protocol_stack import ProtocolStack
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


def test_replies_seldom_displace_a_long_backlog(start_mesh):
    mesh = start_mesh()
    ridge = DetachedNode(mesh, "ridge")
    sender, gossip = ProtocolStack(mesh.get_host("ana").provisioning), ridge.node._gossip
    messages = [sender.send_message("#all", create_raw_text(20)) for _ in range(60)]
    for message in messages:
        ridge.state.store.add_entry(message, DISTANT_PAST_US, ridge.now_us)
    scopes = [Scope(messages[0].recipient, ADDRESS_BITS, address) for address in range(30)]
    slot, displaced_count = gossip.grid.find_slot(SlotKind.TURN, 1000), 0
    for _ in range(TRIAL_COUNT):
        for message in messages:
            gossip.relay.offer_entry(ridge.state.store.entries[message.key], 1, ridge.now_us)
        gossip._repair._replies = dict.fromkeys(scopes, 1)
        body = gossip._envelope.create_body(HeaderForm.SHORT, slot)
        gossip.relay.fill_turn(body, slot, True, ridge.now_us)
        displaced_count += not gossip._fragmenter.list_message_ids(body.items)
    assert displaced_count < 0.12 * TRIAL_COUNT


@pytest.mark.parametrize(("recent_count", "is_overheard"), [(0, False), (4, False), (0, True)])
def test_messages_that_no_relay_has_sent_precede_repeats(start_mesh, recent_count, is_overheard):
    """The first four of eight messages have been sent, by this relay or by another."""
    mesh = start_mesh()
    ridge = DetachedNode(mesh, "ridge")
    sender, gossip = ProtocolStack(mesh.get_host("ana").provisioning), ridge.node._gossip
    relay, now_us = gossip.relay, ridge.now_us
    relay.set_peers(set(), 10, now_us)
    relay._session_density = 0
    messages = [sender.send_message("ben", create_raw_text(20)) for _ in range(8)]
    for index, message in enumerate(messages):
        age_us = 0 if index < recent_count else URGENT_ROUNDS * gossip.grid.round_us
        ridge.state.store.add_entry(message, now_us - age_us, now_us)
        relay.spread_entry(ridge.state.store.entries[message.key], now_us)
    for message in messages[:4]:
        relay.queue.add_exposure(message.key, 1, 3 if is_overheard else None)
    slot, sent_ids = gossip.grid.find_slot(SlotKind.TURN, 1000), []
    for _ in range(TRIAL_COUNT):
        body = gossip._envelope.create_body(HeaderForm.SHORT, slot)
        relay.fill_turn(body, slot, True, now_us)
        sent_ids += gossip._fragmenter.list_message_ids(body.items)
    assert sent_ids[:4] == [message.id for message in messages[4:]]


@pytest.mark.parametrize("item_type", [TurnUsage, Route])
def test_claims_and_routes_leave_every_other_window_to_a_message(
    start_mesh, monkeypatch, item_type
):
    ana = DetachedNode(start_mesh(), "ana")
    gossip, now_us = ana.node._gossip, ana.now_us
    uplink, slot = gossip.uplink, gossip.grid.find_slot(SlotKind.WINDOW, 1000)
    ana.node.send_message(now_us, "#all", create_raw_text(190))
    monkeypatch.setattr(Backbone, "needs_advertisement", lambda *_: item_type is Route)
    route = Route(0, 0, 900, 0, 22)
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
    assert contents == 3 * [(True, False), (False, True)]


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


def list_turns_without_spare_airtime(start_mesh, has_due_write):
    """Return the items of the turns of a radio on a single path, beside a backlog of messages.

    The messages of a turn leave room for a row or a digest, but neither for both nor for a status.
    """
    mesh = start_mesh()
    mesh.write_cell("cho", StatusWrite("on the line"))
    mesh.advance(120)
    radio = DetachedNode(mesh, mesh.get_node("ridge")._gossip._backbone.route.parent)
    gossip, now_us = radio.node._gossip, radio.now_us
    write = radio.state.store.entries["cell", mesh.get_index("cho"), STATUS]
    sender = ProtocolStack(mesh.get_host("ana").provisioning)
    messages = [sender.send_message("#all", create_raw_text(22)) for _ in range(30)]
    slot, turns = gossip.grid.find_slot(SlotKind.TURN, 500), []
    for _ in range(TRIAL_COUNT):
        gossip.relay.rows._lags = [[0.5] * 1024 for _ in Form]
        gossip._repair._advertised_us.clear()
        for entry in messages + [write.entry] * has_due_write:
            gossip.relay.queue.request_item(entry, DISTANT_PAST_US, 1, now_us)
        body = gossip._envelope.create_body(HeaderForm.SHORT, slot)
        gossip.relay.fill_turn(body, slot, False, now_us)
        turns.append(body.items)
    return turns, write.entry


def test_radio_without_spare_airtime_sends_a_status_before_its_backlog(start_mesh):
    turns, write = list_turns_without_spare_airtime(start_mesh, True)
    contents = [item.content for items in turns for item in items if type(item) is Update]
    assert contents.count(write) > 0.5 * TRIAL_COUNT


def test_unsent_rows_get_the_bits_that_a_backlog_leaves(start_mesh):
    turns, _ = list_turns_without_spare_airtime(start_mesh, False)
    assert sum(Rows in map(type, items) for items in turns) > 0.9 * TRIAL_COUNT

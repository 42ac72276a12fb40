"""Relays whose turns collide at a peer."""

import math
from itertools import pairwise

from cellmesh.protocol.access.neighbours import Neighbours
from cellmesh.protocol.access.slots import SlotKind
from cellmesh.protocol.access.turns import TurnScheduler
from cellmesh.protocol.interface import WriteState
from cellmesh.scenario.model import Link, Node, NodeKind, Scenario, Settings
from cellmesh.simulation.setup import RunSetup
from cellmesh.simulation.stepping import Simulation
from tests.support.frame_loss import drop_frames
from tests.support.inbox import read_texts

CHAIN_LENGTH = 16


def create_scheduler(stack):
    return TurnScheduler(stack.context, stack.grid, Neighbours(1), stack.state.store)


def test_another_senders_turn_does_not_count_as_received(ana, ben, ridge):
    sender, peer, grid = create_scheduler(ana), create_scheduler(ridge), ana.grid
    lost_counts = {}
    for heard in (ana, ben):
        lost_counts[heard] = 0
        for lap in range(90):
            slot = grid.get_slot(SlotKind.TURN, (lap + 90 * (heard is ben)) * grid.colour_count)
            sender.note_sent_turn(slot)
            peer.note_heard_turn(slot, heard.context.address)
            usage = peer.build_usage(slot + 1, False, 0)
            lost_counts[heard] += sender.note_peer_usage(usage, ridge.context.address, slot + 1)[1]
    assert lost_counts[ana] == 0
    assert lost_counts[ben] > 45


def test_relay_whose_turns_are_lost_sends_its_backlog_in_windows(start_mesh, monkeypatch):
    mesh = start_mesh(["ana"], duration_s=1500)  # The only radio is the repeater's partner.
    ana = mesh.get_index("ana")
    drop_frames(monkeypatch, lambda frame, _: frame.origin.is_turn and frame.origin.sender == ana)
    assert mesh.get_node("ana")._gossip.relay is not None
    message_ids = [mesh.send_message("ana", "#all", f"number {index}") for index in range(20)]
    mesh.wait_until(lambda: WriteState.PENDING not in map(mesh.get_message_state, message_ids), 120)


def create_winding_chain():
    """Return a road with three switchbacks, on which each node hears only its two neighbours."""
    nodes = []
    for index in range(CHAIN_LENGTH):
        row, column = divmod(index, 4)
        east_km = 6 * (3 - column if row % 2 else column) + index / 10
        position = 39.37 + 5 * row / 111.2, -121.02 + east_km / 86
        nodes.append(Node(f"repeater-{index}", NodeKind.REPEATER, *position, 5, 27, ()))
    for name, repeater in (("first", nodes[0]), ("last", nodes[-1])):
        position = repeater.latitude, repeater.longitude
        nodes.append(Node(name, NodeKind.HANDHELD, *position, 1.5, 22, ("#all",)))
    pairs = set(map(frozenset, pairwise([CHAIN_LENGTH, *range(CHAIN_LENGTH), CHAIN_LENGTH + 1])))
    links = tuple(
        Link(first, second, 125 if {first, second} in pairs else math.inf)
        for second in range(len(nodes))
        for first in range(second)
    )
    return Scenario("road", Settings(warmup_s=300, duration_s=1500), tuple(nodes), links=links)


def test_messages_cross_a_winding_chain_of_repeaters():
    mesh = Simulation(RunSetup(create_winding_chain()))
    mesh.advance(1200)
    texts = [f"order {index}" for index in range(4)]
    for text in texts:
        mesh.send_message("first", "last", text)
    mesh.wait_until(lambda: read_texts(mesh, "last") == texts, 400, 5)

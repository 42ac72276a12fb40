"""Relays whose turns collide at a peer."""

import math
from itertools import pairwise

from cellmesh.scenario.model import Link, Node, NodeKind, Scenario, Settings
from cellmesh.simulation.setup import RunSetup
from cellmesh.simulation.stepping import Simulation
from tests.support.inbox import read_texts

CHAIN_LENGTH = 16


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

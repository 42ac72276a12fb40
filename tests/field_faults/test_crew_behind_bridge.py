"""A crew whose only neighbour is a radio at which repeaters fill every colour."""

import math
from itertools import combinations

import pytest

from cellmesh.scenario.model import Link, Node, NodeKind, Scenario, Settings
from cellmesh.simulation.setup import RunSetup
from cellmesh.simulation.stepping import Simulation
from tests.support.inbox import read_texts
from tests.support.raw_text import create_raw_text

BASE, BRIDGE, SENDER = 8, 9, 12
MESSAGE_COUNT = 20


def count_deliveries(seed):
    nodes = [
        Node(f"peak-{index}", NodeKind.REPEATER, 45 + index / 50, -120, 15, 27, ())
        for index in range(BASE)
    ] + [
        Node(f"radio-{index}", NodeKind.HANDHELD, 45, -120, 1.5, 22, ("#all",))
        for index in range(BASE, SENDER + 1)
    ]
    links = tuple(
        Link(first, second, 128.5 if second <= BRIDGE or first >= BRIDGE else math.inf)
        for first, second in combinations(range(len(nodes)), 2)
    )
    mesh = Simulation(RunSetup(Scenario("bridge", Settings(seed=seed), tuple(nodes), links=links)))
    mesh.advance(400)
    for index in range(MESSAGE_COUNT):
        mesh.send_message(SENDER, "#all", create_raw_text(40, index))
        mesh.advance(5)
    mesh.advance(600)
    return len(read_texts(mesh, BASE))


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bug-crew-messages-stop-at-bridge.md"
)
def test_messages_of_a_crew_pass_a_radio_among_many_repeaters_in_ten_minutes():
    assert all(count_deliveries(seed) == MESSAGE_COUNT for seed in range(1, 9))

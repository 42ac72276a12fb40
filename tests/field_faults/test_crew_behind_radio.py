"""A crew's only link is a radio at which eight repeaters use every colour."""

import itertools
import math

import pytest

from cellmesh.scenario.model import Link, Node, NodeKind, Scenario, Settings
from cellmesh.simulation.setup import RunSetup
from cellmesh.simulation.stepping import Simulation

REPEATER_COUNT = 8
MESSAGE_COUNT = 20
TEXT = (
    "Spot fire 200 m east of the ridge, need one engine and a hand crew at the lower gate, "
    "wind is turning to the west"
)


def count_delivered_messages(seed):
    """Return how many of the crew's messages `base` has, ten minutes after the last one."""
    nodes = [
        Node(f"r{index}", NodeKind.REPEATER, 45 + index * 1e-3, -120, 15, 27, ())
        for index in range(REPEATER_COUNT)
    ] + [
        Node(name, NodeKind.HANDHELD, 45 + index * 4e-4, -120.01, 1.5, 22, ("#all",))
        for index, name in enumerate(("base", "bridge", "c0", "c1", "c2"))
    ]
    bridge_index = REPEATER_COUNT + 1
    links = tuple(
        Link(first, second, math.inf if first < bridge_index < second else 128)
        for first, second in itertools.combinations(range(len(nodes)), 2)
    )
    mesh = Simulation(RunSetup(Scenario("bridge", Settings(seed=seed), tuple(nodes), links=links)))
    mesh.advance(400)
    for number in range(MESSAGE_COUNT):
        mesh.send_message("c2", "#all", f"{number} {TEXT}")
        mesh.advance(5)
    mesh.advance(600)
    return len(mesh.read_inbox("base"))


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bug-crew-messages-stop-at-bridge.md"
)
def test_backlog_crosses_a_radio_that_hears_eight_repeaters_in_ten_minutes():
    assert [count_delivered_messages(seed) for seed in (1, 2, 3)] == 3 * [MESSAGE_COUNT]

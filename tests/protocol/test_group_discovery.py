"""A crew with its own tree, whose only link to the mesh ends at a radio that does not relay."""

import math
from contextlib import suppress
from itertools import combinations

import pytest

from cellmesh.scenario.model import Link, Node, NodeKind, Scenario, Settings
from cellmesh.simulation.setup import RunSetup
from cellmesh.simulation.stepping import Simulation
from tests.support.inbox import read_texts

NEAR, CREW = 3, range(4, 8)


def is_delivered_after_heal(seed, partition_start_s, timeout_s):
    nodes = [
        Node(f"peak-{index}", NodeKind.REPEATER, 45 + index / 50, -120, 15, 27, ())
        for index in range(2)
    ] + [
        Node(name, NodeKind.HANDHELD, 45, -120, 1.5, 22, ("#all",))
        for name in ("base", "near", *(f"crew-{index}" for index in CREW))
    ]
    margins_db = dict.fromkeys([*combinations(range(NEAR + 1), 2), *combinations(CREW, 2)], 25)
    margins_db[NEAR, CREW[0]] = 10
    links = tuple(
        Link(*pair, 153.5 - margins_db.get(pair, -math.inf))
        for pair in combinations(range(len(nodes)), 2)
    )
    mesh = Simulation(RunSetup(Scenario("crew", Settings(seed=seed), tuple(nodes), links=links)))
    mesh.advance(partition_start_s)
    mesh.apply_action("partition", CREW)
    mesh.advance(400)
    mesh.apply_action("heal")
    mesh.send_message(CREW[-1], "base", "help")
    with suppress(TimeoutError):
        mesh.wait_until(lambda: read_texts(mesh, "base"), timeout_s, 5)
    return read_texts(mesh, "base") == ["help"]


@pytest.mark.parametrize("partition_start_s", [0, 300])
def test_crew_joins_the_mesh_through_a_radio_that_does_not_relay(partition_start_s):
    assert all(is_delivered_after_heal(seed, partition_start_s, 900) for seed in range(1, 5))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-crew-never-joins.md")
def test_crew_joins_within_two_minutes():
    assert all(is_delivered_after_heal(seed, 300, 120) for seed in range(1, 17))

"""A call for help along a line of four radios under a duty cycle limit of 1%."""

import math
from itertools import combinations

import pytest

from cellmesh.node.writes import EmergencyWrite
from cellmesh.scenario.model import Link, Node, NodeKind, RadioConfig, Scenario, Settings
from cellmesh.simulation.setup import RunSetup
from cellmesh.simulation.stepping import Simulation

RADIO_COUNT = 4


@pytest.mark.parametrize("seed", range(1, 6))
def test_emergency_crosses_three_limited_hops_within_two_minutes(seed):
    nodes = tuple(
        Node(f"radio-{index}", NodeKind.HANDHELD, 45, -120 + index / 100, 1.5, 22, ("#all",))
        for index in range(RADIO_COUNT)
    )
    links = tuple(
        Link(first, second, 125 if second == first + 1 else math.inf)
        for first, second in combinations(range(RADIO_COUNT), 2)
    )
    settings = Settings(seed=seed, duration_s=1500, radio=RadioConfig(max_duty_cycle=0.01))
    mesh = Simulation(RunSetup(Scenario("line", settings, nodes, links=links)))
    mesh.advance(1200)
    mesh.write_cell(RADIO_COUNT - 1, EmergencyWrite("trapped"))
    mesh.wait_until(lambda: mesh.get_owner(0, RADIO_COUNT - 1).calls, 120)

"""Evidence along a chain of repeaters whose turns a duty cycle limit spaces by two minutes."""

import math
from itertools import combinations

import pytest

from cellmesh.protocol.interface import OwnerState
from cellmesh.scenario.model import Link, Message, Node, NodeKind, RadioConfig, Scenario, Settings
from cellmesh.simulation.setup import RunSetup
from cellmesh.simulation.stepping import Simulation


def start_chain(repeater_count):
    nodes = tuple(
        Node(f"repeater-{index}", NodeKind.REPEATER, 45, -120 + index / 100, 15, 27, ())
        for index in range(repeater_count)
    )
    links = tuple(
        Link(first, second, 110 if second == first + 1 else math.inf)
        for first, second in combinations(range(repeater_count), 2)
    )
    settings = Settings(duration_s=6000, radio=RadioConfig(max_duty_cycle=0.01))
    return Simulation(RunSetup(Scenario("chain", settings, nodes, links=links)))


def test_no_repeater_of_a_limited_chain_is_reported_gone():
    mesh = start_chain(11)
    mesh.advance(1500)
    for _ in range(100):
        mesh.advance(30)
        for reader in (0, 10):
            assert OwnerState.GONE not in {view.state for view in mesh.list_owners(reader)}


@pytest.mark.slow
@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bug-limited-chain-gives-false-gone.md"
)
def test_long_messages_cross_eight_limited_repeaters(tmp_path):
    """Each repeater has four radios."""
    groups = [*range(8), *(index // 4 for index in range(32))]
    nodes = tuple(
        Node(f"repeater-{index}", NodeKind.REPEATER, 45 + index / 1000, -120, 15, 27, ())
        if index < 8
        else Node(f"radio-{index}", NodeKind.HANDHELD, 45 + index / 1000, -120, 1.5, 22, ("#all",))
        for index in range(len(groups))
    )
    links = tuple(
        Link(a, b, 128 if groups[a] == groups[b] or a + 1 == b < 8 else math.inf)
        for a, b in combinations(range(len(nodes)), 2)
    )
    text = (
        "Crew 7 at 39.3712N 121.0245W: 2 injured - need medevac + 400 gal water. "
        "Spot fire crossed Rd 14N22; win"
    )
    messages = tuple(Message(time_s, 8, "radio-39", text) for time_s in range(1500, 3300, 300))
    settings = Settings(warmup_s=1400, duration_s=4500, radio=RadioConfig(max_duty_cycle=0.01))
    scenario = Scenario("line", settings, nodes, links=links, messages=messages)
    summary = Simulation(RunSetup(scenario), tmp_path).finish().summary
    assert (summary["completed_delivery_count"], summary["false_gone_count"]) == (6, 0)

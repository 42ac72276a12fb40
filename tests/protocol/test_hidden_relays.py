"""Relays that are in range of each other, but do not receive each other's turns."""

import math
from itertools import combinations

import pytest

from cellmesh.scenario.model import Link, Node, NodeKind, Scenario, Settings
from cellmesh.simulation.setup import RunSetup
from cellmesh.simulation.stepping import Simulation
from tests.support.inbox import read_texts
from tests.support.raw_text import create_raw_text


def start_one_way_mesh(power_dbm=36, uplink_margin_db=-11, seed=None):
    """The repeaters send with 14 dB more, so "far" hears them at 3 dB, and they miss it by 11."""
    repeaters, near, far = range(3), 4, 5
    nodes = [
        Node(f"peak-{index}", NodeKind.REPEATER, 45 + index / 50, -120, 15, power_dbm, ())
        for index in repeaters
    ] + [
        Node(name, NodeKind.HANDHELD, 45, -120, 1.5, 22, ("#all",))
        for name in ("base", "near", "far")
    ]
    margins_db = {(near, far): 7} | {
        (repeater, other): uplink_margin_db if other == far else 25
        for repeater in repeaters
        for other in range(repeater + 1, len(nodes))
    }
    links = tuple(
        Link(*pair, 153.5 - margins_db.get(pair, -math.inf))
        for pair in combinations(range(len(nodes)), 2)
    )
    scenario = Scenario("peaks", Settings(), tuple(nodes), links=links)
    mesh = Simulation(RunSetup(scenario if seed is None else scenario.replace_seed(seed)))
    mesh.advance(400)
    return mesh


def test_radio_returns_from_an_outage_to_its_neighbour_and_not_to_one_way_repeaters():
    mesh = start_one_way_mesh()
    mesh.apply_action("partition", ["far"])
    mesh.advance(300)
    mesh.apply_action("heal")
    mesh.send_message("far", "base", "help")
    mesh.wait_until(lambda: read_texts(mesh, "base") == ["help"], 120)


@pytest.mark.xfail(
    strict=True, raises=TimeoutError, reason="journal/bug-radio-keeps-one-way-repeater.md"
)
def test_long_message_passes_one_way_repeaters_within_two_minutes_of_an_outage():
    for seed in range(1, 5):
        mesh = start_one_way_mesh(27, -5, seed)
        mesh.apply_action("partition", ["far"])
        mesh.advance(300)
        mesh.apply_action("heal")
        mesh.send_message("far", "base", create_raw_text(187))
        mesh.wait_until(lambda mesh=mesh: read_texts(mesh, "base"), 120)

"""Relays that are in range of each other, but do not receive each other's turns."""

import math
from itertools import combinations, pairwise

import pytest

from cellmesh.protocol.wire.frames import Route, Update
from cellmesh.scenario.model import Link, Node, NodeKind, Scenario, Settings
from cellmesh.simulation.setup import RunSetup
from cellmesh.simulation.stepping import Simulation
from tests.support.frame_loss import drop_frames
from tests.support.inbox import read_texts
from tests.support.open_bugs import (
    check_limit,
    expect_miss,
    finish_without_violation,
    measure_wait_s,
)
from tests.support.raw_text import create_raw_text


def start_line(names, seed=1, other_pairs=()):
    """Return a mesh with a repeater at either end, in which each node hears its neighbours."""
    nodes = tuple(
        Node(name, NodeKind.REPEATER, 45, -120 + index / 100, 5, 27, ())
        if name in (names[0], names[-1])
        else Node(name, NodeKind.HANDHELD, 45, -120 + index / 100, 1.5, 22, ("#all",))
        for index, name in enumerate(names)
    )
    pairs = {*pairwise(range(len(names))), *other_pairs}
    links = tuple(
        Link(first, second, 110 if (first, second) in pairs else math.inf)
        for second in range(len(names))
        for first in range(second)
    )
    settings = Settings(seed=seed, duration_s=1800)
    return Simulation(RunSetup(Scenario("line", settings, nodes, links=links)))


def test_radios_whose_turns_all_collide_learn_each_others_colours(monkeypatch):
    mesh = start_line(["west", "ana", "ben", "east"])
    mesh.advance(100)
    mesh.apply_action("partition", ["ben", "east"])
    mesh.advance(500)
    radios = mesh.get_index("ana"), mesh.get_index("ben")
    for radio, other in (radios, radios[::-1]):
        drop_frames(
            monkeypatch,
            lambda frame, _, sender=other: frame.origin.is_turn and frame.origin.sender == sender,
            receiver=radio,
        )
    mesh.apply_action("heal")
    mesh.advance(120)
    for radio, other in (radios, radios[::-1]):
        neighbour = mesh.get_node(radio)._gossip._neighbours.get(other)
        assert neighbour is not None and neighbour.usage_us > 500_000_000


def test_repeater_leaves_a_parent_that_receives_none_of_its_turns():
    mesh = start_line(["west", "ana", "east"], other_pairs=[(0, 2)])
    mesh.advance(600)
    mesh.set_link_blocked("east", "west", True)
    mesh.wait_until(lambda: mesh.get_node("east")._gossip._backbone.has_radio_parent(), 300)


def start_one_way_mesh(power_dbm=36, uplink_margin_db=-11, seed=None, output_directory=None):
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
    scenario = Scenario("peaks", Settings(duration_s=1800), tuple(nodes), links=links)
    scenario = scenario if seed is None else scenario.replace_seed(seed)
    mesh = Simulation(RunSetup(scenario), output_directory)
    mesh.advance(400)
    return mesh


def test_radio_returns_from_an_outage_to_its_neighbour_and_not_to_one_way_repeaters():
    mesh = start_one_way_mesh()
    mesh.apply_action("partition", ["far"])
    mesh.advance(300)
    mesh.apply_action("heal")
    mesh.send_message("far", "base", "help")
    mesh.wait_until(lambda: read_texts(mesh, "base") == ["help"], 120)


def test_retries_to_a_one_way_parent_carry_the_route(monkeypatch):
    """No other advertisement is due while a neighbour's vouching brings the radio its echoes."""
    mesh = start_one_way_mesh()
    mesh.set_link_blocked("near", "far", True)
    backbone = mesh.get_node("far")._gossip._backbone
    mesh.wait_until(lambda: backbone.route.parent in range(3), 300)
    monkeypatch.setattr(backbone, "choose_route", lambda _: None)
    monkeypatch.setattr(backbone, "needs_advertisement", lambda _: False)
    item_types, framer = [], mesh.get_node("far")._gossip._framer
    create_transmission = framer.create_transmission

    def record_frame(frame, *arguments):
        item_types.append(set(map(type, frame.body.items)))
        return create_transmission(frame, *arguments)

    monkeypatch.setattr(framer, "create_transmission", record_frame)
    mesh.apply_action("partition", ["far"])
    mesh.send_message("far", "base", "help")
    mesh.wait_until(lambda: any({Update, Route} <= each for each in item_types), 30)


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_chain_behind_a_weak_link_avoids_a_repeater_that_does_not_hear_it(seed):
    """The last two radios hear the repeater at 1 dB, and it misses them by 4."""
    names = ["base", *(f"crew-{index}" for index in range(5))]
    nodes = [Node("peak", NodeKind.REPEATER, 45, -120, 15, 27, ())] + [
        Node(name, NodeKind.HANDHELD, 45, -120, 1.5, 22, ("#all",)) for name in names
    ]
    margins_db = {(0, 1): 25, (0, 2): 1, (0, 5): -4, (0, 6): -4}
    margins_db |= dict.fromkeys(pairwise(range(2, 7)), 12)
    links = tuple(
        Link(*pair, 153.5 - margins_db.get(pair, -math.inf))
        for pair in combinations(range(len(nodes)), 2)
    )
    settings = Settings(seed=seed, duration_s=1800)
    mesh = Simulation(RunSetup(Scenario("chain", settings, tuple(nodes), links=links)))
    mesh.advance(600)
    backbones = [mesh.get_node(name)._gossip._backbone for name in names[-2:]]
    samples = []
    for _ in range(50):
        mesh.advance(20)
        samples += [backbone.has_radio_parent() for backbone in backbones]
    assert sum(samples) > 0.8 * len(samples)


@expect_miss("journal/bug-radio-keeps-one-way-repeater.md")
def test_long_message_passes_one_way_repeaters_within_two_minutes_of_an_outage(tmp_path):
    delays_s = []
    for seed in range(1, 5):
        mesh = start_one_way_mesh(27, -5, seed, tmp_path / str(seed))
        mesh.apply_action("partition", ["far"])
        mesh.advance(300)
        mesh.apply_action("heal")
        mesh.send_message("far", "base", create_raw_text(187))
        delays_s.append(measure_wait_s(mesh, lambda mesh=mesh: read_texts(mesh, "base"), 300))
        finish_without_violation(mesh)
    check_limit(delays_s, 120, 300)

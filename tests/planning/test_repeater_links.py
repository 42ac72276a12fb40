"""The link margins, the ranking over seeds and the map of `cellmesh coverage`."""

import json
import math
from dataclasses import replace

import numpy as np
import pytest
from click.testing import CliRunner

from cellmesh.analysis.coverage import compute_coverage
from cellmesh.channel.propagation import Propagation
from cellmesh.cli.main import main
from cellmesh.planning.repeater_links import list_repeater_links
from cellmesh.scenario.model import Link
from cellmesh.scenario.writing import write_scenario
from tests.support.channel import create_layout, create_node

NORTH_M = 1000  # A file cannot hold the position 0,0.
REPEATERS = [
    create_node(name, east_m, NORTH_M, height_m=15, kind="repeater", power_dbm=power_dbm)
    for name, east_m, power_dbm in (
        ("west", 0, 27),
        ("$mid_$ 🗼", 10_000, 22),
        ("east", 35_000, 27),
    )
]
WEST, MIDDLE, EAST = (node.name for node in REPEATERS)


def compute_egli_margin_db(distance_m):
    loss_db = 40 * math.log10(distance_m) - 20 * math.log10(15 * 15) + 20 * math.log10(915 / 40)
    return round(22 - loss_db + 131.5, 1)


def test_backbone_lists_the_weaker_direction_of_the_weakest_link_first():
    links = list_repeater_links(create_layout(REPEATERS), [1, 2])
    assert [(each.first, each.second, each.margin_db, each.linked_share) for each in links] == [
        (MIDDLE, EAST, compute_egli_margin_db(25_000), 0),
        (WEST, MIDDLE, compute_egli_margin_db(10_000), 1),
    ]


def test_known_links_change_the_backbone_and_have_no_shadowing():
    known_links = (Link(0, 1, math.inf), Link(0, 2, 140))
    scenario = replace(create_layout(REPEATERS, shadowing_db=6), links=known_links)
    modelled, measured, blocked = list_repeater_links(scenario, range(20))
    assert (modelled.source, modelled.is_backbone) == ("model", True)
    assert modelled.worst_margin_db < modelled.margin_db == compute_egli_margin_db(25_000)
    assert 0 < modelled.linked_share < 0.5
    assert (measured.source, measured.margin_db, measured.worst_margin_db) == (
        "measured",
        18.5,
        18.5,
    )
    assert (blocked.source, blocked.margin_db, blocked.is_backbone) == ("blocked", None, False)


def test_ranking_combines_the_seeds():
    radios = [create_node(f"radio-{index}", index * 1000) for index in range(11)]
    scenario = create_layout([*REPEATERS[:2], *radios], shadowing_db=6)
    combined = compute_coverage(scenario, range(8)).repeaters[0]
    by_seed = [
        next(each for each in coverage.repeaters if each.name == combined.name)
        for coverage in (compute_coverage(scenario.replace_seed(seed)) for seed in range(8))
    ]
    assert combined.ranks == tuple(each.ranks[0] for each in by_seed)
    assert set(combined.ranks) == {1, 2}
    assert combined.mean_cut_off_count == sum(each.mean_cut_off_count for each in by_seed) / 8


@pytest.mark.parametrize("height_m", [15, 900])
def test_range_is_the_distance_at_which_a_link_ends(height_m):
    site = create_node("site", 0, height_m=height_m, power_dbm=-9)
    distances_m = np.geomspace(100, 100_000, 5000)
    margins_db = Propagation(create_layout([site])).compute_probe_margins_db(
        0, create_node("probe", 0, height_m=100), np.stack([distances_m, 0 * distances_m])
    )
    range_m = distances_m[margins_db >= 3].max()
    radios = [create_node(str(share), share * range_m, height_m=100) for share in (0.99, 1.01)]
    links = Propagation(create_layout([site, *radios])).compute_links(0)
    assert links[0].tolist() == [False, True, False]


def run_coverage(directory, nodes, *options):
    write_scenario(create_layout(nodes), directory / "valley")
    return CliRunner().invoke(main, ["coverage", str(directory / "valley"), *map(str, options)])


def test_map_labels_repeaters_margins_and_uncovered_radios(tmp_path):
    nodes = [*REPEATERS, create_node("lost-crew", 0, 30_000), create_node("near-crew", 5000)]
    result = run_coverage(tmp_path, nodes, "--map", tmp_path / "map.svg", "--json")
    assert json.loads(result.output)["repeater_links"][0]["margin_db"] == -2.6
    svg = (tmp_path / "map.svg").read_text(encoding="utf-8")
    for label in (WEST, MIDDLE, "lost-crew", "-3", "+13", "Link under 3 dB"):
        assert f"<!-- {label} -->" in svg
    assert "near-crew" not in svg


@pytest.mark.parametrize("node", [REPEATERS[0], create_node("radio", 5)])
def test_map_of_one_node_is_drawn(node, tmp_path):
    assert run_coverage(tmp_path, [node], "--map", tmp_path / "map.png").exit_code == 0
    assert (tmp_path / "map.png").read_bytes().startswith(b"\x89PNG")


@pytest.mark.parametrize(
    ("name", "expected"), [("map.csv", "the suffix must be"), ("absent/map.png", "No such file")]
)
def test_invalid_map_path_is_refused(name, expected, tmp_path):
    result = run_coverage(tmp_path, REPEATERS, "--map", tmp_path / name)
    assert result.exit_code == 2
    assert expected in result.output


def test_backbone_starts_with_a_blocked_link_if_no_other_joins_the_repeaters():
    blocked_links = (Link(0, 2, math.inf), Link(1, 2, math.inf))
    links = list_repeater_links(replace(create_layout(REPEATERS), links=blocked_links), [1])
    assert [(each.second, each.source) for each in links if each.is_backbone] == [
        (EAST, "blocked"),
        (MIDDLE, "model"),
    ]

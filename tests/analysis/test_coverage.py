import json
import random
from dataclasses import replace

import numpy as np
import pytest
from click.testing import CliRunner

from cellmesh.analysis.coverage import compute_coverage
from cellmesh.channel.propagation import Propagation
from cellmesh.cli.main import main
from cellmesh.scenario.writing import write_scenario
from tests.support.channel import create_layout, create_node


def create_repeater(name, east_m, north_m=0):
    """Links reach 5.7 km to a radio and 18.1 km to a repeater; between radios, 1.8 km."""
    return create_node(name, east_m, north_m, height_m=15, kind="repeater")


CHAIN = [
    create_repeater("west", 0),
    create_repeater("middle", 15_000),
    create_repeater("east", 30_000),
    create_repeater("spare", -500),
    *(create_node(f"base-{index}", -1_000) for index in range(3)),
    create_node("[b]near", 35_000),
    create_node("relayed", 36_500),
    create_node("isolated", 60_000),
]


def run_coverage(tmp_path, nodes, *options):
    nodes = [replace(node, latitude=node.latitude + 1) for node in nodes]  # 0,0 is not a position.
    write_scenario(create_layout(nodes), tmp_path / "scenario")
    return CliRunner().invoke(main, ["coverage", str(tmp_path / "scenario"), *options])


def test_radios_are_classified_by_their_repeaters():
    radios = compute_coverage(create_layout(CHAIN)).radios
    assert [
        (r.name, r.no_repeater_share, r.one_repeater_share, r.disconnected_share, r.sole_repeater)
        for r in radios[:4]
    ] == [
        ("isolated", 1, 0, 1, None),
        ("relayed", 1, 0, 0, None),
        ("[b]near", 0, 1, 0, "east"),
        ("base-0", 0, 0, 0, None),
    ]


def test_loss_cuts_off_the_radios_beyond_a_repeater():
    repeaters = compute_coverage(create_layout(CHAIN)).repeaters
    assert [(r.name, r.cut_off_radios, r.mean_sole_radio_count) for r in repeaters] == [
        ("east", ("[b]near", "relayed"), 1),
        ("middle", ("[b]near", "relayed"), 0),
        ("spare", (), 0),
        ("west", (), 0),
    ]


def test_shares_follow_a_moving_radio():
    driver = create_node("driver", 0, track=[(0, 0, 0), (4_500, 4 * 5_740, 0)])
    [radio] = compute_coverage(create_layout([create_repeater("ridge", 0), driver])).radios
    assert (radio.no_repeater_share, radio.one_repeater_share) == pytest.approx(
        (0.75, 0.25), abs=0.02
    )


@pytest.mark.parametrize("seed", range(5))
def test_cut_off_counts_match_a_transitive_closure(seed):
    rng = random.Random(seed)
    nodes = [create_repeater(f"repeater-{index}", index * 13_000) for index in range(8)]
    nodes += [create_node(f"radio-{index}", rng.uniform(0, 91_000)) for index in range(60)]
    scenario = create_layout(nodes, seed, shadowing_db=6)
    links = Propagation(scenario).compute_links(0) | np.eye(68, dtype=bool)
    expected = {}
    for index in range(8):
        others = np.linalg.matrix_power(links, 68)[index] & (np.arange(68) != index)
        reach = np.linalg.matrix_power(links & others & others[:, None], 68)
        expected[f"repeater-{index}"] = others[8:].sum() - reach[:, 8:].sum(axis=1).max()
    assert any(expected.values())
    assert {r.name: r.max_cut_off_count for r in compute_coverage(scenario).repeaters} == expected


def test_command_prints_names_as_text(tmp_path):
    result = run_coverage(tmp_path, CHAIN)
    assert result.exit_code == 0
    assert "Radios with no repeater at some time: 2" in result.output
    assert ["[b]near", "100%", "east"] in [line.split() for line in result.output.splitlines()]


def test_command_answers_a_what_if_as_json(tmp_path):
    coverage = json.loads(run_coverage(tmp_path, CHAIN, "--without", "east", "--json").output)
    disconnected = [radio["name"] for radio in coverage["radios"] if radio["disconnected_share"]]
    assert disconnected == ["[b]near", "isolated", "relayed"]


@pytest.mark.parametrize(("options", "expected"), [((), False), (("--all",), True)])
def test_command_limits_rows_in_a_mesh_without_repeaters(tmp_path, options, expected):
    nodes = [create_node(f"radio-{index:02}", index) for index in range(12)]
    output = run_coverage(tmp_path, nodes, *options).output
    assert ("radio-11" in output, "and 2 more" in output) == (expected, not expected)


def test_command_accepts_a_mesh_without_radios(tmp_path):
    result = run_coverage(tmp_path, CHAIN[:1])
    assert (result.exit_code, result.output.count(": none")) == (0, 6)


def test_command_refuses_an_unknown_name(tmp_path):
    result = run_coverage(tmp_path, CHAIN, "--without", "eest")
    assert result.exit_code == 2
    assert "eest" in result.output

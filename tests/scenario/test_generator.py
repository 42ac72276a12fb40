from dataclasses import replace

import numpy as np
import pytest
from click.testing import CliRunner

from cellmesh.channel.propagation import Propagation
from cellmesh.cli.main import main
from cellmesh.scenario.generator import GeneratorSettings, Shape, generate_scenario
from cellmesh.scenario.geometry import compute_distance_m
from cellmesh.scenario.loading import load_scenario
from cellmesh.scenario.model import NodeKind
from cellmesh.scenario.writing import write_scenario


def run_generate(*arguments):
    return CliRunner().invoke(main, ["generate", *map(str, arguments)])


def get_repeater_mask(scenario):
    return np.array([node.kind is NodeKind.REPEATER for node in scenario.nodes])


def compute_statistics(scenario):
    links = Propagation(scenario).compute_links(2_000_000_000)
    is_repeater = get_repeater_mask(scenario)
    legs = [
        first[1:] != second[1:]
        for node in scenario.nodes
        for first, second in zip(node.track, node.track[1:], strict=False)
    ]
    return {
        "repeater_count": is_repeater.sum(),
        "walk_in_count": sum(not node.on_roster for node in scenario.nodes),
        "radio_link_count": links[~is_repeater].sum(),
        "repeater_link_count": links[is_repeater].sum(),
        "moving_share": np.mean(legs),
        "message_count": len(scenario.messages),
        "direct_count": sum(message.recipient[0] != "#" for message in scenario.messages),
        "burst_count": sum(2700 <= message.time_s < 2820 for message in scenario.messages),
        "text_size_bytes": sum(len(message.text.encode()) for message in scenario.messages),
        "status_count": len(scenario.events),
    }


def test_valley_resembles_millbrook():
    actual = compute_statistics(generate_scenario(GeneratorSettings(radio_count=600)))
    assert actual == pytest.approx(compute_statistics(load_scenario("millbrook")), rel=0.2)


@pytest.mark.parametrize("shape", Shape)
@pytest.mark.parametrize("radio_count", [2, 3, 11, 120])
def test_generated_scenario_is_valid(shape, radio_count, tmp_path):
    scenario = generate_scenario(GeneratorSettings(radio_count, shape, seed=radio_count))
    assert (~get_repeater_mask(scenario)).sum() == radio_count
    write_scenario(scenario, tmp_path / scenario.name)
    assert load_scenario(tmp_path / scenario.name) == scenario


def test_parameters_alone_determine_the_scenario():
    parameters = GeneratorSettings(radio_count=20)
    scenario = generate_scenario(parameters)
    assert generate_scenario(parameters) == scenario
    assert generate_scenario(replace(parameters, seed=2)).nodes != scenario.nodes
    loaded = generate_scenario(replace(parameters, messages_per_hour=150))
    assert loaded.nodes == scenario.nodes
    assert len(loaded.messages) == pytest.approx(3 * len(scenario.messages), abs=2)


@pytest.mark.parametrize("hop_count", [1, 15])
def test_canyon_repeaters_link_only_to_their_neighbours(hop_count):
    scenario = generate_scenario(GeneratorSettings(30, Shape.CANYON, hop_count=hop_count))
    is_repeater = get_repeater_mask(scenario)
    links = Propagation(scenario).compute_links(1_000_000_000)[is_repeater][:, is_repeater]
    assert np.argwhere(np.triu(links)).tolist() == [[hop, hop + 1] for hop in range(hop_count)]


def test_handheld_chain_has_crews_that_only_handhelds_reach():
    scenario = generate_scenario(GeneratorSettings(100, Shape.HANDHELD_CHAIN))
    links = Propagation(scenario).compute_links(0)
    assert (~links[:, get_repeater_mask(scenario)].any(axis=1)).sum() >= 15
    assert np.linalg.matrix_power(links | np.eye(len(links), dtype=bool), 16).all()


def test_node_list_gets_movement_and_messages(create_directory, nodes_csv, tmp_path):
    member = "ben,handheld,39.3599,-120.9863,1.5,22,#all #crew-01,yes\n"
    source = create_directory({"nodes.csv": nodes_csv + member}) / "nodes.csv"
    result = run_generate(tmp_path, "--nodes", source, "--moving-share", 1, "--seed", 7)
    assert result.exit_code == 0, result.output
    scenario = load_scenario(tmp_path)
    assert [replace(node, track=()) for node in scenario.nodes] == list(load_scenario(source).nodes)
    ridge, anna, truck, ben = scenario.nodes
    assert (scenario.settings.seed, len(scenario.messages), ridge.track) == (7, 61, ())
    assert truck.track[0][1:] == (truck.latitude, truck.longitude) != truck.track[1][1:]
    for first, second in zip(anna.track, ben.track, strict=True):
        assert compute_distance_m(first[1:], second[1:]) < 400


@pytest.mark.parametrize(
    ("arguments", "expected"),
    [
        (["--radios", 1000], "exceed the limit of 1,024 nodes"),
        (["--moving-share", "nan"], "moving_share=nan is outside 0 to 1"),
        (["--messages-per-hour", 1e9], "messages_per_hour=1000000000.0 is outside"),
        (["--radios", 900, "--duration-s", 604800], "waypoints"),
        (["--hops", 3], "only to --shape canyon"),
        (["--nodes", "crew", "--radios", 3], "cannot be combined"),
    ],
)
def test_invalid_option_is_refused_and_writes_nothing(arguments, expected, tmp_path):
    result = run_generate(tmp_path / "new", *arguments)
    assert (result.exit_code, expected in result.output) == (2, True), result.output
    assert not (tmp_path / "new").exists()

import json
import math
from collections import Counter
from dataclasses import replace

import pytest
from click.testing import CliRunner

from cellmesh.cli.main import main
from cellmesh.errors import InputError
from cellmesh.scenario.geometry import compute_distance_m
from cellmesh.scenario.loading import load_scenario
from cellmesh.scenario.model import Link
from cellmesh.scenario.scaling import scale_messages, scale_radios
from cellmesh.scenario.writing import write_scenario

CREW = load_scenario("crew")  # 30 radios, 2 repeaters and 62 messages.


def test_factor_of_one_changes_nothing():
    assert scale_messages(scale_radios(CREW, 1), 1) == CREW


@pytest.mark.parametrize(("factor", "expected_count"), [(0.04, 1), (0.5, 15), (1.5, 45), (3, 90)])
def test_scaled_radios_form_a_valid_scenario(factor, expected_count, tmp_path):
    scenario = scale_radios(CREW, factor)
    repeaters = [node for node in scenario.nodes if node.kind == "repeater"]
    assert repeaters == [node for node in CREW.nodes if node.kind == "repeater"]
    assert len(scenario.nodes) - len(repeaters) == expected_count
    write_scenario(scenario, tmp_path / "crew")
    assert load_scenario(tmp_path / "crew") == scenario


@pytest.mark.parametrize("factor", [0.5, 2.5])
def test_each_radio_sends_as_many_messages_as_its_original(factor):
    scenario = scale_radios(CREW, factor)
    expected, counts = (
        Counter(each.nodes[message.sender].name for message in each.messages)
        for each in (CREW, scenario)
    )
    for node in scenario.nodes:
        assert counts[node.name] == expected[node.name.partition("+")[0]]


def test_copy_has_the_track_events_and_links_of_its_original(create_directory, nodes_csv):
    files = {
        "nodes.csv": nodes_csv.replace("truck", "Anna+2"),
        "tracks.csv": "name,time_s,lat,lon\nanna,0,39.3,-121\nanna,900,39.4,-121",
        "events.csv": "time_s,action,nodes\n5,crash,anna",
        "links.csv": "from,to,blocked\nanna,ridge,yes",
    }
    scenario = scale_radios(load_scenario(create_directory(files)), 2)
    original, copy = scenario.nodes[1:3]
    assert (original.name, copy.name, copy.channels) == ("anna", "anna+3", original.channels)
    for first, second in zip(original.track, copy.track, strict=True):
        assert 0 < compute_distance_m(first[1:], second[1:]) < 101
    assert scenario.events[0].nodes == (1, 2)
    assert scenario.links == (Link(0, 1, math.inf), Link(0, 2, math.inf))


@pytest.mark.parametrize(("factor", "expected_count"), [(0.5, 31), (2.5, 155)])
def test_scaled_messages_stay_near_their_originals(factor, expected_count):
    messages = scale_messages(CREW, factor).messages
    assert len(messages) == expected_count
    for message in messages:
        assert any(
            replace(original, time_s=message.time_s) == message
            and abs(original.time_s - message.time_s) <= 60.05
            for original in CREW.messages
        )


@pytest.mark.parametrize(
    ("apply_factor", "factor", "expected"),
    [
        (scale_radios, 40, "radio_factor=40 gives 1,202 nodes; the limit is 1,024"),
        (scale_radios, 0.01, "gives no radios"),
        (scale_radios, math.nan, "radio_factor=nan is outside"),
        (scale_messages, 0, "message_factor=0 is outside"),
        (scale_messages, 2, "the scenario has no messages"),
    ],
)
def test_invalid_factor_is_refused(apply_factor, factor, expected):
    with pytest.raises(InputError, match=expected):
        apply_factor(replace(CREW, messages=()), factor)


def test_run_applies_both_factors(create_directory, tmp_path):
    source = create_directory({"messages.csv": "time_s,sender,recipient,text\n400,anna,#all,go"})
    options = ["--radio-factor", "2", "--message-factor", "3", "--duration", "500", "--in-process"]
    CliRunner().invoke(main, ["run", str(source), *options, "--output", str(tmp_path)])
    summary = json.loads((tmp_path / "summary.json").read_text())
    assert (summary["node_count"], summary["sent_message_count"]) == (5, 6)

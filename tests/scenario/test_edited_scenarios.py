"""Scenarios after the commands' options, and the copies of them that the commands write."""

import json
import os
import sys
from dataclasses import replace

import pytest
from click.testing import CliRunner

from cellmesh.cli.main import main
from cellmesh.cli.scenario_options import load_edited_scenario
from cellmesh.errors import InputError
from cellmesh.scenario import limits
from cellmesh.scenario.generator import populate_scenario
from cellmesh.scenario.loading import load_scenario
from cellmesh.scenario.model import Waypoint
from cellmesh.scenario.scaling import scale_messages, scale_radios
from cellmesh.scenario.track_file import TRACK_SCHEMA
from cellmesh.scenario.writing import write_scenario, write_table

LATE_FILES = {
    "scenario.toml": "duration_s = 1200",
    "messages.csv": "time_s,sender,recipient,text\n1000,anna,#all,a\n2000,anna,#all,b",
    "events.csv": "time_s,action,nodes,value\n1800,status,anna,ok\n1900,crash,truck,",
}


def test_longer_duration_keeps_the_later_writes(create_directory, tmp_path, caplog):
    source = str(create_directory(LATE_FILES))
    arguments = ["generate", str(tmp_path / "copy"), "--nodes", source, "--duration-s", "2400"]
    assert CliRunner().invoke(main, arguments).exit_code == 0
    for scenario in (load_edited_scenario(source, None, (), 2400), load_scenario(arguments[1])):
        assert [each.time_s for each in scenario.messages] == [1000, 2000]
        assert [each.time_s for each in scenario.events] == [1800, 1900]
    assert not caplog.text


def test_event_after_the_end_gets_a_warning(create_directory, caplog):
    load_scenario(create_directory(LATE_FILES))
    assert "ends at 1500 s, and omits the later events: 1" in caplog.text


def test_duration_has_the_range_of_its_key(create_directory):
    with pytest.raises(InputError, match=r"--duration 0\.5 is outside 1 to"):
        load_edited_scenario(str(create_directory()), None, (), 0.5)


@pytest.mark.parametrize(
    ("rows", "expected_count"),
    [
        ("100,truck,anna,a\n2000,truck,anna,b", 1),
        ("100,anna,#all,a", 1),
        ("100,anna,#crew-01,a", 0),  # It never had a recipient.
    ],
)
def test_removed_message_count(rows, expected_count, create_directory):
    directory = create_directory({"messages.csv": "time_s,sender,recipient,text\n" + rows})
    scenario = load_edited_scenario(str(directory), None, ("truck",), 1200)
    assert scenario.removed_message_count == expected_count


def test_radio_factor_keeps_the_removed_nodes(create_directory):
    directory = create_directory({"messages.csv": "time_s,sender,recipient,text\n9,ridge,#all,a"})
    scenario = scale_radios(load_edited_scenario(str(directory), None, ("ridge",)), 0.5)
    assert (scenario.removed_nodes, scenario.removed_message_count) == (("ridge",), 1)
    assert len(scenario.nodes) == 1


@pytest.mark.parametrize(("factor", "expected_count"), [(3, 6), (0.5, 1)])
def test_message_factor_scales_the_removed_messages(factor, expected_count, create_directory):
    rows = "time_s,sender,recipient,text\n" + "9,ridge,#all,a\n9,truck,#all,b\n" * 2
    scenario = load_edited_scenario(str(create_directory({"messages.csv": rows})), None, ("ridge",))
    scenario = scale_messages(scenario, factor)
    assert scenario.removed_message_count == len(scenario.messages) == expected_count


def test_longest_tracks_fit_their_file(tmp_path):
    name, number = "=" + '"' * (limits.MAX_ROSTER_NAME_SIZE_BYTES - 1), -sys.float_info.min
    write_table(tmp_path / "tracks.csv", TRACK_SCHEMA, [(name, number, number, number)])
    header, row = (tmp_path / "tracks.csv").read_bytes().splitlines(keepends=True)
    assert len(header) + len(row) * limits.MAX_WAYPOINT_COUNT <= TRACK_SCHEMA.max_size_bytes


def test_generated_tracks_stay_within_the_latitude_limit(create_directory, tmp_path):
    text = "name,kind,lat,lon\na,vehicle,85,10\nb,vehicle,84.999,10"
    scenario = populate_scenario(load_scenario(create_directory({"nodes.csv": text})))
    write_scenario(scenario, tmp_path)
    assert load_scenario(tmp_path).nodes == scenario.nodes


def test_scenario_that_would_not_load_is_not_written(create_directory, tmp_path):
    scenario = load_scenario(create_directory())
    distant_node = replace(scenario.nodes[1], track=(Waypoint(0, 45, -121),))
    with pytest.raises(InputError, match=r"(?s)nothing was written.*from the centre"):
        write_scenario(replace(scenario, nodes=(distant_node,)), tmp_path)
    assert not list(tmp_path.iterdir())


@pytest.mark.skipif(sys.platform != "linux", reason="other file systems refuse the name")
def test_directory_name_that_is_not_utf8(create_directory, tmp_path):
    source = create_directory().rename(tmp_path / os.fsdecode(b"Vall\xe9e"))
    arguments = ["run", str(source), "--duration", "10", "--in-process", "--output"]
    assert CliRunner().invoke(main, [*arguments, str(tmp_path / "run")]).exit_code == 0
    assert json.loads((tmp_path / "run/summary.json").read_text())["scenario"] == "Vall\ufffde"
    result = CliRunner().invoke(main, [*arguments, str(source / "run")])
    assert (result.exit_code, "the output path is not UTF-8" in result.output) == (2, True)

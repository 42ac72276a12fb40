import pytest

from cellmesh.errors import InputError
from cellmesh.scenario.loading import load_scenario
from cellmesh.scenario.model import Waypoint

EXPECTED_TRACK = (Waypoint(0, 39.3, -121), Waypoint(60, 39.4, -121))


@pytest.mark.parametrize(
    "files",
    [
        {"tracks/day 1.csv": "name,time_s,lat,lon\nanna,0,39.3,-121\nanna,60,39.4,-121"},
        {"Tracks/Anna.CSV": "time_s,lat,lon\n0,39.3,-121\n60,39.4,-121"},
        {
            "tracks.csv": "name,time_s,lat,lon\nanna,60,39.4,-121",
            "tracks/anna.csv": "time_s,lat,lon\n0,39.3,-121",
            "tracks/README.txt": "Recorded on 1 July.",
        },
    ],
)
def test_csv_files_in_the_track_directory_are_read(files, create_directory, caplog):
    assert load_scenario(create_directory(files)).nodes[1].track == EXPECTED_TRACK
    assert not caplog.text


def test_track_of_an_unknown_format_is_refused(create_directory):
    with pytest.raises(InputError, match=r"anna\.fit: a track must be"):
        load_scenario(create_directory({"tracks/anna.fit": b"\x0e\x10"}))


@pytest.mark.parametrize("name", ["anna.csv", "anna.tcx", "gps/anna.gpx"])
def test_file_that_is_not_read_gets_a_warning(name, create_directory, caplog):
    directory = create_directory({name: ""})
    load_scenario(directory)
    assert f"{directory / name.split('/')[0]} is ignored" in caplog.text


def test_waypoints_without_a_fix_are_skipped_with_a_warning(create_directory, caplog):
    text = "name,time_s,lat,lon\nanna,0,39.3,-121\nanna,20,0,-0.0\nanna,40,,\nanna,60,39.4,-121"
    assert load_scenario(create_directory({"tracks.csv": text})).nodes[1].track == EXPECTED_TRACK
    assert "tracks.csv:3,4: skipped 2 points without a GPS fix" in caplog.text


def test_node_without_a_fix_is_skipped_with_a_warning(create_directory, nodes_csv, caplog):
    scenario = load_scenario(create_directory({"nodes.csv": nodes_csv + "new,handheld,0,0\n"}))
    assert [node.name for node in scenario.nodes] == ["ridge", "anna", "truck"]
    assert "nodes.csv:5: skipped 1 node without a GPS fix" in caplog.text

"""GPX waypoints, MeshCore's contacts, other JSON lists, and the values of a traceroute."""

import json

import gpxpy.gpx
import pytest

from cellmesh.errors import InputError
from cellmesh.scenario.loading import load_scenario

EXPECTED_NODES = [("Ridge", "repeater", 39.4, -121.1), ("Ana", "handheld", 39.39, -121.1)]
APP_CONTACTS = [
    {"type": 2, "name": "R1", "custom_name": "Ridge", "latitude": "39.4", "longitude": "-121.1"},
    {"type": 1, "name": "Ana", "custom_name": None, "latitude": "39.39", "longitude": "-121.1"},
    {"type": 3, "name": "No GPS", "latitude": "0.0", "longitude": "0.0"},
]
CLIENT_CONTACTS = [
    {"public_key": "01", "type": 2, "adv_name": "Ridge", "adv_lat": 39.4, "adv_lon": -121.1},
    {"public_key": "02", "type": 1, "adv_name": "Ana", "adv_lat": 39.39, "adv_lon": -121.1},
]


def list_nodes(path):
    return [(node.name, node.kind, *node.coordinates) for node in load_scenario(path).nodes]


def format_waypoints(version):
    document = gpxpy.gpx.GPX()
    document.waypoints = [
        gpxpy.gpx.GPXWaypoint(39.4, -121.1, name="Ridge", type="Repeater"),
        gpxpy.gpx.GPXWaypoint(39.39, -121.1, name="Ana", type="user"),
    ]
    return document.to_xml(version)


@pytest.mark.parametrize("version", ["1.0", "1.1"])
def test_gpx_waypoints_are_nodes(version, create_directory):
    directory = create_directory({"nodes.csv": None, "nodes.gpx": format_waypoints(version)})
    assert list_nodes(directory) == list_nodes(directory / "nodes.gpx") == EXPECTED_NODES


def test_gpx_of_the_other_kind_is_named(create_directory, tmp_path):
    with pytest.raises(InputError, match="`cellmesh import` reads waypoints as nodes"):
        load_scenario(create_directory({"sites.gpx": format_waypoints("1.1")}))
    (tmp_path / "walk.gpx").write_text("<gpx><trk/></gpx>")
    with pytest.raises(InputError, match="a recorded track belongs in a scenario directory"):
        load_scenario(tmp_path / "walk.gpx")


@pytest.mark.parametrize(
    "document",
    [
        {"contacts": APP_CONTACTS},
        {
            "name": "Ana",
            "position_settings": {"latitude": "39.39", "longitude": "-121.1"},
            "contacts": APP_CONTACTS[:1],
        },
        CLIENT_CONTACTS,
        {contact["public_key"]: contact for contact in CLIENT_CONTACTS},
        [dict(zip(("Name", "Type", "lat", "lng"), node, strict=True)) for node in EXPECTED_NODES],
        {
            f"!{number:08x}": {
                "num": number,
                "user": {"longName": name, "role": kind.upper()},
                "position": {"latitude": latitude, "longitude": longitude},
            }
            for number, (name, kind, latitude, longitude) in enumerate(EXPECTED_NODES)
        },
    ],
)
def test_json_list_is_read(document, tmp_path):
    (tmp_path / "nodes.json").write_text(json.dumps(document))
    assert list_nodes(tmp_path / "nodes.json") == EXPECTED_NODES


@pytest.mark.parametrize("text", ['{"radios": []}', "[1]", "7"])
def test_other_json_is_refused_with_the_formats(text, tmp_path):
    (tmp_path / "nodes.json").write_text(text)
    with pytest.raises(InputError, match=r"the JSON that is read is GeoJSON, .* MeshCore"):
        load_scenario(tmp_path / "nodes.json")


@pytest.mark.parametrize(
    ("rows", "expected_losses_db", "expected_warning"),
    [
        ("anna,ridge,-6.5,\nridge,anna,-32,", [142.5], ":3: skipped 1 value of snr_db=-32"),
        ("anna,ridge,-32,", [], ":2: skipped 1 value of snr_db=-32"),
        ("anna,ridge,-32,-100", [122], ":2: skipped 1 value of snr_db=-32"),
        ("anna,ridge,-26,", [162], ":2: snr_db is far below the -17.5"),
    ],
)
def test_impossible_snr(rows, expected_losses_db, expected_warning, create_directory, caplog):
    scenario = load_scenario(create_directory({"links.csv": f"from,to,snr_db,rssi_dbm\n{rows}"}))
    assert [link.path_loss_db for link in scenario.links] == expected_losses_db
    assert expected_warning in caplog.text

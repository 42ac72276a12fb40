"""The command-line client's output is produced by the official package itself."""

import json

import pytest
from meshtastic.mesh_interface import MeshInterface

from cellmesh.errors import InputError
from cellmesh.scenario.loading import load_scenario
from cellmesh.scenario.model import Waypoint

LONGEST_NAME = "Upper Millbrook Volunteer Fire Engine 7"
# (long name, role, position)
RADIOS = [
    ("Ridge 🗼, north | 1", "ROUTER", (39.3713, -121.0306)),
    ("#1 Hall", "CLIENT_BASE", (39.36, -120.987)),
    (LONGEST_NAME, None, (39.3639, -120.9559)),
    ("Twin", "CLIENT_MUTE", (39.35, -121.0)),
    ("twin", "FUTURE_ROLE", (39.34, -121.0)),
    ("No GPS", "CLIENT", None),
    ("By MQTT", "ROUTER", (52.5, 13.4)),
]
EXPECTED_NODES = [
    ("Ridge 🗼, north | 1", "repeater", 39.3713, -121.0306),
    ("1 Hall", "base", 39.36, -120.987),
    (LONGEST_NAME, "handheld", 39.3639, -120.9559),
    ("Twin !00000003", "handheld", 39.35, -121),
    ("twin !00000004", "handheld", 39.34, -121),
]


def create_interface():
    interface = MeshInterface(noProto=True)
    interface.nodesByNum = {}
    for number, (name, role, position) in enumerate(RADIOS):
        node = {"num": number, "user": {"id": f"!{number:08x}", "longName": name}}
        if role:
            node["user"]["role"] = role
        if position:
            node["position"] = {"latitude": position[0], "longitude": position[1], "altitude": 700}
        interface.nodesByNum[number] = node
    interface.nodes = {node["user"]["id"]: node for node in interface.nodesByNum.values()}
    return interface


def format_database(interface):
    nodes = [node.pop("user") | node for node in interface.nodes.values()]
    return json.dumps({"schemaVersion": 1, "nodes": nodes})


def load_nodes(path, text):
    path.write_text(text, encoding="utf-8", newline="\r\n")
    return [(node.name, node.kind, *node.coordinates) for node in load_scenario(path).nodes]


@pytest.mark.parametrize(
    ("file_name", "format_export"),
    [
        ("nodes.txt", lambda interface: f"Connected to radio\n{interface.showNodes()}\n"),
        ("info.txt", lambda interface: f"{interface.showInfo()}\n\nPreferences: {{}}\n"),
        ("database.json", format_database),
    ],
)
def test_node_list_is_read_without_editing(file_name, format_export, tmp_path, caplog):
    assert load_nodes(tmp_path / file_name, format_export(create_interface())) == EXPECTED_NODES
    assert "skipped 1 node without a GPS fix" in caplog.text
    assert "skipped 1 node more than 300 km from" in caplog.text


@pytest.mark.parametrize("method_name", ["showNodes", "showInfo"])
@pytest.mark.parametrize(
    ("section", "fields", "expected_name"),
    [
        ("position", {"latitude": 90.0}, None),
        ("position", {"latitude": 214.7483647, "longitude": 214.7483647}, None),
        ("user", {"role": 17}, LONGEST_NAME),
        ("user", {"longName": "KJ6ABC \u2502 Base", "shortName": "\u2502"}, "KJ6ABC \u2502 Base"),
        ("user", {"shortName": "a\u2502"}, LONGEST_NAME),
        ("user", {"longName": "Engine 4\nNorth\r\nFlank"}, "Engine 4 North Flank"),
        ("user", {"longName": "Engine 4\n\nN \u2502 1"}, "Engine 4 N \u2502 1"),
        ("user", {"shortName": "a\nb"}, LONGEST_NAME),
    ],
)
def test_one_radio_does_not_spoil_the_export(
    method_name, section, fields, expected_name, tmp_path, caplog
):
    interface = create_interface()
    interface.nodesByNum[2][section].update(fields)
    changed_nodes = [(expected_name, *EXPECTED_NODES[2][1:])] if expected_name else []
    nodes = load_nodes(tmp_path / "nodes.txt", getattr(interface, method_name)())
    assert nodes == [*EXPECTED_NODES[:2], *changed_nodes, *EXPECTED_NODES[3:]]
    assert ("skipped 1 node beyond latitude 85" in caplog.text) == (expected_name is None)
    assert "skipped 1 node without a GPS fix" in caplog.text
    assert "approximate" not in caplog.text


@pytest.mark.parametrize(
    ("method_name", "fields"),
    [("showNodes", {}), ("showInfo", {}), ("showInfo", {"latitude": 39.4, "precisionBits": 13})],
)
def test_radio_with_an_approximate_position_is_named(method_name, fields, tmp_path, caplog):
    interface = create_interface()
    position = {"latitude": 39.4002432, "longitude": -121.0843136} | fields
    interface.nodesByNum[1]["position"] = position
    load_nodes(tmp_path / "nodes.txt", getattr(interface, method_name)())
    assert "correct it in nodes.csv: '1 Hall' (5.8 km)\n" in caplog.text


def test_radio_with_one_angle_is_skipped(tmp_path, caplog):
    interface = create_interface()
    del interface.nodesByNum[0]["position"]["latitude"]
    assert load_nodes(tmp_path / "nodes.txt", interface.showNodes()) == EXPECTED_NODES[1:]
    assert "skipped 2 nodes without a GPS fix" in caplog.text


def test_truncated_info_is_refused(tmp_path):
    with pytest.raises(InputError, match="invalid JSON after 'Nodes in mesh:'"):
        load_nodes(tmp_path / "info.txt", create_interface().showInfo()[:-20])


def test_packet_log_gives_each_radio_its_last_position(tmp_path, caplog):
    text = (
        '"date","time","from","sender name","sender lat","sender long","rx lat","rx long",'
        '"rx elevation","rx snr","distance(m)","hop limit","payload"\n'
        '"2026-08-01","10:00:00","71","Anna","39.1","-121.1","39.5","-121.5","7","5.5","","3","a"\n'
        '"2026-08-01","10:01:00","71","Anna","39.2","-121.2","","","","-3","","3","b\nc"\n'
        '"2026-08-01","10:02:00","71","Anna","","","","","","-3","","3","<TELEMETRY_APP>"\n'
        '"2026-08-01","10:03:00","72","","39.3","-121.3","","","","-3","","3","seq 1"\n'
    )
    assert load_nodes(tmp_path / "rangetest.csv", text) == [
        ("receiver", "handheld", 39.5, -121.5),
        ("Anna", "handheld", 39.2, -121.2),
        ("72", "handheld", 39.3, -121.3),
    ]
    assert "no kind is known, so handheld is assumed" in caplog.text


def test_position_log_is_a_track(create_directory, caplog):
    text = (
        '"date","time","latitude","longitude","altitude","satsInView","speed","heading"\n'
        '"2026-08-02","00:01","39.4","-121.0","700","9","1","90.00"\n'
        '"2026-08-01","23:59:30","39.3","-121.0","700","9","1","90.00"\n'
        '"1969-12-31","16:00","39.2","-121.0","700","0","",""\n'
    )
    scenario = load_scenario(create_directory({"tracks/anna.csv": text}))
    assert scenario.nodes[1].track == (Waypoint(0, 39.3, -121), Waypoint(90, 39.4, -121))
    assert "anna.csv:4: skipped 1 point from a clock that was not set" in caplog.text

import json
import zipfile
from datetime import date, time

import openpyxl
import pytest
from click.testing import CliRunner

from cellmesh.cli.main import main
from cellmesh.errors import InputError
from cellmesh.scenario import limits
from cellmesh.scenario.generator import populate_scenario
from cellmesh.scenario.loading import load_scenario

KML = """<kml xmlns="http://www.opengis.net/kml/2.2"><Document>
<Folder><name>Repeaters</name><Placemark><name>Ridge</name>
<ExtendedData><Data name="Height (ft)"><value>50</value></Data></ExtendedData>
<Point><coordinates> -121.125,39.375,800 </coordinates></Point></Placemark></Folder>
<Placemark><name>Engine 7</name>
<ExtendedData><SchemaData><SimpleData name="Role">Truck</SimpleData></SchemaData></ExtendedData>
<Point><coordinates>-121,39.3</coordinates></Point></Placemark>
<Placemark><name>Road</name><LineString><coordinates>1,2 3,4</coordinates></LineString></Placemark>
</Document></kml>"""
SHEET_ROWS = [
    ["Our radios"],
    [],
    ["Call sign", "Role", "Lat", "Long", "Antenna height (ft)"],
    ["Ridge", "ROUTER", 39.375, -121.125, 50],
    ["Engine 7", "Truck", "39.3", -121],
]
EXPECTED_NODES = [
    ("Ridge", "repeater", 39.375, -121.125, 15.24),
    ("Engine 7", "vehicle", 39.3, -121, 2.5),
]


def load_nodes(path):
    nodes = load_scenario(path).nodes
    return [(node.name, node.kind, *node.coordinates, node.antenna_height_m) for node in nodes]


def write_geojson(path, *features):
    """Each feature is (geometry type, coordinates, properties)."""
    features = [
        {"type": "Feature", "geometry": {"type": shape, "coordinates": at}, "properties": fields}
        for shape, at, fields in features
    ]
    path.write_text(json.dumps({"type": "FeatureCollection", "features": features}))
    return path


def write_workbook(path, rows, merged_range=None):
    workbook = openpyxl.Workbook()
    workbook.active.append(["Notes on this list"])
    sheet = workbook.create_sheet("Radios")
    for row in rows:
        sheet.append(row)
    if merged_range:
        sheet.merge_cells(merged_range)
    workbook.save(path)
    return path


def test_geojson_points_are_nodes(tmp_path, caplog):
    path = write_geojson(
        tmp_path / "sites.geojson",
        ("Point", [-121.125, 39.375, 800], {"title": "Ridge", "role": "ROUTER", "height": "50'"}),
        ("LineString", [[1, 2], [3, 4]], None),
        ("Point", [-121, 39.3], {"Title": "Engine 7", "role": "Truck", "height": None}),
    )
    assert load_nodes(path) == EXPECTED_NODES
    assert "sites.geojson: feature 2: skipped 1 feature" in caplog.text


def test_map_with_too_many_points_is_refused(tmp_path):
    points = [("Point", [1, 2], {"name": number}) for number in range(limits.MAX_NODE_COUNT + 9)]
    with pytest.raises(InputError, match="feature 1025: the file exceeds the limit of 1,024"):
        load_scenario(write_geojson(tmp_path / "sites.geojson", *points))


def test_kml_and_kmz_placemarks_are_nodes(tmp_path, caplog):
    (tmp_path / "sites.kml").write_text(KML)
    with zipfile.ZipFile(tmp_path / "sites.kmz", "w") as archive:
        archive.writestr("doc.kml", KML)
    assert load_nodes(tmp_path / "sites.kml") == EXPECTED_NODES
    assert load_nodes(tmp_path / "sites.kmz") == EXPECTED_NODES
    assert "sites.kml:8: skipped 1 placemark" in caplog.text


def test_workbook_in_a_directory_is_read_from_the_matching_sheet(tmp_path, caplog):
    write_workbook(tmp_path / "Nodes.xlsx", SHEET_ROWS)
    write_workbook(
        tmp_path / "messages.xlsx",
        [["time_s", "sender", "recipient", "text"], [1.125, "Engine 7", "Ridge", 911]],
    )
    assert load_nodes(tmp_path) == EXPECTED_NODES
    [message] = load_scenario(tmp_path).messages
    assert (message.time_s, message.text) == (1.125, "911")
    assert "only the sheet 'Radios' is read, not 'Sheet'" in caplog.text


def test_workbook_with_date_and_time_cells_is_a_track(create_directory):
    directory = create_directory()
    rows = [["anna", date(2026, 8, 1), time(10, minute), 39.3, -121] for minute in (0, 2)]
    write_workbook(directory / "tracks.xlsx", [["Name", "Date", "Time", "Lat", "Lon"], *rows])
    assert [point.time_s for point in load_scenario(directory).nodes[1].track] == [0, 120]


def test_merged_cell_applies_to_each_of_its_rows(tmp_path):
    path = write_workbook(tmp_path / "nodes.xlsx", SHEET_ROWS, "E4:E5")
    assert [node[-1] for node in load_nodes(path)] == [15.24, 15.24]


def test_formula_without_a_result_gets_no_default(tmp_path):
    path = write_workbook(tmp_path / "nodes.xlsx", [*SHEET_ROWS, ["x", "base", 39, -121, "=E4"]])
    with pytest.raises(InputError, match=r"xlsx:6: antenna_height_m='=E4' is not a decimal"):
        load_scenario(path)


@pytest.mark.parametrize(
    ("file_name", "content", "expected"),
    [
        ("a.xlsx", "name,kind", "not a valid, unencrypted .xlsx file"),
        ("a.xls", "", "save the sheet as .xlsx"),
        ("a.kml", "<kml/>", "lists no nodes"),
        ("a.kml", KML.replace("-121,39.3", "-121,0,39,3"), "is not a decimal number"),
        ("a.geojson", "{", "invalid JSON"),
        ("a.geojson", '{"type": "Topology"}', "not a GeoJSON Feature or FeatureCollection"),
    ],
)
def test_invalid_file_is_refused(file_name, content, expected, tmp_path):
    (tmp_path / file_name).write_text(content)
    with pytest.raises(InputError, match=expected):
        load_scenario(tmp_path / file_name)


@pytest.mark.parametrize(("member_name", "limit_mib"), [("sheet.xml", 4), ("photo.png", 64)])
def test_oversized_archive_is_refused(member_name, limit_mib, tmp_path):
    with zipfile.ZipFile(tmp_path / "a.xlsx", "w", zipfile.ZIP_DEFLATED) as archive:
        archive.writestr(member_name, bytes((limit_mib << 20) + 1))
    with pytest.raises(InputError, match=f"the limit of {limit_mib} MiB"):
        load_scenario(tmp_path / "a.xlsx")


@pytest.mark.parametrize(
    ("heading", "cell", "expected_m"),
    [
        ("antenna_height_ft", "30", 9.14),
        ("Height in feet", "30", 9.14),
        ("antenna_height_m", "30 ft.", 9.14),
        ("Mast height", "30'", 9.14),
        ("Antenna height (feet)", "8 m", 8),
    ],
)
def test_height_has_the_unit_of_its_cell_or_its_header(heading, cell, expected_m, tmp_path):
    (tmp_path / "a.csv").write_text(f"name,kind,lat,lon,{heading}\na,base,1,2,{cell}")
    assert load_nodes(tmp_path / "a.csv") == [("a", "base", 1, 2, expected_m)]


@pytest.mark.parametrize(
    "position", ["39.375 N;121.125° W", "N 39° 22.5';W 121° 7,5'", "39°22'30\"N;121° 7' 30\" w"]
)
def test_position_with_hemispheres_is_converted(position, tmp_path):
    (tmp_path / "a.csv").write_text(f"name;kind;lat;lon\na;base;{position}", encoding="utf-8")
    assert load_scenario(tmp_path / "a.csv").nodes[0].coordinates == (39.375, -121.125)


def test_import_merges_files_and_applies_the_kind(tmp_path, nodes_csv):
    (tmp_path / "radios.csv").write_text(nodes_csv)
    sites = [("Point", [-121, 39], {"name": name}) for name in ("Ridge", "Peak")]
    paths = [tmp_path / "radios.csv", write_geojson(tmp_path / "sites.geojson", *sites)]
    options = ["--kind", "repeater", "--output", str(tmp_path / "valley")]
    result = CliRunner().invoke(main, ["import", *map(str, paths), *options])
    assert "handheld 1, vehicle 1, repeater 2" in result.output
    expected = [*load_nodes(paths[0]), ("Peak", "repeater", 39, -121, 15)]
    assert load_nodes(tmp_path / "valley") == expected


def test_base_gets_messages_but_no_track(create_directory, nodes_csv):
    directory = create_directory({"nodes.csv": nodes_csv + "hall,Base,39.36,-120.98\n"})
    scenario = populate_scenario(load_scenario(directory))
    assert [bool(node.track) for node in scenario.nodes] == [False, True, True, False]
    assert any(message.sender == 3 for message in scenario.messages)


def test_base_with_the_longest_name_exchanges_messages(create_directory, tmp_path):
    name = "🚒" * 9 + "abc"
    files = {
        "scenario.toml": "warmup_s = 300\nduration_s = 600",
        "nodes.csv": f"name,kind,lat,lon\n{name},base,39,-121\nb,truck,39.01,-121",
        "messages.csv": f"time_s,sender,recipient,text\n400,{name},b,go\n450,b,{name},ok",
    }
    arguments = ["run", str(create_directory(files)), "--in-process", "--output", str(tmp_path)]
    assert CliRunner().invoke(main, arguments).exit_code == 0
    summary = json.loads((tmp_path / "summary.json").read_text())
    assert (summary["message_delay_s"]["sample_count"], summary["message_delivery_ratio"]) == (2, 1)

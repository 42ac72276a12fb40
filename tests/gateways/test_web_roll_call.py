"""The roll call and the exports show the node's newest values, and when they were written."""

import contextlib
import json
import re
import sqlite3
import time

import gpxpy
import pytest
from msgspec.structs import replace
from playwright.sync_api import expect

from cellmesh.client.model import Cell, LateCells, Position, Version
from cellmesh.gateways.web.sightings import SightingLog
from tests.gateways.test_web_page import download_export
from tests.support.gateways import get_json, open_node_page, read_page_radios, run_gateway
from tests.support.live_mesh import TIMEOUT_S, LiveMesh, wait_until
from tests.support.stub_node import StubNode, create_view, remove_cells


def create_gone_view(address, name, age_s=1000, **fields):
    cells = LateCells(position=Cell(Position(39.5, -121.5), Version(1, 7, 2), age_s))
    view = remove_cells(create_view(address, name), "gone", 960)
    return replace(view, last_known=cells, **fields)


def test_writes_from_while_no_gateway_ran_are_shown_with_their_fix_time(browser, tmp_path):
    with LiveMesh(tmp_path) as mesh:
        with mesh.connect("ben") as ben, run_gateway("web", mesh.data_directory, "ana") as gateway:
            ben.set_status("en route")
            wait_until(lambda: read_page_radios(gateway)["ben"]["status"] == "en route")
            wait_until(lambda: read_page_radios(gateway)["ben"]["latitude"])
            radio = read_page_radios(gateway)["ben"]
        latitude, written_at = radio["latitude"] + 0.004, time.time()
        with mesh.connect("ben") as ben:
            ben.set_position(latitude, radio["longitude"])
            ben.wait_for_cell(ben.set_status("rolled over, need help"), TIMEOUT_S)
        stopped_at = time.time()
        mesh.run_drill("stop", "ben")
        with mesh.connect("ana") as ana:
            wait_until(lambda: ana.get_node("ben").has_shut_down)
        fix_times = []
        for _ in range(2):
            with open_node_page(browser, mesh.data_directory, "ana") as page:
                expect(page.locator("#radio-list li", has_text="ben")).to_contain_text(
                    re.compile(r"Shut down.*fix \d+ \w+ ago · last status: rolled over, need help")
                )
                waypoints = gpxpy.parse(download_export(page, "GPX")).waypoints
            (waypoint,) = [each for each in waypoints if each.name == "ben"]
            assert waypoint.latitude == pytest.approx(latitude, abs=3e-4)
            fix_times.append(waypoint.time.timestamp())
            for action in ("stop", "start"):  # A restart of the mesh would boot ben too.
                mesh.run_drill(action, "ana")
    # A write is dated to within 30 s of mesh time, which are 3 s here, and GPX omits the fraction.
    assert written_at - 5 <= fix_times[0] == fix_times[1] <= stopped_at


def test_silent_radios_precede_those_that_have_shut_down(browser, tmp_path):
    views = [
        create_view(0, "base"),
        create_gone_view(1, "ana", has_shut_down=True),
        create_gone_view(2, "ben", has_shut_down=True, is_last_write_missing=True),
        create_view(3, "cho", last_heard_s=700),
        create_gone_view(4, "dan", is_reader_isolated=True),
        create_view(5, "eve"),
    ]
    patterns = [
        "danGone silent.*Your radio hears no other",
        "choOverdue",
        "benShut down.*last status or position has not arrived",
        r"anaShut down.*-121\.50000$",
    ]
    with StubNode(tmp_path, views), open_node_page(browser, tmp_path, "base") as page:
        expect(page.locator("#radio-list li")).to_have_text(list(map(re.compile, patterns)))
        expect(page.locator("#summary")).to_contain_text("1 gone silent2 shut down")
        features = json.loads(download_export(page, "GeoJSON"))["features"]
        waypoints = gpxpy.parse(download_export(page, "GPX")).waypoints
    flags = [feature["properties"]["has_shut_down"] for feature in features]
    assert flags == [False, True, True, False, False, False]
    assert waypoints[2].description.startswith("ben: gone; shut down; its last status")
    assert waypoints[4].description.startswith("dan: gone; fell silent; the exporting radio hears")


READ_MARKER_COLOUR_SCRIPT = """() => {
    const canvas = document.querySelector(".marker-canvas");
    const pixel = canvas.getContext("2d").getImageData(canvas.width / 2, canvas.height / 2, 1, 1);
    return [...pixel.data].slice(0, 3);
}"""


def test_only_a_current_position_has_a_filled_marker(browser, tmp_path):
    views = [
        create_view(0, "base"),
        create_view(1, "overdue", position=(39.5, -121), last_heard_s=700),
        create_view(2, "current", position=(39.6, -121)),
        create_view(3, "undated", position=(39.7, -121), fix_age_s=None),
        replace(create_gone_view(4, "unreadable"), state="alive", last_heard_s=5),
    ]
    with StubNode(tmp_path, views), open_node_page(browser, tmp_path, "base") as page:
        page.get_by_role("tab", name="Radios").click()
        for view in views[1:]:
            page.locator(f"#radio-list button[value={view.name}]").click()
            page.evaluate("new Promise(requestAnimationFrame)")
            is_hollow = page.evaluate(READ_MARKER_COLOUR_SCRIPT) == [255, 255, 255]
            assert is_hollow == (view.name != "current"), view.name


def test_undated_position_is_as_old_as_the_previous_fix(tmp_path):
    path = tmp_path / "page.sqlite"
    SightingLog(path).record_views([create_view(1, "ana", fix_age_s=500)], speed=1)
    expected_fix_at = SightingLog(path).sightings[1].fix_at
    SightingLog(path).record_views([create_gone_view(1, "ana", age_s=None)], speed=1)
    sighting = SightingLog(path).sightings[1]
    assert (sighting.latitude, sighting.fix_at) == (39.5, expected_fix_at)
    assert not sighting.is_fix_age_minimum


def test_undated_first_position_keeps_the_time_at_which_the_page_saw_it(stub_node):
    stub_node.set_view(create_gone_view(1, "ana", age_s=None))
    radios, started_at = [], time.time()
    for _ in range(2):
        with run_gateway("web", stub_node.data_directory, "base") as gateway:
            radios.append(read_page_radios(gateway)["ana"])
            properties = get_json(gateway, "/export.geojson")["features"][1]["properties"]
    assert started_at <= radios[0]["fix_at"] == radios[1]["fix_at"]
    assert properties["fix_time"] and properties["is_fix_age_minimum"]


def test_shutdown_stays_logged_after_a_wipe_until_the_radio_is_heard(tmp_path):
    log, view = SightingLog(tmp_path / "page.sqlite"), create_view(1, "ana")
    for each, expected in (
        (create_gone_view(1, "ana", has_shut_down=True), True),
        (remove_cells(view, "catching_up", None), True),
        (remove_cells(view, "gone", None), True),
        (view, False),
    ):
        log.record_views([each], speed=1)
        assert log.sightings[1].has_shut_down == expected


def test_unverified_values_in_a_log_of_f06650b_become_the_last_ones(tmp_path):
    path, fix_at = tmp_path / "page.sqlite", time.time() - 2000
    origin = {"version": {"epoch": 2, "session_id": 9, "sequence": 2}, "boot_id": "first"}
    record = {
        **{"address": 1, "name": "ana", "state": "gone", "status": "all clear"},
        **{"latitude": 39.4, "longitude": -121.0, "fix_at": fix_at, "session_ids": [7, 9]},
        "unverified_status": "MAYDAY",
        "unverified_position": {"latitude": 39.6, "longitude": -121.6},
        "unverified_status_origin": origin,
        "unverified_position_origin": origin,
    }
    SightingLog(path).record_views([], speed=1)
    with contextlib.closing(sqlite3.connect(path)) as database, database:
        database.execute("INSERT INTO sightings VALUES (1, ?)", [json.dumps(record)])
    for _ in range(2):
        log = SightingLog(path)
        sighting = log.sightings[1]
        assert (sighting.status, sighting.conflicting_status) == ("MAYDAY", "all clear")
        assert (sighting.latitude, sighting.fix_at) == (39.6, fix_at)
        log.record_views([create_gone_view(1, "ana")], speed=1)

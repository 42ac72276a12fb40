"""The incident log: the life of an emergency, its file, its exports and its replay."""

import csv
import json
import re
import time

import gpxpy
import pytest
from click.testing import CliRunner
from msgspec.structs import replace
from playwright.sync_api import expect

from cellmesh.cli.main import main
from cellmesh.client.model import Cell, LateCells, Version
from cellmesh.errors import InputError
from cellmesh.gateways.web.incident.log import IncidentLog
from cellmesh.gateways.web.incident.records import Event, Fix
from cellmesh.gateways.web.incident.store import IncidentStore
from cellmesh.gateways.web.radio_record import Sighting, merge_view
from tests.support.gateways import get_json, open_node_page, run_gateway, send_request
from tests.support.live_mesh import wait_until
from tests.support.stub_node import add_emergency, create_view, remove_cells

ANA = create_view(1, "ana")


@pytest.fixture
def log(tmp_path):
    return IncidentLog(IncidentStore(tmp_path / "incident.sqlite"))


def reopen_log(log):
    log.store.flush()
    return IncidentLog(IncidentStore(log.store.path))


def record_view(log, view, is_streamed=False):
    sighting = merge_view(Sighting(1, "ana"), view, 1, time.monotonic())
    log.record_view(view, sighting, None if is_streamed else lambda age_s: time.time() - age_s)


def list_alarms(log):
    """Return (text, whether it is unacknowledged, whether it is active)."""
    return [(e.text, e.is_unacknowledged(), e.is_active_emergency()) for e in log.list_alarms()]


def list_keys(log):
    return [alarm.key for alarm in log.list_alarms()]


@pytest.mark.parametrize("is_poll_first", [False, True])
def test_emergency_that_is_cleared_at_once_needs_an_acknowledgement(log, is_poll_first):
    raised = add_emergency(ANA, 1, "help")
    cleared = add_emergency(raised, 2, "", active=False)
    if is_poll_first:
        record_view(log, cleared)
    record_view(log, raised, is_streamed=True)
    record_view(log, cleared, is_streamed=True)
    log = reopen_log(log)
    assert list_alarms(log) == [("help", True, False)]
    log.acknowledge_alarms(list_keys(log))
    assert list_alarms(reopen_log(log)) == []


def test_acknowledgement_covers_only_its_call(log):
    record_view(log, view := add_emergency(ANA, 1, "help"))
    keys = list_keys(log)
    record_view(log, add_emergency(view, 3, "two injured"))
    log.acknowledge_alarms(keys)
    assert list_alarms(log) == [("two injured", True, True)]


def test_older_clear_of_restored_node_does_not_end_an_emergency(log):
    record_view(log, add_emergency(ANA, 3, "help"))
    last_known = LateCells(emergency=add_emergency(ANA, 2, "", active=False).emergency)
    record_view(log, replace(remove_cells(ANA, "catching_up", None), last_known=last_known))
    assert list_alarms(reopen_log(log)) == [("help", True, True)]


def test_dismissed_emergency_returns_only_when_its_radio_is_heard(log):
    view = add_emergency(replace(ANA, last_heard_s=700), 1, "help")
    record_view(log, view)
    log.dismiss_emergencies(list_keys(log))
    assert list_alarms(log) == [("help", True, True)]
    log.acknowledge_alarms(list_keys(log))
    log.dismiss_emergencies(list_keys(log))
    log = reopen_log(log)
    record_view(log, view)
    assert list_alarms(log) == []
    record_view(log, replace(view, last_heard_s=0))
    assert list_alarms(log) == [("help", True, True)]


def test_dismissed_emergency_returns_before_the_node_vouches_for_its_radio(log):
    view = add_emergency(ANA, 1, "help")
    last_known = LateCells(emergency=view.emergency)
    record_view(log, replace(remove_cells(view, "gone", 960), last_known=last_known))
    log.acknowledge_alarms(list_keys(log))
    log.dismiss_emergencies(list_keys(log))
    assert list_alarms(log) == []
    record_view(log, replace(remove_cells(view, "catching_up", 0), last_known=last_known))
    assert list_alarms(log) == [("help", True, True)]


@pytest.mark.parametrize("is_restarted", [False, True])
def test_dismissed_emergency_returns_after_the_clock_was_set_back(log, monkeypatch, is_restarted):
    view, read_time = add_emergency(replace(ANA, last_heard_s=700), 1, "help"), time.time
    record_view(log, view)
    log.acknowledge_alarms(list_keys(log))
    log.dismiss_emergencies(list_keys(log))
    log = reopen_log(log) if is_restarted else log
    monkeypatch.setattr(time, "time", lambda: read_time() - 7200)
    record_view(log, view)
    assert list_alarms(log) == []
    monkeypatch.setattr(time, "time", lambda: read_time() - 7100)
    record_view(log, replace(view, last_heard_s=5))
    assert list_alarms(log) == [("help", True, True)]


def test_dismissal_outlasts_a_clock_that_is_set_back_and_corrected(log, monkeypatch):
    view, read_time = add_emergency(replace(ANA, last_heard_s=700), 1, "help"), time.time
    record_view(log, view)
    log.acknowledge_alarms(list_keys(log))
    log.dismiss_emergencies(list_keys(log))
    for error_s in (-7200, 0):
        monkeypatch.setattr(time, "time", lambda error_s=error_s: read_time() + error_s)
        record_view(log, view)
        assert list_alarms(log) == []


def test_poll_ahead_of_the_stream_hides_no_status(log):
    texts = ["need help", "all clear", "resting"]
    views = [replace(ANA, status=Cell(text, Version(1, 7, n), 0)) for n, text in enumerate(texts)]
    record_view(log, ANA)
    record_view(log, views[1])
    for view in views[:2]:
        record_view(log, view, is_streamed=True)
    for _ in range(2):  # The stream omits this change, as after a disconnection.
        record_view(log, views[2])
    record_view(log, views[0], is_streamed=True)
    assert [event.text for event in log.list_events()] == texts


def test_alarms_work_while_the_file_is_unwritable_and_are_stored_afterwards(log):
    log.store.path.write_text("Not a database\n" * 100)
    record_view(log, add_emergency(ANA, 1, "help"))
    log.acknowledge_alarms(list_keys(log))
    assert list_alarms(log) == [("help", False, True)]
    assert "not a database" in log.get_event_page("").write_error
    with pytest.raises(InputError, match="move it to start an empty one"):
        reopen_log(log)
    log.store.path.unlink()
    assert list_alarms(reopen_log(log)) == [("help", False, True)]
    assert len(log.store.read_track(1, 0, time.time())) == 1


def test_log_is_exported_from_a_running_and_a_stopped_mesh(stub_node, tmp_path):
    formula = '=HYPERLINK("x"),\n火'
    stub_node.deliver_message(1, "#all", formula, urgent=True)
    with run_gateway("web", stub_node.data_directory, "base") as gateway:
        position = create_view(1, "ana", position=(39.5, -121.5), sequence=2).position
        stub_node.set_view(replace(stub_node.views[1], position=position))
        stub_node.set_view(remove_cells(stub_node.views[2], "gone", 960))
        wait_until(lambda: "39.5000000" in send_request(gateway, "/log/tracks.gpx")[1])
        wait_until(lambda: len(get_json(gateway, "/api/events")["events"]) == 3)
        messages_text = send_request(gateway, "/log/messages.csv")[1]
    stub_node.stop()

    def run_export(directory, *options):
        arguments = ["--data-directory", stub_node.data_directory, "--node", "base", *options]
        return CliRunner().invoke(main, ["gateway", "export", *map(str, [directory, *arguments])])

    def read_rows(path, *columns):
        with path.open(encoding="utf-8-sig", newline="") as file:
            return [tuple(row[column] for column in columns) for row in csv.DictReader(file)]

    directory = tmp_path / "log"
    assert run_export(directory).exit_code == 0
    assert (directory / "messages.csv").read_bytes().decode() == messages_text
    assert read_rows(directory / "messages.csv", "sender", "text", "is_urgent") == [
        ("ana", f"'{formula}", "true")
    ]
    assert sorted(read_rows(directory / "events.csv", "kind", "radio", "text")) == [
        ("gone", "ben", ""),
        ("status", "ben", "en route"),
        ("urgent_message", "ana", f"'{formula}"),
    ]
    tracks = gpxpy.parse((directory / "tracks.gpx").read_text()).tracks
    assert [track.name for track in tracks] == ["base", "ana", "ben", "ridge"]
    assert [point.latitude for point in tracks[1].segments[0].points] == [39.41, 39.5]
    assert time.time() - tracks[2].segments[0].points[0].time.timestamp() >= 3000
    features = json.loads((directory / "tracks.geojson").read_text())["features"]
    assert features[1]["geometry"]["coordinates"] == [[-121.02, 39.41], [-121.5, 39.5]]

    (directory / "messages.csv").unlink()
    result = run_export(directory)
    assert (result.exit_code, "events.csv: File exists" in result.output) == (2, True)
    assert len(list(directory.iterdir())) == 4
    assert run_export(tmp_path / "early", "--until", "2020-01-01").exit_code == 0
    assert read_rows(tmp_path / "early" / "events.csv") == []
    assert gpxpy.parse((tmp_path / "early" / "tracks.gpx").read_text()).tracks == []


def test_slider_replays_the_log_and_leaves_alarms_live(browser, stub_node):
    start_time = int(time.time()) - 3600
    store = IncidentStore(stub_node.data_directory / "gateways" / "incident-0.sqlite")
    store.add_fix(Fix(1, start_time, start_time, 39.1, -121.1))
    store.add_fix(Fix(1, start_time + 600, start_time + 590, 39.2, -121.2))
    store.add_event(Event("first", "status", "ana", start_time + 1, "hiking in"))
    store.add_event(Event("second", "status", "ana", start_time + 700, "on scene"))
    store.flush()
    with open_node_page(browser, stub_node.data_directory, "base") as page:
        page.get_by_role("button", name="Replay").click()
        page.get_by_label("Replayed time").fill(str(start_time + 300))
        expect(page.locator("#radio-list .text")).to_have_text(["hiking in"])
        page.locator("#radio-list button").click()
        details = page.locator("#details-fields")
        expect(details).to_contain_text(re.compile("hiking in.*39.10000, -121.10000Fix5 min ago"))
        page.get_by_label("Replayed time").fill(str(start_time + 710))
        expect(details).to_contain_text(re.compile("on scene.*39.20000, -121.20000Fix2 min ago"))
        stub_node.deliver_message(1, "#all", "help", urgent=True)
        page.locator("#alarm-list").get_by_role("button", name="Show").click()
        expect(page.locator("#replay-bar")).to_be_hidden()
        expect(details).to_contain_text("39.41000, -121.02000")

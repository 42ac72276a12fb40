"""What the incident log has recorded stays as it is, and stays reachable."""

import csv
import io
import json
import math
import tarfile
import time
from pathlib import Path

import pytest
from msgspec.structs import replace
from playwright.sync_api import expect

from cellmesh.client.model import (
    MAX_SENT_MESSAGE_COUNT,
    Cell,
    LateCells,
    Position,
    SentMessage,
    Version,
)
from cellmesh.gateways.web.incident.export import LOG_EXPORTS, LogRange
from cellmesh.gateways.web.incident.log import IncidentLog
from cellmesh.gateways.web.incident.records import Event
from cellmesh.gateways.web.incident.replay import read_replay
from cellmesh.gateways.web.incident.store import IncidentStore
from cellmesh.gateways.web.message_entry import MessageEntry
from cellmesh.gateways.web.radio_record import Sighting, merge_streamed_view, merge_view
from tests.gateways.test_incident_log import ANA, list_alarms, list_keys, record_view, reopen_log
from tests.support.browser import open_page
from tests.support.gateways import get_json, open_node_page, run_gateway, send_request
from tests.support.live_mesh import LiveMesh, wait_until
from tests.support.stub_node import add_emergency, create_view

ARCHIVE_PATH = Path(__file__).parent / "fixtures" / "8798128f-page.tar.xz"


@pytest.fixture
def log(tmp_path):
    return IncidentLog(IncidentStore(tmp_path / "incident.sqlite"))


def read_export(store, file_name, node_names=()):
    store.flush()
    return b"".join(LOG_EXPORTS[file_name][1](LogRange(store, node_names))).decode()


def parse_rows(text):
    return list(csv.DictReader(io.StringIO(text.removeprefix("\ufeff"))))


def wait_for_entries(gateway):
    wait_until(lambda: get_json(gateway, "/api/messages")["is_complete"])
    return {each["text"]: each for each in get_json(gateway, "/api/messages")["entries"]}


def test_new_version_of_a_call_is_no_new_alarm(log):
    view = add_emergency(ANA, 1, "help")
    record_view(log, view)
    log.acknowledge_alarms(list_keys(log))
    record_view(log, replace(view, emergency=replace(view.emergency, version=Version(9, 7, 1))))
    assert list_alarms(log) == [("help", False, True)]
    assert len(log.list_events()) == 1


def test_call_ends_only_by_the_word_of_the_node(log):
    lost, present = add_emergency(ANA, 1, "lost"), add_emergency(ANA, 2, "present")
    for view in (lost, present, add_emergency(present, 3, "", active=False), present):
        record_view(log, view)
    assert list_alarms(reopen_log(log)) == [("lost", True, True), ("present", True, False)]


def test_call_that_the_node_omits_for_its_age_has_ended(log):
    record_view(log, add_emergency(ANA, 1, "old"))
    view = replace(add_emergency(ANA, 20, "later"), omitted_call_count=1)
    record_view(log, view)
    record_view(log, add_emergency(view, 21, "lost"))
    record_view(log, add_emergency(view, 22, "present"))
    assert [text for text, _, is_active in list_alarms(log) if is_active] == ["lost", "present"]
    assert log.get_emergencies() == {"ana": "lost; present"}


def test_alarm_gets_the_name_of_a_radio_that_was_unknown(browser, stub_node):
    view = add_emergency(stub_node.views[1], 1, "help")
    stub_node.set_view(replace(view, name="address-1", display_name=None))
    with open_node_page(browser, stub_node.data_directory, "base") as page:
        expect(page.locator("#alarm-list b")).to_have_text("EMERGENCY · address-1")
        stub_node.set_view(view)
        expect(page.locator("#alarm-list b")).to_have_text("EMERGENCY · ana")
        expect(page.locator("#radio-list b")).to_have_text(["ana"])


def test_logged_position_of_a_call_does_not_follow_its_radio(log, monkeypatch):
    view = add_emergency(create_view(1, "ana", fix_age_s=40), 2, "help")
    record_view(log, view)
    later_s = time.time() + 600
    monkeypatch.setattr(time, "time", lambda: later_s)
    record_view(log, replace(view, position=Cell(Position(40, -121), Version(1, 7, 3), 0)))
    assert log.list_alarms()[0].position == Position(39.4, -121)


def test_return_of_a_dismissed_call_keeps_its_earlier_record(log):
    view = add_emergency(replace(ANA, last_heard_s=700), 1, "help")
    record_view(log, view)
    keys = list_keys(log)
    log.acknowledge_alarms(keys)
    log.dismiss_emergencies(keys)
    (row,), timestamp = parse_rows(read_export(log.store, "events.csv")), time.time()
    record_view(log, replace(view, last_heard_s=-1))
    log.acknowledge_alarms(keys)  # A late request for the earlier alarm.
    assert list_alarms(reopen_log(log)) == [("help", True, True)]
    rows = parse_rows(read_export(log.store, "events.csv"))
    assert (rows[0], rows[1]["kind"]) == (row, "emergency_reopened")
    assert read_replay(log, [], 1, timestamp).alarms == []


def test_store_changes_no_time_and_no_received_message(tmp_path):
    store = IncidentStore(tmp_path / "incident.sqlite")
    event = Event("a", "urgent_message", "ana", 1e9, acknowledged_at=1e9 + 5)
    entry = MessageEntry("a", 1e9, "ana", "#all", "help", "received")
    for offset_s in (0, 100):
        store.add_event(replace(event, seen_at=2e9, acknowledged_at=None) if offset_s else event)
        store.add_message(replace(entry, timestamp=1e9 + offset_s))
        store.flush()
    assert (store.read_events(), store.read_messages(math.inf)) == ([event], [entry])


def test_message_keeps_its_arrival_when_a_wiped_node_gets_it_again(stub_node):
    stub_node.deliver_message(1, "#all", "MAYDAY", urgent=True)
    exports = []
    for _ in range(2):
        with run_gateway("web", stub_node.data_directory, "base") as gateway:
            entry = wait_for_entries(gateway)["MAYDAY"]
            exports.append((entry, send_request(gateway, "/log/messages.csv")[1]))
        (message,) = stub_node.inbox
        stub_node.inbox = [replace(message, received_at=message.received_at + 600, delay_s=600)]
    assert exports[0] == exports[1]


def test_tracks_include_radios_that_the_manifest_lacks(log):
    record_view(log, ANA)
    (feature,) = json.loads(read_export(log.store, "tracks.geojson", ["base"]))["features"]
    assert feature["properties"]["name"] == "ana"


@pytest.mark.parametrize("is_log_kept", [False, True])
def test_messages_that_the_node_no_longer_lists_are_not_called_erased(
    browser, stub_node, is_log_kept
):
    now = time.time()
    stub_node.sent_messages = [
        SentMessage(state, now - 100, "ana", state, state) for state in ("delivered", "pending")
    ]
    with run_gateway("web", stub_node.data_directory, "base") as gateway:
        port = str(gateway.port)
        with open_page(browser, gateway.address) as page:
            expect(page.locator("#message-list li")).to_have_count(2)
            gateway.process.terminate()
            gateway.process.wait()
            if not is_log_kept:
                (stub_node.data_directory / "gateways" / "incident-0.sqlite").unlink()
            stub_node.sent_messages = [
                SentMessage(str(index), now, "#all", "routine", "acknowledged")
                for index in range(MAX_SENT_MESSAGE_COUNT)
            ]
            with run_gateway("web", stub_node.data_directory, "base", "--port", port) as second:
                page.get_by_label("Show messages").select_option("Direct messages")
                expect(page.locator("#message-list .badge")).to_have_text(
                    ["✓ Delivered", "Outcome unknown: your radio no longer lists it"]
                )
                assert "restore" not in send_request(second, "/log/messages.csv")[1]


def test_page_lists_the_logged_messages_while_its_node_is_down(browser, stub_node):
    stub_node.deliver_message(1, "#all", "Spot fire")
    with run_gateway("web", stub_node.data_directory, "base") as gateway:
        wait_for_entries(gateway)
        send_request(gateway, "/log/messages.csv")
    stub_node.stop()
    with open_node_page(browser, stub_node.data_directory, "base") as page:
        expect(page.locator("#message-list p")).to_have_text(["Spot fire"])


def test_search_finds_events_before_the_newest(browser, stub_node):
    store = IncidentStore(stub_node.data_directory / "gateways" / "incident-0.sqlite")
    for index in range(2500):
        store.add_event(Event(str(index), "place", "ana", 1e9 + index, f"snag {index}"))
    store.flush()
    with open_node_page(browser, stub_node.data_directory, "base") as page:
        page.get_by_role("tab", name="Events").click()
        expect(page.locator("#event-overflow")).to_contain_text("not listed: 2301")
        for index in (0, 2100):
            page.get_by_label("Search radios").fill(f"snag {index}")
            expect(page.locator("#radio-list .text")).to_have_text([f"snag {index}"])
        page.get_by_label("Search radios").fill("snag 2500")
        expect(page.locator("#radio-list-empty")).to_be_visible()


def test_exports_mark_a_position_that_has_the_time_of_an_earlier_one(browser, stub_node):
    with open_node_page(browser, stub_node.data_directory, "base") as page:
        page.get_by_role("tab", name="Radios").click()
        row = page.locator("#radio-list li", has_text="ben")
        expect(row).to_contain_text("fix 5")
        position = Cell(Position(-33.8, 151.2), Version(1, 7, 2), None)
        fields = {"state": "gone", "position": None, "last_known": LateCells(position=position)}
        stub_node.set_view(replace(stub_node.views[2], **fields))
        expect(row).to_contain_text("fix at most 5")
        features = page.request.get(page.url + "export.geojson").json()["features"]
        assert [each["properties"]["is_fix_age_maximum"] for each in features[1:3]] == [False, True]
        waypoint = page.request.get(page.url + "export.gpx").text().split("<wpt")[3]
        assert "<time>" not in waypoint
        assert "or later" in waypoint


def test_poll_dates_a_streamed_position_although_its_age_is_loose():
    sighting = merge_view(Sighting(1, "ana"), ANA, 1, time.monotonic())
    view = create_view(1, "ana", position=(39.5, -121), fix_age_s=60, sequence=2)
    sighting = merge_streamed_view(sighting, view)
    assert sighting.get_exact_fix_time() is None
    assert merge_view(sighting, view, 1, time.monotonic()).get_exact_fix_time() is not None


def test_log_of_format_1_opens_whole(tmp_path):
    """0.5.0 recorded it and exported `report`. cho cleared its call after the gateway's stop."""
    with tarfile.open(ARCHIVE_PATH) as archive:
        archive.extractall(tmp_path, filter="data")
    store = IncidentStore(tmp_path / "mesh" / "gateways" / "incident-1.sqlite")
    reports = {name: (tmp_path / "report" / name).read_bytes().decode() for name in LOG_EXPORTS}
    for name in reports.keys() - {"events.csv"}:
        assert read_export(store, name, ("ridge", "ana", "ben", "cho")) == reports[name]
    with (
        LiveMesh(tmp_path, tmp_path / "mesh" / "scenario") as mesh,
        mesh.connect("ben") as ben,
        run_gateway("web", mesh.data_directory, "ana") as gateway,
    ):

        def list_open_alarms():
            alarms = get_json(gateway, "/api/events")["alarms"]
            return [(each["text"], each["acknowledged_at"] is None) for each in alarms]

        wait_until(lambda: list_open_alarms() == [("leg broken", False), ("MAYDAY", True)])
        ben.clear_emergency()
        wait_until(lambda: list_open_alarms() == [("MAYDAY", True)])
        assert send_request(gateway, "/log/messages.csv")[1] == reports["messages.csv"]
        rows = parse_rows(send_request(gateway, "/log/events.csv")[1])
    remaining_rows = iter(rows)  # If the clock precedes the fixture, new rows stand between.
    for old_row in parse_rows(reports["events.csv"]):
        if old_row["text"] == "leg broken":  # An active call takes any fix that is dated before it.
            (row,) = (r for r in rows if (r["kind"], r["text"]) == ("emergency", "leg broken"))
            if row["fix_time"]:
                assert row["fix_time"] <= row["seen_time"]
                old_row |= {name: row[name] for name in ("latitude", "longitude")}
        assert any(old_row.items() <= row.items() for row in remaining_rows), old_row
    assert [row["kind"] for row in rows].count("emergency") == 3

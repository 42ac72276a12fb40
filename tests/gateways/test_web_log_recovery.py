"""What the page's stored state shows after a reboot, a wipe or a restart of the node."""

import json
import time

import gpxpy
import pytest
from msgspec.structs import replace

from cellmesh.client.model import Cell, Version
from cellmesh.gateways.web import sightings
from cellmesh.gateways.web.export import encode_geojson, encode_gpx
from cellmesh.gateways.web.sightings import SightingLog
from tests.gateways.test_web_server import JSON_HEADERS, simulate_reboot
from tests.support.gateways import get_json, run_gateway, send_request
from tests.support.live_mesh import wait_until
from tests.support.stub_node import create_view, remove_cells


@pytest.mark.parametrize("has_rebooted", [False, True])
def test_exports_mark_minimum_ages(tmp_path, monkeypatch, has_rebooted):
    SightingLog(tmp_path / "page.sqlite").record_views([create_view(1, "ana")], speed=1)
    if has_rebooted:
        simulate_reboot(monkeypatch, tmp_path)
    radios = list(SightingLog(tmp_path / "page.sqlite").sightings.values())
    [waypoint] = gpxpy.parse(encode_gpx(radios, {})).waypoints
    assert waypoint.description.count("or earlier") == 2 * has_rebooted
    properties = json.loads(encode_geojson(radios, {}))["features"][0]["properties"]
    assert properties["is_fix_age_minimum"] == properties["is_heard_age_minimum"] == has_rebooted


@pytest.mark.parametrize("has_second_reboot", [False, True])
def test_logged_times_return_when_the_clock_is_corrected(tmp_path, monkeypatch, has_second_reboot):
    path, read_time = tmp_path / "page.sqlite", time.time
    log = SightingLog(path)
    log.record_views([create_view(1, "ana")], speed=1)
    expected = log.sightings[1]
    simulate_reboot(monkeypatch, tmp_path)
    monkeypatch.setattr(time, "time", lambda: read_time() - 1e8)
    log = SightingLog(path)
    log.record_views([], speed=1)
    monkeypatch.setattr(time, "time", lambda: read_time() + 3600)
    if has_second_reboot:
        sightings.BOOT_ID_PATH.write_text("third boot")
        log = SightingLog(path)
    log.record_views([], speed=1)
    actual = SightingLog(path).sightings[1]
    assert (actual.fix_at, actual.heard_at) == pytest.approx(
        (expected.fix_at, expected.heard_at), abs=1
    )


def test_expired_message_is_listed_after_a_wipe_and_gateway_restarts(stub_node):
    def list_states(gateway):
        wait_until(lambda: get_json(gateway, "/api/messages")["is_complete"])
        return [entry["state"] for entry in get_json(gateway, "/api/messages")["entries"]]

    with run_gateway("web", stub_node.data_directory, "base") as gateway:
        body = json.dumps({"recipient": "ben", "text": "pull back"})
        send_request(gateway, "/api/messages", JSON_HEADERS, body)
        stub_node.set_message_state(0, "acknowledged", is_expired=True)
        wait_until(lambda: "expired" in list_states(gateway))
    stub_node.sent_messages.clear()
    for _ in range(2):
        with run_gateway("web", stub_node.data_directory, "base") as gateway:
            assert list_states(gateway) == ["expired"]


@pytest.mark.parametrize(
    ("last_heard_s", "uptime_s", "expected"),
    [(1000, 1000, "gone"), (1000, 10, "catching_up"), (10, 1000, "catching_up")],
)
def test_unlisted_walk_in_is_gone_after_the_timeout(tmp_path, last_heard_s, uptime_s, expected):
    log = SightingLog(tmp_path / "page.sqlite")
    log.record_views([create_view(1, "ana", last_heard_s=last_heard_s)], speed=1)
    log.record_views([], speed=1, uptime_s=uptime_s)
    assert log.sightings[1].state == expected


@pytest.mark.parametrize(("peer_state", "expected"), [("catching_up", "new"), ("alive", "old")])
def test_restored_status_is_shown_once_the_node_is_in_contact(tmp_path, peer_state, expected):
    log = SightingLog(tmp_path / "page.sqlite", own_address=0)
    view = create_view(0, "base", status="new")
    log.record_views([view], speed=1)
    restored_view = replace(view, status=Cell("old", Version(1, 8, 1), None))
    log.record_views([restored_view, create_view(1, "ana", state=peer_state)], speed=1)
    assert log.sightings[0].status == expected


RUNNING_VIEW = create_view(1, "ana")
STORED_GONE_VIEW = remove_cells(RUNNING_VIEW, "gone", None)


def test_gone_report_from_a_backup_does_not_apply_to_a_radio_heard_since(tmp_path, monkeypatch):
    log = SightingLog(tmp_path / "page.sqlite")
    log.record_views([RUNNING_VIEW], speed=1)
    for _ in range(2):
        log.record_views([STORED_GONE_VIEW], speed=1)
        log.record_streamed_view(STORED_GONE_VIEW)
        assert log.sightings[1].state == "catching_up"
        log = SightingLog(tmp_path / "page.sqlite")
    later_s = time.time() + 900
    monkeypatch.setattr(time, "time", lambda: later_s)
    log.record_views([STORED_GONE_VIEW], speed=1)
    assert log.sightings[1].state == "gone"


def test_new_gone_report_applies_after_one_from_a_backup(tmp_path):
    log = SightingLog(tmp_path / "page.sqlite")
    for view in RUNNING_VIEW, STORED_GONE_VIEW, remove_cells(RUNNING_VIEW, "gone", 3):
        log.record_views([view], speed=1)
    log.record_views([STORED_GONE_VIEW], speed=1)
    assert log.sightings[1].state == "gone"


def test_stored_gone_report_from_while_no_gateway_ran_applies(tmp_path):
    for view in RUNNING_VIEW, STORED_GONE_VIEW:
        log = SightingLog(tmp_path / "page.sqlite")
        log.record_views([view], speed=1)
    assert log.sightings[1].state == "gone"

"""The page's HTTP interface: access rules, the log of sightings and the exports."""

import contextlib
import json
import shutil
import socket
import sqlite3
import subprocess
import time

import gpxpy
import msgspec
import pytest
from msgspec.structs import replace

from cellmesh.client import NodeClient
from cellmesh.client.model import MAX_SENT_MESSAGE_COUNT, LateCells
from cellmesh.errors import InputError
from cellmesh.gateways.web import sightings
from cellmesh.gateways.web.access import AccessPolicy
from cellmesh.gateways.web.sightings import SightingLog
from tests.support.gateways import get_json, read_page_radios, run_gateway, send_request
from tests.support.live_mesh import TIMEOUT_S, start_cellmesh, wait_until
from tests.support.stub_node import create_view, remove_cells

TOKEN = "a secret of 20 chars"
JSON_HEADERS = {"Content-Type": "application/json"}
MESSAGE_BODY = json.dumps({"recipient": "#all", "text": "hello"})


@pytest.fixture
def gateway(stub_node):
    with run_gateway("web", stub_node.data_directory, stub_node.name) as gateway:
        yield gateway


def test_other_origins_and_foreign_hosts_are_refused(gateway, stub_node):
    for headers in (
        {"Host": f"foreign.invalid:{gateway.port}"},
        {"Host": "localhost.foreign.invalid"},
        {"Host": "localhost:not-a-port"},
        {"Origin": "http://foreign.invalid"},
        {"Origin": "http://127.0.0.1:1"},
        {"Origin": "null"},
        {"Sec-Fetch-Site": "cross-site"},
        {"Sec-Fetch-Site": "same-site"},
    ):
        for path in ("/", "/static/main.js", "/api/radios", "/api/messages", "/export.gpx"):
            assert send_request(gateway, path, headers)[0] == 403, (path, headers)
        status, _, _ = send_request(gateway, "/api/messages", JSON_HEADERS | headers, MESSAGE_BODY)
        assert status == 403, headers
    assert stub_node.sent_messages == []

    host = f"localhost:{gateway.port}"
    headers = JSON_HEADERS | {"Host": host, "Origin": f"http://{host}"}
    status, _, response_headers = send_request(gateway, "/api/messages", headers, MESSAGE_BODY)
    assert status == 200
    assert "default-src 'none'" in response_headers["Content-Security-Policy"]
    assert len(stub_node.sent_messages) == 1


def test_invalid_requests_change_nothing(gateway, stub_node):
    for headers, body, expected_status in (
        ({"Content-Type": "text/plain"}, MESSAGE_BODY, 415),
        (JSON_HEADERS, "{", 400),
        (JSON_HEADERS, '{"recipient": "#all"}', 400),
        (JSON_HEADERS, b'{"recipient": "#all", "text": "\xff"}', 400),
        (JSON_HEADERS, '{"recipient": "#all", "text": "\\ud800"}', 400),
        (JSON_HEADERS, " " * 20_000 + MESSAGE_BODY, 413),
    ):
        assert send_request(gateway, "/api/messages", headers, body)[0] == expected_status, body
    assert send_request(gateway, "/api/messages?start_index=x")[0] == 400
    assert stub_node.sent_messages == []


def test_token_is_exchanged_for_cookie(stub_node):
    with run_gateway("web", stub_node.data_directory, "base", "--token", TOKEN) as gateway:
        for path in ("/", "/api/radios", "/?token=wrong", "/?token=%C3%A9"):
            assert send_request(gateway, path)[0] == 403
        status, _, headers = send_request(gateway, "/?" + gateway.address.partition("?")[2])
        assert (status, headers["Location"]) == (303, "/")
        assert "HttpOnly" in headers["Set-Cookie"]
        assert "SameSite=Strict" in headers["Set-Cookie"]
        cookie = headers["Set-Cookie"].partition(";")[0]
        assert send_request(gateway, "/api/radios", {"Cookie": cookie})[0] == 200
        assert send_request(gateway, "/api/radios", {"Cookie": cookie[:-1]})[0] == 403


@pytest.mark.parametrize("host", ["0.0.0.0", "::", "", "192.0.2.1", "laptop.invalid"])
def test_policy_for_other_address_needs_token(host):
    with pytest.raises(InputError, match="needs a token"):
        AccessPolicy(host, None)
    with pytest.raises(InputError, match="minimum is 16"):
        AccessPolicy(host, "short")
    assert AccessPolicy(host, TOKEN).token == TOKEN


@pytest.mark.parametrize("kind", ["web", "meshtastic"])
def test_unknown_node_and_occupied_port_are_input_errors(stub_node, kind):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        for node_name, expected_error in (
            ("bsae", "did you mean 'base'"),
            ("base", "cannot listen"),
        ):
            process = start_cellmesh(
                *("gateway", kind, "--data-directory", stub_node.data_directory),
                *("--node", node_name, "--port", listener.getsockname()[1]),
                stderr=subprocess.PIPE,
            )
            assert expected_error in process.communicate(timeout=TIMEOUT_S)[1]
            assert process.returncode == 2


def test_gateway_serves_its_log_while_node_is_down(stub_node):
    with run_gateway("web", stub_node.data_directory, "base") as gateway:
        first_snapshot = get_json(gateway, "/api/radios")
    stub_node.stop()
    with run_gateway("web", stub_node.data_directory, "base") as gateway:
        snapshot = get_json(gateway, "/api/radios")
        assert snapshot["connection_error"] == "node 'base' is not running"
        assert snapshot["radios"][2]["latitude"] == first_snapshot["radios"][2]["latitude"] == -33.9
        assert send_request(gateway, "/api/messages", JSON_HEADERS, MESSAGE_BODY)[0] == 503
        stub_node.deliver_message(1, "#all", "hello")
        stub_node.start()
        (entry,) = wait_until(lambda: get_json(gateway, "/api/messages")["entries"])
        assert entry["text"] == "hello"
        assert get_json(gateway, "/api/radios")["connection_error"] is None
        # An index of an earlier gateway process skips nothing.
        assert get_json(gateway, "/api/messages?mirror_id=old&start_index=9")["entries"] == [entry]


def test_exports_are_readable_and_keep_text(stub_node):
    stub_node.set_view(create_view(1, "ana", display_name="</name>&\x01火", position=(1.5, -2.5)))
    stub_node.set_view(create_view(3, "ridge", position=None))
    with run_gateway("web", stub_node.data_directory, "base") as gateway:
        features = get_json(gateway, "/export.geojson")["features"]
        waypoints = gpxpy.parse(send_request(gateway, "/export.gpx")[1]).waypoints
    assert features[1]["geometry"] == {"type": "Point", "coordinates": [-2.5, 1.5]}
    assert features[1]["properties"]["display_name"] == "</name>&\x01火"
    assert features[3]["geometry"] is None
    assert [(w.name, w.latitude, w.longitude) for w in waypoints] == [
        ("base", 39.4, -121.0),
        ("ana", 1.5, -2.5),
        ("ben", -33.9, 151.2),
    ]
    assert waypoints[1].description.startswith("</name>&\N{REPLACEMENT CHARACTER}火: alive;")
    assert round((waypoints[0].time - waypoints[2].time).total_seconds(), -2) == 3000


def read_exported_states(gateway):
    states = [f["properties"]["state"] for f in get_json(gateway, "/export.geojson")["features"]]
    waypoints = gpxpy.parse(send_request(gateway, "/export.gpx")[1]).waypoints
    assert [waypoint.description.split()[1].rstrip(";") for waypoint in waypoints] == states
    return states


def test_exports_call_no_radio_alive_while_node_is_down_or_cut_off(stub_node):
    for view in stub_node.views[1:]:
        stub_node.set_view(create_view(view.address, view.name, last_heard_s=420))
    stub_node.set_view(create_view(3, "ridge", state="gone", last_heard_s=1000))
    with run_gateway("web", stub_node.data_directory, "base") as gateway:
        assert read_exported_states(gateway) == ["unknown"] * 3 + ["gone"]
        stub_node.set_view(create_view(1, "ana"))
        wait_until(lambda: get_json(gateway, "/api/radios")["silence_s"] is None)
        assert read_exported_states(gateway) == ["alive"] * 3 + ["gone"]
        stub_node.stop()
        wait_until(lambda: get_json(gateway, "/api/radios")["connection_error"])
        assert read_exported_states(gateway) == ["unknown"] * 3 + ["gone"]


def test_node_restart_moves_no_time_back_and_revives_no_radio(tmp_path):
    log = SightingLog(tmp_path / "page.sqlite")
    gone_views = [create_view(i, f"radio-{i}", state="gone", last_heard_s=950) for i in (1, 2)]
    log.record_views([create_view(0, "ana", last_heard_s=5, fix_age_s=20), *gone_views], speed=1)
    expected = log.sightings
    views = [
        create_view(0, "ana", last_heard_s=240, fix_age_s=300),
        remove_cells(gone_views[0], "catching_up", None),
    ]
    log.record_views(views, speed=1)
    assert log.sightings == expected | {1: replace(expected[1], is_position_readable=False)}
    log.record_views([create_view(1, "radio-1", last_heard_s=1)], speed=1)
    assert log.sightings[1].state == "alive"
    assert log.sightings[1].heard_at > expected[1].heard_at + 900


def test_log_keeps_last_position_and_converts_ages(tmp_path):
    path = tmp_path / "page.sqlite"
    view = create_view(0, "ana", fix_age_s=1200, last_heard_s=None, status="resting")
    start_time = time.time()
    SightingLog(path).record_views([view], speed=10)
    SightingLog(path).record_views([remove_cells(view, "gone", 900)], speed=10)
    log = SightingLog(path)
    sighting = log.sightings[0]
    assert (sighting.state, sighting.latitude, sighting.longitude) == ("gone", 39.4, -121.0)
    assert sighting.status == "resting"
    assert start_time - 120 <= sighting.fix_at <= time.time() - 120
    assert start_time - 90 <= sighting.heard_at <= time.time() - 90

    log.record_views([create_view(0, "ana", fix_age_s=None)], speed=10)
    assert (log.sightings[0].fix_at, log.sightings[0].status) == (sighting.fix_at, "resting")
    log.record_views([create_view(0, "ana", position=(1, 2), fix_age_s=None)], speed=10)
    assert log.sightings[0].fix_at == sighting.fix_at  # The earliest that it can be.
    log.record_views([], speed=10)
    assert (log.sightings[0].state, log.sightings[0].latitude) == ("catching_up", 1)


def test_unreadable_log_is_reported_and_kept(tmp_path):
    path = tmp_path / "page.sqlite"
    with contextlib.closing(sqlite3.connect(path)) as database:
        database.execute("PRAGMA user_version = 9")
    with pytest.raises(InputError, match="format_version=9"):
        SightingLog(path)
    path.write_bytes(b"corrupt" * 100)
    with pytest.raises(InputError, match="cannot read the page's log"):
        SightingLog(path)
    assert path.read_bytes() == b"corrupt" * 100


def test_log_keeps_texts_that_a_restarted_node_withholds(tmp_path):
    log = SightingLog(tmp_path / "page.sqlite")
    log.record_views([create_view(0, "ana", display_name="Ana", status="need help")], speed=1)
    log.record_views([create_view(0, "ana", display_name=None, status=None)], speed=1)
    assert (log.sightings[0].display_name, log.sightings[0].status) == ("Ana", "need help")
    log.record_views([create_view(0, "ana", status="safe")], speed=1)
    assert log.sightings[0].status == "safe"


def test_log_has_cells_that_arrive_with_the_gone_report(gateway, stub_node):
    final_view = create_view(1, "ana", position=(39.5, -121.5), sequence=2, status="leaving")
    stub_node.views[1] = remove_cells(final_view, "gone", 1)
    stub_node.publish_change("nodes", final_view)
    stub_node.publish_change("nodes", stub_node.views[1])
    stub_node.deliver_message(2, "#all", "marker")
    wait_until(lambda: get_json(gateway, "/api/messages")["entries"])
    radio = read_page_radios(gateway)["ana"]
    assert (radio["state"], radio["latitude"], radio["status"]) == ("gone", 39.5, "leaving")
    assert radio["fix_at"] <= time.time() - 20


def test_log_has_a_status_that_arrives_after_the_gone_report(gateway, stub_node):
    view = create_view(1, "ana", sequence=2, status="need help")
    stub_node.views[1] = gone_view = remove_cells(view, "gone", 1)
    late_view = msgspec.structs.replace(gone_view, late_cells=LateCells(status=view.status))
    for change in (gone_view, late_view):
        stub_node.publish_change("nodes", change)
    wait_until(lambda: read_page_radios(gateway)["ana"]["status"] == "need help")
    assert read_page_radios(gateway)["ana"]["state"] == "gone"


def test_log_keeps_a_late_status_when_the_node_dies(gateway, stub_node):
    def publish_and_stop():
        stub_node.publish_change("nodes", late_view)
        stub_node.stop()

    view = create_view(1, "ana", sequence=2, status="need help")
    late_view = msgspec.structs.replace(
        remove_cells(view, "gone", 1), late_cells=LateCells(status=view.status)
    )
    stub_node.handle_list_request = publish_and_stop  # That poll gets no response.
    wait_until(lambda: get_json(gateway, "/api/radios")["connection_error"])
    (path,) = (stub_node.data_directory / "gateways").glob("page-*.sqlite")
    assert SightingLog(path).sightings[1].status == "need help"


def test_position_that_no_poll_has_shown_keeps_its_fix_time(stub_node):
    view = create_view(1, "ana")
    stub_node.views[1] = gone_view = remove_cells(view, "gone", 1000)
    started_at = time.time()
    with run_gateway("web", stub_node.data_directory, "base") as gateway:
        stub_node.publish_change("nodes", view)
        stub_node.set_view(replace(gone_view, last_known=LateCells(position=view.position)))
        wait_until(lambda: read_page_radios(gateway)["ana"]["latitude"])
        wait_until(lambda: not read_page_radios(gateway)["ana"]["is_fix_age_minimum"])
        assert started_at - 20 <= read_page_radios(gateway)["ana"]["fix_at"] <= time.time() - 20


def test_log_keeps_only_newer_streamed_cells_when_the_node_dies(gateway, stub_node):
    def publish_and_stop():
        stub_node.publish_change("nodes", create_view(1, "ana", position=(39.5, -121), sequence=2))
        stub_node.publish_change("nodes", create_view(2, "ben", position=(10, -121), sequence=0))
        stub_node.stop()

    stub_node.handle_list_request = publish_and_stop  # That poll gets no response.
    wait_until(lambda: get_json(gateway, "/api/radios")["connection_error"])
    (path,) = (stub_node.data_directory / "gateways").glob("page-*.sqlite")
    stored = SightingLog(path).sightings
    assert stored[1].latitude == 39.5
    assert stored[1].fix_at <= time.time() - 20
    assert stored[2].latitude == stub_node.views[2].position.value.latitude


def test_streamed_cell_is_stored_before_the_next_poll(gateway, stub_node):
    def read_log_and_publish():
        (path,) = (stub_node.data_directory / "gateways").glob("page-*.sqlite")
        latitudes.append(SightingLog(path).sightings[1].latitude)
        stub_node.publish_change("nodes", create_view(1, "ana", position=(39.5, -121), sequence=2))

    latitudes, stub_node.handle_list_request = [], read_log_and_publish
    wait_until(lambda: len(latitudes) > 1)
    assert latitudes[1] == 39.5


def test_log_is_written_whole_after_its_directory_is_replaced(tmp_path):
    path = tmp_path / "gateways" / "page.sqlite"
    log = SightingLog(path)
    log.record_views([create_view(0, "ana", state="gone", last_heard_s=950)], speed=3)
    shutil.rmtree(path.parent)
    log.record_views([create_view(1, "ben")], speed=3)
    assert SightingLog(path).sightings == log.sightings
    assert len(log.sightings) == 2


def test_second_shutdown_of_a_gone_radio_leaves_it_gone(tmp_path, monkeypatch):
    def record_view(now, last_heard_s):
        monkeypatch.setattr(time, "time", lambda: now)
        log.record_views([remove_cells(create_view(0, "ana"), "gone", last_heard_s)], speed=1)
        return log.sightings[0].state

    log = SightingLog(tmp_path / "page.sqlite")
    assert record_view(1000, 5) == "gone"
    assert record_view(1030, 5) == "gone"  # It was repeating its shutdown notice.
    assert record_view(1200, 60) == "gone"
    assert record_view(1400, 260) == "gone"


@pytest.mark.parametrize(
    ("logged_age_s", "last_heard_s", "expected"),
    [(1000, 1000, "gone"), (1000, 950, "gone"), (100, 120, "gone"), (1000, 20, "catching_up")],
)
def test_only_new_evidence_ends_a_logged_gone_state(tmp_path, logged_age_s, last_heard_s, expected):
    log, view = SightingLog(tmp_path / "page.sqlite"), create_view(0, "ana")
    log.record_views([remove_cells(view, "gone", logged_age_s)], speed=1)
    log.record_views([remove_cells(view, "catching_up", last_heard_s)], speed=1)
    assert log.sightings[0].state == expected


def test_speed_is_kept_while_node_is_down(stub_node):
    stub_node.speed = 3
    with run_gateway("web", stub_node.data_directory, "base"):
        pass
    stub_node.stop()
    with run_gateway("web", stub_node.data_directory, "base") as gateway:
        assert get_json(gateway, "/api/radios")["speed"] == 3


def test_inbox_entry_is_no_evidence_of_contact(stub_node):
    for view in stub_node.views[1:]:
        stub_node.set_view(create_view(view.address, view.name, last_heard_s=420))
    stub_node.deliver_gap(1, 1, 2)  # The node's own timer causes these.
    stub_node.deliver_message(1, "#all", "held behind the gap", delay_s=420)
    with run_gateway("web", stub_node.data_directory, "base") as gateway:
        wait_until(lambda: len(get_json(gateway, "/api/messages")["entries"]) == 2)
        assert get_json(gateway, "/api/radios")["silence_s"] >= 420


def test_gpx_names_the_radios_that_it_omits(stub_node):
    stub_node.set_view(create_view(1, "ana", position=None, state="gone"))
    with run_gateway("web", stub_node.data_directory, "base") as gateway:
        document = gpxpy.parse(send_request(gateway, "/export.gpx")[1])
    assert document.description == "No known position, and so no waypoint: ana (gone; fell silent)"


def test_messages_that_the_node_has_lost_are_marked(gateway, stub_node):
    def get_states():
        entries = get_json(gateway, "/api/messages")["entries"]
        return list({entry["key"]: entry["state"] for entry in entries}.values())

    for recipient in ("#all", "ben", "ben", "#all", "ben"):
        body = json.dumps({"recipient": recipient, "text": "pull back"})
        assert send_request(gateway, "/api/messages", JSON_HEADERS, body)[0] == 200
    for index, state in ((2, "acknowledged"), (3, "acknowledged"), (4, "delivered")):
        stub_node.set_message_state(index, state)
    wait_until(lambda: "delivered" in get_states())
    stub_node.stop()
    wait_until(lambda: get_json(gateway, "/api/radios")["connection_error"])
    del stub_node.sent_messages[1:]
    stub_node.start()
    wait_until(lambda: get_json(gateway, "/api/radios")["connection_error"] is None)
    assert get_states() == ["pending", "lost", "lost", "acknowledged", "delivered"]


def test_lost_message_is_listed_after_a_restart_of_the_gateway(stub_node):
    with run_gateway("web", stub_node.data_directory, "base") as gateway:
        send_request(gateway, "/api/messages", JSON_HEADERS, MESSAGE_BODY)
        wait_until(lambda: get_json(gateway, "/api/messages")["entries"])
    stub_node.sent_messages.clear()
    with run_gateway("web", stub_node.data_directory, "base") as gateway:
        wait_until(lambda: get_json(gateway, "/api/messages")["is_complete"])
        entries = get_json(gateway, "/api/messages")["entries"]
    assert [entry["state"] for entry in entries[-1:]] == ["lost"]


@pytest.mark.parametrize(
    ("case", "expected"),
    [
        ("wiped", ["lost"]),
        ("delivered, then wiped", ["delivered"]),
        ("evicted", ["evicted"]),
        ("kept", ["pending"]),
    ],
)
def test_state_of_an_unfinished_message_in_later_gateways(stub_node, case, expected):
    def list_states():
        with run_gateway("web", stub_node.data_directory, "base") as gateway:
            wait_until(lambda: get_json(gateway, "/api/messages")["is_complete"])
            entries = get_json(gateway, "/api/messages")["entries"]
        last_entries = {entry["key"]: entry for entry in entries}.values()
        return [entry["state"] for entry in last_entries if entry["text"] == "pull back"]

    with NodeClient(stub_node.data_directory, "base") as node:
        message = node.send_message("ben", "pull back")
    assert list_states() == ["pending"]
    if case == "delivered, then wiped":
        stub_node.set_message_state(0, "delivered")
        assert list_states() == ["delivered"]
    if case != "kept":
        stub_node.sent_messages.clear()
    if case == "evicted":
        stub_node.sent_messages.extend(
            replace(message, message_id=f"later-{index}", text="later", sent_at=message.sent_at + 1)
            for index in range(MAX_SENT_MESSAGE_COUNT)
        )
    assert [list_states(), list_states()] == [expected, expected]


def test_another_mesh_in_the_data_directory_is_refused(gateway, stub_node):
    manifest_path = stub_node.data_directory / "mesh.json"
    manifest = json.loads(manifest_path.read_bytes())
    (stub_node.data_directory / "new.json").write_text(json.dumps(manifest | {"mesh_id": "new"}))
    (stub_node.data_directory / "new.json").replace(manifest_path)
    stub_node.stop()
    stub_node.start()
    assert send_request(gateway, "/api/messages", JSON_HEADERS, MESSAGE_BODY)[0] == 503
    wait_until(lambda: "another mesh" in str(get_json(gateway, "/api/radios")["connection_error"]))


def simulate_reboot(monkeypatch, tmp_path):
    (tmp_path / "boot_id").write_text("another boot")
    monkeypatch.setattr(sightings, "BOOT_ID_PATH", tmp_path / "boot_id")


@pytest.mark.parametrize("has_rebooted", [False, True])
def test_clock_step_between_two_gateways_makes_no_fix_fresher(tmp_path, monkeypatch, has_rebooted):
    path, read_time = tmp_path / "page.sqlite", time.time
    SightingLog(path).record_views([create_view(0, "ana", fix_age_s=900)], speed=1)
    monkeypatch.setattr(time, "time", lambda: read_time() - 600)
    if has_rebooted:
        simulate_reboot(monkeypatch, tmp_path)
    fix_at = SightingLog(path).sightings[0].fix_at
    assert time.time() - fix_at >= 900


def test_ages_from_the_node_replace_those_from_before_a_reboot(tmp_path, monkeypatch):
    path = tmp_path / "page.sqlite"
    SightingLog(path).record_views([create_view(0, "ana", fix_age_s=10, last_heard_s=10)], speed=1)
    simulate_reboot(monkeypatch, tmp_path)
    SightingLog(path).record_views([], speed=1)
    log = SightingLog(path)
    assert (log.sightings[0].is_fix_age_minimum, log.sightings[0].is_heard_age_minimum) == (
        True,
        True,
    )
    log.record_views([create_view(0, "ana", fix_age_s=800, last_heard_s=700)], speed=1)
    sighting = log.sightings[0]
    assert not (sighting.is_fix_age_minimum or sighting.is_heard_age_minimum)
    assert time.time() - sighting.fix_at >= 800
    assert time.time() - sighting.heard_at >= 700


def test_ages_continue_when_the_clock_is_set_back(tmp_path, monkeypatch):
    path, read_time = tmp_path / "page.sqlite", time.time
    log = SightingLog(path)
    view = create_view(0, "ana", fix_age_s=300, last_heard_s=200)
    log.record_views([view], speed=1)
    monkeypatch.setattr(time, "time", lambda: read_time() - 600)
    assert 300 <= time.time() - SightingLog(path).sightings[0].fix_at < 600
    with monkeypatch.context() as patch:
        simulate_reboot(patch, tmp_path)
        sighting = SightingLog(path).sightings[0]
        assert sighting.is_fix_age_minimum  # It cannot measure the whole step.
        assert 300 <= time.time() - sighting.fix_at < 600
    assert 300 <= time.time() - log.sightings[0].fix_at < 600
    log.record_views([remove_cells(view, "gone", None)], speed=1)
    for sighting in (log.sightings[0], SightingLog(path).sightings[0]):
        assert 300 <= time.time() - sighting.fix_at < 600
        assert 200 <= time.time() - sighting.heard_at < 500


def test_response_that_is_read_late_makes_no_radio_fresher(stub_node):
    def delay_response():
        request_times.append(time.time())
        time.sleep(1)

    request_times, stub_node.handle_list_request = [], delay_response
    with run_gateway("web", stub_node.data_directory, "base") as gateway:
        radio = read_page_radios(gateway)["ana"]
        assert radio["heard_at"] <= request_times[-1] - 5
        assert radio["fix_at"] <= request_times[-1] - 20

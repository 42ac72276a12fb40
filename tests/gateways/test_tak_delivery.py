"""What TAK users get after an outage, and what the gateway makes of real clients' events."""

import re
import secrets
import shutil
import subprocess

import pytest
from lxml import etree
from msgspec.structs import replace

from cellmesh.client import requests
from cellmesh.client.model import LateCells
from cellmesh.errors import InputError
from cellmesh.gateways.bridge.bridge import open_bridge
from cellmesh.gateways.bridge.items import Outage, Request
from cellmesh.gateways.follower import locate_node
from cellmesh.gateways.presentation import compute_centre
from cellmesh.gateways.tak import alerts
from cellmesh.gateways.tak.parsing import get_timestamp, is_map_item, parse_place
from cellmesh.gateways.tak.replay import ReplayLog
from cellmesh.scenario.geometry import compute_distance_m
from tests.support.live_mesh import LiveMesh, wait_until
from tests.support.open_bugs import check_limit, expect_miss
from tests.support.scripted_servers import ScriptedTakServer
from tests.support.servers import BridgeGateway, Taky, find_program, write_certificate
from tests.support.stub_node import add_emergency, create_place_cell, remove_cells
from tests.support.tak_user import TakUser, format_event, get_remarks

ALERT_DETAIL = '<link uid="u" relation="p-p"/><emergency type="911 Alert">Dana</emergency>'


class MessageLostError(AssertionError):
    pass


@pytest.fixture
def taky(tmp_path):
    with Taky(tmp_path / "taky") as server:
        yield server


@pytest.fixture
def server():
    with ScriptedTakServer() as server:
        yield server


def start_gateway(node, server, *options, name="base"):
    return BridgeGateway("tak", node.data_directory, name, server.url, *options)


def set_year(event, year):
    """Return `event` as from a client whose clock is in `year`."""
    return re.sub(r'(time|start)="\d{4}-\d\d-\d\d', rf'\1="{year}-01-01', event)


def format_marker(name, latitude):
    return format_event("m1", "a-h-G", f'<contact callsign="{name}"/>', (latitude, -121.02))


def list_place_names(node):
    return [each.place.name for each in node.list_places()]


def list_alert_types(user):
    """Report, and return the alerts up to the reply to a later request. See `refuse_deletion`."""
    user.report_position(39.5, -121.5)
    for _ in range(2):  # The first reply may precede the alerts of its own batch.
        user.send_gateway_chat(f"delete {(name := secrets.token_hex(4))}")
        user.wait_for_chat(name)
    return [each.etype for each in user.events if each.etype.startswith("b-a-o")]


def refuse_deletion(request):
    if isinstance(request, requests.DeletePlace):
        raise InputError("no such place")


def test_user_who_was_briefly_disconnected_gets_what_it_missed(stub_node, taky):
    stub_node.set_view(
        replace(stub_node.views[1], places={"place_0": create_place_cell(1, "Zone", (39, -121))})
    )
    with start_gateway(stub_node, taky), TakUser(taky, "Eli") as witness:
        with TakUser(taky) as user:
            uid = user.wait_for_marker("Zone").uid
        stub_node.set_view(
            replace(stub_node.views[1], places={"place_0": create_place_cell(2, "")})
        )
        witness.wait_for_deletion(uid)
        stub_node.deliver_message(1, "#all", "mayday", urgent=True)
        witness.wait_for_chat("mayday")
        with TakUser(taky) as user:
            user.wait_for_chat("mayday")
            user.wait_for_deletion(uid)
            assert "Zone" not in str([etree.tostring(each.as_element) for each in user.events])


@pytest.mark.xfail(strict=True, raises=MessageLostError, reason="taky stores no chat or alert")
def test_alert_from_while_the_gateway_was_stopped_reaches_the_mesh(stub_node, taky):
    with start_gateway(stub_node, taky) as gateway, TakUser(taky) as user:
        user.wait_for_marker("ridge")
        gateway.kill()
        user.send_alert(39.5, -121.5)
        user.wait_for_pong()
        gateway.start()
        user.wait_for_chat("send it again")  # The loss is never silent.
        user.send_chat("end")
        wait_until(lambda: stub_node.sent_messages and "end" in stub_node.sent_messages[-1].text)
    if len(stub_node.sent_messages) == 1:
        raise MessageLostError


@pytest.mark.xfail(strict=True, raises=MessageLostError, reason="taky routes by the room's name")
def test_broadcast_with_a_translated_room_name_passes_taky(stub_node, taky):
    with start_gateway(stub_node, taky), TakUser(taky) as user:
        user.wait_for_marker("ridge")
        user.send_chat("Weg frei", room_name="Alle Chaträume")
        user.send_gateway_chat("#all: end")  # The documented alternative.
        wait_until(lambda: stub_node.sent_messages and "end" in stub_node.sent_messages[-1].text)
    if len(stub_node.sent_messages) == 1:
        raise MessageLostError


@pytest.mark.parametrize("report_interval_s", [3, 10, 55])
@pytest.mark.parametrize("lost_duration_s", [0, 20, 100, 5000])
def test_user_whose_link_loses_each_replay_gets_a_chat_later(report_interval_s, lost_duration_s):
    """The user's reports arrive throughout, so none goes stale."""
    log, item = ReplayLog(), Outage(0, 1)
    log.record_report("uid", 60, 0)
    log.take_replay(0)
    log.record_item(item, None)
    send_times_s = []
    for now_s in range(1, 86_400):
        if now_s % report_interval_s == 0:
            log.record_report("uid", 60, now_s)
        if log.take_replay(now_s, now_s >= log.replay_time_s):
            send_times_s.append(now_s)
    arrival_time_s = min((each for each in send_times_s if each > lost_duration_s), default=None)
    assert arrival_time_s and arrival_time_s <= 2 * lost_duration_s + 16
    assert len(send_times_s) <= 15


def test_user_gets_a_chat_at_its_third_report_and_after_a_stale_one():
    log, item = ReplayLog(), Outage(0, 1)

    def take_replay(now_s):
        log.record_report("uid", 60, now_s)
        return log.take_replay(now_s)

    for now_s in (0, 10, 20):
        take_replay(now_s)
    log.record_item(item, None)
    assert take_replay(30) == take_replay(40) == take_replay(50) == [item]
    assert log.take_replay(190) == [item] and log.take_replay(195) == []
    assert take_replay(200) == [item]  # Its last report is stale, and no repeat is due.


def test_repeat_does_not_overtake_the_replay_of_a_reconnected_user():
    log, first, second = ReplayLog(), Outage(0, 1), Outage(1, 2)
    for uid in ("absent", "present"):
        log.record_report(uid, 300, 0)
    log.take_replay(0)
    for now_s, item in ((1, first), (20, second)):
        log.record_item(item, None)
        log.take_replay(now_s)
    log.record_report("present", 300, 33)
    log.take_replay(33)
    log.record_report("absent", 300, 34)
    assert log.replay_time_s > 35  # The first repeat of `second` is due earlier.
    assert log.take_replay(35, serves_reports=False) == [first, second]


def test_chat_is_repeated_without_a_report(stub_node, server):
    with start_gateway(stub_node, server):
        server.accept_connection()
        stub_node.deliver_message(1, "#all", "Fall back")
        server.wait_for_chat("Fall back")
        server.events.clear()
        server.wait_for_chat("Fall back")


def test_repeat_of_a_refused_alert_is_sent(stub_node, server):
    def refuse_message(request):
        if isinstance(request, requests.SendMessage):
            raise InputError("this radio is revoked")

    stub_node.handle_request = refuse_message
    with start_gateway(stub_node, server):
        server.accept_connection()
        server.send_events(format_event("u-9-1-1", "b-a-o-tbl", ALERT_DETAIL, (39, -121)))
        server.wait_for_chat("Not sent")
        stub_node.handle_request = lambda request: None
        server.send_events(format_event("u-9-1-1", "b-a-o-tbl", ALERT_DETAIL, (39, -121)))
        assert wait_until(lambda: stub_node.sent_messages)[0].urgent


def test_repeated_confirmation_names_and_dates_its_own_alert(stub_node, server):
    with start_gateway(stub_node, server):
        server.accept_connection()
        server.send_events(format_event("u-9-1-1", "b-a-o-tbl", ALERT_DETAIL, (39, -121)))
        (message,) = wait_until(lambda: stub_node.sent_messages)
        server.accept_connection()
        stub_node.set_message_state(0, "acknowledged")
        server.wait_for_chat("Z at 39.00000, -121.00000.")
    (chat,) = (each for each in server.events if "holds" in each.findtext("detail/remarks", ""))
    assert get_timestamp(chat, "time") <= message.sent_at


def test_alert_after_an_outage_or_with_a_first_position_is_no_repeat(stub_node, server):
    with start_gateway(stub_node, server):
        server.accept_connection()
        for position in ((0, 0), (39, -121), (39, -121)):
            server.send_events(format_event("u-9-1-1", "b-a-o-tbl", ALERT_DETAIL, position))
        wait_until(lambda: len(stub_node.sent_messages) == 2)
        server.accept_connection()  # The gateway has missed the cancellation.
        server.send_events(format_event("u-9-1-1", "b-a-o-tbl", ALERT_DETAIL, (39.5, -121)))
        wait_until(lambda: "39.5" in stub_node.sent_messages[-1].text)
    assert len(stub_node.sent_messages) == 3


@pytest.mark.parametrize("max_urgent_count", [0, 6])
def test_position_updates_leave_the_urgent_limit_to_new_alerts(
    stub_node, monkeypatch, max_urgent_count
):
    """An update is urgent only if the alert has yet to raise an alarm."""

    def send_alert(uid, latitude):
        count = len(stub_node.sent_messages)
        event = format_event(uid, "b-a-o-tbl", ALERT_DETAIL, (latitude, -121))
        receiver.handle_alert(etree.fromstring(set_year(event, 2000 + count).encode()))
        wait_until(lambda: all(each.state != "queued" for each in bridge.feed.list_items(Request)))
        return stub_node.sent_messages[count].urgent

    monkeypatch.setattr(alerts, "MIN_UPDATE_INTERVAL_S", 0)
    stub_node.max_urgent_count = max_urgent_count
    with open_bridge(locate_node(stub_node.data_directory, "base"), "tak") as bridge:
        receiver = alerts.AlertReceiver(bridge, "#all")
        flags = [send_alert("u-9-1-1", 39)]
        stub_node.max_urgent_count = 6
        flags += [send_alert("u-9-1-1", 39 + index / 100) for index in range(1, 8)]
        assert send_alert("v-9-1-1", 38)
    assert flags == [index == (0 if max_urgent_count else 1) for index in range(8)]


def test_confirmation_says_that_an_alert_over_the_limit_raised_no_alarm(stub_node, server):
    stub_node.max_urgent_count = 0
    with start_gateway(stub_node, server):
        server.accept_connection()
        server.send_events(format_event("u-9-1-1", "b-a-o-tbl", ALERT_DETAIL, (39, -121)))
        wait_until(lambda: stub_node.sent_messages)
        stub_node.set_message_state(0, "acknowledged")
        server.wait_for_chat("raises no new alarm")


@pytest.mark.parametrize("is_gateway_restarted", [False, True])
def test_call_that_ended_during_a_users_absence_alarms_only_that_user(
    stub_node, taky, is_gateway_restarted
):
    def set_call(sequence, text):
        stub_node.set_view(add_emergency(stub_node.views[1], sequence, text, active=bool(text)))

    stub_node.handle_request = refuse_deletion
    set_call(1, "last month")
    set_call(2, "")
    with start_gateway(stub_node, taky) as gateway, TakUser(taky, "Eli") as witness:
        witness.wait_for_marker("ana")
        with TakUser(taky) as user:
            assert "b-a-o-tbl" not in list_alert_types(user)
        set_call(3, "trapped")
        witness.wait_for_marker("ana-Alert", "trapped")
        list_alert_types(witness)
        set_call(4, "")
        witness.wait_for_chat('"trapped" of ana has ended')
        alert_count = list_alert_types(witness).count("b-a-o-tbl")
        if is_gateway_restarted:
            gateway.stop()
            gateway.start()
            witness.wait_for_chat("The gateway was disconnected")
        with TakUser(taky) as user, TakUser(taky, "Fay") as new_user:
            event = user.wait_for_marker("ana-Alert", "trapped")
            assert (event.point.lat, event.point.lon) == (39.41, -121.02)
            types = list_alert_types(user)
            assert (types.count("b-a-o-tbl"), types[-1]) == (1, "b-a-o-can")
            assert "b-a-o-tbl" not in list_alert_types(new_user)
        assert list_alert_types(witness).count("b-a-o-tbl") == alert_count


@pytest.mark.parametrize(
    "sends_receipts",
    [True, pytest.param(False, marks=expect_miss("nothing shows that such a user was connected"))],
)
def test_connected_user_gets_no_alert_after_the_end_of_a_call(stub_node, taky, sends_receipts):
    stub_node.handle_request = refuse_deletion
    with start_gateway(stub_node, taky), TakUser(taky, "Eli", sends_receipts) as user:
        user.wait_for_marker("ana")
        with TakUser(taky, "Fay", sends_receipts) as absent_user:
            assert list_alert_types(absent_user) == list_alert_types(user) == []
        stub_node.set_view(add_emergency(stub_node.views[1], 1, "trapped"))
        user.wait_for_marker("ana-Alert", "trapped")
        stub_node.set_view(add_emergency(stub_node.views[1], 2, "", active=False))
        user.wait_for_chat('"trapped" of ana has ended')
        with TakUser(taky, "Fay", sends_receipts) as absent_user:
            assert list_alert_types(absent_user).count("b-a-o-tbl") == 1
        types = list_alert_types(user)
    assert types[-1] == "b-a-o-can"
    check_limit([types[types.index("b-a-o-can") :].count("b-a-o-tbl")], promised=0, tolerated=1)


def test_broadcast_with_a_translated_room_name_is_sent(stub_node, server):
    chat = '<__chat id="All Chat Rooms" chatroom="Alle Chaträume" senderCallsign="Dana"/>'
    with start_gateway(stub_node, server):
        server.accept_connection()
        server.send_events(format_event("1", "b-t-f", f"{chat}<remarks>Weg frei</remarks>"))
        (message,) = wait_until(lambda: stub_node.sent_messages)
    assert (message.recipient, message.text) == ("#all", "Dana: Weg frei")


def test_dismissed_place_stays_deleted_after_a_restart(stub_node, server):
    places = {"place_0": create_place_cell(1, "Zone", (39, -121))}
    view = remove_cells(stub_node.views[1], "gone", 900)
    stub_node.set_view(replace(view, last_known=LateCells(places=places)))
    with start_gateway(stub_node, server) as gateway:
        server.accept_connection()
        uid = server.wait_for_event(type="b-m-p-s-m").get("uid")
        ping_count = server.ping_count
        stub_node.deliver_message(1, "#all", "any")
        wait_until(lambda: server.ping_count > ping_count)
        chat = f'<__chat id="{server.events[0].get("uid")}"/><remarks>dismiss zone</remarks>'
        server.send_events(format_event("1", "b-t-f", chat))
        server.wait_for_event(uid=f"{uid}-end")
        gateway.stop()
        server.close_connection()
        server.events.clear()
        gateway.start()
        server.accept_connection()
        server.wait_for_event(uid=f"{uid}-end")


@pytest.mark.parametrize("is_deletion", [False, True])
def test_change_of_a_radios_place_is_undone_with_a_notice(stub_node, server, is_deletion):
    places = {"place_0": create_place_cell(1, "Zone", (39.5, -121))}
    stub_node.set_view(replace(stub_node.views[1], places=places))
    with start_gateway(stub_node, server):
        server.accept_connection()
        marker = server.wait_for_event(type="b-m-p-s-m")
        server.events.clear()
        event = set_year(etree.tostring(marker).decode().replace("39.5", "39.6"), 2090)
        event = event.replace('__cellmesh time="2090', '__cellmesh time="2020')
        link = f'<link uid="{marker.get("uid")}"/><__forcedelete/>'
        server.send_events(format_event("x", "t-x-d-d", link) if is_deletion else event)
        server.wait_for_chat("which only ana can change")
        assert server.wait_for_event(uid=marker.get("uid")).find("point").get("lat") == "39.5"


def test_imported_place_follows_the_mesh_under_its_own_uid(tmp_path, server):
    with (
        LiveMesh(tmp_path) as mesh,
        start_gateway(mesh, server, name="ana"),
        mesh.connect("ana") as ana,
    ):
        server.accept_connection(set_year(format_marker("Snag", 39.371), 2090))
        wait_until(lambda: list_place_names(ana) == ["Snag"])
        server.send_events(format_marker("Wires", 39.372))  # By a user with an earlier clock.
        wait_until(lambda: list_place_names(ana) == ["Wires"])

        server.accept_connection()  # The server has lost its markers.
        # The gateway may hear of the node's change after this test has.
        path = "detail/contact[@callsign='Wires']"
        wait_until(lambda: server.wait_for_event(uid="m1").find(path) is not None)
        marker = server.wait_for_event(uid="m1", type="a-h-G")
        ana.set_place("Wires", [(39.375, -121.02)])
        wait_until(lambda: server.wait_for_event(uid="m1").find("point").get("lat") == "39.375")

        ana.delete_place("Wires")
        assert server.wait_for_event(type="t-x-d-d").find("detail/link").get("uid") == "m1"
        server.accept_connection(etree.tostring(marker).decode())  # Its own event is no import.
        server.send_events(format_marker("Last", 39.373).replace('"m1"', '"m2"'))
        wait_until(lambda: "Last" in list_place_names(ana))
        assert list_place_names(ana) == ["Last"]


def test_position_follows_live_reports_but_no_stored_one_whatever_the_clock(tmp_path, server):
    def format_report(latitude):
        detail = '<contact callsign="Dana" endpoint="*:-1:stcp"/>'
        return format_event("u", "a-f-G-U-C", detail, (latitude, -121.02), "m-g")

    with (
        LiveMesh(tmp_path) as mesh,
        start_gateway(mesh, server, "--position-from", "Dana", name="ana"),
        mesh.connect("ana") as ana,
    ):
        server.accept_connection(set_year(format_report(39.39), 2090), format_marker("Snag", 39.4))
        wait_until(lambda: list_place_names(ana))
        fix = ana.get_node("ana").position
        assert fix is None or fix.value.latitude < 39.38
        server.send_events(set_year(format_report(39.385), 2001))
        wait_until(lambda: (fix := ana.get_node("ana").position) and fix.value.latitude > 39.38)


def parse_shape(event_type, shape, position=(39.4, -121.1)):
    text = format_event("s", event_type, f"<shape>{shape}</shape>", position, "h-e")
    event = etree.fromstring(text.encode())
    assert is_map_item(event)
    return parse_place(event)


@pytest.mark.parametrize("centre", [(39.4, -121.1), (-16.8, 179.9999)])
@pytest.mark.parametrize(
    ("event_type", "rings", "expected_radii_m"),
    [
        ("u-d-c-c", [(200, 200, 360)], (200, 200)),
        ("u-r-b-c-c", [(100, 100, 360), (200, 200, 360)], (200, 200)),
        ("u-d-c-e", [(600, 200, 90)], (100, 300)),
    ],
)
def test_circle_and_ellipse_become_polygons(centre, event_type, rings, expected_radii_m):
    shape = "".join('<ellipse major="{}" minor="{}" angle="{}"/>'.format(*each) for each in rings)
    place = parse_shape(event_type, shape, centre)
    northmost = max(place.points, key=lambda each: each.latitude)
    distances_m = [
        compute_distance_m(centre, (each.latitude, each.longitude))
        for each in (northmost, *place.points, compute_centre(place))
    ]
    assert (distances_m[0], max(distances_m)) == pytest.approx(expected_radii_m, abs=1)
    assert distances_m[-1] < 1


@pytest.mark.parametrize("shape", ["", '<ellipse major="nan" minor="1"/>', '<ellipse major="x"/>'])
def test_invalid_circle_has_no_points(shape):
    assert not parse_shape("u-d-c-c", shape).points


@pytest.mark.parametrize(("closed", "expected_count"), [("true", 3), ("false", 0)])
def test_polyline_of_a_marker_is_its_outline(closed, expected_count):
    points = ((39.4, -121.1), (39.41, -121.1), (39.41, -121.11))
    vertices = "".join('<vertex lat="{}" lon="{}"/>'.format(*each) for each in points)
    place = parse_shape("a-u-G", f'<polyline closed="{closed}">{vertices}</polyline>')
    assert len(place.points) == expected_count


@pytest.mark.parametrize(
    ("file_name", "password", "expected_text"),
    [
        ("user.p12", "100%sure", "Resumed with tls://"),
        ("user.p12", "", "needs its password in PYTAK_TLS_CLIENT_PASSWORD"),
        ("user.p12", "wrong", "Invalid password"),
        ("both.pem", "", "Resumed with tls://"),
    ],
)
def test_forms_of_the_client_certificate(tmp_path, stub_node, file_name, password, expected_text):
    certificate_path, key_path = write_certificate(tmp_path)
    command = [find_program("openssl"), "pkcs12", "-export", "-passout", "pass:100%sure"]
    command += ["-in", certificate_path, "-inkey", key_path, "-out", tmp_path / "user.p12"]
    subprocess.run(command, check=True)
    with shutil.copy(key_path, tmp_path / "both.pem").open("a") as file:
        file.write(certificate_path.read_text())
    environment = {
        "PYTAK_TLS_CLIENT_CERT": str(tmp_path / file_name),
        "PYTAK_TLS_CLIENT_PASSWORD": password,
        "PYTAK_TLS_CLIENT_CAFILE": str(certificate_path),
    }
    settings = f"enabled = true\nca = {certificate_path}\ncert = {certificate_path}"
    with Taky(tmp_path / "taky", f"{settings}\nkey = {key_path}") as server:
        server.stop()
        arguments = ("tak", stub_node.data_directory, "base", f"tls://127.0.0.1:{server.port}")
        with BridgeGateway(*arguments, environment=environment) as gateway:
            gateway.wait_for_log("Waiting for tls://")
            server.start()
            gateway.wait_for_log(expected_text)


def test_returning_user_gets_its_missed_calls_marked_and_the_present_one_last(stub_node, taky):
    stub_node.handle_request = refuse_deletion
    with start_gateway(stub_node, taky), TakUser(taky, "Eli") as witness:
        witness.wait_for_marker("ana")
        with TakUser(taky) as user:
            assert list_alert_types(user) == []
        for sequence, text in enumerate(("first", "second"), 1):
            stub_node.set_view(add_emergency(stub_node.views[1], sequence, text))
            witness.wait_for_marker("ana-Alert", text)
        with TakUser(taky) as user:
            remarks = get_remarks(user.wait_for_marker("ana-Alert", "first"))
            assert remarks.endswith("It has ended. That radio has made a later call.")
            list_alert_types(user)
            alerts = [each for each in user.events if each.etype == "b-a-o-tbl"]
            assert get_remarks(alerts[-1]).startswith("second")
            assert "later" not in get_remarks(alerts[-1])

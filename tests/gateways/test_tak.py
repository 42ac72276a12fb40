"""`cellmesh gateway tak` with taky."""

import socket
from datetime import timedelta

import pytest
from msgspec.structs import replace

from cellmesh.client.model import LateCells, Position
from cellmesh.gateways.bridge.feed import HISTORY_SIZE
from tests.support.live_mesh import LiveMesh, wait_until
from tests.support.servers import BridgeGateway, Taky, write_certificate
from tests.support.stub_node import add_emergency, create_view, remove_cells
from tests.support.tak_user import TakUser, find_detail, format_event, get_remarks


@pytest.fixture
def server(tmp_path):
    with Taky(tmp_path / "taky") as server:
        yield server


@pytest.fixture
def gateway(stub_node, server):
    arguments = ("base", server.url, "--forward-direct-messages")
    with BridgeGateway("tak", stub_node.data_directory, *arguments) as gateway:
        yield gateway


@pytest.fixture
def user(gateway, server):
    with TakUser(server) as user:
        user.wait_for_marker("ridge")
        yield user


def wait_for_sent_messages(stub_node, count):
    wait_until(lambda: len(stub_node.sent_messages) >= count)
    return [(each.recipient, each.text, each.urgent) for each in stub_node.sent_messages]


def test_positions_are_dated_and_go_stale_with_their_radio(stub_node, user):
    event = user.wait_for_marker("ben", "Status: en route")
    assert event.point.coords == (-33.9, 151.2)
    assert (event.time - event.start).total_seconds() == pytest.approx(3000, abs=120)
    assert event.stale > event.time + timedelta(minutes=2)

    view = create_view(1, "ana", position=(39.412345, -121.000001), sequence=2, display_name="E<3")
    stub_node.set_view(view)
    assert user.wait_for_marker("ana (E<3)").point.coords == (39.412345, -121.000001)
    last_known = LateCells(position=view.position)
    stub_node.set_view(replace(remove_cells(view, "gone", 900), last_known=last_known))
    event = user.wait_for_marker("ana", "Last known")
    assert event.stale <= event.time

    stub_node.stop()
    user.wait_for_marker("ben", "Last known")
    user.wait_for_marker("base", "Its node is down")


def test_inbox_becomes_chat_and_stays_text(stub_node, user):
    stub_node.deliver_message(1, "#all", "</event> & ü\x00\nsecond line")
    stub_node.deliver_message(2, "base", "mayday", urgent=True, position=Position(39.4, -121))
    stub_node.deliver_message(1, "#command", "late", delay_s=200)
    stub_node.deliver_gap(1, 3, 4)
    user.wait_for_chat("Missed messages from ana")
    assert user.list_chat_texts()[:3] == [
        "</event> & ü\N{REPLACEMENT CHARACTER}\nsecond line",
        "[URGENT] [to base] mayday (sent from 39.40000, -121.00000)",
        "[to #command] [delayed 4 min] late",
    ]
    chat = user.wait_for_chat("mayday")
    assert chat.detail.src_cs == "ben"
    assert chat.uid.split(".")[1] == user.wait_for_marker("ben").uid


def test_chat_goes_to_the_channel_or_the_named_recipient(stub_node, user):
    user.send_text(user.send_chat("radio check"))  # A server may repeat an event.
    user.send_chat("for the team", "Cyan", "Cyan", parent="TeamGroups")
    user.send_gateway_chat("private, without a recipient")
    user.send_gateway_chat("@ana: go at 12:30")
    user.send_gateway_chat("#command: ready")
    assert wait_for_sent_messages(stub_node, 3) == [
        ("#all", "Dana: radio check", False),
        ("ana", "Dana: go at 12:30", False),
        ("#command", "Dana: ready", False),
    ]
    assert user.wait_for_chat("Not sent").detail.dst_uid == user.uid
    stub_node.set_message_state(1, "delivered")
    user.wait_for_chat('Delivered: "Dana: go at 12:30" to ana')


def test_tak_emergency_is_one_urgent_message_until_it_is_cancelled(stub_node, user):
    for _ in range(3):
        user.send_alert(39.5, -121.5)
    user.cancel_alert()
    wait_for_sent_messages(stub_node, 2)
    user.send_alert(0, 0)
    assert wait_for_sent_messages(stub_node, 3) == [
        ("#all", "EMERGENCY of TAK user Dana (911 Alert) at 39.50000, -121.50000", True),
        ("#all", "TAK user Dana cancelled the emergency", False),
        ("#all", "EMERGENCY of TAK user Dana (911 Alert) at an unknown position", True),
    ]
    stub_node.set_message_state(2, "acknowledged")
    user.wait_for_chat("Another radio holds your emergency")


def test_emergency_of_a_dead_radio_stays_until_it_is_dismissed(stub_node, server, user):
    view = add_emergency(stub_node.views[1], 1, "two trapped")
    stub_node.set_view(view)
    alert = user.wait_for_marker("ana-Alert", "two trapped")
    assert (alert.etype, alert.point.coords) == ("b-a-o-tbl", (39.41, -121.02))
    user.send_gateway_chat("dismiss ana")
    user.wait_for_chat("Not dismissed: ana is in contact")

    last_known = LateCells(position=view.position, emergency=view.emergency)
    stub_node.set_view(replace(remove_cells(view, "gone", 900), last_known=last_known))
    with TakUser(server, "Eli") as late_user:
        late_user.wait_for_marker("ana-Alert", "not in contact")
    assert "b-a-o-can" not in {event.etype for event in user.events}
    user.send_gateway_chat("dismiss ana")
    assert user.wait_for_event(lambda event: event.etype == "b-a-o-can").uid == alert.uid


def test_gateway_restart_sends_what_it_missed(stub_node, gateway, user):
    stub_node.set_view(add_emergency(stub_node.views[1], 1, "two trapped"))
    user.wait_for_marker("ana-Alert")
    stub_node.stop()
    user.send_chat("queued")
    user.send_gateway_chat("dismiss nobody")  # Its reply shows that the first has been stored.
    user.wait_for_chat("Not dismissed")
    gateway.kill()
    stub_node.set_view(add_emergency(stub_node.views[1], 2, "", active=False))
    texts = [f"message {index}" for index in range(HISTORY_SIZE + 700)]
    for text in texts:
        stub_node.deliver_message(1, "#all", text)
    stub_node.start()
    gateway.start()

    user.wait_for_chat(texts[-1])
    user.wait_for_chat('The EMERGENCY call "two trapped" of ana has ended.')
    user.wait_for_chat("The gateway was disconnected")
    call_text = 'EMERGENCY of ana: "two trapped", at 39.41000, -121.02000.'
    chat_texts = [each for each in user.list_chat_texts() if each != call_text][1:]
    assert [each for each in chat_texts if not each.startswith("The ")] == texts
    assert len(chat_texts) == len(texts) + 2
    user.wait_for_event(lambda event: find_detail(event, "emergency").get("cancel") == "true")
    assert wait_for_sent_messages(stub_node, 1) == [("#all", "Dana: queued", False)]


def test_user_who_reconnects_after_the_gateway_misses_nothing(stub_node, server, gateway, user):
    stub_node.deliver_message(1, "#all", "before")
    first_uid = user.wait_for_chat("before").uid
    server.kill()
    stub_node.deliver_message(1, "#all", "during")
    stub_node.set_view(add_emergency(stub_node.views[1], 1, "two trapped"))
    gateway.wait_for_log("Waiting for tcp://")
    server.start()
    gateway.wait_for_log("Resumed with tcp://")

    with TakUser(server) as returned_user:
        returned_user.wait_for_chat("during")
        assert returned_user.wait_for_chat("before").uid == first_uid
        returned_user.wait_for_marker("ana-Alert")


def test_malformed_oversized_and_echoed_events_are_skipped(stub_node):
    chat = '<__chat chatroom="All Chat Rooms" senderCallsign="Dana"/><remarks>{}</remarks>'
    events = [
        "<event><detail></event>",
        '<!DOCTYPE event [<!ENTITY a "b">]>' + format_event("1", "b-t-f", chat.format("&a;")),
        format_event("2", "b-t-f", chat.format("x" * 300_000)),
        format_event("3", "b-t-f", ""),
        '<event type="a-f-G" time="x"><detail><contact endpoint="x"/></detail></event>',
        format_event("GeoChat.cellmesh-1.room.1", "b-t-f", chat.format("from another gateway")),
        format_event("4", "b-t-f", chat.format("valid")),
    ]
    with socket.create_server(("127.0.0.1", 0)) as listener:
        url = f"tcp://127.0.0.1:{listener.getsockname()[1]}"
        with (
            BridgeGateway("tak", stub_node.data_directory, "base", url),
            listener.accept()[0] as peer,
        ):
            peer.sendall("".join(events).encode())
            assert wait_for_sent_messages(stub_node, 1) == [("#all", "Dana: valid", False)]


def test_tls_with_a_client_certificate(tmp_path, stub_node):
    certificate_path, key_path = write_certificate(tmp_path)
    settings = (
        f"enabled = true\nca = {certificate_path}\ncert = {certificate_path}\nkey = {key_path}"
    )
    environment = {
        "PYTAK_TLS_CLIENT_CERT": str(certificate_path),
        "PYTAK_TLS_CLIENT_KEY": str(key_path),
    }
    with Taky(tmp_path / "taky", settings) as server:
        arguments = ("tak", stub_node.data_directory, "base", f"tls://127.0.0.1:{server.port}")
        with BridgeGateway(*arguments, environment=environment) as gateway:
            gateway.wait_for_log("certificate verify failed")
        server.stop()
        environment["PYTAK_TLS_CLIENT_CAFILE"] = str(certificate_path)
        with BridgeGateway(*arguments, environment=environment) as gateway:
            gateway.wait_for_log("Connect call failed")
            server.start()
            gateway.wait_for_log("Resumed with tls://")


def test_live_mesh(tmp_path, server):
    options = ("--channel", "#crew", "--position-from", "Dana")
    with (
        LiveMesh(tmp_path) as mesh,
        BridgeGateway("tak", mesh.data_directory, "ana", server.url, *options),
        TakUser(server) as user,
        mesh.connect("ben") as ben,
    ):
        ben.set_emergency("leg broken")
        ben.send_message("#crew", "need a litter")
        user.wait_for_marker("ben-Alert", "leg broken")
        assert get_remarks(user.wait_for_chat("need a litter")) == "need a litter"
        ben.clear_emergency()
        user.wait_for_event(lambda event: event.etype == "b-a-o-can")

        user.report_position(39.372, -121.022)
        wait_until(lambda: (fix := ben.get_node("ana").position) and fix.value.latitude > 39.371)
        user.send_chat("x" * 300)
        assert "200" in get_remarks(user.wait_for_chat("Not sent"))
        mesh.run_drill("kill", "ana")
        user.send_gateway_chat("@ben: on our way")
        mesh.run_drill("start", "ana")
        user.wait_for_chat("Delivered")
        assert [item.text for item in ben.read_inbox()] == ["Dana: on our way"]


def format_shape(uid, event_type, name, points):
    links = "".join(f'<link point="{each},0.0"/>' for each in points)
    return format_event(uid, event_type, f'{links}<contact callsign="{name}"/>', how="h-e")


def format_deletion(uid, detail="<__forcedelete/>"):
    return format_event(f"{uid}-x", "t-x-d-d", f'<link uid="{uid}" relation="none"/>{detail}')


def test_places_in_both_directions(tmp_path, server):
    ring = ["39.37,-121.02", "39.38,-121.02", "39.38,-121.01", "39.37,-121.02"]
    with (
        LiveMesh(tmp_path) as mesh,
        BridgeGateway("tak", mesh.data_directory, "ana", server.url) as gateway,
        TakUser(server) as user,
        mesh.connect("ben") as ben,
    ):

        def get_imported_places():
            return {p.place.name: p.place for p in ben.list_places() if p.owner == "ana"}

        ben.set_place("DP 1", [(39.375, -121.025)], "drop_point", "water")
        ben.set_place("Fire", [(39.37, -121.02), (39.38, -121.02), (39.38, -121.01)], "perimeter")
        point = user.wait_for_marker("DP 1", "water [drop point, from ben]")
        assert (point.etype, point.point.coords) == ("b-m-p-s-m", (39.375, -121.025))
        links = user.wait_for_marker("Fire").detail.elm.findall("link")
        assert [each.get("point").replace("000", "") for each in links] == ring

        detail = '<contact callsign="Snag"/><remarks>leaning\ntree</remarks>'
        user.send_text(format_event("m1", "a-h-G", detail, (39.371, -121.021)))
        user.send_text(
            format_event("track", "a-f-A", '<contact callsign="N1"/>', (39, -121), "m-g")
        )
        user.send_text(format_shape("s1", "u-d-f", "Zone", ring))
        user.send_text(format_shape("s2", "u-d-f", "Line", ring[:3]))
        user.send_text(format_shape("s3", "u-d-r", "Box", [*ring[:3], "39.37,-121.01"]))
        user.send_text(format_shape("s4", "u-d-f", "Z" * 31, ring))
        user.wait_for_chat('Not sent: the place "Line". Reason: a place must be a point')
        user.wait_for_chat('Not sent: the place "ZZZ')
        wait_until(lambda: set(get_imported_places()) == {"Snag", "Zone", "Box"})
        snag = get_imported_places()["Snag"]
        assert (snag.note, snag.points) == ("leaning tree", (Position(39.371, -121.021),))
        assert len(get_imported_places()["Zone"].points) == 3

        user.send_text(format_deletion("s3", detail="") + format_deletion("s1"))
        user.send_gateway_chat("delete Snag")
        wait_until(lambda: set(get_imported_places()) == {"Box"})

        gateway.stop()
        ben.delete_place("DP 1")
        gateway.start()  # taky still holds the deleted markers, and sends them again.
        for uid in (point.uid, "m1", "s1"):
            user.wait_for_deletion(uid)
        user.send_text(format_shape("s5", "u-d-f", "Last", ring))
        wait_until(lambda: "Last" in get_imported_places())
        assert set(get_imported_places()) == {"Box", "Last"}
        callsigns = {find_detail(event, "contact").get("callsign") for event in user.events}
        assert not callsigns & {"Snag", "Zone", "Box"}

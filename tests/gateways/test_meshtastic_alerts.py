"""Alerts in both directions, and emergencies."""

import contextlib
import queue

from meshtastic.protobuf.portnums_pb2 import PortNum
from meshtastic.tcp_interface import TCPInterface
from msgspec.structs import replace
from pubsub import pub

from cellmesh.client import requests
from cellmesh.client.model import Confirmation, LateCells, Position, SentMessage
from tests.support.gateways import run_gateway
from tests.support.live_mesh import TIMEOUT_S, wait_until
from tests.support.meshtastic_client import open_client
from tests.support.stub_node import add_emergency, remove_cells


def test_official_library_sends_and_receives_alerts(stub_node):
    texts, alerts = queue.Queue(), queue.Queue()

    def handle_text(packet, interface):
        texts.put(packet["decoded"]["text"])

    def handle_alert(packet, interface):
        alerts.put(packet)

    pub.subscribe(handle_text, "meshtastic.receive.text")
    pub.subscribe(handle_alert, "meshtastic.receive.data.ALERT_APP")
    stub_node.max_urgent_count = 1
    with (
        run_gateway("meshtastic", stub_node.data_directory, "base") as gateway,
        contextlib.closing(TCPInterface("127.0.0.1", portNumber=gateway.port)) as interface,
    ):
        interface.sendAlert("Mayday", channelIndex=1)
        interface.sendAlert("Over the limit", "!ce110001")
        wait_until(lambda: len(stub_node.sent_messages) == 2)
        assert [(m.recipient, m.text, m.urgent) for m in stub_node.sent_messages] == [
            ("#command", "Mayday", True),
            ("ana", "[alert] Over the limit", False),
        ]
        stub_node.deliver_message(1, "#all", "routine")
        stub_node.deliver_message(1, "#command", "Help", urgent=True, position=Position(39.5, -121))
        expected_text = "[urgent] Help (sent from 39.50000, -121.00000)"
        assert [texts.get(timeout=TIMEOUT_S) for _ in range(2)] == ["routine", expected_text]
        alert = alerts.get(timeout=TIMEOUT_S)
        assert (alert["fromId"], alert["channel"], alert["priority"]) == ("!ce110001", 1, "ALERT")
        assert alert["decoded"]["payload"].decode() == expected_text
        assert "it was sent as a text" in gateway.log_path.read_text()


def test_emergency_of_dead_radio_is_an_alert_and_its_end_is_a_text(stub_node):
    ana = add_emergency(stub_node.views[1], 1, "leg broken")
    last_known = LateCells(position=ana.position, emergency=ana.emergency)
    stub_node.set_view(replace(remove_cells(ana, "gone", 960), last_known=last_known))
    longest_text = "x" * 200
    fields = {"delay_s": None, "is_order_unknown": True, "position": Position(39.5, -121)}
    stub_node.deliver_message(2, "#all", longest_text, urgent=True, **fields)
    with (
        run_gateway("meshtastic", stub_node.data_directory, "base") as gateway,
        open_client(gateway) as client,
    ):
        client.read_handshake()
        assert client.read_packet(PortNum.ALERT_APP).decoded.payload.decode() == (
            '[cellmesh] EMERGENCY of ana: "leg broken", last position 39.41000, -121.02000. '
            "It is not in contact."
        )
        notice = "[earlier] [cellmesh] Next text: sent from 39.50000, -121.00000"
        assert client.read_text() == notice
        assert client.read_text() == f"[earlier] [!order?, send time?] {longest_text}"
        stub_node.set_view(ana)
        stub_node.set_view(add_emergency(ana, 2, "", active=False))
        assert client.read_text() == "[cellmesh] ana has cleared its emergency"


def test_emergency_is_reported_if_the_node_fails_before_it_is_forwarded(stub_node):
    def fail_once(request):
        if isinstance(request, requests.GetNode):
            stub_node.handle_request = lambda request: None
            raise ConnectionResetError

    with (
        run_gateway("meshtastic", stub_node.data_directory, "base") as gateway,
        open_client(gateway) as client,
    ):
        client.read_handshake()
        stub_node.deliver_message(2, "#all", "before")
        assert client.read_text() == "before"
        stub_node.handle_request = fail_once
        stub_node.set_view(add_emergency(stub_node.views[1], 1, "leg broken"))
        stub_node.deliver_message(2, "#all", "after")
        assert "EMERGENCY of ana" in client.read_text()


def test_late_position_of_a_gone_radio_is_no_position_packet(stub_node):
    gone_view = remove_cells(stub_node.views[1], "gone", 1200)
    late_cells = LateCells(position=stub_node.views[1].position)
    stub_node.set_view(gone_view)
    with (
        run_gateway("meshtastic", stub_node.data_directory, "base") as gateway,
        open_client(gateway) as client,
    ):
        client.read_handshake()
        stub_node.deliver_message(2, "#all", "before")
        assert client.read_text() == "before"
        stub_node.publish_change("nodes", replace(gone_view, late_cells=late_cells))
        stub_node.deliver_message(2, "#all", "after")
        messages = client.read_until(lambda each: each.packet.decoded.payload == b"after")
    assert PortNum.POSITION_APP not in [each.packet.decoded.portnum for each in messages]


def test_expiry_of_a_confirmed_channel_message_is_a_notice(stub_node):
    confirmation = Confirmation(1, 2, ("ben",))
    stub_node.sent_messages.append(
        SentMessage("0", 1, "#all", "Evacuate", "acknowledged", True, confirmation=confirmation)
    )
    with (
        run_gateway("meshtastic", stub_node.data_directory, "base") as gateway,
        open_client(gateway) as client,
    ):
        client.read_handshake()
        assert client.read_text() == "[cellmesh] Expired, confirmed by only 1 of 2: Evacuate"

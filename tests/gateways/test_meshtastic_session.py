"""The gateway in front of a stub node, read frame by frame with the official protobuf classes."""

import contextlib
import threading
import time

import pytest
from meshtastic.protobuf import mesh_pb2, telemetry_pb2
from meshtastic.protobuf.portnums_pb2 import PortNum
from meshtastic.tcp_interface import TCPInterface

from cellmesh.client import NodeClient
from cellmesh.client.model import Telemetry
from cellmesh.gateways.follower import locate_node
from cellmesh.gateways.meshtastic import session
from cellmesh.gateways.meshtastic.framing import encode_frame
from cellmesh.gateways.meshtastic.server import MAX_CLIENT_COUNT, MeshtasticServer
from tests.support.live_mesh import TIMEOUT_S, wait_until
from tests.support.meshtastic_client import (
    ANA,
    BASE,
    BEN,
    BROADCAST,
    Client,
    Error,
    create_admin_packet,
)
from tests.support.stub_node import create_view, remove_cells


@pytest.fixture
def connect_client(stub_node, monkeypatch):
    monkeypatch.setattr(session, "FORWARDING_DELAY_S", 0)
    locator = locate_node(stub_node.data_directory, stub_node.name)
    with MeshtasticServer(locator, 0) as server, contextlib.ExitStack() as stack:
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        yield lambda: stack.enter_context(contextlib.closing(Client(server.server_address)))
        server.shutdown()


@pytest.fixture
def client(connect_client):
    client = connect_client()
    client.read_handshake()
    return client


def read_packets_before_marker(client, stub_node):
    """Return the packets that precede a new inbox entry."""
    stub_node.deliver_message(1, "#all", "marker")
    messages = client.read_until(lambda message: message.packet.decoded.payload == b"marker")
    return [message.packet for message in messages[:-1] if message.HasField("packet")]


def test_handshake_lists_nodes_and_channels(connect_client, stub_node):
    stub_node.set_view(create_view(1, "ana", display_name="Ana\x1b[2J", position=None))
    start_time = time.time()
    messages = connect_client().read_handshake()
    assert messages[0].my_info.my_node_num == BASE
    base, ana, ben, ridge = (m.node_info for m in messages if m.HasField("node_info"))
    assert (base.user.id, base.user.long_name) == ("!ce110000", "base")
    assert ana.user.long_name == "Ana\N{REPLACEMENT CHARACTER}[2J"
    assert not ana.position.HasField("latitude_i")
    assert (ben.position.latitude_i, ben.position.longitude_i) == (-339_000_000, 1_512_000_000)
    assert start_time - 3001 <= ben.position.time <= time.time() - 3000
    assert start_time - 6 <= ben.last_heard <= time.time() - 5
    assert ridge.device_metrics.battery_level == 1
    channels = [m.channel for m in messages if m.HasField("channel")]
    assert [(c.index, c.role, c.settings.name) for c in channels] == [
        (0, 1, "all"),
        (1, 2, "command"),
    ]


def test_handshake_without_nodes_lists_only_local_node(client):
    messages = client.read_handshake(69420)
    assert [m.node_info.num for m in messages if m.HasField("node_info")] == [BASE]


def test_direct_message_is_acknowledged_only_at_delivery(client, stub_node):
    client.send_packet("héllo".encode(), to=BEN)
    (message,) = wait_until(lambda: stub_node.sent_messages)
    assert (message.recipient, message.text) == ("ben", "héllo")
    stub_node.set_message_state(0, "acknowledged")
    assert read_packets_before_marker(client, stub_node) == []
    stub_node.set_message_state(0, "delivered")
    assert client.read_routing() == (77, BEN, Error.NONE)
    stub_node.set_message_state(0, "delivered")
    assert read_packets_before_marker(client, stub_node) == []


def test_channel_message_is_acknowledged_by_local_node(client, stub_node):
    client.send_packet(b"hello", channel=1)
    assert wait_until(lambda: stub_node.sent_messages)[0].recipient == "#command"
    assert read_packets_before_marker(client, stub_node) == []
    stub_node.set_message_state(0, "acknowledged")
    assert client.read_routing() == (77, BASE, Error.NONE)


@pytest.mark.parametrize(
    ("packet", "expected_error", "expected_reason"),
    [
        ({"payload": b"x" * 201}, Error.TOO_LARGE, "201 bytes"),
        ({"payload": b"\xff"}, Error.BAD_REQUEST, "utf-8"),
        ({"payload": b"x", "channel": 2}, Error.NO_CHANNEL, "index=2"),
        ({"payload": b"x", "to": 0x1234}, Error.NO_ROUTE, "!00001234"),
        ({"payload": b"x", "portnum": PortNum.TRACEROUTE_APP}, Error.BAD_REQUEST, "portnum=70"),
        (create_admin_packet() | {"payload": b"\xff"}, Error.BAD_REQUEST, "AdminMessage"),
        (create_admin_packet(reboot_seconds=1), Error.BAD_REQUEST, "only supported"),
        (create_admin_packet(set_owner={"short_name": "AB"}), Error.BAD_REQUEST, "long name"),
        (create_admin_packet(BEN, set_owner={"long_name": "x"}), Error.NOT_AUTHORIZED, "itself"),
        (
            create_admin_packet(set_fixed_position={"latitude_i": 380_000_000}),
            Error.BAD_REQUEST,
            "no longitude_i",
        ),
        (
            create_admin_packet(set_fixed_position={"latitude_i": 38, "longitude_i": -121}),
            Error.BAD_REQUEST,
            "pass 38.0",
        ),
    ],
)
def test_invalid_packet_is_refused(client, stub_node, packet, expected_error, expected_reason):
    client.send_packet(**packet)
    assert next(client.messages).queueStatus.mesh_packet_id == 77
    assert expected_reason in next(client.messages).clientNotification.message
    assert client.read_routing() == (77, BASE, expected_error)
    assert stub_node.sent_messages == []


def test_inbox_entries_are_forwarded(client, stub_node):
    stub_node.deliver_message(1, "#command", "to the channel")
    stub_node.deliver_message(2, "base", "to the node")
    stub_node.deliver_gap(2, 4, 9)
    packets = [client.read_packet(PortNum.TEXT_MESSAGE_APP) for _ in range(3)]
    assert [(getattr(p, "from"), p.to, p.channel, p.decoded.payload) for p in packets] == [
        (ANA, BROADCAST, 1, b"to the channel"),
        (BEN, BASE, 0, b"to the node"),
        (
            BEN,
            BASE,
            0,
            b"[cellmesh] Missed messages from ben (numbers 4 to 9). They may still arrive.",
        ),
    ]
    assert all(packet.rx_time for packet in packets)
    assert next(client.messages).node_info.num == BEN  # Restores the sender's `last_heard`.


def test_delays_and_history_reset_are_stated(client, stub_node):
    stub_node.deliver_message(1, "#all", "prompt", delay_s=59)
    stub_node.deliver_message(1, "#all", "road is open", delay_s=240)
    stub_node.deliver_message(1, "base", "help", delay_s=3900, is_late=True)
    stub_node.deliver_message(1, "base", "x" * 200, sent_at=None, delay_s=None, is_late=True)
    stub_node.deliver_reset(1)
    assert [client.read_text() for _ in range(4)] == [
        "prompt",
        "[delayed 4 min] road is open",
        "[late, delayed 1 h 5 min] help",
        "[late, send time unknown] " + "x" * 200,
    ]
    assert client.read_text().startswith("[cellmesh] The message history of ana was reset.")


def test_expired_message_gets_nak_and_one_notice(client, stub_node):
    client.send_packet(b"pull back", to=BEN)
    wait_until(lambda: stub_node.sent_messages)
    stub_node.set_message_state(0, "acknowledged", is_expired=True)
    assert client.read_routing() == (77, BASE, Error.MAX_RETRANSMIT)
    assert client.read_text().endswith("your radio has stopped trying: pull back")
    stub_node.set_message_state(0, "acknowledged", is_expired=True)
    assert read_packets_before_marker(client, stub_node) == []


def test_position_is_forwarded_once_and_never_regresses(client, stub_node):
    older_view = stub_node.views[1]
    stub_node.set_view(create_view(1, "ana", position=(39.5, -121.5), sequence=2))
    position = mesh_pb2.Position.FromString(
        client.read_packet(PortNum.POSITION_APP).decoded.payload
    )
    assert (position.latitude_i, position.longitude_i) == (395_000_000, -1_215_000_000)
    stub_node.publish_change("nodes", older_view)
    stub_node.publish_change("nodes", stub_node.views[1])
    assert read_packets_before_marker(client, stub_node) == []


def test_gone_node_loses_its_position_and_returns_with_telemetry(client, stub_node):
    stub_node.set_view(remove_cells(stub_node.views[1], "gone", 900))
    node_info = next(client.messages).node_info
    assert node_info.num == ANA
    assert node_info.HasField("position")
    assert not node_info.position.ListFields()
    stub_node.set_view(create_view(1, "ana", telemetry=Telemetry(55, -3)))
    device, environment = (
        telemetry_pb2.Telemetry.FromString(
            client.read_packet(PortNum.TELEMETRY_APP).decoded.payload
        )
        for _ in range(2)
    )
    assert device.device_metrics.battery_level == 55
    assert environment.environment_metrics.temperature == -3


def test_connection_outlasts_node_restart(client, stub_node):
    client.send_packet(b"before the restart", to=BEN, id=1)
    wait_until(lambda: stub_node.sent_messages)
    stub_node.deliver_message(1, "#all", "first")
    assert client.read_text() == "first"
    stub_node.stop()
    client.send_packet(b"while the node is down", id=2)
    assert client.read_routing() == (2, BASE, Error.NO_INTERFACE)
    stub_node.set_message_state(0, "delivered")
    stub_node.deliver_message(1, "#all", "second")
    stub_node.start()
    assert client.read_routing() == (1, BEN, Error.NONE)
    assert client.read_text() == "second"


def test_inbox_restarts_after_disk_wipe(client, stub_node):
    stub_node.deliver_message(1, "#all", "first disk")
    assert client.read_text() == "first disk"
    stub_node.stop()
    stub_node.inbox, stub_node.inbox_id = [], "second-disk"
    stub_node.deliver_message(1, "#all", "second disk")
    stub_node.start()
    assert client.read_text() == "second disk"


def test_packets_before_immediate_disconnection_are_sent(client, stub_node):
    client.socket.sendall(encode_frame(b"\xff\xff malformed"))
    for index in range(20):
        client.send_packet(b"%d" % index)
    client.close()
    wait_until(lambda: len(stub_node.sent_messages) == 20)
    assert [message.text for message in stub_node.sent_messages] == list(map(str, range(20)))


def test_http_request_closes_connection(connect_client, stub_node):
    client = connect_client()
    request = mesh_pb2.ToRadio(want_config_id=1).SerializeToString()
    client.socket.sendall(b"POST / HTTP/1.1\r\n\r\n" + encode_frame(request))
    assert list(client.messages) == []


def test_nothing_is_forwarded_before_forwarding_delay(connect_client, stub_node, monkeypatch):
    monkeypatch.setattr(session, "FORWARDING_DELAY_S", TIMEOUT_S)
    stub_node.deliver_message(1, "#all", "in the backlog")
    client = connect_client()
    client.read_handshake()
    client.socket.settimeout(0.5)
    with pytest.raises(TimeoutError):
        client.read_text()


def test_position_that_arrives_with_the_gone_report_is_forwarded(client, stub_node):
    read_packets_before_marker(client, stub_node)
    final_view = create_view(1, "ana", position=(39.5, -121.5), sequence=2)
    stub_node.views[1] = remove_cells(final_view, "gone", 1)
    stub_node.publish_change("nodes", final_view)
    stub_node.publish_change("nodes", stub_node.views[1])
    (packet,) = read_packets_before_marker(client, stub_node)
    assert mesh_pb2.Position.FromString(packet.decoded.payload).latitude_i == 395_000_000


@pytest.mark.parametrize("last_heard_s", [1000, None])
def test_expiry_notice_does_not_make_its_recipient_heard(connect_client, stub_node, last_heard_s):
    stub_node.set_view(remove_cells(stub_node.views[2], "gone", last_heard_s))
    with NodeClient(stub_node.data_directory, stub_node.name) as node:
        node.send_message("ben", "report in")
    stub_node.set_message_state(0, "acknowledged", is_expired=True)
    stub_node.deliver_message(1, "#all", "marker")
    host, port = connect_client().socket.getpeername()
    with contextlib.closing(TCPInterface(host, portNumber=port)) as interface:
        wait_until(lambda: "lastReceived" in interface.nodesByNum[ANA])
        assert "lastReceived" in interface.nodesByNum[BEN]
        assert (interface.nodesByNum[BEN]["lastHeard"] or 0) <= time.time() - 1000


def test_handshake_waits_for_node(connect_client, stub_node):
    stub_node.stop()
    client = connect_client()
    client.send_message(want_config_id=5)
    client.send_message(heartbeat={})
    assert next(client.messages).HasField("queueStatus")
    stub_node.start()
    client.read_until(lambda message: message.config_complete_id == 5)
    stub_node.deliver_message(1, "#all", "hello")
    assert client.read_text() == "hello"


def test_message_that_the_node_has_lost_gets_nak(client, stub_node):
    client.send_packet(b"pull back", to=BEN)
    client.read_handshake()  # Answered after the packet.
    stub_node.stop()
    stub_node.sent_messages.clear()
    stub_node.start()
    assert client.read_routing() == (77, BASE, Error.MAX_RETRANSMIT)


def test_clients_beyond_the_limit_are_refused(connect_client):
    clients = [connect_client() for _ in range(MAX_CLIENT_COUNT)]
    for client in clients:
        client.read_handshake()
    assert list(connect_client().messages) == []

    def is_accepted():
        client = connect_client()
        with contextlib.suppress(ConnectionError):
            client.send_message(heartbeat={})
            return next(client.messages, None)

    clients[0].close()
    wait_until(is_accepted)


def test_response_that_is_read_late_makes_no_node_fresher(connect_client, stub_node):
    def delay_response():
        request_times.append(time.time())
        time.sleep(2)

    request_times, stub_node.handle_list_request = [], delay_response
    messages = connect_client().read_handshake()
    assert messages[2].node_info.last_heard <= request_times[0] - 5


def test_old_text_of_an_unheard_node_dates_it_to_the_send_time(client, stub_node):
    stub_node.set_view(remove_cells(stub_node.views[2], "gone", None))
    stub_node.deliver_message(2, "base", "need help", sent_at=1_700_000_000, delay_s=1000)
    client.read_text()
    packet = client.read_packet(PortNum.NODEINFO_APP)
    assert (getattr(packet, "from"), packet.rx_time) == (BEN, 1_700_000_000)


def test_stated_delay_is_an_upper_bound(client, stub_node):
    stub_node.deliver_message(1, "#all", "road is open", delay_s=85)
    assert client.read_text() == "[delayed 2 min] road is open"


def test_text_during_a_restore_of_the_data_directory_gets_nak(client, stub_node):
    (stub_node.data_directory / "mesh.json").unlink()
    client.send_packet(b"evacuate", to=BEN)
    assert client.read_routing() == (77, BASE, Error.NO_INTERFACE)


def test_removal_of_the_fixed_position_is_acknowledged(client):
    client.send_packet(**create_admin_packet(remove_fixed_position=True))
    assert client.read_routing() == (77, BASE, Error.NONE)


def test_text_of_a_walk_in_that_the_node_has_forgotten_is_forwarded(client, stub_node):
    stub_node.stop()
    stub_node.deliver_message(len(stub_node.views) - 1, "#all", "need help")
    stub_node.views.pop()
    stub_node.start()
    assert client.read_text() == "need help"

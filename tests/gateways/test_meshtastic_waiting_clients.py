"""How long the gateway keeps the packets of connections that have ended."""

import socket
from types import SimpleNamespace

import pytest
from meshtastic.protobuf import mesh_pb2

from cellmesh.gateways.follower import locate_node
from cellmesh.gateways.meshtastic import waiting_clients
from cellmesh.gateways.meshtastic.backlog import Backlog
from cellmesh.gateways.meshtastic.connection import ClientConnection
from cellmesh.gateways.meshtastic.session import Session
from cellmesh.gateways.place_log import PlaceLog
from tests.support.meshtastic_client import BEN


@pytest.mark.parametrize("is_subscribed", [False, True])
def test_short_commands_do_not_accumulate_packets(stub_node, tmp_path, monkeypatch, is_subscribed):
    now_s = 0
    monkeypatch.setattr(waiting_clients, "time", SimpleNamespace(monotonic=lambda: now_s))
    locator = locate_node(stub_node.data_directory, stub_node.name)
    clients = waiting_clients.WaitingClients(tmp_path / "waiting.json")
    decoded = {"portnum": "TEXT_MESSAGE_APP", "payload": b"call"}
    for packet_id in range(1, 6):
        now_s += 0.6 * waiting_clients.RECONNECTION_TIMEOUT_S
        gateway_socket, client_socket = socket.socketpair()
        with gateway_socket, client_socket:
            place_log = PlaceLog(locator.get_state_path("places", "json"))
            connection = ClientConnection(gateway_socket)
            session = Session(locator, Backlog(locator), clients, place_log, connection)
            message = mesh_pb2.ToRadio(packet={"to": BEN, "id": packet_id, "decoded": decoded})
            session.handle_payload(message.SerializeToString(), 0)
            if is_subscribed:
                with locator.connect() as node:
                    session.handle_connection(node, node.get_info())
            session.close()
    assert [packet.packet_id for packet in clients.list_retained_packets()] == [4, 5]

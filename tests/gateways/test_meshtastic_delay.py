"""A packet that waited for a paused gateway or node."""

import io
import socket
import threading
import time

import pytest
from meshtastic.protobuf import mesh_pb2
from meshtastic.protobuf.portnums_pb2 import PortNum

from cellmesh.client import NodeClient, UnavailableError, requests
from cellmesh.gateways.follower import locate_node
from cellmesh.gateways.meshtastic.commands import PacketContext, execute_packet
from cellmesh.gateways.meshtastic.connection import ClientConnection
from tests.support.live_mesh import TIMEOUT_S, wait_until
from tests.support.meshtastic_client import BROADCAST


def test_packet_that_waited_in_the_socket_is_labelled(stub_node, monkeypatch):
    client_socket, gateway_socket = socket.socketpair()
    with client_socket, gateway_socket:
        connection = ClientConnection(gateway_socket)
        client_socket.sendall(b"x")
        resume_time_s = time.monotonic() + 7200
        with monkeypatch.context() as patch:
            patch.setattr(time, "monotonic", lambda: resume_time_s)
            io.BufferedReader(connection).read(1)
            context = PacketContext(None, connection.max_input_age_s, lambda call_id: False)
    with locate_node(stub_node.data_directory, "base").connect() as node:
        for text in ("Hold", "/order Go"):
            decoded = {"portnum": PortNum.TEXT_MESSAGE_APP, "payload": text.encode()}
            execute_packet(node, mesh_pb2.MeshPacket(to=BROADCAST, decoded=decoded), context)
    texts = [each.text.partition("] ") for each in stub_node.sent_messages]
    label = "[delayed up to 2 h"
    assert [(each[0][: len(label)], each[2]) for each in texts] == [(label, "Hold"), (label, "Go")]


@pytest.mark.parametrize("text", ["Go north", "/order Go north"])
def test_text_is_not_left_in_the_socket_of_a_frozen_node(stub_node, text):
    is_awake, received_requests = threading.Event(), []

    def freeze_node(request):
        received_requests.append(request)
        is_awake.wait(TIMEOUT_S)

    stub_node.handle_request = freeze_node
    decoded = {"portnum": PortNum.TEXT_MESSAGE_APP, "payload": text.encode()}
    context = PacketContext(("#all",), 0, lambda call_id: False)
    with (
        NodeClient(stub_node.data_directory, "base", timeout_s=0.2) as node,
        pytest.raises(UnavailableError),
    ):
        execute_packet(node, mesh_pb2.MeshPacket(to=BROADCAST, decoded=decoded), context)
    is_awake.set()
    assert wait_until(lambda: received_requests) == [requests.GetInfo()]

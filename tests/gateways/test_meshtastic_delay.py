"""A packet that waited for a paused gateway."""

import io
import socket
import time

from meshtastic.protobuf import mesh_pb2
from meshtastic.protobuf.portnums_pb2 import PortNum

from cellmesh.gateways.follower import locate_node
from cellmesh.gateways.meshtastic.commands import PacketContext, execute_packet
from cellmesh.gateways.meshtastic.connection import ClientConnection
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

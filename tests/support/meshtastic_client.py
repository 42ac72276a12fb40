"""A Meshtastic client that a test drives frame by frame, with the official protobuf classes."""

import contextlib
import socket

from meshtastic.protobuf import admin_pb2, mesh_pb2
from meshtastic.protobuf.portnums_pb2 import PortNum

from cellmesh.gateways.meshtastic.framing import encode_frame, read_payloads
from tests.support.live_mesh import TIMEOUT_S

BASE, ANA, BEN, RIDGE = range(0xCE110000, 0xCE110004)
BROADCAST = 0xFFFFFFFF
Error = mesh_pb2.Routing.Error


class Client:
    def __init__(self, address):
        self.socket = socket.create_connection(address, TIMEOUT_S)
        self._stream = self.socket.makefile("rb")
        self.messages = map(mesh_pb2.FromRadio.FromString, read_payloads(self._stream))

    def close(self):
        self._stream.close()
        self.socket.close()

    def send_message(self, **fields):
        self.socket.sendall(encode_frame(mesh_pb2.ToRadio(**fields).SerializeToString()))

    def send_packet(self, payload, to=BROADCAST, portnum=PortNum.TEXT_MESSAGE_APP, **fields):
        decoded = {"portnum": portnum, "payload": payload}
        self.send_message(packet={"to": to, "decoded": decoded, "id": 77} | fields)

    def read_until(self, is_last):
        messages = []
        for message in self.messages:
            messages.append(message)
            if is_last(message):
                return messages
        raise AssertionError(f"the connection closed after messages={messages}")

    def read_handshake(self, config_id=5):
        self.send_message(want_config_id=config_id)
        return self.read_until(lambda message: message.config_complete_id == config_id)

    def read_packet(self, portnum):
        return self.read_until(lambda message: message.packet.decoded.portnum == portnum)[-1].packet

    def read_routing(self):
        """Return (request ID, sender, error)."""
        packet = self.read_packet(PortNum.ROUTING_APP)
        routing = mesh_pb2.Routing.FromString(packet.decoded.payload)
        assert routing.HasField("error_reason")
        return packet.decoded.request_id, getattr(packet, "from"), routing.error_reason

    def read_text(self):
        return self.read_packet(PortNum.TEXT_MESSAGE_APP).decoded.payload.decode()


def create_admin_packet(to=BASE, **fields):
    payload = admin_pb2.AdminMessage(**fields).SerializeToString()
    return {"payload": payload, "to": to, "portnum": PortNum.ADMIN_APP}


def open_client(gateway):
    return contextlib.closing(Client(("127.0.0.1", gateway.port)))

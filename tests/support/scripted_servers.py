"""A TAK server and an MQTT 5 broker whose every packet a test controls."""

import contextlib
import select
import socket
import threading

from lxml import etree

from tests.support.live_mesh import TIMEOUT_S, wait_until
from tests.support.tak_user import format_event

CONNECT, PUBLISH, PUBACK, SUBSCRIBE, UNSUBSCRIBE = 1, 3, 4, 8, 10


class ScriptedServer:
    """It serves one connection at a time, from `accept_connection` on."""

    def __init__(self, scheme):
        self._listener = socket.create_server(("127.0.0.1", 0))
        self._listener.settimeout(TIMEOUT_S)
        self._peer = None
        self._send_lock = threading.Lock()
        self.url = f"{scheme}://127.0.0.1:{self._listener.getsockname()[1]}"

    def __enter__(self):
        return self

    def __exit__(self, *exception_info):
        self.close_connection()
        self._listener.close()

    def wait_for_connection_request(self):
        assert select.select([self._listener], [], [], TIMEOUT_S)[0]

    def accept_connection(self, *arguments):
        self.close_connection()
        self._peer = peer = self._listener.accept()[0]

        def serve():
            with contextlib.suppress(OSError, IndexError), peer.makefile("rb") as stream:
                self._serve_stream(stream, *arguments)

        self._thread = threading.Thread(target=serve, daemon=True)
        self._thread.start()

    def close_connection(self):
        if self._peer:
            with contextlib.suppress(OSError), self._peer:
                self._peer.shutdown(socket.SHUT_RDWR)
            self._thread.join()
            self._peer = None

    def send_data(self, data):
        with self._send_lock:
            self._peer.sendall(data)


class ScriptedTakServer(ScriptedServer):
    """The arguments of `accept_connection` are the events that it has stored."""

    def __init__(self):
        super().__init__("tcp")
        self.events = []  # Without pings.
        self.ping_count = 0

    def send_events(self, *events):
        self.send_data("".join(events).encode())

    def list_chat_texts(self):
        return [e.findtext("detail/remarks") for e in self.events if e.get("type") == "b-t-f"]

    def wait_for_chat(self, text):
        wait_until(lambda: any(text in each for each in self.list_chat_texts()))

    def wait_for_event(self, **attributes):
        def find_event():
            return [e for e in self.events if attributes.items() <= dict(e.attrib).items()]

        return wait_until(find_event)[-1]

    def _serve_stream(self, stream, *stored_events):
        self.send_events(*stored_events)
        buffer = b""
        while data := stream.read1():
            *parts, buffer = (buffer + data).split(b"</event>")
            for part in parts:
                event = etree.fromstring(part[part.find(b"<event") :] + b"</event>")
                if event.get("type") != "t-x-c-t":
                    self.events.append(event)
                    continue
                self.send_events(format_event("pong", "t-x-c-t-r", ""))
                self.ping_count += 1


class ScriptedBroker(ScriptedServer):
    """`accept_connection` takes whether it has a session, and the packets that it has queued."""

    def __init__(self, receive_maximum=100):
        super().__init__("mqtt")
        self.receive_maximum = receive_maximum
        self.payloads = {}
        self.acknowledged_ids = []
        self.unqueued_publication_count = 0  # Those with QoS 0.
        self.max_unanswered_count = 0
        self.is_confirming = True  # If not, it stops at the gateway's first acknowledgement.

    def _serve_stream(self, stream, has_session=False, *queued_packets):
        buffer = b""
        while data := stream.read1():
            buffer += data
            replies, unanswered_count = [], 0
            while packet := _split_packet(buffer):
                has_qos = buffer[0] & 0b110
                kind, body, buffer = packet
                if kind == CONNECT:
                    limit = self.receive_maximum.to_bytes(2)
                    replies += [bytes([0x20, 6, has_session, 0, 3, 0x21]) + limit, *queued_packets]
                elif kind == PUBLISH and not has_qos:
                    self.unqueued_publication_count += 1
                elif kind == PUBLISH:
                    end = 2 + int.from_bytes(body[:2])
                    self.payloads[body[2:end].decode()] = body[end + 3 + body[end + 2] :]
                    replies.append(b"\x40\x02" + body[end : end + 2])
                    unanswered_count += 1
                elif kind in (SUBSCRIBE, UNSUBSCRIBE):
                    reply = body[:2] + bytes(1 + _count_filters(body[3:], kind == SUBSCRIBE))
                    replies.append(bytes([kind + 1 << 4, len(reply)]) + reply)
                elif kind == PUBACK:
                    self.acknowledged_ids.append(int.from_bytes(body[:2]))
                    if not self.is_confirming:
                        return
            self.max_unanswered_count = max(self.max_unanswered_count, unanswered_count)
            self.send_data(b"".join(replies))


def encode_publication(topic, payload, packet_id, is_duplicate=False):
    """It has QoS 1, and must be under 128 bytes."""
    body = len(topic).to_bytes(2) + topic.encode() + packet_id.to_bytes(2) + b"\0"
    body += payload.encode()
    assert len(body) < 128
    return bytes([0x32 | is_duplicate << 3, len(body)]) + body


def _count_filters(payload, has_options):
    count = 0
    while payload:
        count, payload = count + 1, payload[2 + int.from_bytes(payload[:2]) + has_options :]
    return count


def _split_packet(buffer):
    """Return the first packet's type and body, and the rest; or None if it is incomplete."""
    size = 0
    for index, byte in enumerate(buffer[1:5]):
        size |= (byte & 127) << 7 * index
        if byte < 128:
            start, end = index + 2, index + 2 + size
            return (buffer[0] >> 4, buffer[start:end], buffer[end:]) if len(buffer) >= end else None
    return None

"""A node API server whose state a test sets directly, for cases that a mesh needs minutes for."""

import contextlib
import math
import socket
import socketserver
import threading
import time

import msgspec

from cellmesh.client import requests
from cellmesh.client.directory import FORMAT_VERSION, DataDirectory, Manifest
from cellmesh.client.model import (
    API_VERSION,
    Call,
    Cell,
    Confirmation,
    Emergency,
    InboxGap,
    InboxMessage,
    NodeInfo,
    NodeView,
    Place,
    Position,
    Roster,
    RosterEntry,
    SentMessage,
    Telemetry,
    Version,
)
from cellmesh.errors import InputError


def create_view(address, name, *, position=(39.4, -121.0), fix_age_s=20, sequence=1, **fields):
    """Return an alive handheld. `fields` override `NodeView` fields; cells are plain values."""
    version = Version(1, 7, sequence)
    values = {"display_name": name, "telemetry": Telemetry(80, 21), "status": None}
    cells = {key: fields.pop(key, default) for key, default in values.items()}
    defaults = {"kind": "handheld", "channels": ("#all",), "state": "alive", "last_heard_s": 5}
    return NodeView(
        address=address,
        name=name,
        position=position and Cell(Position(*position), version, fix_age_s),
        **{key: value and Cell(value, Version(1, 7, 1), 30) for key, value in cells.items()},
        **defaults | fields,
    )


def add_emergency(view, sequence, text, active=True):
    """Raise a call that replaces those of `view`, or clear its last one."""
    calls = [msgspec.structs.replace(call, active=False) for call in view.calls]
    calls += [Call(f"7-{sequence}", text, True)] * active
    call_id = calls[-1].call_id if calls else None
    cell = Cell(Emergency(active, text, call_id), Version(1, 7, sequence), 30)
    return msgspec.structs.replace(view, emergency=cell, calls=tuple(calls))


def remove_cells(view, state, last_heard_s):
    cells = dict.fromkeys(("display_name", "position", "telemetry", "status", "emergency"))
    return msgspec.structs.replace(view, state=state, last_heard_s=last_heard_s, **cells)


def find_record(matches):
    if (record := next(matches, None)) is None:
        raise InputError("no record")
    return record


class StubNode:
    """Serves as the owner of `views[0]`. Addresses are indexes into `views`."""

    def __init__(self, data_directory, views, speed=1.0):
        self.data_directory = data_directory
        self.name = views[0].name
        self.views = list(views)
        self.speed = speed
        self.inbox_id = "first-disk"
        self.boot_ids = ()
        self.has_call_ids = True
        self.roster_version = 0  # Of every entry.
        self.inbox = []
        self.sent_messages = []
        self.max_urgent_count = math.inf
        self.handle_request = lambda request: None  # It may raise `InputError` as the refusal.
        self.handle_list_request = lambda: None  # Runs before the response is sent.
        self._lock = threading.RLock()
        self._connections = []
        self._topics_by_subscriber = {}
        self._server = None
        directory = DataDirectory(data_directory)
        directory.socket_directory.mkdir(parents=True)
        names = tuple(view.name for view in views)
        manifest = Manifest(FORMAT_VERSION, f"stub-{self.name}", "stub", "cells", {}, 0, 1, names)
        directory.manifest_path.write_bytes(msgspec.json.encode(manifest))
        self._socket_path = directory.get_node_socket_path(0)

    def __enter__(self):
        self.start()
        return self

    def __exit__(self, *exception_info):
        self.stop()

    def start(self):
        self._server = socketserver.ThreadingUnixStreamServer(
            str(self._socket_path), lambda connection, *_: self._serve_connection(connection), False
        )
        self._server.daemon_threads = True
        self._server.request_queue_size = 128
        self._server.server_bind()
        self._server.server_activate()
        threading.Thread(target=self._server.serve_forever, args=(0.02,), daemon=True).start()

    def stop(self):
        if self._server is None:
            return
        self._socket_path.unlink()
        self._server.shutdown()
        self._server.server_close()
        self._server = None
        for connection in self._connections:
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)

    def set_view(self, view):
        self.views[view.address] = view
        self.publish_change("nodes", view)

    def deliver_message(self, sender_address, recipient, text, **fields):
        sender = self.views[sender_address].name
        cursor = len(self.inbox) + 1
        message_id = f"{self.inbox_id}-{cursor}"
        fields = {"sent_at": time.time(), "delay_s": 0} | fields
        self._append_inbox_item(
            InboxMessage(
                cursor, time.time(), message_id, sender, sender_address, recipient, text, **fields
            )
        )

    def deliver_gap(self, sender_address, first_number, last_number, **fields):
        sender = self.views[sender_address].name
        cursor = len(self.inbox) + 1
        self._append_inbox_item(
            InboxGap(
                cursor, time.time(), sender, sender_address, 7, first_number, last_number, **fields
            )
        )

    def deliver_reset(self, sender_address):
        self.deliver_gap(sender_address, 1, 0, is_reset=True)

    def set_message_state(self, index, state, **fields):
        self.sent_messages[index] = msgspec.structs.replace(
            self.sent_messages[index], state=state, **fields
        )
        self.publish_change("writes", self.sent_messages[index])

    def publish_change(self, topic, change):
        with self._lock:
            for connection, topics in self._topics_by_subscriber.items():
                if topic in topics:
                    self._send_lines(connection, change)

    def _append_inbox_item(self, item):
        with self._lock:
            self.inbox.append(item)
            self.publish_change("inbox", item)

    def _send_lines(self, connection, *values):
        """About 280 separate writes fill the socket, and would block with the lock held."""
        with contextlib.suppress(OSError):
            connection.sendall(msgspec.json.Encoder().encode_lines(values))

    def _serve_connection(self, connection):
        self._connections.append(connection)
        with contextlib.suppress(ConnectionError), connection.makefile("rb") as stream:
            for line in stream:
                request = msgspec.json.decode(line, type=requests.NodeRequest)
                with self._lock:
                    try:
                        response = {"result": self._get_result(request)}
                    except InputError as error:
                        response = {"error": requests.Error("refused", f"{error}: {request}")}
                    self._send_lines(connection, response)
                    if isinstance(request, requests.Subscribe) and "error" not in response:
                        self._topics_by_subscriber[connection] = request.topics
                        self._send_lines(connection, *self.inbox[request.after_cursor :])

    def _get_result(self, request):
        self.handle_request(request)
        match request:
            case requests.GetInfo():
                view = self.views[0]
                identity = (API_VERSION, 0, view.name, view.kind, view.channels, "cells")
                state = (self.speed, 1, self.inbox_id, len(self.inbox), 0, {})
                return NodeInfo(
                    *identity, *state, boot_ids=self.boot_ids, has_call_ids=self.has_call_ids
                )
            case requests.ListNodes():
                self.handle_list_request()
                return self.views
            case requests.GetNode(name=name):
                return find_record(view for view in self.views if view.name == name)
            case requests.GetRoster():
                rows = ((v.address, v.name, v.roster_name, v.kind, v.channels) for v in self.views)
                entries = [RosterEntry(*row, "member", False, self.roster_version) for row in rows]
                return Roster(entries, 0, ())
            case requests.ReadInbox(after_cursor=after_cursor, limit=limit):
                return self.inbox[after_cursor:][:limit]
            case requests.Subscribe(after_cursor=cursor, after_received_at=float(received_at)):
                find_record(
                    i for i in self.inbox if (i.cursor, i.received_at) == (cursor, received_at)
                )
                return self._get_result(msgspec.structs.replace(request, after_received_at=None))
            case requests.ListSentMessages():
                return self.sent_messages
            case requests.GetSentMessage(message_id=message_id):
                return find_record(m for m in self.sent_messages if m.message_id == message_id)
            case requests.SendMessage(recipient=recipient, text=text, idempotency_key=key):
                if (
                    request.urgent
                    and sum(m.urgent for m in self.sent_messages) >= self.max_urgent_count
                ):
                    raise InputError("too many urgent messages")
                message_id = str(len(self.sent_messages))
                names = tuple(view.name for view in self.views[1:] if recipient in view.channels)
                message = SentMessage(
                    message_id,
                    time.time(),
                    recipient,
                    text,
                    "pending",
                    idempotency_key=key,
                    urgent=request.urgent,
                    confirmation=Confirmation(0, len(names), names) if request.confirm else None,
                )
                self.sent_messages.append(message)
                self.publish_change("writes", message)
                return message
            case requests.Subscribe() | requests.ReleaseCell():
                return None
        raise AssertionError(f"unexpected request={request}")


def create_place_cell(sequence, name, *points, place_id=7, category="hazard", note="", age_s=30):
    """Without points, the cell is a deleted place."""
    place = Place(place_id, name, category, note, tuple(Position(*each) for each in points))
    return Cell(place if points else None, Version(1, 7, sequence), age_s)

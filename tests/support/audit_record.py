"""Builds audit records by hand."""

from msgspec.structs import replace

from audit import record
from audit.checks.index import RecordIndex
from audit.report import check_record
from cellmesh.client.model import (
    Cell,
    CellWrite,
    InboxGap,
    InboxMessage,
    LateCells,
    NodeView,
    SentMessage,
    Version,
)

NODES = ("owner", "reader", "other")
END_S = 3000
OLD = Cell("old", Version(1, 0xA, 1), None)
NEW = Cell("new", Version(1, 0xA, 2), None)
REPUBLISHED = Cell("new", Version(2, 0xB, 0), None)


def create_view(name, status=None, state="alive", last_heard_s=None, last_known=None, **fields):
    view = NodeView(0, name, "handheld", (), state, last_heard_s, None, None, None, status)
    return replace(view, last_known=last_known and LateCells(status=last_known), **fields)


class RecordBuilder:
    """The owner has written "old" at 400 s and "new" at 410 s. Tests add events in time order."""

    def __init__(self):
        self.events = [record.Header("test", 1, 1, 0, {name: ["#all"] for name in NODES})]
        self.events += [
            record.Phase(name, start_s)
            for name, start_s in (("steady", 350), ("faults", 600), ("quiet", 2500), ("end", END_S))
        ]
        self.connections = dict.fromkeys(NODES, 0)
        self.inbox = []
        self.sends = []
        self.lost_sends = []  # Not on the owner's present disk.
        self.status = None
        self.places = {}  # Of the final polls.
        self.add_fault("start", 0, *NODES)
        for name in NODES:
            self.connect_node(name, 1)
        self.write_status(400, OLD)
        self.write_status(410, NEW)

    def add_fault(self, action, time_s, *names):
        self.events.append(record.Fault(action, list(names), time_s, time_s))

    def connect_node(self, name, time_s):
        self.connections[name] += 1
        connection, is_owner = self.connections[name], name == "owner"
        inbox = self.inbox if name == "reader" else []
        view = create_view(name, self.status if is_owner else None)
        sent_messages = [
            send.result for send in self.sends if is_owner and send not in self.lost_sends
        ]
        self.events.append(
            record.Connect(name, connection, time_s, view, sent_messages, len(inbox))
        )
        self.events += [record.InboxEntry(name, connection, time_s, item) for item in inbox]

    def restart_node(self, name, time_s, disk_action=None):
        self.add_fault("kill", time_s, name)
        self.events.append(record.Disconnect(name, time_s))
        if disk_action:
            self.add_fault(disk_action, time_s + 1, name)
        self.add_fault("start", time_s + 2, name)
        self.connect_node(name, time_s + 3)

    def write_status(self, time_s, cell, value=None):
        self.status = cell
        result = CellWrite("status", cell.value, cell.version, "pending")
        self.events += [
            record.Write(
                "owner", "status", value or cell.value, time_s, time_s, "confirmed", result
            ),
            record.WriteUpdate("owner", time_s, result),
        ]

    def poll_node(self, time_s, status, name="reader", **fields):
        views = {node: create_view(node) for node in NODES}
        views["owner"] = create_view("owner", status, **fields)
        self.events.append(
            record.Read(name, self.connections[name], "poll", time_s, time_s, [*views.values()])
        )

    def stream_view(self, time_s, status, subscribed_s=1, **fields):
        views = [create_view("owner", status, **fields)]
        connection = self.connections["reader"]
        self.events.append(
            record.Read("reader", connection, "subscription", subscribed_s, time_s, views)
        )

    def send_message(
        self, time_s, state="acknowledged", recipient="reader", session_id=0xA, **fields
    ):
        number = len(self.sends) + 1
        message_id = f"0-{session_id:x}-{number}"
        message = SentMessage(message_id, time_s, recipient, f"text {number}", state, **fields)
        flags = message.urgent, message.confirmation is not None
        send = record.Send(
            "owner", recipient, message.text, time_s, time_s, "confirmed", message, *flags
        )
        self.sends.append(send)
        self.events += [send, record.WriteUpdate("owner", time_s + 0.5, message)]
        return send

    def refuse_message(self, time_s, urgent=False):
        self.events.append(
            record.Send("owner", "reader", "refused", time_s, time_s, "refused", urgent=urgent)
        )

    def deliver_message(self, time_s, send, **fields):
        message_id = send.result.message_id
        item = InboxMessage(0, time_s, message_id, "owner", 0, send.recipient, send.text)
        self.add_inbox_item(replace(item, urgent=send.urgent, confirm=send.confirm), **fields)

    def deliver_gap(self, time_s, first_number, last_number):
        self.add_inbox_item(InboxGap(0, time_s, "owner", 0, 0xA, first_number, last_number))

    def deliver_reset(self, time_s):
        self.add_inbox_item(InboxGap(0, time_s, "owner", 0, 0xB, 1, 0, True))

    def add_inbox_item(self, item, **fields):
        ordinal = len(self.inbox) + 1
        item = replace(item, **{"cursor": ordinal, "ordinal": ordinal, **fields})
        self.inbox.append(item)
        connection = self.connections["reader"]
        self.events.append(record.InboxEntry("reader", connection, item.received_at, item))

    def build_index(self):
        for name in NODES:
            self.poll_node(END_S, self.status, name, places=self.places)
        return RecordIndex(self.events)

    def get_kinds(self):
        return {finding.kind for finding in check_record(self.build_index())[0]}

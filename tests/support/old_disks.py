"""Disks of earlier record formats, and the core that boots from their conversion."""

import random

import msgspec

from cellmesh.protocol.context import DISTANT_PAST_US, SECOND_US, NodeContext
from cellmesh.protocol.core.node_state import NodeState
from cellmesh.protocol.core.recipients import get_channel_code
from cellmesh.protocol.effects import MessageDelivered
from cellmesh.protocol.interface import BootContext
from cellmesh.protocol.provisioning import Enrolment, NodeKind, provision_network
from cellmesh.protocol.values import MessageId
from cellmesh.protocol.wire.bits import BitWriter
from cellmesh.protocol.wire.bodies import MessageBodies
from cellmesh.scenario.model import RadioConfig
from cellmesh.simulation.provisioning import create_radio_settings
from cellmesh.storage.conversion import convert_records
from tests.support.inbox_events import describe_events

CATCH_UP_US = 120 * SECOND_US
_ENROLMENTS = [
    Enrolment("ana", NodeKind.HANDHELD, ("#all", "#crew"), True, 22),
    Enrolment("ben", NodeKind.HANDHELD, ("#all", "#crew"), True, 22),
    Enrolment("cho", NodeKind.HANDHELD, ("#all",), True, 22),
    Enrolment("ridge", NodeKind.REPEATER, (), True, 27),
    Enrolment("dee", NodeKind.HANDHELD, ("#all",), False, 22),
]
NODES = {
    node.member.name: node
    for node in provision_network(
        _ENROLMENTS, create_radio_settings(RadioConfig()), 45, -120, 20, random.Random(1)
    )
}


def encode_values(values):
    return {key: msgspec.msgpack.encode(value) for key, value in values.items()}


class Core:
    """One boot of a node's core, without a radio. `inbox` has the links of deliveries from ana."""

    def __init__(self, name, values=None, inbox=(), records=None, sent_texts=()):
        events = [MessageDelivered(MessageId(0, *link), "ana", "", "", None) for link in inbox]
        self.name, node = name, NODES[name]
        records = records or encode_values(values or {})
        self.records = dict(convert_records(records, events, node, sent_texts))
        boot = BootContext(node, self.records, random.Random(str(self.records)), 1.8e9, {})
        self._context = NodeContext(boot)
        self.state = NodeState(self._context, MessageBodies(node.private_key), CATCH_UP_US)
        self.state.note_clock(None, 0)
        self.boot_entries = self.take_entries()

    def take_entries(self):
        """Sync, and return the new inbox entries."""
        self._context.flush_deferred_records()
        if (effects := self._context.take_effects()) is None:
            return []
        records = self.records | {record.key: record.value for record in effects.records}
        self.records = {key: value for key, value in records.items() if value is not None}
        return describe_events(effects.events)

    def merge_records(self, *records):
        for record in records:
            self.state.merge_record(record, DISTANT_PAST_US, 0)
        return self.take_entries()

    def list_messages(self):
        """Return those of ana, oldest first."""
        return sorted(self.state.store.rings[0].values(), key=lambda message: message.rank)

    def send_message(self, recipient, text):
        return self.state.store.get_record(self.state.send_message(recipient, text, 0))

    def wait_out_of_range(self):
        """Return the inbox entries of an hour in which no other node is heard."""
        for time_s in range(0, 3600, 30):
            self.state.review_timeouts(time_s * SECOND_US)
        return self.take_entries()

    def boot_successor(self):
        self.take_entries()
        return Core(self.name, records=self.records)


def _seal_text(link, recipient, text):
    """Return the recipient's code and the body of a message of ana."""
    bodies, message_id = MessageBodies(NODES["ana"].private_key), MessageId(0, *link)
    if recipient.startswith("#"):
        code = get_channel_code(NODES["ana"].network, recipient)
        return code, bodies.seal_text(message_id, text, None)
    member = NODES[recipient].member
    return member.address, bodies.seal_text(message_id, text, member.public_key)


def format_text(link):
    return "{}.{}".format(*link)


def create_format_1_values(sessions, cursors=None, has_headers=False):
    """`sessions` has, by id, the recipient of each message of ana, or None if it is not held.

    With `has_headers`, entry 1 of each later session names the previous one.
    """
    values, previous = {"format": 1, "epoch": len(sessions), "streams/0": []}, None
    for session_id, recipients in sessions.items():
        header = BitWriter()
        if has_headers and previous:
            header.write_unsigned(1, 1)
            header.write_bits(previous[0], 32)
            header.write_unsigned(previous[1], 1)
        first_number = 2 if header.size_bits else 1
        for number, recipient in enumerate(recipients, first_number):
            if recipient is not None:
                link = session_id, number
                values[f"entry/0/{session_id}/{number}"] = _seal_text(
                    link, recipient, format_text(link)
                )
        previous = session_id, first_number + len(recipients) - 1
        cursor = (cursors or {}).get(session_id, 0)
        values["streams/0"].append((*previous, cursor, 0, header.to_bytes()))
    return values


def create_session(epoch, session_id, history_id=77):
    return [0, 0, epoch, session_id, history_id]


def create_format_5_values(sessions, cursors=None, held_links=None, history_ids=None):
    """Like `create_format_1_values`. A session's id is its epoch, and the outbox is that of ana."""
    values, newest_links, history_ids = {"format": 5}, {}, history_ids or {}
    sends = [(key, *each) for key, names in sessions.items() for each in enumerate(names, 1)]
    for index, (session_id, number, recipient) in enumerate(sends):
        link = session_id, number
        code, body = _seal_text(link, recipient, format_text(link))
        channels = NODES[recipient].member.channels if recipient in NODES else None
        links = [
            each
            for name, each in reversed(newest_links.items())
            if channels is None or name == recipient or name in channels
        ]
        session = create_session(session_id, session_id, history_ids.get(session_id, 77))
        if held_links is None or link in held_links:
            message = [3, session, number, code, links, body, False]
            values[f"entries/message/0/{session_id}/{number}"] = message
            values[f"outbox/{index}"] = [index, [code, *link], "acknowledged"]
        newest_links.pop(recipient, None)
        newest_links[recipient] = [code, *link]
    if cursors:
        last_id = max(cursors)
        values["inbox/0"] = [cursors, {}, create_session(last_id, last_id)]
    return values

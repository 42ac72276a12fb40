"""A copy of what the node knows, which answers every browser and outlasts the node's restarts."""

import secrets
import threading
import time
from typing import Literal

from msgspec import Struct

from cellmesh.client import NodeClient
from cellmesh.client.model import (
    Change,
    InboxGap,
    InboxMessage,
    MessageState,
    NodeInfo,
    SentMessage,
)
from cellmesh.gateways.follower import NodeFollower, NodeLocator
from cellmesh.gateways.presentation import describe_gap
from cellmesh.gateways.web.sightings import Sighting, SightingLog


class RadioSnapshot(Struct):
    node_name: str
    connection_error: str | None
    speed: float
    now: float  # The real Unix time; browsers compute ages from it, not from their own clocks.
    radios: list[Sighting]


class MessageEntry(Struct, frozen=True):
    key: str  # A later entry with the same key replaces this one.
    timestamp: float
    sender: str
    recipient: str
    text: str
    state: MessageState | Literal["received", "gap"]


class MessagePage(Struct):
    mirror_id: str  # Indexes are valid for one `mirror_id`.
    next_index: int
    entries: list[MessageEntry]


class NodeMirror(NodeFollower):
    def __init__(self, locator: NodeLocator, sighting_log: SightingLog) -> None:
        super().__init__(locator, ("inbox", "writes"))
        self.first_attempt_event = threading.Event()
        self._sighting_log = sighting_log
        self._connection_error: str | None = f"connecting to node {locator.node_name!r}"
        self._speed = 1.0
        self._mirror_id = secrets.token_hex(8)
        self._entries: list[MessageEntry] = []  # Append-only, so readers need no lock.
        self._entries_by_key: dict[str, MessageEntry] = {}

    def get_radio_snapshot(self) -> RadioSnapshot:
        return RadioSnapshot(
            self.locator.node_name,
            self._connection_error,
            self._speed,
            time.time(),
            list(self._sighting_log.sightings.values()),
        )

    def get_message_page(self, mirror_id: str, start_index: int) -> MessagePage:
        """Return the entries from `start_index`, or all of them if `mirror_id` is another's."""
        if mirror_id != self._mirror_id:
            start_index = 0
        end_index = len(self._entries)
        return MessagePage(self._mirror_id, end_index, self._entries[start_index:end_index])

    def handle_connection(self, node: NodeClient, info: NodeInfo) -> None:
        self._speed = info.speed
        for message in node.list_sent_messages():
            self.handle_change(node, message)
        # Polling, because the time since a radio was last heard changes without a notification.
        self.handle_timer(node)
        self._connection_error = None
        self.first_attempt_event.set()

    def handle_timer(self, node: NodeClient) -> None:
        self._sighting_log.record_views(node.list_nodes(), self._speed)

    def handle_disconnection(self, error: Exception) -> None:
        self._connection_error = str(error)
        self.first_attempt_event.set()

    def handle_change(self, node: NodeClient, change: Change) -> None:
        if isinstance(change, SentMessage | InboxMessage | InboxGap):
            entry = create_entry(change, self.locator.node_name)
            if entry != self._entries_by_key.get(entry.key):
                self._entries_by_key[entry.key] = entry
                self._entries.append(entry)


def create_entry(item: SentMessage | InboxMessage | InboxGap, node_name: str) -> MessageEntry:
    if isinstance(item, SentMessage):
        return MessageEntry(
            item.message_id, item.sent_at, node_name, item.recipient, item.text, item.state
        )
    if isinstance(item, InboxMessage):
        return MessageEntry(
            item.message_id, item.received_at, item.sender, item.recipient, item.text, "received"
        )
    key = f"gap/{item.sender_address}/{item.session_id}/{item.first_number}"
    return MessageEntry(key, item.received_at, item.sender, node_name, describe_gap(item), "gap")

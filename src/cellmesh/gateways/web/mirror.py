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
from cellmesh.gateways.presentation import describe_delay, describe_gap, get_inbox_key
from cellmesh.gateways.web.sightings import Sighting, SightingLog

# In mesh time. Every radio writes telemetry each 120 s, and a copy may be 60 s stale.
MAX_SILENCE_S = 180


class RadioSnapshot(Struct):
    mesh_id: str
    node_name: str
    connection_error: str | None
    silence_s: float | None  # Since any other radio was heard, if over `MAX_SILENCE_S`.
    speed: float
    now: float  # The real Unix time; browsers compute ages from it, not from their own clocks.
    radios: list[Sighting]

    def is_live(self) -> bool:
        return self.connection_error is None and self.silence_s is None


class MessageEntry(Struct, frozen=True):
    key: str  # A later entry with the same key replaces this one.
    timestamp: float  # When this node stored it.
    sender: str
    recipient: str
    text: str
    state: MessageState | Literal["expired", "received", "gap", "reset"]
    sent_at: float | None = None
    delay_warning: str | None = None
    idempotency_key: str | None = None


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
        self._boot_timestamp = time.time()
        self._mirror_id = secrets.token_hex(8)
        self._entries: list[MessageEntry] = []  # Append-only, so readers need no lock.
        self._entries_by_key: dict[str, MessageEntry] = {}

    def get_radio_snapshot(self) -> RadioSnapshot:
        now, sightings = time.time(), list(self._sighting_log.sightings.values())
        last_heard_at = max(
            (s.heard_at for s in sightings if s.heard_at and s.address != self.locator.address),
            default=self._boot_timestamp,
        )
        silence_s = (now - max(last_heard_at, self.inbox_position.received_at or 0)) * self._speed
        return RadioSnapshot(
            self.locator.mesh_id,
            self.locator.node_name,
            self._connection_error,
            silence_s if silence_s > MAX_SILENCE_S else None,
            self._speed,
            now,
            sightings,
        )

    def get_message_page(self, mirror_id: str, start_index: int) -> MessagePage:
        """Return the entries from `start_index`, or all of them if `mirror_id` is another's."""
        if mirror_id != self._mirror_id:
            start_index = 0
        end_index = len(self._entries)
        return MessagePage(self._mirror_id, end_index, self._entries[start_index:end_index])

    def handle_connection(self, node: NodeClient, info: NodeInfo) -> None:
        self._speed = info.speed
        self._boot_timestamp = time.time() - info.uptime_s / info.speed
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
            item.message_id,
            item.sent_at,
            node_name,
            item.recipient,
            item.text,
            "expired" if item.is_expired else item.state,
            item.sent_at,
            idempotency_key=item.idempotency_key,
        )
    fields = (get_inbox_key(item), item.received_at, item.sender)
    if isinstance(item, InboxMessage):
        return MessageEntry(
            *fields, item.recipient, item.text, "received", item.sent_at, describe_delay(item)
        )
    return MessageEntry(*fields, node_name, describe_gap(item), "reset" if item.is_reset else "gap")

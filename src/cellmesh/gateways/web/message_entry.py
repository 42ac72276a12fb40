"""A message or a notice, as the page lists it."""

import re
from typing import Literal

from msgspec import Struct

from cellmesh.client.model import (
    Confirmation,
    InboxGap,
    InboxMessage,
    MessageState,
    Position,
    SentMessage,
)
from cellmesh.gateways.presentation import describe_delay, describe_gap, get_inbox_key

PAGE_KEY_PATTERN = re.compile(r"\d+-\d+-\d+-\d+")  # The idempotency keys of static/outbox.js.


class MessageEntry(Struct, frozen=True):
    key: str  # A later entry with the same key replaces this one.
    timestamp: float  # When this node stored it.
    sender: str
    recipient: str
    text: str
    # "evicted": the node dropped it from its list before this gateway saw how it finished.
    state: MessageState | Literal["expired", "lost", "evicted", "received", "gap", "reset"]
    sent_at: float | None = None
    delay_warning: str | None = None
    idempotency_key: str | None = None
    sort_key: float = 0  # `timestamp`, unless a step of the clock would reorder the entries.
    is_unlisted: bool = False  # It reached this state, but the node no longer lists it so.
    urgent: bool = False
    position: Position | None = None  # The sender's, of a received urgent message.
    confirmation: Confirmation | None = None  # Of a sent message that asks for it.

    def is_outgoing(self) -> bool:
        return self.state not in ("received", "gap", "reset")

    def is_urgent_from_other_client(self) -> bool:
        """Return whether the node sent it as urgent, but not for a page: for a TAK user, say."""
        is_from_page = PAGE_KEY_PATTERN.fullmatch(self.idempotency_key or "")
        return self.urgent and self.is_outgoing() and not is_from_page

    def is_unfinished(self) -> bool:
        needs_delivery = self.confirmation is not None or not self.recipient.startswith("#")
        return self.state == "pending" or (self.state == "acknowledged" and needs_delivery)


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
            urgent=item.urgent,
            confirmation=item.confirmation,
        )
    fields = (get_inbox_key(item), item.received_at, item.sender)
    if isinstance(item, InboxMessage):
        return MessageEntry(
            *fields,
            item.recipient,
            item.text,
            "received",
            item.sent_at,
            describe_delay(item),
            urgent=item.urgent,
            position=item.position,
        )
    return MessageEntry(*fields, node_name, describe_gap(item), "reset" if item.is_reset else "gap")

"""Labels for reactions, replies, and alerts that cannot be sent as urgent."""

import secrets
from typing import Any

from cellmesh.client import NodeClient
from cellmesh.client.model import InboxMessage
from cellmesh.gateways.meshtastic.schema import PortNumber
from cellmesh.gateways.meshtastic.translation import get_inbox_packet_id
from cellmesh.gateways.presentation import truncate_text
from cellmesh.protocol.values import MAX_MESSAGE_SIZE_BYTES

MAX_QUOTE_SIZE_BYTES = 60


def create_idempotency_key(packet_id: int) -> str:
    """The node stores it with the message, so a later connection can refer to `packet_id`.

    The random part is needed because clients may reuse an ID for another text.
    """
    return _get_key_prefix(packet_id) + secrets.token_hex(8)


def add_label(node: NodeClient, data: Any) -> str | None:
    """Return the text of the `Data` message, with the longest label that fits.

    Return None for a reaction to an unknown text, since it means nothing by itself.
    """
    text: str = data.payload.decode()
    if text and data.portnum == PortNumber.ALERT_APP:
        labels = ["alert"]
    elif text and (data.emoji or data.reply_id):
        kind = "reaction" if data.emoji else "reply"
        labels = [kind]
        if target := _find_text(node, data.reply_id):
            sender, target_text = target
            for size_bytes in range(MAX_QUOTE_SIZE_BYTES, 0, -10):
                quote = truncate_text(target_text, size_bytes)
                ellipsis = "" if quote == target_text else "…"
                labels.insert(-1, f'{kind} to {sender}: "{quote}{ellipsis}"')
        elif data.emoji:
            return None
    else:
        labels = []
    texts = (f"[{label}] {text}" for label in labels)
    return next((each for each in texts if len(each.encode()) <= MAX_MESSAGE_SIZE_BYTES), text)


def _find_text(node: NodeClient, packet_id: int) -> tuple[str, str] | None:
    """Return the sender and the text of the newest message that clients know by `packet_id`."""
    info = node.get_info()
    for message in reversed(node.list_sent_messages()):
        if (message.idempotency_key or "").startswith(_get_key_prefix(packet_id)):
            return info.name, message.text
    for item in reversed(node.read_inbox()):
        if isinstance(item, InboxMessage) and get_inbox_packet_id(info, item) == packet_id:
            return item.sender, item.text
    return None


def _get_key_prefix(packet_id: int) -> str:
    return f"meshtastic/{packet_id}/"

"""The texts by which a client raises an emergency and gives an order. Meshtastic has neither."""

import math
import re
from typing import Any, Literal, NamedTuple

from cellmesh.client import NodeClient
from cellmesh.client.model import NodeView
from cellmesh.gateways.meshtastic.schema import PortNumber
from cellmesh.gateways.presentation import format_position, shorten_text

MAX_LISTED_RADIO_COUNT = 20  # Each is a text.
MAX_QUOTE_SIZE_BYTES = 100

CommandName = Literal["clear", "sos", "order", "missing"]

_PATTERNS: dict[CommandName, str] = {  # The first match counts.
    "clear": r"/sos\s+(?:--)?clear()",
    "sos": r"/sos(?:\s+|$)(.*)",
    "order": r"/order(?:\s+|$)(.*)",
    "missing": r"/missing()",
}


class TextCommand(NamedTuple):
    name: CommandName
    text: str


def parse_command(packet: Any) -> TextCommand | None:
    """Return None if the `MeshPacket` is no command."""
    if packet.decoded.portnum != PortNumber.TEXT_MESSAGE_APP:
        return None
    text = packet.decoded.payload.decode().strip()
    for name, pattern in _PATTERNS.items():
        if match := re.fullmatch(pattern, text, re.IGNORECASE | re.DOTALL):
            return TextCommand(name, match[1])
    return None


def describe_last_order(node: NodeClient) -> list[str]:
    """Return the count of confirmations, and then the missing radios, the longest silence first."""
    orders = [each for each in node.list_sent_messages() if each.confirmation]
    if not orders or (confirmation := orders[-1].confirmation) is None:
        return ["This radio has sent no /order"]
    order, names = orders[-1], set(confirmation.missing)
    summary = f"Confirmed by {confirmation.confirmed_count} of {confirmation.recipient_count}"
    if len(names) > MAX_LISTED_RADIO_COUNT:
        summary += f", listing {MAX_LISTED_RADIO_COUNT} of the missing"
    summary += ", expired" * order.is_expired
    views = [view for view in node.list_nodes() if view.name in names]
    views.sort(key=lambda view: -math.inf if view.last_heard_s is None else -view.last_heard_s)
    return [
        f"{summary}: {shorten_text(order.text, MAX_QUOTE_SIZE_BYTES)}",
        *map(_describe_missing_radio, views[:MAX_LISTED_RADIO_COUNT]),
    ]


def _describe_missing_radio(view: NodeView) -> str:
    age_s = view.last_heard_s
    text = "not heard" if age_s is None else f"heard {math.ceil(age_s / 60)} min ago"
    if position := view.position or (view.last_known and view.last_known.position):
        text += f", last position {format_position(position.value)}"
    return f"Missing: {view.name}, {text}"

"""The retained topics of each item, without the prefix. An empty payload clears a topic."""

import math
from urllib.parse import quote

import msgspec

from cellmesh.gateways.bridge.items import Alert, Entry, Item, Marker, NodeStatus, Radio, Request
from cellmesh.gateways.bridge.reader import RADIO_CELL_NAMES

STATUS_TOPIC = "status"
OWNED_TOPIC_FILTERS = ("nodes/#", "inbox/+", "sent/+")
CALL_TOPIC_FILTERS = ("nodes/+/emergency", "nodes/+/calls/+")


def encode_item(item: Item) -> dict[str, bytes]:
    match item:
        case NodeStatus():
            return {STATUS_TOPIC: b"online" if item.is_connected else b"node_down"}
        case Radio():
            payloads = {name: _encode_value(item.cells.get(name)) for name in RADIO_CELL_NAMES}
            return {
                _get_node_topic(item.name, name): payload
                for name, payload in (payloads | {"state": item.state.encode()}).items()
            }
        case Alert():
            call = {"call_id": item.call_id, "text": item.text, "active": item.is_set}
            call |= _describe_order(item)
            payload = _encode_value(None if item.is_set and item.is_dismissed else call)
            topic = _get_node_topic(item.name, f"calls/{item.call_id}")
            return {topic: payload} if item.call_id else {}
        case Marker(logged=logged):
            cell = {
                "value": logged.place,
                "version": logged.version,
                "written_at": logged.written_at and math.floor(logged.written_at),
                "is_last_known": logged.is_last_known,
            }
            topic = _get_node_topic(logged.owner, f"places/{logged.place.place_id}")
            return {topic: _encode_value(cell if item.is_active else None)}
        case Entry():
            return {item.key: _encode_value(item.inbox_item)}
        case Request():
            result = {"state": item.state, "error": item.error, "message_id": item.message_id}
            fields = msgspec.structs.asdict(item.action) if item.action else {}
            return {f"sent/{item.reply_to[0]}": _encode_value(result | fields)}
    return {}


def encode_emergency(node_name: str, alert: Alert | None) -> tuple[str, bytes]:
    """Return the radio's topic, with `alert` as its active call."""
    cell = alert and {
        "value": {"active": True, "text": alert.text, "call_id": alert.call_id},
        "version": alert.version,
        "written_at": alert.written_at,
        "is_last_known": alert.is_last_known,
        # The position's own topic is clear then.
        "last_position": alert.position if alert.is_last_known else None,
        **_describe_order(alert),
    }
    return _get_node_topic(node_name, "emergency"), _encode_value(cell)


def _describe_order(alert: Alert) -> dict[str, str]:
    return {"next_call_id": alert.next_call_id} if alert.next_call_id else {}


def _get_node_topic(node_name: str, level: str) -> str:
    return f"nodes/{quote(node_name, safe='')}/{level}"


def _encode_value(value: object) -> bytes:
    return b"" if value is None else msgspec.json.encode(value)

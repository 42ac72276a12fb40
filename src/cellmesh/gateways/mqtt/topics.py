"""The retained topics of each item, without the prefix. An empty payload clears a topic."""

import math
from urllib.parse import quote

import msgspec

from cellmesh.gateways.bridge.items import Alert, Entry, Item, Marker, NodeStatus, Radio, Request
from cellmesh.gateways.bridge.reader import RADIO_CELL_NAMES

STATUS_TOPIC = "status"
OWNED_TOPIC_FILTERS = ("nodes/#", "inbox/+", "sent/+")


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
            cell = {
                "value": {"active": True, "text": item.text},
                "version": item.version,
                "written_at": item.written_at,
                "is_last_known": item.is_last_known,
                # The position's own topic is clear then.
                "last_position": item.position if item.is_last_known else None,
            }
            payload = _encode_value(cell if item.is_active else None)
            return {_get_node_topic(item.name, "emergency"): payload}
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


def _get_node_topic(node_name: str, level: str) -> str:
    return f"nodes/{quote(node_name, safe='')}/{level}"


def _encode_value(value: object) -> bytes:
    return b"" if value is None else msgspec.json.encode(value)

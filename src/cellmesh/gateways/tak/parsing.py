"""Reads the fields of a received event. Any of them may be absent or invalid."""

import re
import zlib
from datetime import datetime

from lxml.etree import _Element as Element

from cellmesh.client.model import Position
from cellmesh.gateways.bridge.items import PlaceWrite
from cellmesh.gateways.presentation import truncate_text
from cellmesh.gateways.tak.events import ECHO_TAG
from cellmesh.gateways.tak.shapes import parse_points, parse_position

MAX_CALLSIGN_SIZE_BYTES = 40
MAX_UID_SIZE_BYTES = 256
# Symbols, map points except the moving pointer `b-m-p-s-p-i`, routes, drawings and range rings.
MAP_ITEM_TYPE_PATTERN = re.compile("a-|b-m-p-(?!s-p-i)|b-m-r|u-d-|u-r-b-c-c")


def is_user_report(event: Element) -> bool:
    """A user's own position has the endpoint at which it takes chat. A marker has none."""
    has_endpoint = bool(get_detail(event, "contact", "endpoint"))
    return has_endpoint and event.get("type", "").startswith("a-")


def is_map_item(event: Element) -> bool:
    """Return whether a person has put it on the map. A machine's track is no place."""
    is_manual = event.get("how", "").startswith("h")
    return is_manual and bool(MAP_ITEM_TYPE_PATTERN.match(event.get("type", "")))


def is_echo(event: Element) -> bool:
    """Return whether a gateway sent it under a user's UID. A user's edit has another time."""
    mark = event.find(f"detail/{ECHO_TAG}")
    return mark is not None and get_timestamp(mark, "time") == get_timestamp(event, "time")


def get_place_id(uid: str) -> int:
    return zlib.crc32(uid.encode()) or 1


def parse_place(event: Element) -> PlaceWrite:
    """The result has no points unless the event is a valid point or closed shape."""
    return PlaceWrite(
        get_place_id(event.get("uid", "")),
        get_detail(event, "contact", "callsign").strip() or "TAK marker",
        " ".join(event.findtext("detail/remarks", "").split()),
        parse_points(event),
    )


def get_timestamp(event: Element, attribute: str) -> float:
    """Return the Unix time, or 0 if it is invalid."""
    try:
        return datetime.fromisoformat(event.get(attribute, "")).timestamp()
    except (ValueError, OverflowError):
        return 0


def get_detail(event: Element, tag: str, attribute: str) -> str:
    element = event.find(f"detail/{tag}")
    return "" if element is None else element.get(attribute, "")


def get_author(event: Element, callsign: str) -> tuple[str, str]:
    uid = truncate_text(get_detail(event, "link[@relation='p-p']", "uid"), MAX_UID_SIZE_BYTES)
    return uid, truncate_text(callsign.strip() or uid or "TAK", MAX_CALLSIGN_SIZE_BYTES)


def get_position(event: Element) -> Position | None:
    return parse_position(event.find("point"))

"""Reads the fields of a received event. Any of them may be absent or invalid."""

import re
import zlib
from datetime import datetime

from lxml.etree import _Element as Element

from cellmesh.client.model import Position
from cellmesh.gateways.bridge.items import PlaceWrite
from cellmesh.gateways.presentation import truncate_text
from cellmesh.gateways.tak.events import POLYGON_TYPE

MAX_CALLSIGN_SIZE_BYTES = 40
MAX_UID_SIZE_BYTES = 256
RECTANGLE_TYPE = "u-d-r"
# Symbols, map points except the moving pointer `b-m-p-s-p-i`, routes and drawings.
MAP_ITEM_TYPE_PATTERN = re.compile("a-|b-m-p-(?!s-p-i)|b-m-r|u-d-")


def is_user_report(event: Element) -> bool:
    """A user's own position has the endpoint at which it takes chat. A marker has none."""
    has_endpoint = bool(get_detail(event, "contact", "endpoint"))
    return has_endpoint and event.get("type", "").startswith("a-")


def is_map_item(event: Element) -> bool:
    """Return whether a person has put it on the map. A machine's track is no place."""
    is_manual = event.get("how", "").startswith("h")
    return is_manual and bool(MAP_ITEM_TYPE_PATTERN.match(event.get("type", "")))


def get_place_id(uid: str) -> int:
    return zlib.crc32(uid.encode()) or 1


def parse_place(event: Element) -> PlaceWrite:
    """The result has no points unless the event is a valid point or closed polygon."""
    event_type = event.get("type", "")
    points = [get_position(event)] if event_type.startswith(("a-", "b-m-p-")) else []
    if event_type in (POLYGON_TYPE, RECTANGLE_TYPE):
        points = [
            _parse_position(*f"{link.get('point')},".split(",")[:2])
            for link in event.iterfind("detail/link[@point]")
        ]
        if event_type == POLYGON_TYPE and points[:1] != points[1:][-1:]:
            points = []
    valid_points = tuple(filter(None, points))
    return PlaceWrite(
        get_place_id(event.get("uid", "")),
        get_detail(event, "contact", "callsign").strip() or "TAK marker",
        " ".join(event.findtext("detail/remarks", "").split()),
        valid_points if len(valid_points) == len(points) else (),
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
    point = event.find("point")
    return None if point is None else _parse_position(point.get("lat", ""), point.get("lon", ""))


def _parse_position(latitude_text: str, longitude_text: str) -> Position | None:
    """Return None for invalid coordinates, and for 0, 0, which means no fix."""
    try:
        latitude, longitude = float(latitude_text), float(longitude_text)
    except ValueError:
        return None
    is_valid = abs(latitude) <= 90 and abs(longitude) <= 180 and (latitude or longitude)
    return Position(latitude, longitude) if is_valid else None

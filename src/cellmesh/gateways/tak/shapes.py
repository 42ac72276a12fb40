"""Reads the outline of a marker or a drawing."""

import math

from lxml.etree import _Element as Element

from cellmesh.client.model import Position
from cellmesh.gateways.presentation import wrap_longitude
from cellmesh.gateways.tak.events import POINT_TYPE_PREFIXES, POLYGON_TYPE
from cellmesh.protocol.places import MAX_VERTEX_COUNT
from cellmesh.scenario.geometry import METRES_PER_DEGREE

RECTANGLE_TYPE = "u-d-r"
CIRCLE_TYPES = ("u-d-c-c", "u-r-b-c-c")
ELLIPSE_TYPE = "u-d-c-e"


def parse_points(event: Element) -> tuple[Position, ...]:
    """Return nothing unless the event is a valid point or closed shape."""
    event_type, points = event.get("type", ""), []
    if (polyline := event.find("detail/shape/polyline")) is not None:
        points = [parse_position(each) for each in polyline.iterfind("vertex")]
        is_closed = polyline.get("closed", "").lower() in ("true", "1") or _is_ring(points)
        points = points if is_closed else []
    elif event_type in (POLYGON_TYPE, RECTANGLE_TYPE):
        points = [
            _parse_coordinates(*f"{link.get('point')},".split(",")[:2])
            for link in event.iterfind("detail/link[@point]")
        ]
        points = points if event_type == RECTANGLE_TYPE or _is_ring(points) else []
    elif event_type in (*CIRCLE_TYPES, ELLIPSE_TYPE):
        points = _list_ellipse_points(event)
    elif event_type.startswith(POINT_TYPE_PREFIXES):
        points = [parse_position(event.find("point"))]
    valid_points = tuple(filter(None, points))
    return valid_points if len(valid_points) == len(points) else ()


def parse_position(element: Element | None) -> Position | None:
    if element is None:
        return None
    return _parse_coordinates(element.get("lat", ""), element.get("lon", ""))


def _is_ring(points: list[Position | None]) -> bool:
    return len(points) > 1 and points[0] == points[-1]


def _list_ellipse_points(event: Element) -> list[Position | None]:
    """Approximate the outermost ring.

    ATAK's `major` and `minor` are the radius of a circle, but the whole axes of an ellipse.
    `angle` is the bearing of the major axis.
    """
    centre = parse_position(event.find("point"))
    try:
        major_m, minor_m, angle = max(
            tuple(float(each.get(name, "0")) for name in ("major", "minor", "angle"))
            for each in event.iterfind("detail/shape/ellipse")
        )
    except ValueError:
        return []
    if not (centre and major_m > 0 and minor_m > 0 and math.isfinite(major_m + minor_m + angle)):
        return []
    is_circle = event.get("type") in CIRCLE_TYPES and major_m == minor_m and angle % 360 == 0
    scale = (1 if is_circle else 0.5) / METRES_PER_DEGREE
    rotation = complex(math.cos(math.radians(angle)), math.sin(math.radians(angle)))
    points = []
    for index in range(MAX_VERTEX_COUNT):
        phase = math.tau * index / MAX_VERTEX_COUNT
        # The real part points north, and the imaginary part east.
        offset = complex(major_m * math.cos(phase), minor_m * math.sin(phase)) * rotation * scale
        longitude = centre.longitude + offset.imag / math.cos(math.radians(centre.latitude))
        points.append(_parse_coordinates(centre.latitude + offset.real, wrap_longitude(longitude)))
    return points


def _parse_coordinates(latitude: str | float, longitude: str | float) -> Position | None:
    """Return None for invalid coordinates, and for 0, 0, which means no fix."""
    try:
        latitude, longitude = float(latitude), float(longitude)
    except ValueError:
        return None
    is_valid = abs(latitude) <= 90 and abs(longitude) <= 180 and (latitude or longitude)
    return Position(latitude, longitude) if is_valid else None

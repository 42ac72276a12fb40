"""A place as a GeoJSON feature (RFC 7946) and as a GPX 1.1 element."""

from itertools import combinations, pairwise
from typing import Any
from xml.etree import ElementTree

from cellmesh.client.model import Place
from cellmesh.gateways.place_log import LoggedPlace
from cellmesh.gateways.presentation import (
    format_timestamp,
    replace_control_characters,
    wrap_longitude,
)

Point = tuple[int, int]  # The longitude and latitude in units of `1 / COORDINATE_SCALE` degrees.

COORDINATE_SCALE = 10**7


def create_feature(place: Place, owner: str, **properties: object) -> dict[str, Any]:
    fields = {"name": place.name, "kind": "place", "category": place.category, "note": place.note}
    return {
        "type": "Feature",
        "geometry": _create_geometry(place),
        "properties": {**fields, "place_id": place.place_id, "owner": owner, **properties},
    }


def add_gpx_element(root: ElementTree.Element, entry: LoggedPlace) -> None:
    """GPX has no polygon, so that is a closed track. All waypoints must precede all tracks."""
    place = entry.place
    points = [{"lat": f"{p.latitude:.5f}", "lon": f"{p.longitude:.5f}"} for p in place.points]
    is_point = len(points) == 1
    element = ElementTree.SubElement(root, *(("wpt", points[0]) if is_point else ("trk", {})))
    for tag, text in (  # In the order that the GPX schema requires.
        ("time", is_point and format_timestamp(entry.written_at)),
        ("name", place.name),
        ("cmt", place.note),
        ("desc", f"{'Last known place' if entry.is_last_known else 'Place'} of {entry.owner}"),
        ("type", place.category),
    ):
        if text:
            ElementTree.SubElement(element, tag).text = replace_control_characters(text)
    if not is_point:
        segment = ElementTree.SubElement(element, "trkseg")
        for attributes in (*points, points[0]):
            ElementTree.SubElement(segment, "trkpt", attributes)


def _create_geometry(place: Place) -> dict[str, Any]:
    """An outline that crosses or touches itself is no valid polygon, so it is a closed line."""
    origin = place.points[0].longitude  # Past longitude 180, the others continue from it.
    points = [
        (round(origin + wrap_longitude(each.longitude - origin), 7), each.latitude)
        for each in place.points
    ]
    if len(points) == 1:
        return {"type": "Point", "coordinates": points[0]}
    ring = [*points, points[0]]  # The RFC requires it to be closed and counterclockwise.
    if not _is_simple(
        [(round(x * COORDINATE_SCALE), round(y * COORDINATE_SCALE)) for x, y in ring]
    ):
        return {"type": "LineString", "coordinates": ring}
    is_clockwise = sum((x2 - x1) * (y2 + y1) for (x1, y1), (x2, y2) in pairwise(ring)) > 0
    return {"type": "Polygon", "coordinates": [ring[::-1] if is_clockwise else ring]}


def _is_simple(ring: list[Point]) -> bool:
    """Return whether `ring` encloses an area, and only consecutive edges share a point."""
    edges = [(start, end) for start, end in pairwise(ring) if start != end]
    has_area = any(_compute_cross_product(ring[0], *edge) for edge in edges)
    return has_area and not any(
        _have_common_point(edges[first], edges[second])
        for first, second in combinations(range(len(edges)), 2)
        if 1 < second - first < len(edges) - 1
    )


def _have_common_point(first: tuple[Point, Point], second: tuple[Point, Point]) -> bool:
    products = [
        _compute_cross_product(*edge, point)
        for edge, other in ((first, second), (second, first))
        for point in other
    ]
    if not any(products):  # They are collinear.
        return max(min(first), min(second)) <= min(max(first), max(second))
    return products[0] * products[1] <= 0 and products[2] * products[3] <= 0


def _compute_cross_product(origin: Point, a: Point, b: Point) -> int:
    return (a[0] - origin[0]) * (b[1] - origin[1]) - (a[1] - origin[1]) * (b[0] - origin[0])

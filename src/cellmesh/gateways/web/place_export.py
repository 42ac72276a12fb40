"""A place as a GeoJSON feature (RFC 7946) and as a GPX 1.1 element."""

from itertools import pairwise
from typing import Any
from xml.etree import ElementTree

from cellmesh.client.model import Place
from cellmesh.gateways.place_log import LoggedPlace
from cellmesh.gateways.presentation import format_timestamp, replace_control_characters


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
    points = [(each.longitude, each.latitude) for each in place.points]
    if len(points) == 1:
        return {"type": "Point", "coordinates": points[0]}
    ring = [*points, points[0]]  # The RFC requires it to be closed and counterclockwise.
    is_clockwise = sum((x2 - x1) * (y2 + y1) for (x1, y1), (x2, y2) in pairwise(ring)) > 0
    return {"type": "Polygon", "coordinates": [ring[::-1] if is_clockwise else ring]}

"""Parsing of GPX 1.0 and 1.1 track recordings into waypoints."""

import logging
import math
from collections.abc import Iterator, Sequence
from datetime import UTC, datetime
from pathlib import Path

from lxml import etree

from cellmesh.errors import InputError
from cellmesh.scenario import limits
from cellmesh.scenario.model import Waypoint
from cellmesh.scenario.names import NodeLookup
from cellmesh.scenario.source import Location, quote_value, read_bytes
from cellmesh.scenario.track_file import WaypointEntry

logger = logging.getLogger(__name__)

Recording = list[WaypointEntry]  # One node's points from one file, in order of Unix time.


def locate_element(path: Path, element: etree._Element) -> Location:
    return Location(path, element.sourceline or 1)


def parse_angle(location: Location, point: etree._Element, attribute: str, limit: float) -> float:
    text = point.get(attribute, "")
    try:
        angle = float(text)
    except ValueError:
        angle = math.nan
    if not -limit <= angle <= limit:
        raise location.create_error(
            f"{attribute}={quote_value(text)} is not a number from {-limit} to {limit}"
        )
    return angle


def parse_timestamp(location: Location, text: str) -> float:
    """Return Unix time. GPX times are UTC unless they carry an offset."""
    try:
        time = datetime.fromisoformat(text)
    except ValueError as error:
        raise location.create_error(f"time={quote_value(text)} is not in ISO 8601") from error
    return (time if time.tzinfo else time.replace(tzinfo=UTC)).timestamp()


def resolve_track_node(path: Path, track: etree._Element, lookup: NodeLookup) -> int:
    """Return the node that the file is named after, or else the one that the track is."""
    track_name = track.findtext("{*}name", "")
    for name in (path.stem, track_name):
        if (index := lookup.find_index(name)) is not None:
            return index
    raise locate_element(path, track).create_error(
        f"neither the file name nor the track name {quote_value(track_name)} is a node's name: "
        + lookup.describe_unknown_name(path.stem)
    )


def read_recordings(path: Path, lookup: NodeLookup) -> list[Recording]:
    try:
        root = etree.fromstring(read_bytes(path), etree.XMLParser(resolve_entities=False))
    except etree.XMLSyntaxError as error:
        raise Location(path, error.lineno or 1).create_error(f"invalid XML: {error.msg}") from error
    # Node index -> Unix time -> entry. Of several points with equal times, the last one applies.
    entries: dict[int, dict[float, WaypointEntry]] = {}
    untimed_count = 0
    for track in root.iterfind("{*}trk"):
        node_index = resolve_track_node(path, track, lookup)
        for point in track.iterfind("{*}trkseg/{*}trkpt"):
            location = locate_element(path, point)
            time_text = point.findtext("{*}time", "").strip()
            if not time_text:
                untimed_count += 1
                continue
            waypoint = Waypoint(
                parse_timestamp(location, time_text),
                parse_angle(location, point, "lat", limits.MAX_ABSOLUTE_LATITUDE),
                parse_angle(location, point, "lon", 180),
            )
            entry = WaypointEntry(location, node_index, waypoint)
            entries.setdefault(node_index, {})[waypoint.time_s] = entry
    if not entries:
        raise InputError(f"{path}: no <trkpt> has a <time>; expected a recorded track, not a route")
    if untimed_count:
        logger.warning("warning: %s: %d points without <time> are ignored", path, untimed_count)
    return [[by_time[time_s] for time_s in sorted(by_time)] for by_time in entries.values()]


def read_gpx_waypoints(paths: Sequence[Path], lookup: NodeLookup) -> Iterator[WaypointEntry]:
    """Start each recording at time 0; those that overlap in time keep their relative offsets."""
    recordings: dict[int, Recording] = {}
    point_count = 0
    for path in paths:
        for recording in read_recordings(path, lookup):
            recordings.setdefault(recording[0].node_index, []).extend(recording)
            point_count += len(recording)
        if point_count > limits.MAX_WAYPOINT_COUNT:
            raise InputError(
                f"{path}: the tracks exceed the limit of {limits.MAX_WAYPOINT_COUNT:,} waypoints"
            )
    for recording in recordings.values():
        recording.sort(key=lambda entry: entry.waypoint.time_s)
    origin_s = end_s = -math.inf
    for recording in sorted(recordings.values(), key=lambda points: points[0].waypoint.time_s):
        if recording[0].waypoint.time_s > end_s:
            origin_s = recording[0].waypoint.time_s
        end_s = max(end_s, recording[-1].waypoint.time_s)
        for location, node_index, (time_s, latitude, longitude) in recording:
            waypoint = Waypoint(round(time_s - origin_s, 6), latitude, longitude)
            yield WaypointEntry(location, node_index, waypoint)

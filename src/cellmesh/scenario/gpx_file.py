"""Parsing of GPX 1.0 and 1.1 track recordings into waypoints."""

import itertools
import math
from collections.abc import Iterator, Sequence
from datetime import UTC, datetime
from pathlib import Path

from lxml import etree

from cellmesh.errors import InputError
from cellmesh.scenario import limits
from cellmesh.scenario.geometry import NO_FIX, compute_distance_m
from cellmesh.scenario.model import Waypoint
from cellmesh.scenario.names import NodeLookup
from cellmesh.scenario.node_file import NO_FIX_CAUSE
from cellmesh.scenario.source import Location, quote_value, read_bytes, warn_of_skipped
from cellmesh.scenario.track_file import WaypointEntry

# A logger that records faster than its timestamps resolve repeats a time over a short distance.
MAX_DISTANCE_AT_EQUAL_TIME_M = 100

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


def sort_recording(entries: Sequence[WaypointEntry]) -> Recording:
    """Sort by time. Of several points with equal times, the last one applies."""

    def get_time_s(entry: WaypointEntry) -> float:
        return entry.waypoint.time_s

    recording, repeated = [], []
    for _, group in itertools.groupby(sorted(entries, key=get_time_s), get_time_s):
        *earlier_entries, last = group
        for location, _, waypoint in earlier_entries:
            distance_m = compute_distance_m(waypoint[1:], last.waypoint[1:])
            if distance_m > MAX_DISTANCE_AT_EQUAL_TIME_M:
                raise location.create_error(
                    f"the times do not advance: {len(earlier_entries) + 1} points have this "
                    f"<time>, although the last is {distance_m:,.0f} m away; "
                    "export the track with its recorded times"
                )
            repeated.append(location)
        recording.append(last)
    warn_of_skipped(repeated, "point", "with the <time> of a later point")
    return recording


def read_recordings(path: Path, lookup: NodeLookup) -> list[Recording]:
    try:
        root = etree.fromstring(read_bytes(path), etree.XMLParser(resolve_entities=False))
    except etree.XMLSyntaxError as error:
        raise Location(path, error.lineno or 1).create_error(f"invalid XML: {error.msg}") from error
    entries: dict[int, list[WaypointEntry]] = {}  # By node index.
    without_time, without_fix = [], []
    for track in root.iterfind("{*}trk"):
        node_index = resolve_track_node(path, track, lookup)
        for point in track.iterfind("{*}trkseg/{*}trkpt"):
            location = locate_element(path, point)
            time_text = point.findtext("{*}time", "").strip()
            if not time_text:
                without_time.append(location)
                continue
            waypoint = Waypoint(
                parse_timestamp(location, time_text),
                parse_angle(location, point, "lat", limits.MAX_ABSOLUTE_LATITUDE),
                parse_angle(location, point, "lon", 180),
            )
            if waypoint[1:] == NO_FIX:
                without_fix.append(location)
                continue
            entries.setdefault(node_index, []).append(WaypointEntry(location, node_index, waypoint))
    if not entries:
        raise InputError(
            f"{path}: no <trkpt> has a <time> and a GPS fix; expected a recorded track, not a route"
        )
    warn_of_skipped(without_time, "point", "without <time>")
    warn_of_skipped(without_fix, "point", NO_FIX_CAUSE)
    return list(map(sort_recording, entries.values()))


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

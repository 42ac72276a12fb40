"""Parsing of GPX 1.0 and 1.1 track recordings into waypoints."""

import math
from pathlib import Path

from lxml import etree

from cellmesh.errors import InputError
from cellmesh.scenario import limits
from cellmesh.scenario.error_log import ErrorLog
from cellmesh.scenario.formats.xml_document import locate_element, parse_xml
from cellmesh.scenario.model import Waypoint
from cellmesh.scenario.names import NodeLookup
from cellmesh.scenario.recordings import (
    TrackFile,
    WaypointEntry,
    get_time_s,
    skip_unset_clock,
)
from cellmesh.scenario.source import Location, quote_value, read_bytes, warn_of_skipped
from cellmesh.scenario.timestamps import parse_iso_timestamp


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


def read_gpx_file(path: Path, lookup: NodeLookup) -> TrackFile:
    root = parse_xml(path, read_bytes(path))
    times = root.iterfind("{*}trk/{*}trkseg/{*}trkpt/{*}time")
    if not any((time.text or "").strip() for time in times):
        advice = "; `cellmesh import` reads waypoints as nodes" if root.findall("{*}wpt") else ""
        raise InputError(
            f"{path}: no <trkpt> has a <time>; expected a recorded track, not a route{advice}"
        )
    errors = ErrorLog()
    entries, without_time = [], []
    for track in root.iterfind("{*}trk"):
        node_index = errors.try_call(None, resolve_track_node, path, track, lookup)
        for point in track.iterfind("{*}trkseg/{*}trkpt"):
            location = locate_element(path, point)
            time_text = point.findtext("{*}time", "").strip()
            if not time_text:
                without_time.append(location)
                continue
            time_s = errors.try_call(None, parse_iso_timestamp, location, time_text)
            latitude, longitude = (
                errors.try_call(None, parse_angle, location, point, attribute, limit)
                for attribute, limit in (("lat", limits.MAX_ABSOLUTE_LATITUDE), ("lon", 180))
            )
            if node_index is None or time_s is None or latitude is None or longitude is None:
                continue
            entries.append(
                WaypointEntry(location, node_index, Waypoint(time_s, latitude, longitude))
            )
    warn_of_skipped(without_time, "point", "without <time>")
    # A track that lies wholly in 1970 has relative times, as a planning tool writes them.
    if any(get_time_s(entry) > limits.MAX_TIME_S for entry in entries):
        entries = skip_unset_clock(entries)
    return TrackFile(entries, errors, has_unix_times=True)

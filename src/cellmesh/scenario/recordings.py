"""Tracks that were recorded with dates and times, and their conversion to scenario time."""

import itertools
import math
from collections.abc import Iterable, Iterator, Sequence
from datetime import UTC, datetime
from typing import NamedTuple

from cellmesh.scenario.error_log import ErrorLog
from cellmesh.scenario.geometry import compute_distance_m
from cellmesh.scenario.model import Waypoint
from cellmesh.scenario.source import Location, quote_value, warn_of_skipped

# A logger that records faster than its timestamps resolve repeats a time over a short distance.
MAX_DISTANCE_AT_EQUAL_TIME_M = 100


class WaypointEntry(NamedTuple):
    location: Location
    node_index: int
    waypoint: Waypoint


class TrackFile(NamedTuple):
    entries: list[WaypointEntry]
    errors: ErrorLog  # Not raised yet.
    has_unix_times: bool


def get_time_s(entry: WaypointEntry) -> float:
    return entry.waypoint.time_s


def parse_timestamp(location: Location, text: str) -> float:
    """Return Unix time. A time is UTC unless it carries an offset."""
    try:
        time = datetime.fromisoformat(text)
    except ValueError as error:
        raise location.create_error(
            f"time={quote_value(text)} is not in ISO 8601, such as 2026-08-01 14:05:00"
        ) from error
    return (time if time.tzinfo else time.replace(tzinfo=UTC)).timestamp()


def sort_recording(entries: Sequence[WaypointEntry]) -> list[WaypointEntry]:
    """Sort one node's points by time. Of several with equal times, the last one applies."""
    recording, repeated = [], []
    for _, group in itertools.groupby(sorted(entries, key=get_time_s), get_time_s):
        *earlier_entries, last = group
        for location, _, waypoint in earlier_entries:
            distance_m = compute_distance_m(waypoint[1:], last.waypoint[1:])
            if distance_m > MAX_DISTANCE_AT_EQUAL_TIME_M:
                raise location.create_error(
                    f"the times do not advance: {len(earlier_entries) + 1} points have this "
                    f"time, although the last is {distance_m:,.0f} m away; "
                    "export the track with its recorded times"
                )
            repeated.append(location)
        recording.append(last)
    warn_of_skipped(repeated, "point", "with the time of a later point")
    return recording


def align_recordings(entries: Iterable[WaypointEntry]) -> Iterator[WaypointEntry]:
    """Start each node's recording at time 0; those that overlap in time keep their offsets."""
    entries_by_node: dict[int, list[WaypointEntry]] = {}
    for entry in entries:
        entries_by_node.setdefault(entry.node_index, []).append(entry)
    recordings = map(sort_recording, entries_by_node.values())
    origin_s = end_s = -math.inf
    for recording in sorted(recordings, key=lambda points: get_time_s(points[0])):
        if get_time_s(recording[0]) > end_s:
            origin_s = get_time_s(recording[0])
        end_s = max(end_s, get_time_s(recording[-1]))
        for location, node_index, (time_s, latitude, longitude) in recording:
            waypoint = Waypoint(round(time_s - origin_s, 6), latitude, longitude)
            yield WaypointEntry(location, node_index, waypoint)

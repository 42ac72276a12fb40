"""Tracks that were recorded with dates and times, and their conversion to scenario time."""

import itertools
import logging
import math
import re
from collections.abc import Iterable, Iterator, Sequence
from datetime import UTC, datetime
from typing import NamedTuple

from cellmesh.scenario.error_log import ErrorLog
from cellmesh.scenario.geometry import compute_distance_m
from cellmesh.scenario.limits import MAX_TIME_S
from cellmesh.scenario.model import Waypoint
from cellmesh.scenario.source import Location, quote_value, warn_of_skipped

# A logger that records faster than its timestamps resolve repeats a time over a short distance.
MAX_DISTANCE_AT_EQUAL_TIME_M = 100
DAY_S = 24 * 3600
# A radio whose clock is not set reports Unix time 0, which a log shows in the local time zone.
MAX_UNSET_CLOCK_S = DAY_S
# `fromisoformat` also takes a fraction after the hour or the minute as a fraction of a second.
FRACTION_PATTERN = re.compile(r"[^.,]*(?:[Tt ]\d\d:?\d\d:?\d\d[.,][^.,]*)?")
# It also reads the time 10-05 as 10:00 at an offset of -5 hours.
OFFSET_AFTER_HOUR_PATTERN = re.compile(r"[Tt ]\d\d\D?[+-]")

logger = logging.getLogger(__name__)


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
        if not FRACTION_PATTERN.fullmatch(text):
            raise ValueError("only the seconds may have a fraction")
        if OFFSET_AFTER_HOUR_PATTERN.search(text):
            raise ValueError("a time with an offset must have minutes")
        time = datetime.fromisoformat(text)
    except ValueError as error:
        raise location.create_error(
            f"time={quote_value(text)} is not in ISO 8601, such as 2026-08-01 14:05:00"
        ) from error
    return (time if time.tzinfo else time.replace(tzinfo=UTC)).timestamp()


def skip_unset_clock(entries: Sequence[WaypointEntry]) -> list[WaypointEntry]:
    skipped = (entry.location for entry in entries if get_time_s(entry) < MAX_UNSET_CLOCK_S)
    warn_of_skipped(skipped, "point", "from a clock that was not set")
    return [entry for entry in entries if get_time_s(entry) >= MAX_UNSET_CLOCK_S]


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


def validate_span(recording: Sequence[WaypointEntry], origin_s: float, duration_s: float) -> None:
    """Refuse a stale first point, which would move the rest of the recording out of the run."""
    times_s = [get_time_s(entry) - origin_s for entry in recording]
    if len(times_s) > 1 and (gap_s := times_s[1] - times_s[0]) > max(DAY_S, duration_s):
        raise recording[0].location.create_error(
            f"the first point is {gap_s / DAY_S:,.1f} days older than the next, so the run would "
            "end before the rest of the recording; remove the point, or correct its time"
        )
    if times_s[-1] > MAX_TIME_S:
        raise recording[-1].location.create_error(
            f"the point is {times_s[-1] / DAY_S:,.0f} days after the start of the recordings; "
            f"the limit is {MAX_TIME_S // DAY_S:,}"
        )
    if (played_count := sum(time_s <= duration_s for time_s in times_s)) < len(times_s) / 2:
        logger.warning(
            "warning: %s: only %d of the recording's %d points are within duration_s=%g",
            *(recording[0].location, played_count, len(times_s), duration_s),
        )


def align_recordings(
    entries: Iterable[WaypointEntry], duration_s: float
) -> Iterator[WaypointEntry]:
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
        validate_span(recording, origin_s, duration_s)
        for location, node_index, (time_s, latitude, longitude) in recording:
            waypoint = Waypoint(round(time_s - origin_s, 6), latitude, longitude)
            yield WaypointEntry(location, node_index, waypoint)

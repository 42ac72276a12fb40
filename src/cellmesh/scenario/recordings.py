"""Tracks that were recorded with dates and times, and their conversion to scenario time."""

import itertools
import logging
import math
import statistics
from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

from cellmesh.scenario.error_log import ErrorLog
from cellmesh.scenario.formats.blurred_positions import infer_grid_size_m
from cellmesh.scenario.geometry import compute_distance_m
from cellmesh.scenario.limits import MAX_TIME_S
from cellmesh.scenario.model import Waypoint
from cellmesh.scenario.source import Location, format_locations, warn_of_skipped
from cellmesh.scenario.spikes import MAX_DISTANCE_AT_EQUAL_TIME_M, MAX_SPEED_M_PER_S, find_jumps

DAY_S = 24 * 3600
# A radio whose clock is not set reports Unix time 0, which a log shows in the local time zone.
MAX_UNSET_CLOCK_S = DAY_S
MAX_SPEED_TEXT = f"{MAX_SPEED_M_PER_S * 3.6:g} km/h"
GRID_SAMPLE_COUNT = 20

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


def warn_of_points(entries: Iterable[WaypointEntry], text: str) -> None:
    locations = sorted(entry.location for entry in entries)
    for _, group in itertools.groupby(locations, lambda location: location.path):
        logger.warning("warning: %s: %s", format_locations(list(group)), text)


def skip_spikes(recording: Sequence[WaypointEntry]) -> list[WaypointEntry]:
    """`recording` is one node's, and is sorted by time."""
    spike_indexes, other_indexes = find_jumps([entry.waypoint for entry in recording])
    warn_of_skipped(
        (recording[index].location for index in spike_indexes),
        "point",
        f"that the track could reach only at over {MAX_SPEED_TEXT}, or by a sudden reversal "
        "(a GPS error)",
    )
    warn_of_points(
        (recording[index] for index in other_indexes),
        f"the track moves here at over {MAX_SPEED_TEXT}; check the positions and the times",
    )
    skipped_indexes = set(spike_indexes)
    return [entry for index, entry in enumerate(recording) if index not in skipped_indexes]


def warn_of_spikes(track: Sequence[WaypointEntry]) -> None:
    """A track with `time_s` may jump on purpose, so its points stay."""
    warn_of_points(
        (track[index] for index in find_jumps([entry.waypoint for entry in track]).spike_indexes),
        f"the track reaches this point only at over {MAX_SPEED_TEXT}, or by a sudden reversal; "
        "check its position",
    )


def warn_of_approximate_recording(recording: Sequence[WaypointEntry]) -> None:
    samples = recording[:: 1 + len(recording) // GRID_SAMPLE_COUNT]
    if grid_size_m := statistics.median_low(infer_grid_size_m(e.waypoint[1:]) for e in samples):
        warn_of_points(
            recording[:1],
            f"the radio shared only approximate positions, on a grid of {grid_size_m / 1000:.1f} "
            "km, so its links are unreliable",
        )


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
    recordings = map(skip_spikes, map(sort_recording, entries_by_node.values()))
    origin_s = end_s = -math.inf
    for recording in sorted(recordings, key=lambda points: get_time_s(points[0])):
        if get_time_s(recording[0]) > end_s:
            origin_s = get_time_s(recording[0])
        end_s = max(end_s, get_time_s(recording[-1]))
        validate_span(recording, origin_s, duration_s)
        warn_of_approximate_recording(recording)
        for location, node_index, (time_s, latitude, longitude) in recording:
            waypoint = Waypoint(round(time_s - origin_s, 6), latitude, longitude)
            yield WaypointEntry(location, node_index, waypoint)

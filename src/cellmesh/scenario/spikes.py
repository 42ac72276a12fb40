"""Points of a track that no vehicle could have reached, as a receiver reports after a bad fix."""

import itertools
from collections.abc import Sequence
from typing import NamedTuple

from cellmesh.scenario.geometry import compute_distance_m
from cellmesh.scenario.model import Waypoint

MAX_SPEED_M_PER_S = 100  # Above a helicopter's cruising speed.
# A logger that records faster than its timestamps resolve repeats a time over a short distance.
MAX_DISTANCE_AT_EQUAL_TIME_M = 100
MAX_SPIKE_POINT_COUNT = 5


class Jumps(NamedTuple):
    spike_indexes: list[int]  # Points away from the rest of the track.
    other_indexes: list[int]  # Points after a jump from which the track does not return.


def is_reachable(first: Waypoint, second: Waypoint) -> bool:
    range_m = MAX_DISTANCE_AT_EQUAL_TIME_M + MAX_SPEED_M_PER_S * (second.time_s - first.time_s)
    return compute_distance_m(first[1:], second[1:]) <= range_m


def find_jumps(track: Sequence[Waypoint]) -> Jumps:
    """A spike is a few points between two jumps, or between a jump and an end of `track`."""
    jumps = [i for i in range(1, len(track)) if not is_reachable(track[i - 1], track[i])]
    spikes: list[int] = []
    remaining: list[int] = []
    for position, start in enumerate(jumps):
        if spikes and start <= spikes[-1] + 1:
            continue
        ends = (
            end
            for end in jumps[position + 1 : position + 1 + MAX_SPIKE_POINT_COUNT]
            if end - start <= MAX_SPIKE_POINT_COUNT and is_reachable(track[start - 1], track[end])
        )
        if (end := next(ends, None)) is None:
            remaining.append(start)
        else:
            spikes += range(start, end)
    runs = list(itertools.starmap(range, itertools.pairwise([0, *remaining, len(track)])))
    if remaining:
        for outer, inner, jump in (
            (runs[0], runs[1], remaining[0]),
            (runs[-1], runs[-2], remaining[-1]),
        ):
            if len(outer) <= MAX_SPIKE_POINT_COUNT and 2 * len(outer) < len(inner):
                spikes += outer
                remaining.remove(jump)
    return Jumps(sorted(set(spikes)), remaining)

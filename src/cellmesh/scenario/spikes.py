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
# No vehicle averages this speed to one point and back, between far slower parts of its track.
MAX_REVERSAL_SPEED_M_PER_S = 30
MIN_REVERSAL_RATIO = 4


class Jumps(NamedTuple):
    spike_indexes: list[int]  # Points away from the rest of the track.
    other_indexes: list[int]  # Points after a jump from which the track does not return.


def is_reachable(first: Waypoint, second: Waypoint) -> bool:
    range_m = MAX_DISTANCE_AT_EQUAL_TIME_M + MAX_SPEED_M_PER_S * (second.time_s - first.time_s)
    return compute_distance_m(first[1:], second[1:]) <= range_m


def find_reversals(track: Sequence[Waypoint]) -> list[int]:
    """Return the single points that a slow track reaches and leaves at a highway's speed."""
    distances_m = [compute_distance_m(a[1:], b[1:]) for a, b in itertools.pairwise(track)]
    speeds_m_per_s = [
        max(0, distance_m - MAX_DISTANCE_AT_EQUAL_TIME_M) / max(1, second.time_s - first.time_s)
        for distance_m, (first, second) in zip(distances_m, itertools.pairwise(track), strict=True)
    ]
    indexes = []
    for index, speed_m_per_s in enumerate(map(min, itertools.pairwise(speeds_m_per_s)), 1):
        if speed_m_per_s <= MAX_REVERSAL_SPEED_M_PER_S:
            continue
        adjacent_speeds = [
            speeds_m_per_s[i] for i in (index - 2, index + 1) if 0 <= i < len(distances_m)
        ]
        direct_m = compute_distance_m(track[index - 1][1:], track[index + 1][1:])
        if (
            MIN_REVERSAL_RATIO * direct_m < min(distances_m[index - 1 : index + 1])
            and MIN_REVERSAL_RATIO * max(adjacent_speeds, default=speed_m_per_s) < speed_m_per_s
        ):
            indexes.append(index)
    return indexes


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
    reversals = set(find_reversals(track))
    remaining = [index for index in remaining if reversals.isdisjoint((index - 1, index))]
    return Jumps(sorted(reversals.union(spikes)), remaining)

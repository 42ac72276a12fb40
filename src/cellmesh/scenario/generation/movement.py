"""Tracks: groups of radios that alternate between straight legs and halts."""

import cmath
import math
import random
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass, replace

from cellmesh.channel.mobility import Projection
from cellmesh.scenario.generation.plane import (
    Rectangle,
    draw_offset,
    project_coordinates,
    unproject_points,
)
from cellmesh.scenario.model import Node, NodeKind, Scenario, Waypoint, compute_centre

LEG_DURATION_RANGE_S = (120, 480)
CREW_SPREAD_M = 60  # The standard deviation of a member's offset from the crew's centre.
MAX_CREW_RADIUS_M = 400  # Of a crew that is inferred from a node list.
MIN_ROAMING_DISTANCE_M = 500


@dataclass(frozen=True, slots=True)
class MovementProfile:
    speed_range_m_per_s: tuple[float, float]
    halt_exponent: int  # A leg moves with probability `moving_share ** halt_exponent`.
    roaming_distance_m: float  # The largest distance from the start along each axis.


WALKING = MovementProfile((0.4, 1.3), 1, 3000)
DRIVING = MovementProfile((4, 14), 1, 15_000)
CAMP = MovementProfile((0.2, 0.6), 3, MIN_ROAMING_DISTANCE_M)


@dataclass(frozen=True, slots=True)
class Group:
    """Nodes that move together, with their centre inside `area`."""

    node_indexes: Sequence[int]
    profile: MovementProfile
    area: Rectangle


def generate_paths(
    rng: random.Random, group: Group, starts: Sequence[complex], moving_share: float, end_s: float
) -> tuple[list[float], list[list[complex]]]:
    """Return the waypoint times, and each member's point at those times."""
    centre = sum(starts) / len(starts)
    area = group.area.intersect_square(centre, group.profile.roaming_distance_m)
    spread_m = CREW_SPREAD_M if len(starts) > 1 else 0
    times_s = [0.0]
    paths = [[start] for start in starts]
    while times_s[-1] < end_s:
        duration_s = rng.randint(*LEG_DURATION_RANGE_S)
        times_s.append(times_s[-1] + duration_s)
        if rng.random() >= moving_share**group.profile.halt_exponent:
            for path in paths:
                path.append(path[-1])
            continue
        distance_m = duration_s * rng.uniform(*group.profile.speed_range_m_per_s)
        target = centre + cmath.rect(distance_m, rng.uniform(0, math.tau))
        # Reflect at the boundary, so that groups do not accumulate on it.
        centre = area.clamp_point(2 * area.clamp_point(target) - target)
        for path in paths:
            path.append(centre + draw_offset(rng, spread_m))
    return times_s, paths


def add_tracks(
    rng: random.Random,
    nodes: Sequence[Node],
    groups: Sequence[Group],
    projection: Projection,
    moving_share: float,
    end_s: float,
) -> tuple[Node, ...]:
    """Give each member of `groups` a track that starts at its listed position."""
    result = list(nodes)
    points = project_coordinates(projection, [(node.latitude, node.longitude) for node in nodes])
    for group in groups if moving_share else ():
        starts = [points[index] for index in group.node_indexes]
        times_s, paths = generate_paths(rng, group, starts, moving_share, end_s)
        for index, path in zip(group.node_indexes, paths, strict=True):
            track = tuple(
                Waypoint(time_s, *coordinates)
                for time_s, coordinates in zip(
                    times_s, unproject_points(projection, path), strict=True
                )
            )
            result[index] = replace(nodes[index], track=track)
    return tuple(result)


def infer_groups(scenario: Scenario) -> tuple[list[Group], Projection]:
    """Group the radios that need a track. A crew is nearby handhelds with one smallest channel."""
    nodes = scenario.nodes
    projection = Projection(*compute_centre(nodes))
    points = project_coordinates(projection, [(node.latitude, node.longitude) for node in nodes])
    margin = complex(MIN_ROAMING_DISTANCE_M, MIN_ROAMING_DISTANCE_M)
    eastings, northings = [point.real for point in points], [point.imag for point in points]
    area = Rectangle(
        complex(min(eastings), min(northings)) - margin,
        complex(max(eastings), max(northings)) + margin,
    )
    member_counts = Counter(channel for node in nodes for channel in node.channels)
    groups = []
    crews_by_channel: dict[str, list[list[int]]] = {}
    for index, node in enumerate(nodes):
        is_stationary = node.kind in (NodeKind.BASE, NodeKind.REPEATER)
        if node.track or is_stationary or index in scenario.surveyed_nodes:
            continue
        if node.kind is NodeKind.VEHICLE:
            groups.append(Group([index], DRIVING, area))
            continue
        smallest_channel = min(node.channels, key=member_counts.__getitem__, default="")
        crews = crews_by_channel.setdefault(smallest_channel, [])
        for crew in crews:
            if abs(points[crew[0]] - points[index]) <= MAX_CREW_RADIUS_M:
                crew.append(index)
                break
        else:
            crews.append([index])
    groups += [Group(crew, WALKING, area) for crews in crews_by_channel.values() for crew in crews]
    return groups, projection

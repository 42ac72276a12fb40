"""Parsing of `tracks.csv`, and the assembly of waypoints from any source into tracks."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import replace
from pathlib import Path
from typing import NamedTuple

from cellmesh.scenario import limits
from cellmesh.scenario.model import Node, Waypoint, compute_centre
from cellmesh.scenario.names import NodeLookup
from cellmesh.scenario.node_file import parse_coordinates, validate_distance
from cellmesh.scenario.source import Location
from cellmesh.scenario.table import Schema, Table

TRACK_SCHEMA = Schema(
    columns=("name", "time_s", "latitude", "longitude"),
    required_column_count=4,
    numeric_columns=("time_s", "latitude", "longitude"),
    max_row_count=limits.MAX_WAYPOINT_COUNT,
)


class WaypointEntry(NamedTuple):
    location: Location
    node_index: int
    waypoint: Waypoint


def read_waypoints(path: Path, lookup: NodeLookup) -> Iterator[WaypointEntry]:
    for row in Table(path, TRACK_SCHEMA).rows:
        yield WaypointEntry(
            row.location,
            lookup.resolve_name(row, row.get_required_text("name")),
            Waypoint(row.parse_number("time_s", 0, limits.MAX_TIME_S), *parse_coordinates(row)),
        )


def attach_tracks(nodes: Sequence[Node], entries: Iterable[WaypointEntry]) -> tuple[Node, ...]:
    centre = compute_centre(nodes)
    tracks: defaultdict[int, dict[float, WaypointEntry]] = defaultdict(dict)
    for count, entry in enumerate(entries, 1):
        location, node_index, waypoint = entry
        if count > limits.MAX_WAYPOINT_COUNT:
            raise location.create_error(
                f"the tracks exceed the limit of {limits.MAX_WAYPOINT_COUNT:,} waypoints"
            )
        validate_distance(location, (waypoint.latitude, waypoint.longitude), centre)
        previous = tracks[node_index].setdefault(waypoint.time_s, entry)
        if previous.waypoint != waypoint:
            raise location.create_error(
                f"{nodes[node_index].name!r} has another position for "
                f"time_s={waypoint.time_s:g} at {previous.location}"
            )
    return tuple(
        replace(node, track=tuple(sorted(entry.waypoint for entry in tracks[index].values())))
        for index, node in enumerate(nodes)
    )

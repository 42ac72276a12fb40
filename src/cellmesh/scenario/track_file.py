"""Parsing of `tracks.csv`, and the assembly of waypoints from any source into tracks."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import replace
from pathlib import Path
from typing import NamedTuple

from cellmesh.scenario import limits
from cellmesh.scenario.geometry import NO_FIX
from cellmesh.scenario.model import Node, Waypoint, compute_centre
from cellmesh.scenario.names import NodeLookup
from cellmesh.scenario.node_file import NO_FIX_CAUSE, parse_coordinates, validate_distance
from cellmesh.scenario.source import Location, warn_of_skipped
from cellmesh.scenario.table import Schema, Table

TRACK_SCHEMA = Schema(
    columns=("name", "time_s", "latitude", "longitude"),
    required_column_count=4,
    numeric_columns=("time_s", "latitude", "longitude"),
    max_row_count=limits.MAX_WAYPOINT_COUNT,
)
# A file that is named after a node needs no `name` column.
NODE_TRACK_SCHEMA = replace(
    TRACK_SCHEMA, columns=("time_s", "latitude", "longitude", "name"), required_column_count=3
)


class WaypointEntry(NamedTuple):
    location: Location
    node_index: int
    waypoint: Waypoint


def read_waypoints(path: Path, lookup: NodeLookup) -> Iterator[WaypointEntry]:
    default_name = path.stem if lookup.find_index(path.stem) is not None else ""
    without_fix = []
    for row in Table(path, NODE_TRACK_SCHEMA if default_name else TRACK_SCHEMA).rows:
        name = row.get_text("name") or default_name or row.get_required_text("name")
        node_index = lookup.resolve_name(row, name)
        time_s = row.parse_number("time_s", 0, limits.MAX_TIME_S)
        has_position = row.get_text("latitude") or row.get_text("longitude")
        coordinates = parse_coordinates(row) if has_position else NO_FIX
        if coordinates == NO_FIX:
            without_fix.append(row.location)
        else:
            yield WaypointEntry(row.location, node_index, Waypoint(time_s, *coordinates))
    warn_of_skipped(without_fix, "row", NO_FIX_CAUSE)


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

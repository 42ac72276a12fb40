"""Parsing of `tracks.csv`, and the assembly of waypoints from any source into tracks."""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import replace
from pathlib import Path

from cellmesh.errors import InputError
from cellmesh.scenario import limits
from cellmesh.scenario.coordinates import NO_FIX_CAUSE, describe_outlier, parse_fix
from cellmesh.scenario.error_log import FileErrors
from cellmesh.scenario.formats.selection import read_table
from cellmesh.scenario.geometry import NO_FIX, compute_distance_m
from cellmesh.scenario.gpx_file import read_gpx_file
from cellmesh.scenario.header import Schema, split_date_order
from cellmesh.scenario.model import Node, NodeKind, Waypoint, compute_centre
from cellmesh.scenario.names import NodeLookup
from cellmesh.scenario.recordings import (
    TrackFile,
    WaypointEntry,
    align_recordings,
    get_time_s,
    skip_unset_clock,
    warn_of_spikes,
)
from cellmesh.scenario.source import warn_of_skipped
from cellmesh.scenario.spaced_rows import refuse_spaced_rows
from cellmesh.scenario.table import Row, Table
from cellmesh.scenario.timestamps import find_date_orders, parse_table_timestamp

TRACK_SCHEMA = Schema(
    columns=("name", "time_s", "latitude", "longitude"),
    required_column_count=4,
    optional_columns=("name",),  # In a file that is named after a node.
    numeric_columns=("time_s", "latitude", "longitude"),
    max_row_count=limits.MAX_WAYPOINT_COUNT,
    max_size_bytes=limits.MAX_TRACK_TABLE_SIZE_BYTES,
)
# The position log of Meshtastic's apps, and of other GPS loggers.
POSITION_LOG_SCHEMA = replace(
    TRACK_SCHEMA,
    columns=("latitude", "longitude", "time", "date", "name"),
    required_column_count=3,
    synonyms={"time": ("timestamp", "datetime", "date_time", "date_and_time", "date")},
    is_export=True,
)


def join_timestamp(row: Row) -> str:
    columns = row.header.columns
    if "date" not in columns or columns["date"] == columns.get("time"):
        return row.get_text("time")
    date = row.get_text("date").removesuffix(" 00:00:00")  # As a workbook stores it.
    return f"{date} {row.get_text('time')}"


def list_date_orders(table: Table) -> list[str]:
    """Return the order of day, month and year that the header states, or that the dates allow."""
    column = table.columns.get("date") or table.columns.get("time")
    if column and (order := split_date_order(table.grid.header[column.cell_index])[1]):
        return [order]
    return find_date_orders(map(join_timestamp, table.rows))


def parse_time_s(row: Row, date_orders: Sequence[str]) -> float:
    if row.table.schema is not POSITION_LOG_SCHEMA:
        return row.parse_number("time_s", 0, limits.MAX_TIME_S)
    for column in row.header.columns.keys() & {"date"} | {"time"}:
        row.get_required_text(column)
    return parse_table_timestamp(row.location, join_timestamp(row), date_orders)


def read_track_table(path: Path, lookup: NodeLookup) -> TrackFile:
    table = read_table(path, TRACK_SCHEMA, POSITION_LOG_SCHEMA)
    refuse_spaced_rows(table, lookup)
    errors = table.errors
    file_node_index = lookup.find_index(path.stem)
    headers = {row.header.location: row.header.columns for row in table.rows}
    for location, columns in ({table.grid.header_location: table.columns} | headers).items():
        if file_node_index is None and "name" not in columns:
            errors.add_error(
                location,
                "add the column 'name', or name the file after a node: "
                + lookup.describe_unknown_name(path.stem),
            )
    has_unix_times = table.schema is POSITION_LOG_SCHEMA
    date_orders = list_date_orders(table) if has_unix_times else []
    entries = []
    for row in table.rows:
        node_index = file_node_index
        if row.get_text("name") or (node_index is None and "name" in row.header.columns):
            node_index = errors.try_call(None, lookup.resolve_column, row, "name")
        time_s = errors.try_call(None, parse_time_s, row, date_orders)
        coordinates = parse_fix(row)
        if node_index is not None and time_s is not None and coordinates is not None:
            entries.append(WaypointEntry(row.location, node_index, Waypoint(time_s, *coordinates)))
    return TrackFile(
        skip_unset_clock(entries) if has_unix_times else entries, errors, has_unix_times
    )


class TrackBuilder:
    """Validates the waypoints of each file, and joins them into one track for each node."""

    def __init__(self, nodes: Sequence[Node]) -> None:
        self._nodes = nodes
        self._centre = compute_centre(nodes)
        self._tracks: defaultdict[int, dict[float, WaypointEntry]] = defaultdict(dict)  # By node.
        self._recorded_entries: list[WaypointEntry] = []  # With Unix times.
        self.waypoint_count = 0

    def add_file(self, file: TrackFile, is_stored: bool) -> None:
        without_fix = []
        for entry in file.entries:
            if entry.waypoint[1:] == NO_FIX and not is_stored:
                without_fix.append(entry.location)
            else:
                file.errors.try_call(None, self._add_entry, entry, file.has_unix_times)
        file.errors.raise_errors()
        warn_of_skipped(without_fix, "point", NO_FIX_CAUSE)

    def attach_tracks(self, duration_s: float, is_stored: bool) -> tuple[Node, ...]:
        tracks = {index: list(entries.values()) for index, entries in self._tracks.items()}
        if not is_stored:
            for track in tracks.values():
                warn_of_spikes(sorted(track, key=get_time_s))
        for entry in align_recordings(self._recorded_entries, duration_s):
            track = tracks.setdefault(entry.node_index, [])
            if entry.node_index in self._tracks:
                raise entry.location.create_error(
                    f"{self._nodes[entry.node_index].name!r} also has a track in "
                    f"{track[0].location.path}"
                )
            track.append(entry)
        return tuple(
            replace(node, track=tuple(sorted(entry.waypoint for entry in tracks.get(index, ()))))
            for index, node in enumerate(self._nodes)
        )

    def _add_entry(self, entry: WaypointEntry, has_unix_time: bool) -> None:
        location, node_index, waypoint = entry
        node = self._nodes[node_index]
        self.waypoint_count += 1
        if node.kind is NodeKind.BASE:
            raise location.create_error(f"{node.name!r} has kind=base, so it cannot have a track")
        distance_m = compute_distance_m(waypoint[1:], self._centre)
        if distance_m > limits.MAX_DISTANCE_FROM_CENTRE_M:
            raise location.create_error(describe_outlier(waypoint[1:], distance_m))
        if has_unix_time:
            self._recorded_entries.append(entry)
            return
        previous = self._tracks[node_index].setdefault(waypoint.time_s, entry)
        if previous.waypoint != waypoint:
            raise location.create_error(
                f"{node.name!r} has another position for "
                f"time_s={waypoint.time_s:g} at {previous.location}"
            )


def read_tracks(
    paths: Iterable[Path], lookup: NodeLookup, duration_s: float, is_stored: bool = False
) -> tuple[Node, ...]:
    """Return the nodes of `lookup` with their tracks."""
    builder = TrackBuilder(lookup.nodes)
    errors = FileErrors()
    for path in paths:
        read_file = read_gpx_file if path.suffix.lower() == ".gpx" else read_track_table
        with errors.capture_error():
            builder.add_file(read_file(path, lookup), is_stored)
        if builder.waypoint_count > limits.MAX_WAYPOINT_COUNT:
            raise InputError(
                f"{path}: the tracks exceed the limit of {limits.MAX_WAYPOINT_COUNT:,} waypoints"
            )
    errors.raise_errors()
    return builder.attach_tracks(duration_s, is_stored)

"""The node lists of Meshtastic's command-line client and Android app."""

import itertools
import json
import math
import re
from collections.abc import Iterable
from pathlib import Path

import msgspec

from cellmesh.errors import InputError
from cellmesh.scenario import limits
from cellmesh.scenario.coordinates import is_within_limits
from cellmesh.scenario.formats.blurred_positions import compute_grid_size_m, infer_grid_size_m
from cellmesh.scenario.formats.radios import Radio, convert_document, create_records
from cellmesh.scenario.formats.records import Record
from cellmesh.scenario.geometry import NO_FIX, Coordinates
from cellmesh.scenario.header import Schema, normalize_keyword
from cellmesh.scenario.source import Location
from cellmesh.scenario.table import Grid, Row, Table, select_table

INFO_PATTERN = re.compile(r"^[^\S\n]*Nodes\sin\smesh:\s*", re.MULTILINE)
COLUMN_SEPARATOR = "\N{BOX DRAWINGS LIGHT VERTICAL}"
NODE_TABLE_PATTERN = re.compile(rf"^[^\S\n]*{COLUMN_SEPARATOR}", re.MULTILINE)
NODE_ID_PATTERN = re.compile(r"\s*![0-9a-f]{8}\s*")
MISSING_VALUE = "N/A"
NODE_TABLE_DECIMAL_PLACE_COUNT = 4
DEFAULT_ROLE = "CLIENT"  # Protobuf omits the default value of a field.
RECEIVER_NAME = "receiver"  # A packet log does not name the radio that recorded it.

NODE_TABLE_SCHEMA = Schema(
    columns=("latitude", "longitude", "user", "id", "role"),
    required_column_count=3,
    numeric_columns=("latitude", "longitude"),
    max_row_count=limits.MAX_WAYPOINT_COUNT,
    is_export=True,
)
PACKET_LOG_SCHEMA = Schema(
    columns=("from", "sender_name", "sender_lat", "sender_long", "rx_lat", "rx_long"),
    required_column_count=4,
    numeric_columns=("sender_lat", "sender_long", "rx_lat", "rx_long"),
    max_row_count=limits.MAX_WAYPOINT_COUNT,
    is_export=True,
)


class Position(msgspec.Struct, frozen=True, rename="camel"):
    latitude: float = 0
    longitude: float = 0
    precision_bits: int | None = None


class User(msgspec.Struct, frozen=True, rename="camel"):
    long_name: str = ""
    role: str | int = DEFAULT_ROLE  # A role that the exporter does not know is its number.


class InfoNode(msgspec.Struct):
    user: User = User()
    position: Position = Position()


class DatabaseNode(User, frozen=True, kw_only=True):
    num: int
    position: Position = Position()


class Database(msgspec.Struct):
    nodes: list[DatabaseNode]


def parse_reported_position(row: Row, *columns: str) -> Coordinates:
    """A radio may report any numbers. An angle of 0 is exported as an empty cell."""
    if not all(map(row.get_text, columns)):
        return NO_FIX
    latitude, longitude = (
        row.table.errors.try_call(0.0, row.parse_number, column, -math.inf, math.inf)
        for column in columns
    )
    return latitude, longitude


def join_split_names(cells: list[str], header: list[str]) -> list[str]:
    """Undo the splits at separators in the long name, which precedes the ID, or the short one."""
    keywords, cells = list(map(normalize_keyword, header)), cells.copy()
    for keyword in ("user", "aka"):
        if keyword not in keywords or len(cells) <= len(header):
            continue
        start = keywords.index(keyword)
        end = start + 1 + len(cells) - len(header)
        if keywords[start + 1 : start + 2] == ["id"]:
            id_indexes = (i for i in range(end, start, -1) if NODE_ID_PATTERN.fullmatch(cells[i]))
            end = next(id_indexes, end)
        cells[start:end] = [COLUMN_SEPARATOR.join(cells[start:end])]
    return cells


def list_node_table_rows(text: str) -> list[tuple[int, list[str]]]:
    """A value with line breaks continues on lines that have no row number in the first column."""
    rows: list[tuple[int, list[str]]] = []
    for line_number, line in enumerate(text.split("\n"), 1):
        if not NODE_TABLE_PATTERN.match(line):
            continue
        fields = line.split(COLUMN_SEPARATOR)
        cells = list(map(str.strip, join_split_names(fields, rows[0][1]) if rows else fields))
        if rows and not cells[1]:
            pairs = itertools.zip_longest(rows[-1][1], cells, fillvalue="")
            rows[-1][1][:] = [" ".join(pair).strip() for pair in pairs]
        else:
            rows.append((line_number, ["" if cell == MISSING_VALUE else cell for cell in cells]))
    return rows


def parse_node_table(path: Path, text: str) -> list[Record]:
    """Parse the output of `meshtastic --nodes`, whose columns differ between releases."""
    rows = list_node_table_rows(text)
    grid = Grid(Location(path, rows[0][0]), rows[0][1], lambda: rows[1:])
    table = select_table(path, [grid], [NODE_TABLE_SCHEMA])
    default_role = DEFAULT_ROLE if "role" in table.columns else ""
    radios = [
        Radio(
            row.location,
            row.get_text("id") or f"line {row.line_number}",
            row.get_text("user"),
            row.get_text("role") or default_role,
            coordinates,
            infer_grid_size_m(coordinates, NODE_TABLE_DECIMAL_PLACE_COUNT),
        )
        for row in table.rows
        for coordinates in [parse_reported_position(row, "latitude", "longitude")]
    ]
    table.errors.raise_errors()
    return create_records({radio.identifier: radio for radio in radios}.values())


def create_json_records(path: Path, nodes: Iterable[tuple[str, User, Position]]) -> list[Record]:
    return create_records(
        Radio(
            Location(path, number, "node"),
            identifier,
            user.long_name,
            str(user.role),
            (position.latitude, position.longitude),
            compute_grid_size_m(position.precision_bits or 0)
            or infer_grid_size_m((position.latitude, position.longitude)),
        )
        for number, (identifier, user, position) in enumerate(nodes, 1)
    )


def parse_info(path: Path, text: str, start_index: int) -> list[Record]:
    """Parse the output of `meshtastic --info`, whose nodes are a JSON object at `start_index`."""
    try:
        document, _ = json.JSONDecoder().raw_decode(text, start_index)
    except (ValueError, RecursionError) as error:
        raise InputError(f"{path}: invalid JSON after 'Nodes in mesh:': {error}") from error
    return list_info_records(path, document)


def list_info_records(path: Path, document: object) -> list[Record]:
    nodes = convert_document(path, document, dict[str, InfoNode], "Meshtastic")
    return create_json_records(
        path, ((identifier, node.user, node.position) for identifier, node in nodes.items())
    )


def list_database_records(path: Path, document: object) -> list[Record]:
    """Convert the Android app's export of its node database."""
    nodes = convert_document(path, document, Database, "Meshtastic").nodes
    return create_json_records(path, ((f"!{node.num:08x}", node, node.position) for node in nodes))


def list_packet_log_records(table: Table) -> list[Record]:
    """Return each sender of a range test or data log, and the receiver, at its last position."""
    radios: dict[str, Radio] = {}
    for row in table.rows:
        sender = table.errors.try_call("", row.get_required_text, "from")
        for identifier, name, columns in (
            (RECEIVER_NAME, RECEIVER_NAME, ("rx_lat", "rx_long")),
            (sender, row.get_text("sender_name"), ("sender_lat", "sender_long")),
        ):
            coordinates = parse_reported_position(row, *columns)
            if (
                coordinates != NO_FIX and is_within_limits(coordinates)
            ) or identifier not in radios:
                radios[identifier] = Radio(row.location, identifier, name, "", coordinates)
    table.errors.raise_errors()
    return create_records(
        radio._replace(grid_size_m=infer_grid_size_m(radio.coordinates))
        for radio in radios.values()
    )

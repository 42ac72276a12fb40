"""The node lists of Meshtastic's command-line client and Android app."""

import json
import math
import re
from collections import Counter
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple, TypeVar

import msgspec

from cellmesh.errors import InputError
from cellmesh.scenario import limits
from cellmesh.scenario.coordinates import NO_FIX_CAUSE
from cellmesh.scenario.formats.records import Record, create_record
from cellmesh.scenario.geometry import NO_FIX, Coordinates
from cellmesh.scenario.header import Schema, normalize_keyword
from cellmesh.scenario.kinds import KINDS
from cellmesh.scenario.names import (
    CONTROL_CHARACTER_PATTERN,
    append_suffix,
    get_lookup_key,
    normalize_name,
    truncate_name,
)
from cellmesh.scenario.source import Location, warn_of_skipped
from cellmesh.scenario.table import Grid, Row, Table, select_table

INFO_PATTERN = re.compile(r"^[^\S\n]*Nodes\sin\smesh:\s*", re.MULTILINE)
COLUMN_SEPARATOR = "\N{BOX DRAWINGS LIGHT VERTICAL}"
NODE_TABLE_PATTERN = re.compile(rf"^[^\S\n]*{COLUMN_SEPARATOR}", re.MULTILINE)
NODE_ID_PATTERN = re.compile(r"\s*![0-9a-f]{8}\s*")
MISSING_VALUE = "N/A"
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

Document = TypeVar("Document")


class Position(msgspec.Struct, frozen=True):
    latitude: float = 0
    longitude: float = 0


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


class Radio(NamedTuple):
    location: Location
    identifier: str
    name: str
    role: str  # Empty if the export has no roles.
    coordinates: Coordinates


def is_within_limits(coordinates: Coordinates) -> bool:
    return abs(coordinates[0]) <= limits.MAX_ABSOLUTE_LATITUDE and abs(coordinates[1]) <= 180


def parse_reported_position(row: Row, *columns: str) -> Coordinates:
    """A radio may report any numbers. An angle of 0 is exported as an empty cell."""
    if not all(map(row.get_text, columns)):
        return NO_FIX
    latitude, longitude = (
        row.table.errors.try_call(0.0, row.parse_number, column, -math.inf, math.inf)
        for column in columns
    )
    return latitude, longitude


def create_records(radios: Iterable[Radio]) -> list[Record]:
    """Make the names valid and distinct. Their owners chose them, so the user cannot edit them."""
    named_radios, without_fix, out_of_range = [], [], []
    for radio in radios:
        if radio.coordinates == NO_FIX:
            without_fix.append(radio.location)
            continue
        if not is_within_limits(radio.coordinates):
            out_of_range.append(radio.location)
            continue
        name = normalize_name(CONTROL_CHARACTER_PATTERN.sub(" ", radio.name)).lstrip("# ")
        name = truncate_name(name, limits.MAX_ROSTER_NAME_SIZE_BYTES)
        named_radios.append(radio._replace(name=name or radio.identifier))
    warn_of_skipped(without_fix, "node", NO_FIX_CAUSE)
    cause = f"beyond latitude {limits.MAX_ABSOLUTE_LATITUDE} or longitude 180"
    warn_of_skipped(out_of_range, "node", cause)
    name_counts = Counter(get_lookup_key(radio.name) for radio in named_radios)
    records = []
    for location, identifier, name, role, (latitude, longitude) in named_radios:
        if name_counts[get_lookup_key(name)] > 1:
            name = append_suffix(name, f" {identifier}", limits.MAX_ROSTER_NAME_SIZE_BYTES)
        kind = role if role.lower() in KINDS else ""  # Later firmware may add roles.
        fields = {"name": name, "kind": kind, "latitude": latitude, "longitude": longitude}
        records.append(create_record(location, fields.items()))
    return records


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


def parse_node_table(path: Path, text: str) -> list[Record]:
    """Parse the output of `meshtastic --nodes`, whose columns differ between releases."""
    rows: list[tuple[int, list[str]]] = []
    for line_number, line in enumerate(text.split("\n"), 1):
        if NODE_TABLE_PATTERN.match(line):
            fields = line.split(COLUMN_SEPARATOR)
            cells = map(str.strip, join_split_names(fields, rows[0][1]) if rows else fields)
            rows.append((line_number, ["" if cell == MISSING_VALUE else cell for cell in cells]))
    grid = Grid(Location(path, rows[0][0]), rows[0][1], lambda: rows[1:])
    table = select_table(path, [grid], [NODE_TABLE_SCHEMA])
    default_role = DEFAULT_ROLE if "role" in table.columns else ""
    radios = [
        Radio(
            row.location,
            row.get_text("id") or f"line {row.line_number}",
            row.get_text("user"),
            row.get_text("role") or default_role,
            parse_reported_position(row, "latitude", "longitude"),
        )
        for row in table.rows
    ]
    table.errors.raise_errors()
    return create_records({radio.identifier: radio for radio in radios}.values())


def convert_document(path: Path, document: object, document_type: type[Document]) -> Document:
    try:
        return msgspec.convert(document, document_type, strict=False)
    except msgspec.ValidationError as error:
        raise InputError(f"{path}: invalid Meshtastic node list: {error}") from error


def create_json_records(path: Path, nodes: Iterable[tuple[str, User, Position]]) -> list[Record]:
    return create_records(
        Radio(
            Location(path, number, "node"),
            identifier,
            user.long_name,
            str(user.role),
            (position.latitude, position.longitude),
        )
        for number, (identifier, user, position) in enumerate(nodes, 1)
    )


def parse_info(path: Path, text: str, start_index: int) -> list[Record]:
    """Parse the output of `meshtastic --info`, whose nodes are a JSON object at `start_index`."""
    try:
        document, _ = json.JSONDecoder().raw_decode(text, start_index)
    except (ValueError, RecursionError) as error:
        raise InputError(f"{path}: invalid JSON after 'Nodes in mesh:': {error}") from error
    nodes = convert_document(path, document, dict[str, InfoNode])
    return create_json_records(
        path, ((identifier, node.user, node.position) for identifier, node in nodes.items())
    )


def list_database_records(path: Path, document: object) -> list[Record]:
    """Convert the Android app's export of its node database."""
    nodes = convert_document(path, document, Database).nodes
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
    return create_records(radios.values())

"""Parsing of a node list."""

import logging
import re
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

from cellmesh.errors import InputError
from cellmesh.scenario import limits
from cellmesh.scenario.coordinates import NO_FIX_CAUSE, describe_outlier, parse_coordinates
from cellmesh.scenario.error_log import FileErrors
from cellmesh.scenario.formats.selection import read_node_table
from cellmesh.scenario.geometry import NO_FIX, compute_distance_m
from cellmesh.scenario.header import Schema, split_heading
from cellmesh.scenario.kinds import KIND_COLUMN_SYNONYMS, KINDS
from cellmesh.scenario.model import (
    BROADCAST_CHANNEL,
    DEFAULT_ANTENNA_HEIGHTS_M,
    DEFAULT_TX_POWERS_DBM,
    ElevationFile,
    Node,
    NodeKind,
    compute_centre,
)
from cellmesh.scenario.names import get_lookup_key, normalize_name, validate_name
from cellmesh.scenario.roster_values import is_channel_name
from cellmesh.scenario.source import (
    LocatedError,
    Location,
    format_locations,
    quote_value,
    warn_of_skipped,
)
from cellmesh.scenario.table import COORDINATE_PAIR_PATTERN, ErrorCell, Row

NODE_SCHEMA = Schema(
    columns=(
        *("name", "kind", "latitude", "longitude"),
        *("antenna_height_m", "tx_power_dbm", "channels", "on_roster", "site_height_m"),
        "antenna_gain_dbi",
    ),
    required_column_count=4,
    optional_columns=("kind",),  # Its absence is an error unless a kind is assumed.
    numeric_columns=(
        *("latitude", "longitude", "antenna_height_m", "tx_power_dbm", "site_height_m"),
        "antenna_gain_dbi",
    ),
    max_row_count=limits.MAX_NODE_COUNT,
    keyword_column="kind",
    keywords=tuple(kind.value for kind in NodeKind),
    synonyms={
        "name": (
            *("long_name", "node_name", "radio_name", "callsign", "call_sign"),
            *("node", "user", "title", "site_name", "site"),
        ),
        "kind": KIND_COLUMN_SYNONYMS,
        "antenna_height_m": ("mast_height", "height"),
        "tx_power_dbm": ("power_dbm",),
        "antenna_gain_dbi": ("antenna_gain", "gain_dbi"),
    },
)
ANTENNA_HEIGHT_RANGE_M = (0.1, 999)
MAX_UNQUALIFIED_HEIGHT_M = 45  # Few masts are higher, and few summits lower.
HEIGHT_ADVICE = "rename it to 'Antenna height' or to 'Elevation', with its unit"
MAX_ELEVATION_ERROR_M = 10  # Of an elevation file, whose cells also flatten a summit.
MAX_TITLE_OFFSET_DEGREES = 3
SITE_HEIGHT_RANGE_M = (0, 3000)
ANTENNA_GAIN_RANGE_DBI = (-30, 30)
TX_POWER_RANGE_DBM = (limits.MIN_TX_POWER_DBM, limits.MAX_TX_POWER_DBM)
# As a sheet saved as CSV spells them, in any language: #N/A, #REF!, #NAME?, #N/D, #NV, #WERT!.
SPREADSHEET_ERROR_PATTERN = re.compile(r"#(?:N/[A-Z]|NV|[¡¿]?[A-Z/]+0?[!?])")
# Any other match, such as #NV or #SOS!, can also be the name of a channel.
UNAMBIGUOUS_ERROR_PATTERN = re.compile(
    r"#(?:N/[A-Z]|NAME\?|(?:REF|DIV/0|VALUE|NUM|NULL|ERROR|SPILL|CALC)!)"
)

logger = logging.getLogger(__name__)


class NodeEntry(NamedTuple):
    location: Location
    node: Node
    is_height_unqualified: bool  # The antenna's height is from a column headed only "Height".


def parse_channels(row: Row, kind: NodeKind) -> tuple[str, ...]:
    text = normalize_name(row.get_text("channels").replace(",", " ").replace(";", " "))
    if UNAMBIGUOUS_ERROR_PATTERN.fullmatch(text):
        raise row.create_error(f"channels={quote_value(text)} {ErrorCell.cause}")
    # A workbook marks its error cells, and `Table` refuses them.
    if SPREADSHEET_ERROR_PATTERN.fullmatch(text) and not row.table.grid.sheet_title:
        logger.warning(
            "warning: %s: channels=%s is read as a channel, but resembles a spreadsheet error; "
            "if it is a channel, write it in lower case",
            *(row.location, quote_value(text)),
        )
    channels = tuple(dict.fromkeys(text.lower().split()))
    if len(channels) > limits.MAX_CHANNELS_PER_NODE:
        raise row.create_error(
            f"the node has {len(channels)} channels; the limit is {limits.MAX_CHANNELS_PER_NODE}"
        )
    for channel in channels:
        validate_name(row, "channel", channel, limits.MAX_CHANNEL_NAME_SIZE_BYTES)
        if not is_channel_name(channel):
            raise row.create_error(
                f"channel={quote_value(channel)} is not '#' followed by a name; "
                "expected a space-separated list such as '#all #crew-07'"
            )
    return channels or (() if kind is NodeKind.REPEATER else (BROADCAST_CHANNEL,))


def parse_name(row: Row, on_roster: bool) -> str:
    name = normalize_name(row.get_required_text("name"))
    validate_name(row, "name", name, limits.MAX_ROSTER_NAME_SIZE_BYTES)
    if not on_roster:
        row.validate_size("with on_roster=no, name", name, limits.MAX_NAME_SIZE_BYTES)
    if name.startswith("#"):
        raise row.create_error(f"name={name!r} starts with '#', which denotes a channel")
    return name


def parse_tx_power_dbm(row: Row, kind: NodeKind) -> int:
    power_dbm = row.parse_number("tx_power_dbm", *TX_POWER_RANGE_DBM, DEFAULT_TX_POWERS_DBM[kind])
    if power_dbm != int(power_dbm):
        raise row.create_error(f"tx_power_dbm={power_dbm} is not an integer")
    return int(power_dbm)


def find_unqualified_height_heading(row: Row) -> str | None:
    """A list of summits heads its elevations with "Height" too. Return None for an empty cell."""
    if not row.get_text("antenna_height_m"):
        return None
    heading = row.header.cells[row.header.columns["antenna_height_m"].cell_index]
    return heading if split_heading(heading)[0] == "height" else None


def parse_antenna_height_m(row: Row, kind: NodeKind) -> float:
    default_m = DEFAULT_ANTENNA_HEIGHTS_M[kind]
    if heading := find_unqualified_height_heading(row):
        height_m = row.parse_length_m("antenna_height_m", *limits.ELEVATION_RANGE_M, default_m)
        if height_m > MAX_UNQUALIFIED_HEIGHT_M:
            raise row.create_error(
                f"the column {quote_value(heading)} has {height_m:g} m, which may be the ground's "
                f"elevation; {HEIGHT_ADVICE}"
            )
    return row.parse_length_m("antenna_height_m", *ANTENNA_HEIGHT_RANGE_M, default_m)


def parse_node(row: Row, default_kind: NodeKind | None) -> Node:
    """An invalid cell is recorded in the table's errors, and gets a substitute value."""
    try_call = row.table.errors.try_call
    kind = default_kind
    if row.get_text("kind") or kind is None:
        kind = try_call(NodeKind.HANDHELD, lambda: row.parse_choice("kind", KINDS))
    on_roster = try_call(True, row.parse_boolean, "on_roster", default=True)
    return Node(
        try_call("", parse_name, row, on_roster),
        kind,
        *(parse_coordinates(row) or NO_FIX),
        antenna_height_m=try_call(0, parse_antenna_height_m, row, kind),
        tx_power_dbm=try_call(0, parse_tx_power_dbm, row, kind),
        channels=try_call((), parse_channels, row, kind),
        on_roster=on_roster,
        site_height_m=try_call(
            0, row.parse_length_m, "site_height_m", *SITE_HEIGHT_RANGE_M, default=0
        ),
        antenna_gain_dbi=try_call(
            0, row.parse_number, "antenna_gain_dbi", *ANTENNA_GAIN_RANGE_DBI, 0
        ),
    )


def remove_distant_nodes(entries: list[NodeEntry]) -> list[LocatedError]:
    """Return an error for each outlier. Each displaces the centre, so they are removed in turn."""
    errors = []
    while entries:
        centre = compute_centre([entry.node for entry in entries])
        distances_m = [compute_distance_m(entry.node.coordinates, centre) for entry in entries]
        if max(distances_m) <= limits.MAX_DISTANCE_FROM_CENTRE_M:
            break
        location, node, _ = entries.pop(distances_m.index(max(distances_m)))
        errors.append(location.create_error(describe_outlier(node.coordinates, max(distances_m))))
    return errors


def has_nearby_position(text: str, entries: list[NodeEntry]) -> bool:
    """Dates and frequencies also form pairs of decimals, but not near a node's coordinates."""
    numbers = [float(each.replace(",", ".")) for each in re.findall(r"\d+[.,]\d+", text)]
    return bool(COORDINATE_PAIR_PATTERN.search(text)) and any(
        all(
            any(abs(number - abs(angle)) < MAX_TITLE_OFFSET_DEGREES for number in numbers)
            for angle in entry.node.coordinates
        )
        for entry in entries
    )


def read_node_entries(
    path: Path, default_kind: NodeKind | None, is_stored: bool = False
) -> list[NodeEntry]:
    table, is_spreadsheet = read_node_table(path, NODE_SCHEMA)
    assumed_kind = default_kind or (None if is_spreadsheet else NodeKind.HANDHELD)
    entries, without_fix, without_kind = [], [], []
    first_rows: dict[str, Row] = {}
    for row in table.rows:
        node = parse_node(row, assumed_kind)
        first_row = first_rows.setdefault(get_lookup_key(node.name), row)
        if node.name and first_row is not row:
            table.errors.add_error(
                row.location,
                f"duplicate name {node.name!r}, "
                f"first on {row.location.item_noun or 'line'} {first_row.line_number}",
            )
        if node.coordinates == NO_FIX and not is_stored:
            without_fix.append(row.location)
            continue
        entries.append(NodeEntry(row.location, node, bool(find_unqualified_height_heading(row))))
        if not row.get_text("kind") and not default_kind:
            without_kind.append(row.location)
    for row in table.title_rows:
        if "(" not in (text := " ".join(row.cells)) and has_nearby_position(text, entries):
            table.errors.add_error(
                row.location,
                f"{quote_value(text.strip())} may be a node or a title; put a node's values in "
                "their own columns below a header, or a title's position in parentheses",
            )
    distance_errors = remove_distant_nodes(entries)
    if not table.schema.is_export:  # A radio also knows distant nodes, through the internet.
        for error in distance_errors:
            table.errors.add_error(error.location, error.cause)
    table.errors.raise_errors()
    warn_of_skipped(without_fix, "node", NO_FIX_CAUSE)
    warn_of_skipped(
        (error.location for error in distance_errors),
        "node",
        f"more than {limits.MAX_DISTANCE_FROM_CENTRE_M // 1000} km from the centre of the others",
    )
    if without_kind:
        logger.warning(
            "warning: %s: no kind is known, so %s is assumed; `cellmesh import --kind` sets it",
            *(format_locations(without_kind), assumed_kind),
        )
    if not entries:
        raise InputError(f"{path}: the file lists no nodes with a position")
    return entries


def refuse_ground_elevations(entries: Sequence[NodeEntry], terrain: ElevationFile) -> None:
    """Refuse unqualified heights if most of one kind's equal the ground's elevation at their node.

    A single mast on low ground can match by chance, and a list may give only repeaters a summit.
    """
    from cellmesh.scenario.elevation_grid import decode_elevations, list_coordinates

    grid = decode_elevations(terrain)
    unqualified = [entry for entry in entries if entry.is_height_unqualified]
    for kind in NodeKind:
        kind_entries, errors = [entry for entry in unqualified if entry.node.kind is kind], []
        for location, node, _ in kind_entries:
            [ground_m] = grid.interpolate_elevations_m(
                grid.locate_cells(*list_coordinates([node])[1].T)
            )
            if abs(node.antenna_height_m - ground_m) <= MAX_ELEVATION_ERROR_M:
                errors.append(
                    location.create_error(
                        f"the column 'Height' has {node.antenna_height_m:g} m, which may be the "
                        f"ground's elevation, {ground_m:.0f} m in {terrain.name}; {HEIGHT_ADVICE}"
                    )
                )
        if 2 * len(errors) > len(kind_entries):
            raise errors[0]


def read_nodes(path: Path) -> list[Node]:
    return [entry.node for entry in read_node_entries(path, None)]


def merge_node_lists(paths: Sequence[Path], default_kind: NodeKind | None) -> list[Node]:
    """Read several node lists. Of the nodes with one name, the first applies."""
    errors = FileErrors()
    entries_by_key: dict[str, NodeEntry] = {}
    repeated = []
    for path in paths:
        with errors.capture_error():
            for entry in read_node_entries(path, default_kind):
                if entries_by_key.setdefault(get_lookup_key(entry.node.name), entry) is not entry:
                    repeated.append(entry.location)
    errors.raise_errors()
    warn_of_skipped(repeated, "node", "with a name that an earlier file has")
    entries = list(entries_by_key.values())
    if len(entries) > limits.MAX_NODE_COUNT:
        raise InputError(
            f"the files list {len(entries):,} nodes; the limit is {limits.MAX_NODE_COUNT:,}"
        )
    if distance_errors := remove_distant_nodes(entries):
        raise InputError("\n".join(map(str, distance_errors)))
    return [entry.node for entry in entries]

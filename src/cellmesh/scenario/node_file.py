"""Parsing of `nodes.csv`."""

from pathlib import Path

from cellmesh.errors import InputError
from cellmesh.scenario import limits
from cellmesh.scenario.geometry import NO_FIX, Coordinates, compute_distance_m
from cellmesh.scenario.model import (
    BROADCAST_CHANNEL,
    DEFAULT_ANTENNA_HEIGHTS_M,
    DEFAULT_TX_POWERS_DBM,
    Node,
    NodeKind,
    compute_centre,
)
from cellmesh.scenario.names import get_lookup_key, normalize_name, validate_name
from cellmesh.scenario.source import Location, quote_value, warn_of_skipped
from cellmesh.scenario.table import Row, Schema, Table

NODE_SCHEMA = Schema(
    columns=(
        *("name", "kind", "latitude", "longitude"),
        *("antenna_height_m", "tx_power_dbm", "channels", "on_roster"),
    ),
    required_column_count=4,
    numeric_columns=("latitude", "longitude", "antenna_height_m", "tx_power_dbm"),
    max_row_count=limits.MAX_NODE_COUNT,
)
KINDS = {kind.value: kind for kind in NodeKind}
BOOLEANS = dict.fromkeys(("yes", "y", "true", "1"), True) | dict.fromkeys(
    ("no", "n", "false", "0"), False
)
ANTENNA_HEIGHT_RANGE_M = (0.1, 999)
TX_POWER_RANGE_DBM = (-9, 36)
NO_FIX_CAUSE = "without a GPS fix (no position, or 0,0)"


def parse_coordinates(row: Row) -> Coordinates:
    return (
        row.parse_number("latitude", -limits.MAX_ABSOLUTE_LATITUDE, limits.MAX_ABSOLUTE_LATITUDE),
        row.parse_number("longitude", -180, 180),
    )


def validate_distance(location: Location, coordinates: Coordinates, centre: Coordinates) -> None:
    distance_m = compute_distance_m(coordinates, centre)
    if not distance_m <= limits.MAX_DISTANCE_FROM_CENTRE_M:
        raise location.create_error(
            f"latitude={coordinates[0]}, longitude={coordinates[1]} is {distance_m / 1000:,.0f} km "
            f"from the centre of the nodes; the limit is "
            f"{limits.MAX_DISTANCE_FROM_CENTRE_M // 1000} km (check the signs and the column order)"
        )


def parse_channels(row: Row, kind: NodeKind) -> tuple[str, ...]:
    text = normalize_name(row.get_text("channels").replace(",", " ").replace(";", " "))
    channels = tuple(dict.fromkeys(text.lower().split()))
    if len(channels) > limits.MAX_CHANNELS_PER_NODE:
        raise row.create_error(
            f"the node has {len(channels)} channels; the limit is {limits.MAX_CHANNELS_PER_NODE}"
        )
    for channel in channels:
        validate_name(row, "channel", channel, limits.MAX_CHANNEL_NAME_SIZE_BYTES)
        if not channel.startswith("#") or channel == "#" or "#" in channel[1:]:
            raise row.create_error(
                f"channel={quote_value(channel)} is not '#' followed by a name; "
                "expected a space-separated list such as '#all #crew-07'"
            )
    return channels or (() if kind is NodeKind.REPEATER else (BROADCAST_CHANNEL,))


def parse_node(row: Row) -> Node:
    name = normalize_name(row.get_required_text("name"))
    validate_name(row, "name", name, limits.MAX_NAME_SIZE_BYTES)
    if name.startswith("#"):
        raise row.create_error(f"name={name!r} starts with '#', which denotes a channel")
    kind = row.parse_choice("kind", KINDS)
    tx_power_dbm = row.parse_number(
        "tx_power_dbm", *TX_POWER_RANGE_DBM, default=DEFAULT_TX_POWERS_DBM[kind]
    )
    if tx_power_dbm != int(tx_power_dbm):
        raise row.create_error(f"tx_power_dbm={tx_power_dbm} is not an integer")
    return Node(
        name,
        kind,
        *parse_coordinates(row),
        antenna_height_m=row.parse_number(
            "antenna_height_m", *ANTENNA_HEIGHT_RANGE_M, default=DEFAULT_ANTENNA_HEIGHTS_M[kind]
        ),
        tx_power_dbm=int(tx_power_dbm),
        channels=parse_channels(row, kind),
        on_roster=row.parse_choice("on_roster", BOOLEANS) if row.get_text("on_roster") else True,
    )


def read_nodes(path: Path) -> list[Node]:
    rows, nodes, without_fix = [], [], []
    line_number_by_key: dict[str, int] = {}
    for row in Table(path, NODE_SCHEMA).rows:
        node = parse_node(row)
        if (node.latitude, node.longitude) == NO_FIX:
            without_fix.append(row.location)
            continue
        line_number = line_number_by_key.setdefault(get_lookup_key(node.name), row.line_number)
        if line_number != row.line_number:
            raise row.create_error(f"duplicate name {node.name!r}, first on line {line_number}")
        rows.append(row)
        nodes.append(node)
    warn_of_skipped(without_fix, "node", NO_FIX_CAUSE)
    if not nodes:
        raise InputError(f"{path}: the file lists no nodes with a position")
    # An outlier displaces the centre, so only the most distant node is reported.
    centre = compute_centre(nodes)
    row, coordinates = max(
        zip(rows, ((node.latitude, node.longitude) for node in nodes), strict=True),
        key=lambda entry: compute_distance_m(entry[1], centre),
    )
    validate_distance(row.location, coordinates, centre)
    return nodes

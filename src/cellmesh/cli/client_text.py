"""The human-readable output of the client commands."""

import math
import time
from collections.abc import Sequence

import msgspec

from cellmesh.cli.terminal import escape_text, format_table
from cellmesh.client.model import (
    PLACE_CELL_NAMES,
    CellWrite,
    Change,
    InboxGap,
    InboxMessage,
    LateCells,
    MeshStatus,
    NodeView,
    Place,
    PublishedPlace,
    SentMessage,
)
from cellmesh.client.places import list_places
from cellmesh.gateways.presentation import describe_unverified_values, format_position

NODE_COLUMNS = (
    "NAME",
    "KIND",
    "STATE",
    "HEARD",
    "POSITION",
    "FIX AGE",
    "BATTERY",
    "TEMPERATURE",
    "STATUS",
)


def format_age(age_s: float | None) -> str:
    """Round up, because every age and delay is an upper bound."""
    if age_s is None:
        return "-"
    return f"{math.ceil(age_s)} s" if age_s < 120 else f"{math.ceil(age_s / 60)} min"


def format_node_row(node: NodeView) -> list[str]:
    name, position, telemetry = node.name, node.position, node.telemetry
    if node.roster_name not in (None, name):
        name += f" = {node.roster_name}"
    if node.display_name and node.display_name.value != name:
        name += f" ({node.display_name.value})"
    return [
        escape_text(name),
        node.kind,
        "revoked" if node.is_revoked else node.state.replace("_", " "),
        format_age(node.last_heard_s),
        format_position(position.value) if position else "-",
        format_age(position.age_s if position else None),
        f"{telemetry.value.battery_percent}%" if telemetry else "-",
        f"{telemetry.value.temperature_c} °C" if telemetry else "-",
        escape_text(_format_status(node)),
    ]


def _format_status(node: NodeView) -> str:
    texts, cells = [node.status.value] if node.status else [], node.unverified_cells or LateCells()
    if unverified_text := describe_unverified_values(
        cells.status.value if cells.status and cells.status != node.status else None,
        cells.position.value if cells.position and cells.position != node.position else None,
    ):
        texts.append(f"(unverified: {unverified_text})")
    emergency = node.emergency or (node.last_known or LateCells()).emergency
    if emergency and emergency.value.active:
        label = "EMERGENCY" if node.emergency else "EMERGENCY, last known"
        texts.insert(
            0, f"[{label}: {emergency.value.text}]" if emergency.value.text else f"[{label}]"
        )
    return " ".join(texts)


def format_missing(names: Sequence[str], nodes: Sequence[NodeView]) -> str:
    """Return a table of the recipients that have not confirmed."""
    nodes_by_name = {node.name: node for node in nodes}
    rows = [("MISSING", "STATE", "HEARD", "LAST POSITION")]
    for name in names:
        if (node := nodes_by_name.get(name)) is None:
            rows.append((escape_text(name), "unknown", "-", "-"))
            continue
        position = node.position or (node.last_known or LateCells()).position
        state, age = node.state.replace("_", " "), format_age(node.last_heard_s)
        rows.append(
            (escape_text(name), state, age, format_position(position.value) if position else "-")
        )
    return format_table(rows)


def format_places(places: Sequence[PublishedPlace]) -> str:
    rows = [("NAME", "CATEGORY", "POSITION", "OWNER", "AGE", "ID", "NOTE")]
    for each in places:
        place, owner = each.place, each.owner + " (last known)" * each.is_last_known
        rows.append(
            (
                escape_text(place.name),
                place.category.replace("_", "-"),
                _format_points(place),
                escape_text(owner),
                format_age(each.age_s),
                str(place.place_id),
                escape_text(place.note),
            )
        )
    return format_table(rows)


def _format_points(place: Place) -> str:
    other_count = len(place.points) - 1
    return format_position(place.points[0]) + f" and {other_count} more" * bool(other_count)


def format_processes(status: MeshStatus) -> str:
    rows = [
        (node.name, node.state, str(node.pid or "-"), str(node.partition or "-"), node.host or "")
        for node in status.nodes
    ]
    return format_table([("NAME", "STATE", "PID", "PARTITION", "HOST"), *rows])


def format_change(change: Change) -> str:
    match change:
        case NodeView():
            line = "  ".join(format_node_row(change.apply_late_cells())).rstrip()
            if change.late_cells:
                line += "  (arrived after the gone report)"
            if places := list_places([change]):
                line += f"  [places: {', '.join(each.place.name for each in places)}]"
        case InboxMessage():
            line = (
                f"{change.cursor}  {_format_timestamp(change.received_at)}  "
                f"[{_format_send_time(change)}]  "
                f"{_format_urgency(change)}{change.sender} -> {change.recipient}: {change.text}"
            )
        case InboxGap(is_reset=True):
            line = (
                f"{change.cursor}  {_format_timestamp(change.received_at)}  RESET: "
                f"{change.sender} lost its disk; earlier messages may be missing or out of order"
            )
        case InboxGap():
            line = (
                f"{change.cursor}  {_format_timestamp(change.received_at)}  GAP: messages "
                f"{change.describe_range()} of {change.sender} were missed"
            )
        case SentMessage():
            state = f"{change.state}, EXPIRED" if change.is_expired else change.state
            state += ", UNKNOWN RECIPIENT" * change.is_recipient_unknown
            if counts := change.confirmation:
                state += f", confirmed by {counts.confirmed_count} of {counts.recipient_count}"
            state += ", URGENT" * change.urgent
            line = f"{change.message_id}  {state}  -> {change.recipient}: {change.text}"
        case CellWrite(cell, value, _, state) if cell in PLACE_CELL_NAMES:
            place = msgspec.convert(value, Place) if value else None
            text = f"{place.name} at {_format_points(place)}" if place else "deleted"
            line = f"place  {state}  {text}"
        case CellWrite(cell, value, _, state):
            if isinstance(value, dict):
                value = " ".join(f"{key}={number}" for key, number in value.items())
            line = f"{cell}  {state}  {value}"
    return escape_text(line)


def _format_urgency(message: InboxMessage) -> str:
    if message.position:
        return f"[URGENT, from {format_position(message.position)}]  "
    return "[URGENT]  " * message.urgent


def _format_send_time(message: InboxMessage) -> str:
    prefix = "ORDER UNKNOWN, " if message.is_order_unknown else "LATE, " if message.is_late else ""
    if message.sent_at is None:
        return f"{prefix}send time unknown"
    return f"{prefix}sent {_format_timestamp(message.sent_at)}, delay {format_age(message.delay_s)}"


def _format_timestamp(unix_time_s: float) -> str:
    return time.strftime("%Y-%m-%d %H:%M:%S", time.localtime(unix_time_s))

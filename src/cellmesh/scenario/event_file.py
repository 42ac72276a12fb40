"""Parsing of `events.csv`."""

import csv
from dataclasses import replace
from pathlib import Path

from cellmesh.errors import InputError
from cellmesh.scenario import limits
from cellmesh.scenario.formats.selection import read_table
from cellmesh.scenario.header import Schema
from cellmesh.scenario.lifecycle import InvalidTransitionError, NodeLifecycle, NodeState
from cellmesh.scenario.model import ROSTER_ACTIONS, Action, Event
from cellmesh.scenario.names import NodeLookup, normalize_name
from cellmesh.scenario.roster_values import parse_roster_channels, parse_roster_name
from cellmesh.scenario.source import quote_value
from cellmesh.scenario.spaced_rows import refuse_spaced_rows
from cellmesh.scenario.table import Row

EVENT_SCHEMA = Schema(
    columns=("time_s", "action", "nodes", "value"),
    required_column_count=2,
    numeric_columns=("time_s",),
    max_row_count=limits.MAX_EVENT_COUNT,
    keyword_column="action",
    keywords=tuple(action.value for action in Action),
)
ACTIONS = {action.value: action for action in Action}
NETWORK_ACTIONS = frozenset({Action.LOSS, Action.QUIET, Action.ACTIVE})


def parse_node_list(row: Row, lookup: NodeLookup) -> tuple[int, ...]:
    """Parse space-separated names. A name with a space is the whole cell, or is in quotes."""
    text = normalize_name(row.get_text("nodes"))
    names = next(csv.reader([text], delimiter=" "))
    whole_cell_index = lookup.find_index(text)
    if whole_cell_index is None:
        indexes = [
            row.table.errors.try_call(None, lookup.resolve_name, row, name) for name in names
        ]
        return tuple(dict.fromkeys(index for index in indexes if index is not None))
    if len(names) > 1 and all(lookup.find_index(name) is not None for name in names):
        raise row.create_error(
            f"nodes={text!r} is ambiguous: it names one node and also {len(names)} nodes; "
            "enclose each name in double quotes"
        )
    return (whole_cell_index,)


def parse_value(row: Row, action: Action) -> float | str | None:
    text = row.get_text("value")
    if action is Action.CLOCK_STEP:
        return row.parse_number("value", -limits.MAX_CLOCK_STEP_S, limits.MAX_CLOCK_STEP_S)
    if action is Action.LOSS:
        return row.parse_number("value", 0, 1)
    if action is Action.STATUS:
        row.validate_size("value", text, limits.MAX_STATUS_SIZE_BYTES)
        return text
    try:
        if action is Action.ROSTER_NAME:
            return parse_roster_name(text)
        if action is Action.ROSTER_CHANNELS:
            return " ".join(parse_roster_channels([text]))
    except InputError as error:
        raise row.create_error(str(error)) from error
    if text:
        raise row.create_error(f"{action} takes no value, but value={quote_value(text)}")
    return None


def _count_names(row: Row, lookup: NodeLookup) -> int:
    text = normalize_name(row.get_text("nodes"))
    return len(next(csv.reader([text], delimiter=" "))) if lookup.find_index(text) is None else 1


def parse_event(row: Row, lookup: NodeLookup) -> Event | None:
    """Errors are recorded in the row's table."""
    errors = row.table.errors
    time_s = errors.try_call(0, row.parse_number, "time_s", 0, limits.MAX_TIME_S)
    action = errors.try_call(None, lambda: row.parse_choice("action", ACTIONS))
    nodes = errors.try_call((), parse_node_list, row, lookup)
    if action is None:
        return None
    has_names = bool(row.get_text("nodes"))
    if has_names and action in NETWORK_ACTIONS:
        errors.add_error(
            row.location, f"{action} applies to the whole network, so nodes must be empty"
        )
    if not has_names and action not in NETWORK_ACTIONS and action is not Action.HEAL:
        errors.add_error(row.location, f"{action} needs at least one name in nodes")
    if has_names and action in ROSTER_ACTIONS and _count_names(row, lookup) != 2:
        errors.add_error(
            row.location,
            f"{action} needs two names in nodes: the administrator's radio, then the changed one",
        )
    nodes = nodes[:1] + nodes[-1:] if action in ROSTER_ACTIONS else nodes
    return Event(time_s, action, nodes, errors.try_call(None, parse_value, row, action))


def read_events(path: Path, lookup: NodeLookup, is_stored: bool = False) -> tuple[Event, ...]:
    table = read_table(path, replace(EVENT_SCHEMA, is_stored=is_stored))
    refuse_spaced_rows(table, lookup)
    entries = [(row, event) for row in table.rows if (event := parse_event(row, lookup))]
    table.errors.raise_errors()  # An invalid row would make valid transitions after it fail.
    entries.sort(key=lambda entry: entry[1].time_s)
    lifecycles: dict[int, NodeLifecycle] = {}
    for row, event in entries:
        for index in () if event.action in ROSTER_ACTIONS else event.nodes:
            if index not in lifecycles:
                is_stopped = event.action is Action.START
                lifecycles[index] = NodeLifecycle(
                    NodeState.STOPPED if is_stopped else NodeState.RUNNING
                )
            try:
                lifecycles[index].apply_action(event.time_s, event.action)
            except InvalidTransitionError as error:
                table.errors.add_error(
                    row.location,
                    f"cannot {event.action} {lookup.nodes[index].name!r} "
                    f"at time_s={event.time_s:g}: {error}",
                )
    table.errors.raise_errors()
    return tuple(event for _, event in entries)

"""Writing a scenario as the files that `load_scenario` reads back to an equal value."""

import csv
import math
from collections.abc import Iterable, Sequence
from dataclasses import asdict
from pathlib import Path

from cellmesh.errors import InputError
from cellmesh.scenario.elevation_file import format_terrain_table
from cellmesh.scenario.event_file import EVENT_SCHEMA
from cellmesh.scenario.header import Schema
from cellmesh.scenario.link_file import LINK_SCHEMA
from cellmesh.scenario.loading import load_written_scenario
from cellmesh.scenario.message_file import MESSAGE_SCHEMA
from cellmesh.scenario.model import Scenario, Settings
from cellmesh.scenario.node_file import NODE_SCHEMA
from cellmesh.scenario.table import escape_formula, format_value
from cellmesh.scenario.track_file import TRACK_SCHEMA

Cell = str | float | None

PRESET_COMMENT = (
    '# preset = "LongFast"  # replaces the keys from spreading_factor to preamble_symbols'
)


def format_cell(value: Cell) -> str:
    return escape_formula(value) if isinstance(value, str) else format_value(value)


def format_settings(settings: Settings) -> str:
    """Derived defaults are comments, so that they follow a later edit of the modem setting."""
    derived_defaults = settings.radio.derive_defaults()
    lines = []
    if origin := settings.grid_origin:
        lines.append(
            f"grid_origin = {list(origin)}  # keeps the links when nodes are added or removed"
        )
    for key, value in asdict(settings).items():
        if key == "terrain":
            lines += format_terrain_table(settings.terrain)
        elif isinstance(value, dict):
            lines += ["", f"[{key}]", *([PRESET_COMMENT] if key == "radio" else [])]
            for name, item in value.items():
                line = f"{name} = {item!r}"
                is_derived = derived_defaults.get(name) == item
                lines.append(f"# {line}  # derived from the keys above" if is_derived else line)
        elif key != "grid_origin":
            lines.append(f"{key} = {value!r}")
    return "\n".join(lines) + "\n"


def format_node_list(names: Sequence[str], all_names: set[str]) -> str:
    """Quote the names where a space or a quote in any name would make the list ambiguous."""
    if len(names) > 1 and " ".join(names) in all_names:
        return " ".join(map(quote_name, names))
    return " ".join(quote_name(name) if " " in name or '"' in name else name for name in names)


def quote_name(name: str) -> str:
    return '"' + name.replace('"', '""') + '"'


def write_table(path: Path, schema: Schema, rows: Iterable[Iterable[Cell]]) -> None:
    with path.open("x", encoding="utf-8", newline="") as file:
        writer = csv.writer(file, lineterminator="\n")
        writer.writerow(schema.columns)
        writer.writerows(map(format_cell, row) for row in rows)


def write_files(scenario: Scenario, directory: Path) -> None:
    names = [node.name for node in scenario.nodes]
    name_set = set(names)
    (directory / "scenario.toml").write_text(format_settings(scenario.settings), encoding="utf-8")
    if terrain := scenario.settings.terrain:
        (directory / terrain.name).write_bytes(terrain.content)
    write_table(
        directory / "nodes.csv",
        NODE_SCHEMA,
        (
            (
                *(node.name, node.kind, node.latitude, node.longitude),
                *(node.antenna_height_m, node.tx_power_dbm, " ".join(node.channels)),
                "yes" if node.on_roster else "no",
                node.site_height_m,
                node.antenna_gain_dbi,
            )
            for node in scenario.nodes
        ),
    )
    write_table(
        directory / "links.csv",
        LINK_SCHEMA,
        (
            (names[first], names[second], None, None, None, "yes", None)
            if math.isinf(loss_db)
            else (names[first], names[second], loss_db, None, None, None, None)
            for first, second, loss_db in scenario.links
        ),
    )
    write_table(
        directory / "tracks.csv",
        TRACK_SCHEMA,
        ((node.name, *waypoint) for node in scenario.nodes for waypoint in node.track),
    )
    write_table(
        directory / "messages.csv",
        MESSAGE_SCHEMA,
        (
            (
                *(message.time_s, names[message.sender], message.recipient, message.text),
                " ".join(message.flags),
            )
            for message in scenario.messages
        ),
    )
    write_table(
        directory / "events.csv",
        EVENT_SCHEMA,
        (
            (
                event.time_s,
                event.action,
                format_node_list([names[index] for index in event.nodes], name_set),
                event.value,
            )
            for event in scenario.events
        ),
    )


def write_scenario(scenario: Scenario, directory: Path) -> None:
    """Create `directory` if needed. A directory that is not empty raises `InputError`.

    So does a generated or edited scenario that exceeds a limit, and would not load again.
    """
    try:
        directory.mkdir(parents=True, exist_ok=True)
        if any(directory.iterdir()):
            raise InputError(f"{directory}: the directory is not empty; nothing was written")
        write_files(scenario, directory)
    except OSError as error:
        raise InputError(f"{error.filename or directory}: {error.strerror}") from error
    try:
        load_written_scenario(directory, is_stored=False)  # It may become a command's SCENARIO.
    except InputError as error:
        for path in directory.iterdir():
            path.unlink()
        raise InputError(
            f"the resulting scenario would be invalid, so nothing was written:\n{error}"
        ) from error

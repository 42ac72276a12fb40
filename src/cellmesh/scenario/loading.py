"""Locating a scenario's files and combining them into a validated `Scenario`."""

import difflib
import logging
import re
from pathlib import Path

from cellmesh.errors import InputError
from cellmesh.scenario.bundled import (
    DEFAULT_SCENARIO_NAME,
    EXAMPLES_DIRECTORY,
    list_bundled_names,
)
from cellmesh.scenario.editing import truncate_scenario
from cellmesh.scenario.event_file import read_events
from cellmesh.scenario.gpx_file import read_gpx_waypoints
from cellmesh.scenario.message_file import read_messages
from cellmesh.scenario.model import Node, Scenario, Settings
from cellmesh.scenario.names import NodeLookup
from cellmesh.scenario.node_file import read_nodes
from cellmesh.scenario.settings_file import read_settings
from cellmesh.scenario.track_file import attach_tracks, read_waypoints

FILE_NAMES = ("scenario.toml", "nodes.csv", "tracks.csv", "messages.csv", "events.csv")
TRACK_DIRECTORY_NAME = "tracks"
TRACK_SUFFIXES = (".gpx", ".csv")
# Hidden files, the lock files of office programs, documentation and what Windows adds.
NON_INPUT_PATTERN = re.compile(r"[.~].*|readme.*|.*\.md|thumbs\.db|desktop\.ini", re.IGNORECASE)
MISSPELLING_SIMILARITY = 0.8

logger = logging.getLogger(__name__)


def load_scenario(source: str | Path | None = None) -> Scenario:
    """Load a directory, a single node list, or a bundled example by name; by default Millbrook.

    An existing path takes precedence over a bundled name. Invalid input raises `InputError`.
    """
    path = EXAMPLES_DIRECTORY / DEFAULT_SCENARIO_NAME if source is None else Path(source)
    try:
        if not path.exists():
            if str(source) not in list_bundled_names():
                raise InputError(
                    f"{path}: no such directory or file, and not a bundled scenario "
                    f"({', '.join(list_bundled_names())})"
                )
            path = EXAMPLES_DIRECTORY / path
        if path.is_dir():
            return load_directory(path)
        if path.name.lower() == "scenario.toml":
            return load_directory(path.parent)
    except OSError as error:
        raise InputError(f"{error.filename}: {error.strerror}") from error
    if path.name == "nodes.csv" and any(
        path.with_name(name).exists() for name in FILE_NAMES if name != path.name
    ):
        logger.warning("warning: only %s is read; pass its directory to read the other files", path)
    return Scenario(path.stem, Settings(), tuple(read_nodes(path)))


def list_input_paths(directory: Path) -> list[Path]:
    return sorted(
        path for path in directory.iterdir() if not NON_INPUT_PATTERN.fullmatch(path.name)
    )


def find_files(directory: Path) -> dict[str, Path]:
    """Match file names in any letter case. A misspelt name is refused instead of ignored."""
    candidates = [path for path in list_input_paths(directory) if not path.is_dir()]
    paths: dict[str, Path] = {}
    for path in candidates:
        if path.name.lower() in FILE_NAMES and paths.setdefault(path.name.lower(), path) != path:
            raise InputError(
                f"{path}: the name differs from {paths[path.name.lower()]} only in case"
            )
    for path in candidates:
        for name in FILE_NAMES:
            stem = path.name.lower().partition(".")[0]
            similarity = difflib.SequenceMatcher(None, stem, Path(name).stem).ratio()
            is_input = path.suffix.lower() in (".csv", ".tsv", ".txt", ".toml", ".xlsx", ".ods")
            if name not in paths and is_input and similarity >= MISSPELLING_SIMILARITY:
                raise InputError(f"{path}: unknown file name; save it as {name}, or remove it")
    if "nodes.csv" not in paths:
        raise InputError(f"{directory}: the required file nodes.csv is missing")
    return paths


def find_track_files(directory: Path) -> list[Path]:
    """Warn of every other file that is not read. In `tracks/`, such a file is refused."""
    track_paths = []
    for path in list_input_paths(directory):
        name = path.name.lower()
        if name == TRACK_DIRECTORY_NAME and path.is_dir():
            track_paths += list_input_paths(path)
        elif path.is_dir():
            if any(child.suffix.lower() in TRACK_SUFFIXES for child in path.glob("*")):
                logger.warning("warning: %s is ignored; track files belong in tracks/", path)
        elif name == "tracks.csv" or name.endswith(".gpx"):
            track_paths.append(path)
        elif name not in FILE_NAMES:
            logger.warning(
                "warning: %s is ignored; a scenario consists of %s and tracks/",
                *(path, ", ".join(FILE_NAMES)),
            )
    for path in track_paths:
        if path.suffix.lower() not in TRACK_SUFFIXES:
            raise InputError(
                f"{path}: a track must be a {' or '.join(TRACK_SUFFIXES)} file; "
                "convert it, or remove it"
            )
    return track_paths


def load_tracks(paths: list[Path], lookup: NodeLookup) -> tuple[Node, ...]:
    gpx_paths = [path for path in paths if path.suffix.lower() == ".gpx"]
    entries = [
        entry for path in paths if path not in gpx_paths for entry in read_waypoints(path, lookup)
    ]
    table_paths = {entry.node_index: entry.location.path for entry in entries}
    for entry in read_gpx_waypoints(gpx_paths, lookup):
        if table_path := table_paths.get(entry.node_index):
            name = lookup.nodes[entry.node_index].name
            raise entry.location.create_error(f"{name!r} also has a track in {table_path}")
        entries.append(entry)
    return attach_tracks(lookup.nodes, entries)


def load_directory(directory: Path) -> Scenario:
    paths = find_files(directory)
    settings = read_settings(paths["scenario.toml"]) if "scenario.toml" in paths else Settings()
    lookup = NodeLookup(read_nodes(paths["nodes.csv"]))
    scenario = Scenario(
        directory.resolve().name,
        settings,
        load_tracks(find_track_files(directory), lookup),
        tuple(read_messages(paths["messages.csv"], lookup)) if "messages.csv" in paths else (),
        tuple(read_events(paths["events.csv"], lookup)) if "events.csv" in paths else (),
    )
    truncated = truncate_scenario(scenario, settings.duration_s)
    message_count = len(scenario.messages) - len(truncated.messages)
    event_count = len(scenario.events) - len(truncated.events)
    if message_count or event_count:
        logger.warning(
            "warning: %s: %d messages and %d status writes after duration_s=%g are ignored",
            *(directory, message_count, event_count, settings.duration_s),
        )
    return truncated

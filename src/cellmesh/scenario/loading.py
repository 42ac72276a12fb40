"""Combining a scenario's files into a validated `Scenario`."""

import logging
import os
from collections.abc import Callable
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Any

from cellmesh.errors import InputError
from cellmesh.scenario.bundled import DEFAULT_SCENARIO_NAME, EXAMPLES_DIRECTORY, list_bundled_names
from cellmesh.scenario.directory import FILE_NAMES, ScenarioFiles, find_files, is_scenario_file
from cellmesh.scenario.editing import truncate_scenario
from cellmesh.scenario.elevation_file import validate_terrain
from cellmesh.scenario.error_log import FileErrors
from cellmesh.scenario.event_file import read_events
from cellmesh.scenario.link_file import read_links
from cellmesh.scenario.message_file import read_messages
from cellmesh.scenario.model import MAX_GRID_ORIGIN_DISTANCE_M, Scenario, Settings
from cellmesh.scenario.names import NodeLookup
from cellmesh.scenario.node_file import read_node_entries, read_nodes, refuse_ground_elevations
from cellmesh.scenario.notices import log_notices, warn_of_idle_time
from cellmesh.scenario.settings_file import read_settings
from cellmesh.scenario.track_file import read_tracks

logger = logging.getLogger(__name__)


def load_scenario(source: str | Path | None = None, duration_s: float | None = None) -> Scenario:
    """Load a directory, a single node list, or a bundled example by name; by default Millbrook.

    An existing path takes precedence over a bundled name. Invalid input raises `InputError`.
    `duration_s` replaces the scenario's own; the caller keeps `warmup_s` below it.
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
            return load_directory(path, duration_s)
        if path.name.lower() == "scenario.toml":
            return load_directory(path.parent, duration_s)
    except OSError as error:
        raise InputError(f"{error.filename}: {error.strerror}") from error
    if is_scenario_file(path) and any(
        path.with_name(name).exists() for stem, name in FILE_NAMES.items() if stem != "nodes"
    ):
        logger.warning("warning: only %s is read; pass its directory to read the other files", path)
    settings = Settings() if duration_s is None else Settings(duration_s=duration_s)
    return Scenario(decode_file_name(path.stem), settings, tuple(read_nodes(path)))


def load_written_scenario(directory: Path, is_stored: bool = True) -> Scenario:
    """Load what `write_scenario` wrote, without repeating the warnings about its content.

    `is_stored` accepts what earlier releases did: the position 0,0, and text that resembles rows.
    """
    try:
        scenario, _ = read_files(directory.name, find_files(directory), None, is_stored)
    except OSError as error:
        raise InputError(f"{error.filename}: {error.strerror}") from error
    return truncate_scenario(scenario, scenario.settings.duration_s)


def decode_file_name(name: str) -> str:
    """Replace the bytes that are not UTF-8, which no output format can hold."""
    return os.fsencode(name).decode(errors="replace")


def read_files(
    name: str, files: ScenarioFiles, duration_s: float | None, is_stored: bool = False
) -> tuple[Scenario, float]:
    """Raise the errors of all files together. The other files need a valid node list.

    Also return the scenario's own duration, which `duration_s` replaces.
    """
    paths, errors = files.paths, FileErrors()
    scenario = Scenario(name, Settings(), ())
    if "scenario" in paths:
        with errors.capture_error():
            scenario = replace(scenario, settings=read_settings(paths["scenario"]))
    own_duration_s = scenario.settings.duration_s
    duration_s = own_duration_s if duration_s is None else duration_s
    scenario = replace(scenario, settings=replace(scenario.settings, duration_s=duration_s))
    with errors.capture_error():
        entries = read_node_entries(paths["nodes"], None, is_stored)
        lookup = NodeLookup([entry.node for entry in entries])
        readers: dict[str, Callable[[Path, NodeLookup], Any]] = {
            "links": partial(read_links, radio=scenario.settings.radio),
            "events": partial(read_events, is_stored=is_stored),
            "messages": lambda path, nodes: read_messages(path, nodes, is_stored, scenario.events),
        }
        with errors.capture_error():
            nodes = read_tracks(files.track_paths, lookup, duration_s, is_stored)
            scenario = replace(scenario, nodes=nodes)
        for stem, read_rows in readers.items():
            if stem in paths:
                with errors.capture_error():
                    scenario = replace(scenario, **{stem: read_rows(paths[stem], lookup)})
    errors.raise_errors()
    try:
        validate_terrain(scenario, files.elevation_paths, is_stored)
    except InputError:
        if not (is_stored and (terrain := scenario.settings.terrain)):
            raise
        settings = replace(scenario.settings, terrain=replace(terrain, is_unchecked=True))
        scenario = replace(scenario, settings=settings)
        validate_terrain(scenario, files.elevation_paths, is_stored)
    if terrain := scenario.settings.terrain:
        refuse_ground_elevations(entries, terrain)
    return scenario, own_duration_s


def load_directory(directory: Path, duration_s: float | None) -> Scenario:
    name = decode_file_name(directory.resolve().name)
    scenario, own_duration_s = read_files(name, find_files(directory), duration_s)
    if (origin := scenario.settings.grid_origin) and not scenario.is_near_nodes(origin):
        logger.warning(
            "warning: %s: grid_origin=%s is ignored, because it is over %d km from every node",
            *(directory, list(origin), MAX_GRID_ORIGIN_DISTANCE_M // 1000),
        )
        scenario = replace(scenario, settings=replace(scenario.settings, grid_origin=None))
    settings = scenario.settings
    if settings.terrain and any(node.site_height_m for node in scenario.nodes):
        logger.warning(
            "warning: %s: site_height_m is ignored, because elevation_file gives the ground",
            directory,
        )
    surveyed_nodes = [scenario.nodes[index] for index in sorted(scenario.surveyed_nodes)]
    if moving_names := [node.name for node in surveyed_nodes if node.track]:
        logger.warning(
            "warning: %s: site heights and links apply along the whole track of %s",
            *(directory, ", ".join(moving_names)),
        )
    truncated = truncate_scenario(scenario, settings.duration_s)
    log_notices(truncated)
    if settings.duration_s < own_duration_s:  # The caller asked to omit the rest.
        return truncated
    warn_of_idle_time(scenario, own_duration_s)
    message_count = len(scenario.messages) - len(truncated.messages)
    event_count = len(scenario.events) - len(truncated.events)
    if message_count or event_count:
        logger.warning(
            "warning: %s: %d messages and %d status writes after duration_s=%g are ignored",
            *(directory, message_count, event_count, settings.duration_s),
        )
    if late_count := sum(event.time_s > settings.end_s for event in truncated.events):
        logger.warning(
            "warning: %s: a simulated run ends at %g s, and omits the later events: %d",
            *(directory, settings.end_s, late_count),
        )
    return truncated

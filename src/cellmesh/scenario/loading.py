"""Combining a scenario's files into a validated `Scenario`."""

import logging
from collections.abc import Callable
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Any

from cellmesh.errors import InputError
from cellmesh.scenario.bundled import DEFAULT_SCENARIO_NAME, EXAMPLES_DIRECTORY, list_bundled_names
from cellmesh.scenario.directory import FILE_NAMES, ScenarioFiles, find_files, is_scenario_file
from cellmesh.scenario.editing import truncate_scenario
from cellmesh.scenario.error_log import FileErrors
from cellmesh.scenario.event_file import read_events
from cellmesh.scenario.link_file import read_links
from cellmesh.scenario.message_file import read_messages
from cellmesh.scenario.model import Scenario, Settings
from cellmesh.scenario.names import NodeLookup
from cellmesh.scenario.node_file import read_nodes
from cellmesh.scenario.settings_file import read_settings
from cellmesh.scenario.track_file import read_tracks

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
    if is_scenario_file(path) and any(
        path.with_name(name).exists() for stem, name in FILE_NAMES.items() if stem != "nodes"
    ):
        logger.warning("warning: only %s is read; pass its directory to read the other files", path)
    return Scenario(path.stem, Settings(), tuple(read_nodes(path)))


def read_files(name: str, files: ScenarioFiles) -> Scenario:
    """Raise the errors of all files together. The other files need a valid node list."""
    paths, errors = files.paths, FileErrors()
    scenario = Scenario(name, Settings(), ())
    if "scenario" in paths:
        with errors.capture_error():
            scenario = replace(scenario, settings=read_settings(paths["scenario"]))
    with errors.capture_error():
        lookup = NodeLookup(read_nodes(paths["nodes"]))
        readers: dict[str, Callable[[Path, NodeLookup], Any]] = {
            "links": partial(read_links, radio=scenario.settings.radio),
            "messages": read_messages,
            "events": read_events,
        }
        with errors.capture_error():
            scenario = replace(scenario, nodes=read_tracks(files.track_paths, lookup))
        for stem, read_rows in readers.items():
            if stem in paths:
                with errors.capture_error():
                    scenario = replace(scenario, **{stem: read_rows(paths[stem], lookup)})
    errors.raise_errors()
    return scenario


def load_directory(directory: Path) -> Scenario:
    scenario = read_files(directory.resolve().name, find_files(directory))
    settings = scenario.settings
    surveyed_nodes = [scenario.nodes[index] for index in sorted(scenario.surveyed_nodes)]
    if moving_names := [node.name for node in surveyed_nodes if node.track]:
        logger.warning(
            "warning: %s: site heights and links apply along the whole track of %s",
            *(directory, ", ".join(moving_names)),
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

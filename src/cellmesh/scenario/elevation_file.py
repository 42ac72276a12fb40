"""The `[terrain]` table of `scenario.toml`, and the file that it names."""

import json
import logging
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

from cellmesh.errors import InputError
from cellmesh.scenario.limits import MAX_ELEVATION_FILE_SIZE_BYTES
from cellmesh.scenario.model import ElevationFile, Scenario
from cellmesh.scenario.source import Location, quote_value, read_bytes

ELEVATION_KEY = "terrain.elevation_file"
ELEVATION_SUFFIXES = (".tif", ".tiff", ".hgt")

logger = logging.getLogger(__name__)


def is_elevation_file(path: Path) -> bool:
    return path.suffix.lower() in ELEVATION_SUFFIXES


def read_terrain_table(table: Any, locate_key: Callable[[str], Location]) -> ElevationFile | None:
    """Return None for flat ground."""
    if not isinstance(table, dict):
        raise locate_key("terrain").create_error("terrain must be a table, written as [terrain]")
    if unknown_keys := sorted(table.keys() - {"elevation_file"}):
        raise locate_key(unknown_keys[0]).create_error(
            f"unknown key {quote_value('terrain.' + unknown_keys[0])}; "
            f"did you mean {ELEVATION_KEY!r}?"
        )
    if (value := table.get("elevation_file", "")) == "":
        return None
    location = locate_key("elevation_file")
    if not (isinstance(value, str) and value.isprintable() and is_elevation_file(Path(value))):
        raise location.create_error(
            f"{ELEVATION_KEY}={quote_value(value)} is not the path of a GeoTIFF (.tif) or an "
            "unpacked SRTM tile (.hgt)"
        )
    path = location.path.parent / value
    try:
        content = read_bytes(path, MAX_ELEVATION_FILE_SIZE_BYTES)
    except InputError as error:
        raise location.create_error(f"{ELEVATION_KEY}: {error}") from error
    if not content:
        raise location.create_error(f"{ELEVATION_KEY}: {path}: the file is empty")
    return ElevationFile(path.name, content)


def format_terrain_table(file: ElevationFile | None) -> list[str]:
    """Return the lines that name a copy of `file` beside `scenario.toml`."""
    if file is None:
        return []
    return ["", "[terrain]", f"elevation_file = {json.dumps(file.name, ensure_ascii=False)}"]


def validate_terrain(scenario: Scenario, elevation_paths: Sequence[Path]) -> None:
    """Check the scenario's elevation file. Without one, warn of each of `elevation_paths`."""
    if file := scenario.settings.terrain:
        from cellmesh.scenario.elevation_grid import validate_elevations

        validate_elevations(file, scenario.nodes)
        return
    for path in elevation_paths:
        logger.warning(
            "warning: %s is ignored, and the ground is flat; to use it, add [terrain] and "
            'elevation_file = "%s" to scenario.toml',
            *(path, path.name),
        )

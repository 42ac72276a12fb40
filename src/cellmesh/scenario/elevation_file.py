"""The `[terrain]` table of `scenario.toml`, and the file that it names."""

import json
import logging
import re
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

from cellmesh.errors import InputError
from cellmesh.scenario.elevation_units import UNITS_M
from cellmesh.scenario.limits import MAX_ELEVATION_FILE_SIZE_BYTES
from cellmesh.scenario.model import BelowSeaLevel, ElevationFile, Scenario
from cellmesh.scenario.source import Location, quote_value, read_bytes

ELEVATION_KEY = "terrain.elevation_file"
ELEVATION_SUFFIXES = (".tif", ".tiff", ".hgt")
OPTION_VALUES = {"elevation_unit": tuple(UNITS_M), "below_sea_level": tuple(BelowSeaLevel)}
SIDECAR_PATTERNS = {".aux.xml": rb"<(NoDataValue|UnitType|Scale|Offset)[ >]", ".msk": rb""}

logger = logging.getLogger(__name__)


def is_elevation_file(path: Path) -> bool:
    return path.suffix.lower() in ELEVATION_SUFFIXES


def read_terrain_table(table: Any, locate_key: Callable[[str], Location]) -> ElevationFile | None:
    """Return None for flat ground."""
    if not isinstance(table, dict):
        raise locate_key("terrain").create_error("terrain must be a table, written as [terrain]")
    if unknown_keys := sorted(table.keys() - {"elevation_file", *OPTION_VALUES}):
        raise locate_key(unknown_keys[0]).create_error(
            f"unknown key {quote_value('terrain.' + unknown_keys[0])}; did you mean "
            f"{ELEVATION_KEY!r}? The other keys are {' and '.join(OPTION_VALUES)}"
        )
    for key, values in OPTION_VALUES.items():
        if key in table and table[key] not in values:
            raise locate_key(key).create_error(
                f"terrain.{key}={quote_value(table[key])} is not one of {', '.join(values)}"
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
    refuse_sidecar_files(path, location)
    meaning = BelowSeaLevel(table["below_sea_level"]) if "below_sea_level" in table else None
    return ElevationFile(path.name, content, table.get("elevation_unit", ""), meaning)


def refuse_sidecar_files(path: Path, location: Location) -> None:
    """GDAL applies these files, but a scenario holds only the elevation file itself."""
    for suffix, pattern in SIDECAR_PATTERNS.items():
        sidecar = path.with_name(path.name + suffix)
        if sidecar.is_file() and re.search(pattern, read_bytes(sidecar)):
            raise location.create_error(
                f"{ELEVATION_KEY}: {sidecar} declares a unit, a scale or voids, which would be "
                "ignored; export one GeoTIFF that holds them, as with gdal_translate"
            )


def format_terrain_table(file: ElevationFile | None) -> list[str]:
    """Return the lines that name a copy of `file` beside `scenario.toml`."""
    if file is None:
        return []
    values = {"elevation_file": file.name} | {key: getattr(file, key) for key in OPTION_VALUES}
    return [
        *("", "[terrain]"),
        *(
            f"{key} = {json.dumps(text, ensure_ascii=False)}"
            for key, text in values.items()
            if text
        ),
    ]


def validate_terrain(
    scenario: Scenario, elevation_paths: Sequence[Path], is_stored: bool = False
) -> None:
    """Check the scenario's elevation file. Without one, warn of each of `elevation_paths`."""
    if file := scenario.settings.terrain:
        from cellmesh.scenario.elevation_grid import validate_elevations

        validate_elevations(file, scenario.nodes, is_stored)
        return
    for path in elevation_paths:
        logger.warning(
            "warning: %s is ignored, and the ground is flat; to use it, add [terrain] and "
            'elevation_file = "%s" to scenario.toml',
            *(path, path.name),
        )

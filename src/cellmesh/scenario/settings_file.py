"""Parsing of `scenario.toml`."""

import logging
import re
import tomllib
from dataclasses import dataclass, fields, is_dataclass, replace
from pathlib import Path
from typing import Any

from cellmesh.errors import InputError
from cellmesh.scenario.elevation_file import ELEVATION_KEY, read_terrain_table
from cellmesh.scenario.error_log import ErrorLog
from cellmesh.scenario.limits import (
    BANDWIDTH_RANGE_KHZ,
    MAX_ABSOLUTE_LATITUDE,
    MAX_DURATION_S,
    MAX_SEED,
)
from cellmesh.scenario.model import REFERENCE_SENSITIVITY_DBM, Settings
from cellmesh.scenario.presets import get_preset_values
from cellmesh.scenario.source import Location, format_suggestion, quote_value, read_text

# Dotted key -> (minimum, maximum), both inclusive.
VALUE_RANGES: dict[str, tuple[float, float]] = {
    "seed": (0, MAX_SEED),
    "warmup_s": (0, MAX_DURATION_S),
    "duration_s": (1, MAX_DURATION_S),
    "radio.frequency_mhz": (100, 2500),
    "radio.spreading_factor": (7, 12),
    "radio.bandwidth_khz": BANDWIDTH_RANGE_KHZ,
    "radio.coding_rate": (5, 8),
    "radio.preamble_symbols": (6, 1024),
    "radio.sensitivity_dbm": (-160, -50),
    "radio.max_duty_cycle": (0.001, 1),
    "channel.shadowing_db": (0, 30),
    "channel.fading_db": (0, 30),
    "channel.capture_db": (0, 100),
    "channel.loss_probability": (0, 1),
    "channel.carrier_sense_miss_probability": (0, 1),
    "workload.position_period_s": (1, 10 * MAX_DURATION_S),
    "workload.telemetry_period_s": (1, 10 * MAX_DURATION_S),
    "workload.gps_noise_m": (0, 1000),
    "workload.position_tolerance_m": (1, 10_000),
}

logger = logging.getLogger(__name__)


@dataclass(frozen=True, slots=True)
class SettingsDocument:
    path: Path
    text: str
    errors: ErrorLog

    def locate_key(self, key: str) -> Location:
        """Return the first line that defines `key`; `tomllib` does not report positions."""
        match = re.search(rf"^[^#\n]*(?<!\w){re.escape(key)}[\"']?\s*[=\].]", self.text, re.M)
        return Location(self.path, self.text.count("\n", 0, match.start() if match else 0) + 1)

    def apply_table(self, table_type: Any, table: dict[str, Any], prefix: str) -> Any:
        """Return an instance of the dataclass `table_type` with the validated values of `table`."""
        field_types = {field.name: field.type for field in fields(table_type)}
        changes = {}
        for key, value in table.items():
            location = self.locate_key(key)
            dotted_key = prefix + key
            if key not in field_types:
                candidates = [
                    *VALUE_RANGES,
                    *(ELEVATION_KEY, "radio.preset", "grid_origin"),
                    *(prefix + name for name in field_types),
                ]
                self.errors.add_error(
                    location,
                    f"unknown key {quote_value(dotted_key)}"
                    + format_suggestion(
                        dotted_key,
                        [name for name in candidates if name.endswith(key)] or candidates,
                    ),
                )
            elif not is_dataclass(field_types[key]):
                if cause := find_value_error(dotted_key, value, field_types[key] is int):
                    self.errors.add_error(location, cause)
                else:
                    changes[key] = value
            elif isinstance(value, dict):
                changes[key] = self.apply_table(field_types[key], value, f"{dotted_key}.")
            else:
                self.errors.add_error(location, f"{key} must be a table, written as [{key}]")
        return table_type(**changes)


def find_value_error(key: str, value: Any, is_integer: bool) -> str | None:
    if type(value) not in ((int,) if is_integer else (int, float)):
        return f"{key}={quote_value(value)} is not {'an integer' if is_integer else 'a number'}"
    minimum, maximum = VALUE_RANGES[key]
    if not minimum <= value <= maximum:
        return f"{key}={value} is outside {minimum} to {maximum}"
    return None


def parse_grid_origin(value: Any, document: SettingsDocument) -> tuple[float, float] | None:
    match value:
        case None:
            return None
        case [int() | float() as latitude, int() | float() as longitude] if (
            abs(latitude) <= MAX_ABSOLUTE_LATITUDE and abs(longitude) <= 180
        ):
            return latitude, longitude
    document.errors.add_error(
        document.locate_key("grid_origin"),
        f"grid_origin={quote_value(value)} is not [latitude, longitude] in degrees",
    )
    return None


def expand_preset(radio_table: dict[str, Any], location: Location) -> dict[str, Any]:
    """Keys may override some of the preset's values, with a warning, but not all of them."""
    name = radio_table.pop("preset")
    try:
        values = get_preset_values(name)
    except InputError as error:
        raise location.create_error(str(error)) from error
    conflicts = ", ".join(
        f"{key}={quote_value(radio_table[key])} instead of {value}"
        for key, value in values.items()
        if radio_table.get(key, value) != value
    )
    if conflicts and values.keys() <= radio_table.keys():
        raise location.create_error(
            f"preset={name!r} has no effect, because the file sets {conflicts}; "
            f"remove either the preset or the keys {', '.join(values)}"
        )
    if conflicts:
        logger.warning("warning: %s: preset=%r is overridden by %s", location, name, conflicts)
    return values | radio_table


def read_settings(path: Path) -> Settings:
    document = SettingsDocument(path, read_text(path), ErrorLog())
    try:
        table = tomllib.loads(document.text)
    except (ValueError, RecursionError) as error:
        raise InputError(f"{path}: invalid TOML: {error}") from error
    if isinstance(radio_table := table.get("radio"), dict) and "preset" in radio_table:
        table["radio"] = expand_preset(radio_table, document.locate_key("preset"))
    terrain_table = table.pop("terrain", {})
    grid_origin = parse_grid_origin(table.pop("grid_origin", None), document)
    settings: Settings = document.apply_table(Settings, table, "")
    document.errors.raise_errors()
    terrain = read_terrain_table(terrain_table, document.locate_key)
    settings = replace(settings, terrain=terrain, grid_origin=grid_origin)
    if settings.warmup_s >= settings.duration_s:
        raise document.locate_key(
            "duration_s" if "duration_s" in table else "warmup_s"
        ).create_error(
            f"warmup_s={settings.warmup_s} must be less than duration_s={settings.duration_s}"
        )
    radio = settings.radio
    derived_dbm = radio.derive_defaults()["sensitivity_dbm"]
    if radio.sensitivity_dbm == REFERENCE_SENSITIVITY_DBM != derived_dbm:
        logger.warning(
            "warning: %s: sensitivity_dbm=%g is that of the default modem setting; remove the key "
            "to use %g, which follows from spreading_factor=%d and bandwidth_khz=%g",
            *(document.locate_key("sensitivity_dbm"), radio.sensitivity_dbm, derived_dbm),
            *(radio.spreading_factor, radio.bandwidth_khz),
        )
    return settings

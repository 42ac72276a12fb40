"""The named modem settings of Meshtastic and MeshCore, as their firmware sets them."""

import re
from dataclasses import replace
from typing import Any

from cellmesh.errors import InputError
from cellmesh.scenario.model import DERIVED, RadioConfig
from cellmesh.scenario.source import quote_value

_KEYS = ("spreading_factor", "bandwidth_khz", "coding_rate", "preamble_symbols", "frequency_mhz")
# Meshtastic's frequency depends on the region and the channel name, so its presets have none.
_VALUES_BY_NAME: dict[str, tuple[float, ...]] = {
    "ShortTurbo": (7, 500, 5, 16),
    "ShortFast": (7, 250, 5, 16),
    "ShortSlow": (8, 250, 5, 16),
    "MediumFast": (9, 250, 5, 16),
    "MediumSlow": (10, 250, 5, 16),
    "LongTurbo": (11, 500, 8, 16),
    "LongFast": (11, 250, 5, 16),
    "LongModerate": (11, 125, 8, 16),
    "LongSlow": (12, 125, 8, 16),
    "MeshCoreUS": (7, 62.5, 5, 32, 910.525),
    "MeshCoreEU": (8, 62.5, 5, 32, 869.618),
    "MeshCoreAU": (7, 62.5, 7, 32, 916.575),
    "MeshCoreNZ": (7, 62.5, 5, 32, 917.375),
}


def resolve_preset_name(text: object) -> str:
    """Accept any letter case and separators, such as LONG_FAST."""
    key = re.sub(r"[\s_-]", "", str(text)).lower()
    for name in _VALUES_BY_NAME:
        if name.lower() == key:
            return name
    raise InputError(f"preset={quote_value(text)} is not one of {', '.join(_VALUES_BY_NAME)}")


def get_preset_values(text: object) -> dict[str, Any]:
    """Return the keys of `[radio]` that the preset sets."""
    return dict(zip(_KEYS, _VALUES_BY_NAME[resolve_preset_name(text)], strict=False))


def describe_modem(radio: RadioConfig) -> str:
    """Name the preset too, if `radio` has one's values."""
    text = f"SF{radio.spreading_factor}, {radio.bandwidth_khz:g} kHz at {radio.frequency_mhz:g} MHz"
    for name in _VALUES_BY_NAME:
        if all(getattr(radio, key) == value for key, value in get_preset_values(name).items()):
            return f"{name} ({text})"
    return text


def apply_preset(radio: RadioConfig, name: str) -> RadioConfig:
    """Keep an explicit duty limit, and an explicit sensitivity's offset from the derived one."""
    defaults = radio.derive_defaults()
    has_own_limit = radio.max_duty_cycle != defaults["max_duty_cycle"]
    changed = replace(
        radio,
        sensitivity_dbm=DERIVED,
        max_duty_cycle=radio.max_duty_cycle if has_own_limit else DERIVED,
        **get_preset_values(name),
    )
    offset_db = radio.sensitivity_dbm - defaults["sensitivity_dbm"]
    return replace(changed, sensitivity_dbm=round(changed.sensitivity_dbm + offset_db, 1))

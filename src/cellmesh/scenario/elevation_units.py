"""The units of elevations, which a GeoTIFF declares as free text."""

import re

from cellmesh.errors import InputError
from cellmesh.scenario.source import quote_value

UNITS_M = {"m": 1, "ft": 0.3048, "km": 1000, "dm": 0.1, "cm": 0.01, "mm": 0.001}
_WORD_PATTERNS = {
    "m": r"m|met(er|re)s?|masl|mamsl",
    "ft": r"(us|i)?(ft|foot|feet)(us)?",  # The US survey foot is 2 parts in a million longer.
    "km": r"km|kilomet(er|re)s?",
    "dm": r"dm|decimet(er|re)s?",
    "cm": r"cm|centimet(er|re)s?",
    "mm": r"mm|millimet(er|re)s?",
}
UNIT_ADVICE = 'set elevation_unit = "m" or "ft" under [terrain] in scenario.toml'


def parse_unit(text: str) -> str | None:
    """Return the key of `UNITS_M` that a text such as "US survey feet" names, or None."""
    if re.search(r"[/^]|^\W*\d", text):  # A derived unit, or a multiple such as "0.1 m".
        return None
    words = re.findall(r"[a-z]+", text.lower())
    units = [
        unit
        for unit, pattern in _WORD_PATTERNS.items()
        if any(re.fullmatch(pattern, word) for word in words)
    ]
    return units[0] if len(units) == 1 else None


def resolve_unit(declared_text: str, configured_unit: str) -> str | None:
    """Return the unit that the file or `elevation_unit` states, or None if neither does."""
    declared_unit = parse_unit(declared_text)
    if declared_unit and configured_unit not in ("", declared_unit):
        raise InputError(
            f"the file declares unit={quote_value(declared_text)}, but scenario.toml has "
            f"elevation_unit={configured_unit!r}; remove the key, or correct the file"
        )
    if declared_text and not (declared_unit or configured_unit):
        raise InputError(
            f"the file declares unit={quote_value(declared_text)}, which is not a known length; "
            f"if it holds elevations, {UNIT_ADVICE}"
        )
    return declared_unit or configured_unit or None

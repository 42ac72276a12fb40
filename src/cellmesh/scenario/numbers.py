"""Numbers as spreadsheets format them, with either decimal mark and optional digit grouping."""

import re
from collections.abc import Iterable

GROUP_MARKS = {".": ",", ",": "."}  # By decimal mark.
# Decimal mark -> pattern. Digit groups are separated by the other mark, a space or an apostrophe.
NUMBER_PATTERNS = {
    mark: re.compile(
        rf"[+-]?(?:(?:\d+|[1-9]\d{{0,2}}(?:[{group_mark}\s'\u2019]\d{{3}})+)(?:[{mark}]\d*)?"
        rf"|[{mark}]\d+)(?:[eE][+-]?\d+)?"
    )
    for mark, group_mark in GROUP_MARKS.items()
}
LENGTH_UNITS_M = {
    **dict.fromkeys(("m", "metre", "metres", "meter", "meters"), 1.0),
    **dict.fromkeys(("ft", "feet", "foot", "'", "\u2019", "\u2032"), 0.3048),
}
LENGTH_UNIT_PATTERN = re.compile(rf"({'|'.join(LENGTH_UNITS_M)})\.?$")
DEGREE_SIGNS = frozenset("°º\u02da")
# Degrees, optional minutes and seconds, and a sign before or a hemisphere letter around them.
ANGLE_PATTERN = re.compile(
    r"([-NSEW]?) ?(\d{1,3}(?:\.\d+)?)"
    r"(?:[°º\u02da: ]+([0-5]?\d(?:\.\d+)?)(?:['\u2019\u2032: ]+([0-5]?\d(?:\.\d+)?))?)?"
    r"[°º\u02da'\"\u2019\u201d\u2032\u2033 ]*([NSEW]?)"
)


def parse_sexagesimal_angle(text: str, hemispheres: str) -> float | None:
    """Return the degrees of "121.5 W", "N 39° 22.3'" or "-121° 6'". `hemispheres` is NS or EW."""
    text = " ".join(text.upper().replace(",", ".").replace("\N{MINUS SIGN}", "-").split())
    if not (match := ANGLE_PATTERN.fullmatch(text)):
        return None
    direction = match[1] + match[5]
    is_signed = direction in ("", "-") and match[3] and not DEGREE_SIGNS.isdisjoint(text)
    parts = [part for part in match.group(2, 3, 4) if part]
    if not (is_signed or direction in tuple(hemispheres)) or "." in "".join(parts[:-1]):
        return None
    angle = round(sum(float(part) / 60**index for index, part in enumerate(parts)), 8)
    return -angle if direction in ("-", hemispheres[1]) else angle


def list_readings(text: str, allows_grouping: bool) -> dict[str, float]:
    """Return the value of `text` under each decimal mark with which it is a number."""
    text = text.replace("\N{MINUS SIGN}", "-")
    return {
        mark: float(re.sub(rf"[^\deE+\-{mark}]", "", text).replace(",", "."))
        for mark, pattern in NUMBER_PATTERNS.items()
        if pattern.fullmatch(text) and (allows_grouping or GROUP_MARKS[mark] not in text)
    }


def find_decimal_marks(texts: Iterable[str], allows_grouping: bool) -> set[str]:
    """Return the marks of those `texts` that are a number under exactly one decimal mark."""
    marks: set[str] = set()
    for text in texts:
        readings = list_readings(text, allows_grouping)
        if len(readings) == 1:
            marks.update(readings)
    return marks

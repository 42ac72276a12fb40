"""Numbers as spreadsheets format them, with either decimal mark and optional digit grouping."""

import re
from collections.abc import Iterable

# Decimal mark -> pattern. Digit groups are separated by the other mark, a space or an apostrophe.
NUMBER_PATTERNS = {
    mark: re.compile(
        rf"[+-]?(?:(?:\d+|[1-9]\d{{0,2}}(?:[{group_mark}\s'\u2019]\d{{3}})+)(?:[{mark}]\d*)?"
        rf"|[{mark}]\d+)(?:[eE][+-]?\d+)?"
    )
    for mark, group_mark in (".,", ",.")
}


def list_readings(text: str) -> dict[str, float]:
    """Return the value of `text` under each decimal mark with which it is a number."""
    text = text.replace("\N{MINUS SIGN}", "-")
    return {
        mark: float(re.sub(rf"[^\deE+\-{mark}]", "", text).replace(",", "."))
        for mark, pattern in NUMBER_PATTERNS.items()
        if pattern.fullmatch(text)
    }


def find_decimal_marks(texts: Iterable[str]) -> set[str]:
    """Return the marks of those `texts` that are a number under exactly one decimal mark."""
    marks: set[str] = set()
    for text in texts:
        readings = list_readings(text)
        if len(readings) == 1:
            marks.update(readings)
    return marks

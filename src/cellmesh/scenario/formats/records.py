"""Node lists in which each node has its own named fields, instead of a row under a header."""

from collections.abc import Iterable, Sequence
from typing import NamedTuple

from cellmesh.scenario.header import ABBREVIATIONS, normalize_keyword
from cellmesh.scenario.source import Location
from cellmesh.scenario.table import Grid, format_value


class Record(NamedTuple):
    location: Location
    fields: dict[str, str]


def create_record(location: Location, items: Iterable[tuple[str, object]]) -> Record:
    """Of several items with one name, the last that is not empty applies."""
    fields = {}
    for name, value in items:
        if text := format_value(value).strip():
            keyword = normalize_keyword(name)
            fields[ABBREVIATIONS.get(keyword, keyword)] = text
    return Record(location, fields)


def create_grid(records: Sequence[Record]) -> Grid:
    """`records` is not empty."""
    header = list(dict.fromkeys(name for record in records for name in record.fields))
    return Grid(
        records[0].location,
        header,
        lambda: (
            (location.line_number, [fields.get(name, "") for name in header])
            for location, fields in records
        ),
    )

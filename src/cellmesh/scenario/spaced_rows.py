"""Tells a data row with spaces as delimiters from a title, by the scenario's node names."""

import re
from collections.abc import Iterator
from typing import NamedTuple

from cellmesh.scenario.header import Schema, normalize_keyword
from cellmesh.scenario.names import NodeLookup
from cellmesh.scenario.table import BOOLEANS, Row, Table, is_numeric_cell

NODE_COLUMNS = ("name", "sender", "recipient", "from", "to", "nodes")
NUMBER_PATTERN = re.compile(  # No date, time of day or ordinal, which titles have.
    r"(?:[-+\N{MINUS SIGN}]|[NSEW] ?)?\d[\d.,]*°? ?(?:[NSEW]|dBm?)?", re.IGNORECASE
)
MAX_ROW_WORD_COUNT = 30  # Bounds the search; any later words of a row are free text.


class _Match(NamedTuple):
    """The first words of a row, divided among the first columns."""

    word_count: int
    has_name: bool
    has_number: bool  # Or a value of `blocked`.


def refuse_spaced_rows(table: Table, lookup: NodeLookup) -> None:
    """Add an error for each of `table.title_rows` that has the values of a data row."""
    for row in table.title_rows:
        if _has_row_values(row, lookup):
            table.errors.add_error(
                row.location,
                "the row has data that is separated by spaces; "
                "put each value in its own column, below a header",
            )


def _has_row_values(row: Row, lookup: NodeLookup) -> bool:
    """Return whether the words of `row` can be divided among the columns, in their order."""
    words = " ".join(row.cells).split()[:MAX_ROW_WORD_COUNT]
    columns_by_index = {column.cell_index: name for name, column in row.header.columns.items()}
    schema = row.table.schema
    matches = {_Match(0, False, False)}
    for index in range(row.header.column_count):
        column = columns_by_index.get(index, "")
        extended = {
            new for match in matches for new in _extend_match(match, schema, column, words, lookup)
        }
        matches = extended if column in schema.required_columns else extended | matches
    return any(match.word_count == len(words) and match.has_number for match in matches)


def _extend_match(
    match: _Match, schema: Schema, column: str, words: list[str], lookup: NodeLookup
) -> Iterator[_Match]:
    """Yield a match for each run of the next `words` that may be the value of `column`."""
    for end in range(match.word_count + 1, len(words) + 1):
        value = " ".join(words[match.word_count : end])
        extended = match._replace(word_count=end)
        if column in NODE_COLUMNS:
            is_channel = column == "recipient" and value.startswith("#")
            if is_channel or lookup.find_index(value.strip('"')) is not None:
                last_end = len(words) if column == "nodes" else end  # More names may follow.
                yield from (
                    _Match(each, True, match.has_number) for each in range(end, last_end + 1)
                )
        elif column in (*schema.numeric_columns, "blocked"):
            if (
                value.lower() in BOOLEANS
                if column == "blocked"
                else NUMBER_PATTERN.fullmatch(value)
            ):
                yield extended._replace(has_number=True)
        elif column and column == schema.keyword_column:
            if normalize_keyword(value) in schema.keywords:
                yield extended
        elif match.has_name or is_numeric_cell(value):  # "2026 crash drill" is a title.
            yield extended

"""The rows of a table from any file format, and the parsing of their cells."""

import itertools
import re
import unicodedata
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import TypeVar

from cellmesh.errors import InputError
from cellmesh.scenario.error_log import ErrorLog
from cellmesh.scenario.header import (
    LENGTH_SUFFIX,
    Schema,
    describe_missing_column,
    index_columns,
    match_columns,
    normalize_keyword,
)
from cellmesh.scenario.numbers import (
    LENGTH_UNIT_PATTERN,
    LENGTH_UNITS_M,
    find_decimal_marks,
    list_readings,
)
from cellmesh.scenario.source import Location, format_suggestion, quote_value

BOOLEANS = dict.fromkeys(("yes", "y", "true", "1"), True) | dict.fromkeys(
    ("no", "n", "false", "0"), False
)
COLUMN_UNITS = {
    "latitude": "°",
    "longitude": "°",
    "rssi_dbm": "dbm",
    "snr_db": "db",
    "path_loss_db": "db",
    "tx_power_dbm": "dbm",
    "time_s": "s",
}
PLAIN_NUMBER_PATTERN = re.compile(r"-?\d+(?:\.(?:\d{1,2}|\d{4,}))?")  # One reading only.
FORMULA_PATTERN = re.compile(r"'*[=+\-@]")

Choice = TypeVar("Choice")


def escape_formula(text: str) -> str:
    """Prefix an apostrophe where a spreadsheet would evaluate `text`. `Row.get_text` removes it."""
    return f"'{text}" if FORMULA_PATTERN.match(text) else text


def format_value(value: object) -> str:
    """Return the cell text for a value of a format that has typed values."""
    if isinstance(value, float):
        return repr(value).removesuffix(".0")
    return "" if value is None else str(value)


@dataclass(frozen=True, slots=True, eq=False)
class Grid:
    """One way to read a file: a candidate header, and the numbered rows below it."""

    header_location: Location
    header: list[str]
    iterate_rows: Callable[[], Iterable[tuple[int, list[str]]]]
    delimiter: str | None = None  # None for a format whose own numbers have a decimal point.


class Table:
    """The data rows of one file. Blank rows and repeated headers are skipped.

    The caller adds its own errors to `errors`, and then raises them all.
    """

    def __init__(self, grid: Grid, schema: Schema) -> None:
        self.grid = grid
        self.schema = schema
        self.errors = ErrorLog()
        self.columns = index_columns(schema, grid.header_location, grid.header, self.errors)
        # The first pass keeps no rows, so that an oversized file is refused quickly.
        for row in itertools.islice(self._iterate_rows(), schema.max_row_count, None):
            raise row.create_error(f"the file exceeds the limit of {schema.max_row_count:,} rows")
        column_count = max(
            (number for number, cell in enumerate(grid.header, 1) if cell.strip()), default=0
        )
        self.rows: list[Row] = []
        for row in self._iterate_rows():
            if grid.delimiter and "".join(row.cells[column_count:]).strip():
                self.errors.add_error(
                    row.location,
                    f"the row has {len(row.cells)} fields, but the header has {column_count}; "
                    f"enclose a value that contains {grid.delimiter!r} in double quotes",
                )
            else:
                self.rows.append(row)

    @cached_property
    def decimal_mark(self) -> str | None:
        """The decimal mark that the file's numbers establish, or None if they establish none."""
        columns, delimiter = self.schema.numeric_columns, self.grid.delimiter
        texts = {row.split_unit(column)[0] for row in self.rows for column in columns}
        marks = find_decimal_marks(texts)
        if delimiter is None or (delimiter == "," and not any("," in text for text in texts)):
            marks.add(".")
        return marks.pop() if len(marks) == 1 else None

    def _iterate_rows(self) -> Iterator["Row"]:
        for line_number, cells in self.grid.iterate_rows():
            if cells != self.grid.header and "".join(cells).strip():
                yield Row(self, line_number, cells)


def select_table(path: Path, grids: Sequence[Grid], schemas: Sequence[Schema]) -> Table:
    """Use the grid and the schema that have the most columns in common; the first, of equals."""
    best_count, best_pair = 0, None
    for schema, grid in itertools.product(schemas, grids):
        if (count := len(match_columns(schema, grid.header))) > best_count:
            best_count, best_pair = count, (grid, schema)
    if best_pair is None:
        raise Location(path, 1).create_error(
            f"no header row; expected {','.join(schemas[0].columns)}"
        )
    return Table(*best_pair)


@dataclass(slots=True)
class Row:
    table: Table
    line_number: int
    cells: list[str]

    @property
    def location(self) -> Location:
        path, _, item_noun = self.table.grid.header_location
        return Location(path, self.line_number, item_noun)

    def create_error(self, cause: str) -> InputError:
        return self.location.create_error(cause)

    def get_text(self, column: str) -> str:
        """Return the trimmed cell, or "" if the column or the cell is absent."""
        entry = self.table.columns.get(column)
        if entry is None or entry.cell_index >= len(self.cells):
            return ""
        text = self.cells[entry.cell_index].strip()
        return text[1:] if text.startswith("'") and FORMULA_PATTERN.match(text) else text

    def split_unit(self, column: str) -> tuple[str, str]:
        """Return the cell without a unit that suits the column, and its length unit or ""."""
        text = unicodedata.normalize("NFKC", self.get_text(column)).lower()
        if column.endswith(LENGTH_SUFFIX) and (match := LENGTH_UNIT_PATTERN.search(text)):
            return text[: match.start()].rstrip(), match[1]
        return text.removesuffix(COLUMN_UNITS.get(column, "")).rstrip(), ""

    def get_required_text(self, column: str, max_size_bytes: int | None = None) -> str:
        text = self.get_text(column)
        if column not in self.table.columns:
            raise self.table.grid.header_location.create_error(describe_missing_column(column))
        if not text:
            raise self.create_error(f"{column} is empty")
        if max_size_bytes is not None:
            self.validate_size(column, text, max_size_bytes)
        return text

    def validate_size(self, parameter: str, text: str, max_size_bytes: int) -> None:
        if (size_bytes := len(text.encode(errors="replace"))) > max_size_bytes:
            raise self.create_error(
                f"{parameter}={quote_value(text)} has {size_bytes} bytes of UTF-8; "
                f"the limit is {max_size_bytes}"
            )

    def parse_choice(self, column: str, choices: Mapping[str, Choice]) -> Choice:
        text = self.get_required_text(column)
        keyword = normalize_keyword(text)
        if keyword not in choices:
            first_keywords = {choice: word for word, choice in reversed(list(choices.items()))}
            listed_keywords = [word for word in choices if word in first_keywords.values()]
            raise self.create_error(
                f"{column}={quote_value(text)} is not one of {', '.join(listed_keywords)}"
                + format_suggestion(keyword, choices)
            )
        return choices[keyword]

    def parse_boolean(self, column: str, default: bool) -> bool:
        return self.parse_choice(column, BOOLEANS) if self.get_text(column) else default

    def parse_length_m(self, column: str, minimum: float, maximum: float, default: float) -> float:
        """The cell's own unit takes precedence over that of the header."""
        if not self.get_text(column):
            return default
        unit = self.split_unit(column)[1] or self.table.columns[column].length_unit
        if not unit:
            raise self.create_error(
                f"{column.removesuffix(LENGTH_SUFFIX)} has no unit; "
                "add m or ft to the header or to each value"
            )
        unit_m = LENGTH_UNITS_M[unit]
        if unit_m == 1:
            return self.parse_number(column, minimum, maximum)
        length = self.parse_number(column, round(minimum / unit_m, 2), int(maximum / unit_m))
        return round(length * unit_m, 2)

    def parse_number(
        self, column: str, minimum: float, maximum: float, default: float | None = None
    ) -> float:
        if default is not None and not self.get_text(column):
            return default
        text = self.get_required_text(column)
        if PLAIN_NUMBER_PATTERN.fullmatch(text) and minimum <= (value := float(text)) <= maximum:
            return value
        readings = list_readings(self.split_unit(column)[0])
        if not readings:
            raise self.create_error(f"{column}={quote_value(text)} is not a decimal number")
        values = {value for value in readings.values() if minimum <= value <= maximum}
        if not values:
            raise self.create_error(
                f"{column}={quote_value(text)} is outside {minimum} to {maximum}"
            )
        if len(values) == 1:
            return values.pop()
        if self.table.decimal_mark is None:
            raise self.create_error(
                f"{column}={text!r} is ambiguous: {min(values):g} or {max(values):g}; "
                "remove the thousands separator, or use other than three decimal places"
            )
        return readings[self.table.decimal_mark]

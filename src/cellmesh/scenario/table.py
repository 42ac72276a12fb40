"""CSV files as spreadsheets save them: any common delimiter, column order and title rows."""

import csv
import difflib
import io
import itertools
import logging
import re
import unicodedata
from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import TypeVar

from cellmesh.errors import InputError
from cellmesh.scenario.numbers import find_decimal_marks, list_readings
from cellmesh.scenario.source import (
    Location,
    format_suggestion,
    quote_value,
    read_text,
)

DELIMITERS = ",;\t|"
MAX_TITLE_LINE_COUNT = 50
COLUMN_ALIASES = {"lat": "latitude", "lon": "longitude", "lng": "longitude", "long": "longitude"}
COLUMN_UNITS = {
    "latitude": "°",
    "longitude": "°",
    "antenna_height_m": "m",
    "tx_power_dbm": "dbm",
    "time_s": "s",
}
PLAIN_NUMBER_PATTERN = re.compile(r"-?\d+(?:\.(?:\d{1,2}|\d{4,}))?")  # One reading only.
FORMULA_PATTERN = re.compile(r"'*[=+\-@]")

Choice = TypeVar("Choice")
logger = logging.getLogger(__name__)


def escape_formula(text: str) -> str:
    """Prefix an apostrophe where a spreadsheet would evaluate `text`. `Row.get_text` removes it."""
    return f"'{text}" if FORMULA_PATTERN.match(text) else text


def normalize_keyword(text: str) -> str:
    """Map "Antenna height (m)" to "antenna_height_m"."""
    return "_".join(re.findall(r"[^\W_]+", unicodedata.normalize("NFKC", text).casefold()))


def normalize_column(text: str) -> str:
    keyword = normalize_keyword(text)
    return COLUMN_ALIASES.get(keyword, keyword)


@dataclass(frozen=True, slots=True)
class Schema:
    columns: tuple[str, ...]
    required_column_count: int  # The first columns are the required ones.
    numeric_columns: tuple[str, ...]
    max_row_count: int


class Table:
    """The data rows of one CSV file. Blank rows and repeated headers are skipped."""

    def __init__(self, path: Path, schema: Schema) -> None:
        self.path = path
        self.schema = schema
        self.delimiter = ","
        self.column_indexes: dict[str, int] = {}
        text = read_text(path)
        if not text.strip():
            raise InputError(f"{path}: the file is empty; expected {','.join(schema.columns)}")
        if "\0" in text:
            raise InputError(f'{path}: the file contains NUL bytes; save it as "CSV UTF-8"')
        lines = io.StringIO(text, newline=None)
        header_location, header = self._find_header(lines)
        self._index_columns(header_location, header)
        # The first pass keeps no rows, so that an oversized file is refused quickly.
        rows = self._iterate_rows(lines, header_location.line_number, header)
        for row in itertools.islice(rows, schema.max_row_count, None):
            raise row.create_error(f"the file exceeds the limit of {schema.max_row_count:,} rows")
        self.rows = list(self._iterate_rows(lines, header_location.line_number, header))

    @cached_property
    def decimal_mark(self) -> str | None:
        """The decimal mark that the file's numbers establish, or None if they establish none."""
        columns = self.schema.numeric_columns
        texts = {row.get_number_text(column) for row in self.rows for column in columns}
        marks = find_decimal_marks(texts)
        if not marks and self.delimiter == "," and not any("," in text for text in texts):
            return "."
        return marks.pop() if len(marks) == 1 else None

    def _find_header(self, lines: Iterator[str]) -> tuple[Location, list[str]]:
        """Select the line and delimiter that yield the most known column names."""
        best_count, best_line_number, header = 0, 1, []
        for line_number, line in enumerate(itertools.islice(lines, MAX_TITLE_LINE_COUNT + 1), 1):
            for delimiter in DELIMITERS:
                reader = csv.reader(
                    [line[: csv.field_size_limit()]], delimiter=delimiter, skipinitialspace=True
                )
                cells = next(reader)
                count = len(set(map(normalize_column, cells)).intersection(self.schema.columns))
                if count > best_count:
                    best_count, best_line_number, header = count, line_number, cells
                    self.delimiter = delimiter
        location = Location(self.path, best_line_number)
        if not header:
            raise location.create_error(f"no header row; expected {','.join(self.schema.columns)}")
        return location, header

    def _index_columns(self, location: Location, header: list[str]) -> None:
        unknown_columns = []
        for index, cell in enumerate(header):
            column = normalize_column(cell)
            if column in self.column_indexes:
                raise location.create_error(f"column {column!r} appears twice")
            if column in self.schema.columns:
                self.column_indexes[column] = index
            elif column:
                unknown_columns.append(column)
        absent_columns = [name for name in self.schema.columns if name not in self.column_indexes]
        for column in unknown_columns:
            matches = difflib.get_close_matches(column, absent_columns, cutoff=0.7) or [
                name for name in absent_columns if len(column) > 3 and column in name
            ]
            if matches:
                raise location.create_error(
                    f"unknown column {quote_value(column)}; did you mean {matches[0]!r}?"
                )
        for column in self.schema.columns[: self.schema.required_column_count]:
            if column in absent_columns:
                raise location.create_error(f"the required column {column!r} is missing")
        for column in unknown_columns:
            logger.warning("warning: %s: column %s is ignored", location, quote_value(column))

    def _iterate_rows(
        self, lines: io.StringIO, header_line_number: int, header: list[str]
    ) -> Iterator["Row"]:
        lines.seek(0)
        reader = csv.reader(
            itertools.islice(lines, header_line_number, None),
            delimiter=self.delimiter,
            skipinitialspace=True,
            strict=True,
        )
        column_count = max(index for index, cell in enumerate(header) if cell.strip()) + 1
        line_number = header_line_number + 1
        try:
            for cells in reader:
                row = Row(self, line_number, cells)
                line_number = header_line_number + reader.line_num + 1
                if cells == header or not "".join(cells).strip():
                    continue
                if "".join(cells[column_count:]).strip():
                    raise row.create_error(
                        f"the row has {len(cells)} fields, but the header has {column_count}; "
                        f"enclose a value that contains {self.delimiter!r} in double quotes"
                    )
                yield row
        except csv.Error as error:
            location = Location(self.path, line_number)
            raise location.create_error(f"invalid CSV quoting: {error}") from error


@dataclass(slots=True)
class Row:
    table: Table
    line_number: int
    cells: list[str]

    @property
    def location(self) -> Location:
        return Location(self.table.path, self.line_number)

    def create_error(self, cause: str) -> InputError:
        return self.location.create_error(cause)

    def get_text(self, column: str) -> str:
        """Return the trimmed cell, or "" if the column or the cell is absent."""
        index = self.table.column_indexes.get(column)
        if index is None or index >= len(self.cells):
            return ""
        text = self.cells[index].strip()
        return text[1:] if text.startswith("'") and FORMULA_PATTERN.match(text) else text

    def get_number_text(self, column: str) -> str:
        """Return the cell without the column's own unit, as in "8 m" or "39.4°"."""
        unit = COLUMN_UNITS.get(column, "")
        text = unicodedata.normalize("NFKC", self.get_text(column)).lower()
        return text.removesuffix(unit).rstrip()

    def get_required_text(self, column: str, max_size_bytes: int | None = None) -> str:
        text = self.get_text(column)
        if not text:
            raise self.create_error(f"{column} is empty")
        if max_size_bytes is not None:
            self.validate_size(column, text, max_size_bytes)
        return text

    def validate_size(self, parameter: str, text: str, max_size_bytes: int) -> None:
        if (size_bytes := len(text.encode())) > max_size_bytes:
            raise self.create_error(
                f"{parameter}={quote_value(text)} has {size_bytes} bytes of UTF-8; "
                f"the limit is {max_size_bytes}"
            )

    def parse_choice(self, column: str, choices: Mapping[str, Choice]) -> Choice:
        text = self.get_required_text(column)
        keyword = normalize_keyword(text)
        if keyword not in choices:
            raise self.create_error(
                f"{column}={quote_value(text)} is not one of {', '.join(choices)}"
                + format_suggestion(keyword, choices)
            )
        return choices[keyword]

    def parse_number(
        self, column: str, minimum: float, maximum: float, default: float | None = None
    ) -> float:
        if default is not None and not self.get_text(column):
            return default
        text = self.get_required_text(column)
        if PLAIN_NUMBER_PATTERN.fullmatch(text) and minimum <= (value := float(text)) <= maximum:
            return value
        readings = list_readings(self.get_number_text(column))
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

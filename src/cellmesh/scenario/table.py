"""The rows of a table from any file format, and the parsing of their cells."""

import itertools
import logging
import re
import unicodedata
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import NamedTuple, TypeVar

from cellmesh.errors import InputError
from cellmesh.scenario.error_log import ErrorLog
from cellmesh.scenario.header import (
    LENGTH_SUFFIX,
    Column,
    Schema,
    describe_missing_column,
    index_columns,
    is_header,
    match_columns,
    normalize_keyword,
)
from cellmesh.scenario.numbers import (
    LENGTH_UNIT_PATTERN,
    LENGTH_UNITS_M,
    find_decimal_marks,
    list_readings,
    parse_sexagesimal_angle,
)
from cellmesh.scenario.source import Location, format_suggestion, quote_value, warn_of_skipped

DELIMITERS = ",;\t|"
BOOLEANS = dict.fromkeys(("yes", "y", "true", "1"), True) | dict.fromkeys(
    ("no", "n", "false", "0"), False
)
COLUMN_UNITS = {
    "latitude": "°",
    "longitude": "°",
    "rssi_dbm": "dbm",
    "snr_db": "db",
    "bandwidth_khz": "khz",
    "path_loss_db": "db",
    "tx_power_dbm": "dbm",
    "antenna_gain_dbi": "dbi",
    "time_s": "s",
}
PLAIN_NUMBER_PATTERN = re.compile(r"-?\d+(?:\.(?:\d{1,2}|\d{4,}))?")  # One reading only.
# A number or an angle, with an optional unit or hemisphere.
NUMERIC_CELL_PATTERN = re.compile(r"[NSEW]?\W*\d[\d\W]*[a-zA-Z]{0,3}")
COORDINATE_PAIR_PATTERN = re.compile(r"\d[.,]\d{2,}°? ?[NSEW]?\s+\D{0,2}\d+[.,]\d{2,}")
FORMULA_PATTERN = re.compile(r"'*[=+\-@]")
TIMESTAMP_COLUMNS = ("date", "time")
MIN_POSITION_DIGIT_COUNT = 6  # Of a whole position, or of an easting.

Choice = TypeVar("Choice")

logger = logging.getLogger(__name__)


class UnreadableCell(str):
    """The text of a workbook cell whose value is not what its author meant as text."""

    cause = "is a formula without a stored result; open and save the workbook in a spreadsheet"


class ErrorCell(UnreadableCell):
    cause = "is a spreadsheet error; correct its formula"


class TimestampCell(UnreadableCell):
    cause = "is a date or a time; format the cell as text, and enter it again"


def allows_grouping(column: str) -> bool:
    """Angles and decibels never reach 1,000, so a mark in them is a decimal mark."""
    return column in ("time_s", "value") or column.endswith(LENGTH_SUFFIX)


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
    sheet_title: str = ""


class Header(NamedTuple):
    location: Location
    cells: list[str]
    columns: dict[str, Column]
    column_count: int  # Without the empty cells at the end.


class Table:
    """The data rows of one file. Blank rows are skipped, and a header applies until the next one.

    The caller adds its own errors to `errors`, and then raises them all.
    """

    def __init__(self, grid: Grid, schema: Schema) -> None:
        self.grid = grid
        self.schema = schema
        self.errors = ErrorLog()
        header = self._index_header(grid.header_location, grid.header)
        self.first_header = header
        self.columns = header.columns  # Those of the first header.
        # The first pass keeps no rows, so that an oversized file is refused quickly.
        data_rows = (row for row in self._iterate_rows() if not self._is_header(row[1]))
        for line_number, _ in itertools.islice(data_rows, schema.max_row_count, None):
            raise self.locate_line(line_number).create_error(
                f"the file exceeds the limit of {schema.max_row_count:,} rows"
            )
        self.rows: list[Row] = []
        self.title_rows: list[Row] = []  # Skipped, above any header.
        for line_number, cells in self._iterate_rows():
            if self._is_header(cells):
                self.title_rows += self._remove_title_rows()
                if cells != header.cells:
                    header = self._index_header(self.locate_line(line_number), cells)
            elif self._has_merged_fields(header, cells):
                self.errors.add_error(
                    self.locate_line(line_number),
                    'two double quotes (") merge several rows or fields into one value; '
                    "replace each ditto mark with its value, or remove the quotes",
                )
            elif grid.delimiter and "".join(cells[header.column_count :]).strip():
                self.errors.add_error(
                    self.locate_line(line_number),
                    f"the row has {len(cells)} fields, but the header has {header.column_count}; "
                    f"enclose a value that contains {grid.delimiter!r} in double quotes",
                )
            else:
                self.rows.append(Row(self, header, line_number, cells))
        title_locations = [row.location for row in self.title_rows]
        warn_of_skipped(title_locations, "row", "of a title between tables")
        if grid.sheet_title:
            self._validate_workbook_cells()
        if not schema.is_export:
            self._warn_of_unnamed_columns()

    @cached_property
    def decimal_mark(self) -> str | None:
        """The decimal mark that the file's numbers establish, or None if they establish none."""
        marks, has_comma = set(), False
        for column in self.schema.numeric_columns:
            if column in self.columns and self.columns[column].notation:
                continue
            texts = {row.split_unit(column)[0] for row in self.rows}
            marks |= find_decimal_marks(texts, allows_grouping(column))
            has_comma |= any("," in text for text in texts)
        if self.grid.delimiter is None or (self.grid.delimiter == "," and not has_comma):
            marks.add(".")
        return marks.pop() if len(marks) == 1 else None

    def locate_line(self, line_number: int) -> Location:
        path, _, item_noun = self.grid.header_location
        return Location(path, line_number, item_noun)

    def _index_header(self, location: Location, cells: list[str]) -> Header:
        columns = index_columns(self.schema, location, cells, self.errors)
        count = max((number for number, cell in enumerate(cells, 1) if cell.strip()), default=0)
        return Header(location, cells, columns, count)

    def _has_merged_fields(self, header: Header, cells: list[str]) -> bool:
        """Return whether CSV quoting has paired two double quotes of different fields."""
        if self.schema.is_stored or not (delimiter := self.grid.delimiter):
            return False
        if len(cells) < header.column_count and delimiter in (cell.strip(" ") for cell in cells):
            return True
        if "\n" not in "".join(cells):
            return False
        lines = delimiter.join(
            f'"{cell}"' if "\n" in cell else cell.replace(delimiter, " ") for cell in cells
        ).split("\n")
        rows = [line.split(delimiter) for line in lines]
        # A ditto mark is a whole field, so the value that it opens starts with the field's end.
        if not any("\n" in cell and cell.lstrip(" ")[0] in f"{delimiter}\r\n" for cell in cells):
            rows[1:] = [row for row in rows[1:] if not is_free_text(row, header.column_count)]
        return sum(resembles_data_row(self.schema, header.columns, row) for row in rows) > 1

    def _remove_title_rows(self) -> list["Row"]:
        """Remove the last rows if they follow a blank row and have one cell each."""
        start_index = len(self.rows)
        for index in range(len(self.rows) - 1, 0, -1):
            row = self.rows[index]
            if sum(bool(cell.strip()) for cell in row.cells) > 1:
                break
            text = "".join(row.cells)
            if is_delimited_data(self.schema, text) or is_space_separated_data(
                self.schema, row.header.columns, text
            ):
                break
            if row.line_number > self.rows[index - 1].line_number + 1:
                start_index = index
        title_rows = self.rows[start_index:]
        del self.rows[start_index:]
        return title_rows

    def _is_header(self, cells: list[str]) -> bool:
        return cells == self.grid.header or is_header(self.schema, cells)

    def _iterate_rows(self) -> Iterator[tuple[int, list[str]]]:
        return (row for row in self.grid.iterate_rows() if "".join(row[1]).strip())

    def _validate_workbook_cells(self) -> None:
        """Numbers and timestamps are left to their parsers."""
        for row in self.rows:
            for name, column in row.header.columns.items():
                cell = row.cells[column.cell_index]
                is_parsed = name in self.schema.numeric_columns or name in TIMESTAMP_COLUMNS
                if isinstance(cell, UnreadableCell) and not is_parsed:
                    self.errors.add_error(row.location, f"{name}={quote_value(cell)} {cell.cause}")

    def _warn_of_unnamed_columns(self) -> None:
        for header, group in itertools.groupby(self.rows, lambda row: row.header):
            rows = list(group)
            numbers = [
                str(index + 1)
                for index, heading in enumerate(header.cells)
                if not heading.strip()
                and any("".join(row.cells[index : index + 1]).strip() for row in rows)
            ]
            if numbers:
                logger.warning(
                    "warning: %s: ignored columns without a header: number %s",
                    *(header.location, ", ".join(numbers)),
                )


def select_table(path: Path, grids: Sequence[Grid], schemas: Sequence[Schema]) -> Table:
    """Use the sheet and the schema that have the most columns in common; the first, of equals.

    The table starts at the sheet's first header. A data row above that is an error.
    """
    best_count, best_pair = 0, None
    for schema, grid in itertools.product(schemas, grids):
        if (count := len(match_columns(schema, grid.header))) > best_count:
            best_count, best_pair = count, (grid, schema)
    if best_pair is None:
        raise Location(path, 1).create_error(
            f"no header row; expected {','.join(schemas[0].columns)}"
        )
    best_grid, schema = best_pair

    def list_grids_above(grid: Grid) -> list[Grid]:
        return [
            each
            for each in grids
            if each.sheet_title == grid.sheet_title and each.header_location < grid.header_location
        ]

    earlier_grids = list_grids_above(best_grid)
    # Split at a delimiter that no other row has, a title that lists the columns is no header.
    delimiters = {
        each.delimiter
        for each in earlier_grids
        if len(each.header) >= len(schema.required_columns) and not is_header(schema, each.header)
    }
    delimiters.add(best_grid.delimiter)
    earlier_headers = (
        each
        for each in earlier_grids
        if each.delimiter in delimiters and is_header(schema, each.header)
    )
    table = Table(next(earlier_headers, best_grid), schema)
    skipped_locations = []
    for title in list_grids_above(table.grid):
        text = max(title.header, key=len, default="")
        has_coordinates = COORDINATE_PAIR_PATTERN.search(text)
        if (has_coordinates and is_space_separated_data(schema, table.columns, text)) or any(
            resembles_data_row(schema, table.columns, each) for each in list_splits(title.header)
        ):
            table.errors.add_error(
                title.header_location,
                f"the row has data, but is above the header on line "
                f"{table.grid.header_location.line_number}; move the header to the top",
            )
            continue
        if has_coordinates or has_enough_values(schema, title.header):
            skipped_locations.append(title.header_location)
        if title.delimiter == table.grid.delimiter:
            line_number = title.header_location.line_number
            table.title_rows.append(Row(table, table.first_header, line_number, title.header))
    warn_of_skipped(skipped_locations, "row", "above the header")
    return table


def list_splits(cells: list[str]) -> list[list[str]]:
    """Return `cells`, and the rows that they may stand for if only one has text."""
    texts = [cell for cell in cells if cell.strip()]
    if len(texts) != 1:
        return [cells]
    text = texts[0].replace(", ", " ")  # In prose, a space follows each comma.
    return [cells, *(text.split(delimiter) for delimiter in DELIMITERS)]


def is_free_text(cells: list[str], column_count: int) -> bool:
    """Return whether a line of a quoted value, split into `cells`, is prose or a number list."""
    return (
        len(cells) != column_count
        or all(cell.startswith(" ") for cell in cells[1:])
        or not any(map(str.isalpha, "".join(cells)))
    )


def is_space_separated_data(schema: Schema, columns: Mapping[str, Column], text: str) -> bool:
    """A title has words and numbers too, so `text` also needs one of `schema.keywords`."""
    words = text.split()
    if ", " in text or "(" in text:
        return False
    column = columns.get(schema.keyword_column)
    if column is None or column.cell_index >= len(words):
        return False
    if "latitude" in columns and COORDINATE_PAIR_PATTERN.search(text):  # The name may have spaces.
        return any(
            normalize_keyword(word) in schema.keywords for word in words[column.cell_index :]
        )
    has_keyword = normalize_keyword(words[column.cell_index]) in schema.keywords
    has_number = any(map(PLAIN_NUMBER_PATTERN.fullmatch, words))
    return has_keyword and has_number and resembles_data_row(schema, columns, words)


def is_numeric_cell(text: str) -> bool:
    is_angle = parse_sexagesimal_angle(text, "NS") or parse_sexagesimal_angle(text, "EW")
    return bool(is_angle or NUMERIC_CELL_PATTERN.fullmatch(text))


def has_enough_values(schema: Schema, cells: list[str]) -> bool:
    """Return whether `cells` could be a data row under a header with another column order."""
    texts = [cell.strip() for cell in cells if cell.strip()]
    number_count = sum(bool(NUMERIC_CELL_PATTERN.fullmatch(text)) for text in texts)
    min_number_count = len(set(schema.required_columns).intersection(schema.numeric_columns)) or 1
    return len(texts) >= len(schema.required_columns) and number_count >= min_number_count


def is_delimited_data(schema: Schema, text: str) -> bool:
    """Return whether one cell's `text` may be a whole row. In prose, a space follows each comma."""
    return any(
        text.replace(", ", " ").count(delimiter) > 1
        or has_enough_values(schema, text.split(delimiter))
        for delimiter in DELIMITERS
    )


def resembles_data_row(schema: Schema, columns: Mapping[str, Column], cells: list[str]) -> bool:
    """Return whether `cells` has a number, and a plausible value for each required column."""
    filled_columns = set()
    for name, column in columns.items():
        text = cells[column.cell_index].strip() if column.cell_index < len(cells) else ""
        if column.notation:
            is_filled = len(re.findall(r"\d", text)) >= MIN_POSITION_DIGIT_COUNT
        else:
            is_filled = is_numeric_cell(text) if name in schema.numeric_columns else bool(text)
        if is_filled:
            filled_columns.add(name)
    return filled_columns >= set(schema.required_columns) and not filled_columns.isdisjoint(
        (*schema.numeric_columns, "blocked")
    )


@dataclass(slots=True)
class Row:
    table: Table
    header: Header
    line_number: int
    cells: list[str]

    @property
    def location(self) -> Location:
        return self.table.locate_line(self.line_number)

    def create_error(self, cause: str) -> InputError:
        return self.location.create_error(cause)

    def get_text(self, column: str) -> str:
        """Return the trimmed cell, or "" if the column or the cell is absent."""
        entry = self.header.columns.get(column)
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
        if column not in self.header.columns:
            raise self.header.location.create_error(describe_missing_column(column))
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
        unit = self.split_unit(column)[1] or self.header.columns[column].length_unit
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
        readings = list_readings(self.split_unit(column)[0], allows_grouping(column))
        if not readings:
            raise self.create_error(f"{column}={quote_value(text)} is not a decimal number")
        values = set(readings.values())
        if len(values) > 1 and self.table.decimal_mark is not None:
            values = {readings[self.table.decimal_mark]}
        if not any(minimum <= value <= maximum for value in values):
            raise self.create_error(
                f"{column}={quote_value(text)} is outside {minimum} to {maximum}"
            )
        if len(values) > 1:
            raise self.create_error(
                f"{column}={text!r} is ambiguous: {min(values):g} or {max(values):g}; "
                "remove the thousands separator, or use other than three decimal places"
            )
        return values.pop()

"""CSV files as spreadsheets save them: any common delimiter, column order and title rows."""

import csv
import io
import itertools
from collections.abc import Iterator
from functools import partial
from pathlib import Path

from cellmesh.errors import InputError
from cellmesh.scenario.header import MAX_TITLE_LINE_COUNT, Schema
from cellmesh.scenario.source import Location
from cellmesh.scenario.table import DELIMITERS, Grid, Table, select_table


def iterate_rows(
    path: Path, header_line_number: int, text: str, delimiter: str
) -> Iterator[tuple[int, list[str]]]:
    """`header_line_number` is that of the header's last line."""
    reader = csv.reader(
        itertools.islice(io.StringIO(text, newline=None), header_line_number, None),
        delimiter=delimiter,
        skipinitialspace=True,
        strict=True,
    )
    line_number = header_line_number + 1
    try:
        for cells in reader:
            yield line_number, cells
            line_number = header_line_number + reader.line_num + 1
    except csv.Error as error:
        location = Location(path, line_number)
        raise location.create_error(f"invalid CSV quoting: {error}") from error


def parse_header(lines: list[str], delimiter: str) -> tuple[list[str], int]:
    """Return the first row and its line count. A row with invalid quoting ends with its line."""
    reader = csv.reader(lines, delimiter=delimiter, skipinitialspace=True, strict=True)
    try:
        return next(reader), reader.line_num
    except csv.Error:
        line = lines[0][: csv.field_size_limit()]
        return next(csv.reader([line], delimiter=delimiter, skipinitialspace=True)), 1


def parse_csv_table(path: Path, text: str, *schemas: Schema) -> Table:
    if not text.strip():
        raise InputError(f"{path}: the file is empty; expected {','.join(schemas[0].columns)}")
    if "\0" in text:
        raise InputError(f'{path}: the file contains NUL bytes; save it as "CSV UTF-8"')
    lines = list(itertools.islice(io.StringIO(text, newline=None), MAX_TITLE_LINE_COUNT + 1))
    grids = []
    for index, delimiter in itertools.product(range(len(lines)), DELIMITERS):
        header, line_count = parse_header(lines[index:], delimiter)
        iterate_data = partial(iterate_rows, path, index + line_count, text, delimiter)
        grids.append(Grid(Location(path, index + 1), header, iterate_data, delimiter))
    return select_table(path, grids, schemas)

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
    header_location: Location, text: str, delimiter: str
) -> Iterator[tuple[int, list[str]]]:
    header_line_number = header_location.line_number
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
        location = Location(header_location.path, line_number)
        raise location.create_error(f"invalid CSV quoting: {error}") from error


def parse_csv_table(path: Path, text: str, *schemas: Schema) -> Table:
    if not text.strip():
        raise InputError(f"{path}: the file is empty; expected {','.join(schemas[0].columns)}")
    if "\0" in text:
        raise InputError(f'{path}: the file contains NUL bytes; save it as "CSV UTF-8"')
    lines = itertools.islice(io.StringIO(text, newline=None), MAX_TITLE_LINE_COUNT + 1)
    grids = []
    for (line_number, line), delimiter in itertools.product(enumerate(lines, 1), DELIMITERS):
        location = Location(path, line_number)
        [header] = csv.reader(
            [line[: csv.field_size_limit()]], delimiter=delimiter, skipinitialspace=True
        )
        grids.append(
            Grid(location, header, partial(iterate_rows, location, text, delimiter), delimiter)
        )
    return select_table(path, grids, schemas)

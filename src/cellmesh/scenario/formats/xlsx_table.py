"""Excel workbooks. A cell is read as its stored value, and a row's number is its line."""

import io
import itertools
import logging
import warnings
from functools import partial
from pathlib import Path

import openpyxl
from openpyxl.worksheet.worksheet import Worksheet

from cellmesh.errors import InputError
from cellmesh.scenario.formats.archive import open_archive
from cellmesh.scenario.header import MAX_TITLE_LINE_COUNT, Schema
from cellmesh.scenario.limits import MAX_WORKBOOK_CELL_COUNT, MAX_WORKBOOK_XML_SIZE_BYTES
from cellmesh.scenario.source import Location, read_bytes
from cellmesh.scenario.table import Grid, Table, format_value, select_table

logger = logging.getLogger(__name__)


def list_rows(values: Worksheet, formulas: Worksheet) -> list[tuple[int, list[str]]]:
    """A formula without a stored result is read as its text, so it never gets a default."""
    rows = []
    for value_cells, formula_cells in zip(values.iter_rows(), formulas.iter_rows(), strict=True):
        rows.append(
            [
                # The data type "str" marks a text result, which may be empty.
                format_value(
                    formula.value if cell.value is None and cell.data_type != "str" else cell.value
                )
                for cell, formula in zip(value_cells, formula_cells, strict=True)
            ]
        )
    for merged in values.merged_cells.ranges:  # Its value applies to each of its rows.
        column_index = merged.min_col - 1
        for row in rows[merged.min_row : merged.max_row]:
            row[column_index] = rows[merged.min_row - 1][column_index]
    return list(enumerate(rows, 1))


def read_sheets(path: Path) -> dict[str, list[tuple[int, list[str]]]]:
    """Return each sheet's numbered rows, by its title."""
    content = read_bytes(path)
    # openpyxl warns of features that it would drop when saving.
    with open_archive(path, content) as archive, warnings.catch_warnings(action="ignore"):
        members = [member for member in archive.infolist() if member.filename.endswith(".xml")]
        if sum(member.file_size for member in members) > MAX_WORKBOOK_XML_SIZE_BYTES:
            raise InputError(
                f"{path}: the unpacked sheets exceed the limit of "
                f'{MAX_WORKBOOK_XML_SIZE_BYTES >> 20} MiB; save the sheet as "CSV UTF-8"'
            )
        value_sheets, formula_sheets = (
            openpyxl.load_workbook(io.BytesIO(content), data_only=data_only).worksheets
            for data_only in (True, False)
        )
    if sum(sheet.max_row * sheet.max_column for sheet in value_sheets) > MAX_WORKBOOK_CELL_COUNT:
        raise InputError(
            f"{path}: the used ranges exceed the limit of {MAX_WORKBOOK_CELL_COUNT:,} cells; "
            'save the sheet as "CSV UTF-8"'
        )
    return {
        values.title: list_rows(values, formulas)
        for values, formulas in zip(value_sheets, formula_sheets, strict=True)
    }


def read_xlsx_table(path: Path, *schemas: Schema) -> Table:
    """Read the sheet whose header matches best, and warn of the others."""
    sheet_titles = {
        Grid(Location(path, number), cells, partial(itertools.islice, rows, number, None)): title
        for title, rows in read_sheets(path).items()
        for number, cells in rows[: MAX_TITLE_LINE_COUNT + 1]
    }
    table = select_table(path, list(sheet_titles), schemas)
    selected_title = sheet_titles[table.grid]
    if ignored_titles := sorted(set(sheet_titles.values()) - {selected_title}):
        logger.warning(
            "warning: %s: only the sheet %r is read, not %s",
            *(path, selected_title, ", ".join(map(repr, ignored_titles))),
        )
    return table

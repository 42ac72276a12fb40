"""Excel workbooks. A cell is read as its stored value, and a row's number is its line."""

import io
import itertools
import logging
import re
import warnings
import zipfile
from functools import partial
from pathlib import Path

import openpyxl
from openpyxl.cell.cell import Cell, MergedCell
from openpyxl.worksheet.cell_range import CellRange
from openpyxl.worksheet.worksheet import Worksheet

from cellmesh.errors import InputError
from cellmesh.scenario.formats.archive import open_archive
from cellmesh.scenario.formats.xml_document import parse_xml
from cellmesh.scenario.header import MAX_TITLE_LINE_COUNT, Schema
from cellmesh.scenario.limits import MAX_WORKBOOK_CELL_COUNT, MAX_WORKBOOK_XML_SIZE_BYTES
from cellmesh.scenario.source import Location, read_bytes
from cellmesh.scenario.table import (
    ErrorCell,
    Grid,
    Table,
    TimestampCell,
    UnreadableCell,
    format_value,
    select_table,
)

FORMAT_TOKEN_PATTERN = re.compile(
    r"(?P<digit>[0#?]|General)"
    # Text: quoted, escaped, a currency or plain.
    r'|"([^"]*)"|\\(.)|\[\$([^]-]*)[^]]*]|([- \']|[^\x00-\x7f])'
    r"|\[[^]]*]|[_*]."  # A colour, a condition or padding.
)
FORMAT_CONDITION_PATTERN = re.compile(r"\[([<>=]+)(-?\d+(?:\.\d+)?)]")
# By openpyxl's `data_type`.
CELL_TYPES: dict[str, type[str]] = {"e": ErrorCell, "d": TimestampCell}

logger = logging.getLogger(__name__)


def select_format_section(value: float, sections: list[str]) -> str:
    """Without conditions, the sections are for positive numbers, negative numbers and zero."""
    default_operators = (">" if len(sections) > 2 else ">=", "<")
    for section, default_operator in zip(sections[:-1], default_operators, strict=False):
        match = FORMAT_CONDITION_PATTERN.search(section)
        operator, bound = (match[1], float(match[2])) if match else (default_operator, 0)
        if ("<" if value < bound else ">" if value > bound else "=") in operator:
            return section
    return sections[:3][-1]


def format_number(value: float, number_format: str) -> str:
    """Add the text that `number_format` shows around the digits, as saving as CSV does."""
    sections = number_format.split(";")
    section = select_format_section(value, sections)
    texts = [""]  # Before, between and after the digits.
    tokens = FORMAT_TOKEN_PATTERN.findall(section)
    for digit, *literals in tokens:
        if digit:
            texts.append("")
        texts[-1] += "".join(literals)
    if len(texts) == 1:
        return format_value(value)
    prefix, unit = texts[0], texts[-1].strip()
    digits = format_value(value)
    if value < 0 and len(sections) > 1:  # The section's text shows the sign.
        if re.sub("[°º ]", "", prefix + unit).upper() in ("N", "S", "E", "W", "-S", "-W"):
            prefix, digits = prefix.replace("-", ""), format_value(-value)
        else:
            prefix, unit = "", unit.rstrip(")")
    elif value >= 0 and "." not in FORMAT_TOKEN_PATTERN.sub("", section):  # As in `"E-"00`.
        digits = digits.zfill(sum(digit == "0" for digit, *_ in tokens))
    return f"{prefix}{digits} {unit}".strip()


def format_cell(cell: Cell | MergedCell, formula: Cell | MergedCell) -> str:
    """A formula without a stored result is read as its text, so it never gets a default."""
    if cell.value is None:
        # The data type "str" marks a text result, which may be empty.
        has_result = formula.value is None or cell.data_type == "str"
        return "" if has_result else UnreadableCell(formula.value)
    if cell.data_type == "n" and isinstance(cell.value, int | float):
        return format_number(cell.value, cell.number_format)
    return CELL_TYPES.get(cell.data_type, str)(cell.value)


def list_rows(values: Worksheet, formulas: Worksheet) -> list[tuple[int, list[str]]]:
    rows = [
        list(map(format_cell, value_cells, formula_cells))
        for value_cells, formula_cells in zip(values.iter_rows(), formulas.iter_rows(), strict=True)
    ]
    for merged in values.merged_cells.ranges:  # Its value applies to each of its rows.
        column_index = merged.min_col - 1
        for row in rows[merged.min_row : merged.max_row]:
            row[column_index] = rows[merged.min_row - 1][column_index]
    return list(enumerate(rows, 1))


def count_range_cells(path: Path, archive: zipfile.ZipFile) -> int:
    """Count the cells of merged and hyperlinked ranges. openpyxl creates an object for each."""
    sizes = (
        CellRange(element.attrib["ref"]).size
        for name in archive.namelist()
        if "worksheets/" in name and name.endswith(".xml")
        for element in parse_xml(path, archive.read(name)).iter("{*}mergeCell", "{*}hyperlink")
    )
    return sum(size["rows"] * size["columns"] for size in sizes)


def validate_cell_count(path: Path, cell_count: int) -> None:
    if cell_count > MAX_WORKBOOK_CELL_COUNT:
        raise InputError(
            f"{path}: the used ranges exceed the limit of {MAX_WORKBOOK_CELL_COUNT:,} cells; "
            'save the sheet as "CSV UTF-8"'
        )


def read_sheets(path: Path) -> dict[str, list[tuple[int, list[str]]]]:
    """Return each visible sheet's numbered rows, by its title."""
    content = read_bytes(path)
    # openpyxl warns of features that it would drop when saving.
    with open_archive(path, content) as archive, warnings.catch_warnings(action="ignore"):
        members = [member for member in archive.infolist() if member.filename.endswith(".xml")]
        if sum(member.file_size for member in members) > MAX_WORKBOOK_XML_SIZE_BYTES:
            raise InputError(
                f"{path}: the unpacked sheets exceed the limit of "
                f'{MAX_WORKBOOK_XML_SIZE_BYTES >> 20} MiB; save the sheet as "CSV UTF-8"'
            )
        validate_cell_count(path, count_range_cells(path, archive))
        value_sheets, formula_sheets = (
            openpyxl.load_workbook(io.BytesIO(content), data_only=data_only).worksheets
            for data_only in (True, False)
        )
    validate_cell_count(path, sum(sheet.max_row * sheet.max_column for sheet in value_sheets))
    sheets = {}
    for values, formulas in zip(value_sheets, formula_sheets, strict=True):
        if values.sheet_state == Worksheet.SHEETSTATE_VISIBLE:
            sheets[values.title] = list_rows(values, formulas)
        else:
            logger.warning("warning: %s: the hidden sheet %r is not read", path, values.title)
    return sheets


def read_xlsx_table(path: Path, *schemas: Schema) -> Table:
    """Read the visible sheet whose header matches best, and warn of the others."""
    grids = [
        Grid(
            Location(path, number),
            cells,
            partial(itertools.islice, rows, number, None),
            sheet_title=title,
        )
        for title, rows in read_sheets(path).items()
        for number, cells in rows[: MAX_TITLE_LINE_COUNT + 1]
    ]
    table = select_table(path, grids, schemas)
    if ignored_titles := sorted({grid.sheet_title for grid in grids} - {table.grid.sheet_title}):
        logger.warning(
            "warning: %s: only the sheet %r is read, not %s",
            *(path, table.grid.sheet_title, ", ".join(map(repr, ignored_titles))),
        )
    return table

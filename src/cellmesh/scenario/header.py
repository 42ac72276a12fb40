"""Matching the header row of a table with the columns that a file should have."""

import difflib
import logging
import re
import unicodedata
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from enum import StrEnum
from typing import NamedTuple

from cellmesh.scenario.error_log import ErrorLog
from cellmesh.scenario.limits import MAX_FILE_SIZE_BYTES
from cellmesh.scenario.numbers import LENGTH_UNITS_M
from cellmesh.scenario.source import Location, quote_value

MAX_TITLE_LINE_COUNT = 50
MIN_HEADER_COLUMN_COUNT = 3  # A title or a data row may contain fewer column names.
ABBREVIATIONS = {"lat": "latitude", "lon": "longitude", "lng": "longitude", "long": "longitude"}
LENGTH_SUFFIX = "_m"
NUMBER_START_PATTERN = re.compile(r"\s*-?\d")
# Words after a heading that do not change how its values are read. NAD 83 is within 2 m of WGS 84.
QUALIFIER_PATTERN = re.compile(
    r"(?:_(?:wgs_?84|nad_?83|deg|degrees|decimal|dd|ddm|dms|utc|coordinates|lat_?(?:long?|lng)))+$"
)
DATE_ORDER_PATTERN = re.compile(r"_(d+_?m+_?y+|m+_?d+_?y+|y+_?m+_?d+)$")
# The headings of a column that holds the whole position, in order of preference.
POSITION_HEADINGS = (
    *("utm", "mgrs", "usng", "wkt", "coordinates", "coords"),
    *("lat_lon", "lat_long", "lat_lng", "latlon", "latlong", "latlng", "latitude_longitude"),
    *("gps", "grid", "position", "location"),
)
UTM_PARTS = {"latitude": "northing", "longitude": "easting", "zone": "zone"}  # By column.

logger = logging.getLogger(__name__)


@dataclass(frozen=True, slots=True)
class Schema:
    columns: tuple[str, ...]
    required_column_count: int  # The first columns are the required ones.
    numeric_columns: tuple[str, ...]
    max_row_count: int
    optional_columns: tuple[str, ...] = ()  # Exceptions among the first columns.
    # Column -> other names, in order of preference. They apply only if the column is absent.
    synonyms: Mapping[str, tuple[str, ...]] = field(default_factory=dict)
    is_export: bool = False  # A program wrote the header, so other columns are not misspellings.
    is_stored: bool = False  # cellmesh wrote the file, so it has no ditto marks.
    max_size_bytes: int = MAX_FILE_SIZE_BYTES  # Of a CSV file.
    keyword_column: str = ""  # Its `keywords` tell a space-separated data row from a title.
    keywords: tuple[str, ...] = ()

    @property
    def required_columns(self) -> list[str]:
        first_columns = self.columns[: self.required_column_count]
        return [name for name in first_columns if name not in self.optional_columns]


class Notation(StrEnum):
    """What the columns `latitude` and `longitude` stand for in a table that has neither."""

    POSITION = "position"  # Both are the one cell with the whole position.
    UTM = "utm"  # They are the northing and the easting, and `zone` is a column too.


class Column(NamedTuple):
    cell_index: int
    length_unit: str  # A key of `LENGTH_UNITS_M`, or "" if the header states none.
    notation: Notation | None = None


def normalize_keyword(text: str) -> str:
    """Map "Antenna height (m)" to "antenna_height_m"."""
    return "_".join(re.findall(r"[^\W_]+", unicodedata.normalize("NFKC", text).casefold()))


def split_date_order(text: str) -> tuple[str, str]:
    """Map "Date (DD/MM/YYYY)" to ("date", "dmy"), and "Date" to ("date", "")."""
    keyword = normalize_keyword(text)
    if match := DATE_ORDER_PATTERN.search(keyword):
        return keyword[: match.start()], "".join(dict.fromkeys(match[1].replace("_", "")))
    return keyword, ""


def split_heading(text: str) -> tuple[str, str]:
    """Map "Antenna height (ft)" to ("antenna_height", "ft"), and "Lat" to ("latitude", "")."""
    keyword = normalize_keyword(text)
    stem, _, unit = keyword.rpartition("_")
    if stem and unit in LENGTH_UNITS_M:
        return stem.removesuffix("_in"), unit
    return ABBREVIATIONS.get(keyword, keyword), ""


def describe_missing_column(column: str) -> str:
    advice = "; a position may also be in a column utm, mgrs or coordinates" * (
        column == "latitude"
    )
    return f"the required column {column!r} is missing{advice}"


def match_position_columns(candidates: Mapping[str, Column]) -> dict[str, Column]:
    by_stem = {stem.removeprefix("utm_"): column for stem, column in candidates.items()}
    if "easting" in by_stem and "northing" in by_stem:
        return {
            name: by_stem[stem]._replace(notation=Notation.UTM if name != "zone" else None)
            for name, stem in UTM_PARTS.items()
            if stem in by_stem
        }
    for stem in POSITION_HEADINGS:
        if stem in candidates:
            column = candidates[stem]._replace(notation=Notation.POSITION)
            return {"latitude": column, "longitude": column}
    return {}


def match_columns(schema: Schema, header: Sequence[str]) -> dict[str, Column]:
    """Return the columns that `header` names exactly, or by a synonym."""
    candidates: dict[str, Column] = {}
    unqualified_header = [QUALIFIER_PATTERN.sub("", split_date_order(text)[0]) for text in header]
    for headings in (header, unqualified_header):
        for index, (stem, unit) in enumerate(map(split_heading, headings)):
            candidates.setdefault(stem, Column(index, unit))
    columns: dict[str, Column] = {}
    for name in schema.columns:
        for stem in (name.removesuffix(LENGTH_SUFFIX), *schema.synonyms.get(name, ())):
            if stem in candidates:
                columns.setdefault(name, candidates[stem])
    if "latitude" in schema.columns and columns.keys().isdisjoint(("latitude", "longitude")):
        columns |= match_position_columns(candidates)
    return columns


def is_header(schema: Schema, cells: Sequence[str]) -> bool:
    # Nearly every data row has a number, which spares it the slower matching.
    if any(map(NUMBER_START_PATTERN.match, cells)):
        return False
    names = match_columns(schema, cells).keys()
    return len(names) >= MIN_HEADER_COLUMN_COUNT or (
        names >= set(schema.required_columns) and not names.isdisjoint(schema.numeric_columns)
    )


def index_columns(
    schema: Schema, location: Location, header: Sequence[str], errors: ErrorLog
) -> dict[str, Column]:
    """A misspelt column is an error, but is indexed, so that its values are validated too."""
    columns = match_columns(schema, header)
    used_indexes = {column.cell_index for column in columns.values()}
    used_stems = {split_heading(header[index])[0] for index in used_indexes}
    synonyms = {stem for stems in schema.synonyms.values() for stem in stems}
    ignored_keywords = []
    for index, heading in enumerate(header):
        keyword, (stem, unit) = normalize_keyword(heading), split_heading(heading)
        if index in used_indexes or not keyword or schema.is_export:
            continue
        absent_names = [name for name in schema.columns if name not in columns]
        matches = difflib.get_close_matches(keyword, absent_names, cutoff=0.7) or [
            name for name in absent_names if len(stem) > 3 and stem in name
        ]
        if stem in used_stems:
            errors.add_error(location, f"column {stem!r} appears twice")
        elif matches and stem not in synonyms:
            errors.add_error(
                location, f"unknown column {quote_value(keyword)}; did you mean {matches[0]!r}?"
            )
            columns[matches[0]] = Column(index, unit)
        else:
            ignored_keywords.append(quote_value(keyword))
    for name in schema.required_columns:
        if name not in columns:
            errors.add_error(location, describe_missing_column(name))
    if ignored_keywords:
        logger.warning("warning: %s: ignored columns: %s", location, ", ".join(ignored_keywords))
    return columns

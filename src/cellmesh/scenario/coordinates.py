"""Parsing of the position in a row."""

import re

from cellmesh.scenario import limits
from cellmesh.scenario.geometry import NO_FIX, Coordinates
from cellmesh.scenario.header import Notation
from cellmesh.scenario.numbers import list_readings, parse_sexagesimal_angle
from cellmesh.scenario.position_text import convert_utm, parse_position
from cellmesh.scenario.source import quote_value
from cellmesh.scenario.table import Row

NO_FIX_CAUSE = "without a GPS fix (no position, or 0,0)"
UTM_UNIT_PATTERN = re.compile(r" ?m? ?[EN]?$", re.IGNORECASE)


def is_within_limits(coordinates: Coordinates) -> bool:
    return abs(coordinates[0]) <= limits.MAX_ABSOLUTE_LATITUDE and abs(coordinates[1]) <= 180


def parse_angle(row: Row, column: str, hemispheres: str, limit: float) -> float:
    angle = parse_sexagesimal_angle(row.get_text(column), hemispheres)
    if angle is not None and abs(angle) <= limit:
        return angle
    return row.parse_number(column, -limit, limit)


def parse_utm_columns(row: Row) -> Coordinates:
    values_m = []
    for column in ("longitude", "latitude"):
        text = UTM_UNIT_PATTERN.sub("", row.get_text(column))
        readings = list_readings(text, allows_grouping=True)
        if not readings or row.header.columns[column].length_unit[:1] not in ("", "m"):
            raise ValueError("needs an easting and a northing in metres")
        values_m.append(max(readings.values()))  # 663,600 is not 663.6.
    return convert_utm(row.get_text("zone"), *values_m)


def parse_other_notation(row: Row, notation: Notation) -> Coordinates:
    is_utm = notation is Notation.UTM
    columns = ("zone", "longitude", "latitude") if is_utm else ("latitude",)
    text = " ".join(map(row.get_text, columns)).strip()
    if not text:
        raise row.create_error("the position is empty")
    try:
        coordinates = parse_utm_columns(row) if is_utm else parse_position(text)
        if not is_within_limits(coordinates):
            raise ValueError(
                f"is beyond latitude {limits.MAX_ABSOLUTE_LATITUDE} or longitude 180; "
                "the latitude comes first"
            )
    except ValueError as error:
        raise row.create_error(f"the position {quote_value(text)} {error}") from error
    return coordinates


def parse_coordinates(row: Row) -> Coordinates | None:
    """Return None after recording an error in the row's table."""
    try_call = row.table.errors.try_call
    if (column := row.header.columns.get("latitude")) and column.notation:
        return try_call(None, parse_other_notation, row, column.notation)
    latitude = try_call(None, parse_angle, row, "latitude", "NS", limits.MAX_ABSOLUTE_LATITUDE)
    longitude = try_call(None, parse_angle, row, "longitude", "EW", 180)
    return None if latitude is None or longitude is None else (latitude, longitude)


def parse_fix(row: Row) -> Coordinates | None:
    """As `parse_coordinates`, but two empty cells are `NO_FIX`."""
    if row.get_text("latitude") or row.get_text("longitude"):
        return parse_coordinates(row)
    return NO_FIX


def describe_outlier(coordinates: Coordinates, distance_m: float) -> str:
    return (
        f"latitude={coordinates[0]}, longitude={coordinates[1]} is {distance_m / 1000:,.0f} km "
        f"from the centre of the nodes; the limit is "
        f"{limits.MAX_DISTANCE_FROM_CENTRE_M // 1000} km (check the signs and the column order)"
    )

"""Parsing of the position in a row."""

from cellmesh.scenario import limits
from cellmesh.scenario.geometry import NO_FIX, Coordinates
from cellmesh.scenario.numbers import parse_compass_angle
from cellmesh.scenario.table import Row

NO_FIX_CAUSE = "without a GPS fix (no position, or 0,0)"


def parse_angle(row: Row, column: str, hemispheres: str, limit: float) -> float:
    angle = parse_compass_angle(row.get_text(column), hemispheres)
    if angle is not None and abs(angle) <= limit:
        return angle
    return row.parse_number(column, -limit, limit)


def parse_coordinates(
    row: Row, latitude_column: str = "latitude", longitude_column: str = "longitude"
) -> Coordinates | None:
    """Return None after recording an error in the row's table."""
    try_call = row.table.errors.try_call
    latitude = try_call(None, parse_angle, row, latitude_column, "NS", limits.MAX_ABSOLUTE_LATITUDE)
    longitude = try_call(None, parse_angle, row, longitude_column, "EW", 180)
    return None if latitude is None or longitude is None else (latitude, longitude)


def parse_fix(
    row: Row, latitude_column: str = "latitude", longitude_column: str = "longitude"
) -> Coordinates | None:
    """As `parse_coordinates`, but two empty cells are `NO_FIX`."""
    if row.get_text(latitude_column) or row.get_text(longitude_column):
        return parse_coordinates(row, latitude_column, longitude_column)
    return NO_FIX


def describe_outlier(coordinates: Coordinates, distance_m: float) -> str:
    return (
        f"latitude={coordinates[0]}, longitude={coordinates[1]} is {distance_m / 1000:,.0f} km "
        f"from the centre of the nodes; the limit is "
        f"{limits.MAX_DISTANCE_FROM_CENTRE_M // 1000} km (check the signs and the column order)"
    )

"""The value of a place cell: a named point or polygon, as canonical JSON. "" is a deleted place."""

from collections.abc import Iterable
from typing import NamedTuple

import msgspec

from cellmesh.protocol.values import WriteRefusedError, validate_position, validate_text

PLACE_CATEGORIES = ("marker", "drop_point", "hazard", "perimeter", "safety_zone")
PLACE_ID_BITS = 32
# The limits of a Meshtastic waypoint's name and description.
MAX_PLACE_NAME_SIZE_BYTES = 30
MAX_PLACE_NOTE_SIZE_BYTES = 100
MIN_VERTEX_COUNT = 3
MAX_VERTEX_COUNT = 24  # With both texts, the record is then about as long as the longest message.
PLACE_UNITS_PER_DEGREE = 100_000  # 1.1 m of latitude.
MAX_POLYGON_SPAN_DEGREES = 1
MAX_LONGITUDE_UNITS = 180 * PLACE_UNITS_PER_DEGREE
DELETED_PLACE = ""


class PlaceValue(NamedTuple):
    place_id: int  # It stays the same when the place is changed or renamed.
    category: str
    name: str
    note: str
    points: tuple[tuple[int, int], ...]  # (latitude, longitude) in `PLACE_UNITS_PER_DEGREE`.


_DECODER = msgspec.json.Decoder(PlaceValue)


def quantize_points(points: Iterable[tuple[float, float]]) -> tuple[tuple[int, int], ...]:
    """Omit each point that repeats the one before it, and one that closes the ring."""
    quantized: list[tuple[int, int]] = []
    for latitude, longitude in points:
        validate_position(latitude, longitude)
        point = round(latitude * PLACE_UNITS_PER_DEGREE), round(longitude * PLACE_UNITS_PER_DEGREE)
        if point not in quantized[-1:]:
            quantized.append(point)
    is_closed = len(quantized) > 1 and quantized[0] == quantized[-1]
    return tuple(quantized[:-1] if is_closed else quantized)


def wrap_longitude_units(units: int) -> int:
    """Wrap a longitude, or a difference of two. -180 and 180 degrees stay distinct neighbours."""
    return (units + MAX_LONGITUDE_UNITS) % (2 * MAX_LONGITUDE_UNITS + 1) - MAX_LONGITUDE_UNITS


def list_coordinates(place: PlaceValue) -> list[tuple[float, float]]:
    """Return (latitude, longitude) in degrees."""
    return [
        (latitude / PLACE_UNITS_PER_DEGREE, longitude / PLACE_UNITS_PER_DEGREE)
        for latitude, longitude in place.points
    ]


def validate_place(place: PlaceValue) -> None:
    if not 0 < place.place_id < 1 << PLACE_ID_BITS:
        raise WriteRefusedError(f"place_id={place.place_id} is outside 1 to 2^{PLACE_ID_BITS} - 1")
    if place.category not in PLACE_CATEGORIES:
        raise WriteRefusedError(f"category={place.category!r} is not in {PLACE_CATEGORIES}")
    validate_text("the place's name", place.name, MAX_PLACE_NAME_SIZE_BYTES)
    validate_text("the place's note", place.note, MAX_PLACE_NOTE_SIZE_BYTES)
    if not place.name.strip():
        raise WriteRefusedError("the place's name is empty")
    if (point_count := len(place.points)) != 1 and not (
        MIN_VERTEX_COUNT <= point_count <= MAX_VERTEX_COUNT
    ):
        raise WriteRefusedError(
            f"the place has {point_count} distinct points; a point needs 1, and a polygon "
            f"{MIN_VERTEX_COUNT} to {MAX_VERTEX_COUNT}"
        )
    for coordinates in list_coordinates(place):
        validate_position(*coordinates)
    latitudes = [latitude for latitude, _ in place.points]
    offsets = [wrap_longitude_units(each - place.points[0][1]) for _, each in place.points]
    for axis, values in (("latitude", latitudes), ("longitude", offsets)):
        span_degrees = (max(values) - min(values)) / PLACE_UNITS_PER_DEGREE
        if span_degrees > MAX_POLYGON_SPAN_DEGREES:
            raise WriteRefusedError(
                f"the polygon spans {span_degrees:g} degrees of {axis}; "
                f"the limit is {MAX_POLYGON_SPAN_DEGREES}"
            )


def pack_place(place: PlaceValue | None) -> str:
    """Raises `WriteRefusedError` for an invalid `place`."""
    if place is None:
        return DELETED_PLACE
    validate_place(place)
    return msgspec.json.encode(place).decode()


def have_same_id(first_value: str, second_value: str) -> bool:
    """Compare two packed places, each of which starts with its id."""
    return first_value.partition(",")[0] == second_value.partition(",")[0]


def unpack_place(value: str) -> PlaceValue | None:
    return None if value == DELETED_PLACE else _DECODER.decode(value)

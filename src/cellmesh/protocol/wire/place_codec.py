"""Bit coding of a place. Its first point is relative to the network's reference point."""

from cellmesh.protocol.places import (
    DELETED_PLACE,
    MAX_PLACE_NAME_SIZE_BYTES,
    MAX_PLACE_NOTE_SIZE_BYTES,
    MAX_VERTEX_COUNT,
    PLACE_CATEGORIES,
    PLACE_ID_BITS,
    PLACE_UNITS_PER_DEGREE,
    PlaceValue,
    pack_place,
    unpack_place,
    wrap_longitude_units,
)
from cellmesh.protocol.provisioning import Network
from cellmesh.protocol.values import WriteRefusedError
from cellmesh.protocol.wire.bits import BitReader, BitWriter, MalformedFrameError
from cellmesh.protocol.wire.text_codec import read_text, write_text

FIRST_POINT_ORDER = 14  # 15 bits reach 9 km from the reference point.
EDGE_ORDER = 9  # 10 bits reach 280 m from the previous vertex.


def _get_reference_point(network: Network) -> tuple[int, int]:
    return (
        round(network.reference_latitude * PLACE_UNITS_PER_DEGREE),
        round(network.reference_longitude * PLACE_UNITS_PER_DEGREE),
    )


def write_place(writer: BitWriter, network: Network, value: str) -> None:
    place = unpack_place(value)
    writer.write_unsigned(len(place.points) if place else 0, 1)
    if place is None:
        return
    previous, order = _get_reference_point(network), FIRST_POINT_ORDER
    for point in place.points:
        writer.write_signed(point[0] - previous[0], order)
        writer.write_signed(wrap_longitude_units(point[1] - previous[1]), order)
        previous, order = point, EDGE_ORDER
    writer.write_bits(place.place_id, PLACE_ID_BITS)
    writer.write_unsigned(PLACE_CATEGORIES.index(place.category), 1)
    write_text(writer, place.name)
    if writer.write_flag(bool(place.note)):
        write_text(writer, place.note)


def read_place(reader: BitReader, network: Network) -> str:
    if not (point_count := reader.read_unsigned(1, MAX_VERTEX_COUNT)):
        return DELETED_PLACE
    points, point, order = [], _get_reference_point(network), FIRST_POINT_ORDER
    for _ in range(point_count):
        latitude = point[0] + reader.read_signed(order)
        point = latitude, wrap_longitude_units(point[1] + reader.read_signed(order))
        points.append(point)
        order = EDGE_ORDER
    place_id = reader.read_bits(PLACE_ID_BITS)
    category = PLACE_CATEGORIES[reader.read_unsigned(1, len(PLACE_CATEGORIES) - 1)]
    name = read_text(reader, MAX_PLACE_NAME_SIZE_BYTES)
    note = read_text(reader, MAX_PLACE_NOTE_SIZE_BYTES) if reader.read_flag() else ""
    try:
        return pack_place(PlaceValue(place_id, category, name, note, tuple(points)))
    except WriteRefusedError as error:
        raise MalformedFrameError(f"invalid place: {error}") from error

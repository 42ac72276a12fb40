"""The limits of a place, and its code."""

import contextlib
import random

import pytest

from cellmesh.analysis.history import schema
from cellmesh.client import model
from cellmesh.protocol import places
from cellmesh.protocol.core.records import Cell
from cellmesh.protocol.places import PlaceValue, pack_place, quantize_points, unpack_place
from cellmesh.protocol.values import PLACE_KINDS, WriteRefusedError
from cellmesh.protocol.wire.bits import MalformedFrameError
from cellmesh.protocol.wire.frame_codec import decode_record, encode_record
from cellmesh.soak.fire_day import draw_place

POINT = PlaceValue(7, "drop_point", "DP 3", "", ((4_501_000, -12_002_000),))


def test_layers_agree_on_the_cells_and_categories():
    assert schema.PLACE_KINDS == PLACE_KINDS
    assert tuple(map(schema.CELL_KIND_NAMES.get, PLACE_KINDS)) == model.PLACE_CELL_NAMES
    assert model.PlaceCategory.__args__ == places.PLACE_CATEGORIES


@pytest.mark.parametrize(("latitude", "longitude"), [(45, -120), (-89.9, 179.7), (0.1, -180)])
def test_place_round_trips(network, latitude, longitude):
    rng = random.Random(1)
    for kind in PLACE_KINDS:
        for place in (None, draw_place(rng, latitude, longitude)):
            cell = Cell(3, kind, 1_800_000_000_000, pack_place(place))
            assert decode_record(network, encode_record(network, cell)) == cell
            assert unpack_place(cell.value) == place


def test_polygon_across_longitude_180_round_trips_and_stays_short(network):
    def encode_polygon(longitudes):
        place = POINT._replace(points=tuple(enumerate(longitudes, 1)))
        cell = Cell(3, 16, 0, pack_place(place))
        data = encode_record(network, cell)
        assert decode_record(network, data) == cell
        return data

    crossing = encode_polygon([17_999_990, -17_999_990, 18_000_000, -18_000_000] * 6)
    assert len(crossing) == len(encode_polygon([17_999_990, 17_999_970] * 12))


def test_altered_code_gives_a_valid_place_or_is_malformed(network):
    data, valid_count = encode_record(network, Cell(3, 16, 0, pack_place(POINT))), 0
    for bit in range(8 * len(data)):
        altered = (int.from_bytes(data) ^ 1 << bit).to_bytes(len(data))
        with contextlib.suppress(MalformedFrameError):
            record = decode_record(network, altered)
            if isinstance(record, Cell) and record.kind in PLACE_KINDS:
                assert pack_place(unpack_place(record.value)) == record.value
                valid_count += 1
    assert 0 < valid_count < 8 * len(data)


@pytest.mark.parametrize(
    ("fields", "expected_error"),
    [
        ({"name": " "}, "name is empty"),
        ({"name": "é" * 16}, "32 bytes of UTF-8; the limit is 30"),
        ({"note": "x" * 101}, "101 bytes"),
        ({"category": "castle"}, "category='castle'"),
        ({"place_id": 0}, "place_id=0"),
        ({"points": ()}, "0 distinct points"),
        ({"points": ((1, 1), (2, 2))}, "2 distinct points"),
        ({"points": tuple((1, each) for each in range(25))}, "25 distinct points"),
        ({"points": ((9_000_001, 0),)}, "latitude=90.00001"),
        ({"points": ((1, 1), (2, 2), (1, 100_002))}, "spans 1.00001 degrees of longitude"),
    ],
)
def test_invalid_place_is_refused(fields, expected_error):
    with pytest.raises(WriteRefusedError, match=expected_error):
        pack_place(POINT._replace(**fields))


def test_repeated_and_closing_points_are_omitted():
    points = [(1, 1), (1.000001, 1), (1, 2), (2, 2), (1, 1)]
    assert quantize_points(points) == ((100_000, 100_000), (100_000, 200_000), (200_000, 200_000))

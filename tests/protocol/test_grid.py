"""The position grid, against great-circle distances."""

import math
from dataclasses import replace

from hypothesis import example, given, settings
from hypothesis import strategies as st

from cellmesh.protocol.core.grid import is_within_tolerance, quantize_position
from cellmesh.protocol.core.records import POSITION, Cell, create_copy
from cellmesh.protocol.values import unpack_position

EARTH_RADIUS_M = 6_371_000

latitudes = st.one_of(st.floats(-90, 90), st.floats(89.99, 90), st.floats(-90, -89.99))
coordinates = st.tuples(latitudes, st.floats(-180, 180))
tolerances_m = st.one_of(st.just(20), st.floats(1, 5000))
offsets = st.floats(-1.5, 1.5)


def measure_distance_m(first, second):
    (latitude_1, longitude_1), (latitude_2, longitude_2) = (
        map(math.radians, point) for point in (first, second)
    )
    haversine = (
        math.sin((latitude_2 - latitude_1) / 2) ** 2
        + math.cos(latitude_1)
        * math.cos(latitude_2)
        * math.sin((longitude_2 - longitude_1) / 2) ** 2
    )
    return 2 * EARTH_RADIUS_M * math.asin(min(1, math.sqrt(haversine)))


def create_network(network, reference, tolerance_m):
    return replace(
        network,
        reference_latitude=reference[0],
        reference_longitude=reference[1],
        position_tolerance_m=tolerance_m,
    )


def read_position(network, point):
    return unpack_position(create_copy(network, Cell(0, POSITION, 0, point)).value)


@settings(max_examples=600, deadline=None, derandomize=True, database=None)
@given(reference=coordinates, fix=coordinates, tolerance_m=tolerances_m)
@example(reference=(-17, 179.999), fix=(-17, -179.999), tolerance_m=20)
@example(reference=(45, -120), fix=(90, 0), tolerance_m=1)
def test_stored_position_is_within_tolerance_anywhere(network, reference, fix, tolerance_m):
    network = create_network(network, reference, tolerance_m)
    point = quantize_position(network, *fix)
    assert max(map(abs, point)) < 1 << 28
    assert measure_distance_m(read_position(network, point), fix) <= tolerance_m


@settings(max_examples=600, deadline=None, derandomize=True, database=None)
@given(first_fix=coordinates, tolerance_m=tolerances_m, east=offsets, north=offsets)
def test_kept_position_is_within_tolerance_of_the_next_fix(
    network, first_fix, tolerance_m, east, north
):
    network = create_network(network, (45, -120), tolerance_m)
    point = quantize_position(network, *first_fix)
    step_degrees = math.degrees(tolerance_m / EARTH_RADIUS_M)
    latitude = min(max(first_fix[0] + north * step_degrees, -90), 90)
    longitude = first_fix[1] + east * step_degrees / math.cos(math.radians(latitude))
    fix = (latitude, (longitude + 180) % 360 - 180)
    distance_m = measure_distance_m(read_position(network, point), fix)
    if is_within_tolerance(network, point, *fix):
        assert distance_m <= tolerance_m
    elif abs(latitude) < 85:
        assert distance_m > 0.95 * tolerance_m

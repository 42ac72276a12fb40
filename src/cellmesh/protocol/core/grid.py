"""The position grid: a sinusoidal projection about the network's reference point."""

import math
from functools import lru_cache

from cellmesh.protocol.provisioning import Network

METRES_PER_DEGREE = 6_371_000 * math.pi / 180
MIN_CELL_SIZE_M = 0.1
MIN_LONGITUDE_SCALE = 1e-9
# Covers the difference between this projection and other models of distance on the Earth.
TOLERANCE_MARGIN = 0.99

GridPoint = tuple[int, int]  # Cells east and north of the reference point.


def get_cell_size_m(network: Network) -> float:
    """Rounding to the grid errs by at most 0.71 of the tolerance."""
    return max(network.position_tolerance_m, MIN_CELL_SIZE_M)


@lru_cache(maxsize=4)
def _get_step_degrees(network: Network) -> float:
    return get_cell_size_m(network) / METRES_PER_DEGREE


def _get_longitude_scale(latitude: float) -> float:
    scale = math.cos(math.radians(latitude))
    return scale if scale > MIN_LONGITUDE_SCALE else MIN_LONGITUDE_SCALE


def _wrap_longitude(longitude: float) -> float:
    return (longitude + 180) % 360 - 180


def _get_latitude(network: Network, north: int) -> float:
    latitude = network.reference_latitude + north * _get_step_degrees(network)
    return latitude if -90 <= latitude <= 90 else math.copysign(90, latitude)


def quantize_position(network: Network, latitude: float, longitude: float) -> GridPoint:
    step_degrees = _get_step_degrees(network)
    north = round((latitude - network.reference_latitude) / step_degrees)
    scale = _get_longitude_scale(_get_latitude(network, north))
    offset_degrees = _wrap_longitude(longitude - network.reference_longitude)
    return round(offset_degrees * scale / step_degrees), north


def get_coordinates(network: Network, point: GridPoint) -> tuple[float, float]:
    latitude = _get_latitude(network, point[1])
    offset_degrees = point[0] * _get_step_degrees(network) / _get_longitude_scale(latitude)
    return latitude, _wrap_longitude(network.reference_longitude + offset_degrees)


def is_within_tolerance(
    network: Network, point: GridPoint, latitude: float, longitude: float
) -> bool:
    point_latitude, point_longitude = get_coordinates(network, point)
    distance_m = METRES_PER_DEGREE * math.hypot(
        latitude - point_latitude,
        _wrap_longitude(longitude - point_longitude) * _get_longitude_scale(latitude),
    )
    return distance_m <= network.position_tolerance_m * TOLERANCE_MARGIN

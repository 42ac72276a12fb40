"""Distances on a spherical Earth."""

import math

EARTH_RADIUS_M = 6_371_008.8  # The mean radius.
METRES_PER_DEGREE = math.radians(EARTH_RADIUS_M)  # Along a great circle.

Coordinates = tuple[float, float]  # (latitude, longitude) in degrees.

NO_FIX: Coordinates = (0, 0)  # What a GPS receiver reports before it has a position.


def compute_distance_m(first: Coordinates, second: Coordinates) -> float:
    """Return the great-circle distance by the haversine formula."""
    first_latitude, second_latitude = math.radians(first[0]), math.radians(second[0])
    haversine = (
        math.sin((second_latitude - first_latitude) / 2) ** 2
        + math.cos(first_latitude)
        * math.cos(second_latitude)
        * math.sin(math.radians(second[1] - first[1]) / 2) ** 2
    )
    return 2 * EARTH_RADIUS_M * math.asin(math.sqrt(min(1.0, haversine)))

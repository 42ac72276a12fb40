"""Distances and a local planar projection on a spherical Earth."""

import math
from dataclasses import dataclass

EARTH_RADIUS_M = 6_371_000
METRES_PER_DEGREE = math.radians(EARTH_RADIUS_M)

Coordinates = tuple[float, float]  # (latitude, longitude) in degrees.


def wrap_longitude(longitude: float) -> float:
    return (longitude + 180) % 360 - 180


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


@dataclass(frozen=True, slots=True)
class Projection:
    """An equirectangular projection. A point is the complex number `east_m + north_m * 1j`."""

    latitude: float
    longitude: float

    def project_coordinates(self, latitude: float, longitude: float) -> complex:
        east_degrees = wrap_longitude(longitude - self.longitude)
        return METRES_PER_DEGREE * complex(
            east_degrees * math.cos(math.radians(self.latitude)), latitude - self.latitude
        )

    def unproject_point(self, point: complex) -> Coordinates:
        """Return coordinates rounded to 6 decimal places, about 0.1 m."""
        east_degrees = point.real / METRES_PER_DEGREE / math.cos(math.radians(self.latitude))
        return (
            round(self.latitude + point.imag / METRES_PER_DEGREE, 6),
            round(wrap_longitude(self.longitude + east_degrees), 6),
        )

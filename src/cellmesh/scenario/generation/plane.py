"""Planar geometry for the generator. A point is the complex number `east_m + north_m * 1j`."""

import random
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from cellmesh.channel.mobility import Projection
from cellmesh.scenario.geometry import Coordinates
from cellmesh.scenario.limits import MAX_ABSOLUTE_LATITUDE

COORDINATE_DECIMAL_PLACES = 6  # About 0.1 m.


@dataclass(frozen=True, slots=True)
class Rectangle:
    south_west: complex
    north_east: complex

    @classmethod
    def around(cls, centre: complex, half_diagonal: complex) -> "Rectangle":
        return cls(centre - half_diagonal, centre + half_diagonal)

    def clamp_point(self, point: complex) -> complex:
        return complex(
            min(max(point.real, self.south_west.real), self.north_east.real),
            min(max(point.imag, self.south_west.imag), self.north_east.imag),
        )

    def draw_point(self, rng: random.Random) -> complex:
        return complex(
            rng.uniform(self.south_west.real, self.north_east.real),
            rng.uniform(self.south_west.imag, self.north_east.imag),
        )

    def intersect_square(self, centre: complex, half_side_m: float) -> "Rectangle":
        corner = complex(half_side_m, half_side_m)
        return Rectangle(self.clamp_point(centre - corner), self.clamp_point(centre + corner))


def draw_offset(rng: random.Random, deviation_m: float) -> complex:
    return complex(rng.gauss(0, deviation_m), rng.gauss(0, deviation_m))


def project_coordinates(
    projection: Projection, coordinates: Sequence[Coordinates]
) -> list[complex]:
    return list(map(complex, *projection.project(*np.array(coordinates).T).tolist()))


def unproject_points(projection: Projection, points: Sequence[complex]) -> list[Coordinates]:
    array = np.array(points, complex)
    rows = np.round(
        projection.unproject(np.stack([array.real, array.imag])), COORDINATE_DECIMAL_PLACES
    )
    rows[0] = rows[0].clip(-MAX_ABSOLUTE_LATITUDE, MAX_ABSOLUTE_LATITUDE)
    return list(zip(*rows.tolist(), strict=True))

"""True node positions over time, on a local plane in metres."""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Self

import numpy as np
from numpy.typing import NDArray

from cellmesh.channel.draws import Floats
from cellmesh.scenario.geometry import METRES_PER_DEGREE
from cellmesh.scenario.model import Node, compute_grid_origin

Waypoint = tuple[float, float, float]  # time_s, latitude, longitude


@dataclass(frozen=True, slots=True)
class Projection:
    """An equirectangular projection, in which tracks stay linear."""

    origin_latitude: float
    origin_longitude: float

    @property
    def metres_per_degree_east(self) -> float:
        return METRES_PER_DEGREE * math.cos(math.radians(self.origin_latitude))

    def project(self, latitudes: Floats, longitudes: Floats) -> Floats:
        """Return the rows (east_m, north_m)."""
        east_degrees = (longitudes - self.origin_longitude + 180) % 360 - 180
        north_degrees = latitudes - self.origin_latitude
        return np.stack(
            [east_degrees * self.metres_per_degree_east, north_degrees * METRES_PER_DEGREE]
        )

    def unproject(self, positions_m: Floats) -> tuple[Floats, Floats]:
        """Return (latitudes, longitudes) of the rows (east_m, north_m)."""
        longitudes = self.origin_longitude + positions_m[0] / self.metres_per_degree_east
        return (
            self.origin_latitude + positions_m[1] / METRES_PER_DEGREE,
            (longitudes + 180) % 360 - 180,
        )


class Mobility:
    """Positions as a pure function of time. Queries are fastest in increasing time order."""

    def __init__(
        self, tracks: Sequence[Sequence[Waypoint]], origin: tuple[float, float] | None = None
    ) -> None:
        """Take one or more waypoints for each node, in increasing time order."""
        self.node_count = len(tracks)
        self.projection = Projection(
            *(origin or compute_grid_origin([track[0][1:] for track in tracks]))
        )
        # A segment starts at each waypoint. One more, with zero velocity, precedes each track.
        padded = np.array([point for track in tracks for point in (track[0], *track)], np.float64)
        self._first_segments = np.cumsum([0, *(len(track) + 1 for track in tracks)])
        self._origin_us = np.round(padded[:, 0] * 1e6)
        self._origin_m = self.projection.project(padded[:, 1], padded[:, 2])
        self._end_us = np.roll(self._origin_us, -1)
        self._end_us[self._first_segments[1:] - 1] = np.inf
        displacement_m = np.roll(self._origin_m, -1, axis=1) - self._origin_m
        self._velocity = displacement_m / np.maximum(self._end_us - self._origin_us, 1)
        self._select_segments(self._first_segments[:-1].copy(), -math.inf)

    @classmethod
    def from_nodes(cls, nodes: Sequence[Node], origin: tuple[float, float] | None = None) -> Self:
        return cls([node.track or [(0, node.latitude, node.longitude)] for node in nodes], origin)

    def compute_positions_m(self, time_us: int) -> Floats:
        """Return the rows (east_m, north_m), with a column for each node."""
        if not self._valid_from_us <= time_us < self._valid_until_us:
            self._seek_segments(time_us)
        positions_m = self._current_velocity * (time_us - self._current_origin_us)
        positions_m += self._current_origin_m
        return positions_m

    def compute_paths_m(self, times_us: Sequence[int]) -> Floats:
        """Return the positions at several times, indexed [axis, time, node]."""
        positions_m = np.empty((2, len(times_us), self.node_count))
        for index, time_us in enumerate(times_us):
            positions_m[:, index] = self.compute_positions_m(time_us)
        return positions_m

    def _seek_segments(self, time_us: int) -> None:
        is_forward = time_us >= self._valid_from_us
        segments = self._segments if is_forward else self._first_segments[:-1].copy()
        for node in np.flatnonzero(self._end_us.take(segments) <= time_us).tolist():
            remaining_end_us = self._end_us[segments[node] : self._first_segments[node + 1]]
            segments[node] += remaining_end_us.searchsorted(time_us, side="right")
        self._select_segments(segments, time_us)

    def _select_segments(self, segments: NDArray[np.int64], valid_from_us: float) -> None:
        self._segments = segments
        self._valid_from_us = valid_from_us
        self._valid_until_us = float(self._end_us.take(segments).min())
        self._current_origin_us: Floats = self._origin_us.take(segments)
        self._current_origin_m: Floats = self._origin_m.take(segments, axis=1)
        self._current_velocity: Floats = self._velocity.take(segments, axis=1)

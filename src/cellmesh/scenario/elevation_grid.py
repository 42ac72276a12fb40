"""The cells of an elevation file, and the check that they cover a scenario's nodes."""

import functools
import math
import subprocess
import sys
from collections.abc import Sequence
from dataclasses import replace

import msgspec
import numpy as np
from numpy.typing import NDArray

from cellmesh.errors import InputError
from cellmesh.scenario.geometry import METRES_PER_DEGREE
from cellmesh.scenario.model import ElevationFile, Node, Scenario, Waypoint

Floats = NDArray[np.float64]

MAX_LISTED_NAME_COUNT = 5
SEA_LEVEL_TOLERANCE_M = 2  # The noise of a survey along a shore.
# The outline of some positions is the smallest polygon around them with these sides' normals.
_OUTLINE_ANGLES = np.linspace(0, math.tau, 32, endpoint=False)
_OUTLINE_NORMALS = np.column_stack([np.cos(_OUTLINE_ANGLES), np.sin(_OUTLINE_ANGLES)])
_OUTLINE_TOLERANCE = 1e-9  # In cells, for rounding errors.


class DecodedRaster(msgspec.Struct):
    """Cells in rows of equal latitude. The origin is the outer corner of the first cell."""

    elevation_bytes: bytes  # Metres as float32; NaN for a void.
    column_count: int
    origin_latitude: float
    origin_longitude: float
    latitude_step: float  # Usually negative.
    longitude_step: float


class ElevationGrid:
    """A position in it is a fractional (column, row), which is whole at a cell's centre."""

    def __init__(self, raster: DecodedRaster, min_known_m: float = -math.inf) -> None:
        """A cell below `min_known_m` may be land or a sea floor, so it counts among the voids."""
        self._min_known_m = min_known_m
        values = np.frombuffer(raster.elevation_bytes, np.float32)
        self.elevations_m = values.reshape(-1, raster.column_count)
        self._steps = np.array([[raster.longitude_step], [raster.latitude_step]])
        self._sizes = np.array(self.elevations_m.shape[::-1])[:, None]
        origin = [[raster.origin_longitude], [raster.origin_latitude]]
        self._centre: Floats = self._steps * self._sizes / 2 + origin

    def locate_cells(self, latitudes: Floats, longitudes: Floats) -> Floats:
        """Return the rows (column, row)."""
        offsets = np.stack([longitudes, latitudes]) - self._centre
        offsets[0] = (offsets[0] + 180) % 360 - 180
        positions: Floats = offsets / self._steps + (self._sizes - 1) / 2
        return positions

    def locate_coordinates(self, positions: Floats) -> tuple[Floats, Floats]:
        """Return (latitudes, longitudes) of the rows (column, row)."""
        longitudes, latitudes = self._centre + (positions - (self._sizes - 1) / 2) * self._steps
        return latitudes, (longitudes + 180) % 360 - 180

    def clamp_positions(self, positions: Floats, margin: float = 0.5) -> Floats:
        """Return the nearest positions at most `margin` cells beyond the outer cells' centres."""
        clamped: Floats = positions.clip(-margin, self._sizes - 1 + margin)
        return clamped

    def contains_positions(self, positions: Floats) -> NDArray[np.bool_]:
        is_inside: NDArray[np.bool_] = np.all(self.clamp_positions(positions) == positions, axis=0)
        return is_inside

    def interpolate_elevations_m(self, positions: Floats) -> Floats:
        """Return NaN outside the file, and beside a void."""
        clamped = self.clamp_positions(positions, margin=0)
        corners = np.minimum(clamped.astype(np.int64), self._sizes - 2)
        (left, top), (east_share, south_share) = corners, clamped - corners
        upper_m, lower_m = (
            (1 - east_share) * self.elevations_m[row, left]
            + east_share * self.elevations_m[row, left + 1]
            for row in (top, top + 1)
        )
        elevations_m = upper_m + south_share * (lower_m - upper_m)
        return np.where(self.contains_positions(positions), elevations_m, np.nan)

    def compute_cell_size_m(self, latitude: float) -> tuple[float, float]:
        """Return a cell's extent to the east and to the north."""
        east_m, north_m = (np.abs(self._steps[:, 0]) * METRES_PER_DEGREE).tolist()
        return east_m * math.cos(math.radians(latitude)), north_m

    def find_voids(self, positions: Floats) -> Floats:
        """Return the void cells that a path between any two of `positions` could touch."""
        left, top = np.maximum(np.floor(positions.min(axis=1)), 0).astype(int)
        right, bottom = positions.max(axis=1).astype(int) + 2
        rows, columns = np.nonzero(
            ~(self.elevations_m[top:bottom, left:right] >= self._min_known_m)
        )
        voids: Floats = np.stack([columns + left, rows + top]).astype(np.float64)
        for normal in _OUTLINE_NORMALS:
            # Interpolation reads the cells up to one column and one row away.
            voids = voids[:, normal @ voids <= (normal @ positions).max() + np.abs(normal).sum()]
        return voids

    def covers_paths(self, positions: Floats) -> bool:
        return (
            bool(self.contains_positions(positions).all()) and not self.find_voids(positions).size
        )

    def describe_extent(self) -> str:
        corners = self.clamp_positions(np.array([[-math.inf, math.inf]] * 2))
        latitudes, (west, east) = self.locate_coordinates(corners)
        return (
            f"latitudes {latitudes.min():.4f} to {latitudes.max():.4f} "
            f"and longitudes {west:.4f} to {east:.4f}"
        )


def compute_hillshade(elevations_m: Floats, northings_m: Floats, eastings_m: Floats) -> Floats:
    """Return the cosine between the ground's normal and light from 45 degrees above the north-west.

    `northings_m` locates the rows of `elevations_m`, and `eastings_m` its columns.
    """
    north_slopes, east_slopes = np.gradient(elevations_m, northings_m, eastings_m)
    products = (east_slopes - north_slopes) / 2 + math.sqrt(0.5)
    return np.asarray(products / np.sqrt(1 + east_slopes**2 + north_slopes**2))


@functools.lru_cache(maxsize=2)
def decode_elevations(file: ElevationFile) -> ElevationGrid:
    process = subprocess.run(
        [sys.executable, "-P", "-m", "cellmesh.scenario.formats.raster"],
        input=msgspec.msgpack.encode(file),
        capture_output=True,
    )
    if process.returncode:
        cause = process.stderr.decode(errors="replace").strip().rpartition("\n")[2]
        raise InputError(f"the decoder failed with exit_status={process.returncode}: {cause}")
    result = msgspec.msgpack.decode(process.stdout, type=DecodedRaster | str)
    if isinstance(result, str):
        raise InputError(result)
    return ElevationGrid(result, -math.inf if file.below_sea_level else -SEA_LEVEL_TOLERANCE_M)


def validate_elevations(
    file: ElevationFile, nodes: Sequence[Node], is_stored: bool = False
) -> None:
    """Raise `InputError` unless `file` has elevations under every path between `nodes`.

    `is_stored` accepts cells below sea level as land, as earlier releases did.
    """
    try:
        _validate_grid(decode_elevations(file), nodes, is_stored)
    except InputError as error:
        raise InputError(f"elevation_file={file.name!r}: {error}") from error


def confine_nodes(nodes: Sequence[Node], original: Scenario) -> tuple[Node, ...]:
    """Move generated positions into the outline of `original`'s, if some have no elevations."""
    if not original.settings.terrain:
        return tuple(nodes)
    grid = decode_elevations(original.settings.terrain)
    coordinates = list_coordinates(nodes)[1]
    positions = grid.locate_cells(*coordinates.T)
    known_positions = grid.locate_cells(*list_coordinates(original.nodes)[1].T)
    if grid.covers_paths(np.hstack([positions, known_positions])):
        return tuple(nodes)
    centre = known_positions.mean(axis=1, keepdims=True)
    scales = np.ones(len(coordinates))
    for normal in _OUTLINE_NORMALS:
        reaches = normal @ (positions - centre)
        max_reach = max(0, (normal @ (known_positions - centre)).max())
        is_beyond = reaches > max_reach + _OUTLINE_TOLERANCE
        scales[is_beyond] = np.minimum(scales[is_beyond], 0.99 * max_reach / reaches[is_beyond])
    moved = np.column_stack(grid.locate_coordinates(centre + (positions - centre) * scales))
    points = iter(np.where(scales[:, None] < 1, moved.round(7), coordinates).tolist())
    confined_nodes = []
    for node in nodes:
        track = tuple(Waypoint(waypoint.time_s, *next(points)) for waypoint in node.track)
        latitude, longitude = node.coordinates if track else next(points)
        confined_nodes.append(replace(node, latitude=latitude, longitude=longitude, track=track))
    return tuple(confined_nodes)


def list_coordinates(nodes: Sequence[Node]) -> tuple[NDArray[np.int64], Floats]:
    """Return the node index, and (latitude, longitude), of each waypoint and stationary node."""
    paths = [[point[1:] for point in node.track] or [node.coordinates] for node in nodes]
    owners = np.repeat(np.arange(len(nodes)), [len(path) for path in paths])
    return owners, np.array([point for path in paths for point in path], np.float64)


def _validate_grid(grid: ElevationGrid, nodes: Sequence[Node], is_stored: bool) -> None:
    owners, coordinates = list_coordinates(nodes)
    positions = grid.locate_cells(*coordinates.T)
    is_outside = ~grid.contains_positions(positions)
    if is_outside.any():
        outside_nodes, first_points = np.unique(owners[is_outside], return_index=True)
        descriptions = [
            f"{'the track of ' if nodes[node].track else ''}{nodes[node].name!r} "
            f"at {latitude:.5f},{longitude:.5f}"
            for node, (latitude, longitude) in zip(
                outside_nodes, coordinates[is_outside][first_points], strict=True
            )
        ]
        if (omitted_count := len(descriptions) - MAX_LISTED_NAME_COUNT) > 0:
            descriptions[MAX_LISTED_NAME_COUNT:] = [f"and {omitted_count} more"]
        raise InputError(
            f"the file covers {grid.describe_extent()}; outside it: {', '.join(descriptions)}; "
            "use a larger file, or join tiles with `rio merge -f GTiff --nodata -9999`"
        )
    if not (cells := grid.find_voids(positions)).size:
        return
    elevations_m = grid.elevations_m[cells[1].astype(int), cells[0].astype(int)]
    voids = cells[:, np.isnan(elevations_m)]
    if voids.size:
        (latitude,), (longitude,) = grid.locate_coordinates(voids[:, :1])
        raise InputError(
            f"the area between the nodes has cells without an elevation (void_count="
            f"{voids.shape[1]:,}), the first at {latitude:.5f},{longitude:.5f}; "
            "use a void-filled file that covers all nodes, and lacks no tile; if the cells are "
            "a sea at 0 m, declare another void marker with `rio edit-info FILE --nodata -9999`"
        )
    if is_stored:
        return
    (latitude,), (longitude,) = grid.locate_coordinates(cells[:, [elevations_m.argmin()]])
    raise InputError(
        f"the area between the nodes has cells below sea level, down to {elevations_m.min():.0f} m "
        f"at {latitude:.5f},{longitude:.5f}; under [terrain] in scenario.toml, set "
        'below_sea_level = "water" for a sea floor, or "land"'
    )

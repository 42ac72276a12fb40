"""Longley-Rice's loss beyond free space between a scenario's nodes, cached while they stay near.

A node's profiles start at its *anchor*: its own position while it stands still, and otherwise the
nearest multiple of `ANCHOR_SPACING_CM` along its track. Results do not depend on the call order.
"""

import os
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor

import numba
import numpy as np
from numpy.typing import NDArray

from cellmesh.channel.draws import Floats
from cellmesh.channel.longley_rice import compute_attenuations_db, create_wave
from cellmesh.channel.mobility import Projection
from cellmesh.channel.terrain_profile import analyse_paths
from cellmesh.scenario.elevation_grid import decode_elevations
from cellmesh.scenario.model import ElevationFile, Node, to_microseconds

Integers = NDArray[np.int64]

ANCHOR_SPACING_CM = 10_000  # See journal/terrain.md for its cost and its error.
PROFILE_SPACING_RANGE_M = (30.0, 100.0)  # Within it, a profile has the file's own spacing.
MIN_ANTENNA_HEIGHT_M = 0.5  # The model's limit.
MAX_THREAD_COUNT = 8
_BATCH_PATH_COUNT = 400  # About 2 ms, which repays the start of a thread.
_NODE_TIME_STRIDE_US = 1 << 50  # Exceeds every waypoint's time.


class TerrainModel:
    def __init__(self, file: ElevationFile, frequency_mhz: float, projection: Projection) -> None:
        self.grid = decode_elevations(file)
        self._projection = projection
        self._wave = create_wave(frequency_mhz)
        self._cell_size_m = self.grid.compute_cell_size_m(projection.origin_latitude)
        self._spacing_m = float(np.clip(self._cell_size_m[1], *PROFILE_SPACING_RANGE_M))

    def locate_antennas(self, positions_m: Floats, heights_m: Floats | float) -> Floats:
        """Convert the rows (east_m, north_m) to an array [antenna, (column, row, height_m)]."""
        cells = self.grid.locate_cells(*self._projection.unproject(positions_m))
        heights_m = np.broadcast_to(np.maximum(heights_m, MIN_ANTENNA_HEIGHT_M), cells.shape[1])
        return np.column_stack([*cells, heights_m])

    def compute_factors(self, paths: Floats) -> Floats:
        """Return the gain relative to free space of each pair of antennas; NaN across a void."""
        if len(paths) <= _BATCH_PATH_COUNT:
            return self._compute_batch(paths)
        batches = np.array_split(paths, len(paths) // _BATCH_PATH_COUNT + 1)
        # No thread outlives the call, so the caller may fork.
        with ThreadPoolExecutor(min(MAX_THREAD_COUNT, os.cpu_count() or 1)) as executor:
            return np.concatenate(list(executor.map(self._compute_batch, batches)))

    def _compute_batch(self, paths: Floats) -> Floats:
        elevations_m = self.grid.elevations_m
        geometries = analyse_paths(elevations_m, self._cell_size_m, self._spacing_m, paths)
        # Rounding hides the last bits, in which the machines' mathematical libraries differ.
        return 10 ** (compute_attenuations_db(self._wave, geometries).round(2) / -10)


_READ_ONLY_MATRIX = numba.types.Array(numba.int64, 2, "A", readonly=True)


@numba.njit((numba.float64[:, :, ::1], *[_READ_ONLY_MATRIX] * 4), cache=True)
def _read_cache(
    cache: Floats,
    firsts: Integers,
    first_anchors: Integers,
    seconds: Integers,
    second_anchors: Integers,
) -> tuple[Floats, Integers]:
    """Return the factors, and the misses as rows (node, node, anchor, anchor).

    The factor of miss i is -1 - i, in the result and in `cache`, until the caller replaces it.
    """
    factors = np.empty(firsts.shape)
    misses = np.empty((firsts.size, 4), np.int64)
    miss_count = 0
    for row in range(firsts.shape[0]):
        for column in range(firsts.shape[1]):
            low, high = firsts[row, column], seconds[row, column]
            low_anchor, high_anchor = first_anchors[row, column], second_anchors[row, column]
            if low > high:
                low, high, low_anchor, high_anchor = high, low, high_anchor, low_anchor
            if cache[low, high, 0] != low_anchor or cache[low, high, 1] != high_anchor:
                cache[low, high, 0], cache[low, high, 1] = low_anchor, high_anchor
                cache[low, high, 2] = -1 - miss_count
                misses[miss_count, 0], misses[miss_count, 1] = low, high
                misses[miss_count, 2], misses[miss_count, 3] = low_anchor, high_anchor
                miss_count += 1
            factors[row, column] = cache[low, high, 2]
    return factors, misses[:miss_count]


class TerrainLoss:
    """An anchor is a distance in whole centimetres along all tracks, laid end to end."""

    def __init__(self, model: TerrainModel, nodes: Sequence[Node], projection: Projection) -> None:
        self.model = model
        self.computed_path_count = 0
        tracks = [node.track or [(0, *node.coordinates)] for node in nodes]
        owners = np.repeat(np.arange(len(nodes)), [len(track) for track in tracks])
        waypoints = np.array([point for track in tracks for point in track], np.float64)
        positions_m = projection.project(waypoints[:, 1], waypoints[:, 2])
        heights_m = np.array([node.antenna_height_m for node in nodes], np.float64)
        self._antennas = model.locate_antennas(positions_m, heights_m[owners])
        is_last = np.append(np.diff(owners) > 0, True)
        lengths_cm = np.append(np.ceil(100 * np.hypot(*np.diff(positions_m))), 0)
        lengths_cm[is_last] = 0
        self._travel_cm = np.cumsum(lengths_cm) - lengths_cm + owners
        self._times_us = np.array([to_microseconds(time_s) for time_s in waypoints[:, 0].tolist()])
        self._times_us += owners * _NODE_TIME_STRIDE_US
        self._speeds = lengths_cm / np.maximum(np.diff(self._times_us, append=0), 1)
        self._first_waypoints = np.flatnonzero(np.roll(is_last, 1))
        self._last_waypoints = np.flatnonzero(is_last)
        # For each pair of nodes: both anchors of the last query, and their factor.
        self._cache = np.full((len(nodes), len(nodes), 3), -1.0)

    def find_anchors(self, times_us: Sequence[int]) -> Floats:
        """Return the anchors, indexed [time, node]."""
        first_us = self._times_us[self._first_waypoints]
        node_times_us = (
            np.array(times_us)[:, None] + np.arange(len(first_us)) * _NODE_TIME_STRIDE_US
        )
        node_times_us = node_times_us.clip(first_us, self._times_us[self._last_waypoints])
        waypoints = self._times_us.searchsorted(node_times_us, "right") - 1
        speeds, travel_cm = self._speeds[waypoints], self._travel_cm[waypoints]
        start_cm = self._travel_cm[self._first_waypoints]
        along_cm = travel_cm - start_cm + speeds * (node_times_us - self._times_us[waypoints])
        nearest_cm = start_cm + np.rint(along_cm / ANCHOR_SPACING_CM) * ANCHOR_SPACING_CM
        np.minimum(nearest_cm, self._travel_cm[self._last_waypoints], out=nearest_cm)
        anchors: Floats = np.where(speeds > 0, nearest_cm, travel_cm)
        return anchors

    def locate_anchors(self, anchors: Floats | Integers) -> Floats:
        """Return the antennas at `anchors`, as `TerrainModel.locate_antennas` does."""
        columns = [np.interp(anchors, self._travel_cm, values) for values in self._antennas.T]
        return np.stack(columns, axis=-1)

    def compute_factors(
        self, firsts: Integers, first_anchors: Floats, seconds: Integers, second_anchors: Floats
    ) -> Floats:
        """Return the gain relative to free space. The arguments broadcast to two dimensions."""
        arguments = (firsts, first_anchors, seconds, second_anchors)
        shape = np.broadcast_shapes(*(each.shape for each in arguments))
        factors, misses = _read_cache(
            self._cache, *(np.broadcast_to(each.astype(np.int64), shape) for each in arguments)
        )
        if len(misses):
            self.computed_path_count += len(misses)
            computed = self.model.compute_factors(self.locate_anchors(misses[:, 2:]))
            assert not np.isnan(computed).any(), "a path between two nodes crosses a void"
            is_missed = factors < 0
            factors[is_missed] = computed[-1 - factors[is_missed].astype(np.int64)]
            pairs = misses[:, 0], misses[:, 1], 2
            self._cache[pairs] = computed[-1 - self._cache[pairs].astype(np.int64)]
        return factors

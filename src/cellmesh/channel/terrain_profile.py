"""The path geometry that Longley-Rice takes from a terrain profile in point-to-point mode.

Numba's disk cache notices an edit of this file only, so no function here calls another module.
"""

import math

import numba
import numpy as np
from numpy.typing import NDArray

from cellmesh.channel.draws import Floats

_compile = numba.njit(cache=True, nogil=True, error_model="numpy")
_unsigned = np.uint64  # Numba tests each signed index for being negative.

GEOMETRY_COLUMN_COUNT = 12
MAX_INTERVAL_COUNT = 1000  # Of a profile. A longer path gets a wider spacing.
MIN_PATH_LENGTH_M = 30.0  # A shorter path is evaluated at this length.
SEA_LEVEL_REFRACTIVITY = 301  # N-units. It gives about 4/3 of the Earth's radius.
_MAX_DECILE_SIZE = 25  # The irregularity takes at most ten times as many samples.


@_compile
def _find_horizon(
    profile_m: Floats, spacing_m: float, height_m: float, far_height_m: float, curvature: float
) -> tuple[float, float]:
    """Return the distance and elevation angle of the horizon of the profile's first point."""
    last = len(profile_m) - 1
    antenna_m = profile_m[0] + height_m
    horizon_m = last * spacing_m
    angle = (profile_m[last] + far_height_m - antenna_m) / horizon_m - horizon_m * curvature / 2
    for index in range(1, last):
        distance_m = index * spacing_m
        rise_m = profile_m[index] - antenna_m - distance_m * distance_m * (curvature / 2)
        if rise_m > angle * distance_m:
            horizon_m, angle = distance_m, rise_m / distance_m
    return horizon_m, angle


@_compile
def _fit_line(values: Floats, start: float, end: float) -> tuple[float, float]:
    """Return (value at index 0, slope) by least squares between two fractional indexes.

    The range is widened to whole indexes, and its ends have half the weight.
    """
    first = int(start)
    last = min(max(math.ceil(end), first + 1), len(values) - 1)
    count, middle = last - first, (first + last) / 2
    total = -(values[first] + values[last]) / 2
    moment = (values[first] - values[last]) * count / 4
    for index in range(first, last + 1):
        total += values[index]
        moment += values[index] * (index - middle)
    slope = 12 * moment / (count * (count**2 + 2))
    return total / count - slope * middle, slope


@_compile
def _measure_irregularity_m(
    profile_m: Floats, spacing_m: float, start: float, end: float, scratch: Floats
) -> float:
    """Return the interdecile range around a straight line, extrapolated to a long path."""
    if end - start < 2:
        return 0.0
    decile_size = min(max(int((end - start + 8) / 10), 4), _MAX_DECILE_SIZE)
    samples_m = scratch[: 10 * decile_size - 5]
    step = (end - start) / (len(samples_m) - 1)
    for index in range(len(samples_m)):
        position = start + index * step
        left = min(int(position), len(profile_m) - 2)
        left_m, right_m = profile_m[_unsigned(left)], profile_m[_unsigned(left + 1)]
        samples_m[index] = left_m + (position - left) * (right_m - left_m)
    slope = _fit_line(samples_m, 0.0, len(samples_m) - 1.0)[1]
    for index in range(len(samples_m)):
        samples_m[index] -= slope * index
    low_m = _select_value(samples_m, decile_size - 1)
    high_m = _select_value(samples_m[decile_size:], len(samples_m) - 2 * decile_size)
    return (high_m - low_m) / (1 - 0.8 * math.exp(-(end - start) * spacing_m / 50_000))


@_compile
def _select_value(values: Floats, rank: int) -> float:
    """Partition `values` around the one of `rank`, and return it.

    This is quickselect without a data-dependent branch or an allocation, unlike `np.partition`.
    """
    start, end = 0, len(values)
    while True:
        pivot: float = values[rank]
        boundary = start
        for index in range(_unsigned(start), _unsigned(end)):
            value = values[index]
            values[index], values[_unsigned(boundary)] = values[_unsigned(boundary)], value
            boundary += int(value < pivot)
        if rank < boundary:
            end = boundary
            continue
        for index in range(_unsigned(boundary), _unsigned(end)):
            value = values[index]
            values[index], values[_unsigned(boundary)] = values[_unsigned(boundary)], value
            boundary += int(not value > pivot)
        if rank < boundary:
            return pivot
        start = boundary


@_compile
def _estimate_horizon_m(height_m: float, irregularity_m: float, curvature: float) -> float:
    shortening = math.exp(-0.07 * math.sqrt(irregularity_m / max(height_m, 5)))
    return math.sqrt(2 * height_m / curvature) * shortening


@_compile
def analyse_profile(
    profile_m: Floats, spacing_m: float, heights_m: tuple[float, float], row: Floats
) -> None:
    """Write the geometry of a path with equally spaced elevations to `row`; NaN across a void.

    The columns are distance, irregularity, curvature and refractivity, then for each end the
    antenna height, effective height, horizon distance and horizon angle.
    """
    last = len(profile_m) - 1
    distance_m = last * spacing_m
    if math.isnan(profile_m.sum()):
        row[:] = math.nan
        return
    inner_m = profile_m[last // 10 : last - last // 10 + 1]
    refractivity = SEA_LEVEL_REFRACTIVITY * math.exp(-inner_m.sum() / len(inner_m) / 9460)
    curvature = 157e-9 * (1 - 0.04665 * math.exp(refractivity / 179.3))
    reversed_m = profile_m[::-1]
    horizons = (
        _find_horizon(profile_m, spacing_m, heights_m[0], heights_m[1], curvature),
        _find_horizon(reversed_m, spacing_m, heights_m[1], heights_m[0], curvature),
    )
    # The ground just below an antenna does not count.
    margins = (
        min(15 * heights_m[0], horizons[0][0] / 10) / spacing_m,
        min(15 * heights_m[1], horizons[1][0] / 10) / spacing_m,
    )
    irregularity_m = _measure_irregularity_m(
        profile_m, spacing_m, margins[0], last - margins[1], np.empty(10 * _MAX_DECILE_SIZE)
    )
    is_line_of_sight = horizons[0][0] + horizons[1][0] > 1.5 * distance_m
    row[0], row[1], row[2], row[3] = distance_m, irregularity_m, curvature, refractivity
    estimated_horizons_m = 0.0
    for side in range(2):
        outward_m = reversed_m if side else profile_m
        horizon_m, angle = horizons[side]
        end = (
            last - margins[1 - side] if is_line_of_sight else round(horizon_m / spacing_m) * 9 / 10
        )
        ground_m = _fit_line(outward_m, margins[side], end)[0]
        effective_m = heights_m[side] + max(0, outward_m[0] - ground_m)
        columns = row[4 + 4 * side :]
        columns[0], columns[1], columns[2], columns[3] = (
            heights_m[side],
            effective_m,
            horizon_m,
            angle,
        )
        if is_line_of_sight:
            estimated_horizons_m += _estimate_horizon_m(effective_m, irregularity_m, curvature)
    if is_line_of_sight:  # The profile shows no horizon, so they are estimated beyond the path.
        for side in range(2):
            columns = row[4 + 4 * side :]
            columns[1] *= max(1, distance_m / estimated_horizons_m) ** 2
            columns[2] = _estimate_horizon_m(columns[1], irregularity_m, curvature)
            smooth_m = math.sqrt(2 * columns[1] / curvature)
            relief_m = 0.65 * irregularity_m * (smooth_m / columns[2] - 1)
            columns[3] = (relief_m - 2 * columns[1]) / smooth_m


@_compile
def sample_profile(
    elevations_m: NDArray[np.float32], start: Floats, end: Floats, profile_m: Floats
) -> None:
    """Fill `profile_m` bilinearly between two (column, row) positions, clamped to the grid."""
    row_count, column_count = elevations_m.shape
    cells_m = elevations_m.ravel()
    # Just short of the last cell, so that each sample has a cell on both sides.
    max_column, max_row = column_count - 1 - 1e-6, row_count - 1 - 1e-6
    first_column, first_row = min(max(start[0], 0), max_column), min(max(start[1], 0), max_row)
    column_step = (min(max(end[0], 0), max_column) - first_column) / (len(profile_m) - 1)
    row_step = (min(max(end[1], 0), max_row) - first_row) / (len(profile_m) - 1)
    for index in range(len(profile_m)):
        column, row = first_column + index * column_step, first_row + index * row_step
        left, top = int(column), int(row)
        cell = top * column_count + left
        upper, lower = cells_m[_unsigned(cell)], cells_m[_unsigned(cell + column_count)]
        upper += (column - left) * (cells_m[_unsigned(cell + 1)] - upper)
        lower += (column - left) * (cells_m[_unsigned(cell + column_count + 1)] - lower)
        profile_m[index] = upper + (row - top) * (lower - upper)


@_compile
def analyse_paths(
    elevations_m: NDArray[np.float32],
    cell_size_m: tuple[float, float],
    spacing_m: float,
    paths: Floats,
) -> Floats:
    """Return each path's geometry. `paths` is indexed [path, end, (column, row, height_m)]."""
    geometries = np.empty((len(paths), GEOMETRY_COLUMN_COUNT))
    buffer_m = np.empty(MAX_INTERVAL_COUNT + 1)
    for index in range(len(paths)):
        start, end = paths[index, 0], paths[index, 1]
        if (start[0], start[1], start[2]) > (end[0], end[1], end[2]):
            start, end = end, start  # Both directions then have the same rounding errors.
        east_m = (end[0] - start[0]) * cell_size_m[0]
        north_m = (end[1] - start[1]) * cell_size_m[1]
        distance_m = max(math.sqrt(east_m**2 + north_m**2), MIN_PATH_LENGTH_M)
        interval_count = min(math.ceil(distance_m / spacing_m), MAX_INTERVAL_COUNT)
        profile_m = buffer_m[: interval_count + 1]
        sample_profile(elevations_m, start, end, profile_m)
        analyse_profile(
            profile_m, distance_m / interval_count, (start[2], end[2]), geometries[index]
        )
    return geometries

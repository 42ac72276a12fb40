"""A program that decodes the `ElevationFile` on its standard input.

It writes a `DecodedRaster`, or the cause of a refusal as a string, in MessagePack. As a separate
process it keeps GDAL out of the processes that fork nodes.
"""

import math
import sys
import warnings
from collections.abc import Iterator

import msgspec
import numpy as np
import rasterio
from numpy.typing import NDArray
from rasterio import warp
from rasterio._err import CPLE_BaseError
from rasterio.errors import NotGeoreferencedWarning, RasterioError

from cellmesh.errors import InputError
from cellmesh.scenario.elevation_grid import SEA_LEVEL_TOLERANCE_M, DecodedRaster
from cellmesh.scenario.elevation_units import UNIT_ADVICE, UNITS_M, parse_unit, resolve_unit
from cellmesh.scenario.geometry import METRES_PER_DEGREE, compute_distance_m
from cellmesh.scenario.limits import ELEVATION_RANGE_M, MAX_ELEVATION_CELL_COUNT, MIN_SEA_FLOOR_M
from cellmesh.scenario.model import BelowSeaLevel, ElevationFile

VOID_MARKERS = (-9999, -32767, -32768)  # Before any unit or scale applies.
WGS84 = "EPSG:4326"
MAX_DATUM_SHIFT_DEGREES = 5e-5  # About 5 m. Below it, resampling would do more harm than good.
# No coast has a cliff of this height that follows a row or a column for so many cells.
MIN_TILE_EDGE_HEIGHT_M = 50
MIN_TILE_EDGE_CELL_COUNT = 64


def validate_cell_count(width: int, height: int) -> None:
    if min(width, height) < 2:
        raise InputError(f"{width} by {height} cells are too few to interpolate")
    if width * height > MAX_ELEVATION_CELL_COUNT:
        raise InputError(
            f"{width:,} by {height:,} cells exceed the limit of {MAX_ELEVATION_CELL_COUNT:,}; "
            "crop the file to the nodes, or resample it to 30 m"
        )


def read_elevations_m(dataset: rasterio.DatasetReader, file: ElevationFile) -> NDArray[np.float32]:
    """Return NaN for a void, also where the file does not declare its marker, such as -9999."""
    bands = [each.name for each in dataset.colorinterp if each.name != "alpha"]
    if len(bands) != 1 or dataset.dtypes[0] == "uint8":
        raise InputError(
            f"the file is an image (band_count={len(bands)}, type={dataset.dtypes[0]}); "
            "expected one band of elevations, not a map or a hillshade"
        )
    unit_text, configured_unit = (dataset.units[0] or "").strip(), file.elevation_unit
    if file.is_unchecked and unit_text and not parse_unit(unit_text):
        configured_unit = configured_unit or "m"
    unit = resolve_unit(unit_text, configured_unit)
    if not unit and dataset.crs.is_projected and dataset.crs.linear_units_factor[1] != 1:
        raise InputError(
            f"the coordinates have linear_units={dataset.crs.linear_units!r}, and the elevations "
            f"name no unit; {UNIT_ADVICE}"
        )
    values: NDArray[np.float32] = dataset.read(1, out_dtype="float32", masked=True).filled(np.nan)
    is_void, is_zero = np.isin(values, VOID_MARKERS), values == 0
    is_depth = ",down" in dataset.crs.to_wkt(version="WKT2_2019")  # The direction of an axis.
    unit_m = UNITS_M[unit or "m"] * (-1 if is_depth else 1)
    values *= dataset.scales[0] * unit_m
    values += dataset.offsets[0] * unit_m
    if dataset.nodata is None and not file.is_unchecked and is_zero.any():
        is_void |= find_missing_tiles(values, is_zero)
    is_land = file.below_sea_level is BelowSeaLevel.LAND
    is_void |= values < (ELEVATION_RANGE_M[0] if is_land else MIN_SEA_FLOOR_M)
    values[is_void | (values > ELEVATION_RANGE_M[1])] = np.nan
    if file.below_sea_level is BelowSeaLevel.WATER:
        np.maximum(values, 0, out=values)
    return values


def find_missing_tiles(
    elevations_m: NDArray[np.float32], is_zero: NDArray[np.bool_]
) -> NDArray[np.bool_]:
    """Return the zeros that a merge may have filled in, except those that ground separates."""
    is_reached = np.zeros_like(is_zero)
    arrays = elevations_m, is_zero, is_reached
    for values_m, zeros, reached in (arrays, (elevations_m.T, is_zero.T, is_reached.T)):
        for step in (1, -1):
            for row in iterate_tile_edge_rows(values_m[::step], zeros[::step]):
                if zeros[::step][row].any():
                    return is_zero
                reached[::step][row:] = True
    return is_zero & is_reached


def iterate_tile_edge_rows(
    ground_m: NDArray[np.float32], is_zero: NDArray[np.bool_]
) -> Iterator[int]:
    """Yield each row with a straight edge of uneven ground above zeros, as a merge fills a gap.

    A shore can be straight too, so the edge must be a cliff, or the side of a rectangle.
    """
    is_edge = is_zero[1:] & ~is_zero[:-1]
    is_cliff = is_edge & (ground_m[:-1] >= MIN_TILE_EDGE_HEIGHT_M)
    yield from (row for row, _, _ in iterate_straight_edges(is_cliff, ground_m))
    for row, start, end in iterate_straight_edges(is_edge, ground_m):
        is_above_sea = np.median(ground_m[row, start:end]) > SEA_LEVEL_TOLERANCE_M
        if is_above_sea and is_rectangle_side(is_zero[row + 1 :], start, end):
            yield row


def iterate_straight_edges(
    is_edge: NDArray[np.bool_], ground_m: NDArray[np.float32]
) -> Iterator[tuple[int, int, int]]:
    """Yield (row, start column, end column) of each long run of `is_edge` on uneven ground."""
    for row in np.flatnonzero(is_edge.sum(axis=1) >= MIN_TILE_EDGE_CELL_COUNT):
        bounds = np.flatnonzero(np.diff(is_edge[row], prepend=False, append=False))
        for start, end in bounds.reshape(-1, 2):
            if end - start >= MIN_TILE_EDGE_CELL_COUNT and np.ptp(ground_m[row, start:end]):
                yield int(row), start, end


def is_rectangle_side(is_zero: NDArray[np.bool_], start: int, end: int) -> bool:
    """Return whether the zeros from `start` to `end` in row 0 span the file, or have a corner."""
    block = is_zero[:MIN_TILE_EDGE_CELL_COUNT]
    outer_columns = [column for column in (start - 1, end) if 0 <= column < block.shape[1]]
    has_corner = len(block) == MIN_TILE_EDGE_CELL_COUNT and any(
        not block[:, column].any() for column in outer_columns
    )
    return bool(block[:, start:end].all()) and (has_corner or not outer_columns)


def convert_dataset(dataset: rasterio.DatasetReader, file: ElevationFile) -> DecodedRaster:
    """Resample to latitude and longitude, unless the cells already follow them."""
    crs, transform = dataset.crs, dataset.transform
    if not crs or not (crs.is_geographic or crs.is_projected) or transform.is_identity:
        raise InputError("the file names no coordinate system; export it as a GeoTIFF with one")
    validate_cell_count(dataset.width, dataset.height)
    values = read_elevations_m(dataset, file)
    row, column = dataset.height // 2, dataset.width // 2
    xs, ys = dataset.xy([row, row + 1], [column, column])
    longitudes, latitudes = warp.transform(crs, WGS84, xs, ys)
    shift = math.hypot(math.remainder(longitudes[0] - xs[0], 360), latitudes[0] - ys[0])
    if shift > MAX_DATUM_SHIFT_DEGREES or transform.b or transform.d or transform.a < 0:
        step = compute_distance_m(*zip(latitudes, longitudes, strict=True)) / METRES_PER_DEGREE
        east_step = step / math.cos(math.radians(latitudes[0]))
        left, bottom, right, top = dataset.bounds  # Reversed if the columns run from the east.
        bounds = min(left, right), min(bottom, top), max(left, right), max(bottom, top)
        west, south, east, north = warp.transform_bounds(crs, WGS84, *bounds)
        width = math.ceil((east - west) % 360 / east_step)
        height = math.ceil(abs(north - south) / step)
        validate_cell_count(width, height)
        values, transform = warp.reproject(
            values,
            np.empty((height, width), np.float32),
            src_transform=transform,
            src_crs=crs,
            src_nodata=np.nan,
            dst_transform=rasterio.Affine(east_step, 0, west, 0, -step, max(north, south)),
            dst_crs=WGS84,
            resampling=warp.Resampling.cubic,  # Bilinear would lower the ridges.
        )
    return DecodedRaster(
        values.tobytes(), values.shape[1], transform.f, transform.c, transform.e, transform.a
    )


def decode_file(file: ElevationFile) -> DecodedRaster:
    # The driver is explicit, because some of GDAL's formats refer to other files or to URLs.
    is_srtm = file.name.lower().endswith(".hgt")
    try:
        with (
            warnings.catch_warnings(action="ignore", category=NotGeoreferencedWarning),
            rasterio.MemoryFile(file.content, filename=file.name) as memory_file,
            memory_file.open(driver="SRTMHGT" if is_srtm else "GTiff") as dataset,
        ):
            return convert_dataset(dataset, file)
    except (RasterioError, CPLE_BaseError) as error:
        expected = "SRTM tile with its original name, such as N36W085.hgt" if is_srtm else "GeoTIFF"
        raise InputError(f"the file is not a complete and valid {expected}") from error


def main() -> None:
    result: DecodedRaster | str
    try:
        result = decode_file(msgspec.msgpack.decode(sys.stdin.buffer.read(), type=ElevationFile))
    except InputError as error:
        result = str(error)
    sys.stdout.buffer.write(msgspec.msgpack.encode(result))


if __name__ == "__main__":
    main()

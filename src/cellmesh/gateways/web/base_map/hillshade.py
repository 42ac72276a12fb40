"""Tiles that shade the terrain of a mesh's scenario, computed on request."""

import io
import math

import numpy as np
from PIL import Image

from cellmesh.gateways.web.base_map.tiles import (
    MAX_ZOOM,
    Bounds,
    TileIndex,
    TileSet,
    locate_tile_point,
)
from cellmesh.scenario.elevation_grid import compute_hillshade, decode_elevations
from cellmesh.scenario.geometry import METRES_PER_DEGREE
from cellmesh.scenario.model import ElevationFile

TILE_SIZE_PX = 256
# Light tones, so that markers and labels stay legible on a slope that faces away from the light.
SHADOW_COLOUR = np.array([128, 134, 124])
HIGHLIGHT_COLOUR = np.array([255, 255, 250])


class Hillshade:
    def __init__(self, file: ElevationFile) -> None:
        self._grid = grid = decode_elevations(file)
        corners = grid.clamp_positions(np.array([[-math.inf, math.inf]] * 2))
        latitudes, longitudes = (each.tolist() for each in grid.locate_coordinates(corners))
        west, east = longitudes if longitudes[0] < longitudes[1] else (-180, 180)
        cell_size_m = min(grid.compute_cell_size_m(latitudes[0]))
        # With several pixels in a cell, the slopes would show its edges. The browser magnifies.
        max_zoom = round(math.log2(_compute_pixel_size_m(0, latitudes[0]) / cell_size_m))
        zooms = list(range(min(max_zoom, MAX_ZOOM) + 1))
        bounds = Bounds(west, min(latitudes), east, max(latitudes))
        self.tile_set = TileSet("Terrain", "image/png", zooms, bounds)

    def read_tile(self, index: TileIndex) -> bytes:
        offsets = (np.arange(-1, TILE_SIZE_PX + 1) + 0.5) / TILE_SIZE_PX  # With a 1-pixel border.
        latitudes, longitudes = np.transpose(
            [locate_tile_point(index.zoom, index.column + d, index.row + d) for d in offsets]
        )
        size_px = len(offsets)
        cells = self._grid.locate_cells(latitudes.repeat(size_px), np.tile(longitudes, size_px))
        elevations_m = self._grid.interpolate_elevations_m(cells).reshape(size_px, size_px)
        pixel_size_m = _compute_pixel_size_m(index.zoom, latitudes.mean())
        distances_m = np.arange(size_px, dtype=np.float64) * pixel_size_m
        brightness = compute_hillshade(elevations_m, -distances_m, distances_m)[1:-1, 1:-1, None]
        shares = np.nan_to_num(brightness).clip(0, 1)
        colours = SHADOW_COLOUR + shares * (HIGHLIGHT_COLOUR - SHADOW_COLOUR)
        pixels = np.dstack([colours, 255 * np.isfinite(brightness)]).astype(np.uint8)
        Image.fromarray(pixels).save(output := io.BytesIO(), "PNG", compress_level=1)
        return output.getvalue()


def _compute_pixel_size_m(zoom: int, latitude: float) -> float:
    return (
        math.ldexp(360 * METRES_PER_DEGREE * math.cos(math.radians(latitude)), -zoom) / TILE_SIZE_PX
    )

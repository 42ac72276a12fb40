"""Raster tiles in Web Mercator, from an MBTiles 1.3 or a PMTiles 3 file."""

import contextlib
import io
import math
import sqlite3
import zlib
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple, Protocol

import lxml.html
from msgspec import Struct
from PIL import Image
from pmtiles.reader import Reader, all_tiles
from pmtiles.tile import Compression, MagicNumberNotFound, SpecVersionUnsupported

from cellmesh.errors import InputError

MAX_ZOOM = 24
IMAGE_CONTENT_TYPES = {
    "png": "image/png",
    "jpg": "image/jpeg",
    "jpeg": "image/jpeg",
    "webp": "image/webp",
    "avif": "image/avif",
}


class TileIndex(NamedTuple):
    zoom: int
    column: int
    row: int  # From the north.


class Bounds(NamedTuple):
    west: float
    south: float
    east: float
    north: float


class TileSet(Struct):
    name: str
    content_type: str
    zooms: list[int]  # Ascending.
    bounds: Bounds
    attribution: str = ""  # Plain text.


class TileSource(Protocol):
    tile_set: TileSet

    def read_tile(self, index: TileIndex) -> bytes | None:
        """Return None if there is no such tile. Any thread may call it."""


def locate_tile_point(zoom: int, column: float, row: float) -> tuple[float, float]:
    """Return (latitude, longitude). Whole indexes give the north-west corner of a tile."""
    northing = math.pi * (1 - 2 * row / 2**zoom)
    return math.degrees(math.atan(math.sinh(northing))), 360 * column / 2**zoom - 180


def open_tile_file(path: Path) -> TileSource:
    match path.suffix.lower():
        case ".mbtiles":
            return MBTilesFile(path)
        case ".pmtiles":
            return PMTilesFile(path)
    raise InputError(f"{path}: expected a file name that ends in .mbtiles or .pmtiles")


class MBTilesFile:
    def __init__(self, path: Path) -> None:
        self._path = path
        with self._open_database() as database:
            metadata = dict(database.execute("SELECT name, value FROM metadata"))
            # The metadata need not state the zoom levels or the bounds.
            levels = database.execute(
                "SELECT zoom_level, min(tile_column), min(tile_row), max(tile_column), "
                "max(tile_row) FROM tiles WHERE zoom_level BETWEEN 0 AND ? GROUP BY zoom_level",
                (MAX_ZOOM,),
            ).fetchall()
            if not levels:
                raise InputError(f"{path}: the file has no tiles")
            (tile,) = database.execute("SELECT tile_data FROM tiles LIMIT 1").fetchone()
        corners = [
            locate_tile_point(zoom, column, 2**zoom - row)
            for zoom, left, bottom, right, top in levels
            for column, row in ((left, bottom), (right + 1, top + 1))
        ]
        latitudes, longitudes = zip(*corners, strict=True)
        bounds = Bounds(min(longitudes), min(latitudes), max(longitudes), max(latitudes))
        tile_format = str(metadata.get("format", "png"))  # Optional in MBTiles 1.0.
        content_type = _find_content_type(path, tile_format, tile)
        zooms = sorted(level[0] for level in levels)
        self.tile_set = _create_tile_set(path, content_type, zooms, bounds, metadata)

    def read_tile(self, index: TileIndex) -> bytes | None:
        with self._open_database() as database:
            row = database.execute(
                "SELECT tile_data FROM tiles "
                "WHERE zoom_level = ? AND tile_column = ? AND tile_row = ?",
                (index.zoom, index.column, 2**index.zoom - 1 - index.row),  # Rows from the south.
            ).fetchone()
        return row[0] if row else None

    @contextlib.contextmanager
    def _open_database(self) -> Iterator[sqlite3.Connection]:
        try:
            uri = f"{self._path.absolute().as_uri()}?mode=ro"
            with contextlib.closing(sqlite3.connect(uri, uri=True)) as database:
                yield database
        except sqlite3.Error as error:
            raise InputError(f"{self._path}: cannot read it as MBTiles: {error}") from error


class PMTilesFile:
    def __init__(self, path: Path) -> None:
        self._path = path
        with self._open_reader() as reader:
            header = reader.header()
            if (compression := header["internal_compression"]) is not Compression.GZIP:
                raise InputError(  # The library reads no other directories.
                    f"{path}: internal_compression={compression.name} is not supported, only GZIP"
                )
            metadata = reader.metadata()
            reader.get_bytes(header["tile_data_offset"] + header["tile_data_length"] - 1, 1)
            _, tile = next(all_tiles(reader.get_bytes), (None, None))  # type: ignore[no-untyped-call]
        if tile is None:
            raise InputError(f"{path}: the file has no tiles")
        zooms = list(range(header["min_zoom"], header["max_zoom"] + 1))
        keys = ("min_lon_e7", "min_lat_e7", "max_lon_e7", "max_lat_e7")
        bounds = Bounds(*(header[key] / 1e7 for key in keys))
        content_type = _find_content_type(path, header["tile_type"].name, tile)
        self.tile_set = _create_tile_set(path, content_type, zooms, bounds, metadata)
        if (compression := header["tile_compression"]).value > Compression.NONE.value:
            raise InputError(f"{path}: tile_compression={compression.name} is not supported")

    def read_tile(self, index: TileIndex) -> bytes | None:
        with self._open_reader() as reader:
            tile: bytes | None = reader.get(*index)
        return tile

    @contextlib.contextmanager
    def _open_reader(self) -> Iterator[Any]:
        """A memory map would kill the process if the file were overwritten or its drive removed."""

        def read_range(offset: int, size_bytes: int) -> bytes:
            file.seek(offset)
            if len(content := file.read(size_bytes)) < size_bytes:
                raise EOFError("the file is incomplete")
            return content

        try:
            with self._path.open("rb") as file:
                yield Reader(read_range)  # type: ignore[no-untyped-call]
        except (MagicNumberNotFound, SpecVersionUnsupported) as error:
            raise InputError(f"{self._path}: not a file of PMTiles version 3") from error
        except (OSError, EOFError, ValueError, zlib.error) as error:
            raise InputError(f"{self._path}: cannot read it as PMTiles: {error}") from error


def _find_content_type(path: Path, tile_format: str, tile: bytes) -> str:
    """`tile` decides if `tile_format` is none of the usual names, such as "png8" or "UNKNOWN"."""
    tile_formats = [tile_format.removeprefix("image/")]
    with contextlib.suppress(OSError, TypeError), Image.open(io.BytesIO(tile)) as image:
        tile_formats.append(image.format or "")
    for each in tile_formats:
        if content_type := IMAGE_CONTENT_TYPES.get(each.lower()):
            return content_type
    raise InputError(
        f"{path}: the tiles have format={tile_format!r}; the page shows only raster tiles "
        "(PNG, JPEG, WebP or AVIF), not vector tiles"
    )


def _create_tile_set(
    path: Path, content_type: str, zooms: list[int], bounds: Bounds, metadata: dict[str, Any]
) -> TileSet:
    html = lxml.html.fromstring(f"<div>{metadata.get('attribution') or ''}</div>")
    return TileSet(path.stem, content_type, zooms, bounds, html.text_content())

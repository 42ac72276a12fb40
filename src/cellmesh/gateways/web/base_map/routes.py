"""The HTTP routes of the base map, and of Leaflet itself."""

import asyncio
import logging
from collections.abc import Sequence
from pathlib import Path

import msgspec
from aiohttp import web
from xstatic.pkg import leaflet

from cellmesh.errors import InputError
from cellmesh.gateways.web.base_map.overlays import read_overlay
from cellmesh.gateways.web.base_map.tiles import TileIndex, TileSource, open_tile_file
from cellmesh.scenario.settings_file import read_settings

logger = logging.getLogger(__name__)


class BaseMap:
    def __init__(
        self, data_directory: Path, tile_paths: Sequence[Path], overlay_paths: Sequence[Path]
    ) -> None:
        self._sources: list[TileSource] = [open_tile_file(path) for path in tile_paths]
        overlays = [read_overlay(path) for path in overlay_paths]
        self._sources[:0] = _load_hillshade(data_directory / "scenario" / "scenario.toml")
        tile_sets = [source.tile_set for source in self._sources]  # The lowest layer first.
        self._description = msgspec.json.encode({"tile_sets": tile_sets, "overlays": overlays})

    def list_routes(self) -> list[web.AbstractRouteDef]:
        tile_path = r"/tiles/{source:\d{1,3}}/{zoom:\d{1,2}}/{column:\d{1,8}}/{row:\d{1,8}}"
        return [
            web.get("/api/base-map", self._get_description),
            web.get(tile_path, self._get_tile),
            web.static("/leaflet", leaflet.BASE_DIR),
        ]

    async def _get_description(self, request: web.Request) -> web.Response:
        return web.Response(body=self._description, content_type="application/json")

    async def _get_tile(self, request: web.Request) -> web.Response:
        source_index = int(request.match_info["source"])
        index = TileIndex(*(int(request.match_info[name]) for name in TileIndex._fields))
        if source_index >= len(self._sources):
            raise web.HTTPNotFound()
        source = self._sources[source_index]
        if index.zoom not in source.tile_set.zooms or max(index[1:]) >= 2**index.zoom:
            raise web.HTTPNotFound()
        try:
            tile = await asyncio.to_thread(source.read_tile, index)
        except InputError as error:
            raise web.HTTPServiceUnavailable(text=str(error)) from error
        if tile is None:
            raise web.HTTPNotFound()
        return web.Response(body=tile, content_type=source.tile_set.content_type)


def _load_hillshade(settings_path: Path) -> list[TileSource]:
    """Return no source for flat ground. A damaged file must not keep the page from starting."""
    try:
        if settings_path.exists() and (terrain := read_settings(settings_path).terrain):
            from cellmesh.gateways.web.base_map.hillshade import Hillshade  # It imports NumPy.

            return [Hillshade(terrain)]
    except InputError as error:
        logger.warning("The map has no terrain: %s", error)
    return []

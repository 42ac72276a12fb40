"""The HTTP routes that list, publish, delete and dismiss places."""

import asyncio

from aiohttp import web
from msgspec import Struct

from cellmesh.client import NodeClient
from cellmesh.client.model import CellWrite, NodeInfo, PlaceCategory, Position, Version
from cellmesh.client.places import get_place_cells
from cellmesh.client.requests import PlaceId
from cellmesh.errors import InputError
from cellmesh.gateways.place_log import LoggedPlace
from cellmesh.gateways.web.http import (
    MIRROR_KEY,
    create_json_response,
    read_json_body,
    write_to_node,
)

routes = web.RouteTableDef()


class PlacePage(Struct):
    revision: str
    places: list[LoggedPlace]
    pending_count: int  # Of the node's own changes that no other node is known to hold.


class PlaceRequest(Struct, forbid_unknown_fields=True):
    place_id: PlaceId  # The page draws it for a new place, so a retry publishes no second one.
    name: str
    category: PlaceCategory
    note: str
    points: list[Position]


class PlaceReference(Struct, forbid_unknown_fields=True):
    owner_address: int
    place_id: PlaceId
    version: Version | None = None  # The one that the user saw. A later one is not affected.


@routes.get("/api/places")
async def get_places(request: web.Request) -> web.Response:
    """The response is null if nothing has changed since the query's `revision`."""
    mirror = request.app[MIRROR_KEY]
    pending_count = mirror.pending_place_count
    revision = f"{mirror.mirror_id}-{mirror.place_log.revision}-{pending_count}"
    if revision == request.query.get("revision"):
        return create_json_response(None)
    return create_json_response(PlacePage(revision, mirror.place_log.list_places(), pending_count))


@routes.post("/api/places")
async def publish_place(request: web.Request) -> web.Response:
    body = await read_json_body(request, PlaceRequest)
    fields = (body.name, body.points, body.category, body.note, body.place_id)
    return await write_to_node(request, lambda node, _: node.set_place(*fields))


@routes.post("/api/places/delete")
async def delete_place(request: web.Request) -> web.Response:
    def write_deletion(node: NodeClient, info: NodeInfo) -> CellWrite:
        cells = get_place_cells(node.get_node(info.name)).values()
        versions = [c.version for c in cells if c.value and c.value.place_id == body.place_id]
        if body.version and versions and body.version not in versions:
            raise InputError("the place has changed since this page showed it")
        return node.delete_place(place_id=body.place_id)

    body = await read_json_body(request, PlaceReference)
    return await write_to_node(request, write_deletion)


@routes.post("/api/places/dismiss")
async def dismiss_place(request: web.Request) -> web.Response:
    log, body = request.app[MIRROR_KEY].place_log, await read_json_body(request, PlaceReference)
    await asyncio.to_thread(log.dismiss_place, body.owner_address, body.place_id, body.version)
    return create_json_response(None)

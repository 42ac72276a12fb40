"""What the request handlers of the page share."""

import asyncio
from collections.abc import Callable
from datetime import UTC, datetime
from typing import TypeVar

import msgspec
from aiohttp import web

from cellmesh.client import NodeClient, UnavailableError
from cellmesh.client.model import CellWrite
from cellmesh.errors import InputError
from cellmesh.gateways.web.mirror import NodeMirror

Body = TypeVar("Body", bound=msgspec.Struct)

MIRROR_KEY = web.AppKey("mirror", NodeMirror)


async def read_json_body(request: web.Request, body_type: type[Body]) -> Body:
    # Another origin cannot send this content type without a preflight request, which is refused.
    if request.content_type != "application/json":
        raise web.HTTPUnsupportedMediaType(text="Content-Type must be application/json")
    try:
        return msgspec.json.decode(await request.read(), type=body_type)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise web.HTTPBadRequest(text=str(error)) from error


async def write_cell(
    request: web.Request, send_write: Callable[[NodeClient], CellWrite]
) -> web.Response:
    def write_to_node() -> CellWrite:
        with request.app[MIRROR_KEY].locator.connect() as node:
            node.get_info()  # A frozen node would execute the write on waking, after its timeout.
            return send_write(node)

    try:
        return create_json_response(await asyncio.to_thread(write_to_node))
    except UnavailableError as error:
        raise web.HTTPServiceUnavailable(text=str(error)) from error
    except InputError as error:
        raise web.HTTPBadRequest(text=str(error)) from error


def get_integer(request: web.Request, name: str, default: int) -> int:
    try:
        return int(request.query.get(name, default))
    except ValueError as error:
        raise web.HTTPBadRequest(text=f"{name} must be an integer") from error


def create_json_response(value: msgspec.Struct | None) -> web.Response:
    return web.Response(body=msgspec.json.encode(value), content_type="application/json")


def create_download_headers(stem: str, extension: str) -> dict[str, str]:
    file_name = f"{stem}-{datetime.now(UTC):%Y%m%dT%H%M%SZ}.{extension}"
    return {"Content-Disposition": f'attachment; filename="{file_name}"'}

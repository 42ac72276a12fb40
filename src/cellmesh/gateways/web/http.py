"""What the request handlers of the page share."""

import asyncio
from collections.abc import Callable
from datetime import UTC, datetime
from typing import TypeVar

import msgspec
from aiohttp import web

from cellmesh.client import NodeClient, UnavailableError
from cellmesh.client.model import NodeInfo
from cellmesh.errors import InputError
from cellmesh.gateways.meshtastic.connection import ClientConnection
from cellmesh.gateways.web.mirror import NodeMirror

Body = TypeVar("Body", bound=msgspec.Struct)

MIRROR_KEY = web.AppKey("mirror", NodeMirror)
WRITE_LOCK_KEY = web.AppKey("write_lock", asyncio.Lock)
ABORTED_REQUEST_ERROR = "the request's connection has ended"
MIN_COMPRESSED_SIZE_BYTES = 16 * 1024


async def read_json_body(request: web.Request, body_type: type[Body]) -> Body:
    # Another origin cannot send this content type without a preflight request, which is refused.
    if request.content_type != "application/json":
        raise web.HTTPUnsupportedMediaType(text="Content-Type must be application/json")
    try:
        return msgspec.json.decode(await request.read(), type=body_type)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise web.HTTPBadRequest(text=str(error)) from error


async def write_to_node(
    request: web.Request, send_write: Callable[[NodeClient, NodeInfo], msgspec.Struct]
) -> web.Response:
    """Run the writes of all pages in order. Drop one whose page has stopped waiting for it.

    That page has reported it as not confirmed, and its user may have made a later write since.
    """

    def run_write(connection: ClientConnection) -> msgspec.Struct:
        with request.app[MIRROR_KEY].locator.connect() as node:
            info = node.get_info()  # A frozen node would execute the write on waking.
            if connection.has_ended():  # The event loop may not have read the stream's end yet.
                raise UnavailableError(ABORTED_REQUEST_ERROR)
            return send_write(node, info)

    try:
        async with request.app[WRITE_LOCK_KEY]:
            if request.transport is None or request.transport.is_closing():
                raise UnavailableError(ABORTED_REQUEST_ERROR)
            with request.transport.get_extra_info("socket").dup() as client_socket:
                result = await asyncio.to_thread(run_write, ClientConnection(client_socket))
        return create_json_response(result)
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
    body = msgspec.json.encode(value)
    response = web.Response(body=body, content_type="application/json")
    if len(body) >= MIN_COMPRESSED_SIZE_BYTES:  # On a slow link, it must beat the page's timeout.
        response.enable_compression()
    return response


def create_download_headers(stem: str, extension: str) -> dict[str, str]:
    file_name = f"{stem}-{datetime.now(UTC):%Y%m%dT%H%M%SZ}.{extension}"
    return {"Content-Disposition": f'attachment; filename="{file_name}"'}

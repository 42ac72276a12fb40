"""The HTTP routes of the coordinator's page."""

import asyncio
import sys
from collections.abc import Callable
from pathlib import Path

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler
from yarl import URL

from cellmesh.client import NodeClient, UnavailableError
from cellmesh.client.model import NodeInfo, SentMessage
from cellmesh.client.requests import IdempotencyKey
from cellmesh.errors import InputError
from cellmesh.gateways.web.access import (
    AccessPolicy,
    add_security_headers,
    create_access_middleware,
)
from cellmesh.gateways.web.base_map.routes import BaseMap
from cellmesh.gateways.web.export import (
    encode_geojson,
    encode_gpx,
    list_exported_sightings,
)
from cellmesh.gateways.web.http import (
    MIRROR_KEY,
    WRITE_LOCK_KEY,
    create_download_headers,
    create_json_response,
    get_integer,
    read_json_body,
    write_to_node,
)
from cellmesh.gateways.web.incident.routes import routes as incident_routes
from cellmesh.gateways.web.metrics import CONTENT_TYPE, SnapshotCollector
from cellmesh.gateways.web.mirror import NodeMirror
from cellmesh.gateways.web.places import routes as place_routes

STATIC_DIRECTORY = Path(__file__).parent / "static"
MAX_REQUEST_SIZE_BYTES = 16 * 1024
EXPORT_FORMATS = {
    "geojson": ("application/geo+json", encode_geojson),
    "gpx": ("application/gpx+xml", encode_gpx),
}
NODE_ID_HEADER = "Cellmesh-Node-Id"


class SendRequest(msgspec.Struct, forbid_unknown_fields=True):
    recipient: str
    text: str
    idempotency_key: IdempotencyKey | None = None
    inbox_id: str = ""  # Of the disk on which a retry expects its key to be.
    boot_id: str = ""  # A disk without this boot was rolled back, and may lack the key.
    urgent: bool = False
    confirm: bool = False


async def serve_page(
    mirror: NodeMirror,
    base_map: BaseMap,
    policy: AccessPolicy,
    port: int,
    report_url: Callable[[str], None],
) -> None:
    """Serve until cancelled. `report_url` is called once the page can be opened."""
    application = create_application(mirror, policy)
    application.add_routes(base_map.list_routes())
    runner = web.AppRunner(application, access_log=None, shutdown_timeout=1)
    await runner.setup()
    mirror.start()
    try:
        await asyncio.to_thread(mirror.first_attempt_event.wait)
        try:
            await web.TCPSite(runner, policy.host, port).start()
        except OSError as error:
            raise InputError(
                f"cannot listen on host={policy.host!r}, port={port}: {error.strerror}"
            ) from error
        url = URL.build(scheme="http", host=policy.host, port=runner.addresses[0][1], path="/")
        report_url(str(url if policy.token is None else url.with_query(token=policy.token)))
        await asyncio.Future()
    finally:
        mirror.stop()
        await runner.cleanup()


def create_application(mirror: NodeMirror, policy: AccessPolicy) -> web.Application:
    application = web.Application(
        middlewares=[
            create_access_middleware(policy, mirror.locator.data_directory),
            check_node_id,
        ],
        client_max_size=MAX_REQUEST_SIZE_BYTES,
    )
    application[MIRROR_KEY] = mirror
    application[WRITE_LOCK_KEY] = asyncio.Lock()
    application.on_response_prepare.append(add_security_headers)
    application.add_routes(
        [
            web.get("/", get_page),
            web.get("/api/radios", get_radios),
            web.get("/api/inbox-id", get_inbox_id),
            web.get("/api/messages", get_messages),
            web.post("/api/messages", send_message),
            web.get("/export.{extension:geojson|gpx}", export_positions),
            web.get("/metrics", get_metrics),
            *incident_routes,
            *place_routes,
            web.static("/static", STATIC_DIRECTORY),
        ]
    )
    return application


@web.middleware
async def check_node_id(request: web.Request, handler: Handler) -> web.StreamResponse:
    """Refuse a page that another node's gateway served on this port."""
    mirror = request.app[MIRROR_KEY]
    node_id = request.headers.get(NODE_ID_HEADER) or request.query.get("node_id")
    if node_id and node_id != mirror.node_id:
        raise web.HTTPConflict(
            text=f"this address now serves {mirror.locator.node_name!r}, which is another radio "
            "or another mesh's; reload the page to see it"
        )
    return await handler(request)


async def get_page(request: web.Request) -> web.FileResponse:
    return web.FileResponse(STATIC_DIRECTORY / "index.html")


async def get_radios(request: web.Request) -> web.Response:
    return create_json_response(request.app[MIRROR_KEY].get_radio_snapshot())


async def get_messages(request: web.Request) -> web.Response:
    start_index = get_integer(request, "start_index", 0)
    mirror_id = request.query.get("mirror_id", "")
    max_entry_count = max(1, get_integer(request, "max_entry_count", sys.maxsize))
    page = request.app[MIRROR_KEY].get_message_page(mirror_id, start_index, max_entry_count)
    return create_json_response(page)


async def get_inbox_id(request: web.Request) -> web.Response:
    def read_inbox_id() -> str:
        with request.app[MIRROR_KEY].locator.connect() as node:
            return node.get_info().inbox_id

    try:
        return web.json_response(await asyncio.to_thread(read_inbox_id))
    except UnavailableError as error:
        raise web.HTTPServiceUnavailable(text=str(error)) from error


async def send_message(request: web.Request) -> web.Response:
    def write_message(node: NodeClient, info: NodeInfo) -> SentMessage:
        if body.inbox_id not in ("", info.inbox_id) or body.boot_id not in ("", *info.boot_ids):
            raise UnavailableError("your radio's disk was replaced")
        return node.send_message(
            body.recipient,
            body.text,
            body.idempotency_key,
            urgent=body.urgent,
            confirm=body.confirm,
        )

    body = await read_json_body(request, SendRequest)
    return await write_to_node(request, write_message)


async def export_positions(request: web.Request) -> web.Response:
    extension = request.match_info["extension"]
    content_type, encode_sightings = EXPORT_FORMATS[extension]
    mirror, threshold_s = request.app[MIRROR_KEY], get_integer(request, "overdue_threshold_s", 0)
    sightings = list_exported_sightings(mirror.get_radio_snapshot(), threshold_s)
    return web.Response(
        body=encode_sightings(
            sightings, mirror.incident_log.get_emergencies(), mirror.place_log.list_places()
        ),
        content_type=content_type,
        headers=create_download_headers("radios", extension),
    )


async def get_metrics(request: web.Request) -> web.Response:
    mirror = request.app[MIRROR_KEY]
    collector = SnapshotCollector(mirror.get_radio_snapshot(), mirror.incident_log.list_alarms())
    return web.Response(body=collector.encode_metrics(), headers={"Content-Type": CONTENT_TYPE})

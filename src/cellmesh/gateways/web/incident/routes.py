"""The HTTP routes of the alarms, the events, the replay and the log's exports."""

import asyncio
import time
from collections.abc import Callable
from typing import TypeVar

import msgspec
from aiohttp import web

from cellmesh.errors import InputError
from cellmesh.gateways.web.http import (
    MIRROR_KEY,
    create_download_headers,
    create_json_response,
    get_integer,
    read_json_body,
    write_to_node,
)
from cellmesh.gateways.web.incident.export import LOG_EXPORTS, LogRange
from cellmesh.gateways.web.incident.replay import read_replay

T = TypeVar("T")

routes = web.RouteTableDef()


class AlarmRequest(msgspec.Struct, forbid_unknown_fields=True):
    keys: list[str]  # Those that the user saw. An alarm that has arrived since is not affected.


class EmergencyRequest(msgspec.Struct, forbid_unknown_fields=True):
    text: str | None  # None clears the node's own emergency.
    call_id: str | None = None  # Of the call that the user means to clear.


@routes.post("/api/emergency")
async def write_emergency(request: web.Request) -> web.Response:
    body = await read_json_body(request, EmergencyRequest)
    if (text := body.text) is None:
        return await write_to_node(request, lambda node, _: node.clear_emergency(body.call_id))
    return await write_to_node(request, lambda node, _: node.set_emergency(text))


@routes.get("/api/events")
async def get_events(request: web.Request) -> web.Response:
    log = request.app[MIRROR_KEY].incident_log
    return create_json_response(log.get_event_page(request.query.get("revision", "")))


@routes.get("/api/event-history")
async def get_event_history(request: web.Request) -> web.Response:
    log, start_index = request.app[MIRROR_KEY].incident_log, get_integer(request, "start_index", 0)
    history = log.get_event_history(request.query.get("index_id", ""), start_index)
    return create_json_response(history)


@routes.post("/api/alarms/{action:acknowledge|dismiss}")
async def update_alarms(request: web.Request) -> web.Response:
    log, body = request.app[MIRROR_KEY].incident_log, await read_json_body(request, AlarmRequest)
    is_dismissal = request.match_info["action"] == "dismiss"
    update = log.dismiss_emergencies if is_dismissal else log.acknowledge_alarms
    await asyncio.to_thread(update, body.keys)
    return create_json_response(None)


@routes.get("/api/replay")
async def get_replay(request: web.Request) -> web.Response:
    mirror, now = request.app[MIRROR_KEY], time.time()
    timestamp = max(0, min(now, get_integer(request, "time", int(now) + 1)))
    snapshot = mirror.get_radio_snapshot()
    arguments = (mirror.incident_log, snapshot.radios, snapshot.speed, timestamp)
    return create_json_response(await _read_log(lambda: read_replay(*arguments)))


@routes.get("/log/{file_name}")
async def export_log(request: web.Request) -> web.Response:
    if (file_name := request.match_info["file_name"]) not in LOG_EXPORTS:
        raise web.HTTPNotFound(text=f"the log's exports are {', '.join(LOG_EXPORTS)}")
    mirror = request.app[MIRROR_KEY]
    content_type, encode_log = LOG_EXPORTS[file_name]

    def read_file() -> bytes:
        mirror.incident_log.store.flush()
        return b"".join(
            encode_log(LogRange(mirror.incident_log.store, mirror.locator.read_node_names()))
        )

    return web.Response(
        body=await _read_log(read_file),
        content_type=content_type,
        headers=create_download_headers(*file_name.split(".")),
    )


async def _read_log(read_result: Callable[[], T]) -> T:
    try:
        return await asyncio.to_thread(read_result)
    except InputError as error:
        raise web.HTTPServiceUnavailable(text=str(error)) from error

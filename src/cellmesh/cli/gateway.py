"""`cellmesh gateway`: serve one node of a live mesh to Meshtastic clients or to a browser."""

import contextlib
import logging
import math
import signal
from datetime import datetime
from pathlib import Path

import click

from cellmesh.cli.live_options import data_directory_option, node_option
from cellmesh.errors import InputError
from cellmesh.gateways.follower import locate_node
from cellmesh.live.log_handler import NonBlockingHandler

PORT_RANGE = click.IntRange(0, 65535)
INPUT_FILE = click.Path(exists=True, dir_okay=False, path_type=Path)
TIME = click.DateTime(["%Y-%m-%d", "%Y-%m-%d %H:%M", "%Y-%m-%dT%H:%M:%S", "%Y-%m-%dT%H:%M:%S%z"])
PORT_HELP = "0 selects a free port."


@click.group()
def gateway_command() -> None:
    """Serve a live node to Meshtastic clients or to a browser."""
    logging.basicConfig(
        format="%(asctime)s %(message)s", datefmt="%H:%M:%S", handlers=[NonBlockingHandler()]
    )
    signal.signal(signal.SIGTERM, signal.default_int_handler)


@gateway_command.command("meshtastic")
@data_directory_option
@node_option
@click.option("--port", type=PORT_RANGE, default=4403, show_default=True, help=PORT_HELP)
def serve_meshtastic(data_directory: Path, node_name: str, port: int) -> None:
    """Make a node look like a Meshtastic TCP device, on loopback."""
    from cellmesh.gateways.meshtastic.server import LISTEN_ADDRESS, MeshtasticServer

    with (
        MeshtasticServer(locate_node(data_directory, node_name), port) as server,
        contextlib.suppress(KeyboardInterrupt),
    ):
        click.echo(f"Connect with: meshtastic --host {LISTEN_ADDRESS}:{server.server_address[1]}")
        server.serve_forever()


@gateway_command.command("web")
@data_directory_option
@node_option
@click.option("--port", type=PORT_RANGE, default=8640, show_default=True, help=PORT_HELP)
@click.option(
    "--host",
    default="127.0.0.1",
    show_default=True,
    help="The address to listen on. Any but loopback needs a token.",
)
@click.option(
    "--token",
    envvar="CELLMESH_PAGE_TOKEN",
    show_envvar=True,
    help="The secret that browsers must present; 16 characters or more.",
)
@click.option(
    "--tiles",
    "tile_paths",
    type=INPUT_FILE,
    multiple=True,
    help="A base map of raster tiles, as MBTiles or PMTiles. Repeatable; the last is on top.",
)
@click.option(
    "--overlay",
    "overlay_paths",
    type=INPUT_FILE,
    multiple=True,
    help="A GeoJSON file to draw on the map. Repeatable.",
)
def serve_web(
    data_directory: Path,
    node_name: str,
    port: int,
    host: str,
    token: str | None,
    tile_paths: tuple[Path, ...],
    overlay_paths: tuple[Path, ...],
) -> None:
    """Serve the map, messages and roll call as a node sees them."""
    import asyncio

    from cellmesh.gateways.web.access import AccessPolicy
    from cellmesh.gateways.web.base_map.routes import BaseMap
    from cellmesh.gateways.web.mirror import NodeMirror
    from cellmesh.gateways.web.server import serve_page
    from cellmesh.gateways.web.sightings import SightingLog

    policy = AccessPolicy(host, token)
    locator = locate_node(data_directory, node_name)
    base_map = BaseMap(data_directory, tile_paths, overlay_paths)
    sighting_log = SightingLog(locator.get_state_path("page", "sqlite"), locator.address)
    mirror = NodeMirror(locator, sighting_log)

    async def serve_until_terminated() -> None:
        # The default handler would raise KeyboardInterrupt inside whichever task is running.
        task = asyncio.create_task(
            serve_page(mirror, base_map, policy, port, lambda url: click.echo(f"Open {url}"))
        )
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, task.cancel)
        await task

    with contextlib.suppress(KeyboardInterrupt, asyncio.CancelledError):
        asyncio.run(serve_until_terminated())


@gateway_command.command("export")
@data_directory_option
@node_option
@click.argument("output_directory", type=click.Path(file_okay=False, path_type=Path))
@click.option("--since", type=TIME, help="Omit what was seen before this time.")
@click.option("--until", type=TIME, help="Omit what was seen after this time.")
def export_log(
    data_directory: Path,
    node_name: str,
    output_directory: Path,
    since: datetime | None,
    until: datetime | None,
) -> None:
    """Write the logged messages, events and tracks.

    The mesh may be running or stopped. A time without an offset is local.
    """
    from cellmesh.gateways.web.incident.export import LogRange, write_exports
    from cellmesh.gateways.web.incident.store import open_incident_store

    locator = locate_node(data_directory, node_name)
    store = open_incident_store(locator)
    if not store.path.exists():
        raise InputError(
            f"node {locator.node_name!r} has no incident log; `cellmesh gateway web` records one"
        )
    start_time = since.timestamp() if since else -math.inf
    end_time = until.timestamp() if until else math.inf
    if start_time > end_time:
        raise InputError(f"--since {since} is after --until {until}")
    log = LogRange(store, locator.node_names, start_time, end_time)
    for path in write_exports(log, output_directory):
        click.echo(f"Wrote {path}")

"""`cellmesh gateway`: serve one node of a live mesh to a browser, other clients or a server."""

import contextlib
import logging
import math
import signal
import threading
from collections.abc import Callable, Coroutine, Iterator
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
SIGNAL_POLL_INTERVAL_S = 0.5  # A signal that another thread receives wakes no wait.
PORT_HELP = "0 selects a free port."

direct_messages_option = click.option(
    "--forward-direct-messages",
    "forwards_direct_messages",
    is_flag=True,
    help="Let all users of the server read the texts of the node's direct messages.",
)


@click.group()
def gateway_command() -> None:
    """Serve a live node to a browser, Meshtastic, TAK or MQTT."""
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
    from cellmesh.gateways.process_lock import lock_gateway
    from cellmesh.gateways.web.access import AccessPolicy
    from cellmesh.gateways.web.base_map.routes import BaseMap
    from cellmesh.gateways.web.mirror import NodeMirror
    from cellmesh.gateways.web.server import serve_page
    from cellmesh.gateways.web.sightings import SightingLog

    policy = AccessPolicy(host, token)
    locator = locate_node(data_directory, node_name)
    base_map = BaseMap(data_directory, tile_paths, overlay_paths)
    with lock_gateway(locator, "web"):
        sighting_log = SightingLog(locator.get_state_path("page", "sqlite"), locator.address)
        mirror = NodeMirror(locator, sighting_log)
        _run_until_terminated(
            serve_page(mirror, base_map, policy, port, lambda url: click.echo(f"Open {url}"))
        )


@gateway_command.command("tak")
@data_directory_option
@node_option
@click.option(
    "--url",
    "url_text",
    default="tcp://127.0.0.1:8087",
    show_default=True,
    help="The TAK server. tls:// reads pytak's PYTAK_TLS_* variables.",
)
@click.option(
    "--channel",
    default="#all",
    show_default=True,
    help="The channel that gets TAK users' broadcast chat and emergencies.",
)
@click.option(
    "--position-from",
    "position_callsign",
    metavar="CALLSIGN",
    help="Write this TAK user's position as the node's.",
)
@direct_messages_option
def serve_tak(
    data_directory: Path,
    node_name: str,
    url_text: str,
    channel: str,
    position_callsign: str | None,
    forwards_direct_messages: bool,
) -> None:
    """Connect a node to a TAK server.

    They exchange positions, chat, places and emergencies.
    """
    with _require_extra("tak"):
        from cellmesh.gateways.tak.gateway import DEFAULT_PORTS, serve_server
    from cellmesh.gateways.bridge.bridge import open_bridge, parse_server_url

    url = parse_server_url(url_text, DEFAULT_PORTS)
    if not channel.startswith("#"):
        raise InputError(f"--channel {channel!r} must start with '#'")
    locator = locate_node(data_directory, node_name)
    with (
        contextlib.suppress(KeyboardInterrupt),
        open_bridge(locator, "tak", forwards_direct_messages) as bridge,
    ):
        click.echo(f"Connecting to {url}")
        _run_until_terminated(serve_server(bridge, url, channel, position_callsign or None))


@gateway_command.command("mqtt")
@data_directory_option
@node_option
@click.option(
    "--url",
    "url_text",
    default="mqtt://127.0.0.1:1883",
    show_default=True,
    help="The MQTT 5 broker, as mqtt://[USER@]HOST[:PORT], or mqtts:// for TLS.",
)
@click.option(
    "--password", envvar="CELLMESH_MQTT_PASSWORD", show_envvar=True, help="The password of USER."
)
@click.option("--prefix", help="The first levels of every topic.  [default: cellmesh/NODE]")
@direct_messages_option
def serve_mqtt(
    data_directory: Path,
    node_name: str,
    url_text: str,
    password: str | None,
    prefix: str | None,
    forwards_direct_messages: bool,
) -> None:
    """Connect a node to an MQTT broker.

    It publishes cells and messages, and takes messages to send.
    """
    with _require_extra("mqtt"):
        from cellmesh.gateways.mqtt.gateway import create_settings, serve_broker
    from cellmesh.gateways.bridge.bridge import open_bridge

    locator = locate_node(data_directory, node_name)
    settings = create_settings(locator, url_text, password, prefix)
    with (
        contextlib.suppress(KeyboardInterrupt),
        open_bridge(locator, "mqtt", forwards_direct_messages) as bridge,
    ):
        click.echo(f"Publishing {settings.prefix}/# to {settings.url}")
        _run_in_thread(lambda: serve_broker(bridge, settings))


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


@contextlib.contextmanager
def _require_extra(name: str) -> Iterator[None]:
    try:
        yield
    except ModuleNotFoundError as error:
        raise InputError(
            f"this gateway needs the module {error.name}; install cellmesh with its extra `{name}`"
        ) from error


def _run_in_thread(function: Callable[[], None]) -> None:
    """A `KeyboardInterrupt` inside `function` could leave a lock held, and the exit would hang."""
    errors: list[Exception] = []

    def run_function() -> None:
        try:
            function()
        except Exception as error:
            errors.append(error)

    thread = threading.Thread(target=run_function, daemon=True)
    thread.start()
    while thread.is_alive():
        thread.join(SIGNAL_POLL_INTERVAL_S)
    if errors:
        raise errors[0]


def _run_until_terminated(coroutine: Coroutine[None, None, None]) -> None:
    import asyncio

    async def run_task() -> None:
        # The default handler would raise KeyboardInterrupt inside whichever task is running.
        # `add_signal_handler` loses a signal while other threads have filled the wake-up socket.
        task, loop = asyncio.create_task(coroutine), asyncio.get_running_loop()
        handler = signal.signal(signal.SIGTERM, lambda *_: loop.call_soon_threadsafe(task.cancel))
        try:
            await task
        finally:
            signal.signal(signal.SIGTERM, handler)

    with contextlib.suppress(KeyboardInterrupt, asyncio.CancelledError):
        asyncio.run(run_task())

"""`cellmesh up`: run a mesh in wall-clock time."""

import math
import shlex
from pathlib import Path

import click

from cellmesh.cli.live_options import data_directory_option
from cellmesh.cli.protocol_type import PROTOCOL_HELP
from cellmesh.cli.scenario_options import assignments_option
from cellmesh.client.model import MeshStatus
from cellmesh.errors import InputError

MAX_SPEED = 1000


@click.command("up")
@click.argument("scenario_source", metavar="[SCENARIO]", required=False)
@data_directory_option
@click.option(
    "--speed",
    type=click.FloatRange(1 / MAX_SPEED, MAX_SPEED),
    default=1,
    show_default=True,
    help="Mesh seconds per real second.",
)
@click.option(
    "--protocol", metavar="NAME", help=f"For a new mesh: {PROTOCOL_HELP}.  [default: cells]"
)
@assignments_option
@click.option(
    "--machines",
    "share_count",
    type=click.IntRange(min=1),
    help="Divide a new mesh's nodes among so many machines, this one included.",
)
@click.option("--listen", metavar="HOST:PORT", help="Where the other machines connect.")
@click.option(
    "--modem",
    "modem_names",
    metavar="NAME",
    multiple=True,
    help="Emulate this node's serial modem, for `cellmesh node`, instead of running the node.",
)
def up_command(
    scenario_source: str | None,
    data_directory: Path,
    speed: float,
    protocol: str | None,
    assignments: tuple[str, ...],
    share_count: int | None,
    listen: str | None,
    modem_names: tuple[str, ...],
) -> None:
    """Run a live mesh until it is stopped.

    A new data directory is set up from SCENARIO, by default the bundled Millbrook example. An
    existing one resumes, with every node's cells and inbox.
    """
    from cellmesh.client.directory import DataDirectory
    from cellmesh.live.entry_points import run_mesh
    from cellmesh.live.mesh_directory import MeshRequest
    from cellmesh.node.protocols import parse_options
    from cellmesh.simulation.transport import Address, parse_address

    if math.isnan(speed):
        raise InputError("--speed is not a number")
    directory = DataDirectory(data_directory)

    def report_ready(status: MeshStatus, address: Address | None) -> None:
        names = [node.name for node in status.nodes if node.state == "running"]
        click.echo(
            f"{status.scenario} is up: {len(names)} of {len(status.nodes)} nodes running, "
            f"protocol {status.protocol}, speed {status.speed:g}, "
            f"mesh time {status.mesh_time_s:.0f} s"
        )
        click.echo(f"Node sockets: {directory.socket_directory}/ADDRESS.sock")
        if address:
            click.echo(f"Listening for other machines on {address}")
        for node in sorted(set(map(directory.read_manifest().get_address, modem_names))):
            name = status.nodes[node].name
            click.echo(f"Emulated modem of {name}: {directory.get_modem_port_path(node)}")
            names = [each for each in names if each != name]
        if names:
            target = shlex.join(["--data-directory", str(data_directory), "--node", names[-1]])
            click.echo(f"Try: cellmesh nodes {target}")
            click.echo(f"     cellmesh send {target} '#all' 'radio check'")
        click.echo("Press Ctrl-C to stop.")

    request = MeshRequest(scenario_source, protocol, parse_options(assignments), share_count)
    listen_address = parse_address(listen) if listen else None
    run_mesh(directory, request, speed, listen_address, report_ready, modem_names)

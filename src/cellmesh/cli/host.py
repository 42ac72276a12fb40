"""`cellmesh host`: run a share of another machine's nodes."""

import contextlib
import signal
from pathlib import Path

import click

from cellmesh.cli.run_output import FAILED_RUN_EXIT_STATUS
from cellmesh.errors import InputError

CONNECT_TIMEOUT_S = 120


@click.command("host")
@click.argument("address_text", metavar="HOST:PORT")
@click.option(
    "--data-directory",
    type=click.Path(file_okay=False, path_type=Path),
    help="For a live mesh: the directory that holds the state of this machine's nodes.",
)
@click.option(
    "--share",
    type=click.IntRange(min=1),
    help="For a live mesh: this machine's number, from 1 to one less than --machines.",
)
@click.pass_context
def host_command(
    context: click.Context, address_text: str, data_directory: Path | None, share: int | None
) -> None:
    """Run a share of another machine's nodes.

    That machine runs `cellmesh run` or `cellmesh up` with --listen HOST:PORT. Set CELLMESH_TOKEN to
    the same value on both.
    """
    from cellmesh.simulation import transport
    from cellmesh.simulation.remote import serve_virtual_time_run
    from cellmesh.simulation.scheduler import SimulationError

    address, token = transport.parse_address(address_text), transport.read_token()
    if data_directory and share:
        from cellmesh.client.directory import DataDirectory
        from cellmesh.live.entry_points import host_share

        host_share(DataDirectory(data_directory), share, address, token)
        return
    if data_directory or share:
        raise InputError("a live mesh needs both --data-directory and --share")
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    click.echo(f"Connecting to {address}, for up to {CONNECT_TIMEOUT_S} s", err=True)
    try:
        connection = transport.connect(address, token, CONNECT_TIMEOUT_S)
    except OSError as error:
        raise InputError(f"cannot join {address}: {error}") from error
    try:
        with contextlib.closing(connection):
            node_count = serve_virtual_time_run(connection)
    except (SimulationError, OSError) as error:
        click.echo(f"error: the run at {address} failed: {error}", err=True)
        context.exit(FAILED_RUN_EXIT_STATUS)
    click.echo(f"The run has ended; this machine hosted {node_count} nodes.")

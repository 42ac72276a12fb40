"""`cellmesh provision` and `cellmesh node`: one radio on a serial modem."""

import shlex
from pathlib import Path

import click

from cellmesh.cli.live_options import data_directory_option
from cellmesh.client.directory import DataDirectory


@click.command("provision")
@click.argument("name")
@data_directory_option
@click.option(
    "--output",
    "output_directory",
    type=click.Path(file_okay=False, path_type=Path),
    required=True,
    help="A new or empty directory for the radio.",
)
@click.option(
    "--scenario",
    "scenario_source",
    metavar="SCENARIO",
    help="Create the mesh and its keys from this, if the data directory is new.",
)
def provision_command(
    name: str, data_directory: Path, output_directory: Path, scenario_source: str | None
) -> None:
    """Write one radio's identity and keys, for `cellmesh node`.

    The output has the network key, the roster, and the private key of NAME only.
    """
    from cellmesh.live.modem.radio_directory import provision_radio

    directory, output = DataDirectory(data_directory), DataDirectory(output_directory)
    manifest = provision_radio(directory, scenario_source, name, output)
    click.echo(
        f"Wrote {output_directory}: {manifest.node_names[manifest.share]} of {manifest.scenario}. "
        "It holds secret keys; run it on one machine only."
    )
    target = shlex.quote(str(output_directory))
    click.echo(f"Next: cellmesh node --data-directory {target} --serial PORT")


@click.command("node")
@data_directory_option
@click.option(
    "--serial",
    "port_path",
    metavar="PORT",
    required=True,
    help="The modem's serial port, such as /dev/ttyUSB0, or one of `cellmesh up --modem`.",
)
def node_command(data_directory: Path, port_path: str) -> None:
    """Run one provisioned radio on a MeshCore KISS modem.

    The data directory is the output of `cellmesh provision`. This has run only on the emulator of
    `cellmesh up --modem`, never on a real radio.
    """
    from cellmesh.live.modem.serial_node import run_serial_node

    def report_ready(name: str) -> None:
        target = shlex.join(["--data-directory", str(data_directory), "--node", name])
        click.echo(f"{name} is up on {port_path}")
        click.echo(f"Try: cellmesh nodes {target}")
        click.echo("Press Ctrl-C to stop.")

    driver = run_serial_node(DataDirectory(data_directory), port_path, report_ready)
    counts, latency_us = driver.counts, driver.latency_us
    latency = "" if latency_us is None else f"; modem latency {latency_us / 1000:.1f} ms"
    click.echo(
        f"Frames: {counts.sent} sent, {counts.late} too late to send, "
        f"{counts.received} received{latency}",
        err=True,
    )

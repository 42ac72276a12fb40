"""The commands that back up and restore a live mesh."""

import os
import time
from pathlib import Path

import click

from cellmesh.cli.live_options import data_directory_option
from cellmesh.cli.terminal import escape_text
from cellmesh.client.directory import DataDirectory
from cellmesh.live.backup import create_backup
from cellmesh.live.restore import restore_backup
from cellmesh.storage.files import PRIVATE_UMASK

nodes_option = click.option(
    "--node", "node_names", metavar="NAME", multiple=True, help="Only this node. May be repeated."
)


def format_node_count(node_count: int) -> str:
    return f"{node_count} node{'' if node_count == 1 else 's'}"


@click.command("backup")
@click.argument("path", metavar="FILE", type=click.Path(dir_okay=False, path_type=Path))
@data_directory_option
@nodes_option
def backup_command(path: Path, data_directory: Path, node_names: tuple[str, ...]) -> None:
    """Copy a running or stopped mesh to the new FILE.

    A backup of the whole mesh holds its keys. Only its owner can read FILE.
    """
    header = create_backup(DataDirectory(data_directory), path, node_names)
    click.echo(escape_text(f"Backed up {format_node_count(len(header.addresses))} to {path}"))


@click.command("restore")
@click.argument("path", metavar="FILE", type=click.Path(True, dir_okay=False, path_type=Path))
@data_directory_option
@nodes_option
def restore_command(path: Path, data_directory: Path, node_names: tuple[str, ...]) -> None:
    """Restore a stopped mesh, or stopped nodes, from a backup.

    A whole mesh can also go to a new data directory. What is replaced is kept, and revoked
    radios stay revoked.
    """
    previous_umask = os.umask(PRIVATE_UMASK)
    try:
        result = restore_backup(DataDirectory(data_directory), path, node_names)
    finally:
        os.umask(previous_umask)
    timestamp = time.strftime("%Y-%m-%d %H:%M:%S", time.localtime(result.created_at))
    click.echo(f"Restored {format_node_count(result.node_count)} from the backup of {timestamp}")
    for label, names in (
        ("These radios stay revoked", result.revoked_names),
        ("These radios were added after the backup, and are removed", result.removed_names),
        ("These gateway files are later than the backup, and stay", result.later_gateway_names),
        (
            "These gateway files are damaged in the backup, and replace none",
            result.damaged_gateway_names,
        ),
        ("These files are damaged in the backup, and are omitted", result.omitted_file_names),
    ):
        if names:
            click.echo(escape_text(f"{label}: {', '.join(names)}"))
    if result.replaced_directory:
        click.echo(escape_text(f"The replaced files are in {result.replaced_directory}"))

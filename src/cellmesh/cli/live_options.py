"""The options and output helpers that the commands for a live mesh share."""

from pathlib import Path

import click
import msgspec

data_directory_option = click.option(
    "--data-directory",
    type=click.Path(file_okay=False, path_type=Path),
    required=True,
    envvar="CELLMESH_DATA_DIRECTORY",
    show_envvar=True,
    help="The directory that holds the mesh's state.",
)
node_option = click.option(
    "--node",
    "node_name",
    metavar="NAME",
    required=True,
    envvar="CELLMESH_NODE",
    show_envvar=True,
    help="The node to connect to.",
)
json_option = click.option("--json", "as_json", is_flag=True, help="Print JSON.")


def print_json(value: object) -> None:
    click.echo(msgspec.json.encode(value))

"""The commands that publish, delete and list places."""

import re
from pathlib import Path
from typing import get_args

import click

from cellmesh.cli.client import SignedArgumentsCommand, open_writer, report_write, timeout_option
from cellmesh.cli.client_text import format_places
from cellmesh.cli.live_options import data_directory_option, json_option, node_option, print_json
from cellmesh.client import NodeClient
from cellmesh.client.model import PlaceCategory, Position
from cellmesh.errors import InputError

_CATEGORIES: dict[str, PlaceCategory] = {
    each.replace("_", "-"): each for each in get_args(PlaceCategory)
}
# The point rules out a decimal comma.
_COORDINATE_PATTERN = re.compile(r"[-+]?\d+\.\d+")

id_option = click.option(
    "--id",
    "place_id",
    type=click.IntRange(1, 2**32 - 1),
    help="Select the place by its ID, as `place list` prints it, instead of by NAME.",
)
wait_option = click.option(
    "--wait", "waits", is_flag=True, help="Wait until another node holds the change."
)


def parse_points(arguments: tuple[str, ...]) -> list[Position]:
    words = " ".join(arguments).replace(",", " ").split()
    if invalid := [word for word in words if not _COORDINATE_PATTERN.fullmatch(word)]:
        raise InputError(f"{invalid[0]!r} is not a coordinate in degrees with a decimal point")
    if len(words) % 2:
        raise InputError(f"each point needs LATITUDE,LONGITUDE, but got {len(words)} numbers")
    numbers = list(map(float, words))
    return list(map(Position, numbers[::2], numbers[1::2]))


def read_own_position(client: NodeClient, node_name: str) -> Position:
    position = client.get_node(node_name).position
    if position is None or position.age_s is None:
        raise InputError(f"node {node_name!r} has had no fix since its boot; give the coordinates")
    return position.value


@click.group("place")
def place_command() -> None:
    """Publish, delete and list named points and polygons."""


@place_command.command("set", cls=SignedArgumentsCommand)
@click.argument("name")
@click.argument("coordinates", nargs=-1, required=True, metavar="LATITUDE,LONGITUDE...")
@data_directory_option
@node_option
@click.option(
    "--category",
    type=click.Choice(list(_CATEGORIES)),
    help="[default: that of the place, or marker]",
)
@click.option("--note", help="Up to 100 bytes.  [default: that of the place]")
@id_option
@wait_option
@timeout_option
@json_option
def set_command(
    name: str,
    coordinates: tuple[str, ...],
    data_directory: Path,
    node_name: str,
    category: str | None,
    note: str | None,
    place_id: int | None,
    waits: bool,
    timeout_s: float,
    as_json: bool,
) -> None:
    """Publish a place, or change the node's place of that NAME.

    Give one point, the 3 to 24 vertices of a polygon, or `here` for the node's position.
    """
    with open_writer(data_directory, node_name, "place list") as client:
        is_here = coordinates == ("here",)
        points = [read_own_position(client, node_name)] if is_here else parse_points(coordinates)
        write = client.set_place(
            name, points, _CATEGORIES[category] if category else None, note, place_id
        )
        report_write(client, write, waits, timeout_s, as_json)


@place_command.command("delete")
@click.argument("name", required=False)
@data_directory_option
@node_option
@id_option
@wait_option
@timeout_option
@json_option
def delete_command(
    name: str | None,
    data_directory: Path,
    node_name: str,
    place_id: int | None,
    waits: bool,
    timeout_s: float,
    as_json: bool,
) -> None:
    """Delete one of the node's own places."""
    if (name is None) == (place_id is None):
        raise InputError("place delete takes either NAME or --id; nothing was deleted")
    with open_writer(data_directory, node_name, "place list") as client:
        report_write(client, client.delete_place(name, place_id), waits, timeout_s, as_json)


@place_command.command("list")
@data_directory_option
@node_option
@json_option
def list_command(data_directory: Path, node_name: str, as_json: bool) -> None:
    """List every member's places, as the node sees them."""
    with NodeClient(data_directory, node_name) as client:
        places = client.list_places()
    if as_json:
        print_json(places)
    else:
        click.echo(format_places(places))

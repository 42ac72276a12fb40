"""The commands that show and change the roster of a live mesh."""

import contextlib
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any, get_args

import click

from cellmesh.cli.client import exit_unconfirmed, exit_with_timeout, timeout_option
from cellmesh.cli.client_text import format_age
from cellmesh.cli.live_options import data_directory_option, json_option, node_option, print_json
from cellmesh.cli.terminal import escape_text, format_table
from cellmesh.client import RosterClient, UnavailableError
from cellmesh.client.model import Position, Roster, RosterEntry
from cellmesh.client.requests import RadioKind

COLUMNS = ("NAME", "ROSTER NAME", "KIND", "CHANNELS", "STATE")

channels_option = click.option(
    "--channels", metavar="'#A #B'", help="All of the radio's channels, in one argument."
)
wait_option = click.option(
    "--wait", "waits", is_flag=True, help="Wait until another node holds the change."
)


def add_change_options(function: Callable[..., None]) -> Callable[..., None]:
    for option in (json_option, timeout_option, wait_option, node_option, data_directory_option):
        function = option(function)
    return click.argument("name")(function)


def format_entries(entries: Sequence[RosterEntry]) -> str:
    rows = [
        (
            escape_text(entry.name),
            escape_text(entry.roster_name or "-"),
            entry.kind,
            escape_text(" ".join(entry.channels) or "-"),
            entry.state.replace("_", "-") + ", change pending" * entry.is_pending,
        )
        for entry in entries
    ]
    return format_table([COLUMNS, *rows])


def print_key_state(roster: Roster) -> None:
    if roster.key_switch_in_s:
        click.echo(f"The network key changes in {format_age(roster.key_switch_in_s)} of mesh time.")
    for name in roster.exposed_names:
        click.echo(
            escape_text(
                f"WARNING: {name} and another radio were revoked concurrently. Whoever has both "
                f"can derive the network key; revoke {name} again."
            )
        )


@contextlib.contextmanager
def open_administrator(data_directory: Path, node_name: str) -> Iterator[RosterClient]:
    with RosterClient(data_directory, node_name) as client:
        client.get_info()  # A frozen node would make the change on waking, after its timeout.
        try:
            yield client
        except UnavailableError as error:
            exit_unconfirmed(f"{error}; check `cellmesh roster show` before you repeat the change")


def run_change(
    make_change: Callable[[RosterClient], RosterEntry],
    data_directory: Path,
    node_name: str,
    waits: bool,
    timeout_s: float,
    as_json: bool,
) -> None:
    with open_administrator(data_directory, node_name) as client:
        entry = make_change(client)
        if waits:
            entry = client.wait_for_entry(entry, timeout_s)
        if as_json:
            print_json(entry)
        else:
            click.echo(format_entries([entry]))
            print_key_state(client.get_roster())
    if waits and entry.is_pending:
        exit_with_timeout("acknowledged", timeout_s)


@click.group("roster")
def roster_command() -> None:
    """Show or change the roster of a live mesh.

    The node of --node signs a change with the data directory's key, and passes it on.
    """


@roster_command.command("show")
@data_directory_option
@node_option
@json_option
def show_roster(data_directory: Path, node_name: str, as_json: bool) -> None:
    """List the radios as one node knows them."""
    with RosterClient(data_directory, node_name) as client:
        roster = client.get_roster()
    if as_json:
        print_json(roster)
    else:
        click.echo(format_entries(roster.entries))
        print_key_state(roster)


@roster_command.command("add")
@add_change_options
@click.option(
    "--kind", type=click.Choice(get_args(RadioKind)), default="handheld", show_default=True
)
@channels_option
@click.option(
    "--position",
    type=(float, float),
    metavar="LATITUDE LONGITUDE",
    help="Where the radio stands.  [default: at the node]",
)
def add_radio(
    name: str,
    kind: RadioKind,
    channels: str | None,
    position: tuple[float, float] | None,
    **options: Any,
) -> None:
    """Provision, boot and enrol a new radio, or enrol the walk-in NAME."""
    channel_names = None if channels is None else [channels]
    point = None if position is None else Position(*position)
    run_change(lambda client: client.add_radio(name, kind, channel_names, point), **options)


@roster_command.command("set")
@add_change_options
@click.option("--name", "roster_name", metavar="TEXT", help="The radio's new name.")
@channels_option
def set_radio(name: str, roster_name: str | None, channels: str | None, **options: Any) -> None:
    """Rename a radio, or replace its channels. Its earlier names stay valid."""
    names = None if channels is None else [channels]
    run_change(
        lambda client: client.set_radio(name, roster_name=roster_name, channels=names), **options
    )


@roster_command.command("revoke")
@add_change_options
def revoke_radio(name: str, **options: Any) -> None:
    """Exclude a lost radio for good, and replace the network key."""
    run_change(lambda client: client.revoke_radio(name), **options)

"""The commands that read and write through one node of a live mesh."""

import contextlib
import itertools
import re
from collections.abc import Iterator
from pathlib import Path
from typing import Any, Literal, NoReturn, get_args

import click

from cellmesh.cli import client_text
from cellmesh.cli.live_options import data_directory_option, json_option, node_option, print_json
from cellmesh.cli.terminal import escape_text, format_table
from cellmesh.client import MeshClient, NodeClient, UnavailableError
from cellmesh.client.model import MIN_UNIQUE_CURSOR, CellWrite, Change, SentMessage, Topic
from cellmesh.errors import InputError

FAILED_WAIT_EXIT_STATUS = 1

_VALUE_NAMES = {
    "position": ("LATITUDE", "LONGITUDE"),
    "telemetry": ("BATTERY_PERCENT", "TEMPERATURE_C"),
    "status": ("TEXT",),
    "display-name": ("TEXT",),
}
# As `cellmesh nodes` and maps print a position. The points rule out a decimal comma.
_COORDINATE_PAIR_PATTERN = re.compile(r"(-?\d+\.\d+), ?(-?\d+\.\d+)")

timeout_option = click.option(
    "--timeout",
    "timeout_s",
    type=click.FloatRange(0, 1e6),
    default=120,
    show_default=True,
    help="Real seconds after which --wait gives up, with exit status 1.",
)
cursor_option = click.option(
    "--after",
    "after_cursor",
    metavar="CURSOR",
    type=click.IntRange(min=0),
    help="Start with the inbox entry after this one.",
)
received_at_option = click.option(
    "--after-received-at",
    metavar="TIME",
    type=float,
    help="That entry's received_at, from --json. It verifies a cursor of an earlier release.",
)


def print_change(change: Change, as_json: bool) -> None:
    if as_json:
        print_json(change)
    else:
        click.echo(client_text.format_change(change))


def print_missing_recipients(client: NodeClient, message: SentMessage) -> None:
    if message.confirmation and message.confirmation.missing:
        click.echo(client_text.format_missing(message.confirmation.missing, client.list_nodes()))


def exit_unconfirmed(reason: str) -> NoReturn:
    click.echo(escape_text(reason), err=True)
    raise SystemExit(FAILED_WAIT_EXIT_STATUS)


def exit_with_timeout(expected_state: str, timeout_s: float) -> NoReturn:
    exit_unconfirmed(f"not {expected_state} after {timeout_s:g} s; the node keeps trying")


@contextlib.contextmanager
def open_writer(data_directory: Path, node_name: str, check_command: str) -> Iterator[NodeClient]:
    """Exit with the status of an input error only if the node has not stored the write."""
    with NodeClient(data_directory, node_name) as client:
        client.get_info()  # A frozen node would execute a write on waking, after its timeout.
        try:
            yield client
        except UnavailableError as error:
            exit_unconfirmed(
                f"{error}; the node may have stored the write, "
                f"so check `cellmesh {check_command}` before you repeat it"
            )


def resolve_cursor(client: NodeClient, cursor: int | None, received_at: float | None) -> int | None:
    """Return the cursor to request. A replaced disk may have reused one of an earlier release."""
    if not cursor or cursor >= MIN_UNIQUE_CURSOR or received_at is not None:
        return cursor
    info = client.get_info()
    if info.restored_cursor is not None and cursor > info.restored_cursor:
        raise InputError(
            f"the data directory may have been restored, copied or replaced at "
            f"cursor={info.restored_cursor}; a later cursor of an earlier release needs "
            "--after-received-at"
        )
    if cursor <= info.max_reused_cursor:
        raise InputError(
            f"--after {cursor} may be a cursor of the node's replaced disk; "
            f"every cursor up to max_reused_cursor={info.max_reused_cursor} needs "
            "--after-received-at with that entry's received_at; "
            "if you have not stored it, read again from 0 with --json, which prints it"
        )
    # This disk did not issue a higher one, so it says nothing about the entries since the upgrade.
    return min(cursor, info.max_sequential_cursor)


@click.command("nodes")
@data_directory_option
@click.option(
    "--node",
    "node_name",
    metavar="NAME",
    envvar="CELLMESH_NODE",
    help="The node whose view to show.",
)
@json_option
def nodes_command(data_directory: Path, node_name: str | None, as_json: bool) -> None:
    """List the nodes of a live mesh.

    With --node, as that node sees them; without, their processes.
    """
    if node_name is None:
        status = MeshClient(data_directory).get_status()
        if as_json:
            print_json(status)
        else:
            click.echo(client_text.format_processes(status))
            if status.overload_warning:
                click.echo(f"warning: {status.overload_warning}", err=True)
        return
    with NodeClient(data_directory, node_name) as client:
        nodes = client.list_nodes()
    if as_json:
        print_json(nodes)
    else:
        rows = [client_text.NODE_COLUMNS, *map(client_text.format_node_row, nodes)]
        click.echo(format_table(rows))


@click.command("send")
@click.argument("recipient")
@click.argument("text")
@data_directory_option
@node_option
@click.option(
    "--wait",
    "expected_state",
    type=click.Choice(["acknowledged", "delivered"]),
    help="Wait until another node holds the message, or until every recipient has it.",
)
@click.option("--urgent", is_flag=True, help="Send it before all other traffic, with the position.")
@click.option("--confirm", is_flag=True, help="Learn which recipients have it.")
@timeout_option
@json_option
def send_command(
    recipient: str,
    text: str,
    data_directory: Path,
    node_name: str,
    expected_state: Literal["acknowledged", "delivered"] | None,
    urgent: bool,
    confirm: bool,
    timeout_s: float,
    as_json: bool,
) -> None:
    """Send TEXT to a node or to a '#channel'."""
    if expected_state == "delivered" and recipient.startswith("#") and not confirm:
        raise InputError("--wait delivered needs a direct message or --confirm; nothing was sent")
    with open_writer(data_directory, node_name, "inbox --sent") as client:
        message = client.send_message(recipient, text, urgent=urgent, confirm=confirm)
        try:
            if expected_state:
                message = client.wait_for_message(message.message_id, expected_state, timeout_s)
        finally:
            print_change(message, as_json)
        if expected_state == "delivered" and not as_json:
            print_missing_recipients(client, message)
    if expected_state and message.state not in (expected_state, "delivered"):
        if message.is_expired:
            exit_unconfirmed("the message left the node's ring without a receipt")
        if message.is_recipient_unknown:
            exit_unconfirmed(f"no known node is named {message.recipient!r}")
        exit_with_timeout(expected_state, timeout_s)


@click.command("inbox")
@data_directory_option
@node_option
@cursor_option
@received_at_option
@click.option("--sent", "shows_sent", is_flag=True, help="List sent messages and their states.")
@json_option
def inbox_command(
    data_directory: Path,
    node_name: str,
    after_cursor: int | None,
    after_received_at: float | None,
    shows_sent: bool,
    as_json: bool,
) -> None:
    """Print a node's messages and notices, oldest first."""
    if shows_sent and (after_cursor, after_received_at) != (None, None):
        raise InputError("--after does not apply to --sent")
    with NodeClient(data_directory, node_name) as client:
        after_cursor = resolve_cursor(client, after_cursor, after_received_at)
        items = (
            client.list_sent_messages()
            if shows_sent
            else client.read_inbox(after_cursor or 0, after_received_at)
        )
    if as_json:
        print_json(items)
    elif items:
        click.echo("\n".join(map(client_text.format_change, items)))


class SignedArgumentsCommand(click.Command):
    """A negative number is an argument without a preceding "--". An unknown option is an error."""

    ignore_unknown_options = True

    def parse_args(self, ctx: click.Context, args: list[str]) -> list[str]:
        names = [name for parameter in self.get_params(ctx) for name in parameter.opts]
        for argument in itertools.takewhile(lambda text: text != "--", args):
            name = argument.partition("=")[0]
            if re.match(r"--?[a-zA-Z]", name) and name not in names:
                raise click.NoSuchOption(name, possibilities=names, ctx=ctx)
        return super().parse_args(ctx, args)


@click.command("set", cls=SignedArgumentsCommand)
@click.argument("cell", type=click.Choice(list(_VALUE_NAMES)), metavar="CELL")
@click.argument("values", nargs=-1, metavar="VALUE...")
@data_directory_option
@node_option
@click.option("--wait", "waits", is_flag=True, help="Wait until another node holds the value.")
@timeout_option
@json_option
def set_command(
    cell: str,
    values: tuple[str, ...],
    data_directory: Path,
    node_name: str,
    waits: bool,
    timeout_s: float,
    as_json: bool,
) -> None:
    """Write one of a node's cells.

    \b
    set position LATITUDE LONGITUDE
    set telemetry BATTERY_PERCENT TEMPERATURE_C
    set status TEXT
    set display-name TEXT

    A position or telemetry that was set stays until `set position auto` or `set telemetry auto`.
    """
    with open_writer(data_directory, node_name, "nodes") as client:
        if values == ("auto",) and cell in ("position", "telemetry"):
            client.release_cell("position" if cell == "position" else "telemetry")
            click.echo("null" if as_json else f"{cell} follows the scenario again")
            return
        report_write(client, write_cell(client, cell, values), waits, timeout_s, as_json)


@click.command("sos")
@click.argument("text", required=False)
@data_directory_option
@node_option
@click.option("--clear", "clears", is_flag=True, help="End this node's emergency.")
@click.option("--call-id", metavar="ID", help="Refuse --clear unless this is the present call.")
@click.option("--wait", "waits", is_flag=True, help="Wait until another node holds the value.")
@timeout_option
@json_option
def sos_command(
    text: str | None,
    data_directory: Path,
    node_name: str,
    clears: bool,
    call_id: str | None,
    waits: bool,
    timeout_s: float,
    as_json: bool,
) -> None:
    """Raise an emergency, with an optional TEXT.

    Each use is a new call. Every node shows it until this one clears it, even if this one dies.
    """
    if clears and text is not None:
        raise InputError("--clear takes no TEXT; nothing was written")
    if call_id is not None and not clears:
        raise InputError("--call-id needs --clear; nothing was written")
    with open_writer(data_directory, node_name, "nodes") as client:
        write = client.clear_emergency(call_id) if clears else client.set_emergency(text or "")
        report_write(client, write, waits, timeout_s, as_json)


def report_write(
    client: NodeClient, write: CellWrite, waits: bool, timeout_s: float, as_json: bool
) -> None:
    try:
        if waits:
            write = client.wait_for_cell(write, timeout_s)
    finally:
        print_change(write, as_json)
    if waits and write.state == "pending":
        exit_with_timeout("acknowledged", timeout_s)
    if waits and write.state != "acknowledged":
        exit_unconfirmed("another write replaced the value, and no acknowledgement is known")


def write_cell(client: NodeClient, cell: str, values: tuple[str, ...]) -> CellWrite:
    names = _VALUE_NAMES[cell]
    if cell == "position" and (match := _COORDINATE_PAIR_PATTERN.fullmatch(" ".join(values))):
        values = match.groups()
    if len(values) != len(names):
        raise InputError(f"set {cell} takes {' '.join(names)}, but got {list(values)}")

    def parse_values(parameter_type: "click.ParamType[Any]") -> list[Any]:
        return [parameter_type.convert(value, None, None) for value in values]

    match cell:
        case "position":
            return client.set_position(*parse_values(click.FLOAT))
        case "telemetry":
            return client.set_telemetry(*parse_values(click.INT))
        case "status":
            return client.set_status(values[0])
        case _:
            return client.set_display_name(values[0])


@click.command("watch")
@data_directory_option
@node_option
@click.option(
    "--topic",
    "topics",
    type=click.Choice(get_args(Topic)),
    multiple=True,
    help="May be repeated.  [default: all]",
)
@cursor_option
@received_at_option
@json_option
def watch_command(
    data_directory: Path,
    node_name: str,
    topics: tuple[Topic, ...],
    after_cursor: int | None,
    after_received_at: float | None,
    as_json: bool,
) -> None:
    """Print each change that a node sees, one a line, until Ctrl-C."""
    with (
        NodeClient(data_directory, node_name) as client,
        client.subscribe(
            topics or get_args(Topic),
            resolve_cursor(client, after_cursor, after_received_at),
            after_received_at,
        ) as subscription,
        contextlib.suppress(KeyboardInterrupt),
    ):
        for change in subscription:
            print_change(change, as_json)

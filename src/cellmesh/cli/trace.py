"""`cellmesh trace`: follow one message or one owner's row through a finished run."""

import math
from pathlib import Path
from typing import TYPE_CHECKING

import click

from cellmesh.cli.terminal import escape_text, format_table
from cellmesh.errors import InputError

if TYPE_CHECKING:
    from cellmesh.analysis.history.reading import History

LISTED_MESSAGE_COUNT = 10


@click.command("trace")
@click.argument("output_directory", type=click.Path(exists=True, file_okay=False, path_type=Path))
@click.option("--message", "message_id", metavar="SESSION_ID:NUMBER", help="Trace this message.")
@click.option("--owner", "owner_name", metavar="NAME", help="Trace this node's row of cells.")
@click.option(
    "--reader",
    "reader_name",
    metavar="NAME",
    help="Show only this node's receptions, with their power.",
)
@click.option("--start", "start_s", default=0.0, metavar="SECONDS", help="Trace from this time.")
@click.option("--end", "end_s", default=math.inf, metavar="SECONDS", help="Trace to this time.")
@click.option(
    "--settled",
    "is_settled_only",
    is_flag=True,
    help="Rank messages only by the recipients that message_delay_s counts.",
)
@click.option("--all", "is_complete", is_flag=True, help="List every message, or every name.")
def trace_command(
    output_directory: Path,
    message_id: str | None,
    owner_name: str | None,
    reader_name: str | None,
    start_s: float,
    end_s: float,
    is_settled_only: bool,
    is_complete: bool,
) -> None:
    """Show why a message or a position was slow in a finished run.

    Without --message or --owner, list the slowest messages. With one of them, list each frame that
    carried it, who received the frame, and why the others did not.
    """
    from cellmesh.analysis.conclusions import MAX_NAMED_NODE_COUNT
    from cellmesh.analysis.history.reading import History
    from cellmesh.analysis.trace.subjects import select_message, select_row
    from cellmesh.analysis.trace.text import TraceFormatter

    if sum((message_id is not None, owner_name is not None, is_settled_only)) > 1:
        raise InputError("--message, --owner and --settled cannot be combined")
    if not start_s <= end_s:
        raise InputError(f"--start {start_s:g} is not at or before --end {end_s:g}")
    history = History(output_directory)
    reader = None if reader_name is None else _find_node(history, reader_name)
    if message_id is not None:
        subject = select_message(history, message_id)
    elif owner_name is not None:
        subject = select_row(history, _find_node(history, owner_name), reader)
    elif (reader, start_s, end_s) != (None, 0, math.inf):
        raise InputError("--reader, --start and --end need --message or --owner")
    else:
        _print_slowest_messages(history, is_settled_only, is_complete)
        return
    _validate_frame_subjects(history)
    max_name_count = history.node_count if is_complete else MAX_NAMED_NODE_COUNT
    formatter = TraceFormatter(history, subject, reader, max_name_count)
    for line in formatter.list_lines(start_s * 1e6, end_s * 1e6):
        click.echo(escape_text(line))


def _find_node(history: "History", name: str) -> int:
    from cellmesh.scenario.names import NodeLookup

    lookup = NodeLookup(history.scenario.nodes)
    if (index := lookup.find_index(name)) is None:
        raise InputError(f"cannot trace {lookup.describe_unknown_name(name)}")
    return index


def _validate_frame_subjects(history: "History") -> None:
    subject_count = len(history.frame_messages["frame_id"]) + len(history.frame_rows["frame_id"])
    if len(history.frames["frame_id"]) and not subject_count:
        raise InputError(
            f"this history (format_version={history.manifest.format_version}, "
            f"protocol={history.manifest.protocol!r}) does not record what its frames carried; "
            "that needs format 2, and a protocol that sets Transmission.message_ids and row_owners"
        )


def _print_slowest_messages(history: "History", is_settled_only: bool, is_complete: bool) -> None:
    from cellmesh.analysis.trace.slowest import HEADER, list_slowest_messages
    from cellmesh.analysis.truth.run import Run

    rows = list_slowest_messages(Run(history), is_settled_only)
    if not rows:
        click.echo("The run has no message to measure after its warm-up.")
        return
    listed_rows = rows if is_complete else rows[:LISTED_MESSAGE_COUNT]
    click.echo(format_table([HEADER, *(list(map(escape_text, row)) for row in listed_rows)]))
    click.echo(f"The slowest {len(listed_rows)} of {len(rows)}. Trace one with --message MESSAGE.")

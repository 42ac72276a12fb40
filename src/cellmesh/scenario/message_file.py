"""Parsing of `messages.csv`."""

from collections.abc import Sequence
from dataclasses import replace
from pathlib import Path

from cellmesh.scenario import limits
from cellmesh.scenario.formats.selection import read_table
from cellmesh.scenario.header import Schema, normalize_keyword
from cellmesh.scenario.model import Event, Message, MessageFlag, list_assigned_channels
from cellmesh.scenario.names import NodeLookup, normalize_name
from cellmesh.scenario.source import format_suggestion, quote_value
from cellmesh.scenario.spaced_rows import refuse_spaced_rows
from cellmesh.scenario.table import Row

MESSAGE_SCHEMA = Schema(
    columns=("time_s", "sender", "recipient", "text", "flags"),
    required_column_count=4,
    numeric_columns=("time_s",),
    max_row_count=limits.MAX_MESSAGE_COUNT,
)


def parse_recipient(row: Row, sender: int, lookup: NodeLookup, channels: set[str]) -> str:
    text = row.get_required_text("recipient")
    if text.startswith("#"):
        channel = normalize_name(text).lower()
        if channel not in channels:
            raise row.create_error(
                f"no node has the channel {quote_value(text)}"
                + format_suggestion(channel, sorted(channels))
            )
        return channel
    index = lookup.resolve_name(row, text)
    if index == sender:
        raise row.create_error(f"{text!r} is both the sender and the recipient")
    return lookup.nodes[index].name


def parse_flags(row: Row) -> tuple[MessageFlag, ...]:
    text = row.get_text("flags")
    if not text:
        return ()
    words = set(normalize_keyword(text).split("_"))
    if unknown_words := sorted(words.difference(MessageFlag)):
        raise row.create_error(
            f"flags={quote_value(text)} is not urgent, confirm or both"
            + format_suggestion(unknown_words[0], (flag.value for flag in MessageFlag))
        )
    return tuple(flag for flag in MessageFlag if flag in words)


def read_messages(
    path: Path, lookup: NodeLookup, is_stored: bool = False, events: Sequence[Event] = ()
) -> tuple[Message, ...]:
    channels = {channel for node in lookup.nodes for channel in node.channels}
    channels.update(list_assigned_channels(events))
    messages = []
    table = read_table(path, replace(MESSAGE_SCHEMA, is_stored=is_stored))
    refuse_spaced_rows(table, lookup)
    try_call = table.errors.try_call
    for row in table.rows:
        time_s = try_call(0, row.parse_number, "time_s", 0, limits.MAX_TIME_S)
        sender = try_call(-1, lookup.resolve_column, row, "sender")
        recipient = try_call("", parse_recipient, row, sender, lookup, channels)
        text = try_call("", row.get_required_text, "text", limits.MAX_MESSAGE_SIZE_BYTES)
        messages.append(Message(time_s, sender, recipient, text, try_call((), parse_flags, row)))
    table.errors.raise_errors()
    return tuple(sorted(messages, key=lambda message: message.time_s))

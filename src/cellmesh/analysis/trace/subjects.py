"""What can be traced: a message or an owner's row, with its frames and its other events."""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from cellmesh.analysis.history.reading import Event, History
from cellmesh.analysis.history.schema import EventType
from cellmesh.analysis.intervals import NEVER_US, Integers
from cellmesh.analysis.truth.messages import Message, MessageLedger
from cellmesh.analysis.truth.roster import RosterHistory
from cellmesh.analysis.truth.versions import VersionIndex
from cellmesh.errors import InputError

_MESSAGE_EVENT_LABELS = {
    EventType.MESSAGE_SENT: "sent by",
    EventType.MESSAGE_SYNCED: "stored by",
    EventType.MESSAGE_EVICTED: "evicted by",
    EventType.MESSAGE_ACKNOWLEDGED: "acknowledgement at",
    EventType.RECEIPT_RECEIVED: "receipt at",
    EventType.MESSAGE_EXPIRED: "expired at",
    EventType.MESSAGE_DELIVERED: "delivered to",
}


class Step(NamedTuple):
    time_us: int
    label: str  # The node's name follows it.
    node: int


class Subject(NamedTuple):
    title: str
    owner: int
    frame_ids: Integers
    steps: list[Step]
    waiting_until_us: dict[int, int]  # For each recipient of a message, its delivery time.


def format_message_id(message: Message) -> str:
    return "refused" if message.is_refused else f"{message.session_id}:{message.number}"


def select_message(history: History, message_id: str) -> Subject:
    ledger = MessageLedger(history, RosterHistory(history))
    message = next((m for m in ledger.by_key.values() if format_message_id(m) == message_id), None)
    if message is None:
        raise InputError(
            f"--message {message_id!r} is not the SESSION_ID:NUMBER of a message of this run; "
            "without --message, the command lists them"
        )
    carried = history.frame_messages
    is_carrier = (carried["owner"] == message.sender) & (carried["number"] == message.number)
    is_carrier &= carried["session_id"] == message.session_id
    waiting_until_us = {
        reader: message.delivered_us.get(reader, NEVER_US) for reader in message.readers.tolist()
    }
    steps = [
        Step(event.time_us, _get_event_label(event), event.node)
        for event in history.iterate_events(*_MESSAGE_EVENT_LABELS)
        if ledger.find_message(event) is message
    ]
    steps += (
        Step(time_us, "gap notice at", node) for node, time_us in message.gap_noticed_us.items()
    )
    steps += (
        Step(history.end_us, "never delivered to", reader)
        for reader, time_us in waiting_until_us.items()
        if time_us == NEVER_US
    )
    title = (
        f"Message {message_id} from {history.scenario.nodes[message.sender].name} "
        f"to {message.recipient}, {len(message.text.encode())} bytes of text"
    )
    return Subject(title, message.sender, carried["frame_id"][is_carrier], steps, waiting_until_us)


def _get_event_label(event: Event) -> str:
    return "delivered late to" if event.is_late else _MESSAGE_EVENT_LABELS[event.type]


def select_row(history: History, owner: int, reader: int | None) -> Subject:
    frame_ids = history.frame_rows["frame_id"][history.frame_rows["owner"] == owner]
    steps = list(_list_row_steps(history, owner, reader))
    return Subject(f"Row of {history.scenario.nodes[owner].name}", owner, frame_ids, steps, {})


def _list_row_steps(history: History, owner: int, reader: int | None) -> Iterator[Step]:
    describe_version = VersionIndex(history).describe_version
    for event in history.iterate_events(EventType.CELL_STORED, EventType.OWNER_GONE):
        if event.type is EventType.CELL_STORED and event.node == owner:
            yield Step(event.time_us, f"{describe_version(event.version_id)} stored by", owner)
        elif event.owner == owner:
            yield Step(event.time_us, "reported gone by", event.node)
    if reader is not None:
        copies = history.read_copies(reader)
        is_selected = copies["is_shown"] & (
            history.versions["owner"][copies["version_id"]] == owner
        )
        for row in np.flatnonzero(is_selected):
            label = f"{describe_version(copies['version_id'][row])} shown by"
            yield Step(int(copies["time_us"][row]), label, reader)

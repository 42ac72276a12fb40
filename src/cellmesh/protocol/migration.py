"""Upgrades the node records of format 1 to format 2, in the first sync of a boot."""

from collections import defaultdict
from graphlib import CycleError, TopologicalSorter
from typing import Any, NamedTuple

from cellmesh.protocol.cells.owner import SESSION_KEY, WRITE_KEY_PREFIX
from cellmesh.protocol.cells.rows import POSITION, ROW_KINDS
from cellmesh.protocol.context import NodeContext
from cellmesh.protocol.entries import (
    SESSION_ID_BITS,
    CellWrite,
    Entry,
    Link,
    Message,
    Receipt,
    Session,
    WalkIn,
)
from cellmesh.protocol.interface import WriteState
from cellmesh.protocol.mail.inbox import SENDER_KEY_PREFIX, SenderState
from cellmesh.protocol.mail.outbox import SENT_KEY_PREFIX, SentMessage
from cellmesh.protocol.provisioning import Member, NodeKind
from cellmesh.protocol.store import get_record_key
from cellmesh.protocol.values import MessageId
from cellmesh.protocol.wire.bits import BitReader

RECORD_FORMAT_KEY = "format"
RECORD_FORMAT_VERSION = 2
MIGRATED_HISTORY_ID = 1  # Format 1 has no histories, so all its sessions count as one.


class _Stream(NamedTuple):
    """One session's messages in format 1."""

    session_id: int
    entry_count: int
    cursor: int
    last_gap_number: int
    header: bytes | None  # Entry 1, if it names the earlier streams instead of being a message.


def migrate_records(context: NodeContext) -> None:
    """Raise ValueError if the records are of a later release."""
    version = context.load_record(RECORD_FORMAT_KEY, RECORD_FORMAT_VERSION)
    if version == 1:
        _migrate_cells(context)
        _migrate_mail(context)
    elif version != RECORD_FORMAT_VERSION:
        raise ValueError(
            f"record_format_version={version}; this release reads 1 to {RECORD_FORMAT_VERSION}"
        )
    context.store_record(RECORD_FORMAT_KEY, RECORD_FORMAT_VERSION)


def _take_records(context: NodeContext, prefix: str) -> list[tuple[str, Any]]:
    records = context.load_records(prefix)
    for key, _ in records:
        context.migrate_record(prefix + key, None)
    return records


def _add_entry(context: NodeContext, entry: Entry) -> None:
    context.migrate_record(get_record_key(entry), entry)


def _migrate_cells(context: NodeContext) -> None:
    for _, epoch in _take_records(context, "epoch"):
        context.migrate_record(SESSION_KEY, Session(context.address, epoch, 0, MIGRATED_HISTORY_ID))
    for key, ((epoch, session_id, sequence), value) in _take_records(context, "cell/"):
        kind, session = int(key), Session(context.address, epoch, session_id, MIGRATED_HISTORY_ID)
        value = tuple(value) if kind == POSITION else value
        write = CellWrite(session, kind, sequence, value, 0 if kind in ROW_KINDS else epoch)
        context.migrate_record(WRITE_KEY_PREFIX + key, write)
    for _, (address, name, kind, channels, public_key) in _take_records(context, "member/"):
        member = Member(address, name, NodeKind(kind), tuple(channels), public_key)
        _add_entry(context, WalkIn(member))


def _order_streams(streams: list[_Stream]) -> list[_Stream]:
    """Put each stream after those that its header names."""
    by_id = {stream.session_id: stream for stream in streams}
    sorter: TopologicalSorter[int] = TopologicalSorter(dict.fromkeys(by_id, ()))
    for stream in streams:
        reader = BitReader(stream.header or b"")
        for _ in range(reader.read_unsigned(1) if stream.header else 0):
            sorter.add(stream.session_id, reader.read_bits(SESSION_ID_BITS))
            reader.read_unsigned(1)
    try:
        return [by_id[session_id] for session_id in sorter.static_order() if session_id in by_id]
    except CycleError:
        return streams


def _migrate_mail(context: NodeContext) -> None:
    bodies: defaultdict[tuple[int, int], dict[int, tuple[int, bytes]]] = defaultdict(dict)
    for key, (recipient, body) in _take_records(context, "entry/"):
        sender, session_id, number = map(int, key.split("/"))
        bodies[sender, session_id][number] = (recipient, body)
    states = {
        MessageId(context.address, *map(int, key.split("/"))): WriteState(state)
        for key, state in _take_records(context, "sent/")
    }
    for key, records in _take_records(context, "streams/"):
        sender, streams = int(key), _order_streams([_Stream(*record) for record in records])
        state = SenderState(
            {stream.session_id: stream.cursor for stream in streams},
            {stream.session_id: stream.last_gap_number for stream in streams},
        )
        context.migrate_record(SENDER_KEY_PREFIX + key, state)
        for index, message in enumerate(_list_messages(sender, streams, bodies)):
            _add_entry(context, message)
            _, session_id, number = message.id
            is_in_inbox = state.last_gap_numbers[session_id] < number <= state.cursors[session_id]
            if states.get(message.id) is WriteState.DELIVERED or (
                is_in_inbox and message.recipient == context.address
            ):
                _add_entry(context, Receipt(message.id))
            if sender == context.address:
                link = Link(message.recipient, session_id, number)
                sent = SentMessage(index, link, states.get(message.id, WriteState.ACKNOWLEDGED))
                context.migrate_record(f"{SENT_KEY_PREFIX}{index}", sent)


def _list_messages(
    sender: int,
    streams: list[_Stream],
    bodies: defaultdict[tuple[int, int], dict[int, tuple[int, bytes]]],
) -> list[Message]:
    """Format 1 orders by number alone, so each message links to the newest for every recipient."""
    messages = []
    links: dict[int, Link] = {}
    for stream in streams:
        session = Session(sender, 0, stream.session_id, MIGRATED_HISTORY_ID)
        for number, (recipient, body) in sorted(bodies[sender, stream.session_id].items()):
            newest_first = tuple(reversed(links.values()))
            messages.append(Message(session, number, recipient, newest_first, body))
            links.pop(recipient, None)
            links[recipient] = Link(recipient, stream.session_id, number)
    return messages

"""Upgrades the node records of formats 1 to 4 to format 5, in the first sync of a boot."""

from collections import defaultdict
from graphlib import CycleError, TopologicalSorter
from typing import Any, NamedTuple

import msgspec

from alternatives.sessions.cells.owner import SESSION_KEY, WRITE_KEY_PREFIX
from alternatives.sessions.cells.rows import POSITION, ROW_KINDS, SUBTICK_BITS, SUBTICK_MASK
from alternatives.sessions.context import NodeContext
from alternatives.sessions.entries import (
    SESSION_ID_BITS,
    CellWrite,
    Entry,
    Link,
    Message,
    Receipt,
    Session,
    WalkIn,
)
from alternatives.sessions.mail.inbox import MAX_ABSENT_LINK_COUNT, SENDER_KEY_PREFIX, SenderState
from alternatives.sessions.mail.outbox import RECOVERED_LINKS_KEY, SENT_KEY_PREFIX, SentMessage
from alternatives.sessions.store import ENTRY_KEY_PREFIX, get_record_key
from cellmesh.protocol.interface import WriteState
from cellmesh.protocol.provisioning import Member, NodeKind
from cellmesh.protocol.values import RING_SIZE, MessageId
from cellmesh.protocol.wire.bits import MAX_UNSIGNED, BitReader

RECORD_FORMAT_KEY = "format"
RECORD_FORMAT_VERSION = 5
MIGRATED_HISTORY_ID = 1  # Format 1 has no histories, so all its sessions count as one.
TEXT_STAMP_BITS = 30  # 2^30 s is below `MIN_SET_WALL_CLOCK_S`.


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
    elif version == 2:
        _raise_migrated_stamps(context)
        _complete_senders(context)
    elif version not in (3, 4, RECORD_FORMAT_VERSION):  # These only add records and fields.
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
        stamp = _encode_version(epoch, sequence, _get_stamp_bit_count(kind))
        write = CellWrite(session, kind, sequence, value, stamp)
        context.migrate_record(WRITE_KEY_PREFIX + key, write)
    for _, (address, name, kind, channels, public_key) in _take_records(context, "member/"):
        member = Member(address, name, NodeKind(kind), tuple(channels), public_key)
        _add_entry(context, WalkIn(member))


def _encode_version(epoch: int, sequence: int, bit_count: int) -> int:
    """Return a stamp of `bit_count` bits that never reverses the order of format 1's versions.

    Each field is coded as its bit length and its digits, so small fields leave room for the next.
    """
    fields = (epoch, (sequence >> SUBTICK_BITS) + 1, (sequence & SUBTICK_MASK) + 1)
    digits = "".join(f"{field.bit_length():05b}" + f"{field:b}"[1:] for field in fields)
    return int(digits[:bit_count].ljust(bit_count, "0"), 2)


def _get_stamp_bit_count(kind: int) -> int:
    """Migrated stamps are below those of tick 1, or of any wall clock that is set."""
    return SUBTICK_BITS if kind in ROW_KINDS else TEXT_STAMP_BITS


def _raise_migrated_stamps(context: NodeContext) -> None:
    """Put the low stamps of format 2 above those that a restored disk of format 1 gets."""
    for key, write in context.load_records(WRITE_KEY_PREFIX, CellWrite):
        floor = 1 << _get_stamp_bit_count(write.kind) - 1
        if write.session.history_id == MIGRATED_HISTORY_ID and write.stamp < floor:
            raised = msgspec.structs.replace(write, stamp=floor + write.stamp)
            context.migrate_record(WRITE_KEY_PREFIX + key, raised)


def _read_header(header: bytes | None) -> dict[int, int]:
    """Return the entry count of each earlier stream that `header` names, by session id."""
    reader = BitReader(header or b"")
    return {
        reader.read_bits(SESSION_ID_BITS): reader.read_unsigned(1)
        for _ in range(reader.read_unsigned(1) if header else 0)
    }


def _order_streams(streams: list[_Stream]) -> list[_Stream]:
    """Put each stream after those that its header names."""
    by_id = {stream.session_id: stream for stream in streams}
    sorter: TopologicalSorter[int] = TopologicalSorter(dict.fromkeys(by_id, ()))
    for stream in streams:
        sorter.add(stream.session_id, *_read_header(stream.header))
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
        entry_counts = {stream.session_id: stream.entry_count for stream in streams}
        _store_sender(context, sender, state, entry_counts)
        messages, absent_links = _list_messages(sender, streams, bodies)
        if sender == context.address and absent_links:
            context.migrate_record(RECOVERED_LINKS_KEY, list(absent_links.items()))
        for index, message in enumerate(messages):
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


def _complete_senders(context: NodeContext) -> None:
    """Format 2 kept no entry counts of format 1; the cursors and held numbers are lower bounds."""
    held_numbers: defaultdict[tuple[int, int], int] = defaultdict(int)
    for _, entry in context.load_records(ENTRY_KEY_PREFIX, Entry):
        if isinstance(entry, Message):
            held_numbers[entry.id[:2]] = max(held_numbers[entry.id[:2]], entry.number)
    for key, state in context.load_records(SENDER_KEY_PREFIX, SenderState):
        entry_counts = {
            session_id: max(cursor, held_numbers[int(key), session_id])
            for session_id, cursor in state.cursors.items()
        }
        _store_sender(context, int(key), state, entry_counts)


def _store_sender(
    context: NodeContext, sender: int, state: SenderState, entry_counts: dict[int, int]
) -> None:
    """Add what format 1 implies to `state`. `entry_counts` are by session id, oldest first."""
    later_count = 0
    for session_id, entry_count in reversed(entry_counts.items()):
        if later_count >= RING_SIZE:
            state.evicted_numbers[session_id] = MAX_UNSIGNED
        elif entry_count + later_count > RING_SIZE:
            state.evicted_numbers[session_id] = entry_count + later_count - RING_SIZE
        later_count += max(0, entry_count - 1)  # Entry 1 of a later stream is its header.
        if state.last_session is None and state.cursors[session_id]:
            state.last_session = Session(sender, 0, session_id, MIGRATED_HISTORY_ID)
            state.is_cursor_migrated = True
    context.migrate_record(f"{SENDER_KEY_PREFIX}{sender}", state)


def _list_messages(
    sender: int,
    streams: list[_Stream],
    bodies: defaultdict[tuple[int, int], dict[int, tuple[int, bytes]]],
) -> tuple[list[Message], dict[Link, int]]:
    """Format 1 orders by number alone, so each message links to the newest for every recipient.

    A number without a body may be addressed to any reader. Also return the links to each session's
    last such number, each with the index of the first message after it.
    """
    messages: list[Message] = []
    indexes: dict[Link, int] = {}  # Oldest first. That of a held message is its own index.

    def add_link(new: Link) -> None:
        for link in list(indexes):
            if link.recipient == new.recipient and (
                link.recipient != sender or link.session_id == new.session_id
            ):
                del indexes[link]
        indexes[new] = len(messages)
        for link in [each for each in indexes if each.recipient == sender][:-MAX_ABSENT_LINK_COUNT]:
            del indexes[link]

    for stream in streams:
        session = Session(sender, 0, stream.session_id, MIGRATED_HISTORY_ID)
        last_number = 1 if stream.header else 0
        heads = [link for link in indexes if link.recipient != sender]  # They order the sessions.
        for number, (recipient, body) in sorted(bodies[sender, stream.session_id].items()):
            if number > last_number + 1:
                add_link(Link(sender, stream.session_id, number - 1))
            # The previous message to this recipient names the absent numbers before it.
            covered_index = next(
                (i for key, i in indexes.items() if key.recipient == recipient), -1
            )
            links = tuple(
                link
                for link, index in reversed(indexes.items())
                if link.recipient != sender or index > covered_index
            )
            links += tuple(
                link for link in heads if link.recipient == recipient and link not in links
            )
            add_link(Link(recipient, stream.session_id, number))
            messages.append(Message(session, number, recipient, links, body))
            last_number = number
        if stream.entry_count > last_number:
            add_link(Link(sender, stream.session_id, stream.entry_count))
    return messages, {link: index for link, index in indexes.items() if link.recipient == sender}

"""The stamps, chain ids and links of one sender's old messages.

Old messages count from 1 in each session, and none names the last message of the session before.
A holder supplies that link from what it knows. The more it knows, the higher the stamp, so the
sender's copy supersedes the others.
"""

import contextlib
from collections import defaultdict
from dataclasses import dataclass, field
from graphlib import CycleError, TopologicalSorter
from itertools import pairwise

from cellmesh.protocol.core.records import (
    CHAIN_ID_BITS,
    CONVERTED_STAMP_OFFSET,
    SESSION_ID_BITS,
    Link,
    Message,
)
from cellmesh.protocol.wire.bits import BitReader
from cellmesh.storage.conversion import old_records
from cellmesh.storage.conversion.old_records import (
    FORMAT_1_HISTORY_ID,
    OldRecords,
    RecipientLink,
    SenderState,
    Session,
    Stream,
)

FORMAT_1_RANK_COUNT = 1 << 10  # The sessions of later formats follow, by epoch.
MAX_RANK = (1 << 14) - 1
RANK_SHIFT = 34  # The rank is the leading part of a stamp.
NOT_FIRST_FLAG = 1 << RANK_SHIFT - 1  # Of a message that is not the first of its session.
MAX_RANK_DISTANCE = (1 << 6) - 1
NUMBER_BITS = 19
TIE_BREAK_BITS = 7


@dataclass
class OldRing:
    """What one disk has of one sender's messages."""

    messages: list[old_records.Message] = field(default_factory=list)
    state: SenderState = field(default_factory=SenderState)
    streams: list[Stream] = field(default_factory=list)
    sessions: list[Session] = field(default_factory=list)  # Heard, with or without a message.


def read_rings(old: OldRecords) -> dict[int, OldRing]:
    """Return the rings by sender. Those of format 1 get the form of the later formats."""
    rings = defaultdict[int, OldRing](OldRing)
    for message in old.list_values("entries/message/", old_records.Message):
        rings[message.session.owner].messages.append(message)
    for key, state in old.map_values("inbox/", SenderState).items():
        rings[int(key)].state = state
    for key, streams in old.map_values("streams/", list[Stream]).items():
        rings[int(key)].streams = streams
        rings[int(key)].state.cursors = {
            each.session_id: 0 if each.header and each.cursor == 1 else each.cursor
            for each in streams
        }
    for key, (recipient, body) in old.map_values("entry/", tuple[int, bytes]).items():
        sender, session_id, number = map(int, key.split("/"))
        ring = rings[sender]
        has_header = any(each.session_id == session_id and each.header for each in ring.streams)
        is_first = number == (2 if has_header else 1)
        links = () if is_first else (RecipientLink(sender, session_id, number - 1),)
        session = Session(sender, 0, session_id, FORMAT_1_HISTORY_ID)
        ring.messages.append(old_records.Message(session, number, recipient, links, body))
    heard_sessions = old.list_values("heard-sessions/", list[Session])
    for session in sum(heard_sessions, old.list_values("entries/session/", Session)):
        if session.owner in rings:
            rings[session.owner].sessions.append(session)
    return rings


def _list_header_sessions(header: bytes | None) -> list[int]:
    """Return the ids of the earlier streams that `header` names."""
    reader, session_ids = BitReader(header or b""), []
    for _ in range(reader.read_unsigned(1) if header else 0):
        session_ids.append(reader.read_bits(SESSION_ID_BITS))
        reader.read_unsigned(1)  # Its entry count, which its own record has too.
    return session_ids


def _compute_depths(graph: dict[int, set[int]]) -> dict[int, int]:
    """Return the length of the longest path from each session to an earlier one."""
    depths: dict[int, int] = {}
    for session_id in TopologicalSorter(graph).static_order():
        depths[session_id] = max((depths[each] + 1 for each in graph[session_id]), default=0)
    return depths


def _rank_format_1_sessions(ring: OldRing, later_ids: set[int]) -> dict[int, int]:
    """They have no epoch. Headers and links order them, and so does the order of the cursors."""
    stored_ids = [each for each in ring.state.cursors if each not in later_ids]
    graph = defaultdict[int, set[int]](set, {each: set() for each in stored_ids})
    for stream in ring.streams:
        graph[stream.session_id].update(_list_header_sessions(stream.header))
    for message in ring.messages:
        if not message.session.epoch:
            session_id = message.session.session_id
            graph[session_id].update({link.session_id for link in message.links} - {session_id})
    depths = {each: index for index, each in enumerate(graph)}
    with contextlib.suppress(CycleError):  # Holders may disagree on the order across a lost disk.
        depths = _compute_depths(graph)
        for earlier_id, later_id in pairwise(stored_ids):
            graph[later_id].add(earlier_id)
        depths = _compute_depths(graph)
    return {each: min(depth, FORMAT_1_RANK_COUNT - 1) for each, depth in depths.items()}


class RingConverter:
    def __init__(self, ring: OldRing) -> None:
        last_session = ring.state.last_session
        sessions = {each.session_id: each for each in (*ring.sessions, last_session) if each}
        sessions |= {each.session.session_id: each.session for each in ring.messages}
        later_sessions = {key: each for key, each in sessions.items() if each.epoch}
        self.ranks = _rank_format_1_sessions(ring, set(later_sessions))  # By session id.
        self.chain_ids = dict.fromkeys(self.ranks, FORMAT_1_HISTORY_ID)
        for session_id, session in later_sessions.items():
            self.ranks[session_id] = min(FORMAT_1_RANK_COUNT + session.epoch, MAX_RANK)
            self.chain_ids[session_id] = session.history_id % (1 << CHAIN_ID_BITS)
        known_links = [
            *ring.state.cursors.items(),
            *(each[:2] for each in ring.streams if each.entry_count > 1 or not each.header),
            *((each.session.session_id, each.number) for each in ring.messages),
            *(link[1:] for each in ring.messages for link in each.links),
        ]
        self.last_numbers = dict(sorted(link for link in known_links if link[1]))  # By session id.
        self.messages = sorted(map(self._convert_message, ring.messages), key=lambda m: m.rank)

    def compute_max_stamp(self, link: Link) -> int:
        """Return the stamp of a message, or an upper bound for the first of a session."""
        return self._compute_stamp(link[0], NOT_FIRST_FLAG | link[1])

    def _compute_stamp(self, session_id: int, offset: int) -> int:
        return (self.ranks[session_id] << RANK_SHIFT | offset) - CONVERTED_STAMP_OFFSET

    def _convert_message(self, old: old_records.Message) -> Message:
        session_id, number = old.session.session_id, old.number
        previous = max((link.number for link in old.links if link[1] == session_id), default=0)
        links = [link[1:] for link in old.links if link[1] != session_id][:1]
        stamp = self.compute_max_stamp((session_id, number))
        if not old.session.epoch:  # Its holders have different links. Number 1 may be a header.
            previous, links = (0 if number <= 2 and not previous else number - 1), []
        if previous:
            links.insert(0, (session_id, previous))
        is_first = number == 1 or not (previous or old.session.epoch)
        if is_first:
            stamp, links = self._link_first_message(session_id, links)
        return Message(
            old.session.owner,
            session_id,
            number,
            stamp,
            self.chain_ids[session_id],
            old.recipient,
            0 if is_first else number - previous - 1,
            tuple(links),
            old.body,
        )

    def _link_first_message(self, session_id: int, links: list[Link]) -> tuple[int, list[Link]]:
        """Return the stamp and the links. `links` has the newest message that shares a reader."""
        rank, chain_id = self.ranks[session_id], self.chain_ids[session_id]
        earlier_ids = [
            each
            for each in self.last_numbers
            if self.chain_ids.get(each) == chain_id and self.ranks[each] < rank
        ]
        if not earlier_ids:
            return self._compute_stamp(session_id, 0), links
        previous_id = max(earlier_ids, key=lambda each: (self.ranks[each], each))
        number = self.last_numbers[previous_id]
        links = [link for link in links if link[0] not in earlier_ids]
        offset = max(0, MAX_RANK_DISTANCE - (rank - self.ranks[previous_id]))
        offset = offset << NUMBER_BITS | min(number, (1 << NUMBER_BITS) - 1)
        offset = offset << TIE_BREAK_BITS | previous_id % (1 << TIE_BREAK_BITS)
        stamp = self._compute_stamp(session_id, offset << 1 | (not links))
        return stamp, [(previous_id, number), *links]

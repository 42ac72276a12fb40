"""The stamps, chain ids and links of one sender's old messages.

Old messages count from 1 in each session, and none names the last message of the session before.
A holder supplies that link from what it knows. The more it knows, the higher the stamp, and the
sender's copy supersedes all others.
"""

import contextlib
from collections import defaultdict
from dataclasses import dataclass, field
from graphlib import CycleError, TopologicalSorter
from itertools import pairwise

from cellmesh.protocol.core.records import (
    CHAIN_ID_BITS,
    CONVERTED_STAMP_OFFSET,
    MAX_LINK_COUNT,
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
RANK_BITS = 14
RANK_SHIFT = 34  # The rank is the leading part of a stamp.
NOT_FIRST_FLAG = 1 << RANK_SHIFT - 1  # Of a message that is not the first of its session.
NUMBER_BITS = 13  # Of the predecessor, in the stamp of a session's first message.
TIE_BREAK_BITS = 5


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
        header = next((each.header for each in ring.streams if each.session_id == session_id), None)
        is_first = number == (2 if header else 1)
        predecessors = _read_header(header)[::-1] if is_first else [(session_id, number - 1)]
        links = tuple(RecipientLink(sender, *link) for link in predecessors)
        session = Session(sender, 0, session_id, FORMAT_1_HISTORY_ID)
        ring.messages.append(old_records.Message(session, number, recipient, links, body))
    heard_sessions = old.list_values("heard-sessions/", list[Session])
    for session in sum(heard_sessions, old.list_values("entries/session/", Session)):
        if session.owner in rings:
            rings[session.owner].sessions.append(session)
    return rings


def _read_header(header: bytes | None) -> list[Link]:
    """Return the last entries of the earlier streams that `header` names, oldest first."""
    reader = BitReader(header or b"")
    count = reader.read_unsigned(1) if header else 0
    return [(reader.read_bits(SESSION_ID_BITS), reader.read_unsigned(1)) for _ in range(count)]


def _compute_depths(graph: dict[int, set[int]]) -> dict[int, int]:
    """Return the length of the longest path from each session to an earlier one."""
    depths: dict[int, int] = {}
    for session_id in TopologicalSorter(graph).static_order():
        depths[session_id] = max((depths[each] + 1 for each in graph[session_id]), default=0)
    return depths


def _rank_format_1_sessions(ring: OldRing, later_ids: set[int], is_own: bool) -> dict[int, int]:
    """They have no epoch. Only their sender knows their whole order; others get lower ranks.

    Another holder lists the sessions whose header it lacks in the order of their discovery.
    """
    stored_ids = [each for each in ring.state.cursors if each not in later_ids]
    graph = defaultdict[int, set[int]](set, {each: set() for each in stored_ids})
    for stream in ring.streams:
        session_ids = [*(link[0] for link in _read_header(stream.header)), stream.session_id]
        for earlier_id, later_id in pairwise(session_ids):
            graph[later_id].add(earlier_id)
    for message in ring.messages:
        if not message.session.epoch:
            owner, session_id = message.session.owner, message.session.session_id
            held_ids = {link.session_id for link in message.links if link.recipient != owner}
            graph[session_id].update(held_ids - {session_id})
    depths = dict.fromkeys(set(graph).union(*graph.values()), 0)
    with contextlib.suppress(CycleError):  # Holders may disagree on the order across a lost disk.
        depths = _compute_depths(graph)
        for earlier_id, later_id in pairwise(stored_ids) if is_own else ():
            graph[later_id].add(earlier_id)
        depths = _compute_depths(graph)
    return {each: min(depth, FORMAT_1_RANK_COUNT - 1) for each, depth in depths.items()}


class RingConverter:
    def __init__(self, ring: OldRing, is_own: bool) -> None:
        self._is_own = is_own
        last_session = ring.state.last_session
        sessions = {each.session_id: each for each in (*ring.sessions, last_session) if each}
        sessions |= {each.session.session_id: each.session for each in ring.messages}
        later_sessions = {key: each for key, each in sessions.items() if each.epoch}
        self.ranks = _rank_format_1_sessions(ring, set(later_sessions), is_own)  # By session id.
        self.chain_ids = dict.fromkeys(self.ranks, FORMAT_1_HISTORY_ID)
        for session_id, session in later_sessions.items():
            self.ranks[session_id] = min(FORMAT_1_RANK_COUNT + session.epoch, (1 << RANK_BITS) - 1)
            self.chain_ids[session_id] = session.history_id % (1 << CHAIN_ID_BITS)
        known_links = [
            *ring.state.cursors.items(),
            *(each[:2] for each in ring.streams),
            *((each.session.session_id, each.number) for each in ring.messages),
            *(link[1:] for each in ring.messages for link in each.links),
        ]
        headers = {(each.session_id, 1) for each in ring.streams if each.header}
        known_links = [link for link in known_links if link[1] and link not in headers]
        self.last_numbers = dict(sorted(known_links))  # By session id.
        self.messages = sorted(map(self._convert_message, ring.messages), key=lambda m: m.rank)

    def compute_max_stamp(self, link: Link) -> int:
        """Return the stamp of a message, or an upper bound for the first of a session."""
        return self._compute_stamp(link[0], NOT_FIRST_FLAG | link[1])

    def _compute_stamp(self, session_id: int, offset: int) -> int:
        return (self.ranks[session_id] << RANK_SHIFT | offset) - CONVERTED_STAMP_OFFSET

    def _convert_message(self, old: old_records.Message) -> Message:
        """Of the old links, keep the highest to each session. Its readers then follow the rest."""
        session_id, number = old.session.session_id, old.number
        numbers: dict[int, int] = {}  # By session id, newest first.
        for link in old.links:
            numbers[link.session_id] = max(link.number, numbers.get(link.session_id, 0))
        previous = numbers.pop(session_id, 0)
        if not old.session.epoch:  # Its holders have different links. Number 1 may be a header.
            previous, numbers = (0 if number <= 2 and not previous else number - 1), {}
        is_first = number == 1 or not (previous or old.session.epoch)
        stamp = self.compute_max_stamp((session_id, number))
        predecessor = (session_id, previous) if previous else None
        if is_first:
            stamp, predecessor = self._link_first_message(old)
        if predecessor:
            numbers.pop(predecessor[0], None)
        return Message(
            old.session.owner,
            session_id,
            number,
            stamp,
            self.chain_ids[session_id],
            old.recipient,
            0 if is_first else number - previous - 1,
            tuple(filter(None, (predecessor, *numbers.items())))[:MAX_LINK_COUNT],
            old.body,
        )

    def _link_first_message(self, old: old_records.Message) -> tuple[int, Link | None]:
        """Return its stamp, and the last known message of the preceding session."""
        session_id, ranks = old.session.session_id, self.ranks
        if old.session.epoch or self._is_own:
            earlier_ids = [
                each
                for each in sorted(self.last_numbers, key=lambda key: -ranks.get(key, 0))
                if self.chain_ids.get(each) == self.chain_ids[session_id]
                and ranks[each] < ranks[session_id]
            ]
        else:
            earlier_ids = [link[1] for link in old.links if link[1] in self.last_numbers]
        offset = int(self._is_own)
        if not earlier_ids:
            return self._compute_stamp(session_id, offset * NOT_FIRST_FLAG // 2), None
        previous_id, number = earlier_ids[0], self.last_numbers[earlier_ids[0]]
        offset = offset << RANK_BITS | ranks.get(previous_id, 0)
        offset = offset << NUMBER_BITS | min(number, (1 << NUMBER_BITS) - 1)
        offset = offset << TIE_BREAK_BITS | previous_id % (1 << TIE_BREAK_BITS)
        return self._compute_stamp(session_id, offset), (previous_id, number)

"""Compares this node's state with the digests of the root, or of its parent."""

from dataclasses import dataclass, replace

from cellmesh.protocol.replication.backlog import Priority
from cellmesh.protocol.replication.state import NodeState
from cellmesh.protocol.wire.frames import Topic

GUARD_DIGEST_COUNT = 5  # Of the root, which lack an entry that this node holds.
GUARD_COUNT = 1.5  # Of the nodes in one neighbourhood, so many offer such an entry in a round.


@dataclass(slots=True)
class Mismatch:
    since_us: int
    digest_count: int = 0  # That have differed since the last request.
    request_count: int = 0


class Comparison:
    def __init__(self, state: NodeState) -> None:
        self._state = state
        self.mismatches: dict[Topic, Mismatch] = {}
        self.matched_us: int | None = None  # When the root's digest of heads last matched.
        self.ahead_counts: dict[int, int] = {}  # The digests that lacked a sender's last entry.
        self.early_addresses: set[int] = set()  # Owners overheard since their last broadcast.
        self._digests: tuple[int | None, int | None] = (None, None)

    def compare_digests(self, digests: tuple[int | None, int | None], now_us: int) -> None:
        if digests == (None, None):
            return
        if digests[Topic.ROWS] != self._digests[Topic.ROWS]:
            self.mismatches.pop(Topic.ROWS, None)  # The root is still collecting.
        self._digests = digests
        for topic, digest in zip(Topic, digests, strict=True):
            if digest is None:
                continue
            if self._is_matched(topic, digest, now_us):
                self.mismatches.pop(topic, None)
            elif topic is Topic.HEADS or self._state.publisher.is_settled:
                self.mismatches.setdefault(topic, Mismatch(now_us)).digest_count += 1

    def review_mismatches(self) -> None:
        """Compare with the last digests again, after repair."""
        for topic, digest in zip(Topic, self._digests, strict=True):
            if topic in self.mismatches and digest == self._state.digests.compute_digest(topic):
                del self.mismatches[topic]

    def _is_matched(self, topic: Topic, digest: int, now_us: int) -> bool:
        state = self._state
        if topic is Topic.ROWS:
            return digest == state.digests.compute_digest(topic)
        senders = state.digests.match_root_heads(digest)
        if senders is None:
            return False
        self.matched_us = now_us
        self.ahead_counts = {each: self.ahead_counts.get(each, 0) + 1 for each in senders}
        for sender, count in self.ahead_counts.items():
            draw = state.context.rng.random() * len(state.neighbours.table)
            if count >= GUARD_DIGEST_COUNT and (
                draw < GUARD_COUNT or sender == state.context.address
            ):
                self.offer_last_entry(sender, now_us)
        return True

    def offer_last_entry(self, sender: int, now_us: int) -> None:
        """Queue an entry that has not been broadcast. Its sender may be dead."""
        state = self._state
        for stream in state.rings.list_streams(sender)[-1:]:
            if entry := state.rings.get_whole_entry(stream.get_id(stream.entry_count)):
                entry = replace(entry, is_backfill=False)
                state.backlog.add_item(entry, Priority.URGENT, now_us, now_us, 1)

"""Compares this node's state with the digests of the root, or of its parent."""

from dataclasses import dataclass, replace

from alternatives.rooted.replication.backlog import Priority
from alternatives.rooted.replication.state import NodeState
from alternatives.rooted.wire.frames import Topic

MAX_ROWLESS_COUNT = 3  # The root withholds its digest of the rows while any row waits.
GUARD_DIGEST_COUNT = 5  # Of the root, which lack an entry that this node holds.
GUARD_REQUEST_COUNT = 4
GUARD_COUNT = 1.5  # Of the nodes in one neighbourhood, so many offer such an entry in a round.
REPEATER_CROWD_SIZE = 6
MAX_DOUBLING_COUNT = 4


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
        # Senders whose last entry is own or overheard, and has been in no broadcast.
        self.unconfirmed_senders = {state.context.address}
        self._guard_counts: dict[int, int] = {}  # By sender: the draws since the last offer.
        self._rowless_count = 0
        self._digests: tuple[int | None, int | None] = (None, None)

    def compare_digests(self, digests: tuple[int | None, int | None], now_us: int) -> None:
        if digests == (None, None):
            return
        heads_digest, rows_digest = digests
        self._rowless_count = (self._rowless_count + 1) * (rows_digest is None)
        if rows_digest is None and self._rowless_count <= MAX_ROWLESS_COUNT:
            rows_digest = self._digests[Topic.ROWS]
        if rows_digest != self._digests[Topic.ROWS]:
            self.mismatches.pop(Topic.ROWS, None)  # The root is still collecting.
        self._digests = (heads_digest, rows_digest)
        for topic, digest in zip(Topic, digests, strict=True):
            if digest is None:
                continue
            if self._is_matched(topic, digest, now_us):
                self.mismatches.pop(topic, None)
            elif topic is Topic.HEADS or self._state.publisher.is_settled:
                mismatch = self.mismatches.setdefault(topic, Mismatch(now_us))
                mismatch.digest_count += 1
                # Repair from the neighbours has not ended it, so this node may be ahead.
                if topic is Topic.HEADS and mismatch.request_count >= GUARD_REQUEST_COUNT:
                    for sender in sorted(self.unconfirmed_senders):
                        self._guard_counts.pop(sender, None)  # It may as well be behind.
                        self._guard_entry(sender, now_us)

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
            if count >= GUARD_DIGEST_COUNT:
                self._guard_entry(sender, now_us)
        self.unconfirmed_senders = set(senders)
        self._guard_counts = {
            key: each for key, each in self._guard_counts.items() if key in senders
        }
        return True

    def _guard_entry(self, sender: int, now_us: int) -> None:
        """Few neighbours may hold the entry, so the probability doubles until this node sends."""
        state, context = self._state, self._state.context
        crowd_size = REPEATER_CROWD_SIZE if state.can_collect else len(state.neighbours.table)
        doubling_count = self._guard_counts.pop(sender, 0)
        if (
            sender == context.address
            or context.rng.random() * (1 + crowd_size) < GUARD_COUNT * 2**doubling_count
        ):
            self.offer_last_entry(sender, now_us)
        else:
            self._guard_counts[sender] = min(doubling_count + 1, MAX_DOUBLING_COUNT)

    def offer_last_entry(self, sender: int, now_us: int, send_count: int = 1) -> None:
        """Queue an entry that has not been broadcast. Its sender may be dead."""
        state = self._state
        for stream in state.rings.list_streams(sender)[-1:]:
            if entry := state.rings.get_whole_entry(stream.get_id(stream.entry_count)):
                entry = replace(entry, is_backfill=False)
                state.backlog.add_item(entry, Priority.URGENT, now_us, now_us, send_count)

"""Notices what this node lacks, and asks one neighbour for it."""

from dataclasses import dataclass, replace

from cellmesh.protocol.context import NEVER_US
from cellmesh.protocol.mail.missing import MissingEntry
from cellmesh.protocol.replication.backlog import Priority
from cellmesh.protocol.replication.gap import Gap
from cellmesh.protocol.replication.intake import Intake
from cellmesh.protocol.replication.state import NodeState
from cellmesh.protocol.wire.frames import (
    SALT_BITS,
    SESSION_TAG_BITS,
    Content,
    Interval,
    MissingRange,
    Request,
    Summary,
    Topic,
)

MAX_ADDRESS_COUNT = 40
MAX_RANGE_COUNT = 10
MANY_ROW_COUNT = 6
MAX_BUCKET_COUNTS = (32, 48)  # By topic.
OWNERS_PER_BUCKET = (3, 1)
PROMPT_ATTEMPT_COUNT = 4  # In rounds, so many near requests have no backoff and start no search.
INTERVAL_ATTEMPT_COUNT = 2  # Later requests for one mismatch carry hashes.
GUARD_DIGEST_COUNT = 5  # Of the root, which lack an entry that this node holds.
GUARD_COUNT = 1.5  # Of the nodes in one neighbourhood, so many offer such an entry in a round.
MAX_BACKOFF_FACTOR = 6
MAX_RELAY_BACKOFF_FACTOR = 2  # Under carrier sense, a whole subtree waits for a relay.


@dataclass(slots=True)
class Mismatch:
    since_us: int
    is_confirmed: bool = False  # It has outlasted the time that an update takes.
    request_count: int = 0


class Requester:
    def __init__(self, state: NodeState, intake: Intake) -> None:
        self._state = state
        self._context = state.context
        self._intake = intake
        self._mismatches: dict[Topic, Mismatch] = {}
        self._next_request_us = 0
        self._awaits_reply = False
        self._backoff_us = 0  # After the wait for the reply.
        self._root_digests: tuple[int | None, int | None] = (None, None)
        self.gap = Gap()
        self._matched_us: int | None = None  # When the root's digest of heads last matched.
        self._ahead_counts: dict[int, int] = {}  # The digests that lacked a sender's last entry.
        self._lacking_us: dict[int, int] = {}  # Owners with a broadcast record that has no base.
        self._progress_us = 0  # What repair has shown to be missing will not come by a repeat.
        self._jitter = state.context.rng.random()
        self.attempt_count = 0  # Requests since the last one that brought anything.
        self.mutual_request: Request | None = None  # Owed to a neighbour; it has no hashes yet.

    @property
    def _grace_us(self) -> int:
        """Return how long repeats may still bring what is missing."""
        schedule = self._state.schedule
        if schedule is not None:
            return int(schedule.period_us * 1.6)
        crowd_size = 0 if self._state.router.is_relay else len(self._state.neighbours.table)
        return self._context.scale_delay_us(3 + self._jitter * (1 + crowd_size / 3))

    def note_broadcast(self, content: Content, now_us: int) -> None:
        """Take a frame of the root whose records have been merged."""
        if self._state.schedule is not None:
            self.gap.note_broadcast(self._state.schedule.period_us, now_us)
        if unresolved_us := self._intake.unresolved_us:
            # A neighbour has no better base than a complete record of the same frame.
            addresses = {each.address for each in content.records if each.address in unresolved_us}
            addresses -= {each.address for each in content.records if each.session is not None}
            for address in sorted(addresses):
                self._lacking_us.setdefault(address, now_us)

    def note_near_request(self, request: Request, now_us: int) -> None:
        """Wait for the reply to a neighbour that lacks the same."""
        own_ranges = {each[:3] for each in self._list_ranges()}
        is_shared = any(each[:3] in own_ranges for each in request.ranges)
        is_shared |= any(each in self._lacking_us for each in request.addresses)
        for interval in request.intervals:
            start_us = now_us - interval.start_age_us - self._grace_us // 2
            if interval.topic is Topic.HEADS:
                is_shared |= self.lacks_messages and start_us <= (self._matched_us or 0)
            elif self.gap.times_us and start_us <= self.gap.times_us.start:
                is_shared = True
                self.gap.note_request(request.server)
        if is_shared and not self._awaits_reply and request.server != self._context.address:
            self._awaits_reply, self._backoff_us = True, max(0, self._next_request_us - now_us)
            self._next_request_us = max(self._next_request_us, now_us + self._grace_us)

    def add_absent_owners(self, now_us: int) -> None:
        """A radio that hears no broadcast cannot tell what it has missed."""
        context, records = self._context, self._state.replica.records
        absent = [
            each
            for each in context.network.roster
            if records[each] is None and each != context.address
        ]
        for address in context.rng.sample(absent, min(len(absent), MAX_ADDRESS_COUNT)):
            self._intake.unresolved_us.setdefault(address, now_us)
            self._lacking_us.setdefault(address, now_us)

    def compare_digests(self, digests: tuple[int | None, int | None], now_us: int) -> None:
        """Take the digests of the parent, or in rounds of the root."""
        state, self._root_digests = self._state, digests
        for topic, digest in zip(Topic, digests, strict=True):
            if digest is None:
                continue
            if self._is_matched(topic, digest, now_us):
                self._mismatches.pop(topic, None)
                if not self._mismatches and not state.inbox.missing_entries:
                    self.attempt_count = 0
                continue
            if topic is Topic.ROWS and not state.publisher.is_settled:
                continue
            mismatch = self._mismatches.setdefault(topic, Mismatch(now_us))
            mismatch.is_confirmed |= now_us - mismatch.since_us >= self._grace_us
            mismatch.is_confirmed |= state.schedule is None and state.router.is_relay

    def _is_matched(self, topic: Topic, digest: int, now_us: int) -> bool:
        state = self._state
        if topic is Topic.ROWS or state.schedule is None:
            return digest == state.digests.compute_digest(topic)
        senders = state.digests.match_root_heads(digest)
        if senders is None:
            return False
        self._matched_us = now_us
        self._ahead_counts = {each: self._ahead_counts.get(each, 0) + 1 for each in senders}
        for sender, count in self._ahead_counts.items():
            if count >= GUARD_DIGEST_COUNT:
                self._guard_entry(sender, now_us)
        return True

    def _guard_entry(self, sender: int, now_us: int) -> None:
        """A few holders offer an entry that has not reached the root. Its sender may be dead."""
        state, streams = self._state, self._state.rings.list_streams(sender)
        entry = state.rings.get_whole_entry(streams[-1].get_id(streams[-1].entry_count))
        draw = self._context.rng.random() * len(state.neighbours.table)
        if entry and (draw < GUARD_COUNT or sender == self._context.address):
            entry = replace(entry, is_backfill=False)
            state.backlog.add_item(entry, Priority.URGENT, now_us, now_us, 1)

    def note_progress(self, now_us: int) -> None:
        """Take repair that brought something; more of it may follow."""
        self.attempt_count, self._progress_us = 0, now_us
        if self._state.schedule is None:
            self._next_request_us = now_us + self._grace_us // 2
            return
        self._next_request_us = self._backoff_us = 0
        for topic, digest in zip(Topic, self._root_digests, strict=True):
            if digest is not None and digest == self._state.digests.compute_digest(topic):
                self._mismatches.pop(topic, None)

    def begin_round(self, polls_end_us: int) -> None:
        """The reply to a near request of the last round comes in this round's polls."""
        unresolved_us = self._intake.unresolved_us
        if unresolved_us or self._lacking_us:
            # A record that was only overheard on its way to the root is no reason to ask.
            self._lacking_us = {
                key: us for key, us in self._lacking_us.items() if key in unresolved_us
            }
            self._intake.unresolved_us = dict(self._lacking_us)
        if self._awaits_reply:
            self._awaits_reply = False
            self._next_request_us = polls_end_us + self._backoff_us

    def postpone_request(self, now_us: int) -> None:
        """Take a neighbour's request, whose broadcast reply may serve this node too."""
        self._next_request_us = max(self._next_request_us, now_us + self._grace_us)

    def get_due_us(self) -> int:
        due_us = min(
            (missing.since_us for missing in self._list_missing_entries()), default=NEVER_US
        )
        state = self._state
        if state.schedule is None or state.router.is_root:
            due_us = min(due_us, next(iter(self._intake.unresolved_us.values()), NEVER_US))
        if due_us > self._progress_us or state.schedule is None:
            due_us += self._grace_us
        if state.schedule is not None and not state.router.is_root:
            due_us = 0 if self._list_addresses() or self.gap.times_us else due_us
        if any(mismatch.is_confirmed for mismatch in self._mismatches.values()):
            due_us = 0
        return max(due_us, self._next_request_us)

    @property
    def lacks_messages(self) -> bool:
        mismatch = self._mismatches.get(Topic.HEADS)
        return bool((mismatch and mismatch.is_confirmed) or self._list_missing_entries())

    @property
    def is_urgent(self) -> bool:
        """Whether it lacks more than a few rows, which can wait for a common request."""
        return (
            self.lacks_messages
            or bool(self._mismatches or self.gap.times_us)
            or len(self._lacking_us) >= MANY_ROW_COUNT
        )

    def get_entry_source(self) -> int | None:
        """Return the neighbour that told of an entry that is missing, on every other attempt."""
        missing = self._list_missing_entries()
        state = self._state
        starts_with_parent = state.schedule is None and not state.router.is_relay
        if not missing or (missing[0].request_count + starts_with_parent) % 2:
            return None
        return self._intake.head_sources.get(missing[0].id.sender)

    def build_request(
        self, server: int, address_count: int = MAX_ADDRESS_COUNT, now_us: int | None = None
    ) -> Request:
        """With `now_us`, it names the times in which it missed broadcasts, in place of hashes."""
        topics = [topic for topic, mismatch in self._mismatches.items() if mismatch.is_confirmed]
        intervals: list[Interval] = []
        if now_us is not None:
            if self.gap.times_us:
                intervals.append(self.gap.describe_interval(now_us))
            if (
                Topic.HEADS in topics
                and self._mismatches[Topic.HEADS].request_count % 4 < INTERVAL_ATTEMPT_COUNT
                and self._matched_us is not None
            ):
                topics.remove(Topic.HEADS)
                intervals.append(Interval(Topic.HEADS, now_us - self._matched_us))
        summaries = tuple(map(self._summarize, topics))
        addresses = tuple(sorted(self._list_addresses()[:address_count]))
        is_mutual = bool(summaries) and (self._state.schedule is None or self.attempt_count > 0)
        return Request(
            server, addresses, self._list_ranges(), summaries, is_mutual, tuple(intervals)
        )

    def _list_addresses(self) -> list[int]:
        state, unresolved_us = self._state, self._intake.unresolved_us
        if state.schedule is None or state.router.is_root:
            return list(unresolved_us)
        return [each for each in self._lacking_us if each in unresolved_us]

    def _list_ranges(self) -> tuple[MissingRange, ...]:
        return tuple(
            MissingRange(
                each.id.sender,
                each.id.session_id % (1 << SESSION_TAG_BITS),
                each.id.number,
                each.entry_count,
            )
            for each in self._list_missing_entries()
        )

    def build_mutual_request(self) -> Request | None:
        request = self.mutual_request
        return request and Request(
            request.server, summaries=tuple(self._summarize(s.topic) for s in request.summaries)
        )

    def note_request_sent(
        self, request: Request, interval_us: int, now_us: int, is_near: bool = False
    ) -> None:
        owed = self.mutual_request
        if owed and not request.is_mutual and request.server == owed.server:
            self.mutual_request = None
            return
        is_prompt = is_near and self.attempt_count < PROMPT_ATTEMPT_COUNT
        for missing in self._list_missing_entries():
            missing.request_count += not is_prompt
            missing.requested_us = now_us
        unresolved_us = self._intake.unresolved_us
        for address in request.addresses:  # The owner's next record renews the need.
            if unresolved_us.pop(address, None) is not None and self.attempt_count < 3:
                unresolved_us[address] = now_us
        if self.gap.times_us:
            self.gap.note_request(request.server)
        topics = [each.topic for each in request.summaries]
        for topic in topics + [
            each.topic for each in request.intervals if each.topic is Topic.HEADS
        ]:
            if (mismatch := self._mismatches.get(topic)) is not None:
                mismatch.is_confirmed = False
                mismatch.request_count += 1
        self.attempt_count += 1
        self._jitter = self._context.rng.random()
        is_backbone = self._state.schedule is None and self._state.router.is_relay
        max_factor = MAX_RELAY_BACKOFF_FACTOR if is_backbone else MAX_BACKOFF_FACTOR
        free_count = 0 if self._state.schedule is None else PROMPT_ATTEMPT_COUNT
        factor = min(max(1, self.attempt_count - free_count), max_factor) * (
            0.75 + self._jitter / 2
        )
        self._next_request_us = now_us + int(interval_us * factor)
        self._awaits_reply = is_near
        self._backoff_us = 0 if is_prompt else int(interval_us * factor)

    def _list_missing_entries(self) -> list[MissingEntry]:
        entries = [
            each for each in self._state.inbox.missing_entries.values() if each.should_request
        ]
        entries.sort(key=lambda each: (each.request_count, not each.is_blocking))
        return entries[:MAX_RANGE_COUNT]

    def _summarize(self, topic: Topic) -> Summary:
        digests = self._state.digests
        owner_count = len(digests.list_hashes(topic))
        bucket_count = min(owner_count // OWNERS_PER_BUCKET[topic] + 4, MAX_BUCKET_COUNTS[topic])
        return digests.summarize(topic, self._context.rng.getrandbits(SALT_BITS), bucket_count)

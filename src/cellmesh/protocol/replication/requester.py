"""Decides when to ask a neighbour, and for what.

A node that has missed no broadcast probably lacks only what all others lack too. The root and the
repeaters then fetch that once, so a radio is slow to ask for it.
"""

from cellmesh.protocol.context import NEVER_US, SECOND_US
from cellmesh.protocol.mail.missing import MissingEntry
from cellmesh.protocol.replication.absence import Absence
from cellmesh.protocol.replication.comparison import Comparison
from cellmesh.protocol.replication.intake import Intake
from cellmesh.protocol.replication.row_needs import RowNeeds
from cellmesh.protocol.replication.state import NodeState
from cellmesh.protocol.wire.frames import (
    SALT_BITS,
    SESSION_TAG_BITS,
    Content,
    Entry,
    Interval,
    MissingRange,
    Request,
    Summary,
    Topic,
)

MAX_ADDRESS_COUNT = 40
MAX_RANGE_COUNT = 10
MAX_BUCKET_COUNTS = (32, 48)  # By topic.
MAX_NEAR_BUCKET_COUNTS = (48, 96)
OWNERS_PER_BUCKET = (3, 1)
GRACE_ROUNDS = 1.6
SHARED_GRACE_ROUNDS = 3  # By then the root has begun its search for an entry that it lacks too.
SEARCH_SILENCE_US = 55 * SECOND_US  # A search repeats its notice more often than this.
LOST_SILENCE_US = 700 * SECOND_US
SHARED_REQUEST_COUNT = 3  # Of all radios in the first round of a shared mismatch; then it doubles.
ROWS_URGENCY = 0.6  # Hashes of the rows fill several slots.
AHEAD_URGENCY = 0.15  # A row that was only overheard probably explains the mismatch.
BULK_ENTRY_COUNT = 4
PROMPT_ATTEMPT_COUNT = (
    4  # In rounds, so many requests of a reader have no backoff and start no search.
)
INTERVAL_ATTEMPT_COUNT = 3  # After each such number of requests for a mismatch, one has hashes.
MAX_BACKOFF_FACTOR = 6
MAX_RELAY_BACKOFF_FACTOR = 2  # Under carrier sense, a whole subtree waits for a relay.


class Requester:
    def __init__(self, state: NodeState, intake: Intake) -> None:
        self._state = state
        self._context = state.context
        self._intake = intake
        self.comparison = Comparison(state)
        self.absence = Absence()
        self._row_needs = RowNeeds(state, intake)
        self._next_request_us = 0
        self._awaits_reply = False
        self._backoff_us = 0  # After the wait for the reply.
        self._bulk_end_us = 0  # Until then, the root is merging the messages of two partitions.
        self._progress_us = 0  # What repair has shown to be missing will not come by a repeat.
        self._reviewed_us = 0  # The last broadcast, digest or start of a round.
        self._jitter = state.context.rng.random()
        self.attempt_count = 0  # Requests since the last one that brought anything.
        self.mutual_request: Request | None = None  # Owed to a neighbour; it has no hashes yet.

    @property
    def _grace_us(self) -> int:
        """Return how long repeats may still bring what is missing."""
        schedule = self._state.schedule
        if schedule is not None:
            return int(schedule.period_us * GRACE_ROUNDS)
        crowd_size = 0 if self._state.router.is_relay else len(self._state.neighbours.table)
        return self._context.scale_delay_us(3 + self._jitter * (1 + crowd_size / 3))

    @property
    def _is_reader(self) -> bool:
        """Whether this node follows the rounds of another."""
        return self._state.schedule is not None and not self._state.router.is_root

    def note_broadcast(self, content: Content, now_us: int) -> None:
        """Take a frame of the root whose records have been merged."""
        if self._state.schedule is not None:
            self.absence.note_broadcast(
                self._state.router.root, self._state.schedule.period_us, now_us
            )
            self._row_needs.note_broadcast(content.records)
            self.comparison.early_addresses -= {each.address for each in content.records}
            backfill_count = sum(
                isinstance(each, Entry) and each.is_backfill for each in content.items
            )
            if backfill_count >= BULK_ENTRY_COUNT or (
                content.request and content.request.summaries
            ):
                self._bulk_end_us = now_us + 2 * self._grace_us

    def compare_digests(self, digests: tuple[int | None, int | None], now_us: int) -> None:
        """Take the digests of the parent, or in rounds of the root."""
        self._reviewed_us = now_us
        self.comparison.compare_digests(digests, now_us)
        if not (self.comparison.mismatches or self._state.inbox.missing_entries):
            self.attempt_count *= self._is_reader and bool(self.absence.times_us)

    def begin_round(self, polls_end_us: int, now_us: int) -> None:
        """The reply to a near request of the last round comes in this round's polls."""
        self._reviewed_us = now_us
        self._row_needs.begin_round(now_us)
        if self._awaits_reply:
            self._awaits_reply = False
            self._next_request_us = polls_end_us + self._backoff_us

    def note_progress(self, now_us: int) -> None:
        """Take repair that brought something; more of it may follow."""
        self.attempt_count, self._progress_us = 0, now_us
        if self._state.schedule is None:
            self._next_request_us = now_us + self._grace_us // 2
        else:
            self._next_request_us = self._backoff_us = 0
            self.comparison.review_mismatches()

    def postpone_request(self, now_us: int) -> None:
        """Take a neighbour's request, whose broadcast reply may serve this node too."""
        self._next_request_us = max(self._next_request_us, now_us + self._grace_us)

    def note_near_request(self, request: Request, now_us: int) -> None:
        """Wait for the reply to a near neighbour that lacks the same."""
        own_ranges = {each[:3] for each in self._list_ranges()}
        own_addresses = self._list_addresses()[:MAX_ADDRESS_COUNT]
        is_same = any(each[:3] in own_ranges for each in request.ranges)
        is_same |= 2 * len(set(own_addresses) & set(request.addresses)) > len(own_addresses)
        for interval in request.intervals:
            start_us = now_us - interval.start_age_us - self._grace_us // 2
            if interval.topic is Topic.HEADS:
                is_same |= self.lacks_messages and start_us <= (self.comparison.matched_us or 0)
            elif self.absence.times_us and start_us <= self.absence.times_us.start:
                is_same = True
                self.absence.note_request(request.server)
        if is_same and not self._awaits_reply and request.server != self._context.address:
            self._awaits_reply, self._backoff_us = True, max(0, self._next_request_us - now_us)
            self.postpone_request(now_us)

    def get_due_us(self) -> int:
        if self._is_reader:
            has_need = self.get_urgency() > 0
            return self._next_request_us if has_need else NEVER_US
        times_us = [missing.since_us for missing in self._list_missing_entries()]
        due_us = min(*times_us, next(iter(self._intake.unresolved_us.values()), NEVER_US), NEVER_US)
        return max(0 if self._list_topics() else due_us + self._grace_us, self._next_request_us)

    def get_urgency(self) -> float:
        """Return the probability with which a reader in rounds asks in this round."""
        state = self._state
        if self.absence.times_us or self._list_missing_entries():
            return 1
        urgency = self._row_needs.get_urgency()
        for topic in self._list_topics():
            mismatch = self.comparison.mismatches[topic]
            if topic is Topic.ROWS:
                is_ahead = bool(self.comparison.early_addresses)
                urgency += (AHEAD_URGENCY if is_ahead else ROWS_URGENCY) / (
                    1 + mismatch.request_count // 3
                )
                continue
            if state.can_collect or not self.is_mismatch_shared:
                return 1
            round_count = min(
                (self._reviewed_us - mismatch.since_us) / self._grace_us * GRACE_ROUNDS, 16
            )
            urgency += SHARED_REQUEST_COUNT * 2**round_count / len(self._context.network.roster)
        return urgency

    @property
    def lacks_messages(self) -> bool:
        return Topic.HEADS in self._list_topics() or bool(self._list_missing_entries())

    @property
    def needs_root(self) -> bool:
        return self.lacks_messages or bool(self._row_needs.list_shared_addresses())

    @property
    def needs_comparison(self) -> bool:
        """Whether only an exchange of hashes with the root can tell who lacks what."""
        return Topic.HEADS in self._list_topics() and (
            self.is_mismatch_shared or self.attempt_count > PROMPT_ATTEMPT_COUNT
        )

    def get_entry_source(self) -> int | None:
        """Return the neighbour that told of an entry that is missing, on every other attempt."""
        missing = self._list_missing_entries()
        state = self._state
        starts_with_parent = state.schedule is None and not state.router.is_relay
        if not missing or (missing[0].request_count + starts_with_parent) % 2:
            return None
        return self._intake.head_sources.get(missing[0].id.sender)

    def build_request(self, server: int, address_count: int = MAX_ADDRESS_COUNT) -> Request:
        """A neighbour in rounds is told when broadcasts were missed, in place of hashes."""
        state, topics, candidates = self._state, self._list_topics(), self._list_addresses()
        is_local = self._is_reader and server != state.router.root
        intervals = self._list_intervals() if is_local else []
        if any(each.topic is Topic.HEADS for each in intervals):
            topics.remove(Topic.HEADS)
        if self._is_reader and not is_local:
            candidates = self._row_needs.list_shared_addresses()  # All readers pay for the reply.
        is_near = is_local and not state.directory.is_repeater(server)
        summaries = tuple(
            self._summarize(each, MAX_NEAR_BUCKET_COUNTS if is_near else MAX_BUCKET_COUNTS)
            for each in topics
        )
        if is_near:  # Only a parent passes on what it learns.
            is_mutual = state.router.parent is not None and state.router.parent.address == server
        else:
            is_mutual = state.schedule is None or self.attempt_count > 0 or self.is_mismatch_shared
        return Request(
            server,
            tuple(sorted(candidates[:address_count])),
            self._list_ranges(),
            summaries,
            is_mutual and bool(summaries),
            tuple(intervals),
        )

    def _list_intervals(self) -> list[Interval]:
        """The ages hold for a request that is sent at any time in this round."""
        now_us, matched_us = self._reviewed_us + self._grace_us // 2, self.comparison.matched_us
        intervals = [self.absence.describe_interval(now_us)] if self.absence.times_us else []
        if (
            Topic.HEADS in self._list_topics()
            and self.comparison.mismatches[Topic.HEADS].request_count % (INTERVAL_ATTEMPT_COUNT + 1)
            < INTERVAL_ATTEMPT_COUNT
            and matched_us is not None
        ):
            intervals.append(Interval(Topic.HEADS, now_us - matched_us))
        return intervals

    def build_mutual_request(self) -> Request | None:
        request = self.mutual_request
        return request and Request(
            request.server,
            summaries=tuple(self._summarize(s.topic, MAX_BUCKET_COUNTS) for s in request.summaries),
        )

    def note_request_sent(
        self, request: Request, interval_us: int, now_us: int, is_near: bool = False
    ) -> None:
        state, owed = self._state, self.mutual_request
        if owed and not (request.is_mutual or is_near) and request.server == owed.server:
            self.mutual_request = None
            return
        is_prompt = self._is_reader and self.attempt_count < PROMPT_ATTEMPT_COUNT
        for missing in self._list_missing_entries():
            missing.request_count += not is_prompt
            missing.requested_us = now_us
        self._note_addresses_sent(request.addresses, now_us)
        if self.absence.times_us:
            self.absence.note_request(request.server)
        for topic in self._list_topics():
            mismatch = self.comparison.mismatches[topic]
            mismatch.digest_count = 0
            mismatch.request_count += 1
        self.attempt_count += 1
        self._jitter = self._context.rng.random()
        is_backbone = state.schedule is None and state.router.is_relay
        max_factor = MAX_RELAY_BACKOFF_FACTOR if is_backbone else MAX_BACKOFF_FACTOR
        free_count = 0 if state.schedule is None else PROMPT_ATTEMPT_COUNT
        factor = min(max(1, (self.attempt_count - free_count) / (1 + self._is_reader)), max_factor)
        delay_us = int(interval_us * factor * (0.75 + self._jitter / 2))
        if is_prompt:
            delay_us = min(delay_us, self._grace_us)
        self._next_request_us, self._awaits_reply = now_us + delay_us, is_near
        self._backoff_us = 0 if is_prompt else delay_us

    def _note_addresses_sent(self, addresses: tuple[int, ...], now_us: int) -> None:
        if self._is_reader:
            self._row_needs.note_request(addresses)
            return
        unresolved_us = self._intake.unresolved_us
        for address in addresses:  # The owner's next record renews the need.
            if unresolved_us.pop(address, None) is not None and self.attempt_count < 3:
                unresolved_us[address] = now_us

    @property
    def is_mismatch_shared(self) -> bool:
        """Whether the heads differ from the root's although no broadcast was missed."""
        return Topic.HEADS in self.comparison.mismatches and not self._has_missed_since(
            self.comparison.matched_us or 0
        )

    def _has_missed_since(self, since_us: int) -> bool:
        schedule = self._state.schedule
        return schedule is None or self.absence.has_missed_since(
            since_us, schedule.period_us, self._reviewed_us
        )

    def _list_topics(self) -> list[Topic]:
        """Return the topics whose mismatch has outlasted the time that an update takes."""
        state = self._state
        is_backbone = state.schedule is None and state.router.is_relay
        return [
            topic
            for topic, mismatch in self.comparison.mismatches.items()
            if mismatch.digest_count
            and self._reviewed_us >= self._bulk_end_us
            and (
                is_backbone
                or (
                    state.is_core and (self.comparison.matched_us or 0) < state.router.root_since_us
                )
                or self._reviewed_us - mismatch.since_us >= self._grace_us
                or (self._is_reader and topic is Topic.HEADS and not self.is_mismatch_shared)
            )
        ]

    def _list_addresses(self) -> list[int]:
        return (
            self._row_needs.list_addresses() if self._is_reader else [*self._intake.unresolved_us]
        )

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

    def _list_missing_entries(self) -> list[MissingEntry]:
        entries = [
            each
            for each in self._state.inbox.missing_entries.values()
            if each.should_request and (not self._is_reader or self._is_held_nearby(each))
        ]
        entries.sort(key=lambda each: (each.request_count, not each.is_blocking))
        return entries[:MAX_RANGE_COUNT]

    def _is_held_nearby(self, missing: MissingEntry) -> bool:
        """Return whether the root has probably broadcast the entry."""
        if self._reviewed_us < self._bulk_end_us:
            return False
        silence_us = LOST_SILENCE_US if missing.is_lost else SEARCH_SILENCE_US
        if self._reviewed_us - missing.announced_us < silence_us:
            return missing.is_blocking and missing.is_lost
        if missing.id.sender in self.comparison.ahead_counts:
            return False
        wait_us = int(self._grace_us * SHARED_GRACE_ROUNDS / GRACE_ROUNDS)
        return (
            missing.since_us <= self._progress_us
            or self._reviewed_us - missing.since_us > wait_us
            or self._has_missed_since(missing.since_us - wait_us)
        )

    def _summarize(self, topic: Topic, max_counts: tuple[int, int]) -> Summary:
        digests = self._state.digests
        owner_count = len(digests.list_hashes(topic))
        bucket_count = min(owner_count // OWNERS_PER_BUCKET[topic] + 4, max_counts[topic])
        return digests.summarize(topic, self._context.rng.getrandbits(SALT_BITS), bucket_count)

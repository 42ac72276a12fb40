"""Notices what this node lacks, and asks one neighbour for it."""

from dataclasses import dataclass

from cellmesh.protocol.context import NEVER_US
from cellmesh.protocol.mail.missing import MissingEntry
from cellmesh.protocol.replication.intake import Intake
from cellmesh.protocol.replication.state import NodeState
from cellmesh.protocol.wire.frames import (
    SALT_BITS,
    SESSION_TAG_BITS,
    MissingRange,
    Request,
    Summary,
    Topic,
)

MAX_ADDRESS_COUNT = 40
MAX_RANGE_COUNT = 10
MAX_BUCKET_COUNTS = (32, 48)  # By topic.
OWNERS_PER_BUCKET = (3, 1)
MAX_BACKOFF_FACTOR = 6
MAX_RELAY_BACKOFF_FACTOR = 2  # Under carrier sense, a whole subtree waits for a relay.


@dataclass(slots=True)
class Mismatch:
    since_us: int
    is_confirmed: bool = False  # It has outlasted the time that an update takes.


class Requester:
    def __init__(self, state: NodeState, intake: Intake) -> None:
        self._state = state
        self._context = state.context
        self._intake = intake
        self._mismatches: dict[Topic, Mismatch] = {}
        self._next_request_us = 0
        self._jitter = state.context.rng.random()
        self.attempt_count = 0  # Requests since the last one that brought anything.
        self.progress_count = 0
        self.mutual_request: Request | None = None  # Owed to a neighbour; it has no hashes yet.

    @property
    def _grace_us(self) -> int:
        """Return how long repeats may still bring what is missing."""
        schedule = self._state.schedule
        if schedule is not None:
            return int(schedule.period_us * 1.6)
        crowd_size = 0 if self._state.router.is_relay else len(self._state.neighbours.table)
        return self._context.scale_delay_us(3 + self._jitter * (1 + crowd_size / 3))

    def compare_digests(self, digests: tuple[int | None, int | None], now_us: int) -> None:
        """Take the digests of the parent, or in rounds of the root."""
        state = self._state
        for topic, digest in zip(Topic, digests, strict=True):
            if digest is None:
                continue
            pair = (digest, state.digests.compute_digest(topic))
            if pair[0] == pair[1]:
                self._mismatches.pop(topic, None)
                if not self._mismatches and not state.inbox.missing_entries:
                    self.attempt_count = 0
                continue
            if topic is Topic.ROWS and not state.publisher.is_settled:
                continue
            mismatch = self._mismatches.setdefault(topic, Mismatch(now_us))
            mismatch.is_confirmed |= now_us - mismatch.since_us >= self._grace_us
            mismatch.is_confirmed |= state.schedule is None and state.router.is_relay

    def note_progress(self, now_us: int) -> None:
        """Take repair that brought something; more of it may follow."""
        self.attempt_count = 0
        self.progress_count += 1
        schedule = self._state.schedule
        delay_us = self._grace_us // 2 if schedule is None else schedule.period_us
        self._next_request_us = now_us + delay_us

    def postpone_request(self, now_us: int) -> None:
        """Take a neighbour's request, whose broadcast reply may serve this node too."""
        self._next_request_us = max(self._next_request_us, now_us + self._grace_us)

    def get_due_us(self) -> int:
        due_us = min(
            (missing.since_us for missing in self._list_missing_entries()), default=NEVER_US
        )
        if self._intake.unresolved_us:
            due_us = min(due_us, next(iter(self._intake.unresolved_us.values())))
        due_us += self._grace_us
        if any(mismatch.is_confirmed for mismatch in self._mismatches.values()):
            due_us = 0
        return max(due_us, self._next_request_us)

    @property
    def lacks_messages(self) -> bool:
        mismatch = self._mismatches.get(Topic.HEADS)
        return bool((mismatch and mismatch.is_confirmed) or self._list_missing_entries())

    def get_entry_source(self) -> int | None:
        """Return the neighbour that told of an entry that is missing, on every other attempt."""
        missing = self._list_missing_entries()
        state = self._state
        starts_with_parent = state.schedule is None and not state.router.is_relay
        if not missing or (missing[0].request_count + starts_with_parent) % 2:
            return None
        return self._intake.head_sources.get(missing[0].id.sender)

    def build_request(self, server: int, address_count: int = MAX_ADDRESS_COUNT) -> Request:
        ranges = tuple(
            MissingRange(
                each.id.sender,
                each.id.session_id % (1 << SESSION_TAG_BITS),
                each.id.number,
                each.entry_count,
            )
            for each in self._list_missing_entries()
        )
        summaries = tuple(
            self._summarize(topic)
            for topic, mismatch in self._mismatches.items()
            if mismatch.is_confirmed
        )
        addresses = sorted(list(self._intake.unresolved_us)[:address_count])
        is_mutual = bool(summaries) and (self._state.schedule is None or self.attempt_count > 0)
        return Request(server, tuple(addresses), ranges, summaries, is_mutual)

    def build_mutual_request(self) -> Request | None:
        request = self.mutual_request
        return request and Request(
            request.server, summaries=tuple(self._summarize(s.topic) for s in request.summaries)
        )

    def note_request_sent(self, request: Request, interval_us: int, now_us: int) -> None:
        owed = self.mutual_request
        if owed and not request.is_mutual and request.server == owed.server:
            self.mutual_request = None
            return
        for missing in self._list_missing_entries():
            missing.request_count += 1
            missing.requested_us = now_us
        unresolved_us = self._intake.unresolved_us
        for address in request.addresses:  # The owner's next record renews the need.
            if unresolved_us.pop(address, None) is not None and self.attempt_count < 3:
                unresolved_us[address] = now_us
        for summary in request.summaries:
            if summary.topic in self._mismatches:
                self._mismatches[summary.topic].is_confirmed = False
        self.attempt_count += 1
        self._jitter = self._context.rng.random()
        is_backbone = self._state.schedule is None and self._state.router.is_relay
        max_factor = MAX_RELAY_BACKOFF_FACTOR if is_backbone else MAX_BACKOFF_FACTOR
        factor = min(self.attempt_count, max_factor) * (0.75 + self._jitter / 2)
        self._next_request_us = now_us + int(interval_us * factor)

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

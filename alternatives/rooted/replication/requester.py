"""Decides when a node in rounds asks a neighbour, and builds the request."""

from alternatives.rooted.context import DISTANT_PAST_US, NEVER_US
from alternatives.rooted.replication.absence import Absence
from alternatives.rooted.replication.comparison import Comparison
from alternatives.rooted.replication.head_vectors import HeadVectors
from alternatives.rooted.replication.intake import Intake
from alternatives.rooted.replication.message_needs import MessageNeeds
from alternatives.rooted.replication.mutual_requests import MAX_BUCKET_COUNT
from alternatives.rooted.replication.row_needs import RowNeeds
from alternatives.rooted.replication.state import NodeState
from alternatives.rooted.wire.frames import (
    SALT_BITS,
    Content,
    Interval,
    Request,
    Summary,
    Topic,
)

MAX_ADDRESS_COUNT = 40
MAX_NEAR_BUCKET_COUNT = 96
REQUEST_SIZE_BYTES = 78  # With its frame. A vector of the heads fills what is left.
REQUEST_OVERHEAD_BYTES = 18
MAX_FEW_RANGE_COUNT = 4
VECTOR_OVERHEAD_BYTES = 6
RANGE_SIZE_BYTES = 3.7  # Also of an interval.
MAX_VECTOR_RANGE_SHARE = 0.3  # Of a request that has a vector too.
GRACE_ROUNDS = 1.6  # Within this time, a repeat or a reply may still bring what is missing.
ROWS_URGENCY = 0.8  # Hashes of the rows fill several slots.
AHEAD_URGENCY = 0.25  # A row that was only overheard probably explains the mismatch.
CROWD_MEMORY_ROUNDS = 6
PROMPT_ATTEMPT_COUNT = 4  # So many requests of a reader have no backoff and start no search.
INTERVAL_ATTEMPT_COUNT = 2  # Further requests for a mismatch have a vector.
RECENT_MATCH_ROUNDS = 20  # Until then, requests with the time of the last match return.
ROOT_ROW_ATTEMPT_COUNT = 3
MAX_BACKOFF_FACTOR = 6
MAX_OWN_BACKOFF_FACTOR = 3
SAMPLED_ATTEMPT_COUNT = 2
CALL_PROBABILITY = 0.03  # For each missing range, and each request so far.
MAX_CALL_REQUEST_COUNT = 16


class Requester:
    def __init__(self, state: NodeState, intake: Intake) -> None:
        self._state = state
        self._context = state.context
        self._intake = intake
        self.comparison = Comparison(state)
        self.absence = Absence()
        self.message_needs = MessageNeeds(state, self.comparison, self.absence)
        self._row_needs = RowNeeds(state, intake)
        self._vectors = HeadVectors(state)
        self._next_request_us = 0
        self._awaits_reply = False
        self._backoff_us = 0  # After the wait for the reply.
        self._near_requests_us: dict[int, int] = {}  # By sender.
        self._reviewed_us = 0  # The last digest or start of a round.
        self.streamed_us = DISTANT_PAST_US  # The last reply that more will probably follow.
        self.compared_server: int | None = None  # To which the root has sent its vector.
        self.is_comparison_due = False  # The next long poll is to carry a vector.
        self.attempt_count = 0  # Requests since the last one that brought anything.

    @property
    def lacks_messages(self) -> bool:
        return bool(self.message_needs)

    @property
    def needs_exchange(self) -> bool:
        """Requests for rows would fill the request slot, so they stay beside the polls."""
        return self.lacks_messages or bool(self.absence.times_us)

    @property
    def lacks_much(self) -> bool:
        needs = self.message_needs
        has_interval = any(each.topic is Topic.HEADS for each in self._list_intervals())
        has_many_ranges = len(needs.list_missing_entries()) > MAX_FEW_RANGE_COUNT
        return (needs.has_mismatch or has_many_ranges) and not has_interval

    @property
    def needs_root(self) -> bool:
        return self.lacks_messages or bool(self._row_needs.list_shared_addresses())

    @property
    def needs_comparison(self) -> bool:
        """Whether the neighbours probably lack the same messages, so that the root must help."""
        needs = self.message_needs
        if (needs.has_mismatch and needs.is_mismatch_shared) or needs.has_shared_range:
            return True
        return self.attempt_count >= PROMPT_ATTEMPT_COUNT and bool(needs)

    def note_broadcast(self, content: Content, now_us: int) -> None:
        """Take a frame of the root whose records have been merged."""
        self._note_time(now_us)
        self.absence.note_broadcast(self._state.router.root, self._period_us, now_us)
        for interval in content.request.intervals if content.request else ():
            self.absence.note_repeat(now_us - interval.start_age_us - self._grace_us)
        if content.request and content.request.heads:  # All repeaters go on with the same page.
            self._vectors.advance_page(content.request.heads)
            self.compared_server = content.request.server
        self._row_needs.note_broadcast(content.records)
        self.message_needs.note_broadcast(content, now_us)
        self.comparison.early_addresses -= {each.address for each in content.records}

    def compare_digests(self, digests: tuple[int | None, int | None], now_us: int) -> None:
        """Take the digests of the root, or of the parent of a radio that hears no repeater."""
        self._note_time(now_us)
        was_matched = Topic.HEADS not in self.comparison.mismatches
        self.comparison.compare_digests(digests, now_us)
        if (
            was_matched
            and Topic.HEADS in self.comparison.mismatches
            and not self._state.inbox.missing_entries
        ):
            self.attempt_count = self._next_request_us = self._backoff_us = 0
        if not (
            self.comparison.mismatches or self._state.inbox.missing_entries or self.absence.times_us
        ):
            self.attempt_count = 0

    def begin_round(self, polls_end_us: int, now_us: int) -> None:
        """The reply to a near request of the last round comes in this round's polls."""
        self._note_time(now_us)
        self._row_needs.begin_round(now_us)
        if self._awaits_reply:
            self._awaits_reply = False
            self._next_request_us = polls_end_us + self._backoff_us

    def note_progress(self, has_entries: bool, now_us: int) -> None:
        """Take repair that brought something; more of it may follow."""
        if has_entries or not self.lacks_messages:
            self.attempt_count = self._next_request_us = self._backoff_us = 0
            self.message_needs.progress_us = now_us
            self.comparison.review_mismatches()

    def note_near_request(self, request: Request, sender: int, now_us: int) -> None:
        """Wait for the reply to a near neighbour that lacks the same."""
        self._near_requests_us[sender] = now_us
        is_same = self._has_same_needs(request, now_us)
        if is_same and not self._awaits_reply and request.server != self._context.address:
            self._awaits_reply, self._backoff_us = True, max(0, self._next_request_us - now_us)
            self._next_request_us = max(self._next_request_us, now_us + self._grace_us)

    def note_missing_window(self) -> bool:
        """Count a request that found no window as failed. Return whether the root may be asked."""
        self._row_needs.note_request(tuple(self._row_needs.list_addresses()))
        return bool(self._row_needs.list_shared_addresses())

    def cancel_wait(self) -> None:
        self._next_request_us, self._awaits_reply = 0, False

    def expect_prompt_reply(self) -> None:
        """The reply to the last request comes in the same round."""
        self._next_request_us = self._reviewed_us + self._backoff_us // 2
        self._awaits_reply = False

    def get_call_probability(self) -> float:
        """Return this node's share in the case for an exchange, which takes all nodes' time."""
        needs, mismatch = self.message_needs, self.comparison.mismatches.get(Topic.HEADS)
        if not (needs.has_own_need or self.absence.times_us):
            return 0
        count = max(self.attempt_count, mismatch.request_count if mismatch else 0)
        count = min(count + len(needs.list_missing_entries()), MAX_CALL_REQUEST_COUNT)
        return CALL_PROBABILITY * (1 + count)

    def build_call_request(self) -> Request | None:
        """Early calls are a sample of the readers, from which the repeaters detect an outage."""
        intervals = self._list_intervals()[-1:]
        is_early = self.attempt_count <= SAMPLED_ATTEMPT_COUNT
        return (
            Request(self._context.address, intervals=intervals) if intervals and is_early else None
        )

    def get_due_us(self) -> int:
        if not self._state.router.is_root:
            return self._next_request_us if self.get_urgency() else NEVER_US
        times_us = [missing.since_us for missing in self.message_needs.list_missing_entries()]
        due_us = min(*times_us, *self._intake.unresolved_us.values(), NEVER_US, NEVER_US)
        return max(due_us + self._grace_us, self._next_request_us)

    def get_urgency(self) -> float:
        """Return the probability with which a reader asks in this round."""
        if self.absence.times_us:
            return 1
        urgency = self.message_needs.get_urgency()
        if self._has_row_mismatch:
            row_urgency = AHEAD_URGENCY if self.comparison.early_addresses else ROWS_URGENCY
            urgency += row_urgency / (1 + self.comparison.mismatches[Topic.ROWS].request_count // 3)
        if row_urgency := min(1, self._row_needs.get_urgency()):
            # A whole crew may be weak, and it shares the same few windows.
            since_us = self._reviewed_us - CROWD_MEMORY_ROUNDS * self._period_us
            crowd_size = 1 + sum(each > since_us for each in self._near_requests_us.values())
            urgency += row_urgency / crowd_size / min(1 + self.attempt_count, PROMPT_ATTEMPT_COUNT)
        return urgency

    def get_entry_source(self) -> int | None:
        """Return the neighbour that told of an entry that is missing, on every other attempt."""
        missing = self.message_needs.list_missing_entries()
        if not missing or missing[0].request_count % 2:
            return None
        return self._intake.head_sources.get(missing[0].id.sender)

    def build_request(
        self,
        server: int,
        address_count: int = MAX_ADDRESS_COUNT,
        size_bytes: int = REQUEST_SIZE_BYTES,
    ) -> Request:
        """A neighbour is first told when broadcasts were missed, which is shorter than a vector."""
        state, needs, topics = self._state, self.message_needs, self._list_topics()
        is_local = state.router.root not in (server, self._context.address)
        is_near = is_local and not state.directory.is_repeater(server)
        intervals = self._list_intervals() if is_local else ()
        addresses = tuple(sorted(self._list_addresses(server)[:address_count]))
        room_bytes = size_bytes - REQUEST_OVERHEAD_BYTES - RANGE_SIZE_BYTES * len(intervals)
        has_vector = Topic.HEADS in topics and all(each.topic is Topic.ROWS for each in intervals)
        range_bytes = room_bytes * (MAX_VECTOR_RANGE_SHARE if has_vector else 1)
        ranges, heads = needs.list_ranges()[: max(1, int(range_bytes / RANGE_SIZE_BYTES))], None
        if has_vector:
            room_bytes -= RANGE_SIZE_BYTES * len(ranges) + 2 * len(addresses)
            heads = self._vectors.describe_page(room_bytes - VECTOR_OVERHEAD_BYTES)
        summaries: tuple[Summary, ...] = ()
        is_sized = (
            size_bytes != REQUEST_SIZE_BYTES
        )  # For a slot or a poll, which hashes may exceed.
        if Topic.ROWS in topics and heads is None and not is_sized:
            max_count = MAX_NEAR_BUCKET_COUNT if is_near else MAX_BUCKET_COUNT
            salt = self._context.rng.getrandbits(SALT_BITS)
            summaries = (state.digests.summarize_rows(salt, max_count),)
        if is_near:  # Only a parent passes on what it learns.
            is_mutual = state.router.parent is not None and state.router.parent.address == server
        else:
            is_mutual = self.attempt_count > 0 or needs.is_mismatch_shared
        is_mutual &= bool(summaries or heads)
        return Request(server, addresses, ranges, summaries, is_mutual, intervals, heads)

    def note_request_sent(
        self, request: Request, interval_us: int, now_us: int, is_near: bool = False
    ) -> None:
        is_root = self._state.router.is_root
        if request.heads is not None and request.server != self._state.router.root:
            self._vectors.advance_page(request.heads)
        is_prompt = not is_root and self.attempt_count < PROMPT_ATTEMPT_COUNT
        for missing in self.message_needs.list_missing_entries()[: len(request.ranges)]:
            missing.request_count += not is_prompt
            missing.requested_us = now_us
        self._note_addresses_sent(request.addresses, now_us)
        if self.absence.times_us:
            self.absence.note_request(request.server)
        for topic in self._list_topics():
            mismatch = self.comparison.mismatches[topic]
            if self.attempt_count >= PROMPT_ATTEMPT_COUNT:
                mismatch.digest_count = 0
            mismatch.request_count += 1
        self.attempt_count += 1
        is_pressing = not is_root and self.message_needs.has_own_need
        max_factor = MAX_OWN_BACKOFF_FACTOR if is_pressing else MAX_BACKOFF_FACTOR
        factor = (self.attempt_count - PROMPT_ATTEMPT_COUNT) / (1 if is_root else 2)
        factor = min(max(1, factor), max_factor) * self._context.rng.uniform(0.75, 1.25)
        delay_us = int(interval_us * factor)
        self._next_request_us = now_us + (min(delay_us, self._grace_us) if is_prompt else delay_us)
        self._awaits_reply, self._backoff_us = is_near, 0 if is_prompt else delay_us

    @property
    def _period_us(self) -> int:
        schedule = self._state.schedule  # A root plans its first broadcast without one.
        return 0 if schedule is None else schedule.period_us

    @property
    def _grace_us(self) -> int:
        return int(GRACE_ROUNDS * self._period_us)

    @property
    def _has_row_mismatch(self) -> bool:
        mismatch = self.comparison.mismatches.get(Topic.ROWS)
        return (
            mismatch is not None and self._reviewed_us - mismatch.since_us >= self._period_us // 2
        )

    def _note_time(self, now_us: int) -> None:
        self._reviewed_us = now_us
        self.message_needs.note_time(self._period_us, now_us)

    def _has_same_needs(self, request: Request, now_us: int) -> bool:
        own_ranges = {each[:3] for each in self.message_needs.list_ranges()}
        addresses = set(self._list_addresses(request.server)[:MAX_ADDRESS_COUNT])
        is_same = any(each[:3] in own_ranges for each in request.ranges)
        is_same |= 2 * len(addresses.intersection(request.addresses)) > len(addresses)
        for interval in request.intervals:
            start_us = now_us - interval.start_age_us - self._period_us
            if interval.topic is Topic.HEADS:
                is_same |= self.lacks_messages and start_us <= (self.comparison.matched_us or 0)
            elif self.absence.times_us and start_us <= self.absence.times_us.start:
                is_same = True
                self.absence.note_request(request.server)
        return is_same

    def _note_addresses_sent(self, addresses: tuple[int, ...], now_us: int) -> None:
        if not self._state.router.is_root:
            self._row_needs.note_request(addresses)
            return
        unresolved_us = self._intake.unresolved_us
        for address in addresses:  # The owner's next record renews the need.
            is_pending = unresolved_us.pop(address, None) is not None
            if is_pending and self.attempt_count < ROOT_ROW_ATTEMPT_COUNT:
                unresolved_us[address] = now_us

    def _list_topics(self) -> list[Topic]:
        if self._state.router.is_root:
            return []
        is_due = (self.message_needs.has_mismatch, self._has_row_mismatch)
        return [topic for topic in Topic if is_due[topic]]

    def _list_addresses(self, server: int) -> list[int]:
        """All readers pay for a reply of the root, and a message should not wait for rows."""
        router = self._state.router
        if router.is_root:
            return list(self._intake.unresolved_us)
        if server == router.root:
            return self._row_needs.list_shared_addresses()
        return [] if self.needs_exchange else self._row_needs.list_addresses()

    def _list_intervals(self) -> tuple[Interval, ...]:
        """The ages hold for a request that is sent at any time before the next broadcast."""
        now_us, comparison = self._reviewed_us + self._grace_us // 2, self.comparison
        intervals = [self.absence.describe_interval(now_us)] if self.absence.times_us else []
        if self.message_needs.has_mismatch and comparison.matched_us is not None:
            count = comparison.mismatches[Topic.HEADS].request_count
            is_recent = now_us - comparison.matched_us < RECENT_MATCH_ROUNDS * self._period_us
            if is_recent:
                count %= INTERVAL_ATTEMPT_COUNT + 1
            if count < INTERVAL_ATTEMPT_COUNT and not self.message_needs.has_new_root:
                intervals.append(Interval(Topic.HEADS, now_us - comparison.matched_us))
        return tuple(intervals)

"""The ring entries that a node in rounds lacks, and whether its neighbours are likely to have them.

A node that has missed no broadcast lacks only what all others lack too. The root and the repeaters
then fetch that once, so a radio is slow to ask for it.
"""

from alternatives.rooted.context import DISTANT_PAST_US, SECOND_US
from alternatives.rooted.mail.missing import MissingEntry
from alternatives.rooted.mesh_size import is_large_mesh, is_small_mesh
from alternatives.rooted.replication.absence import Absence
from alternatives.rooted.replication.comparison import Comparison
from alternatives.rooted.replication.state import NodeState
from alternatives.rooted.wire.frames import (
    SESSION_TAG_BITS,
    Content,
    Entry,
    MissingRange,
    Notice,
    NoticeKind,
    Topic,
)

MAX_RANGE_COUNT = 60
SHARED_MISMATCH_ROUNDS = 1.6  # Until then a repeat may end a mismatch that no absence explains.
OWN_MISMATCH_ROUNDS = 3
MAX_MERGE_PAUSE_ROUNDS = 6
MERGE_MEMORY_ROUNDS = 15
FUTILE_REQUEST_COUNT = 2
SHARED_RANGE_ROUNDS = 3  # By then the root has begun its search for an entry that it lacks too.
SEARCH_SILENCE_US = 55 * SECOND_US  # A search repeats its notice more often than this.
LOST_SILENCE_US = 700 * SECOND_US
MAX_SHARED_URGENCY = 0.25  # The requests are futile if the root lacks what these nodes hold.
SHARED_REQUEST_COUNT = 3  # Of all radios in the first round of a shared mismatch; then more.
DOUBLINGS_PER_ROUND = 0.6
MAX_DOUBLING_COUNT = 12
# So many repaired entries in one broadcast show that the root is merging two partitions.
MERGE_ENTRY_COUNT = 4
MERGE_ROUNDS = 3


class MessageNeeds:
    """All queries are as of the last call of `note_time`."""

    def __init__(self, state: NodeState, comparison: Comparison, absence: Absence) -> None:
        self._state = state
        self._comparison = comparison
        self._absence = absence
        self._period_us = 1
        self._now_us = 0
        self._merge_end_us = 0
        self._searched_us: dict[int, int] = {}  # By sender: the root's last search in its ring.
        self.progress_us = 0  # What repair has shown to be missing will not come by a repeat.

    def __bool__(self) -> bool:
        return self.has_mismatch or bool(self.list_missing_entries())

    def note_time(self, period_us: int, now_us: int) -> None:
        self._period_us, self._now_us = period_us, now_us

    def note_broadcast(self, content: Content, now_us: int) -> None:
        for item in content.items:
            if isinstance(item, Notice) and item.kind in (NoticeKind.MISSING, NoticeKind.LOST):
                self._searched_us[item.id.sender] = now_us
        # The root also repeats a direct message with the query for its receipt.
        count = sum(isinstance(each, Entry) and each.is_backfill for each in content.items)
        count -= sum(
            isinstance(each, Notice) and each.kind is NoticeKind.QUERY for each in content.items
        )
        if count >= MERGE_ENTRY_COUNT:
            self._merge_end_us = now_us + MERGE_ROUNDS * self._period_us

    @property
    def is_mismatch_shared(self) -> bool:
        """Whether the heads differ from the root's although no missed broadcast explains it."""
        mismatch = self._comparison.mismatches.get(Topic.HEADS)
        if mismatch is None:
            return False
        if self.has_new_root and not self._has_outlasted_merge:
            return True
        # A missed later frame leaves no silence. The repeaters soon end a mismatch that all have.
        is_old = (
            self._now_us - max(mismatch.since_us, self._merge_end_us)
            > OWN_MISMATCH_ROUNDS * self._period_us
        )
        if is_old and not self._state.can_collect:
            return False
        return self.has_new_root or not self._absence.has_missed_since(
            self._comparison.matched_us or 0, self._period_us, self._now_us
        )

    @property
    def has_own_need(self) -> bool:
        """Whether this node probably lacks a message that its neighbours have."""
        is_own_mismatch = self.has_mismatch and not self.is_mismatch_shared
        return is_own_mismatch or any(map(self._is_own_need, self.list_missing_entries()))

    @property
    def lacks_body(self) -> bool:
        """Whether a neighbour has probably answered with only the stub of a message."""
        return any(map(self._is_addressed, self.list_missing_entries()))

    @property
    def has_shared_range(self) -> bool:
        return not all(map(self._is_own_need, self.list_missing_entries()))

    @property
    def has_new_root(self) -> bool:
        """Whether the root has changed since the heads last matched, as after a heal."""
        matched_us = self._comparison.matched_us
        return matched_us is not None and matched_us < self._absence.root_changed_us

    @property
    def _may_be_futile(self) -> bool:
        """Whether several requests have not ended a mismatch, while the root merges or just has."""
        mismatch = self._comparison.mismatches.get(Topic.HEADS)
        return (
            mismatch is not None
            and mismatch.request_count >= FUTILE_REQUEST_COUNT
            and self._merge_end_us > 0
            and self._merge_end_us > self._now_us - MERGE_MEMORY_ROUNDS * self._period_us
            and self._comparison.matched_us is not None
        )

    @property
    def _has_outlasted_merge(self) -> bool:
        since_us = max(self._absence.root_changed_us, self._merge_end_us)
        return self._now_us - since_us > MAX_MERGE_PAUSE_ROUNDS * self._period_us

    @property
    def has_mismatch(self) -> bool:
        """Whether the heads differ from the root's, and a request is worthwhile."""
        state, mismatch = self._state, self._comparison.mismatches.get(Topic.HEADS)
        if mismatch is None or not mismatch.digest_count:
            return False
        if not self.is_mismatch_shared:
            return True
        return (self.has_new_root and state.can_collect) or (
            self._now_us >= self._merge_end_us
            and self._now_us - mismatch.since_us >= SHARED_MISMATCH_ROUNDS * self._period_us
        )

    def get_urgency(self) -> float:
        """Return the probability of a request in this round."""
        state, entries = self._state, self.list_missing_entries()
        times_us = [each.since_us + SHARED_RANGE_ROUNDS * self._period_us for each in entries]
        if self.has_mismatch:
            times_us.append(self._comparison.mismatches[Topic.HEADS].since_us)
        if not times_us:
            return 0
        if state.can_collect or self.has_own_need:
            return 1 if state.can_collect or not self._may_be_futile else MAX_SHARED_URGENCY
        since_us = max(min(times_us), self._merge_end_us)
        round_count = min(
            int((self._now_us - since_us) / self._period_us * DOUBLINGS_PER_ROUND),
            MAX_DOUBLING_COUNT,
        )
        request_count = SHARED_REQUEST_COUNT << max(0, round_count)
        urgency = request_count / len(state.context.network.roster)
        return min(urgency, MAX_SHARED_URGENCY) if is_large_mesh(state.context.network) else urgency

    def list_missing_entries(self) -> list[MissingEntry]:
        entries = list(filter(self._should_request, self._state.inbox.missing_entries.values()))
        entries.sort(key=lambda each: (each.request_count, not each.is_blocking, each.id.number))
        return entries[:MAX_RANGE_COUNT]

    def list_ranges(self) -> tuple[MissingRange, ...]:
        return tuple(
            MissingRange(
                each.id.sender,
                each.id.session_id % (1 << SESSION_TAG_BITS),
                each.id.number,
                each.entry_count,
            )
            for each in self.list_missing_entries()
        )

    def _should_request(self, missing: MissingEntry) -> bool:
        """Beyond a small mesh, requests fail too often to show that no neighbour has an entry."""
        state, stream = self._state, self._state.rings.get_stream(missing.id)
        if stream and any(each.id == missing.id for each in stream.early_entries):
            return False  # It is here, and waits for entry 1.
        if state.router.is_root:
            return missing.should_request
        is_persistent = not (missing.is_lost or is_small_mesh(state.context.network))
        return (is_persistent or missing.should_request) and self._is_held_nearby(missing)

    def _is_addressed(self, missing: MissingEntry) -> bool:
        """Return whether a stub shows that the entry is a message to this radio."""
        state, stream = self._state, self._state.rings.get_stream(missing.id)
        has_stub = stream is not None and missing.id.number in stream.entries
        return has_stub and not state.context.is_repeater

    def _is_held_nearby(self, missing: MissingEntry) -> bool:
        """Return whether the root has probably broadcast the entry."""
        now_us = self._now_us
        if self._is_addressed(missing):
            return True
        if now_us < self._merge_end_us and not (
            self._state.can_collect or self._is_own_need(missing)
        ):
            return False
        silence_us = LOST_SILENCE_US if missing.is_lost else SEARCH_SILENCE_US
        searched_us = missing.announced_us
        if not is_small_mesh(self._state.context.network):  # Most readers' notices are not sent.
            searched_us = self._searched_us.get(missing.id.sender, DISTANT_PAST_US)
        if now_us - searched_us < silence_us + self._period_us:
            return missing.is_blocking and missing.is_lost
        if missing.id.sender in self._comparison.ahead_counts and not self.has_new_root:
            return False
        return (
            self._is_own_need(missing)
            or now_us - missing.since_us > SHARED_RANGE_ROUNDS * self._period_us
        )

    def _is_own_need(self, missing: MissingEntry) -> bool:
        """Return whether this node probably lacks an entry that its neighbours have."""
        if self._is_addressed(missing):
            return True
        since_us = missing.since_us - SHARED_RANGE_ROUNDS * self._period_us
        return not self.has_new_root and (
            missing.since_us <= self.progress_us
            or self._comparison.matched_us is None
            or self._absence.has_missed_since(since_us, self._period_us, self._now_us)
        )

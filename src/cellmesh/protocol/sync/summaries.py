"""Which topics a relay summarizes, and in which ranges.

A topic is summarized soon after a change, and then at intervals that double up to a limit. So a
reader that missed a push learns of it early. Recipients' topics are many and mostly unchanged, so
they also recur in blocks, with one hash each.
"""

from collections.abc import Iterable, Sequence
from itertools import chain, count, pairwise, repeat

from cellmesh.protocol.access.slots import SlotGrid
from cellmesh.protocol.context import NEVER_US, SECOND_US, NodeContext
from cellmesh.protocol.core.presence import GONE_TIMEOUT_US
from cellmesh.protocol.core.recipients import FIRST_CHANNEL_CODE, list_roster_channels
from cellmesh.protocol.sync.index import (
    RecordIndex,
    choose_bound,
    compute_digest,
    compute_range_hash,
    split_range,
)
from cellmesh.protocol.wire.frame_codec import FrameBody
from cellmesh.protocol.wire.frames import ALL_TOPIC, ROW_TOPICS, SUBSECOND_KEY_BITS, Summary
from cellmesh.protocol.wire.repair_codec import MAX_RANGE_COUNT, get_key_limit

RANGE_SIZE = 6  # A filter of so many records fits into a report.
RANGE_SIZE_BITS = 15  # A bound and a hash.
RANGE_GROWTH = 4  # Of each older range of a summary: a reader seldom lacks an old record.
MAX_CHANGE_AGE_US = GONE_TIMEOUT_US // 6
RECENT_AGE_US = 120 * SECOND_US  # Each region has about three summaries of a record by then.
BLOCK_SIZE = 16

Subject = tuple[int, int]  # Of a summary: the first topic, and the number of topics.


def find_settled_bound(topic: int, body: FrameBody, grid: SlotGrid) -> int:
    """Return a bound with a short code, below the records that are still being pushed."""
    limit = get_key_limit(topic, body.origin)
    if topic in ROW_TOPICS:
        return limit
    push_key_count = grid.spread_us // SECOND_US + 1 << SUBSECOND_KEY_BITS
    return choose_bound(limit - push_key_count - push_key_count // 4, limit - push_key_count)


class Summarizer:
    def __init__(self, context: NodeContext, grid: SlotGrid, index: RecordIndex) -> None:
        self._context = context
        self._rng = context.rng
        self._grid = grid
        self._index = index
        self._changed_us: dict[Subject, int] = {}  # It may be in the future.
        self._summarized_us: dict[Subject, int] = {}
        self._recent_topics_us: dict[int, tuple[int, int]] = {}  # When each settles, and is due.
        self._split_ranges: dict[tuple[int, int, int], None] = {}  # (topic, start, end), FIFO.
        # Among many relays, or hundreds of readers would send filters to one that lacks records.
        self.has_counts = False

    def note_change(self, topic: int, changed_us: int) -> None:
        self._changed_us[topic, 1] = changed_us

    def note_recent_record(self, topic: int, settled_us: int) -> None:
        """Take a new record of a recipient's topic, which its readers may miss."""
        due_us = self._recent_topics_us.get(topic, (0, settled_us))[1]
        self._recent_topics_us[topic] = (settled_us, min(due_us, settled_us))

    def note_need(self, topic: int, is_certain: bool, now_us: int) -> None:
        """Take a sign that a reader lacks some of `topic`."""
        subject = (topic, 1) if is_certain else self._get_block(topic)
        self._changed_us[subject] = max(now_us, self._changed_us.get(subject, 0))

    def note_heard_summary(self, item: Summary, exposure: float, now_us: int) -> None:
        if self._rng.random() < exposure:
            topic = item.topics[0]
            self._split_ranges.pop((topic, item.bounds[-1], item.bounds[0]), None)
            if len(item.bounds) == 2 and item.bounds[-1]:
                self._postpone_topics(item.topics, item.bounds[0], now_us)
            else:
                self._summarized_us[topic, len(item.topics)] = now_us

    def request_split(self, topic: int, start: int, end: int) -> None:
        self._split_ranges[topic, start, end] = None

    def add_splits(self, body: FrameBody, reserved_bits: int) -> None:
        """Summarize the first requested range in as many parts as fit."""
        for topic, start, end in list(self._split_ranges)[:1]:
            entries = self._index.list_entries(topic, start, end)
            max_count = min(
                (body.free_bits - reserved_bits) // RANGE_SIZE_BITS - 2, MAX_RANGE_COUNT - 1
            )
            if max_count >= 2:
                size = max(RANGE_SIZE, 3 * len(entries) // (2 * max_count) + 1)
                bounds = split_range(entries, start, end, repeat(size, max_count))
                if self._add_summary(
                    body, range(topic, topic + 1), list(dict.fromkeys([*bounds, start]))
                ):
                    del self._split_ranges[topic, start, end]

    def add_recent_summary(self, body: FrameBody, topics: list[int], now_us: int) -> None:
        """Add one hash of the newest records for each of `topics` that has some and is due."""
        recent_us = self._recent_topics_us
        for topic in [each for each in recent_us if now_us > recent_us[each][0] + RECENT_AGE_US]:
            del recent_us[topic]
        due = sorted(each for each in recent_us.keys() & topics if recent_us[each][1] <= now_us)
        if due := due[:BLOCK_SIZE]:
            end = find_settled_bound(due[0], body, self._grid)
            start = end - (RECENT_AGE_US // SECOND_US << SUBSECOND_KEY_BITS)
            if self._add_summary(body, due, [end, choose_bound(2 * start - end, start)]):
                self._postpone_topics(due, end, now_us)

    def add_summaries(
        self, body: FrameBody, topics: list[int], max_count: int, min_score: float, now_us: int
    ) -> None:
        """A score is the time since the last summary, over the time since the change."""
        scores, since_us = {}, now_us - MAX_CHANGE_AGE_US
        subjects = [
            (topic, 1)
            for topic in topics
            if self._changed_us.get((topic, 1), since_us) > since_us
            or self._index.count_records(topic) > RANGE_SIZE
        ]
        for subject in dict.fromkeys([*subjects, *map(self._get_block, topics)]):
            changed_us = self._changed_us.get(subject, 0 if subject[1] > 1 else since_us)
            # A default that moved with the time would never let a first summary outrank the others.
            summarized_us = self._summarized_us.get(subject, -MAX_CHANGE_AGE_US)
            if changed_us <= now_us or subject[0] < 0 or summarized_us < now_us - self._grid.lap_us:
                age_us = min(max(0, now_us - changed_us), MAX_CHANGE_AGE_US)
                scores[subject] = (now_us - summarized_us) / (age_us + 2 * self._grid.round_us)
        for subject in sorted(scores, key=scores.__getitem__, reverse=True)[:max_count]:
            topic, topic_count = subject
            if scores[subject] < min_score:
                break
            if topic_count == 1:
                bounds = self._choose_bounds(topic, body)
            else:
                bounds = [find_settled_bound(topic, body, self._grid), 0]
            if self._add_summary(body, range(topic, topic + topic_count), bounds):
                self._summarized_us[subject] = now_us

    def _postpone_topics(self, topics: Iterable[int], end: int, now_us: int) -> None:
        """Take a summary of the records below `end`. A topic with a newer one stays due."""
        for topic in self._recent_topics_us.keys() & topics:
            settled_us = self._recent_topics_us[topic][0]
            interval_us = max(self._grid.spread_us, now_us - settled_us)
            if now_us >= settled_us and not self._index.list_entries(topic, end, NEVER_US):
                self._recent_topics_us[topic] = (settled_us, now_us + interval_us)

    def _get_block(self, topic: int) -> Subject:
        channel_count = len(list_roster_channels(self._context.network))
        end = (
            self._grid.owner_count
            if topic < FIRST_CHANNEL_CODE
            else FIRST_CHANNEL_CODE + channel_count
        )
        first = topic - topic % BLOCK_SIZE
        return (first, min(BLOCK_SIZE, end - first)) if 0 <= topic < end else (topic, 1)

    def _choose_bounds(self, topic: int, body: FrameBody) -> list[int]:
        end = find_settled_bound(topic, body, self._grid)
        entries = self._index.list_entries(topic, 0, end)
        if topic in ROW_TOPICS:  # No address is likelier to differ, so each summary has a part.
            range_count = max(2, min(body.free_bits // RANGE_SIZE_BITS // 3, MAX_RANGE_COUNT))
            first = self._rng.randrange(len(entries) + range_count * RANGE_SIZE // 2 + 1)
            if len(entries) > range_count * RANGE_SIZE and first + 1 < len(entries):
                end, entries = (
                    choose_bound(entries[first].key, entries[first + 1].key),
                    entries[: first + 1],
                )
            sizes: Iterable[int] = repeat(RANGE_SIZE, 3 * range_count // 2)
            return split_range(entries, 0, end, sizes)[:MAX_RANGE_COUNT]
        size = RANGE_SIZE * (RANGE_GROWTH if topic == ALL_TOPIC else 1)
        return split_range(
            entries, 0, end, chain([size], (size * RANGE_GROWTH**n for n in count()))
        )

    def _add_summary(self, body: FrameBody, topics: Sequence[int], bounds: list[int]) -> bool:
        ranges = [
            self._index.list_entries(topic, start, end)
            for topic in topics
            for end, start in pairwise(bounds)
        ]
        hashes = tuple(compute_range_hash(compute_digest(x), body.origin.salt) for x in ranges)
        counts: tuple[int, ...] = ()
        if self.has_counts and topics[0] not in ROW_TOPICS:
            counts = tuple(map(len, ranges))
            hashes = tuple(count and value for count, value in zip(counts, hashes, strict=True))
        return body.add_item(Summary(tuple(topics), tuple(bounds), hashes, counts))

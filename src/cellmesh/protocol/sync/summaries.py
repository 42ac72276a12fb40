"""Which topics a relay summarizes, and in which ranges.

A topic is summarized soon after a change, and then at intervals that double up to a limit. So a
reader that missed a push learns of it early, and every topic recurs however long it is unchanged.
"""

from collections.abc import Iterable
from itertools import chain, count, pairwise, repeat

from cellmesh.protocol.access.slots import SlotGrid
from cellmesh.protocol.context import SECOND_US, NodeContext
from cellmesh.protocol.core.presence import GONE_TIMEOUT_US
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

PUSH_ROUNDS = 4  # Most readers have a pushed record by then, so no summary covers a newer one.
RANGE_SIZE = 6  # A filter of so many records fits into a report.
RANGE_SIZE_BITS = 15  # A bound and a hash.
RANGE_GROWTH = 4  # Of each older range of a summary: a reader seldom lacks an old record.
MAX_CHANGE_AGE_US = GONE_TIMEOUT_US // 3


def find_settled_bound(topic: int, body: FrameBody, grid: SlotGrid) -> int:
    """Return a bound with a short code, below the records that are still being pushed."""
    limit = get_key_limit(topic, body.origin)
    if topic in ROW_TOPICS:
        return limit
    push_key_count = PUSH_ROUNDS * grid.round_us // SECOND_US + 1 << SUBSECOND_KEY_BITS
    return choose_bound(limit - push_key_count - push_key_count // 4, limit - push_key_count)


class Summarizer:
    def __init__(self, context: NodeContext, grid: SlotGrid, index: RecordIndex) -> None:
        self._rng = context.rng
        self._grid = grid
        self._index = index
        self._changed_us: dict[int, int] = {}  # By topic. It may be in the future.
        self._summarized_us: dict[int, int] = {}
        self._split_ranges: dict[tuple[int, int, int], None] = {}  # (topic, start, end), FIFO.

    def note_change(self, topic: int, changed_us: int) -> None:
        self._changed_us[topic] = changed_us

    def note_need(self, topic: int, now_us: int) -> None:
        """Take a sign that a reader may lack some of `topic`."""
        self._changed_us[topic] = max(now_us, self._changed_us.get(topic, 0))

    def note_heard_summary(self, item: Summary, exposure: float, now_us: int) -> None:
        if self._rng.random() < exposure:
            self._summarized_us[item.topic] = now_us
            self._split_ranges.pop((item.topic, item.bounds[-1], item.bounds[0]), None)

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
                if self._add_summary(body, topic, list(dict.fromkeys([*bounds, start])), 0):
                    del self._split_ranges[topic, start, end]

    def add_summaries(
        self, body: FrameBody, topics: Iterable[int], max_count: int, min_score: float, now_us: int
    ) -> None:
        """A topic's score is the time since its last summary, over the time since its change."""
        scores = {}
        for topic in topics:
            changed_us = self._changed_us.get(topic, -MAX_CHANGE_AGE_US)
            summarized_us = self._summarized_us.get(topic, -MAX_CHANGE_AGE_US)
            if changed_us > now_us and topic >= 0 and summarized_us > now_us - self._grid.lap_us:
                continue
            age_us = min(max(0, now_us - changed_us), MAX_CHANGE_AGE_US) + 2 * self._grid.round_us
            scores[topic] = min(now_us - summarized_us, 4 * GONE_TIMEOUT_US) / age_us
        for topic in sorted(scores, key=scores.__getitem__, reverse=True)[:max_count]:
            if scores[topic] >= min_score and self._add_summary(
                body, topic, self._choose_bounds(topic, body), 0
            ):
                self._summarized_us[topic] = now_us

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

    def _add_summary(
        self, body: FrameBody, topic: int, bounds: list[int], reserved_bits: int
    ) -> bool:
        hashes = tuple(
            compute_range_hash(
                compute_digest(self._index.list_entries(topic, start, end)), body.origin.salt
            )
            for end, start in pairwise(bounds)
        )
        return body.add_item(Summary(topic, tuple(bounds), hashes), None, reserved_bits)

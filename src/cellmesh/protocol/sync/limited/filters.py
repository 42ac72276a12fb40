"""When a limited node sends filters unprompted. Summaries would cost the relays' airtime."""

import random

from cellmesh.protocol.context import NEVER_US
from cellmesh.protocol.core.node_state import NodeState
from cellmesh.protocol.sync.limited.sweep import SWEEP_PERIOD_US
from cellmesh.protocol.sync.repair import Repair
from cellmesh.protocol.wire.frame_codec import FrameBody
from cellmesh.protocol.wire.frames import CELLS_TOPIC

DELAY_US = SWEEP_PERIOD_US // 9  # Other relays' turns of the same sweep bring most records by then.
ABSENCE_COUNT = 3  # After an absence. A filter or its answers may be lost, or a record hidden.
MIN_INTERVAL_US = 3 * SWEEP_PERIOD_US // 2
WEAK_RATE_FACTOR = 4  # A radio that misses most turns of its parent also misses the signs of that.
HEADER_BITS = 60  # Of a filter: its topic, bounds and size.
RECORD_BITS = 5  # A filter then hides a tenth of the missing records.
MIN_SIZE_BITS = 100
CELLS_FIRST_SHARE = 0.25


def add_own_filters(repair: Repair, state: NodeState, body: FrameBody, rng: random.Random) -> None:
    """Add a filter of each own topic: of all its records, or else of the newest or of any range."""
    count_records = repair.index.count_records
    topics = list(state.directory.own_recipients)
    rng.shuffle(topics)  # A short frame has no room for all.
    topics.insert(0 if rng.random() < CELLS_FIRST_SHARE else len(topics), CELLS_TOPIC)
    for index, topic in enumerate(topics):
        needed_bits = sum(HEADER_BITS + RECORD_BITS * count_records(x) for x in topics[index:])
        share = (HEADER_BITS + RECORD_BITS * count_records(topic)) / needed_bits
        size_bits = min(max(round(share * body.free_bits), MIN_SIZE_BITS), body.free_bits)
        count, reserved_bits = (
            max(1, (size_bits - HEADER_BITS) // RECORD_BITS),
            body.free_bits - size_bits,
        )
        is_random = count < count_records(topic) and rng.random() < 0.5
        repair.add_sweep(body, reserved_bits, 0 if is_random else count, topic)


class FilterTimer:
    def __init__(self) -> None:
        self._remaining_count = self._sent_us = 0
        self.due_us = NEVER_US
        self.is_weak = False  # The link to the parent.

    @property
    def is_after_absence(self) -> bool:
        """The last filter after one, and that after a missed turn, do not count."""
        return self._remaining_count > 1

    def is_overdue(self, now_us: int) -> bool:
        return now_us > self._sent_us + 2 * SWEEP_PERIOD_US

    def note_missed_turn(self, is_absence: bool, now_us: int) -> None:
        self._remaining_count = max(self._remaining_count, ABSENCE_COUNT if is_absence else 1)
        self.due_us = min(self.due_us, now_us + DELAY_US * (not is_absence))

    def review_interval(self, interval_us: int, is_weak: bool, now_us: int) -> None:
        """No node can tell that it lacks a sender's last messages, so filters also recur."""
        self.is_weak = is_weak
        delay_us = max(interval_us, MIN_INTERVAL_US) // (WEAK_RATE_FACTOR if is_weak else 1)
        if interval_us and now_us >= self._sent_us + delay_us:
            self.due_us = min(self.due_us, now_us)

    def note_send(self, now_us: int) -> None:
        self._remaining_count, self._sent_us = max(0, self._remaining_count - 1), now_us
        self.due_us = now_us + 2 * SWEEP_PERIOD_US if self._remaining_count > 0 else NEVER_US

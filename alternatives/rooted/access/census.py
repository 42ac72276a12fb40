"""Finds the roster members of which the root has no row, and so no position.

They report several to a slot, to whichever repeaters hear them, and the polls then search for them.
"""

import math

from alternatives.rooted.access.polling import MIN_STRAY_BYTES, Collector
from alternatives.rooted.access.reporters import COMPLETE_SIZE_BYTES, Reporter
from alternatives.rooted.context import SECOND_US
from alternatives.rooted.wire.header_codec import MAX_LIST_SIZE

LANES_PER_ROOT_REPEATER_COUNT = 0.65
OUTSTANDING_PER_REPEATER_COUNT = 3.5  # Reports that may wait for a poll.
MIN_OUTSTANDING_COUNT = 14
RETRY_ROUNDS_PER_REPEATER = 0.2
MAX_STRAGGLER_COUNT = 25
MAX_RETRY_US = 600 * SECOND_US


class Census:
    """One round's view of the unknown owners."""

    def __init__(
        self,
        unknown: list[Reporter],
        collectors: dict[int, Collector],
        period_us: int,
        now_us: int,
    ) -> None:
        self._collectors = collectors
        self._period_us = period_us
        self._now_us = now_us
        new_addresses = {each.address for each in unknown if each.failure_count < 2}
        self.new_count = len(new_addresses)  # Probably present.
        due = [each for each in unknown if each.retry_us <= now_us]
        for reporter in due:
            if (collector := collectors.get(reporter.address)) is not None:
                collector.due_us = collector.due_us or now_us
                collector.stray_bytes = max(collector.stray_bytes, COMPLETE_SIZE_BYTES / 2)
                self._postpone_retry(reporter)
        self._due = [each for each in due if each.address not in collectors]
        # Relays are chosen by their positions, so the repeaters come first.
        unplaced = [
            each for key, each in collectors.items() if each.due_us and key in new_addresses
        ]
        self._awaits_repeaters = len(unplaced) > MAX_LIST_SIZE
        self._due.sort(key=lambda each: each.failure_count)
        self._outstanding_count = sum(
            each.failure_count == 1 and each.retry_us > now_us for each in unknown
        )

    @property
    def min_poll_bytes(self) -> float:
        """Return the expected rows that earn a poll. The last unknown owners are worth more."""
        return MIN_STRAY_BYTES / (1 if self._due and not self._due[0].failure_count else 3)

    def fill_slot(self) -> list[int]:
        """Return the owners of one more slot. Near addresses are often near in space too."""
        collectors = [each for each in self._collectors.values() if not each.attempt_count]
        max_count = max(MIN_OUTSTANDING_COUNT, OUTSTANDING_PER_REPEATER_COUNT * len(collectors))
        peers = [each for each in self._due if each.failure_count <= self._due[0].failure_count]
        if (
            self._awaits_repeaters
            or not peers
            or self._outstanding_count >= max_count
            or self._are_stragglers(peers)
        ):
            return []
        lane_count = max(1, round(LANES_PER_ROOT_REPEATER_COUNT * math.sqrt(len(collectors) + 1)))
        chosen = peers[:: -(-len(peers) // lane_count)]
        for reporter in chosen:
            self._due.remove(reporter)
            self._postpone_retry(reporter)
            for collector in collectors:
                collector.unknown = [
                    each
                    for each in collector.unknown
                    if each.source is None and each is not reporter
                ]
                collector.unknown.append(reporter)
        self._outstanding_count += len(chosen)
        return [reporter.address for reporter in chosen]

    @staticmethod
    def _are_stragglers(peers: list[Reporter]) -> bool:
        """An owner gets a second slot only if many need one, and after that summonses."""
        return peers[0].failure_count > (len(peers) > MAX_STRAGGLER_COUNT)

    def list_stragglers(self) -> list[Reporter]:
        """Return the owners to summon, once the polls have found most."""
        return [
            each
            for each in self._due
            if each.failure_count and self.new_count < 3 * MAX_STRAGGLER_COUNT
        ]

    def _postpone_retry(self, reporter: Reporter) -> None:
        round_count = 2 + RETRY_ROUNDS_PER_REPEATER * min(len(self._collectors), self.new_count / 4)
        reporter.failure_count += 1
        delay_us = int(round_count * self._period_us * max(1, reporter.failure_count - 2))
        reporter.retry_us = self._now_us + min(delay_us, MAX_RETRY_US)

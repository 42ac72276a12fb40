"""The root's choice of the repeaters to poll, from an estimate of what each one holds."""

from dataclasses import dataclass, field

from alternatives.rooted.access.reporters import (
    BRIEF_SIZE_BYTES,
    COMPLETE_SIZE_BYTES,
    EVIDENCE_SIZE_BYTES,
    Reporter,
)
from alternatives.rooted.access.visits import Visit
from alternatives.rooted.wire.envelope import Frame
from alternatives.rooted.wire.frames import Poll
from alternatives.rooted.wire.header_codec import (
    MAX_BACKLOG_COUNT,
    MAX_LIST_SIZE,
    MAX_POLL_STEP_COUNT,
    MIN_POLL_STEP_COUNT,
)

STEP_SIZE_BYTES = 5.5
EMPTY_POLL_STEP_COUNT = 9
POLL_COST_BYTES = 12  # Beside its content, for the budget of a round.
MAX_CREDIT_BYTES = 80
MIN_FORWARDED_BACKLOG_COUNT = 20  # A forward that leaves so much behind earns a poll.
MAX_ATTEMPT_COUNT = 3
MIN_STRAY_BYTES = 60  # Rows that earn a poll without a visit.
STRAY_LEAD_US = 30_000_000  # They go before a visit that has waited for less than this.
MAX_BLIND_BYTES = 110  # For rows that a repeater has not confirmed.
MAX_BEAT_BYTES = 16
UNDELIVERED_SHARE = 0.4  # Of the beats that a repeater hears, others deliver the rest.
HEARING_COUNT = 3.5  # The repeaters that capture one report.


def _count_unknown(reporters: list[Reporter]) -> float:
    """An owner that has been invited before in vain is probably absent."""
    return sum(2 * 0.5**each.failure_count for each in reporters if each.source is None)


@dataclass(slots=True, eq=False)
class Collector:
    address: int
    unknown_share: float  # Of the reports of unknown owners, it captures this share.
    visit: Visit | None = None  # One whose invitations are all sent.
    unknown: list[Reporter] = field(default_factory=list)  # Invited since its last poll.
    stray_bytes: float = 0  # What its last poll left behind.
    stray_owners: list[Reporter] = field(default_factory=list)  # The unknown ones it may have.
    beat_bytes: float = 0
    due_us: int | None = None  # Since when a poll is needed.
    attempt_count: int = 0  # Unanswered polls.
    is_answered: bool = False

    def list_pending_reporters(self) -> list[Reporter]:
        return self.visit.list_pending_reporters() if self.visit else []

    def estimate_size_bytes(self) -> float:
        """Other repeaters' polls deliver part of what this one holds."""
        size_bytes = self.stray_bytes
        if self.stray_owners:
            size_bytes *= sum(each.source is None for each in self.stray_owners)
            size_bytes /= len(self.stray_owners)
        blind_bytes = self.unknown_share * _count_unknown(self.unknown) * COMPLETE_SIZE_BYTES
        return (
            size_bytes
            + min(self.beat_bytes, MAX_BEAT_BYTES)
            + min(blind_bytes, MAX_BLIND_BYTES)
            + sum(each.size_bytes for each in self.list_pending_reporters())
        )


class Polling:
    def __init__(self, repeaters: list[int]) -> None:
        share = min(0.7, HEARING_COUNT / max(1, len(repeaters)))
        self.collectors = {address: Collector(address, share) for address in repeaters}
        self._polled: list[Collector] = []
        self._credit_bytes = 0.0

    def note_frame(self, frame: Frame) -> None:
        for address in (frame.sender, *(record.address for record in frame.content.records)):
            if (known := self.collectors.get(address)) and known.attempt_count >= MAX_ATTEMPT_COUNT:
                known.attempt_count = MAX_ATTEMPT_COUNT - 1  # It runs, so it gets another poll.
        collector, count = self.collectors.get(frame.sender), frame.header.backlog_count
        if (
            collector in self._polled
            and collector
            and count is not None
            and not collector.is_answered
        ):
            owners = [each for each in collector.stray_owners if each.source is None]
            collector.stray_bytes = count * (
                COMPLETE_SIZE_BYTES if len(owners) > count else BRIEF_SIZE_BYTES
            )
            collector.stray_owners = owners if len(owners) > count > 0 else []
            collector.is_answered = True
        elif collector and count and count >= MIN_FORWARDED_BACKLOG_COUNT:  # As after a heal.
            collector.stray_bytes = count * COMPLETE_SIZE_BYTES
        if collector and (request := frame.content.request) and request.heads and request.is_mutual:
            collector.stray_bytes = MAX_BACKLOG_COUNT * BRIEF_SIZE_BYTES  # For its reply.
            collector.attempt_count = 0

    def note_beats(self, count: int) -> None:
        for each in self.collectors.values():
            each.beat_bytes += count * EVIDENCE_SIZE_BYTES * each.unknown_share * UNDELIVERED_SHARE

    def list_silent_addresses(self) -> list[int]:
        return [each.address for each in self._polled if not each.is_answered]

    def close_polls(self) -> list[Visit]:
        """Return the visits that the last round's polls have ended."""
        visits = []
        for collector in self._polled:
            collector.attempt_count = 0 if collector.is_answered else collector.attempt_count + 1
            if collector.is_answered:
                pending_bytes = sum(each.size_bytes for each in collector.list_pending_reporters())
                left_bytes = min(collector.stray_bytes, pending_bytes)
                if left_bytes > 1.5 * BRIEF_SIZE_BYTES:  # The poll was too short.
                    collector.stray_bytes -= left_bytes
                    continue
            elif collector.attempt_count < MAX_ATTEMPT_COUNT:
                continue
            else:
                collector.stray_bytes = 0
            visits += [collector.visit] if collector.visit else []
            collector.visit = collector.due_us = None
        self._polled = []
        return visits

    def choose_polls(
        self, room_bytes: float, min_stray_bytes: float, now_us: int
    ) -> tuple[Poll, ...]:
        """Return polls that bring about `room_bytes` of rows."""
        polls: list[Poll] = []
        room_bytes += self._credit_bytes
        sizes_bytes = {each: each.estimate_size_bytes() for each in self.collectors.values()}
        due = [each for each, size in sizes_bytes.items() if each.due_us or size >= min_stray_bytes]
        due.sort(key=lambda each: (each.due_us or now_us - STRAY_LEAD_US, -sizes_bytes[each]))
        for collector in due[:MAX_LIST_SIZE]:
            step_count = EMPTY_POLL_STEP_COUNT + round(sizes_bytes[collector] / STEP_SIZE_BYTES)
            step_count = min(max(step_count + 1, MIN_POLL_STEP_COUNT), MAX_POLL_STEP_COUNT)
            cost_bytes = (
                step_count - 1 - EMPTY_POLL_STEP_COUNT
            ) * STEP_SIZE_BYTES + POLL_COST_BYTES
            if room_bytes < (cost_bytes / 2 if polls else 0):
                break
            polls.append(Poll(collector.address, step_count, collector.attempt_count > 0))
            room_bytes -= cost_bytes
            self._begin_poll(collector, sizes_bytes[collector], now_us)
        self._credit_bytes = min(max(room_bytes, -MAX_CREDIT_BYTES), MAX_CREDIT_BYTES)
        return tuple(polls)

    def _begin_poll(self, collector: Collector, size_bytes: float, now_us: int) -> None:
        if collector.unknown:
            owners = dict.fromkeys((*collector.stray_owners, *collector.unknown))
            collector.stray_owners = [each for each in owners if each.source is None]
            collector.stray_bytes = 0 if collector.visit else size_bytes
        collector.unknown, collector.beat_bytes, collector.is_answered = [], 0, False
        collector.due_us = collector.due_us or now_us
        self._polled.append(collector)

    def measure_backlog_bytes(self) -> float:
        """Return the size of the visits that wait for the polls of later rounds."""
        return sum(
            each.estimate_size_bytes() + POLL_COST_BYTES
            for each in self.collectors.values()
            if each.due_us and each not in self._polled
        )

"""The root's choice of the repeaters to poll, from an estimate of the rows that each one holds."""

from dataclasses import dataclass, field

from cellmesh.protocol.access.reporters import Reporter
from cellmesh.protocol.access.visits import Visit
from cellmesh.protocol.tune import T
from cellmesh.protocol.wire.envelope import Frame
from cellmesh.protocol.wire.frames import Poll
from cellmesh.protocol.wire.header_codec import (
    MAX_LIST_SIZE,
    MAX_POLL_STEP_COUNT,
    MIN_POLL_STEP_COUNT,
)

STEP_SIZE_BYTES = 5.5
EMPTY_POLL_STEP_COUNT = T("es", 9)
RECORD_SIZES_BYTES = (4, 6.5, 13)  # Typical, by form.
SIZE_SMOOTHING = 0.02
HEARING_COUNT = T("hc", 3)  # The repeaters that capture one report.
MIN_STRAY_COUNT = T("sc", 8)  # Rows that earn a poll without a visit.
MAX_ATTEMPT_COUNT = 3
MAX_CREDIT_BYTES = 80


@dataclass(slots=True, eq=False)
class Collector:
    address: int
    stray_count: float = 0  # The rows that it probably holds, other than those of a visit.
    visit: Visit | None = None  # One whose invitations are all sent.
    due_us: int | None = None  # Since when a poll is needed.
    attempt_count: int = 0  # Unanswered polls.
    is_answered: bool = False
    # The unknown owners invited since its last poll, and the share of them that it has heard.
    unknown: list[Reporter] = field(default_factory=list)
    unknown_share: float = 0

    @property
    def unknown_count(self) -> float:
        return self.unknown_share * sum(2 * 0.5**each.failure_count for each in self.unknown)

    @property
    def row_count(self) -> float:
        pending = self.visit.list_pending_reporters() if self.visit else []
        return (
            self.stray_count
            + self.unknown_count
            + sum(each.success_probability for each in pending)
        )


class Polling:
    def __init__(self, repeaters: list[int]) -> None:
        self.collectors = {
            address: Collector(address, unknown_share=min(0.7, HEARING_COUNT / len(repeaters)))
            for address in repeaters
        }
        self.row_size_bytes = float(RECORD_SIZES_BYTES[-1])
        self._polled: list[Collector] = []
        self._credit_bytes = 0.0

    def note_frame(self, frame: Frame) -> None:
        for address in (frame.sender, *(record.address for record in frame.content.records)):
            if (known := self.collectors.get(address)) and known.attempt_count >= MAX_ATTEMPT_COUNT:
                known.attempt_count = MAX_ATTEMPT_COUNT - 1  # It runs, so it gets another poll.
        collector, backlog_count = self.collectors.get(frame.sender), frame.header.backlog_count
        if collector is None or backlog_count is None:
            return
        for record in frame.content.records:
            size_bytes = RECORD_SIZES_BYTES[record.form]
            self.row_size_bytes += SIZE_SMOOTHING * (size_bytes - self.row_size_bytes)
        if collector in self._polled:
            collector.stray_count, collector.is_answered = backlog_count, True

    def list_silent_addresses(self) -> list[int]:
        return [each.address for each in self._polled if not each.is_answered]

    def close_polls(self) -> list[Visit]:
        """Return the visits that the last round's polls have ended."""
        visits = []
        for collector in self._polled:
            collector.attempt_count = 0 if collector.is_answered else collector.attempt_count + 1
            visit = collector.visit
            if collector.is_answered:
                left_count = (
                    min(collector.stray_count, len(visit.list_pending_reporters())) if visit else 0
                )
                if left_count >= 2:  # The poll was too short.
                    collector.stray_count -= left_count
                    continue
            elif collector.attempt_count < MAX_ATTEMPT_COUNT:
                continue
            else:
                collector.stray_count = 0
            visits += [visit] if visit else []
            collector.visit = collector.due_us = None
        self._polled = []
        return visits

    def _list_due_collectors(self, now_us: int) -> list[Collector]:
        """Return those that a visit waits for, and then those that hold the most."""
        due = []
        for each in self.collectors.values():
            each.unknown = [reporter for reporter in each.unknown if reporter.source is None]
            if each not in self._polled and (
                each.due_us is not None or each.row_count >= MIN_STRAY_COUNT
            ):
                due.append(each)
        return sorted(due, key=lambda each: (each.due_us or now_us + 1, -each.row_count))

    def choose_polls(self, room_bytes: float, now_us: int) -> tuple[Poll, ...]:
        """Return polls that bring about `room_bytes` of rows."""
        polls: list[Poll] = []
        room_bytes += self._credit_bytes
        for collector in self._list_due_collectors(now_us):
            size_bytes = (collector.row_count + 0.5) * self.row_size_bytes
            step_count = int(EMPTY_POLL_STEP_COUNT + round(size_bytes / STEP_SIZE_BYTES))
            step_count = min(max(step_count, MIN_POLL_STEP_COUNT), MAX_POLL_STEP_COUNT)
            cost_bytes = (step_count - EMPTY_POLL_STEP_COUNT + 2) * STEP_SIZE_BYTES
            if room_bytes < (cost_bytes / 2 if polls else 0) or len(polls) == MAX_LIST_SIZE:
                break
            polls.append(Poll(collector.address, step_count, collector.attempt_count > 0))
            collector.stray_count += collector.unknown_count
            collector.is_answered, collector.unknown = False, []
            collector.due_us = collector.due_us or now_us
            self._polled.append(collector)
            room_bytes -= cost_bytes
        self._credit_bytes = min(max(room_bytes, -MAX_CREDIT_BYTES), MAX_CREDIT_BYTES)
        return tuple(polls)

    def measure_backlog_bytes(self, now_us: int) -> float:
        """Return the size of the rows that wait for the polls of later rounds."""
        due = self._list_due_collectors(now_us)
        return self.row_size_bytes * sum(each.row_count + 1 for each in due)

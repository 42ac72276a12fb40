"""The root's choice of the repeaters to poll, from an estimate of the rows that each one holds."""

from dataclasses import dataclass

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
RECORD_SIZES_BYTES = (4.5, 6.5, 13.5)  # Typical, by form.
SIZE_SMOOTHING = 0.02
MIN_STRAY_COUNT = 4  # Rows that earn a poll without a visit.
MAX_ATTEMPT_COUNT = 3


@dataclass(slots=True, eq=False)
class Collector:
    address: int
    stray_count: float = 0  # The rows that it probably holds, other than those of a visit.
    visit: Visit | None = None  # One whose invitations are all sent.
    due_us: int | None = None  # Since when a poll is needed.
    attempt_count: int = 0  # Unanswered polls.
    is_answered: bool = False

    @property
    def row_count(self) -> float:
        pending = self.visit.list_pending_reporters() if self.visit else []
        return self.stray_count + sum(each.success_probability for each in pending)


class Polling:
    def __init__(self, repeaters: list[int]) -> None:
        self.collectors = {address: Collector(address) for address in repeaters}
        self.row_size_bytes = RECORD_SIZES_BYTES[-1]
        self._polled: list[Collector] = []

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
                if left_count >= MIN_STRAY_COUNT / 2:  # The poll was too short.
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

    def queue_strays(self, now_us: int) -> None:
        for collector in self.collectors.values():
            if collector.due_us is None and collector.stray_count >= MIN_STRAY_COUNT:
                collector.due_us = now_us

    def choose_polls(self, room_bytes: float, now_us: int) -> tuple[Poll, ...]:
        """Return polls that bring about `room_bytes` of rows."""
        self.queue_strays(now_us)
        due = [each for each in self.collectors.values() if each.due_us is not None]
        polls: list[Poll] = []
        for collector in sorted(due, key=lambda each: (each.due_us, -each.row_count)):
            size_bytes = (collector.row_count + 0.5) * self.row_size_bytes
            step_count = int(EMPTY_POLL_STEP_COUNT + round(size_bytes / STEP_SIZE_BYTES))
            step_count = min(max(step_count, MIN_POLL_STEP_COUNT), MAX_POLL_STEP_COUNT)
            cost_bytes = (step_count - EMPTY_POLL_STEP_COUNT + 2) * STEP_SIZE_BYTES
            if room_bytes < (cost_bytes / 2 if polls else 0) or len(polls) == MAX_LIST_SIZE:
                break
            polls.append(Poll(collector.address, step_count, collector.attempt_count > 0))
            collector.is_answered = False
            self._polled.append(collector)
            room_bytes -= cost_bytes
        return tuple(polls)

    def measure_backlog_bytes(self) -> float:
        """Return the size of the rows that wait for the polls of later rounds."""
        return self.row_size_bytes * sum(
            each.row_count + 2
            for each in self.collectors.values()
            if each.due_us is not None and each not in self._polled
        )

"""The sequencer's choice of the repeaters that hand in their reports in the next round."""

import bisect
from dataclasses import dataclass

from cellmesh.protocol.access.layout import MIN_LARGE_MESH_COLLECTOR_COUNT
from cellmesh.protocol.context import SECOND_US
from cellmesh.protocol.provisioning import NodeKind
from cellmesh.protocol.replication.pace import GUARD_US
from cellmesh.protocol.replication.state import NodeState
from cellmesh.protocol.wire.frames import POLL_SIZES_BYTES, Poll

POLL_OVERHEAD_BYTES = 16
MAX_POLL_COUNT = 8
INITIAL_RATE = 0.6  # Bytes a second that a repeater collects and no other hands in first.
MIN_RATE = 0.12  # Keeps an idle repeater in the rotation.
RATE_SMOOTHING = 0.35
BACKLOG_SURVIVAL = 0.6  # The share of a backlog that no other repeater hands in meanwhile.
UNHEARD_MISS_COUNT = 3
MIN_POLL_MARGIN_DB = 9
MIN_POLL_SIZE_BYTES = 33
MAX_POLL_SIZE_BYTES = 99


@dataclass(slots=True)
class Collector:
    address: int
    polled_us: int
    interval_us: int = 0  # Between the last two polls.
    rate: float = INITIAL_RATE
    backlog_bytes: float = 0
    miss_count: int = 0  # Consecutive polls without an answer that the sequencer heard.

    def estimate_size_bytes(self, now_us: int) -> float:
        elapsed_s = (now_us - self.polled_us) / SECOND_US
        return BACKLOG_SURVIVAL * self.backlog_bytes + max(self.rate, MIN_RATE) * elapsed_s


class Polling:
    def __init__(self, state: NodeState, now_us: int) -> None:
        self._state = state
        self.collectors: dict[int, Collector] = {}
        self.mean_backlog_bytes = 0.0
        self.mean_poll_count = 4.0
        self._add_collectors(now_us - 20 * SECOND_US)

    def note_answer(self, address: int, size_bytes: int, backlog_bytes: int) -> None:
        collector = self.collectors.get(address)
        if collector is None or not collector.miss_count:
            return
        held_bytes = size_bytes - POLL_OVERHEAD_BYTES + backlog_bytes
        new_bytes = max(0.0, held_bytes - BACKLOG_SURVIVAL * collector.backlog_bytes)
        rate = new_bytes * SECOND_US / max(collector.interval_us, SECOND_US)
        collector.rate += RATE_SMOOTHING * (rate - collector.rate)
        self.mean_backlog_bytes += 0.15 * (backlog_bytes - self.mean_backlog_bytes)
        collector.backlog_bytes, collector.miss_count = backlog_bytes, 0

    def get_audible_share(self) -> float:
        """Return the share of the repeaters that the sequencer hears, of those not known dead."""
        replica, table = self._state.replica, self._state.neighbours.table
        audible_count = sum(address in table for address in self.collectors)
        running_count = sum(
            address in table or replica.records[address] is None or replica.is_alive(address)
            for address in self.collectors
        )
        return audible_count / max(running_count, 1)

    def choose_polls(self, duration_us: int, now_us: int) -> tuple[Poll, ...]:
        """Fill `duration_us` with the collectors that hold the most, for the longest."""
        self._add_collectors(now_us)
        state = self._state
        airtime_us, round_us = state.context.radio.airtime_us, state.pace.block_interval_us
        due_us = now_us + round_us // 2

        def get_priority(collector: Collector) -> float:
            is_silent = collector.miss_count >= UNHEARD_MISS_COUNT
            weight = 1.0
            if is_silent:
                heard_us = state.replica.heard_us[collector.address]
                weight = 0.05 if now_us - heard_us < 600 * SECOND_US else 0.01
            elif 0 <= self._get_margin_db(collector.address) < MIN_POLL_MARGIN_DB:
                weight = 0.6
            waiting_us = due_us - collector.polled_us
            return weight * collector.estimate_size_bytes(due_us) * waiting_us

        polls: list[Poll] = []
        min_size_bytes = MIN_POLL_SIZE_BYTES * (
            len(self.collectors) >= MIN_LARGE_MESH_COLLECTOR_COUNT
        )
        for collector in sorted(self.collectors.values(), key=get_priority, reverse=True):
            size_bytes = max(collector.estimate_size_bytes(due_us), min_size_bytes)
            index = bisect.bisect_left(
                POLL_SIZES_BYTES, min(POLL_OVERHEAD_BYTES + size_bytes, MAX_POLL_SIZE_BYTES)
            )
            index = min(index, len(POLL_SIZES_BYTES) - 1)
            while index >= 0 and airtime_us[POLL_SIZES_BYTES[index]] + GUARD_US > duration_us:
                index -= 1
            if index < 0 or len(polls) == MAX_POLL_COUNT:
                break
            polls.append(Poll(collector.address, POLL_SIZES_BYTES[index]))
            duration_us -= airtime_us[POLL_SIZES_BYTES[index]] + GUARD_US
            collector.interval_us, collector.polled_us = due_us - collector.polled_us, due_us
            collector.miss_count += 1
        self._widen_polls(polls, duration_us)
        self.mean_poll_count += 0.2 * (max(len(polls), 1) - self.mean_poll_count)
        # Collectors out of the sequencer's range go early, so that later ones can forward. The
        # first is the strongest: it keeps the sequencer from locking on an overlapped reply.
        polls.sort(key=lambda poll: self._get_margin_db(poll.address))
        return (*polls[-1:], *polls[:-1])

    def _widen_polls(self, polls: list[Poll], spare_us: int) -> None:
        airtime_us = self._state.context.radio.airtime_us
        for turn in range(3 * len(polls)):
            address, size_bytes = polls[turn % len(polls)]
            index = min(POLL_SIZES_BYTES.index(size_bytes) + 1, len(POLL_SIZES_BYTES) - 1)
            spare_us -= airtime_us[POLL_SIZES_BYTES[index]] - airtime_us[size_bytes]
            if spare_us < 0:
                return
            polls[turn % len(polls)] = Poll(address, POLL_SIZES_BYTES[index])

    def _get_margin_db(self, address: int) -> float:
        neighbour = self._state.neighbours.table.get(address)
        return -1 if neighbour is None else neighbour.margin_db

    def _add_collectors(self, polled_us: int) -> None:
        for member in self._state.directory.list_members():
            if member.kind is NodeKind.REPEATER and member.address != self._state.context.address:
                self.collectors.setdefault(member.address, Collector(member.address, polled_us))

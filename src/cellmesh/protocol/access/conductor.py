"""The sequencer's transmissions in rounds: it ends each polled round with a block."""

import bisect
from dataclasses import replace
from functools import partial

from cellmesh.protocol.access.passes import PassTiming
from cellmesh.protocol.access.planner import Planner
from cellmesh.protocol.effects import Transmission
from cellmesh.protocol.replication.custody import is_urgent
from cellmesh.protocol.replication.replicator import MAX_BLOCK_SIZE_BYTES, Replicator
from cellmesh.protocol.wire.frames import MAX_FRAME_SIZE_BYTES, BlockRole, Entry, Offer

EMPTY_BLOCK_SIZE_BYTES = 14
ENTRY_OVERHEAD_BYTES = 9
MESSAGE_SHARE_BYTES = 110


class Conductor:
    def __init__(self, replicator: Replicator) -> None:
        self._replicator = replicator
        self._state = replicator.state
        self._context = replicator.state.context
        self._planner: Planner | None = None
        self._reserved_bytes = 0

    def note_offer(self, offer: Offer, sender: int, size_bytes: int, now_us: int) -> None:
        if self._planner is not None and self._state.is_sequencer:
            self._planner.polling.note_answer(sender, size_bytes, offer.backlog_bytes)
            if offer.header.has_repair_demand:
                self._state.repair_demand_us = now_us

    def choose_mode(self, now_us: int) -> bool:
        """Return whether the next block opens a round."""
        if self._planner is None or not self._replicator.sequencer.is_active:
            self._planner = Planner(self._replicator, now_us)
        return self._planner.choose_mode(now_us)

    def build_polled_block(self, anchor_us: int | None, now_us: int) -> Transmission:
        """`anchor_us` is the start of the next round, if rounds are already running."""
        replicator, planner = self._replicator, self._planner
        assert planner is not None
        if anchor_us is None:
            anchor_us = now_us + 3 * self._context.radio.airtime_us[MAX_FRAME_SIZE_BYTES // 2]
            planner.limit_report_delay()
        relays = planner.relay_choice.choose_relays(now_us)
        size_bytes, pass_count = self._fit_block(anchor_us - now_us, len(relays))
        log = replicator.extend_log(now_us, size_bytes)
        block = log.get_block(log.newest_number)
        # The next round leaves room for a record that did not fit this one.
        oversized_bytes = replicator.sequencer.oversized_bytes
        self._reserved_bytes = min(oversized_bytes + EMPTY_BLOCK_SIZE_BYTES, MAX_BLOCK_SIZE_BYTES)
        schedule = planner.plan_round(block, relays[:pass_count], self._reserved_bytes, now_us)
        while True:
            self._state.pace.set_schedule(schedule, anchor_us)
            transmission = replicator.server.build_block_frame(
                log, log.newest_number, BlockRole.ORIGINAL, now_us
            )
            if transmission is not None:
                return transmission
            if schedule.polls:
                schedule = replace(schedule, polls=schedule.polls[:-1])
            else:
                assert schedule.relays, "a block of MAX_BLOCK_SIZE_BYTES fits without lists"
                schedule = replace(schedule, relays=schedule.relays[:-1])

    def _fit_block(self, duration_us: int, relay_set_count: int) -> tuple[int, int]:
        """Return the largest block, and the most relay passes, that end within `duration_us`.

        Readers ask for repair as soon as the next round starts, so no pass may be later. The
        second pass gives way to messages that would otherwise wait a round.
        """
        message_size_bytes = self._measure_messages()
        timing = PassTiming(self._state, message_size_bytes)
        least_bytes = max(self._reserved_bytes, EMPTY_BLOCK_SIZE_BYTES)
        sizes_bytes = range(least_bytes, max(least_bytes, timing.max_block_size_bytes) + 1)
        needed_bytes = min(EMPTY_BLOCK_SIZE_BYTES + message_size_bytes, MESSAGE_SHARE_BYTES)
        for pass_count in range(min(relay_set_count, timing.max_pass_count), 0, -1):
            measure = partial(timing.measure_passes, pass_count)
            index = bisect.bisect_right(sizes_bytes, duration_us, key=measure)
            if index and (pass_count == 1 or sizes_bytes[index - 1] >= needed_bytes):
                return sizes_bytes[index - 1], pass_count
        if least_bytes > timing.max_block_size_bytes or not relay_set_count:
            return least_bytes, min(
                relay_set_count, timing.measure_passes(1, least_bytes) <= duration_us
            )
        self._reserved_bytes = 0
        return (
            (least_bytes, 0)
            if least_bytes == EMPTY_BLOCK_SIZE_BYTES
            else self._fit_block(duration_us, relay_set_count)
        )

    def _measure_messages(self) -> int:
        sizes_bytes = [
            ENTRY_OVERHEAD_BYTES + len(item.body or b"")
            for item, task in self._state.custody.items.items()
            if isinstance(item, Entry) and is_urgent(item, task)
        ]
        return sum(sizes_bytes)

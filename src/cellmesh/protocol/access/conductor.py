"""The sequencer's transmissions in rounds: it ends each polled round with a block."""

import bisect
from dataclasses import replace
from functools import partial

from cellmesh.protocol.access.planner import PASS_GAP_US, Planner
from cellmesh.protocol.effects import Transmission
from cellmesh.protocol.replication.custody import is_urgent
from cellmesh.protocol.replication.replicator import MAX_BLOCK_SIZE_BYTES, Replicator
from cellmesh.protocol.replication.server import has_short_header
from cellmesh.protocol.wire.frames import MAX_FRAME_SIZE_BYTES, BlockRole, Entry, Offer

SCHEDULE_SIZE_BYTES = 9  # With the rest of the block frame's prefix.
LIST_SIZE_BYTES = 13  # Relays and polls of typical number. The second pass omits them.
EMPTY_BLOCK_SIZE_BYTES = 14
ENTRY_OVERHEAD_BYTES = 9
PARITY_OVERHEAD_BYTES = 7
MESSAGE_SHARE_BYTES = 80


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
        return self._planner.choose_mode()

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

    def _fit_block(self, duration_us: int, pass_count: int) -> tuple[int, int]:
        """Return the largest block, and the most relay passes, that end within `duration_us`.

        Readers ask for repair as soon as the next round starts, so no pass may be later.
        """
        state, log = self._state, self._state.follower.log
        is_short = (
            log is not None
            and state.is_sequencer
            and has_short_header(log.newest_number + 1)
            and state.publisher.base_row is not None
        )
        overhead_bytes = state.envelope.get_overhead_bytes(is_short) + SCHEDULE_SIZE_BYTES
        least_bytes = max(self._reserved_bytes, EMPTY_BLOCK_SIZE_BYTES)
        sizes_bytes = range(
            least_bytes,
            max(least_bytes, MAX_FRAME_SIZE_BYTES - overhead_bytes - LIST_SIZE_BYTES) + 1,
        )
        if self._context.options.second_pass == "messages" and not self._measure_messages():
            pass_count = min(pass_count, 1)
        # The second pass gives way to messages that would otherwise wait a round.
        for count in range(pass_count, 0, -1):
            measure = partial(self._measure_passes, overhead_bytes, count)
            index = bisect.bisect_right(sizes_bytes, duration_us, key=measure)
            needed_bytes = min(
                EMPTY_BLOCK_SIZE_BYTES + self._measure_messages(), MESSAGE_SHARE_BYTES
            )
            if index and (count == 1 or sizes_bytes[index - 1] >= needed_bytes):
                return sizes_bytes[index - 1], count
        return least_bytes, 0

    def _measure_passes(self, overhead_bytes: int, pass_count: int, size_bytes: int) -> int:
        """Return the time from the sequencer's frame to the end of the last pass."""
        log, second_pass = self._state.follower.log, self._context.options.second_pass
        frame_sizes_bytes = [size_bytes + overhead_bytes + LIST_SIZE_BYTES] * 2
        if second_pass == "messages":
            frame_sizes_bytes.append(self._measure_messages() + overhead_bytes)
        elif second_pass == "parity" and log is not None:
            parity_bytes = max(size_bytes, log.get_parity_size_bytes(log.newest_number + 1))
            frame_sizes_bytes.append(parity_bytes + overhead_bytes + PARITY_OVERHEAD_BYTES)
        else:
            frame_sizes_bytes.append(size_bytes + overhead_bytes)
        airtime_us = self._context.radio.airtime_us
        return sum(
            airtime_us[min(each, MAX_FRAME_SIZE_BYTES)] + PASS_GAP_US
            for each in frame_sizes_bytes[: 1 + pass_count]
        )

    def _measure_messages(self) -> int:
        sizes_bytes = [
            ENTRY_OVERHEAD_BYTES + len(item.body or b"")
            for item, task in self._state.custody.items.items()
            if isinstance(item, Entry) and is_urgent(item, task)
        ]
        return sum(sizes_bytes)

"""The sequencer's transmissions in rounds: it ends each polled round with a block."""

import bisect
from dataclasses import replace

from cellmesh.protocol.access.planner import OPEN_SCHEDULE, PASS_GAP_US, Planner
from cellmesh.protocol.effects import Transmission
from cellmesh.protocol.replication.custody import is_urgent
from cellmesh.protocol.replication.replicator import MAX_BLOCK_SIZE_BYTES, Replicator
from cellmesh.protocol.replication.server import has_short_header, list_new_entries
from cellmesh.protocol.wire.frames import MAX_FRAME_SIZE_BYTES, BlockRole, Entry, Offer

SCHEDULE_SIZE_BYTES = 9  # With the rest of the block frame's prefix.
LIST_SIZE_BYTES = 13  # Relays and polls of typical number. The second pass omits them.
EMPTY_BLOCK_SIZE_BYTES = 14
ENTRY_OVERHEAD_BYTES = 9
ENTRIES_FRAME_OVERHEAD_BYTES = 15
MAX_MESSAGE_PASS_SIZE_BYTES = 110


class Conductor:
    def __init__(self, replicator: Replicator) -> None:
        self._replicator = replicator
        self._state = replicator.state
        self._context = replicator.state.context
        self._planner: Planner | None = None
        self._reserved_bytes = 0

    def note_offer(self, offer: Offer, sender: int, size_bytes: int) -> None:
        if self._planner is not None and self._state.is_sequencer:
            self._planner.polling.note_answer(sender, size_bytes, offer.backlog_bytes)

    def choose_mode(self, now_us: int) -> bool | None:
        """Return whether the next block opens a polled round, or None for no rounds at all."""
        if self._planner is None or not self._replicator.sequencer.is_active:
            self._planner = Planner(self._replicator, now_us)
        return self._planner.choose_mode()

    def prepare_unpolled_block(self, mode: bool | None, now_us: int) -> None:
        pace = self._state.pace
        if mode is None:
            pace.set_schedule(None)
        elif pace.round_us is None or pace.is_polled:
            assert self._planner is not None
            self._planner.limit_report_delay()
            end_us = now_us + (OPEN_SCHEDULE.slot_count // 2) * pace.slot_us
            pace.set_schedule(OPEN_SCHEDULE, end_us)

    def build_polled_block(self, anchor_us: int | None, now_us: int) -> Transmission:
        """`anchor_us` is the start of the next round, if rounds are already running."""
        replicator, planner, options = self._replicator, self._planner, self._context.options
        assert planner is not None
        if anchor_us is None:
            anchor_us = now_us + 3 * self._context.radio.airtime_us[MAX_FRAME_SIZE_BYTES // 2]
            planner.limit_report_delay()
        relays = planner.relay_choice.choose_relays(now_us)
        size_bytes, pass_count = self._fit_block(anchor_us - now_us, len(relays))
        log = replicator.extend_log(now_us, size_bytes)
        block = log.get_block(log.newest_number)
        if pass_count > options.pass_count and not list_new_entries(block):
            pass_count = options.pass_count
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
        """Return the block's size and the number of relay passes that end within `duration_us`.

        Readers ask for repair as soon as the next round starts, so no pass may be later. Passes
        beyond `pass_count` carry the block's messages alone.
        """
        airtime_us, log = self._context.radio.airtime_us, self._state.follower.log
        pass_count = min(self._context.options.pass_count, relay_set_count)
        is_short = (
            log is not None and self._state.is_sequencer and has_short_header(log.newest_number + 1)
        )
        is_short &= self._state.publisher.base_row is not None
        overhead_bytes = self._state.envelope.get_overhead_bytes(is_short) + SCHEDULE_SIZE_BYTES

        def get_size_bytes(pass_count: int, reserved_us: int) -> int:
            pass_us = (duration_us - reserved_us) // (1 + pass_count) - PASS_GAP_US
            frame_size_bytes = bisect.bisect_right(airtime_us, pass_us) - 1
            size_bytes = (
                frame_size_bytes
                - overhead_bytes
                - LIST_SIZE_BYTES * min(2, 1 + pass_count) // (1 + pass_count)
            )
            return min(size_bytes, MAX_FRAME_SIZE_BYTES - overhead_bytes - LIST_SIZE_BYTES)

        message_size_bytes = self._measure_messages()
        if relay_set_count > pass_count and 0 < message_size_bytes <= MAX_MESSAGE_PASS_SIZE_BYTES:
            reserved_us = (
                airtime_us[ENTRIES_FRAME_OVERHEAD_BYTES + message_size_bytes] + PASS_GAP_US
            )
            size_bytes = get_size_bytes(pass_count, reserved_us)
            if size_bytes >= max(EMPTY_BLOCK_SIZE_BYTES + message_size_bytes, self._reserved_bytes):
                return size_bytes, pass_count + 1
        while pass_count and get_size_bytes(pass_count, 0) < self._reserved_bytes:
            if self._reserved_bytes > MAX_FRAME_SIZE_BYTES - overhead_bytes - LIST_SIZE_BYTES:
                return self._reserved_bytes, 0
            pass_count -= 1
        return max(get_size_bytes(pass_count, 0), EMPTY_BLOCK_SIZE_BYTES), pass_count

    def _measure_messages(self) -> int:
        sizes_bytes = [
            ENTRY_OVERHEAD_BYTES + len(item.body or b"")
            for item, task in self._state.custody.items.items()
            if isinstance(item, Entry) and is_urgent(item, task)
        ]
        return sum(sizes_bytes)

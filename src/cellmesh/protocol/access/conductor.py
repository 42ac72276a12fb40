"""The sequencer's transmissions in rounds: it ends each polled round with a block."""

import bisect
from dataclasses import replace

from cellmesh.protocol.access.planner import PASS_GAP_US, Planner
from cellmesh.protocol.effects import Transmission
from cellmesh.protocol.replication.custody import is_urgent
from cellmesh.protocol.replication.replicator import MAX_BLOCK_SIZE_BYTES, Replicator
from cellmesh.protocol.wire.frames import MAX_FRAME_SIZE_BYTES, BlockRole, Entry, Offer

# Frame header, tag, block prefix and a schedule of typical length.
BLOCK_FRAME_OVERHEAD_BYTES = 35
MIN_BLOCK_SIZE_BYTES = 14
ENTRY_OVERHEAD_BYTES = 9
ENTRIES_FRAME_OVERHEAD_BYTES = 15
MAX_MESSAGE_PASS_SIZE_BYTES = 110


class Conductor:
    def __init__(self, replicator: Replicator) -> None:
        self._replicator = replicator
        self._state = replicator.state
        self._context = replicator.state.context
        self._planner: Planner | None = None
        self._reserved_size_bytes = 0

    def note_offer(self, offer: Offer, sender: int, size_bytes: int) -> None:
        if self._planner is not None and self._state.is_sequencer:
            self._planner.polling.note_answer(sender, size_bytes, offer.backlog_bytes)

    def choose_mode(self, now_us: int) -> bool:
        """Return whether the next block opens a round."""
        if self._planner is None or not self._replicator.sequencer.is_active:
            self._planner = Planner(self._replicator, now_us)
        return self._planner.choose_mode()

    def build_polled_block(self, anchor_us: int | None, now_us: int) -> Transmission:
        """`anchor_us` is the start of the next round, if rounds are already running."""
        replicator, planner, options = self._replicator, self._planner, self._context.options
        assert planner is not None
        airtime_us = self._context.radio.airtime_us
        if anchor_us is None:
            anchor_us = now_us + 2 * (airtime_us[MAX_FRAME_SIZE_BYTES // 2] + PASS_GAP_US)
        relays = planner.choose_relays(now_us)
        block_pass_count = min(options.pass_count, len(relays))
        message_size_bytes = self._measure_messages()
        message_pass_us = 0
        if 0 < message_size_bytes <= MAX_MESSAGE_PASS_SIZE_BYTES:
            message_pass_us = airtime_us[ENTRIES_FRAME_OVERHEAD_BYTES + message_size_bytes]
            message_pass_us = (len(relays) - block_pass_count) * (message_pass_us + PASS_GAP_US)
        # Readers ask for repair at the anchor, so the passes must end before it.
        plans = [(block_pass_count, message_pass_us), (block_pass_count, 0), (0, 0)]
        for block_pass_count, reserved_us in plans:
            pass_us = (anchor_us - now_us - reserved_us) // (1 + block_pass_count) - PASS_GAP_US
            size_bytes = bisect.bisect_right(airtime_us, pass_us) - 1 - BLOCK_FRAME_OVERHEAD_BYTES
            least_size_bytes = message_size_bytes if reserved_us else self._reserved_size_bytes
            if size_bytes >= MIN_BLOCK_SIZE_BYTES + least_size_bytes:
                break
        size_bytes = max(size_bytes, MIN_BLOCK_SIZE_BYTES)
        if not replicator.sequencer.is_active and self._state.follower.log is None:
            planner.limit_report_delay()
        log = replicator.extend_log(now_us, size_bytes)
        block = log.get_block(log.newest_number)
        has_messages = any(isinstance(i, Entry) and not i.is_backfill for i in block.batch.items)
        if not (has_messages and reserved_us):
            relays = relays[:block_pass_count]
        frame_size_bytes = min(len(block.data) + BLOCK_FRAME_OVERHEAD_BYTES, MAX_FRAME_SIZE_BYTES)
        # Leave room in the next round for a record that did not fit this one.
        self._reserved_size_bytes = min(
            replicator.sequencer.oversized_bytes, MAX_BLOCK_SIZE_BYTES - MIN_BLOCK_SIZE_BYTES
        )
        reserved_size_bytes = (
            BLOCK_FRAME_OVERHEAD_BYTES + MIN_BLOCK_SIZE_BYTES + self._reserved_size_bytes
        )
        schedule = planner.plan_round(relays, frame_size_bytes, reserved_size_bytes, now_us)
        planner.note_block(block, frame_size_bytes, schedule)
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

    def _measure_messages(self) -> int:
        sizes_bytes = [
            ENTRY_OVERHEAD_BYTES + len(item.body or b"")
            for item, task in self._state.custody.items.items()
            if isinstance(item, Entry) and is_urgent(item, task)
        ]
        return sum(sizes_bytes)

"""Steers the owners' report delay, so that rows arrive as fast as polled rounds can carry them."""

from cellmesh.protocol.access.layout import Layout
from cellmesh.protocol.context import SECOND_US
from cellmesh.protocol.replication.sequencer import Sequencer
from cellmesh.protocol.wire.frames import Batch

ROW_RATE_SMOOTHING = 0.4
WHOLE_ROW_COST = 2.2  # In report slots, relative to a delta.
MAX_DELAY_PER_OWNER_S = 1.15
STARTUP_BACKLOG_BYTES = 60
STARTUP_GAIN = 0.01
TARGET_BACKLOG_BYTES = 50
LATE_SHARE = 0.65
LATE_GAIN = 4
DELAY_GAIN = 0.5
DELAY_RELEASE = 0.3


class RateControl:
    def __init__(self, sequencer: Sequencer, owner_count: int) -> None:
        self._sequencer = sequencer
        self._row_rate = 0.0
        # The time in which rounds can log one whole row of every owner.
        self.max_delay_us = int(MAX_DELAY_PER_OWNER_S * owner_count * SECOND_US)

    def limit_delay(self) -> None:
        self._sequencer.report_delay_us = min(self._sequencer.report_delay_us, self.max_delay_us)

    def pace_startup(self, backlog_bytes: float) -> None:
        """Owners spread their first rows over the delay, so a longer one slows the arrivals."""
        sequencer = self._sequencer
        load = (backlog_bytes + sequencer.unsent_size_bits / 16) / STARTUP_BACKLOG_BYTES
        step_us = int(self.max_delay_us * STARTUP_GAIN * min(load - 1, 1))
        delay_us = min(
            max(sequencer.report_delay_us + step_us, self.max_delay_us * 3 // 4),
            self.max_delay_us * 3 // 2,
        )
        sequencer.report_delay_us = delay_us

    def adapt_delay(
        self, batch: Batch, layout: Layout, backlog_bytes: float, round_us: int
    ) -> None:
        """Follow the most loaded of the report slots, the polls and the block."""
        sequencer = self._sequencer
        row_count = len(batch.deltas) + WHOLE_ROW_COST * len(batch.rows)
        self._row_rate += ROW_RATE_SMOOTHING * (row_count - self._row_rate)
        backlog_load = (backlog_bytes + sequencer.unsent_size_bits / 16) / TARGET_BACKLOG_BYTES
        excess = max(
            self._row_rate / (layout.report_slot_count * layout.rows_per_slot) - 1,
            (backlog_load - 1) / 2 if backlog_load > 0.5 else -1,
            (sequencer.late_share - LATE_SHARE) * LATE_GAIN,
        )
        step_us = DELAY_GAIN * min(excess, 1) * max(round_us, sequencer.report_delay_us // 8)
        if excess < -0.3:
            step_us += (excess + 0.3) * DELAY_RELEASE * sequencer.report_delay_us
        sequencer.change_report_delay(int(step_us))
        self.limit_delay()

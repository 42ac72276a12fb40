"""A relay's control of the rate at which its leaves send.

Most leaves of one relay are hidden from each other, so only the relay sees their collisions. It
samples the carrier, and advertises a level. A leaf waits a random time, set by that level, before
each frame that is neither urgent nor granted. See journal/deep-meshes.md.
"""

import math

from alternatives.rooted.context import REPORT_SIZE_BYTES, NodeContext

LEVEL_COUNT = 8
# The ratio of the mean waits at two successive levels. Level 0 waits one report's airtime.
LEVEL_FACTOR = 2.5
MIN_LEVEL = -0.5
# Of the time without an accepted frame of a relay.
TARGET_BUSY_SHARE = 0.33
LEVELS_PER_BUSY_S = 0.4
SAMPLE_INTERVAL_S = 0.5
CROWD_CHANNEL_SHARE = 0.1  # What a whole crowd uses at the highest level that a relay advertises.


class CongestionControl:
    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._level = 0.0
        self.parent_level = 0
        self.slot_count = 0  # Of the window that follows this relay's frames.

    @property
    def level(self) -> int:
        return min(max(0, round(self._level)), LEVEL_COUNT - 1)

    def get_mean_wait_us(self) -> int:
        airtime_us = self._context.radio.airtime_us[REPORT_SIZE_BYTES]
        return int(airtime_us * LEVEL_FACTOR**self.parent_level)

    def reset_level(self) -> None:
        self._level = 0

    def note_sample(self, is_busy: bool, crowd_size: int) -> None:
        self._level += LEVELS_PER_BUSY_S * SAMPLE_INTERVAL_S * (is_busy - TARGET_BUSY_SHARE)
        limit = math.log(max(1, crowd_size) / CROWD_CHANNEL_SHARE, LEVEL_FACTOR)
        self._level = min(max(MIN_LEVEL, self._level), limit)

    def note_relay_frame(self, airtime_us: int) -> None:
        """Take back the samples of a frame that no leaf sent or destroyed."""
        airtime_s = airtime_us / self._context.scale_delay_us(1)
        decrease = LEVELS_PER_BUSY_S * airtime_s * (1 - TARGET_BUSY_SHARE)
        self._level = max(MIN_LEVEL, self._level - decrease)

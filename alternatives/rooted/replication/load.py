"""An estimate of how busy the channel is around this node."""

import math

from alternatives.rooted.context import NodeContext
from alternatives.rooted.replication.congestion import CongestionControl

BUSY_LOAD = 0.45  # Above it, a further frame mostly causes collisions.
WINDOW_S = 10
SENSE_WEIGHT = 0.12
SENSE_MEMORY_S = 90


class LoadMeter:
    """Accepted frames omit the collisions, and carrier senses are few, so it uses both."""

    def __init__(self, context: NodeContext) -> None:
        self._window_us = context.scale_delay_us(WINDOW_S)
        self._memory_us = context.scale_delay_us(SENSE_MEMORY_S)
        self._heard_share = self._leaf_share = self._busy_share = 0.0
        self._updated_us = 0
        self.congestion = CongestionControl(context)

    def get_load(self, now_us: int) -> float:
        """Return the share of time in which other nodes transmit."""
        self._decay_shares(now_us)
        return max(self._heard_share, self._busy_share)

    def get_relay_load(self, now_us: int) -> float:
        """Return the load without the leaves' accepted frames. Leaves yield to relays."""
        return max(0, self.get_load(now_us) - self._leaf_share)

    def note_airtime(self, airtime_us: int, is_relay: bool, now_us: int) -> None:
        self._decay_shares(now_us)
        self._leaf_share += airtime_us / self._window_us * (not is_relay)
        self._heard_share += airtime_us / self._window_us

    def note_carrier_sense(self, is_busy: bool, now_us: int) -> None:
        self._decay_shares(now_us)
        self._busy_share += SENSE_WEIGHT * (is_busy - self._busy_share)

    def _decay_shares(self, now_us: int) -> None:
        if now_us > self._updated_us:
            elapsed_us, self._updated_us = now_us - self._updated_us, now_us
            self._heard_share *= math.exp(-elapsed_us / self._window_us)
            self._leaf_share *= math.exp(-elapsed_us / self._window_us)
            self._busy_share *= math.exp(-elapsed_us / self._memory_us)

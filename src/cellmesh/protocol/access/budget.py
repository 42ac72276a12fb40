"""Hard limits on when, and how much, a node sends apart from blocks and messages.

Carrier sense cannot see hidden terminals, and every collision causes a retry. Without these limits
the retries feed on themselves, and a deep mesh never recovers.
"""

from cellmesh.protocol.context import DISTANT_PAST_US, NEVER_US, SECOND_US

QUIET_LEAD_US = 1_500_000  # A frame that starts later would overlap the expected block.
QUIET_LAG_US = 1_500_000  # How long to wait for an overdue block.
MAX_QUIET_SHARE = 0.6


class Ration:
    """A token bucket of airtime whose rate may change at any time."""

    def __init__(self, burst_us: int) -> None:
        self._burst_us = burst_us
        self._full_us = DISTANT_PAST_US
        self.available_us = DISTANT_PAST_US

    def charge_airtime(self, airtime_us: int, share: float, now_us: int) -> None:
        self._full_us = max(self._full_us, now_us) + int(airtime_us / share)
        self.available_us = self._full_us - int(self._burst_us / share)


class QuietPeriods:
    """Keeps the channel free while a block is expected, and while its relays pass."""

    def __init__(self) -> None:
        self._start_us: int | None = None  # Of the last block frame.
        self._airtime_us = 0
        self._interval_us = SECOND_US
        self._offset_share = 0.0

    def note_block(
        self, airtime_us: int, interval_us: int, offset_share: float, now_us: int
    ) -> None:
        """`offset_share` places the node's deferred frames in the time between two blocks."""
        self._start_us, self._airtime_us = now_us - airtime_us, airtime_us
        self._interval_us, self._offset_share = interval_us, offset_share

    def defer_frame(self, due_us: int, now_us: int, is_spread: bool = True) -> int:
        if self._start_us is None or due_us >= NEVER_US:
            return due_us
        time_us = max(due_us, now_us) + QUIET_LEAD_US
        cycle_index = (time_us - self._start_us) // self._interval_us
        quiet_us = QUIET_LEAD_US + 3 * self._airtime_us + QUIET_LAG_US * bool(cycle_index)
        quiet_us = min(quiet_us, int(MAX_QUIET_SHARE * self._interval_us))
        open_us = self._start_us + cycle_index * self._interval_us + quiet_us - QUIET_LEAD_US
        if due_us >= open_us:
            return due_us
        share = self._offset_share * (0.9 if is_spread else 0.1)
        return open_us + int(share * (self._interval_us - quiet_us))

"""Applies `replication/congestion.py`: a relay's samples, and the wait that a parent sets."""

from alternatives.rooted.context import NEVER_US, REPORT_SIZE_BYTES
from alternatives.rooted.replication.congestion import SAMPLE_INTERVAL_S
from alternatives.rooted.replication.state import NodeState

RELAY_WEIGHT = 12  # A relay's frames serve many nodes, so its wait is this much shorter.
MAX_CALM_LEVEL = 1  # Above this congestion level, a leaf's long frame needs a grant.
OWN_WAIT_DIVISOR = 2.5  # A report waits one level less than a request.
FREE_AIRTIME_FACTOR = 1.3  # Airtime beyond this many reports lengthens the next wait.


class Throttle:
    def __init__(self, state: NodeState) -> None:
        self._state = state
        self._context = state.context
        self._congestion = state.load.congestion
        self._wait_count = 1.0  # The remaining wait, in mean waits, as of `_since_us`.
        self._since_us = 0
        self.sample_us = NEVER_US  # When to sense the carrier only to measure the load.

    @property
    def is_congested(self) -> bool:
        return self._congestion.parent_level > MAX_CALM_LEVEL

    def review_role(self, now_us: int) -> None:
        router = self._state.router
        if router.is_relay:
            self.sample_us = min(self.sample_us, now_us)
        else:
            self.sample_us = NEVER_US
            self._congestion.reset_level()
        if router.is_root:
            self._congestion.parent_level = 0

    def note_carrier_sense(self, is_busy: bool, now_us: int) -> None:
        if now_us >= self.sample_us:
            # A relay accepts few frames of the neighbours that jam it.
            crowd_size = max(len(self._state.neighbours.table), len(self._context.network.roster))
            self._congestion.note_sample(is_busy, crowd_size)
            self._schedule_sample(now_us)

    def note_parent_level(self, level: int, due_us: int, now_us: int) -> None:
        """Rescale the rest of the wait, so that a lower level does not release all at once."""
        elapsed_us = max(0, now_us - max(due_us, self._since_us))
        self._wait_count = max(0, self._wait_count - elapsed_us / self._get_mean_wait_us())
        self._since_us, self._congestion.parent_level = now_us, level

    def note_sent(self, airtime_us: int, now_us: int) -> None:
        report_count = airtime_us / self._context.radio.airtime_us[REPORT_SIZE_BYTES]
        self._wait_count = self._context.rng.uniform(0, 2)
        self._wait_count += max(0, report_count - FREE_AIRTIME_FACTOR)
        self._since_us = now_us + airtime_us
        if self.sample_us != NEVER_US:
            self._schedule_sample(self._since_us)

    def get_start_us(self, due_us: int, is_own: bool) -> int:
        """Return when a frame that is due at `due_us` may start.

        No other node can send what `is_own`, whereas one request or offer may serve many.
        """
        wait_us = self._wait_count * self._get_mean_wait_us()
        return max(due_us, self._since_us) + int(wait_us / OWN_WAIT_DIVISOR**is_own)

    def _get_mean_wait_us(self) -> int:
        weight = RELAY_WEIGHT if self._state.router.is_relay else 1
        return self._congestion.get_mean_wait_us() // weight

    def _schedule_sample(self, since_us: int) -> None:
        delay_us = self._context.draw_delay_us(SAMPLE_INTERVAL_S / 2, 3 * SAMPLE_INTERVAL_S / 2)
        self.sample_us = since_us + delay_us

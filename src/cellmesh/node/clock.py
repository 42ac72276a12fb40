"""A node's two clocks, as functions of true time."""

from dataclasses import dataclass

MAX_DRIFT_PPB = 20_000
_BILLION = 1_000_000_000


@dataclass(slots=True)
class NodeClock:
    """The monotonic clock reads 0 at `boot_us` and gains `drift_ppb` parts in 10^9."""

    drift_ppb: int = 0
    wall_clock_origin_s: float = 0.0  # The wall clock at true time 0, before any step.
    wall_clock_step_s: float = 0.0  # The sum of all steps. It lasts through restarts.
    is_unset_at_boot: bool = False
    boot_us: int = 0

    def restart(self, time_us: int) -> None:
        self.boot_us = time_us
        if self.is_unset_at_boot:
            self.wall_clock_origin_s = -time_us / 1e6

    def to_monotonic_us(self, time_us: int) -> int:
        return (time_us - self.boot_us) * (_BILLION + self.drift_ppb) // _BILLION

    def to_true_us(self, monotonic_us: int) -> int:
        """Return the first true time at which the monotonic clock reads at least `monotonic_us`."""
        return self.boot_us - (-monotonic_us * _BILLION // (_BILLION + self.drift_ppb))

    def to_min_true_duration_us(self, monotonic_duration_us: int) -> int:
        """Return a lower bound on the true time between two readings that differ by so much."""
        return max(0, (monotonic_duration_us - 1) * _BILLION // (_BILLION + self.drift_ppb))

    def read_wall_clock_s(self, time_us: int) -> float:
        return self.wall_clock_origin_s + self.wall_clock_step_s + time_us / 1e6

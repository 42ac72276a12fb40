"""Mesh time: the scenario's microseconds, as a linear function of a machine's monotonic clock."""

import asyncio
import time
from collections.abc import Callable
from dataclasses import dataclass


@dataclass(frozen=True, slots=True)
class MeshClock:
    origin_s: float  # The reading of `time.monotonic` at mesh time 0.
    speed: float

    @classmethod
    def start_at(cls, time_us: int, speed: float) -> "MeshClock":
        return cls(time.monotonic() - time_us / 1e6 / speed, speed)

    def read_us(self) -> int:
        return self.to_mesh_duration_us(time.monotonic() - self.origin_s)

    def to_mesh_duration_us(self, real_duration_s: float) -> int:
        return round(real_duration_s * self.speed * 1e6)

    def to_real_duration_s(self, mesh_duration_us: int) -> float:
        return mesh_duration_us / 1e6 / self.speed

    def compute_delay_s(self, time_us: int) -> float:
        """Return the real time until `time_us`, which is negative if that has passed."""
        return self.to_real_duration_s(time_us - self.read_us())

    async def sleep_until(self, time_us: int) -> None:
        await asyncio.sleep(self.compute_delay_s(time_us))


class MeshTimer:
    """Calls `callback` once for each `set_deadline`, which replaces the previous deadline."""

    def __init__(self, clock: MeshClock, callback: Callable[[], object]) -> None:
        self._clock = clock
        self._callback = callback
        self._deadline_us: int | None = None
        self._handle: asyncio.TimerHandle | None = None

    def set_deadline(self, deadline_us: int | None) -> None:
        if deadline_us == self._deadline_us:
            return
        if self._handle is not None:
            self._handle.cancel()
        self._deadline_us = deadline_us
        if deadline_us is not None:
            delay_s = self._clock.to_real_duration_s(deadline_us - self._clock.read_us())
            self._handle = asyncio.get_running_loop().call_later(delay_s, self._expire)

    def _expire(self) -> None:
        self._deadline_us = None
        self._callback()

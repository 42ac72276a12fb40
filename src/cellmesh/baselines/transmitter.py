"""The transmit queue with listen-before-talk, and the channel utilization estimate."""

from collections.abc import Callable
from dataclasses import dataclass

from cellmesh.baselines.packet import Packet
from cellmesh.protocol.provisioning import RadioSettings

NEVER_US = 1 << 62
SECOND_US = 1_000_000

_BUCKET_US = 10 * SECOND_US
_BUCKET_COUNT = 6
_CLOCK_DRIFT_MARGIN_US = 500
# The firmware tests for a reception in progress and then for channel activity. The node interface
# has only carrier sense, so it stands for both tests.
_CARRIER_SENSE_COUNT = 2


class UtilizationMeter:
    """The share of the last minute that this node spent transmitting or receiving valid frames."""

    def __init__(self) -> None:
        self._airtime_us_by_bucket: dict[int, int] = {}

    def add_airtime(self, now_us: int, airtime_us: int) -> None:
        buckets = self._airtime_us_by_bucket
        bucket = now_us // _BUCKET_US
        buckets[bucket] = buckets.get(bucket, 0) + airtime_us
        if len(buckets) > _BUCKET_COUNT:
            del buckets[min(buckets)]

    def get_percent(self, now_us: int) -> float:
        first_bucket = now_us // _BUCKET_US - _BUCKET_COUNT + 1
        airtime_us = sum(
            airtime_us
            for bucket, airtime_us in self._airtime_us_by_bucket.items()
            if bucket >= first_bucket
        )
        return 100 * airtime_us / (_BUCKET_COUNT * _BUCKET_US)


@dataclass(slots=True, eq=False)
class QueuedFrame:
    packet: Packet
    payload: bytes
    priority: int
    relay_rssi_dbm: int | None = None  # None for this node's own packet.
    ready_us: int = 0

    def get_rank(self) -> tuple[int, bool]:
        """Return the sort key of the queue. Ties in priority favour relayed packets."""
        return self.priority, self.relay_rssi_dbm is not None


class Transmitter:
    """One timer serves the head of a bounded priority queue. A busy channel redraws the delay.

    `draw_delay_us` takes the time, the head of the queue and whether the channel was just busy.
    """

    def __init__(
        self,
        radio: RadioSettings,
        capacity: int,
        draw_delay_us: Callable[[int, QueuedFrame, bool], int],
        airtime_factor: float = 0,
    ) -> None:
        self.deadline_us = NEVER_US
        self.utilization = UtilizationMeter()
        self.queue: dict[Packet, QueuedFrame] = {}
        self._radio = radio
        self._capacity = capacity
        self._draw_delay_us = draw_delay_us
        self._airtime_factor = airtime_factor
        self._idle_from_us = 0
        self._backoff_end_us = 0
        self._remaining_sense_count = 0

    def enqueue_frame(self, now_us: int, frame: QueuedFrame) -> None:
        """Add `frame`. A full queue evicts an entry of lower priority, or else drops `frame`."""
        if len(self.queue) >= self._capacity and frame.packet not in self.queue:
            lowest = min(reversed(self.queue.values()), key=QueuedFrame.get_rank)
            if lowest.priority >= frame.priority:
                return
            del self.queue[lowest.packet]
        was_empty = not self.queue
        self.queue[frame.packet] = frame
        if was_empty:
            self._start_backoff(now_us, was_busy=False)
        self._update_deadline()

    def cancel_packet(self, packet: Packet) -> None:
        if self.queue.pop(packet, None):
            self._update_deadline()

    def begin_carrier_sense(self) -> None:
        self._remaining_sense_count = _CARRIER_SENSE_COUNT
        self._update_deadline()

    def is_sensing(self) -> bool:
        return self._remaining_sense_count > 0

    def handle_carrier_sense(self, now_us: int, is_busy: bool) -> QueuedFrame | None:
        """Return the frame to transmit now. The caller senses again while `is_sensing`."""
        self._remaining_sense_count = 0 if is_busy else max(0, self._remaining_sense_count - 1)
        if self.is_sensing():
            return None
        ready_frames = [frame for frame in self.queue.values() if frame.ready_us <= now_us]
        frame = None
        if ready_frames and not is_busy:
            frame = self.queue.pop(max(ready_frames, key=QueuedFrame.get_rank).packet)
            airtime_us = self._radio.airtime_us[len(frame.payload)]
            self.utilization.add_airtime(now_us, airtime_us)
            self._idle_from_us = (
                now_us
                + round(airtime_us * (1 + self._airtime_factor))
                + 2 * self._radio.turnaround_us
                + _CLOCK_DRIFT_MARGIN_US
            )
        if self.queue:
            self._start_backoff(now_us, is_busy)
        self._update_deadline()
        return frame

    def _start_backoff(self, now_us: int, was_busy: bool) -> None:
        head = max(self.queue.values(), key=QueuedFrame.get_rank)
        delay_us = self._draw_delay_us(now_us, head, was_busy)
        self._backoff_end_us = max(now_us, self._idle_from_us) + delay_us

    def _update_deadline(self) -> None:
        if self.queue and not self.is_sensing():
            ready_us = min(frame.ready_us for frame in self.queue.values())
            self.deadline_us = max(self._backoff_end_us, ready_us)
        else:
            self.deadline_us = NEVER_US

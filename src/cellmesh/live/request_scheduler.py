"""The channel in wall-clock time: it orders timestamped radio requests for the `Medium`.

The medium advances only to the end of a frame or of a carrier sense. A request that
arrives before the medium has passed its timestamp is placed exactly, and a later one is shifted.
See journal/live-timing.md.
"""

import heapq
import itertools
from collections.abc import Callable
from functools import partial

from cellmesh.channel.medium import MAIN_GROUP, Frame, Medium
from cellmesh.client.model import TransmissionCounts
from cellmesh.live.messages import (
    CarrierSensed,
    FrameEnded,
    Message,
    SenseCarrier,
    SetConditions,
    SetListening,
    Transmit,
)

ON_TIME_SHIFT_US = 1000

_Queue = list[tuple[int, int, Callable[[int], None]]]


class RequestScheduler:
    """Sans-I/O. Results go to `send_message`."""

    def __init__(self, medium: Medium, send_message: Callable[[Message], None]) -> None:
        self.counts = TransmissionCounts()
        self._medium = medium
        self._send_message = send_message
        # A frame states ages as of its timestamp, so a shift understates them. The limit is the
        # shortest airtime, within which no other frame can be both sent and received.
        self._max_shift_us = medium.timing.airtime_us[1]
        self._resolved_us = 0
        self._requests: _Queue = []
        self._results: _Queue = []
        self._sequence = itertools.count()
        self._busy_until_us: dict[int, int] = {}
        self._last_frames: dict[int, Frame] = {}

    @property
    def next_result_us(self) -> int | None:
        return self._results[0][0] if self._results else None

    def handle_message(self, now_us: int, message: Message) -> None:
        match message:
            case Transmit():
                self._schedule_transmission(message)
            case SenseCarrier(node, time_us, uses_cad=False):
                self._enqueue(self._results, time_us, partial(self._report_lock, node))
            case SenseCarrier(node, time_us):
                end_us = time_us + self._medium.timing.carrier_sense_us
                self._enqueue(self._results, end_us, partial(self._report_carrier, node))
            case SetListening():
                self._enqueue(self._requests, now_us, partial(self._set_listening, message))
            case SetConditions(time_us=time_us):
                self._enqueue(self._requests, time_us, partial(self._set_conditions, message))

    def resolve_results(self, until_us: int) -> None:
        while self._results and self._results[0][0] <= until_us:
            self._resolved_us, _, report_result = heapq.heappop(self._results)
            while self._requests and self._requests[0][0] <= self._resolved_us:
                time_us, _, apply_request = heapq.heappop(self._requests)
                apply_request(time_us)
            report_result(self._resolved_us)

    def _enqueue(self, queue: _Queue, time_us: int, callback: Callable[[int], None]) -> None:
        heapq.heappush(queue, (max(time_us, self._resolved_us), next(self._sequence), callback))

    def _schedule_transmission(self, request: Transmit) -> None:
        time_us = max(request.time_us, self._resolved_us, self._busy_until_us.get(request.node, 0))
        shift_us = time_us - request.time_us
        if shift_us > self._max_shift_us:
            self.counts.dropped += 1
            return
        if shift_us <= ON_TIME_SHIFT_US:
            self.counts.on_time += 1
        else:
            self.counts.shifted += 1
        timing = self._medium.timing
        end_us = time_us + timing.turnaround_us + timing.airtime_us[len(request.payload)]
        self._busy_until_us[request.node] = end_us
        frames: list[Frame] = []  # Filled when the request is applied.
        self._enqueue(self._requests, time_us, partial(self._start_frame, request, frames))
        self._enqueue(self._results, end_us, partial(self._report_frame, request, frames))

    def _start_frame(self, request: Transmit, frames: list[Frame], time_us: int) -> None:
        self._last_frames[request.node] = frame = self._medium.start_transmission(
            time_us, request.node, len(request.payload), request.tx_power_dbm
        )
        frames.append(frame)

    def _report_frame(self, request: Transmit, frames: list[Frame], time_us: int) -> None:
        receivers, rssi_dbm = self._medium.end_transmission(frames[0])
        if len(receivers):
            receptions = dict(zip(receivers.tolist(), rssi_dbm.tolist(), strict=True))
            self._send_message(FrameEnded(time_us, request.payload, receptions))

    def _report_carrier(self, node: int, time_us: int) -> None:
        self._send_message(CarrierSensed(node, time_us, self._medium.sense_carrier(time_us, node)))

    def _report_lock(self, node: int, time_us: int) -> None:
        self._send_message(CarrierSensed(node, time_us, self._medium.is_locked(time_us, node)))

    def _set_listening(self, message: SetListening, time_us: int) -> None:
        for node in message.nodes:
            self._medium.set_listening(time_us, node, message.is_listening)
            if not message.is_listening and node in self._last_frames:
                self._medium.abort_transmission(time_us, self._last_frames[node])

    def _set_conditions(self, message: SetConditions, time_us: int) -> None:
        self._medium.set_loss_probability(time_us, message.loss_probability)
        self._medium.heal_nodes(time_us)
        for group in set(message.groups) - {MAIN_GROUP}:
            members = [node for node, value in enumerate(message.groups) if value == group]
            self._medium.partition_nodes(time_us, members)

"""Drives a `NodeHost` from the wall clock and from the messages of its agent.

Each input is handled at its own timestamp, as if the process had no scheduling delay, unless it
is older than the stall limit. See journal/live-timing.md.
"""

import math
import os
import random
from collections import Counter
from collections.abc import Callable

from cellmesh.live.clock import MeshClock, MeshTimer
from cellmesh.live.link import Link
from cellmesh.live.messages import CarrierSensed, FrameReceived, NodeStalled, SenseCarrier, Transmit
from cellmesh.node.host import NEVER_US, HostDriver, NodeHost
from cellmesh.protocol.effects import Transmission
from cellmesh.storage.store import StoreError

# A process that is later than both limits counts as having been paused.
STALL_LIMIT_US = 1_000_000
STALL_LIMIT_S = 0.1  # Real time, which governs at high speeds.
STALL_REPORT_INTERVAL_S = 2  # Real time.
MAX_COUNTED_LATENESS_MS = 1000


class NodeDriver:
    def __init__(
        self, create_host: Callable[[HostDriver], NodeHost], clock: MeshClock, link: Link
    ) -> None:
        self.host = create_host(self)
        self.clock = clock
        self.frame_lateness_counts: Counter[int] = Counter()
        self.received_airtime_us = self.transmitted_airtime_us = 0
        self._airtimes_us = self.host.provisioning.network.radio.airtime_us
        self._link = link
        self._address = self.host.provisioning.member.address
        self._stall_limit_us = max(STALL_LIMIT_US, clock.to_mesh_duration_us(STALL_LIMIT_S))
        self._time_us = clock.read_us()  # Of the latest input.
        self._sense_request_us: int | None = None
        self._next_stall_report_us = 0
        self._timer = MeshTimer(clock, self.advance_to_now)
        self._sense_timer = MeshTimer(clock, self._handle_sense_timeout)

    def boot(self) -> None:
        self.host.boot(self._time_us, random.SystemRandom())
        self.update_timer()

    def is_stale(self, time_us: int) -> bool:
        return time_us < max(self.host.clock.boot_us, self.clock.read_us() - self._stall_limit_us)

    def advance_to_now(self) -> int:
        """Run the timers that are due, and return the time for an input that happens now."""
        return self._advance(self.clock.read_us())

    def update_timer(self) -> None:
        """Call after each input to the host."""
        self._timer.set_deadline(None if self.host.due_us == NEVER_US else self.host.due_us)

    def receive_frame(self, frame: FrameReceived) -> None:
        lateness_ms = 1000 * self.clock.to_real_duration_s(self.clock.read_us() - frame.time_us)
        self.frame_lateness_counts[min(math.ceil(lateness_ms), MAX_COUNTED_LATENESS_MS)] += 1
        self.received_airtime_us += self._airtimes_us[len(frame.payload)]
        if not self.is_stale(frame.time_us):
            self._advance(frame.time_us)
            self.host.receive_frame(frame.time_us, 0, frame.payload, frame.rssi_dbm)
            self.update_timer()
        elif frame.time_us >= self.host.clock.boot_us:
            self._report_stall()

    def complete_carrier_sense(self, result: CarrierSensed) -> None:
        if self._sense_request_us is None or result.time_us < self._sense_request_us:
            return  # The request has timed out.
        self._sense_request_us = None
        self._sense_timer.set_deadline(None)
        if self.is_stale(result.time_us):
            self.host.complete_carrier_sense(self.advance_to_now(), True)
        else:
            self.host.complete_carrier_sense(self._advance(result.time_us), result.is_busy)
        self.update_timer()

    def transmit(self, time_us: int, transmission: Transmission) -> None:
        self.transmitted_airtime_us += self._airtimes_us[len(transmission.payload)]
        self._link.send_droppable_message(
            Transmit(self._address, time_us, transmission.payload, transmission.tx_power_dbm)
        )

    def sense_carrier(self, time_us: int) -> None:
        self._sense_request_us = time_us
        self._sense_timer.set_deadline(time_us + self._stall_limit_us)
        self._link.send_droppable_message(SenseCarrier(self._address, time_us))

    def handle_stop(self, time_us: int, error: StoreError | None) -> None:
        if error is not None:
            raise error
        os._exit(0)

    def _handle_sense_timeout(self) -> None:
        self.complete_carrier_sense(CarrierSensed(self._address, self.clock.read_us(), True))

    def _report_stall(self) -> None:
        if (now_us := self.clock.read_us()) >= self._next_stall_report_us:
            interval_us = self.clock.to_mesh_duration_us(STALL_REPORT_INTERVAL_S)
            self._next_stall_report_us = now_us + interval_us
            self._link.send_droppable_message(NodeStalled(self._address))

    def _advance(self, time_us: int) -> int:
        while (due_us := max(self.host.due_us, self._time_us)) <= time_us:
            if self.is_stale(due_us):
                self._report_stall()
                due_us = self.clock.read_us()
            self._time_us = due_us
            self.host.step(self._time_us)
        self._time_us = max(self._time_us, time_us)
        self.update_timer()
        return self._time_us

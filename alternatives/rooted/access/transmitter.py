"""Hands frames to the host, one at a time, and charges their airtime."""

from alternatives.rooted.context import SYNC_DURATION_US
from alternatives.rooted.replication.state import NodeState
from cellmesh.protocol.effects import Transmission


class Transmitter:
    def __init__(self, state: NodeState) -> None:
        self._state = state
        self.idle_us = 0  # When the radio can take the next request.

    def transmit(self, transmission: Transmission, now_us: int) -> None:
        context = self._state.context
        airtime_us = context.radio.airtime_us[len(transmission.payload)]
        context.effects.transmission = transmission
        self._state.duty.charge_airtime(airtime_us, now_us)
        sync_us = SYNC_DURATION_US if context.effects.records else 0
        self.idle_us = now_us + sync_us + airtime_us + 2 * context.radio.turnaround_us

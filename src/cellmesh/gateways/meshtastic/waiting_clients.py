"""What clients wait for, kept across a dropped connection and the gateway's restart.

The official library reconnects without repeating its packets, and then looks like a listener.
"""

import threading
import time
from pathlib import Path
from typing import Literal

import msgspec

from cellmesh.gateways.meshtastic.commands import Write
from cellmesh.gateways.meshtastic.state_file import read_state_file, write_state_file

# From the gateway's start or a connection's end. A client that connects sooner may be the same.
RECONNECTION_TIMEOUT_S = 30


class UnacknowledgedPacket(msgspec.Struct, frozen=True):
    packet_id: int
    recipient: int  # A node number.
    write: Write


class WaitState(msgspec.Struct, frozen=True):
    packets: tuple[UnacknowledgedPacket, ...] = ()
    has_sent_command: bool = False  # See `ReadTracker`.
    format_version: Literal[1] = 1


class WaitingClients:
    def __init__(self, path: Path) -> None:
        self._path = path
        self._lock = threading.Lock()
        self._states: dict[object, WaitState] = {}  # By session.
        self._deadline_s = time.monotonic() + RECONNECTION_TIMEOUT_S
        stored_state = read_state_file(path, WaitState, "earlier packets get no reply")
        self._inherited_state = stored_state or WaitState()
        # The deadline and the packet of ended connections, by packet ID.
        self._retained_packets: dict[int, tuple[float, UnacknowledgedPacket]] = {}

    def get_inherited_state(self) -> WaitState:
        """Return what a client that connects now may be waiting for."""
        return self._inherited_state if time.monotonic() < self._deadline_s else WaitState()

    def list_retained_packets(self) -> list[UnacknowledgedPacket]:
        with self._lock:
            self._discard_old_packets()
            return [packet for _, packet in self._retained_packets.values()]

    def retain_packets(self, packets: list[UnacknowledgedPacket]) -> None:
        """Call when a connection ends before the replies to `packets`."""
        deadline_s = time.monotonic() + RECONNECTION_TIMEOUT_S
        with self._lock:
            self._discard_old_packets()
            self._retained_packets |= {each.packet_id: (deadline_s, each) for each in packets}

    def _discard_old_packets(self) -> None:
        for packet_id, (deadline_s, _) in list(self._retained_packets.items()):
            if deadline_s <= time.monotonic():
                del self._retained_packets[packet_id]

    def set_state(self, session: object, state: WaitState) -> None:
        """An empty `state` removes `session`."""
        with self._lock:
            previous_state = self._states.pop(session, WaitState())
            if state != WaitState():
                self._states[session] = state
            if state != previous_state:
                states = self._states.values()
                packets = {packet.packet_id: packet for each in states for packet in each.packets}
                has_sent_command = any(each.has_sent_command for each in states)
                write_state_file(self._path, WaitState(tuple(packets.values()), has_sent_command))

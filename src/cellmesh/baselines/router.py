"""What the two forwarding schemes share: duplicate history, priorities and link retries."""

from abc import ABC, abstractmethod
from collections import OrderedDict
from dataclasses import dataclass
from typing import Generic, TypeVar

from cellmesh.baselines.packet import TEXT_PORTS, Packet, Port
from cellmesh.baselines.transmitter import QueuedFrame, Transmitter
from cellmesh.protocol.interface import BootContext

MAX_FRAME_SIZE_BYTES = 255
# Stock firmware remembers 160 to 500 packets. A longer history favours the baselines.
HISTORY_SIZE = 2048

# Meshtastic's priorities. MeshCore has none by content; giving it these favours it.
RECEIPT_PRIORITY = 120
TEXT_PRIORITY = 100
RELAYED_REPORT_PRIORITY = 64
OWN_REPORT_PRIORITY = 10

KeyT = TypeVar("KeyT")
ValueT = TypeVar("ValueT")


class History(OrderedDict[KeyT, ValueT], Generic[KeyT, ValueT]):
    """A mapping that keeps the `HISTORY_SIZE` entries that were added last."""

    def add_entry(self, key: KeyT, value: ValueT) -> None:
        self[key] = value
        if len(self) > HISTORY_SIZE:
            self.popitem(last=False)


def get_priority(packet: Packet, is_relay: bool) -> int:
    if packet.port is Port.RECEIPT:
        return RECEIPT_PRIORITY
    if packet.port in TEXT_PORTS:
        return TEXT_PRIORITY
    return RELAYED_REPORT_PRIORITY if is_relay else OWN_REPORT_PRIORITY


@dataclass(slots=True)
class LinkRetry:
    frame: QueuedFrame
    remaining_count: int
    timeout_us: int
    deadline_us: int


class Router(ABC):
    """Forwards packets, and repeats a transmission until a relay of it is heard."""

    def __init__(self, context: BootContext, transmitter: Transmitter) -> None:
        self.transmitter = transmitter
        self._address = context.provisioning.member.address
        self._radio = context.provisioning.network.radio
        self._rng = context.rng
        self._retries: dict[Packet, LinkRetry] = {}

    @abstractmethod
    def send_packet(self, now_us: int, packet: Packet) -> None:
        """Queue a packet of this node."""

    @abstractmethod
    def route_frame(self, now_us: int, payload: bytes, rssi_dbm: int) -> tuple[Packet | None, bool]:
        """Return the frame's packet, None if malformed, and whether this node must process it."""

    @abstractmethod
    def forget_route(self, destination: int) -> None:
        """Make the next packet to `destination` a flood."""

    def cancel_packet(self, packet: Packet) -> None:
        self._retries.pop(packet, None)
        self.transmitter.cancel_packet(packet)

    def get_deadline_us(self) -> int:
        if not self._retries:
            return self.transmitter.deadline_us
        retry_us = min(retry.deadline_us for retry in self._retries.values())
        return min(self.transmitter.deadline_us, retry_us)

    def record_airtime(self, now_us: int, size_bytes: int) -> None:
        """Count a received frame, which also extends each retry timeout by its airtime."""
        airtime_us = self._radio.airtime_us[size_bytes]
        self.transmitter.utilization.add_airtime(now_us, airtime_us)
        for retry in self._retries.values():
            retry.deadline_us += airtime_us

    def send_due_retries(self, now_us: int) -> None:
        for packet, retry in list(self._retries.items()):
            if retry.deadline_us > now_us:
                continue
            retry.deadline_us = now_us + retry.timeout_us
            if packet in self.transmitter.queue:
                continue
            retry.remaining_count -= 1
            if retry.remaining_count == 0:
                del self._retries[packet]
                self._prepare_last_retry(retry.frame)
            self.transmitter.enqueue_frame(now_us, retry.frame)

    def _prepare_last_retry(self, frame: QueuedFrame) -> None:
        self.forget_route(frame.packet.destination)

    def _start_retries(
        self, now_us: int, frame: QueuedFrame, attempt_count: int, timeout_us: int
    ) -> None:
        if attempt_count > 1:
            retry = LinkRetry(frame, attempt_count - 1, timeout_us, now_us + timeout_us)
            self._retries[frame.packet] = retry

    def _stop_retries(self, packet: Packet) -> None:
        if self._retries and packet in self._retries:
            self.cancel_packet(packet)

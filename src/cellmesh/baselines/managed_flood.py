"""Meshtastic-style managed flooding with next-hop direct messages.

The rules and constants are those of firmware 2.7 (RadioInterface.cpp, FloodingRouter.cpp,
NextHopRouter.cpp and MeshPacketQueue.cpp).
"""

from dataclasses import dataclass
from typing import NamedTuple

from cellmesh.baselines.node import FloodingNode
from cellmesh.baselines.options import ManagedFloodOptions, parse_options
from cellmesh.baselines.packet import (
    BROADCAST_ADDRESS,
    TEXT_PORTS,
    Packet,
    Port,
    decode_packet,
    encode_packet,
)
from cellmesh.baselines.router import History, Router, get_priority
from cellmesh.baselines.transmitter import QueuedFrame, Transmitter
from cellmesh.protocol.interface import BootContext, MeshNode

# Sizes on the air without text, from the firmware's protobufs. A position has no optional fields.
FRAME_SIZES_BYTES = {
    Port.IDENTITY: 102,
    Port.POSITION: 42,
    Port.TELEMETRY: 50,
    Port.STATUS: 22,
    Port.CHANNEL_TEXT: 22,
    Port.DIRECT_TEXT: 34,
    Port.RECEIPT: 29,
}
QUEUE_CAPACITY = 16
MIN_WINDOW_EXPONENT = 3
MAX_WINDOW_EXPONENT = 8
MIN_SNR_DB = -20
MAX_SNR_DB = 10
SENSITIVITY_SNR_DB = -17.5  # The demodulation limit at spreading factor 11.
SLOT_OVERHEAD_US = 7_600
RETRY_PROCESSING_US = 4_500_000
RETRY_SLOT_COUNT = 48
DIRECTED_RELAY_ATTEMPTS = 2
NO_NEXT_HOP = 0


class RoutingFields(NamedTuple):
    """The first bytes of a frame, which each relay rewrites."""

    hop_start: int
    hops_left: int
    next_hop: int  # A relay id, or `NO_NEXT_HOP` in a flood.
    relayer: int


_ROUTING_SIZE_BYTES = len(RoutingFields._fields)


@dataclass(slots=True)
class SeenPacket:
    relayers: tuple[int, ...]
    was_relayed: bool = False  # By this node; a cancelled relay counts.
    was_directed: bool = False
    duplicate_count: int = 0


def get_relay_id(address: int) -> int:
    """Return the one-byte id of a relay. As in the firmware, several nodes can share one."""
    return address % 255 + 1


def scale_window_exponent(value: float, minimum: float, maximum: float) -> int:
    share = min(max((value - minimum) / (maximum - minimum), 0), 1)
    return MIN_WINDOW_EXPONENT + int(share * (MAX_WINDOW_EXPONENT - MIN_WINDOW_EXPONENT))


class ManagedFloodRouter(Router):
    def __init__(self, context: BootContext, options: ManagedFloodOptions) -> None:
        network = context.provisioning.network
        super().__init__(context, Transmitter(network.radio, QUEUE_CAPACITY, self._draw_delay_us))
        self._options = options
        is_router = options.is_router(context.provisioning.member)
        self._role = options.router_role if is_router else options.radio_role
        self._relay_id = get_relay_id(self._address)
        self._slot_us = network.radio.symbol_us * 5 // 2 + SLOT_OVERHEAD_US
        self._history: History[Packet, SeenPacket] = History()
        self._direct_texts: History[tuple[int, ...], Packet] = History()
        self._next_hops: dict[int, int] = {}
        self._zero_cost_relayers = {
            get_relay_id(member.address)
            for member in (network.roster.values() if is_router and options.zero_cost_hops else ())
            if options.is_router(member)
        }

    def send_packet(self, now_us: int, packet: Packet) -> None:
        hop_limit = self._options.hop_limit
        next_hop = self._next_hops.get(packet.destination, NO_NEXT_HOP)
        size_bytes = FRAME_SIZES_BYTES[packet.port]
        if packet.port in TEXT_PORTS:
            size_bytes += packet.get_text_size_bytes()
        routing = RoutingFields(hop_limit, hop_limit, next_hop, self._relay_id)
        payload = (bytes(routing) + encode_packet(packet)).ljust(size_bytes, b"\0")
        frame = QueuedFrame(packet, payload, get_priority(packet, is_relay=False))
        self._add_to_history(packet, SeenPacket((), was_relayed=True))
        self.transmitter.enqueue_frame(now_us, frame)
        if packet.port in TEXT_PORTS:
            self._start_frame_retries(now_us, frame, self._options.link_attempts)

    def route_frame(self, now_us: int, payload: bytes, rssi_dbm: int) -> tuple[Packet | None, bool]:
        packet = decode_packet(payload[_ROUTING_SIZE_BYTES:])
        if packet is None:
            return None, False
        routing = RoutingFields(*payload[:_ROUTING_SIZE_BYTES])
        seen = self._history.get(packet)
        if seen is None:
            seen = SeenPacket((routing.relayer,), was_directed=routing.next_hop != NO_NEXT_HOP)
            self._add_to_history(packet, seen)
            if packet.port is Port.RECEIPT:
                self._handle_receipt(packet, routing)
            self._relay_frame(now_us, packet, seen, routing, payload, rssi_dbm)
            return packet, True

        if packet.port is Port.DIRECT_TEXT and routing.relayer not in seen.relayers:
            seen.relayers += (routing.relayer,)
        self._stop_retries(packet)
        queued = self.transmitter.queue.get(packet)
        is_from_origin = routing.hops_left == routing.hop_start
        is_flood_fallback = seen.was_directed and routing.next_hop == NO_NEXT_HOP
        if queued is None:
            if is_from_origin or (is_flood_fallback and not seen.was_relayed):
                self._relay_frame(now_us, packet, seen, routing, payload, rssi_dbm)
        elif routing.hops_left - 1 > RoutingFields(*queued.payload[:_ROUTING_SIZE_BYTES]).hops_left:
            self._relay_frame(now_us, packet, seen, routing, payload, rssi_dbm)
        elif self._role != "router" and not is_from_origin:
            seen.duplicate_count += 1
            cancel_count = self._options.text_cancel_count if packet.port in TEXT_PORTS else 1
            if seen.duplicate_count >= cancel_count:
                self.transmitter.cancel_packet(packet)
        # A sender that repeats a direct message has not heard its receipt.
        return packet, is_from_origin and packet.destination == self._address

    def forget_route(self, destination: int) -> None:
        self._next_hops.pop(destination, None)

    def _add_to_history(self, packet: Packet, seen: SeenPacket) -> None:
        self._history.add_entry(packet, seen)
        if packet.port is Port.DIRECT_TEXT:
            key = (packet.source, packet.session_id, packet.number, packet.attempt)
            self._direct_texts.add_entry(key, packet)

    def _handle_receipt(self, receipt: Packet, routing: RoutingFields) -> None:
        """Cancel the confirmed message, and learn the next hop if it carried both directions."""
        key = (receipt.destination, receipt.session_id, receipt.number, receipt.attempt)
        message = self._direct_texts.get(key)
        if message is None or (seen := self._history.get(message)) is None:
            return
        is_from_recipient = routing.hops_left == routing.hop_start
        has_transmitted = seen.was_relayed and message not in self.transmitter.queue
        if has_transmitted and (is_from_recipient or routing.relayer in seen.relayers):
            self._next_hops[receipt.source] = routing.relayer
        self.cancel_packet(message)

    def _relay_frame(
        self,
        now_us: int,
        packet: Packet,
        seen: SeenPacket,
        routing: RoutingFields,
        payload: bytes,
        rssi_dbm: int,
    ) -> None:
        if (
            self._role == "client_mute"
            or routing.hops_left == 0
            or routing.next_hop not in (NO_NEXT_HOP, self._relay_id)
            or self._address in (packet.source, packet.destination)
        ):
            return
        is_zero_cost = (
            routing.hops_left < routing.hop_start and routing.relayer in self._zero_cost_relayers
        )
        hops_left = routing.hops_left if is_zero_cost else routing.hops_left - 1
        next_hop = self._next_hops.get(packet.destination, NO_NEXT_HOP)
        if next_hop == routing.relayer:
            next_hop = NO_NEXT_HOP
        relayed = RoutingFields(routing.hop_start, hops_left, next_hop, self._relay_id)
        frame = QueuedFrame(
            packet,
            bytes(relayed) + payload[_ROUTING_SIZE_BYTES:],
            get_priority(packet, is_relay=True),
            rssi_dbm,
        )
        seen.was_relayed = True
        self.transmitter.enqueue_frame(now_us, frame)
        if next_hop != NO_NEXT_HOP and packet.port is Port.DIRECT_TEXT:
            self._start_frame_retries(now_us, frame, DIRECTED_RELAY_ATTEMPTS)

    def _prepare_last_retry(self, frame: QueuedFrame) -> None:
        if frame.packet.destination != BROADCAST_ADDRESS:
            self.forget_route(frame.packet.destination)
            routing = RoutingFields(*frame.payload[:_ROUTING_SIZE_BYTES])
            flooded = routing._replace(next_hop=NO_NEXT_HOP)
            frame.payload = bytes(flooded) + frame.payload[_ROUTING_SIZE_BYTES:]

    def _start_frame_retries(self, now_us: int, frame: QueuedFrame, attempt_count: int) -> None:
        timeout_us = (
            2 * self._radio.airtime_us[len(frame.payload)]
            + (self._get_own_window(now_us) + RETRY_SLOT_COUNT) * self._slot_us
            + RETRY_PROCESSING_US
        )
        self._start_retries(now_us, frame, attempt_count, timeout_us)

    def _get_own_window(self, now_us: int) -> int:
        utilization_percent = self.transmitter.utilization.get_percent(now_us)
        return 1 << scale_window_exponent(utilization_percent, 0, 100)

    def _draw_delay_us(self, now_us: int, frame: QueuedFrame, was_busy: bool) -> int:
        """Weak receivers are probably distant, so they relay first; routers precede all others."""
        if frame.relay_rssi_dbm is None:
            return self._rng.randrange(self._get_own_window(now_us)) * self._slot_us
        snr_db = frame.relay_rssi_dbm - self._radio.sensitivity_dbm + SENSITIVITY_SNR_DB
        exponent = scale_window_exponent(snr_db, MIN_SNR_DB, MAX_SNR_DB)
        if self._role == "router":
            return self._rng.randrange(2 * exponent) * self._slot_us
        return (2 * MAX_WINDOW_EXPONENT + self._rng.randrange(1 << exponent)) * self._slot_us


def create_flood_node(context: BootContext) -> MeshNode:
    options = parse_options(context.options, ManagedFloodOptions)
    return FloodingNode(context, options, ManagedFloodRouter(context, options))

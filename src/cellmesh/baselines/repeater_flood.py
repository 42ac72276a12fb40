"""MeshCore-style flooding: only repeaters relay, and direct messages are source routed.

A frame is a route type, a path length, the path and the packet. A flood collects one hash for each
repeater; a source-routed frame loses one at each. The constants are those of simple_repeater.
"""

from cellmesh.baselines.node import FloodingNode
from cellmesh.baselines.options import RepeaterFloodOptions, parse_options
from cellmesh.baselines.packet import TEXT_PORTS, Packet, Port, decode_packet, encode_packet
from cellmesh.baselines.router import MAX_FRAME_SIZE_BYTES, History, Router, get_priority
from cellmesh.baselines.transmitter import SECOND_US, QueuedFrame, Transmitter
from cellmesh.protocol.interface import BootContext, MeshNode

FLOODED = 0
SOURCE_ROUTED = 1
FRAMING_SIZE_BYTES = 2
CIPHER_BLOCK_SIZE_BYTES = 16
GROUP_HEADER_SIZE_BYTES = 3  # Channel hash and MAC.
DIRECT_HEADER_SIZE_BYTES = 4  # Two node hashes and MAC.
TEXT_HEADER_SIZE_BYTES = 5  # Timestamp and flags.
ADVERT_SIZE_BYTES = 101  # Public key, timestamp, signature and flags.
QUEUE_CAPACITY = 32
SOURCE_ROUTED_DELAY_AIRTIMES = 1.5
BUSY_BACKOFF_RANGE_US = (120_000, 360_000)
LINK_RETRY_TIMEOUT_US = 6 * SECOND_US


def round_up_to_blocks(size_bytes: int) -> int:
    return -(-size_bytes // CIPHER_BLOCK_SIZE_BYTES) * CIPHER_BLOCK_SIZE_BYTES


class RepeaterFloodRouter(Router):
    def __init__(self, context: BootContext, options: RepeaterFloodOptions) -> None:
        member = context.provisioning.member
        radio = context.provisioning.network.radio
        super().__init__(
            context, Transmitter(radio, QUEUE_CAPACITY, self._draw_delay_us, options.airtime_factor)
        )
        self._options = options
        self._is_router = options.is_router(member)
        self._path_hash = bytes([member.address % 256])
        self._sender_prefix_size_bytes = len(f"{member.name}: ".encode())
        self._history: History[Packet, None] = History()
        self._paths: dict[int, bytes] = {}
        self._is_last_direct_text_flooded = False

    def send_packet(self, now_us: int, packet: Packet) -> None:
        path = self._paths.get(packet.destination)
        if packet.port is Port.RECEIPT and self._is_last_direct_text_flooded:
            path = None  # The sender learns its path from a flooded receipt.
        prefix = bytes([FLOODED, 0]) if path is None else bytes([SOURCE_ROUTED, len(path)]) + path
        size_bytes = min(
            self._get_packet_size_bytes(packet, is_flooded=path is None),
            MAX_FRAME_SIZE_BYTES - FRAMING_SIZE_BYTES - self._options.hop_limit,
        )
        payload = prefix + encode_packet(packet).ljust(size_bytes, b"\0")
        frame = QueuedFrame(packet, payload, get_priority(packet, is_relay=False))
        self._history.add_entry(packet, None)
        self.transmitter.enqueue_frame(now_us, frame)
        if packet.port in TEXT_PORTS and packet.port is not Port.DIRECT_TEXT:
            self._start_retries(now_us, frame, self._options.link_attempts, LINK_RETRY_TIMEOUT_US)

    def route_frame(self, now_us: int, payload: bytes, rssi_dbm: int) -> tuple[Packet | None, bool]:
        if len(payload) < FRAMING_SIZE_BYTES:
            return None, False
        path_end = FRAMING_SIZE_BYTES + payload[1]
        path, data = payload[FRAMING_SIZE_BYTES:path_end], payload[path_end:]
        packet = decode_packet(data)
        if packet is None:
            return None, False
        if packet in self._history:
            self._stop_retries(packet)
            return packet, False

        is_flooded = payload[0] == FLOODED
        if packet.destination == self._address:
            self._is_last_direct_text_flooded = is_flooded
            if is_flooded:
                self._paths[packet.source] = path[::-1][: self._options.hop_limit]
        elif is_flooded:
            has_room = len(path) < self._options.hop_limit and len(payload) < MAX_FRAME_SIZE_BYTES
            if self._is_router and has_room:
                relayed = bytes([FLOODED, len(path) + 1]) + path + self._path_hash + data
                delay_airtimes = self._options.relay_delay_airtimes
                self._relay_frame(now_us, packet, relayed, rssi_dbm, delay_airtimes)
        elif self._is_router and path[:1] == self._path_hash:
            relayed = bytes([SOURCE_ROUTED, len(path) - 1]) + path[1:] + data
            self._relay_frame(now_us, packet, relayed, rssi_dbm, SOURCE_ROUTED_DELAY_AIRTIMES)
        else:
            return packet, False  # Not a duplicate yet: this node may be later on the path.
        self._history.add_entry(packet, None)
        return packet, True

    def forget_route(self, destination: int) -> None:
        self._paths.pop(destination, None)

    def _get_packet_size_bytes(self, packet: Packet, is_flooded: bool) -> int:
        """Return MeshCore's payload size.

        MeshCore has no periodic reports. They are modelled as its smallest group datagram, which
        is a sixth of the advert that carries a position in the original.
        """
        text_size_bytes = TEXT_HEADER_SIZE_BYTES + packet.get_text_size_bytes()
        match packet.port:
            case Port.IDENTITY:
                return ADVERT_SIZE_BYTES + packet.get_text_size_bytes()
            case Port.POSITION | Port.TELEMETRY:
                return GROUP_HEADER_SIZE_BYTES + CIPHER_BLOCK_SIZE_BYTES
            case Port.STATUS | Port.CHANNEL_TEXT:
                text_size_bytes += self._sender_prefix_size_bytes
                return GROUP_HEADER_SIZE_BYTES + round_up_to_blocks(text_size_bytes)
            case Port.DIRECT_TEXT:
                return DIRECT_HEADER_SIZE_BYTES + round_up_to_blocks(text_size_bytes)
            case Port.RECEIPT:
                return DIRECT_HEADER_SIZE_BYTES + (CIPHER_BLOCK_SIZE_BYTES if is_flooded else 0)

    def _relay_frame(
        self, now_us: int, packet: Packet, payload: bytes, rssi_dbm: int, delay_airtimes: float
    ) -> None:
        delay_us = self._rng.uniform(0, delay_airtimes * self._radio.airtime_us[len(payload)])
        priority = get_priority(packet, is_relay=True)
        frame = QueuedFrame(packet, payload, priority, rssi_dbm, now_us + round(delay_us))
        self.transmitter.enqueue_frame(now_us, frame)

    def _draw_delay_us(self, now_us: int, frame: QueuedFrame, was_busy: bool) -> int:
        return self._rng.randint(*BUSY_BACKOFF_RANGE_US) if was_busy else 0


def create_repeater_flood_node(context: BootContext) -> MeshNode:
    options = parse_options(context.options, RepeaterFloodOptions)
    return FloodingNode(context, options, RepeaterFloodRouter(context, options))

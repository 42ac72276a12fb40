"""Frame headers, nonces and replay protection.

The counter is the session's uptime in units of 250 ms, or one more than the last if that is
larger. A long header carries the session id and the whole counter. A short header carries the
counter's low bits, and only a receiver that knows the session and its uptime can open the frame.
"""

import struct
from collections.abc import Callable
from dataclasses import dataclass
from typing import NamedTuple

from cellmesh.protocol.cells.owner import Owner
from cellmesh.protocol.cells.replica import Replica
from cellmesh.protocol.cells.rows import TICK_US, Row, strip_row
from cellmesh.protocol.context import NodeContext
from cellmesh.protocol.effects import Purpose, Transmission
from cellmesh.protocol.provisioning import ADDRESS_BITS, MAX_NODE_COUNT
from cellmesh.protocol.wire.bits import BitReader, BitWriter, count_bytes
from cellmesh.protocol.wire.crypto import TAG_SIZE_BYTES, decrypt_data, encrypt_data
from cellmesh.protocol.wire.frames import EpochFloor, FrameType
from cellmesh.protocol.wire.row_codec import MAX_WIRE_EPOCH, SESSION_ID_BITS

COUNTER_UNIT_US = 250_000
SHORT_COUNTER_BITS = 10
LONG_COUNTER_BITS = 26
SHORT_HEADER_SIZE_BYTES = 3
LONG_HEADER_SIZE_BYTES = 9
EPOCH_ORDER = 7  # One byte up to epoch 127.
# A receiver's estimate of the counter may be this much too low; the rest of the window is above.
COUNTER_LEAD = 64
# The session is renewed at this uptime, 97 days, well before the counter or the tick overflows.
MAX_SESSION_COUNTER = 1 << LONG_COUNTER_BITS - 1
LATE_REPORT_TICK_LEAD = 2  # A late report's base is this many ticks before its counter.
ROW_DIGEST_FORMAT = struct.Struct(">I6q")


@dataclass(slots=True)
class Peer:
    """The last frame accepted from a sender."""

    epoch: int
    session_id: int
    counter: int
    arrival_us: int


class OpenedFrame(NamedTuple):
    frame_type: int
    sender: int
    epoch: int
    session_id: int
    counter: int
    body: bytes
    report_base: Row | None


def _identify_row(row: Row | None) -> bytes:
    """Return associated data that binds a report to the base of its delta."""
    return b"" if row is None else ROW_DIGEST_FORMAT.pack(row.session_id, *row.order)


class Envelope:
    def __init__(
        self,
        context: NodeContext,
        owner: Owner,
        replica: Replica,
        get_report_base: Callable[[int], Row | None],
    ) -> None:
        self._context = context
        self._owner = owner
        self._replica = replica
        self._get_report_base = get_report_base
        self._peers: dict[int, Peer] = {}
        self._session_id = owner.row.session_id
        self._counter = -1

    def is_session_exhausted(self, now_us: int) -> bool:
        return self._get_next_counter(now_us) >= MAX_SESSION_COUNTER

    def can_use_short_header(self, now_us: int) -> bool:
        uptime = (now_us - self._owner.session_start_us) // COUNTER_UNIT_US
        return self._get_next_counter(now_us) - uptime < COUNTER_LEAD // 2

    def get_late_report_base(self, now_us: int) -> Row:
        return self._strip_row(self._owner.row, self._get_next_counter(now_us))

    def get_overhead_bytes(self, is_short: bool) -> int:
        if is_short:
            return SHORT_HEADER_SIZE_BYTES + TAG_SIZE_BYTES
        return LONG_HEADER_SIZE_BYTES + len(self._encode_epoch()) + TAG_SIZE_BYTES

    def seal_frame(
        self,
        now_us: int,
        frame_type: FrameType,
        body: BitWriter,
        is_short: bool = False,
        report_base: Row | None = None,
        power_reduction_db: int = 0,
    ) -> Transmission:
        context = self._context
        self._counter = self._get_next_counter(now_us)
        self._session_id = self._owner.row.session_id
        writer = BitWriter()
        writer.write_flag(not is_short)
        writer.write_bits(frame_type, 3)
        writer.write_bits(context.address, ADDRESS_BITS)
        plaintext = body.to_bytes()
        if is_short:
            writer.write_bits(self._counter % (1 << SHORT_COUNTER_BITS), SHORT_COUNTER_BITS)
        else:
            writer.write_bits(self._counter, LONG_COUNTER_BITS)
            writer.write_bits(self._session_id, SESSION_ID_BITS)
            plaintext = self._encode_epoch() + plaintext
        header = writer.to_bytes()
        payload = header + encrypt_data(
            context.network.key,
            context.address,
            self._session_id,
            self._counter,
            plaintext,
            header + _identify_row(report_base),
        )
        sizes_bytes = {purpose: bits // 8 for purpose, bits in body.purpose_sizes_bits.items()}
        if sizes_bytes:
            largest = max(sizes_bytes, key=body.purpose_sizes_bits.__getitem__)
            attributed_bytes = count_bytes(sum(body.purpose_sizes_bits.values()))
            sizes_bytes[largest] += attributed_bytes - sum(sizes_bytes.values())
        sizes_bytes[Purpose.OVERHEAD] = len(payload) - sum(sizes_bytes.values())
        power_dbm = context.provisioning.max_tx_power_dbm - power_reduction_db
        return Transmission(payload, power_dbm, sizes_bytes)

    def open_frame(self, arrival_us: int, payload: bytes) -> OpenedFrame | None:
        """Return the frame if it is authentic and follows all accepted from its sender.

        An authentic frame of a session whose epoch is too low is refused. It is a replay, or its
        sender lost its disk, so the sender is told the epoch that it must exceed.
        """
        if len(payload) <= SHORT_HEADER_SIZE_BYTES + TAG_SIZE_BYTES:
            return None
        prefix = int.from_bytes(payload[:SHORT_HEADER_SIZE_BYTES])
        frame_type, sender = prefix >> 20 & 7, prefix >> SHORT_COUNTER_BITS & MAX_NODE_COUNT - 1
        known = self._get_known_session(sender, arrival_us)
        if is_long := payload[0] >> 7:
            header = payload[:LONG_HEADER_SIZE_BYTES]
            counter, session_id = divmod(int.from_bytes(header), 1 << SESSION_ID_BITS)
            counter %= 1 << LONG_COUNTER_BITS
        elif known is None:
            return None
        else:
            header = payload[:SHORT_HEADER_SIZE_BYTES]
            epoch, session_id, limit = known[0], known[1], known[2] + COUNTER_LEAD
            counter = limit - (limit - prefix) % (1 << SHORT_COUNTER_BITS)
        if sender == self._context.address or not 0 <= counter < 1 << LONG_COUNTER_BITS:
            return None
        base = self._get_report_base(sender) if frame_type == FrameType.REPORT else None
        if frame_type == FrameType.LATE_REPORT and (held := self._replica.get_row(sender)):
            base = self._strip_row(held, counter)
        body = decrypt_data(
            self._context.network.key,
            sender,
            session_id,
            counter,
            payload[len(header) :],
            header + _identify_row(base),
        )
        if body is None:
            return None
        if is_long:
            reader = BitReader(body)
            epoch = reader.read_unsigned(EPOCH_ORDER, MAX_WIRE_EPOCH)
            body = reader.read_remainder()
        if known is not None and session_id != known[1] and epoch <= known[0]:
            self._replica.epoch_floors[sender] = EpochFloor(sender, known[0], known[1])
            return None
        peer = self._peers.get(sender)
        if peer is not None and peer.session_id == session_id and counter <= peer.counter:
            return None
        return OpenedFrame(frame_type, sender, epoch, session_id, counter, body, base)

    def accept_frame(self, frame: OpenedFrame, arrival_us: int) -> None:
        self._peers[frame.sender] = Peer(frame.epoch, frame.session_id, frame.counter, arrival_us)

    def _strip_row(self, row: Row, counter: int) -> Row:
        tick = max(0, counter * COUNTER_UNIT_US // TICK_US - LATE_REPORT_TICK_LEAD)
        return strip_row(self._context.network, row, tick)

    def _get_known_session(self, sender: int, now_us: int) -> tuple[int, int, int] | None:
        """Return the epoch, id and estimated counter of the sender's highest known session."""
        peer, record = self._peers.get(sender), self._replica.records[sender]
        if peer is not None and (record is None or peer.epoch >= record.row.epoch):
            elapsed = (now_us - peer.arrival_us) // COUNTER_UNIT_US
            return peer.epoch, peer.session_id, peer.counter + elapsed
        if record is None:
            return None
        uptime_us = now_us - record.evidence_us + record.row.tick * TICK_US
        return record.row.epoch, record.row.session_id, uptime_us // COUNTER_UNIT_US

    def _get_next_counter(self, now_us: int) -> int:
        previous = self._counter if self._session_id == self._owner.row.session_id else -1
        return max(previous + 1, (now_us - self._owner.session_start_us) // COUNTER_UNIT_US)

    def _encode_epoch(self) -> bytes:
        writer = BitWriter()
        writer.write_unsigned(self._owner.row.epoch, EPOCH_ORDER)
        return writer.to_bytes()

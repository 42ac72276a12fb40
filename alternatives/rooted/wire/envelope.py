"""Frame envelopes, nonces and replay protection.

The envelope names the sender, its session and a counter, so any node can open any frame. The
counter is the session's uptime in seconds, or one more than the last if that is larger.
"""

from typing import NamedTuple

from alternatives.rooted.cells.owner import Owner
from alternatives.rooted.cells.replica import Replica
from alternatives.rooted.cells.rows import TICK_US
from alternatives.rooted.context import SECOND_US, NodeContext
from alternatives.rooted.wire.frame_codec import Author, decode_body, encode_content
from alternatives.rooted.wire.frames import Content, EpochFloor, Header
from alternatives.rooted.wire.header_codec import encode_header
from alternatives.rooted.wire.value_codec import SESSION_ID_BITS
from cellmesh.protocol.effects import Purpose, Transmission
from cellmesh.protocol.wire.bits import BitWriter, count_bytes
from cellmesh.protocol.wire.crypto import TAG_SIZE_BYTES, decrypt_data, encrypt_data
from cellmesh.scenario.limits import MIN_TX_POWER_DBM

WIRE_VERSION = 3
ASSOCIATED_DATA = bytes([WIRE_VERSION])  # The nonce already binds every field of the envelope.
COUNTER_BITS = 22
ENVELOPE_SIZE_BYTES = 8
OVERHEAD_SIZE_BYTES = ENVELOPE_SIZE_BYTES + TAG_SIZE_BYTES
# The session is renewed at this counter, after 36 days.
MAX_SESSION_COUNTER = 3 << COUNTER_BITS - 2
COUNTERS_PER_TICK = TICK_US // SECOND_US
MAX_COUNTER_SKEW = 8


class Peer(NamedTuple):
    """The last frame accepted from a sender."""

    epoch: int
    session_id: int
    counter: int
    arrival_us: int


class Frame(NamedTuple):
    sender: int
    session: tuple[int, int]  # Epoch and session id.
    counter: int
    header: Header
    content: Content
    is_on_time: bool  # It arrived when its counter and the sender's previous frame say it should.


class Envelope:
    def __init__(self, context: NodeContext, owner: Owner, replica: Replica) -> None:
        self._context = context
        self._owner = owner
        self._replica = replica
        self._peers: dict[int, Peer] = {}
        self._session_id = owner.row.session_id
        self._counter = -1

    def is_session_exhausted(self, now_us: int) -> bool:
        return self._get_next_counter(now_us) >= MAX_SESSION_COUNTER

    def encode_body(self, now_us: int, header: Header, content: Content) -> BitWriter:
        network, row = self._context.network, self._owner.row
        writer = BitWriter()
        writer.write_unsigned(row.epoch, 1)
        writer.append_writer(encode_header(network, header))
        author = None
        if header.role.is_downlink:
            writer.write_bits(0, -writer.size_bits % 8)
        else:
            tick = self._get_next_counter(now_us) // COUNTERS_PER_TICK
            author = Author(row.address, row.session_id, tick)
        writer.append_writer(encode_content(network, content, author))
        return writer

    def seal_frame(self, now_us: int, header: Header, content: Content) -> Transmission:
        context, body = self._context, self.encode_body(now_us, header, content)
        self._counter = counter = self._get_next_counter(now_us)
        self._session_id = session_id = self._owner.row.session_id
        envelope = (context.address << COUNTER_BITS | counter) << SESSION_ID_BITS | session_id
        payload = envelope.to_bytes(ENVELOPE_SIZE_BYTES) + encrypt_data(
            context.network.key,
            context.address,
            session_id,
            counter,
            body.to_bytes(),
            ASSOCIATED_DATA,
        )
        sizes_bytes = {purpose: bits // 8 for purpose, bits in body.purpose_sizes_bits.items()}
        largest = max(sizes_bytes, key=body.purpose_sizes_bits.__getitem__)
        attributed_bytes = count_bytes(sum(body.purpose_sizes_bits.values()))
        sizes_bytes[largest] += attributed_bytes - sum(sizes_bytes.values())
        sizes_bytes[Purpose.OVERHEAD] = len(payload) - sum(sizes_bytes.values())
        power_dbm = context.provisioning.max_tx_power_dbm - header.power_reduction_db
        return Transmission(payload, max(power_dbm, MIN_TX_POWER_DBM), sizes_bytes)

    def open_frame(self, arrival_us: int, payload: bytes) -> Frame | None:
        """Accept the frame if it is authentic and follows all accepted from its sender.

        An authentic frame of a session whose epoch is too low is refused. It is a replay, or its
        sender lost its disk, so the sender is told the epoch that it must exceed.

        Raises MalformedFrameError.
        """
        network = self._context.network
        prefix, session_id = divmod(
            int.from_bytes(payload[:ENVELOPE_SIZE_BYTES]), 1 << SESSION_ID_BITS
        )
        sender, counter = divmod(prefix, 1 << COUNTER_BITS)
        if len(payload) <= OVERHEAD_SIZE_BYTES or sender == self._context.address:
            return None
        data = decrypt_data(
            network.key, sender, session_id, counter, payload[ENVELOPE_SIZE_BYTES:], ASSOCIATED_DATA
        )
        if data is None:
            return None
        author = Author(sender, session_id, counter // COUNTERS_PER_TICK)
        epoch, header, content = decode_body(network, author, data)
        peer, record = self._peers.get(sender), self._replica.records[sender]
        known = peer if record is None or (peer and peer.epoch >= record.row.epoch) else record.row
        if known is not None and session_id != known.session_id and epoch <= known.epoch:
            self._replica.epoch_floors[sender] = EpochFloor(sender, known.epoch, known.session_id)
            return None
        is_on_time = False
        if peer is not None and peer.session_id == session_id:
            if counter <= peer.counter:
                return None
            skew = counter - peer.counter - (arrival_us - peer.arrival_us) // SECOND_US
            is_on_time = abs(skew) <= MAX_COUNTER_SKEW
        self._peers[sender] = Peer(epoch, session_id, counter, arrival_us)
        return Frame(sender, (epoch, session_id), counter, header, content, is_on_time)

    def _get_next_counter(self, now_us: int) -> int:
        previous = self._counter if self._session_id == self._owner.row.session_id else -1
        return max(previous + 1, (now_us - self._owner.session_start_us) // SECOND_US)

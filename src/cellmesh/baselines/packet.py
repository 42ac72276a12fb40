"""The end-to-end packet that both baselines flood.

The encoding is compact. Each router adds its routing fields and pads the frame with zeros to the
size that the protocol it models would send.
"""

import struct
import zlib
from dataclasses import replace
from enum import IntEnum
from functools import lru_cache
from typing import NamedTuple

from cellmesh.protocol.effects import Purpose
from cellmesh.protocol.provisioning import ADDRESS_BITS, KEY_SIZE_BYTES, Member, NodeKind
from cellmesh.protocol.values import CellCopy, CellKind, MessageId

BROADCAST_ADDRESS = 0xFFFF
EPOCH_MODULUS = 256
ATTEMPT_MODULUS = 256

_HEADER = struct.Struct("<HII")  # Port and source, session id, number and attempt.
_NODE_KINDS = tuple(NodeKind)


class Port(IntEnum):
    IDENTITY = CellKind.IDENTITY
    POSITION = CellKind.POSITION
    TELEMETRY = CellKind.TELEMETRY
    STATUS = CellKind.STATUS
    CHANNEL_TEXT = 4
    DIRECT_TEXT = 5
    RECEIPT = 6


TEXT_PORTS = frozenset({Port.STATUS, Port.CHANNEL_TEXT, Port.DIRECT_TEXT})
"""The ports of what a user types. These are retried and never gated."""

PORT_PURPOSES = {
    Port.IDENTITY: Purpose.LIVENESS,
    Port.POSITION: Purpose.POSITIONS,
    Port.TELEMETRY: Purpose.TELEMETRY,
    Port.STATUS: Purpose.MESSAGES,
    Port.CHANNEL_TEXT: Purpose.MESSAGES,
    Port.DIRECT_TEXT: Purpose.MESSAGES,
    Port.RECEIPT: Purpose.MESSAGES,
}
_VALUE_SIZES_BYTES = {Port.POSITION: 8, Port.TELEMETRY: 2}


class Packet(NamedTuple):
    """A hashable packet. Equal packets are duplicates; a resend differs in `attempt`.

    A receipt has the `session_id`, `number` and `attempt` of the message that it confirms.
    """

    port: Port
    source: int
    session_id: int
    number: int  # The cell's sequence or the message's number; 24 bits.
    attempt: int
    destination: int = BROADCAST_ADDRESS
    value: int | str = 0  # The cell's value or the message's text.
    epoch: int = 0
    channel_hash: int = 0
    member: Member | None = None  # In an identity packet, without channels.

    @classmethod
    def from_cell_copy(cls, copy: CellCopy, attempt: int, member: Member | None) -> "Packet":
        return cls(
            Port(copy.kind),
            copy.owner,
            copy.session_id,
            copy.sequence,
            attempt,
            value=copy.value,
            epoch=copy.epoch,
            member=member and replace(member, channels=()),
        )

    def get_cell_copy(self) -> CellCopy:
        return CellCopy(
            self.source, int(self.port), self.epoch, self.session_id, self.number, self.value
        )

    def list_message_ids(self) -> tuple[MessageId, ...]:
        is_message = self.port in (Port.CHANNEL_TEXT, Port.DIRECT_TEXT)
        return (MessageId(self.source, self.session_id, self.number),) if is_message else ()

    def list_row_owners(self) -> tuple[int, ...]:
        return (self.source,) if self.port <= Port.STATUS else ()

    def get_text_size_bytes(self) -> int:
        return len(self.value.encode()) if isinstance(self.value, str) else 0

    def get_content_size_bytes(self) -> int:
        """Return the size of the value alone. The rest of a frame is overhead."""
        return _VALUE_SIZES_BYTES.get(self.port) or self.get_text_size_bytes()


def hash_channel(channel: str) -> int:
    return zlib.crc32(channel.encode())


def _encode_text(text: str) -> bytes:
    data = text.encode()
    return bytes([len(data)]) + data


def _decode_text(data: bytes) -> str:
    (text,) = struct.unpack_from(f"x{data[0]}s", data)
    return str(text, "utf-8")


def encode_packet(packet: Packet) -> bytes:
    match packet.port:
        case Port.POSITION:
            body = struct.pack("<BQ", packet.epoch, packet.value)
        case Port.TELEMETRY:
            body = struct.pack("<BH", packet.epoch, packet.value)
        case Port.STATUS | Port.IDENTITY:
            body = bytes([packet.epoch])
        case Port.CHANNEL_TEXT:
            body = struct.pack("<I", packet.channel_hash)
        case Port.DIRECT_TEXT | Port.RECEIPT:
            body = struct.pack("<H", packet.destination)
    if member := packet.member:
        body += bytes([_NODE_KINDS.index(member.kind)]) + member.public_key
        body += _encode_text(member.name)
    if isinstance(packet.value, str):
        body += _encode_text(packet.value)
    header = _HEADER.pack(
        packet.port << ADDRESS_BITS | packet.source,
        packet.session_id,
        packet.number * ATTEMPT_MODULUS + packet.attempt,
    )
    return header + body


@lru_cache(maxsize=1024)  # Hundreds of nodes in one process decode the same bytes.
def decode_packet(data: bytes) -> Packet | None:
    """Return the packet at the start of `data`, or None if `data` is malformed."""
    try:
        return _parse_packet(data)
    except (struct.error, ValueError, IndexError):
        return None


def _parse_packet(data: bytes) -> Packet:
    port_and_source, session_id, number_and_attempt = _HEADER.unpack_from(data)
    port, source = divmod(port_and_source, 1 << ADDRESS_BITS)
    packet = Packet(Port(port), source, session_id, *divmod(number_and_attempt, ATTEMPT_MODULUS))
    body = data[_HEADER.size :]
    match packet.port:
        case Port.POSITION:
            return packet._replace(epoch=body[0], value=struct.unpack_from("<xQ", body)[0])
        case Port.TELEMETRY:
            return packet._replace(epoch=body[0], value=struct.unpack_from("<xH", body)[0])
        case Port.STATUS:
            return packet._replace(epoch=body[0], value=_decode_text(body[1:]))
        case Port.IDENTITY:
            public_key, names = body[2 : 2 + KEY_SIZE_BYTES], body[2 + KEY_SIZE_BYTES :]
            member = Member(source, _decode_text(names), _NODE_KINDS[body[1]], (), public_key)
            display_name = _decode_text(names[1 + names[0] :])
            return packet._replace(epoch=body[0], value=display_name, member=member)
        case Port.CHANNEL_TEXT:
            (channel_hash,) = struct.unpack_from("<I", body)
            return packet._replace(channel_hash=channel_hash, value=_decode_text(body[4:]))
        case Port.DIRECT_TEXT:
            (destination,) = struct.unpack_from("<H", body)
            return packet._replace(destination=destination, value=_decode_text(body[2:]))
        case Port.RECEIPT:
            return packet._replace(destination=struct.unpack_from("<H", body)[0])

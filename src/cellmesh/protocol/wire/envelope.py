"""Frame headers, nonces and replay protection.

A frame's nonce is its sender's address, the random id of its boot, and its slot number. A header
has all of it but the slot's high bits, so any node that has the mesh clock can open any frame.
"""

from typing import NamedTuple

from cellmesh.protocol.core.records import SESSION_ID_BITS
from cellmesh.protocol.provisioning import ADDRESS_BITS
from cellmesh.protocol.sharing import share_results
from cellmesh.protocol.wire.crypto import TAG_SIZE_BYTES, decrypt_with_nonce, encrypt_with_nonce

WIRE_VERSION = 15
ASSOCIATED_DATA = bytes([WIRE_VERSION])
LOW_SLOT_BITS = 5
LOW_SLOT_COUNT = 1 << LOW_SLOT_BITS
SHORT_HEADER_SIZE_BYTES = (1 + ADDRESS_BITS + LOW_SLOT_BITS + SESSION_ID_BITS) // 8
HIGH_SLOT_SIZE_BYTES = 5
CLOCK_HEADER_SIZE_BYTES = SHORT_HEADER_SIZE_BYTES + HIGH_SLOT_SIZE_BYTES


class Header(NamedTuple):
    has_clock: bool  # It spells out the whole slot number.
    sender: int
    session_id: int
    slot: int


def count_overhead_bytes(has_clock: bool) -> int:
    return (CLOCK_HEADER_SIZE_BYTES if has_clock else SHORT_HEADER_SIZE_BYTES) + TAG_SIZE_BYTES


def has_clock_header(payload: bytes) -> bool:
    return payload >= b"\x80"


def read_sender(payload: bytes) -> int:
    """Return the address that a header names. Nothing has authenticated it."""
    fields = int.from_bytes(payload[:SHORT_HEADER_SIZE_BYTES]) >> SESSION_ID_BITS + LOW_SLOT_BITS
    return fields % (1 << ADDRESS_BITS)


def read_clock_slot(payload: bytes) -> int:
    """Return the slot that a header with the clock names. Nothing has authenticated it."""
    fields = int.from_bytes(payload[:SHORT_HEADER_SIZE_BYTES]) >> SESSION_ID_BITS
    high_slot = int.from_bytes(payload[SHORT_HEADER_SIZE_BYTES:CLOCK_HEADER_SIZE_BYTES])
    return high_slot * LOW_SLOT_COUNT + fields % LOW_SLOT_COUNT


def seal_frame(key: bytes, header: Header, body: bytes) -> bytes:
    high_slot, low_slot = divmod(header.slot, LOW_SLOT_COUNT)
    fields = (header.has_clock << ADDRESS_BITS | header.sender) << LOW_SLOT_BITS | low_slot
    nonce = (fields << SESSION_ID_BITS | header.session_id).to_bytes(SHORT_HEADER_SIZE_BYTES)
    nonce += high_slot.to_bytes(HIGH_SLOT_SIZE_BYTES)
    prefix = nonce if header.has_clock else nonce[:SHORT_HEADER_SIZE_BYTES]
    return prefix + encrypt_with_nonce(key, nonce, body, ASSOCIATED_DATA)


@share_results(64)
def open_frame(key: bytes, payload: bytes, min_slot: int) -> tuple[Header, bytes] | None:
    """Return an authentic frame. A short header names the first matching slot from `min_slot`."""
    nonce = payload[:SHORT_HEADER_SIZE_BYTES]
    fields, session_id = divmod(int.from_bytes(nonce), 1 << SESSION_ID_BITS)
    has_clock, sender = divmod(fields >> LOW_SLOT_BITS, 1 << ADDRESS_BITS)
    if len(payload) < count_overhead_bytes(bool(has_clock)):
        return None
    header_size_bytes = CLOCK_HEADER_SIZE_BYTES if has_clock else SHORT_HEADER_SIZE_BYTES
    if has_clock:
        min_slot = read_clock_slot(payload)
    slot = min_slot + (fields - min_slot) % LOW_SLOT_COUNT
    nonce += (slot // LOW_SLOT_COUNT % (1 << 8 * HIGH_SLOT_SIZE_BYTES)).to_bytes(
        HIGH_SLOT_SIZE_BYTES
    )
    body = decrypt_with_nonce(key, nonce, payload[header_size_bytes:], ASSOCIATED_DATA)
    return None if body is None else (Header(bool(has_clock), sender, session_id, slot), body)

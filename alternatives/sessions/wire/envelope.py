"""Frame headers, nonces and replay protection.

A frame's nonce is its sender's address, its session id and its slot number. A header spells out
only as much of it as the receivers may lack. Slot numbers never decrease, so a frame of a past
slot is a replay, or from a node whose clock is behind.
"""

import struct
from enum import IntEnum
from typing import NamedTuple

from alternatives.sessions.access.slots import SlotGrid, SlotKind
from alternatives.sessions.cells.rows import Form
from alternatives.sessions.clock import MeshClock
from alternatives.sessions.context import NodeContext
from alternatives.sessions.state import ReplicatedState
from alternatives.sessions.wire.frame_codec import FrameBody, decode_items
from alternatives.sessions.wire.frames import PREDECESSOR_COUNT, FrameOrigin, Item, Rows
from cellmesh.protocol.effects import Purpose, Transmission
from cellmesh.protocol.provisioning import ADDRESS_BITS
from cellmesh.protocol.values import MessageId
from cellmesh.protocol.wire.crypto import TAG_SIZE_BYTES, decrypt_with_nonce, encrypt_with_nonce

WIRE_VERSION = 9
ASSOCIATED_DATA = bytes([WIRE_VERSION])
NONCE_FORMAT = struct.Struct(">HII")  # A header is a prefix of the nonce.
LOW_SLOT_BITS = 4  # They share the first field with the address and the header form.
LOW_SLOT_COUNT = 1 << LOW_SLOT_BITS
FORM_SHIFT = ADDRESS_BITS + LOW_SLOT_BITS


class HeaderForm(IntEnum):
    SHORT = 0  # For receivers that have the mesh clock and the sender's session.
    WITH_SESSION = 1
    WITH_CLOCK = 2  # And the session.
    WITH_PREDECESSORS = 3  # Short. The tag also covers the predecessors' sessions.

    @property
    def size_bytes(self) -> int:
        return 2 + 4 * (self % 3)


HEADER_SIZES_BYTES = tuple(form.size_bytes for form in HeaderForm)


class Frame(NamedTuple):
    origin: FrameOrigin
    slot: int
    items: tuple[Item, ...]
    has_predecessors: bool = False  # Their rows are of the sessions that this node holds.


def _create_nonce(form: int, sender: int, session_id: int, slot: int) -> bytes:
    high_slot, low_slot = divmod(slot, LOW_SLOT_COUNT)
    first_field = form << FORM_SHIFT | sender << LOW_SLOT_BITS | low_slot
    return NONCE_FORMAT.pack(first_field, session_id, high_slot)


class Envelope:
    def __init__(
        self, context: NodeContext, grid: SlotGrid, clock: MeshClock, state: ReplicatedState
    ) -> None:
        self._context = context
        self._grid = grid
        self._clock = clock
        self._state = state
        self._last_frames: dict[int, tuple[int, int]] = {}  # By sender: (session id, slot).
        # Each stays until it is heard on time, or this node sends its clock.
        self._lagging_senders: set[int] = set()

    @property
    def has_lagging_neighbour(self) -> bool:
        return bool(self._lagging_senders)

    def create_body(self, form: HeaderForm, slot: int) -> FrameBody:
        context = self._context
        origin = self._create_origin(context.address, self._state.owner.session.session_id, slot)
        size_bytes = self._grid.get_size_bytes(slot) - form.size_bytes - TAG_SIZE_BYTES
        return FrameBody(context.network, origin, size_bytes)

    def seal_frame(
        self, form: HeaderForm, slot: int, body: FrameBody, message_ids: tuple[MessageId, ...]
    ) -> Transmission:
        context = self._context
        if form is HeaderForm.WITH_CLOCK:
            self._lagging_senders.clear()
        nonce = _create_nonce(form, context.address, body.origin.session_id, slot)
        payload = nonce[: form.size_bytes] + encrypt_with_nonce(
            context.network.key,
            nonce,
            body.writer.to_bytes(),
            self._get_associated_data(form, context.address),
        )
        sizes_bytes = {purpose: bits // 8 for purpose, bits in body.purpose_sizes_bits.items()}
        sizes_bytes[Purpose.OVERHEAD] = len(payload) - sum(sizes_bytes.values())
        rows = [row for item in body.items if isinstance(item, Rows) for row in item.rows]
        row_owners = tuple(row.address for row in rows if row.form is not Form.HEARTBEAT)
        power_dbm = context.provisioning.max_tx_power_dbm
        return Transmission(payload, power_dbm, sizes_bytes, message_ids, row_owners)

    def open_frame(self, request_us: int, payload: bytes) -> Frame | None:
        """Return an authentic frame that is not of a past slot. Raises MalformedFrameError.

        `request_us` is when the sender must have requested the transmission.
        """
        network, first_field = self._context.network, int.from_bytes(payload[:2])
        form, sender = divmod(first_field >> LOW_SLOT_BITS, 1 << ADDRESS_BITS)
        if sender == self._context.address:
            return None
        header_size_bytes = HEADER_SIZES_BYTES[form]
        slot = current_slot = self._grid.find_next_slot(request_us + self._clock.offset_us) - 1
        if form == HeaderForm.WITH_CLOCK:
            slot = int.from_bytes(payload[6:10]) * LOW_SLOT_COUNT
        slot += (first_field - slot) % LOW_SLOT_COUNT
        last_session_id, last_slot = self._last_frames.get(sender, (None, -1))
        if header_size_bytes > HEADER_SIZES_BYTES[HeaderForm.SHORT]:
            session_ids: tuple[int | None, ...] = (int.from_bytes(payload[2:6]),)
        else:
            session_ids = (last_session_id, self._state.sessions.get_session_id(sender))
        for session_id in session_ids:
            if session_id is None or slot < 0:
                continue
            nonce = _create_nonce(form, sender, session_id, slot)
            body = decrypt_with_nonce(
                network.key,
                nonce,
                payload[header_size_bytes:],
                self._get_associated_data(form, sender),
            )
            if body is None:
                continue
            if slot < current_slot or slot <= last_slot:
                if session_id != last_session_id or slot > last_slot:
                    self._lagging_senders.add(sender)
                return None
            origin = self._create_origin(sender, session_id, slot)
            items = decode_items(network, origin, body)
            self._last_frames[sender] = (session_id, slot)
            # A turn that is late by less than its slot still overlaps this node's reports.
            lag_us = request_us + self._clock.offset_us - origin.time_us
            if 2 * lag_us > self._grid.airtimes_us[SlotKind.REPORT]:
                self._lagging_senders.add(sender)
            else:
                self._lagging_senders.discard(sender)
            return Frame(origin, slot, items, form == HeaderForm.WITH_PREDECESSORS)
        return None

    def _get_associated_data(self, form: int, sender: int) -> bytes:
        if form != HeaderForm.WITH_PREDECESSORS:
            return ASSOCIATED_DATA
        predecessors = range(sender - PREDECESSOR_COUNT, sender)
        session_ids = map(self._state.sessions.get_session_id, predecessors)
        return ASSOCIATED_DATA + b"".join((each or 0).to_bytes(4) for each in session_ids)

    def _create_origin(self, sender: int, session_id: int, slot: int) -> FrameOrigin:
        is_turn = self._grid.get_kind(slot) is SlotKind.TURN
        return FrameOrigin(sender, session_id, self._grid.get_deadline_us(slot), is_turn)

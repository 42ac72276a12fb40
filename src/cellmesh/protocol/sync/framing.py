"""Frames in slots. Slot numbers never decrease, so a frame of a past slot is refused.

It is a replay, or from a neighbour whose clock is behind, which then gets this node's clock.
"""

from typing import NamedTuple

from cellmesh.protocol.access.slots import SlotGrid, SlotKind
from cellmesh.protocol.context import NodeContext
from cellmesh.protocol.core.node_state import NodeState
from cellmesh.protocol.core.rows import Form
from cellmesh.protocol.effects import Purpose, Transmission
from cellmesh.protocol.sync.frame_keys import FrameKeys, open_with_keys
from cellmesh.protocol.values import MessageId
from cellmesh.protocol.wire.envelope import Header, count_overhead_bytes, seal_frame
from cellmesh.protocol.wire.frame_codec import FrameBody, decode_items
from cellmesh.protocol.wire.frames import FrameOrigin, Item, Rows

# A short header also names so many past slots, which reveals a clock that is a little behind.
PAST_SLOT_COUNT = 16


class Frame(NamedTuple):
    origin: FrameOrigin
    slot: int
    items: tuple[Item, ...]


class OutgoingFrame(NamedTuple):
    has_clock: bool
    body: FrameBody
    is_announcement: bool = False  # Of the network key; see `announcements.py`.


class Framer:
    def __init__(self, context: NodeContext, grid: SlotGrid, state: NodeState) -> None:
        self._context = context
        self._grid = grid
        self._clock = state.clock
        self._revoked_addresses = state.directory.revoked_addresses
        self.keys = FrameKeys(context, state.roster)
        self._last_frames: dict[int, tuple[int, int]] = {}  # By sender: (session id, slot).
        # Each stays until it is heard on time, or this node sends its clock.
        self._lagging_senders: set[int] = set()
        self._sender_keys: dict[int, bytes] = {}  # The key in force at each one's last frame.
        self._joined_count = 0

    @property
    def has_lagging_neighbour(self) -> bool:
        return bool(self._lagging_senders)

    def count_senders(self) -> int:
        """Return the number of nodes of which this boot has accepted a frame."""
        return len(self._last_frames)

    def get_sender_key(self, sender: int, first_slot: int) -> bytes | None:
        """Return the key at the last accepted frame of `sender`, unless before `first_slot`."""
        is_recent = self._last_frames.get(sender, (None, -1))[1] >= max(0, first_slot)
        return self._sender_keys[sender] if is_recent else None

    def note_lagging_sender(self, sender: int) -> None:
        self._lagging_senders.add(sender)

    def take_joined_count(self) -> int:
        """Return how many senders were first heard under the present key since the last call."""
        count, self._joined_count = self._joined_count, 0
        return count

    def create_frame(
        self, slot: int, has_clock: bool = False, slot_count: int = 1
    ) -> OutgoingFrame:
        context = self._context
        origin = self.create_origin(context.address, context.session_id, slot)
        size_bytes = self._grid.get_size_bytes(slot, slot_count) - count_overhead_bytes(has_clock)
        return OutgoingFrame(has_clock, FrameBody(context.network, origin, size_bytes))

    def create_transmission(
        self,
        frame: OutgoingFrame,
        slot: int,
        message_ids: tuple[MessageId, ...],
        backoff_db: int = 0,
    ) -> Transmission:
        context, body = self._context, frame.body
        key = self.keys.split_keys(self._grid.get_start_us(slot))[1][0]
        if frame.is_announcement:
            key = self.keys.announcement_key
        elif frame.has_clock:
            self._lagging_senders.clear()
        header = Header(frame.has_clock, context.address, context.session_id, slot)
        payload = seal_frame(key, header, body.writer.to_bytes())
        sizes_bytes = {purpose: bits // 8 for purpose, bits in body.purpose_sizes_bits.items()}
        sizes_bytes[Purpose.OVERHEAD] = len(payload) - sum(sizes_bytes.values())
        rows = [row for item in body.items if isinstance(item, Rows) for row in item.rows]
        row_owners = tuple(row.address for row in rows if row.form is not Form.HEARTBEAT)
        power_dbm = context.provisioning.max_tx_power_dbm - backoff_db
        return Transmission(payload, power_dbm, sizes_bytes, message_ids, row_owners)

    def open_payload(self, request_us: int, payload: bytes) -> Frame | None:
        """Return an authentic frame that is not of a past slot. Raises MalformedFrameError.

        `request_us` is when the sender must have requested the transmission.
        """
        network, mesh_us = self._context.network, request_us + self._clock.offset_us
        current_slot = self._grid.find_next_slot(mesh_us) - 1
        keys = self.keys.split_keys(mesh_us)[1]
        opened = open_with_keys(keys, payload, current_slot - PAST_SLOT_COUNT + 1)
        if opened is None or opened[0].sender == self._context.address:
            return None
        (_, sender, session_id, slot), body = opened
        if sender in self._revoked_addresses:
            return None
        last_session_id, last_slot = self._last_frames.get(sender, (None, -1))
        if slot < current_slot or slot <= last_slot:
            if session_id != last_session_id or slot > last_slot:
                self._lagging_senders.add(sender)
            return None
        origin = self.create_origin(sender, session_id, slot)
        items = decode_items(network, origin, body)
        self._last_frames[sender] = (session_id, slot)
        if self._sender_keys.get(sender) != keys[0]:
            self._sender_keys[sender] = keys[0]
            self._joined_count += 1
        # A turn that is late by less than its slot still overlaps this node's reports.
        if 2 * (mesh_us - origin.time_us) > self._grid.airtimes_us[SlotKind.REPORT]:
            self._lagging_senders.add(sender)
        else:
            self._lagging_senders.discard(sender)
        return Frame(origin, slot, items)

    def create_origin(self, sender: int, session_id: int, slot: int) -> FrameOrigin:
        is_turn = self._grid.get_kind(slot) is SlotKind.TURN
        return FrameOrigin(sender, session_id, self._grid.get_deadline_us(slot), is_turn)

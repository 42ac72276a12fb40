"""How a node that has missed a revocation gets the network key.

Its refused frames, or its request, prompt an announcement: the revocations in force, in fragments,
under a key that every radio has. That gives its receiver no clock, evidence or other record.
A revoked radio can prompt announcements at will, so both ways to answer have a bounded rate.
"""

import math

from cellmesh.protocol.access.slots import SlotGrid, SlotKind
from cellmesh.protocol.context import DISTANT_PAST_US, NEVER_US, NodeContext
from cellmesh.protocol.core.node_state import NodeState
from cellmesh.protocol.core.records import REVOCATION, Cell
from cellmesh.protocol.effects import Purpose
from cellmesh.protocol.sync.fragments import Fragmenter, get_short_fingerprint
from cellmesh.protocol.sync.frame_keys import open_with_keys
from cellmesh.protocol.sync.framing import PAST_SLOT_COUNT, Framer, OutgoingFrame
from cellmesh.protocol.sync.key_requests import KeyRequester
from cellmesh.protocol.sync.offers import DOUBLING_ROUNDS
from cellmesh.protocol.wire.envelope import Header, has_clock_header, open_frame
from cellmesh.protocol.wire.frame_codec import decode_items
from cellmesh.protocol.wire.frames import Fragment, Update

ANSWERING_RELAY_COUNT = 2  # About so many of the relays in range answer one refused frame.
LAPS_PER_TURN = 8  # Over time, announcements take one of a relay's turns in so many,
BURST_TURN_COUNT = 8  # after so many at once.
# The turns may not reach the node. So after refused frames for this many laps, any node that hears
# them answers in windows. The count doubles with each such answer, sent or heard.
MIN_WINDOW_WAIT_LAPS = 2
MAX_WINDOW_WAIT_LAPS = 16
WINDOW_PROBABILITY = 0.7  # Two nodes that start together then hear each other, and one stops.


class KeyAnnouncer:
    def __init__(
        self, context: NodeContext, grid: SlotGrid, state: NodeState, framer: Framer
    ) -> None:
        self._context = context
        self._grid = grid
        self._state = state
        self._framer = framer
        self._fragmenter = Fragmenter(context.network)  # Its fragments are not trusted.
        self._offsets = {SlotKind.TURN: 0, SlotKind.WINDOW: 0}
        self._indexes = {SlotKind.TURN: 0, SlotKind.WINDOW: 0}  # Of the revocation.
        self._is_turn_due = False
        self._turns_spent_until_us = 0
        self._refused_us = self._wait_start_us = DISTANT_PAST_US
        self._wait_laps = MIN_WINDOW_WAIT_LAPS
        self.window_due_us = NEVER_US
        self.requester = KeyRequester(context, grid, framer.keys.announcement_key)

    def receive_refused_frame(self, payload: bytes, request_us: int, now_us: int) -> None:
        """Take a frame that `Framer` has refused. Raises MalformedFrameError."""
        keys, mesh_us = self._framer.keys, request_us + self._state.clock.offset_us
        has_clock, (retired_keys, accepted_keys) = (
            has_clock_header(payload),
            keys.split_keys(mesh_us),
        )
        if has_clock and (opened := open_frame(keys.announcement_key, payload, 0)):
            if opened[1]:
                self._receive_announcement(*opened, now_us)
                return
            self.requester.note_request(now_us)
        elif has_clock and open_with_keys(accepted_keys, payload, 0):
            return
        elif not self._state.clock.is_set:
            self.requester.note_unopened_frame(payload, request_us, now_us)
        min_slot = self._grid.find_next_slot(mesh_us) - PAST_SLOT_COUNT
        # A short header also fails on another clock. With the clock, only the key can differ.
        if retired_keys and (has_clock or open_with_keys(retired_keys, payload, min_slot)):
            self._note_other_key(now_us)

    def claim_turn(self, relay_count: int, now_us: int) -> bool:
        """Return whether this relay's turn is an announcement."""
        has_started = bool(self._offsets[SlotKind.TURN] or self._indexes[SlotKind.TURN])
        if not (self._is_turn_due or has_started):
            return False
        self._is_turn_due, cost_us = False, LAPS_PER_TURN * self._grid.turn_interval_us
        is_drawn = self._context.rng.random() * (1 + relay_count) < ANSWERING_RELAY_COUNT
        if self._turns_spent_until_us > now_us + BURST_TURN_COUNT * cost_us or not (
            is_drawn or has_started
        ):
            return False
        self._turns_spent_until_us = max(self._turns_spent_until_us, now_us) + cost_us
        return True

    def build_frame(self, slot: int, now_us: int) -> OutgoingFrame | None:
        kind, frame = self._grid.get_kind(slot), self._framer.create_frame(slot, has_clock=True)
        versions = self._framer.keys.list_current_revocations(frame.body.origin.time_us)
        if not versions or (
            kind is SlotKind.WINDOW and self._context.rng.random() > WINDOW_PROBABILITY
        ):
            return None
        index, offset = self._indexes[kind] % len(versions), self._offsets[kind]
        update = Update(versions[index], DISTANT_PAST_US)
        fragment = self._fragmenter.add_fragment(frame.body, update, offset, Purpose.REPAIR)
        assert fragment is not None  # A window has room for the shortest fragment.
        self._offsets[kind] = (fragment.offset + len(fragment.data)) % fragment.size_bytes
        self._indexes[kind] = (index + (not self._offsets[kind])) % len(versions)
        if kind is SlotKind.WINDOW and not (self._offsets[kind] or self._indexes[kind]):
            self._end_window_answer(now_us)
        return frame._replace(is_announcement=True)

    def _receive_announcement(self, header: Header, body: bytes, now_us: int) -> None:
        origin = self._framer.create_origin(header.sender, header.session_id, header.slot)
        self.requester.postpone_request(now_us)
        own = self._framer.keys.list_current_revocations(now_us + self._state.clock.offset_us)
        for item in decode_items(self._context.network, origin, body):
            if isinstance(item, Update) and isinstance(item.content, Fragment):
                # The sender of another revocation may itself be the node that lacks this one.
                is_same = list(map(get_short_fingerprint, own)) == [item.content.fingerprint]
                if is_same and not origin.is_turn:
                    self._end_window_answer(now_us)
                self._merge_fragment(item.content, now_us)

    def _note_other_key(self, now_us: int) -> None:
        grid, self._is_turn_due = self._grid, True
        if now_us > self._refused_us + grid.catch_up_us:
            self._wait_start_us, self._wait_laps = now_us, MIN_WINDOW_WAIT_LAPS
        self._refused_us = now_us
        has_waited = now_us >= self._wait_start_us + self._wait_laps * grid.turn_interval_us
        if has_waited and self.window_due_us == NEVER_US:
            rank = self._context.rng.random() * grid.owner_count  # As for an offer.
            delay_rounds = DOUBLING_ROUNDS * math.log2(1 + rank)
            self.window_due_us = now_us + round(delay_rounds * grid.round_us)

    def _end_window_answer(self, now_us: int) -> None:
        if self.window_due_us != NEVER_US:
            self._wait_laps = min(2 * self._wait_laps, MAX_WINDOW_WAIT_LAPS)
        self.window_due_us, self._wait_start_us = NEVER_US, now_us
        self._offsets[SlotKind.WINDOW] = self._indexes[SlotKind.WINDOW] = 0

    def _merge_fragment(self, fragment: Fragment, now_us: int) -> None:
        if (record := self._fragmenter.merge_fragment(fragment)) is None:
            return
        if isinstance(record, Cell) and record.kind == REVOCATION:
            self._state.merge_record(record, DISTANT_PAST_US, now_us)
        if not (isinstance(record, Cell) and self._state.roster.has_revocation(record)):
            # A forged record with the same fingerprint would hide the authentic one.
            self._fragmenter = Fragmenter(self._context.network)

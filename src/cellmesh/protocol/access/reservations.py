"""Protects frames from hidden terminals, which carrier sense cannot.

A relay's request may **grant** the next frame to one neighbour. All others that hear it, and so
could destroy that frame at the relay, stay silent. A node asks for a grant with a short **bid**.
If its frames keep failing, it bids in the slot after a frame of its parent, which others leave
free. See journal/deep-meshes.md.
"""

import math

from cellmesh.protocol.context import DISTANT_PAST_US
from cellmesh.protocol.replication.congestion import LEVEL_COUNT
from cellmesh.protocol.replication.inventory import get_level
from cellmesh.protocol.replication.neighbours import Neighbour
from cellmesh.protocol.replication.state import NodeState
from cellmesh.protocol.wire.frames import Content, Topic

GRANT_S = 2  # The airtime of a full frame, with the time to start it.
START_S = 0.15  # A granted frame, or a bid in its slot, starts within this time.
BID_SLOT_S = 0.42
RELEASE_WINDOW_S = 0.5  # Spreads the nodes that a reservation has held back.
MAX_SURE_BID_LEVEL = 2  # Each further congestion level halves the probability of a bid in the slot.
MIN_BID_INTERVAL_S = 3
LEAF_RELEASE_WINDOW_S = 1.5
WINDOW_TIMEOUT_S = 14
MIN_WINDOW_LOAD = 0.1
LEAVES_PER_SLOT = 4
FAILURE_MEMORY_S = 25


class Reservations:
    def __init__(self, state: NodeState) -> None:
        self._state = state
        self._context = state.context
        self._grantee: int | None = None
        self._grant_us = self._bid_us = self._failure_us = DISTANT_PAST_US
        self.window_end_us = self._timeout_us = 0
        self.reserved_us = 0  # Until then, the channel belongs to a grantee.
        self.slot_end_us = 0  # Until then, it belongs to bids.

    def is_granted(self, now_us: int) -> bool:
        return now_us < self._grant_us + self._context.scale_delay_us(START_S)

    def is_bidding(self, now_us: int) -> bool:
        return now_us < self._bid_us + self._context.scale_delay_us(START_S)

    def review_window(self) -> None:
        router = self._state.router
        relays = router.list_adjacent_relays() - (
            {router.parent.address} if router.is_root and router.parent else set()
        )
        leaf_count = len(router.children.keys() - relays)
        is_needed = (
            relays and max(router.load, self._state.load.congestion.level / 4) > MIN_WINDOW_LOAD
        )
        slot_count = min(math.ceil(leaf_count / LEAVES_PER_SLOT), LEVEL_COUNT - 1)
        self._state.load.congestion.slot_count = slot_count if is_needed else 0

    def get_start_us(self, due_us: int, hold_off_us: int) -> int:
        """Return when a leaf may start a routine frame: in its parent's window, if it has any."""
        if self._state.router.is_relay:
            return due_us
        return (
            due_us if due_us <= self.window_end_us else max(due_us, hold_off_us, self._timeout_us)
        )

    def is_failing(self, now_us: int) -> bool:
        return now_us < self._failure_us + self._context.scale_delay_us(FAILURE_MEMORY_S)

    def note_failure(self, now_us: int) -> None:
        """Take a sign that the parent has missed this node's frames."""
        self._failure_us = now_us

    def note_frame(self, content: Content, sender: Neighbour, has_data: bool, now_us: int) -> bool:
        """Return whether this node is to send at once. `has_data` says whether it would bid."""
        context, request = self._context, content.request
        grantees = request.addresses if request and request.server == sender.address else ()
        router = self._state.router
        release_us = now_us + context.draw_delay_us(
            0, RELEASE_WINDOW_S if router.is_relay else LEAF_RELEASE_WINDOW_S
        )
        slot_count = 0 if grantees else get_level(request, Topic.HEADS) or 0
        window_us = context.scale_delay_us(BID_SLOT_S * max(1, slot_count))
        is_own_window = sender is router.parent and not router.is_relay
        if is_own_window and (level := get_level(request, Topic.HEADS)) is not None:
            self._timeout_us = now_us + context.draw_delay_us(
                WINDOW_TIMEOUT_S, 1.5 * WINDOW_TIMEOUT_S
            ) * bool(level)
        if sender.address == self._grantee:
            self._grantee, self.reserved_us = None, min(self.reserved_us, release_us)
        if context.address in grantees:
            self._grant_us = self.reserved_us = self.slot_end_us = now_us
            return True
        if grantees:
            self._grantee = grantees[0]
            self.reserved_us = release_us + context.scale_delay_us(GRANT_S)
        elif has_data and sender is self._state.router.parent and self._should_bid(now_us):
            self._bid_us = self.slot_end_us = now_us
            return True
        elif is_own_window and slot_count:
            self.window_end_us = now_us + window_us - context.scale_delay_us(BID_SLOT_S - START_S)
            self.slot_end_us = now_us + context.scale_delay_us(
                BID_SLOT_S * context.rng.randrange(slot_count) + context.rng.uniform(0, 0.1)
            )
        elif sender.route is not None and sender.route.is_relay:
            self.slot_end_us = max(self.slot_end_us, release_us + window_us)
        return False

    def note_sent(self, content: Content, end_us: int) -> None:
        self._grant_us = DISTANT_PAST_US
        if content.request is not None and content.request.addresses:
            self._grantee = content.request.addresses[0]
            self.reserved_us = end_us + self._context.scale_delay_us(GRANT_S)
        elif self._state.router.is_relay:
            slot_count = get_level(content.request, Topic.HEADS) or 0
            self.slot_end_us = end_us + self._context.scale_delay_us(BID_SLOT_S * slot_count)

    def _should_bid(self, now_us: int) -> bool:
        context, level = self._context, self._state.load.congestion.parent_level
        return (
            self.is_failing(now_us)
            and now_us
            > max(self._bid_us + context.scale_delay_us(MIN_BID_INTERVAL_S), self.reserved_us)
            and context.rng.random() < 2 ** (MAX_SURE_BID_LEVEL - level)
        )

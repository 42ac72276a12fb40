"""Protects frames from hidden terminals, which carrier sense cannot.

A relay's frame reserves the time after it. All nodes that hear that frame, and so could destroy
another at the relay, keep to the reservation:

- A **grant** gives the next frame to one neighbour, which has asked for it with a short **bid**.
- Otherwise a **window** of slots belongs to the relay's leaves. Its first slot, which every frame
  of a relay has, also takes the bids of children whose frames keep failing.

See journal/deep-meshes.md.
"""

import math

from alternatives.rooted.context import DISTANT_PAST_US
from alternatives.rooted.replication.congestion import LEVEL_COUNT
from alternatives.rooted.replication.inventory import get_level
from alternatives.rooted.replication.neighbours import Neighbour
from alternatives.rooted.replication.state import NodeState
from alternatives.rooted.wire.frames import Content, Topic

GRANT_S = 2  # The airtime of a full frame, with the time to start it.
START_S = 0.15  # A granted frame, or a bid in its slot, starts within this time.
SLOT_S = 0.42  # The airtime of a report with a short request.
SLOT_JITTER_S = 0.1  # Two leaves of one slot that hear each other do not both send.
# These spread the nodes that a reservation has held back.
RELEASE_WINDOW_S = 0.5
LEAF_RELEASE_WINDOW_S = 1.5
MAX_SURE_BID_LEVEL = 2  # Each further congestion level halves the probability of a bid in the slot.
MIN_BID_INTERVAL_S = 3
FAILURE_MEMORY_S = 25
WINDOW_TIMEOUT_S = 14  # A leaf that hears of no window for this long sends without one.
MIN_WINDOW_LOAD = 0.1
LEAVES_PER_SLOT = 4


class Reservations:
    def __init__(self, state: NodeState) -> None:
        self._state = state
        self._context = state.context
        self._grantee: int | None = None
        self._grant_us = self._bid_us = self._failure_us = DISTANT_PAST_US
        self._timeout_us = 0  # Until then, a leaf waits for its parent's next window.
        self.window_end_us = 0  # The last start in the current window of this leaf's parent.
        self.reserved_us = 0  # Until then, the channel belongs to a grantee.
        self.slot_end_us = 0  # Until then, it belongs to the slots of other nodes.

    def is_granted(self, now_us: int) -> bool:
        return now_us < self._grant_us + self._context.scale_delay_us(START_S)

    def is_bidding(self, now_us: int) -> bool:
        return now_us < self._bid_us + self._context.scale_delay_us(START_S)

    def review_window(self) -> None:
        """A window separates a relay's leaves from the adjacent relays, so a star needs none."""
        router, congestion = self._state.router, self._state.load.congestion
        relays = router.list_adjacent_relays()
        if router.is_root and router.parent:
            relays.discard(router.parent.address)
        leaf_count = len(router.children.keys() - relays)
        is_needed = relays and (router.load > MIN_WINDOW_LOAD or congestion.level)
        slot_count = min(math.ceil(leaf_count / LEAVES_PER_SLOT), LEVEL_COUNT - 1)
        congestion.slot_count = slot_count if is_needed else 0

    def get_start_us(self, due_us: int, hold_off_us: int) -> int:
        """Return when a leaf may start a routine frame: in its parent's window, if it has any."""
        if self._state.router.is_relay or due_us <= self.window_end_us:
            return due_us
        return max(due_us, hold_off_us, self._timeout_us)

    def note_failure(self, now_us: int) -> None:
        """Take a sign that the parent has missed this node's frames."""
        self._failure_us = now_us

    def note_frame(self, content: Content, sender: Neighbour, has_data: bool, now_us: int) -> bool:
        """Return whether this node is to send at once. `has_data`: it would bid to this sender."""
        context, request, router = self._context, content.request, self._state.router
        grantees = request.addresses if request and request.server == sender.address else ()
        spread_s = RELEASE_WINDOW_S if router.is_relay else LEAF_RELEASE_WINDOW_S
        release_us = now_us + context.draw_delay_us(0, spread_s)
        slot_count = get_level(request, Topic.HEADS)
        is_own_window = sender is router.parent and not router.is_relay
        if is_own_window and slot_count is not None:
            timeout_us = context.draw_delay_us(WINDOW_TIMEOUT_S, 1.5 * WINDOW_TIMEOUT_S)
            self._timeout_us = now_us + timeout_us * bool(slot_count)
        if sender.address == self._grantee:
            self._grantee, self.reserved_us = None, min(self.reserved_us, release_us)
        if context.address in grantees:
            self._grant_us = self.reserved_us = self.slot_end_us = now_us
            return True
        if grantees:
            self._grantee = grantees[0]
            self.reserved_us = release_us + context.scale_delay_us(GRANT_S)
        elif has_data and self._should_bid(now_us):
            self._bid_us = self.slot_end_us = now_us
            return True
        elif is_own_window and slot_count:
            self._choose_slot(slot_count, now_us)
        elif sender.route is not None and sender.route.is_relay:
            window_us = context.scale_delay_us(SLOT_S * (slot_count or 1))
            self.slot_end_us = max(self.slot_end_us, release_us + window_us)
        return False

    def note_sent(self, content: Content, end_us: int) -> None:
        self._grant_us = DISTANT_PAST_US
        if content.request is not None and content.request.addresses:
            self._grantee = content.request.addresses[0]
            self.reserved_us = end_us + self._context.scale_delay_us(GRANT_S)
        elif self._state.router.is_relay:
            slot_count = get_level(content.request, Topic.HEADS) or 0
            self.slot_end_us = end_us + self._context.scale_delay_us(SLOT_S * slot_count)

    def _choose_slot(self, slot_count: int, now_us: int) -> None:
        context, rng = self._context, self._context.rng
        window_us = context.scale_delay_us(SLOT_S * slot_count)
        self.window_end_us = now_us + window_us - context.scale_delay_us(SLOT_S - START_S)
        offset_s = SLOT_S * rng.randrange(slot_count) + rng.uniform(0, SLOT_JITTER_S)
        self.slot_end_us = now_us + context.scale_delay_us(offset_s)

    def _should_bid(self, now_us: int) -> bool:
        context, level = self._context, self._state.load.congestion.parent_level
        interval_us = context.scale_delay_us(MIN_BID_INTERVAL_S)
        return (
            now_us < self._failure_us + context.scale_delay_us(FAILURE_MEMORY_S)
            and now_us > max(self._bid_us + interval_us, self.reserved_us)
            and context.rng.random() < 2 ** (MAX_SURE_BID_LEVEL - level)
        )

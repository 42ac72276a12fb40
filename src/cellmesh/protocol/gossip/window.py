"""Which entries a node sends in the message window: its unacknowledged ones, and its offers."""

from cellmesh.protocol.access.contention import WindowBackoff
from cellmesh.protocol.access.slots import SlotGrid
from cellmesh.protocol.clock import MeshClock
from cellmesh.protocol.context import DISTANT_PAST_US, NodeContext
from cellmesh.protocol.effects import Purpose
from cellmesh.protocol.entries import Entry, Key, Receipt, Session, Site
from cellmesh.protocol.gossip.fragments import Fragmenter
from cellmesh.protocol.gossip.repair import SETTLE_ROUNDS
from cellmesh.protocol.state import ReplicatedState
from cellmesh.protocol.wire.frame_codec import FrameBody
from cellmesh.protocol.wire.frames import Fragment, Update

BACKLOG_ENTRY_COUNT = 8  # Four windows, which is as long as it takes to get a turn.
IDLE_OFFER_LOAD = 8  # Offers after an idle window, if all owners had one. Few hold the same entry.


class Window:
    def __init__(
        self,
        context: NodeContext,
        grid: SlotGrid,
        clock: MeshClock,
        state: ReplicatedState,
        fragmenter: Fragmenter,
    ) -> None:
        self._context = context
        self._grid = grid
        self._clock = clock
        self._state = state
        self._fragmenter = fragmenter
        self._settle_us = SETTLE_ROUNDS * grid.round_us
        self.backoff = WindowBackoff(grid)
        self.offered_entries: dict[Key, Entry] = {}  # Held here, and missing at the parent.
        self._next_fragments: dict[Entry, int] = {}  # A long entry's parts are sent in rotation.
        self._offered_us = 0
        self._echoed_us = DISTANT_PAST_US

    def has_due_entries(self, is_relay: bool, now_us: int) -> bool:
        """A relay uses the window only until its turn, and never for a backlog."""
        entries = self._state.unacknowledged_entries
        if is_relay and len(entries) >= BACKLOG_ENTRY_COUNT:
            return False
        since_us = now_us - self._grid.lap_us if is_relay else 0
        return any(
            not isinstance(entry, Session | Receipt | Site)
            and self._state.store.entries[key].received_us >= since_us
            for key, entry in entries.items()
        )

    def has_backlog(self, now_us: int) -> bool:
        """Return whether many entries wait although a relay hears this radio."""
        entry_count = len(self._state.unacknowledged_entries) + len(self.offered_entries)
        return entry_count >= BACKLOG_ENTRY_COUNT and now_us < self._echoed_us + self._settle_us

    def offer_entry(self, entry: Entry, now_us: int) -> None:
        if entry.key not in self._state.unacknowledged_entries:
            self.offered_entries[entry.key], self._offered_us = entry, now_us

    def expire_offers(self, now_us: int) -> None:
        if now_us > max(self._offered_us, self._echoed_us) + self._settle_us:
            self.offered_entries.clear()  # The parent's next digest renews those that it lacks.

    def note_echo(self, entry: Entry, now_us: int) -> bool:
        """Take proof that a relay holds `entry`; return whether this node was sending it."""
        self._next_fragments.pop(entry, None)
        is_offered = self.offered_entries.pop(entry.key, None) is not None
        if is_awaited := is_offered or self._state.unacknowledged_entries.get(entry.key) == entry:
            self._echoed_us = now_us
            self.backoff.reset_probability()
        return is_awaited

    def draw_access(self, slot: int, now_us: int) -> bool:
        """Return whether to send in `slot`. A node that has just succeeded leaves others half."""
        probability = self.backoff.get_probability(slot)
        if now_us < self._echoed_us + YIELD_ROUNDS * self._grid.round_us:
            probability /= 2
        return self._context.rng.random() < probability

    def add_unacknowledged_entries(self, body: FrameBody) -> None:
        entries = self._state.unacknowledged_entries.values()
        for entry in sorted(entries, key=lambda each: isinstance(each, Session | Receipt)):
            self._add_entry(body, entry, None)

    def add_offers(self, body: FrameBody, slot: int) -> None:
        grid = self._grid
        load = grid.lane_count if self.backoff.count_busy_windows(slot, 1) else IDLE_OFFER_LOAD
        if self._context.rng.random() * grid.owner_count >= load:
            return
        for entry in list(self.offered_entries.values()):
            if self._state.store.get_entry(entry.key) == entry:
                self._add_entry(body, entry, Purpose.REPAIR)
            else:
                del self.offered_entries[entry.key]

    def create_update(self, entry: Entry, fragment: Fragment | None = None) -> Update:
        created_us = self._state.store.entries[entry.key].created_us
        return Update(fragment or entry, created_us + self._clock.offset_us)

    def _add_entry(self, body: FrameBody, entry: Entry, purpose: Purpose | None) -> None:
        """Add `entry` if it fits, or its next fragment if it would not fit into any window."""
        update = self.create_update(entry)
        if body.count_bits(update) <= body.free_bits + body.writer.size_bits:
            body.add_item(update, purpose)
            return
        fragments, index = self._fragmenter.split_entry(entry), self._next_fragments.get(entry, 0)
        if body.add_item(self.create_update(entry, fragments[index]), purpose):
            self._next_fragments[entry] = (index + 1) % len(fragments)
YIELD_ROUNDS = 1

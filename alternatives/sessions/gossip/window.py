"""Which entries a node sends in the message window: its unacknowledged ones, and its offers."""

from collections.abc import Iterator

from alternatives.sessions.access.contention import WindowBackoff
from alternatives.sessions.access.slots import SlotGrid
from alternatives.sessions.clock import MeshClock
from alternatives.sessions.context import DISTANT_PAST_US, NodeContext
from alternatives.sessions.entries import Entry, Key, Message, Receipt, Session, Site
from alternatives.sessions.gossip.fragments import Fragmenter
from alternatives.sessions.gossip.repair import SETTLE_ROUNDS
from alternatives.sessions.state import ReplicatedState
from alternatives.sessions.wire.frame_codec import FrameBody
from alternatives.sessions.wire.frames import Fragment, Reservation, Update
from cellmesh.protocol.effects import Purpose

BACKLOG_ENTRY_COUNT = 8  # Four windows, which is as long as it takes to get a turn.
BACKLOG_RECEIPT_COUNT = 4  # A report has room for one receipt, and a window for this many.
CONTROL_PROBABILITY = 0.5  # Of a claim or a request. One event often gives two nodes one each.
OFFER_LOAD = 8  # Offers in a window, if all owners had one. Few hold the same entry.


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
        self._sent_keys: set[Key] = set()  # In this node's last window.
        self._offered_us = 0
        self._echoed_us = DISTANT_PAST_US
        self._is_entry_displaced = False  # The last window's claim or route left it no room.
        self.is_echo_unlikely = False  # Own entries wait, and this relay shares a repeater's turn.
        self.are_turns_lost = False  # Then a relay sends its entries as any radio does.

    def has_due_entries(self, is_relay: bool, now_us: int) -> bool:
        """A relay uses the window only until its turn, and never for a backlog or a stream."""
        entries = self._state.unacknowledged_entries
        is_relay &= not (self.are_turns_lost or self.is_echo_unlikely or self._state.owner.is_ended)
        is_streaming = now_us < self._echoed_us + self._grid.lap_us
        if is_relay and (is_streaming or len(entries) >= BACKLOG_ENTRY_COUNT):
            return False
        since_us = now_us - self._grid.lap_us if is_relay else 0
        return any(each >= since_us for each in self._iterate_pending_times_us(now_us))

    def has_backlog(self, now_us: int) -> bool:
        """Return whether many entries wait although a relay hears this radio."""
        # Every radio holds the other kinds of entry, so all would take turns for the same offers.
        offer_count = sum(isinstance(each, Message) for each in self.offered_entries.values())
        entry_count = len(self._state.unacknowledged_entries) + offer_count
        return entry_count >= BACKLOG_ENTRY_COUNT and now_us < self._echoed_us + self._settle_us

    def count_own_messages(self) -> int:
        """Return how many of the unacknowledged entries are messages that this node has sent."""
        return sum(
            isinstance(each, Message) and each.owner == self._context.address
            for each in self._state.unacknowledged_entries.values()
        )

    def offer_entry(self, entry: Entry, now_us: int) -> None:
        if entry.key not in self._state.unacknowledged_entries:
            self.offered_entries[entry.key], self._offered_us = entry, now_us

    def expire_offers(self, now_us: int) -> None:
        if now_us > max(self._offered_us, self._echoed_us) + self._settle_us:
            self.offered_entries.clear()  # The parent's next digest renews those that it lacks.

    def note_echo(self, entry: Entry, now_us: int) -> bool:
        """Take proof that a relay holds `entry`; return whether that is this node's success."""
        self._next_fragments.pop(entry, None)
        is_offered = self.offered_entries.pop(entry.key, None) is not None
        is_pending = self._state.unacknowledged_entries.get(entry.key) == entry
        if is_answer := (is_offered or is_pending) and entry.key in self._sent_keys:
            self.backoff.reset_probability()
        if is_answer or is_pending:
            self._echoed_us = now_us
        return is_answer or is_pending

    def is_reserved_for_entries(self, slot: int) -> bool:
        """Return whether a claim or a route has to wait for a later window than `slot`."""
        return self._is_entry_displaced or self.backoff.has_grant(slot)

    def note_attempt(self, body: FrameBody, slot: int) -> None:
        if self._is_entry_displaced:
            return  # The next window has the same order of entries.
        contents = (item.content for item in body.items if isinstance(item, Update))
        part_counts = (each.part_count for each in contents if isinstance(each, Fragment))
        self.backoff.note_attempt(max(part_counts, default=1), slot)

    def draw_access(self, slot: int, is_relay: bool, now_us: int) -> bool:
        share = 1.0
        if not (is_fresh := self.has_due_entries(is_relay, now_us)):
            self.backoff.reset_probability()
            share = CONTROL_PROBABILITY
        is_fresh &= not self.backoff.attempt_count and now_us > self._echoed_us + self._settle_us
        return self._context.rng.random() < share * self.backoff.get_probability(slot, is_fresh)

    def add_reservation(self, body: FrameBody, now_us: int) -> None:
        """In a report, request a window if an entry has had its chance in one."""
        since_us = now_us - self._grid.round_us
        if any(each < since_us for each in self._iterate_pending_times_us(now_us)):
            body.add_item(Reservation(self._context.address))

    def add_unacknowledged_entries(self, body: FrameBody, needs_notice: bool = False) -> None:
        """If `needs_notice`, the session's end fits no report, and alternates with messages."""
        entries = list(self._state.unacknowledged_entries.values())
        if self.backoff.attempt_count % 2:  # Or a cell would block a message that needs the room.
            entries.sort(key=lambda each: not isinstance(each, Message))
        elif needs_notice:
            entries.sort(key=lambda each: isinstance(each, Message))
        address = self._context.address
        if self.backoff.attempt_count % 3 < 2:  # Or an entry in custody could block the own ones.
            entries.sort(key=lambda each: each.owner != address)
        entries.sort(key=lambda each: isinstance(each, Session | Receipt))
        has_prefix = bool(body.items)
        results = [self._add_entry(body, entry, None) for entry in entries]
        self._is_entry_displaced = has_prefix and results[:1] == [False]

    def add_offers(self, body: FrameBody, slot: int, now_us: int) -> None:
        """An offer may be needless, so without a grant only a few holders send it."""
        if self.backoff.has_grant(slot):
            self._offered_us = now_us
        elif self._context.rng.random() * self._grid.owner_count >= OFFER_LOAD:
            return
        for entry in list(self.offered_entries.values()):
            if self._state.store.get_entry(entry.key) == entry:
                self._add_entry(body, entry, Purpose.REPAIR)
                # An offer expires, and one lost grant stops it for a cycle between two fragments.
                is_granted = self.backoff.has_grant(slot) and entry.key in self._sent_keys
                if is_granted and isinstance(entry, Message) and entry in self._next_fragments:
                    self._state.take_custody(self.offered_entries.pop(entry.key))
            else:
                del self.offered_entries[entry.key]

    def create_update(self, entry: Entry, fragment: Fragment | None = None) -> Update:
        created_us = self._state.store.entries[entry.key].created_us
        has_lost_disk = isinstance(entry, Message) and self._state.needs_lost_disk_flag(entry.id)
        return Update(fragment or entry, created_us + self._clock.offset_us, has_lost_disk)

    def _iterate_pending_times_us(self, now_us: int) -> Iterator[int]:
        """Yield when each entry that needs a window was stored. The others fit into reports."""
        receipt_count = 0
        for key, entry in self._state.unacknowledged_entries.items():
            stored_us = self._state.store.entries[key].received_us
            if isinstance(entry, Receipt):
                # An extra frame shares its slot with a report, so a receipt gets a lap for those.
                receipt_count += 1
                is_overdue = now_us > stored_us + self._grid.lap_us + self._grid.round_us
                if is_overdue or receipt_count >= BACKLOG_RECEIPT_COUNT:
                    yield stored_us
            elif not isinstance(entry, Session | Site):
                yield stored_us

    def _add_entry(self, body: FrameBody, entry: Entry, purpose: Purpose | None) -> bool:
        """Add `entry`, or its next fragment if it fits no window; return whether that fits."""
        update, next_index = self.create_update(entry), None
        if body.count_bits(update) > body.free_bits + body.writer.size_bits:
            fragments, index = (
                self._fragmenter.split_entry(entry),
                self._next_fragments.get(entry, 0),
            )
            update, next_index = (
                self.create_update(entry, fragments[index]),
                (index + 1) % len(fragments),
            )
        if not body.items:
            self._sent_keys.clear()
        if is_added := body.add_item(update, purpose):
            self._sent_keys.add(entry.key)
            if next_index is not None:
                self._next_fragments[entry] = next_index
        return is_added

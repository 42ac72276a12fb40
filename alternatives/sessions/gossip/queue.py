"""The entries and fragments that a relay has yet to send.

An item's exposure counts 1 for each of the relay's own sends, and the sender's nearness for each
overheard one. A new item is due until its exposure reaches a limit. A requested item is due until
it has had as much exposure as the request demanded.
"""

from collections import Counter
from dataclasses import dataclass, field

from alternatives.sessions.access.neighbours import MIN_NEARNESS
from alternatives.sessions.entries import (
    CellWrite,
    Entry,
    Key,
    LostSession,
    Message,
    MessageRequest,
    Receipt,
    Session,
    SessionEnd,
    Site,
    WalkIn,
)
from alternatives.sessions.mail.recipients import is_direct
from alternatives.sessions.wire.frames import Fragment

# journal/exposure.md has the measurements behind these.
EXPOSURE_LIMITS: dict[type, float] = {
    Message: 3.3,
    CellWrite: 2.0,
    SessionEnd: 6.0,  # Every reader must have it within 120 s, which leaves no time for repair.
    Session: 0.7,  # A reader that misses it solves the session check for it.
    WalkIn: 1.5,
    LostSession: 1.5,
    Receipt: 1.5,
    MessageRequest: 1.5,
    Site: 4.0,
}
OLD_EXPOSURE_LIMIT = 1.0  # An old entry came by repair, so most neighbours have it.
AGEING_ROUNDS = 4  # A relay misses most sends of distant relays, so this counts as one exposure.
BACKLOG_AGEING_ROUNDS = 24  # The same for the items that wait for room.
PATH_SEND_COUNT = 14
MAX_FRONTIER_HOLDER_COUNT = 2  # So few senders often lie on one side of a relay.
MIN_PATH_RETRY_COUNT = 2
URGENT_ROUNDS = 20  # A message or a cell that is younger than this goes before the rows.
PROMOTION_ROUNDS = 10  # A requested write is dropped after twice as many.
MAX_COUNTED_FRAGMENT_COUNT = 1024  # A ring of the longest messages.


@dataclass(slots=True)
class QueuedItem:
    content: Entry | Fragment
    created_us: int
    queued_us: int
    deficit: float = 0  # The limit minus the exposure.
    demand: float = 0
    is_urgent: bool = False
    is_new: bool = False  # It is queued for all readers, not only on request.
    is_sent: bool = False
    is_overheard: bool = False  # In a turn of another relay.
    requested_us: int = 0
    holders: set[int] = field(default_factory=set)  # The nodes that were heard with it.
    retry_count: int = 0  # How often it may yet be sent for the peers that are not holders.
    has_had_window: bool = False
    is_promoted: bool = False  # It goes first in the backlog until it is sent.
    is_awaiting_echo: bool = False  # A sent message whose only demand is that of a sole copy.

    def is_at_frontier(self) -> bool:
        """Return whether this unsent message or identity may not have spread beyond this relay.

        Relays compare no digests of direct messages, and hardly any in a cold start.
        """
        content = self.content
        if self.is_sent or not (self.is_new and isinstance(content, Message | WalkIn)):
            return False
        lacks_repair = isinstance(content, WalkIn) or is_direct(content.recipient)
        return not self.is_overheard or (
            lacks_repair and len(self.holders) <= MAX_FRONTIER_HOLDER_COUNT
        )

    def get_backlog_rank(self) -> tuple[bool, ...]:
        """Sessions go first, since rows depend on them; then requests, and mail before cells."""
        is_first = isinstance(self.content, Session) or self.is_promoted
        return not is_first, self.demand <= 0, isinstance(self.content, CellWrite)


class GossipQueue:
    def __init__(self, round_us: int) -> None:
        self._round_us = round_us
        self._items: dict[Key, QueuedItem] = {}
        self._retry_count = 0
        self._promoted_us = 0
        self._fragment_send_counts: dict[Key, int] = {}  # They outlive the items.
        self.peers: set[int] = set()

    def set_peers(self, peers: set[int], relay_count: int, radio_count: int = 0) -> None:
        """The fewer relays this one hears, the fewer parallel paths its `peers` have.

        `radio_count` of them are radios, which relay only where the tree has no other path.
        """
        self.peers, self._retry_count = peers, PATH_SEND_COUNT // (1 + relay_count)
        if 2 * radio_count > relay_count:
            self._retry_count = max(self._retry_count, MIN_PATH_RETRY_COUNT)

    def add_item(
        self, content: Entry | Fragment, limit: float, created_us: int, now_us: int
    ) -> None:
        self.remove_item(content.key)
        self.request_item(content, created_us, 0, now_us)
        is_recent = self._is_recent(created_us, now_us)
        self._items[content.key].deficit = limit if is_recent else min(limit, OLD_EXPOSURE_LIMIT)
        self._items[content.key].is_new = True
        self._items[content.key].retry_count = self._retry_count * (
            type(content) is not Session or not self.has_parallel_paths()
        )

    def request_item(
        self, content: Entry | Fragment, created_us: int, demand: float, now_us: int
    ) -> None:
        item = self._items.setdefault(content.key, QueuedItem(content, created_us, now_us))
        item.content, item.demand = content, max(item.demand, demand)
        item.requested_us, item.is_awaiting_echo = now_us, False
        is_recent = self._is_recent(created_us, now_us)
        item.is_urgent = is_recent and not isinstance(content, Session | WalkIn)

    def promote_item(self, key: Key) -> None:
        if (item := self._items.get(key)) is not None:
            item.is_promoted = True

    def remove_item(self, key: Key) -> None:
        self._items.pop(key, None)

    def add_exposure(self, key: Key, exposure: float, sender: int | None) -> None:
        """`sender` is None for this relay's own send."""
        if (item := self._items.get(key)) is not None:
            if exposure and item.deficit <= exposure:  # Last, so that a repeat starves no other.
                self._items[key] = self._items.pop(key)
            item.deficit -= exposure
            item.demand -= exposure
            if sender is None:
                item.retry_count -= 1
                item.is_sent, item.is_promoted = True, False
                if isinstance(item.content, Fragment):
                    self._count_fragment_send(key)
                if self.is_sole_copy(item):
                    item.demand = MIN_NEARNESS
                    item.is_awaiting_echo = isinstance(item.content, Message | Fragment)
            else:
                item.is_overheard |= exposure > 0
                item.holders.add(sender)
                item.retry_count *= not self.peers <= item.holders

    def list_keys(self) -> list[Key]:
        return list(self._items)

    def cancel_demand(self, key: Key) -> None:
        if (item := self._items.get(key)) is not None:
            item.demand = 0

    def has_parallel_paths(self) -> bool:
        return self._retry_count < MIN_PATH_RETRY_COUNT

    def is_sole_copy(self, item: QueuedItem) -> bool:
        """Return whether no other relay is known to hold `item`, and no peer's retries cover it."""
        return item.is_new and not item.is_overheard and self.has_parallel_paths()

    def list_window_items(self) -> list[QueuedItem]:
        """Return the new messages that a peer on a single path has not been heard with."""
        if self.has_parallel_paths():
            return []
        return [
            item
            for item in self._items.values()
            if item.is_urgent
            and item.retry_count > 0
            and item.holders  # The uplink sends this node's own.
            and not item.has_had_window
            and isinstance(item.content, Message)
            and self.peers - item.holders
        ]

    def has_backlog(self) -> bool:
        """Return whether an item is requested, or is unsent although a peer may lack it."""
        return any(
            item.demand > 0 or (item.deficit > 0 and not item.is_sent and self.peers - item.holders)
            for item in self._items.values()
        )

    def list_due_items(self, now_us: int) -> list[tuple[float, QueuedItem]]:
        """Return (remaining deficit, item), least exposed first. Repairs have no deficit."""
        due_items = []
        for key, item in list(self._items.items()):
            ageing_us = self._round_us * (
                AGEING_ROUNDS if item.is_urgent else BACKLOG_AGEING_ROUNDS
            )
            deficit = max(0, item.deficit - (now_us - item.queued_us) / ageing_us)
            if item.is_at_frontier():
                item.queued_us = item.requested_us = now_us  # No other node may send it again.
                deficit = item.deficit
            is_needed = item.demand > 0 or (item.retry_count > 0 and self.peers - item.holders)
            if deficit or (is_needed and self._is_recent(item.requested_us, now_us)):
                due_items.append((deficit, item))
            else:
                del self._items[key]
        self._promote_cell_write(now_us)
        # Ageing only ends an item's term. Of equally exposed items, the oldest goes first.
        due_items.sort(key=lambda pair: -max(pair[1].deficit, 1 + pair[1].demand))
        self._rotate_fragments(due_items)
        item_counts: Counter[Key] = Counter()

        def count_owner_items(pair: tuple[float, QueuedItem]) -> int:
            content = pair[1].content
            stream = content.key if isinstance(content, Fragment) else content.key[:2]
            item_counts[stream] += 1
            return item_counts[stream]

        return sorted(due_items, key=count_owner_items)  # Round robin among the owners.

    def _count_fragment_send(self, key: Key) -> None:
        counts = self._fragment_send_counts
        counts[key] = counts.pop(key, 0) + 1
        if len(counts) > MAX_COUNTED_FRAGMENT_COUNT:
            del counts[next(iter(counts))]

    def _rotate_fragments(self, due_items: list[tuple[float, QueuedItem]]) -> None:
        """Put each entry's least sent parts first. A request may expire before its last parts."""
        indexes_by_hash: dict[int, list[int]] = {}
        for index, (_, item) in enumerate(due_items):
            if isinstance(item.content, Fragment):
                indexes_by_hash.setdefault(item.content.entry_hash, []).append(index)
        for indexes in indexes_by_hash.values():
            pairs = [due_items[index] for index in indexes]
            pairs.sort(key=lambda pair: self._fragment_send_counts.get(pair[1].content.key, 0))
            for index, pair in zip(indexes, pairs, strict=True):
                due_items[index] = pair

    def _promote_cell_write(self, now_us: int) -> None:
        """Let one waiting write pass the mail now and then, so that a backlog cannot starve it."""
        since_us = now_us - PROMOTION_ROUNDS * self._round_us
        for item in self._items.values() if self._promoted_us <= since_us else ():
            if (
                isinstance(item.content, CellWrite)
                and item.demand > 0
                and item.queued_us <= since_us
            ):
                item.is_promoted, self._promoted_us = True, now_us
                return

    def _is_recent(self, created_us: int, now_us: int) -> bool:
        return now_us - created_us < URGENT_ROUNDS * self._round_us

"""The records that a relay has yet to send.

An item's exposure counts 1 for each of the relay's own sends, and the sender's nearness for each
overheard one. A pushed item is due until its exposure reaches a limit. An answer is due until it
has had as much exposure as the request demanded. Answers that an urgent message waits for go first.
"""

import math
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from typing import NamedTuple

from cellmesh.protocol.access.slots import SlotGrid
from cellmesh.protocol.context import DISTANT_PAST_US
from cellmesh.protocol.core.gaps import MissingMessages
from cellmesh.protocol.core.presence import GONE_TIMEOUT_US
from cellmesh.protocol.core.records import (
    Key,
    Message,
    Receipt,
    Record,
    is_links,
    is_urgent,
)
from cellmesh.protocol.sync.bulletins import is_bulletin
from cellmesh.protocol.sync.record_spread import RecordSpread

PATH_SEND_COUNT = 14
MIN_PATH_RETRY_COUNT = 2
URGENT_EXPOSURE = 10.0  # About six rounds of turns. A weak reader gets one turn in four.
FRONT_EXPOSURE = 0.7  # Below this, no near relay has sent the record, so its spread ends here.
FRONT_VALUE = 6  # The same for the value of a send.
# Where messages take more than the usual share of the turns, a send must be worth more.
USUAL_LOAD = 0.2
LOAD_EXPOSURE = 5.0  # For each further share,
MAX_LOAD_EXPOSURE = 1.0  # up to this.
LOAD_SMOOTHING = 0.2
MAX_SHORT_QUEUE_COUNT = 8  # Of one owner's old records. On a single path, more yield to all others.
STARVATION_SPREAD_COUNT = 3  # Of `SlotGrid.spread_us`. A stream without a send then goes first.
FRESH_ROUNDS = 20  # A pushed record that is younger than this goes before the answers.

Stream = tuple[int, type]  # An owner, and a type of its records.


@dataclass(slots=True)
class QueuedItem:
    record: Record
    queued_us: int
    fresh_until_us: int = 0
    limit: float = 0
    exposure: float = 0
    demand: float = 0
    is_pushed: bool = False  # It is queued for all readers, not only on request.
    is_urgent: bool = False
    is_sent: bool = False
    requesters: set[int] = field(default_factory=set)  # Those that still lack it, if known.
    is_overheard: bool = False  # In a turn of another relay.
    is_lost: bool = False  # A peer has missed the turn that had it.
    holders: set[int] = field(default_factory=set)  # The nodes that were heard with it.
    retry_count: float = 0  # How often it may yet be sent for the peers that are not holders.
    send_count: int = 0
    has_had_window: bool = False
    offset: int = 0  # Of its next fragment.
    spread: RecordSpread | None = None  # If there is one, its value stands for the exposure.

    @property
    def stream(self) -> Stream:
        return self.record.owner, type(self.record)

    @property
    def missing_exposure(self) -> float:
        """Each exposure leaves about a third of a send's value."""
        if self.spread is None:
            return self.limit - self.exposure
        return math.log(self.spread.value) if self.spread.value > 1 else 0

    @property
    def is_at_front(self) -> bool:
        return self.spread.value >= FRONT_VALUE if self.spread else self.exposure < FRONT_EXPOSURE

    @property
    def is_repeat(self) -> bool:
        """This relay has sent it, and no node is known to have missed it."""
        return self.is_sent and self.demand <= 0 and not self.is_lost

    def remove_requester(self, address: int) -> None:
        if self.requesters == {address}:
            self.demand = 0
        self.requesters.discard(address)


class _UrgentMessage(NamedTuple):
    """A sender's newest one. Its readers show it only after the earlier messages."""

    rank: tuple[int, ...]
    sent_us: int  # A lower bound.
    noted_us: int  # When it was last new to this relay, or to a reader.


class GossipQueue:
    def __init__(self, address: int, grid: SlotGrid) -> None:
        self._address = address
        self._round_us = grid.round_us
        # A relay misses most sends of distant relays, so this time counts as one exposure.
        self._ageing_us = grid.spread_us
        self._retry_timeout_us = max(FRESH_ROUNDS * grid.round_us, 4 * grid.turn_interval_us)
        self._items: dict[Key, QueuedItem] = {}  # In the order of their last send, or arrival.
        self._urgent_messages: dict[int, _UrgentMessage] = {}  # By sender.
        self._unserved_us: dict[Stream, int] = {}  # Since when its answers wait without a send.
        self._retry_count = 0
        self._load = 0.0  # The share of this relay's turns that messages take.
        self._are_turns_limited = grid.are_turns_limited  # Then a window takes a turn's airtime.
        self.peers: set[int] = set()

    def __contains__(self, key: Key) -> bool:
        return key in self._items

    def set_peers(self, peers: set[int], relay_count: int, radio_count: int = 0) -> None:
        """The fewer relays this one hears, the fewer parallel paths its `peers` have.

        `radio_count` of them are radios, which relay only where the tree has no other path.
        """
        self.peers, self._retry_count = peers, PATH_SEND_COUNT // (1 + relay_count)
        if 2 * radio_count > relay_count:
            self._retry_count = max(self._retry_count, MIN_PATH_RETRY_COUNT)

    def has_parallel_paths(self) -> bool:
        return self._retry_count < MIN_PATH_RETRY_COUNT

    def push_record(
        self, record: Record, limit: float, created_us: int, now_us: int, has_priority: bool = False
    ) -> QueuedItem:
        self._note_urgent_message(record, created_us, now_us)
        self._items.pop(record.key, None)
        self._items[record.key] = item = QueuedItem(
            record,
            now_us,
            created_us + FRESH_ROUNDS * self._round_us,
            limit=limit,
            is_pushed=True,
            is_urgent=has_priority,
            retry_count=self._retry_count,
        )
        return item

    def request_record(self, record: Record, demand: float, now_us: int) -> None:
        self._note_urgent_message(record, DISTANT_PAST_US, now_us)
        item = self._items.setdefault(record.key, QueuedItem(record, now_us))
        item.demand = max(item.demand, demand)
        item.is_urgent |= is_urgent(record)
        if is_links(record):  # A repeater without it jams others.
            item.fresh_until_us = now_us + FRESH_ROUNDS * self._round_us
        if record.order > item.record.order:
            item.record = record

    def note_request(self, request: MissingMessages, requester: int) -> None:
        """Call this after `request_record`. A request omits only its highest numbers."""
        for item in () if self.has_parallel_paths() else self._items.values():
            message = item.record
            if not (isinstance(message, Message) and message.owner == request.sender):
                continue
            if request.includes_link(message.link):
                item.requesters.add(requester)
            elif message.number < request.numbers[-1] and request.session_id in (
                None,
                message.session_id,
            ):
                item.remove_requester(requester)

    def note_requester(self, key: Key, requester: int) -> None:
        """Take a filter that lacks the record. Call this after `request_record`."""
        if key in self._items and not (self.has_parallel_paths() or self._are_turns_limited):
            self._items[key].requesters.add(requester)

    def remove_item(self, key: Key) -> None:
        self._items.pop(key, None)

    def note_delivery(self, key: Key) -> None:
        """Take a receipt of the message. Other repeaters would request it if it were dropped."""
        if (item := self._items.get(key)) is not None and item.spread and item.demand <= 0:
            item.spread.note_delivery()
        else:
            self.remove_item(key)

    def note_holder(self, key: Key, holder: int) -> None:
        if (item := self._items.get(key)) is not None:
            item.holders.add(holder)
            item.is_lost &= not self.peers <= item.holders

    def note_loss(self, key: Key) -> None:
        if (item := self._items.get(key)) is not None:
            item.is_lost = bool(self.peers - item.holders)

    def note_heard_record(self, record: Record, exposure: float, sender: int) -> None:
        if (item := self._items.get(record.key)) is not None and record.order >= item.record.order:
            item.exposure += exposure
            item.demand -= exposure
            item.is_overheard |= exposure > 0
            item.remove_requester(sender)
            if item.spread:
                item.spread.note_frame(sender if exposure else -1, 1)
            self.note_holder(record.key, sender)

    def note_send(self, item: QueuedItem, share: float) -> None:
        """Take this relay's send of that share of the record's bytes."""
        item.exposure += share
        item.retry_count -= share
        if item.spread:
            item.spread.note_frame(self._address, share)
        if not item.offset and (peers := self._list_requesting_peers(item)):
            # An answer is repeated as a push is, or a lost one would need a new request.
            item.holders = (item.holders if item.is_pushed else self.peers) - peers
            item.retry_count = self._retry_count - 1
        if not item.offset:  # Last, so that a repeat starves no other item.
            item.demand, item.is_sent, item.is_lost = item.demand - 1, True, False
            self._items[item.record.key] = self._items.pop(item.record.key)
            self._unserved_us.pop(item.stream, None)

    def note_load(self, share: float) -> None:
        self._load += LOAD_SMOOTHING * (share - self._load)

    def list_records(self) -> list[Record]:
        return [item.record for item in self._items.values()]

    def list_window_items(self, now_us: int) -> list[QueuedItem]:
        """Return the new messages that a peer on a single path has not been heard with."""
        if self.has_parallel_paths() or self._are_turns_limited:
            return []
        return [
            item
            for item in self._items.values()
            if now_us < item.fresh_until_us
            and item.holders  # The uplink sends this node's own.
            and not item.has_had_window
            and isinstance(item.record, Message)
            and self._is_lacked_by_peer(item)
        ]

    def get_exposure(self, key: Key, default: float) -> float:
        return self._items[key].exposure if key in self._items else default

    def is_urgent(self, key: Key) -> bool:
        return key in self._items and self._items[key].is_urgent

    def has_urgent_successor(self, record: Record) -> bool:
        return isinstance(record, Message) and any(
            item.is_urgent and key[:2] == record.key[:2] and key > record.key
            for key, item in self._items.items()
        )

    def has_backlog(self) -> bool:
        """Return whether an item is requested, or is unsent although a peer may lack it."""
        return any(
            item.demand > 0 or (not item.is_sent and self._is_lacked_by_peer(item))
            for item in self._items.values()
        )

    def list_due_items(self, now_us: int) -> tuple[list[QueuedItem], list[QueuedItem]]:
        """Return the fresh items, least exposed first, and the others in FIFO order."""
        fresh_items, other_items = [], []
        load_exposure = min(LOAD_EXPOSURE * max(0, self._load - USUAL_LOAD), MAX_LOAD_EXPOSURE)
        for key, item in list(self._items.items()):
            is_sole_copy = item.is_pushed and not item.is_overheard
            is_at_front = item.is_pushed and item.is_at_front
            is_at_front &= item.limit > 1 and (
                isinstance(item.record, Message)
                or (is_links(item.record) and item.spread is not None)
                or (is_bulletin(item.record) and self.has_parallel_paths())
            )
            if not item.is_sent and (is_sole_copy or is_at_front or self.is_needed_on_path(item)):
                item.queued_us = now_us  # No other node may send it, so it waits for room.
            elif self._list_requesting_peers(item):
                item.queued_us = now_us  # Its retries follow the send.
            waited_us = now_us - item.queued_us
            is_awaiting_relay = self._is_lacked_by_peer(item) or (
                is_sole_copy and self.has_parallel_paths()
            )
            if not (
                item.demand > 0
                or item.offset
                or item.missing_exposure
                > waited_us / self._ageing_us + load_exposure * bool(item.spread)
                or (is_awaiting_relay and waited_us < self._retry_timeout_us)
            ):
                del self._items[key]
            elif now_us < item.fresh_until_us or (is_at_front and self.has_parallel_paths()):
                fresh_items.append(item)
            else:
                other_items.append(item)
        fresh_items.sort(
            key=lambda item: (
                not (item.is_lost or item.offset),
                item.is_repeat,
                isinstance(item.record, Receipt) and self.has_parallel_paths(),
                not item.is_at_front and self.has_parallel_paths(),
                -item.missing_exposure,
            )
        )
        if not self.has_parallel_paths():
            counts = Counter(item.record.owner for item in other_items)
            other_items.sort(key=lambda item: counts[item.record.owner] > MAX_SHORT_QUEUE_COUNT)
            self._prefer_starved_streams(other_items, now_us)
        other_items.sort(key=lambda item: (item.is_repeat, self._get_priority(item.record, now_us)))
        return sort_messages(_interleave_owners(fresh_items)), sort_messages(other_items)

    def _prefer_starved_streams(self, items: list[QueuedItem], now_us: int) -> None:
        """A neighbour that misses its answers requests them again, and they keep their priority."""
        streams = (item.stream for item in items if item.demand > 0)
        self._unserved_us = {each: self._unserved_us.get(each, now_us) for each in streams}
        since_us = now_us - STARVATION_SPREAD_COUNT * self._ageing_us
        items.sort(key=lambda item: min(self._unserved_us.get(item.stream, now_us), since_us))

    def _note_urgent_message(self, record: Record, sent_us: int, now_us: int) -> None:
        if isinstance(record, Message) and record.is_urgent:
            noted = _UrgentMessage(record.rank, sent_us, now_us)
            newest = max(noted, self._urgent_messages.get(record.owner, noted))
            self._urgent_messages[record.owner] = newest._replace(noted_us=now_us)

    def _get_priority(self, record: Record, now_us: int) -> tuple[int, int]:
        """Lowest first: what recent urgent messages wait for, oldest first, then what others do."""
        urgent, since_us = self._urgent_messages.get(record.owner), now_us - GONE_TIMEOUT_US
        if not (urgent and isinstance(record, Message) and record.rank <= urgent.rank):
            return 2, 0
        if urgent.sent_us > since_us:
            return 0, urgent.sent_us
        return (1, -urgent.rank[0]) if urgent.noted_us > since_us else (2, 0)

    def _list_requesting_peers(self, item: QueuedItem) -> set[int]:
        is_requested = item.demand > 0 and not self._are_turns_limited
        return item.requesters & self.peers if is_requested else set()

    def _is_lacked_by_peer(self, item: QueuedItem) -> bool:
        return item.retry_count > 0 and bool(self.peers - item.holders)

    def is_needed_on_path(self, item: QueuedItem) -> bool:
        return not self.has_parallel_paths() and self._is_lacked_by_peer(item)


def sort_messages(items: list[QueuedItem]) -> list[QueuedItem]:
    """Put each sender's due messages in order, since its readers wait for the lowest."""
    indexes: defaultdict[tuple[int, bool], list[int]] = defaultdict(list)
    for index, item in enumerate(items):
        if isinstance(item.record, Message) and not item.is_repeat:
            indexes[item.record.owner, item.is_overheard and item.demand <= 0].append(index)
    for stream in indexes.values():
        ordered = sorted(
            (items[index] for index in stream),
            key=lambda item: (item.record.stamp, item.record[1:3]),
        )
        for index, item in zip(stream, ordered, strict=True):
            items[index] = item
    return items


def _interleave_owners(items: list[QueuedItem]) -> list[QueuedItem]:
    """Return `items` in round robin among their owners, so that no backlog delays other owners."""
    counts: Counter[tuple[int, bool]] = Counter()

    def count_owner_items(item: QueuedItem) -> tuple[bool, int]:
        counts[item.record.owner, item.is_repeat] += 1
        return item.is_repeat, counts[item.record.owner, item.is_repeat]

    return sorted(items, key=count_owner_items)

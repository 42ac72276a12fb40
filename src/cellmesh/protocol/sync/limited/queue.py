"""The queue of a limited relay, which sends a record once, and again only for a known loss.

A record is needed while the next hop to one of its readers may lack it. The others wait for spare
airtime. A sent item stays until its peers have reported the turn. Each send sets `queued_us`.
"""

from collections import Counter
from enum import IntEnum
from functools import cached_property

from cellmesh.protocol.context import DISTANT_PAST_US
from cellmesh.protocol.core.presence import GONE_TIMEOUT_US
from cellmesh.protocol.core.records import (
    EMERGENCY,
    FORK,
    LOSS,
    MEMBER,
    RELAY_KINDS,
    REVOCATION,
    ROSTER,
    Cell,
    Key,
    Receipt,
    Record,
    is_end,
)
from cellmesh.protocol.sync.limited.awaited import AwaitedRecords
from cellmesh.protocol.sync.limited.directions import UNKNOWN_HOP, Directions
from cellmesh.protocol.sync.queue import GossipQueue, QueuedItem, sort_messages

MAIL_KINDS = (EMERGENCY, MEMBER, ROSTER, REVOCATION, FORK, LOSS)
MAX_RANKED_WAIT_US = GONE_TIMEOUT_US  # Then a receipt or a cell shares the turns with messages.
OVERDUE_OWNER = -1  # All those count as one owner.
ITEM_TIMEOUT_US = 2 * GONE_TIMEOUT_US  # Of one that is not needed, or whose peer is silent.
MAX_SEND_COUNT = 4  # Without a request.
CALL_SEND_COUNT = 2  # A radio that misses a turn learns of that only from the next.
LEAF_DELAY_ROUNDS = 2  # For a call, in case the leaf is its only path. Any other relay is faster.
BATCH_SIZE = 4  # Successive messages of one sender have shorter codes.
PARALLEL_EXPOSURE = 1.5  # Among many relays, about two overheard sends replace this relay's.


class Rank(IntEnum):
    MESSAGE = 0
    RECEIPT = 1
    CELL = 2


def get_rank(record: Record) -> Rank:
    if isinstance(record, Cell):
        return Rank.MESSAGE if record.kind in MAIL_KINDS or is_end(record) else Rank.CELL
    return Rank.RECEIPT if isinstance(record, Receipt) else Rank.MESSAGE


def get_item_rank(item: QueuedItem, now_us: int) -> Rank:
    is_overdue = now_us > item.queued_us + MAX_RANKED_WAIT_US
    return Rank.MESSAGE if is_overdue or item.offset else get_rank(item.record)


def _get_stream(item: QueuedItem, now_us: int) -> tuple[Rank, int]:
    rank = get_item_rank(item, now_us)
    return rank, item.record.owner if rank is get_rank(item.record) else OVERDUE_OWNER


def is_new_call(item: QueuedItem) -> bool:
    """Return whether `item` may use the whole balance. An answer or a third send may not."""
    return item.is_urgent and item.is_pushed and item.send_count < CALL_SEND_COUNT


def is_relay_cell(record: Record) -> bool:
    """Limited relays have no colours, so they need no sites or links."""
    return isinstance(record, Cell) and record.kind in RELAY_KINDS


class LimitedQueue(GossipQueue):
    directions: Directions
    awaited: AwaitedRecords
    is_forwarding = True  # Otherwise this radio has no child, and other relays reach its readers.

    @cached_property
    def _served_us(self) -> dict[tuple[Rank, int], int]:
        return {}

    def note_sent_item(self, item: QueuedItem, now_us: int) -> None:
        """Call this after `note_send`."""
        self._served_us[_get_stream(item, now_us)] = now_us
        item.queued_us, item.send_count = now_us, item.send_count + (not item.offset)

    def list_waiting_items(self, now_us: int, is_needed: bool = True) -> list[QueuedItem]:
        """Return the items that are unsent, requested or lost, in the order of their sends."""
        items = []
        for key, item in list(self._items.items()):
            is_waiting = self._is_waiting(item, now_us)
            if is_waiting and self._is_needed(item):
                items += [item] * is_needed
                continue
            is_open = is_waiting or self.peers - item.holders
            if now_us > item.queued_us + (ITEM_TIMEOUT_US if is_open else self._retry_timeout_us):
                del self._items[key]
            elif is_waiting and not is_needed:
                items.append(item)
        counts: Counter[tuple[Rank, int]] = Counter()

        def compute_order(item: QueuedItem) -> tuple[int, ...]:
            """Round robin among the owners, so that no backlog delays the others."""
            counts[stream := _get_stream(item, now_us)] += 1
            index = (counts[stream] - 1) // (1 if stream[1] == OVERDUE_OWNER else BATCH_SIZE)
            is_first = item.is_urgent or is_end(item.record)
            served_us = self._served_us.get(stream, DISTANT_PAST_US)
            rank = (Rank.MESSAGE, -1) if self.is_awaited(item) else (stream[0], index)
            is_started = item.offset and stream[1] != OVERDUE_OWNER
            return not is_first, is_end(item.record), not is_started, *rank, served_us

        return sort_messages(sorted(items, key=compute_order))

    def list_unconfirmed_calls(self, before_us: int) -> list[QueuedItem]:
        """Return the urgent items, last sent before `before_us`, that a neighbour may lack."""
        return [
            item
            for item in self._items.values()
            if item.is_urgent
            and item.is_repeat
            and item.queued_us < before_us
            and item.send_count < (MAX_SEND_COUNT if self.peers - item.holders else CALL_SEND_COUNT)
        ]

    def list_repeats(self, before_us: int) -> list[QueuedItem]:
        """Return the items, last sent before `before_us`, that weak readers may lack."""
        return [
            item
            for item in self._items.values()
            if item.is_repeat and item.queued_us < before_us and item.missing_exposure > 1
        ]

    def mark_urgent(self, key: Key) -> None:
        if (item := self._items.get(key)) is not None:
            item.is_urgent = True

    def is_awaited(self, item: QueuedItem) -> bool:
        return item.demand > 0 and item.record.key in self.awaited

    def note_answer(self, record: Record) -> None:
        """Take a radio's send. A requester that has missed it asks again."""
        if (item := self._items.get(record.key)) is not None and record.order >= item.record.order:
            item.demand = 0

    def note_peer_loss(self, key: Key, peer: int) -> None:
        if (item := self._items.get(key)) is not None and peer in self.peers - item.holders:
            is_on_path = not self.directions.list_next_hops(item.record).isdisjoint(
                (peer, UNKNOWN_HOP)
            )
            item.is_lost |= is_on_path and not self.has_parallel_paths()

    def _is_needed(self, item: QueuedItem) -> bool:
        if item.demand > 0 or item.offset or item.is_urgent or not item.holders:
            return not is_relay_cell(item.record) or bool(item.offset)
        return not (
            is_relay_cell(item.record)
            or self.directions.list_next_hops(item.record) <= item.holders
        )

    def _is_waiting(self, item: QueuedItem, now_us: int) -> bool:
        if item.demand > 0 or item.offset:
            return True
        if item.is_sent:
            return item.is_lost and item.send_count < MAX_SEND_COUNT
        if not item.is_pushed:
            return False
        if item.holders and not self.is_forwarding:
            is_first = item.is_urgent or is_end(item.record)
            delay_us = (
                LEAF_DELAY_ROUNDS * self._round_us if is_first else self._retry_timeout_us // 2
            )
            return not item.is_overheard and now_us > item.queued_us + delay_us
        if self.has_parallel_paths():
            return item.exposure < min(item.limit, PARALLEL_EXPOSURE)
        # An old record has a limit of 1. If it came from a relay, this relay's radios have it.
        is_for_radios = item.missing_exposure > 0 and (item.limit > 1 or not item.is_overheard)
        return is_for_radios or bool(self.peers - item.holders)

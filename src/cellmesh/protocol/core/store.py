"""The records that a node holds, in memory and on its disk.

What it holds depends only on the set of records that it has been given, not on their order, except
that it takes a superseded message again once it knows of a fork. Two nodes that exchange their
differences therefore end up equal.

A sender's last message to each recipient is retained after it has left the ring. No later message
would link to it, so a reader that was away would get neither it nor a gap notice. After a lost
disk, several messages can be the last.
"""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Iterator, Sequence
from heapq import heappush, heappushpop
from itertools import chain

from cellmesh.protocol.context import DISTANT_PAST_US, NodeContext
from cellmesh.protocol.core.columns import Column, create_table, iterate_column
from cellmesh.protocol.core.records import (
    BASIC_KINDS,
    FORK,
    KIND_COUNT,
    LOSS,
    ROW_KINDS,
    TEXT_KINDS,
    Cell,
    Key,
    Link,
    Message,
    Receipt,
    Record,
    freeze_value,
    is_newer_cell,
    is_ring_ahead,
)
from cellmesh.protocol.values import PLACE_KINDS, RING_SIZE

CELL_KEY_PREFIX = "cells/"
MESSAGE_KEY_PREFIX = "messages/"
RECEIPT_KEY_PREFIX = "receipts/"
RETAINED_KEY_PREFIX = "retained/"
# Row cells change in most frames, so each sync appends one list of them to a log.
ROW_LOG_KEY_PREFIX = "row-log/"
MAX_ROW_LOG_SIZE = 64  # Then one list of all row cells replaces the log.
CELL_RECEIPT_COUNT = 3  # Each adds about 10 bytes to every send of its cell.


def _get_store_key(prefix: str, record: Record) -> str:
    return prefix + "/".join(map(str, record.key[:3]))


def _get_ring_size(receipt: Receipt) -> int:
    return CELL_RECEIPT_COUNT if receipt.recipient == receipt.owner else RING_SIZE


def _list_outranked_messages(messages: Iterable[Message], loss_stamp: int) -> list[Message]:
    """Return those after which a whole ring of one chain in `messages` was sent, highest first.

    A rank alone proves no order, since a disk's clock may lag, and a restored disk raises its old
    stamps. A number proves it within a chain, and the sender's loss cell across a lost disk.
    """
    # By chain, of the higher ranks: a heap of the highest numbers, and the count after the loss.
    heaps, counts, outranked = defaultdict[int, list[int]](list), Counter[int](), []
    for message in sorted(messages, key=lambda each: each.rank, reverse=True):
        is_full = len(heap := heaps[message.chain_id]) == RING_SIZE
        # A converted number counts in its session only.
        if (is_full and (heap[0] >= message.number or message.stamp < 0)) or (
            message.stamp <= loss_stamp and max(counts.values(), default=0) >= RING_SIZE
        ):
            outranked.append(message)
        (heappushpop if is_full else heappush)(heap, message.number)
        counts[message.chain_id] += message.stamp > loss_stamp
    return outranked


def supersedes_message(later: Message, message: Message, fork_stamp: int = -1) -> bool:
    """Return whether `later` makes it needless to retain `message`. The relation is transitive.

    A rank alone proves no order: a sender raises the stamps of a restored disk's messages, and no
    message of another chain links to `message`. Converted numbers count in their session only.
    Up to `fork_stamp`, a message may be of a lost disk whose successor has kept the chain.
    """
    if later.body is None or later.recipient != message.recipient:
        return False
    if later.link == message.link:
        return later.stamp >= message.stamp
    if later.session_id != message.session_id and 0 <= message.stamp <= fork_stamp:
        return False
    return (
        later.chain_id == message.chain_id
        and later.rank > message.rank
        and (later.number > message.number or message.stamp < 0)
    )


class RecordStore:
    def __init__(self, context: NodeContext) -> None:
        self._context = context
        # By kind and owner. `Owner` stores this node's own cells.
        self.cells: list[Column[Cell | None]] = create_table(range(KIND_COUNT), None)
        # Lower bounds, on the monotonic clock, of the times of those writes.
        self.written_us = create_table(range(KIND_COUNT), DISTANT_PAST_US)
        self._place_kinds: dict[int, tuple[int, ...]] = {}  # By owner: the held ones, ascending.
        self.rings: dict[int, dict[Link, Message]] = {}  # By sender.
        self._retained: dict[int, dict[Link, Message]] = {}  # By sender.
        self._receipts: dict[Key, dict[Link, Receipt]] = {}  # By owner and ring.
        self._sent_us: dict[Key, int] = {}  # The same bounds, by message.
        # (old, new) for each change since the caller last emptied this list, except in row cells.
        self.changes: list[tuple[Record | None, Record | None]] = []
        self._row_log_size = 0
        self._load_records()

    def get_record(self, key: Key) -> Record | None:
        if len(key) == 2:
            return self.cells[key[1]][key[0]]
        sender, link = key[0], (key[1], key[2])
        if len(key) == 4:
            return self._receipts.get(key[::3], {}).get(link)
        return self.rings.get(sender, {}).get(link) or self._retained.get(sender, {}).get(link)

    def list_messages(self, sender: int) -> list[Message]:
        """Return the retained messages of `sender`, and those of its ring."""
        return [*self._retained.get(sender, {}).values(), *self.rings.get(sender, {}).values()]

    def list_client_kinds(self, owner: int) -> tuple[int, ...]:
        """Return the basic kinds, and those of the owner's held place cells."""
        return BASIC_KINDS + self._place_kinds.get(owner, ())

    def list_text_cells(self, owner: int, candidate: Cell | None = None) -> list[Cell | None]:
        """Return the arguments of `compute_text_hash`, with `candidate` for its held version."""
        kinds = TEXT_KINDS + self._place_kinds.get(owner, ())
        if candidate is None:
            return [self.cells[kind][owner] for kind in kinds]
        kinds = tuple(sorted({*kinds, candidate.kind}))
        return [candidate if kind == candidate.kind else self.cells[kind][owner] for kind in kinds]

    def get_created_us(self, record: Record) -> int:
        if isinstance(record, Cell):
            return self.written_us[record.kind][record.owner]
        return self._sent_us.get(record.key, DISTANT_PAST_US)

    def has_receipt(self, message: Message) -> bool:
        return any(each.covers_message(message) for each in self.list_receipts(message.owner))

    def list_receipts(self, owner: int, ring_index: int = 0) -> Collection[Receipt]:
        return self._receipts.get((owner, ring_index), {}).values()

    def iterate_records(self) -> Iterator[Record]:
        """Yield all records except row cells."""
        for kind, cells in enumerate(self.cells):
            yield from () if kind in ROW_KINDS else iterate_column(cells)
        for ring in chain(self.rings.values(), self._retained.values()):
            yield from ring.values()
        for receipts in self._receipts.values():
            yield from receipts.values()

    def note_created(self, record: Record, created_us: int) -> None:
        """Take another bound of the time at which a held record was made."""
        if created_us > self.get_created_us(record):
            if isinstance(record, Cell):
                self.written_us[record.kind][record.owner] = created_us
            elif isinstance(record, Message):
                self._sent_us[record.key] = created_us

    def set_cell(self, cell: Cell, written_us: int) -> None:
        """Replace the held version. The caller has compared them."""
        owner, kind = cell.owner, cell.kind
        if kind in ROW_KINDS:
            self.cells[kind][owner] = cell
        else:
            self.changes.append((self.cells[kind][owner], cell))
            self.load_cell(cell)
        self.written_us[kind][owner] = written_us

    def load_cell(self, cell: Cell) -> None:
        """Hold `cell` without reporting a change."""
        owner, kind = cell[:2]
        if kind in PLACE_KINDS:
            self._place_kinds[owner] = tuple(sorted({*self._place_kinds.get(owner, ()), kind}))
        self.cells[kind][owner] = cell

    def store_cell(self, cell: Cell) -> None:
        if cell.kind in ROW_KINDS:
            self.store_row_cells([cell])
        else:
            self._context.store_record(_get_store_key(CELL_KEY_PREFIX, cell), cell)

    def store_row_cells(self, cells: Sequence[Cell]) -> None:
        context = self._context
        if self._row_log_size >= MAX_ROW_LOG_SIZE:
            for index in range(1, self._row_log_size):
                context.store_record(f"{ROW_LOG_KEY_PREFIX}{index}", None)
            held = chain.from_iterable(iterate_column(self.cells[kind]) for kind in ROW_KINDS)
            own_address = context.address
            cells, self._row_log_size = [each for each in held if each.owner != own_address], 0
        context.store_record(f"{ROW_LOG_KEY_PREFIX}{self._row_log_size}", cells)
        self._row_log_size += 1

    def add_message(self, message: Message) -> Message | None:
        """Return the merged message if it changes the ring, which may then have excess messages."""
        if (merged := self.insert_message(message)) is not None:
            self.release_superseded_messages(merged)
        return merged

    def insert_message(self, message: Message) -> Message | None:
        """Do what `add_message` does, but keep the retained messages that `message` supersedes."""
        ring = self.rings.setdefault(message.owner, {})
        if isinstance(old := self.get_record(message.key), Message):
            fuller = old if message.body is None else message
            message = fuller._replace(stamp=max(old.stamp, message.stamp))
            if message.order <= old.order:
                return None
        if message.link in self._retained.get(message.owner, ()):
            self._release_message(self._retained[message.owner][message.link])
        self.changes.append((ring.get(message.link), message))
        ring[message.link] = message
        subject = None if message.body is None else message.id
        self._context.store_record(_get_store_key(MESSAGE_KEY_PREFIX, message), message, subject)
        return message

    def is_below_ring(self, record: Message | Receipt) -> bool:
        """Return whether `record` is not in its ring, and a whole ring of later ones is known.

        Retained messages count, since a later loss cell keeps them in the rings of other nodes.
        """
        if isinstance(record, Receipt):
            receipts = self._receipts.get(record.key[::3], {})
            is_full = len(receipts) >= _get_ring_size(record) and record[1:3] not in receipts
            return is_full and all(each.rank > record.rank for each in receipts.values())
        if record.link in self.rings.get(record.owner, {}):
            return False
        held = [each for each in self.list_messages(record.owner) if each.link != record.link]
        return any(is_ring_ahead(each, record) for each in held) or (
            len(held) >= RING_SIZE
            and record
            in _list_outranked_messages([*held, record], self._get_loss_stamp(record.owner))
        )

    def may_retain(self, message: Message) -> bool:
        """Return whether no held message supersedes `message`, which is not in the ring."""
        return message.body is not None and self.find_successor(message) is None

    def find_successor(self, message: Message) -> Message | None:
        """Return a held message that supersedes `message`."""
        held, fork_stamp = self.list_messages(message.owner), self.get_fork_stamp(message.owner)
        return next((each for each in held if supersedes_message(each, message, fork_stamp)), None)

    def list_excess_messages(self, added: Message) -> list[Message]:
        """Return what leaves the ring once it has `added`, lowest first."""
        ring, retained = self.rings[added.owner], self._retained.get(added.owner, {})
        if len(ring) + len(retained) < RING_SIZE and added.number <= RING_SIZE:
            return []
        ring = ring | {added.link: added}
        loss_stamp = self._get_loss_stamp(added.owner)
        excess = {x.link for x in _list_outranked_messages((retained | ring).values(), loss_stamp)}
        messages = (x for x in ring.values() if x.link in excess or is_ring_ahead(added, x))
        return sorted(messages, key=lambda each: each.rank)

    def evict_message(self, message: Message) -> None:
        del self.rings[message.owner][message.link]
        subject = None if message.body is None else message.id
        self._context.store_record(_get_store_key(MESSAGE_KEY_PREFIX, message), None, subject)
        if self.may_retain(message):
            self._retained.setdefault(message.owner, {})[message.link] = message
            key = _get_store_key(RETAINED_KEY_PREFIX, message)
            self._context.store_record(key, message, subject)
        else:
            self._sent_us.pop(message.key, None)
            self.changes.append((message, None))

    def reinstate_messages(self, sender: int) -> None:
        """Move each retained message back into the ring unless the loss cell still evicts it."""
        for message in list(self._retained.get(sender, {}).values()):
            if not self.is_below_ring(message):
                sent_us = self.get_created_us(message)
                self._release_message(message)
                self.insert_message(message)
                self.note_created(message, sent_us)

    def add_receipt(self, receipt: Receipt) -> bool:
        """Return whether `receipt` is new."""
        ring = self._receipts.setdefault(receipt.key[::3], {})
        old = ring.get(receipt[1:3])
        if (old is not None and old.order >= receipt.order) or self.is_below_ring(receipt):
            return False
        ring[receipt[1:3]] = receipt
        self.changes.append((old, receipt))
        self._context.defer_record(_get_store_key(RECEIPT_KEY_PREFIX, receipt), receipt)
        if len(ring) > _get_ring_size(receipt):
            oldest = ring.pop(min(ring.values(), key=lambda each: each.rank)[1:3])
            self.changes.append((oldest, None))
            self._context.defer_record(_get_store_key(RECEIPT_KEY_PREFIX, oldest), None)
        return True

    def release_superseded_messages(self, added: Message) -> None:
        """Call this after `insert_message`, once any fork that `added` reveals is stored."""
        fork_stamp = self.get_fork_stamp(added.owner)
        for each in list(self._retained.get(added.owner, {}).values()):
            if supersedes_message(added, each, fork_stamp):
                self._release_message(each)

    def get_fork_stamp(self, sender: int) -> int:
        """Return the stamp up to which a message may be of a lost disk, or -1."""
        cells = (self.cells[kind][sender] for kind in (FORK, LOSS))
        return max((each.stamp for each in cells if each), default=-1)

    def _get_loss_stamp(self, sender: int) -> int:
        """Without a loss cell, return one that covers only the converted messages."""
        loss = self.cells[LOSS][sender]
        return loss.stamp if loss else -1

    def _release_message(self, message: Message) -> None:
        del self._retained[message.owner][message.link]
        self._sent_us.pop(message.key, None)
        self.changes.append((message, None))
        self._context.store_record(_get_store_key(RETAINED_KEY_PREFIX, message), None, message.id)

    def _load_records(self) -> None:
        context = self._context
        row_log = context.load_records(ROW_LOG_KEY_PREFIX)
        self._row_log_size = len(row_log)
        stored_cells = [fields for _, fields in context.load_records(CELL_KEY_PREFIX)]
        for fields in chain(stored_cells, *(cells for _, cells in row_log)):
            cell = Cell(*freeze_value(fields))
            if is_newer_cell(cell, self.cells[cell.kind][cell.owner]):
                self.load_cell(cell)
        for _, message in context.load_records(MESSAGE_KEY_PREFIX, Message):
            self.rings.setdefault(message.owner, {})[message.link] = message
        for _, message in context.load_records(RETAINED_KEY_PREFIX, Message):
            self._retained.setdefault(message.owner, {})[message.link] = message
        for _, receipt in context.load_records(RECEIPT_KEY_PREFIX, Receipt):
            self._receipts.setdefault(receipt.key[::3], {})[receipt[1:3]] = receipt

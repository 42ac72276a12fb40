"""One node's copy of a replication log, and of the two tables that the log's blocks update.

The tables are only the bases of deltas and the measure of what the mesh already has. Readers are
never shown them: rows reach readers through the replica, which applies its own rules.
"""

from collections.abc import Iterable
from contextlib import suppress
from dataclasses import dataclass
from enum import Enum

from cellmesh.protocol.cells.rows import Row, apply_delta
from cellmesh.protocol.provisioning import MAX_NODE_COUNT, Network
from cellmesh.protocol.replication.parity import ParityDecoder
from cellmesh.protocol.wire.bits import MalformedFrameError
from cellmesh.protocol.wire.frame_codec import decode_block
from cellmesh.protocol.wire.frames import (
    MAX_HEAD_COUNT,
    PREFACE_RECIPIENT,
    Block,
    BlockHeader,
    Entry,
    Heads,
    ParityFrame,
    RequestKind,
    Snapshot,
    StreamHead,
)
from cellmesh.protocol.wire.item_codec import decode_preface

RETAINED_BLOCK_COUNT = 64
UNDO_BLOCK_COUNT = 28  # The far end of a deep tree sends deltas against tables this far behind.
RECENT_BLOCK_COUNT = 8
MAX_EARLY_SNAPSHOT_COUNT = 8
PARITY_SIZE_BLOCK_COUNT = 5


class Unknown(Enum):
    """Marks a table entry that only a snapshot can supply."""

    UNKNOWN = 0


UNKNOWN = Unknown.UNKNOWN
TableRow = Row | Unknown | None
TableHeads = Heads | Unknown
DatedRow = tuple[Row, int]  # A row and its evidence.


@dataclass(slots=True)
class StoredBlock:
    data: bytes
    created_us: int  # A lower bound.


@dataclass(slots=True)
class Undo:
    """The table entries that a block replaced."""

    rows: dict[int, TableRow]
    heads: dict[int, TableHeads]


def update_heads(network: Network, heads: Heads, entry: Entry) -> Heads:
    counts = dict(heads)
    sender, session_id, number = entry.id
    if not entry.is_backfill:
        counts[session_id] = max(counts.get(session_id, 0), number)
    if entry.recipient == PREFACE_RECIPIENT and entry.body and session_id in counts:
        for link in decode_preface(network, sender, entry.body).links:
            if counts.get(link.session_id, 0) <= link.entry_count:
                counts.pop(link.session_id, None)
    return tuple(StreamHead(*head) for head in counts.items())[-MAX_HEAD_COUNT:]


class Log:
    def __init__(self, network: Network, header: BlockHeader, now_us: int) -> None:
        self._network = network
        self.log_id = header.id.log_id
        self.newest_header = header
        self.newest_arrival_us = now_us
        self.activity_us = now_us  # When a frame last showed that the log grows.
        self._seen_number = header.id.number
        self.progress_us = now_us  # When the tables last advanced, or first fell behind.
        self.blocks: dict[int, StoredBlock] = {}
        self.position: int | None = None  # The last applied block; None before the tables exist.
        self.rows: list[TableRow] = [UNKNOWN] * MAX_NODE_COUNT
        self.heads: list[TableHeads] = [UNKNOWN] * MAX_NODE_COUNT
        self._undos: dict[int, Undo] = {}
        self._is_complete = False
        self._parity_decoder = ParityDecoder()
        self._early_snapshots: list[Snapshot] = []  # Taken after `position`.

    @property
    def newest_number(self) -> int:
        return self.newest_header.id.number

    @property
    def is_current(self) -> bool:
        return self.position == self.newest_number

    @property
    def is_complete(self) -> bool:
        return self._is_complete

    def add_block(self, block: Block, created_us: int, now_us: int) -> bool:
        """Return whether the block is new."""
        number = block.header.id.number
        if number in self.blocks or number <= self.newest_number - RETAINED_BLOCK_COUNT:
            return False
        self.blocks[number] = StoredBlock(block.data, created_us)
        if number > self.newest_number:
            if self.is_current:
                self.progress_us = now_us
            self.newest_header = block.header
            self.newest_arrival_us = now_us
            self.note_activity(number, now_us)
            for old in [old for old in self.blocks if old <= number - RETAINED_BLOCK_COUNT]:
                del self.blocks[old]
        return True

    def note_activity(self, number: int, now_us: int) -> None:
        if number > self._seen_number:
            self._seen_number, self.activity_us = number, now_us

    def get_block(self, number: int) -> Block:
        return decode_block(self._network, self.blocks[number].data)

    def recover_blocks(self, frame: ParityFrame) -> list[Block]:
        """Return the missing blocks that `frame` and earlier parity yield, oldest first."""
        if all(number in self.blocks for number in frame.numbers):
            return []
        self._parity_decoder.add_parity(frame.id.number, frame.numbers, frame.data)
        held = {number: stored.data for number, stored in self.blocks.items()}
        blocks = []
        for number, data in sorted(self._parity_decoder.recover_blocks(held).items()):
            with suppress(MalformedFrameError):
                block = decode_block(self._network, data)
                if block.header.id == (self.log_id, number):
                    blocks.append(block)
        return blocks

    def get_parity_size_bytes(self, number: int) -> int:
        """Return the size of the largest of block `number` and the few before it."""
        numbers = range(number - PARITY_SIZE_BLOCK_COUNT + 1, number + 1)
        return max(
            (len(self.blocks[each].data) for each in numbers if each in self.blocks), default=0
        )

    def get_creation_bound_us(self, number: int) -> int | None:
        """Return a lower bound of a block's creation, from the blocks before it."""
        return max(
            (each.created_us for key, each in self.blocks.items() if key < number), default=None
        )

    def start_empty(self, first_number: int) -> None:
        self._start_tables(first_number - 1, [None] * MAX_NODE_COUNT, [()] * MAX_NODE_COUNT)

    def start_unknown(self) -> None:
        """Apply the newest unbroken run of blocks to unknown tables; snapshots fill in the rest."""
        position = self.newest_number
        while position in self.blocks:
            position -= 1
        self._start_tables(position, [UNKNOWN] * MAX_NODE_COUNT, [UNKNOWN] * MAX_NODE_COUNT)

    def start_from_parent(self, parent: "Log", number: int) -> None:
        undos = parent._list_undos(number)
        if undos is None:
            self.start_unknown()
            return
        rows, heads = parent.rows.copy(), parent.heads.copy()
        for undo in reversed(undos):
            for address, row in undo.rows.items():
                rows[address] = row
            for address, sender_heads in undo.heads.items():
                heads[address] = sender_heads
        self._start_tables(-1, rows, heads)

    def apply_blocks(self, now_us: int) -> list[DatedRow]:
        """Apply the blocks that follow `position`; return the rows that their deltas yield."""
        dated_rows: list[DatedRow] = []
        while self.position is not None and self.position + 1 in self.blocks:
            self.position += 1
            self.progress_us = now_us
            undo = self._undos[self.position] = Undo({}, {})
            self._undos.pop(self.position - UNDO_BLOCK_COUNT, None)
            dated_rows += self._apply_rows(self.position, undo.rows, None)
            self._apply_heads(self.position, undo.heads, None)
        snapshots, self._early_snapshots = self._early_snapshots, []
        for snapshot in snapshots:
            dated_rows += self.apply_snapshot(snapshot)
        return dated_rows

    def apply_snapshot(self, snapshot: Snapshot) -> list[DatedRow]:
        """Fill unknown entries, and bring them up to `position`."""
        if self.position is None or snapshot.id.number > self.position:
            self._early_snapshots = [*self._early_snapshots, snapshot][-MAX_EARLY_SNAPSHOT_COUNT:]
            return []
        numbers = range(snapshot.id.number + 1, self.position + 1)
        if any(number not in self.blocks for number in numbers):
            return []
        dated_rows: list[DatedRow] = []
        span = range(snapshot.start, snapshot.end)
        if snapshot.kind is RequestKind.ROWS:
            addresses = {address for address in span if self.rows[address] is UNKNOWN}
            rows = {aged_row.row.address: aged_row.row for aged_row in snapshot.rows}
            for address in addresses:
                self.rows[address] = rows.get(address)
            for number in numbers:
                dated_rows += self._apply_rows(number, {}, addresses)
        else:
            addresses = {address for address in span if self.heads[address] is UNKNOWN}
            heads = dict(snapshot.heads)
            for address in addresses:
                self.heads[address] = heads.get(address, ())
            for number in numbers:
                self._apply_heads(number, {}, addresses)
        self._update_completeness()
        return dated_rows

    def get_row(self, address: int) -> Row | None:
        row = self.rows[address]
        return None if row is UNKNOWN else row

    def has_recent_row(self, address: int) -> bool:
        """Return whether the address's row came from a recent block of this log."""
        return any(
            address in undo.rows for undo in list(self._undos.values())[-RECENT_BLOCK_COUNT:]
        )

    @property
    def is_blank(self) -> bool:
        return self._is_complete and not any(self.rows) and not any(self.heads)

    def count_unknown_entries(self) -> int:
        return self.rows.count(UNKNOWN) + self.heads.count(UNKNOWN)

    def list_rows_at(self, addresses: Iterable[int], number: int) -> list[Row | None]:
        """Return the rows as they were after block `number`; None where that is not known."""
        undos = self._list_undos(number)
        rows = []
        for address in addresses:
            row = None if undos is None else self.rows[address]
            for undo in reversed(undos or ()):
                row = undo.rows.get(address, row)
            rows.append(None if row is UNKNOWN else row)
        return rows

    def _list_undos(self, number: int) -> list[Undo] | None:
        """Return the undo records of the blocks after `number`, if all are retained."""
        if self.position is None or number > self.position:
            return None
        if number < self.position and number + 1 not in self._undos:
            return None
        return [self._undos[later] for later in range(number + 1, self.position + 1)]

    def _start_tables(self, position: int, rows: list[TableRow], heads: list[TableHeads]) -> None:
        self.position, self.rows, self.heads = position, rows, heads
        self._undos = {}
        self._update_completeness()

    def _update_completeness(self) -> None:
        self._is_complete = UNKNOWN not in self.rows and UNKNOWN not in self.heads

    def _apply_rows(
        self, number: int, undo: dict[int, TableRow], addresses: set[int] | None
    ) -> list[DatedRow]:
        batch, rows, network = self.get_block(number).batch, self.rows, self._network
        evidence_us = self.blocks[number].created_us - batch.delta_age_us
        dated_rows = []
        for delta in batch.deltas:
            address = delta.address
            if addresses is None or address in addresses:
                base = undo[address] = rows[address]
                row = None if base is None or base is UNKNOWN else apply_delta(network, base, delta)
                if row is None:
                    rows[address] = UNKNOWN
                    self._is_complete = False
                else:
                    rows[address] = row
                    dated_rows.append((row, evidence_us))
        for row, _ in batch.rows:
            if addresses is None or row.address in addresses:
                undo.setdefault(row.address, rows[row.address])
                rows[row.address] = row
        if batch.rows and not self._is_complete:
            self._update_completeness()
        return dated_rows

    def _apply_heads(
        self, number: int, undo: dict[int, TableHeads], addresses: set[int] | None
    ) -> None:
        for item in self.get_block(number).batch.items:
            if isinstance(item, Entry) and (addresses is None or item.id.sender in addresses):
                heads = self.heads[item.id.sender]
                undo.setdefault(item.id.sender, heads)
                if heads is not UNKNOWN:
                    self.heads[item.id.sender] = update_heads(self._network, heads, item)

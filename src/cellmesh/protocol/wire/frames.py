"""The structures that travel in frames. All are immutable; ages are upper bounds."""

from dataclasses import dataclass, field
from enum import IntEnum
from typing import Any, NamedTuple

from cellmesh.protocol.cells.rows import Row, RowDelta, Stamp
from cellmesh.protocol.provisioning import Member
from cellmesh.protocol.values import MessageId

MAX_FRAME_SIZE_BYTES = 255
MAX_RANK = 127
MAX_SCORE = 127
LOG_ID_BITS = 24
LOG_TAG_BITS = 7
BLOCK_NUMBER_BITS = 10
SESSION_TAG_BITS = 8
MAX_HEAD_COUNT = 6

# Recipient codes other than addresses; see `cellmesh.protocol.mail.recipients`.
PREFACE_RECIPIENT = -1
EVICTED_RECIPIENT = -2


class FrameType(IntEnum):
    REPORT = 0  # The sender's own row, as a delta.
    OFFER = 1  # Rows and items on their way to the sequencer.
    BLOCK = 2
    REQUEST = 3
    SNAPSHOT = 4
    ENTRIES = 5  # Ring entries, in reply to a request.


class StreamHead(NamedTuple):
    """A stream is the ring entries of one session."""

    session_id: int
    entry_count: int


Heads = tuple[StreamHead, ...]


@dataclass(frozen=True, slots=True)
class Preface:
    """Entry 1 of a stream that follows other streams, or whose sender is not on the roster."""

    links: Heads = ()
    member: Member | None = None


@dataclass(frozen=True, slots=True)
class Entry:
    """A ring entry. Without `body` it is a stub, which only names the recipient."""

    id: MessageId
    recipient: int
    body: bytes | None
    is_backfill: bool = field(default=False, compare=False)  # Sent again; moves no stream head.

    def as_original(self) -> "Entry":
        return Entry(self.id, self.recipient, self.body)


class NoticeKind(IntEnum):
    RECEIPT = 0  # The recipient has the direct message.
    HELD = 1  # A node other than the sender has synced the entry.
    QUERY = 2  # The sender asks for the receipt.
    MISSING = 3  # A reader lacks the entry, and perhaps those after it.
    LOST = 4  # The sender no longer has the entry.


@dataclass(frozen=True, slots=True)
class Notice:
    kind: NoticeKind
    id: MessageId


@dataclass(frozen=True, slots=True)
class EpochFloor:
    """Tells an owner that one of its sessions had this epoch."""

    address: int
    epoch: int
    session_id: int


@dataclass(frozen=True, slots=True)
class Correction:
    """Tells an owner of a write of its own that its current row lacks."""

    address: int
    kind: int
    stamp: Stamp
    value: Any


Item = Entry | Notice | EpochFloor | Correction


class AgedRow(NamedTuple):
    row: Row
    age_us: int  # Since the row's tick began.


@dataclass(frozen=True, slots=True)
class Batch:
    deltas: tuple[RowDelta, ...] = ()  # In address order.
    delta_age_us: int = 0  # A bound for all of `deltas`.
    rows: tuple[AgedRow, ...] = ()
    items: tuple[Item, ...] = ()


class BlockId(NamedTuple):
    log_id: int
    number: int


@dataclass(frozen=True, slots=True)
class BlockHeader:
    id: BlockId
    parent: BlockId | None  # In block 0: the block whose tables this log starts from.
    sequencer: int
    weight: int  # The bit length of the number of owners that the sequencer serves.
    deputy: int | None  # The node that takes over first.
    is_handover: bool  # The deputy writes the next block.
    requests_echo: bool  # The sequencer asks for proof that another node holds its row.
    report_delay_us: int  # How long an owner lets a changed position wait.


@dataclass(frozen=True, slots=True)
class Block:
    """A step of the replication log. Its ages are as of its creation."""

    header: BlockHeader
    batch: Batch
    data: bytes


class BlockRole(IntEnum):
    ORIGINAL = 0
    FIRST_PASS = 1
    SECOND_PASS = 2
    FLOOD = 3
    LEASE = 4  # Relayed for a neighbour that has no other source.
    EXPIRING_LEASE = 5
    REPLY = 6


class AgedBlock(NamedTuple):
    block: Block
    age_us: int


@dataclass(frozen=True, slots=True)
class BlockFrame:
    role: BlockRole
    rank: int
    age_us: int
    block: Block
    earlier_blocks: tuple[AgedBlock, ...] = ()  # Oldest first; they save their readers a request.


@dataclass(frozen=True, slots=True)
class OfferHeader:
    rank: int  # The sender's path cost to the sequencer.
    score: int  # The sender's merit as a sequencer.
    next_hop: int | None
    is_escalated: bool  # Earlier attempts failed; every receiver may forward.


@dataclass(frozen=True, slots=True)
class Offer:
    header: OfferHeader
    base: BlockId | None  # The block after which the log held the bases of the deltas.
    batch: Batch


class RequestKind(IntEnum):
    BLOCKS = 0
    ROWS = 1
    HEADS = 2
    ENTRIES = 3


class MissingRange(NamedTuple):
    sender: int
    session_tag: int  # The low bits of the session id.
    first_number: int


@dataclass(frozen=True, slots=True)
class Request:
    server: int
    kind: RequestKind
    log_tag: int = 0  # The low bits of the log id.
    start: int = 0  # A block number or an address.
    has_more: bool = False  # What follows is missing too.
    requests_lease: bool = False
    ranges: tuple[MissingRange, ...] = ()
    needs_all_bodies: bool = False


@dataclass(frozen=True, slots=True)
class Snapshot:
    """One of the log's tables after block `id`, for addresses from `start` up to `end`."""

    kind: RequestKind
    id: BlockId
    start: int
    end: int
    rows: tuple[AgedRow, ...] = ()
    heads: tuple[tuple[int, Heads], ...] = ()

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
LOG_TAG_BITS = 6
BLOCK_NUMBER_BITS = 10
SESSION_TAG_BITS = 8
MAX_HEAD_COUNT = 6
MESSAGE_SLOT_COUNT = 2
PARITY_WINDOW_SIZE = 23
PHASE_STEPS_PER_SLOT = 96
# The largest sizes with equal airtime at spreading factor 11, where a step is 5.5 bytes.
POLL_SIZES_BYTES = tuple(22 + 11 * index // 2 for index in range(32))

# Recipient codes other than addresses; see `cellmesh.protocol.mail.recipients`.
PREFACE_RECIPIENT = -1
EVICTED_RECIPIENT = -2


class FrameType(IntEnum):
    REPORT = 0  # The sender's own row, as a delta.
    OFFER = 1  # Rows and items on their way to the sequencer.
    BLOCK = 2
    REQUEST = 3
    SNAPSHOT = 4
    ENTRIES = 5  # Ring entries, in reply to a request or in a message pass.
    LATE_REPORT = 6  # A report with absolute values, after a failure or from a lagging owner.
    PARITY = 7


REPORT_TYPES = (FrameType.REPORT, FrameType.LATE_REPORT)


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
    is_blank: bool  # The tables are empty before this block.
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


class Poll(NamedTuple):
    address: int
    size_bytes: int


@dataclass(frozen=True, slots=True)
class Schedule:
    """The layout of the next round, in slots. See `cellmesh.protocol.access.rounds`."""

    slot_count: int
    message_slot: int
    wide_slot_count: int = 0  # Pairs of slots, just before the message slots, for longer frames.
    is_polled: bool = False
    gather_end_slot: int = 0
    repair_slot_count: int = 0  # In a repair round, these slots before the polls are for replies.
    repair_period: int = 1  # Rounds from one repair round to the next.
    repair_countdown: int = 0  # Rounds before the next repair round.
    retry_round_count: int = 1  # Rounds that a report may take to reach the log.
    relays: tuple[tuple[int, ...], ...] = ()  # The passes that follow this frame's original.
    polls: tuple[Poll, ...] = ()
    phase: int = 0  # From the request of this frame to the round's start, in steps.


@dataclass(frozen=True, slots=True)
class BlockFrame:
    role: BlockRole
    rank: int
    age_us: int
    schedule: Schedule | None
    block: Block
    earlier_blocks: tuple[AgedBlock, ...] = ()  # Oldest first; they save their readers a request.


@dataclass(frozen=True, slots=True)
class ParityFrame:
    """A second pass that codes block `id` together with earlier blocks of its log."""

    rank: int
    age_us: int  # Of block `id`.
    schedule: Schedule | None
    id: BlockId
    numbers: tuple[int, ...]
    data: bytes


@dataclass(frozen=True, slots=True)
class OfferHeader:
    rank: int  # The sender's path cost to the sequencer.
    score: int  # The sender's merit as a sequencer.
    next_hop: int | None
    is_escalated: bool  # Earlier attempts failed; every receiver may forward.
    has_repair_demand: bool = False  # The sender has lately heard or sent a request.


@dataclass(frozen=True, slots=True)
class Offer:
    header: OfferHeader
    base: BlockId | None  # The block after which the log held the bases of the deltas.
    batch: Batch
    backlog_bytes: int  # What did not fit.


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
    is_open: bool = False  # Earlier requests failed, so near neighbours may answer too.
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

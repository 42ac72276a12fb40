"""The structures that travel in frames. All are immutable; ages are upper bounds."""

from dataclasses import dataclass, field
from enum import IntEnum
from typing import Any, NamedTuple

from alternatives.rooted.cells.records import Record
from alternatives.rooted.cells.rows import Stamp
from cellmesh.protocol.provisioning import Member
from cellmesh.protocol.values import MessageId

MAX_FRAME_SIZE_BYTES = 255
MAX_COST = 255
MAX_SCORE = 255
MAX_HEAD_COUNT = 6  # In a preface.
SESSION_TAG_BITS = 8
DIGEST_BITS = 16
BUCKET_HASH_BITS = 8
SALT_BITS = 4
HEAD_CODE_BITS = 5
SERIAL_BITS = 6  # A random serial tells a repeated control item from the echo of an earlier one.
MAX_REPAIR_LEVEL = 7
TIER_COUNT = 7
MAX_WINDOW_COUNT = 4
MAX_REGION_COUNT = 4
SUMMONS_SLOT = 15  # The owner sends its row in the open slot, and a repeater forwards it at once.
POLL_MARGINS_DB = (11, 18, 25)
POWER_STEP_DB = 4
MAX_POWER_REDUCTION_DB = 15 * POWER_STEP_DB

# Recipient codes other than addresses; see `cellmesh.protocol.core.recipients`.
PREFACE_RECIPIENT = -1
EVICTED_RECIPIENT = -2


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
    is_backfill: bool = field(default=False, compare=False)  # Sent again, as repair.
    # With entry 1: earlier streams that it does not link to, because its sender lost a disk.
    unlinked_heads: Heads = field(default=(), compare=False)


class NoticeKind(IntEnum):
    HEAD = 0  # The entry exists.
    RECEIPT = 1  # The recipient has the direct message.
    HELD = 2  # The frame's sender has synced the entry.
    QUERY = 3  # The sender asks for the receipt.
    MISSING = 4  # A reader lacks the entry, and perhaps those after it.
    LOST = 5  # The sender no longer has the entry.
    FOUND = 6  # A node holds this entry of a range that was reported lost.


LOCAL_NOTICE_KINDS = (NoticeKind.HEAD, NoticeKind.HELD)  # Relays do not pass these on.


@dataclass(frozen=True, slots=True)
class Notice:
    kind: NoticeKind
    id: MessageId
    serial: int = field(default=0, compare=False)


@dataclass(frozen=True, slots=True)
class EpochFloor:
    """Tells an owner that one of its sessions had this epoch."""

    address: int
    epoch: int
    session_id: int
    serial: int = field(default=0, compare=False)
    heads: Heads = field(default=(), compare=False)  # Of the owner's ring.


@dataclass(frozen=True, slots=True)
class Correction:
    """Tells an owner of a write of its own that its current row lacks."""

    address: int
    kind: int
    stamp: Stamp
    value: Any
    serial: int = field(default=0, compare=False)


Item = Entry | Notice | EpochFloor | Correction


class Role(IntEnum):
    OFFER = 0  # Any frame under carrier sense; in rounds, one for the repeaters to collect.
    GATHER = 1  # A repeater's poll or forward, for the root.
    BROADCAST = 2  # The root's frame of a round.
    PASS = 3  # A relay's copy of the root's content.
    REPLY = 4  # In rounds, a frame for near neighbours.

    @property
    def is_downlink(self) -> bool:
        return self is Role.BROADCAST or self is Role.PASS


class Route(NamedTuple):
    root: int
    root_score: int
    root_age_us: int  # Since the root sent this score.
    cost: int  # Of the sender's path to the root.
    parent: int | None  # The neighbour that is to acknowledge the frame.
    is_relay: bool


class Poll(NamedTuple):
    address: int
    step_count: int  # Its length; see `alternatives.rooted.access.layout`.
    is_repeat: bool = False  # The root missed this repeater's last poll.
    margin_level: int = 0  # The number of `POLL_MARGINS_DB` that its margin at the root reaches.


class Invitation(NamedTuple):
    address: int
    slot: int


class Schedule(NamedTuple):
    """The next round. See `alternatives.rooted.access.layout`."""

    start_offset_us: int  # After the first symbol of this frame; in a reply, before it.
    period_us: int  # The recent mean length of a round.
    cycle_round_count: int  # Between two invitations of an owner that moves.
    repair_level: int  # Repair uses the shared slots in one of 2 ** level rounds, or fewer.
    window_count: int  # For messages.
    beat_slot_count: int  # In the first slots, the invited owners send empty frames.
    polls: tuple[Poll, ...]
    invitations: tuple[Invitation, ...]  # In address order.
    tiers: tuple[tuple[int, ...], ...]  # `TIER_COUNT` groups of addresses; empty if unchanged.
    has_exchange: bool = False  # Only in a large mesh.

    @property
    def turn_count(self) -> int:
        """Return the number of report slots."""
        return 1 + max(
            (each.slot for each in self.invitations if each.slot != SUMMONS_SLOT), default=0
        )

    @property
    def core(self) -> tuple[int, ...]:
        """Return the repeaters of the forward sequence, in its order."""
        return tuple(address for tier in self.tiers for address in tier)

    def find_slot(self, address: int) -> int | None:
        return next((each.slot for each in self.invitations if each.address == address), None)


class Header(NamedTuple):
    role: Role
    power_reduction_db: int = 0
    route: Route | None = None
    schedule: Schedule | None = None
    passes: tuple[tuple[int, ...], ...] = ()  # In a broadcast: the relays of each pass.
    backlog_count: int | None = None  # From a repeater: the rows and items that it still holds.
    score: int = 0  # With `backlog_count`: its merit as root.
    region: int = 0  # In a gather frame without it: the region that the root starts.


class Topic(IntEnum):
    HEADS = 0
    ROWS = 1


class MissingRange(NamedTuple):
    sender: int
    session_tag: int  # The low bits of the session id.
    first_number: int
    entry_count: int = 0  # 0 asks for all entries from `first_number` on.


class Summary(NamedTuple):
    """Hashes of one topic. Bucket `address % len(hashes)` covers an address."""

    topic: Topic
    salt: int
    hashes: tuple[int, ...]


class Interval(NamedTuple):
    """A time in which the requester may have missed broadcasts of one topic."""

    topic: Topic
    start_age_us: int
    end_age_us: int = 0


class HeadVector(NamedTuple):
    """The rings of a range of senders. The range wraps around after the highest address."""

    first_address: int
    address_count: int
    salt: int
    codes: tuple[tuple[int, int], ...]  # The offset and code of each known sender, ascending.


class Request(NamedTuple):
    server: int
    addresses: tuple[int, ...] = ()  # Owners whose complete rows are missing, ascending.
    ranges: tuple[MissingRange, ...] = ()
    summaries: tuple[Summary, ...] = ()
    is_mutual: bool = False  # The server answers the summaries with its own too.
    intervals: tuple[Interval, ...] = ()
    heads: HeadVector | None = None


class EndedSession(NamedTuple):
    address: int
    session_id: int


class Liveness(NamedTuple):
    """Each owner in `spans` was running at most `age_us` ago."""

    age_us: int
    spans: tuple[range, ...]


@dataclass(frozen=True, slots=True, eq=False)
class Content:
    own_record: Record | None = None  # Of the session in the frame's envelope.
    records: tuple[Record, ...] = ()  # In address order.
    items: tuple[Item, ...] = ()
    digests: tuple[int | None, int | None] = (None, None)  # By topic.
    liveness: Liveness | None = None
    request: Request | None = None
    ended_sessions: tuple[EndedSession, ...] = ()

    @property
    def is_empty(self) -> bool:
        return not (self.own_record or self.records or self.items or self.request)

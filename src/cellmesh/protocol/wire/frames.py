"""The items that frames carry. All their times are on the mesh clock."""

import hashlib
from dataclasses import dataclass
from enum import IntEnum
from functools import cached_property
from typing import NamedTuple

from cellmesh.protocol.core.gaps import MissingMessages
from cellmesh.protocol.core.records import Record
from cellmesh.protocol.core.rows import TICK_US, Row
from cellmesh.protocol.provisioning import ADDRESS_BITS
from cellmesh.protocol.values import MessageId

SERIES_BITS = 5  # Two fragments of the same offset repeat each other one time in 32.
FINGERPRINT_BITS = 32  # Of a record's fingerprint, in an acknowledgement and in a fragment.
JOINT_DIGEST_BITS = 40
PREDECESSOR_COUNT = 3  # Of the addresses before a report's sender. Their fixes fill its slot.
LIVENESS_STEP_US = 2 * TICK_US
SENDER_CHECK_BITS = 2
SUMMARY_HASH_BITS = 5  # It hides a difference in 1 frame of 32.
SUBSECOND_KEY_BITS = 8  # An index key is a stamp's second, and so many bits of the fingerprint.

# A topic is a recipient code, or one of these; see `sync/index.py`.
ALL_TOPIC = -1
CELLS_TOPIC = -2
LAST_ROWS_TOPIC = -3
ROWS_TOPIC = -4
ROW_TOPICS = (LAST_ROWS_TOPIC, ROWS_TOPIC)


def compute_sender_check(sender: int, turn: int) -> int:
    """Return a hash that is never 0. Two senders have equal ones in a third of the turns."""
    data = hashlib.blake2s(f"{sender}/{turn}".encode(), digest_size=2).digest()
    return 1 + int.from_bytes(data) % ((1 << SENDER_CHECK_BITS) - 1)


class Fragment(NamedTuple):
    """Symbols of an encoded record that does not fit into the frame. Its sender holds the whole."""

    fingerprint: int
    size_bytes: int  # Of the whole.
    offset: int
    data: bytes
    series: int  # With `offset`, it selects the points of the symbols; see `erasure_code.py`.


class Update(NamedTuple):
    content: Record | Fragment
    created_us: int  # A lower bound; negative if unknown.
    attachments: tuple[Record, ...] = ()  # They precede `content`, as updates of their own.


class Acknowledgement(NamedTuple):
    """The sender, a relay, has stored a record. It takes a fifth of the room of an echo."""

    fingerprint: int
    predecessor_count: int  # The next lower numbers of a message's session that it also has.


class Confirmations(NamedTuple):
    """The addresses in `mask` have the message. In a request, the sender does not know that."""

    message_id: MessageId
    mask: int
    is_request: bool = False


class JointConfirmations(NamedTuple):
    """In a report: the addresses in `mask` have each of several messages."""

    digest: int  # The XOR of the hashes of their ids.
    mask: int


class Reservation(NamedTuple):
    """In a turn, it grants the next window to `address`. Elsewhere, its sender requests a grant."""

    address: int


@dataclass(frozen=True)
class Congestion:
    """Too many of the frames that the sender receives in report slots are extra ones."""


@dataclass(frozen=True)
class WeakReaderMarker:
    """In a report: the sender is in a dense mesh, but receives few of its repeaters."""


@dataclass(frozen=True)
class PeerMarker:
    """The first item of a frame at low power, whose requests are only for the radios nearby."""

    responder: int | None = None  # The only radio that is to answer, if there is one.


@dataclass(frozen=True)
class CallMarker:
    """The first item of a frame with urgent records, bulletins or shutdown notices, in any slot."""


class LinkChecks(NamedTuple):
    """By repeater: a salted hash of the `LINKS` cell that the sender holds, or 0 for none."""

    checks: tuple[int, ...]


class Summary(NamedTuple):
    """A salted hash of the sender's records in each of some adjacent ranges of a topic's keys.

    With one range, it can have a hash for each of several recipients' topics.
    """

    topics: tuple[int, ...]  # Ascending.
    bounds: tuple[int, ...]  # Descending. A range includes its lower bound.
    hashes: tuple[int, ...]
    counts: tuple[int, ...] = ()  # If any, of the records of each hash. That of none is 0.


class CountedSummary:
    """The type code of a summary with counts."""


class Filter(NamedTuple):
    """A salted Bloom filter of the sender's records in one range. It requests all others.

    A size of 0 requests a summary of that range instead.
    """

    topic: int
    start: int
    end: int
    size_bits: int
    bits: int


class Rows(NamedTuple):
    """In a turn, rows in address order. Elsewhere, the sender's own, after its predecessors'."""

    rows: tuple[Row, ...]


@dataclass(frozen=True)
class LivenessSet:
    """The owners in `span` ran in or after `step`; see `sync/liveness.py`."""

    step: int
    span: range
    exceptions: tuple[tuple[int, int], ...]  # (address, steps earlier, or 0 for no evidence)

    @cached_property
    def mask(self) -> int:
        """One bit for each address in `span` that is not an exception."""
        mask = (1 << self.span.stop) - (1 << self.span.start)
        for address, _ in self.exceptions:
            mask -= 1 << address
        return mask


class Route(NamedTuple):
    """The sender's place in the spanning tree that decides which radios relay."""

    root_rank: int
    root_tick: int  # When the root last advertised itself.
    cost: int
    parent: int | None  # The neighbour that the sender needs as a relay.
    tx_power_dbm: int


class Claim(NamedTuple):
    address: int
    colour: int


class TurnUsage(NamedTuple):
    """What a relay's neighbours need to choose their turns."""

    claims: tuple[Claim, ...]  # The sender's own, then those of some relays that it hears.
    sender_checks: tuple[int, ...]  # By colour: whose turn it received in the last lap, or 0.
    is_resigning: bool  # It stops relaying unless a neighbour names it as its parent.


class Phase(IntEnum):
    """Of a sweep; see `sync/limited/sweep.py`."""

    NONE = 0
    UP = 1
    DOWN = 2


class TurnReport(NamedTuple):
    """In each turn under a duty cycle limit. An age counts turn slots back from the frame's."""

    previous_age: int  # Of the sender's last turn with records, or 0.
    heard_ages: tuple[int, ...]  # Of the turns with records that it has received. Ascending.
    phase: Phase = Phase.NONE
    is_late: bool = False  # The phase is `DOWN`, of the previous period's sweep.
    height: int = 0  # In the spanning tree.
    has_branches: bool = False  # It has several children, whose turns may collide at it.


Item = (
    Update
    | Acknowledgement
    | Confirmations
    | JointConfirmations
    | Reservation
    | Congestion
    | LinkChecks
    | PeerMarker
    | WeakReaderMarker
    | CallMarker
    | Summary
    | Filter
    | MissingMessages
    | Rows
    | LivenessSet
    | Route
    | TurnUsage
    | TurnReport
)


class FrameOrigin(NamedTuple):
    """What both ends know of a frame without its body."""

    sender: int
    session_id: int
    time_us: int  # No item is later than this.
    is_turn: bool

    @property
    def salt(self) -> int:
        """A number that differs for each frame."""
        return self.time_us << ADDRESS_BITS | self.sender

"""The items that frames carry. All their times are on the mesh clock."""

from dataclasses import dataclass
from functools import cached_property
from typing import NamedTuple

from alternatives.sessions.cells.rows import TICK_US, Row
from alternatives.sessions.entries import Entry, Key
from alternatives.sessions.store import Scope
from cellmesh.protocol.provisioning import ADDRESS_BITS

CHECK_BITS = 32
PREDECESSOR_COUNT = 3  # Of the addresses before a report's sender. Their fixes fill its slot.
LIVENESS_STEP_US = 2 * TICK_US
SKETCH_FIELD_COUNT = 7
SENDER_CHECK_BITS = 2
INVENTORY_HASH_BITS = 10  # A full inventory hides a missing entry in 1 frame of 43.


class Fragment(NamedTuple):
    """Part of an encoded entry that does not fit into one frame. Its sender holds the whole."""

    entry_hash: int
    part_index: int
    part_count: int
    data: bytes

    @property
    def key(self) -> Key:
        return ("fragment", self.entry_hash, self.part_index)


class Update(NamedTuple):
    content: Entry | Fragment
    created_us: int  # A lower bound; negative if unknown.
    # The frame's sender knows that the owner of this message has lost a disk.
    has_lost_disk: bool = False


class Acknowledgement(NamedTuple):
    """The sender, a relay, has stored an entry. It takes a fifth of the room of an echo."""

    fingerprint: int
    predecessor_count: int  # The next lower numbers of the entry's session that it also has.


class Reservation(NamedTuple):
    """In a turn, it grants the next window to `address`. Elsewhere, its sender requests a grant."""

    address: int


@dataclass(frozen=True)
class Shutdown:
    """The sender's full row in this report is its last. It stands for the longer `SessionEnd`."""


@dataclass(frozen=True)
class Congestion:
    """Too many of the frames that the sender receives in report slots are extra ones."""


class Digest(NamedTuple):
    scope: Scope
    value: int
    is_request: bool  # The sender has found that it differs, and asks for repair.


class Inventory(NamedTuple):
    """A short hash, salted for each frame, of each entry that the sender holds in `scope`."""

    scope: Scope
    hashes: tuple[int, ...]


class Rows(NamedTuple):
    """In a turn, rows in address order. Elsewhere, the sender's own, after its predecessors'."""

    rows: tuple[Row, ...]
    session_check: int = 0  # In a turn; see `cells/binding.py`.


@dataclass(frozen=True)
class LivenessSet:
    """The owners in `span` ran in or after `step`; see `gossip/liveness.py`."""

    step: int
    span: range
    exceptions: tuple[tuple[int, int], ...]  # (address, steps earlier, or 0 for no evidence)

    @cached_property
    def mask(self) -> int:
        """One bit for each address in `span` that is not an exception."""
        mask = (1 << self.span.stop) - (1 << self.span.start)
        return mask - sum(1 << address for address, _ in self.exceptions)


class Sketch(NamedTuple):
    """Syndromes of the rows of every `stride`th address; see `gossip/row_sketch.py`."""

    stride: int
    first_address: int
    widths: tuple[int, ...]  # Of a row's `SKETCH_FIELD_COUNT` fields, in bits.
    locators: tuple[int, ...]  # Twice as many as `values`.
    values: tuple[int, ...]
    check: int


class ParityRequest(NamedTuple):
    """The sender lacks `sum_count` equations for the sessions of a block."""

    block_index: int
    sum_count: int


class SessionParity(NamedTuple):
    """XORs of the sessions of `addresses`; see `gossip/session_parity.py`."""

    stride: int  # It divides the differences between the addresses.
    addresses: tuple[int, ...]
    sums: tuple[int, ...]
    check: int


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


Item = (
    Update
    | Acknowledgement
    | Reservation
    | Shutdown
    | Congestion
    | Digest
    | Inventory
    | Rows
    | LivenessSet
    | Sketch
    | SessionParity
    | ParityRequest
    | Route
    | TurnUsage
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

"""Records: the facts that nodes store, push and repair.

Of two records with one `key`, the one with the higher `order` supersedes the other at every node.
A stamp is a time of the mesh clock in milliseconds. The fields are also the stored format, so a
change needs a conversion in `cellmesh.storage`.
"""

import hashlib
from functools import lru_cache
from typing import Any, NamedTuple

import msgspec

from cellmesh.protocol.calls import is_active_call
from cellmesh.protocol.core.grid import get_coordinates
from cellmesh.protocol.provisioning import Network
from cellmesh.protocol.sharing import share_results
from cellmesh.protocol.values import (
    PLACE_KINDS,
    RING_SIZE,
    CellCopy,
    CellKind,
    MessageId,
    pack_position,
)

IDENTITY, POSITION, TELEMETRY, STATUS, EMERGENCY = BASIC_KINDS = tuple(map(int, CellKind))
CLIENT_KINDS = frozenset((*BASIC_KINDS, *PLACE_KINDS))
ROW_KINDS = (POSITION, TELEMETRY)
TEXT_KINDS = (IDENTITY, STATUS, EMERGENCY)  # An owner's places count as text cells too.
# A clean shutdown: (position, telemetry, text hash), each cell as (stamp, value) or None. True
# precedes the hash if the stamps give the cells' ages. The value None cancels the shutdown.
END = 5
MEMBER = 6  # A walk-in's identity: (name, kind, channels, public key).
SITE = 7  # Where a repeater stands, in units of `SITE_UNIT_M`.
FORK = 8  # Any node writes it: the session, and the stamp, of a message that revealed a lost disk.
# The owner may lack its own messages up to this stamp. The value is None, or a stamp that is not
# higher: the owner holds the predecessors of each of its messages up to that one.
LOSS = 9
# The administrator writes these two about their owner. Each value ends with the signature.
ROSTER = 10  # (names, channels, (name, kind, public key) unless it is on the provisioned roster)
REVOCATION = 11  # (revoked addresses, seconds until the next network key, its encrypted secret)
SIGNED_KINDS = (ROSTER, REVOCATION)
CALL_LOG = 12  # Any node writes it: the calls that have left the emergency cell. See `call_log.py`.
# A repeater's bytes, one for each repeater of the roster: the level of that link. See `links.py`.
LINKS = 13
RELAY_KINDS = (SITE, LINKS)  # Only relays want these.
KIND_COUNT = 14
# Any node writes them: for each place cell, a replaced version's (value, stamp of its successor).
# See `displaced_places.py`.
DISPLACED_KINDS = range(PLACE_KINDS.stop, PLACE_KINDS.stop + len(PLACE_KINDS))

SESSION_ID_BITS = 32
CHAIN_ID_BITS = 12
TEXT_HASH_BITS = 20
MAX_LINK_COUNT = 7  # A message has over 2 only after several lost disks, or if it is converted.
MAX_LAST_MESSAGE_COUNT = 16  # Each takes about 3 bytes.
SITE_UNIT_M = 500  # Repeaters stand kilometres apart.
LINK_LEVEL_BITS = 3
LOST_LEVEL = (1 << LINK_LEVEL_BITS) - 1
SECOND_MS = 1_000
# The epoch of a converted cell, whose stamp is negative. It is above every epoch of a session.
CONVERTED_EPOCH = 1 << 20
CONVERTED_STAMP_OFFSET = 1 << 48

Key = tuple[int, ...]
Link = tuple[int, int]  # The session id and the number of a message of the same sender.
LastMessages = tuple[tuple[int, Link], ...]  # Each with its recipient. See `last_messages.py`.


class Cell(NamedTuple):
    """One version of a latest-value cell."""

    owner: int
    kind: int
    stamp: int
    value: Any

    @property
    def key(self) -> Key:
        return self[:2]

    @property
    def order(self) -> tuple[int, ...]:
        """Equal stamps need a lost disk. The fingerprint breaks the tie, or the greater loss."""
        if self.kind == LOSS:
            return self.stamp, -(self.value or 0)
        if self.kind >= DISPLACED_KINDS.start:  # The earliest successor wins.
            return self.stamp, -self.value[1], _hash_fields(self)
        return self.stamp, _hash_fields(self) >> 32


class Message(NamedTuple):
    """A reader gets the messages that `links` name, and their predecessors, before this one."""

    owner: int
    session_id: int  # Random for each boot, so a lost disk repeats no id and no nonce.
    number: int  # Counts the messages of the sender's disk, across its restarts.
    stamp: int  # Orders the ring. The sender raises it if a lost disk's messages outrank it.
    chain_id: int  # Random for each disk that starts without a message.
    recipient: int  # See `recipients.py`.
    skip_count: int  # So many preceding numbers of the session share no reader with this message.
    links: tuple[Link, ...]
    body: bytes | None  # None in a header.
    is_urgent: bool = False
    needs_confirmation: bool = False
    position: tuple[int, int] | None = None  # The sender's grid point, if it is urgent.
    last_messages: LastMessages | None = None

    @property
    def id(self) -> MessageId:
        return MessageId(*self[:3])

    @property
    def link(self) -> Link:
        return self[1:3]

    @property
    def key(self) -> Key:
        return self[:3]

    @property
    def order(self) -> tuple[int, ...]:
        return self.body is not None, self.stamp

    @property
    def rank(self) -> tuple[int, ...]:
        return self.stamp, self.number, self.session_id


class Receipt(NamedTuple):
    """The inbox of `recipient` has each direct message to it among these numbers of a session.

    One whose recipient is its owner concerns a cell instead: see `overwrites.py`.
    """

    owner: int  # The messages' sender.
    session_id: int
    number: int  # The first.
    stamp: int  # Of the last.
    last_number: int
    recipient: int

    def covers_message(self, message: Message) -> bool:
        return (
            self.number <= message.number <= self.last_number
            and self.session_id == message.session_id
            and self.recipient == message.recipient
        )

    @property
    def key(self) -> Key:
        """The last field names the owner's ring of receipts: that of its messages, or of a cell."""
        return *self[:3], self.number if self.recipient == self.owner else 0

    @property
    def order(self) -> tuple[int, ...]:
        return self.last_number, self.stamp

    @property
    def rank(self) -> tuple[int, ...]:
        return self.stamp, self.number, self.session_id


Record = Cell | Message | Receipt


def is_urgent(record: Record) -> bool:
    """Return whether `record` is a call for help. Its author has bounded their rate."""
    if isinstance(record, Cell):
        return record.kind == EMERGENCY and is_active_call(record.value)
    return isinstance(record, Message) and record.is_urgent


def is_row_cell(record: Record) -> bool:
    return isinstance(record, Cell) and record.kind in ROW_KINDS


def is_links(record: Record) -> bool:
    return isinstance(record, Cell) and record.kind == LINKS


def is_end(record: Record) -> bool:
    return isinstance(record, Cell) and record.kind == END and record.value is not None


def freeze_value(value: Any) -> Any:
    """Return a decoded value with tuples in place of its lists."""
    return tuple(map(freeze_value, value)) if isinstance(value, list) else value


def _hash_fields(fields: tuple[Any, ...]) -> int:
    return int.from_bytes(hashlib.blake2s(msgspec.msgpack.encode(fields), digest_size=8).digest())


# Each node process has its own caches, so 1,000 entries cost 0.4 GB on 1,000 nodes.
@lru_cache(maxsize=2048)
def compute_fingerprint(fields: tuple[Any, ...]) -> int:
    """Return a 64-bit hash of a record, or of a tuple of records."""
    # All versions of a message have the same `last_messages`.
    return _hash_fields(fields[:-1] if isinstance(fields, Message) else fields)


def compute_text_hash(identity: Cell | None, status: Cell | None, *others: Cell | None) -> int:
    """Return the hash by which a full row names the text cells. It is 0 only if there is none."""
    cells = (identity, status, *filter(None, others))  # Stored ends hash only the first two.
    return compute_fingerprint(cells) % ((1 << TEXT_HASH_BITS) - 1) + 1 if any(cells) else 0


def list_last_cells(end: Cell) -> list[Cell | None]:
    """Return the position and the telemetry that `end` carries."""
    pairs = zip(ROW_KINDS, end.value, strict=False)
    return [fields and Cell(end.owner, kind, *fields) for kind, fields in pairs]


def has_dated_cells(end: Cell) -> bool:
    return len(end.value) > len(ROW_KINDS) + 1


def get_chain_id(session_id: int) -> int:
    """Return the id of a chain that starts in that session. It then has a shorter code."""
    return session_id % (1 << CHAIN_ID_BITS)


def is_ring_ahead(later: Message, message: Message) -> bool:
    """Return whether `later` alone proves that a whole ring was sent after `message`."""
    return (
        later.number >= message.number + RING_SIZE
        and later.chain_id == message.chain_id
        and later.stamp >= message.stamp
    )


def is_newer_cell(cell: Cell, held: Cell | None) -> bool:
    if held is None or cell.stamp != held.stamp:
        return held is None or cell.stamp > held.stamp
    return cell != held and cell.order > held.order


@share_results(1024)
def create_copy(network: Network, cell: Cell) -> CellCopy:
    """Return the client's form of `cell`, in which (epoch, sequence) has the same order."""
    owner, kind, stamp, value = cell
    if kind == POSITION:
        value = pack_position(*get_coordinates(network, value))
    if stamp < 0:
        epoch, sequence = CONVERTED_EPOCH, stamp + CONVERTED_STAMP_OFFSET
    else:
        epoch, sequence = stamp // SECOND_MS, stamp % SECOND_MS << 32 | cell.order[1]
    fields = (owner, kind, epoch, epoch % (1 << SESSION_ID_BITS), sequence, value)
    return tuple.__new__(CellCopy, fields)  # The constructor takes twice as long.

"""Entries: immutable facts that are stored, gossiped and repaired until their readers have them.

Of two entries with one `key`, the one with the higher `order` supersedes the other at every node.
The classes are also the stored format, so a change of their fields needs a migration.
"""

import hashlib
from functools import cached_property, lru_cache

import msgspec

from alternatives.sessions.cells.grid import GridPoint, get_coordinates
from alternatives.sessions.cells.rows import POSITION, Cell
from cellmesh.protocol.provisioning import Member, Network
from cellmesh.protocol.values import CellCopy, MessageId, pack_position

FINGERPRINT_BITS = 32
SESSION_ID_BITS = 32
SESSION_ID_MODULUS = (1 << SESSION_ID_BITS) - 5  # A prime; see `cells/binding.py`.
SHORT_ID_BITS = 16
SITE_UNIT_M = 500  # Repeaters stand kilometres apart.

Key = tuple[str | int, ...]


def get_short_id(session_id: int) -> int:
    """Return a value from 1 to 2^SHORT_ID_BITS - 1."""
    return session_id % ((1 << SHORT_ID_BITS) - 1) + 1


class BaseEntry(msgspec.Struct, frozen=True, array_like=True, dict=True, cache_hash=True):
    @cached_property
    def key(self) -> Key:
        raise NotImplementedError

    @cached_property
    def order(self) -> tuple[int, ...]:
        return ()

    @cached_property
    def fingerprint(self) -> int:
        data = msgspec.msgpack.encode((self.key, self.order))
        return int.from_bytes(hashlib.blake2s(data, digest_size=FINGERPRINT_BITS // 8).digest())


class Session(BaseEntry, frozen=True, tag=0):
    """A history is a series of sessions, each of which started from the previous one's disk."""

    owner: int
    epoch: int
    session_id: int
    inherited_history_id: int = 0  # 0 in the first session of a history.

    @property
    def history_id(self) -> int:
        return self.inherited_history_id or get_short_id(self.session_id)

    @cached_property
    def key(self) -> Key:
        return ("session", self.owner)

    @property
    def order(self) -> tuple[int, ...]:
        return (self.epoch, self.session_id)


class SessionEntry(BaseEntry, frozen=True):
    """An entry that its owner made during `session`."""

    session: Session

    @property
    def owner(self) -> int:
        return self.session.owner


class CellWrite(SessionEntry, frozen=True, tag=1):
    """A version of a text cell, or a version of a row cell that its owner's disk has lost."""

    kind: int
    sequence: int
    value: int | str | GridPoint | None  # None: a row cell of which record format 2 has the tick.
    # Orders writes across sessions, and stays with a republished value. For a row cell it is the
    # sequence. For a text cell it is the wall clock and a counter, above all earlier stamps.
    stamp: int
    # The short ids of the first and the last sessions that wrote this cell without a wall clock.
    clockless_ids: tuple[int, ...] = ()
    # Row cells: (epoch, short id) of the last sessions that a reader showed before `session`.
    # Text cells: those of the last sessions that ran on the owner's disk before `session`.
    earlier_sessions: tuple[tuple[int, int], ...] = ()
    # Row cells: by how much that reader's wall clock offset had grown since it showed the cell.
    clock_pause_s: int = 0
    shown_offset_s: int | None = None  # That offset at the time; None without a wall clock.

    @cached_property
    def key(self) -> Key:
        return ("cell", self.owner, self.kind)

    @cached_property
    def order(self) -> tuple[int, ...]:
        return (self.stamp, *self.session.order, self.sequence) + (0,) * len(self.earlier_sessions)


class SessionEnd(SessionEntry, frozen=True, tag=2):
    """A clean shutdown, with the owner's last (sequence, value) of each row cell."""

    position: tuple[int, GridPoint] | None
    telemetry: tuple[int, int] | None
    text_sequences: tuple[int, ...]

    @cached_property
    def key(self) -> Key:
        return ("end", self.owner)

    @cached_property
    def order(self) -> tuple[int, ...]:
        return self.session.order


class LostSession(SessionEntry, frozen=True, tag=7):
    """A session that another one of the same epoch supersedes. Its owner must raise its epoch."""

    @cached_property
    def key(self) -> Key:
        return ("lost", self.owner)

    @cached_property
    def order(self) -> tuple[int, ...]:
        return self.session.order


class Link(msgspec.Struct, frozen=True, array_like=True):
    """An earlier message of the same sender, which the readers in `recipient` must get first.

    If `recipient` is the sender, the real recipient is unknown, and every reader waits.
    """

    recipient: int
    session_id: int
    number: int

    def get_message_id(self, sender: int) -> MessageId:
        return MessageId(sender, self.session_id, self.number)


class Message(SessionEntry, frozen=True, tag=3):
    number: int
    recipient: int  # See `mail/recipients.py`.
    links: tuple[Link, ...]
    body: bytes
    has_lost_disk: bool = False  # The sender knew so; its links may then omit earlier messages.
    confirmed_links: tuple[Link, ...] = ()  # Those of `links` for which the sender had a receipt.
    are_links_held: bool = False  # With `has_lost_disk`: the sender held every linked message.
    # `links` cover each send, since the oldest of them, that may share a reader with this one.
    are_links_complete: bool = False
    ancestors: tuple[tuple[int, int], ...] = ()  # Of `session`; see `mail/lineage.py`.
    public_key: bytes = b""  # Of a walk-in sender whose identity was not yet acknowledged.
    # (session id, number): a lost disk's sends up to that number may have had any recipient.
    lost_numbers: tuple[tuple[int, int], ...] = ()

    @cached_property
    def id(self) -> MessageId:
        return MessageId(self.owner, self.session.session_id, self.number)

    @cached_property
    def key(self) -> Key:
        return ("message", *self.id)

    @cached_property
    def order(self) -> tuple[int, ...]:
        """Each holder links a migrated message itself. The most exact links supersede others."""
        if self.session.epoch:
            return ()
        unknown_links = [link for link in self.links if link.recipient == self.owner]
        numbers = (link.number for link in unknown_links if link.session_id == self.id.session_id)
        return (-max(numbers, default=0), -len(unknown_links))


class Receipt(BaseEntry, frozen=True, tag=4):
    """The recipient of a direct message has it in its inbox."""

    id: MessageId

    @property
    def owner(self) -> int:
        return self.id.sender

    @cached_property
    def key(self) -> Key:
        return ("receipt", *self.id)


class MessageRequest(BaseEntry, frozen=True, tag=8):
    """The messages of one session that `owner` lacks. It is in no digest and on no disk.

    If `owner` is their sender, it lacks their receipts.
    """

    owner: int
    sender: int
    session_id: int
    numbers: tuple[int, ...]  # Ascending, not empty, and within one ring.
    tick: int  # Of the request, also in its answer.
    is_answer: bool = False  # Another node holds `numbers`, and is sending them.

    @property
    def message_ids(self) -> list[MessageId]:
        return [MessageId(self.sender, self.session_id, number) for number in self.numbers]

    @cached_property
    def key(self) -> Key:
        return ("request", self.owner, self.sender, self.session_id)

    @cached_property
    def order(self) -> tuple[int, ...]:
        return (self.tick, self.is_answer)


class WalkIn(BaseEntry, frozen=True, tag=5):
    """The public identity of a node that is not on the roster."""

    member: Member

    @property
    def owner(self) -> int:
        return self.member.address

    @cached_property
    def key(self) -> Key:
        return ("member", self.owner)


class Site(BaseEntry, frozen=True, tag=6):
    """Where a repeater stands, for relays to assign turns. Unlike a row, it never expires."""

    owner: int
    revision: int
    point: GridPoint  # In units of `SITE_UNIT_M`.

    @cached_property
    def key(self) -> Key:
        return ("site", self.owner)

    @cached_property
    def order(self) -> tuple[int, ...]:
        return (self.revision, *self.point)


StoredEntry = Site | Session | CellWrite | SessionEnd | LostSession | Message | Receipt | WalkIn
Entry = StoredEntry | MessageRequest


@lru_cache(maxsize=2048)  # Nodes that share an interpreter show the same versions.
def create_copy(network: Network, session: Session, kind: int, cell: Cell) -> CellCopy:
    sequence, value = cell
    if kind == POSITION:
        value = pack_position(*get_coordinates(network, value))
    return CellCopy(session.owner, kind, session.epoch, session.session_id, sequence, value)

"""What a node asks its host to persist, report and transmit."""

from collections.abc import Mapping
from dataclasses import dataclass
from enum import StrEnum

import msgspec

from cellmesh.protocol.values import CellCopy, MessageId


class Purpose(StrEnum):
    MESSAGES = "messages"
    POSITIONS = "positions"
    TELEMETRY = "telemetry"
    LIVENESS = "liveness"
    SUMMARIES = "summaries"
    REPAIR = "repair"
    SCHEDULING = "scheduling"
    OVERHEAD = "overhead"


@dataclass(frozen=True, slots=True)
class Transmission:
    payload: bytes
    tx_power_dbm: int
    purpose_sizes_bytes: Mapping[Purpose, int]  # Off-air; the sum is len(payload).
    message_ids: tuple[MessageId, ...] = ()  # Off-air: the messages carried, whole or in part.
    row_owners: tuple[int, ...] = ()  # Off-air: the owners whose cells are carried.


class StoreRecord(msgspec.Struct, frozen=True, gc=False):
    """A key-value write. A `value` of None deletes the key.

    `subject` names the message body or the node's own cell version that the record holds or
    deletes. The host logs it in the history after the sync; it is not stored.
    """

    key: str
    value: bytes | None
    subject: MessageId | CellCopy | None = None


@dataclass(frozen=True, slots=True)
class SessionStarted:
    """Emitted at boot. `epoch` counts the boots of this disk."""

    epoch: int
    session_id: int


@dataclass(frozen=True, slots=True)
class CellStored:
    """The node stored a version of its own cell: a client write, or a republished value.

    `origin` is the version that a republished value was first written as.
    """

    copy: CellCopy
    origin: CellCopy | None = None


@dataclass(frozen=True, slots=True)
class CellAcknowledged:
    """Another node holds this version. Earlier unacknowledged versions are superseded."""

    copy: CellCopy


@dataclass(frozen=True, slots=True)
class MessageAcknowledged:
    """Another node has synced this message of ours to its disk."""

    message_id: MessageId


@dataclass(frozen=True, slots=True)
class ReceiptReceived:
    """The recipient has this direct message of ours in its inbox."""

    message_id: MessageId


@dataclass(frozen=True, slots=True)
class MessageConfirmed:
    """More recipients have this channel message of ours in their inboxes.

    Without `addresses`, a walk-in has appeared that may be a further recipient.
    """

    message_id: MessageId
    addresses: tuple[int, ...]


@dataclass(frozen=True, slots=True)
class MessageDelivered:
    """An inbox entry. A sender's own messages do not enter its inbox."""

    message_id: MessageId
    sender_name: str
    recipient: str  # "#channel" or this node's name.
    text: str
    age_us: int | None = None  # An upper bound on the time since the send; None if unknown.
    is_late: bool = False  # It follows its own gap notice, or a later message of its sender.
    is_order_unknown: bool = False  # Its sender lost a disk, so it may be late or the newest.
    is_urgent: bool = False
    needs_confirmation: bool = False
    position: int | None = None  # An urgent message's sender at the send; see `pack_position`.


@dataclass(frozen=True, slots=True)
class GapNoticed:
    """An inbox entry: this reader missed what was addressed to it in a range of one session."""

    sender: int
    sender_name: str
    session_id: int
    first_number: int  # 0: also whatever the inbox lacks of the sessions before this one.
    last_number: int  # Inclusive.


@dataclass(frozen=True, slots=True)
class HistoryReset:
    """An inbox entry: the sender lost its disk before or after session `session_id`.

    That session's messages have no provable order relative to the others, some of which may
    be lost or may still arrive.
    """

    sender: int
    sender_name: str
    session_id: int


@dataclass(frozen=True, slots=True)
class MessageExpired:
    """This message of ours left the ring pending, or without a needed receipt or confirmation."""

    message_id: MessageId


@dataclass(frozen=True, slots=True)
class RecipientUnknown:
    """No identified node has the name of this pending message's recipient, and none is awaited.

    The message is still sent if such a walk-in appears.
    """

    message_id: MessageId


@dataclass(frozen=True, slots=True)
class OwnerGone:
    """The owner's state became `gone`, from `alive` or from `catching_up`.

    All its cells are unreadable, each until it is in `Effects.shown_copies` again.
    """

    owner: int
    # The owner was gone already. Emitted at boot, and after copies that arrived since the report.
    is_restored: bool = False


@dataclass(frozen=True, slots=True)
class GoneWithdrawn:
    """The owner's state changed from `gone` to `catching_up` or `alive`."""

    owner: int


@dataclass(frozen=True, slots=True)
class RosterChanged:
    """A signed change of that address is in force here. Each stored one is emitted at boot too."""

    address: int
    stamp: int
    channels: tuple[str, ...] | None  # None for a revocation.


@dataclass(frozen=True, slots=True)
class ShutdownCompleted:
    """The host may now stop the node."""


Event = (
    SessionStarted
    | CellStored
    | CellAcknowledged
    | MessageAcknowledged
    | ReceiptReceived
    | MessageConfirmed
    | MessageDelivered
    | GapNoticed
    | HistoryReset
    | MessageExpired
    | RecipientUnknown
    | OwnerGone
    | GoneWithdrawn
    | RosterChanged
    | ShutdownCompleted
)


class Effects(msgspec.Struct):
    """The host applies these in order.

    1. It syncs `records`, and the inbox entries among `events`, in one transaction. The node
       gets no input meanwhile. If the sync fails, the host discards the rest and stops the node.
    2. It reports `held_copies`, `shown_copies` and then `events`.
    3. It starts `transmission` or carrier sense. A node requests neither while one is running.
    """

    records: list[StoreRecord] = msgspec.field(default_factory=list)
    held_copies: list[CellCopy] = msgspec.field(default_factory=list)  # Held, but not yet readable.
    shown_copies: list[CellCopy] = msgspec.field(
        default_factory=list
    )  # Other owners', now readable.
    events: list[Event] = msgspec.field(default_factory=list)
    transmission: Transmission | None = None
    sense_carrier: bool = False
    changed_owners: list[int] = msgspec.field(
        default_factory=list
    )  # Views that changed in another way.

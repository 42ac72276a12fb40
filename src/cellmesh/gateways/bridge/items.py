"""The state that a bridge publishes. An item replaces the earlier one with its `key`."""

from typing import Any, Literal

from msgspec import Struct

from cellmesh.client.model import CellName, CellWrite, InboxItem, Position, Version
from cellmesh.gateways.place_log import LoggedPlace
from cellmesh.gateways.presentation import get_inbox_key


class NodeStatus(Struct, frozen=True):
    """It is absent until the first connection to the node has been read."""

    is_connected: bool

    @property
    def key(self) -> str:
        return "status"


class DatedCell(Struct, frozen=True):
    value: Any
    version: Version
    written_at: int | None  # The earliest possible Unix time of the write; None if unknown.


class Radio(Struct, frozen=True):
    address: int
    name: str
    kind: str
    state: str
    cells: dict[CellName, DatedCell]  # The readable ones, without the emergency.
    last_known: dict[CellName, DatedCell]

    @property
    def key(self) -> str:
        return f"radio/{self.name}"

    def get_newest_cell(self, name: CellName) -> DatedCell | None:
        return self.cells.get(name) or self.last_known.get(name)


class Alert(Struct, frozen=True, tag="alert"):
    """One call for help. An ended one stays, for the clients that missed its end."""

    address: int
    name: str
    is_set: bool
    text: str
    version: Version | None  # Of the cell, when it last had the active call.
    written_at: int | None
    position: Position | None
    is_last_known: bool  # The node cannot vouch for it.
    is_dismissed: bool = False
    call_id: str = ""
    is_in_contact: bool = False  # The node lists the call, and hears its owner.
    ended_at: float | None = None  # When the gateway learned of the end.
    is_replaced: bool = False  # Its owner had another active call then.
    is_converted: bool = False  # From format 1, which has one alert for each radio.
    next_call_id: str | None = None  # Of the later call that arrived before this one, if any.
    dismissed_at: float | None = None  # Of the last dismissal, unless format 1 has stored that.

    @property
    def key(self) -> str:
        return f"alert/{self.name}" + ("" if self.is_converted else f"/{self.call_id}")

    @property
    def is_active(self) -> bool:
        return self.is_set and not self.is_dismissed


class Marker(Struct, frozen=True):
    """A place. A deleted or dismissed one stays, for the clients that missed its end."""

    logged: LoggedPlace

    @property
    def key(self) -> str:
        return f"place/{self.logged.owner_address}/{self.logged.place.place_id}"

    @property
    def version(self) -> Version:
        return self.logged.version

    @property
    def is_active(self) -> bool:
        return not (self.logged.is_deleted or self.logged.is_dismissed)


class Shown(Struct, frozen=True, tag="shown"):
    """The server has confirmed an alert, or this version of a marker. A client may dismiss it."""

    item_key: str
    version: Version | None
    has_predecessor: bool = False  # The server has had another version of the marker.

    @property
    def key(self) -> str:
        return f"shown/{self.item_key}"


class PlaceImport(Struct, frozen=True, tag="place_import"):
    """One of the node's own places came from the server. Format 1 has only two fields."""

    place_id: int
    event_time: float  # Up to this time, format 1 has seen every event.
    uid: str = ""
    event_type: str = ""
    event_ids: tuple[str, ...] = ()  # Of its newest events, which the server may repeat.
    base_key: str | None = None  # The place's `change_key` when the newest event arrived.

    @property
    def key(self) -> str:
        return f"import/{self.place_id}"


class UserAlerts(Struct, frozen=True, tag="user_alerts"):
    """The alerts that a TAK user was sent while connected, or that precede its first report."""

    uid: str
    alert_keys: frozenset[str]
    sends_receipts: bool = False  # Its client has confirmed a chat, so only that proves an alert.

    @property
    def key(self) -> str:
        return f"user_alerts/{self.uid}"


class ServerContact(Struct, frozen=True, tag="server_contact"):
    """The gateway has got all that the server had for it at this Unix time."""

    time: float

    @property
    def key(self) -> str:
        return "server_contact"


class Outage(Struct, frozen=True, tag="outage"):
    """Between these Unix times, the gateway may have missed what the server does not store."""

    start_time: float
    end_time: float

    @property
    def key(self) -> str:
        return f"outage/{self.start_time}"


class Delivery(Struct, frozen=True, tag="delivery"):
    """A publication whose acknowledgement the broker may lack."""

    digest: str  # Of its packet identifier, topic and payload.
    request_id: str

    @property
    def key(self) -> str:
        return f"delivery/{self.digest}"


class RetainedRequest(Struct, frozen=True, tag="retained_request"):
    """The broker repeats this request at each connection, since the gateway may not clear it."""

    topic: str
    request_id: str

    @property
    def key(self) -> str:
        return f"retained/{self.topic}"


class DeliverySalt(Struct, frozen=True, tag="delivery_salt"):
    value: str

    @property
    def key(self) -> str:
        return "delivery_salt"


class Entry(Struct, frozen=True):
    inbox_item: InboxItem

    @property
    def key(self) -> str:
        return "inbox/" + get_inbox_key(self.inbox_item).replace("/", "-")


class Forwarded(Struct, frozen=True, tag="forwarded"):
    """The server has confirmed the inbox entry with `key`."""

    key: str


class Message(Struct, frozen=True, tag="message", forbid_unknown_fields=True):
    recipient: str
    text: str
    urgent: bool = False
    confirm: bool = False


class PlaceWrite(Struct, frozen=True, tag="place_write"):
    place_id: int
    name: str
    note: str
    points: tuple[Position, ...]


class PlaceDeletion(Struct, frozen=True, tag="place_deletion"):
    name: str | None = None
    place_id: int | None = None


RequestState = Literal["queued", "refused", "pending", "acknowledged", "delivered", "expired"]


class Request(Struct, frozen=True, tag="request"):
    """A write that a client of the server has asked for."""

    request_id: str  # Equal for a repeat. It is the message's idempotency key.
    reply_to: tuple[str, ...]  # Tells the gateway where to report `state`.
    action: Message | PlaceWrite | PlaceDeletion | None  # None if the request is malformed.
    state: RequestState = "queued"
    error: str | None = None
    message_id: str | None = None
    is_finished: bool = False
    sequence: int = 0  # The order of arrival. Equal ones have the order of the store.
    queued_at: float | None = None  # The earliest Unix time at which the client made it, if known.
    received_at: float | None = None
    inbox_id: str | None = None  # Of the disk on which the node may have stored the message.
    boot_id: str | None = None  # Of the node, at the last attempt.
    may_be_repeat: bool = False  # A lost disk, or an earlier delivery, may have sent the message.
    delivery_digest: str | None = None  # Of the `Delivery` that brought it, if any.
    write: CellWrite | None = None  # Of a place, at its last execution.

    @property
    def key(self) -> str:
        return f"request/{self.request_id}"

    @property
    def is_urgent(self) -> bool:
        return isinstance(self.action, Message) and self.action.urgent

    @property
    def author_names(self) -> frozenset[str]:
        """A TAK user's UID and callsign. It is empty if the author may be any client."""
        return frozenset(filter(None, self.reply_to) if len(self.reply_to) > 1 else ())


class Eviction(Struct, frozen=True):
    """`item` has left the history."""

    item: Alert | Entry | Request | Outage

    @property
    def key(self) -> str:
        return self.item.key


Item = NodeStatus | Radio | Alert | Marker | Entry | Request | Outage | Eviction
# What only the gateway itself reads.
PrivateRecord = (
    Forwarded
    | Shown
    | PlaceImport
    | ServerContact
    | Delivery
    | DeliverySalt
    | RetainedRequest
    | UserAlerts
)
Record = Alert | Request | Outage | PrivateRecord

"""The state that a bridge publishes. An item replaces the earlier one with its `key`."""

from typing import Any, Literal

from msgspec import Struct

from cellmesh.client.model import CellName, InboxItem, Position, Version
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
    """A radio's emergency cell. A cleared one stays, for the clients that missed its end."""

    address: int
    name: str
    is_set: bool
    text: str
    version: Version
    written_at: int | None
    position: Position | None
    is_last_known: bool  # The node cannot vouch for it.
    is_dismissed: bool = False

    @property
    def key(self) -> str:
        return f"alert/{self.name}"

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
    def is_active(self) -> bool:
        return not (self.logged.is_deleted or self.logged.is_dismissed)


class PlaceImport(Struct, frozen=True, tag="place_import"):
    """One of the node's own places came from the server, in an event of `event_time`."""

    place_id: int
    event_time: float

    @property
    def key(self) -> str:
        return f"import/{self.place_id}"


class Entry(Struct, frozen=True):
    inbox_item: InboxItem

    @property
    def key(self) -> str:
        return "inbox/" + get_inbox_key(self.inbox_item).replace("/", "-")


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

    @property
    def key(self) -> str:
        return f"request/{self.request_id}"


class Eviction(Struct, frozen=True):
    """`item` has left the history."""

    item: Entry | Request

    @property
    def key(self) -> str:
        return self.item.key


Item = NodeStatus | Radio | Alert | Marker | PlaceImport | Entry | Request | Eviction

"""The results and events of the node API.

Ages are durations in mesh seconds, which pass `speed` times as fast as real seconds.
Timestamps are real Unix times, read on the node's machine.
"""

from typing import Any, Generic, Literal, TypeVar, get_args

from msgspec import Struct
from msgspec.structs import asdict, replace

API_VERSION = 1
MAX_SENT_MESSAGE_COUNT = 1000  # A node lists only this many of its newest messages.
# No disk of a node reuses a cursor from this value on. A lower one stands for an entry's `ordinal`.
MIN_UNIQUE_CURSOR = 2**40

T = TypeVar("T")

CellName = Literal["display_name", "position", "telemetry", "status", "emergency"]
PlaceCellName = Literal[
    "place_0",
    "place_1",
    "place_2",
    "place_3",
    "place_4",
    "place_5",
    "place_6",
    "place_7",
    "place_8",
    "place_9",
    "place_10",
    "place_11",
    "place_12",
    "place_13",
    "place_14",
    "place_15",
]
PLACE_CELL_NAMES: tuple[PlaceCellName, ...] = get_args(PlaceCellName)
PlaceCategory = Literal["marker", "drop_point", "hazard", "perimeter", "safety_zone"]
CellState = Literal["pending", "acknowledged", "superseded", "unknown"]
MessageState = Literal["pending", "acknowledged", "delivered"]
# Released clients fail on the name of a place cell, so those writes have a topic of their own.
Topic = Literal["nodes", "inbox", "writes", "place_writes"]


class Version(Struct, frozen=True):
    epoch: int
    session_id: int
    sequence: int


class Position(Struct, frozen=True):
    latitude: float
    longitude: float


class Telemetry(Struct, frozen=True):
    battery_percent: int
    temperature_c: int


class Emergency(Struct, frozen=True):
    active: bool
    text: str  # Empty once it is cleared. `NodeView.calls` keeps it.
    call_id: str | None = None  # Of the active call, or of the one that was cleared.


class Call(Struct, frozen=True):
    """One call for help."""

    call_id: str  # Unique for its owner, and the same in every version.
    text: str
    active: bool  # False once its owner has cleared it, or has replaced it by a later call.


class Place(Struct, frozen=True):
    place_id: int  # It stays the same when the place is changed or renamed.
    name: str
    category: PlaceCategory
    note: str
    points: tuple[Position, ...]  # One point, or the vertices of a polygon, which is not closed.


class Cell(Struct, Generic[T], frozen=True):
    value: T
    version: Version
    age_s: float | None  # An upper bound on the time since the write; None if unknown.


PlaceCells = dict[PlaceCellName, Cell[Place | None]]  # A value of None is a deleted place.


class PublishedPlace(Struct, frozen=True):
    owner: str
    owner_address: int
    cell: PlaceCellName
    place: Place
    version: Version
    age_s: float | None
    is_last_known: bool  # Its owner is gone, or the node cannot vouch for this version yet.


class LateCells(Struct, frozen=True):
    """Cells that are not readable as their owner's current ones."""

    display_name: Cell[str] | None = None
    position: Cell[Position] | None = None
    telemetry: Cell[Telemetry] | None = None
    status: Cell[str] | None = None
    emergency: Cell[Emergency] | None = None
    places: PlaceCells = {}


class NodeView(Struct, frozen=True, tag="node", omit_defaults=True):
    """One owner as the connected node sees it. A cell that is not readable is None."""

    address: int
    name: str
    kind: str  # "handheld", "vehicle" or "repeater".
    channels: tuple[str, ...]
    state: str  # "alive", "catching_up" or "gone".
    last_heard_s: float | None
    display_name: Cell[str] | None
    position: Cell[Position] | None
    telemetry: Cell[Telemetry] | None
    status: Cell[str] | None
    late_cells: LateCells | None = None  # Only in a subscription, and only for a gone owner.
    unverified_cells: LateCells | None = None  # `last_known` of a silent owner, without ages.
    last_known: LateCells | None = None  # The newest stored cells that are not readable.
    has_shut_down: bool = False  # The owner is gone by a clean shutdown, not by silence.
    is_last_write_missing: bool = False  # Its shutdown notice names a write that has not arrived.
    is_reader_isolated: bool = False  # The node hears nobody, so its gone report says little.
    emergency: Cell[Emergency] | None = None
    places: PlaceCells = {}
    roster_name: str | None = None  # The administrator's. `name` never changes.
    is_revoked: bool = False  # Then it is gone for good.
    calls: tuple[Call, ...] = ()  # All that the node holds, readable or not, oldest first.
    omitted_call_count: int = 0  # At least so many ended calls are older.

    def apply_late_cells(self) -> "NodeView":
        """Return the view with `late_cells`, if any, as its cells."""
        if self.late_cells is None:
            return self
        return replace(self, late_cells=None, **asdict(self.late_cells))


class NodeInfo(Struct, frozen=True):
    """The connected node itself."""

    api_version: int
    address: int
    name: str
    kind: str
    channels: tuple[str, ...]
    protocol: str
    speed: float
    uptime_s: float
    inbox_id: str  # Changes when the node boots with an empty disk, and at `cellmesh restore`.
    inbox_cursor: int  # Of the newest entry; 0 if the inbox is empty.
    rejected_frame_count: int
    # Frames by real milliseconds, rounded up, from their last symbol until the process read them.
    frame_lateness_counts: dict[int, int]
    inbox_size: int = 0  # The `ordinal` of the newest entry.
    # An earlier release issued the cursors from 1 to this. Its replaced disks may have issued
    # those up to `max_reused_cursor` too, and those above `restored_cursor`.
    max_sequential_cursor: int = 0
    max_reused_cursor: int = 0
    restored_cursor: int | None = None
    migrated_inbox: tuple[str, int] | None = None  # `inbox_id` and last cursor under dd29bf4.
    boot_ids: tuple[str, ...] = ()  # Of this disk's last 64 boots, oldest first.
    recovered_cells: tuple[CellName, ...] = ()  # At this boot, from after a restored database.
    received_airtime_s: float = 0  # Of the frames that it has decoded since its boot.
    transmitted_airtime_s: float = 0
    has_call_ids: bool = False  # A node of 0.5.0 or earlier leaves `NodeView.calls` empty.


class CellWrite(Struct, frozen=True, tag="cell_write"):
    """A version of one of the connected node's cells. `value` is what was stored."""

    cell: CellName | PlaceCellName
    value: str | dict[str, Any] | None  # None for a deleted place.
    version: Version
    state: CellState


class Confirmation(Struct, frozen=True):
    """How many of a message's recipients are known to have it in their inboxes."""

    confirmed_count: int
    recipient_count: int
    missing: tuple[str, ...]  # The names of the others.


class SentMessage(Struct, frozen=True, tag="sent_message"):
    message_id: str
    sent_at: float
    recipient: str
    text: str
    state: MessageState
    is_expired: bool = False  # It left this node's ring without a receipt or a confirmation.
    idempotency_key: str | None = None
    urgent: bool = False
    confirmation: Confirmation | None = None  # Of a message that was sent with `confirm`.
    is_recipient_unknown: bool = False  # It is pending, and no known node has that name.


class InboxMessage(Struct, frozen=True, tag="message"):
    cursor: int
    received_at: float
    message_id: str
    sender: str
    sender_address: int
    recipient: str  # "#channel" or the connected node's name.
    text: str
    sent_at: float | None = None  # `received_at` less `delay_s` in real time; None if unknown.
    delay_s: float | None = None  # An upper bound on the time from send to delivery.
    is_late: bool = False  # It follows its own gap notice, or a later message of its sender.
    is_order_unknown: bool = False  # Its sender lost a disk, so it may be late or the newest.
    ordinal: int = 0  # Counts this disk's entries from 1, without gaps.
    urgent: bool = False
    confirm: bool = False  # The node confirms it by itself.
    position: Position | None = None  # Of an urgent message's sender, at the send.


class InboxGap(Struct, frozen=True, tag="gap"):
    """Whatever was addressed to this node in a range of one session's messages was missed.

    With `is_reset` the range is empty: the sender lost its disk before or after session
    `session_id`, so an unknown number of its earlier messages may be lost or may still arrive.
    """

    cursor: int
    received_at: float
    sender: str
    sender_address: int
    session_id: int
    first_number: int  # 0 stands for 1, and also covers the sender's earlier sessions.
    last_number: int  # Inclusive. Numbers may skip values, so the range gives no message count.
    is_reset: bool = False
    ordinal: int = 0

    def describe_range(self) -> str:
        suffix = "" if self.first_number else " and possibly some from before a restart"
        return f"{self.first_number or 1} to {self.last_number}{suffix}"


InboxItem = InboxMessage | InboxGap
# Released clients fail on any other type, so API version 1 can gain only fields.
Change = NodeView | InboxMessage | InboxGap | SentMessage | CellWrite


class RosterEntry(Struct, frozen=True):
    """One radio, as the connected node knows it."""

    address: int
    name: str
    roster_name: str | None
    kind: str
    channels: tuple[str, ...]
    state: Literal["member", "walk_in", "revoked"]
    is_pending: bool  # This node signed a change of it, and no other is known to hold that.
    version: int = 0  # It differs for each change of the name or channels; 0 before the first.
    stamp: int = 0  # Of the last of those changes, in milliseconds of the mesh clock.


class Roster(Struct, frozen=True):
    entries: list[RosterEntry]  # In address order.
    key_switch_in_s: float  # Until the last revocation replaces the network key, or 0.
    exposed_names: tuple[str, ...]  # Revoked concurrently: two together can derive that key.


class NodeProcess(Struct, frozen=True):
    """One node as the launcher sees it."""

    name: str
    state: Literal["running", "stopped", "unreachable"]
    pid: int | None
    host: str | None  # None for the launcher's machine.
    partition: int  # 0 is the main group.


class TransmissionCounts(Struct):
    """Transmit requests since the channel process started, by how late they reached it."""

    on_time: int = 0  # Placed within 1 ms of the requested time.
    shifted: int = 0
    dropped: int = 0


class MeshStatus(Struct, frozen=True):
    scenario: str
    protocol: str
    speed: float
    mesh_time_s: float
    channel_pid: int | None
    transmission_counts: TransmissionCounts
    nodes: list[NodeProcess]
    overload_warning: str | None = None  # Set while a machine is too slow for the mesh.

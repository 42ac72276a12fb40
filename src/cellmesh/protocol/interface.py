"""The contract between a node and its host. All times are the node's monotonic microseconds."""

import random
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from enum import StrEnum
from typing import NamedTuple, Protocol, runtime_checkable

from cellmesh.protocol.calls import CallValue
from cellmesh.protocol.effects import Effects
from cellmesh.protocol.places import PlaceValue
from cellmesh.protocol.provisioning import Member, Provisioning
from cellmesh.protocol.values import CellCopy, MessageId


class OwnerState(StrEnum):
    ALIVE = "alive"
    CATCHING_UP = "catching_up"  # No cell is proven current, and the owner is not known gone.
    GONE = "gone"


class WriteState(StrEnum):
    PENDING = "pending"
    ACKNOWLEDGED = "acknowledged"
    SUPERSEDED = "superseded"  # Latest-value cells only.
    DELIVERED = "delivered"  # Direct messages, and those that every recipient has confirmed.


@dataclass(frozen=True, slots=True)
class CellView:
    copy: CellCopy
    value_age_us: int | None  # An upper bound on the time since the write; None if unknown.


@dataclass(frozen=True, slots=True)
class OwnerView:
    member: Member
    state: OwnerState
    last_heard_age_us: int | None
    cells: Mapping[int, CellView]  # The readable cells, by `CellCopy.kind`.
    # Every stored value that is not readable: a gone owner's, and one that a restarted reader
    # cannot yet vouch for. Each is the newest version that the node holds.
    last_known: Mapping[int, CellView] = field(default_factory=dict)
    has_shut_down: bool = False  # The owner is gone by a clean shutdown, not by silence.
    # Its shutdown notice names a status or display name that this node does not have yet.
    is_last_write_missing: bool = False
    is_reader_isolated: bool = False  # This node hears nobody, so its gone report says little.
    roster_name: str | None = None  # The administrator's. `member` keeps the provisioned name.
    is_revoked: bool = False
    calls: tuple[CallValue, ...] = ()  # All that the node holds, readable or not, oldest first.
    omitted_call_count: int = 0  # At least so many ended calls are older.
    # The held emergency cell, if it is cleared although an active call is listed in its stead.
    withheld_clear: CellView | None = None


class ConfirmationView(NamedTuple):
    """The addresses of a message's known recipients, ascending."""

    confirmed: tuple[int, ...]
    missing: tuple[int, ...]


@dataclass(frozen=True, slots=True)
class BootContext:
    """The monotonic clock reads 0 at boot."""

    provisioning: Provisioning
    stored_records: Mapping[str, bytes]
    rng: random.Random  # Fresh for each boot.
    wall_clock_s: float
    options: Mapping[str, str]  # Protocol switches; an unknown key raises ValueError.


class MeshNode(Protocol):
    """A sans-I/O node. After construction and after each input, the host calls `take_effects`.

    Only `handle_timer` and `handle_carrier_sense` request a transmission or carrier sense.
    Writes raise `WriteRefusedError`.
    """

    next_deadline_us: int
    """When the host must call `handle_timer`. A value in the past means at once."""

    reaction_delay_us: int
    """Lookahead for the host. A frame that arrives at time t does not move `next_deadline_us`
    below min(its value before, t + `reaction_delay_us`). Only `handle_timer` lowers this."""

    rejected_frame_count: int
    """Frames dropped as forged, replayed or malformed."""

    def take_effects(self) -> Effects | None:
        """Return the effects since the last call, or None if there are none."""

    def handle_timer(self, now_us: int) -> None: ...

    def handle_carrier_sense(self, now_us: int, is_busy: bool) -> None: ...

    def receive_frame(self, arrival_us: int, payload: bytes, rssi_dbm: int) -> bool:
        """Take a frame whose last symbol arrived at `arrival_us`; return whether it is accepted.

        `arrival_us` precedes the time of the previous input if the frame arrived during a sync.
        """

    def write_position(self, now_us: int, latitude: float, longitude: float) -> CellCopy:
        """Return the stored version, which is the previous one if the write changes nothing."""

    def write_telemetry(
        self, now_us: int, battery_percent: int, temperature_c: int
    ) -> CellCopy: ...

    def write_status(self, now_us: int, text: str) -> CellCopy: ...

    def write_display_name(self, now_us: int, text: str) -> CellCopy: ...

    def send_message(self, now_us: int, recipient: str, text: str) -> MessageId:
        """Append to the ring. `recipient` is "#channel" or a node's provisioned name."""

    def begin_shutdown(self, now_us: int) -> None:
        """End the session; `ShutdownCompleted` follows within 30 s."""

    def list_owners(self, now_us: int) -> list[OwnerView]:
        """Return every known node, this one included, in address order."""

    def get_owner(self, now_us: int, address: int) -> OwnerView | None: ...

    def get_message_state(self, message_id: MessageId) -> WriteState | None:
        """Return the state of a message of this node.

        For one that has left the ring, return None, or DELIVERED while its receipt is held.
        """


@runtime_checkable
class AlertingNode(Protocol):
    """Optional additions to `MeshNode`. Without them, a flagged message is sent like any other."""

    def send_flagged_message(
        self, now_us: int, recipient: str, text: str, is_urgent: bool, needs_confirmation: bool
    ) -> MessageId: ...

    def write_emergency(
        self, now_us: int, text: str | None, call_id: str | None = None
    ) -> CellCopy:
        """Raise a new call. A `text` of None clears the call of `call_id`, or else every call."""

    def get_confirmation(self, message_id: MessageId) -> ConfirmationView | None:
        """Return None unless the message is in this node's ring and needs confirmation."""


@runtime_checkable
class PlacePublishingNode(Protocol):
    """An optional addition to `MeshNode`."""

    def write_place(self, now_us: int, index: int, place: PlaceValue | None) -> CellCopy:
        """Write the cell of kind `PLACE_KINDS[index]`. A `place` of None deletes it."""


NodeFactory = Callable[[BootContext], MeshNode]

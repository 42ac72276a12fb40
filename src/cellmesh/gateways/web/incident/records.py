"""The incident log's records. Timestamps are real Unix times."""

from collections.abc import Iterable
from typing import Literal, NamedTuple

from msgspec import Struct

from cellmesh.client.model import Place, Position, Version
from cellmesh.gateways.web.health import Cadence

EventKind = Literal[
    "urgent_message",
    "emergency",
    "emergency_cleared",
    "status",
    "gone",
    "shut_down",
    "revoked",
    "returned",
    "roster",
    "place",
    "place_deleted",
]
Outage = Literal["unrecorded", "cut_off", "partial"]


class RosterFields(Struct, frozen=True):
    roster_name: str | None
    channels: tuple[str, ...]


class RosterChange(Struct, frozen=True):
    old: RosterFields | None  # None if the radio has joined the mesh.
    new: RosterFields
    version: int = 0  # Of the node's `RosterEntry`.


class Event(Struct, frozen=True):
    """An urgent message and an emergency are alarms."""

    key: str
    kind: EventKind
    name: str  # Of the radio.
    seen_at: float
    text: str = ""
    written_at: float | None = None  # The earliest time at which the radio can have written it.
    position: Position | None = None
    version: tuple[int, int] = (0, 0)  # The epoch and sequence of a status or an emergency cell.
    acknowledged_at: float | None = None
    dismissed_at: float | None = None
    ended_at: float | None = None  # When the node first showed that the call had ended.
    place: Place | None = None
    address: int | None = None  # Of an alarm's radio.
    call_id: str | None = None  # Of an emergency.
    fix_at: float | None = None  # Of an emergency's `position`, if it is known.
    is_reopened: bool = False  # The call has an earlier event, which was dismissed.
    is_converted: bool = False  # Format 1 stored it, and `call_id` is derived from `text`.
    roster_change: RosterChange | None = None
    next_call_id: str | None = None  # Of the later call that arrived before this one, if any.

    def is_active_emergency(self) -> bool:
        return self.kind == "emergency" and self.ended_at is None and self.dismissed_at is None

    def is_unacknowledged(self) -> bool:
        return self.kind in ("urgent_message", "emergency") and self.acknowledged_at is None


class Fix(NamedTuple):
    address: int
    seen_at: float
    fix_at: float | None  # None if the node could not date it.
    latitude: float
    longitude: float


class Contact(NamedTuple):
    """A radio's state from `seen_at` until its next record."""

    address: int
    seen_at: float
    state: str
    heard_at: int | None  # None if it is unknown, or too recent for the radio to be overdue.


class Conditions(Struct, frozen=True):
    """What the page needs, besides a `Contact`, to tell whether a radio is in contact."""

    outage: Outage | None
    speed: float
    radios: Cadence = Cadence()
    repeaters: Cadence = Cadence()


class Period(Struct, frozen=True):
    """A time throughout which the gateway polled its node."""

    start_time: float
    end_time: float
    conditions: Conditions


def get_order(version: Version | None) -> tuple[int, int]:
    return (version.epoch, version.sequence) if version else (0, 0)


def list_place_periods(events: Iterable[Event]) -> list[tuple[Event, float | None]]:
    """Return each event that publishes a place, with the time of its next change or deletion."""
    periods: list[tuple[Event, float | None]] = []
    open_indexes: dict[tuple[str, int], int] = {}  # Into `periods`, by owner and `place_id`.
    for event in events:
        if event.place is None:
            continue
        key = (event.name, event.place.place_id)
        if (index := open_indexes.pop(key, None)) is not None:
            periods[index] = (periods[index][0], event.seen_at)
        if event.kind == "place":
            open_indexes[key] = len(periods)
            periods.append((event, None))
    return periods

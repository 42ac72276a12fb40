"""Client writes as values, so that a host can queue them and a socket can carry them."""

import msgspec

from cellmesh.protocol.places import PlaceValue
from cellmesh.protocol.roster_interface import RosterChange


class _Write(msgspec.Struct, frozen=True, array_like=True, tag=True):
    pass


class PositionWrite(_Write, frozen=True):
    latitude: float
    longitude: float


class TelemetryWrite(_Write, frozen=True):
    battery_percent: int
    temperature_c: int


class StatusWrite(_Write, frozen=True):
    text: str


class DisplayNameWrite(_Write, frozen=True):
    text: str


class EmergencyWrite(_Write, frozen=True):
    text: str | None  # None clears the emergency.
    call_id: str | None = None  # Of the call that a clear ends.


class PlaceWrite(_Write, frozen=True):
    index: int  # In `PLACE_KINDS`.
    place: PlaceValue | None  # None deletes the place.


class MessageSend(_Write, frozen=True):
    recipient: str  # "#channel" or a node's name.
    text: str
    is_urgent: bool = False
    needs_confirmation: bool = False


class RosterWrite(_Write, frozen=True):
    change: RosterChange


CellWrite = (
    PositionWrite | TelemetryWrite | StatusWrite | DisplayNameWrite | EmergencyWrite | PlaceWrite
)
Write = CellWrite | MessageSend | RosterWrite

"""What the page knows of one radio: the node's newest values, and when they were written."""

import time
from typing import Any

import msgspec
from msgspec import Struct
from msgspec.structs import astuple, replace

from cellmesh.client.model import Cell, LateCells, NodeView, Position, Version
from cellmesh.gateways.presentation import convert_age_to_timestamp

GONE_TIMEOUT_S = 900
MAX_REQUEST_LATENCY_S = 0.25  # A timestamp that advances less is not worth a disk write.


class Sighting(Struct):
    """Timestamps are real Unix times. None means unknown."""

    address: int
    name: str
    kind: str = "handheld"
    channels: tuple[str, ...] = ()
    state: str = "catching_up"
    heard_at: float | None = None
    display_name: str | None = None
    latitude: float | None = None
    longitude: float | None = None
    fix_at: float | None = None
    battery_percent: int | None = None
    temperature_c: int | None = None
    status: str | None = None
    # Mesh seconds to add to an age, for the time that passed at a higher speed than the present.
    heard_offset_s: float = 0
    fix_offset_s: float = 0
    # The event may precede its timestamp: the clock may have gone back in a reboot, or `fix_at` is
    # when the page first saw a position that the node cannot date.
    is_heard_age_minimum: bool = False
    is_fix_age_minimum: bool = False
    # Real seconds that reboots subtracted from a timestamp. A forward step of the clock adds them.
    heard_shift_s: float = 0
    fix_shift_s: float = 0
    status_version: Version | None = None
    position_version: Version | None = None
    is_status_readable: bool = False  # Otherwise it is a last known value.
    is_position_readable: bool = False
    # Another value that a restored node lists, from another session and without a higher version.
    conflicting_status: str | None = None
    conflicting_position: Position | None = None
    has_shut_down: bool = False  # These three are as in `NodeView`, and only set while gone.
    is_last_write_missing: bool = False
    is_reader_isolated: bool = False
    is_gone_report_outdated: bool = False  # The node's is from a backup, and precedes `heard_at`.
    roster_name: str | None = None
    is_revoked: bool = False
    earlier_roster_names: tuple[str, ...] = ()
    is_fix_age_maximum: bool = False  # `fix_at` is that of an earlier position.

    @property
    def position(self) -> Position | None:
        if self.latitude is None or self.longitude is None:
            return None
        return Position(self.latitude, self.longitude)

    def get_exact_fix_time(self) -> float | None:
        return None if self.is_fix_age_minimum or self.is_fix_age_maximum else self.fix_at

    def compute_heard_age_s(self, now: float, speed: float) -> float:
        """Return mesh seconds, or 0 if `heard_at` is unknown."""
        return (now - self.heard_at) * speed + self.heard_offset_s if self.heard_at else 0


class _CellOrigin(Struct):
    version: Version


class _UnverifiedValues(Struct):
    """In a record of `f06650b`, the values that the node held but had not shown."""

    unverified_status: str | None = None
    unverified_position: Position | None = None
    unverified_status_origin: _CellOrigin | None = None
    unverified_position_origin: _CellOrigin | None = None


def decode_sighting(record: str) -> Sighting:
    """Decode a stored record of any release."""
    sighting = msgspec.json.decode(record, type=Sighting)
    values = msgspec.json.decode(record, type=_UnverifiedValues)
    if values.unverified_status is not None:
        origin = values.unverified_status_origin
        sighting.conflicting_status, sighting.status = sighting.status, values.unverified_status
        sighting.status_version = origin.version if origin else None
    if values.unverified_position is not None:
        origin = values.unverified_position_origin
        sighting.conflicting_position = sighting.position
        _set_position(sighting, values.unverified_position, None)
        sighting.position_version = origin.version if origin else None
    return sighting


def merge_view(
    previous: Sighting,
    view: NodeView,
    speed: float,
    request_time_s: float,
    is_node_up_to_date: bool = True,
) -> Sighting:
    """Return `previous` with the values of `view`, which is the node's present one.

    A logged value stays only if the node has none, or has lost it with its disk.
    """
    sighting = replace(
        previous,
        name=view.name,
        kind=view.kind,
        channels=view.channels,
        roster_name=view.roster_name,
        is_revoked=view.is_revoked,
    )
    if previous.roster_name and previous.roster_name != view.roster_name:
        names = (*previous.earlier_roster_names, previous.roster_name)
        sighting.earlier_roster_names = tuple(dict.fromkeys(names))
    _merge_state(sighting, view, speed, request_time_s)
    last_known = view.last_known or LateCells()

    def is_current(cell: Cell[Any], readable: Cell[Any] | None, logged: Version | None) -> bool:
        # Out of contact, a restored node reads its own cells from its backup, without an age.
        is_confirmed = cell is readable and (is_node_up_to_date or cell.age_s is not None)
        return is_confirmed or cell.version == logged or _is_newer(cell.version, logged)

    if display_name := last_known.display_name or view.display_name:
        sighting.display_name = display_name.value
    if telemetry := last_known.telemetry or view.telemetry:
        sighting.battery_percent, sighting.temperature_c = astuple(telemetry.value)
    if status := last_known.status or view.status:
        if is_current(status, view.status, previous.status_version):
            sighting.status, sighting.status_version = status.value, status.version
        is_conflict = _is_conflict(status, sighting.status, sighting.status_version)
        sighting.conflicting_status = status.value if is_conflict else None
    if position := last_known.position or view.position:
        if is_current(position, view.position, previous.position_version):
            fix_at = None
            if position.age_s is not None:
                fix_at = convert_age_to_timestamp(position.age_s, speed, request_time_s)
            _set_position(sighting, position.value, fix_at)
            sighting.position_version = position.version
        is_conflict = _is_conflict(position, sighting.position, sighting.position_version)
        sighting.conflicting_position = position.value if is_conflict else None
    sighting.is_status_readable = bool(view.status and view.status.value == sighting.status)
    sighting.is_position_readable = bool(view.position and view.position.value == sighting.position)
    return sighting


def merge_streamed_view(previous: Sighting, view: NodeView) -> Sighting:
    """Take only a newer status or position, and no age: `view` may have waited in a buffer."""
    sighting, last_known = replace(previous), view.last_known or LateCells()
    status, position = last_known.status or view.status, last_known.position or view.position
    if status and _is_newer(status.version, previous.status_version):
        sighting.status, sighting.status_version = status.value, status.version
    if position and _is_newer(position.version, previous.position_version):
        _set_position(sighting, position.value, None)
        sighting.position_version = position.version
    return sighting


def _merge_state(sighting: Sighting, view: NodeView, speed: float, request_time_s: float) -> None:
    has_new_evidence = False
    if view.last_heard_s is not None:
        heard_at = convert_age_to_timestamp(view.last_heard_s, speed, request_time_s)
        is_later = _is_later(heard_at, sighting.heard_at)
        has_new_evidence = is_later and view.last_heard_s < GONE_TIMEOUT_S
        if is_later or sighting.is_heard_age_minimum:
            sighting.heard_at, sighting.heard_shift_s = heard_at, 0
            sighting.heard_offset_s, sighting.is_heard_age_minimum = 0, False
    if (sighting.state, view.state) == ("gone", "catching_up") and not has_new_evidence:
        return  # The node has restarted, and knows nothing newer than the log.
    is_outdated = view.state == "gone" and sighting.is_gone_report_outdated
    sighting.state = "catching_up" if is_outdated else view.state
    is_gone = sighting.state == "gone"
    # A wiped node reports a radio that it has never heard as silent.
    is_shutdown_logged = sighting.has_shut_down and view.last_heard_s is None
    if not (is_gone and is_shutdown_logged) or view.has_shut_down:
        sighting.has_shut_down = is_gone and view.has_shut_down
        sighting.is_last_write_missing = is_gone and view.is_last_write_missing
    sighting.is_reader_isolated = is_gone and view.is_reader_isolated


def _set_position(sighting: Sighting, position: Position, fix_at: float | None) -> None:
    """Without `fix_at`, the time of the previous fix is the earliest that this one can have."""
    has_moved = position != sighting.position
    sighting.latitude, sighting.longitude = astuple(position)
    if fix_at is not None:
        is_undated = has_moved or sighting.get_exact_fix_time() is None
        if not (is_undated or _is_later(fix_at, sighting.fix_at)):
            return
    elif sighting.fix_at is not None and not (has_moved and sighting.is_fix_age_minimum):
        sighting.is_fix_age_maximum |= has_moved
        return
    sighting.fix_at, sighting.is_fix_age_minimum = fix_at or time.time(), fix_at is None
    sighting.fix_shift_s = sighting.fix_offset_s = 0
    sighting.is_fix_age_maximum = False


def _is_newer(version: Version, other: Version | None) -> bool:
    return other is None or (version.epoch, version.sequence) > (other.epoch, other.sequence)


def _is_conflict(cell: Cell[Any], value: object, version: Version | None) -> bool:
    is_same_session = version is not None and cell.version.session_id == version.session_id
    return cell.value != value and not is_same_session


def _is_later(timestamp: float, previous: float | None) -> bool:
    """The later timestamp is kept: an age is an upper bound, and is looser after a restart."""
    return previous is None or timestamp > previous + MAX_REQUEST_LATENCY_S

"""The page's own log: the last known values of each radio, kept after its cells are gone."""

import contextlib
import itertools
import logging
import sqlite3
import time
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

import msgspec
from msgspec import Struct

from cellmesh.client.model import Cell, LateCells, NodeInfo, NodeView, Position, Version
from cellmesh.errors import InputError
from cellmesh.gateways.presentation import convert_age_to_timestamp
from cellmesh.protocol.cells.replica import GONE_TIMEOUT_US

FORMAT_VERSION = 1
BOOT_ID_PATH = Path("/proc/sys/kernel/random/boot_id")
MAX_REQUEST_LATENCY_S = 0.25  # A timestamp that advances less is not worth a disk write.
MIN_CLOCK_STEP_S = 1
MAX_SESSION_COUNT = 16

logger = logging.getLogger(__name__)


class CellOrigin(Struct, frozen=True):
    version: Version
    boot_id: str | None  # Of the node, when it last listed the cell.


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
    # The timestamp precedes a reboot, in which the clock may have gone back by an unknown step.
    is_heard_age_minimum: bool = False
    is_fix_age_minimum: bool = False
    # Real seconds that reboots subtracted from a timestamp. A forward step of the clock adds them.
    heard_shift_s: float = 0
    fix_shift_s: float = 0
    status_version: Version | None = None
    position_version: Version | None = None
    # The node's `unverified_cells`, where they differ from the values above.
    unverified_status: str | None = None
    unverified_position: Position | None = None
    unverified_status_origin: CellOrigin | None = None
    unverified_position_origin: CellOrigin | None = None
    session_ids: tuple[int, ...] = ()  # Of the last statuses and positions, by first appearance.
    is_gone_report_outdated: bool = False  # The node's is from a backup, and precedes `heard_at`.

    def compute_heard_age_s(self, now: float, speed: float) -> float:
        """Return mesh seconds, or 0 if `heard_at` is unknown."""
        return (now - self.heard_at) * speed + self.heard_offset_s if self.heard_at else 0


def merge_view(
    previous: Sighting,
    view: NodeView,
    speed: float,
    request_time_s: float,
    boot_ids: Sequence[str] = (),
) -> Sighting:
    """Return `previous` with every value that is readable in `view` replaced."""
    sighting = msgspec.structs.replace(
        previous, kind=view.kind, channels=view.channels, state=view.state
    )
    has_new_evidence = False
    if view.last_heard_s is not None:
        heard_at = convert_age_to_timestamp(view.last_heard_s, speed, request_time_s)
        is_later = _is_later(heard_at, previous.heard_at)
        has_new_evidence = is_later and view.last_heard_s * 1e6 < GONE_TIMEOUT_US
        if is_later or previous.is_heard_age_minimum:
            sighting.heard_at, sighting.heard_shift_s = heard_at, 0
            sighting.heard_offset_s, sighting.is_heard_age_minimum = 0, False
    if (previous.state, view.state) == ("gone", "catching_up") and not has_new_evidence:
        sighting.state = "gone"  # The node has restarted, and knows nothing newer than the log.
    if view.state == "gone" and previous.is_gone_report_outdated:
        sighting.state = "catching_up"
    # After its boot, a node shows an owner as alive before it can vouch for every cell.
    if view.display_name:
        sighting.display_name = view.display_name.value
    if view.status:
        sighting.status, sighting.status_version = view.status.value, view.status.version
    if view.position:
        sighting.position_version = view.position.version
        sighting.latitude, sighting.longitude = msgspec.structs.astuple(view.position.value)
        if (sighting.latitude, sighting.longitude) != (previous.latitude, previous.longitude):
            sighting.fix_at = None
        if view.position.age_s is not None:
            fix_at = convert_age_to_timestamp(view.position.age_s, speed, request_time_s)
            if _is_later(fix_at, sighting.fix_at) or previous.is_fix_age_minimum:
                sighting.fix_at, sighting.fix_shift_s = fix_at, 0
                sighting.fix_offset_s, sighting.is_fix_age_minimum = 0, False
    if view.telemetry:
        sighting.battery_percent = view.telemetry.value.battery_percent
        sighting.temperature_c = view.telemetry.value.temperature_c
    _merge_unverified_cells(sighting, view, boot_ids)
    return sighting


def _merge_unverified_cells(sighting: Sighting, view: NodeView, boot_ids: Sequence[str]) -> None:
    """Keep each value until `view` has a later cell of its kind, since the node may lose it."""
    cells, boot_id = view.unverified_cells or LateCells(), boot_ids[-1] if boot_ids else None
    for each in view.status, view.position, cells.status, cells.position:
        if each and each.version.session_id not in sighting.session_ids:
            session_ids = (*sighting.session_ids, each.version.session_id)
            sighting.session_ids = session_ids[-MAX_SESSION_COUNT:]

    def is_outdated(cell: Cell[Any], origin: CellOrigin | None, logged: Version | None) -> bool:
        if origin is None:  # Earlier releases stored none.
            return view.state != "alive" and cell.version == logged
        # A wiped owner's later cell can have a lower epoch, so this needs evidence of a restore.
        # A backup of the running node has the boot, but lists a session that this log saw earlier.
        earlier_ids = itertools.takewhile(origin.version.session_id.__ne__, sighting.session_ids)
        is_restored = origin.boot_id not in boot_ids or (
            origin.boot_id != boot_id and cell.version.session_id in earlier_ids
        )
        is_other_session = cell.version.session_id != origin.version.session_id
        if is_restored and is_other_session and view.state != "alive":
            return cell.version.epoch <= origin.version.epoch
        return _is_earlier_in_session(cell.version, origin.version)

    status, version = cells.status or view.status, sighting.status_version
    if status and not is_outdated(status, sighting.unverified_status_origin, version):
        if status.value == sighting.status or _is_earlier_in_session(status.version, version):
            sighting.unverified_status = sighting.unverified_status_origin = None
        else:
            sighting.unverified_status = status.value
            sighting.unverified_status_origin = CellOrigin(status.version, boot_id)
    position, version = cells.position or view.position, sighting.position_version
    if position and not is_outdated(position, sighting.unverified_position_origin, version):
        coordinates = (sighting.latitude, sighting.longitude)
        is_logged = msgspec.structs.astuple(position.value) == coordinates
        if is_logged or _is_earlier_in_session(position.version, version):
            sighting.unverified_position = sighting.unverified_position_origin = None
        else:
            sighting.unverified_position = position.value
            sighting.unverified_position_origin = CellOrigin(position.version, boot_id)


def _is_earlier_in_session(version: Version, other: Version | None) -> bool:
    return (
        other is not None
        and version.session_id == other.session_id
        and version.sequence < other.sequence
    )


def _has_restored_status(previous: Sighting, own_view: NodeView) -> bool:
    """Return whether the node's status is from a backup that precedes the logged status.

    A boot raises the epoch unless the disk was replaced. A status written since has an age.
    """
    status, logged_version = own_view.status, previous.status_version
    if status is None or logged_version is None or status.age_s is not None:
        return False
    is_other_session = status.version.session_id != logged_version.session_id
    return is_other_session and status.version.epoch <= logged_version.epoch


def _is_later(timestamp: float, previous: float | None) -> bool:
    """The later timestamp is kept: an age is an upper bound, and is looser after a restart."""
    return previous is None or timestamp > previous + MAX_REQUEST_LATENCY_S


def _shift_timestamps(sighting: Sighting, step_s: float) -> Sighting:
    heard_at, fix_at = (each and each + step_s for each in (sighting.heard_at, sighting.fix_at))
    return msgspec.structs.replace(sighting, heard_at=heard_at, fix_at=fix_at)


def _apply_reboot_step(sighting: Sighting, step_s: float) -> Sighting:
    """Add `step_s` to each timestamp. A positive step only reverts earlier negative ones."""
    heard_step_s = min(step_s, sighting.heard_shift_s)
    fix_step_s = min(step_s, sighting.fix_shift_s)
    return msgspec.structs.replace(
        sighting,
        heard_at=sighting.heard_at and sighting.heard_at + heard_step_s,
        fix_at=sighting.fix_at and sighting.fix_at + fix_step_s,
        heard_shift_s=sighting.heard_shift_s - heard_step_s,
        fix_shift_s=sighting.fix_shift_s - fix_step_s,
    )


def _add_age_offsets(sighting: Sighting, speed_decrease: float) -> Sighting:
    now = time.time()
    heard_s, fix_s = (now - (each or now) for each in (sighting.heard_at, sighting.fix_at))
    return msgspec.structs.replace(
        sighting,
        heard_offset_s=sighting.heard_offset_s + heard_s * speed_decrease,
        fix_offset_s=sighting.fix_offset_s + fix_s * speed_decrease,
    )


def _adjust_for_reboot(sightings: dict[int, Sighting], stored_at: float) -> dict[int, Sighting]:
    """The clock has gone back by at least as much as the log is ahead of it."""
    timestamps = (
        value or 0 for each in sightings.values() for value in (each.heard_at, each.fix_at)
    )
    step_s = time.time() - max([stored_at, *timestamps])
    return {
        address: msgspec.structs.replace(
            _apply_reboot_step(sighting, step_s), is_heard_age_minimum=True, is_fix_age_minimum=True
        )
        for address, sighting in sightings.items()
    }


def _read_clock_offset_s() -> float:
    return time.time() - time.monotonic()


def _read_boot_id() -> str | None:
    """Identify the origin of `time.monotonic`. Return None on a system other than Linux."""
    try:
        return BOOT_ID_PATH.read_text()
    except OSError:
        return None


class SightingLog:
    """One thread records. Any thread may read `speed` and `sightings`, which is never mutated."""

    def __init__(self, path: Path, own_address: int | None = None) -> None:
        self._path = path
        self._own_address = own_address
        self.node_boot_ids: tuple[str, ...] = ()  # See `NodeInfo`.
        self._alive_addresses: set[int] = set()  # Polled alive, and no gone report since.
        # Polled as catching up in this boot of the node, so a gone report that follows is new.
        self._unreported_addresses: set[int] = set()
        self._is_status_recovered = False  # The node's own, from after its restored database.
        self._has_unstored_changes = False
        self._boot_id = _read_boot_id()
        try:
            with self._open_database() as database:
                records, settings = _read_tables(database)
            sightings = {
                address: msgspec.json.decode(record, type=Sighting)
                for address, record in records.items()
            }
        except (OSError, sqlite3.Error, msgspec.DecodeError) as error:
            raise InputError(
                f"cannot read the page's log {path}: {error}; move it to start an empty one"
            ) from error
        self.speed: float = settings.get("speed", 1.0)
        clock_offset_s = _read_clock_offset_s()
        if self._boot_id and settings.get("boot_id") == self._boot_id:
            clock_offset_s = settings.get("clock_offset_s", clock_offset_s)
        else:
            sightings = _adjust_for_reboot(sightings, settings.get("stored_at", 0))
        self._state = sightings, clock_offset_s

    @property
    def sightings(self) -> dict[int, Sighting]:
        """By address. Ages continue if the clock is set back, or corrected after a reboot."""
        sightings, clock_offset_s = self._state
        step_s = _read_clock_offset_s() - clock_offset_s
        if abs(step_s) < MIN_CLOCK_STEP_S:
            return sightings
        apply_step = _shift_timestamps if step_s < 0 else _apply_reboot_step
        return {address: apply_step(sighting, step_s) for address, sighting in sightings.items()}

    def record_connection(self, info: NodeInfo) -> None:
        if self.node_boot_ids and self.node_boot_ids[-1] in info.boot_ids[:-2]:
            self._alive_addresses.clear()  # A boot that this log missed may have made a report.
        if info.boot_ids != self.node_boot_ids:
            self._unreported_addresses.clear()
        self.node_boot_ids = info.boot_ids
        self._is_status_recovered = "status" in info.recovered_cells

    def record_gone_report(self, address: int) -> None:
        """Call for a new report in the stream. The node may restart before the next poll."""
        self._alive_addresses.discard(address)
        sightings = self.sightings
        if address in sightings and sightings[address].is_gone_report_outdated:
            sighting = msgspec.structs.replace(sightings[address], is_gone_report_outdated=False)
            self._state = sightings | {address: sighting}, _read_clock_offset_s()

    def record_views(
        self,
        views: list[NodeView],
        speed: float,
        request_time_s: float | None = None,
        uptime_s: float = 0,
    ) -> None:
        """The ages count from `request_time_s`, of `time.monotonic`; by default from now.

        `uptime_s` is the node's, in mesh seconds.
        """
        # A restarted node does not list a walk-in radio until it hears from it again.
        sightings = {
            address: sighting
            if sighting.state == "gone"
            else msgspec.structs.replace(sighting, state="catching_up")
            for address, sighting in self.sightings.items()
        }
        if speed < self.speed:  # After an increase, the ages are still upper bounds.
            sightings = {
                address: _add_age_offsets(sighting, self.speed - speed)
                for address, sighting in sightings.items()
            }
            self._state = sightings.copy(), _read_clock_offset_s()  # Before readers see `speed`.
        self.speed = speed
        for address in sightings.keys() - {view.address for view in views}:
            # Before its boot, the node may have heard the radio later than the log says.
            age_s = sightings[address].compute_heard_age_s(time.time(), speed) or uptime_s
            if min(age_s, uptime_s) * 1e6 >= GONE_TIMEOUT_US:
                sightings[address] = msgspec.structs.replace(sightings[address], state="gone")
        self._alive_addresses.update(view.address for view in views if view.state == "alive")
        self._unreported_addresses.update(
            view.address for view in views if view.state == "catching_up"
        )
        for view in views:
            if previous := sightings.get(view.address):
                is_outdated = self._is_gone_report_outdated(previous, view)
                sightings[view.address] = msgspec.structs.replace(
                    previous, is_gone_report_outdated=is_outdated
                )
        self._merge_views(sightings, views, request_time_s or time.monotonic())
        self.store_changes()

    def record_view(self, view: NodeView, request_time_s: float) -> None:
        """The change stays in memory until `store_changes` or `record_views`."""
        self._merge_views(dict(self.sightings), [view], request_time_s)

    def store_changes(self) -> None:
        if not self._has_unstored_changes:
            return
        self._has_unstored_changes = False
        try:
            self._store_log()
        except (OSError, sqlite3.Error, InputError) as error:
            logger.warning("Cannot write %s; retrying at the next update: %s", self._path, error)

    def _is_gone_report_outdated(self, previous: Sighting, view: NodeView) -> bool:
        """A report from the node's disk has no age. This log would have seen a recent one made."""
        if view.state != "gone" or view.last_heard_s is not None or previous.state == "gone":
            return False
        if view.address in self._unreported_addresses:
            return False
        is_followed = previous.is_gone_report_outdated or view.address in self._alive_addresses
        age_s = previous.compute_heard_age_s(time.time(), self.speed)
        return is_followed and 0 < age_s * 1e6 < GONE_TIMEOUT_US

    def _merge_views(
        self, sightings: dict[int, Sighting], views: list[NodeView], request_time_s: float
    ) -> None:
        states = {address: sighting.state for address, sighting in sightings.items()}
        states |= {view.address: view.state for view in views}
        # In contact, the node's status is what others read, so the log must not hide it.
        is_isolated = all(states[each] != "alive" for each in states if each != self._own_address)
        for view in views:
            previous = sightings.get(view.address) or Sighting(view.address, view.name)
            is_restored = view.address == self._own_address and _has_restored_status(previous, view)
            newer_view = (
                msgspec.structs.replace(view, status=None)
                if is_restored and is_isolated and not self._is_status_recovered
                else view
            )
            sightings[view.address] = merge_view(
                previous, newer_view, self.speed, request_time_s, self.node_boot_ids
            )
        self._state = sightings, _read_clock_offset_s()
        self._has_unstored_changes = True

    @contextlib.contextmanager
    def _open_database(self) -> Iterator[sqlite3.Connection]:
        """Create whatever is missing: a restore of the data directory may replace the file."""
        self._path.parent.mkdir(mode=0o700, exist_ok=True)
        with contextlib.closing(sqlite3.connect(self._path, timeout=1)) as database, database:
            (version,) = database.execute("PRAGMA user_version").fetchone()
            if version not in (0, FORMAT_VERSION):
                raise InputError(
                    f"{self._path} has format_version={version}; "
                    f"this program supports format_version={FORMAT_VERSION}"
                )
            database.execute(
                "CREATE TABLE IF NOT EXISTS sightings (address INTEGER PRIMARY KEY, json TEXT)"
            )
            database.execute("CREATE TABLE IF NOT EXISTS settings (name TEXT PRIMARY KEY, value)")
            if version == 0:
                database.execute(f"PRAGMA user_version = {FORMAT_VERSION}")
            yield database

    def _store_log(self) -> None:
        with self._open_database() as database:
            stored_records, stored_settings = _read_tables(database)
            records = {
                address: msgspec.json.encode(sighting).decode()
                for address, sighting in self.sightings.items()
            }
            changed_rows = records.items() - stored_records.items()
            database.executemany("REPLACE INTO sightings VALUES (?, ?)", changed_rows)
            _, clock_offset_s = self._state
            settings = {"speed": self.speed, "boot_id": self._boot_id}
            if abs(clock_offset_s - stored_settings.get("clock_offset_s", 0)) >= MIN_CLOCK_STEP_S:
                settings["clock_offset_s"] = clock_offset_s
            if changed_rows:
                settings["stored_at"] = time.time()
            changed_settings = settings.items() - stored_settings.items()
            database.executemany("REPLACE INTO settings VALUES (?, ?)", changed_settings)


def _read_tables(database: sqlite3.Connection) -> tuple[dict[int, str], dict[str, Any]]:
    """Return the encoded sightings by address, and the settings under which they were stored."""
    settings = dict(database.execute("SELECT name, value FROM settings"))
    return dict(database.execute("SELECT address, json FROM sightings")), settings

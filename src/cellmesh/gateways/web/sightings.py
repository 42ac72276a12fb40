"""The page's own log: each radio's record, kept across restarts and steps of the clock."""

import logging
import sqlite3
import time
from pathlib import Path
from typing import Any

import msgspec

from cellmesh.client.model import NodeInfo, NodeView
from cellmesh.errors import InputError
from cellmesh.gateways.presentation import format_removed_name
from cellmesh.gateways.web.database import open_database
from cellmesh.gateways.web.radio_record import (
    GONE_TIMEOUT_S,
    Sighting,
    decode_sighting,
    merge_streamed_view,
    merge_view,
)

FORMAT_VERSION = 1
TABLE_DEFINITIONS = (
    "sightings (address INTEGER PRIMARY KEY, json TEXT)",
    "settings (name TEXT PRIMARY KEY, value)",
)
BOOT_ID_PATH = Path("/proc/sys/kernel/random/boot_id")
MIN_CLOCK_STEP_S = 1

logger = logging.getLogger(__name__)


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
            with open_database(self._path, FORMAT_VERSION, TABLE_DEFINITIONS) as database:
                records, settings = _read_tables(database)
            sightings = {address: decode_sighting(record) for address, record in records.items()}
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

    def rename_removed_radios(self, views: list[NodeView]) -> dict[int, str]:
        """Rename each unlisted radio whose name a listed one has. Return those names by address."""
        sightings, names = self.sightings.copy(), {view.name for view in views}
        unlisted = (sightings[each] for each in sightings.keys() - {v.address for v in views})
        old_names = {each.address: each.name for each in unlisted if each.name in names}
        for address, name in old_names.items():
            new_name = format_removed_name(name, address)
            sightings[address] = msgspec.structs.replace(sightings[address], name=new_name)
        self._set_sightings(sightings)
        return old_names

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
            if min(age_s, uptime_s) >= GONE_TIMEOUT_S:
                sightings[address] = msgspec.structs.replace(sightings[address], state="gone")
        self._alive_addresses.update(view.address for view in views if view.state == "alive")
        self._unreported_addresses.update(
            view.address for view in views if view.state == "catching_up"
        )
        is_up_to_date = self._is_status_recovered or any(
            view.state == "alive" and view.address != self._own_address for view in views
        )
        for view in views:
            previous = sightings.get(view.address) or Sighting(view.address, view.name)
            is_outdated = self._is_gone_report_outdated(previous, view)
            previous = msgspec.structs.replace(previous, is_gone_report_outdated=is_outdated)
            sightings[view.address] = merge_view(
                previous, view, speed, request_time_s or time.monotonic(), is_up_to_date
            )
        self._set_sightings(sightings)
        self.store_changes()

    def record_streamed_view(self, view: NodeView) -> None:
        """The change stays in memory until `store_changes` or `record_views`."""
        sightings = self.sightings
        previous = sightings.get(view.address) or Sighting(view.address, view.name)
        sighting = merge_streamed_view(previous, view)
        if view.state == "gone" and view.last_heard_s is not None:  # A new report.
            self._alive_addresses.discard(view.address)
            sighting.is_gone_report_outdated = False
        if sighting != previous:
            self._set_sightings(sightings | {view.address: sighting})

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
        return is_followed and 0 < age_s < GONE_TIMEOUT_S

    def _set_sightings(self, sightings: dict[int, Sighting]) -> None:
        self._state = sightings, _read_clock_offset_s()
        self._has_unstored_changes = True

    def _store_log(self) -> None:
        with open_database(self._path, FORMAT_VERSION, TABLE_DEFINITIONS) as database:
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

"""The page's own log: the last known values of each radio, kept after its cells are gone."""

import contextlib
import logging
import sqlite3
import time
from pathlib import Path

import msgspec
from msgspec import Struct

from cellmesh.client.model import NodeView
from cellmesh.errors import InputError
from cellmesh.gateways.presentation import convert_age_to_timestamp

FORMAT_VERSION = 1
MAX_REQUEST_LATENCY_S = 0.25  # A timestamp that advances less is not worth a disk write.

logger = logging.getLogger(__name__)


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


def merge_view(previous: Sighting, view: NodeView, speed: float) -> Sighting:
    """Return `previous` with every value that is readable in `view` replaced."""
    sighting = msgspec.structs.replace(
        previous, kind=view.kind, channels=view.channels, state=view.state
    )
    if view.last_heard_s is not None:
        sighting.heard_at = _merge_timestamp(previous.heard_at, view.last_heard_s, speed)
    if (previous.state, view.state) == ("gone", "catching_up") and view.last_heard_s is None:
        sighting.state = "gone"  # The node has restarted, and knows nothing newer than the log.
    if view.state == "alive":  # Nothing on the page shows the age of these two values.
        sighting.display_name = view.display_name.value if view.display_name else None
        sighting.status = view.status.value if view.status else None
    if view.position:
        sighting.latitude, sighting.longitude = msgspec.structs.astuple(view.position.value)
        if (sighting.latitude, sighting.longitude) != (previous.latitude, previous.longitude):
            sighting.fix_at = None
        if view.position.age_s is not None:
            sighting.fix_at = _merge_timestamp(sighting.fix_at, view.position.age_s, speed)
    if view.telemetry:
        sighting.battery_percent = view.telemetry.value.battery_percent
        sighting.temperature_c = view.telemetry.value.temperature_c
    return sighting


def _merge_timestamp(previous: float | None, age_s: float, speed: float) -> float | None:
    """Return the later timestamp: an age is an upper bound, and is looser after a restart."""
    timestamp = convert_age_to_timestamp(age_s, speed)
    if previous is None or timestamp is None or previous > time.time():  # The clock was set back.
        return timestamp
    return timestamp if timestamp > previous + MAX_REQUEST_LATENCY_S else previous


class SightingLog:
    """One thread calls `record_views`. Any thread may read `sightings`, which is never mutated."""

    def __init__(self, path: Path) -> None:
        self._path = path
        try:
            path.parent.mkdir(mode=0o700, exist_ok=True)
            self.sightings = self._load_sightings()
        except (OSError, sqlite3.Error, msgspec.DecodeError) as error:
            raise InputError(
                f"cannot read the page's log {path}: {error}; move it to start an empty one"
            ) from error
        self._stored_sightings = self.sightings

    def record_views(self, views: list[NodeView], speed: float) -> None:
        # A restarted node does not list a walk-in radio until it hears from it again.
        sightings = {
            address: sighting
            if sighting.state == "gone"
            else msgspec.structs.replace(sighting, state="catching_up")
            for address, sighting in self.sightings.items()
        }
        for view in views:
            previous = sightings.get(view.address) or Sighting(view.address, view.name)
            sightings[view.address] = merge_view(previous, view, speed)
        self.sightings = sightings
        try:
            self._store_sightings()
        except sqlite3.Error as error:
            logger.warning("Cannot write %s; retrying at the next update: %s", self._path, error)

    def _load_sightings(self) -> dict[int, Sighting]:
        with contextlib.closing(sqlite3.connect(self._path)) as database:
            (version,) = database.execute("PRAGMA user_version").fetchone()
            if version not in (0, FORMAT_VERSION):
                raise InputError(
                    f"{self._path} has format_version={version}; "
                    f"this program supports format_version={FORMAT_VERSION}"
                )
            database.execute(
                "CREATE TABLE IF NOT EXISTS sightings (address INTEGER PRIMARY KEY, json TEXT)"
            )
            database.execute(f"PRAGMA user_version = {FORMAT_VERSION}")
            return {
                address: msgspec.json.decode(record, type=Sighting)
                for address, record in database.execute("SELECT address, json FROM sightings")
            }

    def _store_sightings(self) -> None:
        rows = [
            (address, msgspec.json.encode(sighting).decode())
            for address, sighting in self.sightings.items()
            if sighting != self._stored_sightings.get(address)
        ]
        with contextlib.closing(sqlite3.connect(self._path, timeout=1)) as database, database:
            database.executemany("REPLACE INTO sightings VALUES (?, ?)", rows)
        self._stored_sightings = self.sightings

"""The incident log's records, and its file."""

import contextlib
import logging
import sqlite3
import threading
from collections import deque
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Literal, NamedTuple

import msgspec
from msgspec import Struct

from cellmesh.client.model import Place, Position
from cellmesh.errors import InputError
from cellmesh.gateways.follower import NodeLocator
from cellmesh.gateways.web.database import open_database
from cellmesh.gateways.web.message_entry import MessageEntry

FORMAT_VERSION = 1
TABLE_DEFINITIONS = (
    "events (key TEXT PRIMARY KEY, seen_at REAL, json TEXT)",
    "messages (key TEXT PRIMARY KEY, seen_at REAL, json TEXT)",
    "fixes (address INTEGER, seen_at REAL, fix_at REAL, latitude REAL, longitude REAL, "
    "PRIMARY KEY (address, seen_at)) WITHOUT ROWID",
)
MAX_UNSTORED_FIX_COUNT = 100_000  # While the file cannot be written. The oldest are dropped.

EventKind = Literal[
    "urgent_message",
    "emergency",
    "emergency_cleared",
    "status",
    "gone",
    "shut_down",
    "returned",
    "place",
    "place_deleted",
]

logger = logging.getLogger(__name__)


class Event(Struct, frozen=True):
    """Timestamps are real Unix times. An urgent message and an emergency are alarms."""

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
    ended_at: float | None = None  # When a later version of the emergency cell was seen.
    place: Place | None = None

    def is_active_emergency(self) -> bool:
        return self.kind == "emergency" and self.ended_at is None and self.dismissed_at is None

    def is_unacknowledged(self) -> bool:
        return self.kind in ("urgent_message", "emergency") and self.acknowledged_at is None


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


class Fix(NamedTuple):
    address: int
    seen_at: float
    fix_at: float | None  # None if the node could not date it.
    latitude: float
    longitude: float


class IncidentStore:
    """Any thread may call it. An added record is in memory until `flush` has succeeded."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self._unstored_rows: dict[tuple[str, str], tuple[str, float, str]] = {}  # By table and key.
        self._unstored_fixes: deque[Fix] = deque(maxlen=MAX_UNSTORED_FIX_COUNT)
        self._buffer_lock = threading.Lock()
        self._flush_lock = threading.Lock()
        self.write_error: str | None = None  # Of the last flush.

    def add_event(self, event: Event) -> None:
        """Replace any event with the same key."""
        self._add_row("events", event.key, event.seen_at, event)

    def add_message(self, entry: MessageEntry) -> None:
        self._add_row("messages", entry.key, entry.timestamp, entry)

    def add_fix(self, fix: Fix) -> None:
        with self._buffer_lock:
            self._unstored_fixes.append(fix)

    def flush(self) -> None:
        with self._flush_lock:
            with self._buffer_lock:
                rows, fixes = self._unstored_rows.copy(), list(self._unstored_fixes)
            if not (rows or fixes):
                return
            try:
                with self._open_database() as database:
                    for (table, _), row in rows.items():
                        database.execute(
                            f"INSERT INTO {table} VALUES (?, ?, ?) "
                            "ON CONFLICT (key) DO UPDATE SET json = excluded.json",
                            row,
                        )
                    database.executemany("REPLACE INTO fixes VALUES (?, ?, ?, ?, ?)", fixes)
            except InputError as error:
                if self.write_error is None:
                    logger.warning("Retrying at each update: %s", error)
                self.write_error = str(error)
                return
            self.write_error = None
            with self._buffer_lock:
                self._unstored_rows = {
                    key: row for key, row in self._unstored_rows.items() if row != rows.get(key)
                }
                stored_fixes = set(fixes)
                while self._unstored_fixes and self._unstored_fixes[0] in stored_fixes:
                    self._unstored_fixes.popleft()

    def read_events(self) -> list[Event]:
        """Return them in the order in which they were added."""
        with self._open_database() as database:
            rows = database.execute("SELECT json FROM events ORDER BY rowid").fetchall()
            return [msgspec.json.decode(record, type=Event) for (record,) in rows]

    def read_messages(self, end_time: float, max_count: int = -1) -> list[MessageEntry]:
        """Return the last `max_count` up to `end_time`, oldest first."""
        query = (
            "SELECT json FROM messages WHERE seen_at <= ? ORDER BY seen_at DESC, rowid DESC LIMIT ?"
        )
        with self._open_database() as database:
            rows = database.execute(query, (end_time, max_count)).fetchall()
            return [msgspec.json.decode(record, type=MessageEntry) for (record,) in rows[::-1]]

    def read_track(self, address: int, start_time: float, end_time: float) -> list[Fix]:
        query = "SELECT * FROM fixes WHERE address = ? AND seen_at BETWEEN ? AND ? ORDER BY seen_at"
        with self._open_database() as database:
            return list(map(Fix._make, database.execute(query, (address, start_time, end_time))))

    def read_last_fixes(self, radio_count: int, end_time: float) -> dict[int, Fix]:
        """By address."""
        query = "SELECT * FROM fixes WHERE address = ? AND seen_at <= ? ORDER BY seen_at DESC"
        with self._open_database() as database:
            database.execute("BEGIN")  # One file lock for all the queries.
            rows = [database.execute(query, (a, end_time)).fetchone() for a in range(radio_count)]
        return {row[0]: Fix(*row) for row in rows if row}

    def read_start_time(self, radio_count: int) -> float | None:
        """Return when the first fix was seen."""
        query = "SELECT min(seen_at) FROM fixes WHERE address = ?"
        with self._open_database() as database:
            database.execute("BEGIN")
            rows = [database.execute(query, (a,)).fetchone() for a in range(radio_count)]
        return min((seen_at for (seen_at,) in rows if seen_at is not None), default=None)

    def _add_row(self, table: str, key: str, seen_at: float, record: Struct) -> None:
        with self._buffer_lock:
            self._unstored_rows[table, key] = (key, seen_at, msgspec.json.encode(record).decode())

    @contextlib.contextmanager
    def _open_database(self) -> Iterator[sqlite3.Connection]:
        try:
            with open_database(self.path, FORMAT_VERSION, TABLE_DEFINITIONS) as database:
                yield database
        except (OSError, sqlite3.Error, msgspec.DecodeError) as error:
            raise InputError(f"cannot use the incident log {self.path}: {error}") from error


def open_incident_store(locator: NodeLocator) -> IncidentStore:
    return IncidentStore(locator.get_state_path("incident", "sqlite"))

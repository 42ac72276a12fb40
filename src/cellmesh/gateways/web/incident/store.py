"""The incident log's file. No write deletes a record, or changes a time that it has."""

import contextlib
import logging
import sqlite3
import threading
from collections import deque
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import replace

from cellmesh.errors import InputError
from cellmesh.gateways.follower import NodeLocator
from cellmesh.gateways.web.database import open_database
from cellmesh.gateways.web.incident.records import Contact, Event, Fix, Period
from cellmesh.gateways.web.message_entry import MessageEntry
from cellmesh.protocol.calls import UNNUMBERED_PREFIX, unpack_call

FORMAT_VERSION = 2
EARLIER_FORMAT_VERSIONS = (1,)  # It lacks the last three tables, and the ids of calls.
TABLE_DEFINITIONS = (
    "events (key TEXT PRIMARY KEY, seen_at REAL, json TEXT)",
    "messages (key TEXT PRIMARY KEY, seen_at REAL, json TEXT)",
    "fixes (address INTEGER, seen_at REAL, fix_at REAL, latitude REAL, longitude REAL, "
    "PRIMARY KEY (address, seen_at)) WITHOUT ROWID",
    "contacts (address INTEGER, seen_at REAL, state TEXT, heard_at INTEGER, "
    "PRIMARY KEY (address, seen_at)) WITHOUT ROWID",
    "periods (start_time REAL PRIMARY KEY, json TEXT)",
    "radios (address INTEGER PRIMARY KEY, name TEXT)",
)
WRITE_ONCE_FIELDS = ("seen_at", "written_at", "acknowledged_at", "dismissed_at", "ended_at")
# Of fixes and contacts, while the file cannot be written. The oldest are dropped.
MAX_UNSTORED_SAMPLE_COUNT = 100_000

logger = logging.getLogger(__name__)

Record = Event | MessageEntry | Period | tuple[int, str]  # The tuple is an address and its name.


class IncidentStore:
    """Any thread may call it. An added record is in memory until `flush` has succeeded."""

    def __init__(self, path: Path, is_mesh_present: Callable[[], bool] = lambda: True) -> None:
        """The file is not opened unless `is_mesh_present`: it may be another mesh's by now."""
        self.path = path
        self._is_mesh_present = is_mesh_present
        self._unstored_records: dict[tuple[str, object], Record] = {}  # By table and key.
        self._unstored_samples: deque[Fix | Contact] = deque(maxlen=MAX_UNSTORED_SAMPLE_COUNT)
        self._buffer_lock = threading.Lock()
        self._flush_lock = threading.Lock()
        self.write_error: str | None = None  # Of the last flush.

    def add_event(self, event: Event) -> None:
        """Complete any event with the same key."""
        self._add_record("events", event.key, event)

    def add_message(self, entry: MessageEntry) -> None:
        """Only a sent message's later entry replaces the stored one."""
        self._add_record("messages", entry.key, entry)

    def add_period(self, period: Period) -> None:
        """Extend any period with the same `start_time`."""
        self._add_record("periods", period.start_time, period)

    def add_name(self, address: int, name: str) -> None:
        self._add_record("radios", address, (address, name))

    def add_fix(self, fix: Fix) -> None:
        with self._buffer_lock:
            self._unstored_samples.append(fix)

    def add_contact(self, contact: Contact) -> None:
        with self._buffer_lock:
            self._unstored_samples.append(contact)

    def flush(self) -> None:
        with self._flush_lock:
            with self._buffer_lock:
                records, samples = self._unstored_records.copy(), list(self._unstored_samples)
            if not (records or samples):
                return
            try:
                with self._open_database() as database:
                    database.execute(f"PRAGMA user_version = {FORMAT_VERSION}")
                    for record in records.values():
                        _write_record(database, record)
                    for sample in samples:
                        table = "fixes" if isinstance(sample, Fix) else "contacts"
                        parameters = ", ".join("?" * len(sample))
                        database.execute(
                            f"INSERT OR IGNORE INTO {table} VALUES ({parameters})", sample
                        )
            except InputError as error:
                if self.write_error is None:
                    logger.warning("Retrying at each update: %s", error)
                self.write_error = str(error)
                return
            self.write_error = None
            with self._buffer_lock:
                self._unstored_records = {
                    key: each
                    for key, each in self._unstored_records.items()
                    if each is not records.get(key)
                }
                stored_samples = set(samples)
                while self._unstored_samples and self._unstored_samples[0] in stored_samples:
                    self._unstored_samples.popleft()

    def read_events(self) -> list[Event]:
        """Return them in the order in which they were added."""
        with self._open_database() as database:
            rows = database.execute("SELECT json FROM events ORDER BY rowid").fetchall()
            return [_convert_event(msgspec.json.decode(record, type=Event)) for (record,) in rows]

    def read_messages(self, end_time: float, max_count: int = -1) -> list[MessageEntry]:
        """Return the last `max_count` up to `end_time`, oldest first."""
        query = (
            "SELECT json FROM messages WHERE seen_at <= ? ORDER BY seen_at DESC, rowid DESC LIMIT ?"
        )
        with self._open_database() as database:
            rows = database.execute(query, (end_time, max_count)).fetchall()
            return [msgspec.json.decode(record, type=MessageEntry) for (record,) in rows[::-1]]

    def read_names(self) -> dict[int, str]:
        """By address."""
        with self._open_database() as database:
            return dict(database.execute("SELECT * FROM radios"))

    def read_period(self, timestamp: float) -> Period | None:
        """Return the one that contains `timestamp`."""
        query = "SELECT json FROM periods WHERE start_time <= ? ORDER BY start_time DESC"
        with self._open_database() as database:
            row = database.execute(query, (timestamp,)).fetchone()
            period = msgspec.json.decode(row[0], type=Period) if row else None
        return period if period and timestamp <= period.end_time else None

    def read_track(self, address: int, start_time: float, end_time: float) -> list[Fix]:
        query = "SELECT * FROM fixes WHERE address = ? AND seen_at BETWEEN ? AND ? ORDER BY seen_at"
        with self._open_database() as database:
            return list(map(Fix._make, database.execute(query, (address, start_time, end_time))))

    def read_last_fixes(self, end_time: float) -> dict[int, Fix]:
        """By address, in ascending order."""
        return {row[0]: Fix(*row) for row in self._read_last_samples("fixes", end_time)}

    def read_last_contacts(self, end_time: float) -> dict[int, Contact]:
        """By address."""
        return {row[0]: Contact(*row) for row in self._read_last_samples("contacts", end_time)}

    def read_start_time(self) -> float | None:
        """Return when the first fix was seen."""
        query = "SELECT min(seen_at) FROM fixes WHERE address = ?"
        with self._open_database() as database:
            addresses = _iterate_addresses(database, "fixes")
            return min(
                (database.execute(query, (a,)).fetchone()[0] for a in addresses), default=None
            )

    def _read_last_samples(self, table: str, end_time: float) -> list[Any]:
        query = f"SELECT * FROM {table} WHERE address = ? AND seen_at <= ? ORDER BY seen_at DESC"
        with self._open_database() as database:
            addresses = _iterate_addresses(database, table)
            rows = [database.execute(query, (a, end_time)).fetchone() for a in addresses]
        return list(filter(None, rows))

    def _add_record(self, table: str, key: object, record: Record) -> None:
        with self._buffer_lock:
            self._unstored_records[table, key] = record

    @contextlib.contextmanager
    def _open_database(self) -> Iterator[sqlite3.Connection]:
        if not self._is_mesh_present():
            raise InputError(f"{self.path.parents[1]} no longer holds this mesh")
        try:
            with open_database(
                self.path, FORMAT_VERSION, TABLE_DEFINITIONS, EARLIER_FORMAT_VERSIONS
            ) as database:
                database.execute("BEGIN")  # One file lock for all the statements.
                yield database
        except (OSError, sqlite3.Error, msgspec.DecodeError) as error:
            raise InputError(f"cannot use the incident log {self.path}: {error}") from error


def open_incident_store(locator: NodeLocator) -> IncidentStore:
    return IncidentStore(locator.get_state_path("incident", "sqlite"), locator.is_mesh_present)


def _iterate_addresses(database: sqlite3.Connection, table: str) -> Iterator[int]:
    """Seek each one in the primary key. `SELECT DISTINCT` may read every row."""
    address, query = -1, f"SELECT min(address) FROM {table} WHERE address > ?"
    while (address := database.execute(query, (address,)).fetchone()[0]) is not None:
        yield address


def _write_record(database: sqlite3.Connection, record: Record) -> None:
    if isinstance(record, tuple):
        database.execute("REPLACE INTO radios VALUES (?, ?)", record)
        return
    if isinstance(record, Period):
        database.execute("REPLACE INTO periods VALUES (?, ?)", (record.start_time, _encode(record)))
        return
    table = "events" if isinstance(record, Event) else "messages"
    row = database.execute(f"SELECT json FROM {table} WHERE key = ?", (record.key,)).fetchone()
    if row is None:
        seen_at = record.seen_at if isinstance(record, Event) else record.timestamp
        values = (record.key, seen_at, _encode(record))
        database.execute(f"INSERT INTO {table} VALUES (?, ?, ?)", values)
        return
    if isinstance(record, Event):
        stored = msgspec.json.decode(row[0], type=Event)
        times = {name: getattr(stored, name) or getattr(record, name) for name in WRITE_ONCE_FIELDS}
        record = replace(record, **times)
    elif not record.is_outgoing():
        return
    if (text := _encode(record)) != row[0]:
        database.execute(f"UPDATE {table} SET json = ? WHERE key = ?", (text, record.key))


def _encode(record: Record) -> str:
    return msgspec.json.encode(record).decode()


def _convert_event(event: Event) -> Event:
    """Give an emergency of format 1 the id that the node gives to its call."""
    if event.kind != "emergency" or event.call_id:
        return event
    call = unpack_call(UNNUMBERED_PREFIX + event.text)
    address = int(event.key.split("/")[1])  # The key is "emergency/ADDRESS/EPOCH/SEQUENCE".
    return replace(event, address=address, call_id=call and call.call_id, is_converted=True)

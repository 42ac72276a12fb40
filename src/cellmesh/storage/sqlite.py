"""A node's disk as a SQLite database.

The database and its write-ahead log have a directory to themselves, so that one atomic rename
sets both aside. SQLite has no page checksums, so each row carries a CRC-32.
"""

import contextlib
import itertools
import logging
import os
import shutil
import sqlite3
import zlib
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path

import msgspec

from cellmesh.protocol.effects import GapNoticed, HistoryReset, MessageDelivered
from cellmesh.storage.files import PRIVATE_FILE_MODE, create_private_directory, sync_path
from cellmesh.storage.store import InboxEntry, InboxEvent, Store, StoreError

# Version 2 added optional fields to the rows, so a version 1 database needs only the new number.
FORMAT_VERSION = 2
DATABASE_NAME = "store.sqlite3"
# Exists until the tables do. Without it, a database without tables has lost its contents.
CREATION_MARKER_NAME = "creating"
LOCK_TIMEOUT_S = 5.0

_TABLE_DEFINITIONS = (  # In name order.
    "CREATE TABLE inbox (cursor INTEGER PRIMARY KEY, entry BLOB, checksum INTEGER)",
    "CREATE TABLE records (key TEXT PRIMARY KEY, value BLOB, checksum INTEGER) WITHOUT ROWID",
)
_LOCK_ERROR_CODES = {sqlite3.SQLITE_BUSY, sqlite3.SQLITE_LOCKED}
# SQLITE_ERROR is the result of a damaged header or schema, such as a missing table.
_CORRUPTION_ERROR_CODES = {sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB, sqlite3.SQLITE_ERROR}
_PRIMARY_ERROR_CODE_MASK = 0xFF

_logger = logging.getLogger(__name__)


class _InboxRow(msgspec.Struct, omit_defaults=True):
    wall_clock_s: float
    message: MessageDelivered | None = None
    gap: GapNoticed | None = None
    reset: HistoryReset | None = None
    speed: float = 1.0


class _CorruptDatabaseError(StoreError):
    def __init__(self, detail: object) -> None:
        super().__init__(f"the database is corrupt: {detail}")


class SqliteStore(Store):
    """A store in `directory`. Its snapshot and set-aside databases are siblings of `directory`.

    A corrupt database is renamed to `<directory>.corrupt-N`, and the node boots empty with a
    warning. Any other failure to open, such as a lock that outlasts `lock_timeout_s`, raises
    `StoreError` and leaves the database in place.

    `use_fsync=False` is for virtual time only, where a power loss is simulated by `close`.
    `speed` is stored with each new inbox entry.
    """

    def __init__(
        self,
        directory: Path,
        *,
        use_fsync: bool = True,
        lock_timeout_s: float = LOCK_TIMEOUT_S,
        speed: float = 1.0,
    ) -> None:
        super().__init__()
        self._use_fsync = use_fsync
        self._speed = speed
        self._directory = directory
        self._snapshot_directory = directory.with_name(f"{directory.name}.snapshot")
        self._creation_marker_path = directory / CREATION_MARKER_NAME
        self._lock_timeout_s = lock_timeout_s
        self._connection: sqlite3.Connection | None = None

    def open(self) -> dict[str, bytes]:
        try:
            return self._load_records()
        except _CorruptDatabaseError as error:
            self._set_aside(error)
            return self._load_records()

    def close(self) -> None:
        super().close()
        if self._connection is not None:
            self._connection.close()
            self._connection = None

    def read_inbox(self, after_cursor: int, max_entry_count: int) -> list[InboxEntry]:
        entries = []
        with self._translate_errors():
            for cursor, payload, checksum in self._get_connection().execute(
                "SELECT cursor, entry, checksum FROM inbox WHERE cursor > ? ORDER BY 1 LIMIT ?",
                (after_cursor, max_entry_count),
            ):
                _verify_checksum(b"", payload, checksum)
                row = msgspec.json.decode(payload, type=_InboxRow)
                event = row.message or row.gap or row.reset
                assert event is not None
                entries.append(InboxEntry(cursor, row.wall_clock_s, event, row.speed))
        return entries

    def get_inbox_size(self) -> int:
        with self._translate_errors():
            (cursor,) = self._get_connection().execute("SELECT max(cursor) FROM inbox").fetchone()
        return cursor or 0

    def wipe(self) -> None:
        with self._translate_errors():
            if self._directory.exists():
                shutil.rmtree(self._directory)

    def snapshot(self) -> None:
        """A closed store copies the files, which a frozen process may hold open."""
        with self._translate_errors():
            shutil.rmtree(self._snapshot_directory, ignore_errors=True)
            create_private_directory(self._snapshot_directory)
            if self._connection is not None:  # Closing a copied file would release its lock.
                path = self._snapshot_directory / DATABASE_NAME
                path.touch(PRIVATE_FILE_MODE)
                with contextlib.closing(sqlite3.connect(path)) as target:
                    self._connection.backup(target)
            elif self._directory.exists():
                shutil.copytree(self._directory, self._snapshot_directory, dirs_exist_ok=True)

    def restore(self) -> None:
        if not self._snapshot_directory.exists():
            raise StoreError(f"{self._directory} has no snapshot")
        self.wipe()
        with self._translate_errors():
            shutil.copytree(self._snapshot_directory, self._directory)

    def _commit(
        self, records: Mapping[str, bytes | None], inbox: Sequence[tuple[float, InboxEvent]]
    ) -> None:
        with self._translate_errors(), self._get_connection() as connection:
            for key, value in records.items():
                if value is None:
                    connection.execute("DELETE FROM records WHERE key = ?", (key,))
                else:
                    connection.execute(
                        "REPLACE INTO records VALUES (?, ?, ?)",
                        (key, value, _compute_checksum(key.encode(), value)),
                    )
            for wall_clock_s, event in inbox:
                payload = msgspec.json.encode(
                    _InboxRow(
                        wall_clock_s,
                        message=event if isinstance(event, MessageDelivered) else None,
                        gap=event if isinstance(event, GapNoticed) else None,
                        reset=event if isinstance(event, HistoryReset) else None,
                        speed=self._speed,
                    )
                )
                connection.execute(
                    "INSERT INTO inbox (entry, checksum) VALUES (?, ?)",
                    (payload, _compute_checksum(b"", payload)),
                )

    def _get_connection(self) -> sqlite3.Connection:
        if self._connection is None:
            raise StoreError(f"{self._directory} is not open")
        return self._connection

    def _load_records(self) -> dict[str, bytes]:
        try:
            with self._translate_errors():
                path = self._prepare_files()
                self._connection = connection = sqlite3.connect(path, timeout=self._lock_timeout_s)
                connection.text_factory = bytes  # Checksums are verified before decoding.
                self._prepare_database(connection)
                for payload, checksum in connection.execute("SELECT entry, checksum FROM inbox"):
                    _verify_checksum(b"", payload, checksum)
                records = {}
                for key, value, checksum in connection.execute(
                    "SELECT key, value, checksum FROM records ORDER BY key"
                ):
                    _verify_checksum(key, value, checksum)
                    records[key.decode()] = value
                return records
        except StoreError:
            self.close()
            raise

    def _prepare_files(self) -> Path:
        """Create the database file if the store is absent, and return its path."""
        create_private_directory(self._directory)
        path = self._directory / DATABASE_NAME
        if not os.path.lexists(path):
            if path.with_name(f"{path.name}-wal").exists():
                raise _CorruptDatabaseError("only its log exists")
            self._creation_marker_path.touch(PRIVATE_FILE_MODE)
            if self._use_fsync:
                sync_path(self._directory)
            path.touch(PRIVATE_FILE_MODE)  # SQLite gives the log the mode of this file.
        # SQLite would delete the log of an empty file.
        if path.stat().st_size == 0 and not self._creation_marker_path.exists():
            raise _CorruptDatabaseError("its file is empty")
        return path

    def _prepare_database(self, connection: sqlite3.Connection) -> None:
        # The exclusive lock keeps other processes out for as long as the node runs.
        connection.execute("PRAGMA locking_mode = EXCLUSIVE")
        (version,) = connection.execute("PRAGMA user_version").fetchone()
        if not 0 <= version <= FORMAT_VERSION:
            raise StoreError(
                f"{self._directory} has format_version={version}; "
                f"this program supports up to format_version={FORMAT_VERSION}"
            )
        if version == 0 and not self._creation_marker_path.exists():
            raise _CorruptDatabaseError("it has no format version; its log may be missing")
        connection.execute(f"PRAGMA synchronous = {'FULL' if self._use_fsync else 'OFF'}")
        connection.execute("PRAGMA journal_mode = WAL")
        connection.execute("PRAGMA fullfsync = ON")  # On macOS, fsync omits the drive's cache.
        # The default of 1,000 pages would cost 4 GB of logs for 1,000 nodes.
        connection.execute("PRAGMA wal_autocheckpoint = 64")
        if version == 0:
            statements = [*_TABLE_DEFINITIONS, f"PRAGMA user_version = {FORMAT_VERSION}"]
            connection.executescript(";".join(["BEGIN", *statements, "COMMIT"]))
        # A damaged definition can still parse, and then changes what a query returns.
        definitions = connection.execute("SELECT sql FROM sqlite_master ORDER BY name").fetchall()
        if definitions != [(definition.encode(),) for definition in _TABLE_DEFINITIONS]:
            raise _CorruptDatabaseError("its tables differ from the format")
        (result,) = connection.execute("PRAGMA quick_check(1)").fetchone()
        if result != b"ok":
            raise _CorruptDatabaseError(result.decode(errors="replace"))
        if 0 < version < FORMAT_VERSION:
            connection.execute(f"PRAGMA user_version = {FORMAT_VERSION}")
        self._creation_marker_path.unlink(missing_ok=True)

    def _set_aside(self, error: _CorruptDatabaseError) -> None:
        candidates = (
            self._directory.with_name(f"{self._directory.name}.corrupt-{index}")
            for index in itertools.count(1)
        )
        destination = next(path for path in candidates if not path.exists())
        with self._translate_errors():
            self._directory.rename(destination)
            sync_path(destination.parent)
        _logger.warning("%s; it was moved to %s and the node boots empty", error, destination)

    @contextlib.contextmanager
    def _translate_errors(self) -> Iterator[None]:
        try:
            yield
        except UnicodeDecodeError as error:  # SQLite's message quotes a damaged schema.
            raise _CorruptDatabaseError("malformed schema") from error
        except (sqlite3.Error, OSError) as error:
            code = getattr(error, "sqlite_errorcode", 0) & _PRIMARY_ERROR_CODE_MASK
            if code in _LOCK_ERROR_CODES:
                raise StoreError(
                    f"{self._directory / DATABASE_NAME} is still locked by another process after "
                    f"lock_timeout_s={self._lock_timeout_s:g}; close it there, then start the node"
                ) from error
            if code in _CORRUPTION_ERROR_CODES:
                raise _CorruptDatabaseError(error) from error
            raise StoreError(f"{self._directory}: {error}") from error


def _compute_checksum(key: bytes, value: bytes) -> int:
    return zlib.crc32(value, zlib.crc32(key))


def _verify_checksum(key: object, value: object, checksum: object) -> None:
    if not (
        isinstance(key, bytes)
        and isinstance(value, bytes)
        and _compute_checksum(key, value) == checksum
    ):
        raise _CorruptDatabaseError("a row does not match its checksum")

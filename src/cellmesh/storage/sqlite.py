"""A node's disk as a SQLite database.

The database and its write-ahead log have a directory to themselves, so that one atomic rename
sets both aside. SQLite does not notice three kinds of damage, so the store checks for them:

- A changed value. Each row carries a CRC-32.
- Pages of different commits, as in a copy of a running node. Each commit stores the sum of all
  row checksums.
- A damaged or missing log, which reads as an earlier commit. A separate file counts the commits.
"""

import contextlib
import errno
import itertools
import logging
import os
import shutil
import sqlite3
import zlib
from collections.abc import Callable, Iterator, Mapping, Sequence
from functools import partial
from pathlib import Path

import msgspec

from cellmesh.protocol.effects import GapNoticed, HistoryReset, MessageDelivered
from cellmesh.storage.files import (
    PRIVATE_FILE_MODE,
    create_private_directory,
    overwrite_file,
    read_integer_line,
    sync_directory,
    sync_path,
    write_private_file,
)
from cellmesh.storage.recovery_log import RECOVERY_LOG_NAME, Commit, RecoveryLog
from cellmesh.storage.store import InboxEntry, InboxEvent, Store, StoreError

# Version 2 added optional fields to the rows. Version 3 added `state` and the commit count file.
# Version 4 added `_InboxRow.cursor`.
FORMAT_VERSION = 4
DATABASE_NAME = "store.sqlite3"
LOG_NAME = f"{DATABASE_NAME}-wal"
COMMIT_COUNT_NAME = "commit-count"
# Exists until the tables do. Without it, a database without tables has lost its contents.
CREATION_MARKER_NAME = "creating"
LOCK_TIMEOUT_S = 5.0
# SQLite's MAX_PATHNAME is 512, less the 8 bytes of "-journal".
MAX_DATABASE_PATH_SIZE_BYTES = 504

_FIRST_COUNTED_VERSION = 3
_HEADER_VERSION_RANGE = slice(60, 64)  # `user_version` in the header of a database file.
_STATE_DEFINITION = "CREATE TABLE state (commit_count INTEGER, checksum_sum INTEGER)"
_DATA_DEFINITIONS = (  # In name order.
    "CREATE TABLE inbox (cursor INTEGER PRIMARY KEY, entry BLOB, checksum INTEGER)",
    "CREATE TABLE records (key TEXT PRIMARY KEY, value BLOB, checksum INTEGER) WITHOUT ROWID",
)
_LOCK_ERROR_CODES = {sqlite3.SQLITE_BUSY, sqlite3.SQLITE_LOCKED}
# SQLITE_ERROR is the result of a damaged header or schema, such as a missing table.
_CORRUPTION_ERROR_CODES = {sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB, sqlite3.SQLITE_ERROR}
_READ_ERROR_CODES = {sqlite3.SQLITE_IOERR_READ, sqlite3.SQLITE_IOERR_CORRUPTFS}
_PRIMARY_ERROR_CODE_MASK = 0xFF

_logger = logging.getLogger(__name__)


class _InboxRow(msgspec.Struct, omit_defaults=True):
    wall_clock_s: float
    message: MessageDelivered | None = None
    gap: GapNoticed | None = None
    reset: HistoryReset | None = None
    speed: float = 1.0
    cursor: int | None = None  # None stands for the column `cursor`, which counts the rows.


class _CorruptDatabaseError(StoreError):
    def __init__(self, detail: object) -> None:
        super().__init__(f"the database is corrupt: {detail}")
        self.detail = detail


class _UnreadableDatabaseError(_CorruptDatabaseError):
    """A bad sector, or a fault that passes. So the database is replaced only without a loss."""


class SqliteStore(Store):
    """A store in `directory`. Its snapshot and set-aside databases are siblings of `directory`.

    A corrupt database is renamed to `<directory>.corrupt-N`, and the node boots empty with a
    warning. Any other failure to open, such as a lock that outlasts `lock_timeout_s`, raises
    `StoreError` and leaves the database in place.

    With `use_recovery_log`, each commit also goes to a `RecoveryLog`, and a corrupt database is
    rebuilt from that instead of being replaced by an empty one. So is one with a read error, if
    the log has every commit.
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
        use_recovery_log: bool = False,
    ) -> None:
        super().__init__()
        self._use_fsync = use_fsync
        self._speed = speed
        self._directory = directory
        self._database_path = directory / DATABASE_NAME
        self._snapshot_directory = get_snapshot_directory(directory)
        self._creation_marker_path = directory / CREATION_MARKER_NAME
        self._commit_count_path = directory / COMMIT_COUNT_NAME
        self._lock_timeout_s = lock_timeout_s
        self._connection: sqlite3.Connection | None = None
        self._commit_count = 0
        self._recovery_log = (
            RecoveryLog(directory, self._read_database) if use_recovery_log else None
        )

    def open(self, *, refuses_loss: bool = False) -> dict[str, bytes]:
        """With `refuses_loss`, raise `StoreError` instead of booting without a counted commit."""
        self._complete_replacement(self._directory)
        try:
            try:
                return self._load_records()
            except _CorruptDatabaseError as error:
                is_unreadable = isinstance(error, _UnreadableDatabaseError)
                self._replace_corrupt_database(error, refuses_loss or is_unreadable)
                return self._load_records()
        except StoreError:
            self._disconnect()
            raise

    def close(self) -> None:
        super().close()
        if self._connection is not None:
            self._disconnect()
            # SQLite has deleted the log. When this directory is copied over another one, an empty
            # log replaces the log there, which SQLite would apply to this database.
            with contextlib.suppress(OSError):
                (self._directory / LOG_NAME).touch(PRIVATE_FILE_MODE, exist_ok=False)

    def read_inbox(self, start_index: int, max_entry_count: int) -> list[InboxEntry]:
        entries = []
        with self._translate_errors():
            for ordinal, payload, checksum in self._get_connection().execute(
                "SELECT cursor, entry, checksum FROM inbox WHERE cursor > ? ORDER BY 1 LIMIT ?",
                (start_index, max_entry_count),
            ):
                _verify_checksum(b"", payload, checksum)
                row = msgspec.json.decode(payload, type=_InboxRow)
                event = row.message or row.gap or row.reset
                assert event is not None
                entries.append(
                    InboxEntry(row.cursor or ordinal, row.wall_clock_s, event, row.speed)
                )
        return entries

    def get_inbox_size(self) -> int:
        with self._translate_errors():
            (cursor,) = self._get_connection().execute("SELECT max(cursor) FROM inbox").fetchone()
        return cursor or 0

    def wipe(self) -> None:
        self._complete_replacement(self._directory)
        with self._translate_errors():
            if self._directory.exists():
                shutil.rmtree(self._directory)
                if self._use_fsync:
                    sync_path(self._directory.parent)

    def snapshot(self) -> None:
        """A closed store copies the files, which a frozen process may hold open."""
        self._complete_replacement(self._directory)
        self._replace_directory(self._snapshot_directory, self._copy_database)

    def restore(self) -> None:
        self._complete_replacement(self._snapshot_directory)
        if not self._snapshot_directory.exists():
            raise StoreError(f"{self._directory} has no snapshot")
        copy_snapshot = partial(shutil.copytree, self._snapshot_directory, dirs_exist_ok=True)
        self._replace_directory(self._directory, copy_snapshot)

    def export_database(self) -> bytes:
        """Return the latest commit of an open store as a database file that needs no log."""
        with self._translate_errors(), contextlib.closing(sqlite3.connect(":memory:")) as target:
            self._get_connection().backup(target)
            return target.serialize()

    def copy_files(self, destination: Path) -> bool:
        """Copy a closed store without changing or locking it. Return whether it exists.

        In name order the commit count comes first, so it is a lower bound for the other files.
        """
        sources = filter(Path.exists, (self._directory, _get_staged_directory(self._directory)))
        if (source := next(sources, None)) is None:
            return False
        with self._translate_errors():
            for path in sorted(filter(Path.is_file, source.iterdir())):
                try:
                    shutil.copyfile(path, destination / path.name)
                except FileNotFoundError:  # Another process may have it open.
                    continue
                except OSError as error:
                    if not (_is_read_error(error) and (source / RECOVERY_LOG_NAME).exists()):
                        raise
                    (destination / path.name).write_bytes(b"")  # `open` treats it as damaged.
        return True

    def replace_files(self, replacement_directory: Path, old_directory: Path) -> None:
        """Move a closed store to `old_directory`. `replacement_directory`, if any, replaces it."""
        self._complete_replacement(self._directory)
        with self._translate_errors():
            self._swap_directory(self._directory, replacement_directory, old_directory)

    def _copy_database(self, destination: Path) -> None:
        if self._connection is not None:  # Closing a copied file would release its lock.
            import_database(destination, self.export_database())
        elif self._directory.exists():
            shutil.copytree(self._directory, destination, dirs_exist_ok=True)

    def _replace_directory(self, directory: Path, write_files: Callable[[Path], object]) -> None:
        """`directory` is removed only once its replacement is complete and synced."""
        self._complete_replacement(directory)
        temporary_directory = directory.with_name(f"{directory.name}.tmp")
        with self._translate_errors():
            shutil.rmtree(temporary_directory, ignore_errors=True)
            create_private_directory(temporary_directory)
            write_files(temporary_directory)
            if self._use_fsync:
                sync_directory(temporary_directory)
            self._swap_directory(directory, temporary_directory, temporary_directory)
            shutil.rmtree(temporary_directory, ignore_errors=True)

    def _swap_directory(self, directory: Path, replacement: Path, destination: Path) -> None:
        """Move `directory`, if it exists, to `destination`, and `replacement` to `directory`."""
        staged_directory = _get_staged_directory(directory)
        for source, target in (
            (replacement, staged_directory),
            (directory, destination),
            (staged_directory, directory),
        ):
            if source.exists():
                source.rename(target)
        if self._use_fsync:
            sync_path(directory.parent)

    def _complete_replacement(self, directory: Path) -> None:
        """Finish an interrupted `_swap_directory`, or undo it if `directory` was not yet moved."""
        staged_directory = _get_staged_directory(directory)
        with self._translate_errors():
            if not staged_directory.exists():
                return
            if directory.exists():
                shutil.rmtree(staged_directory)
            else:
                staged_directory.rename(directory)
                _logger.warning("completed the interrupted replacement of %s", directory)

    def _commit(
        self, records: Mapping[str, bytes | None], inbox: Sequence[tuple[float, InboxEvent]]
    ) -> None:
        if records or inbox:
            payloads = [self._encode_entry(*entry) for entry in inbox]
            self._commit_rows(dict(records), payloads)

    def _commit_rows(self, records: dict[str, bytes | None], inbox_payloads: list[bytes]) -> None:
        with self._translate_errors():
            with self._get_connection() as connection:
                checksum_change = sum(_write_record(connection, *item) for item in records.items())
                checksum_change += sum(_append_entry(connection, each) for each in inbox_payloads)
                connection.execute(
                    "UPDATE state SET commit_count = commit_count + 1, "
                    "checksum_sum = checksum_sum + 1 + ?",
                    (checksum_change,),
                )
                # This puts the header into the log. Applied to a database file of an earlier
                # format, the log is then checked as one of this format.
                connection.execute(f"PRAGMA user_version = {FORMAT_VERSION}")
            self._commit_count += 1
            self._write_commit_count()
            if self._recovery_log:
                self._recovery_log.append_commit(
                    Commit(self._commit_count, records, inbox_payloads)
                )

    def _encode_entry(self, wall_clock_s: float, event: InboxEvent) -> bytes:
        return msgspec.json.encode(
            _InboxRow(
                wall_clock_s,
                message=event if isinstance(event, MessageDelivered) else None,
                gap=event if isinstance(event, GapNoticed) else None,
                reset=event if isinstance(event, HistoryReset) else None,
                speed=self._speed,
                cursor=self._allocate_cursor(),
            )
        )

    def _allocate_cursor(self) -> int | None:
        """Return the cursor of the next inbox entry, or None to count the entries."""
        return None

    def _read_database(self) -> Commit:
        records, inbox_payloads, checksum_sum = _read_rows(self._get_connection())
        _verify_state(self._get_connection(), checksum_sum)
        return Commit(self._commit_count, dict(records), inbox_payloads)

    def _write_commit_count(self) -> None:
        contents = _encode_commit_count(self._commit_count)
        overwrite_file(self._commit_count_path, contents, self._use_fsync)

    def _read_commit_count(self) -> int | None:
        """Return None if the file is missing or damaged."""
        try:
            return read_integer_line(self._commit_count_path)
        except (FileNotFoundError, ValueError):
            return None

    def _disconnect(self) -> None:
        if self._connection is not None:
            self._connection.close()
            self._connection = None

    def _get_connection(self) -> sqlite3.Connection:
        if self._connection is None:
            raise StoreError(f"{self._directory} is not open")
        return self._connection

    def _load_records(self) -> dict[str, bytes]:
        with self._translate_errors():
            path = self._prepare_files()
            with path.open("rb") as file:
                file_version = int.from_bytes(
                    file.read(_HEADER_VERSION_RANGE.stop)[_HEADER_VERSION_RANGE]
                )
            self._connection = connection = sqlite3.connect(path, timeout=self._lock_timeout_s)
            connection.text_factory = bytes  # Checksums are verified before decoding.
            version = self._prepare_database(connection)
            records, _, checksum_sum = _read_rows(connection) if version else ({}, [], 0)
            if version < _FIRST_COUNTED_VERSION:
                self._upgrade_database(connection, version, checksum_sum)
            else:
                self._commit_count = _verify_state(connection, checksum_sum)
                self._verify_commit_count(file_version)
            if 0 < file_version < _FIRST_COUNTED_VERSION:
                # From here on, a file of an earlier format can only be a restored one.
                connection.execute("PRAGMA wal_checkpoint").fetchall()
            self._creation_marker_path.unlink(missing_ok=True)
            if self._recovery_log:
                self._recovery_log.rewrite_file()
            return records

    def _prepare_files(self) -> Path:
        """Create the database file if the store is absent, and return its path."""
        create_private_directory(self._directory)
        path = self._database_path
        if not os.path.lexists(path):
            if (self._directory / LOG_NAME).exists():
                raise _CorruptDatabaseError("only its log exists")
            if self._commit_count_path.exists() or (self._directory / RECOVERY_LOG_NAME).exists():
                raise _CorruptDatabaseError("its file is missing")
            self._creation_marker_path.touch(PRIVATE_FILE_MODE)
            if self._use_fsync:
                sync_path(self._directory)
            path.touch(PRIVATE_FILE_MODE)  # SQLite gives the log the mode of this file.
        # SQLite would delete the log of an empty file.
        if path.stat().st_size == 0 and not self._creation_marker_path.exists():
            raise _CorruptDatabaseError("its file is empty")
        if self._use_fsync:  # A commit syncs only the log, and `cp` syncs nothing.
            sync_directory(self._directory)
            sync_path(self._directory.parent)
        return path

    def _prepare_database(self, connection: sqlite3.Connection) -> int:
        """Return the format version, which is 0 for a new database."""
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
        expected_definitions = [
            (definition.encode(),) for definition in _list_table_definitions(version)
        ]
        # A damaged definition can still parse, and then changes what a query returns.
        definitions = connection.execute("SELECT sql FROM sqlite_master ORDER BY name").fetchall()
        if definitions != expected_definitions:
            raise _CorruptDatabaseError("its tables differ from the format")
        (result,) = connection.execute("PRAGMA quick_check(1)").fetchone()
        if result != b"ok":
            raise _CorruptDatabaseError(result.decode(errors="replace"))
        return int(version)

    def _upgrade_database(
        self, connection: sqlite3.Connection, version: int, checksum_sum: int
    ) -> None:
        self._commit_count = 0
        if self._use_fsync:
            write_private_file(self._commit_count_path, _encode_commit_count(0))
        else:
            self._commit_count_path.touch(PRIVATE_FILE_MODE)
            self._write_commit_count()
        statements = [
            *_list_table_definitions(FORMAT_VERSION)[len(_list_table_definitions(version)) :],
            f"INSERT INTO state VALUES (0, {checksum_sum})",
            f"PRAGMA user_version = {FORMAT_VERSION}",
        ]
        connection.executescript(";".join(["BEGIN", *statements, "COMMIT"]))

    def _verify_commit_count(self, file_version: int) -> None:
        """`file_version` is the format of the database file without its log."""
        confirmed_count = self._read_commit_count()
        if confirmed_count is None:
            raise _CorruptDatabaseError(f"its file {COMMIT_COUNT_NAME} is missing or damaged")
        if self._commit_count < confirmed_count:
            raise _CorruptDatabaseError(
                f"it has {self._commit_count} of {confirmed_count} commits; its log is damaged "
                "or missing, or it was copied while the node ran"
            )
        # A crash can come between a commit and its count, so a difference of 1 is ordinary.
        if confirmed_count and (
            self._commit_count > confirmed_count + 1 or 0 < file_version < _FIRST_COUNTED_VERSION
        ):
            _logger.warning(
                "%s has a later log than its other files, and the node boots from that log; "
                "to restore a backup, replace the directory instead of copying into it",
                self._directory,
            )
        if self._commit_count != confirmed_count:
            self._write_commit_count()

    def _replace_corrupt_database(self, error: _CorruptDatabaseError, refuses_loss: bool) -> None:
        """The rebuilt directory is complete before the corrupt one is set aside."""
        with self._translate_errors():
            commit = self._recovery_log.merge_commits() if self._recovery_log else None
            confirmed_count = self._read_commit_count()
            if refuses_loss and (
                commit is None or confirmed_count is None or commit.commit_count < confirmed_count
            ):
                raise error
            if commit is None:
                destination = self._set_aside()
                _logger.warning(
                    "%s; it was moved to %s and the node boots empty", error, destination
                )
                return
            temporary_directory = self._directory.with_name(f"{self._directory.name}.tmp")
            shutil.rmtree(temporary_directory, ignore_errors=True)
            self._build_database(temporary_directory, commit)
            destination = self._set_aside(temporary_directory)
        _logger.warning(
            "%s is damaged or a copy of a running node (%s); it was moved to %s, and the node "
            "boots from commit %d of its %s (%s=%s)",
            *(self._directory, error.detail, destination, commit.commit_count, RECOVERY_LOG_NAME),
            *(COMMIT_COUNT_NAME, confirmed_count),
        )

    def _build_database(self, directory: Path, commit: Commit) -> None:
        store = SqliteStore(directory, use_fsync=self._use_fsync)
        # A short name offsets the suffix of `directory` within `MAX_DATABASE_PATH_SIZE_BYTES`.
        store._database_path = directory / "new"
        with contextlib.closing(store):
            store.open()
            store._commit_rows(commit.records, commit.inbox_payloads)
            # `close` would ignore a failed checkpoint, and leave the rows in the log.
            store._get_connection().execute("PRAGMA wal_checkpoint(TRUNCATE)").fetchall()
        store._database_path.rename(directory / DATABASE_NAME)
        if self._use_fsync:
            sync_directory(directory)

    def _set_aside(self, replacement_directory: Path | None = None) -> Path:
        """Return the new path of the directory."""
        candidates = (
            self._directory.with_name(f"{self._directory.name}.corrupt-{index}")
            for index in itertools.count(1)
        )
        destination = next(path for path in candidates if not path.exists())
        with self._translate_errors():
            if replacement_directory:
                self._swap_directory(self._directory, replacement_directory, destination)
            else:
                self._directory.rename(destination)
                sync_path(destination.parent)
        # Closing before the rename would apply the log to the database, and delete the log.
        self._disconnect()
        return destination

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
            if _is_read_error(error):
                raise _UnreadableDatabaseError(f"{self._directory}: {error}") from error
            if code in _CORRUPTION_ERROR_CODES:
                raise _CorruptDatabaseError(error) from error
            raise StoreError(f"{self._directory}: {error}") from error


def _is_read_error(error: Exception) -> bool:
    code = getattr(error, "sqlite_errorcode", None)
    return code in _READ_ERROR_CODES or getattr(error, "errno", None) == errno.EIO


def import_database(directory: Path, contents: bytes) -> None:
    """Write the result of `export_database` to the empty `directory`, without syncing it."""
    for name, data in (DATABASE_NAME, contents), (COMMIT_COUNT_NAME, _encode_commit_count(0)):
        (directory / name).touch(PRIVATE_FILE_MODE)
        (directory / name).write_bytes(data)


def get_snapshot_directory(directory: Path) -> Path:
    return directory.with_name(f"{directory.name}.snapshot")


def _get_staged_directory(directory: Path) -> Path:
    """Return the path that only a complete replacement of `directory` has."""
    return directory.with_name(f"{directory.name}.staged")


def _list_table_definitions(version: int) -> tuple[str, ...]:
    """Return them in name order, which is also the order in which the formats added them."""
    if version < _FIRST_COUNTED_VERSION:
        return _DATA_DEFINITIONS if version else ()
    return (*_DATA_DEFINITIONS, _STATE_DEFINITION)


def _encode_commit_count(commit_count: int) -> bytes:
    return b"%020d\n" % commit_count


def _write_record(connection: sqlite3.Connection, key: str, value: bytes | None) -> int:
    """Return the change in the sum of the row checksums."""
    old_row = connection.execute("SELECT checksum FROM records WHERE key = ?", (key,)).fetchone()
    old_checksum: int = old_row[0] if old_row else 0
    if value is None:
        connection.execute("DELETE FROM records WHERE key = ?", (key,))
        return -old_checksum
    checksum = _compute_checksum(key.encode(), value)
    connection.execute("REPLACE INTO records VALUES (?, ?, ?)", (key, value, checksum))
    return checksum - old_checksum


def _append_entry(connection: sqlite3.Connection, payload: bytes) -> int:
    """Return the new row's checksum."""
    checksum = _compute_checksum(b"", payload)
    connection.execute("INSERT INTO inbox (entry, checksum) VALUES (?, ?)", (payload, checksum))
    return checksum


def _read_rows(connection: sqlite3.Connection) -> tuple[dict[str, bytes], list[bytes], int]:
    """Verify every row. Return the records, the inbox's payloads and the sum of all checksums."""
    checksum_sum = 0
    inbox_payloads = []
    inbox_rows = connection.execute("SELECT cursor, entry, checksum FROM inbox ORDER BY cursor")
    for expected_cursor, (cursor, payload, checksum) in enumerate(inbox_rows, 1):
        if cursor != expected_cursor:
            raise _CorruptDatabaseError(f"its inbox has {cursor=} instead of {expected_cursor}")
        _verify_checksum(b"", payload, checksum)
        checksum_sum += checksum
        inbox_payloads.append(payload)
    records = {}
    for key, value, checksum in connection.execute(
        "SELECT key, value, checksum FROM records ORDER BY key"
    ):
        _verify_checksum(key, value, checksum)
        checksum_sum += checksum
        records[key.decode()] = value
    return records, inbox_payloads, checksum_sum


def _verify_state(connection: sqlite3.Connection, checksum_sum: int) -> int:
    """Return the commit count. The stored sum includes it, so that it is verified too."""
    match connection.execute("SELECT commit_count, checksum_sum FROM state").fetchall():
        case [(int(commit_count), stored_sum)] if stored_sum == checksum_sum + commit_count:
            return commit_count
    raise _CorruptDatabaseError(
        "its rows are not those of one commit; it may have been copied while the node ran, "
        "or into a directory with another log"
    )


def _compute_checksum(key: bytes, value: bytes) -> int:
    return zlib.crc32(value, zlib.crc32(key))


def _verify_checksum(key: object, value: object, checksum: object) -> None:
    if not (
        isinstance(key, bytes)
        and isinstance(value, bytes)
        and _compute_checksum(key, value) == checksum
    ):
        raise _CorruptDatabaseError("a row does not match its checksum")

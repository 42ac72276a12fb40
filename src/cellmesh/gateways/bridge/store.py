"""What a bridge must not forget at a restart, in one SQLite file."""

import contextlib
import sqlite3
import threading
from collections.abc import Callable, Iterator
from pathlib import Path

import msgspec

from cellmesh.errors import InputError
from cellmesh.gateways.bridge.items import Alert, Record
from cellmesh.gateways.web.database import open_database
from cellmesh.protocol.calls import UNNUMBERED_PREFIX, unpack_call

FORMAT_VERSION = 2
TABLE_DEFINITIONS = ("records (key TEXT PRIMARY KEY, value BLOB NOT NULL)",)


class BridgeStore:
    """Changes are buffered until a `flush` succeeds. Threads may share it."""

    def __init__(self, path: Path, is_mesh_present: Callable[[], bool]) -> None:
        self._path = path
        self._is_mesh_present = is_mesh_present
        self._lock = threading.Lock()
        self._changes: dict[str, Record | None] = {}

    def read_records(self) -> list[Record]:
        """Return them in the order of their first write."""
        with self._open_database() as database:
            rows = database.execute("SELECT value FROM records ORDER BY rowid")
            decoder = msgspec.json.Decoder(Record)
            return [_convert_record(decoder.decode(value)) for (value,) in rows]

    def set_record(self, key: str, record: Record | None) -> None:
        with self._lock:
            self._changes[key] = record

    def is_buffered(self, key: str) -> bool:
        with self._lock:
            return key in self._changes

    def flush(self) -> None:
        """Raise `InputError` if the file cannot be written."""
        with self._lock:
            if not self._changes:
                return
            if not self._is_mesh_present():
                raise InputError(f"{self._path.parents[1]} no longer holds this mesh")
            with self._open_database() as database:
                for key, record in self._changes.items():
                    if record is None:
                        database.execute("DELETE FROM records WHERE key = ?", (key,))
                    else:
                        database.execute(
                            "INSERT INTO records VALUES (?, ?) "
                            "ON CONFLICT (key) DO UPDATE SET value = excluded.value",
                            (key, msgspec.json.encode(record)),
                        )
            self._changes.clear()

    @contextlib.contextmanager
    def _open_database(self) -> Iterator[sqlite3.Connection]:
        try:
            self._upgrade_format()
            with open_database(self._path, FORMAT_VERSION, TABLE_DEFINITIONS) as database:
                yield database
        except (OSError, sqlite3.Error, msgspec.DecodeError) as error:
            raise InputError(f"cannot use {self._path}: {error}") from error

    def _upgrade_format(self) -> None:
        """Every record of format 1 is valid in format 2. A restore may bring such a file back."""
        if self._path.is_file():
            with contextlib.closing(sqlite3.connect(self._path, timeout=1)) as database:
                if database.execute("PRAGMA user_version").fetchone() == (1,):
                    database.execute(f"PRAGMA user_version = {FORMAT_VERSION}")


def _convert_record(record: Record) -> Record:
    """Give an alert of format 1 the ID that the node gives to such a call."""
    if not isinstance(record, Alert) or record.call_id:
        return record
    call = unpack_call(UNNUMBERED_PREFIX + record.text)
    call_id = call.call_id if call and record.is_set else ""
    return msgspec.structs.replace(
        record, call_id=call_id, is_in_contact=not record.is_last_known, is_converted=True
    )

"""A copy of the records of a node's own cells, kept outside its database.

A restored database gets the later writes from it, so the node neither shows nor sends an old value.
The copy names the databases that its own has replaced, so a backup of one of those gets them too.
A new disk names none. A backup that `cellmesh restore` has put there takes the later-dated writes.
"""

import contextlib
import logging
import zlib
from collections.abc import Mapping, Set
from pathlib import Path

import msgspec

from cellmesh.errors import InputError
from cellmesh.live.views import CELL_NAMES
from cellmesh.protocol.core.call_log import (
    OWN_CALLS_KEY,
    OwnCalls,
    add_unrelated_call,
    join_own_calls,
)
from cellmesh.protocol.core.owner import OWN_KEY_PREFIX, OwnCell
from cellmesh.protocol.core.records import EMERGENCY
from cellmesh.storage.conversion.cells import convert_own_cells
from cellmesh.storage.conversion.old_records import OldRecords
from cellmesh.storage.files import write_private_file
from cellmesh.storage.store import StoreError
from cellmesh.versioned_json import decode_versioned_json

FORMAT_VERSION = 1
_FIRST_RECORD_FORMAT = 4  # Its release was the first to write the file.
_CELL_KEYS = {kind: f"{OWN_KEY_PREFIX}{kind}" for kind in CELL_NAMES}
_MANUAL_CELLS_KEY = "client-api/manual-cells"
_REPLACED_IDS_KEY = "client-api/replaced-database-ids"
_MIRRORED_KEYS = {*_CELL_KEYS.values(), OWN_CALLS_KEY}

_logger = logging.getLogger(__name__)


class _MirrorFile(msgspec.Struct, frozen=True):
    database_id: str
    records: dict[str, bytes]
    checksum: int
    format_version: int = FORMAT_VERSION


def get_cell_mirror_path(store_directory: Path) -> Path:
    return store_directory.with_name(f"{store_directory.name}.cell-mirror")


def remove_cell_mirror(store_directory: Path) -> None:
    get_cell_mirror_path(store_directory).unlink(missing_ok=True)


def read_mirrored_database_id(store_directory: Path) -> str:
    """Return "" without a valid file."""
    return CellMirror(store_directory, "", {})._read_file()[0]


def has_cell_mirror(store_directory: Path) -> bool:
    """Return False for a damaged file too."""
    return bool(CellMirror(store_directory, "", {})._read_file()[1])


def merge_cell_mirror(source_directory: Path, store_directory: Path) -> None:
    """Give the mirror of `store_directory` the later writes of that of `source_directory`."""
    database_id, records = CellMirror(source_directory, "", {})._read_file()
    if records:
        manual_cells = _read_strings(records, _MANUAL_CELLS_KEY)
        mirror = CellMirror(store_directory, database_id, records, manual_cells)
        mirror.merge_into_file(_read_strings(records, _REPLACED_IDS_KEY))


def _read_strings(records: Mapping[str, bytes], key: str) -> set[str]:
    return msgspec.json.decode(records.get(key, b"[]"), type=set[str])


def _compute_checksum(records: dict[str, bytes]) -> int:
    return zlib.crc32(msgspec.msgpack.encode(records))


def _read_cell(records: Mapping[str, bytes], kind: int) -> OwnCell | None:
    """Return None if `records` have no write of `kind`, or are of another protocol."""
    try:
        return msgspec.msgpack.decode(records[_CELL_KEYS[kind]], type=OwnCell)
    except (KeyError, msgspec.DecodeError):
        return None


def _read_calls(records: Mapping[str, bytes]) -> OwnCalls:
    data = records.get(OWN_CALLS_KEY)
    return OwnCalls() if data is None else msgspec.msgpack.decode(data, type=OwnCalls)


def _is_dated_later(first: OwnCell, second: OwnCell) -> bool:
    """Order the writes of two unrelated disks."""
    if first.write_time_ms and second.write_time_ms:
        return first.write_time_ms > second.write_time_ms
    return first.stamp > second.stamp


class CellMirror:
    def __init__(
        self,
        store_directory: Path,
        database_id: str,
        stored_records: Mapping[str, bytes],
        manual_cells: Set[str] = frozenset(),
    ) -> None:
        self._path = get_cell_mirror_path(store_directory)
        self._database_id = database_id
        self._records = {key: data for key, data in stored_records.items() if key in _MIRRORED_KEYS}
        self._is_database_new = not stored_records
        self._replaced_ids: set[str] = set()
        self.manual_cells = set(manual_cells)
        self.recovered_cells: list[str] = []  # Of which the file has a later write.

    def is_acknowledged(self, kind: int) -> bool:
        own = _read_cell(self._records, kind)
        return own is not None and not own.is_pending

    def recover_records(self, is_restored: bool = False) -> dict[str, bytes]:
        """Return the file's later writes, and update the attributes from the file."""
        file_id, records = self._read_file()
        replaced_ids = _read_strings(records, _REPLACED_IDS_KEY)
        is_replaced = self._database_id in replaced_ids
        is_related = is_replaced or file_id == self._database_id
        if is_related or self._is_database_new:
            self._replaced_ids = (replaced_ids | {file_id}) - {self._database_id, ""}
        if not (is_related or (is_restored and records)):
            return {}
        manual_record, recovered_records = records.get(_MANUAL_CELLS_KEY), {}
        stored_calls = _read_calls(self._records)
        calls = join_own_calls(stored_calls, _read_calls(records))
        mirrored, stored = _read_cell(records, EMERGENCY), _read_cell(self._records, EMERGENCY)
        if not is_related and mirrored and stored and mirrored.value != stored.value:
            loser = stored if _is_dated_later(mirrored, stored) else mirrored
            calls = add_unrelated_call(calls, loser.stamp, loser.value)
        if calls != stored_calls:
            recovered_records[OWN_CALLS_KEY] = msgspec.msgpack.encode(calls)
        for kind, cell in CELL_NAMES.items():
            mirrored, stored = _read_cell(records, kind), _read_cell(self._records, kind)
            if not is_related and mirrored and stored and not _is_dated_later(mirrored, stored):
                continue
            if file_id != self._database_id and mirrored and stored and not mirrored.is_adopted:
                # Its stamp may be from a clock that had started again.
                is_outranked = mirrored.stamp <= stored.stamp and mirrored.value != stored.value
                mirrored.stamp = stored.stamp + 1 if is_outranked else mirrored.stamp
            if mirrored is None or (stored is not None and mirrored.stamp < stored.stamp):
                continue
            if stored is None or mirrored.stamp != stored.stamp:
                self.recovered_cells.append(cell)
                mirrored.is_pending = True  # Its holders may have been restored too.
                recovered_records[_CELL_KEYS[kind]] = msgspec.msgpack.encode(mirrored)
            if manual_record is not None:  # A release changes it without a write.
                self.manual_cells -= {cell}
                self.manual_cells |= {cell} & set(msgspec.json.decode(manual_record))
        return recovered_records

    def _read_file(self) -> tuple[str, dict[str, bytes]]:
        """Return the id of the file's database and its records. Both are empty without a file."""
        try:
            contents = self._path.read_bytes()
            mirror = decode_versioned_json(self._path, contents, _MirrorFile, FORMAT_VERSION)
            if mirror.checksum != _compute_checksum(mirror.records):
                raise msgspec.DecodeError(f"checksum={mirror.checksum} does not match its records")
        except FileNotFoundError:
            return "", {}
        except (OSError, msgspec.DecodeError, UnicodeDecodeError) as error:
            _logger.warning("Ignoring %s, which cannot be read: %s", self._path, error)
            return "", {}
        except InputError as error:
            raise StoreError(str(error)) from error
        converted = convert_own_cells(OldRecords(mirror.records), _FIRST_RECORD_FORMAT)
        encoded = {key: msgspec.msgpack.encode(own) for key, own in converted.items()}
        return mirror.database_id, mirror.records | encoded

    def write_records(
        self, records: Mapping[str, bytes | None], manual_cells: Set[str] = frozenset()
    ) -> None:
        """Call after the database has committed `records`, and before a client can read them."""
        changes = {key: data for key, data in records.items() if key in _MIRRORED_KEYS}
        if not changes and manual_cells == self.manual_cells:
            return
        self.manual_cells = set(manual_cells)
        self._records = {key: data for key, data in {**self._records, **changes}.items() if data}
        try:
            self.write_file()
        except OSError as error:
            _logger.warning("Cannot write %s: %s", self._path, error.strerror)
            with contextlib.suppress(OSError):  # The next boot would take its manual cells.
                self._path.unlink()

    def merge_into_file(self, replaced_ids: Set[str] = frozenset()) -> None:
        """Keep the file's later writes, as the boot of a restored database does."""
        self._records |= self.recover_records(is_restored=True)
        self._replaced_ids |= replaced_ids
        self.write_file()

    def write_file(self) -> None:
        """Raises `OSError`."""
        mirrored = self._records | {
            _MANUAL_CELLS_KEY: msgspec.json.encode(sorted(self.manual_cells)),
            _REPLACED_IDS_KEY: msgspec.json.encode(sorted(self._replaced_ids)),
        }
        mirror = _MirrorFile(self._database_id, mirrored, _compute_checksum(mirrored))
        write_private_file(self._path, msgspec.json.encode(mirror))

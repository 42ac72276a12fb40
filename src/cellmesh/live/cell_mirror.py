"""A copy of the records of a node's own cells, kept outside its database.

A restored database gets the later writes from it, so the node neither shows nor sends an old value.
"""

import logging
import zlib
from collections.abc import Mapping
from pathlib import Path

import msgspec

from cellmesh.errors import InputError
from cellmesh.protocol.cells.mirrored_records import CELL_KEY_PREFIXES, MIRROR_KEY_PREFIX
from cellmesh.storage.files import write_private_file
from cellmesh.storage.store import StoreError
from cellmesh.versioned_json import decode_versioned_json

FORMAT_VERSION = 1

_logger = logging.getLogger(__name__)


class _MirrorFile(msgspec.Struct, frozen=True):
    database_id: str
    records: dict[str, bytes]  # Of record format 4.
    checksum: int
    format_version: int = FORMAT_VERSION


def _get_path(store_directory: Path) -> Path:
    return store_directory.with_name(f"{store_directory.name}.cell-mirror")


def remove_cell_mirror(store_directory: Path) -> None:
    _get_path(store_directory).unlink(missing_ok=True)


def _compute_checksum(records: dict[str, bytes]) -> int:
    return zlib.crc32(msgspec.msgpack.encode(records))


class CellMirror:
    def __init__(
        self, store_directory: Path, database_id: str, stored_records: Mapping[str, bytes]
    ) -> None:
        self._path = _get_path(store_directory)
        self._database_id = database_id
        self._records = {
            key: value for key, value in stored_records.items() if key.startswith(CELL_KEY_PREFIXES)
        }

    def read_records(self) -> dict[str, bytes]:
        """Return the records for the protocol's boot; none if the file is of another database."""
        try:
            contents = self._path.read_bytes()
            mirror = decode_versioned_json(self._path, contents, _MirrorFile, FORMAT_VERSION)
            if mirror.checksum != _compute_checksum(mirror.records):
                raise msgspec.DecodeError(f"checksum={mirror.checksum} does not match its records")
        except FileNotFoundError:
            return {}
        except (OSError, msgspec.DecodeError, UnicodeDecodeError) as error:
            _logger.warning("Ignoring %s, which cannot be read: %s", self._path, error)
            return {}
        except InputError as error:
            raise StoreError(str(error)) from error
        if mirror.database_id != self._database_id:
            return {}
        return {MIRROR_KEY_PREFIX + key: value for key, value in mirror.records.items()}

    def write_records(self, records: Mapping[str, bytes | None]) -> None:
        """Call after the database has committed `records`, and before a client can read them."""
        changes = {key: data for key, data in records.items() if key.startswith(CELL_KEY_PREFIXES)}
        if not changes:
            return
        self._records = {key: data for key, data in {**self._records, **changes}.items() if data}
        mirror = _MirrorFile(self._database_id, self._records, _compute_checksum(self._records))
        try:
            write_private_file(self._path, msgspec.json.encode(mirror))
        except OSError as error:  # An outdated file replaces no later write.
            _logger.warning("Cannot write %s: %s", self._path, error.strerror)

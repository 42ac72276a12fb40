"""`revocations.json`: the signed revocations of the databases that a restore has replaced.

Each node of the directory merges them into its records at its boot, whatever their format.
"""

import logging
from collections.abc import Iterable, Mapping
from itertools import groupby
from pathlib import Path

import msgspec

from cellmesh.client.directory import DataDirectory
from cellmesh.errors import InputError
from cellmesh.protocol.core.records import REVOCATION, Cell, freeze_value
from cellmesh.protocol.core.signed_cells import is_version_authentic, list_versions, merge_versions
from cellmesh.protocol.core.store import CELL_KEY_PREFIX
from cellmesh.storage.files import write_private_file
from cellmesh.storage.store import StoreError
from cellmesh.versioned_json import decode_versioned_json

FORMAT_VERSION = 1
REVOCATIONS_NAME = "revocations.json"

_logger = logging.getLogger(__name__)


class _RevocationsFile(msgspec.Struct, frozen=True):
    format_version: int
    versions: list[bytes]  # Each as a node stores it.


def find_revocations(records: Mapping[str, bytes]) -> set[Cell]:
    """Return the signed versions among a node's `records`."""
    return {
        version
        for key, data in records.items()
        if key.startswith(CELL_KEY_PREFIX) and key.split("/")[2:] == [str(REVOCATION)]
        for version in list_versions(_decode_cell(data))
    }


def collect_addresses(versions: Iterable[Cell]) -> set[int]:
    return {address for version in versions for address in version.value[0]}


def read_revocations(directory_path: Path) -> set[Cell]:
    """Raises `StoreError`."""
    path = directory_path / REVOCATIONS_NAME
    try:
        stored = decode_versioned_json(path, path.read_bytes(), _RevocationsFile, FORMAT_VERSION)
        return set(map(_decode_cell, stored.versions))
    except FileNotFoundError:
        return set()
    except InputError as error:
        raise StoreError(str(error)) from error
    except (OSError, msgspec.DecodeError, UnicodeDecodeError, TypeError) as error:
        raise StoreError(f"cannot read {path}: {error}") from error


def write_revocations(directory: DataDirectory, versions: Iterable[Cell]) -> None:
    stored = _RevocationsFile(FORMAT_VERSION, sorted(map(msgspec.msgpack.encode, versions)))
    write_private_file(directory.path / REVOCATIONS_NAME, msgspec.json.encode(stored))


def compute_revocation_records(
    directory_path: Path, public_key: bytes, records: Mapping[str, bytes], is_restored: bool
) -> dict[str, bytes]:
    """Return the records that give a node the directory's revocations. `records` are converted.

    Only the first boot after a restore needs the file to be intact.
    """
    try:
        kept = read_revocations(directory_path)
    except StoreError as error:
        if is_restored:
            raise StoreError(f"{error}; run `cellmesh restore` again") from error
        _logger.warning("%s; the node boots with the revocations of its database", error)
        return {}
    if not kept:
        return {}
    held = find_revocations(records)
    if not (new := {each for each in kept - held if is_version_authentic(public_key, each)}):
        return {}
    return {
        f"{CELL_KEY_PREFIX}{owner}/{REVOCATION}": msgspec.msgpack.encode(merge_versions(versions))
        for owner, versions in groupby(sorted(held | new), lambda each: each.owner)
    }


def _decode_cell(data: bytes) -> Cell:
    return Cell(*freeze_value(msgspec.msgpack.decode(data)))

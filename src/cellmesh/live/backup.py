"""`cellmesh backup`: copies of the databases of running, frozen and stopped nodes."""

import contextlib
import os
import sqlite3
import tempfile
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec

from cellmesh.client import NodeClient, RequestRefusedError, UnavailableError
from cellmesh.client.administrator_file import ADMINISTRATOR_NAME
from cellmesh.client.directory import DataDirectory, Manifest
from cellmesh.errors import InputError
from cellmesh.live.backup_archive import BackupHeader, Member, write_archive
from cellmesh.live.cell_mirror import get_cell_mirror_path
from cellmesh.live.early_starts import EARLY_STARTS_NAME, EarlyStarts
from cellmesh.live.kept_revocations import REVOCATIONS_NAME
from cellmesh.live.legacy_watermark import get_watermark_path
from cellmesh.live.mesh_directory import (
    KEYS_NAME,
    SCENARIO_NAME,
    TIME_NAME,
    verify_administrator_file,
    verify_mesh_files,
    verify_restore_complete,
)
from cellmesh.live.modem.radio_directory import read_radio
from cellmesh.live.node_store import has_later_mirrored_cells, is_marked_restored
from cellmesh.live.pending_items import PENDING_ITEMS_NAME, PendingItems
from cellmesh.live.store_identity import IDENTITY_NAME, verify_identity
from cellmesh.live.wall_clock import LEAD_NAME, read_lead_s
from cellmesh.protocol.signatures import derive_public_key
from cellmesh.storage.sqlite import (
    DATABASE_NAME,
    SqliteStore,
    get_snapshot_directory,
    import_database,
)
from cellmesh.storage.store import StoreError

# Read in this order and before the nodes, so that each scripted write before the time checkpoint
# is in the pending items or in its node's database.
SCENARIO_STATE_NAMES = (TIME_NAME, PENDING_ITEMS_NAME, EARLY_STARTS_NAME)
GATEWAYS_NAME = "gateways"
EXPORT_TIMEOUT_S = 1.0  # After which a node counts as frozen, and its files are read instead.

_SQLITE_SUFFIXES = (".sqlite", ".sqlite3")


class StoreCopy(NamedTuple):
    store: SqliteStore
    records: dict[str, bytes]


def create_backup(directory: DataDirectory, path: Path, node_names: Sequence[str]) -> BackupHeader:
    """Without `node_names`, copy all that `directory` holds. The mesh's files are only read."""
    verify_restore_complete(directory)
    manifest = directory.read_manifest()
    addresses = resolve_addresses(directory, manifest, node_names)
    if not node_names and directory.radio_path.exists():
        network = read_radio(directory).keys.network
        verify_administrator_file(directory, network.administrator_public_key)
    if os.path.lexists(path):
        raise InputError(f"{path} exists already; choose another name for the backup")

    def iterate_files() -> Iterator[Member]:
        yield from _read_files(directory, [directory.manifest_path])
        if not node_names:
            yield from _read_files(directory, _list_mesh_paths(directory, manifest))
            yield from _export_gateway_logs(directory, path)
        for address in addresses:
            store_directory = directory.get_store_directory(address)
            exported = _request_database(directory, manifest.node_names[address])
            yield from _read_store(directory, store_directory, manifest, address, exported)
            if not node_names:  # For the scenario's `restore` events.
                snapshot_directory = get_snapshot_directory(store_directory)
                yield from _read_store(directory, snapshot_directory, manifest, address)

    try:
        return write_archive(path, iterate_files(), addresses, not node_names)
    except (OSError, sqlite3.Error) as error:
        raise InputError(f"cannot back up {directory.path} to {path}: {error}") from error


def resolve_addresses(
    directory: DataDirectory, manifest: Manifest, node_names: Sequence[str]
) -> list[int]:
    """Return the addresses of `node_names`, by default all those of the directory's share."""
    share_addresses = manifest.list_share_addresses(manifest.share)
    addresses = sorted(set(map(manifest.get_address, node_names)) or share_addresses)
    for address in addresses:
        if address not in share_addresses:
            raise InputError(
                f"node {manifest.node_names[address]!r} is of share "
                f"{manifest.get_share(address)}, but {directory.path} holds share "
                f"{manifest.share}; use the data directory on that node's machine"
            )
    return addresses


def _list_mesh_paths(directory: DataDirectory, manifest: Manifest) -> list[Path]:
    root = directory.path
    if manifest.share == 0 and not directory.radio_path.exists():
        verify_administrator_file(directory, derive_public_key(verify_mesh_files(directory)))
        PendingItems(directory, 0)  # Each of these readers refuses a damaged file.
        EarlyStarts(directory)
    read_lead_s(directory)
    state_paths = sorted(root.glob(f"{GATEWAYS_NAME}/*.json"))
    for path in state_paths:
        _verify_gateway_file(path, path)
    return [
        *(root / name for name in (*SCENARIO_STATE_NAMES, KEYS_NAME, LEAD_NAME)),
        *(root / name for name in (ADMINISTRATOR_NAME, REVOCATIONS_NAME)),
        directory.radio_path,
        *sorted(path for path in root.glob(f"{SCENARIO_NAME}/**/*") if path.is_file()),
        *state_paths,
    ]


def _read_files(directory: DataDirectory, paths: Sequence[Path]) -> Iterator[Member]:
    """Omit those that do not exist."""
    for path in filter(Path.exists, paths):
        yield path.relative_to(directory.path).as_posix(), path.read_bytes()


def _export_gateway_logs(directory: DataDirectory, backup_path: Path) -> Iterator[Member]:
    """A log can exceed the memory and the temporary directory, so its copy is beside the backup."""
    for path in sorted(directory.path.glob(f"{GATEWAYS_NAME}/*")):
        if path.suffix not in _SQLITE_SUFFIXES:
            continue
        with tempfile.NamedTemporaryFile(suffix=".tmp", dir=backup_path.parent) as copy:
            if path.stat().st_size:
                _copy_gateway_log(path, Path(copy.name))
                _verify_gateway_file(path, Path(copy.name))
            yield path.relative_to(directory.path).as_posix(), Path(copy.name)


def _copy_gateway_log(path: Path, copy_path: Path) -> None:
    try:
        with (
            contextlib.closing(sqlite3.connect(path)) as source,
            contextlib.closing(sqlite3.connect(copy_path)) as target,
        ):
            source.execute("SELECT count(*) FROM sqlite_master")  # `backup` has no lock timeout.
            target.execute("PRAGMA synchronous = OFF")
            source.backup(target)
    except sqlite3.Error as error:
        raise InputError(f"cannot back up {path} through {copy_path}: {error}") from error


def _verify_gateway_file(path: Path, copy_path: Path) -> None:
    if not is_gateway_file_intact(copy_path):
        raise InputError(f"{path} is damaged; restore it or move it away; no backup was written")


def _request_database(directory: DataDirectory, name: str) -> bytes | None:
    """A running node has an exclusive lock on its database, and so exports it itself."""
    try:
        with NodeClient(directory.path, name, EXPORT_TIMEOUT_S) as node:
            return node.export_database()
    except (UnavailableError, RequestRefusedError):  # An earlier release refuses the request.
        return None


def _read_store(
    directory: DataDirectory,
    store_directory: Path,
    manifest: Manifest,
    address: int,
    exported: bytes | None = None,
) -> Iterator[Member]:
    name, needs_mirror = manifest.node_names[address], is_marked_restored(store_directory)
    try:
        verify_identity(store_directory, manifest, address)
        with open_store_copy(store_directory, exported) as copy:
            contents = copy.store.export_database() if copy else None
            if copy and exported is None:  # A running node has taken them at its boot.
                needs_mirror |= has_later_mirrored_cells(store_directory, copy.records)
    except StoreError as error:
        raise InputError(
            f"cannot back up node {name!r} from {store_directory}: {error}; no backup was written"
        ) from error
    if contents is not None:
        yield (store_directory / DATABASE_NAME).relative_to(directory.path).as_posix(), contents
        paths = [store_directory / IDENTITY_NAME, get_watermark_path(store_directory)]
        if needs_mirror:
            paths.append(get_cell_mirror_path(store_directory))
        yield from _read_files(directory, paths)


@contextlib.contextmanager
def open_store_copy(
    store_directory: Path, exported: bytes | None = None
) -> Iterator[StoreCopy | None]:
    """Open a copy of `exported`, or else of `store_directory`. Yield None if neither exists."""
    with tempfile.TemporaryDirectory(prefix="cellmesh-backup-") as temporary_name:
        copy_directory = Path(temporary_name) / "node"
        copy_directory.mkdir()
        if exported is not None:
            import_database(copy_directory, exported)
        elif not SqliteStore(store_directory).copy_files(copy_directory):
            yield None
            return
        store = SqliteStore(copy_directory, use_fsync=False, use_recovery_log=True)
        with contextlib.closing(store):
            yield StoreCopy(store, store.open(refuses_loss=True))


def is_gateway_file_intact(path: Path) -> bool:
    try:
        if path.suffix == ".json":
            msgspec.json.decode(path.read_bytes())
            return True
        with contextlib.closing(sqlite3.connect(path)) as database:
            (result,) = database.execute("PRAGMA quick_check(1)").fetchone()
        return result == "ok" and path.stat().st_size > 0
    except sqlite3.OperationalError as error:  # A running gateway may have locked it.
        return not error.sqlite_errorname.startswith("SQLITE_IOERR")
    except (OSError, sqlite3.DatabaseError, msgspec.DecodeError, UnicodeDecodeError):
        return False

"""`cellmesh restore`. It verifies the whole backup first, and keeps all that it replaces.

The cell mirrors stay in place, so each node keeps the later writes of its own cells.
"""

import contextlib
import itertools
import os
import shutil
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

from cellmesh.client.directory import DataDirectory, Manifest, decode_manifest
from cellmesh.errors import InputError
from cellmesh.live.backup import GATEWAYS_NAME, SCENARIO_STATE_NAMES, resolve_addresses
from cellmesh.live.backup_archive import BackupArchive
from cellmesh.live.legacy_watermark import get_watermark_path
from cellmesh.live.mesh_directory import (
    KEYS_NAME,
    RESTORE_MARKER_NAME,
    SCENARIO_NAME,
    lock_directory,
    verify_restore_complete,
)
from cellmesh.live.node_lock import lock_for_restore, open_lock_file
from cellmesh.live.node_store import mark_restored
from cellmesh.live.wall_clock import LEAD_NAME, read_lead_s
from cellmesh.storage.files import (
    create_private_directory,
    sync_directory,
    sync_path,
    write_private_file,
)
from cellmesh.storage.sqlite import (
    DATABASE_NAME,
    SqliteStore,
    get_snapshot_directory,
    import_database,
)
from cellmesh.storage.store import StoreError

STAGING_NAME = "restore.tmp"


class RestoreResult(NamedTuple):
    node_count: int
    created_at: float  # Of the backup.
    replaced_directory: Path | None  # Holds what the restore replaced, if anything.


def restore_backup(
    directory: DataDirectory, path: Path, node_names: Sequence[str]
) -> RestoreResult:
    """Restore `node_names`, by default all that the backup has. Call with a private umask."""
    archive = BackupArchive(path)
    try:
        with archive, contextlib.ExitStack() as stack:
            manifest = decode_manifest(path, archive.read_file(directory.manifest_path.name))
            is_whole_mesh = archive.header.is_whole_mesh and not node_names
            if is_whole_mesh:
                stack.enter_context(lock_directory(directory))
            else:
                verify_restore_complete(directory)
            addresses = _select_nodes(directory, archive, manifest, node_names, is_whole_mesh)
            lock_file = stack.enter_context(open_lock_file(directory))
            for address in addresses:
                lock_for_restore(lock_file, directory, address, manifest.node_names[address])
            # Concurrent restores have different nodes. A repeated one clears an interrupted one's.
            staging = DataDirectory(directory.path / f"{addresses[0]}.{STAGING_NAME}")
            shutil.rmtree(staging.path, ignore_errors=True)
            stack.callback(shutil.rmtree, staging.path, ignore_errors=True)
            _stage_files(archive, staging, addresses)
            replaced = _create_replaced_directory(directory)
            if is_whole_mesh:
                _replace_mesh(directory, staging, replaced, addresses)
            else:
                _replace_nodes(directory, staging, replaced, addresses)
            replaced_directory = replaced.path if _keep_unless_empty(replaced.path) else None
    except (OSError, StoreError) as error:
        raise InputError(f"cannot restore {path} to {directory.path}: {error}") from error
    return RestoreResult(len(addresses), archive.header.created_at, replaced_directory)


def _select_nodes(
    directory: DataDirectory,
    archive: BackupArchive,
    manifest: Manifest,
    node_names: Sequence[str],
    is_whole_mesh: bool,
) -> list[int]:
    """Refuse a backup of another mesh or share. `manifest` is the backup's."""
    if is_whole_mesh and not directory.manifest_path.exists():
        return archive.header.addresses
    current = directory.read_manifest()
    if current.mesh_id != manifest.mesh_id:
        raise InputError(
            f"{archive.path} is from another mesh: it has mesh_id={manifest.mesh_id}, "
            f"but {directory.path} has mesh_id={current.mesh_id}"
        )
    is_radio = directory.radio_path.name in archive.header.file_names
    if is_whole_mesh and is_radio and (directory.path / KEYS_NAME).exists():
        raise InputError(
            f"{archive.path} holds one provisioned radio; restore it to its own directory, "
            "or select its database with --node"
        )
    names = node_names or [manifest.node_names[address] for address in archive.header.addresses]
    addresses = resolve_addresses(directory, current, names)
    for address in addresses:
        if address not in archive.header.addresses:
            raise InputError(f"{archive.path} does not have node {current.node_names[address]!r}")
    return addresses


def _stage_files(archive: BackupArchive, staging: DataDirectory, addresses: list[int]) -> None:
    """Extract the mesh's files, and a verified and synced directory for each of `addresses`."""
    selected_names = set(map(str, addresses))
    names = [
        name
        for name in archive.header.file_names
        if not name.startswith("nodes/") or Path(Path(name).parts[1]).stem in selected_names
    ]
    archive.extract_files(staging.path, names)
    for path in staging.path.glob(f"nodes/*/{DATABASE_NAME}"):
        store_directory = path.parent
        import_database(store_directory, path.read_bytes())
        with contextlib.closing(SqliteStore(store_directory, use_fsync=False)) as store:
            store.open(refuses_loss=True)
        mark_restored(store_directory)
    for path in staging.path.rglob("*"):
        sync_path(path)


def _create_replaced_directory(directory: DataDirectory) -> DataDirectory:
    for index in itertools.count(1):
        replaced = DataDirectory(directory.path / f"replaced-{index}")
        with contextlib.suppress(FileExistsError):
            replaced.path.mkdir()
            break
    create_private_directory(replaced.get_store_directory(0).parent)
    sync_path(directory.path)
    return replaced


def _keep_unless_empty(path: Path) -> bool:
    """Sync `path`, or remove it if it holds no file. Return whether it remains."""
    if has_file := any(each.is_file() for each in path.rglob("*")):
        sync_directory(path)
    else:
        shutil.rmtree(path)
    return has_file


def _replace_nodes(
    directory: DataDirectory, staging: DataDirectory, replaced: DataDirectory, addresses: list[int]
) -> None:
    """After a kill, each node has its old database or the backup's."""
    create_private_directory(directory.get_store_directory(0).parent)
    for address in addresses:
        target, source, old = (
            each.get_store_directory(address) for each in (directory, staging, replaced)
        )
        SqliteStore(target).replace_files(source, old)
        _add_if_missing(get_watermark_path(source), get_watermark_path(target))


def _replace_mesh(
    directory: DataDirectory, staging: DataDirectory, replaced: DataDirectory, addresses: list[int]
) -> None:
    """After a kill, the directory is unchanged, or is refused until the restore is repeated."""
    marker_path = directory.path / RESTORE_MARKER_NAME
    names = [KEYS_NAME, directory.radio_path.name, SCENARIO_NAME, *SCENARIO_STATE_NAMES]
    try:
        has_later_lead = read_lead_s(directory) >= read_lead_s(staging)
    except InputError:
        has_later_lead = False
    if not has_later_lead:  # The nodes' wall clock must not go back.
        names.append(LEAD_NAME)
    write_private_file(marker_path, b"")
    _add_if_missing(staging.manifest_path, directory.manifest_path)
    _replace_nodes(directory, staging, replaced, addresses)
    for address in addresses:
        target, source, old = (
            get_snapshot_directory(each.get_store_directory(address))
            for each in (directory, staging, replaced)
        )
        if target.exists() or source.exists():
            SqliteStore(target).replace_files(source, old)
    for name in names:
        for origin, destination in (directory, replaced), (staging, directory):
            if os.path.lexists(origin.path / name):
                (origin.path / name).rename(destination.path / name)
    # A gateway's records outlast a restore of its node, and it may be running.
    for path in staging.path.glob(f"{GATEWAYS_NAME}/*"):
        _add_if_missing(path, directory.path / GATEWAYS_NAME / path.name)
    sync_path(directory.path)
    marker_path.unlink()
    sync_path(directory.path)


def _add_if_missing(source: Path, target: Path) -> None:
    if source.exists() and not target.exists():
        create_private_directory(target.parent)
        source.rename(target)
        sync_path(target.parent)

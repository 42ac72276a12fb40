"""`cellmesh restore`. It verifies the whole backup first, and keeps all that it replaces.

The cell mirrors stay in place, so each node keeps the later writes of its own cells. So do
the revocations.
"""

import contextlib
import itertools
import os
import shutil
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec

from cellmesh.client.directory import DataDirectory, Manifest, decode_manifest
from cellmesh.errors import InputError
from cellmesh.live.backup import (
    GATEWAYS_NAME,
    SCENARIO_STATE_NAMES,
    open_store_copy,
    resolve_addresses,
)
from cellmesh.live.backup_archive import BackupArchive
from cellmesh.live.kept_revocations import collect_addresses, find_revocations, read_revocations
from cellmesh.live.legacy_watermark import get_watermark_path
from cellmesh.live.mesh_directory import (
    KEYS_NAME,
    RESTORE_MARKER_NAME,
    SCENARIO_NAME,
    STALE_MANIFEST_MARKER_NAME,
    lock_directory,
    verify_restore_complete,
)
from cellmesh.live.node_lock import lock_for_restore, open_lock_file
from cellmesh.live.node_store import mark_restored
from cellmesh.live.restored_roster import (
    collect_revocations,
    keep_revocations,
    restore_administrator_file,
    retire_later_radios,
)
from cellmesh.live.wall_clock import LEAD_NAME, read_lead_s
from cellmesh.protocol.core.records import Cell
from cellmesh.storage.files import (
    PRIVATE_FILE_MODE,
    create_private_directory,
    sync_directory,
    sync_path,
    write_private_file,
)
from cellmesh.storage.sqlite import (
    DATABASE_NAME,
    LOG_NAME,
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
    revoked_names: list[str]  # Those that stay revoked, although the backup has them as members.
    removed_names: list[str]  # Radios that were added after the backup.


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
            has_manifest = directory.manifest_path.exists()
            current = directory.read_manifest() if has_manifest or not is_whole_mesh else manifest
            _verify_same_mesh(directory, archive, manifest, current, is_whole_mesh)
            if is_whole_mesh:
                addresses = archive.header.addresses
            else:
                addresses = _select_nodes(directory, archive, manifest, current, node_names)
            is_launcher = is_whole_mesh and KEYS_NAME in archive.header.file_names
            new_manifest = retire_later_radios(manifest, current) if is_launcher else current
            if is_launcher:  # With the retired ones, whose databases are replaced by none.
                added = range(new_manifest.scenario_node_count, len(new_manifest.node_names))
                addresses = sorted({*addresses, *added})
            lock_file = stack.enter_context(open_lock_file(directory))
            names = new_manifest.map_node_names()
            for address in addresses:
                lock_for_restore(lock_file, directory, address, new_manifest.node_names[address])
            # Concurrent restores have different nodes. A repeated one clears an interrupted one's.
            staging = DataDirectory(directory.path / f"{addresses[0]}.{STAGING_NAME}")
            shutil.rmtree(staging.path, ignore_errors=True)
            stack.callback(shutil.rmtree, staging.path, ignore_errors=True)
            restored_versions = _stage_files(archive, staging, addresses)
            versions = collect_revocations(directory, manifest.mesh_id, addresses)
            versions = keep_revocations(directory, versions | read_revocations(staging.path))
            replaced = _create_replaced_directory(directory)
            if is_whole_mesh:
                write_private_file(directory.path / RESTORE_MARKER_NAME, b"")
                signed = restore_administrator_file(
                    directory, staging, versions | restored_versions
                )
                versions = keep_revocations(directory, signed)
                if is_launcher and not has_manifest:
                    write_private_file(directory.path / STALE_MANIFEST_MARKER_NAME, b"")
                if new_manifest != current or not has_manifest:
                    _replace_manifest(directory, replaced, new_manifest)
                _replace_mesh(directory, staging, replaced, addresses)
            else:
                _replace_nodes(directory, staging, replaced, addresses)
            replaced_directory = replaced.path if _keep_unless_empty(replaced.path) else None
    except (OSError, StoreError) as error:
        raise InputError(f"cannot restore {path} to {directory.path}: {error}") from error
    earlier_names = current.map_node_names()
    kept_addresses = collect_addresses(versions) - collect_addresses(restored_versions)
    return RestoreResult(
        len(names.keys() & addresses),
        archive.header.created_at,
        replaced_directory,
        [(earlier_names | names).get(each, f"address-{each}") for each in sorted(kept_addresses)],
        [name for address, name in earlier_names.items() if names.get(address) != name],
    )


def _verify_same_mesh(
    directory: DataDirectory,
    archive: BackupArchive,
    manifest: Manifest,
    current: Manifest,
    is_whole_mesh: bool,
) -> None:
    """Refuse a backup of another mesh or share. `manifest` is the backup's."""
    if current.mesh_id != manifest.mesh_id:
        raise InputError(
            f"{archive.path} is from another mesh: it has mesh_id={manifest.mesh_id}, "
            f"but {directory.path} has mesh_id={current.mesh_id}"
        )
    if not (is_whole_mesh and directory.manifest_path.exists()):
        return
    is_radio = directory.radio_path.name in archive.header.file_names
    if is_radio and (directory.path / KEYS_NAME).exists():
        raise InputError(
            f"{archive.path} holds one provisioned radio; restore it to its own directory, "
            "or select its database with --node"
        )
    addresses = [each for each in archive.header.addresses if each < current.scenario_node_count]
    resolve_addresses(directory, current, [manifest.node_names[each] for each in addresses])


def _select_nodes(
    directory: DataDirectory,
    archive: BackupArchive,
    manifest: Manifest,
    current: Manifest,
    node_names: Sequence[str],
) -> list[int]:
    names = node_names or [manifest.node_names[address] for address in archive.header.addresses]
    addresses = resolve_addresses(directory, current, names)
    for address in addresses:
        name = current.node_names[address]
        if address not in archive.header.addresses or manifest.node_names[address] != name:
            raise InputError(f"{archive.path} does not have node {name!r}")
    return addresses


def _stage_files(archive: BackupArchive, staging: DataDirectory, addresses: list[int]) -> set[Cell]:
    """Extract the mesh's files, and a verified and synced directory for each of `addresses`.

    Return the revocations of those nodes.
    """
    selected_names = set(map(str, addresses))
    names = [
        name
        for name in archive.header.file_names
        if not name.startswith("nodes/") or Path(Path(name).parts[1]).stem in selected_names
    ]
    archive.extract_files(staging.path, names)
    versions: set[Cell] = set()
    for path in staging.path.glob(f"nodes/*/{DATABASE_NAME}"):
        store_directory, contents = path.parent, path.read_bytes()
        # SQLite could not open the staged path in a directory of the greatest length.
        with open_store_copy(store_directory, contents) as copy:
            if copy and store_directory.name in selected_names:  # Else it is a snapshot.
                versions |= find_revocations(copy.records)
        import_database(store_directory, contents)
        (store_directory / LOG_NAME).touch(PRIVATE_FILE_MODE)  # As in any closed store.
        mark_restored(store_directory)
    for path in staging.path.rglob("*"):
        sync_path(path)
    return versions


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


def _replace_manifest(
    directory: DataDirectory, replaced: DataDirectory, manifest: Manifest
) -> None:
    if directory.manifest_path.exists():
        shutil.copyfile(directory.manifest_path, replaced.manifest_path)
    write_private_file(directory.manifest_path, msgspec.json.encode(manifest))


def _replace_mesh(
    directory: DataDirectory, staging: DataDirectory, replaced: DataDirectory, addresses: list[int]
) -> None:
    """Remove the marker last. After a kill, the directory is refused until a restore completes."""
    marker_path = directory.path / RESTORE_MARKER_NAME
    names = [KEYS_NAME, directory.radio_path.name, SCENARIO_NAME, *SCENARIO_STATE_NAMES]
    try:
        has_later_lead = read_lead_s(directory) >= read_lead_s(staging)
    except InputError:
        has_later_lead = False
    if not has_later_lead:  # The nodes' wall clock must not go back.
        names.append(LEAD_NAME)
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

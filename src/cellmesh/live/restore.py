"""`cellmesh restore`. It verifies the whole backup first, and keeps all that it replaces.

The cell mirrors stay in place, so each node keeps the later writes of its own cells. So do
the revocations.
"""

import contextlib
import itertools
import math
import os
import shutil
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

import msgspec

from cellmesh.client.administrator_file import (
    ADMINISTRATOR_NAME,
    AdministratorFile,
    write_administrator_file,
)
from cellmesh.client.directory import DataDirectory, Manifest, decode_manifest
from cellmesh.errors import InputError
from cellmesh.live.backup import (
    SCENARIO_STATE_NAMES,
    open_store_copy,
    resolve_addresses,
)
from cellmesh.live.backup_archive import BackupArchive
from cellmesh.live.cell_mirror import has_cell_mirror, merge_cell_mirror
from cellmesh.live.kept_revocations import collect_addresses, find_revocations
from cellmesh.live.legacy_watermark import get_watermark_path
from cellmesh.live.mesh_directory import (
    KEYS_NAME,
    RESTORE_MARKER_NAME,
    SCENARIO_NAME,
    STALE_MANIFEST_MARKER_NAME,
    lock_directory,
    verify_administrator_file,
    verify_mesh_files,
    verify_restore_complete,
)
from cellmesh.live.node_lock import lock_for_restore, open_lock_file
from cellmesh.live.node_store import is_marked_restored, mark_restored, rebuild_cell_mirror
from cellmesh.live.recovered_manifest import is_manifest_lost, recover_manifest
from cellmesh.live.restored_gateways import restore_gateway_files, verify_gateway_files_replaceable
from cellmesh.live.restored_roster import (
    collect_revocations,
    keep_revocations,
    restore_administrator_file,
    retire_later_radios,
)
from cellmesh.live.store_identity import verify_identity
from cellmesh.live.wall_clock import LEAD_NAME, read_lead_s
from cellmesh.node.protocols import DEFAULT_PROTOCOL
from cellmesh.protocol.core.records import Cell
from cellmesh.protocol.signatures import derive_public_key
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


@dataclass(slots=True)
class RestoreResult:
    node_count: int
    created_at: float  # Of the backup.
    replaced_directory: Path | None = None  # Holds what the restore replaced, if anything.
    revoked_names: Sequence[str] = ()  # They stay revoked, although the backup has them as members.
    removed_names: Sequence[str] = ()  # Of the radios that were added after the backup.
    later_gateway_names: Sequence[str] = ()  # Of the files that stay in place of the backup's.
    damaged_gateway_names: Sequence[str] = ()  # Of the backup's files. They replace none.
    omitted_file_names: Sequence[str] = ()  # Of other damaged files that a mesh can do without.


class _RestorePlan(NamedTuple):
    addresses: list[int]  # With the retired ones, whose databases are replaced by none.
    manifest: Manifest  # Of the directory afterwards.
    earlier_manifest: Manifest | None


def restore_backup(
    directory: DataDirectory, path: Path, node_names: Sequence[str]
) -> RestoreResult:
    """Restore `node_names`, by default all that the backup has. Call with a private umask."""
    archive = BackupArchive(path)
    try:
        with archive, contextlib.ExitStack() as stack:
            is_whole_mesh = archive.header.is_whole_mesh and not node_names
            if is_whole_mesh:
                stack.enter_context(lock_directory(directory))
            else:
                verify_restore_complete(directory)
            plan = _plan_restore(directory, archive, node_names, is_whole_mesh)
            lock_file = stack.enter_context(open_lock_file(directory))
            for address in plan.addresses:
                lock_for_restore(lock_file, directory, address, plan.manifest.node_names[address])
            # Concurrent restores have different nodes. A repeated one clears an interrupted one's.
            staging = DataDirectory(directory.path / f"{plan.addresses[0]}.{STAGING_NAME}")
            shutil.rmtree(staging.path, ignore_errors=True)
            stack.callback(shutil.rmtree, staging.path, ignore_errors=True)
            return _run_restore(directory, staging, archive, plan, is_whole_mesh)
    except (OSError, StoreError) as error:
        raise InputError(f"cannot restore {path} to {directory.path}: {error}") from error


def _plan_restore(
    directory: DataDirectory, archive: BackupArchive, node_names: Sequence[str], is_whole_mesh: bool
) -> _RestorePlan:
    manifest = decode_manifest(archive.path, archive.read_file(directory.manifest_path.name))
    addresses = archive.header.addresses
    recovered = None
    if is_whole_mesh and is_manifest_lost(directory):
        recovered = recover_manifest(directory, archive, manifest)
        if not (recovered or directory.manifest_path.exists()):
            return _RestorePlan(addresses, manifest, None)
    current = recovered or directory.read_manifest()
    _verify_same_mesh(directory, archive, manifest, current, is_whole_mesh)
    if not is_whole_mesh:
        addresses = _select_nodes(directory, archive, manifest, current, node_names)
    elif KEYS_NAME in archive.header.file_names:
        manifest = retire_later_radios(manifest, current)
        added = range(manifest.scenario_node_count, len(manifest.node_names))
        return _RestorePlan(sorted({*addresses, *added}), manifest, current)
    return _RestorePlan(addresses, current, current)


def _run_restore(
    directory: DataDirectory,
    staging: DataDirectory,
    archive: BackupArchive,
    plan: _RestorePlan,
    is_whole_mesh: bool,
) -> RestoreResult:
    """After a kill, a whole mesh is unchanged, or is refused until the restore is repeated."""
    addresses, names = plan.addresses, plan.manifest.map_node_names()
    result = RestoreResult(len(names.keys() & addresses), archive.header.created_at)
    restored_versions = _stage_files(archive, staging, sorted(names.keys() & addresses))
    if is_whole_mesh and KEYS_NAME in archive.header.file_names:
        result.omitted_file_names = _verify_staged_mesh(archive, staging)
    if is_whole_mesh:
        verify_gateway_files_replaceable(directory, staging)
    versions = collect_revocations(directory, plan.manifest.mesh_id, addresses)
    versions = keep_revocations(directory, staging, versions)
    for address in addresses:
        _repair_cell_mirror(directory.get_store_directory(address), plan.manifest, address)
    replaced = _create_replaced_directory(directory)
    if is_whole_mesh:
        marker_path = directory.path / RESTORE_MARKER_NAME
        write_private_file(marker_path, b"")
        signed = restore_administrator_file(directory, staging, versions | restored_versions)
        versions = keep_revocations(directory, staging, signed)
        # First, because a running gateway creates its missing files once the manifest exists.
        result.later_gateway_names, result.damaged_gateway_names = restore_gateway_files(
            directory, staging, replaced, result.created_at
        )
        _replace_manifest(directory, staging, replaced, plan)
        _replace_mesh(directory, staging, replaced, addresses)
        sync_path(directory.path)
        marker_path.unlink()
        sync_path(directory.path)
    else:
        _replace_nodes(directory, staging, replaced, addresses)
    result.replaced_directory = replaced.path if _keep_unless_empty(replaced.path) else None
    earlier_names = (plan.earlier_manifest or plan.manifest).map_node_names()
    result.removed_names = [name for key, name in earlier_names.items() if names.get(key) != name]
    result.revoked_names = [
        (earlier_names | names).get(address, f"address-{address}")
        for address in sorted(collect_addresses(versions) - collect_addresses(restored_versions))
    ]
    return result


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
    if not is_whole_mesh:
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
    for store_directory in map(staging.get_store_directory, addresses):
        create_private_directory(store_directory)  # The node may not have booted by then.
        mark_restored(store_directory)
    for path in staging.path.rglob("*"):
        sync_path(path)
    return versions


def _verify_staged_mesh(archive: BackupArchive, staging: DataDirectory) -> list[str]:
    """An earlier release backed these files up unread. Return those that the restore omits."""
    try:
        key = verify_mesh_files(staging)
    except InputError as error:
        cause = str(error).replace(f"{staging.path}/", "")
        raise InputError(f"{archive.path} holds a damaged file: {cause}") from error
    path, omitted_names = staging.path / ADMINISTRATOR_NAME, []
    try:
        verify_administrator_file(staging, derive_public_key(key))
    except InputError:
        path.unlink()
        omitted_names.append(ADMINISTRATOR_NAME)
    if not path.exists():  # The restore adds the revocations that the databases hold.
        write_administrator_file(staging, AdministratorFile(key))
    return omitted_names


def _repair_cell_mirror(store_directory: Path, manifest: Manifest, address: int) -> None:
    """Give the mirror the cells of the node's intact database, which it outlasts.

    It lacks them if it is damaged or missing, or if the database is restored and has not booted.
    """
    if has_cell_mirror(store_directory) and not is_marked_restored(store_directory):
        return
    with contextlib.suppress(StoreError), open_store_copy(store_directory) as copy:
        verify_identity(store_directory, manifest, address)
        if copy and manifest.protocol == DEFAULT_PROTOCOL:
            rebuild_cell_mirror(store_directory, copy.records)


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
        merge_cell_mirror(source, target)
        _add_if_missing(get_watermark_path(source), get_watermark_path(target))


def _replace_manifest(
    directory: DataDirectory, staging: DataDirectory, replaced: DataDirectory, plan: _RestorePlan
) -> None:
    if is_manifest_lost(directory):
        if (staging.path / KEYS_NAME).exists():
            write_private_file(directory.path / STALE_MANIFEST_MARKER_NAME, b"")
        with contextlib.suppress(FileNotFoundError):
            directory.manifest_path.rename(replaced.manifest_path)
    elif plan.manifest == plan.earlier_manifest:
        return
    else:
        shutil.copyfile(directory.manifest_path, replaced.manifest_path)
    write_private_file(directory.manifest_path, msgspec.json.encode(plan.manifest))


def _replace_mesh(
    directory: DataDirectory, staging: DataDirectory, replaced: DataDirectory, addresses: list[int]
) -> None:
    names = [KEYS_NAME, directory.radio_path.name, SCENARIO_NAME, *SCENARIO_STATE_NAMES]
    # The nodes' wall clock must not go back.
    if _read_intact_lead_s(directory) < _read_intact_lead_s(staging):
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


def _read_intact_lead_s(directory: DataDirectory) -> float:
    try:
        return read_lead_s(directory)
    except InputError:
        return -math.inf


def _add_if_missing(source: Path, target: Path) -> None:
    if source.exists() and not target.exists():
        create_private_directory(target.parent)
        source.rename(target)
        sync_path(target.parent)

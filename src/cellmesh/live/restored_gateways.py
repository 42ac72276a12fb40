"""Which of the gateways' files a restore replaces.

Their records outlast a restore of their node, so a file stays unless the backup's has more.
"""

import fcntl
import os
from pathlib import Path

from cellmesh.client.directory import DataDirectory
from cellmesh.errors import InputError
from cellmesh.live.backup import GATEWAYS_NAME, is_gateway_file_intact
from cellmesh.storage.files import create_private_directory, sync_path

_SQLITE_LOG_SUFFIXES = ("-journal", "-wal", "-shm")


def verify_gateway_files_replaceable(directory: DataDirectory, staging: DataDirectory) -> None:
    """Raise `InputError` if a running gateway has a damaged file that the backup would replace."""
    for source in sorted(staging.path.glob(f"{GATEWAYS_NAME}/*")):
        target = directory.path / GATEWAYS_NAME / source.name
        is_in_use = target.exists() and target.stat().st_size and _is_locked(target)
        if is_in_use and not is_gateway_file_intact(target) and is_gateway_file_intact(source):
            raise InputError(
                f"{target} is damaged, and its gateway is running; "
                "stop that gateway, and run `cellmesh restore` again"
            )


def restore_gateway_files(
    directory: DataDirectory, staging: DataDirectory, replaced: DataDirectory, created_at: float
) -> tuple[list[str], list[str]]:
    """Replace the missing, damaged and older files.

    Return the names of the later ones, and of those that an earlier release backed up damaged.
    """
    later_names, damaged_names, created_ns = [], [], round(created_at * 1e6) * 1000
    for source in sorted(staging.path.glob(f"{GATEWAYS_NAME}/*")):
        target = directory.path / GATEWAYS_NAME / source.name
        paths = [target.with_name(target.name + each) for each in (*_SQLITE_LOG_SUFFIXES, "")]
        if source.stat().st_size and not is_gateway_file_intact(source):
            damaged_names.append(source.name)
            if target.exists():
                continue
        elif target.exists():
            modified_ns = max(each.stat().st_mtime_ns for each in paths if each.exists())
            if _is_locked(target) or (modified_ns >= created_ns and is_gateway_file_intact(target)):
                later_names += [target.name] * (modified_ns > created_ns)
                continue
        for path in filter(Path.exists, paths):
            create_private_directory(replaced.path / GATEWAYS_NAME)
            path.rename(replaced.path / GATEWAYS_NAME / path.name)
        create_private_directory(target.parent)
        os.utime(source, ns=(created_ns, created_ns))  # So that a later backup replaces it.
        source.rename(target)
        sync_path(target.parent)
    return later_names, damaged_names


def _is_locked(path: Path) -> bool:
    """A TAK or MQTT gateway keeps its database open, and holds this lock while it runs."""
    try:
        with path.with_suffix(".lock").open("rb") as file:
            fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
    except FileNotFoundError:
        return False
    except BlockingIOError:
        return True
    return False

"""An empty file whose times show whether the directory that holds it is a copy.

No copying program can set a change time or a birth time. See journal/inbox-identity.md.
"""

import contextlib
import os
from pathlib import Path

import msgspec

from cellmesh.storage.birth_time import read_birth_time_ns
from cellmesh.storage.files import PRIVATE_FILE_MODE, sync_path


class CopyMarker(msgspec.Struct, frozen=True):
    index: int  # 0 and 1 alternate, so that the stored marker exists until the next one is stored.
    change_time_ns: int
    file_id: tuple[int, int, int] | None = None  # See `_read_file_id`.


def create_marker(store_directory: Path, previous: CopyMarker | None) -> CopyMarker:
    index = 1 - previous.index if previous else 0
    path = _get_path(store_directory, index)
    path.unlink(missing_ok=True)
    path.touch(PRIVATE_FILE_MODE)
    sync_path(path)
    sync_path(path.parent)
    return CopyMarker(index, path.stat().st_ctime_ns, _read_file_id(path))


def is_marker_intact(store_directory: Path, marker: CopyMarker) -> bool:
    path = _get_path(store_directory, marker.index)
    try:
        is_same_file = marker.file_id is not None and marker.file_id == _read_file_id(path)
        return is_same_file or path.stat().st_ctime_ns == marker.change_time_ns
    except FileNotFoundError:
        return False


def is_file_copied(path: Path) -> bool:
    """Detect a copy without a marker, if it kept the modification time, as `cp -a` does."""
    birth_time_ns = read_birth_time_ns(path)
    return birth_time_ns is not None and birth_time_ns > path.stat().st_mtime_ns


def read_original_birth_time_s(path: Path) -> float | None:
    """Return None if the birth time is unknown, or is that of a copy for `is_file_copied`."""
    birth_time_ns = read_birth_time_ns(path)
    return None if birth_time_ns is None or is_file_copied(path) else birth_time_ns / 1e9


def remove_marker(store_directory: Path, marker: CopyMarker) -> None:
    """A restore that skips unchanged files, as rsync does, must then create the file again."""
    path = _get_path(store_directory, marker.index)
    with contextlib.suppress(OSError):
        os.utime(path, (0, 0))  # Invalidates any hard link to it in a backup.
    with contextlib.suppress(OSError):
        path.unlink()


def _read_file_id(path: Path) -> tuple[int, int, int] | None:
    """Return the inode number, birth time and modification time, which `chmod` and `chown` keep."""
    status, birth_time_ns = path.stat(), read_birth_time_ns(path)
    return None if birth_time_ns is None else (status.st_ino, birth_time_ns, status.st_mtime_ns)


def _get_path(store_directory: Path, index: int) -> Path:
    return store_directory.with_name(f"{store_directory.name}.copy-marker-{index}")

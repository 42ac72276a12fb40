"""An empty file whose change time shows whether the directory that holds it is a copy.

No copying program can set a change time. See journal/inbox-identity.md.
"""

import contextlib
from pathlib import Path

import msgspec

from cellmesh.storage.files import PRIVATE_FILE_MODE, sync_path


class CopyMarker(msgspec.Struct, frozen=True):
    index: int  # 0 and 1 alternate, so that the stored marker exists until the next one is stored.
    change_time_ns: int


def create_marker(store_directory: Path, previous: CopyMarker | None) -> CopyMarker:
    index = 1 - previous.index if previous else 0
    path = _get_path(store_directory, index)
    path.unlink(missing_ok=True)
    path.touch(PRIVATE_FILE_MODE)
    sync_path(path)
    sync_path(path.parent)
    return CopyMarker(index, path.stat().st_ctime_ns)


def is_marker_intact(store_directory: Path, marker: CopyMarker) -> bool:
    try:
        return _get_path(store_directory, marker.index).stat().st_ctime_ns == marker.change_time_ns
    except FileNotFoundError:
        return False


def remove_marker(store_directory: Path, marker: CopyMarker) -> None:
    """A restore that skips unchanged files, as rsync does, must then create the file again."""
    with contextlib.suppress(OSError):
        _get_path(store_directory, marker.index).unlink()


def _get_path(store_directory: Path, index: int) -> Path:
    return store_directory.with_name(f"{store_directory.name}.copy-marker-{index}")

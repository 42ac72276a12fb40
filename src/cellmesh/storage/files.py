"""File operations that survive a power loss."""

import os
from pathlib import Path

PRIVATE_DIRECTORY_MODE = 0o700
PRIVATE_FILE_MODE = 0o600
PRIVATE_UMASK = 0o077


def sync_path(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def create_private_directory(directory: Path) -> None:
    """Create `directory` and its missing parents, each synced and readable by its owner only."""
    if not directory.is_dir():
        create_private_directory(directory.parent)
        directory.mkdir(PRIVATE_DIRECTORY_MODE, exist_ok=True)
        sync_path(directory.parent)


def write_private_file(path: Path, contents: bytes) -> None:
    """Replace `path` atomically."""
    temporary_path = path.with_name(f"{path.name}.tmp")
    temporary_path.touch(PRIVATE_FILE_MODE)
    temporary_path.write_bytes(contents)
    sync_path(temporary_path)
    temporary_path.replace(path)
    sync_path(path.parent)


def overwrite_file(path: Path, contents: bytes, use_fsync: bool = True) -> None:
    """Write over the start of an existing file, which needs no free space.

    `contents` must fit in one sector, so that a power loss leaves the old or the new value.
    """
    with path.open("r+b") as file:
        file.write(contents)
        file.flush()
        if use_fsync:
            os.fsync(file.fileno())


def read_integer_line(path: Path) -> int:
    """Raise `ValueError` for a truncated file too, whose digits would give a lower value."""
    contents = path.read_bytes()
    if not contents.endswith(b"\n"):
        raise ValueError(f"it is truncated at size_bytes={len(contents)}")
    return int(contents)


def sync_directory(directory: Path) -> None:
    """Sync `directory` and the files in it."""
    for path in (*directory.iterdir(), directory):
        sync_path(path)

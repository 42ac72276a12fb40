"""File operations that survive a power loss."""

import os
from pathlib import Path

PRIVATE_DIRECTORY_MODE = 0o700
PRIVATE_FILE_MODE = 0o600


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

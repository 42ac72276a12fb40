"""File operations that survive a power loss."""

import os
from pathlib import Path

PRIVATE_DIRECTORY_MODE = 0o700
PRIVATE_FILE_MODE = 0o600


def sync_directory(directory: Path) -> None:
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def create_private_directory(directory: Path) -> None:
    """Create `directory` and its missing parents, each synced and readable by its owner only."""
    if not directory.is_dir():
        create_private_directory(directory.parent)
        directory.mkdir(PRIVATE_DIRECTORY_MODE, exist_ok=True)
        sync_directory(directory.parent)

"""Writes the files that the gateway keeps in the data directory."""

import logging
from pathlib import Path

import msgspec

from cellmesh.storage.files import PRIVATE_DIRECTORY_MODE, sync_path, write_private_file

logger = logging.getLogger(__name__)


def write_state_file(path: Path, state: msgspec.Struct) -> None:
    """Log a failure. A missing data directory, which a restore may be replacing, is not created."""
    try:
        if not path.parent.is_dir():
            path.parent.mkdir(PRIVATE_DIRECTORY_MODE, exist_ok=True)
            sync_path(path.parent.parent)
        write_private_file(path, msgspec.json.encode(state))
    except OSError as error:
        logger.warning("Cannot write %s: %s", path, error)

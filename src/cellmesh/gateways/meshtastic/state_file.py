"""Reads and writes the files that the gateway keeps in the data directory."""

import logging
from pathlib import Path
from typing import TypeVar

import msgspec

from cellmesh.storage.files import PRIVATE_DIRECTORY_MODE, sync_path, write_private_file

State = TypeVar("State", bound=msgspec.Struct)

logger = logging.getLogger(__name__)


def read_state_file(path: Path, state_type: type[State], consequence: str) -> State | None:
    """Return None for a missing file. If it is unreadable, log `consequence` and use defaults."""
    try:
        return msgspec.json.decode(path.read_bytes(), type=state_type)
    except FileNotFoundError:
        return None
    except (OSError, msgspec.DecodeError, UnicodeDecodeError) as error:
        logger.warning("Cannot read %s; %s: %s", path, consequence, error)
        return state_type()


def write_state_file(path: Path, state: msgspec.Struct, is_retry: bool = False) -> bool:
    """Return whether it was written, and log a failure unless `is_retry`.

    A missing data directory, which a restore may be replacing, is not created.
    """
    try:
        if not path.parent.is_dir():
            path.parent.mkdir(PRIVATE_DIRECTORY_MODE, exist_ok=True)
            sync_path(path.parent.parent)
        write_private_file(path, msgspec.json.encode(state))
    except OSError as error:
        if not is_retry:
            logger.warning("Cannot write %s: %s", path, error)
        return False
    return True

"""The latest runs of `cellmesh host` on a share, as the launcher and each host store them."""

import logging
from pathlib import Path
from typing import Literal

import msgspec

from cellmesh.client.directory import DataDirectory
from cellmesh.live.copy_marker import is_file_copied
from cellmesh.storage.files import write_private_file

MAX_RUN_COUNT = 100
UNKNOWN_RUN_ID = "unknown"  # No host has it among its own.

_logger = logging.getLogger(__name__)


class _HostRuns(msgspec.Struct, frozen=True):
    run_ids: list[str]  # Oldest first.
    format_version: Literal[1] = 1


def create_run_list(directory: DataDirectory, share: int) -> None:
    """Record that `share` has had no host yet."""
    write_private_file(_get_path(directory, share), msgspec.json.encode(_HostRuns([])))


def read_last_run_id(directory: DataDirectory, share: int, is_new_host: bool) -> str | None:
    """After an upgrade, or with a copy of an empty list, a new host may replace an earlier one."""
    run_ids = _read_run_list(directory, share)
    if run_ids:
        return run_ids[-1]
    is_unknown = run_ids is None or is_file_copied(_get_path(directory, share))
    return UNKNOWN_RUN_ID if is_unknown and is_new_host else None


def read_run_ids(directory: DataDirectory, share: int) -> list[str]:
    return _read_run_list(directory, share) or []


def _read_run_list(directory: DataDirectory, share: int) -> list[str] | None:
    """Return None if the file is missing or unreadable."""
    try:
        return msgspec.json.decode(_get_path(directory, share).read_bytes(), type=_HostRuns).run_ids
    except (OSError, msgspec.DecodeError, UnicodeDecodeError):
        return None


def record_run_id(directory: DataDirectory, share: int, run_id: str) -> None:
    """Log a failure."""
    path, run_ids = _get_path(directory, share), read_run_ids(directory, share)
    if run_ids[-1:] != [run_id]:
        runs = _HostRuns([*run_ids, run_id][-MAX_RUN_COUNT:])
        try:
            write_private_file(path, msgspec.json.encode(runs))
        except OSError as error:
            _logger.warning("cannot write %s: %s", path, error.strerror)


def _get_path(directory: DataDirectory, share: int) -> Path:
    return directory.path / f"host-runs-{share}.json"

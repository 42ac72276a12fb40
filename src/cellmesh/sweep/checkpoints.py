"""The results of unfinished sweeps: a file for each task, named by the task's key."""

import contextlib
import hashlib
import logging
import time
from pathlib import Path

RETENTION_S = 30 * 24 * 3600
_CHECKSUM_SIZE_BYTES = 32

_logger = logging.getLogger(__name__)


class CheckpointStore:
    """A result can be computed again, so a missing, torn or unwritable file costs only time."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._has_warned = False
        self.used_keys: set[str] = set()

    def read_result(self, key: str) -> bytes | None:
        try:
            contents = (self._directory / key).read_bytes()
        except OSError:
            return None
        checksum, result = contents[:_CHECKSUM_SIZE_BYTES], contents[_CHECKSUM_SIZE_BYTES:]
        if checksum != _compute_checksum(key, result):
            return None
        self.used_keys.add(key)
        return result

    def write_result(self, key: str, result: bytes) -> None:
        try:
            self._directory.mkdir(0o700, parents=True, exist_ok=True)
            (self._directory / key).write_bytes(_compute_checksum(key, result) + result)
        except OSError as error:
            if not self._has_warned:
                _logger.warning("warning: an interrupted sweep will not resume: %s", error)
            self._has_warned = True
        else:
            self.used_keys.add(key)

    def remove_results(self) -> None:
        """Remove this sweep's files, and those that other sweeps abandoned `RETENTION_S` ago."""
        for path in self._directory.glob("*"):
            with contextlib.suppress(OSError):
                if path.name in self.used_keys or path.stat().st_mtime < time.time() - RETENTION_S:
                    path.unlink()


def _compute_checksum(key: str, result: bytes) -> bytes:
    return hashlib.sha256(key.encode() + result).digest()

"""The nodes' wall clock. It runs at mesh speed, so above speed 1 it leads the real one.

Write stamps are compared across boots, so the lead must outlast each boot and each launch.
"""

import asyncio
import time
from collections.abc import Callable
from pathlib import Path

import msgspec

from cellmesh.client.directory import DataDirectory
from cellmesh.errors import InputError
from cellmesh.live.clock import MeshClock
from cellmesh.storage.files import overwrite_file, write_private_file
from cellmesh.versioned_json import decode_versioned_json

FORMAT_VERSION = 2  # Format 1 is the lead alone, as a decimal integer.
LEAD_NAME = "wall-clock-lead"
LEASE_DURATION_S = 60  # Real time for which the stored lead is an upper bound.
RENEWAL_INTERVAL_S = LEASE_DURATION_S / 4

_FILE_SIZE_BYTES = 64


class _StoredLead(msgspec.Struct, frozen=True):
    format_version: int
    lead_s: int


class WallClock:
    """`origin_s` is the wall clock at mesh time 0, and is at least `min_origin_s`."""

    def __init__(
        self, directory: DataDirectory, mesh_clock: MeshClock, min_origin_s: float = 0.0
    ) -> None:
        self._path = directory.path / LEAD_NAME
        self._mesh_clock = mesh_clock
        self._write_file: Callable[[Path, bytes], None] = write_private_file
        lead_s = read_lead_s(directory)
        self.origin_s = max(min_origin_s, time.time() + lead_s - mesh_clock.read_us() / 1e6)

    async def renew_lease(self) -> None:
        while True:
            await asyncio.sleep(RENEWAL_INTERVAL_S)
            await asyncio.to_thread(self.store_lead)

    def store_lead(self) -> None:
        clock = self._mesh_clock
        if clock.speed > 1:
            lead_s = self.origin_s + clock.read_us() / 1e6 - time.time()
            lead_s += (clock.speed - 1) * LEASE_DURATION_S
            contents = msgspec.json.encode(_StoredLead(FORMAT_VERSION, int(lead_s + 1)))
            try:
                self._write_file(self._path, contents.ljust(_FILE_SIZE_BYTES))
            except OSError as error:
                raise InputError(f"cannot write {self._path}: {error.strerror}") from error
            self._write_file = overwrite_file  # A renewal then succeeds on a full disk.


def read_lead_s(directory: DataDirectory) -> int:
    path = directory.path / LEAD_NAME
    try:
        contents = path.read_bytes() if path.exists() else b"0"
        if contents.strip().removeprefix(b"-").isdigit():
            return int(contents)
        return decode_versioned_json(path, contents, _StoredLead, FORMAT_VERSION).lead_s
    except (OSError, msgspec.DecodeError, UnicodeDecodeError) as error:
        raise InputError(f"cannot read {path}: {error}") from error

"""The nodes' wall clock. It runs at mesh speed, so above speed 1 it leads the real one.

Write stamps are compared across boots, so the lead must outlast each boot and each launch.
"""

import asyncio
import time

import msgspec

from cellmesh.client.directory import DataDirectory
from cellmesh.errors import InputError
from cellmesh.live.clock import MeshClock
from cellmesh.storage.files import write_private_file
from cellmesh.versioned_json import decode_versioned_json

FORMAT_VERSION = 2  # Format 1 is the lead alone, as a decimal integer.
LEAD_NAME = "wall-clock-lead"
LEASE_DURATION_S = 60  # Real time for which the stored lead is an upper bound.


class _StoredLead(msgspec.Struct, frozen=True):
    format_version: int
    lead_s: int


class WallClock:
    def __init__(self, directory: DataDirectory, mesh_clock: MeshClock) -> None:
        self._path = directory.path / LEAD_NAME
        self._mesh_clock = mesh_clock
        try:
            lead_s = self._read_lead_s() if self._path.exists() else 0
            self.origin_s = time.time() + lead_s - mesh_clock.read_us() / 1e6  # At mesh time 0.
            self._store_lead()
        except (OSError, msgspec.DecodeError, UnicodeDecodeError) as error:
            raise InputError(f"cannot use {self._path}: {error}") from error

    async def renew_lease(self) -> None:
        while True:
            await asyncio.sleep(LEASE_DURATION_S / 4)
            await asyncio.to_thread(self._store_lead)

    def _read_lead_s(self) -> int:
        contents = self._path.read_bytes()
        if contents.strip().removeprefix(b"-").isdigit():
            return int(contents)
        return decode_versioned_json(self._path, contents, _StoredLead, FORMAT_VERSION).lead_s

    def _store_lead(self) -> None:
        clock = self._mesh_clock
        if clock.speed > 1:
            lead_s = self.origin_s + clock.read_us() / 1e6 - time.time()
            lead_s += (clock.speed - 1) * LEASE_DURATION_S
            stored_lead = _StoredLead(FORMAT_VERSION, int(lead_s + 1))
            write_private_file(self._path, msgspec.json.encode(stored_lead))

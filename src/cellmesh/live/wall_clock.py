"""The nodes' wall clock. It runs at mesh speed, so above speed 1 it leads the real one.

Write stamps are compared across boots, so the lead must outlast each boot and each launch.
"""

import asyncio
import time

from cellmesh.client.directory import DataDirectory
from cellmesh.errors import InputError
from cellmesh.live.clock import MeshClock
from cellmesh.storage.files import write_private_file

LEAD_NAME = "wall-clock-lead"
LEASE_DURATION_S = 60  # Real time for which the stored lead is an upper bound.


class WallClock:
    def __init__(self, directory: DataDirectory, mesh_clock: MeshClock) -> None:
        self._path = directory.path / LEAD_NAME
        self._mesh_clock = mesh_clock
        try:
            lead_s = int(self._path.read_bytes()) if self._path.exists() else 0
            self.origin_s = time.time() + lead_s - mesh_clock.read_us() / 1e6  # At mesh time 0.
            self._store_lead()
        except (OSError, ValueError) as error:
            raise InputError(f"cannot use {self._path}: {error}") from error

    async def renew_lease(self) -> None:
        while True:
            await asyncio.sleep(LEASE_DURATION_S / 4)
            await asyncio.to_thread(self._store_lead)

    def _store_lead(self) -> None:
        clock = self._mesh_clock
        if clock.speed > 1:
            lead_s = self.origin_s + clock.read_us() / 1e6 - time.time()
            lead_s += (clock.speed - 1) * LEASE_DURATION_S
            write_private_file(self._path, b"%d\n" % (lead_s + 1))

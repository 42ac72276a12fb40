"""A blocking client that reads the roster, and changes it with the administrator's key."""

import math
import os
import time
from collections.abc import Sequence

import msgspec

from cellmesh.client import requests
from cellmesh.client.administrator_file import read_administrator_file, write_administrator_file
from cellmesh.client.connection import RequestRefusedError
from cellmesh.client.directory import DataDirectory
from cellmesh.client.mesh import MeshClient
from cellmesh.client.model import Position, Roster, RosterEntry
from cellmesh.client.node import NodeClient

POLL_INTERVAL_S = 0.2


class RosterClient(NodeClient):
    """The node signs each change and passes it on. A change returns once it is on its disk.

    A `name` is a radio's provisioned name, or any that the administrator has given it.
    """

    def __init__(
        self, data_directory: str | os.PathLike[str], node_name: str, timeout_s: float = 10.0
    ) -> None:
        super().__init__(data_directory, node_name, timeout_s)
        self._directory = DataDirectory(data_directory)

    def get_roster(self) -> Roster:
        return self._send_request(requests.GetRoster(), Roster)

    def add_radio(
        self,
        name: str,
        kind: requests.RadioKind = "handheld",
        channels: Sequence[str] | None = None,
        position: Position | None = None,
    ) -> RosterEntry:
        """Provision and boot a new radio, by default at this node's position, and enrol it.

        A walk-in of that name is only enrolled, so the call can be repeated after a failure.
        """
        key, info = read_administrator_file(self._directory).key, self.get_info()
        channel_names = None if channels is None else tuple(channels)
        self._send_request(requests.ValidateAddition(name), type(None))
        if position is None and (cell := self.get_node(info.name).position):
            position = cell.value
        if position is None:
            raise RequestRefusedError(f"node {info.name!r} has no position yet; give one")
        if not (math.isfinite(position.latitude) and math.isfinite(position.longitude)):
            raise RequestRefusedError(f"{position} must be finite")
        identity = MeshClient(self._directory.path).provision_radio(
            requests.ProvisionRadio(name, position, kind, channel_names)
        )
        return self._send_request(requests.AddRadio(key, identity, channel_names), RosterEntry)

    def set_radio(
        self, name: str, *, roster_name: str | None = None, channels: Sequence[str] | None = None
    ) -> RosterEntry:
        """Rename a radio, replace its channels, or both."""
        key = read_administrator_file(self._directory).key
        request = requests.SetRadio(
            key, name, roster_name, None if channels is None else tuple(channels)
        )
        return self._send_request(request, RosterEntry)

    def revoke_radio(self, name: str) -> RosterEntry:
        """Exclude a radio for good, and replace the network key."""
        stored = read_administrator_file(self._directory)
        request = requests.RevokeRadio(stored.key, name, stored.revoked_addresses)
        entry = self._send_request(request, RosterEntry)
        stored = read_administrator_file(self._directory)
        addresses = tuple(sorted({*stored.revoked_addresses, entry.address}))
        write_administrator_file(
            self._directory, msgspec.structs.replace(stored, revoked_addresses=addresses)
        )
        return entry

    def wait_for_entry(self, entry: RosterEntry, timeout_s: float) -> RosterEntry:
        """Return the entry once another node holds its changes, or as it is at the timeout."""
        deadline_s = time.monotonic() + timeout_s
        while entry.is_pending and time.monotonic() < deadline_s:
            time.sleep(POLL_INTERVAL_S)
            entry = next(
                each for each in self.get_roster().entries if each.address == entry.address
            )
        return entry

"""A blocking client that reads the roster, and changes it with the administrator's key."""

import math
import os
import time
from collections.abc import Sequence

import msgspec

from cellmesh.client import requests
from cellmesh.client.administrator_file import (
    AdministratorFile,
    lock_administrator_file,
    read_administrator_file,
    write_administrator_file,
)
from cellmesh.client.connection import RequestRefusedError, UnavailableError
from cellmesh.client.directory import DataDirectory
from cellmesh.client.mesh import MeshClient
from cellmesh.client.model import Position, Roster, RosterEntry
from cellmesh.client.node import NodeClient
from cellmesh.errors import InputError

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
        stored, info = read_administrator_file(self._directory), self.get_info()
        channel_names = None if channels is None else tuple(channels)
        request = requests.ValidateAddition(name, stored.key)
        usage = self._send_request(request, requests.AddressUsage)
        self._validate_unused_name(stored, name, None)
        if position is None and (cell := self.get_node(info.name).position):
            position = cell.value
        if position is None:
            raise RequestRefusedError(f"node {info.name!r} has no position yet; give one")
        if not (math.isfinite(position.latitude) and math.isfinite(position.longitude)):
            raise RequestRefusedError(f"{position} must be finite")
        min_address = max((*stored.revoked_addresses, usage.max_address)) + 1
        earlier_names = self._directory.read_manifest().node_names
        identity = MeshClient(self._directory.path).provision_radio(
            requests.ProvisionRadio(
                name, position, kind, channel_names, min_address, usage.is_catching_up
            )
        )
        try:
            stamp = stored.stamps.get(identity.address, 0)
            addition = requests.AddRadio(stored.key, identity, channel_names, stamp)
            entry = self._send_request(addition, RosterEntry)
        except RequestRefusedError as error:
            if identity.name in earlier_names:
                raise
            raise UnavailableError(
                f"{identity.name!r} runs as a walk-in, but is not on the roster: {error}"
            ) from error
        with lock_administrator_file(self._directory):
            self._record_entry(self._read_current_file(), entry.name, entry, "added")
        return entry

    def set_radio(
        self, name: str, *, roster_name: str | None = None, channels: Sequence[str] | None = None
    ) -> RosterEntry:
        """Rename a radio, replace its channels, or both."""
        channel_names = None if channels is None else tuple(channels)
        with lock_administrator_file(self._directory):
            stored = self._read_current_file()
            if roster_name is not None:
                self._validate_unused_name(stored, roster_name, name)
            stamp = stored.stamps.get(self.get_node(name).address, 0) if stored.stamps else 0
            request = requests.SetRadio(stored.key, name, roster_name, channel_names, stamp)
            entry = self._send_request(request, RosterEntry)
            action = "changed" if roster_name is None else "renamed"
            self._record_entry(stored, roster_name, entry, action)
        return entry

    def revoke_radio(self, name: str) -> RosterEntry:
        """Exclude a radio for good, and replace the network key."""
        with lock_administrator_file(self._directory):
            stored = self._read_current_file()
            request = requests.RevokeRadio(stored.key, name, stored.revoked_addresses)
            entry = self._send_request(request, RosterEntry)
            addresses = tuple(sorted({*stored.revoked_addresses, entry.address}))
            stored = msgspec.structs.replace(stored, revoked_addresses=addresses)
            self._record_change(stored, entry, "revoked")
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

    def _read_current_file(self) -> AdministratorFile:
        stored = read_administrator_file(self._directory)
        if not stored.may_have_undone_revocations:
            return stored
        revoked = (each.address for each in self.get_roster().entries if each.state == "revoked")
        return msgspec.structs.replace(stored, revoked_addresses=tuple(revoked))

    def _validate_unused_name(
        self, stored: AdministratorFile, name: str, subject_name: str | None
    ) -> None:
        """The node may lack the change that gave `name` to a radio other than the subject."""
        if (address := stored.names.get(_get_name_key(name))) is None:
            return
        owner_name = self._directory.read_manifest().map_node_names().get(address)
        if subject_name is None:  # An addition whose signer has lost its disk can be repeated.
            is_own = _get_name_key(owner_name or "") == _get_name_key(name)
        else:
            is_own = self.get_node(subject_name).address == address
        if not is_own:
            owner_name = owner_name or f"address-{address}"
            raise RequestRefusedError(f"{name=} is or was a name of {owner_name!r}")

    def _record_entry(
        self, stored: AdministratorFile, name: str | None, entry: RosterEntry, action: str
    ) -> None:
        names = stored.names | ({} if name is None else {_get_name_key(name): entry.address})
        stamps = dict(sorted([*stored.stamps.items(), (entry.address, entry.stamp)]))
        contents = msgspec.structs.replace(stored, names=names, stamps=stamps)
        self._record_change(contents, entry, action)

    def _record_change(self, contents: AdministratorFile, entry: RosterEntry, action: str) -> None:
        try:
            write_administrator_file(self._directory, contents)
        except InputError as error:  # That type means that nothing changed.
            raise UnavailableError(f"{entry.name!r} is {action}, but {error}") from error


def _get_name_key(name: str) -> str:
    # Imported here, so that the other commands of the client start faster.
    from cellmesh.scenario.names import get_lookup_key

    return get_lookup_key(name)

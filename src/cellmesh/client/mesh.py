"""A blocking client for the launcher: process states and drills."""

import contextlib
import os
from collections.abc import Iterable
from typing import TypeVar, cast

from cellmesh.client.connection import Connection, UnavailableError
from cellmesh.client.directory import DataDirectory
from cellmesh.client.model import MeshStatus
from cellmesh.client.requests import (
    ControlRequest,
    DrillAction,
    GetStatus,
    ProvisionRadio,
    RadioIdentity,
    RunDrill,
)

T = TypeVar("T")


class MeshClient:
    def __init__(self, data_directory: str | os.PathLike[str], timeout_s: float = 120.0) -> None:
        self._directory = DataDirectory(data_directory)
        self._directory.read_manifest()
        self._timeout_s = timeout_s

    def get_status(self) -> MeshStatus:
        return self._send_request(GetStatus(), MeshStatus)

    def run_drill(self, action: DrillAction, node_names: Iterable[str] = ()) -> MeshStatus:
        """Return once the action has taken effect. "heal" without nodes ends all partitions."""
        return self._send_request(RunDrill(action, tuple(node_names)), MeshStatus)

    def provision_radio(self, request: ProvisionRadio) -> RadioIdentity:
        """Create and boot a walk-in, unless a node has that name. `RosterClient` enrols it."""
        return self._send_request(request, RadioIdentity)

    def _send_request(self, request: ControlRequest, result_type: type[T]) -> T:
        if self._directory.radio_path.exists():
            raise UnavailableError(
                f"{self._directory.path} holds one provisioned radio, and this command needs "
                "the directory of `cellmesh up`; `cellmesh nodes --node NAME` shows its view"
            )
        connection = Connection(
            self._directory.control_socket_path,
            f"the mesh in {self._directory.path}",
            self._timeout_s,
        )
        with contextlib.closing(connection):
            return cast(T, connection.send_request(request, result_type))

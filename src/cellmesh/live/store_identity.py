"""Whose database a node's directory holds.

A database names nodes by address, channels by rank and positions relative to the mesh's reference
point. Opened at another address or in another mesh, it would give them all a wrong meaning.
"""

from pathlib import Path

import msgspec

from cellmesh.client.directory import Manifest
from cellmesh.errors import InputError
from cellmesh.storage.files import write_private_file
from cellmesh.storage.store import StoreError
from cellmesh.versioned_json import decode_versioned_json

FORMAT_VERSION = 1
IDENTITY_NAME = "identity.json"


class _Identity(msgspec.Struct, frozen=True):
    format_version: int
    address: int
    name: str
    mesh_id: str


class StoreIdentity:
    def __init__(self, store_directory: Path, manifest: Manifest, address: int) -> None:
        self._path = store_directory / IDENTITY_NAME
        self._identity = _Identity(
            FORMAT_VERSION, address, manifest.node_names[address], manifest.mesh_id
        )

    def verify_directory(self) -> None:
        """Call before the database is opened. Raise `StoreError` if it is another node's."""
        stored = self._read_identity()
        if stored is None:
            return
        expected = self._identity
        if (stored.address, stored.name) != (expected.address, expected.name):
            raise StoreError(
                f"{self._path.parent} is the database of node {stored.name!r} at "
                f"address={stored.address}, not of {expected.name!r} at address={expected.address}"
            )
        if stored != expected:
            raise StoreError(
                f"{self._path.parent} is from another mesh, whose keys differ: it has "
                f"mesh_id={stored.mesh_id}, not {expected.mesh_id}"
            )

    def mark_directory(self) -> None:
        """Call after the database is opened, which may have created the directory."""
        if self._identity != self._read_identity():
            try:
                write_private_file(self._path, msgspec.json.encode(self._identity))
            except OSError as error:
                raise StoreError(f"cannot write {self._path}: {error.strerror}") from error

    def _read_identity(self) -> _Identity | None:
        """Return None for a new directory, or one of an earlier release."""
        try:
            contents = self._path.read_bytes()
            return decode_versioned_json(self._path, contents, _Identity, FORMAT_VERSION)
        except FileNotFoundError:
            return None
        except InputError as error:
            raise StoreError(str(error)) from error
        except (OSError, msgspec.DecodeError, UnicodeDecodeError) as error:
            raise StoreError(
                f"cannot read {self._path}: {error}; delete it if the database is this node's"
            ) from error

"""Whose database a node's directory holds.

A database names nodes by address. Opened at another address, or under a roster in another order, it
would attribute its cells and messages to the wrong nodes.
"""

import hashlib
from collections.abc import Sequence
from pathlib import Path

import msgspec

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
    node_count: int
    node_names_sha256: str


class StoreIdentity:
    """Nodes may be appended to `node_names` later, since that keeps every address."""

    def __init__(self, store_directory: Path, node_names: Sequence[str], address: int) -> None:
        self._path = store_directory / IDENTITY_NAME
        self._node_names = node_names
        self._address = address

    def verify_directory(self) -> None:
        """Call before the database is opened. Raise `StoreError` if it is another node's."""
        stored = self._read_identity()
        if stored is None:
            return
        expected = self._create_identity(stored.node_count)
        if (stored.address, stored.name) != (expected.address, expected.name):
            raise StoreError(
                f"{self._path.parent} is the database of node {stored.name!r} at "
                f"address={stored.address}, not of {expected.name!r} at address={expected.address}"
            )
        if stored != expected:
            raise StoreError(
                f"{self._path.parent} is from a mesh whose {stored.node_count} nodes are not "
                "the first nodes of this mesh, in the same order"
            )

    def mark_directory(self) -> None:
        """Call after the database is opened, which may have created the directory."""
        identity = self._create_identity(len(self._node_names))
        if identity != self._read_identity():
            try:
                write_private_file(self._path, msgspec.json.encode(identity))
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

    def _create_identity(self, node_count: int) -> _Identity:
        names = self._node_names
        digest = hashlib.sha256(msgspec.json.encode(names[:node_count])).hexdigest()
        return _Identity(FORMAT_VERSION, self._address, names[self._address], node_count, digest)

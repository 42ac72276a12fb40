"""`administrator.json`: the key that signs roster changes, and what it must not forget."""

import contextlib
import fcntl
import os
from collections.abc import Iterator

import msgspec

from cellmesh.client.directory import DataDirectory
from cellmesh.errors import InputError
from cellmesh.storage.files import write_private_file
from cellmesh.versioned_json import decode_versioned_json

FORMAT_VERSION = 2  # Version 1 lacks `names` and `stamps`.
ADMINISTRATOR_NAME = "administrator.json"


class AdministratorFile(msgspec.Struct, frozen=True):
    key: bytes
    # A node that has lost its disk would otherwise give them the next network key.
    revoked_addresses: tuple[int, ...] = ()
    # The address of each name that it has given, by lookup key. Such a node would give one again.
    names: dict[str, int] = {}
    format_version: int = FORMAT_VERSION
    # By address: of its last change of that entry. A lagging clock would give a lower one.
    stamps: dict[int, int] = {}

    @property
    def may_have_undone_revocations(self) -> bool:
        """A restore by the release that wrote version 1 readmitted radios, and left the file."""
        return self.format_version == 1


def read_administrator_file(directory: DataDirectory) -> AdministratorFile:
    path = directory.path / ADMINISTRATOR_NAME
    try:
        contents = path.read_bytes()
        return decode_versioned_json(path, contents, AdministratorFile, FORMAT_VERSION, 1)
    except (OSError, msgspec.DecodeError, UnicodeDecodeError) as error:
        raise InputError(
            f"cannot read {path}: {error}; `cellmesh up` writes it into its own data directory "
            "if it is missing"
        ) from error


def write_administrator_file(directory: DataDirectory, contents: AdministratorFile) -> None:
    path = directory.path / ADMINISTRATOR_NAME
    contents = msgspec.structs.replace(contents, format_version=FORMAT_VERSION)
    try:
        write_private_file(path, msgspec.json.encode(contents))
    except OSError as error:
        raise InputError(f"cannot write {path}: {error.strerror}") from error


@contextlib.contextmanager
def lock_administrator_file(directory: DataDirectory) -> Iterator[None]:
    """Hold this from a read to the write that depends on it. It needs no free space."""
    descriptor = os.open(directory.path, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        yield
    finally:
        os.close(descriptor)

"""`administrator.json`: the key that signs roster changes, and the radios revoked with it."""

import msgspec

from cellmesh.client.directory import DataDirectory
from cellmesh.errors import InputError
from cellmesh.storage.files import write_private_file
from cellmesh.versioned_json import decode_versioned_json

FORMAT_VERSION = 1
ADMINISTRATOR_NAME = "administrator.json"


class AdministratorFile(msgspec.Struct, frozen=True):
    key: bytes
    # A node that has lost its disk would otherwise give them the next network key.
    revoked_addresses: tuple[int, ...] = ()
    format_version: int = FORMAT_VERSION


def read_administrator_file(directory: DataDirectory) -> AdministratorFile:
    path = directory.path / ADMINISTRATOR_NAME
    try:
        return decode_versioned_json(path, path.read_bytes(), AdministratorFile, FORMAT_VERSION)
    except (OSError, msgspec.DecodeError, UnicodeDecodeError) as error:
        raise InputError(
            f"cannot read {path}: {error}; `cellmesh up` writes it into its own data directory "
            "if it is missing"
        ) from error


def write_administrator_file(directory: DataDirectory, contents: AdministratorFile) -> None:
    path = directory.path / ADMINISTRATOR_NAME
    try:
        write_private_file(path, msgspec.json.encode(contents))
    except OSError as error:
        raise InputError(f"cannot write {path}: {error.strerror}") from error

"""The file that `cellmesh backup` writes: a ZIP archive with the layout of a data directory.

Each member has a CRC-32, and the last one lists the others, so a damaged archive is refused.
"""

import contextlib
import os
import tempfile
import time
import zipfile
import zlib
from collections.abc import Iterable
from pathlib import Path

import msgspec

from cellmesh.errors import InputError
from cellmesh.storage.files import sync_path
from cellmesh.versioned_json import decode_versioned_json

# Format 1 has no cell mirrors, `administrator.json` or revocations, and no records after format 7.
FORMAT_VERSION = 2
HEADER_NAME = "backup.json"
READ_SIZE_BYTES = 1 << 20

# `zipfile` raises `RuntimeError` for a flag of encryption or an unknown compression method.
_DAMAGE_ERRORS = (zipfile.BadZipFile, zlib.error, EOFError, KeyError, ValueError, RuntimeError)


class BackupHeader(msgspec.Struct, frozen=True):
    format_version: int
    created_at: float
    is_whole_mesh: bool  # Of a mesh on several machines, one machine's share.
    addresses: list[int]  # A node that had not booted has no files.
    file_names: list[str]


Member = tuple[str, bytes | Path]  # The name, and the contents or a file that has them.


def write_archive(
    path: Path, files: Iterable[Member], addresses: list[int], is_whole_mesh: bool
) -> BackupHeader:
    """`path` appears only once it is complete and synced, and only its owner can read it."""
    header = BackupHeader(FORMAT_VERSION, time.time(), is_whole_mesh, addresses, [])
    descriptor, temporary_name = tempfile.mkstemp(".tmp", f"{path.name}.", path.parent)
    temporary_path = Path(temporary_name)
    try:
        with (
            os.fdopen(descriptor, "wb") as file,
            zipfile.ZipFile(file, "w", zipfile.ZIP_DEFLATED, compresslevel=1) as archive,
        ):
            for name, contents in files:
                if isinstance(contents, Path):
                    archive.write(contents, name)
                else:
                    archive.writestr(name, contents)
                header.file_names.append(name)
            archive.writestr(HEADER_NAME, msgspec.json.encode(header))
        sync_path(temporary_path)
        temporary_path.replace(path)
        sync_path(path.parent)
    finally:
        temporary_path.unlink(missing_ok=True)
    return header


class BackupArchive(contextlib.closing[zipfile.ZipFile]):
    """An archive of which every member has been verified."""

    def __init__(self, path: Path) -> None:
        self.path = path
        try:
            with contextlib.ExitStack() as stack:
                self._archive = stack.enter_context(zipfile.ZipFile(path))
                contents = self._archive.read(HEADER_NAME)
                self.header = decode_versioned_json(
                    path, contents, BackupHeader, FORMAT_VERSION, min_version=1
                )
                for name in self.header.file_names:
                    with self._archive.open(name) as member:
                        while member.read(READ_SIZE_BYTES):  # The last read verifies the CRC.
                            pass
                stack.pop_all()
        except (*_DAMAGE_ERRORS, msgspec.DecodeError, OSError) as error:
            raise InputError(
                f"{path} is not a complete, intact file of `cellmesh backup`: {error}"
            ) from error
        super().__init__(self._archive)

    def read_file(self, name: str) -> bytes:
        return self._archive.read(name)

    def extract_files(self, output_directory: Path, names: Iterable[str]) -> None:
        self._archive.extractall(output_directory, names)

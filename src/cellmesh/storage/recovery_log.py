"""A store's contents in a single file that is consistent whenever it is copied.

The file is only appended to, or replaced by a rename, so a reader gets a prefix of one generation.
It has a header, a commit with all rows, and the later commits, each behind its size and CRC-32.
It is never synced: the database is the durable copy, and each boot writes the file again.
"""

import struct
import zlib
from collections.abc import Callable, Iterator
from pathlib import Path

import msgspec

from cellmesh.storage.files import PRIVATE_FILE_MODE

RECOVERY_LOG_NAME = "recovery-log"
HEADER = b"cellmesh recovery log, format 1\n"
MIN_COMPACTION_SIZE_BYTES = 64 * 1024

_PREFIX_STRUCT = struct.Struct("<II")


class Commit(msgspec.Struct, array_like=True):
    commit_count: int  # Of the database, after this commit.
    records: dict[str, bytes | None]  # None deletes a record.
    inbox_payloads: list[bytes]


class RecoveryLog:
    """`read_database` returns all rows as one commit."""

    def __init__(self, directory: Path, read_database: Callable[[], Commit]) -> None:
        self._path = directory / RECOVERY_LOG_NAME
        self._read_database = read_database
        self._compaction_size_bytes = 0

    def rewrite_file(self) -> None:
        contents = HEADER + _encode_commit(self._read_database())
        temporary_path = self._path.with_suffix(".tmp")
        temporary_path.touch(PRIVATE_FILE_MODE)
        temporary_path.write_bytes(contents)
        temporary_path.replace(self._path)
        self._compaction_size_bytes = max(2 * len(contents), MIN_COMPACTION_SIZE_BYTES)

    def append_commit(self, commit: Commit) -> None:
        """Call once the database has `commit`."""
        if not self._path.exists() or self._path.stat().st_size >= self._compaction_size_bytes:
            self.rewrite_file()
            return
        with self._path.open("ab") as file:
            file.write(_encode_commit(commit))

    def merge_commits(self) -> Commit | None:
        """Return the result of the commits before the first damaged one. None if there is none."""
        try:
            commits = _decode_commits(self._path.read_bytes())
        except FileNotFoundError:
            return None
        if (merged := next(commits, None)) is None:
            return None
        for commit in commits:
            if commit.commit_count != merged.commit_count + 1:
                break
            merged.commit_count = commit.commit_count
            merged.records |= commit.records
            merged.inbox_payloads += commit.inbox_payloads
        return merged


def _encode_commit(commit: Commit) -> bytes:
    body = msgspec.msgpack.encode(commit)
    return _PREFIX_STRUCT.pack(len(body), zlib.crc32(body)) + body


def _decode_commits(contents: bytes) -> Iterator[Commit]:
    if not contents.startswith(HEADER):
        return
    offset = len(HEADER)
    while (body_offset := offset + _PREFIX_STRUCT.size) < len(contents):
        size_bytes, checksum = _PREFIX_STRUCT.unpack_from(contents, offset)
        offset = body_offset + size_bytes
        body = contents[body_offset:offset]
        if not body or zlib.crc32(body) != checksum:  # The CRC-32 of an empty body is 0.
            return
        yield msgspec.msgpack.decode(body, type=Commit)

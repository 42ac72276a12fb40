"""The nodes that a drill has started while the scenario held them stopped."""

from collections.abc import Iterable

import msgspec

from cellmesh.client.directory import DataDirectory
from cellmesh.errors import InputError
from cellmesh.storage.files import write_private_file
from cellmesh.versioned_json import decode_versioned_json

FORMAT_VERSION = 1
EARLY_STARTS_NAME = "early-starts.json"


class _StoredStarts(msgspec.Struct, frozen=True):
    format_version: int
    times_us: dict[int, int]


class EarlyStarts:
    def __init__(self, directory: DataDirectory) -> None:
        self.times_us: dict[int, int] = {}  # The mesh time of each node's latest start.
        self._path = path = directory.path / EARLY_STARTS_NAME
        try:
            if path.exists():
                contents = path.read_bytes()
                stored = decode_versioned_json(path, contents, _StoredStarts, FORMAT_VERSION)
                self.times_us = stored.times_us
        except (OSError, msgspec.DecodeError, UnicodeDecodeError) as error:
            raise InputError(f"cannot read {path}: {error}") from error

    def record_starts(self, nodes: Iterable[int], time_us: int) -> None:
        times_us = self.times_us | dict.fromkeys(nodes, time_us)
        contents = msgspec.json.encode(_StoredStarts(FORMAT_VERSION, times_us))
        try:
            write_private_file(self._path, contents)
        except OSError as error:
            raise InputError(f"cannot write {self._path}: {error.strerror}") from error
        self.times_us = times_us

"""The file in which earlier releases kept a node's `inbox_id` and its highest shown cursor.

It no longer changes, and is read only when a database of such a release is upgraded.
"""

from pathlib import Path

import msgspec

from cellmesh.errors import InputError
from cellmesh.storage.files import write_private_file
from cellmesh.storage.store import Store, StoreError
from cellmesh.versioned_json import decode_versioned_json

FORMAT_VERSION = 1


class _CopyMarker(msgspec.Struct, frozen=True):
    """The empty file `ADDRESS.copy-marker-INDEX`."""

    index: int
    change_time_ns: int
    file_id: tuple[int, int, int] | None = None  # Starts with its inode number.


class Watermark(msgspec.Struct, frozen=True):
    inbox_id: str
    cursor: int = 0
    received_at: float | None = None  # Of the entry at `cursor`.
    max_reused_cursor: int = 0  # See `NodeInfo`.
    restored_cursor: int | None = None
    keyed_message_id: str | None = None  # Of the newest sent message with an idempotency key.
    marker: _CopyMarker | None = None
    format_version: int = FORMAT_VERSION

    def matches_inbox(self, store: Store, inbox_id: str) -> bool:
        """Return whether `store` has every entry that clients were shown."""
        entries = store.read_inbox(self.cursor - 1, 1) if self.cursor else []
        received_at = entries[0].wall_clock_s if entries else None
        return (inbox_id, received_at) == (self.inbox_id, self.received_at)

    def is_copy(self, store_directory: Path) -> bool:
        """Return whether the marker is known to be another file than the one that was written."""
        if (marker := self.marker) is None:
            return False
        path = store_directory.with_name(f"{store_directory.name}.copy-marker-{marker.index}")
        if not path.exists():
            return True
        if marker.file_id is None:
            return path.stat().st_ctime_ns != marker.change_time_ns
        return path.stat().st_ino != marker.file_id[0]


def get_watermark_path(store_directory: Path) -> Path:
    return store_directory.with_name(f"{store_directory.name}.inbox-watermark")


def read_watermark(store_directory: Path) -> Watermark | None:
    """Return None if the file is missing or damaged."""
    path = get_watermark_path(store_directory)
    try:
        return decode_versioned_json(path, path.read_bytes(), Watermark, FORMAT_VERSION)
    except (FileNotFoundError, msgspec.DecodeError, UnicodeDecodeError):
        return None
    except InputError as error:
        raise StoreError(str(error)) from error
    except OSError as error:
        raise StoreError(f"cannot read {path}: {error.strerror}") from error


def create_watermark(store_directory: Path, inbox_id: str) -> None:
    """dd29bf4 wrote none. Its backups name no mesh, and are later recognized by `inbox_id`."""
    path = get_watermark_path(store_directory)
    try:
        write_private_file(path, msgspec.json.encode(Watermark(inbox_id)))
    except OSError as error:
        raise StoreError(f"cannot write {path}: {error.strerror}") from error

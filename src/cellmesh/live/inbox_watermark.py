"""A node's highest shown inbox cursor and its newest idempotent send, kept outside its database.

A database cannot tell that it was replaced by an older copy. See journal/inbox-identity.md.
"""

import os
from collections.abc import Container
from pathlib import Path

import msgspec

from cellmesh.client.directory import DataDirectory
from cellmesh.errors import InputError
from cellmesh.live.copy_marker import (
    CopyMarker,
    create_marker,
    is_file_copied,
    is_marker_intact,
    read_original_birth_time_s,
    remove_marker,
)
from cellmesh.storage.birth_time import read_birth_time_ns
from cellmesh.storage.files import create_private_directory, write_private_file
from cellmesh.storage.sqlite import DATABASE_NAME
from cellmesh.storage.store import Store, StoreError
from cellmesh.versioned_json import decode_versioned_json

FORMAT_VERSION = 1
LOST_WATERMARKS_NAME = "lost-watermarks"


class _Watermark(msgspec.Struct, frozen=True):
    inbox_id: str
    cursor: int
    received_at: float | None  # None if the inbox has no entry at `cursor`.
    max_reused_cursor: int = 0
    keyed_message_id: str | None = None  # Of the newest sent message with an idempotency key.
    restored_cursor: int | None = None
    marker: CopyMarker | None = None  # Replaced at each write.
    format_version: int = FORMAT_VERSION


def _get_path(store_directory: Path) -> Path:
    return store_directory.with_name(f"{store_directory.name}.inbox-watermark")


def mark_watermarks_lost(nodes_directory: Path) -> None:
    """Record that another machine ran these nodes, and may have shown clients any cursor."""
    create_private_directory(nodes_directory)
    write_private_file(nodes_directory / LOST_WATERMARKS_NAME, b"")


def read_watermark_inbox_id(store_directory: Path) -> str | None:
    """Return None if the node has no readable watermark."""
    try:
        return msgspec.json.decode(
            _get_path(store_directory).read_bytes(), type=_Watermark
        ).inbox_id
    except (OSError, msgspec.DecodeError, UnicodeDecodeError):
        return None


class InboxWatermark:
    def __init__(self, store: Store, store_directory: Path) -> None:
        """Call before `store` is opened, which modifies its files."""
        self._store = store
        self._store_directory = store_directory
        self._path = _get_path(store_directory)
        self._stored: _Watermark | None = None
        self.max_reused_cursor = 0  # The highest that clients were shown of any replaced inbox.
        self._is_watermark_lost = os.path.exists(store_directory.with_name(LOST_WATERMARKS_NAME))
        # The lowest cursor to which the watermark itself went back. Any higher one may be reused.
        self.restored_cursor = 0 if self._is_watermark_lost else None
        self._is_copy = False  # Of the stored watermark.
        # Earlier releases wrote no marker, and the earliest no watermark.
        # A node that had not booted before the copy has no file of its own.
        manifest_path = DataDirectory(store_directory.parent.parent).manifest_path
        paths = filter(os.path.exists, (self._path, store_directory / DATABASE_NAME))
        self._is_unmarked_copy = is_file_copied(next(paths, manifest_path))
        self._database_birth_time_s = read_original_birth_time_s(store_directory / DATABASE_NAME)

    def is_inbox_intact(self, inbox_id: str, sent_message_ids: Container[str]) -> bool:
        """Return whether the store has every entry and idempotency key that clients rely on."""
        self._is_unmarked_copy |= self._is_database_newer_than_inbox()
        try:
            contents = self._path.read_bytes()
            self._stored = decode_versioned_json(self._path, contents, _Watermark, FORMAT_VERSION)
            if marker := self._stored.marker:
                self._is_copy = not is_marker_intact(self._store_directory, marker)
        except FileNotFoundError:
            if self._is_watermark_lost:
                return False
            if self._is_unmarked_copy:
                self.restored_cursor = self._store.get_inbox_size()
            return True
        except (msgspec.DecodeError, UnicodeDecodeError):
            return False
        except InputError as error:
            raise StoreError(str(error)) from error
        except OSError as error:
            raise StoreError(f"cannot read {self._path}: {error.strerror}") from error
        self.max_reused_cursor = self._stored.max_reused_cursor
        if not self._is_watermark_lost:
            self.restored_cursor = self._stored.restored_cursor
        cursor, keyed_message_id = self._stored.cursor, self._stored.keyed_message_id
        has_entries = self._stored == self._create_watermark(inbox_id, cursor, keyed_message_id)
        has_keys = keyed_message_id is None or keyed_message_id in sent_message_ids
        if not has_entries:
            self.max_reused_cursor = max(self.max_reused_cursor, cursor)
        if self._is_copy or (self._is_unmarked_copy and not marker):
            cursors = (self._store.get_inbox_size(), self.restored_cursor)
            self.restored_cursor = min(each for each in cursors if each is not None)
        return has_entries and has_keys and not self._is_copy

    def record_cursor(self, inbox_id: str, cursor: int, keyed_message_id: str | None) -> None:
        """Call before a client learns of `cursor`, and before the message is transmitted."""
        watermark = self._create_watermark(inbox_id, cursor, keyed_message_id)
        if watermark != self._stored or self._is_marker_outdated(watermark.marker):
            previous_marker = watermark.marker
            try:
                marker = create_marker(self._store_directory, previous_marker)
                watermark = msgspec.structs.replace(watermark, marker=marker)
                write_private_file(self._path, msgspec.json.encode(watermark))
            except OSError as error:
                raise StoreError(f"cannot write {self._path}: {error.strerror}") from error
            self._stored = watermark
            if previous_marker:
                remove_marker(self._store_directory, previous_marker)

    def _is_database_newer_than_inbox(self) -> bool:
        """Detect a copy with new modification times, as `cp -r` makes, if it has an entry."""
        if self._database_birth_time_s is None or not (size := self._store.get_inbox_size()):
            return False
        return self._store.read_inbox(size - 1, 1)[0].wall_clock_s < self._database_birth_time_s

    def _is_marker_outdated(self, marker: CopyMarker | None) -> bool:
        """Earlier releases stored no marker, or one without `file_id`."""
        return marker is None or (not marker.file_id and read_birth_time_ns(self._path) is not None)

    def _create_watermark(
        self, inbox_id: str, cursor: int, keyed_message_id: str | None
    ) -> _Watermark:
        entries = self._store.read_inbox(cursor - 1, 1) if cursor else []
        received_at = entries[0].wall_clock_s if entries else None
        return _Watermark(
            inbox_id,
            cursor,
            received_at,
            self.max_reused_cursor,
            keyed_message_id,
            self.restored_cursor,
            self._stored.marker if self._stored else None,
        )

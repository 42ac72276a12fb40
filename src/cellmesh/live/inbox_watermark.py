"""The highest inbox cursor that a node has shown to clients, kept outside its database.

A database cannot tell that it was replaced by an older copy. See journal/inbox-identity.md.
"""

from pathlib import Path

import msgspec

from cellmesh.errors import InputError
from cellmesh.storage.files import write_private_file
from cellmesh.storage.store import Store, StoreError
from cellmesh.versioned_json import decode_versioned_json

FORMAT_VERSION = 1


class _Watermark(msgspec.Struct, frozen=True):
    inbox_id: str
    cursor: int
    received_at: float | None  # None if the inbox has no entry at `cursor`.
    max_reused_cursor: int = 0
    format_version: int = FORMAT_VERSION


class InboxWatermark:
    def __init__(self, store: Store, store_directory: Path) -> None:
        self._store = store
        self._path = store_directory.with_name(f"{store_directory.name}.inbox-watermark")
        self._stored: _Watermark | None = None
        self.max_reused_cursor = 0  # The highest that clients were shown of any replaced inbox.

    def is_inbox_intact(self, inbox_id: str) -> bool:
        """Return whether the store has every entry that a client may have seen."""
        try:
            contents = self._path.read_bytes()
            self._stored = decode_versioned_json(self._path, contents, _Watermark, FORMAT_VERSION)
        except FileNotFoundError:
            self._stored = self._create_watermark(inbox_id, 0)
        except (msgspec.DecodeError, UnicodeDecodeError):
            return False
        except InputError as error:
            raise StoreError(str(error)) from error
        except OSError as error:
            raise StoreError(f"cannot read {self._path}: {error.strerror}") from error
        self.max_reused_cursor = self._stored.max_reused_cursor
        if self._stored == self._create_watermark(inbox_id, self._stored.cursor):
            return True
        self.max_reused_cursor = max(self.max_reused_cursor, self._stored.cursor)
        return False

    def record_cursor(self, inbox_id: str, cursor: int) -> None:
        """Call before a client learns of `cursor`."""
        watermark = self._create_watermark(inbox_id, cursor)
        if watermark != self._stored:
            try:
                write_private_file(self._path, msgspec.json.encode(watermark))
            except OSError as error:
                raise StoreError(f"cannot write {self._path}: {error.strerror}") from error
            self._stored = watermark

    def _create_watermark(self, inbox_id: str, cursor: int) -> _Watermark:
        entries = self._store.read_inbox(cursor - 1, 1) if cursor else []
        received_at = entries[0].wall_clock_s if entries else None
        return _Watermark(inbox_id, cursor, received_at, self.max_reused_cursor)

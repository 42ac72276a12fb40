"""What a node has shown its clients, kept outside its database. See journal/inbox-identity.md.

`inbox_id` must change if a database that lacks any of it is put in place by another program than
`cellmesh restore`.
"""

from collections.abc import Container
from pathlib import Path

import msgspec

from cellmesh.errors import InputError
from cellmesh.live.cursors import read_cursor
from cellmesh.storage.files import write_private_file
from cellmesh.storage.store import Store, StoreError
from cellmesh.versioned_json import decode_versioned_json

FORMAT_VERSION = 1


class _CheckpointFile(msgspec.Struct, frozen=True):
    inbox_id: str
    inbox_size: int
    newest_cursor: int
    keyed_message_id: str | None  # Of the newest sent message with an idempotency key.
    directory_inode: int  # Of the directory that holds this file. A copy of both has another.
    format_version: int = FORMAT_VERSION


class InboxCheckpoint:
    def __init__(self, store: Store, store_directory: Path) -> None:
        self._store = store
        self._path = store_directory.with_name(f"{store_directory.name}.inbox-checkpoint")
        self._stored: _CheckpointFile | None = None
        try:
            self._directory_inode = self._path.parent.stat().st_ino
            self._stored = decode_versioned_json(
                self._path, self._path.read_bytes(), _CheckpointFile, FORMAT_VERSION
            )
        except (FileNotFoundError, msgspec.DecodeError, UnicodeDecodeError):
            pass
        except InputError as error:
            raise StoreError(str(error)) from error
        except OSError as error:
            raise StoreError(f"cannot read {self._path}: {error.strerror}") from error

    def is_stored(self) -> bool:
        return self._stored is not None

    def matches_store(self, inbox_id: str, sent_message_ids: Container[str]) -> bool:
        """Return whether the store is known to have every shown entry and idempotency key."""
        stored = self._stored
        return (
            stored is not None
            and (stored.inbox_id, stored.directory_inode) == (inbox_id, self._directory_inode)
            and stored.inbox_size <= self._store.get_inbox_size()
            and stored.newest_cursor == read_cursor(self._store, stored.inbox_size)
            and (stored.keyed_message_id is None or stored.keyed_message_id in sent_message_ids)
        )

    def write_file(self, inbox_id: str, keyed_message_id: str | None) -> None:
        """Call before a client is shown an entry, and before the keyed message is transmitted."""
        size = self._store.get_inbox_size()
        checkpoint = _CheckpointFile(
            inbox_id, size, read_cursor(self._store, size), keyed_message_id, self._directory_inode
        )
        if checkpoint != self._stored:
            try:
                write_private_file(self._path, msgspec.json.encode(checkpoint))
            except OSError as error:
                raise StoreError(f"cannot write {self._path}: {error.strerror}") from error
            self._stored = checkpoint

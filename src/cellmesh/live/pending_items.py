"""The scenario's writes and disk events that may be played without being confirmed.

They are stored before the checkpoint passes them, so that a crash of the launcher hides none.
"""

import asyncio
import logging
import threading
from collections.abc import Iterable

import msgspec

from cellmesh.client.directory import DataDirectory
from cellmesh.errors import InputError
from cellmesh.live.messages import WriteId
from cellmesh.node.writes import Write
from cellmesh.storage.files import write_private_file
from cellmesh.versioned_json import decode_versioned_json

FORMAT_VERSION = 1
PENDING_ITEMS_NAME = "pending-items.json"

_logger = logging.getLogger(__name__)


class PendingItem(msgspec.Struct, frozen=True):
    item_id: WriteId
    description: str  # "write", or the action.
    nodes: tuple[int, ...]
    write: Write | None = None


class _StoredItems(msgspec.Struct, frozen=True):
    format_version: int
    items: list[PendingItem]


class PendingItems:
    """`start_us` is the stored checkpoint, from which the scenario is played anyway."""

    def __init__(self, directory: DataDirectory, start_us: int) -> None:
        self._path = path = directory.path / PENDING_ITEMS_NAME
        self._file_lock = threading.Lock()
        self._has_removals = asyncio.Event()
        self._stored_items: list[PendingItem] = []
        try:
            if path.exists():
                contents = path.read_bytes()
                stored = decode_versioned_json(path, contents, _StoredItems, FORMAT_VERSION)
                self._stored_items = stored.items
        except (OSError, msgspec.DecodeError, UnicodeDecodeError) as error:
            raise InputError(f"cannot read {path}: {error}; delete it to skip its items") from error
        self.items = {  # In the scenario's order.
            item.item_id: item for item in self._stored_items if item.item_id[0] < start_us
        }

    def add_items(self, items: Iterable[PendingItem]) -> None:
        self.items.update((item.item_id, item) for item in items)

    def remove_item(self, item_id: WriteId) -> None:
        if self.items.pop(item_id, None):
            self._has_removals.set()

    async def store_removals(self) -> None:
        """Run until cancelled."""
        while await self._has_removals.wait():
            self._has_removals.clear()
            await asyncio.to_thread(self.store_items)

    def store_items(self) -> None:
        """Any thread may call this. A failure, as on a full disk, does not stop the mesh."""
        with self._file_lock:
            items = list(self.items.copy().values())
            if items != self._stored_items:
                contents = msgspec.json.encode(_StoredItems(FORMAT_VERSION, items))
                try:
                    write_private_file(self._path, contents)
                    self._stored_items = items
                except OSError as error:
                    _logger.warning(
                        "cannot write %s: %s; a crash may skip the scenario's latest items",
                        *(self._path, error.strerror),
                    )

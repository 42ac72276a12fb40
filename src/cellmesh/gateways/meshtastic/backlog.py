"""The inbox entries that no Meshtastic client is known to have read."""

import logging
import threading
from pathlib import Path
from typing import Literal

import msgspec

from cellmesh.client.model import NodeInfo
from cellmesh.gateways.follower import INBOX_START, InboxPosition
from cellmesh.storage.files import create_private_directory, write_private_file

logger = logging.getLogger(__name__)


class _StoredPosition(msgspec.Struct):
    inbox_id: str
    cursor: int
    format_version: Literal[1] = 1


class Backlog:
    """The entries after `position`. Sessions share one, and it survives the gateway's restarts."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._lock = threading.Lock()
        self.position = INBOX_START
        self._is_initialized = path.exists()
        if self._is_initialized:
            try:
                stored = msgspec.json.decode(path.read_bytes(), type=_StoredPosition)
                self.position = InboxPosition(stored.inbox_id, stored.cursor)
            except (OSError, msgspec.DecodeError) as error:
                logger.warning("Cannot read %s; forwarding the whole inbox: %s", path, error)

    def initialize_position(self, info: NodeInfo) -> None:
        """Skip the entries from before a gateway first reached this node."""
        with self._lock:
            if not self._is_initialized:
                self._is_initialized = True
                self._store_position(InboxPosition(info.inbox_id, info.inbox_cursor))

    def advance_position(self, position: InboxPosition) -> None:
        with self._lock:
            if position.inbox_id != self.position.inbox_id or position > self.position:
                self._store_position(position)

    def _store_position(self, position: InboxPosition) -> None:
        self.position = position
        try:
            create_private_directory(self._path.parent)
            write_private_file(self._path, msgspec.json.encode(_StoredPosition(*position)))
        except OSError as error:
            logger.warning("Cannot write %s: %s", self._path, error)

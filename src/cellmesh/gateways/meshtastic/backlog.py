"""The inbox entries and expiry notices that no Meshtastic client is known to have read."""

import logging
import threading
from pathlib import Path
from typing import Literal

import msgspec

from cellmesh.client.model import NodeInfo
from cellmesh.gateways.follower import INBOX_START, InboxPosition
from cellmesh.storage.files import create_private_directory, write_private_file

logger = logging.getLogger(__name__)


class ReadState(msgspec.Struct, frozen=True):
    position: InboxPosition = INBOX_START  # Of the last entry that was read.
    expired_message_ids: frozenset[str] = frozenset()  # Whose expiry notices were read.
    format_version: Literal[1] = 1


class Backlog:
    """Whatever `read_state` lacks. Sessions share one, and it survives the gateway's restarts."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._lock = threading.Lock()
        self.closing_lock = threading.Lock()  # Held while a session finds out what its client read.
        self.read_state = ReadState()
        self._is_initialized = path.exists()
        if self._is_initialized:
            try:
                self.read_state = msgspec.json.decode(path.read_bytes(), type=ReadState)
            except (OSError, msgspec.DecodeError) as error:
                logger.warning("Cannot read %s; forwarding the whole inbox: %s", path, error)

    def initialize_position(self, info: NodeInfo) -> None:
        """Skip the entries from before a gateway first reached this node."""
        with self._lock:
            if not self._is_initialized:
                self._is_initialized = True
                self._store_state(ReadState(InboxPosition(info.inbox_id, info.inbox_cursor)))

    def set_state(self, state: ReadState) -> None:
        with self._lock:
            self._store_state(state)

    def _store_state(self, state: ReadState) -> None:
        self.read_state = state
        try:
            create_private_directory(self._path.parent)
            write_private_file(self._path, msgspec.json.encode(state))
        except OSError as error:
            logger.warning("Cannot write %s: %s", self._path, error)

"""The inbox entries and expiry notices that no Meshtastic client is known to have read.

No client proves a read, so every client gets the others too, with a label.
"""

import contextlib
import threading
from typing import Literal

import msgspec

from cellmesh.client import NodeClient, RequestRefusedError, UnavailableError
from cellmesh.errors import InputError
from cellmesh.gateways.follower import INBOX_START, InboxPosition, NodeLocator
from cellmesh.gateways.meshtastic.calls import list_ended_keys
from cellmesh.gateways.meshtastic.state_file import read_state_file, write_state_file

EntryId = tuple[int, float]  # An inbox entry's `cursor` and `received_at`.


class ReadState(msgspec.Struct, frozen=True):
    position: InboxPosition = INBOX_START  # Of the last entry that was read.
    # Whose expiry notices were read, and the keys of the read notices of cells and calls.
    expired_message_ids: frozenset[str] = frozenset()
    # Of every read entry. They still apply if a restore loses the entry at `position`.
    entry_ids: frozenset[EntryId] = frozenset()
    format_version: Literal[1] = 1

    def verify_cursor(self, node: NodeClient) -> int:
        """Return the position's cursor, or 0 if the node's present inbox lacks that entry."""
        _, cursor, received_at = self.position
        with contextlib.suppress(RequestRefusedError):
            items = node.read_inbox(cursor - 1) if cursor else []
            if items and items[0].received_at == received_at:
                return cursor
        return 0


class Backlog:
    """Whatever `read_state` lacks. Sessions share one, and it survives the gateway's restarts."""

    def __init__(self, locator: NodeLocator) -> None:
        self._locator = locator
        self._path = locator.get_state_path("meshtastic", "json")
        self._lock = threading.Lock()
        self.closing_lock = threading.Lock()  # Held while a session finds out what its client read.
        stored_state = read_state_file(self._path, ReadState, "forwarding the whole inbox")
        self.read_state = stored_state or ReadState()
        if stored_state is None:
            self.set_state(
                ReadState(_read_start_position(locator, None), _read_ended_keys(locator))
            )
        position = self.read_state.position
        if position.cursor and position.received_at is None:  # As earlier releases stored it.
            position = _read_start_position(locator, position)
            self.set_state(msgspec.structs.replace(self.read_state, position=position))
        if position.cursor > len(self.read_state.entry_ids):
            self._add_entries_before_position()

    def _add_entries_before_position(self) -> None:
        with (
            contextlib.suppress(UnavailableError, RequestRefusedError),
            self._locator.connect() as node,
        ):
            state = self.read_state
            entry_ids = [(item.cursor, item.received_at) for item in node.read_inbox()]
            if state.position[1:] in entry_ids:
                read_ids = state.entry_ids.union(
                    each for each in entry_ids if each[0] <= state.position.cursor
                )
                self.set_state(msgspec.structs.replace(state, entry_ids=read_ids))

    def set_state(self, state: ReadState) -> None:
        with self._lock:
            self.read_state = state
            write_state_file(self._path, state)

    def merge_state(self, state: ReadState) -> None:
        """Call with `closing_lock` held. A client may have read less than an earlier one."""
        stored, position = self.read_state, state.position
        if position.cursor == 0 or position.inbox_id == stored.position.inbox_id:
            position = max(position, stored.position, key=lambda each: each.cursor)
        message_ids = stored.expired_message_ids | state.expired_message_ids
        self.set_state(ReadState(position, message_ids, stored.entry_ids | state.entry_ids))

    def replace_missing_file(self) -> None:
        """After a restore of the data directory, the next gateway must not act as the first."""
        if not self._path.exists():
            with contextlib.suppress(InputError), self._locator.connect(), self._lock:
                write_state_file(self._path, self.read_state)


def _read_ended_keys(locator: NodeLocator) -> frozenset[str]:
    with contextlib.suppress(UnavailableError), locator.connect() as node:
        return frozenset(list_ended_keys(node.list_nodes()))
    return frozenset()


def _read_start_position(locator: NodeLocator, position: InboxPosition | None) -> InboxPosition:
    """Return `position`, by default the newest, with the `received_at` that detects a restore.

    If the node is down, its earlier entries cannot be told from later ones, so none is skipped.
    """
    with contextlib.suppress(UnavailableError, RequestRefusedError), locator.connect() as node:
        info = node.get_info()
        inbox_id, cursor, _ = position or InboxPosition(info.inbox_id, info.inbox_cursor)
        if cursor and (items := node.read_inbox(cursor - 1)):
            return InboxPosition(inbox_id, cursor, items[0].received_at)
    return INBOX_START

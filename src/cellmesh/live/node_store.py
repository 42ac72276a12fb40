"""The store of a live node: the protocol's records, and beside them the state of the node API."""

import logging
import secrets
import time
from collections.abc import Callable, Iterable, Mapping, Sequence
from pathlib import Path
from typing import get_args

import msgspec

from cellmesh.client.model import MAX_SENT_MESSAGE_COUNT, MessageState, SentMessage
from cellmesh.live.cell_mirror import CellMirror
from cellmesh.live.inbox_watermark import InboxWatermark
from cellmesh.live.messages import WriteId
from cellmesh.protocol.effects import StoreRecord
from cellmesh.protocol.migration import RECORD_FORMAT_KEY
from cellmesh.storage.sqlite import SqliteStore
from cellmesh.storage.store import InboxEvent, Store

_API_PREFIX = "client-api/"  # The protocol is not given these records.
_SETTINGS_KEY = f"{_API_PREFIX}settings"
_SENT_PREFIX = f"{_API_PREFIX}sent/"
_CELL_PREFIX = f"{_API_PREFIX}cell/"
_LAST_WRITE_ID_KEY = f"{_API_PREFIX}last-write-id"
_CLIENT_STATUS_TIME_KEY = f"{_API_PREFIX}client-status-time"
_MESSAGE_STATES = get_args(MessageState)

_logger = logging.getLogger(__name__)


class _Settings(msgspec.Struct):
    inbox_id: str = msgspec.field(default_factory=lambda: secrets.token_hex(8))
    database_id: str = ""  # Shared with its backups. Empty if an earlier release created it.
    manual_cells: set[str] = set()  # msgspec copies an empty default.
    migrated_inbox: tuple[str, int] | None = None  # See `NodeInfo`.


def _is_record_format_1(records: dict[str, bytes]) -> bool:
    has_streams = any(key.startswith("streams/") for key in records)  # Not another protocol's.
    return has_streams and records.get(RECORD_FORMAT_KEY) == msgspec.msgpack.encode(1)


class NodeStore(SqliteStore):
    """Each change is buffered, and is durable after the next `sync`.

    `measure_lateness_s` returns the real time since the node's wall clock had a given reading.
    `verify_contents` gets the store, its records and its `inbox_id` before any of them changes.
    """

    settings: _Settings
    sent_messages: dict[str, SentMessage]  # By message id, oldest first.
    cell_records: dict[str, bytes]  # Those of `write_cell_record`, as `open` found them.
    next_idempotency_key: str | None = None  # Stored in the transaction of the next sent message.
    last_write_id: WriteId  # Of the scenario's latest write that the node has handled.
    client_status_time_us: int  # The mesh time of the latest status that a client has set.
    _sent_indexes: dict[str, int]
    _keyed_message_id: str | None = None  # Of the newest synced message with an idempotency key.
    _has_new_message = False
    _watermark: InboxWatermark
    _cell_mirror: CellMirror

    def __init__(
        self,
        directory: Path,
        speed: float = 1.0,
        measure_lateness_s: Callable[[float], float] = lambda wall_clock_s: 0.0,
        verify_contents: Callable[[Store, dict[str, bytes], str], None] = lambda *arguments: None,
    ) -> None:
        super().__init__(directory, speed=speed, use_recovery_log=True)
        self._measure_lateness_s = measure_lateness_s
        self._verify_contents = verify_contents

    def open(self) -> dict[str, bytes]:
        self._watermark = InboxWatermark(self, self._directory)
        records = super().open()
        self.settings = msgspec.json.decode(records.get(_SETTINGS_KEY, b"{}"), type=_Settings)
        self._verify_contents(self, records, self.settings.inbox_id)
        if not records:
            self.settings.database_id = secrets.token_hex(8)
        self._cell_mirror = CellMirror(self._directory, self.settings.database_id, records)
        records |= self._cell_mirror.read_records()
        write_id = records.get(_LAST_WRITE_ID_KEY, b"[-1, 0]")
        self.last_write_id = msgspec.json.decode(write_id, type=WriteId)
        self.client_status_time_us = int(records.get(_CLIENT_STATUS_TIME_KEY, -1))
        if _SETTINGS_KEY not in records:
            self._write_value(_SETTINGS_KEY, self.settings)
        elif not self.settings.migrated_inbox and _is_record_format_1(records):
            self.settings.migrated_inbox = (self.settings.inbox_id, self.get_inbox_size())
            self._write_value(_SETTINGS_KEY, self.settings)
        self.sent_messages, self._sent_indexes = {}, {}
        for key, value in records.items():
            if key.startswith(_SENT_PREFIX):
                message = msgspec.json.decode(value, type=SentMessage)
                self.sent_messages[message.message_id] = message
                self._sent_indexes[message.message_id] = int(key.removeprefix(_SENT_PREFIX))
        self._keyed_message_id = self._find_keyed_message_id()
        if not self._watermark.is_inbox_intact(self.settings.inbox_id, self.sent_messages):
            _logger.warning(
                "%s was wiped or replaced, or is a copy; its inbox_id changes", self._directory
            )
            self.settings.inbox_id = _Settings().inbox_id
            self._write_value(_SETTINGS_KEY, self.settings)
        self.sync()  # The watermark must not name an `inbox_id` that a crash can undo.
        self.publish_newest_cursor()  # Clients of store format 1 left no watermark.
        self.cell_records = {
            key.removeprefix(_CELL_PREFIX): value
            for key, value in records.items()
            if key.startswith(_CELL_PREFIX)
        }
        return {key: value for key, value in records.items() if not key.startswith(_API_PREFIX)}

    def write(
        self,
        records: Iterable[StoreRecord],
        inbox_events: Iterable[InboxEvent] = (),
        wall_clock_s: float = 0.0,
    ) -> None:
        """Stamp inbox entries with the real time, since a node's own clock runs at mesh speed.

        The stamp is that of the input, at which `age_us` holds, even if the process stalled since.
        """
        super().write(records, inbox_events, time.time() - self._measure_lateness_s(wall_clock_s))

    def sync(self) -> None:
        super().sync()
        if self._has_new_message:
            self._has_new_message = False
            if (message_id := self._find_keyed_message_id()) != self._keyed_message_id:
                self._keyed_message_id = message_id
                self.publish_newest_cursor()

    def publish_newest_cursor(self) -> int:
        """Return the newest cursor. Call before any client is shown an entry or a cursor."""
        cursor = self.get_inbox_size()
        self._watermark.record_cursor(self.settings.inbox_id, cursor, self._keyed_message_id)
        return cursor

    def get_max_reused_cursor(self) -> int:
        return self._watermark.max_reused_cursor

    def get_restored_cursor(self) -> int | None:
        return self._watermark.restored_cursor

    def set_last_write_id(self, write_id: WriteId) -> None:
        """Call just before the write, so that one transaction stores both."""
        self.last_write_id = write_id
        self.write([StoreRecord(_LAST_WRITE_ID_KEY, msgspec.json.encode(write_id))])

    def set_client_status_time(self, time_us: int) -> None:
        self.client_status_time_us = time_us
        self.write([StoreRecord(_CLIENT_STATUS_TIME_KEY, b"%d" % time_us)])

    def set_cell_manual(self, cell: str, is_manual: bool) -> None:
        if is_manual != (cell in self.settings.manual_cells):
            self.settings.manual_cells ^= {cell}
            self._write_value(_SETTINGS_KEY, self.settings)

    def write_cell_record(self, key: str, value: bytes | None) -> None:
        """Store a record of `CellStates`. None deletes it."""
        self.write([StoreRecord(f"{_CELL_PREFIX}{key}", value)])

    def find_sent_message(self, idempotency_key: str) -> SentMessage | None:
        messages = self.sent_messages.values()
        return next((m for m in messages if m.idempotency_key == idempotency_key), None)

    def add_sent_message(self, message: SentMessage) -> None:
        message = msgspec.structs.replace(message, idempotency_key=self.next_idempotency_key)
        self._sent_indexes[message.message_id] = next(reversed(self._sent_indexes.values()), 0) + 1
        self._write_sent_message(message)
        self._has_new_message = True
        if len(self.sent_messages) > MAX_SENT_MESSAGE_COUNT:
            oldest_id = next(iter(self.sent_messages))
            self.write([StoreRecord(self._get_sent_key(oldest_id), None)])
            del self.sent_messages[oldest_id], self._sent_indexes[oldest_id]

    def advance_message_state(self, message_id: str, state: MessageState) -> bool:
        """Return whether the state changed. It never moves back."""
        message = self.sent_messages.get(message_id)
        if message is None or _MESSAGE_STATES.index(state) <= _MESSAGE_STATES.index(message.state):
            return False
        is_expired = message.is_expired and state != "delivered"
        self._write_sent_message(
            msgspec.structs.replace(message, state=state, is_expired=is_expired)
        )
        return True

    def expire_message(self, message_id: str) -> bool:
        """Return whether the message changed. Only an undelivered direct message expires."""
        message = self.sent_messages.get(message_id)
        if (
            message is None
            or message.is_expired
            or message.state == "delivered"
            or message.recipient.startswith("#")
        ):
            return False
        self._write_sent_message(msgspec.structs.replace(message, is_expired=True))
        return True

    def _commit(
        self, records: Mapping[str, bytes | None], inbox: Sequence[tuple[float, InboxEvent]]
    ) -> None:
        super()._commit(records, inbox)
        self._cell_mirror.write_records(records)

    def _find_keyed_message_id(self) -> str | None:
        messages = reversed(self.sent_messages.values())
        return next((m.message_id for m in messages if m.idempotency_key), None)

    def _write_sent_message(self, message: SentMessage) -> None:
        self.sent_messages[message.message_id] = message
        self._write_value(self._get_sent_key(message.message_id), message)

    def _get_sent_key(self, message_id: str) -> str:
        return f"{_SENT_PREFIX}{self._sent_indexes[message_id]:012}"

    def _write_value(self, key: str, value: msgspec.Struct) -> None:
        self.write([StoreRecord(key, msgspec.json.encode(value))])

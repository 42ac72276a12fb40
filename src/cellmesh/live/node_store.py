"""The store of a live node: the protocol's records, and beside them the state of the node API."""

import logging
import secrets
import time
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import get_args

import msgspec

from cellmesh.client.model import (
    MAX_SENT_MESSAGE_COUNT,
    Confirmation,
    MessageState,
    SentMessage,
)
from cellmesh.live.cell_mirror import CellMirror, read_mirrored_database_id
from cellmesh.live.cursors import allocate_cursor, read_cursor
from cellmesh.live.inbox_checkpoint import InboxCheckpoint
from cellmesh.live.kept_revocations import compute_revocation_records
from cellmesh.live.legacy_watermark import Watermark, create_watermark, read_watermark
from cellmesh.live.messages import WriteId
from cellmesh.live.views import parse_message_id
from cellmesh.protocol.core.node_state import RECORD_FORMAT_KEY, RECORD_FORMAT_VERSION
from cellmesh.protocol.core.outbox import RESTORED_KEY
from cellmesh.protocol.effects import StoreRecord
from cellmesh.protocol.provisioning import Provisioning
from cellmesh.storage.conversion import LAST_FORMAT_OF_0_5, convert_records
from cellmesh.storage.conversion.dropped_messages import SentText
from cellmesh.storage.files import PRIVATE_FILE_MODE
from cellmesh.storage.sqlite import SqliteStore
from cellmesh.storage.store import InboxEvent, Store

RESTORED_MARKER_NAME = "restored"  # Beside the database, from a restore until the next boot.

_API_PREFIX = "client-api/"  # The protocol is not given these records.
_SETTINGS_KEY = f"{_API_PREFIX}settings"
_SENT_PREFIX = f"{_API_PREFIX}sent/"
_CELL_PREFIX = f"{_API_PREFIX}cell/"
_LAST_WRITE_ID_KEY = f"{_API_PREFIX}last-write-id"
_CLIENT_STATUS_TIME_KEY = f"{_API_PREFIX}client-status-time"
_MAX_BOOT_ID_COUNT = 64
_MESSAGE_STATES = get_args(MessageState)

_logger = logging.getLogger(__name__)


class _Settings(msgspec.Struct):
    inbox_id: str = msgspec.field(default_factory=lambda: secrets.token_hex(8))
    database_id: str = ""  # Shared with its backups. Empty if an earlier release created it.
    manual_cells: set[str] = set()  # msgspec copies an empty default.
    migrated_inbox: tuple[str, int] | None = None  # See `NodeInfo`.
    boot_ids: tuple[str, ...] = ()
    max_sequential_cursor: int | None = None  # None if an earlier release wrote the database last.
    max_reused_cursor: int = 0
    restored_cursor: int | None = None


def mark_restored(store_directory: Path) -> None:
    """Make the next boot change `inbox_id`."""
    (store_directory / RESTORED_MARKER_NAME).touch(PRIVATE_FILE_MODE)


def is_marked_restored(store_directory: Path) -> bool:
    """Until its next boot, such a store's later cells are only in its cell mirror."""
    return (store_directory / RESTORED_MARKER_NAME).exists()


def has_later_mirrored_cells(store_directory: Path, records: dict[str, bytes]) -> bool:
    """Return whether the closed store with `records` was rolled back since its last boot."""
    mirror = CellMirror(store_directory, _read_settings(records).database_id, records)
    return bool(mirror.recover_records())


def rebuild_cell_mirror(store_directory: Path, records: dict[str, bytes]) -> None:
    """`records` are those of the closed store. Unconverted ones from before 0.5.0 give no file."""
    version = msgspec.msgpack.decode(records.get(RECORD_FORMAT_KEY, b"\0"))
    if LAST_FORMAT_OF_0_5 <= version <= RECORD_FORMAT_VERSION:
        settings = _read_settings(records)
        CellMirror(
            store_directory, settings.database_id, records, settings.manual_cells
        ).merge_into_file()


def _read_settings(records: dict[str, bytes]) -> _Settings:
    return msgspec.json.decode(records.get(_SETTINGS_KEY, b"{}"), type=_Settings)


def _is_unconfirmed_broadcast(message: SentMessage) -> bool:
    return message.recipient.startswith("#") and message.confirmation is None


def _iterate_sent_texts(records: dict[str, bytes]) -> Iterator[SentText]:
    for key, value in records.items():
        if key.startswith(_SENT_PREFIX):
            sent = msgspec.json.decode(value, type=SentMessage)
            message_id = parse_message_id(sent.message_id)
            yield SentText(message_id, sent.recipient, sent.text, sent.state == "delivered")


def _is_record_format_1(records: dict[str, bytes]) -> bool:
    has_streams = any(key.startswith("streams/") for key in records)  # Not another protocol's.
    return has_streams and records.get(RECORD_FORMAT_KEY) == msgspec.msgpack.encode(1)


class NodeStore(SqliteStore):
    """Each change is buffered, and is durable after the next `sync`.

    `measure_lateness_s` returns the real time since the node's wall clock had a given reading.
    `verify_contents` gets the store, its records and its `inbox_id` before any of them changes.
    With the `provisioning` of a cells node, `open` converts the records of an earlier release.
    """

    settings: _Settings
    sent_messages: dict[str, SentMessage]  # By message id, oldest first.
    cell_records: dict[str, bytes]  # Those of `write_cell_record`, as `open` found them.
    next_idempotency_key: str | None = None  # Stored in the transaction of the next sent message.
    last_write_id: WriteId  # Of the scenario's latest write that the node has handled.
    client_status_time_us: int  # The mesh time of the latest status that a client has set.
    _sent_indexes: dict[str, int]
    _last_allocated_cursor: int
    _keyed_message_id: str | None = None  # Of the newest synced message with an idempotency key.
    _has_new_message = False
    _checkpoint: InboxCheckpoint
    _cell_mirror: CellMirror

    def __init__(
        self,
        directory: Path,
        speed: float = 1.0,
        measure_lateness_s: Callable[[float], float] = lambda wall_clock_s: 0.0,
        verify_contents: Callable[[Store, dict[str, bytes], str], None] = lambda *arguments: None,
        provisioning: Provisioning | None = None,
    ) -> None:
        super().__init__(directory, speed=speed, use_recovery_log=True)
        self._measure_lateness_s = measure_lateness_s
        self._verify_contents = verify_contents
        self._provisioning = provisioning

    def open(self, *, refuses_loss: bool = False) -> dict[str, bytes]:
        records = super().open(refuses_loss=refuses_loss)
        self.settings = _read_settings(records)
        self._verify_contents(self, records, self.settings.inbox_id)
        self._last_allocated_cursor = self.read_newest_cursor()
        is_new = not records
        marker_path = self._directory / RESTORED_MARKER_NAME
        is_restored = marker_path.exists()
        if is_new:  # A backup from before the first boot is one of the mirror's database too.
            mirrored_id = read_mirrored_database_id(self._directory) if is_restored else ""
            self.settings.database_id = mirrored_id or secrets.token_hex(8)
        has_inbox_id = _SETTINGS_KEY in records
        if has_inbox_id and not self.settings.migrated_inbox and _is_record_format_1(records):
            self.settings.migrated_inbox = (self.settings.inbox_id, self.get_inbox_size())
        records = self._convert_records(records)
        self._cell_mirror = CellMirror(
            self._directory, self.settings.database_id, records, self.settings.manual_cells
        )
        recovered_records = self._cell_mirror.recover_records(is_restored)
        is_old_copy = is_restored or bool(self._cell_mirror.recovered_cells)
        if self._provisioning:
            if is_old_copy:
                recovered_records[RESTORED_KEY] = msgspec.msgpack.encode(True)
            public_key = self._provisioning.network.administrator_public_key
            recovered_records |= compute_revocation_records(
                self._directory.parent.parent, public_key, records, is_restored
            )
        if is_new and recovered_records:
            recovered_records[RECORD_FORMAT_KEY] = msgspec.msgpack.encode(RECORD_FORMAT_VERSION)
        self.write([StoreRecord(*item) for item in recovered_records.items()])
        records |= recovered_records
        self.settings.manual_cells = set(self._cell_mirror.manual_cells)
        write_id = records.get(_LAST_WRITE_ID_KEY, b"[-1, 0]")
        self.last_write_id = msgspec.json.decode(write_id, type=WriteId)
        self.client_status_time_us = int(records.get(_CLIENT_STATUS_TIME_KEY, -1))
        if is_old_copy:
            # The backup may lack the end of its last boot.
            self.settings.boot_ids = self.settings.boot_ids[:-1]
        boot_ids = (*self.settings.boot_ids, secrets.token_hex(4))
        self.settings.boot_ids = boot_ids[-_MAX_BOOT_ID_COUNT:]
        self.sent_messages, self._sent_indexes = {}, {}
        for key, value in records.items():
            if key.startswith(_SENT_PREFIX):
                message = msgspec.json.decode(value, type=SentMessage)
                self.sent_messages[message.message_id] = message
                self._sent_indexes[message.message_id] = int(key.removeprefix(_SENT_PREFIX))
        self._checkpoint = InboxCheckpoint(self, self._directory)
        if is_new:
            self.settings.max_sequential_cursor = 0
        elif not self._is_inbox_intact() or is_restored:
            _logger.warning("%s was restored or copied; its inbox_id changes", self._directory)
            self.settings.inbox_id = _Settings().inbox_id
        self._keyed_message_id = self._find_keyed_message_id()
        self.write_checkpoint()  # First, because an upgraded database without one is a copy.
        self._write_value(_SETTINGS_KEY, self.settings)
        self.sync()
        with self._translate_errors():
            marker_path.unlink(missing_ok=True)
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
                self.write_checkpoint()

    def write_checkpoint(self) -> None:
        """Call before any client is shown an entry or a cursor."""
        self._checkpoint.write_file(self.settings.inbox_id, self._keyed_message_id)

    def read_newest_cursor(self) -> int:
        return read_cursor(self, self.get_inbox_size())

    def has_issued_ordinal(self, ordinal: int) -> bool:
        """Return whether this disk, and no replaced one, has issued `ordinal` as a cursor."""
        settings = self.settings
        return ordinal == 0 or (
            settings.max_reused_cursor < ordinal <= (settings.max_sequential_cursor or 0)
            and (settings.restored_cursor is None or ordinal <= settings.restored_cursor)
        )

    def get_recovered_cells(self) -> tuple[str, ...]:
        return tuple(self._cell_mirror.recovered_cells)

    def is_cell_acknowledged(self, kind: int) -> bool:
        return self._cell_mirror.is_acknowledged(kind)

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
        if state == "delivered" and message.confirmation:
            count = message.confirmation.recipient_count
            message = msgspec.structs.replace(message, confirmation=Confirmation(count, count, ()))
        self._write_sent_message(
            msgspec.structs.replace(
                message, state=state, is_expired=is_expired, is_recipient_unknown=False
            )
        )
        return True

    def flag_last_message(self, is_urgent: bool, confirmation: Confirmation | None) -> None:
        message = next(reversed(self.sent_messages.values()))
        self._write_sent_message(
            msgspec.structs.replace(message, urgent=is_urgent, confirmation=confirmation)
        )

    def set_confirmation(self, message_id: str, confirmation: Confirmation) -> bool:
        """Return whether the message changed. A delivered one keeps its recipients."""
        message = self.sent_messages.get(message_id)
        if message is None or message.state == "delivered" or message.confirmation == confirmation:
            return False
        self._write_sent_message(msgspec.structs.replace(message, confirmation=confirmation))
        if confirmation.confirmed_count and not confirmation.missing:
            self.advance_message_state(message_id, "delivered")
        return True

    def expire_message(self, message_id: str) -> bool:
        """Return whether the message changed. It expires if it is pending or awaits a delivery."""
        message = self.sent_messages.get(message_id)
        if (
            message is None
            or message.is_expired
            or message.state == "delivered"
            or (message.state == "acknowledged" and _is_unconfirmed_broadcast(message))
        ):
            return False
        self._write_sent_message(msgspec.structs.replace(message, is_expired=True))
        return True

    def flag_unknown_recipient(self, message_id: str) -> bool:
        """Return whether the message changed."""
        message = self.sent_messages.get(message_id)
        if message is None or message.is_recipient_unknown:
            return False
        self._write_sent_message(msgspec.structs.replace(message, is_recipient_unknown=True))
        return True

    def _commit(
        self, records: Mapping[str, bytes | None], inbox: Sequence[tuple[float, InboxEvent]]
    ) -> None:
        super()._commit(records, inbox)
        self._cell_mirror.write_records(records, self.settings.manual_cells)

    def _allocate_cursor(self) -> int:
        self._last_allocated_cursor = allocate_cursor(self._last_allocated_cursor)
        return self._last_allocated_cursor

    def _convert_records(self, records: dict[str, bytes]) -> dict[str, bytes]:
        """Buffer the changes, so that the boot's first transaction has all of them."""
        if self._provisioning is None:
            return records
        old = {key: value for key, value in records.items() if not key.startswith(_API_PREFIX)}
        sent_texts = _iterate_sent_texts(records)
        new = convert_records(old, self._iterate_inbox_events(), self._provisioning, sent_texts)
        changed_keys = {key for key, _ in old.items() ^ new.items()}
        self.write([StoreRecord(key, new.get(key)) for key in sorted(changed_keys)])
        return {key: value for key, value in records.items() if key not in old} | dict(new)

    def _iterate_inbox_events(self) -> Iterator[InboxEvent]:
        yield from (entry.event for entry in self.read_inbox(0, self.get_inbox_size()))

    def _find_keyed_message_id(self) -> str | None:
        messages = reversed(self.sent_messages.values())
        return next((m.message_id for m in messages if m.idempotency_key), None)

    def _is_inbox_intact(self) -> bool:
        """Also upgrade the inbox of an earlier release, which wrote no checkpoint."""
        is_intact = self._checkpoint.matches_store(self.settings.inbox_id, self.sent_messages)
        if self.settings.max_sequential_cursor is not None:
            return is_intact
        return self._upgrade_inbox() and (is_intact or not self._checkpoint.is_stored())

    def _upgrade_inbox(self) -> bool:
        """Return whether it has each entry and idempotency key that the earlier release showed."""
        settings = self.settings
        settings.max_sequential_cursor = self.get_inbox_size()
        if (watermark := read_watermark(self._directory)) is None:
            create_watermark(self._directory, settings.inbox_id)
            watermark = Watermark(settings.inbox_id)
        has_entries = watermark.matches_inbox(self, settings.inbox_id)
        settings.max_reused_cursor = watermark.max_reused_cursor
        settings.restored_cursor = watermark.restored_cursor
        if not has_entries:
            settings.max_reused_cursor = max(watermark.max_reused_cursor, watermark.cursor)
        has_keys = watermark.keyed_message_id in (None, *self.sent_messages)
        return has_entries and has_keys and not watermark.is_copy(self._directory)

    def _write_sent_message(self, message: SentMessage) -> None:
        self.sent_messages[message.message_id] = message
        self._write_value(self._get_sent_key(message.message_id), message)

    def _get_sent_key(self, message_id: str) -> str:
        return f"{_SENT_PREFIX}{self._sent_indexes[message_id]:012}"

    def _write_value(self, key: str, value: msgspec.Struct) -> None:
        self.write([StoreRecord(key, msgspec.json.encode(value))])

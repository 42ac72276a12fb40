"""Recorders for a running simulation. All times are true simulated microseconds.

Each recorder passes self-delimiting chunks to a sink. The concatenation of one recorder's chunks
is a part; `finalize_history` converts the parts to Parquet. Chunk boundaries do not affect the
result, so a new recorder may continue the part of a flushed one.
Parts are private to one version of the program. A shown copy takes 31 bytes in them.
"""

import contextlib
import os
from collections.abc import Callable, Iterable, Mapping, Sequence
from itertools import starmap
from pathlib import Path
from struct import error as struct_error

import msgspec

from cellmesh.analysis.history.schema import (
    CHANNEL_PART_NAME,
    CHANNELS_KEY,
    CHUNK_HEADER_STRUCT,
    COPY_STRUCT,
    ENTRY_KEY,
    HISTORY_DIRECTORY_NAME,
    PARTS_DIRECTORY_NAME,
    PURPOSES,
    REVOCATION_KEY,
    TEXT_MARKER,
    Copy,
    EventType,
    MessageKey,
)

ChunkSink = Callable[[bytes], None]

# A recorder flushes at these limits, which hold a node's buffers near 50 kB.
MAX_BUFFERED_COPY_COUNT = 1024
MAX_BUFFERED_RECORD_COUNT = 128

_pack_copy = COPY_STRUCT.pack


def get_part_path(output_directory: Path, node: int | None) -> Path:
    """Return the path of the part of `node`, or of the channel if `node` is None."""
    name = CHANNEL_PART_NAME if node is None else str(node)
    return output_directory / HISTORY_DIRECTORY_NAME / PARTS_DIRECTORY_NAME / name


def create_part_sink(output_directory: Path, node: int | None) -> ChunkSink:
    """Return a sink that appends to a part. It holds no file descriptor between calls.

    A failed append raises an `OSError` that names the part, and leaves no partial chunk.
    """
    path = get_part_path(output_directory, node)
    path.parent.mkdir(parents=True, exist_ok=True)

    def append_chunk(chunk: bytes) -> None:
        previous_size_bytes = None
        try:
            with path.open("ab") as file:
                previous_size_bytes = file.tell()
                file.write(chunk)
        except OSError as error:
            if previous_size_bytes is not None:
                with contextlib.suppress(OSError):
                    os.truncate(path, previous_size_bytes)
            raise OSError(error.errno, error.strerror, str(path)) from error

    return append_chunk


def _encode_chunk(*sections: object) -> bytes:
    body = msgspec.msgpack.encode(sections)
    return CHUNK_HEADER_STRUCT.pack(len(body)) + body


class NodeRecorder:
    """Records one node's events in call order. Times must not decrease. Call `flush` last."""

    def __init__(self, sink: ChunkSink) -> None:
        self._sink = sink
        self._reset_buffers()

    def _reset_buffers(self) -> None:
        self._events: list[tuple[object, ...]] = []
        self._batches: list[int] = []  # Flattened (time_us, copy_count, is_shown).
        self._packed_copies: list[bytes] = []
        self._copy_count = 0
        self._texts: list[str] = []
        self._accepted_frame_ids: list[int] = []

    def flush(self) -> None:
        self._sink(
            _encode_chunk(
                self._events,
                self._batches,
                b"".join(self._packed_copies),
                self._texts,
                self._accepted_frame_ids,
            )
        )
        self._reset_buffers()

    def _record_event(self, event_type: str, time_us: int, *fields: object) -> None:
        self._events.append((event_type, time_us, self._copy_count, *fields))
        if len(self._events) >= MAX_BUFFERED_RECORD_COUNT:
            self.flush()

    def _record_copies(self, time_us: int, copies: Sequence[Copy], is_shown: int) -> None:
        try:
            packed = b"".join(starmap(_pack_copy, copies))
        except struct_error:  # A text value.
            packed = b"".join(map(self._pack_any_copy, copies))
        self._packed_copies.append(packed)
        self._batches += (time_us, len(copies), is_shown)
        self._copy_count += len(copies)
        if self._copy_count >= MAX_BUFFERED_COPY_COUNT:
            self.flush()

    def _pack_any_copy(self, copy: Copy) -> bytes:
        try:
            if isinstance(copy[5], int):
                return _pack_copy(*copy)
            packed, text = _pack_copy(*copy[:5], TEXT_MARKER), copy[5]
        except struct_error:  # A field is out of range, so no owner stored this copy.
            packed, text = _pack_copy(-1, -1, 0, 0, 0, TEXT_MARKER), repr(copy)
        self._texts.append(text)
        return packed

    def record_shown_copies(self, time_us: int, copies: Sequence[Copy]) -> None:
        self._record_copies(time_us, copies, 1)

    def record_held_copies(self, time_us: int, copies: Sequence[Copy]) -> None:
        self._record_copies(time_us, copies, 0)

    def record_acceptance(self, frame_id: int) -> None:
        """Record that the node accepted a frame that the channel recorded as received by it."""
        self._accepted_frame_ids.append(frame_id)
        if len(self._accepted_frame_ids) >= MAX_BUFFERED_RECORD_COUNT:
            self.flush()

    def record_lifecycle(self, time_us: int, action: str) -> None:
        """Record boot, crash, shutdown, stop, pause, resume, wipe, snapshot or restore.

        `shutdown` is the request and `stop` its completion. Any other end of a boot is a `crash`.
        """
        self._record_event(EventType(action), time_us)

    def record_wall_clock(self, time_us: int, wall_clock_s: float) -> None:
        """Record the reading that the node gets at boot."""
        self._record_event(EventType.WALL_CLOCK_READ, time_us, wall_clock_s)

    def record_session_start(self, time_us: int, epoch: int, session_id: int) -> None:
        self._record_event(EventType.SESSION_STARTED, time_us, epoch, session_id)

    def record_cell_write(self, time_us: int, value: int | str, returned_copy: Copy) -> None:
        """Record a client write. `value` is the text, or the packed fix or telemetry."""
        fields = (None, value) if isinstance(value, str) else (value, None)
        self._record_event(EventType.CELL_WRITTEN, time_us, returned_copy, *fields)

    def record_refused_cell_write(self, time_us: int, kind: int) -> None:
        self._record_event(EventType.CELL_WRITE_REFUSED, time_us, kind)

    def record_skipped_cell_write(self, time_us: int, kind: int) -> None:
        """Record a scenario's `status` row for a node that is down or paused."""
        self._record_event(EventType.CELL_WRITE_SKIPPED, time_us, kind)

    def record_cell_store(self, time_us: int, copy: Copy, origin: Copy | None) -> None:
        self._record_event(EventType.CELL_STORED, time_us, copy, origin)

    def record_cell_acknowledgement(self, time_us: int, copy: Copy) -> None:
        self._record_event(EventType.CELL_ACKNOWLEDGED, time_us, copy)

    def record_sync(
        self, time_us: int, key: str, subject: Copy | MessageKey, is_deleted: bool
    ) -> None:
        """Record a synced store record. It replaces the subject that `key` held before."""
        if len(subject) == 3:
            event_type = EventType.MESSAGE_EVICTED if is_deleted else EventType.MESSAGE_SYNCED
            self._record_event(event_type, time_us, key, *subject)
        else:
            event_type = EventType.CELL_EVICTED if is_deleted else EventType.CELL_SYNCED
            self._record_event(event_type, time_us, key, subject)

    def record_send(self, time_us: int, message: MessageKey, recipient: str, text: str) -> None:
        """Record a send at the time of the client's call, before its sync."""
        self._record_event(EventType.MESSAGE_SENT, time_us, *message, recipient, text)

    def record_refused_send(self, time_us: int, recipient: str, text: str) -> None:
        self._record_event(EventType.MESSAGE_REFUSED, time_us, recipient, text)

    def record_flags(self, time_us: int, is_urgent: bool, needs_confirmation: bool) -> None:
        """Call after `record_send` or `record_refused_send`."""
        if is_urgent:
            self._record_event(EventType.URGENCY_REQUESTED, time_us)
        if needs_confirmation:
            self._record_event(EventType.CONFIRMATION_REQUESTED, time_us)

    def record_ignored_flags(self, time_us: int) -> None:
        """Call after `record_flags`, if the protocol has no flagged messages."""
        self._record_event(EventType.FLAGS_IGNORED, time_us)

    def record_skipped_send(self, time_us: int, recipient: str, text: str) -> None:
        """Record a scenario's message for a sender that is down or paused."""
        self._record_event(EventType.MESSAGE_SKIPPED, time_us, recipient, text)

    def record_roster_write(
        self, time_us: int, address: int, is_revocation: bool, channels: Sequence[str] | None
    ) -> None:
        """Record an administrator's change at the time of the call, before its sync."""
        key = REVOCATION_KEY if is_revocation else ENTRY_KEY if channels is None else CHANNELS_KEY
        self._record_event(EventType.ROSTER_SIGNED, time_us, address, key, " ".join(channels or ()))

    def record_refused_roster_write(self, time_us: int, address: int, cause: str) -> None:
        self._record_event(EventType.ROSTER_REFUSED, time_us, address, cause)

    def record_roster_change(
        self, time_us: int, address: int, stamp: int, channels: Sequence[str] | None
    ) -> None:
        """Record a change that is in force at this node. A revocation has no `channels`."""
        key, text = REVOCATION_KEY if channels is None else CHANNELS_KEY, " ".join(channels or ())
        self._record_event(EventType.ROSTER_CHANGED, time_us, address, key, text, stamp)

    def record_message_acknowledgement(self, time_us: int, message: MessageKey) -> None:
        self._record_event(EventType.MESSAGE_ACKNOWLEDGED, time_us, *message)

    def record_receipt(self, time_us: int, message: MessageKey) -> None:
        self._record_event(EventType.RECEIPT_RECEIVED, time_us, *message)

    def record_confirmations(
        self, time_us: int, message: MessageKey, readers: Iterable[int]
    ) -> None:
        for reader in readers:
            self._record_event(EventType.MESSAGE_CONFIRMED, time_us, *message, reader)

    def record_expiry(self, time_us: int, message: MessageKey) -> None:
        self._record_event(EventType.MESSAGE_EXPIRED, time_us, *message)

    def record_delivery(
        self,
        time_us: int,
        message: MessageKey,
        recipient: str,
        text: str,
        age_us: int | None = None,
        is_late: bool = False,
        is_urgent: bool = False,
        needs_confirmation: bool = False,
        position: int | None = None,
    ) -> None:
        fields = (recipient, text, age_us, is_late, is_urgent, needs_confirmation, position)
        self._record_event(EventType.MESSAGE_DELIVERED, time_us, *message, *fields)

    def record_history_reset(self, time_us: int, sender: int, session_id: int) -> None:
        self._record_event(EventType.HISTORY_RESET, time_us, sender, session_id)

    def record_gap_notice(
        self, time_us: int, sender: int, session_id: int, first_number: int, last_number: int
    ) -> None:
        self._record_event(
            EventType.GAP_NOTICED, time_us, sender, session_id, first_number, last_number
        )

    def record_identity(self, time_us: int, owner: int) -> None:
        """Record that the node lists `owner`, which is not on the provisioned roster."""
        self._record_event(EventType.OWNER_IDENTIFIED, time_us, owner)

    def record_cell_read(
        self, time_us: int, copy: Copy, age_us: int | None, is_last_known: bool = False
    ) -> None:
        event_type = EventType.LAST_KNOWN_READ if is_last_known else EventType.CELL_READ
        self._record_event(event_type, time_us, copy, age_us)

    def record_owner_gone(self, time_us: int, owner: int, is_restored: bool = False) -> None:
        self._record_event(EventType.OWNER_GONE, time_us, owner, is_restored)

    def record_gone_withdrawal(self, time_us: int, owner: int) -> None:
        self._record_event(EventType.GONE_WITHDRAWN, time_us, owner)


class ChannelRecorder:
    """Records frames, in any order, and mesh-wide actions, in call order. Call `flush` last."""

    def __init__(self, sink: ChunkSink) -> None:
        self._sink = sink
        self._frames: list[tuple[object, ...]] = []
        self._actions: list[tuple[object, ...]] = []

    def flush(self) -> None:
        self._sink(_encode_chunk(self._frames, self._actions))
        self._frames = []
        self._actions = []

    def record_frame(
        self,
        frame_id: int,
        sender: int,
        start_us: int,
        end_us: int,
        tx_power_dbm: int,
        payload: bytes,
        purpose_sizes_bytes: Mapping[str, int],
        receivers: list[int],
        rssi_dbm: list[int],
        messages: Sequence[MessageKey] = (),
        row_owners: Sequence[int] = (),
    ) -> None:
        """Record a frame and its receptions. `frame_id` is unique and equal for equal runs."""
        sizes_bytes = [purpose_sizes_bytes.get(purpose, 0) for purpose in PURPOSES]
        header = (frame_id, sender, start_us, end_us, tx_power_dbm)
        self._frames.append(
            (*header, payload, sizes_bytes, receivers, rssi_dbm, messages, row_owners)
        )
        if len(self._frames) >= MAX_BUFFERED_RECORD_COUNT:
            self.flush()

    def record_action(
        self, time_us: int, action: str, nodes: Iterable[int] = (), value: str = ""
    ) -> None:
        """Record an action that is not part of a node's lifecycle.

        For `block_link` and `unblock_link`, `nodes` is (sender, receiver).
        """
        self._actions.append((time_us, action, list(nodes), value))

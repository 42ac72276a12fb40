"""Names and constants of the history format. Node processes import this without Arrow."""

import struct
from enum import StrEnum

FORMAT_VERSION = 3

HISTORY_DIRECTORY_NAME = "history"
SCENARIO_DIRECTORY_NAME = "scenario"
PARTS_DIRECTORY_NAME = "parts"  # Inside the history directory, until the history is finalized.
COPIES_DIRECTORY_NAME = "copies"
MANIFEST_FILE_NAME = "manifest.json"
CHANNEL_PART_NAME = "channel"

INJECTED_SENDER = -1  # The sender of a forged, altered or replayed frame.
PURPOSES = (
    "messages",
    "positions",
    "telemetry",
    "liveness",
    "summaries",
    "repair",
    "scheduling",
    "overhead",
)

BASIC_KIND_NAMES = ("identity", "position", "telemetry", "status", "emergency")
IDENTITY, POSITION, TELEMETRY, STATUS, EMERGENCY = range(len(BASIC_KIND_NAMES))
PLACE_KINDS = range(16, 32)
CELL_KIND_NAMES = dict(enumerate(BASIC_KIND_NAMES)) | {
    kind: f"place_{index}" for index, kind in enumerate(PLACE_KINDS)
}

# An emergency's value starts with one of these while its call is active.
ACTIVE_EMERGENCY_PREFIXES = ("!", "+")

# The `key` of a roster event: a revocation, an entry with its channels, or another change.
REVOCATION_KEY, CHANNELS_KEY, ENTRY_KEY = "revocation", "channels", "entry"

Copy = tuple[int, int, int, int, int, int | str]
"""(owner, kind, epoch, session_id, sequence, value)"""

MessageKey = tuple[int, int, int]
"""(sender, session_id, number)"""

COPY_STRUCT = struct.Struct("<hbqIqq")  # A `Copy` in a part.
TEXT_MARKER = -(1 << 63)  # As its value: take the next entry of the chunk's text list.
CHUNK_HEADER_STRUCT = struct.Struct("<I")  # The size in bytes of the MessagePack body.


class EventType(StrEnum):
    """`history_sha256` covers the index of each type, so new types are appended."""

    BOOT = "boot"
    CRASH = "crash"
    SHUTDOWN = "shutdown"
    STOP = "stop"
    PAUSE = "pause"
    RESUME = "resume"
    WIPE = "wipe"
    SNAPSHOT = "snapshot"
    RESTORE = "restore"
    SESSION_STARTED = "session_started"
    CELL_WRITTEN = "cell_written"
    CELL_WRITE_REFUSED = "cell_write_refused"
    CELL_WRITE_SKIPPED = "cell_write_skipped"
    CELL_STORED = "cell_stored"
    CELL_SYNCED = "cell_synced"
    CELL_EVICTED = "cell_evicted"
    CELL_ACKNOWLEDGED = "cell_acknowledged"
    MESSAGE_SENT = "message_sent"
    MESSAGE_REFUSED = "message_refused"
    MESSAGE_SKIPPED = "message_skipped"
    MESSAGE_SYNCED = "message_synced"
    MESSAGE_EVICTED = "message_evicted"
    MESSAGE_ACKNOWLEDGED = "message_acknowledged"
    RECEIPT_RECEIVED = "receipt_received"
    MESSAGE_DELIVERED = "message_delivered"
    GAP_NOTICED = "gap_noticed"
    OWNER_GONE = "owner_gone"
    HISTORY_RESET = "history_reset"
    MESSAGE_EXPIRED = "message_expired"
    WALL_CLOCK_READ = "wall_clock_read"
    GONE_WITHDRAWN = "gone_withdrawn"
    URGENCY_REQUESTED = "urgency_requested"  # For the node's last sent or refused message.
    CONFIRMATION_REQUESTED = "confirmation_requested"  # The same.
    MESSAGE_CONFIRMED = "message_confirmed"
    ROSTER_SIGNED = "roster_signed"
    ROSTER_REFUSED = "roster_refused"
    ROSTER_CHANGED = "roster_changed"
    FLAGS_IGNORED = "flags_ignored"  # The protocol sent its last message without the flags.
    OWNER_IDENTIFIED = "owner_identified"
    CELL_READ = "cell_read"
    LAST_KNOWN_READ = "last_known_read"


# The columns of events.parquet that each event type fills, in the order of the recorded tuple.
# A `Copy` is recorded for each `*version_id` column.
_MESSAGE_COLUMNS = ("owner", "session_id", "number")
EVENT_COLUMNS: dict[str, tuple[str, ...]] = {
    **dict.fromkeys(EventType, ()),
    EventType.SESSION_STARTED: ("epoch", "session_id"),
    EventType.CELL_WRITTEN: ("version_id", "value", "text"),
    EventType.CELL_WRITE_REFUSED: ("kind",),
    EventType.CELL_WRITE_SKIPPED: ("kind",),
    EventType.CELL_STORED: ("version_id", "origin_version_id"),
    EventType.CELL_SYNCED: ("key", "version_id"),
    EventType.CELL_EVICTED: ("key", "version_id"),
    EventType.CELL_ACKNOWLEDGED: ("version_id",),
    EventType.MESSAGE_SENT: (*_MESSAGE_COLUMNS, "recipient", "text"),
    EventType.MESSAGE_REFUSED: ("recipient", "text"),
    EventType.MESSAGE_SKIPPED: ("recipient", "text"),
    EventType.MESSAGE_SYNCED: ("key", *_MESSAGE_COLUMNS),
    EventType.MESSAGE_EVICTED: ("key", *_MESSAGE_COLUMNS),
    EventType.MESSAGE_ACKNOWLEDGED: _MESSAGE_COLUMNS,
    EventType.RECEIPT_RECEIVED: _MESSAGE_COLUMNS,
    EventType.MESSAGE_DELIVERED: (
        *_MESSAGE_COLUMNS,
        *("recipient", "text", "age_us", "is_late", "is_urgent", "needs_confirmation"),
        "value",  # The position.
    ),
    EventType.GAP_NOTICED: (*_MESSAGE_COLUMNS, "last_number"),
    EventType.OWNER_GONE: ("owner", "is_restored"),
    EventType.HISTORY_RESET: ("owner", "session_id"),
    EventType.MESSAGE_EXPIRED: _MESSAGE_COLUMNS,
    EventType.WALL_CLOCK_READ: ("wall_clock_s",),
    EventType.GONE_WITHDRAWN: ("owner",),
    EventType.MESSAGE_CONFIRMED: (*_MESSAGE_COLUMNS, "value"),  # The recipient's address.
    EventType.ROSTER_SIGNED: ("owner", "key", "text"),  # The text lists the channels.
    EventType.ROSTER_REFUSED: ("owner", "text"),  # The cause.
    EventType.ROSTER_CHANGED: ("owner", "key", "text", "value"),  # The stamp.
    EventType.OWNER_IDENTIFIED: ("owner",),
    EventType.CELL_READ: ("version_id", "age_us"),
    EventType.LAST_KNOWN_READ: ("version_id", "age_us"),
}

"""The record of an audit: what clients sent and got back, and the faults. One JSON event a line.

Times are mesh seconds since the first launch, read on the auditor's clock. A request took effect
between its `start_s` and `end_s`. A `connection` number identifies one boot of one node.
A write or send is recorded as "unknown" before its request, and again with its outcome.
"""

import threading
import time
from pathlib import Path
from typing import Any, Literal

import msgspec
from msgspec import Struct

from cellmesh.client.model import (
    CellName,
    CellWrite,
    InboxItem,
    NodeView,
    PlaceCellName,
    SentMessage,
    TransmissionCounts,
)

FORMAT_VERSION = 3  # It only adds to the earlier versions, whose records still open.
ATTACHED_TEXT_SUFFIX = "audit"  # Tells an attached auditor's messages from the scenario's.
PLACE_CELL_NAME: PlaceCellName = "place_0"  # Of the one place that a radio publishes.

Outcome = Literal["confirmed", "refused", "unknown"]
Source = Literal["poll", "subscription"]
PhaseName = Literal["steady", "faults", "peak", "recovery", "quiet", "end"]
Action = Literal[
    "start",
    "kill",
    "stop",
    "pause",
    "resume",
    "partition",
    "heal",
    "wipe",
    "snapshot",
    "restore",
    "kill_channel",
]


class Header(Struct, tag=True):
    scenario: str
    seed: int
    speed: float
    origin_unix_s: float
    channels_by_node: dict[str, list[str]]
    walk_in_names: tuple[str, ...] = ()
    format_version: int = FORMAT_VERSION
    is_attached: bool = False  # The record lacks the faults and the scenario's own writes.


class Phase(Struct, tag=True):
    name: PhaseName
    start_s: float
    transmission_counts: TransmissionCounts | None = None  # Of all channel processes so far.


class Fault(Struct, tag=True):
    action: Action
    nodes: list[str]
    start_s: float
    end_s: float


class Write(Struct, tag=True):
    node: str
    cell: CellName | PlaceCellName
    value: Any
    start_s: float
    end_s: float
    outcome: Outcome
    result: CellWrite | None = None


class Send(Struct, tag=True):
    node: str
    recipient: str
    text: str  # Unique within an audit.
    start_s: float
    end_s: float
    outcome: Outcome
    result: SentMessage | None = None
    urgent: bool = False
    confirm: bool = False


class Connect(Struct, tag=True):
    """What a node reported of itself after a boot, before the auditor wrote to it."""

    node: str
    connection: int
    start_s: float
    own_view: NodeView
    sent_messages: list[SentMessage]
    inbox_cursor: int
    is_final: bool = False  # Read by `audit.attach final`, perhaps in the same boot.


class Disconnect(Struct, tag=True):
    node: str
    time_s: float


class Read(Struct, tag=True):
    """A poll omits most views that equal those of the previous poll on its connection."""

    node: str
    connection: int
    source: Source
    start_s: float
    end_s: float
    views: list[NodeView]


class InboxEntry(Struct, tag=True):
    """Each connection reads the whole inbox, from its first entry."""

    node: str
    connection: int
    time_s: float
    item: InboxItem


class WriteUpdate(Struct, tag=True):
    node: str
    time_s: float
    write: CellWrite | SentMessage


Event = (
    Header | Phase | Fault | Write | Send | Connect | Disconnect | Read | InboxEntry | WriteUpdate
)


class Recorder:
    """The auditor's clock and its output file. Threads share it."""

    def __init__(self, path: Path, speed: float, origin_unix_s: float) -> None:
        self.speed = speed
        self.origin_unix_s = origin_unix_s
        self._origin_monotonic_s = time.monotonic() - (time.time() - origin_unix_s)
        self._file = path.open("ab", buffering=0)  # The auditor itself may be killed.
        self._lock = threading.Lock()

    def get_time_s(self) -> float:
        return (time.monotonic() - self._origin_monotonic_s) * self.speed

    def sleep_for(self, duration_s: float) -> None:
        time.sleep(max(0, duration_s) / self.speed)

    def add_event(self, event: Event) -> None:
        line = msgspec.json.encode(event) + b"\n"
        with self._lock:
            if not self._file.closed:
                self._file.write(line)

    def close(self) -> None:
        with self._lock:
            self._file.close()


def read_events(path: Path) -> list[Event]:
    decoder = msgspec.json.Decoder(Event)
    with path.open("rb") as file:
        return [decoder.decode(line) for line in file]

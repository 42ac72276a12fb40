"""The interface of a node's disk. One `Store` object lasts through any number of boots."""

from abc import ABC, abstractmethod
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

from cellmesh.protocol.effects import GapNoticed, HistoryReset, MessageDelivered, StoreRecord

InboxEvent = MessageDelivered | GapNoticed | HistoryReset


class StoreError(Exception):
    """A disk operation failed. The synced contents are intact; the host stops the node."""


class InboxEntry(NamedTuple):
    cursor: int  # Increases. In virtual time it counts from 1, without gaps.
    wall_clock_s: float  # The node's wall clock at delivery.
    event: InboxEvent
    speed: float = 1.0  # Monotonic seconds per wall-clock second, at delivery.


class Store(ABC):
    """Key-value records and an append-only inbox.

    `write` buffers, and `sync` commits the buffer as one atomic, durable transaction. A power
    loss is `close` without `sync`.
    """

    def __init__(self) -> None:
        self._unsynced_records: dict[str, bytes | None] = {}
        self._unsynced_inbox: list[tuple[float, InboxEvent]] = []

    def write(
        self,
        records: Iterable[StoreRecord],
        inbox_events: Iterable[InboxEvent] = (),
        wall_clock_s: float = 0.0,
    ) -> None:
        for record in records:
            self._unsynced_records[record.key] = record.value
        self._unsynced_inbox.extend((wall_clock_s, event) for event in inbox_events)

    def sync(self) -> None:
        """Commit all buffered writes, or none of them and raise `StoreError`."""
        try:
            self._commit(self._unsynced_records, self._unsynced_inbox)
        finally:
            self._discard_unsynced_writes()

    def close(self) -> None:
        """Lose the unsynced writes and release the disk. Closing a closed store does nothing."""
        self._discard_unsynced_writes()

    def _discard_unsynced_writes(self) -> None:
        self._unsynced_records = {}
        self._unsynced_inbox = []

    @abstractmethod
    def open(self) -> dict[str, bytes]:
        """Return all synced records, in key order. Called once for each boot."""

    @abstractmethod
    def read_inbox(self, start_index: int, max_entry_count: int) -> list[InboxEntry]:
        """Return the synced entries that follow the first `start_index`, oldest first."""

    @abstractmethod
    def get_inbox_size(self) -> int:
        """Return the number of synced inbox entries."""

    @abstractmethod
    def wipe(self) -> None:
        """Empty a closed store. Its snapshot remains."""

    @abstractmethod
    def snapshot(self) -> None:
        """Copy the synced contents of an open or closed store, replacing the last snapshot."""

    @abstractmethod
    def restore(self) -> None:
        """Replace the contents of a closed store with its snapshot, which must exist."""

    @abstractmethod
    def _commit(
        self, records: Mapping[str, bytes | None], inbox: Sequence[tuple[float, InboxEvent]]
    ) -> None: ...

"""A disk in memory, for in-process runs."""

from collections.abc import Mapping, Sequence

from cellmesh.storage.store import InboxEntry, InboxEvent, Store, StoreError


class SimulatedStore(Store):
    """While `is_full` is set, every sync fails."""

    def __init__(self) -> None:
        super().__init__()
        self.is_full = False
        self._records: dict[str, bytes] = {}
        self._inbox: list[InboxEntry] = []
        self._snapshot: tuple[dict[str, bytes], list[InboxEntry]] | None = None

    def open(self) -> dict[str, bytes]:
        return dict(sorted(self._records.items()))

    def read_inbox(self, start_index: int, max_entry_count: int) -> list[InboxEntry]:
        return self._inbox[start_index : start_index + max_entry_count]

    def get_inbox_size(self) -> int:
        return len(self._inbox)

    def wipe(self) -> None:
        self._records, self._inbox = {}, []

    def snapshot(self) -> None:
        self._snapshot = self._records.copy(), self._inbox.copy()

    def restore(self) -> None:
        if self._snapshot is None:
            raise StoreError("the simulated disk has no snapshot")
        self._records, self._inbox = self._snapshot[0].copy(), self._snapshot[1].copy()

    def _commit(
        self, records: Mapping[str, bytes | None], inbox: Sequence[tuple[float, InboxEvent]]
    ) -> None:
        if self.is_full:
            raise StoreError("the simulated disk is full")
        for key, value in records.items():
            if value is None:
                self._records.pop(key, None)
            else:
                self._records[key] = value
        for wall_clock_s, event in inbox:
            self._inbox.append(InboxEntry(len(self._inbox) + 1, wall_clock_s, event))

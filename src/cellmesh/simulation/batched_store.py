"""The database of a node process in virtual time."""

from collections.abc import Mapping, Sequence
from pathlib import Path

from cellmesh.storage.sqlite import SqliteStore
from cellmesh.storage.store import InboxEntry, InboxEvent

SYNCS_PER_TRANSACTION = 32


class BatchedStore(SqliteStore):
    """Commits `SYNCS_PER_TRANSACTION` syncs as one SQLite transaction, without fsync.

    A power loss is simulated by `close`, which first commits what was synced, so each boot reads
    from the database exactly what a store without batches would return. A real failure of the
    process or the disk ends the run.
    """

    def __init__(self, directory: Path) -> None:
        super().__init__(directory, use_fsync=False)
        self._batch_records: dict[str, bytes | None] = {}
        self._batch_inbox: list[tuple[float, InboxEvent]] = []
        self._batch_sync_count = 0

    def close(self) -> None:
        try:
            self._commit_batch()
        finally:
            super().close()

    def read_inbox(self, start_index: int, max_entry_count: int) -> list[InboxEntry]:
        self._commit_batch()
        return super().read_inbox(start_index, max_entry_count)

    def get_inbox_size(self) -> int:
        self._commit_batch()
        return super().get_inbox_size()

    def export_database(self) -> bytes:
        self._commit_batch()
        return super().export_database()

    def _commit(
        self, records: Mapping[str, bytes | None], inbox: Sequence[tuple[float, InboxEvent]]
    ) -> None:
        self._batch_records.update(records)
        self._batch_inbox += inbox
        self._batch_sync_count += 1
        if self._batch_sync_count >= SYNCS_PER_TRANSACTION:
            self._commit_batch()

    def _commit_batch(self) -> None:
        records, inbox = self._batch_records, self._batch_inbox
        self._batch_records, self._batch_inbox, self._batch_sync_count = {}, [], 0
        super()._commit(records, inbox)

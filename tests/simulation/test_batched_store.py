"""A store with batches reads like one without."""

import pytest

from cellmesh.protocol.effects import HistoryReset, StoreRecord
from cellmesh.simulation.batched_store import SYNCS_PER_TRANSACTION, BatchedStore


@pytest.mark.parametrize("sync_count", [1, SYNCS_PER_TRANSACTION, SYNCS_PER_TRANSACTION + 1])
def test_power_loss_keeps_exactly_the_synced_writes(sync_count, tmp_path):
    store = BatchedStore(tmp_path / "node")
    store.open()
    for index in range(sync_count):
        records = [StoreRecord(f"key-{index - 1}", None), StoreRecord(f"key-{index}", b"synced")]
        store.write(records, [HistoryReset(1, "ana", index)])
        store.sync()
    store.write([StoreRecord("other", b"unsynced")], [HistoryReset(2, "ben", 0)])
    store.close()
    assert store.open() == {f"key-{sync_count - 1}": b"synced"}
    assert [each.event.session_id for each in store.read_inbox(0, 100)] == list(range(sync_count))
    store.close()


def test_reads_and_snapshots_include_the_open_batch(tmp_path):
    def sync_entry(value):
        store.write([StoreRecord("key", value)], [HistoryReset(1, "ana", 0)])
        store.sync()

    store = BatchedStore(tmp_path / "node")
    store.open()
    sync_entry(b"first")
    assert store.get_inbox_size() == 1
    sync_entry(b"second")
    assert len(store.read_inbox(0, 100)) == 2
    sync_entry(b"third")
    store.snapshot()
    sync_entry(b"fourth")
    store.close()
    store.restore()
    assert store.open() == {"key": b"third"}
    store.close()

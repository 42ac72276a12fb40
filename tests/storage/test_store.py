import contextlib
import resource
import shutil
import sqlite3
import stat
import subprocess
import sys
import threading
import zlib
from dataclasses import replace

import pytest

from cellmesh.protocol.effects import GapNoticed, HistoryReset, MessageDelivered, StoreRecord
from cellmesh.protocol.values import MessageId
from cellmesh.storage.simulated import SimulatedStore
from cellmesh.storage.sqlite import CREATION_MARKER_NAME, DATABASE_NAME, FORMAT_VERSION, SqliteStore
from cellmesh.storage.store import InboxEntry, StoreError

MESSAGE = MessageDelivered(MessageId(3, 0xFFFFFFFF, 1), "ana", "#all", "Évacuez \x00 now")
GAP = GapNoticed(3, "ana", 7, 2, 40)


@pytest.fixture(params=["sqlite", "simulated"])
def store(request, tmp_path):
    store = SqliteStore(tmp_path / "store") if request.param == "sqlite" else SimulatedStore()
    assert store.open() == {}
    yield store
    store.close()


def commit_value(store, key, value, inbox_events=()):
    store.write([StoreRecord(key, value)], inbox_events, 12.5)
    store.sync()


def reopen_store(store):
    store.close()
    return store.open()


def create_database(tmp_path):
    store = SqliteStore(tmp_path / "store", lock_timeout_s=0.05)
    store.open()
    commit_value(store, "key", b"original value", [MESSAGE])
    store.close()
    return store, tmp_path / "store" / DATABASE_NAME


def test_synced_records_are_loaded_in_key_order(store):
    for key, value in [("b", b"1"), ("a", b""), ("c", b"3"), ("b", b"2"), ("c", None)]:
        commit_value(store, key, value)
    assert list(reopen_store(store).items()) == [("a", b""), ("b", b"2")]


def test_unsynced_writes_are_lost(store):
    store.write([StoreRecord("key", b"1")], [MESSAGE])
    assert reopen_store(store) == {}
    store.sync()
    assert store.get_inbox_size() == 0


def test_inbox_is_read_from_cursor(store):
    commit_value(store, "key", b"1", [MESSAGE, GAP, MESSAGE])
    reopen_store(store)
    assert store.get_inbox_size() == 3
    assert store.read_inbox(0, 2) == [InboxEntry(1, 12.5, MESSAGE), InboxEntry(2, 12.5, GAP)]
    assert store.read_inbox(2, 10) == [InboxEntry(3, 12.5, MESSAGE)]


def test_age_lateness_and_reset_are_stored(store):
    events = [HistoryReset(3, "ana", 9), replace(MESSAGE, age_us=240_000_000, is_late=True)]
    commit_value(store, "key", b"1", events)
    reopen_store(store)
    assert [entry.event for entry in store.read_inbox(0, 10)] == events


def test_entry_keeps_speed_of_its_delivery(tmp_path):
    for speed in (20, 1):
        with contextlib.closing(SqliteStore(tmp_path / "store", speed=speed)) as store:
            store.open()
            commit_value(store, "key", b"1", [MESSAGE])
            entries = store.read_inbox(0, 10)
    assert [entry.speed for entry in entries] == [20, 1]


def test_format_1_is_migrated(tmp_path):
    store, path = create_database(tmp_path)
    payload = (
        b'{"wall_clock_s":7.5,"message":'
        b'{"message_id":[3,9,1],"sender_name":"ana","recipient":"#all","text":"old"}}'
    )
    with contextlib.closing(sqlite3.connect(path)) as connection, connection:
        connection.execute("PRAGMA user_version = 1")
        connection.execute("DROP TABLE state")
        connection.execute("REPLACE INTO inbox VALUES (1, ?, ?)", (payload, zlib.crc32(payload)))
    assert store.open() == {"key": b"original value"}
    expected = MessageDelivered(MessageId(3, 9, 1), "ana", "#all", "old", None, False)
    assert store.read_inbox(0, 10) == [InboxEntry(1, 7.5, expected)]
    store.close()
    with contextlib.closing(sqlite3.connect(path)) as connection:
        assert connection.execute("PRAGMA user_version").fetchone() == (FORMAT_VERSION,)


@pytest.mark.parametrize("is_open", [True, False])
def test_snapshot_survives_wipe(store, is_open):
    store.snapshot()
    commit_value(store, "key", b"old", [MESSAGE])
    if not is_open:
        store.close()
    store.snapshot()
    reopen_store(store)
    commit_value(store, "key", b"new", [GAP])
    store.close()
    store.wipe()
    assert (store.open(), store.get_inbox_size()) == ({}, 0)
    store.close()
    store.restore()
    assert (store.open(), store.get_inbox_size()) == ({"key": b"old"}, 1)


def test_restore_without_snapshot_changes_nothing(store):
    commit_value(store, "key", b"1")
    store.close()
    with pytest.raises(StoreError, match="no snapshot"):
        store.restore()
    assert store.open() == {"key": b"1"}


def test_full_simulated_disk_commits_nothing():
    store = SimulatedStore()
    store.is_full = True
    with pytest.raises(StoreError, match="full"):
        commit_value(store, "key", b"1", [MESSAGE])
    assert (store.open(), store.get_inbox_size()) == ({}, 0)


def test_failed_sqlite_commit_changes_nothing(tmp_path):
    store, _ = create_database(tmp_path)
    store.open()
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (1_000_000, limits[1]))
    try:
        with pytest.raises(StoreError):
            commit_value(store, "key", bytes(1_500_000), [GAP])
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    assert (reopen_store(store), store.get_inbox_size()) == ({"key": b"original value"}, 1)


@pytest.mark.parametrize(
    "corrupt_contents",
    [
        lambda contents: b"not a database" * 400,
        lambda contents: contents[:5000],
        lambda contents: b"",
        lambda contents: contents.replace(b"cursor INTEGER", b"cursor INTEGES"),
        lambda contents: contents.replace(b"original", b"modified"),
        lambda contents: contents.replace(b"vacuez", b"vacuer"),
        lambda contents: contents.replace(b"CREATE TABLE", b"CREATE \xff\xfeBLE"),
    ],
)
def test_corrupt_database_is_set_aside(tmp_path, caplog, corrupt_contents):
    for index in (1, 2):
        store, path = create_database(tmp_path)
        contents = corrupt_contents(path.read_bytes())
        path.write_bytes(contents)
        assert store.open() == {}
        store.close()
        assert (tmp_path / f"store.corrupt-{index}" / DATABASE_NAME).read_bytes() == contents
        assert f"store.corrupt-{index}" in caplog.text


def test_log_of_truncated_database_is_kept(tmp_path):
    store, path = create_database(tmp_path)
    path.write_bytes(b"")
    path.with_name(f"{DATABASE_NAME}-wal").write_bytes(b"log")
    assert store.open() == {}
    assert (tmp_path / "store.corrupt-1" / f"{DATABASE_NAME}-wal").read_bytes() == b"log"


@contextlib.contextmanager
def hold_lock(path, mode, statement):
    """Yield another process whose connection stays open until its standard input closes."""
    program = (
        "import sqlite3, sys; connection = sqlite3.connect(sys.argv[1], uri=True);"
        "connection.execute(sys.argv[2]).fetchall(); print(flush=True); sys.stdin.read();"
        "connection.close()"
    )
    command = [sys.executable, "-c", program, f"{path.as_uri()}?mode={mode}", statement]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        process.stdout.readline()
        yield process


@pytest.mark.parametrize("lock", [("rw", "BEGIN EXCLUSIVE"), ("ro", "SELECT * FROM inbox")])
def test_locked_database_is_refused_after_timeout_and_opens_once_released(tmp_path, lock):
    store, path = create_database(tmp_path)
    with hold_lock(path, *lock) as process:
        with pytest.raises(StoreError, match="still locked by another process"):
            store.open()
        assert [entry.name for entry in tmp_path.iterdir()] == ["store"]
        threading.Timer(0.5, process.stdin.close).start()
        assert SqliteStore(path.parent, lock_timeout_s=60).open() == {"key": b"original value"}


@pytest.mark.parametrize("kept_name", [DATABASE_NAME, f"{DATABASE_NAME}-wal"])
def test_half_of_a_database_is_set_aside(tmp_path, caplog, kept_name):
    with contextlib.closing(SqliteStore(tmp_path / "store")) as store:
        store.open()
        commit_value(store, "key", b"only in the log")
        (tmp_path / "copy").mkdir()
        shutil.copy(tmp_path / "store" / kept_name, tmp_path / "copy")
    assert SqliteStore(tmp_path / "copy").open() == {}
    assert (tmp_path / "copy.corrupt-1" / kept_name).exists()
    assert "copy.corrupt-1" in caplog.text


@pytest.mark.parametrize("link_name", ["store", f"store/{DATABASE_NAME}"])
def test_link_to_missing_target_is_refused(tmp_path, link_name):
    (tmp_path / link_name).parent.mkdir(exist_ok=True)
    (tmp_path / link_name).symlink_to(tmp_path / "unmounted")
    with pytest.raises(StoreError):
        SqliteStore(tmp_path / "store").open()
    assert not (tmp_path / "unmounted").exists()


def test_interrupted_creation_continues_without_warning(tmp_path, caplog):
    for name in (CREATION_MARKER_NAME, DATABASE_NAME):
        (tmp_path / name).touch()
    assert SqliteStore(tmp_path).open() == {}
    assert not (tmp_path / CREATION_MARKER_NAME).exists()
    assert caplog.text == ""


def test_newer_format_is_refused_and_kept(tmp_path):
    store, path = create_database(tmp_path)
    with contextlib.closing(sqlite3.connect(path)) as connection:
        connection.execute(f"PRAGMA user_version = {FORMAT_VERSION + 1}")
    with pytest.raises(StoreError, match=f"has format_version={FORMAT_VERSION + 1}"):
        store.open()
    assert [entry.name for entry in tmp_path.iterdir()] == ["store"]


def test_database_files_are_private(tmp_path):
    store, _ = create_database(tmp_path)
    store.open()
    commit_value(store, "key", b"1")
    store.snapshot()
    assert {stat.S_IMODE(path.stat().st_mode) for path in tmp_path.rglob("*")} == {0o600, 0o700}

"""An inconsistent database is rebuilt from its recovery log."""

import contextlib
import errno
import itertools
import os
import shutil
from pathlib import Path

import pytest

from cellmesh.protocol.effects import StoreRecord
from cellmesh.simulation.forking import fork_process
from cellmesh.storage.recovery_log import MIN_COMPACTION_SIZE_BYTES, RECOVERY_LOG_NAME
from cellmesh.storage.sqlite import (
    COMMIT_COUNT_NAME,
    DATABASE_NAME,
    LOG_NAME,
    MAX_DATABASE_PATH_SIZE_BYTES,
    SqliteStore,
)
from cellmesh.storage.store import StoreError
from tests.storage.test_damaged_copies import (
    commit_number,
    read_files,
    record_history,
    verify_commit,
    write_files,
)


def create_store(directory):
    return contextlib.closing(SqliteStore(directory, use_fsync=False, use_recovery_log=True))


def restore_files(parent_directory, files):
    """Return the number of the commit that opens, on two boots."""
    shutil.rmtree(parent_directory, ignore_errors=True)
    parent_directory.mkdir()
    write_files(parent_directory / "node", files)
    numbers = set()
    for _ in range(2):
        with create_store(parent_directory / "node") as store:
            records = store.open()
            texts = [entry.event.text for entry in store.read_inbox(0, 1000)]
        numbers.add(verify_commit(records, texts))
    for directory in parent_directory.glob("node.*"):
        assert (directory.name, read_files(directory)) == ("node.corrupt-1", files)
    [number] = numbers
    return number


def test_copy_has_every_commit_from_before_its_first_file(tmp_path):
    history, _ = record_history(tmp_path / "store", 100, use_recovery_log=True)
    for numbers in itertools.product((10, 55, 100), repeat=len(history[0])):
        files = {
            name: history[number][name] for name, number in zip(history[0], numbers, strict=True)
        }
        assert restore_files(tmp_path / "copy", files) >= min(numbers), numbers


def test_file_that_is_read_across_compactions_is_whole(tmp_path):
    path = tmp_path / "store" / RECOVERY_LOG_NAME
    with create_store(path.parent) as store:
        store.open()
        for number in range(1, 21):
            commit_number(store, number)
        with path.open("rb", buffering=0) as file:
            contents = file.read(1000)
            for number in range(21, 301):
                commit_number(store, number)
            contents += file.read()
    assert path.stat().st_size < 2 * MIN_COMPACTION_SIZE_BYTES
    files = {DATABASE_NAME: b"", RECOVERY_LOG_NAME: contents}
    assert 20 <= restore_files(tmp_path / "copy", files) < 300


def test_damaged_write_ahead_log_loses_no_commit(tmp_path, caplog):
    history, _ = record_history(tmp_path / "store", 5, use_recovery_log=True)
    files = history[5] | {LOG_NAME: history[5][LOG_NAME][:-100]}
    assert restore_files(tmp_path / "copy", files) == 5
    assert "boots from commit 5 of its recovery-log (commit-count=5)" in caplog.text


@pytest.mark.parametrize("tail", [b"", bytes(100), b"\xff" * 100])
@pytest.mark.parametrize(
    ("extra_size_bytes", "expected_number"), [(-1, 2), (0, 3), (5, 3), (50, 3)]
)
def test_damaged_end_of_the_file_is_ignored(tmp_path, tail, extra_size_bytes, expected_number):
    history, _ = record_history(tmp_path / "store", 5, use_recovery_log=True)
    size_bytes = len(history[3][RECOVERY_LOG_NAME]) + extra_size_bytes
    contents = history[5][RECOVERY_LOG_NAME][:size_bytes] + tail
    files = {DATABASE_NAME: b"", RECOVERY_LOG_NAME: contents}
    assert restore_files(tmp_path / "copy", files) == expected_number


def test_node_boots_empty_if_both_copies_are_unreadable(tmp_path, caplog):
    assert restore_files(tmp_path / "copy", {DATABASE_NAME: b"", RECOVERY_LOG_NAME: b""}) == 0
    assert "the node boots empty" in caplog.text


def test_deleted_record_stays_deleted(tmp_path):
    with create_store(tmp_path / "store") as store:
        store.open()
        for value in (b"value", None):
            store.write([StoreRecord("deleted", value), StoreRecord("empty", b"")])
            store.sync()
        store.close()
        (tmp_path / "store" / COMMIT_COUNT_NAME).unlink()
        assert store.open() == {"empty": b""}


def test_failed_rebuild_is_repeated_at_the_next_boot(tmp_path):
    record_history(tmp_path / "store", 5, use_recovery_log=True)
    (tmp_path / "store" / DATABASE_NAME).write_bytes(b"")
    (tmp_path / "store.tmp").touch()
    with create_store(tmp_path / "store") as store:
        with pytest.raises(StoreError):
            store.open()
        (tmp_path / "store.tmp").unlink()
        store.open()
        assert store.get_inbox_size() == 5


def test_recovery_log_alone_restores_the_database(tmp_path):
    _, files = record_history(tmp_path / "store", 5, use_recovery_log=True)
    assert restore_files(tmp_path / "copy", {RECOVERY_LOG_NAME: files[RECOVERY_LOG_NAME]}) == 5


@pytest.mark.parametrize("rename_count", [1, 2, 3])
@pytest.mark.parametrize("operation", [SqliteStore.open, SqliteStore.restore])
def test_kill_before_any_rename_loses_no_commit(tmp_path, operation, rename_count):
    def rename_or_exit(path, target):
        if next(counter) == rename_count:
            os._exit(0)
        os.rename(path, target)

    def run_operation():
        pytest.MonkeyPatch().setattr(Path, "rename", rename_or_exit)
        operation(store)

    counter = itertools.count(1)
    record_history(tmp_path / "store", 5, use_recovery_log=True)
    with create_store(tmp_path / "store") as store:
        store.snapshot()
        (tmp_path / "store" / DATABASE_NAME).write_bytes(b"")
        assert os.waitpid(fork_process(run_operation), 0)[1] == 0
        store.open()
        assert store.get_inbox_size() == 5
        store.close()
        shutil.rmtree(tmp_path / "store")
        assert store.open() == {}


def test_compaction_does_not_copy_a_database_that_lost_a_row(tmp_path):
    with create_store(tmp_path / "store") as store:
        store.open()
        store.write([StoreRecord("large", bytes(MIN_COMPACTION_SIZE_BYTES))])
        store.sync()
        store._get_connection().executescript("DELETE FROM records")
        with pytest.raises(StoreError, match="not those of one commit"):
            commit_number(store, 1)
        store.close()
        assert store.open().keys() == {"large"}


def test_database_with_the_longest_path_is_rebuilt(tmp_path):
    history, _ = record_history(tmp_path / "store", 10, use_recovery_log=True)
    directory = tmp_path.resolve() / ("a" * 250)
    size_bytes = len(os.fsencode(directory / "node" / DATABASE_NAME))
    directory.mkdir()
    directory /= "b" * (MAX_DATABASE_PATH_SIZE_BYTES - size_bytes - 1)
    assert restore_files(directory, history[10] | {DATABASE_NAME: b""}) == 10


def test_truncated_commit_count_does_not_hide_a_truncated_log(tmp_path):
    store = SqliteStore(tmp_path / "original", use_recovery_log=True)
    store.open()
    store.close()
    store.open()
    store.write([StoreRecord("key", b"confirmed")])
    store.sync()
    files = read_files(tmp_path / "original")
    store.close()
    truncated_files = {"commit-count": files["commit-count"][:10], "store.sqlite3-wal": b""}
    write_files(tmp_path / "copy", files | truncated_files)
    store = SqliteStore(tmp_path / "copy", use_recovery_log=True)
    assert store.open() == {"key": b"confirmed"}
    store.close()


def fail_reads(monkeypatch, path):
    """Make each `open` of the file at `path`, but not of its replacement, give EIO."""

    def open_or_fail(file, *arguments, **options):
        if isinstance(file, Path) and file.exists() and file.stat().st_ino == inode:
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        return open_file(file, *arguments, **options)

    inode, open_file = path.stat().st_ino, open
    for name in ("io.open", "builtins.open"):
        monkeypatch.setattr(name, open_or_fail)


@pytest.mark.parametrize("is_copied", [False, True])
def test_unreadable_database_is_rebuilt(tmp_path, monkeypatch, is_copied):
    history, _ = record_history(tmp_path / "store", 5, use_recovery_log=True)
    write_files(directory := tmp_path / "node", history[5])
    fail_reads(monkeypatch, directory / DATABASE_NAME)
    if is_copied:
        (directory := tmp_path / "copy").mkdir()
        SqliteStore(tmp_path / "node").copy_files(directory)
    with create_store(directory) as store:
        records = store.open(refuses_loss=is_copied)
        assert verify_commit(records, [each.event.text for each in store.read_inbox(0, 10)]) == 5


def test_unreadable_database_stays_if_the_file_lacks_a_commit(tmp_path, monkeypatch):
    history, _ = record_history(tmp_path / "store", 5, use_recovery_log=True)
    files = history[5] | {RECOVERY_LOG_NAME: history[4][RECOVERY_LOG_NAME]}
    write_files(directory := tmp_path / "node", files)
    with monkeypatch.context() as patch, create_store(directory) as store:
        fail_reads(patch, directory / DATABASE_NAME)
        with pytest.raises(StoreError, match="Input/output error"):
            store.open()
    assert read_files(directory) == files

"""A damaged or inconsistent set of database files never opens as if it were whole."""

import contextlib
import itertools
import os
import shutil
import sqlite3

import pytest

from cellmesh.protocol.effects import MessageDelivered, StoreRecord
from cellmesh.protocol.values import MessageId
from cellmesh.storage.sqlite import DATABASE_NAME, SqliteStore
from cellmesh.storage.store import StoreError

LOG_NAME = f"{DATABASE_NAME}-wal"
COMMIT_COUNT_NAME = "commit-count"
KEY_COUNT = 12


def create_value(number):
    return (b"%04d" % number) * 200  # Several pages for all keys.


def commit_number(store, number):
    message = MessageDelivered(MessageId(1, 1, number), "ana", "#all", f"text {number}")
    store.write([StoreRecord(f"key {number % KEY_COUNT}", create_value(number))], [message])
    store.sync()


def read_files(directory):
    return {path.name: path.read_bytes() for path in directory.iterdir()}


def write_files(directory, files):
    directory.mkdir(exist_ok=True)
    for name, contents in files.items():
        (directory / name).write_bytes(contents)


def record_history(directory, commit_count, **options):
    """Return the files that a kill leaves after each commit from 0, and those of a clean stop."""
    with contextlib.closing(SqliteStore(directory, use_fsync=False, **options)) as store:
        store.open()
        history = [read_files(directory)]
        for number in range(1, commit_count + 1):
            commit_number(store, number)
            history.append(read_files(directory))
    return history, read_files(directory)


def open_files(directory, files):
    """Return the number of the commit that opens whole, or None if the files are set aside."""
    write_files(directory, files)
    files = read_files(directory)
    with contextlib.closing(SqliteStore(directory, use_fsync=False)) as store:
        records = store.open()
        texts = [entry.event.text for entry in store.read_inbox(0, 1000)]
    shutil.rmtree(directory)
    corrupt_directory = directory.with_name(f"{directory.name}.corrupt-1")
    if corrupt_directory.exists():
        assert (records, texts) == ({}, [])
        assert files.items() <= read_files(corrupt_directory).items()
        shutil.rmtree(corrupt_directory)
        return None
    return verify_commit(records, texts)


def verify_commit(records, texts):
    """Return the number of the commit that has exactly these contents."""
    numbers = range(1, len(texts) + 1)
    assert texts == [f"text {number}" for number in numbers]
    assert records == {f"key {number % KEY_COUNT}": create_value(number) for number in numbers}
    return len(texts)


def convert_to_format_2(directory, files):
    write_files(directory, files)
    with contextlib.closing(sqlite3.connect(directory / DATABASE_NAME)) as connection:
        connection.executescript("DROP TABLE IF EXISTS state; PRAGMA user_version = 2; VACUUM")
    return {DATABASE_NAME: (directory / DATABASE_NAME).read_bytes()}


def test_files_of_a_killed_node_open_after_every_commit(tmp_path, caplog):
    history, _ = record_history(tmp_path / "store", 40)
    assert [open_files(tmp_path / "copy", files) for files in history] == list(range(41))
    assert caplog.text == ""


def test_crash_between_a_commit_and_its_count_loses_nothing(tmp_path, caplog):
    history, _ = record_history(tmp_path / "store", 3)
    files = history[3] | {COMMIT_COUNT_NAME: history[2][COMMIT_COUNT_NAME]}
    assert open_files(tmp_path / "copy", files) == 3
    assert caplog.text == ""


@pytest.mark.parametrize(
    "damage_log",
    [
        lambda log: log[:-100],
        lambda log: log[:-100] + bytes([log[-100] ^ 1]) + log[-99:],
        lambda log: log[: len(log) * 3 // 4],
    ],
)
def test_damaged_log_is_set_aside_unchanged(tmp_path, caplog, damage_log):
    history, _ = record_history(tmp_path / "store", 5)
    files = history[5] | {LOG_NAME: damage_log(history[5][LOG_NAME])}
    assert open_files(tmp_path / "copy", files) is None
    assert "of 5 commits" in caplog.text


def test_operator_can_accept_the_commits_before_the_damage(tmp_path):
    history, _ = record_history(tmp_path / "store", 5)
    files = history[5] | {LOG_NAME: history[5][LOG_NAME][:-100], COMMIT_COUNT_NAME: b"0\n"}
    assert open_files(tmp_path / "copy", files) == 4


@pytest.mark.parametrize("missing_names", [{LOG_NAME}, {LOG_NAME, COMMIT_COUNT_NAME}])
def test_copy_without_its_log_is_set_aside_after_a_checkpoint(tmp_path, missing_names):
    history, _ = record_history(tmp_path / "store", 40)
    files = next(  # The first commit after a checkpoint, which only the log has.
        files
        for previous_files, files in itertools.pairwise(history)
        if history[0][DATABASE_NAME] != previous_files[DATABASE_NAME] == files[DATABASE_NAME]
    )
    files = {name: files[name] for name in files.keys() - missing_names}
    assert open_files(tmp_path / "copy", files) is None


def test_copy_of_a_running_node_is_whole_or_set_aside(tmp_path):
    """Each file is read after a different commit, in every order."""
    history, _ = record_history(tmp_path / "store", 70)
    outcomes = set()
    for numbers in itertools.product(range(10, 71, 10), repeat=3):
        files = {
            name: history[number][name] for name, number in zip(history[0], numbers, strict=False)
        }
        number = open_files(tmp_path / "copy", files)
        assert number is None or number >= min(numbers), numbers
        outcomes.add(number is None)
    assert outcomes == {True, False}


def test_backup_of_a_stopped_node_can_be_copied_over_a_killed_node(tmp_path, caplog):
    _, backup_files = record_history(tmp_path / "backup", 20)
    history, _ = record_history(tmp_path / "store", 50)
    for files in history[21:]:
        assert open_files(tmp_path / "copy", files | backup_files) == 20
    assert caplog.text == ""


@pytest.mark.parametrize("format_version", [2, 3])
def test_backup_under_a_stale_log_is_set_aside_or_reported(tmp_path, caplog, format_version):
    _, backup_files = record_history(tmp_path / "backup", 20)
    backup_files.pop(LOG_NAME, None)
    if format_version == 2:
        backup_files = convert_to_format_2(tmp_path / "converted", backup_files)
    history, _ = record_history(tmp_path / "store", 50)
    for expected_number, files in enumerate(history[22:], 22):
        caplog.clear()
        assert open_files(tmp_path / "copy", files | backup_files) in (None, expected_number)
        assert "corrupt" in caplog.text or "a later log" in caplog.text


def test_backup_of_format_2_can_be_copied_over_a_stopped_node(tmp_path, caplog):
    _, backup_files = record_history(tmp_path / "backup", 20)
    _, files = record_history(tmp_path / "store", 50)
    files |= convert_to_format_2(tmp_path / "converted", backup_files)
    assert open_files(tmp_path / "copy", files) == 20
    assert caplog.text == ""


@pytest.mark.parametrize(
    "statement",
    [
        "UPDATE inbox SET cursor = 67 WHERE cursor = 3",
        "DELETE FROM inbox WHERE cursor = 3",
        "DELETE FROM records WHERE key = 'key 1'",
    ],
)
def test_changed_cursor_or_missing_row_is_set_aside(tmp_path, statement):
    record_history(tmp_path / "store", 3)
    with contextlib.closing(sqlite3.connect(tmp_path / "store" / DATABASE_NAME)) as connection:
        connection.executescript(statement)
    assert open_files(tmp_path / "copy", read_files(tmp_path / "store")) is None


@pytest.mark.parametrize("operation", [SqliteStore.restore, SqliteStore.open])
def test_restored_files_and_their_directory_entries_are_synced(tmp_path, monkeypatch, operation):
    record_history(tmp_path / "store", 3)
    store = SqliteStore(tmp_path / "store")
    store.snapshot()
    synced_inodes = []
    monkeypatch.setattr(os, "fsync", lambda file: synced_inodes.append(os.fstat(file).st_ino))
    operation(store)
    paths = [*(tmp_path / "store").iterdir(), tmp_path / "store", tmp_path]
    assert synced_inodes[-len(paths) :] == [path.stat().st_ino for path in paths]
    store.close()


def test_failed_restore_keeps_the_database(tmp_path):
    _, files = record_history(tmp_path / "store", 3)
    store = SqliteStore(tmp_path / "store")
    store.snapshot()
    (tmp_path / "store.snapshot" / "unreadable").symlink_to(tmp_path / "missing")
    with pytest.raises(StoreError):
        store.restore()
    assert read_files(tmp_path / "store") == files

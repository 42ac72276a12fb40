"""A node tells a copy of its data directory from the original."""

import contextlib
import json
import os
import shutil
import subprocess
import time

import pytest

from cellmesh.client.directory import DataDirectory
from cellmesh.live import inbox_watermark
from cellmesh.live.host_runs import UNKNOWN_RUN_ID, create_run_list, read_last_run_id
from cellmesh.live.node_store import NodeStore
from cellmesh.protocol.effects import MessageDelivered
from cellmesh.protocol.values import MessageId
from cellmesh.storage.birth_time import read_birth_time_ns
from tests.live.test_backup import extract_release


def boot_store(directory, entry_count=0):
    """Show `entry_count` more entries, and return the `inbox_id` and the `restored_cursor`."""
    with contextlib.closing(NodeStore(directory / "0")) as store:
        store.open()
        store.write([], [MessageDelivered(MessageId(1, 1, 1), "ana", "#all", "text")] * entry_count)
        store.sync()
        store.publish_newest_cursor()
        return store.settings.inbox_id, store.get_restored_cursor()


def copy_changed_file(source, destination):
    with (
        contextlib.suppress(FileNotFoundError),
        open(source, "rb") as new,
        open(destination, "rb") as old,
    ):
        if new.read() == old.read():
            return
    shutil.copy2(source, destination)


def test_restart_and_rename_are_no_restore(tmp_path):
    inbox_id, _ = boot_store(tmp_path / "mesh", 1)
    (tmp_path / "mesh").rename(tmp_path / "renamed")
    assert [boot_store(tmp_path / "renamed", 1) for _ in range(3)] == [(inbox_id, None)] * 3


@pytest.mark.parametrize("boot_count", [1, 2])
@pytest.mark.parametrize("copy_file", [shutil.copy2, copy_changed_file])
def test_restore_in_place_is_detected_once(tmp_path, copy_file, boot_count):
    directory = tmp_path / "mesh"
    inbox_id, _ = boot_store(directory, 2)
    shutil.copytree(directory, tmp_path / "backup")
    for _ in range(boot_count):
        boot_store(directory, 1)
    shutil.copytree(tmp_path / "backup", directory, copy_function=copy_file, dirs_exist_ok=True)
    restored_inbox_id, restored_cursor = boot_store(directory, 1)
    assert (restored_inbox_id != inbox_id, restored_cursor) == (True, 2)
    assert boot_store(directory) == (restored_inbox_id, 2)


def test_crash_before_the_watermark_is_written_is_no_restore(tmp_path, monkeypatch):
    def interrupt_write(path, contents):
        raise KeyboardInterrupt

    inbox_id, _ = boot_store(tmp_path)
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(inbox_watermark, "write_private_file", interrupt_write)
        boot_store(tmp_path, 1)
    assert boot_store(tmp_path) == (inbox_id, None)


@pytest.fixture
def birth_time_directory(tmp_path):
    output = subprocess.run(["stat", "-c", "%W", tmp_path], capture_output=True, text=True).stdout
    if not output.strip().isdigit() or not int(output):
        pytest.skip("the filesystem has no birth times")
    assert read_birth_time_ns(tmp_path) // 10**9 == int(output)
    return tmp_path


@pytest.mark.parametrize("command", [("chmod", "go-rwx"), ("chown", str(os.getuid()))])
def test_recursive_change_of_permissions_is_no_restore(birth_time_directory, command):
    inbox_id, _ = boot_store(birth_time_directory, 1)
    for _ in range(3):  # The first may fall in the clock tick of the marker's creation.
        subprocess.run([command[0], "-R", command[1], birth_time_directory], check=True)
    assert boot_store(birth_time_directory, 1) == (inbox_id, None)


def test_restore_with_a_hard_link_to_the_marker_is_detected(tmp_path):
    def copy_or_link_file(source, destination):
        (os.link if "copy-marker" in source else shutil.copy2)(source, destination)

    boot_store(tmp_path / "mesh", 2)
    shutil.copytree(tmp_path / "mesh", tmp_path / "backup", copy_function=copy_or_link_file)
    boot_store(tmp_path / "mesh", 1)
    assert boot_store(tmp_path / "backup")[1] == 2


@pytest.mark.parametrize("omitted_field", ["file_id", "marker"])
def test_upgrade_in_place_is_no_restore(tmp_path, omitted_field):
    """No archive preserves these file times, so the earlier watermark is derived from a new one."""
    inbox_id, _ = boot_store(tmp_path, 1)
    path = tmp_path / "0.inbox-watermark"
    watermark = json.loads(path.read_text())
    del (watermark if omitted_field == "marker" else watermark["marker"])[omitted_field]
    path.write_text(json.dumps(watermark))
    assert boot_store(tmp_path, 1) == (inbox_id, None)


@pytest.mark.parametrize("release", ["dd29bf4", "5bce3e4", "7be78c5"])
def test_restore_of_a_directory_without_a_marker_is_detected(birth_time_directory, release):
    directory = extract_release(birth_time_directory, release) / "1"
    for _ in range(2):
        with contextlib.closing(NodeStore(directory)) as store:
            store.open()
            assert store.get_restored_cursor() == store.get_inbox_size() > 0


@pytest.mark.parametrize("release", ["5bce3e4", "7be78c5"])
def test_restore_of_the_first_backup_after_an_upgrade_changes_the_inbox_id(tmp_path, release):
    directory = extract_release(tmp_path, release)
    (directory / "0.inbox-watermark").touch()  # As in a directory that is no copy.
    inbox_id, restored_cursor = boot_store(directory)
    assert restored_cursor is None
    shutil.copytree(directory, tmp_path / "backup")
    assert boot_store(tmp_path / "backup")[0] != inbox_id


def test_backup_that_boots_first_on_a_replacement_machine_changes_its_inbox_id(tmp_path):
    inbox_id, _ = boot_store(tmp_path / "first", 2)
    inbox_watermark.mark_watermarks_lost(tmp_path / "second")
    shutil.copytree(tmp_path / "first" / "0", tmp_path / "second" / "0")
    new_inbox_id, restored_cursor = boot_store(tmp_path / "second")
    assert (new_inbox_id != inbox_id, restored_cursor) == (True, 0)
    assert boot_store(tmp_path / "second") == (new_inbox_id, 0)


def test_first_boot_adds_the_file_id_to_an_earlier_marker(birth_time_directory):
    expected = boot_store(birth_time_directory, 1)
    path = birth_time_directory / "0.inbox-watermark"
    watermark = json.loads(path.read_text())
    del watermark["marker"]["file_id"]
    path.write_text(json.dumps(watermark))
    boot_store(birth_time_directory)
    subprocess.run(["chmod", "-R", "go-rwx", birth_time_directory], check=True)
    assert boot_store(birth_time_directory) == expected


@pytest.mark.parametrize("release", ["dd29bf4", "5bce3e4", "7be78c5"])
def test_copy_without_a_marker_or_file_times_is_detected(birth_time_directory, release):
    copy_directory = birth_time_directory / "copy"
    source_directory = extract_release(birth_time_directory, release)
    subprocess.run(["cp", "-r", source_directory, copy_directory], check=True)
    for _ in range(2):
        with contextlib.closing(NodeStore(copy_directory / "1")) as store:
            store.open()
            assert store.get_restored_cursor() == store.get_inbox_size() > 0


def test_copy_from_before_the_first_boot_is_detected(birth_time_directory):
    original, copy = birth_time_directory / "mesh", birth_time_directory / "copy"
    original.mkdir()
    (original / "mesh.json").touch()
    assert boot_store(original / "nodes", 1)[1] is None
    time.sleep(0.05)  # Longer than a tick of the clock of file times.
    shutil.copytree(original, copy, ignore=shutil.ignore_patterns("nodes"))
    assert [boot_store(copy / "nodes", 1)[1] for _ in range(2)] == [0, 0]


def test_copied_empty_list_of_runs_does_not_prove_that_a_host_is_the_first(birth_time_directory):
    original, copy = (DataDirectory(birth_time_directory / name) for name in ("mesh", "copy"))
    original.path.mkdir()
    create_run_list(original, 1)
    time.sleep(0.05)  # Longer than a tick of the clock of file times.
    shutil.copytree(original.path, copy.path)
    assert [read_last_run_id(each, 1, True) for each in (original, copy)] == [None, UNKNOWN_RUN_ID]

"""A node tells a copy of its data directory from the original."""

import contextlib
import shutil

import pytest

from cellmesh.live import inbox_watermark
from cellmesh.live.node_store import NodeStore
from cellmesh.protocol.effects import MessageDelivered
from cellmesh.protocol.values import MessageId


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

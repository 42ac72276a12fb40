"""`inbox_id` changes when another program replaces a node's files, and not otherwise."""

import json
import os
import shutil
import subprocess

import pytest

from tests.live.test_backup import extract_release
from tests.live.test_cursors import boot_store


def show_entries(nodes_directory, entry_count=0):
    """Show `entry_count` more entries of node 0, and return its `inbox_id`."""
    with boot_store(nodes_directory / "0", entry_count) as store:
        store.write_checkpoint()
        return store.settings.inbox_id


def test_restart_rename_and_change_of_permissions_keep_the_inbox_id(tmp_path):
    inbox_id = show_entries(tmp_path / "first", 1)
    directory = (tmp_path / "first").rename(tmp_path / "renamed")
    for command in (("chmod", "-R", "go-rwx"), ("chown", "-R", str(os.getuid()))):
        subprocess.run([*command, directory], check=True)
        assert show_entries(directory, 1) == inbox_id


@pytest.mark.parametrize("lost_entry_count", [0, 1])
def test_restore_of_one_node_changes_the_inbox_id_if_it_loses_an_entry(tmp_path, lost_entry_count):
    inbox_id = show_entries(tmp_path, 2)
    shutil.copytree(tmp_path / "0", tmp_path / "backup")
    show_entries(tmp_path, lost_entry_count)
    shutil.rmtree(tmp_path / "0")
    (tmp_path / "backup").rename(tmp_path / "0")
    new_inbox_id = show_entries(tmp_path, 1)
    assert (new_inbox_id != inbox_id) == bool(lost_entry_count)
    assert show_entries(tmp_path) == new_inbox_id


@pytest.mark.parametrize("copied_path", [".", "0"])
def test_copy_to_another_directory_changes_the_inbox_id_once(tmp_path, copied_path):
    inbox_id = show_entries(tmp_path / "first", 2)
    shutil.copytree(tmp_path / "first" / copied_path, tmp_path / "second" / copied_path)
    new_inbox_id = show_entries(tmp_path / "second")
    assert show_entries(tmp_path / "second") == new_inbox_id != inbox_id


@pytest.mark.parametrize("is_copy", [False, True])
def test_upgrade_changes_the_inbox_id_only_of_a_copy(tmp_path, is_copy):
    path = extract_release(tmp_path, "f06650b") / "0.inbox-watermark"
    watermark = json.loads(path.read_text())
    marker_path = path.with_name(f"0.copy-marker-{watermark['marker']['index']}")
    watermark["marker"]["file_id"][0] = marker_path.stat().st_ino + is_copy
    path.write_text(json.dumps(watermark))
    assert (show_entries(path.parent) != watermark["inbox_id"]) == is_copy

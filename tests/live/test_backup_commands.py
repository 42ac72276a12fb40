"""`cellmesh backup` and `cellmesh restore`."""

import itertools
import json
import os
import shutil
import signal
import socket
import sqlite3
import stat
import threading
import zipfile
from pathlib import Path

import pytest
from click.testing import CliRunner

from cellmesh.cli.main import main
from cellmesh.client import RequestRefusedError
from cellmesh.client.directory import DataDirectory, shorten_socket_path
from cellmesh.errors import InputError
from cellmesh.live.backup_archive import BackupArchive
from cellmesh.live.mesh_directory import verify_restore_complete
from cellmesh.live.wall_clock import read_lead_s
from cellmesh.simulation.forking import fork_process
from cellmesh.storage.sqlite import DATABASE_NAME, LOG_NAME
from tests.live.test_backup import (
    describe_items,
    extract_release,
    list_sent_texts,
    send_text,
    wait_for_inbox,
)
from tests.live.test_restored_cells import read_cells, write_cells
from tests.storage.test_damaged_copies import read_files
from tests.support.live_mesh import LiveMesh, wait_until, write_test_scenario


def run_command(data_directory, *arguments, expected_error=None):
    arguments = [*map(str, arguments), "--data-directory", str(data_directory)]
    result = CliRunner().invoke(main, arguments, catch_exceptions=False)
    assert result.exit_code == (2 if expected_error else 0), result.output
    assert (expected_error or "") in result.output
    return result.output


def read_tree(directory):
    """Return the contents of each file except the locks, by relative path."""
    paths = (path for path in directory.rglob("*") if path.is_file() and path.suffix != ".lock")
    return {str(path.relative_to(directory)): path.read_bytes() for path in paths}


@pytest.fixture
def stopped_directory(tmp_path):
    """A mesh of the last release, with its backup in `tmp_path / "backup"`."""
    directory = extract_release(tmp_path, "f06650b").parent
    run_command(directory, "backup", tmp_path / "backup")
    return directory


@pytest.mark.parametrize("state", ["running", "frozen", "killed"])
def test_node_is_restored_with_its_pending_message(live_mesh, tmp_path, state):
    directory, path = live_mesh.data_directory, tmp_path / "backup"
    live_mesh.run_drill("partition", "ana")
    send_text(live_mesh, "in the backup")
    if state == "frozen":
        live_mesh.signal_node("ana", signal.SIGSTOP)
    elif state == "killed":
        live_mesh.run_drill("kill", "ana")
    run_command(directory, "backup", path, "--node", "ana")
    assert stat.S_IMODE(path.stat().st_mode) == 0o600
    if state == "frozen":
        live_mesh.signal_node("ana", signal.SIGCONT)
    live_mesh.run_drill("start", "ana")
    with live_mesh.connect("ana") as ana:
        info = ana.get_info()
        ana.send_message("ben", "after the backup", idempotency_key="lost")
    run_command(directory, "restore", path, expected_error="node 'ana' is running")
    live_mesh.run_drill("kill", "ana")
    expected_files = read_files(directory / "nodes" / "1")
    assert "replaced-1" in run_command(directory, "restore", path)
    assert read_files(directory / "replaced-1" / "nodes" / "1") == expected_files
    inbox_ids = set()
    for _ in range(2):
        live_mesh.run_drill("kill", "ana")
        live_mesh.run_drill("start", "ana")
        with live_mesh.connect("ana") as ana:
            inbox_ids.add(ana.get_info().inbox_id)
            assert info.boot_ids[-1] not in ana.get_info().boot_ids
    assert len(inbox_ids - {info.inbox_id}) == len(inbox_ids) == 1
    assert list_sent_texts(live_mesh) == ["in the backup"]
    live_mesh.run_drill("heal")
    wait_for_inbox(live_mesh, ["in the backup"])


def test_backup_under_load_has_every_write_from_before_it_began(live_mesh, tmp_path):
    def write_messages():
        with live_mesh.connect("ana") as ana:
            while not stop_event.is_set() and len(confirmed_texts) < 100:
                confirmed_texts.append(ana.send_message("ben", f"m{len(confirmed_texts)}").text)
                for index in range(30):  # SQLite checkpoints more often than that.
                    ana.set_status(f"status {index}")

    confirmed_texts, expected_counts, stop_event = [], [], threading.Event()
    live_mesh.run_drill("partition", "ana")
    thread = threading.Thread(target=write_messages)
    thread.start()
    try:
        for index in range(5):
            wait_until(lambda index=index: len(confirmed_texts) > index)
            expected_counts.append(len(confirmed_texts))
            run_command(live_mesh.data_directory, "backup", tmp_path / f"backup-{index}")
    finally:
        stop_event.set()
        thread.join()
    for index, count in enumerate(expected_counts):
        live_mesh.run_drill("kill", "ana")
        path = tmp_path / f"backup-{index}"
        run_command(live_mesh.data_directory, "restore", path, "--node", "ana")
        live_mesh.run_drill("start", "ana")
        assert list_sent_texts(live_mesh)[:count] == confirmed_texts[:count]


@pytest.mark.parametrize("is_directory_lost", [True, False])
def test_running_mesh_is_backed_up_and_restored(live_mesh, tmp_path, is_directory_lost):
    directory, path = live_mesh.data_directory, tmp_path / "backup"
    send_text(live_mesh, "delivered")
    wait_for_inbox(live_mesh, ["delivered"])
    live_mesh.run_drill("partition", "ana")
    send_text(live_mesh, "pending")
    run_command(directory, "backup", path)
    live_mesh.run_drill("heal")
    send_text(live_mesh, "after the backup")
    wait_for_inbox(live_mesh, ["delivered", "pending", "after the backup"])
    with live_mesh.connect("ben") as ben:
        kept_item, _, lost_item = ben.read_inbox()
    run_command(directory, "restore", path, expected_error="in use by another cellmesh process")
    live_mesh.stop()
    if is_directory_lost:
        shutil.rmtree(directory)
    run_command(directory, "restore", path)
    assert not [each for each in (directory, *directory.rglob("*")) if each.stat().st_mode & 0o77]
    live_mesh.start()
    send_text(live_mesh, "after the restore")
    expected_texts = ["delivered", "pending", "after the restore"]
    assert list_sent_texts(live_mesh) == expected_texts
    expected_texts.insert(-1, "reset")
    wait_for_inbox(live_mesh, expected_texts)
    with live_mesh.connect("ben") as ben:
        assert describe_items(ben.read_inbox(kept_item.cursor)) == expected_texts[1:]
        with pytest.raises(RequestRefusedError, match="read again from 0"):
            ben.read_inbox(lost_item.cursor)


def test_restored_mesh_keeps_the_later_own_cells_and_the_lead_of_its_clock(live_mesh, tmp_path):
    directory = live_mesh.data_directory
    earlier = write_cells(live_mesh, "all clear", 39.37)
    wait_until(lambda: read_cells(live_mesh, "ben") == earlier)
    run_command(directory, "backup", tmp_path / "backup")
    live_mesh.restart()
    expected = write_cells(live_mesh, "need help", 39.38)
    live_mesh.stop()
    expected_lead_s = read_lead_s(DataDirectory(directory))
    run_command(directory, "restore", tmp_path / "backup")
    assert read_lead_s(DataDirectory(directory)) == expected_lead_s
    live_mesh.start()
    assert read_cells(live_mesh) == expected
    wait_until(lambda: read_cells(live_mesh, "ben") == expected)
    expected = write_cells(live_mesh, "rescued", 39.39)
    wait_until(lambda: read_cells(live_mesh, "ben") == expected)


def write_cells_around_backup(mesh, path):
    """Stop `mesh`, and return the cells that the backup at `path` lacks."""
    write_cells(mesh, "all clear", 39.37)
    run_command(mesh.data_directory, "backup", path)
    later = write_cells(mesh, "need help", 39.38)
    mesh.stop()
    return later


@pytest.mark.parametrize("target", ["new", "older", "later"])
def test_backup_of_a_restored_mesh_has_the_later_own_cells(live_mesh, tmp_path, target):
    directory, path = live_mesh.data_directory, live_mesh.data_directory / "nodes" / "1.cell-mirror"
    write_cells(live_mesh, "on standby", 39.36)
    older_contents = path.read_bytes()
    expected = write_cells_around_backup(live_mesh, tmp_path / "first")
    run_command(directory, "restore", tmp_path / "first")
    run_command(directory, "backup", tmp_path / "second")
    if target == "new":
        shutil.rmtree(directory)
    elif target == "older":
        path.write_bytes(older_contents)
    else:
        live_mesh.start()
        expected = write_cells(live_mesh, "rescued", 39.39)
        live_mesh.stop()
    run_command(directory, "restore", tmp_path / "second")
    live_mesh.start()
    assert read_cells(live_mesh) == expected


@pytest.mark.parametrize("has_older_mirror", [False, True])
def test_second_restore_before_a_boot_keeps_the_later_own_cells(
    live_mesh, tmp_path, has_older_mirror
):
    directory, path = live_mesh.data_directory, live_mesh.data_directory / "nodes" / "1.cell-mirror"
    write_cells(live_mesh, "on standby", 39.36)
    older_contents = path.read_bytes()
    expected = write_cells_around_backup(live_mesh, tmp_path / "first")
    run_command(directory, "backup", tmp_path / "second")
    shutil.rmtree(directory)
    run_command(directory, "restore", tmp_path / "second")
    if has_older_mirror:  # As on a standby.
        path.write_bytes(older_contents)
    run_command(directory, "restore", tmp_path / "first")
    live_mesh.start()
    assert read_cells(live_mesh) == expected


def test_backup_of_a_node_that_a_copy_rolled_back_has_the_later_own_cells(live_mesh, tmp_path):
    directory = live_mesh.data_directory
    write_cells(live_mesh, "all clear", 39.37)
    shutil.copytree(directory / "nodes" / "1", tmp_path / "copy")
    expected = write_cells(live_mesh, "need help", 39.38)
    live_mesh.stop()
    shutil.rmtree(directory / "nodes" / "1")
    (tmp_path / "copy").rename(directory / "nodes" / "1")
    run_command(directory, "backup", tmp_path / "backup")
    shutil.rmtree(directory)
    run_command(directory, "restore", tmp_path / "backup")
    live_mesh.start()
    assert read_cells(live_mesh) == expected


@pytest.mark.parametrize("is_missing", [False, True])
def test_restore_keeps_the_later_own_cells_without_a_valid_mirror(live_mesh, tmp_path, is_missing):
    expected = write_cells_around_backup(live_mesh, tmp_path / "backup")
    path = live_mesh.data_directory / "nodes" / "1.cell-mirror"
    path.write_bytes(path.read_bytes()[:50])
    if is_missing:  # As after a full disk.
        path.unlink()
    run_command(live_mesh.data_directory, "restore", tmp_path / "backup")
    live_mesh.start()
    assert read_cells(live_mesh) == expected


def test_restore_takes_no_cell_of_another_nodes_database(live_mesh, tmp_path):
    with live_mesh.connect("ben") as ben:
        run_command(live_mesh.data_directory, "backup", tmp_path / "backup")
        ben.set_status("written by ben")
    live_mesh.stop()
    nodes_directory = live_mesh.data_directory / "nodes"
    shutil.rmtree(nodes_directory / "1")
    (nodes_directory / "1.cell-mirror").unlink(missing_ok=True)
    shutil.copytree(nodes_directory / "2", nodes_directory / "1")
    run_command(live_mesh.data_directory, "restore", tmp_path / "backup")
    live_mesh.start()
    assert read_cells(live_mesh)[0] is None


def test_scripted_message_that_is_sent_during_the_backup_is_not_sent_again(tmp_path):
    messages = "time_s,sender,recipient,text\n5,ana,ben,first\n"
    with LiveMesh(tmp_path, write_test_scenario(tmp_path / "scenario", messages=messages)) as mesh:
        wait_for_inbox(mesh, ["first"])
        mesh.stop()
        (mesh.data_directory / "mesh-time").write_text("0\n")  # The backup reads it first.
        run_command(mesh.data_directory, "backup", tmp_path / "backup")
        run_command(mesh.data_directory, "restore", tmp_path / "backup")
        mesh.start()
        wait_until(lambda: mesh.get_status().mesh_time_s > 15)
        assert list_sent_texts(mesh) == ["first"]


def test_backup_has_the_gateways_records_and_the_scenarios_snapshots(stopped_directory, tmp_path):
    def dump_page_logs(directory):
        paths = sorted(directory.glob("gateways/*.sqlite"))
        return [list(sqlite3.connect(path).iterdump()) for path in paths]

    shutil.copytree(stopped_directory / "nodes" / "1", stopped_directory / "nodes" / "1.snapshot")
    expected_tree = read_tree(stopped_directory)
    run_command(stopped_directory, "backup", tmp_path / "second")
    assert read_tree(stopped_directory) == expected_tree
    run_command(tmp_path / "new", "restore", tmp_path / "second")
    assert dump_page_logs(tmp_path / "new") == dump_page_logs(stopped_directory) != []
    assert (tmp_path / "new" / "nodes" / "1.snapshot" / DATABASE_NAME).stat().st_size


def test_damaged_or_incomplete_backup_is_refused(stopped_directory, tmp_path):
    contents, path = (tmp_path / "backup").read_bytes(), tmp_path / "damaged"
    with zipfile.ZipFile(tmp_path / "backup") as archive:
        expected_files = {name: archive.read(name) for name in archive.namelist()}
    for index in range(0, len(contents), 37):
        path.write_bytes(contents[:index] + bytes([contents[index] ^ 1]) + contents[index + 1 :])
        try:
            with (archive := BackupArchive(path)):  # The bit may be of a member's timestamp.
                assert {name: archive.read_file(name) for name in expected_files} == expected_files
        except InputError as error:
            assert "not a complete, intact file" in str(error)
    expected_tree = read_tree(stopped_directory)
    for size_bytes in (0, 10, len(contents) // 2, len(contents) - 1):
        path.write_bytes(contents[:size_bytes])
        run_command(stopped_directory, "restore", path, expected_error="not a complete, intact")
    with zipfile.ZipFile(path, "w") as archive:
        for name in expected_files.keys() - {f"nodes/2/{DATABASE_NAME}"}:
            archive.writestr(name, expected_files[name])
    run_command(stopped_directory, "restore", path, expected_error="not a complete, intact")
    assert read_tree(stopped_directory) == expected_tree


@pytest.mark.parametrize("damaged_name", [DATABASE_NAME, LOG_NAME])
def test_torn_database_gives_no_backup(live_mesh, tmp_path, damaged_name):
    send_text(live_mesh, "confirmed")
    live_mesh.run_drill("kill", "ana")
    for name in (damaged_name, "recovery-log"):
        path = live_mesh.data_directory / "nodes" / "1" / name
        path.write_bytes(path.read_bytes()[:-100] if name != DATABASE_NAME else b"")
    (tmp_path / "output").mkdir()
    arguments = ("backup", tmp_path / "output" / "backup")
    run_command(live_mesh.data_directory, *arguments, expected_error="cannot back up node 'ana'")
    assert not list((tmp_path / "output").iterdir())


@pytest.mark.parametrize("node_arguments", [(), ("--node", "ana")])
def test_backup_of_another_mesh_is_refused(stopped_directory, tmp_path, node_arguments):
    directory = extract_release(tmp_path / "other", "dd29bf4").parent
    expected_tree = read_tree(directory)
    arguments = ("restore", tmp_path / "backup", *node_arguments)
    run_command(directory, *arguments, expected_error="is from another mesh")
    assert read_tree(directory) == expected_tree


def test_running_node_of_an_earlier_release_is_not_restored(stopped_directory, tmp_path):
    directory = DataDirectory(stopped_directory)
    directory.socket_directory.mkdir(exist_ok=True)
    with socket.socket(socket.AF_UNIX) as listener:
        with shorten_socket_path(directory.get_node_socket_path(1)) as address:
            listener.bind(address)
        listener.listen()
        arguments = ("restore", tmp_path / "backup", "--node", "ana")
        run_command(stopped_directory, *arguments, expected_error="node 'ana' is running")


def test_mistaken_arguments_change_nothing(stopped_directory, tmp_path):
    path = tmp_path / "ana"
    run_command(stopped_directory, "backup", path, "--node", "ANA")
    (tmp_path / "documents").mkdir()
    (tmp_path / "documents" / "notes").touch()
    expected_tree = read_tree(tmp_path)
    for directory, arguments, expected_error in (
        (stopped_directory, ("backup", path), "exists already"),
        (stopped_directory, ("backup", tmp_path / "missing" / "file"), "No such file"),
        (stopped_directory, ("backup", tmp_path / "file", "--node", "anna"), "did you mean 'ana'"),
        (stopped_directory, ("restore", tmp_path / "missing"), "does not exist"),
        (stopped_directory, ("restore", path, "--node", "ben"), "does not have node 'ben'"),
        (tmp_path / "new", ("restore", path), "holds no mesh"),
        (tmp_path / "documents", ("restore", tmp_path / "backup"), "is not empty"),
    ):
        run_command(directory, *arguments, expected_error=expected_error)
    assert read_tree(tmp_path) == expected_tree


def test_mesh_is_unchanged_or_refused_after_a_kill_at_any_rename(stopped_directory, tmp_path):
    def run_restore():
        def rename_or_exit(path, target):
            if next(counter) == rename_count:
                os._exit(9)
            os.rename(path, target)

        counter = itertools.count(1)
        pytest.MonkeyPatch().setattr(Path, "rename", rename_or_exit)
        run_command(directory, "restore", tmp_path / "backup")

    def read_current_files():
        return {name: data for name, data in read_tree(directory).items() if "replaced" not in name}

    (stopped_directory / "mesh-time").write_text("999999999\n")
    directory = shutil.copytree(stopped_directory, tmp_path / "uninterrupted")
    run_command(directory, "restore", tmp_path / "backup")
    expected_files = read_current_files()
    for rename_count in itertools.count(1):
        directory = shutil.copytree(stopped_directory, tmp_path / f"killed-{rename_count}")
        if os.waitpid(fork_process(run_restore), 0)[1] == 0:
            break
        with pytest.raises(InputError, match="did not complete"):
            verify_restore_complete(DataDirectory(directory))
        assert set(read_tree(stopped_directory).values()) <= set(read_tree(directory).values())
        run_command(directory, "restore", tmp_path / "backup")
        assert read_current_files() == expected_files
    assert rename_count > 10


def test_launcher_refuses_an_interrupted_restore(stopped_directory, tmp_path):
    (stopped_directory / "restoring").touch()
    with pytest.raises(AssertionError, match="run `cellmesh restore` again"):
        (mesh := LiveMesh(tmp_path, stopped_directory / "scenario")).start()
    assert mesh.process.wait() == 2
    mesh.stop()


@pytest.mark.parametrize(("version", "expected_error"), [(1, None), (3, "format_version=3")])
def test_backup_has_format_2_and_a_restore_also_reads_format_1(
    stopped_directory, tmp_path, version, expected_error
):
    """0.5.0 restores any backup of format 1, also one that its nodes cannot boot from."""
    path = tmp_path / "edited"
    with zipfile.ZipFile(tmp_path / "backup") as source, zipfile.ZipFile(path, "w") as archive:
        header = json.loads(source.read("backup.json"))
        for name in header["file_names"]:
            archive.writestr(name, source.read(name))
        archive.writestr("backup.json", json.dumps(header | {"format_version": version}))
    assert header["format_version"] == 2
    run_command(stopped_directory, "restore", path, expected_error=expected_error)

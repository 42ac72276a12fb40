"""Directories that are copied and replaced by other programs than `cellmesh restore`."""

import contextlib
import shutil
import signal
import subprocess
import tarfile

import pytest

from cellmesh.client import UnavailableError
from cellmesh.protocol.effects import StoreRecord
from cellmesh.storage.sqlite import SqliteStore
from tests.compatibility.test_stored_data import ARCHIVE_PATHS
from tests.storage.test_damaged_copies import read_files, write_files
from tests.support.live_mesh import NODES_CSV, LiveMesh, wait_until, write_test_scenario


def copy_directory(source, destination):
    subprocess.run(["cp", "-a", source, destination], check=True)


def send_text(mesh, text):
    with mesh.connect("ana") as ana:
        ana.send_message("ben", text)


def list_sent_texts(mesh):
    with mesh.connect("ana") as ana:
        return [message.text for message in ana.list_sent_messages()]


def describe_items(items):
    return ["reset" if getattr(item, "is_reset", False) else item.text for item in items]


def wait_for_inbox(mesh, expected_texts):
    with mesh.connect("ben") as ben:
        wait_until(lambda: len(ben.read_inbox()) >= len(expected_texts))
        assert describe_items(ben.read_inbox()) == expected_texts


@pytest.mark.parametrize(
    ("drill", "is_replaced"), [("stop", True), ("kill", True), ("stop", False)]
)
def test_node_is_restored_with_its_pending_message(live_mesh, tmp_path, drill, is_replaced):
    directory = live_mesh.data_directory / "nodes" / "1"
    live_mesh.run_drill("partition", "ana")
    send_text(live_mesh, "in the backup")
    live_mesh.run_drill(drill, "ana")
    copy_directory(directory, tmp_path / "backup")
    live_mesh.run_drill("start", "ana")
    send_text(live_mesh, "after the backup")
    live_mesh.run_drill("kill", "ana")
    if is_replaced:
        directory.rename(tmp_path / "replaced")
    copy_directory(f"{tmp_path}/backup/.", directory)
    live_mesh.run_drill("start", "ana")
    assert list_sent_texts(live_mesh) == ["in the backup"]
    live_mesh.run_drill("heal")
    wait_for_inbox(live_mesh, ["in the backup"])
    assert "corrupt" not in live_mesh.read_log()


def test_slow_copy_of_a_running_node_is_a_backup(live_mesh):
    directory = live_mesh.data_directory / "nodes" / "1"
    live_mesh.run_drill("partition", "ana")
    send_text(live_mesh, "before the copy")
    files = {}
    for name in sorted(read_files(directory), reverse=True):
        if not name.endswith(".tmp"):
            files[name] = (directory / name).read_bytes()
        with live_mesh.connect("ana") as ana:
            for index in range(30):  # SQLite checkpoints more often than that.
                ana.set_status(f"status {index}")
    live_mesh.run_drill("kill", "ana")
    shutil.rmtree(directory)
    write_files(directory, files)
    live_mesh.run_drill("start", "ana")
    assert list_sent_texts(live_mesh) == ["before the copy"]
    live_mesh.run_drill("heal")
    wait_for_inbox(live_mesh, ["before the copy"])


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM])
def test_whole_directory_is_restored(live_mesh, tmp_path, signal_number):
    send_text(live_mesh, "delivered")
    wait_for_inbox(live_mesh, ["delivered"])
    live_mesh.run_drill("partition", "ana")
    send_text(live_mesh, "pending")
    live_mesh.stop(signal_number)
    copy_directory(live_mesh.data_directory, tmp_path / "backup")
    live_mesh.start()
    send_text(live_mesh, "after the backup")
    wait_for_inbox(live_mesh, ["delivered", "pending", "after the backup"])
    live_mesh.stop(signal_number)
    shutil.move(live_mesh.data_directory, tmp_path / "replaced")
    copy_directory(tmp_path / "backup", live_mesh.data_directory)
    live_mesh.start()
    send_text(live_mesh, "after the restore")
    expected_texts = ["delivered", "pending", "after the restore"]
    assert list_sent_texts(live_mesh) == expected_texts
    wait_for_inbox(live_mesh, expected_texts)
    assert "corrupt" not in live_mesh.read_log()


def test_backup_of_another_node_is_refused_and_unchanged(live_mesh, tmp_path):
    live_mesh.run_drill("kill", "ana", "ben")
    directory = live_mesh.data_directory / "nodes" / "1"
    directory.rename(tmp_path / "replaced")
    copy_directory(directory.with_name("2"), directory)
    with pytest.raises(UnavailableError, match="of node 'ben' at address=2, not of 'ana'"):
        live_mesh.run_drill("start", "ana")
    assert read_files(directory) == read_files(directory.with_name("2"))


@pytest.mark.parametrize("is_row_appended", [True, False])
def test_database_of_another_mesh_is_refused(tmp_path, is_row_appended):
    with LiveMesh(tmp_path / "old") as old_mesh:
        send_text(old_mesh, "in the old mesh")
    rows = NODES_CSV.splitlines()
    rows.insert(len(rows) if is_row_appended else -1, "dee,handheld,39.3705,-121.0215,#all")
    scenario = write_test_scenario(tmp_path / "scenario", nodes="\n".join(rows))
    with LiveMesh(tmp_path, scenario) as mesh:
        pass
    shutil.rmtree(mesh.data_directory / "nodes")
    copy_directory(old_mesh.data_directory / "nodes", mesh.data_directory / "nodes")
    with mesh, pytest.raises(UnavailableError, match="is from another mesh"):
        mesh.run_drill("start", "ana")


def extract_release(directory, release):
    """Return the `nodes` directory of the release's mesh."""
    with tarfile.open(ARCHIVE_PATHS[0].with_name(f"{release}.tar.xz")) as archive:
        archive.extractall(directory, filter="data")
    return directory / "mesh" / "nodes"


def assert_backup_refused(mesh, backup_directory, expected_cause):
    mesh.run_drill("kill", "ana")
    shutil.rmtree(mesh.data_directory / "nodes" / "1")
    copy_directory(backup_directory, mesh.data_directory / "nodes" / "1")
    with pytest.raises(UnavailableError, match=expected_cause):
        mesh.run_drill("start", "ana")


@pytest.mark.parametrize("release", ["dd29bf4", "5bce3e4"])
def test_backup_of_another_node_is_refused_if_an_earlier_release_made_it(tmp_path, release):
    directory = extract_release(tmp_path, release) / "1"
    shutil.rmtree(directory)
    copy_directory(directory.with_name("2"), directory)
    with (
        LiveMesh(tmp_path, tmp_path / "mesh" / "scenario") as mesh,
        pytest.raises(UnavailableError, match="of node 'ben', not of 'ana'"),
    ):
        mesh.run_drill("start", "ana")


def test_earlier_backup_of_a_node_without_own_messages_is_refused_by_its_inbox_id(tmp_path):
    copy_directory(extract_release(tmp_path, "dd29bf4") / "0", tmp_path / "backup")
    with LiveMesh(tmp_path, tmp_path / "mesh" / "scenario") as mesh:
        assert_backup_refused(mesh, tmp_path / "backup", "of node 'ridge', not of 'ana'")


def test_backup_of_a_release_before_the_mesh_is_refused(live_mesh, tmp_path):
    backup_directory = extract_release(tmp_path / "other", "5bce3e4") / "1"
    assert_backup_refused(live_mesh, backup_directory, "is from another mesh")


def test_earlier_backup_of_the_same_address_is_refused_by_another_earlier_mesh(tmp_path):
    extract_release(tmp_path, "dd29bf4")
    backup_directory = extract_release(tmp_path / "other", "5bce3e4") / "1"
    with LiveMesh(tmp_path, tmp_path / "mesh" / "scenario") as mesh:
        assert_backup_refused(mesh, backup_directory, "is from another mesh")


MESSAGE_PREFIXES = ("entry/", "entries/message/")
WALK_IN_PREFIXES = ("member/", "entries/member/")


@pytest.mark.parametrize(
    ("release", "omitted_prefixes"),
    [
        ("dd29bf4", MESSAGE_PREFIXES),
        ("dd29bf4", WALK_IN_PREFIXES),
        ("5bce3e4", MESSAGE_PREFIXES),
        ("5bce3e4", WALK_IN_PREFIXES),
    ],
)
def test_walk_in_or_direct_message_alone_identifies_another_mesh(
    tmp_path, release, omitted_prefixes
):
    assert_partial_backup_refused(tmp_path, release, omitted_prefixes)


def test_earlier_backup_without_any_key_is_refused_by_another_mesh(tmp_path):
    assert_partial_backup_refused(tmp_path, "dd29bf4", MESSAGE_PREFIXES + WALK_IN_PREFIXES)


def test_own_earlier_backup_without_any_key_boots_after_the_upgrade(tmp_path):
    directory = extract_release(tmp_path, "dd29bf4") / "1"
    remove_records(directory, MESSAGE_PREFIXES + WALK_IN_PREFIXES)
    copy_directory(directory, tmp_path / "backup")
    with LiveMesh(tmp_path, tmp_path / "mesh" / "scenario") as mesh:
        expected_texts = list_sent_texts(mesh)
        send_text(mesh, "after the upgrade")
        mesh.run_drill("kill", "ana")
        shutil.rmtree(directory)
        copy_directory(tmp_path / "backup", directory)
        mesh.run_drill("start", "ana")
        assert list_sent_texts(mesh) == expected_texts != []


def remove_records(directory, prefixes):
    with contextlib.closing(SqliteStore(directory)) as store:
        store.write([StoreRecord(key, None) for key in store.open() if key.startswith(prefixes)])
        store.sync()


def assert_partial_backup_refused(tmp_path, release, omitted_prefixes):
    extract_release(tmp_path, "5bce3e4" if release == "dd29bf4" else "dd29bf4")
    backup_directory = extract_release(tmp_path / "other", release) / "1"
    remove_records(backup_directory, omitted_prefixes)
    with LiveMesh(tmp_path, tmp_path / "mesh" / "scenario") as mesh:
        assert_backup_refused(mesh, backup_directory, "is from another mesh")

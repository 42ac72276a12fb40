"""What `cellmesh restore` keeps of a roster, on a mesh and backups that release 0.5.0 wrote.

Between before.zip and after.zip, "dev" was added, "ben" became "Engine 7", and "cho" was revoked.
"""

import contextlib
import json
import shutil
import sqlite3
import tarfile
import tracemalloc
import zipfile
from pathlib import Path

import pytest

from cellmesh.client import RequestRefusedError, RosterClient
from cellmesh.client.administrator_file import read_administrator_file
from cellmesh.client.directory import AddedRadio, DataDirectory
from cellmesh.live import backup, restore
from cellmesh.live.mesh_directory import MAX_PATH_SIZE_BYTES, store_added_radios
from cellmesh.storage.files import write_private_file
from tests.live.test_backup_commands import read_tree, run_command
from tests.live.test_resumed_scenario import create_long_path
from tests.live.test_roster import deliver_message, read_entries, wait_for_contact, wait_for_entry
from tests.support.live_mesh import LiveMesh, wait_until, write_test_scenario

LOG_SIZE_BYTES = 60_000_000


@pytest.fixture
def directory(tmp_path):
    with tarfile.open(Path(__file__).parent / "fixtures" / "8798128f-roster.tar.xz") as archive:
        archive.extractall(tmp_path, filter="data")
    return tmp_path / "mesh"


def resume_mesh(directory):
    mesh = LiveMesh(directory.parent, directory / "scenario", 20)
    mesh.data_directory = directory
    return mesh


def list_node_names(directory):
    return list(DataDirectory(directory).read_manifest().map_node_names().values())


def test_released_roster_opens_and_takes_changes(directory):
    with resume_mesh(directory) as mesh:
        deliver_message(mesh, "ana", "dev", "under the key of the stored revocation")
        with RosterClient(directory, "ana") as ana:
            ana.set_radio("Engine 7", roster_name="Engine 8")
        wait_for_entry(mesh, "dev", "ben", roster_name="Engine 8", channels=("#all", "#task"))
        assert read_entries(mesh, "dev")["cho"].state == "revoked"
    stored = json.loads((directory / "administrator.json").read_text())
    assert (stored["revoked_addresses"], stored["names"]) == ([3], {"engine 8": 2})


@pytest.mark.parametrize("lost_name", ["administrator.json", "nodes"])
def test_restore_in_place_keeps_the_revocation_and_undoes_the_rest(directory, lost_name):
    shutil.move(directory / lost_name, directory.parent)
    output = run_command(directory, "restore", directory.parent / "before.zip")
    assert "stay revoked: cho\n" in output
    assert "are removed: dev\n" in output
    with resume_mesh(directory) as mesh:
        assert [node.name for node in mesh.get_status().nodes] == ["ridge", "ana", "ben", "cho"]
        for name in ("ridge", "ben", "cho"):
            assert read_entries(mesh, name)["cho"].state == "revoked"
        deliver_message(mesh, "ana", "ben", "one key")
        entries = read_entries(mesh, "ana")
        assert ("dev" in entries, entries["ben"].roster_name) == (False, None)
        wait_for_contact(mesh)
        with RosterClient(directory, "ana") as ana:
            assert ana.add_radio("dev").address == 5
        deliver_message(mesh, "dev", "ana", "from the next address")
        mesh.restart()
        assert list_node_names(directory) == ["ridge", "ana", "ben", "cho", "dev"]


def test_restore_of_a_backup_without_the_administrators_file_lists_its_revocations(directory):
    run_command(target := directory.parent / "new", "restore", directory.parent / "after.zip")
    assert read_administrator_file(DataDirectory(target)).revoked_addresses == (3,)


def test_revocation_that_the_released_restore_undid_stays_undone(directory, tmp_path):
    shutil.move(directory / "administrator.json", tmp_path)
    shutil.rmtree(directory)
    run_command(directory, "restore", tmp_path / "before.zip")
    shutil.copy(tmp_path / "administrator.json", directory)
    with resume_mesh(directory) as mesh:
        wait_for_contact(mesh)
        with RosterClient(directory, "ana") as ana:
            ana.revoke_radio("ben")
        assert read_entries(mesh, "ana")["cho"].state == "member"
    shutil.copy(tmp_path / "administrator.json", directory)
    assert "stay revoked: ben\n" in run_command(directory, "restore", tmp_path / "before.zip")


def test_damaged_revocations_file_stops_only_the_first_boot_after_a_restore(directory, tmp_path):
    run_command(directory, "restore", tmp_path / "before.zip")
    (directory / "revocations.json").write_text("{")
    with pytest.raises(AssertionError, match="run `cellmesh restore` again"):
        (mesh := resume_mesh(directory)).start()
    mesh.stop()
    assert "stay revoked: cho" in run_command(directory, "restore", tmp_path / "before.zip")
    with mesh:
        (directory / "revocations.json").write_text("{")
        mesh.restart()
        assert read_entries(mesh, "ben")["cho"].state == "revoked"
        run_command(directory, "backup", tmp_path / "backup")
    run_command(tmp_path / "new", "restore", tmp_path / "backup")


def test_later_backup_is_restored_over_an_earlier_one(directory, tmp_path):
    for name in ("before.zip", "after.zip"):
        run_command(tmp_path / "standby", "restore", tmp_path / name)
    assert list_node_names(tmp_path / "standby") == list_node_names(directory)


@pytest.mark.parametrize("is_retired", [False, True])
def test_backup_is_refused_if_another_radio_has_had_an_added_radios_address(
    directory, tmp_path, is_retired
):
    standby = DataDirectory(tmp_path / "standby")
    run_command(standby.path, "restore", tmp_path / "before.zip")
    radio = AddedRadio("eve", "handheld", 39.37, -121.02, ("#all",))
    store_added_radios(standby, standby.read_manifest().add_radio(radio))
    for _ in range(2 * is_retired):
        run_command(standby.path, "restore", tmp_path / "before.zip")
    expected_tree = read_tree(standby.path)
    expected_error = "has 'dev' at address=4, which this directory gave to 'eve'"
    run_command(standby.path, "restore", tmp_path / "after.zip", expected_error=expected_error)
    assert read_tree(standby.path) == expected_tree


def test_removed_radio_returns_with_a_backup_that_has_it(directory, tmp_path):
    expected_names = list_node_names(directory)
    for name in ("before.zip", "after.zip"):
        run_command(directory, "restore", tmp_path / name)
    assert list_node_names(directory) == expected_names


def test_restored_launcher_gives_out_no_address_that_the_roster_has(directory, tmp_path):
    def add_radio():
        try:
            return ana.add_radio("eve")
        except RequestRefusedError as error:
            assert "try again" in str(error)
            assert "eve" not in list_node_names(mesh.data_directory)

    run_command(tmp_path / "standby", "restore", tmp_path / "before.zip")
    for address in ("0", "2"):  # As the nodes of another machine.
        shutil.rmtree(tmp_path / "standby" / "nodes" / address)
        shutil.copytree(directory / "nodes" / address, tmp_path / "standby" / "nodes" / address)
    with resume_mesh(tmp_path / "standby") as mesh, RosterClient(mesh.data_directory, "ana") as ana:
        wait_for_entry(mesh, "ana", "dev", state="member")
        wait_until(lambda: ana.get_node("ana").position)
        assert wait_until(add_radio).address == 5
        assert read_entries(mesh, "ana")["dev"].address == 4


def test_name_is_not_given_again_through_a_restored_node(directory, tmp_path):
    with resume_mesh(directory) as mesh:
        wait_for_contact(mesh)
        with RosterClient(directory, "ana") as ana:
            ana.set_radio("ben", roster_name="Engine 8")
        mesh.run_drill("partition", "ana")
        mesh.run_drill("kill", "ana")
        output = run_command(directory, "restore", tmp_path / "before.zip", "--node", "ana")
        assert "stay revoked: cho" in output
        mesh.run_drill("start", "ana")
        with RosterClient(directory, "ana") as ana:
            with pytest.raises(RequestRefusedError, match="is or was a name of 'ben'"):
                ana.set_radio("ridge", roster_name="ENGINE 8")
            assert ana.get_node("cho").is_revoked


def test_backup_from_before_a_first_boot_keeps_the_later_own_cells(tmp_path):
    events = "time_s,action,nodes,value\n90000,start,ana,\n"
    with LiveMesh(tmp_path, write_test_scenario(tmp_path / "scenario", events=events)) as mesh:
        run_command(mesh.data_directory, "backup", tmp_path / "backup")
        mesh.run_drill("start", "ana")
        with mesh.connect("ana") as ana:
            ana.set_emergency("burnover")
        mesh.stop()
        run_command(mesh.data_directory, "restore", tmp_path / "backup")
        mesh.start()
        mesh.run_drill("start", "ana")
        with mesh.connect("ben") as ben:
            assert wait_until(lambda: ben.get_node("ana").emergency).value.text == "burnover"


def test_directory_of_the_greatest_length_is_restored(directory, tmp_path):
    run_command(create_long_path(tmp_path, MAX_PATH_SIZE_BYTES), "restore", tmp_path / "after.zip")


@pytest.mark.parametrize("name", ["keys.json", "mesh-time", "scenario/nodes.csv"])
def test_damaged_mesh_file_is_neither_backed_up_nor_restored(directory, tmp_path, name):
    with zipfile.ZipFile(tmp_path / "after.zip") as source:
        members = {each: source.read(each) for each in source.namelist()}
    with zipfile.ZipFile(tmp_path / "damaged.zip", "w") as archive:
        for each, contents in members.items():
            archive.writestr(each, contents[:15] if each == name else contents)
    expected_tree = read_tree(directory)
    run_command(directory, "restore", tmp_path / "damaged.zip", expected_error="a damaged file")
    assert read_tree(directory) == expected_tree
    (directory / name).write_bytes(members[name][:15])
    run_command(directory, "backup", tmp_path / "backup", expected_error=Path(name).name)


def test_restored_directory_has_the_administrators_key(directory, tmp_path):
    run_command(directory, "backup", tmp_path / "backup")
    run_command(tmp_path / "new", "restore", tmp_path / "backup")
    stored, restored = (
        json.loads((each / "administrator.json").read_text())
        for each in (directory, tmp_path / "new")
    )
    assert (restored["key"], restored["revoked_addresses"]) == (stored["key"], [3])


def add_log_row(directory, text):
    (directory / "gateways").mkdir(exist_ok=True)
    with contextlib.closing(sqlite3.connect(directory / "gateways" / "log.sqlite")) as log, log:
        log.execute("CREATE TABLE IF NOT EXISTS rows (text)")
        log.execute("INSERT INTO rows VALUES (?)", (text,))


def read_log_rows(directory):
    with contextlib.closing(sqlite3.connect(directory / "gateways" / "log.sqlite")) as log:
        return [text for (text,) in log.execute("SELECT text FROM rows")]


def test_gateway_log_is_replaced_if_it_is_older_or_damaged(directory, tmp_path):
    for day in ("monday", "tuesday"):
        add_log_row(directory, day)
        run_command(directory, "backup", tmp_path / day)
    for day in ("monday", "tuesday"):
        run_command(tmp_path / "standby", "restore", tmp_path / day)
    assert read_log_rows(tmp_path / "standby") == ["monday", "tuesday"]
    assert "and stay: log.sqlite" in run_command(directory, "restore", tmp_path / "monday")
    assert read_log_rows(directory) == ["monday", "tuesday"]
    (directory / "gateways" / "log.sqlite").write_bytes(b"damaged" * 1000)
    run_command(directory, "restore", tmp_path / "monday")
    assert read_log_rows(directory) == ["monday"]


def test_running_gateway_appends_to_the_log_of_a_lost_directory(directory, tmp_path, monkeypatch):
    def write_file_and_log(path, contents):
        write_private_file(path, contents)
        if path.name == "mesh.json":  # A gateway's retry succeeds from here on.
            add_log_row(directory, "buffered")

    add_log_row(directory, "monday")
    run_command(directory, "backup", tmp_path / "backup")
    shutil.rmtree(directory)
    monkeypatch.setattr(restore, "write_private_file", write_file_and_log)
    run_command(directory, "restore", tmp_path / "backup")
    assert read_log_rows(directory) == ["monday", "buffered"]


def test_gateway_log_is_not_held_in_memory(directory, tmp_path, monkeypatch):
    key = read_administrator_file(DataDirectory(directory)).key
    for module in (backup, restore):  # The reader of a scenario allocates its size limit.
        monkeypatch.setattr(module, "verify_mesh_files", lambda directory: key)
        monkeypatch.setattr(module, "verify_administrator_file", lambda *_: None)
    add_log_row(directory, bytes(LOG_SIZE_BYTES))
    tracemalloc.start()
    try:
        run_command(directory, "backup", tmp_path / "backup")
        run_command(tmp_path / "new", "restore", tmp_path / "backup")
        assert tracemalloc.get_traced_memory()[1] < LOG_SIZE_BYTES / 2
    finally:
        tracemalloc.stop()
    assert read_log_rows(tmp_path / "new") == read_log_rows(directory)

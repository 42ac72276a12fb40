"""A node whose database is restored keeps the later writes of its own cells."""

import shutil

import msgspec
import pytest

from cellmesh.live.cell_mirror import CellMirror
from cellmesh.live.node_store import mark_restored
from cellmesh.protocol.core.owner import OwnCell
from tests.support.live_mesh import (
    TIMEOUT_S,
    LiveMesh,
    create_backup,
    restore_backup,
    restore_node_afterwards,
    wait_until,
)

RECORDS = {"own/3": msgspec.msgpack.encode(OwnCell(1000, "need help", 1000, True, None))}


def read_cells(mesh, reader="ana"):
    """Return the status, display name and latitude of "ana"."""
    with mesh.connect(reader) as node:
        view = node.get_node("ana")
    status, name = (cell and cell.value for cell in (view.status, view.display_name))
    return status, name, view.position and view.position.value.latitude


def write_cells(mesh, text, latitude):
    with mesh.connect("ana") as ana:
        ana.set_status(text)
        ana.set_display_name(text)
        return text, text, ana.set_position(latitude, -121.02).value["latitude"]


def replace_database(mesh, backup_path=None):
    """Start "ana" from a copy of `backup_path`, or else without a database."""
    mesh.run_drill("kill", "ana")
    shutil.rmtree(directory := mesh.data_directory / "nodes" / "1")
    if backup_path:
        shutil.copytree(backup_path, directory)
    mesh.run_drill("start", "ana")


def copy_running_database(mesh, backup_path):
    return shutil.copytree(mesh.data_directory / "nodes" / "1", backup_path)


@pytest.mark.parametrize("has_left_radio", [True, False])
def test_restored_node_and_its_readers_show_the_later_writes(tmp_path, has_left_radio):
    with LiveMesh(tmp_path) as mesh:
        earlier = write_cells(mesh, "all clear", 39.37)
        wait_until(lambda: read_cells(mesh, "ben") == earlier)
        with restore_node_afterwards(mesh, "ana", tmp_path / "backup"):
            if not has_left_radio:
                mesh.run_drill("partition", "ana")
            expected = write_cells(mesh, "need help", 39.38)
            if has_left_radio:
                wait_until(lambda: read_cells(mesh, "ben") == expected)
                mesh.run_drill("partition", "ana")
        assert read_cells(mesh) == expected
        mesh.run_drill("heal")
        wait_until(lambda: read_cells(mesh, "ben") == expected)
        with mesh.connect("ana") as ana:
            ana.wait_for_cell(ana.set_status("rescued"), TIMEOUT_S)
        wait_until(lambda: read_cells(mesh, "ben") == ("rescued", *expected[1:]))


def test_each_restore_of_one_backup_keeps_the_latest_writes(tmp_path):
    with LiveMesh(tmp_path) as mesh:
        mesh.run_drill("partition", "ana")
        write_cells(mesh, "all clear", 39.37)
        backup_path = copy_running_database(mesh, tmp_path / "backup")
        for text, latitude in ("need help", 39.38), ("rescued", 39.39):
            expected = write_cells(mesh, text, latitude)
            for _ in range(2):
                replace_database(mesh, backup_path)
                assert read_cells(mesh) == expected


def test_outdated_mirror_replaces_no_write(tmp_path):
    """A share that returns from another machine brings its database, but not the mirror."""
    with LiveMesh(tmp_path) as mesh:
        mesh.run_drill("partition", "ana")
        write_cells(mesh, "all clear", 39.37)
        path = mesh.data_directory / "nodes" / "1.cell-mirror"
        outdated_contents = path.read_bytes()
        expected = write_cells(mesh, "need help", 39.38)
        mesh.run_drill("kill", "ana")
        path.write_bytes(outdated_contents)
        mesh.run_drill("start", "ana")
        assert read_cells(mesh) == expected


def test_mirror_of_a_deleted_database_replaces_no_write(tmp_path):
    """The stamps of positions start again on an empty disk."""
    with LiveMesh(tmp_path) as mesh:
        mesh.run_drill("partition", "ana")
        for index in range(5):
            write_cells(mesh, "all clear", 39.3 + index / 100)
        path = mesh.data_directory / "nodes" / "1.cell-mirror"
        outdated_contents = path.read_bytes()
        replace_database(mesh)
        assert read_cells(mesh)[0] is None
        expected = write_cells(mesh, "need help", 39.38)
        mesh.run_drill("kill", "ana")
        path.write_bytes(outdated_contents)
        mesh.run_drill("start", "ana")
        assert read_cells(mesh) == expected


def test_backup_of_a_deleted_database_gets_the_writes_of_its_replacement(tmp_path):
    with LiveMesh(tmp_path) as mesh:
        write_cells(mesh, "all clear", 39.37)
        backup_path = copy_running_database(mesh, tmp_path / "backup")
        mesh.run_drill("partition", "ana")
        replace_database(mesh)
        expected = write_cells(mesh, "need help", 39.38)
        for _ in range(2):
            replace_database(mesh, backup_path)
            assert read_cells(mesh) == expected


def test_restore_keeps_the_writes_and_the_calls_of_a_replaced_disk(tmp_path):
    with LiveMesh(tmp_path) as mesh:
        mesh.run_drill("partition", "ana")
        write_cells(mesh, "all clear", 39.37)
        with mesh.connect("ana") as ana:
            ana.set_emergency("hurt")
        with restore_node_afterwards(mesh, "ana", tmp_path / "backup"):
            mesh.run_drill("kill", "ana")
            (mesh.data_directory / "nodes" / "1.cell-mirror").unlink()
            shutil.rmtree(mesh.data_directory / "nodes" / "1")
            mesh.run_drill("start", "ana")
            expected = write_cells(mesh, "need help", 39.38)
            with mesh.connect("ana") as ana:
                ana.set_emergency("two trapped")
            mark_restored(tmp_path / "backup")  # As `cellmesh restore` does.
        assert read_cells(mesh)[:2] == expected[:2]
        with mesh.connect("ana") as ana:
            calls = [(call.text, call.active) for call in ana.get_node("ana").calls]
        assert calls == [("hurt", True), ("two trapped", True)]


def test_restored_database_takes_no_earlier_write_of_an_unrelated_mirror(tmp_path):
    earlier, later = (
        {"own/3": msgspec.msgpack.encode(OwnCell(x, text, x, True, None, write_time_ms=time_ms))}
        for x, text, time_ms in ((9000, "all clear", 1000), (2000, "need help", 2000))
    )
    CellMirror(tmp_path / "0", "first", {}).write_records(earlier)
    assert CellMirror(tmp_path / "0", "second", later).recover_records(is_restored=True) == {}


def test_restored_node_knows_that_the_call_of_its_backup_has_ended(tmp_path):
    with LiveMesh(tmp_path) as mesh:
        mesh.run_drill("partition", "ana")
        with mesh.connect("ana") as ana:
            ana.set_emergency("trapped")
            backup_path = copy_running_database(mesh, tmp_path / "backup")
            ana.set_emergency("hurt")
            ana.clear_emergency()
        replace_database(mesh, backup_path)
        with mesh.connect("ana") as ana:
            calls = [(call.text, call.active) for call in ana.get_node("ana").calls]
        assert calls == [("trapped", False), ("hurt", False)]


def test_damaged_mirror_gives_no_record(tmp_path):
    CellMirror(tmp_path / "0", "id", {}).write_records(RECORDS | {"cells/1/3": b"other"})
    mirror, path = CellMirror(tmp_path / "0", "id", {}), tmp_path / "0.cell-mirror"
    contents = path.read_bytes()
    assert mirror.recover_records() == RECORDS
    for index in range(contents.index(b"format_version")):
        flipped = contents[:index] + bytes([contents[index] ^ 1]) + contents[index + 1 :]
        for damaged in flipped, contents[:index]:
            path.write_bytes(damaged)
            assert mirror.recover_records() in ({}, RECORDS)


def test_restore_of_the_whole_directory_shows_the_status_of_the_backup(tmp_path):
    """Every disk then equals that of a mesh which was switched off at the backup."""
    with LiveMesh(tmp_path) as mesh:
        write_cells(mesh, "all clear", 39.37)
        create_backup(mesh, tmp_path / "backup")
        write_cells(mesh, "need help", 39.38)
        restore_backup(mesh, tmp_path / "backup")
        assert read_cells(mesh)[0] == "all clear"


def test_restore_keeps_a_manual_value_from_after_the_backup(tmp_path):
    with LiveMesh(tmp_path, speed=20) as mesh:
        backup_path = copy_running_database(mesh, tmp_path / "backup")
        with mesh.connect("ana") as ana:
            ana.set_telemetry(7, 20)
        replace_database(mesh, backup_path)
        with mesh.connect("ana") as ana:
            wait_until(lambda: ana.get_info().uptime_s > 300)  # Two periodic writes were due.
            assert ana.get_node("ana").telemetry.value.battery_percent == 7


def test_restore_keeps_a_release_from_after_the_backup(tmp_path):
    with LiveMesh(tmp_path, speed=20) as mesh:
        with mesh.connect("ana") as ana:
            ana.set_telemetry(7, 20)
            backup_path = copy_running_database(mesh, tmp_path / "backup")
            ana.release_cell("telemetry")
        replace_database(mesh, backup_path)
        with mesh.connect("ana") as ana:
            wait_until(lambda: ana.get_info().uptime_s > 300)
            assert ana.get_node("ana").telemetry.value.battery_percent != 7


def test_write_that_was_pending_in_the_backup_is_not_called_superseded(tmp_path):
    with LiveMesh(tmp_path) as mesh:
        mesh.run_drill("partition", "ana")
        with mesh.connect("ana") as ana:
            write = ana.set_status("all clear")
            backup_path = copy_running_database(mesh, tmp_path / "backup")
            mesh.run_drill("heal")
            assert ana.wait_for_cell(write, TIMEOUT_S).state == "acknowledged"
            ana.set_status("need help")
        replace_database(mesh, backup_path)
        with mesh.connect("ana") as ana:
            assert ana.get_cell_state(write) == "unknown"


def test_boot_ids_omit_the_boot_whose_later_writes_a_restore_lost(tmp_path):
    with LiveMesh(tmp_path) as mesh:
        backup_path = copy_running_database(mesh, tmp_path / "backup")
        with mesh.connect("ana") as ana:
            (boot_id,) = ana.get_info().boot_ids
            ana.set_telemetry(7, 20)
        replace_database(mesh, backup_path)
        with mesh.connect("ana") as ana:
            assert boot_id not in ana.get_info().boot_ids


def test_failed_write_leaves_no_outdated_mirror(tmp_path, monkeypatch):
    """Its manual cells would replace those of the database at the next boot."""

    def fail_write(path, contents):
        raise OSError(28, "No space left on device")

    mirror = CellMirror(tmp_path / "0", "id", {})
    mirror.write_records(RECORDS, {"position"})
    monkeypatch.setattr("cellmesh.live.cell_mirror.write_private_file", fail_write)
    mirror.write_records({}, set())
    assert not (tmp_path / "0.cell-mirror").exists()

"""A restored node does not show an own cell that precedes one which its clients have read."""

import pytest

from tests.support.live_mesh import TIMEOUT_S, LiveMesh, restore_node_afterwards, wait_until


def read_statuses(mesh):
    """Return the readable and the unverified status of "ana" at that node."""
    with mesh.connect("ana") as ana:
        view = ana.get_node("ana")
    cells = view.status, view.unverified_cells and view.unverified_cells.status
    return tuple(cell and cell.value for cell in cells)


def set_status(mesh, text):
    with mesh.connect("ana") as ana:
        ana.wait_for_cell(ana.set_status(text), TIMEOUT_S)


@pytest.mark.parametrize("is_written_again", [False, True])
def test_restored_status_is_unverified_until_a_later_one_is_stored(tmp_path, is_written_again):
    with LiveMesh(tmp_path) as mesh:
        set_status(mesh, "all clear")
        with restore_node_afterwards(mesh, "ana", tmp_path / "backup"):
            assert read_statuses(mesh) == ("all clear", None)
            set_status(mesh, "need help")
            mesh.run_drill("partition", "ana")
        assert read_statuses(mesh) == (None, "all clear")
        for drill in ("kill", "start"):
            mesh.run_drill(drill, "ana")
        assert read_statuses(mesh) == (None, "all clear")
        if is_written_again:
            with mesh.connect("ana") as ana:
                ana.set_status("all clear")
            assert read_statuses(mesh) == ("all clear", None)
        else:
            mesh.run_drill("heal")
            wait_until(lambda: read_statuses(mesh) == ("need help", None))


def test_restored_status_is_readable_if_no_later_one_was_set(tmp_path):
    with LiveMesh(tmp_path) as mesh:
        set_status(mesh, "all clear")
        with restore_node_afterwards(mesh, "ana", tmp_path / "backup"):
            mesh.run_drill("partition", "ana")
        assert read_statuses(mesh) == ("all clear", None)


def test_restored_position_is_unverified(tmp_path):
    with LiveMesh(tmp_path) as mesh:
        with mesh.connect("ana") as ana:
            restored = ana.set_position(39.37, -121.02)
        with restore_node_afterwards(mesh, "ana", tmp_path / "backup"), mesh.connect("ana") as ana:
            ana.set_position(39.38, -121.02)
            mesh.run_drill("partition", "ana")
        with mesh.connect("ana") as ana:
            view = ana.get_node("ana")
        assert view.position is None
        assert view.unverified_cells.position.value.latitude == restored.value["latitude"]

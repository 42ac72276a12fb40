"""The status that the page shows for its own radio after a restore of that radio."""

import shutil

from cellmesh.live.cell_mirror import remove_cell_mirror
from tests.support.gateways import read_page_radios, run_gateway
from tests.support.live_mesh import TIMEOUT_S, LiveMesh, restore_node_afterwards, wait_until


def test_restored_status_does_not_replace_the_logged_one(tmp_path):
    with LiveMesh(tmp_path) as mesh, run_gateway("web", mesh.data_directory, "ana") as gateway:

        def wait_for_field(name, expected):
            wait_until(lambda: read_page_radios(gateway)["ana"][name] == expected)

        def set_status(text):
            with mesh.connect("ana") as ana:
                ana.wait_for_cell(ana.set_status(text), TIMEOUT_S)
            wait_for_field("status", text)

        set_status("all clear")
        with restore_node_afterwards(mesh, "ana", tmp_path / "backup"):
            set_status("need help")
            mesh.run_drill("partition", "ana")
            mesh.run_drill("kill", "ana")
            remove_cell_mirror(mesh.data_directory / "nodes" / "1")  # As on another machine.
        with mesh.connect("ana") as ana:
            ana.set_telemetry(3, 20)
            wait_for_field("battery_percent", 3)
            assert read_page_radios(gateway)["ana"]["status"] == "need help"
            ana.set_status("all clear")  # A new write is shown, even with the restored text.
        wait_for_field("status", "all clear")


def test_restore_of_a_running_nodes_backup_keeps_the_later_status(tmp_path):
    """The restored node's epoch is above that of the later status."""
    with LiveMesh(tmp_path) as mesh, run_gateway("web", mesh.data_directory, "ana") as gateway:
        directory = mesh.data_directory / "nodes" / "1"
        mesh.run_drill("partition", "ana")
        with mesh.connect("ana") as ana:
            ana.set_status("all clear")
            shutil.copytree(directory, tmp_path / "backup")
            ana.set_status("need help")
        wait_until(lambda: read_page_radios(gateway)["ana"]["status"] == "need help")
        mesh.run_drill("kill", "ana")
        shutil.rmtree(directory)
        (tmp_path / "backup").rename(directory)
        mesh.run_drill("start", "ana")
        with mesh.connect("ana") as ana:
            ana.set_telemetry(3, 20)
        wait_until(lambda: read_page_radios(gateway)["ana"]["battery_percent"] == 3)
        assert read_page_radios(gateway)["ana"]["status"] == "need help"


def test_status_from_after_a_wipe_replaces_the_logged_one(tmp_path):
    def wait_for_status(expected):
        with run_gateway("web", mesh.data_directory, "ana") as gateway:
            wait_until(lambda: read_page_radios(gateway)["ana"]["status"] == expected)

    with LiveMesh(tmp_path) as mesh:
        mesh.run_drill("partition", "ana")
        with mesh.connect("ana") as ana:
            ana.set_status("all clear")
        wait_for_status("all clear")
        mesh.run_drill("kill", "ana")
        shutil.rmtree(mesh.data_directory / "nodes" / "1")
        mesh.run_drill("start", "ana")
        with mesh.connect("ana") as ana:
            ana.set_status("need help")
        mesh.run_drill("kill", "ana")
        mesh.run_drill("start", "ana")
        wait_for_status("need help")


def test_status_from_the_mirror_replaces_the_logged_one(tmp_path):
    with LiveMesh(tmp_path) as mesh:
        mesh.run_drill("partition", "ana")
        with restore_node_afterwards(mesh, "ana", tmp_path / "backup"), mesh.connect("ana") as ana:
            ana.set_status("all clear")
            with run_gateway("web", mesh.data_directory, "ana") as gateway:
                assert read_page_radios(gateway)["ana"]["status"] == "all clear"
            ana.set_status("need help")
        with run_gateway("web", mesh.data_directory, "ana") as gateway:
            assert read_page_radios(gateway)["ana"]["status"] == "need help"


def test_status_from_the_mirror_replaces_the_logged_one_after_another_restart(tmp_path):
    with LiveMesh(tmp_path) as mesh:
        mesh.run_drill("partition", "ana")
        with restore_node_afterwards(mesh, "ana", tmp_path / "backup"):
            mesh.run_drill("kill", "ana")
            mesh.run_drill("start", "ana")
            with mesh.connect("ana") as ana:
                ana.set_status("all clear")
                with run_gateway("web", mesh.data_directory, "ana") as gateway:
                    wait_until(lambda: read_page_radios(gateway)["ana"]["status"] == "all clear")
                ana.set_status("need help")
        mesh.run_drill("kill", "ana")
        mesh.run_drill("start", "ana")
        with run_gateway("web", mesh.data_directory, "ana") as gateway:
            assert read_page_radios(gateway)["ana"]["status"] == "need help"

"""`administrator.json` orders the roster changes of nodes that have not heard of each other."""

from msgspec.structs import replace

from cellmesh.client import RosterClient
from cellmesh.client.administrator_file import read_administrator_file, write_administrator_file
from cellmesh.client.directory import DataDirectory
from tests.live.test_roster import wait_for_contact, wait_for_entry
from tests.support.live_mesh import LiveMesh, write_test_scenario

DAY_MS = 86_400_000


def test_change_outranks_one_that_the_administrator_has_made_on_a_later_clock(tmp_path):
    with LiveMesh(tmp_path, write_test_scenario(tmp_path / "s"), 20) as mesh:
        wait_for_contact(mesh)
        directory = DataDirectory(mesh.data_directory)
        mesh.run_drill("partition", "ben")
        stored = read_administrator_file(directory)
        with RosterClient(mesh.data_directory, "ana") as ana:
            entry = ana.set_radio("cho", channels=["#all"])
            address, stamp = entry.address, entry.stamp
            assert read_administrator_file(directory).stamps == {address: stamp}
            # Only the clock of "ana" takes this stamp, so that of "ben" then lags by a day.
            write_administrator_file(directory, replace(stored, stamps={address: stamp + DAY_MS}))
            assert ana.set_radio("ben", channels=["#all"]).stamp < stamp + DAY_MS
            assert ana.set_radio("cho", channels=["#earlier"]).stamp > stamp + DAY_MS
        with RosterClient(mesh.data_directory, "ben") as ben:
            ben.set_radio("cho", channels=["#later"])
        mesh.run_drill("heal")
        for name in ("ana", "cho"):
            wait_for_entry(mesh, name, "cho", channels=("#later",))

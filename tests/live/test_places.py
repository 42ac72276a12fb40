"""Places through the commands and the client of a live mesh."""

import json
import math
import shutil

import pytest

from cellmesh.client import RequestRefusedError
from cellmesh.client.model import PLACE_CELL_NAMES, CellWrite, NodeView, Position
from tests.live.test_fire_day import run_command
from tests.support.live_mesh import TIMEOUT_S, LiveMesh, restore_node_afterwards, wait_until

POINT = [(39.369, -121.021)]


@pytest.fixture(scope="module")
def mesh(tmp_path_factory):
    with LiveMesh(tmp_path_factory.mktemp("places")) as mesh:
        yield mesh


def list_places(mesh, reader, owner):
    with mesh.connect(reader) as node:
        return {each.place.name: each for each in node.list_places() if each.owner == owner}


def test_commands_publish_change_and_delete_a_place(mesh):
    options = ("--category", "drop-point", "--note", "water\x1b[2J", "--wait")
    output = run_command(mesh, "ana", "place", "set", "DP 3", "39.369,", "-121.021", *options)
    assert output == "place  acknowledged  DP 3 at 39.36900, -121.02100\n"
    first = wait_until(lambda: list_places(mesh, "ben", "ana"))["DP 3"].place
    assert "water\\x1b[2J" in run_command(mesh, "ben", "place", "list")
    vertices = ("39.37,-121.02", "39.38,-121.02", "39.38,-121.03", "39.37,-121.02")
    run_command(mesh, "ana", "place", "set", "dp 3", *vertices)
    wait_until(
        lambda: "39.37000, -121.02000 and 2 more" in run_command(mesh, "ben", "place", "list")
    )
    [changed] = json.loads(run_command(mesh, "ben", "place", "list", "--json"))
    assert [changed["place"][key] for key in ("place_id", "category", "note")] == [
        first.place_id,
        "drop_point",
        first.note,
    ]
    assert "belongs to ana" in run_command(
        mesh, "ben", "place", "delete", "DP 3", expected_status=2
    )
    run_command(mesh, "ana", "set", "position", "39.369", "-121.021")
    run_command(mesh, "ana", "place", "set", "DP 4", "here", "--id", str(first.place_id))
    wait_until(lambda: list(list_places(mesh, "ben", "ana")) == ["DP 4"])
    assert "acknowledged  deleted" in run_command(mesh, "ana", "place", "delete", "DP 4", "--wait")
    wait_until(lambda: not list_places(mesh, "ben", "ana"))


@pytest.mark.parametrize(
    ("arguments", "expected_error"),
    [
        (("set", "x", "39,369", "-121,021"), "'39' is not a coordinate"),
        (("set", "x", "39.369"), "got 1 numbers"),
        (("set", "x", "-121.0,39.3"), "latitude=-121.0 is outside"),
        (("set", "x" * 31, "39.3,-121.0"), "the limit is 30"),
        (("set", "x", "39.3,-121.0", "39.4,-121.0"), "2 distinct points"),
        (("delete", "x"), "no place named 'x'"),
        (("delete",), "either NAME or --id"),
    ],
)
def test_bad_input_is_refused(mesh, arguments, expected_error):
    assert expected_error in run_command(mesh, "ana", "place", *arguments, expected_status=2)
    assert not list_places(mesh, "ana", "ana")


def test_seventeenth_place_is_refused_until_one_is_deleted(mesh):
    with mesh.connect("ridge") as node:
        writes = [node.set_place(f"p{index}", POINT) for index in range(16)]
        assert {write.cell for write in writes} == set(PLACE_CELL_NAMES)
        with pytest.raises(RequestRefusedError, match="may have 16 places"):
            node.set_place("p16", POINT)
        with pytest.raises(RequestRefusedError, match="must be finite"):
            node.set_place("p0", [Position(math.nan, 0)])
        node.delete_place("p7")
        write = node.set_place("p16", POINT)
        assert write.cell == writes[7].cell
        assert node.wait_for_cell(write, TIMEOUT_S).state == "acknowledged"
    wait_until(lambda: len(places := list_places(mesh, "ben", "ridge")) == 16 and "p16" in places)
    with mesh.connect("ben") as ben, pytest.raises(RequestRefusedError, match="belongs to ridge"):
        ben.set_place("mine", POINT, place_id=write.value["place_id"])


def test_writes_topic_has_no_cell_name_that_released_clients_lack(mesh):
    with mesh.connect("ben") as ben, ben.subscribe() as old, ben.subscribe(["place_writes"]) as new:
        write = ben.set_place("Gate", POINT)
        assert new.read_change(TIMEOUT_S) == write
        ben.set_status("last")
        changes = []
        for change in old:
            changes.append(change)
            if isinstance(change, CellWrite) and change.cell == "status":
                break
    assert write.cell not in [each.cell for each in changes if isinstance(each, CellWrite)]
    assert any(write.cell in each.places for each in changes if isinstance(each, NodeView))


def test_place_outlasts_a_restore_and_the_shutdown_of_its_radio(mesh, tmp_path):
    with restore_node_afterwards(mesh, "cho", tmp_path / "backup"), mesh.connect("cho") as cho:
        cho.set_place("Snag", POINT, "hazard")
    assert list(list_places(mesh, "cho", "cho")) == ["Snag"]
    assert not wait_until(lambda: list_places(mesh, "ana", "cho"))["Snag"].place.note
    mesh.run_drill("stop", "cho")
    wait_until(lambda: "cho (last known)" in run_command(mesh, "ana", "place", "list"))
    mesh.run_drill("kill", "ana")
    mesh.run_drill("start", "ana")
    assert list_places(mesh, "ana", "cho")["Snag"].is_last_known
    mesh.run_drill("start", "cho")
    wait_until(lambda: not list_places(mesh, "ana", "cho")["Snag"].is_last_known)


def test_wiped_radio_deletes_a_place_that_it_has_just_recovered(tmp_path):
    """Such a place is at first only last known, at its owner too."""
    with LiveMesh(tmp_path, speed=5) as mesh:
        with mesh.connect("ana") as ana:
            assert ana.wait_for_cell(ana.set_place("DP", POINT), TIMEOUT_S).state == "acknowledged"
        mesh.run_drill("kill", "ana")
        shutil.rmtree(mesh.data_directory / "nodes" / "1")
        mesh.run_drill("start", "ana")
        assert wait_until(lambda: list_places(mesh, "ana", "ana"))["DP"].is_last_known
        with mesh.connect("ana") as ana:
            assert ana.delete_place("DP").value is None
        wait_until(lambda: not list_places(mesh, "ben", "ana"))

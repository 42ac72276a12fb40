"""Places through faults, judged from outside the nodes."""

import random

import pytest

from cellmesh.analysis.violations import ViolationKind
from cellmesh.node.writes import PlaceWrite, StatusWrite
from cellmesh.protocol.core import presence
from cellmesh.protocol.interface import OwnerState
from cellmesh.protocol.places import PlaceValue, unpack_place
from cellmesh.protocol.values import PLACE_KINDS, CellKind
from cellmesh.soak.fire_day import draw_place

DROP_POINT = PlaceValue(1, "drop_point", "DP 3", "water", ((4_501_000, -12_002_000),))
MOVED_DROP_POINT = DROP_POINT._replace(points=((4_502_000, -12_002_000),))
HAZARD = PlaceValue(2, "hazard", "Snag", "", ((4_500_000, -12_001_000),))


def read_places(mesh, reader, owner, attribute="cells"):
    cells = getattr(mesh.get_owner(reader, owner), attribute)
    values = (unpack_place(cells[kind].copy.value) for kind in PLACE_KINDS if kind in cells)
    return list(filter(None, values))


def apply_actions(mesh, name, *actions):
    for action in actions:
        mesh.apply_action(action, [name])


def test_reader_that_was_off_gets_every_place_by_repair(start_mesh):
    mesh, rng = start_mesh(duration_s=1500), random.Random(1)
    apply_actions(mesh, "cho", "crash")
    expected = [draw_place(rng, 45, -120) for _ in PLACE_KINDS]
    for index, place in enumerate(expected):
        mesh.write_cell("ana", PlaceWrite(index, place))
    mesh.wait_until(lambda: read_places(mesh, "ben", "ana") == expected, 300)
    mesh.advance(120)
    apply_actions(mesh, "cho", "start")
    mesh.wait_until(lambda: read_places(mesh, "cho", "ana") == expected, 300)
    assert mesh.finish().violations == []


def test_restored_reader_never_shows_a_deleted_or_moved_place_again(start_mesh):
    mesh = start_mesh()
    mesh.write_cell("ana", PlaceWrite(0, DROP_POINT))
    mesh.write_cell("ana", PlaceWrite(1, HAZARD))
    mesh.wait_until(lambda: read_places(mesh, "ben", "ana") == [DROP_POINT, HAZARD], 60)
    apply_actions(mesh, "ben", "snapshot")
    mesh.write_cell("ana", PlaceWrite(0, MOVED_DROP_POINT))
    mesh.write_cell("ana", PlaceWrite(1, None))
    mesh.wait_until(lambda: read_places(mesh, "ben", "ana") == [MOVED_DROP_POINT], 60)
    mesh.advance(60)
    apply_actions(mesh, "ben", "crash", "restore", "start")
    assert read_places(mesh, "ben", "ana", "last_known") == [DROP_POINT, HAZARD]
    mesh.wait_until(lambda: read_places(mesh, "ben", "ana"), 240, 0.2)
    assert read_places(mesh, "ben", "ana") == [MOVED_DROP_POINT]
    assert mesh.finish().violations == []


def test_checker_reports_a_reader_that_goes_back_to_an_old_place(start_mesh, monkeypatch):
    mesh = start_mesh()
    mesh.write_cell("ana", PlaceWrite(5, DROP_POINT))
    mesh.wait_until(lambda: read_places(mesh, "ben", "ana") == [DROP_POINT], 60)
    apply_actions(mesh, "ben", "snapshot")
    mesh.write_cell("ana", PlaceWrite(5, None))
    mesh.wait_until(lambda: not read_places(mesh, "ben", "ana"), 60)
    mesh.advance(60)
    monkeypatch.setattr(presence, "compute_named_mask", lambda *_: presence.TEXT_KINDS_MASK)
    monkeypatch.setattr(presence.Presence, "_is_replacement", lambda *_: False)
    apply_actions(mesh, "ben", "crash", "restore", "start")
    mesh.wait_until(lambda: read_places(mesh, "ben", "ana") == [DROP_POINT], 240)
    [violation] = mesh.finish().violations
    assert violation.kind == ViolationKind.VERSION_REGRESSION
    assert "place_5" in str(violation)


@pytest.mark.parametrize("action", ["crash", "shutdown"])
def test_place_of_a_dead_radio_is_last_known_even_at_a_reader_that_was_off(start_mesh, action):
    mesh = start_mesh(duration_s=1500)
    apply_actions(mesh, "cho", "crash")
    mesh.write_cell("ana", PlaceWrite(15, HAZARD))
    if action == "crash":
        mesh.wait_until(lambda: read_places(mesh, "ben", "ana") == [HAZARD], 60)
    apply_actions(mesh, "ana", action)
    mesh.wait_until(lambda: mesh.get_owner("ben", "ana").state is OwnerState.GONE, 930)
    apply_actions(mesh, "ben", "crash", "start")
    apply_actions(mesh, "cho", "start")
    assert read_places(mesh, "ben", "ana") == []
    assert read_places(mesh, "ben", "ana", "last_known") == [HAZARD]
    mesh.wait_until(lambda: read_places(mesh, "cho", "ana", "last_known") == [HAZARD], 120)
    assert mesh.finish().violations == []


def test_wiped_owner_gets_its_places_back_and_keeps_a_new_one(start_mesh):
    mesh = start_mesh()
    mesh.write_cell("ana", PlaceWrite(0, DROP_POINT))
    mesh.write_cell("ana", StatusWrite("on scene"))
    mesh.wait_until(lambda: read_places(mesh, "ben", "ana") == [DROP_POINT], 60)
    mesh.advance(60)
    apply_actions(mesh, "ana", "crash", "wipe", "start")
    mesh.write_cell("ana", PlaceWrite(1, HAZARD))
    mesh.wait_until(lambda: read_places(mesh, "ana", "ana", "last_known") == [DROP_POINT], 120)
    assert read_places(mesh, "ana", "ana") == [HAZARD]
    apply_actions(mesh, "ben", "crash", "start")
    mesh.wait_until(lambda: read_places(mesh, "ben", "ana") == [DROP_POINT, HAZARD], 240)
    assert mesh.read_cell("ben", "ana", CellKind.STATUS).value == "on scene"
    assert mesh.finish().violations == []

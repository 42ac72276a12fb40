"""A place that an owner writes after a lost disk takes no cell from one that it has not seen."""

import pytest

from cellmesh.node.writes import PlaceWrite, StatusWrite
from cellmesh.protocol.core.records import DISPLACED_KINDS
from cellmesh.protocol.places import PlaceValue, pack_place, unpack_place
from cellmesh.protocol.values import PLACE_KINDS
from tests.support.open_bugs import check_limit, expect_miss

HAZARD = PlaceValue(1, "hazard", "Snag", "", ((4_500_000, -12_001_000),))
EDITED_HAZARD = HAZARD._replace(note="felled")
HELISPOT = PlaceValue(2, "marker", "Helispot", "", ((4_501_000, -12_002_000),))
SPRING = PlaceValue(3, "marker", "Spring", "", ((4_502_000, -12_002_000),))


def write_place(owner, index, place, *readers):
    owner.timeline.advance(30)
    owner.state.write_cell(PLACE_KINDS[index], pack_place(place), owner.now_us)
    for reader in readers:
        reader.receive_all(owner)


def exchange_records(owner, *readers):
    for reader in readers * 4:
        owner.timeline.advance(30)
        reader.receive_all(owner)
        owner.receive_all(reader)


def list_places(view):
    cells = view.cells | view.last_known
    values = (cells[kind].copy.value for kind in PLACE_KINDS if kind in cells)
    return sorted(filter(None, map(unpack_place, values)))


def assert_places(expected, owner, *readers):
    exchange_records(owner, *readers)
    for node in (owner, *readers):
        assert list_places(node.view_owner(owner)) == expected


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize(
    "has_status",
    [True, pytest.param(False, marks=expect_miss("journal/bug-wiped-owner-replaces-place.md"))],
)
def test_place_of_a_wiped_owner_does_not_replace_an_unseen_one(ana, ben, has_status, is_restarted):
    """Without any other record of the lost disk, no node learns of the loss."""
    if has_status:
        ana.write_status("on scene")
    write_place(ana, 0, HAZARD, ben)
    write_place(ana.wipe(), 0, HELISPOT, ben)
    if is_restarted:
        ana.restart()
        ben.restart()
    exchange_records(ana, ben)
    places = list_places(ben.view_owner(ana))
    assert HELISPOT in places
    check_limit([2 - len(places)], 0, 1)
    assert_places([HAZARD, HELISPOT], ana.restart(), ben)


def test_moved_place_may_displace_another_unseen_one(ana, ben, cho):
    ana.write_status("on scene")
    write_place(ana, 5, HAZARD, ben)
    write_place(ana, 0, SPRING, cho)
    write_place(ana.wipe(), 5, HELISPOT)
    exchange_records(ana, ben)
    assert_places([HAZARD, HELISPOT, SPRING], ana, ben, cho)


@pytest.mark.parametrize("is_stale_holder_first", [False, True])
@pytest.mark.parametrize("last_version", [EDITED_HAZARD, None])
def test_last_version_of_the_lost_disk_wins(ana, ben, cho, last_version, is_stale_holder_first):
    ana.write_status("on scene")
    write_place(ana, 0, HAZARD, ben, cho)
    write_place(ana, 0, last_version, cho)
    write_place(ana.wipe(), 0, HELISPOT)
    exchange_records(ana, ben if is_stale_holder_first else cho)
    exchange_records(ana, cho, ben)
    assert_places([*filter(None, [last_version]), HELISPOT], ana, ben, cho)


def test_deleted_place_stays_deleted(ana, ben, cho):
    """One reader misses the deletion and the reuse of the cell. Later the owner loses its disk."""
    write_place(ana, 0, HAZARD, ben)
    write_place(ana, 0, None)
    write_place(ana, 0, HELISPOT, ben)
    assert not any(ben.get_cell(ana, kind) for kind in DISPLACED_KINDS)
    snapshot = ana.take_snapshot()
    ana.write_status("lost")
    cho.receive_all(ana)
    assert_places([HELISPOT], ana.restart(snapshot), cho, ben)
    assert_places([HELISPOT], ana.wipe(), ben, cho)


def test_client_deletes_a_moved_place_for_good(ana, ben, cho):
    ana.write_status("on scene")
    write_place(ana, 3, HAZARD, ben, cho)
    write_place(ana.wipe(), 3, HELISPOT)
    exchange_records(ana, ben)
    assert PLACE_KINDS[0] in ana.view_owner(ana).last_known
    write_place(ana, 0, None)
    assert_places([HELISPOT], ana.restart(), cho, ben)


def test_mesh_keeps_both_places(start_mesh):
    mesh = start_mesh()
    mesh.write_cell("ana", PlaceWrite(4, HAZARD))
    mesh.advance(60)
    for action in ("crash", "wipe", "start"):
        mesh.apply_action(action, ["ana"])
    mesh.write_cell("ana", PlaceWrite(4, HELISPOT))
    mesh.write_cell("ana", StatusWrite("back"))
    mesh.advance(180)
    for name in ("ana", "ben", "ridge"):
        assert list_places(mesh.get_owner(name, "ana")) == [HAZARD, HELISPOT]
    assert mesh.finish().violations == []

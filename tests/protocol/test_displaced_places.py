"""A place that an owner writes after a lost disk takes no cell from one that it has not seen."""

import random

import msgspec
import pytest

from cellmesh.node.writes import PlaceWrite, StatusWrite
from cellmesh.protocol.core.outbox import RESTORED_KEY
from cellmesh.protocol.core.owner import MAX_SENT_STAMP_COUNT, OWN_KEY_PREFIX, Owner
from cellmesh.protocol.core.records import DISPLACED_KINDS, STATUS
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
@pytest.mark.parametrize("has_status", [True, False])
def test_place_of_a_wiped_owner_does_not_replace_an_unseen_one(ana, ben, has_status, is_restarted):
    """Without any other record of the lost disk, no node learns of the loss."""
    if has_status:
        ana.write_status("on scene")
    write_place(ana, 0, HAZARD, ben)
    write_place(ana.wipe(), 0, HELISPOT, ben)
    if is_restarted:
        ana.restart()
        ben.restart()
    assert_places([HAZARD, HELISPOT], ana, ben)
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


def test_restored_owner_moves_no_place_that_its_lost_disk_has_deleted(ana, ben):
    write_place(ana, 0, SPRING)
    snapshot = ana.take_snapshot()
    ana.write_status("lost")
    for place in (None, HAZARD):
        write_place(ana, 0, place, ben)
    write_place(ana, 0, None)
    write_place(ana, 0, HELISPOT, ben)
    ana.restart(snapshot).merge_records(ben.get_cell(ana, STATUS))
    ben.receive_all(ana)
    ana.merge_records(ben.get_cell(ana, DISPLACED_KINDS[0]))
    assert_places([HELISPOT], ana, ben)


@pytest.mark.parametrize(
    "is_reused",
    [False, pytest.param(True, marks=expect_miss("journal/bug-wiped-owner-replaces-place.md"))],
)
def test_unseen_places_outlast_the_deletion_of_a_new_one(ana, ben, is_reused):
    ana.write_status("on scene")
    for index, place in enumerate((HAZARD, SPRING)):
        write_place(ana, index, place, ben)
    ana.wipe()
    new_places = [HELISPOT._replace(place_id=place_id) for place_id in (4, 5, 6)]
    for index, place in ((1, new_places[2]), (0, new_places[0]), (1, None)):
        write_place(ana, index, place, ben)
    if is_reused:
        write_place(ana, 1, new_places[1], ben)
    exchange_records(ana, ben)
    expected = {HAZARD, SPRING, *new_places[: 1 + is_reused]}
    places = set(list_places(ben.view_owner(ana)))
    assert expected - {SPRING} <= places <= expected
    check_limit([len(expected - places)], 0, 1)


@pytest.mark.parametrize("is_clock_set", [False, True])
@pytest.mark.parametrize("reuse_count", [1, 3])
def test_unseen_place_outlasts_the_reuse_of_its_cell_in_isolation(
    ana, ben, reuse_count, is_clock_set
):
    ana.write_status("on scene")
    write_place(ana, 0, HAZARD, ben)
    ana.boot({}, is_clock_set)
    for place_id in range(10, 10 + reuse_count):
        write_place(ana, 0, SPRING._replace(place_id=place_id))
        write_place(ana, 0, None)
    write_place(ana, 0, HELISPOT)
    ben.receive_all(ana)
    assert_places([HAZARD, HELISPOT], ana.restart(), ben)


@pytest.mark.parametrize("reuse_count", [0, 1, MAX_SENT_STAMP_COUNT + 2])
def test_place_that_a_wiped_owner_has_republished_and_deleted_stays_deleted(ana, ben, reuse_count):
    ana.write_status("on scene")
    write_place(ana, 0, HAZARD, ben)
    ana.wipe()
    for place in (HAZARD, None, *(SPRING, None) * reuse_count, HELISPOT):
        write_place(ana, 0, place)
    assert_places([HELISPOT], ana, ben)


@pytest.mark.parametrize("is_clock_set", [False, True])
@pytest.mark.parametrize("has_stale_holder", [False, True])
def test_place_whose_deletion_no_reader_saw_stays_deleted(
    ana, ben, cho, has_stale_holder, is_clock_set
):
    ana.write_status("on scene")
    write_place(ana, 0, HAZARD, ben, cho)
    write_place(ana, 0, None)
    write_place(ana, 0, HELISPOT, ben)
    ana.timeline.advance(60)
    ana.boot({}, is_clock_set)
    write_place(ana, 0, HELISPOT)
    exchange_records(ana, cho if has_stale_holder else ben)
    assert (HAZARD in list_places(ana.view_owner(ana))) == has_stale_holder
    assert_places([HELISPOT], ana, ben, cho)


@expect_miss("journal/bug-wiped-owner-replaces-place.md")
def test_deleted_place_stays_deleted_after_the_deletion_of_a_new_one(ana, ben, cho):
    """One reader has missed the first deletion, and the other's report is of the second."""
    ana.write_status("on scene")
    write_place(ana, 0, HAZARD, ben, cho)
    write_place(ana, 0, None, cho)
    write_place(ana.wipe(), 0, HELISPOT, ben, cho)
    write_place(ana, 0, None, cho)
    exchange_records(ana, ben)
    exchange_records(ana, cho, ben)
    places = list_places(ben.view_owner(ana))
    assert places in ([], [HAZARD])
    check_limit([len(places)], 0, 1)


@pytest.mark.parametrize("last_version", [SPRING, None])
def test_owner_moves_no_place_whose_successor_it_has_heard(ana, ben, cho, last_version):
    ana.write_status("on scene")
    write_place(ana, 0, HAZARD, ben)
    write_place(ana, 0, last_version, cho)
    write_place(ana.wipe(), 0, HELISPOT)
    ana.merge_records(cho.get_cell(ana, PLACE_KINDS[0]))
    assert_places([HELISPOT], ana.restart(), ben)
    assert_places([HELISPOT, *filter(None, [last_version])], ana, cho, ben)


def test_deletion_of_a_place_that_never_left_erases_no_unseen_one(ana, ben):
    ana.write_status("on scene")
    write_place(ana, 0, HAZARD, ben)
    write_place(ana.wipe(), 0, HELISPOT)
    write_place(ana, 0, None, ben)
    assert_places([HAZARD], ana, ben)


def restore_disk(owner, snapshot, is_known):
    owner.restart(snapshot | ({RESTORED_KEY: msgspec.msgpack.encode(True)} if is_known else {}))


@pytest.mark.parametrize("is_known", [True, False])
def test_deleting_a_restored_place_revives_no_deleted_one(ana, ben, is_known):
    write_place(ana, 0, SPRING, ben)
    snapshot = ana.take_snapshot()
    ana.write_status("lost")
    for place in (None, HAZARD, None):
        write_place(ana, 0, place, ben)
    restore_disk(ana, snapshot, is_known)
    write_place(ana, 0, None, ben)
    assert_places([], ana, ben)


@pytest.mark.parametrize("edit_count", [1, MAX_SENT_STAMP_COUNT + 2])
@pytest.mark.parametrize("is_known", [True, False])
def test_editing_a_restored_place_replaces_no_unseen_one(ana, ben, is_known, edit_count):
    write_place(ana, 0, HAZARD, ben)
    snapshot = ana.take_snapshot()
    ana.write_status("lost")
    for place in (None, SPRING):
        write_place(ana, 0, place, ben)
    restore_disk(ana, snapshot, is_known)
    for index in range(edit_count):
        write_place(ana, 0, edited := HAZARD._replace(note=str(index)), ben)
    assert_places([edited, SPRING], ana, ben)


@pytest.mark.parametrize("is_clock_set", [False, True])
def test_restore_that_keeps_the_place_of_a_wiped_disk_loses_no_unseen_one(ana, ben, is_clock_set):
    """`cellmesh restore` takes the later own cells from the disk that it replaces."""
    ana.write_status("on scene")
    write_place(ana, 0, HAZARD, ben)
    backup, key = ana.take_snapshot(), f"{OWN_KEY_PREFIX}{PLACE_KINDS[0]}"
    ana.boot({}, is_clock_set)
    write_place(ana, 0, HELISPOT)
    restore_disk(ana, backup | {key: ana.take_snapshot()[key]}, is_known=True)
    ben.receive_all(ana)
    assert_places([HAZARD, HELISPOT], ana, ben)


@pytest.mark.parametrize("is_known", [True, False])
def test_restored_owner_moves_no_place_whose_deletion_it_has_heard(ana, ben, cho, is_known):
    write_place(ana, 0, SPRING, ben)
    snapshot = ana.take_snapshot()
    ana.write_status("lost")
    for place in (None, HAZARD):
        write_place(ana, 0, place, ben)
    write_place(ana, 0, None, cho)
    restore_disk(ana, snapshot, is_known)
    write_place(ana, 0, edited := SPRING._replace(note="dry"))
    ana.merge_records(cho.get_cell(ana, PLACE_KINDS[0]))
    assert_places([edited], ana, ben)


def test_owner_moves_a_place_whose_record_has_only_its_first_stamp(ana, ben):
    ana.write_status("on scene")
    write_place(ana, 0, HAZARD, ben)
    write_place(ana.wipe(), 0, HELISPOT, ben)
    records, key = ana.take_snapshot(), f"{OWN_KEY_PREFIX}{PLACE_KINDS[0]}"
    fields = msgspec.msgpack.decode(records[key])[:17]
    assert fields[15] == ana.get_cell(ana, PLACE_KINDS[0]).stamp
    ana.restart(records | {key: msgspec.msgpack.encode(fields)})
    assert_places([HAZARD, HELISPOT], ana, ben)


def test_client_deletes_a_moved_place_for_good(ana, ben, cho):
    ana.write_status("on scene")
    write_place(ana, 3, HAZARD, ben, cho)
    write_place(ana.wipe(), 3, HELISPOT)
    exchange_records(ana, ben)
    assert PLACE_KINDS[0] in ana.view_owner(ana).last_known
    write_place(ana, 0, None)
    assert_places([HELISPOT], ana.restart(), cho, ben)
    write_place(ana.wipe(), 3, HELISPOT)
    assert_places([HELISPOT], ana, cho, ben)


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


@pytest.mark.parametrize("seed", range(150))
def test_random_history_keeps_each_place_that_a_client_has_not_deleted(ana, ben, cho, seed):
    """The client sees only its radio's disk. One reader follows each write, and one may be away."""
    rng, expected, place_id = random.Random(seed), {}, 0
    ana.write_status("on scene")
    ben.receive_all(ana)
    for _ in range(rng.randint(4, 14)):
        cells = {index: ana.get_cell(ana, kind) for index, kind in enumerate(PLACE_KINDS)}
        places = {index: cell and unpack_place(cell.value) for index, cell in cells.items()}
        used_indexes = [index for index, place in places.items() if place]
        if (action := rng.randrange(6)) < 2:
            place_id += 1
            expected[place_id] = HAZARD._replace(place_id=place_id)
            index = rng.choice([index for index, place in places.items() if not place][:2])
            write_place(ana, index, expected[place_id], ben)
        elif action == 2 and used_indexes:
            index = rng.choice(used_indexes)
            del expected[places[index].place_id]
            write_place(ana, index, None, ben)
        elif action == 3:
            exchange_records(ana, ben)
            ana.wipe()
        elif action > 3:
            exchange_records(ana, ben, *[cho][: action - 4])
    exchange_records(ana, ben)
    assert_places(sorted(expected.values()), ana, cho, ben)


def test_checker_reports_a_deleted_place_that_is_moved(start_mesh, monkeypatch):
    move_place = Owner.move_place

    def move_any_place(owner, cell, now_us):
        successor_stamp = owner.get_cell(PLACE_KINDS[4]).stamp
        move_place(owner, cell._replace(value=(pack_place(HAZARD), successor_stamp)), now_us)

    mesh = start_mesh()
    for place in (HAZARD, SPRING):
        mesh.write_cell("ana", PlaceWrite(4, place))
        mesh.advance(60)
    monkeypatch.setattr(Owner, "move_place", move_any_place)
    for action in ("crash", "wipe", "start"):
        mesh.apply_action(action, ["ana"])
    mesh.write_cell("ana", PlaceWrite(4, HELISPOT))
    assert [each.kind for each in mesh.finish().violations] == ["unwritten_value"]

"""A reader whose disk may lack what it has shown withholds a value that its owner has adopted."""

import msgspec
import pytest

from cellmesh.node.writes import StatusWrite
from cellmesh.protocol.context import NEVER_US
from cellmesh.protocol.core.outbox import RESTORED_KEY
from cellmesh.protocol.core.presence import Presence
from cellmesh.protocol.core.records import EMERGENCY, END, IDENTITY, LOSS, POSITION, STATUS
from cellmesh.protocol.core.rows import Form
from cellmesh.protocol.places import PlaceValue, pack_place
from cellmesh.protocol.values import PLACE_KINDS
from tests.support.open_bugs import check_limit, expect_miss


def write_cell(owner, kind, value):
    owner.timeline.advance(40)
    owner.state.write_cell(kind, value, owner.now_us)
    return owner.get_cell(owner, kind)


def read_cells(reader, owner):
    """Return the readable values and the last known ones, by kind."""
    for _ in range(2):
        owner.timeline.advance(30)
        reader.receive_all(owner)
    view = reader.view_owner(owner)
    groups = (view.cells, view.last_known)
    return tuple({kind: each.copy.value for kind, each in cells.items()} for cells in groups)


def adopt_earlier_value(owner, reader, kind, values=("earlier", "later")):
    """Return the reader's disk from before it showed the later value."""
    earlier = write_cell(owner, kind, values[0])
    assert kind in read_cells(reader, owner)[0]
    snapshot = reader.take_snapshot()
    write_cell(owner, kind, values[1])
    reader.receive_all(owner)
    owner.wipe().merge_records(earlier)
    return snapshot


@pytest.mark.parametrize("is_restored", [False, True])
@pytest.mark.parametrize("kind", [STATUS, IDENTITY, PLACE_KINDS[3]])
def test_reader_with_a_lost_disk_withholds_a_guess_until_it_is_written(ana, ben, kind, is_restored):
    earlier, later = (
        pack_place(PlaceValue(index, "hazard", text, "", ((4_500_000, -12_001_000),)))
        if kind in PLACE_KINDS
        else text
        for index, text in enumerate(("earlier", "later"), 1)
    )
    snapshot = adopt_earlier_value(ana, ben, kind, (earlier, later))
    ben.restart(snapshot | {RESTORED_KEY: msgspec.msgpack.encode(True)} if is_restored else {})
    assert read_cells(ben, ana) == ({}, {kind: earlier})
    ana.restart()
    assert read_cells(ben.restart(), ana) == ({}, {kind: earlier})
    write_cell(ana, kind, earlier)
    assert read_cells(ben.restart(), ana) == ({kind: earlier}, {})


def test_reader_that_has_kept_its_disk_shows_a_guess(ana, ben):
    adopt_earlier_value(ana, ben, STATUS)
    ana.receive_all(ben)
    assert read_cells(ben.restart(), ana) == ({STATUS: "later"}, {})


@pytest.mark.parametrize("has_met_mesh", [False, True])
def test_reader_that_was_off_shows_a_guess_if_its_disk_was_in_the_mesh(ana, ben, has_met_mesh):
    if has_met_mesh:
        ben.synchronize_clocks(ana)
    ben.write_status("any sync")
    guess = write_cell(ana, STATUS, "guess")
    ana.wipe().merge_records(guess)
    assert bool(read_cells(ben.restart(), ana)[0]) == has_met_mesh


def test_wiped_reader_withholds_a_guess_after_a_contact_on_a_lagging_clock(ana, ben, cho):
    adopt_earlier_value(ana, ben, STATUS)
    ben.wall_clock_error_s = cho.wall_clock_error_s = -3600
    ben.wipe().synchronize_clocks(cho.wipe())
    assert read_cells(ben, ana) == ({}, {STATUS: "earlier"})


@pytest.mark.parametrize("delay_s", [0, 1])
def test_reader_shows_an_adopted_correction_of_what_it_has_shown(ana, ben, delay_s):
    ana.synchronize_clocks(ben)
    write_cell(ana, STATUS, "at the gat")
    ben.receive_all(ana)
    ana.timeline.advance(delay_s)
    correction = ana.write_status("at the gate")
    ana.wipe().merge_records(correction)
    assert read_cells(ben, ana) == ({STATUS: "at the gate"}, {})


def test_wiped_reader_shows_what_the_owner_has_written_since_its_loss(ana, ben):
    guesses = [write_cell(ana, kind, "guess") for kind in (IDENTITY, PLACE_KINDS[5])]
    ana.wipe()
    for kind in (STATUS, PLACE_KINDS[2], PLACE_KINDS[9]):
        write_cell(ana, kind, "new")
    ana.merge_records(*guesses)
    cells, last_known = read_cells(ben.wipe(), ana)
    assert cells == dict.fromkeys((STATUS, PLACE_KINDS[2], PLACE_KINDS[9]), "new")
    assert last_known == dict.fromkeys((IDENTITY, PLACE_KINDS[5]), "guess")


def test_wiped_reader_shows_an_adopted_call(ana, ben):
    ana.state.write_emergency("trapped", ana.now_us)
    call = ana.get_cell(ana, EMERGENCY)
    ana.wipe().merge_records(call)
    assert read_cells(ben.wipe(), ana) == ({EMERGENCY: call.value}, {})


def test_row_with_a_guess_proves_the_other_cells_once_the_loss_cell_arrives(ana, ben):
    guess = write_cell(ana, IDENTITY, "guess")
    status = write_cell(ana.wipe(), STATUS, "new")
    ana.merge_records(guess)
    ben.wipe().timeline.advance(60)
    ben.synchronize_clocks(ana)
    ben.merge_records(guess, status)
    assert ben.receive_frame(ana, [], [(ana, Form.FULL)])
    assert ben.view_owner(ana).cells == {}
    ben.merge_records(ana.get_cell(ana, LOSS))
    assert list(ben.view_owner(ana).cells) == [STATUS]


def test_shutdown_notice_proves_no_guess(ana, ben):
    adopt_earlier_value(ana, ben, STATUS)
    read_cells(ben.wipe(), ana)
    ben.shown_copies.clear()
    ana.timeline.advance(60)
    ana.state.end_session(ana.now_us)
    assert ben.receive_frame(ana, [ana.get_cell(ana, END)])
    assert ben.view_owner(ana).has_shut_down
    assert ben.shown_copies == []


@expect_miss("journal/bug-earlier-write-wins-after-lost-disk.md")
def test_wiped_reader_does_not_show_a_position_that_its_owner_has_adopted(ana, ben):
    adopt_earlier_value(ana, ben, POSITION, ((1, 1), (2, 2)))
    cells, last_known = read_cells(ben.wipe(), ana)
    assert POSITION in cells | last_known
    check_limit([len(cells)], 0, 1)


@pytest.mark.parametrize("is_owner_wiped", [False, True])
def test_checker_expects_last_known_only_for_a_guess(start_mesh, monkeypatch, is_owner_wiped):
    """Without `is_owner_wiped`, a planted bug makes the reader withhold the status."""
    mesh = start_mesh(duration_s=1500)
    mesh.write_cell("ana", StatusWrite("at the gate"))
    mesh.advance(60)
    for name in ["ana"] * is_owner_wiped + ["ben"]:
        for action in ("crash", "wipe", "start"):
            mesh.apply_action(action, [name])
        if not is_owner_wiped:
            monkeypatch.setattr(Presence, "_compute_withheld_mask", lambda *_: 1 << STATUS)
        mesh.advance(120)
    assert mesh.get_owner("ben", "ana").last_known[STATUS].copy.value == "at the gate"
    assert mesh.read_cell("cho", "ana", STATUS).value == "at the gate"
    result = mesh.finish()
    assert result.violations == []
    is_converged = result.summary["quiet_periods"][-1]["convergence_s"] is not None
    assert (is_converged, not result.stuck_copies) == (is_owner_wiped, is_owner_wiped)


def test_checker_expects_readers_to_show_what_a_wiped_owner_has_written(start_mesh, monkeypatch):
    mesh = start_mesh(duration_s=1500)
    mesh.write_cell("ana", StatusWrite("lost disk"))
    mesh.advance(60)
    for action in ("crash", "wipe", "start"):
        mesh.apply_action(action, ["ana"])
    mesh.write_cell("ana", StatusWrite("before the first contact"))
    monkeypatch.setattr(Presence, "_show_proven_cells", lambda *_: None)
    for action in ("crash", "start"):
        mesh.apply_action(action, ["ben"])
    lags = [each for each in mesh.finish().lags if (each.reader, each.owner) == ("ben", "ana")]
    assert any("status" in each.expected for each in lags)


def plant_withheld_status(monkeypatch, text):
    """Make each reader hold the status `text` and never show it."""
    set_cell = Presence._set_cell

    def set_withheld_cell(self, cell, *arguments):
        if cell.value == text:
            self._revoke_proof(cell)
        set_cell(self, cell, *arguments)
        if cell.value == text:
            self._min_proofs_us[cell.owner, STATUS] = NEVER_US

    monkeypatch.setattr(Presence, "_set_cell", set_withheld_cell)


def apply_actions(mesh, name, *actions):
    for action in actions:
        mesh.apply_action(action, [name])


def is_status_reported_as_withheld(mesh, text):
    mesh.advance(300)
    assert mesh.get_owner("ben", "ana").last_known[STATUS].copy.value == text
    lags = [each for each in mesh.finish().lags if (each.reader, each.owner) == ("ben", "ana")]
    return any("status" in each.expected for each in lags)


@pytest.mark.parametrize("clock_actions", [(), ("clock_unset",)])
def test_checker_expects_a_write_whose_wiped_owner_restarts_before_any_contact(
    start_mesh, monkeypatch, clock_actions
):
    mesh = start_mesh(duration_s=1500)
    mesh.write_cell("ana", StatusWrite("lost disk"))
    mesh.advance(60)
    apply_actions(mesh, "ana", "crash", "wipe", *clock_actions, "start")
    plant_withheld_status(monkeypatch, "new disk")
    mesh.write_cell("ana", StatusWrite("new disk"))
    mesh.advance(1)
    apply_actions(mesh, "ana", "crash", "start")
    assert is_status_reported_as_withheld(mesh, "new disk")


def test_checker_expects_an_adopted_write_at_a_disk_that_is_older(start_mesh, monkeypatch):
    mesh = start_mesh(duration_s=1500)
    mesh.advance(120)
    apply_actions(mesh, "ben", "crash")
    mesh.write_cell("ana", StatusWrite("at the gate"))
    mesh.advance(60)
    apply_actions(mesh, "ana", "crash", "wipe", "start")
    mesh.advance(120)
    plant_withheld_status(monkeypatch, "at the gate")
    apply_actions(mesh, "ben", "start")
    assert is_status_reported_as_withheld(mesh, "at the gate")


@expect_miss("journal/bug-earlier-write-wins-after-lost-disk.md")
def test_wiped_reader_shows_a_restored_place_that_is_older_than_an_adopted_one(ana, ben):
    restored_kind, adopted_kind = PLACE_KINDS[3:5]
    write_cell(ana, restored_kind, "restored")
    ana.synchronize_clocks(ben)
    snapshot = ana.take_snapshot()
    adopted = write_cell(ana, adopted_kind, "adopted")
    ana.restart(snapshot).merge_records(adopted)
    assert list(ana.view_owner(ana).cells) == [restored_kind]
    cells, last_known = read_cells(ben.wipe(), ana)
    assert cells | last_known == {restored_kind: "restored", adopted_kind: "adopted"}
    assert adopted_kind in last_known
    check_limit([len(last_known)], 1, 2)

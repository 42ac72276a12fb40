"""A reader that returns after an owner's gone report gets its last position with its status."""

import pytest

from cellmesh.node.writes import PositionWrite, StatusWrite
from cellmesh.protocol.cells.rows import POSITION, TICK_US, Form
from cellmesh.protocol.context import DISTANT_PAST_US, SECOND_US
from cellmesh.protocol.entries import CellWrite
from cellmesh.protocol.interface import OwnerState


@pytest.mark.parametrize("restart_count", [0, 1])
def test_returning_reader_shows_the_last_position(start_mesh, restart_count):
    mesh, copies = start_mesh(duration_s=2400), []
    mesh.get_host("ben").effects_observer = lambda _, effects: copies.extend(effects.shown_copies)
    mesh.apply_action("partition", ["ben"])
    for action in ("crash", "start") * restart_count:
        mesh.apply_action(action, ["ben"])
    mesh.advance(75)
    position = mesh.write_cell("ana", PositionWrite(39.375, -121.02))
    status = mesh.write_cell("ana", StatusWrite("need help"))
    mesh.advance(120)
    mesh.apply_action("crash", ["ana"])
    mesh.advance(1000)
    mesh.apply_action("heal")
    mesh.advance(900)
    assert (status in copies, position in copies) == (True, True)


def start_reader_after_crew_dies(start_mesh, holder, delay_s=960):
    """Return the mesh, and a function that lists the owners whose last position "ben" lacks."""
    owners = [f"radio-{index}" for index in range(12)]
    mesh = start_mesh(("ben", "cho", *owners), duration_s=6000)
    mesh.apply_action("crash", ["ben"])
    copies = {owner: mesh.write_cell(owner, PositionWrite(45.003, -120.002)) for owner in owners}
    mesh.wait_until(
        lambda: all(mesh.read_cell(holder, name, POSITION) == copies[name] for name in owners), 600
    )
    mesh.apply_action("crash", ["ridge", "cho", *owners])
    mesh.apply_action("start", [holder])
    mesh.advance(delay_s)
    mesh.apply_action("start", ["ben"])
    return mesh, lambda: [
        name
        for name in owners
        if copies[name]
        not in [cell.copy for cell in mesh.get_owner("ben", name).last_known.values()]
    ]


def test_repeater_publishes_one_position_per_interval_after_most_radios_die(start_mesh):
    mesh, list_missing_owners = start_reader_after_crew_dies(start_mesh, "ridge")
    interval_s = mesh.get_node("ridge")._state.replica.catch_up_us / 2 / SECOND_US
    # 2 more intervals to rejoin, 1 for the first position to become due, 1 for the last to spread.
    mesh.advance((len(list_missing_owners()) + 4) * interval_s)
    assert list_missing_owners() == []


@pytest.mark.parametrize("holder", ["ridge", "cho"])
def test_positions_of_a_dead_crew_reach_a_returning_reader_in_ten_minutes(start_mesh, holder):
    mesh, list_missing_owners = start_reader_after_crew_dies(start_mesh, holder)
    mesh.advance(600)
    assert list_missing_owners() == []


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bug-dead-crew-positions-are-slow.md"
)
@pytest.mark.parametrize("holder", ["ridge", "cho"])
def test_positions_reach_a_reader_that_returns_before_the_gone_reports(start_mesh, holder):
    mesh, list_missing_owners = start_reader_after_crew_dies(start_mesh, holder, delay_s=300)
    mesh.advance(600)
    assert list_missing_owners() == []


def test_pair_out_of_range_publishes_few_positions_of_gone_owners(start_mesh):
    owners = [f"radio-{index}" for index in range(12)]
    mesh = start_mesh(("ben", "cho", *owners), duration_s=3000)
    mesh.apply_action("partition", ["ben", "cho"])
    mesh.advance(1800)
    keys = mesh.get_node("ben")._state.store.entries
    assert sum(key[::2] == ("cell", POSITION) for key in keys) <= 1


def test_isolated_node_publishes_no_position(start_mesh):
    mesh = start_mesh(duration_s=2000)
    mesh.apply_action("partition", ["ben"])
    mesh.advance(1500)
    mesh.apply_action("heal")
    mesh.advance(400)
    keys = mesh.get_node("ben")._state.store.entries
    assert [key[1] for key in keys if key[::2] == ("cell", POSITION)] == [mesh.get_index("ben")]


def test_position_entry_is_no_evidence_of_its_owner(ana, ben):
    """The mesh clock may have stood still since the position's tick."""
    address, replica = ana.session.owner, ben.state.replica
    ben.merge_entries(ana.session)
    expected = ana.state.owner.write_position(10 * TICK_US, 45, -120)
    cell, ben.now_us = ana.state.owner.cells[POSITION], 400 * SECOND_US
    write = CellWrite(ana.session, POSITION, *cell, cell.sequence)
    ben.merge_entries(write, created_us=DISTANT_PAST_US)
    replica.expire_owners(ben.now_us)
    view = replica.get_cells(address, ben.now_us)[POSITION]
    assert (view.copy, view.value_age_us) == (expected, ben.now_us)
    assert {ben.state.get_row(address, form, ben.now_us).tick for form in Form} == {0}
    replica.expire_owners(900 * SECOND_US)
    assert replica.get_state(address) is OwnerState.GONE


@pytest.mark.parametrize(
    "has_rejoined",
    [
        True,
        pytest.param(
            False,
            marks=pytest.mark.xfail(
                strict=True,
                raises=AssertionError,
                reason="journal/bug-wiped-owner-last-position.md",
            ),
        ),
    ],
)
def test_last_position_of_a_wiped_owner_reaches_its_reader(ana, ben, has_rejoined):
    address, replica = ana.session.owner, ben.state.replica
    ana.state.owner.write_position(10 * TICK_US, 45, -120)
    ben.now_us = 10 * TICK_US
    ben.merge_entries(lost_session := ana.session)
    ben.state.merge_rows([ana.state.get_row(address, Form.FULL, ben.now_us)], ben.now_us)
    ana = ana.boot_successor({})
    expected = ana.state.owner.write_position(0, 45.01, -120).value
    ana.state.owner.end_session(0)
    ben.now_us = 20 * TICK_US
    if has_rejoined:
        ana.clock.advance_to(ben.now_us, 0)
        ana.state.owner.note_clock_jump(0)
        ana.merge_entries(lost_session)
    ben.merge_entries(ana.state.store.get_entry(("end", address)), created_us=ben.now_us)
    copies = replica.list_unverified_copies(address, ben.now_us)
    shown = replica.records[address].shown_cells[POSITION]
    assert shown.cell == ana.state.owner.cells[POSITION] or expected in [c.value for c in copies]


@pytest.mark.parametrize("arrival_s", [10, 200, 1000], ids=["early", "overdue", "gone"])
def test_unverified_position_survives_a_restart_of_its_reader(ana, ben, arrival_s):
    address = ana.session.owner

    def list_copies(reader, now_us):
        return reader.state.replica.list_unverified_copies(address, now_us)

    ana.state.owner.write_position(0, 45, -120)
    ben.merge_entries(ana.session)
    ben.state.merge_rows([ana.state.get_row(address, Form.FULL, 0)], ben.now_us)
    expected = ana.state.owner.write_position(TICK_US, 45.01, -120)
    ben = ben.boot_successor()
    ben.clock.advance_to(10 * TICK_US, 0)
    for now_us in range(0, 1100 * SECOND_US, SECOND_US):
        if now_us == arrival_s * SECOND_US:
            ben.state.merge_rows([ana.state.get_row(address, Form.FIX, TICK_US)], now_us)
        if now_us >= ben.state.replica.next_expiry_us:
            ben.state.replica.expire_owners(now_us)
        if expected in list_copies(ben, now_us):
            break
    assert list_copies(ben, now_us) == [expected]
    ben = ben.boot_successor()
    ben.state.replica.expire_owners(200 * SECOND_US)
    assert list_copies(ben, 200 * SECOND_US) == [expected]

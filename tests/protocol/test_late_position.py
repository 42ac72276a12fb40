"""A reader that returns after an owner's gone report gets its last position with its status."""

import pytest

from cellmesh.node.writes import PositionWrite, StatusWrite
from cellmesh.protocol.core.records import END
from cellmesh.protocol.core.rows import Form
from cellmesh.protocol.interface import OwnerState
from cellmesh.protocol.values import CellKind


@pytest.mark.parametrize("restart_count", [0, 1])
def test_returning_reader_gets_the_last_position(start_mesh, restart_count):
    mesh = start_mesh(duration_s=2400)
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
    copies = [cell.copy for cell in mesh.get_owner("ben", "ana").last_known.values()]
    assert (status in copies, position in copies) == (True, True)


def start_reader_after_crew_dies(start_mesh, holder, delay_s=960):
    """Return the mesh, and a function that lists the owners whose last position "ben" lacks."""
    owners = [f"radio-{index}" for index in range(12)]
    mesh = start_mesh(("ben", "cho", *owners), duration_s=6000)
    mesh.apply_action("crash", ["ben"])
    copies = {owner: mesh.write_cell(owner, PositionWrite(45.003, -120.002)) for owner in owners}
    mesh.wait_until(
        lambda: all(
            mesh.read_cell(holder, name, CellKind.POSITION) == copies[name] for name in owners
        ),
        600,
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


@pytest.mark.parametrize("holder", ["ridge", "cho"])
def test_positions_of_a_dead_crew_reach_a_returning_reader_in_ten_minutes(start_mesh, holder):
    mesh, list_missing_owners = start_reader_after_crew_dies(start_mesh, holder)
    mesh.advance(600)
    assert list_missing_owners() == []


@pytest.mark.parametrize("holder", ["ridge", "cho"])
def test_positions_reach_a_reader_that_returns_before_the_gone_reports(start_mesh, holder):
    mesh, list_missing_owners = start_reader_after_crew_dies(start_mesh, holder, delay_s=300)
    mesh.advance(600)
    assert list_missing_owners() == []


@pytest.mark.parametrize(
    ("has_rejoined", "has_wall_clock"), [(True, True), (True, False), (False, True)]
)
def test_last_position_of_a_wiped_owner_reaches_its_reader(
    ana, ben, timeline, has_rejoined, has_wall_clock
):
    timeline.advance(300)
    ana.write_position(45)
    ben.receive_all(ana)
    ana.wall_clock_error_s = 0 if has_wall_clock else None
    expected = ana.wipe().write_position(45.01).value
    ana.state.end_session(ana.now_us)
    timeline.advance(20)
    if has_rejoined:
        ana.synchronize_clocks(ben)
    ben.merge_records(ana.get_cell(ana, END), age_s=21)
    view = ben.view_owner(ana)
    assert (view.state, view.last_known[CellKind.POSITION].copy.value) == (
        OwnerState.GONE,
        expected,
    )


@pytest.mark.parametrize("arrival_s", [10, 200, 1000], ids=["early", "overdue", "gone"])
def test_position_from_before_the_readers_boot_is_last_known_across_a_restart(
    ana, ben, timeline, arrival_s
):
    ana.write_position(45)
    ben.receive_all(ana)
    timeline.advance(30)
    expected = ana.write_position(45.01)
    row = ana.state.get_row(ana.address, Form.FIX, ana.now_us)
    ben.restart()
    timeline.advance(arrival_s)
    ben.state.merge_rows([row], ben.now_us)
    for _ in range(2):
        view = ben.view_owner(ana)
        assert (view.cells, view.last_known[CellKind.POSITION].copy) == ({}, expected)
        ben.restart()


CREW = ["ben", "cho", "dee", "eve", "fay", "gus"]


@pytest.mark.parametrize("owner", CREW[:3])
def test_returning_radio_brings_the_last_position_of_a_dead_one(start_mesh, owner):
    mesh = start_mesh(["ana", "abe", *CREW], duration_s=1500)
    mesh.apply_action("partition", CREW)
    mesh.advance(600)
    mesh.write_cell(owner, PositionWrite(45.04, -120))
    expected = mesh.read_cell(owner, owner, CellKind.POSITION)
    mesh.advance(60)
    mesh.apply_action("crash", [owner])
    mesh.advance(30)
    others = [name for name in CREW if name != owner]
    holder = next(name for name in others if mesh.get_node(name)._gossip.relay is None)
    assert mesh.read_cell(holder, owner, CellKind.POSITION) == expected
    mesh.apply_action("crash", [name for name in others if name != holder])
    mesh.apply_action("heal")
    mesh.wait_until(lambda: mesh.read_cell("ana", owner, CellKind.POSITION) == expected, 120)


def test_returning_radio_vouches_for_the_unchanged_position_of_a_dead_one(start_mesh):
    mesh, owner = start_mesh(["ana", "abe", *CREW], duration_s=1500), CREW[0]
    expected = mesh.read_cell(owner, owner, CellKind.POSITION)
    mesh.apply_action("partition", CREW)
    mesh.advance(840)
    mesh.write_cell(owner, StatusWrite("need help"))
    mesh.advance(60)
    mesh.apply_action("crash", [owner])
    mesh.advance(30)
    holder = next(name for name in CREW[1:] if mesh.get_node(name)._gossip.relay is None)
    mesh.apply_action("crash", [name for name in CREW[1:] if name != holder])
    assert mesh.read_cell("ana", owner, CellKind.POSITION) is None
    mesh.apply_action("heal")
    mesh.wait_until(lambda: mesh.read_cell("ana", owner, CellKind.POSITION) == expected, 240)

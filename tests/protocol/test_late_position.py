"""A reader that returns after an owner's gone report gets its last position with its status."""

import pytest

from cellmesh.node.writes import PositionWrite, StatusWrite
from cellmesh.protocol.values import CellKind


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


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bug-dead-crew-positions-are-slow.md"
)
@pytest.mark.parametrize("holder", ["ridge", "cho"])
def test_positions_reach_a_reader_that_returns_before_the_gone_reports(start_mesh, holder):
    mesh, list_missing_owners = start_reader_after_crew_dies(start_mesh, holder, delay_s=300)
    mesh.advance(600)
    assert list_missing_owners() == []

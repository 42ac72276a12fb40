"""A reader that returns after an owner's gone report gets its last position with its status."""

import pytest

from cellmesh.node.writes import PositionWrite, StatusWrite

OPEN_BUG = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bug-late-status-without-position.md"
)


@pytest.mark.parametrize("restart_count", [0, pytest.param(1, marks=OPEN_BUG)])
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

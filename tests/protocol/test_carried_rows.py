"""What a radio that does not relay does about owners that have stopped."""

import pytest

from cellmesh.node.writes import PositionWrite, StatusWrite
from cellmesh.protocol.cells.replica import GONE_TIMEOUT_US
from cellmesh.protocol.entries import Session, SessionEnd
from cellmesh.protocol.gossip.repair import Repair
from cellmesh.protocol.values import CellKind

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


@pytest.mark.parametrize("now_us", [0, 2 * GONE_TIMEOUT_US])
def test_last_status_of_an_unknown_walk_in_is_requested_only_until_the_gone_timeout(ana, now_us):
    ana.merge_entries(SessionEnd(Session(40, 1, 1000), None, None, (0, 1)))
    ana.state.replica.incomplete_owners.clear()
    repair = Repair(ana.context, ana.grid, ana.state, lambda *_: None)
    repair.retry_requests(now_us)
    assert repair.has_requests() == (now_us < GONE_TIMEOUT_US)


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

"""The limits that docs/guarantees.md states for a replay to a node that has just restarted."""

from cellmesh.node.writes import StatusWrite
from cellmesh.protocol.interface import OwnerState
from cellmesh.protocol.values import CellKind
from tests.support.inbox import read_texts


def record_then_restart_reader(start_mesh, is_owner_dead):
    """Replay to "ben" all frames from the time at which the status of "ana" was "old"."""
    mesh = start_mesh(duration_s=3000)
    frames = mesh.capture_frames()
    for action in ("crash", "start"):  # A new session sends whole rows.
        mesh.apply_action(action, ["ana"])
    mesh.write_cell("ana", StatusWrite("old"))
    mesh.send_message("ana", "#all", "once")
    mesh.advance(120)
    mesh.capture_frames()
    mesh.write_cell("ana", StatusWrite("new"))
    mesh.advance(120)
    if is_owner_dead:
        mesh.apply_action("crash", ["ana"])
        mesh.advance(1000)
    for action in ("crash", "start"):
        mesh.apply_action(action, ["ben"])
    mesh.advance(0.1)
    mesh.apply_action("partition", ["ben"])
    mesh.advance(60)
    for frame in frames:
        mesh.inject_frame("ben", frame.payload)
        mesh.advance(0.5)
    assert mesh.read_cell("ben", "ana", CellKind.STATUS).value == "old"
    mesh.apply_action("heal")
    return mesh


def test_replayed_value_yields_to_the_current_one_and_repeats_no_message(start_mesh):
    mesh = record_then_restart_reader(start_mesh, is_owner_dead=False)
    mesh.wait_until(lambda: mesh.read_cell("ben", "ana", CellKind.STATUS).value == "new", 120)
    assert mesh.read_cell("cho", "ana", CellKind.STATUS).value == "new"
    assert read_texts(mesh, "ben") == ["once"]


def test_dead_owner_that_a_replay_revived_is_gone_again_after_the_timeout(start_mesh):
    mesh = record_then_restart_reader(start_mesh, is_owner_dead=True)
    mesh.advance(930 + 120)
    states = {mesh.get_owner(reader, "ana").state for reader in ("ridge", "ben", "cho")}
    assert states == {OwnerState.GONE}

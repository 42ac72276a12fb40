"""The limits that docs/guarantees.md states for a replay to a node that has just restarted."""

import pytest

from cellmesh.node.writes import StatusWrite
from cellmesh.protocol.interface import OwnerState
from cellmesh.protocol.values import CellKind
from tests.support.inbox import read_texts

DISK_ACTIONS = [(), ("wipe",), ("wipe", "clock_unset")]


def record_then_restart_reader(start_mesh, is_owner_dead, disk_actions):
    """Replay to "ben" all frames from the time at which the status of "ana" was "old"."""
    mesh = start_mesh(duration_s=3000)
    frames = mesh.capture_frames()
    for action in ("crash", "start"):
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
    mesh.apply_action("partition", ["ben"])  # First, or a live frame could set its new clock.
    for action in ("crash", *disk_actions, "start"):
        mesh.apply_action(action, ["ben"])
    mesh.advance(60)
    offset_us = mesh.now_us - frames[0].start_us
    for frame in frames:  # At their original intervals, so that none is of a past slot.
        mesh.advance_to(frame.end_us + offset_us)
        mesh.inject_frame("ben", frame.payload)
    copy = mesh.read_cell("ben", "ana", CellKind.STATUS)
    # Only a node that has neither a stored mesh clock nor a wall clock accepts the replay.
    assert (copy and copy.value) == ("old" if "clock_unset" in disk_actions else None)
    mesh.apply_action("heal")
    return mesh


@pytest.mark.parametrize("disk_actions", DISK_ACTIONS, ids=str)
def test_replayed_value_yields_to_the_current_one_and_repeats_no_message(start_mesh, disk_actions):
    mesh = record_then_restart_reader(start_mesh, is_owner_dead=False, disk_actions=disk_actions)
    expected = mesh.read_cell("cho", "ana", CellKind.STATUS)
    assert expected.value == "new"
    mesh.wait_until(
        lambda: (
            mesh.read_cell("ben", "ana", CellKind.STATUS) == expected and read_texts(mesh, "ben")
        ),
        120,
    )
    mesh.advance(60)
    assert read_texts(mesh, "ben") == ["once"]


@pytest.mark.parametrize("disk_actions", DISK_ACTIONS, ids=str)
def test_dead_owner_that_a_replay_revived_is_gone_again_after_the_timeout(start_mesh, disk_actions):
    mesh = record_then_restart_reader(start_mesh, is_owner_dead=True, disk_actions=disk_actions)
    mesh.advance(930 + 120)
    states = {mesh.get_owner(reader, "ana").state for reader in ("ridge", "ben", "cho")}
    assert states == {OwnerState.GONE}

"""A reader that misses the first sends of a shutdown notice still reports it in time."""

from cellmesh.protocol.context import SECOND_US
from cellmesh.protocol.entries import SessionEnd
from cellmesh.protocol.gossip.repair import Repair
from cellmesh.protocol.interface import OwnerState
from tests.protocol.test_last_status import list_entry_types
from tests.support.frame_loss import drop_frames
from tests.support.small_mesh import wait_for_non_relay


def test_notice_is_repeated_without_repair(start_mesh, monkeypatch):
    mesh = start_mesh()
    reader = wait_for_non_relay(mesh, ("ben", "cho"))
    monkeypatch.setattr(Repair, "receive_digest", lambda *arguments: None)
    loss_end_us = mesh.now_us + 70 * SECOND_US
    drop_frames(
        monkeypatch,
        lambda frame, _: mesh.now_us < loss_end_us and SessionEnd in list_entry_types(frame),
        mesh.get_index(reader),
    )
    mesh.apply_action("loss", value=0)
    mesh.apply_action("shutdown", ["ana"])
    mesh.advance(120)
    assert mesh.get_owner(reader, "ana").state is OwnerState.GONE

"""A reader that misses the first sends of a shutdown notice still reports it in time."""

from cellmesh.protocol.context import SECOND_US
from cellmesh.protocol.entries import SessionEnd
from cellmesh.protocol.gossip.repair import Repair
from cellmesh.protocol.interface import OwnerState
from tests.protocol.test_last_status import list_entry_types
from tests.support.frame_loss import drop_frames


def test_notice_is_repeated_without_repair(start_mesh, monkeypatch):
    mesh = start_mesh()
    reader = next(each for each in ("ben", "cho") if mesh.get_node(each)._gossip.relay is None)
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

"""Receipts, requests and shutdown notices on their way to a relay."""

import pytest

from cellmesh.protocol.interface import OwnerState, WriteState
from tests.support.inbox import read_texts


def are_delivered(mesh, message_ids):
    return set(map(mesh.get_message_state, message_ids)) == {WriteState.DELIVERED}


def test_radio_that_leaves_the_range_keeps_its_receipts(start_mesh):
    mesh = start_mesh(duration_s=2000)
    for receiver in ("ridge", "ana", "cho"):
        mesh.set_link_blocked("ben", receiver, True)
    message_ids = [mesh.send_message("ana", "ben", f"order {index}") for index in range(20)]
    mesh.wait_until(lambda: len(read_texts(mesh, "ben")) == len(message_ids), 300)
    mesh.apply_action("partition", ["ben"])
    for receiver in ("ridge", "ana", "cho"):
        mesh.set_link_blocked("ben", receiver, False)
    mesh.advance(600)
    mesh.apply_action("heal")
    mesh.wait_until(lambda: are_delivered(mesh, message_ids), 120)


def test_radios_that_stop_together_are_all_reported_gone(start_mesh):
    crew = [f"crew-{index}" for index in range(10)]
    mesh = start_mesh(["coordinator", *crew])
    mesh.apply_action("shutdown", crew)
    mesh.advance(120)
    assert {mesh.get_owner("coordinator", each).state for each in crew} == {OwnerState.GONE}


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="A radio stops after 30 s, even if no node has its notice.",
)
def test_shutdown_is_reported_although_all_frames_of_30_s_are_lost(start_mesh):
    mesh = start_mesh()
    mesh.apply_action("partition", ["ana"])
    mesh.apply_action("shutdown", ["ana"])
    mesh.advance(30)
    mesh.apply_action("heal")
    mesh.advance(120)
    assert mesh.get_owner("ben", "ana").state is OwnerState.GONE

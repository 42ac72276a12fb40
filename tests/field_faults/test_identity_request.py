"""A reader cannot decrypt a walk-in's direct message without that walk-in's identity."""

import pytest

from cellmesh.protocol.core.gaps import IDENTITY_NUMBERS, MissingMessages
from cellmesh.protocol.core.records import MEMBER
from cellmesh.protocol.interface import WriteState
from cellmesh.protocol.wire.frames import Filter, Fragment, Update
from tests.support.frame_loss import drop_frames, list_cell_kinds
from tests.support.inbox import read_texts


def may_have_identity(frame, _):
    contents = (item.content for item in frame.items if isinstance(item, Update))
    return MEMBER in list_cell_kinds(frame) or Fragment in map(type, contents)


@pytest.mark.parametrize("is_restarted", [False, True])
def test_reader_requests_the_identity_of_a_walk_in_sender(start_mesh, monkeypatch, is_restarted):
    """All filters are lost, so that only a request can repair the identity that ben has missed."""
    mesh = start_mesh(walk_in_names=["dee"], duration_s=1500)
    requests = []

    def has_filter(frame, _):
        requests.extend(item for item in frame.items if isinstance(item, MissingMessages))
        return any(isinstance(item, Filter) for item in frame.items)

    drop_frames(monkeypatch, has_filter)
    with monkeypatch.context() as patch:
        drop_frames(patch, may_have_identity, mesh.get_index("ben"))
        mesh.apply_action("start", ["dee"])
        mesh.wait_until(lambda: mesh.get_owner("ridge", "dee"), 120)
        mesh.advance(120)
        message_id = mesh.send_message("dee", "ben", "need water")
        mesh.advance(60)
        assert mesh.get_message_state(message_id) is WriteState.ACKNOWLEDGED
        assert mesh.get_owner("ben", "dee") is None
        assert mesh.read_inbox("ben") == []
        if is_restarted:
            mesh.apply_action("crash", ["ben"])
            mesh.apply_action("start", ["ben"])
    mesh.wait_until(lambda: mesh.get_message_state(message_id) is WriteState.DELIVERED, 180)
    assert MissingMessages(message_id.sender, IDENTITY_NUMBERS, None) in requests
    requests.clear()
    assert mesh.finish().violations == []
    assert requests == []
    assert read_texts(mesh, "ben") == ["need water"]
    assert len(mesh.read_inbox("ben")) == 1

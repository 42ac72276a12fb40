"""A relay that shuts down has few turns left, so its notice waits for nothing routine."""

from cellmesh.protocol.core.records import is_end
from cellmesh.protocol.sync.framing import Framer
from cellmesh.protocol.wire.frames import Fragment, Update


def test_first_turn_after_a_shutdown_has_the_notice_beside_a_backlog(start_mesh, monkeypatch):
    mesh, turns = start_mesh(), []
    create_transmission = Framer.create_transmission

    def record_turn(framer, frame, *arguments):
        origin, items = frame.body.origin, frame.body.items
        if origin.is_turn and origin.sender == mesh.get_index("ridge"):
            turns.append([each.content for each in items if isinstance(each, Update)])
        return create_transmission(framer, frame, *arguments)

    for index in range(30):
        mesh.send_message("ridge", "ana", f"{index} 火水山 " * 12)
    mesh.advance(20)
    monkeypatch.setattr(Framer, "create_transmission", record_turn)
    mesh.apply_action("shutdown", ["ridge"])
    mesh.wait_until(lambda: turns, 29)
    assert any(not isinstance(each, Fragment) and is_end(each) for each in turns[0])
    mesh.wait_until(lambda: mesh.get_owner("ben", "ridge").has_shut_down, 120)

"""A radio that relays under a repeater, and has no child, leaves the messages to the repeater."""

from cellmesh.protocol.core.records import Message
from cellmesh.protocol.wire.frames import Update
from tests.support.frame_loss import drop_frames
from tests.support.inbox import read_texts

RADIO_NAMES = ("ana", "ben", "cho")


def get_partner(mesh):
    return mesh.get_node("ridge")._gossip._backbone.route.parent


def test_partner_acknowledges_the_messages_of_its_repeater_and_repeats_none(
    start_mesh, monkeypatch
):
    mesh, senders = start_mesh(RADIO_NAMES), set()
    ridge, partner = mesh.get_node("ridge"), get_partner(mesh)

    def record_sender(frame, _):
        contents = (item.content for item in frame.items if isinstance(item, Update))
        if frame.origin.is_turn and Message in map(type, contents):
            senders.add(frame.origin.sender)

    # A leaf passes on a record from a window, and the frames of other radios may have requests.
    drop_frames(
        monkeypatch, lambda frame, _: frame.origin.sender or not frame.origin.is_turn, partner
    )
    drop_frames(monkeypatch, record_sender)
    for index in range(10):
        mesh.send_message("ridge", "#all", f"order {index}")
    mesh.wait_until(lambda: not ridge._state.unacknowledged, 120)
    assert senders & {0, partner} == {0}


def test_child_of_a_partner_gets_the_messages_of_the_repeater(start_mesh):
    mesh = start_mesh(RADIO_NAMES, duration_s=1500)
    partner = get_partner(mesh)
    child, other = {1, 2, 3} - {partner}
    mesh.apply_action("crash", [other])
    for link in ((0, child), (child, 0)):
        mesh.set_link_blocked(*link, True)
    mesh.advance(300)
    assert not mesh.get_node(partner)._gossip.relay.is_leaf
    mesh.send_message("ridge", "#all", "wind shift")
    mesh.wait_until(lambda: read_texts(mesh, child) == ["wind shift"], 45)

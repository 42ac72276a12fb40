"""A radio whose frames reach only radios that do not relay is not reported gone."""

from cellmesh.protocol.access.slots import SlotKind
from cellmesh.protocol.gossip.engine import Gossip
from cellmesh.protocol.interface import OwnerState
from cellmesh.protocol.provisioning import MAX_NODE_COUNT
from cellmesh.protocol.wire.envelope import LOW_SLOT_BITS
from tests.support.frame_loss import drop_frames
from tests.support.valley import generate_valley, list_nodes, start_valley


def test_neighbours_keep_an_unheard_radio_alive_until_it_crashes(monkeypatch):
    mesh = start_valley(generate_valley(20, 2, duration_s=3000), settling_time_s=200)
    reader = list_nodes(mesh, is_repeater=True)[0]
    owner = list_nodes(mesh, is_repeater=False)[-1]  # No successor repeats its rows.
    receive_frame = Gossip.receive_frame

    def receive_unless_relaying(gossip, arrival_us, payload, *arguments):
        sender = (int.from_bytes(payload[:2]) >> LOW_SLOT_BITS) % MAX_NODE_COUNT
        is_lost = sender == owner and gossip.relay is not None
        return not is_lost and receive_frame(gossip, arrival_us, payload, *arguments)

    monkeypatch.setattr(Gossip, "receive_frame", receive_unless_relaying)
    for _ in range(25):
        mesh.advance(60)
        assert mesh.get_owner(reader, owner).state is OwnerState.ALIVE
    mesh.apply_action("crash", [owner])
    mesh.advance(930)
    assert mesh.get_owner(reader, owner).state is OwnerState.GONE


def test_relay_whose_turns_are_lost_keeps_its_subtree_alive(start_mesh, monkeypatch):
    chain = ["ridge", "ana", "ben", "cho", "dev"]
    mesh = start_mesh(chain[1:], duration_s=3000)
    for sender_index, sender in enumerate(chain):
        for receiver_index, receiver in enumerate(chain):
            if abs(sender_index - receiver_index) > 1:
                mesh.set_link_blocked(sender, receiver, True)
    drop_frames(
        monkeypatch,
        lambda frame, grid: grid.get_kind(frame.slot) is SlotKind.TURN,
        mesh.get_index("ridge"),
    )
    for _ in range(25):
        mesh.advance(60)
        assert mesh.get_owner("ridge", "dev").state is OwnerState.ALIVE
    mesh.apply_action("crash", ["dev"])
    mesh.advance(930)
    assert mesh.get_owner("ridge", "dev").state is OwnerState.GONE

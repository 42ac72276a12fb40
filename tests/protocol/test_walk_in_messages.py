"""A walk-in's message is of use to its readers only together with the walk-in's identity."""

from cellmesh.protocol.access.slots import SlotKind
from cellmesh.protocol.cells.rows import Form
from cellmesh.protocol.context import DISTANT_PAST_US
from cellmesh.protocol.effects import MessageAcknowledged
from cellmesh.protocol.entries import WalkIn
from cellmesh.protocol.wire.envelope import HeaderForm
from cellmesh.protocol.wire.frames import Update
from tests.support.detached_node import DetachedNode
from tests.support.inbox import read_texts
from tests.support.inbox_events import skip_gap
from tests.support.protocol_stack import ProtocolStack


def test_message_is_acknowledged_only_once_another_node_holds_the_identity(provisionings):
    dee = ProtocolStack(provisionings["dee"])
    message = dee.send_message("ben", "help")
    dee.state.acknowledge_entry(message)
    assert dee.take_events() == []
    assert message.key not in dee.state.unacknowledged_entries
    dee.state.acknowledge_entry(WalkIn(dee.context.member))
    assert dee.take_events() == [MessageAcknowledged(message.id)]


def test_requested_identity_goes_before_unsent_rows(start_mesh):
    mesh = start_mesh([f"radio-{index}" for index in range(40)], ["dee"])
    ridge, sent_count = DetachedNode(mesh, "ridge"), 0
    identity, gossip = WalkIn(mesh.get_host("dee").provisioning.member), ridge.node._gossip
    gossip.relay.queue.set_peers(set(), relay_count=10)
    for first_slot in range(1000, 1040):
        gossip.relay.rows._lags = [[1.0] * 1024 for _ in Form]
        gossip.relay.queue.request_item(identity, DISTANT_PAST_US, 1, ridge.now_us)
        slot = gossip.grid.find_slot(SlotKind.TURN, first_slot)
        body = gossip._envelope.create_body(HeaderForm.SHORT, slot)
        gossip.relay.fill_turn(body, slot, False, ridge.now_us)
        sent_count += any(type(item) is Update and item.content == identity for item in body.items)
    assert sent_count > 30


def test_message_to_a_channel_of_walk_ins_arrives_after_its_holders_restart(start_mesh):
    mesh = start_mesh(["ana"], ["dee", "eve", "fay"], 1800, walk_in_channels=["#aid"])
    mesh.apply_action("start", ["dee", "eve", "fay"])
    mesh.advance(120)
    holders = ["dee", "eve"]
    mesh.apply_action("partition", holders)
    mesh.send_message("dee", "#aid", "help")
    mesh.advance(180)
    assert read_texts(mesh, "eve") == ["help"]
    mesh.apply_action("crash", holders)
    mesh.apply_action("heal")
    mesh.apply_action("start", holders)
    mesh.wait_until(lambda: read_texts(mesh, "fay") == ["help"], 120)


def test_key_of_a_delivered_message_survives_a_restart_of_the_reader(ben, provisionings):
    dee = ProtocolStack(provisionings["dee"])
    ben.merge_entries(dee.send_message("ben", "with the key"))
    assert skip_gap(ben, dee) == ["with the key"]
    ben = ben.boot_successor()
    dee.state.acknowledge_entry(WalkIn(dee.context.member))
    ben.merge_entries(dee.send_message("ben", "without the key"))
    assert skip_gap(ben, dee) == ["without the key"]

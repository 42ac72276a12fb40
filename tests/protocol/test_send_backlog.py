"""A sender with many pending messages gets turns, and relays spend their turns on those."""

import pytest

from cellmesh.protocol.access.slots import SlotKind
from cellmesh.protocol.access.turns import MAX_SPARSE_COUNT
from cellmesh.protocol.context import DISTANT_PAST_US
from cellmesh.protocol.provisioning import ADDRESS_BITS
from cellmesh.protocol.store import Scope
from cellmesh.protocol.wire.envelope import HeaderForm
from tests.support.detached_node import DetachedNode
from tests.support.protocol_stack import ProtocolStack
from tests.support.raw_text import create_raw_text

TRIAL_COUNT = 200


@pytest.mark.parametrize(
    ("repeater_count", "message_count", "expected_count"),
    [
        (MAX_SPARSE_COUNT - 1, 100, TRIAL_COUNT),
        (MAX_SPARSE_COUNT - 1, 7, 0),
        (MAX_SPARSE_COUNT, 100, 0),
    ],
)
def test_relaying_radio_does_not_deny_a_sender_its_lease(
    start_mesh, monkeypatch, repeater_count, message_count, expected_count
):
    ana = DetachedNode(start_mesh(), "ana")
    gossip, relays = ana.node._gossip, dict.fromkeys(range(repeater_count + 1))
    monkeypatch.setattr(gossip.grid, "repeaters", list(range(repeater_count)))
    monkeypatch.setattr(gossip._neighbours, "list_relays", lambda _: relays)
    monkeypatch.setattr(gossip._turns, "list_free_colours", lambda _: [0])
    for number in range(message_count):
        ana.node.send_message(ana.now_us, "#all", str(number))
    assert sum(gossip._draw_lease(ana.now_us) for _ in range(TRIAL_COUNT)) == expected_count


def test_replies_seldom_displace_a_long_backlog(start_mesh):
    mesh = start_mesh()
    ridge = DetachedNode(mesh, "ridge")
    sender, gossip = ProtocolStack(mesh.get_host("ana").provisioning), ridge.node._gossip
    messages = [sender.send_message("#all", create_raw_text(20)) for _ in range(60)]
    for message in messages:
        ridge.state.store.add_entry(message, DISTANT_PAST_US, ridge.now_us)
    scopes = [Scope(messages[0].recipient, ADDRESS_BITS, address) for address in range(30)]
    slot, displaced_count = gossip.grid.find_slot(SlotKind.TURN, 1000), 0
    for _ in range(TRIAL_COUNT):
        for message in messages:
            gossip.relay.offer_entry(ridge.state.store.entries[message.key], 1, ridge.now_us)
        gossip._repair._replies = dict.fromkeys(scopes, 1)
        body = gossip._envelope.create_body(HeaderForm.SHORT, slot)
        gossip.relay.fill_turn(body, slot, True, ridge.now_us)
        displaced_count += not gossip._fragmenter.list_message_ids(body.items)
    assert displaced_count < 0.12 * TRIAL_COUNT

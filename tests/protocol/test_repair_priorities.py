"""Which requests, replies and redeliveries get the airtime when not all of them can."""

import pytest

from cellmesh.protocol.access.slots import SlotKind
from cellmesh.protocol.context import DISTANT_PAST_US, SECOND_US
from cellmesh.protocol.gossip.relay import REDELIVERY_RELAY_COUNT
from cellmesh.protocol.gossip.repair import Repair
from cellmesh.protocol.store import CELLS_TOPIC, Scope, get_bucket_scope
from cellmesh.protocol.wire.envelope import HeaderForm
from cellmesh.protocol.wire.frames import Digest
from tests.support.detached_node import DetachedNode
from tests.support.protocol_stack import ProtocolStack
from tests.support.raw_text import create_raw_text

TRIAL_COUNT = 200


def test_wiped_reader_requests_sessions_in_its_second_frame(ana):
    repair = Repair(ana.context, ana.grid, ana.state, lambda *_: None)
    ana.state.replica.note_evidence(range(5, 10), SECOND_US, SECOND_US)
    repair.request_scope(get_bucket_scope(CELLS_TOPIC, 5))
    topics = []
    for _ in range(2):
        repair.request_own_topics()
        body = ana.envelope.create_body(HeaderForm.SHORT, ana.grid.find_slot(SlotKind.REPORT, 0))
        repair.add_requests(body)
        topics += [item.scope.topic for item in body.items]
    assert [topic == CELLS_TOPIC for topic in topics] == [False, True]


def test_backlog_of_one_sender_is_sent_in_order(start_mesh):
    mesh = start_mesh()
    ridge = DetachedNode(mesh, "ridge")
    sender, gossip = ProtocolStack(mesh.get_host("ana").provisioning), ridge.node._gossip
    messages = [sender.send_message("#all", create_raw_text(40)) for _ in range(10)]
    for message in reversed(messages):
        ridge.state.store.add_entry(message, DISTANT_PAST_US, ridge.now_us)
        gossip.relay.offer_entry(ridge.state.store.entries[message.key], 1, ridge.now_us)
    slot, sent_ids = gossip.grid.find_slot(SlotKind.TURN, 1000), []
    for _ in range(TRIAL_COUNT):
        body = gossip._envelope.create_body(HeaderForm.SHORT, slot)
        gossip.relay.fill_turn(body, slot, False, ridge.now_us)
        sent_ids += gossip._fragmenter.list_message_ids(body.items)
    assert sent_ids == [message.id for message in messages]


def test_reply_to_a_mail_request_goes_before_unsent_rows(start_mesh, monkeypatch):
    mesh = start_mesh([f"radio-{index}" for index in range(40)])
    ridge = DetachedNode(mesh, "ridge")
    sender, gossip = ProtocolStack(mesh.get_host("radio-0").provisioning), ridge.node._gossip
    messages = [sender.send_message("#all", str(number)) for number in range(60)]
    for message in messages[:-1]:  # The reader holds only the last, so the relay splits the scope.
        ridge.state.store.add_entry(message, 0, ridge.now_us)
    gossip.relay.set_peers(set(), 10, ridge.now_us)
    gossip.relay._session_density = 0
    monkeypatch.setattr("cellmesh.protocol.gossip.relay.count_row_bits", lambda *_: 10_000)
    slot, reply_count = gossip.grid.find_slot(SlotKind.TURN, 1000), 0
    for _ in range(TRIAL_COUNT):
        request = Digest(Scope(messages[0].recipient), messages[-1].fingerprint, True)
        gossip._repair.receive_digest(request, sender.session.owner, 0, 1, ridge.now_us)
        body = gossip._envelope.create_body(HeaderForm.SHORT, slot)
        gossip.relay.fill_turn(body, slot, False, ridge.now_us)
        reply_count += (
            sum(
                type(item) is Digest and item.scope.topic == request.scope.topic
                for item in body.items
            )
            >= 4
        )
    assert reply_count > 0.9 * TRIAL_COUNT


@pytest.mark.parametrize(
    ("relay_count", "expected_share"), [(2, 1), (4 * REDELIVERY_RELAY_COUNT, 0.25)]
)
def test_few_of_many_relays_take_part_in_a_redelivery(start_mesh, relay_count, expected_share):
    mesh = start_mesh()
    ridge = DetachedNode(mesh, "ridge")
    message = ProtocolStack(mesh.get_host("ana").provisioning).send_message("ben", "order")
    ridge.state.store.add_entry(message, 0, ridge.now_us)
    relay, attempt_count = ridge.node._gossip.relay, 0
    relay.set_peers(set(), relay_count, ridge.now_us)
    for trial in range(1, TRIAL_COUNT + 1):  # Each doubling of the time makes an attempt due.
        relay.note_sender(message.recipient, 1, (ridge.now_us + 100 * SECOND_US) << trial)
        attempt_count += message.key in relay.queue.list_keys()
        relay.queue.remove_item(message.key)
    assert attempt_count / TRIAL_COUNT == pytest.approx(expected_share, abs=0.13)

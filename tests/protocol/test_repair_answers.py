"""What a node sends in answer to one request, filter or outdated record."""

from cellmesh.protocol.core.gaps import MissingMessages
from cellmesh.protocol.sync.offers import Offers
from cellmesh.protocol.sync.repair import Reception, Repair
from cellmesh.protocol.values import RING_SIZE
from cellmesh.protocol.wire.frames import Update


def build_answering_turn(relay, request, requester):
    """Return the items that `relay` adds to its next turn, besides its queue of answers."""
    offers = Offers(relay.context, relay.grid)
    repair = Repair(relay.context, relay.grid, relay.state, offers, lambda *offer: None)
    repair.set_role(True, relay.now_us)
    origin = requester.create_body(now_us=requester.now_us).origin
    repair.receive_request(request, Reception(origin, 1, 1), relay.now_us)
    repair.add_requests(body := relay.create_body(now_us=relay.now_us), 0, relay.now_us)
    return body.items


def test_proof_of_an_eviction_does_not_wait_for_the_ring(ana, ben, ridge):
    messages = [ana.send_acknowledged_message("#all", "ok") for _ in range(RING_SIZE + 1)]
    ridge.merge_records(*messages)
    request = MissingMessages(ana.address, tuple(range(1, RING_SIZE)), None)
    (item,) = build_answering_turn(ridge, request, ben)
    assert isinstance(item, Update)
    assert item.content == messages[-1]._replace(body=None)


def test_wiped_relay_forwards_another_relays_request_for_its_own_message(ben, ridge):
    request = MissingMessages(ridge.address, (1,), None)
    assert build_answering_turn(ridge, request, ben) == [request]


def test_relay_that_holds_only_the_header_forwards_another_relays_request(ana, ben, ridge):
    ridge.merge_records(ana.send_message("ben", "text")._replace(body=None))
    request = MissingMessages(ana.address, (1,), None)
    assert build_answering_turn(ridge, request, ben) == [request]

"""No backlog, and no neighbour that keeps missing its answers, starves another request."""

import pytest

from cellmesh.protocol.core.gaps import MissingMessages
from cellmesh.protocol.sync.queue import MAX_SHORT_QUEUE_COUNT
from cellmesh.protocol.sync.repair import Reception, Repair
from tests.protocol.test_small_mesh_backlog import (
    build_turn,
    create_relay,
    create_window,
    list_records,
)

TEXT = "zq7 xj9 " * 3  # A turn has room for a few such messages, and none needs fragments.
MAX_TURN_COUNT = 30


def send_messages(sender, count):
    return [sender.send_message("#all", f"{index} {TEXT}") for index in range(count)]


def list_answers(node, renewed, requested_once):
    """Return what the relay `node` sends while `renewed` is requested before each of its turns."""
    node.merge_records(*renewed, *requested_once)
    node.timeline.advance(600)
    _, relay = create_relay(node)
    answers = []
    for index in range(MAX_TURN_COUNT):
        for message in renewed + requested_once * (index == 0):
            relay.offer_record(message, 1, node.now_us)
        answers += list_records(build_turn(node, relay))
        node.timeline.advance(node.grid.lap_us / 1e6)
    return answers


@pytest.mark.parametrize("message_count", [1, MAX_SHORT_QUEUE_COUNT + 1])
def test_renewed_requests_starve_no_other_sender(ana, ben, ridge, message_count):
    renewed = send_messages(ana, MAX_SHORT_QUEUE_COUNT)
    requested_once = send_messages(ben, message_count)
    answers = list_answers(ridge, renewed, requested_once)
    assert [each for each in answers if each.owner == ben.address] == requested_once
    assert renewed[0] in answers[-6:]


def test_radio_first_offers_the_lowest_message_of_each_request(ana, ben, cho, ridge):
    """Each gap timeout would otherwise expire behind the offers for the relay's filters."""
    lacked, requested = send_messages(ben, 6), send_messages(cho, 3)
    ana.merge_records(*lacked, *requested)
    offers, window = create_window(ana)
    repair = Repair(
        ana.context, ana.grid, ana.state, offers, lambda x, _, now_us: offers.note_lack(x, now_us)
    )
    reception = Reception(ridge.create_body(now_us=ridge.now_us).origin, 1, 1)
    for message in lacked:
        offers.note_lack(message, ana.now_us)
    for sender, numbers in ((cho, (2, 3)), (ben, (5,)), (cho, (2, 3))):
        request = MissingMessages(sender.address, numbers, None)
        repair.receive_request(request, reception, ana.now_us)
    ana.timeline.advance(60)
    window.add_records(body := ana.create_body(now_us=ana.now_us), ana.now_us)
    assert list_records(body.items)[:2] == [requested[1], lacked[4]]

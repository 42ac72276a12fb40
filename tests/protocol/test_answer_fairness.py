"""A neighbour that misses its answers requests them again, which must not starve other answers."""

import pytest

from cellmesh.protocol.sync.queue import MAX_SHORT_QUEUE_COUNT
from tests.protocol.test_small_mesh_backlog import build_turn, create_relay, list_records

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

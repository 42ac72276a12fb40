"""The rules that keep the turns and windows of a small mesh useful during a backlog."""

from itertools import combinations, pairwise

import pytest

from cellmesh.protocol.access.backbone import (
    BACKLOG_LEASE_LAPS,
    RESIGNATION_LAPS,
    Backbone,
)
from cellmesh.protocol.access.neighbours import SINGLE_PATH_EXPOSURE, Neighbours
from cellmesh.protocol.core.gaps import MissingMessages
from cellmesh.protocol.core.records import STATUS
from cellmesh.protocol.core.rows import TICK_US
from cellmesh.protocol.provisioning import MAX_NODE_COUNT
from cellmesh.protocol.sync.fragments import Fragmenter
from cellmesh.protocol.sync.liveness import Liveness
from cellmesh.protocol.sync.offers import Offers
from cellmesh.protocol.sync.queue import MAX_SHORT_QUEUE_COUNT, URGENT_EXPOSURE, GossipQueue
from cellmesh.protocol.sync.relay import MESSAGE_EXPOSURE, OWN_RECORD_COUNT, Relay
from cellmesh.protocol.sync.repair import Reception, Repair
from cellmesh.protocol.sync.window import BACKLOG_RECORD_COUNT, Window
from cellmesh.protocol.wire.frames import CELLS_TOPIC, Filter, Route, Summary, Update
from cellmesh.scenario.model import RadioConfig
from tests.field_faults.test_key_changes import start_linked_mesh
from tests.support.inbox import read_texts


def send_messages(sender, count, recipient="#all"):
    return [
        sender.send_message(recipient, f"report {index} from the line") for index in range(count)
    ]


def create_window(node):
    offers = Offers(node.context, node.grid)
    offers.relay_count = 2
    return offers, Window(
        node.context, node.grid, node.state, Fragmenter(node.context.network), offers
    )


def create_relay(node):
    offers = Offers(node.context, node.grid)
    repair = Repair(node.context, node.grid, node.state, offers, lambda *offer: None)
    repair.set_role(True, node.now_us)
    fragmenter, liveness = Fragmenter(node.context.network), Liveness(node.context, node.state)
    relay = Relay(node.context, node.grid, node.state, repair, fragmenter, liveness, node.now_us)
    relay.set_peers(set(), 1, 0)
    return repair, relay


def build_turn(node, relay):
    body = node.create_body(now_us=node.now_us)
    relay.add_urgent_records(body, node.now_us)
    relay.fill_turn(body, 0, False, node.now_us)
    return body.items


def list_records(items):
    return [item.content for item in items if isinstance(item, Update)]


def create_queue(node):
    queue = GossipQueue(node.address, node.grid)
    queue.set_peers(set(), 1)
    return queue


def list_due_records(queue):
    return [item.record for items in queue.list_due_items(0) for item in items]


def test_radio_offers_at_the_first_lack_and_withdraws_when_another_node_supplies(ana, ben, cho):
    (offers, window), backlog = create_window(ana), send_messages(ben, 3)
    other = cho.send_message("#all", "text")
    for message in (*backlog, other):
        offers.note_lack(message, 0)
    assert offers.list_records() == [*backlog, other]
    offers.note_repeated_record(backlog[0], 0)  # That radio may reach no relay.
    assert offers.list_records() == [*backlog, other]
    window.note_echo(backlog[0], 0)
    assert offers.list_records() == [other]


def test_offers_alone_take_no_turns(ana, ben):
    (offers, window), own = create_window(ana), ana.send_message("#all", "text")
    for message in send_messages(ben, BACKLOG_RECORD_COUNT):
        offers.add_record(message, 0)
    window.note_echo(own, 0)
    assert not window.has_backlog(0)
    send_messages(ana, BACKLOG_RECORD_COUNT)
    assert window.has_backlog(0)


def test_answer_is_dropped_once_no_requester_asks_for_it(ana, ben, cho, ridge):
    queue, messages = create_queue(ridge), send_messages(ana, 4)
    for message in messages:
        queue.request_record(message, 1, 0)
    queue.note_request(MissingMessages(ana.address, (1, 2, 3, 4), None), ben.address)
    queue.note_request(MissingMessages(ana.address, (2,), None), cho.address)
    queue.note_request(MissingMessages(ana.address, (3,), None), ben.address)  # 4 did not fit.
    assert list_due_records(queue) == messages[1:]


def test_single_answer_precedes_another_senders_backlog(ana, ben, ridge):
    queue, backlog = create_queue(ridge), send_messages(ana, MAX_SHORT_QUEUE_COUNT + 1)
    for message in (*backlog, single := ben.send_message("#all", "text")):
        queue.request_record(message, 1, 0)
    assert list_due_records(queue) == [single, *backlog]


def test_relay_forwards_only_the_numbers_that_it_lacks(ana, ben, ridge):
    ridge.merge_records(*send_messages(ana, 3)[:2])
    request = MissingMessages(ana.address, (1, 2, 3), None)
    origin = ben.create_body(now_us=ben.now_us).origin._replace(is_turn=False)
    repair, _ = create_relay(ridge)
    repair.receive_request(request, Reception(origin, 0, 1), ridge.now_us)
    repair.add_requests(body := ridge.create_body(now_us=ridge.now_us), 0, ridge.now_us)
    assert body.items == [request._replace(numbers=(3,))]


@pytest.mark.parametrize("is_relay", [False, True])
def test_request_for_cells_is_repeated(ana, ben, ridge, timeline, is_relay):
    ana.write_status("on the line")
    timeline.advance(300)
    summarizer = (holder := create_relay(ridge)[0]).summarizer
    holder.note_change(None, ana.get_cell(ana, STATUS), ridge.now_us)
    body = ridge.create_body(now_us=ridge.now_us)
    summarizer.add_summaries(body, [CELLS_TOPIC], 1, 0, ridge.now_us)
    repair, filter_count = create_relay(ben)[0], 0
    repair.set_role(is_relay, ben.now_us)
    repair.receive_summary(body.items[0], Reception(body.origin, 1, 1), ben.now_us)
    for _ in range(5):
        timeline.advance(30)
        repair.add_requests(request := ben.create_body(now_us=ben.now_us), 0, ben.now_us)
        filter_count += Filter in map(type, request.items)
    assert filter_count == 3


def test_cells_are_summarized_while_answers_fill_the_turns(ana, ridge, timeline):
    (repair, relay), backlog = create_relay(ridge), send_messages(ana, 100)
    ridge.merge_records(*backlog)
    for message in backlog:
        relay.offer_record(message, 1, ridge.now_us)
    for _ in range(4):
        repair.summarizer.note_need(CELLS_TOPIC, True, ridge.now_us + 60_000_000)
        timeline.advance(60)
        topics = [x.topics for x in build_turn(ridge, relay) if isinstance(x, Summary)]
        assert (CELLS_TOPIC,) in topics


def test_late_repeats_of_a_call_yield_to_answers(ana, ben, ridge):
    (_, relay), backlog = create_relay(ridge), send_messages(ana, 100)
    call = ben.send_message("#all", "two trapped at the lower gate")._replace(is_urgent=True)
    ridge.merge_records(call, *backlog)
    relay.queue.push_record(call, URGENT_EXPOSURE, ridge.now_us, ridge.now_us, has_priority=True)
    for message in backlog:
        relay.offer_record(message, 1, ridge.now_us)
    firsts = [list_records(build_turn(ridge, relay))[0] for _ in range(int(URGENT_EXPOSURE))]
    assert firsts.count(call) == MESSAGE_EXPOSURE


@pytest.mark.parametrize("is_leaf", [False, True])
def test_radio_under_a_repeater_sends_its_own_backlog_first(ana, ben, timeline, is_leaf):
    (_, relay), own_count = create_relay(ana), 0
    relay.is_leaf, relay.is_provisional = is_leaf, True
    backlog = send_messages(ana, OWN_RECORD_COUNT)
    timeline.advance(300)
    for _ in range(20):
        for message in backlog:
            relay.offer_record(message, 1, ana.now_us)
        for message in send_messages(ben, 4):
            ana.merge_records(message)
            relay.push_record(message, ana.now_us)
        own_count += list_records(build_turn(ana, relay))[0] in backlog
    assert own_count == 20 if is_leaf else 10 <= own_count < 20


def note_route(node, backbone, sender, root_rank, parent, cost=1):
    """Let `backbone` hear a turn of `sender`, and choose its route."""
    neighbour = backbone._neighbours.note_frame(sender.address, 30, node.now_us)
    neighbour.turn_us = node.now_us
    route = Route(root_rank, node.mesh_us // TICK_US, cost, parent, 22)
    backbone.note_route(sender.address, neighbour, route, node.now_us)
    backbone.choose_route(node.now_us)


@pytest.mark.parametrize("is_cut_off", [False, True])
def test_radio_under_a_repeater_soon_stops_relaying_for_a_former_child(
    ana, ben, ridge, timeline, is_cut_off
):
    grid = ana.grid
    backbone = Backbone(ana.context, grid, ana.state.clock, Neighbours(grid.turn_interval_us))
    if is_cut_off:
        backbone.choose_route(ana.now_us)  # It becomes a root.
    else:
        note_route(ana, backbone, ridge, ridge.address, None, 0)
    root_rank = ana.address + MAX_NODE_COUNT if is_cut_off else ridge.address
    note_route(ana, backbone, ben, root_rank, ana.address)
    assert backbone.is_relay
    for _ in range(BACKLOG_LEASE_LAPS + RESIGNATION_LAPS + 1):
        timeline.advance(grid.lap_us / 1e6)
        note_route(ana, backbone, ridge, ridge.address, None, 0)
    assert not backbone.is_relay


def test_relay_on_a_single_path_discounts_the_summaries_of_its_neighbour(monkeypatch):
    names = ["ridge-a", "ridge-b", "ben"]
    mesh, exposures = start_linked_mesh(names, pairwise(names)), []
    mesh.advance(200)
    summarizer = mesh.get_node("ridge-b")._gossip._repair.summarizer
    monkeypatch.setattr(summarizer, "note_heard_summary", lambda *x: exposures.append(x[1]))
    mesh.advance(200)
    assert 0 < max(exposures) <= SINGLE_PATH_EXPOSURE


def test_reader_gets_a_missed_message_within_two_minutes_under_a_legal_limit_of_ten_percent():
    """The repeaters' turns then use all their airtime, so that none is ever spare."""
    names = ["ridge-a", "ridge-b", "ana", "ben", "cho"]
    mesh = start_linked_mesh(names, combinations(names, 2), radio=RadioConfig(max_duty_cycle=0.1))
    for index in range(5):
        mesh.advance(400)
        mesh.apply_action("partition", ["ben"])
        mesh.send_message("ana", "#all", text := f"report {index}")
        mesh.advance(60)
        mesh.apply_action("heal")
        mesh.wait_until(lambda text=text: text in read_texts(mesh, "ben"), 120)

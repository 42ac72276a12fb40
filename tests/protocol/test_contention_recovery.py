"""One test for each cause of late convergence under carrier sense. See journal/deep-meshes.md."""

import random
from itertools import pairwise

from cellmesh.protocol.replication.floods import OwnerFloodLimiter
from cellmesh.protocol.replication.neighbours import Neighbour
from cellmesh.protocol.values import RING_SIZE
from cellmesh.protocol.wire.frames import Entry, EpochFloor, Route
from cellmesh.scenario.model import Action, ChannelConfig, Event, Node, NodeKind, Scenario, Settings
from cellmesh.simulation.setup import RunSetup
from cellmesh.simulation.stepping import Simulation
from tests.support.inbox import read_texts
from tests.support.valley import decode_frame, get_node_state

SECOND_US = 1_000_000


def start_star(radio_count, output_directory):
    """Return a settled, quiet mesh: the repeater at address 0, and radios within 1 km of it."""
    nodes = [Node("ridge", NodeKind.REPEATER, 45.005, -120, 15, 27, ())]
    nodes += (
        Node(f"radio-{index}", NodeKind.HANDHELD, 45, -120 + index * 0.0001, 1.5, 22, ("#all",))
        for index in range(1, radio_count + 1)
    )
    settings = Settings(warmup_s=300, duration_s=2000, channel=ChannelConfig(shadowing_db=0))
    scenario = Scenario("star", settings, tuple(nodes), events=(Event(120, Action.QUIET),))
    mesh = Simulation(RunSetup(scenario, "cells-contention"), output_directory)
    mesh.advance(300)
    return mesh


def block_links(mesh, first_nodes, second_nodes):
    for first in first_nodes:
        for second in set(second_nodes) - {first}:
            mesh.set_link_blocked(first, second, True)
            mesh.set_link_blocked(second, first, True)


def decode_frames(mesh, frames, sender):
    network = mesh.provisionings[0].network
    return [decode_frame(network, each.payload) for each in frames if each.sender == sender]


def test_relay_throttles_a_crowd_of_hidden_leaves_while_they_overload_it(tmp_path):
    """After a common restart all retry at once, and at equal power no frame is captured."""
    mesh, radios = start_star(40, tmp_path), list(range(1, 41))
    block_links(mesh, radios, radios)
    for action in ("crash", "start"):
        mesh.apply_action(action, [0, *radios])
    congestion = get_node_state(mesh.get_node(0)).load.congestion
    mesh.wait_until(lambda: congestion.level >= 3, 120)
    frames = mesh.capture_frames()
    mesh.advance(200)
    heard_count = sum(view.last_heard_age_us is not None for view in mesh.list_owners(0)[1:])
    assert heard_count >= 28
    assert sum(each.sender != 0 for each in frames) < 500
    mesh.apply_action("crash", radios)
    mesh.wait_until(lambda: congestion.level == 0, 90)


def test_leaf_asks_for_a_missed_message_in_a_short_frame(tmp_path):
    mesh = start_star(30, tmp_path)
    mesh.apply_action("pause", [1])
    mesh.send_message(30, "#all", "missed")
    mesh.advance(25)
    mesh.apply_action("resume", [1])
    frames = mesh.capture_frames()
    mesh.wait_until(lambda: read_texts(mesh, 1) == ["missed"], 90)
    bodies = decode_frames(mesh, frames, 1)
    summaries = [
        each for body in bodies if body.content.request for each in body.content.request.summaries
    ]
    assert 0 < min(len(each.hashes) for each in summaries) <= 3


def test_longest_message_is_repaired_beside_a_relays_sketches(tmp_path):
    mesh, rng = start_star(20, tmp_path), random.Random(1)
    text = "".join(rng.choices("Q~#|{}\\^", k=200))
    mesh.apply_action("pause", [1])
    mesh.send_message(2, "#all", text)
    mesh.advance(60)
    block_links(mesh, [1], range(2, 21))
    mesh.apply_action("resume", [1])
    mesh.wait_until(lambda: read_texts(mesh, 1) == [text], 90)


def test_leaf_hands_its_parent_a_backlog_under_grants(tmp_path):
    mesh = start_star(6, tmp_path)
    mesh.apply_action("partition", [1, 2])
    texts = [f"backlog {index}" for index in range(60)]
    for text in texts:
        mesh.send_message(2, "#all", text)
    mesh.wait_until(lambda: read_texts(mesh, 1) == texts, 400, 5)
    mesh.apply_action("crash", [2])
    block_links(mesh, [1], range(3, 7))
    mesh.apply_action("heal")
    frames = mesh.capture_frames()
    mesh.wait_until(lambda: read_texts(mesh, 6) == texts, 120)
    requests = [body.content.request for body in decode_frames(mesh, frames, 0)]
    assert any(request and request.addresses == (1,) for request in requests)


def test_evicted_entry_is_not_new_again(tmp_path):
    """A relay would otherwise pass it on at each echo, without end."""
    mesh = start_star(2, tmp_path)
    message_ids = []
    for index in range(RING_SIZE + 5):
        message_ids.append(mesh.send_message(1, "#all", f"number {index}"))
        mesh.advance(5)
    rings = get_node_state(mesh.get_node(0)).rings
    newest = rings.get_whole_entry(message_ids[-1])
    assert rings.get_whole_entry(message_ids[1]) is None
    assert not rings.add_entry(Entry(message_ids[1], newest.recipient, newest.body))


def test_floods_of_one_epoch_floor_grow_rarer(tmp_path):
    limiter = OwnerFloodLimiter(get_node_state(start_star(2, tmp_path).get_node(0)))
    floor = EpochFloor(1, 3, 77)
    times_s = [each for each in range(200) if limiter.admit_item(floor, each * SECOND_US)]
    assert [later - earlier for earlier, later in pairwise(times_s)] == [8, 16, 32, 45, 45, 45]


def choose_parent(tmp_path, neighbours):
    """Return the parent and the cost of radio 1, given (address, cost, parent, silence in s)."""
    state, now_us = get_node_state(start_star(4, tmp_path).get_node(1)), 1000 * SECOND_US
    state.neighbours.table.clear()
    for address, cost, parent, silence_s in neighbours:
        heard_us = now_us - silence_s * SECOND_US
        route = Route(0, state.router.root_score, 0, cost, parent, True)
        state.neighbours.table[address] = Neighbour(
            address, False, 30, heard_us, route, heard_us, 30, 5
        )
    state.router.choose_parent(now_us, is_beaconing=True)
    return state.router.parent.address, state.router.cost


def test_route_that_leads_back_to_the_node_is_refused(tmp_path):
    assert choose_parent(tmp_path, [(2, 4, 3, 1), (3, 2, 1, 1), (4, 30, 0, 1)])[0] == 4


def test_silent_parent_raises_the_advertised_cost(tmp_path):
    """Until the cost rises, the node's children keep it, and it has no other candidate."""
    assert choose_parent(tmp_path, [(2, 4, 0, 80)])[1] > 30

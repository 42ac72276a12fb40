"""Calls for help, orders and places in a storm of routine messages."""

import math
from dataclasses import replace

import pytest

from cellmesh.node.writes import PlaceWrite
from cellmesh.protocol.access.slots import get_slot_grid
from cellmesh.protocol.interface import WriteState
from cellmesh.protocol.places import MAX_VERTEX_COUNT, PlaceValue, quantize_points
from cellmesh.protocol.values import PLACE_KINDS
from cellmesh.scenario.generator import GeneratorSettings, generate_scenario
from cellmesh.simulation.setup import RunSetup
from cellmesh.simulation.stepping import Simulation
from tests.support.inbox import read_texts
from tests.support.valley import generate_valley, list_nodes, start_valley

REPEATER_COUNT = 8
READER, CALLER = REPEATER_COUNT, REPEATER_COUNT + 25
REPLIES = ["Copy, pulling back to the safety zone now", "All accounted for, nine with me"]


def start_storm(output_directory, seed):
    """Return a valley in which 58 radios have each just sent `REPLIES` to one reader."""
    settings = GeneratorSettings(60, repeater_count=REPEATER_COUNT, seed=seed, duration_s=1500)
    scenario = replace(generate_scenario(settings), messages=(), events=())
    mesh = Simulation(RunSetup(scenario), output_directory)
    mesh.advance(400)
    for sender in set(range(READER + 1, len(scenario.nodes))) - {CALLER}:
        for text in REPLIES:
            mesh.send_message(sender, scenario.nodes[READER].name, text)
    mesh.advance(20)
    return mesh, scenario.nodes[READER].name


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_urgent_message_and_its_predecessor_overtake_a_storm(tmp_path, seed):
    mesh, reader = start_storm(tmp_path, seed)
    mesh.send_message(CALLER, reader, "on our way")
    mesh.send_message(CALLER, reader, "MAYDAY", urgent=True)
    mesh.wait_until(lambda: "MAYDAY" in read_texts(mesh, reader), 30)
    texts = read_texts(mesh, reader)
    assert texts.index("on our way") < texts.index("MAYDAY")
    assert len(texts) < 58  # Most replies still wait.


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_receipt_of_an_urgent_message_overtakes_a_storm(tmp_path, seed):
    """The relays repeat the message until they have it."""
    mesh, reader = start_storm(tmp_path, seed)
    message_id = mesh.send_message(CALLER, reader, "MAYDAY", urgent=True)
    mesh.wait_until(lambda: "MAYDAY" in read_texts(mesh, reader), 30)
    mesh.wait_until(lambda: mesh.get_message_state(message_id) is WriteState.DELIVERED, 30)


def test_neighbours_carry_an_urgent_message_that_no_repeater_receives(tmp_path):
    mesh, reader = start_storm(tmp_path, 1)
    for receiver in range(READER + 1):
        mesh.set_link_blocked(CALLER, receiver, True)
    mesh.send_message(CALLER, reader, "MAYDAY", urgent=True)
    mesh.wait_until(lambda: "MAYDAY" in read_texts(mesh, reader), 45)


def test_calls_without_end_leave_most_windows_to_routine_messages():
    mesh = start_valley(replace(generate_valley(20, 2, duration_s=2400), messages=()))
    *callers, sender, reader = list_nodes(mesh, is_repeater=False)[:8]
    recipient, delays_s = mesh.setup.scenario.nodes[reader].name, []
    for index in range(60):
        mesh.send_message(callers[index % len(callers)], recipient, f"MAYDAY {index}", urgent=True)
        mesh.send_message(sender, recipient, f"routine {index}")
        mesh.advance(12)
        texts = read_texts(mesh, reader)
        delays_s.append(12 * (index + 1 - sum(text.startswith("routine") for text in texts)))
    assert max(delays_s[40:]) <= 60


def test_two_orders_are_confirmed_in_the_same_cycle():
    mesh = start_valley(replace(generate_valley(120, 4), messages=()), settling_time_s=300)
    senders = list_nodes(mesh, is_repeater=False)[:2]
    orders = [mesh.send_message(each, "#all", "Pull back", confirm=True) for each in senders]
    mesh.advance(1.5 * get_slot_grid(mesh.provisionings[0].network).cycle_us / 1e6)
    for order in orders:
        assert len(mesh.get_node(order.sender).get_confirmation(order).confirmed) >= 100


@pytest.mark.parametrize(("note", "timeout_s"), [("", 45), ("qxzj" * 25, 120)])
def test_longest_polygon_overtakes_a_storm(tmp_path, note, timeout_s):
    """With that note, it exceeds a turn."""
    mesh, _ = start_storm(tmp_path, 1)
    caller = mesh.setup.scenario.nodes[CALLER]
    angles = (math.tau * index / MAX_VERTEX_COUNT for index in range(MAX_VERTEX_COUNT))
    points = [
        (caller.latitude + math.sin(x) / 200, caller.longitude + math.cos(x) / 200) for x in angles
    ]
    place = PlaceValue(1, "perimeter", "Ridge fire", note, quantize_points(points))
    mesh.write_cell(CALLER, PlaceWrite(0, place))
    mesh.advance(timeout_s)
    radios = list_nodes(mesh, is_repeater=False)
    holders = [each for each in radios if PLACE_KINDS[0] in mesh.get_owner(each, CALLER).cells]
    assert len(holders) >= 0.9 * len(radios)

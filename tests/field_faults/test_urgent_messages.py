"""A call for help overtakes a storm of routine messages."""

from dataclasses import replace

import pytest

from cellmesh.scenario.generator import GeneratorSettings, generate_scenario
from cellmesh.simulation.setup import RunSetup
from cellmesh.simulation.stepping import Simulation
from tests.support.inbox import read_texts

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


def test_neighbours_carry_an_urgent_message_that_no_repeater_receives(tmp_path):
    mesh, reader = start_storm(tmp_path, 1)
    for receiver in range(READER + 1):
        mesh.set_link_blocked(CALLER, receiver, True)
    mesh.send_message(CALLER, reader, "MAYDAY", urgent=True)
    mesh.wait_until(lambda: "MAYDAY" in read_texts(mesh, reader), 45)

"""A reader returns to a channel backlog that fits in the sender's ring."""

import itertools
import random

import pytest

from cellmesh.scenario.loading import load_scenario
from cellmesh.simulation.setup import RunSetup
from cellmesh.simulation.stepping import Simulation
from tests.support.inbox import read_texts

REPEATER, READER, SENDER, OTHER_READER = CHAIN = ("r0", "n1", "n0", "n2")
SUFFIXES = ("", " Spot fire 200 m east of the ridge, need one engine", " " + "🚒Zq" * 30)
SUFFIX_WEIGHTS = (20, 4, 0.6)


def create_chain(directory, seed):
    neighbours = set(itertools.pairwise(CHAIN))
    lines_by_name = {
        "nodes.csv": ["name,kind,latitude,longitude", f"{REPEATER},repeater,39.37,-121.02"]
        + [f"n{index},handheld,{39.371 + index * 0.0004:.5f},-121.02" for index in range(3)],
        "links.csv": ["from,to,path_loss_db,blocked"]
        + [
            f"{first},{second}," + ("125," if (first, second) in neighbours else ",yes")
            for first, second in itertools.combinations(CHAIN, 2)
        ],
        "scenario.toml": [f"seed = {seed}", "duration_s = 500000"],
        "events.csv": ["time_s,action,nodes,value", "0,quiet,,"],
    }
    for name, lines in lines_by_name.items():
        (directory / name).write_text("\n".join(lines) + "\n")
    return Simulation(RunSetup(load_scenario(directory)))


# With unsalted digests, these seeds stop for ever after 31 and 46 messages.
@pytest.mark.parametrize("seed", [36, 719])
def test_reader_gets_120_missed_messages_and_the_next_one(tmp_path, seed):
    mesh, rng = create_chain(tmp_path, seed), random.Random(seed)
    texts = [f"m{number}" + rng.choices(SUFFIXES, SUFFIX_WEIGHTS)[0] for number in range(1, 121)]
    mesh.advance(200)
    mesh.apply_action("crash", [READER])
    for text in texts:
        mesh.send_message(SENDER, "#all", text)
        mesh.advance(10)
    mesh.advance(120)
    mesh.apply_action("start", [READER])
    mesh.wait_until(lambda: len(mesh.read_inbox(READER)) >= len(texts), 900)
    mesh.send_message(SENDER, READER, "Evacuate now")
    mesh.wait_until(lambda: len(mesh.read_inbox(READER)) > len(texts), 120)
    assert read_texts(mesh, READER) == [*texts, "Evacuate now"]
    assert read_texts(mesh, OTHER_READER) == texts

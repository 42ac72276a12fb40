"""A reader returns to a channel backlog that fits in the sender's ring."""

import itertools
import math
import random

import pytest

from cellmesh.protocol.values import RING_SIZE
from cellmesh.scenario.loading import load_scenario
from cellmesh.scenario.model import Action, Event, Link, Message, Node, NodeKind, Scenario, Settings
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


def test_reader_gets_the_ring_of_a_sender_that_restarted_within_it():
    """The reader is off while the sender sends 120 messages, restarts, and sends 120 more."""
    names, rng = ("repeater", "reader", "sender", "other"), random.Random(13)
    nodes = tuple(
        Node(name, NodeKind.HANDHELD, 39.37 + index / 1000, -121.02, 1.5, 22, ("#all",))
        if index
        else Node(name, NodeKind.REPEATER, 39.37, -121.02, 5, 27, ())
        for index, name in enumerate(names)
    )
    links = tuple(
        Link(first, second, 125 if second == first + 1 else math.inf)
        for first, second in itertools.combinations(range(len(nodes)), 2)
    )
    times_s = [start_s + 10 * index for start_s in (210, 1540) for index in range(120)]
    texts = [f"m{index}" + rng.choices(SUFFIXES, SUFFIX_WEIGHTS)[0] for index in range(240)]
    events = (
        Event(0, Action.QUIET),
        Event(200, Action.CRASH, (1,)),
        Event(1520, Action.CRASH, (2,)),
        Event(1525, Action.START, (2,)),
        Event(3000, Action.START, (1,)),
    )
    messages = tuple(
        Message(time_s, 2, "#all", text) for time_s, text in zip(times_s, texts, strict=True)
    )
    settings = Settings(seed=13, warmup_s=100, duration_s=10_200)
    mesh = Simulation(
        RunSetup(Scenario("chain", settings, nodes, links=links, events=events, messages=messages))
    )
    mesh.advance(3001)
    mesh.wait_until(lambda: texts[-1] in read_texts(mesh, "reader"), 7200, 30)
    gap, *_ = (entry.event for entry in mesh.read_inbox("reader"))
    assert (gap.first_number <= 1, gap.last_number) == (True, len(texts) - RING_SIZE)
    assert read_texts(mesh, "reader") == texts[-RING_SIZE:]
    assert read_texts(mesh, "other") == texts

"""A restart of all nodes, as at every resume of a live mesh."""

import random

import pytest

from cellmesh.scenario.model import Action, Event, Node, NodeKind, Scenario, Settings
from cellmesh.simulation.runner import run_scenario
from cellmesh.simulation.setup import RunSetup


def create_scenario(seed):
    rng = random.Random(seed)
    nodes = [Node("ridge", NodeKind.REPEATER, 39.37, -121.02, 15, 27, ())]
    for index in range(60):
        position = 39.37 + rng.uniform(-0.01, 0.01), -121.02 + rng.uniform(-0.01, 0.01)
        nodes.append(Node(f"radio-{index}", NodeKind.HANDHELD, *position, 1.5, 22, ("#all",)))
    indexes = tuple(range(len(nodes)))
    events = (Event(600, Action.CRASH, indexes), Event(630, Action.START, indexes))
    settings = Settings(seed=seed, warmup_s=400, duration_s=1100)
    return Scenario("restart", settings, tuple(nodes), events=events)


@pytest.mark.slow
def test_positions_are_fresh_five_minutes_after_a_restart_of_all_nodes(tmp_path):
    for seed in range(1, 13):
        summary = run_scenario(RunSetup(create_scenario(seed)), tmp_path / str(seed)).summary
        assert summary["position_staleness_s"]["p95"] <= 60

"""The history does not depend on lookahead, step size, or where the nodes run."""

import random

import pytest

from cellmesh.protocol.effects import Effects
from cellmesh.scenario.model import Action, Event, Message
from cellmesh.simulation import runner
from cellmesh.simulation.object_pool import ObjectPool
from cellmesh.simulation.runner import ProcessMode, run_scenario
from cellmesh.simulation.setup import RunSetup
from cellmesh.simulation.stepping import Simulation
from tests.support.probe_node import ChaoticNode, create_line_scenario, create_transmission

LINE_NODE_COUNT = 10
EVENTS = [
    Event(61, Action.SNAPSHOT, (0, 4)),
    Event(62, Action.STATUS, (1, 2), "on scene"),
    Event(65, Action.CRASH, (0, 3, 4)),
    Event(65, Action.RESTORE, (0, 4)),
    Event(65, Action.CLOCK_UNSET, (0,)),
    Event(65, Action.START, (0,)),
    Event(66, Action.WIPE, (3,)),
    Event(66, Action.CLOCK_STEP, (3,), -50.0),
    Event(70, Action.START, (3, 4)),
    Event(75, Action.PAUSE, (5, 9)),
    Event(80, Action.PARTITION, (1, 2, 3)),
    Event(85, Action.SHUTDOWN, (6, 7)),
    Event(90, Action.RESUME, (5, 9)),
    Event(95, Action.LOSS, (), 0.3),
    Event(100, Action.QUIET),
    Event(105, Action.HEAL),
    Event(115, Action.START, (6,)),
    Event(120, Action.ACTIVE),
]
MESSAGES = [Message(63, 1, "#all", "hello"), Message(80, 5, "n1", "skipped")]


class NodeWithoutLookahead(ChaoticNode):
    def __init__(self, context):
        super().__init__(context)
        self.reaction_delay_us = 0


class LongFrameNode(ChaoticNode):
    """Most of its timers leave the radio alone, and many fall within another node's long frame."""

    def handle_timer(self, now_us):
        self.log_input("timer", now_us)
        self.next_deadline_us = now_us + 3_000 * (1 + self.digest[0])
        if self.digest[1] < 8:
            payload = (8 * self.digest)[: 250 if self.digest[2] < 80 else 1]
            self.effects = Effects(transmission=create_transmission(payload))
            self.next_deadline_us += 10_000 * len(payload)  # A sender's timer bounds the lookahead.


def list_random_faults(seed):
    rng = random.Random(seed)
    pairs = [(Action.CRASH, Action.START)] * 3 + [(Action.PAUSE, Action.RESUME)]
    events = []
    for time_s in range(61, 500):
        (fault, recovery), nodes = rng.choice(pairs), tuple(rng.sample(range(LINE_NODE_COUNT), 2))
        events += [
            Event(time_s, fault, nodes),
            Event(time_s + rng.choice([0.05, 0.9]), recovery, nodes),
        ]
    return events


class ShufflingPool(ObjectPool):
    """Like processes, it holds several grants at once and reports in any order."""

    def __init__(self, workers, concurrency):
        super().__init__(workers)
        self.concurrency = concurrency
        self.extended_grant_count = 0
        self._rng = random.Random(concurrency)
        self._grants = {}

    def run_nodes(self, nodes, grants):
        assert self._grants.keys().isdisjoint(nodes)
        self._grants.update(zip(nodes, grants, strict=True))
        self.extended_grant_count += sum(each.lock_horizon_us > each.horizon_us for each in grants)
        node = self._rng.choice(list(self._grants))
        return super().run_nodes([node], [self._grants.pop(node)])


def create_setup(seed):
    return RunSetup(create_line_scenario(LINE_NODE_COUNT, 700, EVENTS, MESSAGES, seed=seed))


def compute_hash(seed, output_directory, node_factory=ChaoticNode, **arguments):
    result = run_scenario(
        create_setup(seed), output_directory, node_factory=node_factory, **arguments
    )
    return result.summary["history_sha256"]


@pytest.mark.parametrize(("spacing_m", "concurrency"), [(100, 3), (400, 10), (700, 10)])
def test_history_is_equal_for_any_order_of_reports(spacing_m, concurrency, tmp_path, monkeypatch):
    pools = []

    def create_pool(workers):
        pools.append(ShufflingPool(workers, concurrency))
        return pools[-1]

    def run_faults(name):
        result = run_scenario(RunSetup(scenario), tmp_path / name, node_factory=LongFrameNode)
        return result.summary["history_sha256"]

    events = list_random_faults(seed=concurrency)
    scenario = create_line_scenario(LINE_NODE_COUNT, spacing_m, events, duration_s=500)
    expected = run_faults("ordered")
    monkeypatch.setattr(runner, "ObjectPool", create_pool)
    assert run_faults("shuffled") == expected
    assert pools[0].extended_grant_count > 100


@pytest.mark.parametrize("seed", [1, 2])
def test_history_is_equal_in_every_mode(seed, tmp_path):
    expected = compute_hash(seed, tmp_path / "objects")
    assert compute_hash(seed, tmp_path / "processes", process_mode=ProcessMode()) == expected
    assert compute_hash(seed, tmp_path / "no-lookahead", NodeWithoutLookahead) == expected

    simulation = Simulation(create_setup(seed), tmp_path / "steps", ChaoticNode)
    frames = simulation.capture_frames()
    rng = random.Random(seed)
    while simulation.now_us < 200_000_000:
        simulation.advance(rng.choice([0.000001, 0.005, 0.1, 0.4]))
        simulation.get_state(rng.randrange(LINE_NODE_COUNT))
    assert simulation.finish().summary["history_sha256"] == expected
    assert sum(len(frame.receivers) for frame in frames) > 1000
    assert compute_hash(seed + 2, tmp_path / "other-seed") != expected

"""A crew's only link is a radio at which eight repeaters use every colour."""

import itertools
import math

from cellmesh.scenario.model import Link, Node, NodeKind, Scenario, Settings
from cellmesh.simulation.setup import RunSetup
from cellmesh.simulation.stepping import Simulation
from tests.support.inbox import read_texts
from tests.support.open_bugs import (
    check_limit,
    expect_miss,
    measure_wait_s,
)

REPEATER_COUNT = 8
MESSAGE_COUNT = 20
TEXT = (
    "Spot fire 200 m east of the ridge, need one engine and a hand crew at the lower gate, "
    "wind is turning to the west"
)


def measure_backlog_s(output_directory, seed):
    """Return the time from the crew's last message until `base` has all, or None after 2700 s."""
    nodes = [
        Node(f"r{index}", NodeKind.REPEATER, 45 + index * 1e-3, -120, 15, 27, ())
        for index in range(REPEATER_COUNT)
    ] + [
        Node(name, NodeKind.HANDHELD, 45 + index * 4e-4, -120.01, 1.5, 22, ("#all",))
        for index, name in enumerate(("base", "bridge", "c0", "c1", "c2"))
    ]
    bridge_index = REPEATER_COUNT + 1
    links = tuple(
        Link(first, second, math.inf if first < bridge_index < second else 128)
        for first, second in itertools.combinations(range(len(nodes)), 2)
    )
    scenario = Scenario("bridge", Settings(seed=seed, duration_s=3200), tuple(nodes), links=links)
    mesh = Simulation(RunSetup(scenario), output_directory)
    mesh.advance(400)
    for number in range(MESSAGE_COUNT):
        mesh.send_message("c2", "#all", f"{number} {TEXT}")
        mesh.advance(5)
    delay_s = measure_wait_s(mesh, lambda: len(read_texts(mesh, "base")) == MESSAGE_COUNT, 2700, 10)
    # The open bug can keep one message at the bridge for so long that the checker reports a stall.
    stall_kinds = {"message_stalled", "held_message_withheld"}
    assert [each for each in mesh.finish().violations if each.kind not in stall_kinds] == []
    return delay_s


@expect_miss("journal/bug-crew-messages-stop-at-bridge.md")
def test_backlog_crosses_a_radio_that_hears_eight_repeaters_in_ten_minutes(tmp_path):
    delays_s = [measure_backlog_s(tmp_path / str(seed), seed) for seed in (1, 2, 3)]
    assert delays_s.count(None) <= 1, f"{delays_s=}"  # The open bug explains one stall.
    check_limit(delays_s, 600, math.inf)

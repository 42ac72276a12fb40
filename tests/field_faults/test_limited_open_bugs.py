"""What remains open under a duty cycle limit of 1%."""

import math
from itertools import combinations

import pytest

from cellmesh.analysis.violations import ViolationKind
from cellmesh.scenario.model import (
    Action,
    Event,
    Link,
    Node,
    NodeKind,
    RadioConfig,
    Scenario,
    Settings,
)
from cellmesh.simulation.setup import RunSetup
from cellmesh.simulation.stepping import Simulation
from cellmesh.soak.case import add_fire_day, add_season, create_case
from cellmesh.soak.execution import run_case
from cellmesh.soak.findings import TIMING_KINDS
from tests.support.open_bugs import check_limit, expect_miss

REPEATER_COUNT = 8
NODE_COUNT = 3 * REPEATER_COUNT


def create_line(seed, events):
    """Return a line of repeaters with two radios each."""
    nodes = tuple(
        Node(f"repeater-{index}", NodeKind.REPEATER, 45, -120 + index / 100, 15, 27, ())
        if index < REPEATER_COUNT
        else Node(f"radio-{index}", NodeKind.HANDHELD, 45, -120, 1.5, 22, ("#all",))
        for index in range(NODE_COUNT)
    )

    def get_loss_db(first, second):
        is_hop = second == first + 1 < REPEATER_COUNT
        return 130 if is_hop or (second - first) % REPEATER_COUNT == 0 else math.inf

    links = tuple(Link(*pair, get_loss_db(*pair)) for pair in combinations(range(NODE_COUNT), 2))
    settings = Settings(seed=seed, duration_s=2400, radio=RadioConfig(max_duty_cycle=0.01))
    return Scenario("line", settings, nodes, links=links, events=events)


@pytest.mark.slow
def test_two_short_outages_of_a_limited_line_give_no_gone_report(tmp_path):
    side = tuple(each for each in range(NODE_COUNT) if each % REPEATER_COUNT < 4)
    events = (
        Event(1375, Action.PARTITION, side),
        Event(1575, Action.HEAL, ()),
        Event(1650, Action.CRASH, (6,)),
        Event(1710, Action.START, (6,)),
    )
    for seed in range(1, 7):
        result = Simulation(RunSetup(create_line(seed, events)), tmp_path / str(seed)).finish()
        assert result.violations == [], f"{seed=}"


@pytest.mark.slow
@expect_miss("journal/limited-sweep.md#open")
def test_no_message_stalls_in_an_overloaded_limited_group(tmp_path):
    case = add_season(add_fire_day(create_case(2031)))
    kinds = [each.kind for each in run_case(case, tmp_path) if each.kind not in TIMING_KINDS]
    assert set(kinds) <= {ViolationKind.MESSAGE_STALLED, ViolationKind.HELD_MESSAGE_WITHHELD}
    check_limit([len(kinds)], 0, 30)

"""False gone reports and stalls under a duty cycle limit of 1%. Some remain open."""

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
from cellmesh.soak.case import add_fire_day, add_roster_changes, add_season, create_case
from cellmesh.soak.execution import run_case
from cellmesh.soak.findings import TIMING_KINDS
from tests.support.inbox import read_texts
from tests.support.open_bugs import (
    check_limit,
    expect_miss,
    finish_without_violation,
    measure_wait_s,
)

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


def list_wrong_answers(case, output_directory):
    kinds = (each.kind for each in run_case(case, output_directory))
    return [each for each in kinds if each not in TIMING_KINDS]


@pytest.mark.slow
@expect_miss("journal/limited-repair.md#open")
def test_no_message_stalls_in_an_overloaded_limited_group(tmp_path):
    counts = []
    for seed in (2031, 320252, 320583, 320679):
        case = add_season(add_fire_day(create_case(seed)))
        kinds = list_wrong_answers(case, tmp_path / str(seed))
        assert set(kinds) <= {ViolationKind.MESSAGE_STALLED, ViolationKind.HELD_MESSAGE_WITHHELD}
        counts.append(len(kinds))
    check_limit(counts, 0, 30)


@pytest.mark.slow
@pytest.mark.parametrize("seed", [2101, 2377])
def test_message_of_a_lost_disk_arrives_in_a_limited_group(tmp_path, seed):
    kinds = list_wrong_answers(add_season(add_fire_day(create_case(seed))), tmp_path)
    assert set(kinds) <= {ViolationKind.MESSAGE_STALLED, ViolationKind.HELD_MESSAGE_WITHHELD}


@pytest.mark.slow
@expect_miss("journal/bug-limited-lost-disk-message-never-arrives.md")
def test_message_of_a_lost_disk_arrives_in_an_overloaded_limited_group(tmp_path):
    kinds = list_wrong_answers(add_season(add_fire_day(create_case(2107))), tmp_path)
    loss_kind = ViolationKind.LOSS_WITHOUT_GAP_NOTICE
    stall_kinds = {ViolationKind.MESSAGE_STALLED, ViolationKind.HELD_MESSAGE_WITHHELD}
    assert set(kinds) <= {loss_kind, *stall_kinds}
    check_limit([kinds.count(loss_kind)], 0, 15)


def create_radio_chain(seed):
    """Return a repeater with four radios, and a chain of two more behind the last of those."""
    nodes = (
        Node("repeater", NodeKind.REPEATER, 45, -120, 15, 27, ()),
        *(Node(f"radio-{x}", NodeKind.HANDHELD, 45, -120, 1.5, 22, ("#all",)) for x in range(6)),
    )
    links = tuple(
        Link(first, second, 125 if first == (0 if second <= 4 else second - 1) else math.inf)
        for first, second in combinations(range(len(nodes)), 2)
    )
    settings = Settings(seed=seed, duration_s=1500, radio=RadioConfig(max_duty_cycle=0.01))
    return Scenario("chain", settings, nodes, links=links)


@expect_miss("journal/limited-repair.md#open")
def test_cold_start_of_a_limited_chain_of_radios_gives_no_gone_report(tmp_path):
    counts = []
    for seed in (46, 76):
        result = Simulation(RunSetup(create_radio_chain(seed)), tmp_path / str(seed)).finish()
        kinds = {each.kind for each in result.violations}
        assert kinds <= {ViolationKind.FALSE_GONE, ViolationKind.GONE_WHILE_CONNECTED}
        counts.append(len(result.violations))
    check_limit(counts, 0, 12)


@pytest.mark.slow
@expect_miss("journal/limited-repair.md#open")
def test_revocations_beside_calls_give_no_gone_report_in_a_limited_group(tmp_path):
    counts = []
    for seed in (320947, 321123, 2001492):
        case = add_season(add_roster_changes(add_fire_day(create_case(seed))))
        kinds = list_wrong_answers(case, tmp_path / str(seed))
        gone_kinds = {ViolationKind.FALSE_GONE, ViolationKind.GONE_WHILE_CONNECTED}
        stall_kinds = {ViolationKind.MESSAGE_STALLED, ViolationKind.HELD_MESSAGE_WITHHELD}
        assert set(kinds) <= gone_kinds | stall_kinds
        counts.append(sum(each in gone_kinds for each in kinds))
    check_limit(counts, 0, 30)


@expect_miss("journal/limited-repair.md#open")
def test_message_crosses_a_limited_repeater_within_two_minutes_of_its_restart(tmp_path):
    mesh = Simulation(RunSetup(create_radio_chain(1)), tmp_path)
    mesh.advance(1000)
    for action in ("crash", "start"):
        mesh.apply_action(action, ["repeater"])
    mesh.send_message("radio-0", "radio-1", "copy")
    delay_s = measure_wait_s(mesh, lambda: read_texts(mesh, "radio-1") == ["copy"], 780, 10)
    finish_without_violation(mesh)
    check_limit([delay_s], 120, 780)

"""Generated meshes that have no fault."""

import random
from dataclasses import replace

import pytest

from cellmesh.scenario.generator import GeneratorSettings, Shape, generate_scenario
from cellmesh.scenario.model import Action, Event, Message, RadioConfig
from cellmesh.simulation.setup import RunSetup
from cellmesh.simulation.stepping import Simulation
from tests.support.open_bugs import (
    check_limit,
    expect_miss,
    finish_without_violation,
)

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("hop_count", [10, 25])
def test_canyon_at_a_duty_cycle_of_one_percent_gives_no_false_gone_report(tmp_path, hop_count):
    scenario = generate_scenario(
        GeneratorSettings(20, Shape.CANYON, hop_count=hop_count, duration_s=4000)
    )
    settings = replace(scenario.settings, radio=RadioConfig(max_duty_cycle=0.01))
    mesh = Simulation(RunSetup(replace(scenario, settings=settings, events=())), tmp_path)
    assert mesh.finish().summary["false_gone_count"] == 0


@pytest.mark.parametrize("seed", range(21, 29))
def test_cold_start_of_25_limited_hops_gives_no_false_gone_report(tmp_path, seed):
    scenario = generate_scenario(
        GeneratorSettings(20, Shape.CANYON, hop_count=25, duration_s=1500, seed=seed)
    )
    settings = replace(scenario.settings, radio=RadioConfig(max_duty_cycle=0.01))
    mesh = Simulation(RunSetup(replace(scenario, settings=settings, events=())), tmp_path)
    assert mesh.finish().summary["false_gone_count"] == 0


def test_no_canyon_of_25_limited_hops_gives_a_false_gone_report(tmp_path):
    counts = []
    for seed in (31, 33, 34, 320004):
        scenario = generate_scenario(
            GeneratorSettings(20, Shape.CANYON, hop_count=25, duration_s=2800, seed=seed)
        )
        settings = replace(scenario.settings, radio=RadioConfig(max_duty_cycle=0.01))
        setup = RunSetup(replace(scenario, settings=settings, events=()))
        summary = Simulation(setup, tmp_path / str(seed)).finish().summary
        assert not summary["duty_cycle_limit"]["exceeding_nodes"]
        counts.append(summary["false_gone_count"])
    assert not any(counts), counts


@expect_miss("journal/limited-repair.md#open")
def test_no_cold_start_of_25_limited_hops_in_any_roster_order_gives_a_false_gone_report(tmp_path):
    counts = []
    for seed in (320004, 320006, 320012):
        scenario = generate_scenario(
            GeneratorSettings(20, Shape.CANYON, hop_count=25, duration_s=1500, seed=seed)
        )
        repeaters = list(scenario.nodes[:26])
        random.Random(seed).shuffle(repeaters)
        scenario = replace(
            scenario,
            settings=replace(scenario.settings, radio=RadioConfig(max_duty_cycle=0.01)),
            nodes=(*repeaters, *scenario.nodes[26:]),
            messages=tuple(each for each in scenario.messages if each.sender >= len(repeaters)),
            events=(),
        )
        summary = Simulation(RunSetup(scenario), tmp_path / str(seed)).finish().summary
        assert not summary["duty_cycle_limit"]["exceeding_nodes"]
        kinds = summary["safety_violation_counts"].keys()
        assert kinds <= {"gone_while_connected", "message_stalled"}  # The chain is overloaded.
        assert summary["late_gone_count"] == 0
        counts.append(summary["false_gone_count"])
    check_limit(counts, 0, 150)


@expect_miss("journal/bug-burst-drains-slowly.md")
def test_burst_of_direct_messages_arrives_within_ten_minutes(tmp_path):
    scenario = generate_scenario(GeneratorSettings(56, repeater_count=8, duration_s=3000))
    start_s = scenario.settings.warmup_s + 100  # The summary omits the messages of the warm-up.
    messages = tuple(
        Message(start_s + number, sender, scenario.nodes[8].name, f"copy {number}")
        for number in range(8)
        for sender in range(9, 64)
    )
    mesh = Simulation(RunSetup(replace(scenario, messages=messages, events=())), tmp_path)
    check_limit([finish_without_violation(mesh)["message_delay_s"]["p99"]], 600, 1300)


@expect_miss("journal/bug-limited-group-loses-messages.md")
def test_limited_group_without_a_repeater_delivers_every_message(tmp_path):
    scenario = generate_scenario(
        GeneratorSettings(30, repeater_count=2, seed=7, warmup_s=600, duration_s=2400)
    )
    running, stopped = range(2, 14), (0, 1, *range(14, len(scenario.nodes)))
    events = (Event(0, Action.PARTITION, stopped), Event(70, Action.CRASH, stopped))
    names = [scenario.nodes[each].name for each in running]
    messages = tuple(
        Message(
            620 + 120 * index,
            running[index % 12],
            names[(index + 5) % 12] if index % 2 else "#all",
            f"smoke near the bridge at marker {index}",
        )
        for index in range(15)
    )
    incomplete_seeds = []
    for seed in range(1, 97):
        settings = replace(scenario.settings, seed=seed, radio=RadioConfig(max_duty_cycle=0.01))
        setup = RunSetup(replace(scenario, settings=settings, events=events, messages=messages))
        result = Simulation(setup, tmp_path / str(seed)).finish()
        # The open bug is a message that does not arrive, which is a stall after 20 minutes.
        assert {each.kind for each in result.violations} <= {"message_stalled"}, f"{seed=}"
        if result.violations or result.summary["message_delivery_ratio"] < 1:
            incomplete_seeds.append(seed)
    check_limit([len(incomplete_seeds)], 0, 12)

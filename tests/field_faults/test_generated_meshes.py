"""Generated meshes that have no fault."""

from dataclasses import replace

import pytest

from cellmesh.scenario.generator import GeneratorSettings, Shape, generate_scenario
from cellmesh.scenario.model import Message, RadioConfig
from cellmesh.simulation.setup import RunSetup
from cellmesh.simulation.stepping import Simulation

pytestmark = pytest.mark.slow

LONG_CHAIN_XFAIL = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bug-limited-chain-gives-false-gone.md"
)


@pytest.mark.parametrize("hop_count", [10, pytest.param(25, marks=LONG_CHAIN_XFAIL)])
def test_canyon_at_a_duty_cycle_of_one_percent_gives_no_false_gone_report(tmp_path, hop_count):
    scenario = generate_scenario(
        GeneratorSettings(20, Shape.CANYON, hop_count=hop_count, duration_s=4000)
    )
    settings = replace(scenario.settings, radio=RadioConfig(max_duty_cycle=0.01))
    mesh = Simulation(RunSetup(replace(scenario, settings=settings, events=())), tmp_path)
    assert mesh.finish().summary["false_gone_count"] == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-burst-drains-slowly.md")
def test_burst_of_direct_messages_arrives_within_ten_minutes(tmp_path):
    scenario = generate_scenario(GeneratorSettings(56, repeater_count=8, duration_s=3000))
    start_s = scenario.settings.warmup_s + 100  # The summary omits the messages of the warm-up.
    messages = tuple(
        Message(start_s + number, sender, scenario.nodes[8].name, f"copy {number}")
        for number in range(8)
        for sender in range(9, 64)
    )
    mesh = Simulation(RunSetup(replace(scenario, messages=messages, events=())), tmp_path)
    assert mesh.finish().summary["message_delay_s"]["p99"] <= 600

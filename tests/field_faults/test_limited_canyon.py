"""A canyon of 14 hops in the European sub-band whose duty cycle limit is 1%."""

from dataclasses import replace

import pytest

from cellmesh.analysis.violations import ViolationKind
from cellmesh.scenario.generator import GeneratorSettings, Shape, generate_scenario
from cellmesh.scenario.model import RadioConfig
from cellmesh.simulation.setup import RunSetup
from cellmesh.simulation.stepping import Simulation

# A held message also stalls if it waits for a stalled predecessor.
STALLS = {ViolationKind.MESSAGE_STALLED, ViolationKind.HELD_MESSAGE_WITHHELD}


@pytest.mark.slow
def test_limited_canyon_delivers_most_messages(tmp_path):
    scenario = generate_scenario(
        GeneratorSettings(100, Shape.CANYON, hop_count=14, seed=2, duration_s=5400)
    )
    settings = replace(scenario.settings, radio=RadioConfig(frequency_mhz=868.1))
    result = Simulation(RunSetup(replace(scenario, settings=settings)), tmp_path).finish()
    assert {each.kind for each in result.violations} <= STALLS
    assert result.summary["false_gone_count"] == 0
    assert result.summary["intended_delivery_ratio"] >= 0.85

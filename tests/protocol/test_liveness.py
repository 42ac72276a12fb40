"""Evidence of every running owner of a large mesh reaches its readers long before the timeout."""

import pytest

from cellmesh.scenario.editing import truncate_scenario
from cellmesh.scenario.loading import load_scenario
from cellmesh.simulation.setup import RunSetup
from cellmesh.simulation.stepping import Simulation


@pytest.mark.slow
def test_cold_start_of_millbrook_reports_no_radio_gone(tmp_path):
    scenario = truncate_scenario(load_scenario("millbrook"), 1500)
    assert Simulation(RunSetup(scenario), tmp_path).finish().violations == []

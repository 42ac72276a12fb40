"""A valley in which ridges hide most repeaters from some radios."""

import shutil
from pathlib import Path

from cellmesh.scenario.bundled import EXAMPLES_DIRECTORY
from cellmesh.scenario.loading import load_scenario
from cellmesh.simulation.runner import run_scenario
from cellmesh.simulation.setup import RunSetup


def test_crew_that_hears_one_repeater_reports_no_running_radio_gone(tmp_path):
    directory = shutil.copytree(Path(__file__).parents[1] / "cases/small_hills", tmp_path / "hills")
    shutil.copy(EXAMPLES_DIRECTORY / "jacksboro/jacksboro.tif", directory / "dem.tif")
    summary = run_scenario(RunSetup(load_scenario(directory)), tmp_path / "run").summary
    keys = ("false_gone_count", "late_gone_count", "safety_violation_count")
    assert [summary[key] for key in keys] == [0, 0, 0]
    assert summary["message_delivery_ratio"] == 1

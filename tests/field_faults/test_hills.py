"""A valley in which ridges hide most repeaters from some radios."""

import shutil
from pathlib import Path

import pytest

from cellmesh.scenario.bundled import EXAMPLES_DIRECTORY
from cellmesh.scenario.loading import load_scenario
from cellmesh.simulation.runner import run_scenario
from cellmesh.simulation.setup import RunSetup
from tests.support.open_bugs import check_limit, expect_miss


@pytest.fixture(scope="module")
def summary(tmp_path_factory):
    directory = tmp_path_factory.mktemp("hills") / "scenario"
    shutil.copytree(Path(__file__).parents[1] / "cases/small_hills", directory)
    shutil.copy(EXAMPLES_DIRECTORY / "jacksboro/jacksboro.tif", directory / "dem.tif")
    return run_scenario(RunSetup(load_scenario(directory)), directory.with_name("run")).summary


def test_crew_that_hears_one_repeater_reports_no_running_radio_gone(summary):
    keys = ("false_gone_count", "late_gone_count", "safety_violation_count")
    assert [summary[key] for key in keys] == [0, 0, 0]
    assert summary["message_delivery_ratio"] == 1


@pytest.mark.slow
@expect_miss("journal/bug-false-gone-on-hills.md")
def test_messages_cross_the_ridge_within_a_minute(summary):
    assert summary["safety_violation_count"] == 0
    check_limit([summary["message_delay_s"]["p99"]], 60, 400)

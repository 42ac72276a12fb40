"""The timing promises on the reference scenarios. docs/known-issues.md lists the open bugs."""

import subprocess
import sys

import pytest

from cellmesh.scenario.editing import truncate_scenario
from cellmesh.scenario.loading import load_scenario
from cellmesh.scenario.scaling import scale_messages
from cellmesh.simulation.runner import run_scenario
from cellmesh.simulation.setup import RunSetup

pytestmark = pytest.mark.slow


def expect_failure(journal_name):
    return pytest.mark.xfail(
        strict=True, raises=AssertionError, reason=f"journal/bug-{journal_name}.md"
    )


def run_reference(tmp_path, name, duration_s, seed=3):
    scenario = truncate_scenario(load_scenario(name).replace_seed(seed), duration_s)
    return run_scenario(RunSetup(scenario), tmp_path / f"run-{seed}").summary


def test_telemetry_of_millbrook_is_not_starved(tmp_path):
    assert run_reference(tmp_path, "millbrook", 2400)["telemetry_staleness_s"]["p50"] < 600


def test_surge_gets_its_messages_through(tmp_path):
    scenario = truncate_scenario(scale_messages(load_scenario("millbrook"), 3), 3000)
    summary = run_scenario(RunSetup(scenario), tmp_path / "run").summary
    assert summary["message_delivery_ratio"] > 0.999


def test_churn_reports_no_running_radio_gone(tmp_path):
    for seed in (1, 2, 3):
        assert run_reference(tmp_path, "churn", 3000, seed)["false_gone_count"] == 0, f"{seed=}"


@expect_failure("false-gone")
def test_implosion_reports_no_running_radio_gone(tmp_path):
    false_gone_count = run_reference(tmp_path, "implosion", 4500, 2)["false_gone_count"]
    if false_gone_count > 20:  # No expected failure: the open bug explains only a few.
        pytest.fail(f"{false_gone_count=}")
    assert false_gone_count == 0


def test_overloaded_mesh_reports_no_running_radio_gone(tmp_path):
    assert run_reference(tmp_path, "thousand", 1000)["false_gone_count"] == 0


@expect_failure("stale-copies")
def test_millbrook_has_no_stuck_copy(tmp_path):
    assert run_reference(tmp_path, "millbrook", 1500)["stuck_copy_count"] == 0


@expect_failure("stale-copies")
def test_no_copy_of_district_is_over_a_minute_stale(tmp_path):
    summary = run_reference(tmp_path, "district", 1500)
    assert max(summary[f"{kind}_staleness_s"]["max"] for kind in ("position", "telemetry")) <= 60


@expect_failure("slow-convergence")
def test_district_converges_within_two_minutes_of_quiet(tmp_path):
    for seed in (1, 2, 3):
        convergence_s = run_reference(tmp_path, "district", 1500, seed)["convergence_s"]
        assert convergence_s is not None
        assert convergence_s <= 120


def test_cold_start_of_thousand_delivers_every_message_in_five_minutes_of_quiet(tmp_path):
    assert run_reference(tmp_path, "thousand", 1000)["message_delivery_ratio"] == 1


@pytest.mark.parametrize("case", [("thousand", 1200, 3), ("churn", 4500, 2)], ids=str)
def test_overloaded_mesh_delivers_every_message_in_five_minutes_of_quiet(tmp_path, case):
    assert run_reference(tmp_path, *case)["message_delivery_ratio"] == 1


@expect_failure("slow-convergence")
def test_readers_of_implosion_catch_up_within_two_minutes(tmp_path):
    catch_up_s = run_reference(tmp_path, "implosion", 3100)["catch_up_delay_s"]["p99"]
    assert catch_up_s is not None
    assert catch_up_s <= 120


@expect_failure("stale-copies")
def test_run_that_misses_a_timing_promise_exits_with_status_1(tmp_path):
    arguments = ["district", "--duration", "1500", "--in-process", "--output", tmp_path / "run"]
    process = subprocess.run([sys.executable, "-m", "cellmesh", "run", *arguments], check=False)
    assert process.returncode == 1

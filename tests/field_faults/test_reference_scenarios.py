"""The timing promises on the reference scenarios. The README lists the open bugs."""

import json
import subprocess
import sys

import pytest

from cellmesh.protocol.interface import WriteState
from cellmesh.scenario.editing import truncate_scenario
from cellmesh.scenario.loading import load_scenario
from cellmesh.scenario.model import BOOT_WINDOW_S, to_microseconds
from cellmesh.scenario.scaling import scale_messages
from cellmesh.simulation.setup import RunSetup
from cellmesh.simulation.stepping import Simulation
from tests.support.open_bugs import (
    PromiseMissedError,
    check_limit,
    expect_miss,
    finish_without_violation,
)

pytestmark = pytest.mark.slow


def run_safely(output_directory, scenario, extension_s=0):
    """Return the summary of a run without a safety violation or a late gone report."""
    mesh = Simulation(RunSetup(scenario), output_directory)
    mesh.advance_to(to_microseconds(scenario.settings.end_s + extension_s))
    summary = mesh.finish().summary
    assert (summary["safety_violation_counts"], summary["late_gone_count"]) == ({}, 0)
    return summary


def run_reference(tmp_path, name, duration_s, seed=3, extension_s=0):
    scenario = truncate_scenario(load_scenario(name).replace_seed(seed), duration_s)
    return run_safely(tmp_path / f"run-{seed}", scenario, extension_s)


def test_telemetry_of_millbrook_is_not_starved(tmp_path):
    assert run_reference(tmp_path, "millbrook", 2400)["telemetry_staleness_s"]["p50"] < 600


def test_surge_gets_its_messages_through(tmp_path):
    scenario = truncate_scenario(scale_messages(load_scenario("millbrook"), 3), 3000)
    assert run_safely(tmp_path, scenario)["message_delivery_ratio"] > 0.999


@expect_miss("journal/bug-false-gone.md")
def test_churn_reports_no_running_radio_gone(tmp_path):
    summaries = [run_reference(tmp_path, "churn", 3000, seed) for seed in (1, 2, 3)]
    check_limit([summary["false_gone_count"] for summary in summaries], 0, 3)


def test_implosion_reports_no_running_radio_gone(tmp_path):
    assert run_reference(tmp_path, "implosion", 4500, 2)["false_gone_count"] == 0


def test_overloaded_mesh_reports_no_running_radio_gone(tmp_path):
    assert run_reference(tmp_path, "thousand", 1000)["false_gone_count"] == 0


def test_receipt_crosses_millbrook_just_after_its_start(tmp_path):
    """The limits are those for which the tests wait with a real Meshtastic client."""
    scenario = truncate_scenario(load_scenario("millbrook"), 910)
    radios = [node for node in scenario.nodes if node.kind == "handheld" and node.on_roster]
    sender, *_, reader = (node.name for node in sorted(radios, key=lambda node: node.longitude))
    mesh = Simulation(RunSetup(scenario), tmp_path)
    mesh.advance(BOOT_WINDOW_S)
    message_id = mesh.send_message(sender, reader, "Direct from the west end")
    mesh.wait_until(lambda: mesh.get_message_state(message_id) is WriteState.DELIVERED, 180, 5)
    mesh.wait_until(lambda: len(mesh.list_owners(sender)) == len(scenario.nodes), 420, 5)
    finish_without_violation(mesh)


@expect_miss("journal/window-backlogs.md")
def test_reply_storm_of_mayday_drains_in_three_minutes(tmp_path):
    check_limit([run_reference(tmp_path, "mayday", 4500)["message_delay_s"]["p99"]], 180, 600)


@expect_miss("journal/bug-stale-copies.md")
def test_millbrook_has_no_stuck_copy(tmp_path):
    check_limit([run_reference(tmp_path, "millbrook", 1500)["stuck_copy_count"]], 0, 260_000)


@expect_miss("journal/bug-stale-copies.md")
def test_no_copy_of_district_is_over_a_minute_stale(tmp_path):
    summary = run_reference(tmp_path, "district", 1500)
    worst_s = [summary[f"{kind}_staleness_s"]["max"] for kind in ("position", "telemetry")]
    check_limit(worst_s, 60, 1200)


@expect_miss("journal/bug-slow-convergence.md")
def test_district_converges_within_two_minutes_of_quiet(tmp_path):
    summaries = [run_reference(tmp_path, "district", 1500, seed, 450) for seed in (1, 2, 3)]
    check_limit([summary["convergence_s"] for summary in summaries], 120, 750)


def test_cold_start_of_thousand_delivers_every_message_in_five_minutes_of_quiet(tmp_path):
    assert run_reference(tmp_path, "thousand", 1000)["message_delivery_ratio"] == 1


@pytest.mark.parametrize("case", [("thousand", 1200, 3), ("churn", 4500, 2)], ids=str)
def test_overloaded_mesh_delivers_every_message_in_five_minutes_of_quiet(tmp_path, case):
    assert run_reference(tmp_path, *case)["message_delivery_ratio"] == 1


@expect_miss("journal/bug-slow-convergence.md")
def test_readers_of_implosion_catch_up_within_two_minutes(tmp_path):
    check_limit([run_reference(tmp_path, "implosion", 3100)["catch_up_delay_s"]["p99"]], 120, 700)


@expect_miss("journal/bug-stale-copies.md")
def test_run_that_misses_a_timing_promise_exits_with_status_1(tmp_path):
    arguments = ["district", "--duration", "1500", "--in-process", "--output", tmp_path / "run"]
    process = subprocess.run([sys.executable, "-m", "cellmesh", "run", *arguments], check=False)
    summary = json.loads((tmp_path / "run" / "summary.json").read_text(encoding="utf-8"))
    outcomes = {verdict["outcome"] for verdict in summary["promises"].values()}
    assert ("missed" in outcomes, "broken" in outcomes) == (True, False)
    if process.returncode == 0:
        raise PromiseMissedError("the exit status is 0")
    assert process.returncode == 1

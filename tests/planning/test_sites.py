"""Site choice, presets and the comparison of plans."""

import json
import math
from dataclasses import replace

import numpy as np
import pytest
from click.testing import CliRunner

from cellmesh.analysis.coverage import compute_coverage
from cellmesh.channel.propagation import Propagation
from cellmesh.cli.main import main
from cellmesh.errors import InputError
from cellmesh.planning.cases import CaseResult, run_cases
from cellmesh.planning.coverage_map import count_repeaters_in_range
from cellmesh.planning.plans import (
    Plan,
    PlanResult,
    describe_rule_conflict,
    list_plan_conclusions,
    list_plan_rows,
    list_preset_plans,
    select_best_plan,
)
from cellmesh.planning.site_candidates import generate_candidates
from cellmesh.planning.sites import add_sites, measure_shortfalls, select_sites
from cellmesh.scenario.elevation_grid import validate_elevations
from cellmesh.scenario.loading import load_scenario
from cellmesh.scenario.model import ChannelConfig, RadioConfig, Scenario, Settings
from cellmesh.scenario.presets import apply_preset
from tests.support.channel import create_node
from tests.support.terrain import create_ridge, write_ridge_scenario

UNSHADOWED = ChannelConfig(shadowing_db=0)


def invoke_command(*arguments, expected_status=0):
    result = CliRunner().invoke(main, list(map(str, arguments)))
    assert result.exit_code == expected_status, result.output
    return result.output


@pytest.fixture
def ridge(tmp_path):
    directory = write_ridge_scenario(tmp_path / "ridge")
    (directory / "messages.csv").write_text("time_s,sender,recipient,text\n150,west,#all,hello")
    return directory


def create_repeater(name, east_m):
    return create_node(name, east_m, height_m=15, kind="repeater")


def test_site_counts_only_with_a_path_and_only_for_what_it_adds():
    """A handheld reaches a repeater at 5.7 km, and a repeater another at 18 km."""
    radios = [
        create_node(f"{east_m}-{index}", east_m + index)
        for east_m, count in ((0, 5), (20_000, 2), (35_000, 1), (90_000, 4))
        for index in range(count)
    ]
    scenario = Scenario("line", Settings(channel=UNSHADOWED), (*radios, create_repeater("home", 0)))
    east_by_name = {"island": 90_000, "far": 33_000, "near": 16_000, "twin": 16_100, "second": 9}
    selection = select_sites(scenario, [create_repeater(*each) for each in east_by_name.items()], 5)
    assert [site.name for site in selection.sites] == ["near", "far", "second", "twin"]
    assert selection.single_gains == pytest.approx([0, 0, 4, 4, 0.5])


def test_sites_on_real_hills_gain_what_coverage_then_reports():
    scenario, seeds = load_scenario("jacksboro"), range(1, 6)
    sites = select_sites(scenario, generate_candidates(scenario, 15), 3).sites
    before, *_, after = measure_shortfalls(scenario, sites, seeds)
    assert max(after.no_repeater_counts) < min(before.no_repeater_counts) / 2
    for each, shortfall in ((scenario, before), (add_sites(scenario, sites), after)):
        radios = compute_coverage(each, seeds).radios
        assert [np.mean(shortfall.no_repeater_counts), np.mean(shortfall.no_path_counts)] == (
            pytest.approx(np.sum([(r.no_repeater_share, r.disconnected_share) for r in radios], 0))
        )


def test_map_shading_agrees_with_the_table_at_every_radio():
    scenario = load_scenario("jacksboro")
    scenario = replace(scenario, settings=replace(scenario.settings, channel=UNSHADOWED))
    propagation = Propagation(scenario)
    positions_m = propagation.mobility.compute_positions_m(0)
    counts = count_repeaters_in_range(propagation, range(4), positions_m)
    assert set(counts) == {0, 1, 2}
    for radio in compute_coverage(scenario).radios:
        assert counts[scenario.node_index_by_name[radio.name]] == min(
            2, radio.median_repeater_count
        )


def test_candidates_avoid_voids(tmp_path):
    values = create_ridge()
    values[:, :49] = values[63, 60] = np.nan
    scenario = load_scenario(write_ridge_scenario(tmp_path, values))
    candidates = generate_candidates(scenario, 15)
    assert candidates
    validate_elevations(scenario.settings.terrain, [*scenario.nodes, *candidates])


def test_command_puts_a_site_on_the_ridge_and_traffic_confirms_it(ridge, tmp_path):
    output_directory = tmp_path / "out"
    options = ("--add", 1, "--seeds", "1,2", "--jobs", 2, "--output", output_directory)
    output = invoke_command("sites", ridge, *options)
    results = json.loads((output_directory / "results.json").read_text())
    assert [case["intended_delivery_ratio"] for case in results["cases"]] == [0.5, 0.5, 1, 1]
    assert "Best in its worst seed: with 1 more." in output
    site = load_scenario(output_directory / "scenario").nodes[-1]
    assert results["sites"] == [
        {"name": "site-1", "latitude": site.latitude, "longitude": site.longitude}
    ]
    page = (output_directory / "report.html").read_text()
    assert f"{site.latitude:.5f},{site.longitude:.5f}" in page and "data:image/png" in page


def test_command_ranks_the_candidates_of_a_file(ridge, tmp_path):
    path = tmp_path / "candidates.csv"
    path.write_text("name,lat,lon\nbarn,39.055,-120.96\n<b>top,39.055,-120.95\n")
    options = ("--candidates", path, "--add", 1, "--no-traffic", "--output", tmp_path / "out")
    output = invoke_command("sites", ridge, *options)
    assert output.index("<b>top") < output.index("candidates, each added") < output.index("barn")
    assert "<td>&lt;b&gt;top</td>" in (tmp_path / "out/report.html").read_text()


@pytest.mark.parametrize(
    ("row", "expected_text"),
    [
        ("West,repeater,39.05,-120.95", "candidates.csv:2: the scenario already has a node named"),
        ("truck,vehicle,39.05,-120.95", "must be a repeater"),
        ("peak,repeater,39.5,-120.95", "outside it: 'peak'"),
    ],
)
def test_unusable_candidate_is_refused(row, expected_text, ridge, tmp_path):
    path = tmp_path / "candidates.csv"
    path.write_text(f"name,kind,lat,lon\n{row}\n")
    assert expected_text in invoke_command("sites", ridge, "--candidates", path, expected_status=2)


def test_compare_runs_each_plan_with_each_preset_and_seed(ridge, tmp_path):
    options = ("--preset", "short_turbo", "--failed", "east", "--seeds", 4, "--jobs", 2)
    output = invoke_command("compare", ridge, *options, "--output", tmp_path / "out")
    cases = json.loads((tmp_path / "out/results.json").read_text())["cases"]
    assert [(case["variant"], case["node_count"], case["seed"]) for case in cases] == [
        ("as given", 3, 4),
        ("as given, ShortTurbo", 3, 4),
        ("without east", 2, 4),
        ("without east, ShortTurbo", 2, 4),
    ]
    assert cases[3]["max_duty_cycle"]["radio"] < cases[2]["max_duty_cycle"]["radio"]
    assert "15.247: as given; without east." in output


def create_outcome(label, *ratios_and_delays):
    def create_result(ratio, delay_s):
        figures = {"sample_count": 1, "p99": delay_s, "p95": 1, "max": 1}
        keys = ("message_delay_s", "intended_delay_s", "position_staleness_s")
        summary = dict.fromkeys(keys, figures) | {"connected_radio_share": 1}
        summary |= {"intended_delivery_count": not math.isnan(ratio), "intended_on_time_ratio": 1}
        return CaseResult(None, {}, summary | {"intended_delivery_ratio": ratio}, 0)

    return PlanResult(Plan(label, None), [create_result(*each) for each in ratios_and_delays])


def test_plans_are_shown_with_ranges_and_judged_by_their_worst_seed():
    outcomes = [
        create_outcome("unreliable", (1, 1), (0.9, 1)),
        create_outcome("slow", (1, 2), (1, None)),
        create_outcome("steady", (0.995, 9), (1, 8)),
        create_outcome("idle", (math.nan, 1)),
    ]
    assert select_best_plan(outcomes).label == "steady"
    assert select_best_plan(outcomes[3:]) is None
    assert [(row[1], row[3]) for row in list_plan_rows(outcomes)[1:]] == [
        ("90.0% to 100.0%", "1.0 s"),
        ("100.0%", "2.0 s to never"),
        ("99.5% to 100.0%", "8.0 s to 9.0 s"),
        ("-", "1.0 s"),
    ]


def test_conclusions_name_the_timely_plans_and_the_best_one_within_the_rules(ridge):
    plans = list_preset_plans(Plan("now", load_scenario(ridge)), ["ShortFast", "LongTurbo"])
    fast, legal = create_outcome("", (1, 1)), create_outcome("", (1, 2), (1, 9))
    legal.results[1].summary["position_staleness_s"]["max"] = 61
    outcomes = [fast._replace(plan=plans[0]), legal._replace(plan=plans[1])]
    text = "\n".join(list_plan_conclusions(outcomes))
    assert "of which 0 move" in text and "Without movement" in text
    assert "in every seed: now, ShortFast.\n" in text
    assert "It uses ShortFast (SF7, 250 kHz at 915 MHz)." in text
    assert text.endswith("Best without such a conflict: now, LongTurbo.")


def test_no_plan_is_called_the_fastest_without_a_measured_delay(ridge):
    plans = list_preset_plans(Plan("now", load_scenario(ridge)), ["ShortFast", "LongTurbo"])
    outcomes = [create_outcome("", (1, None))._replace(plan=plan) for plan in plans]
    for outcome in outcomes:
        outcome.results[0].summary["message_delay_s"]["sample_count"] = 0
    text = "\n".join(list_plan_conclusions(outcomes))
    assert "No delay was measured" in text
    assert "Best" not in text and "in every seed" not in text


def test_printable_report_names_a_broken_promise(ridge, tmp_path, monkeypatch):
    def break_promise(cases, executor):
        for result in run_cases(cases, executor):
            yield result._replace(summary=result.summary | {"false_gone_count": 2}, exit_status=1)

    monkeypatch.setattr("cellmesh.planning.plans.run_cases", break_promise)
    options = ("--add", 1, "--seeds", 1, "--duration", 60, "--output", tmp_path / "out")
    invoke_command("sites", ridge, *options, expected_status=1)
    assert "false_gone_count=2" in (tmp_path / "out/report.html").read_text()


def test_preset_sets_the_keys_that_the_file_omits(ridge):
    (ridge / "scenario.toml").write_text('[radio]\ncoding_rate = 8\npreset = "meshcore-eu"')
    assert load_scenario(ridge).settings.radio == RadioConfig(869.618, 8, 62.5, 8, 32, -130, 0.1)
    (ridge / "scenario.toml").write_text('[radio]\npreset = "Fast"')
    with pytest.raises(InputError, match=r"toml:2: preset='Fast' is not one of ShortTurbo, "):
        load_scenario(ridge)


def test_applied_preset_keeps_a_worse_receiver_and_an_own_duty_limit():
    radio = apply_preset(RadioConfig(sensitivity_dbm=-128.5, max_duty_cycle=0.3), "ShortFast")
    assert radio == RadioConfig(915, 7, 250, 5, 16, -118.5, 0.3)
    assert apply_preset(RadioConfig(), "MeshCoreEU").max_duty_cycle == 0.1


@pytest.mark.parametrize(
    ("frequency_mhz", "bandwidth_khz", "expected_text"),
    [(915, 250, "15.247"), (915, 500, "None"), (869.525, 250, "None"), (869.525, 500, "869.4 to")],
)
def test_rule_conflicts_are_named(frequency_mhz, bandwidth_khz, expected_text):
    radio = RadioConfig(frequency_mhz, bandwidth_khz=bandwidth_khz)
    assert expected_text in str(describe_rule_conflict(radio))

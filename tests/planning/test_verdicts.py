"""Plans and variants are judged over all their radios, and only under equal conditions."""

import json
import shutil
from dataclasses import replace

import pytest

from cellmesh.analysis.coverage import compute_coverage, merge_sample_times
from cellmesh.planning.capacity import Point
from cellmesh.planning.cases import Case, Variant
from cellmesh.planning.comparison import select_rows
from cellmesh.planning.conditions import list_condition_differences
from cellmesh.planning.plans import Plan, list_plan_conclusions, select_best_plan
from cellmesh.planning.sites import add_sites, measure_shortfalls, select_sites
from cellmesh.scenario.editing import remove_nodes
from cellmesh.scenario.loading import load_scenario
from cellmesh.scenario.model import Action, ElevationFile, Event, Link
from tests.planning.test_selection import create_result
from tests.planning.test_sites import create_outcome, invoke_command
from tests.support.channel import create_layout, create_node

CREW = load_scenario("crew")
REPEATER = next(node for node in CREW.nodes if node.kind == "repeater")
RADIO = next(node for node in CREW.nodes if node.track)
VALLEY_FILES = {
    "scenario.toml": "warmup_s = 100\nduration_s = 200\n[channel]\nshadowing_db = 0\n",
    "nodes.csv": "name,kind,lat,lon\nmast,repeater,46,8\nspare,repeater,46,8.01\n"
    "hut,base,46.01,8\nscout,handheld,46,8.02\nremote,handheld,46,9\n",
    "messages.csv": "time_s,sender,recipient,text\n70,hut,remote,a\n80,hut,remote,b\n"
    "90,hut,remote,c\n150,hut,scout,d\n",
}


@pytest.fixture
def valley(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    monkeypatch.chdir(tmp_path)
    (tmp_path / "valley").mkdir()
    for name, text in VALLEY_FILES.items():
        (tmp_path / "valley" / name).write_text(text)
    return tmp_path / "valley"


def create_plan_outcome(label, **figures):
    outcome = create_outcome(label, (1, 5))._replace(plan=Plan(label, CREW))
    outcome.results[0].summary.update(figures)
    return outcome


def create_delays(p99_s):
    return {"sample_count": 1, "p99": p99_s}


@pytest.mark.parametrize(
    "figures",
    [
        {"intended_delay_s": create_delays(700), "intended_on_time_ratio": 0.2},
        {"intended_delay_s": create_delays(1), "connected_radio_share": 0.8},
    ],
)
def test_plan_that_cuts_a_radio_off_is_neither_best_nor_timely(figures):
    outcomes = [
        create_plan_outcome("whole"),
        create_plan_outcome("cut", message_delay_s=create_delays(1), **figures),
    ]
    text = "\n".join(list_plan_conclusions(outcomes))
    assert "in every seed: whole.\n" in text
    assert "Best in its worst seed: whole." in text


def test_plans_with_the_same_unreachable_radio_are_ranked_by_the_others():
    figures = {"intended_delivery_ratio": 0.9, "intended_delay_s": create_delays(None)}
    outcomes = [
        create_plan_outcome("slow", intended_on_time_ratio=0.5, **figures),
        create_plan_outcome("fast", intended_on_time_ratio=0.9, **figures),
    ]
    assert select_best_plan(outcomes).label == "fast"


def replace_settings(**changes):
    return replace(CREW, settings=replace(CREW.settings, **changes))


@pytest.mark.parametrize(
    ("other", "expected"),
    [
        (remove_nodes(CREW, [REPEATER.name]), []),
        (add_sites(CREW, [replace(REPEATER, name="new")]), []),
        (remove_nodes(CREW, [RADIO.name]), [f"no radio {RADIO.name}"]),
        (replace_settings(terrain=ElevationFile("a.tif", b"")), ["the terrain of a.tif"]),
        (replace_settings(duration_s=5000), ["duration_s=5000"]),
        (
            replace_settings(channel=replace(CREW.settings.channel, loss_probability=0)),
            ["other [channel] settings"],
        ),
        (CREW.replace_nodes([replace(node, track=()) for node in CREW.nodes]), ["other tracks"]),
        (replace(CREW, messages=CREW.messages[:2]), ["other messages (message_count=2)"]),
        (replace(CREW, events=(*CREW.events, Event(9, Action.QUIET))), ["other events"]),
        (replace(CREW, links=(Link(0, 1, 90),)), ["other path losses from links.csv"]),
    ],
)
def test_plan_may_change_the_repeaters_but_not_the_conditions(other, expected):
    assert list_condition_differences(CREW, other) == expected


def test_comparison_names_every_removal_and_ranks_no_easier_plan(valley):
    other = shutil.copytree(valley, valley.with_name("other"))
    (other / "scenario.toml").write_text(
        "warmup_s = 100\nduration_s = 160\nchannel.shadowing_db = 0\nradio.spreading_factor = 7"
    )
    options = ("--without", "spare", "--failed", "remote", "--alternative", "other")
    output = invoke_command("compare", valley, *options, "--seeds", 1, "--jobs", 1, "--output", "o")
    assert "Removed from valley: spare." in output
    assert "without remote: Not ranked, because it has no radio remote." in output
    assert "as in other: The modem setting is SF7" in output
    assert "as in other: Not ranked, because it has duration_s=160." in output
    assert "Best" not in output
    given, failed, _ = json.loads((valley.parent / "o/results.json").read_text())["cases"]
    assert (failed["removed_nodes"], failed["removed_message_count"]) == (["spare", "remote"], 3)
    # Three of the four messages are sent in the warm-up, and never arrive.
    assert (given["intended_delivery_ratio"], given["intended_delay_s"]["p99"]) == (0.25, None)
    assert given["intended_on_time_ratio"] <= 0.25
    assert given["connected_radio_share"] == pytest.approx(2 / 3)


def test_refused_preset_stops_the_comparison_before_any_run(valley):
    with (valley / "scenario.toml").open("a") as file:
        file.write("[radio]\nmax_duty_cycle = 0.01\n")
    options = ("--preset", "LongSlow", "--seeds", 1, "--jobs", 1)
    output = invoke_command("compare", valley, *options, expected_status=2)
    assert "LongSlow" in output and "Ran " not in output


@pytest.mark.parametrize(
    ("arguments", "function_name"),
    [
        (("sites", "--no-traffic"), "coverage_map.draw_coverage_map"),
        (("compare", "--protocol", "cells"), "charts.draw_comparison"),
        (("capacity", "--radio-factors", 1, "--seeds", 1), "charts.draw_capacity"),
    ],
)
def test_command_that_is_interrupted_while_it_draws_can_be_repeated(
    arguments, function_name, valley, monkeypatch
):
    def interrupt_command(*_):
        raise KeyboardInterrupt

    arguments = (*arguments, valley, "--jobs", 1, "--output", "out")
    with monkeypatch.context() as patch:
        patch.setattr(f"cellmesh.planning.{function_name}", interrupt_command)
        invoke_command(*arguments, expected_status=130)
    (valley.parent / "out/.cellmesh-incomplete/scenario").mkdir(parents=True)  # As after SIGKILL.
    invoke_command(*arguments)
    assert (valley.parent / "out/results.json").exists()
    assert not list(valley.parent.glob("out/.*"))


def test_distant_candidates_are_refused(valley):
    path = valley.with_name("candidates.csv")
    path.write_text("name,lat,lon\npeak,46.02,-8.01\n")
    output = invoke_command("sites", valley, "--candidates", path, expected_status=2)
    assert "candidates.csv:2: latitude=46.02, longitude=-8.01 is 1,2" in output


def test_best_variant_for_messages_delivers_the_most():
    near, far = (create_result(Case(None, Variant("flood", name)), 1, 10) for name in "ab")
    near.summary["intended_delivery_ratio"] = 0.6
    far.summary["message_on_time_ratio"] = 0.98
    assert select_rows([near, far]) == [("flood, best", far)]


def test_capacity_is_that_of_the_worst_seed():
    case = Case(None, Variant("cells"))
    lossy = Point(2, case.variant, [create_result(case, each, 10) for each in (1, 1, 0.98)])
    stale = Point(2, case.variant, [create_result(case, 1, each) for each in (10, 10, 200)])
    assert not (lossy.delivers_messages() or lossy.is_within_limits() or stale.is_within_limits())


def test_site_that_ends_an_outage_of_six_minutes_is_chosen():
    track = [(700, 5_000, 0), (710, 9_000, 0), (1_070, 9_000, 0), (1_080, 5_000, 0)]
    masts = [create_node(name, 0, height_m=15, kind="repeater") for name in ("mast", "spare")]
    scenario = create_layout(
        [*masts, create_node("hut", -100), create_node("truck", 0, track=track)]
    )
    site = create_node("site", 12_000, height_m=15, kind="repeater")
    assert select_sites(scenario, [site], 1).sites == [site]


def test_short_outage_in_a_week_is_found():
    track = [(200_000, 5_000, 0), (200_010, 9_000, 0), (200_130, 9_000, 0), (200_140, 5_000, 0)]
    scenario = create_layout(
        [
            create_node("mast", 0, height_m=15, kind="repeater"),
            create_node("hut", -100),
            create_node("truck", 5_000, track=track),
        ]
    )
    scenario = replace(scenario, settings=replace(scenario.settings, duration_s=604_800))
    radio = compute_coverage(scenario).radios[0]
    assert radio.name == "truck"
    assert radio.disconnected_share * 604_800 == pytest.approx(135, abs=60)
    assert measure_shortfalls(scenario, [], [1])[0].no_path_counts == [radio.disconnected_share]
    assert len(merge_sample_times(scenario)) < 6  # Times without movement cost nothing.

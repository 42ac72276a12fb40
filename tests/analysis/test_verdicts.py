"""The verdict on each promise, and the figures that a person is shown first."""

import csv
from dataclasses import replace

import pytest

from cellmesh.analysis.conclusions import describe_outcomes
from cellmesh.analysis.summary_table import format_result
from cellmesh.analysis.verdicts import Outcome, judge_promises
from cellmesh.analysis.violations import SEPARATELY_COUNTED_KINDS, ViolationKind
from cellmesh.baselines.managed_flood import create_flood_node
from cellmesh.scenario.editing import remove_nodes
from cellmesh.scenario.model import Message
from cellmesh.simulation.runner import run_scenario
from cellmesh.simulation.setup import RunSetup
from cellmesh.simulation.stepping import Simulation
from tests.support.channel import create_layout, create_node
from tests.support.history_builder import create_close_scenario

SUMMARY_AT_LIMITS = {
    "safety_violation_counts": {},
    **dict.fromkeys(
        ("false_gone_count", "late_gone_count", "stuck_copy_count", "gone_report_count"), 0
    ),
    **dict.fromkeys(("shown_version_count", "acknowledgement_count", "inbox_message_count"), 1),
    **{
        f"{kind}_staleness_s": {"sample_count": 1, "max": 60}
        for kind in ("position", "telemetry", "status")
    },
    "undelivered_message_count": 0,
    "undelivered_predecessor_count": 0,
    "message_delivery_ratio": 1,
    "catch_up_delay_s": {"max": 0},
    "convergence_s": 120,
}


def create_unconverged_fields(duration_s, *other_convergences_s):
    periods = [{"start_s": 0, "end_s": duration_s, "convergence_s": None}]
    periods += [{"start_s": 0, "end_s": 300, "convergence_s": s} for s in other_convergences_s]
    return {"convergence_s": None, "quiet_periods": periods}


def test_figures_at_their_limits_keep_every_promise():
    outcomes = [verdict.outcome for verdict in judge_promises(SUMMARY_AT_LIMITS).values()]
    assert (outcomes, describe_outcomes(outcomes, 1)) == (["kept"] * 5, "Every promise was kept.")
    assert describe_outcomes(outcomes, 0.5) == (
        "Only 50% of the deliveries were made. Promises, which cover only nodes in contact: 5 kept."
    )


@pytest.mark.parametrize("kind", sorted(set(ViolationKind) - set(SEPARATELY_COUNTED_KINDS)))
def test_each_safety_violation_breaks_one_promise(kind):
    verdicts = judge_promises(SUMMARY_AT_LIMITS | {"safety_violation_counts": {kind.value: 3}})
    [verdict] = [each for each in verdicts.values() if each.outcome is not Outcome.KEPT]
    assert verdict.outcome is Outcome.BROKEN
    assert f"{kind.replace('_', ' ')}: 3" in verdict.evidence


@pytest.mark.parametrize(
    ("fields", "key", "expected"),
    [
        ({"false_gone_count": 1}, "gone_and_convergence", "broken"),
        ({"late_gone_count": 1}, "gone_and_convergence", "broken"),
        ({"undelivered_message_count": 1}, "message_order", "missed"),
        ({"convergence_s": 120.1}, "gone_and_convergence", "missed"),
        (create_unconverged_fields(120), "gone_and_convergence", "missed"),
        (create_unconverged_fields(119.9), "gone_and_convergence", "not tested"),
        (create_unconverged_fields(2, 120), "gone_and_convergence", "not tested"),
        (create_unconverged_fields(2, 120.1), "gone_and_convergence", "missed"),
        (create_unconverged_fields(2, None), "gone_and_convergence", "missed"),
        ({"status_staleness_s": {"max": 60.1}}, "staleness", "missed"),
        ({"stuck_copy_count": 1}, "staleness", "missed"),
        ({"message_delivery_ratio": 0.9999}, "message_order", "missed"),
        ({"catch_up_delay_s": {"max": None}}, "message_order", "missed"),
        ({"inbox_message_count": 0}, "message_order", "not tested"),
        ({"acknowledgement_count": 0}, "durability", "not tested"),
        ({"shown_version_count": 0}, "versions", "not tested"),
        ({"position_staleness_s": {"sample_count": 0}}, "staleness", "not tested"),
    ],
)
def test_each_miss_changes_one_verdict(fields, key, expected):
    verdicts = judge_promises(SUMMARY_AT_LIMITS | fields)
    assert verdicts[key].outcome == expected
    assert (
        describe_outcomes((each.outcome for each in verdicts.values()), 1)
        == f"Promises: 1 {expected}, 4 kept."
    )


def test_intended_deliveries_include_recipients_that_are_cut_off(history):
    history.send(0, 399)
    history.add_action(300, "partition", 2)
    history.add_action(1000, "heal")
    history.deliver(1, 503, history.send(0, 500))
    result = history.check()
    assert result.summary["cut_off_s"] == {"node-2": 600}
    assert [" ".join(line.split()) for line in format_result(result).splitlines()[1:4]] == [
        "Delivered 25% (1 of 4 pairs of a message and a recipient)",
        "in steady contact 100%",
        "Cut off node-2 for 10 min",
    ]


def test_details_count_the_undelivered_messages_of_the_warm_up(history, tmp_path):
    history.send(0, 399)
    history.check()
    [path] = tmp_path.rglob("details/messages.csv")
    [row] = csv.DictReader(path.read_text().splitlines())
    assert (row["intended_undelivered_count"], row["intended_completion_s"]) == ("2", "inf")


def test_removing_the_critical_repeater_lowers_the_leading_figure(tmp_path):
    scenario = create_layout(
        [
            create_node("west", -4_000),
            create_node("east", 4_000),
            create_node("ridge", 0, 100, height_m=15, kind="repeater"),
        ]
    )
    scenario = replace(
        scenario,
        settings=replace(scenario.settings, warmup_s=400, duration_s=500),
        messages=(Message(450, 0, "east", "hello"), Message(460, 0, "ridge", "hello")),
    )
    summary = run_scenario(RunSetup(scenario), tmp_path / "complete").summary
    assert (summary["intended_delivery_ratio"], summary["cut_off_s"]) == (1, {})
    assert summary["critical_repeater"] == {"name": "ridge", "max_cut_off_count": 1}
    result = run_scenario(RunSetup(remove_nodes(scenario, ["ridge"])), tmp_path / "reduced")
    assert (result.summary["intended_delivery_ratio"], result.summary["cut_off_s"]) == (
        0,
        {"east": 100},
    )
    assert "ridge, with 1 message from or to them" in format_result(result)


def test_own_node_factory_is_labelled_with_its_name(tmp_path):
    setup = RunSetup(create_close_scenario(2, 10, 20))
    results = (
        run_scenario(setup, tmp_path / "run", node_factory=create_flood_node),
        Simulation(setup, tmp_path / "steps", create_flood_node).finish(),
    )
    expected = "cellmesh.baselines.managed_flood:create_flood_node"
    assert [result.summary["protocol"] for result in results] == [expected] * 2


def test_table_says_which_share_never_arrived(history):
    history.deliver(1, 503, history.send(0, 500))
    rows = [" ".join(line.split()) for line in format_result(history.check()).splitlines()]
    assert "A message takes half within 3 s, over 1% never, worst never" in rows

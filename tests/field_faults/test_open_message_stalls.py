"""Expected failures in which records stall. journal/open-message-bugs.md has the causes."""

import re
from collections import Counter

import pytest

from cellmesh.scenario.loading import load_scenario
from cellmesh.simulation.setup import RunSetup
from cellmesh.simulation.stepping import Simulation
from cellmesh.soak.findings import TIMING_KINDS
from cellmesh.soak.search import CaseKey, evaluate_case
from tests.field_faults.test_cases import CASES_DIRECTORY
from tests.support.open_bugs import check_limit, expect_miss

pytestmark = [pytest.mark.slow, expect_miss("journal/open-message-bugs.md")]
MESSAGE_PATTERN = re.compile(r" at (\S+, owner \S+): message\(session_id=\d+ number=(\d+)")


def list_messages(findings, kind):
    """Return the reader and the sender, and the message's number, of each finding of `kind`."""
    matches = (MESSAGE_PATTERN.search(each.description) for each in findings if each.kind == kind)
    return [(each[1], int(each[2])) for each in matches]


def check_soak_seed(seed, max_counts):
    """Only the kinds of wrong answers in `max_counts` may occur, and at most so often.

    A reader may withhold only a message that waits for a stalled one of the same sender.
    """
    outcome = evaluate_case(CaseKey(seed, is_fire_day=True, has_roster_changes=True))
    counts = Counter(each.kind for each in outcome.findings if each.kind not in TIMING_KINDS)
    assert counts <= Counter(max_counts)
    stalled = list_messages(outcome.findings, "message_stalled")
    for pair, number in list_messages(outcome.findings, "held_message_withheld"):
        assert any(x == pair and earlier < number for x, earlier in stalled), f"{pair=} {number=}"
    check_limit([counts.total()], 0, sum(max_counts.values()))


def test_only_repeater_repairs_old_messages_beside_new_ones():
    check_soak_seed(9106364, {"message_stalled": 60, "loss_without_gap_notice": 6})


def test_messages_and_a_revocation_cross_a_repeater_link_with_collisions():
    max_counts = {"message_stalled": 210, "false_gone": 60, "gone_while_connected": 60}
    check_soak_seed(9102990, max_counts | {"held_message_withheld": 30})


def test_slow_modem_repeats_a_lost_report_within_fifteen_minutes(tmp_path):
    """The bug explains the readers of one owner in a run."""
    scenario = load_scenario(CASES_DIRECTORY / "slow_modem")
    counts = []
    for seed in range(25, 41):
        result = Simulation(RunSetup(scenario.replace_seed(seed)), tmp_path / str(seed)).finish()
        assert all(each.kind == "false_gone" for each in result.violations)
        counts += (len(result.stuck_copies), len(result.violations))
    check_limit(counts, 0, len(scenario.nodes) - 1)


def test_rows_cross_a_chain_beside_a_backlog():
    """The cause is in journal/stalls-by-cause.md: answers and summaries fill the turns."""
    findings = evaluate_case(CaseKey(3002506, is_fire_day=True, has_roster_changes=True)).findings
    assert all(each.kind in TIMING_KINDS for each in findings)
    check_limit([sum(each.kind == "stuck_copy" for each in findings)], 0, 50)

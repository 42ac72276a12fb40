"""The cheapest seed for each kind of wrong answer that the fault search still finds."""

from collections import Counter

import pytest

from cellmesh.soak.findings import TIMING_KINDS
from cellmesh.soak.search import CaseKey, evaluate_case
from tests.support.open_bugs import check_limit, expect_miss

SEASON = {"is_fire_day": True, "is_season": True}
ROSTER = {"is_fire_day": True, "has_roster_changes": True}


@pytest.mark.slow
@expect_miss("journal/fault-search-at-scale.md")
@pytest.mark.parametrize(
    ("seed", "options", "kinds"),
    [
        (5003971, {}, {"later_write_displaced"}),
        (5002354, SEASON, {"unwritten_value"}),
        (5003079, SEASON, {"loss_without_gap_notice"}),
        (5004432, SEASON, {"age_understated"}),
        (5004987, ROSTER, {"avoidable_gap_notice", "message_reordered"}),
        (5005494, ROSTER, {"late_gone"}),
        (5001521, SEASON | ROSTER, {"false_gone"}),
        (5003771, SEASON | ROSTER, {"held_message_withheld"}),
    ],
)
def test_seed_of_the_search_gives_no_wrong_answer(seed, options, kinds):
    findings = evaluate_case(CaseKey(seed, **options)).findings
    counts = Counter(each.kind for each in findings if each.kind not in TIMING_KINDS)
    assert counts.keys() <= kinds
    check_limit([counts.total()], 0, 40)

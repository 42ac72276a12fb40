"""The first seeds of `cellmesh soak`, in order, with none left out of their size class."""

import pytest

from cellmesh.soak.case import draw_size_class
from cellmesh.soak.findings import TIMING_KINDS
from cellmesh.soak.search import CaseKey, evaluate_case
from tests.support.open_bugs import (
    check_limit,
    expect_miss,
)

QUICK_SEEDS = [seed for seed in range(1, 17) if draw_size_class(seed).name in ("tiny", "small")]


@pytest.mark.parametrize("seed", QUICK_SEEDS)
def test_seed_breaks_no_promise(seed):
    key = CaseKey(seed)
    assert evaluate_case(key).findings == [], key.format_replay_command()


@pytest.mark.slow
@expect_miss("journal/bug-slow-convergence-after-faults.md")
def test_medium_meshes_converge():
    """Nearly half of these cases are too slow, so they cannot all pass by chance."""
    seeds = [each for each in range(1, 301) if draw_size_class(each).name == "medium"]
    findings = {seed: evaluate_case(CaseKey(seed)).findings for seed in seeds}
    wrong_answers = [
        (seed, each) for seed in seeds for each in findings[seed] if each.kind not in TIMING_KINDS
    ]
    assert wrong_answers == []
    check_limit([sum(map(bool, findings.values())) / len(seeds)], 0, 0.7)

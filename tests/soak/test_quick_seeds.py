"""The first seeds of `cellmesh soak`, in order, with none left out of their size class."""

import pytest

from cellmesh.soak.case import draw_size_class
from cellmesh.soak.search import CaseKey, evaluate_case

QUICK_SEEDS = [seed for seed in range(1, 17) if draw_size_class(seed).name in ("tiny", "small")]


@pytest.mark.parametrize("seed", QUICK_SEEDS)
def test_seed_breaks_no_promise(seed):
    key = CaseKey(seed)
    assert evaluate_case(key).findings == [], key.format_replay_command()


@pytest.mark.slow
@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bug-slow-convergence-after-faults.md"
)
def test_medium_meshes_converge():
    """Over half of these cases fail, so they cannot all pass by chance."""
    for seed in (each for each in range(1, 301) if draw_size_class(each).name == "medium"):
        assert evaluate_case(CaseKey(seed)).findings == [], f"{seed=}"

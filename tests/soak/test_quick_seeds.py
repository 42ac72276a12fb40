"""The first seeds of `cellmesh soak`, without the long and mid-sized cases."""

import pytest

from cellmesh.soak.case import create_case
from cellmesh.soak.search import CaseKey, evaluate_case

QUICK_SEEDS = [seed for seed in range(1, 17) if create_case(seed).size_class == "tiny"]


@pytest.mark.parametrize("seed", QUICK_SEEDS)
def test_seed_breaks_no_promise(request, seed):
    if seed == 8:  # A restarted reader shows a lower epoch.
        request.applymarker(pytest.mark.xfail(strict=True, reason="rooted protocol"))
    key = CaseKey(seed)
    assert evaluate_case(key).findings == [], key.format_replay_command()

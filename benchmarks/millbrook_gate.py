"""Exit with status 1 if a headline figure of a shortened `millbrook` is a fifth above its baseline.

The figures are in simulated time. Each is a mean over seeds, because one seed's message tail is
noisy. The run includes the cold start and the message burst.
"""

import statistics
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from cellmesh.scenario.editing import truncate_scenario
from cellmesh.scenario.loading import load_scenario
from cellmesh.simulation.runner import run_scenario
from cellmesh.simulation.setup import RunSetup

SEEDS = (1, 2, 3)
DURATION_S = 3000
MAX_RATIO = 1.2
BASELINES_S = {("message_delay_s", "p99"): 30, ("position_staleness_s", "p95"): 211}


def run_seed(seed):
    scenario = truncate_scenario(load_scenario("millbrook").replace_seed(seed), DURATION_S)
    with tempfile.TemporaryDirectory() as directory:
        return run_scenario(RunSetup(scenario), Path(directory) / "run").summary


def main():
    with ProcessPoolExecutor() as executor:
        summaries = list(executor.map(run_seed, SEEDS))
    violation_count = sum(summary["safety_violation_count"] for summary in summaries)
    print(f"safety_violation_count={violation_count}")
    has_failed = violation_count > 0
    for (metric, percentile), baseline_s in BASELINES_S.items():
        values_s = [summary[metric][percentile] for summary in summaries]
        mean_s = float("inf") if None in values_s else statistics.mean(values_s)
        print(f"{metric}.{percentile}={mean_s:.1f} (baseline {baseline_s}, seeds {values_s})")
        has_failed |= mean_s > MAX_RATIO * baseline_s
    sys.exit(has_failed)


if __name__ == "__main__":
    main()

"""Split the wall time of a run on processes by phase, and the rounds' time by their node count."""

import argparse
import contextlib
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path
from unittest.mock import patch

from cellmesh.cli.scenario_options import load_edited_scenario
from cellmesh.simulation.messages import Grant, Report
from cellmesh.simulation.process_pool import ProcessPool
from cellmesh.simulation.runner import ProcessMode, count_usable_cores, run_scenario
from cellmesh.simulation.scheduler import Scheduler
from cellmesh.simulation.setup import RunSetup

MAX_NODE_COUNTS = (1, 7, 31, 127, 100_000)  # Of each class of rounds.


@contextlib.contextmanager
def measure_rounds() -> Iterator[dict[int, Counter[str]]]:
    """Yield the totals of all `ProcessPool` rounds, by their entry in `MAX_NODE_COUNTS`."""
    totals: dict[int, Counter[str]] = defaultdict(Counter)

    def run_nodes(
        pool: ProcessPool, nodes: list[int], grants: list[Grant]
    ) -> Iterator[tuple[int, Report]]:
        start_s, start_cpu_s = time.perf_counter(), time.thread_time()
        pool.send_grants(nodes, grants)
        sent_s = time.perf_counter()
        yield from pool.receive_reports(nodes)
        totals[next(count for count in MAX_NODE_COUNTS if len(nodes) <= count)].update(
            rounds=1,
            grants=len(nodes),
            send_ms=1000 * (sent_s - start_s),
            receive_ms=1000 * (time.perf_counter() - sent_s),
            channel_cpu_ms=1000 * (time.thread_time() - start_cpu_s),
        )

    with patch.object(ProcessPool, "run_nodes", run_nodes):
        yield totals


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", nargs="?", default="millbrook")
    parser.add_argument("--duration", type=float)
    arguments = parser.parse_args()
    start_s = time.perf_counter()
    scenario = load_edited_scenario(arguments.scenario, None, (), arguments.duration)
    progress_times_s = []

    def record_progress(scheduler: Scheduler) -> None:
        progress_times_s.append(time.perf_counter())

    with tempfile.TemporaryDirectory() as directory, measure_rounds() as totals:
        run_scenario(
            RunSetup(scenario),
            Path(directory),
            process_mode=ProcessMode(),
            job_count=count_usable_cores(),
            report_progress=record_progress,
        )
        end_s = time.perf_counter()
    simulated_s = scenario.settings.end_s
    print("Per simulated second:")
    for max_count, total in sorted(totals.items()):
        figures = ", ".join(f"{name}={value / simulated_s:.2f}" for name, value in total.items())
        print(f"up to {max_count} nodes: {figures}")
    rounds_s = sum(total["send_ms"] + total["receive_ms"] for total in totals.values()) / 1000
    durations_s = {
        "start-up": progress_times_s[0] - start_s,
        "rounds": rounds_s,
        "medium, workload and scheduler": progress_times_s[-1] - progress_times_s[0] - rounds_s,
        "history and checker": end_s - progress_times_s[-1],
        "total": end_s - start_s,
    }
    for name, duration_s in durations_s.items():
        print(f"{name}: {1000 * duration_s / simulated_s:.2f} ms")


if __name__ == "__main__":
    main()

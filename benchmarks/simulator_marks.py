"""Measure every speed mark of the simulator on one idle Linux machine with 32 cores.

Three long cases run on four cores of their own while `thousand` runs on the others. `millbrook`
then runs alone; it is last because the first run on a new virtual machine is slower.
"""

import argparse
import json
import os
import subprocess
import sys
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

MAX_GROWTH_RATIO = 1.25  # "Flat": the last repetition of `district` against the second.


class Mark(NamedTuple):
    figure_name: str
    limit: float
    is_minimum: bool = False


class Case(NamedTuple):
    command: str  # A script in this directory, and its arguments.
    marks: list[Mark]
    quick_arguments: str = ""


MILLBROOK = "simulator_speed.py millbrook"
ALL_CORES = Case(MILLBROOK, [Mark("times_real_time", 50, True)])
IN_PROCESS = Case(f"{MILLBROOK} -- --in-process", [Mark("times_real_time", 20, True)])
TWO_CORES = Case(MILLBROOK, [Mark("times_real_time", 3, True)], "-- --duration 1800")
LONG_RUN = Case(
    "simulator_long_run.py district",
    [Mark("memory_ratio", MAX_GROWTH_RATIO), Mark("cost_ratio", MAX_GROWTH_RATIO)],
    "--repetitions 5",
)
THOUSAND_CASES = [
    Case(
        "simulator_speed.py thousand --memory",
        [Mark("times_real_time", 25, True), Mark("peak_pss_gb", 12), Mark("ready_s", 15)],
    ),
    Case("simulator_lateness.py thousand", [Mark("p99_ms", 20), Mark("dropped_share", 0.001)]),
]


def run_case(case: Case, cores: Sequence[int], is_quick: bool = False) -> tuple[bool, str | None]:
    """Print the figures. Return whether all marks are met, and the history's hash if any."""
    label = f"{case.command} {case.quick_arguments}" if is_quick else case.command
    script_name, *arguments = label.split()
    command = [sys.executable, str(Path(__file__).with_name(script_name)), *arguments]
    affinity = ["taskset", "--cpu-list", ",".join(map(str, cores))]
    output = subprocess.check_output([*affinity, *command], text=True)
    figures = json.loads(output.splitlines()[-1])
    lines, is_met = [f"{label}, core_count={len(cores)}: {json.dumps(figures)}"], True
    for name, limit, is_minimum in case.marks:
        is_missed = figures[name] < limit if is_minimum else figures[name] > limit
        is_met &= not is_missed
        lines.append(f"  {'MISSED' if is_missed else 'met'}: {name}={figures[name]}, mark {limit}")
    print("\n".join(lines), flush=True)
    return is_met, figures.get("history_sha256")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--quick", action="store_true", help="shorten the two longest cases")
    is_quick = parser.parse_args().quick
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) < 5:
        sys.exit(f"core_count={len(cores)} is below 5; run the scripts one at a time")
    with ThreadPoolExecutor(3) as executor:
        futures = [
            executor.submit(run_case, IN_PROCESS, cores[:1]),
            executor.submit(run_case, TWO_CORES, cores[1:3], is_quick),
            executor.submit(run_case, LONG_RUN, cores[3:4], is_quick),
        ]
        thousand_results = [run_case(case, cores[4:]) for case in THOUSAND_CASES]
        long_results = [future.result() for future in futures]
    results = [run_case(ALL_CORES, cores), *long_results]
    hashes = {history_sha256 for _, history_sha256 in results[: 2 if is_quick else 3]}
    print(f"history_sha256 of the whole millbrook runs: {', '.join(hashes)}")
    is_met = all(is_met for is_met, _ in (*results, *thousand_results))
    sys.exit(0 if is_met and len(hashes) == 1 else 1)


if __name__ == "__main__":
    main()

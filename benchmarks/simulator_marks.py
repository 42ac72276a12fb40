"""Measure every speed mark of the simulator on one idle Linux machine with 32 cores.

The three long cases run on four cores of their own. Meanwhile the others run in turn on the
remaining cores, so their figures are lower bounds for the whole machine.
"""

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


IN_PROCESS = Case(
    "simulator_speed.py millbrook -- --in-process", [Mark("times_real_time", 10, True)]
)
TWO_CORES = Case("simulator_speed.py millbrook", [Mark("times_real_time", 3, True)])
LONG_RUN = Case(
    "simulator_long_run.py district",
    [Mark("memory_ratio", MAX_GROWTH_RATIO), Mark("cost_ratio", MAX_GROWTH_RATIO)],
)
MANY_CORE_CASES = [
    Case("simulator_speed.py millbrook", [Mark("times_real_time", 30, True)]),
    Case(
        "simulator_speed.py thousand --memory",
        [Mark("times_real_time", 12, True), Mark("peak_pss_gb", 12), Mark("ready_s", 15)],
    ),
    Case("simulator_lateness.py thousand", [Mark("p99_ms", 20)]),
]


def run_case(case: Case, cores: Sequence[int]) -> tuple[bool, str | None]:
    """Print the figures. Return whether all marks are met, and the history's hash if any."""
    script_name, *arguments = case.command.split()
    command = [sys.executable, str(Path(__file__).with_name(script_name)), *arguments]
    affinity = ["taskset", "--cpu-list", ",".join(map(str, cores))]
    output = subprocess.check_output([*affinity, *command], text=True)
    figures = json.loads(output.splitlines()[-1])
    lines, is_met = [f"{case.command}, core_count={len(cores)}: {json.dumps(figures)}"], True
    for name, limit, is_minimum in case.marks:
        is_missed = figures[name] < limit if is_minimum else figures[name] > limit
        is_met &= not is_missed
        lines.append(f"  {'MISSED' if is_missed else 'met'}: {name}={figures[name]}, mark {limit}")
    print("\n".join(lines), flush=True)
    return is_met, figures.get("history_sha256")


def main() -> None:
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) < 5:
        sys.exit(f"core_count={len(cores)} is below 5; run the scripts one at a time")
    with ThreadPoolExecutor(3) as executor:
        futures = [
            executor.submit(run_case, IN_PROCESS, cores[:1]),
            executor.submit(run_case, TWO_CORES, cores[1:3]),
            executor.submit(run_case, LONG_RUN, cores[3:4]),
        ]
        many_core_results = [run_case(case, cores[4:]) for case in MANY_CORE_CASES]
        long_results = [future.result() for future in futures]
    hashes = {history_sha256 for _, history_sha256 in (*long_results[:2], many_core_results[0])}
    print(f"millbrook history_sha256 in all three modes: {', '.join(hashes)}")
    is_met = all(is_met for is_met, _ in (*long_results, *many_core_results))
    sys.exit(0 if is_met and len(hashes) == 1 else 1)


if __name__ == "__main__":
    main()

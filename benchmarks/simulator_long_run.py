"""Show memory and CPU time for each repetition of a scenario that is played ten times over.

Tracks are played forwards and backwards in turn. Messages and status writes repeat. Linux only.
The ratios compare the last repetition with the second, because the first includes the cold start.
"""

import argparse
import json
import resource
import tempfile
import time
from dataclasses import replace
from pathlib import Path

from cellmesh.scenario.loading import load_scenario
from cellmesh.scenario.model import Action, Scenario, Waypoint, to_microseconds
from cellmesh.simulation.runner import run_scenario
from cellmesh.simulation.scheduler import Scheduler
from cellmesh.simulation.setup import RunSetup


def repeat_track(track: tuple[Waypoint, ...], period_s: float, count: int) -> tuple[Waypoint, ...]:
    forward = [point for point in track if 0 < point.time_s < period_s]
    backward = [point._replace(time_s=period_s - point.time_s) for point in reversed(forward)]
    return tuple(
        point._replace(time_s=point.time_s + index * period_s)
        for index in range(count)
        for point in (backward if index % 2 else forward)
    )


def repeat_scenario(scenario: Scenario, count: int) -> Scenario:
    period_s = scenario.settings.duration_s
    offsets_s = [index * period_s for index in range(count)]
    return replace(
        scenario,
        settings=replace(scenario.settings, duration_s=period_s * count),
        nodes=tuple(
            replace(node, track=repeat_track(node.track, period_s, count))
            for node in scenario.nodes
        ),
        messages=tuple(
            replace(message, time_s=message.time_s + offset_s)
            for offset_s in offsets_s
            for message in scenario.messages
        ),
        events=tuple(
            replace(event, time_s=event.time_s + offset_s)
            for offset_s in offsets_s
            for event in scenario.events
            if event.action is Action.STATUS
        ),
    )


def read_peak_rss_mb() -> float:
    return resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * 1024 / 1e6


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", nargs="?", default="district")
    parser.add_argument("--repetitions", type=int, default=10, choices=range(2, 101), metavar="N")
    parser.add_argument(
        "--without-messages", action="store_true", help="leave the rings and inboxes empty"
    )
    arguments = parser.parse_args()
    scenario = load_scenario(arguments.scenario)
    if arguments.without_messages:
        scenario = replace(scenario, messages=())
    period_s = scenario.settings.duration_s
    cpu_times_s: list[float] = []
    costs_ms: list[float] = []
    peaks_mb: list[int] = []

    def print_step(label: str, simulated_time_s: float) -> None:
        cpu_times_s.append(time.process_time())
        costs_ms.append(round((cpu_times_s[-1] - cpu_times_s[-2]) / simulated_time_s * 1000, 1))
        peaks_mb.append(round(read_peak_rss_mb()))
        print(f"{label}: {costs_ms[-1]} ms per simulated s, peak RSS {peaks_mb[-1]} MB", flush=True)

    def report_progress(scheduler: Scheduler) -> None:
        if not cpu_times_s:
            cpu_times_s.append(time.process_time())
        elif scheduler.now_us >= to_microseconds(period_s * len(cpu_times_s)):
            print_step(f"repetition {len(cpu_times_s)}", period_s)

    setup = RunSetup(repeat_scenario(scenario, arguments.repetitions))
    with tempfile.TemporaryDirectory() as output_directory:
        result = run_scenario(setup, Path(output_directory), report_progress=report_progress)
    print_step("history and checker", period_s * arguments.repetitions)
    figures = {
        "costs_ms": costs_ms[:-1],
        "peaks_mb": peaks_mb[:-1],
        "cost_ratio": round(costs_ms[-2] / costs_ms[1], 2),
        "memory_ratio": round(peaks_mb[-2] / peaks_mb[1], 2),
        "checker_peak_mb": peaks_mb[-1],
        "safety_violation_count": result.summary["safety_violation_count"],
    }
    print(json.dumps(figures))


if __name__ == "__main__":
    main()

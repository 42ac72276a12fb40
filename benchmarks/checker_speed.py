"""Time recording, finalizing and checking a synthetic history, without a protocol or a channel.

Every radio writes each cell at its workload period, and each version reaches every reader some
seconds later in batches, which gives the row counts of a protocol that keeps up.
"""

import argparse
import random
import resource
import tempfile
import time
from pathlib import Path

from cellmesh.analysis.checker import check_run
from cellmesh.analysis.history.finalize import finalize_history
from cellmesh.analysis.history.recorder import ChannelRecorder, NodeRecorder, create_part_sink
from cellmesh.analysis.history.schema import POSITION, SCENARIO_DIRECTORY_NAME, TELEMETRY, Copy
from cellmesh.protocol.values import pack_position
from cellmesh.scenario.loading import load_scenario
from cellmesh.scenario.model import Scenario
from cellmesh.scenario.writing import write_scenario

SECOND_US = 1_000_000
FRAMES_PER_SECOND = 10
RECEIVERS_PER_FRAME = 40
NEW_POSITION_PROBABILITY = 0.4


def record_history(scenario: Scenario, output_directory: Path) -> int:
    """Return the number of shown copies."""
    rng = random.Random(1)
    settings, nodes = scenario.settings, range(len(scenario.nodes))
    recorders = [NodeRecorder(create_part_sink(output_directory, node)) for node in nodes]
    channel = ChannelRecorder(create_part_sink(output_directory, None))
    for recorder in recorders:
        recorder.record_lifecycle(0, "boot")
        recorder.record_session_start(0, 1, 1)
    batches: list[list[Copy]] = []
    row_count = 0
    for time_s in range(int(settings.end_s)):
        time_us = time_s * SECOND_US
        batches.append([])
        for node in nodes if time_s < settings.duration_s else ():
            for kind, period_s, probability in (
                (POSITION, settings.workload.position_period_s, NEW_POSITION_PROBABILITY),
                (TELEMETRY, settings.workload.telemetry_period_s, 0.5),
            ):
                if (time_s + node) % period_s == 0 and rng.random() < probability:
                    home = scenario.nodes[node]
                    value = pack_position(home.latitude + rng.random() / 100, home.longitude)
                    copy = (node, kind, 1, 1, time_s, value)
                    recorders[node].record_sync(time_us, str(kind), copy, False)
                    recorders[node].record_cell_store(time_us, copy, None)
                    recorders[node].record_cell_write(time_us, value, copy)
                    batches[-1].append(copy)
        for node, recorder in enumerate(recorders):
            lag_s = 5 + node % 40
            if time_s >= lag_s and (copies := batches[time_s - lag_s]):
                recorder.record_shown_copies(time_us, copies)
                row_count += len(copies)
        for frame_id in range(time_s * FRAMES_PER_SECOND, (time_s + 1) * FRAMES_PER_SECOND):
            sender = frame_id % len(nodes)
            receivers = [*nodes[sender + 1 :], *nodes[:sender]][:RECEIVERS_PER_FRAME]
            header = (frame_id, sender, time_us, time_us + 250_000, 22, bytes(11))
            channel.record_frame(*header, {"overhead": 11}, receivers, [-99] * len(receivers))
            for receiver in receivers:
                recorders[receiver].record_acceptance(frame_id)
    for flushable in (*recorders, channel):
        flushable.flush()
    return row_count


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", nargs="?", default="millbrook")
    parser.add_argument("--jobs", type=int, default=1, dest="job_count")
    arguments = parser.parse_args()
    scenario = load_scenario(arguments.scenario)
    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        write_scenario(scenario, directory / SCENARIO_DIRECTORY_NAME)
        started_at = time.perf_counter()
        row_count = record_history(scenario, directory)
        recorded_at = time.perf_counter()
        finalize_history(
            directory,
            scenario_name=scenario.name,
            protocol="synthetic",
            end_us=int(scenario.settings.end_s) * SECOND_US,
            node_process_count=0,
            promises_enforced=True,
            job_count=arguments.job_count,
        )
        finalized_at = time.perf_counter()
        result = check_run(directory, arguments.job_count)
        checked_at = time.perf_counter()
        size_bytes = sum(path.stat().st_size for path in directory.glob("history/**/*.parquet"))
    print(f"{row_count} shown copies, {size_bytes / 1e6:.0f} MB of Parquet")
    print(f"generate and record {recorded_at - started_at:.2f} s")
    print(f"finalize {finalized_at - recorded_at:.2f} s")
    print(f"check {checked_at - finalized_at:.2f} s, {len(result.violations)} violations")
    print(f"peak memory {resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1024:.0f} MiB")


if __name__ == "__main__":
    main()

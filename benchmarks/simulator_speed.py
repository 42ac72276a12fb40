"""Time one `cellmesh run`, history and checking included. Linux only.

python benchmarks/simulator_speed.py millbrook --cores 32
python benchmarks/simulator_speed.py millbrook --cores 1 -- --in-process
python benchmarks/simulator_speed.py thousand --memory
"""

import argparse
import contextlib
import json
import os
import resource
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from cellmesh.scenario.loading import load_scenario

MEMORY_SAMPLE_INTERVAL_S = 10
PROGRAM = "from cellmesh.cli.main import main; main()"
# In-process, nodes that receive the same frame share its decryption and decoding.
CACHE_REMOVAL = """
from cellmesh.protocol.sync import frame_keys, framing
framing.decode_items = framing.decode_items.__wrapped__
frame_keys.open_frame = frame_keys.open_frame.__wrapped__
"""


def list_children(process_id: int) -> list[int]:
    with contextlib.suppress(OSError):
        path = Path(f"/proc/{process_id}/task/{process_id}/children")
        return [int(word) for word in path.read_text().split()]
    return []


def read_pss_bytes(process_id: int) -> int:
    with contextlib.suppress(OSError):
        for line in Path(f"/proc/{process_id}/smaps_rollup").read_text().splitlines():
            if line.startswith("Pss:"):
                return int(line.split()[1]) * 1024
    return 0


def measure_run(
    scenario: str, run_arguments: list[str], core_count: int, samples_memory: bool, program: str
) -> dict[str, object]:
    """`ready_s` is the time until all node processes exist."""
    process_count = 0 if "--in-process" in run_arguments else len(load_scenario(scenario).nodes)
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:core_count])
    with tempfile.TemporaryDirectory() as output_directory:
        command = [sys.executable, "-c", program, "run", scenario, "--output", output_directory]
        start_s = time.monotonic()
        launcher = subprocess.Popen([*command, *run_arguments], stdout=subprocess.DEVNULL)
        while len(list_children(launcher.pid)) < process_count and launcher.poll() is None:
            time.sleep(0.05)
        ready_s = time.monotonic() - start_s
        peak_pss_bytes = 0
        while samples_memory and launcher.poll() is None:
            process_ids = [launcher.pid, *list_children(launcher.pid)]
            peak_pss_bytes = max(peak_pss_bytes, sum(map(read_pss_bytes, process_ids)))
            with contextlib.suppress(subprocess.TimeoutExpired):
                launcher.wait(MEMORY_SAMPLE_INTERVAL_S)
        if launcher.wait() not in (0, 1):
            sys.exit(launcher.returncode)
        wall_time_s = time.monotonic() - start_s
        summary = json.loads((Path(output_directory) / "summary.json").read_text())
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return {
        "history_sha256": summary["history_sha256"][:12],
        "cores": len(os.sched_getaffinity(0)),
        "ready_s": round(ready_s, 1) if process_count else None,
        "peak_pss_gb": round(peak_pss_bytes / 1e9, 2) if samples_memory else None,
        "cpu_time_s": round(usage.ru_utime + usage.ru_stime),
        "wall_time_s": round(wall_time_s, 1),
        "times_real_time": round(summary["simulated_time_s"] / wall_time_s, 1),
    }


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("scenario")
    parser.add_argument("--cores", type=int, default=os.cpu_count())
    parser.add_argument("--memory", action="store_true", help="sample the total PSS")
    parser.add_argument("--without-decode-caches", action="store_true")
    parser.add_argument("run_arguments", nargs="*", help="after --, passed to `cellmesh run`")
    arguments = parser.parse_intermixed_args()
    program = (CACHE_REMOVAL if arguments.without_decode_caches else "") + PROGRAM
    figures = measure_run(
        arguments.scenario, arguments.run_arguments, arguments.cores, arguments.memory, program
    )
    print(json.dumps(figures))


if __name__ == "__main__":
    main()

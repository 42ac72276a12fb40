"""Measure the real time from a frame's last symbol until a live node's process reads it.

python benchmarks/simulator_lateness.py thousand --cores 32
python benchmarks/simulator_lateness.py --data-directory DIR  # This machine's running nodes.
"""

import argparse
import contextlib
import json
import os
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

import msgspec

from cellmesh.client import MeshClient, NodeClient, UnavailableError
from cellmesh.client.directory import DataDirectory

PERCENTILES = {"p50_ms": 0.5, "p90_ms": 0.9, "p99_ms": 0.99, "max_ms": 1}


def read_lateness_counts(directory: Path) -> Counter[int]:
    manifest = DataDirectory(directory).read_manifest()
    counts: Counter[int] = Counter()
    for address in manifest.list_share_addresses(manifest.share):
        name = manifest.node_names[address]
        with contextlib.suppress(UnavailableError), NodeClient(directory, name) as client:
            counts.update(client.get_info().frame_lateness_counts)
    return counts


def find_percentile(counts: Counter[int], fraction: float) -> int:
    remaining_count = fraction * counts.total()
    for value in sorted(counts):
        remaining_count -= counts[value]
        if remaining_count <= 0:
            return value
    raise ValueError("no frame was received")


@contextlib.contextmanager
def start_mesh(scenario: str) -> Iterator[Path]:
    """Yield the data directory of a new mesh, once all its nodes run."""
    with tempfile.TemporaryDirectory() as directory:
        command = [sys.executable, "-m", "cellmesh", "up", scenario, "--data-directory", directory]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as launcher:
            try:
                if not launcher.stdout.readline():
                    sys.exit(launcher.wait())
                yield Path(directory)
            finally:
                launcher.terminate()


def measure_lateness(directory: Path, warmup_s: float, duration_s: float) -> dict[str, object]:
    time.sleep(warmup_s)
    earlier_counts = read_lateness_counts(directory)
    time.sleep(duration_s)
    counts = read_lateness_counts(directory) - earlier_counts
    figures: dict[str, object] = {"reception_count": counts.total()}
    figures |= {name: find_percentile(counts, value) for name, value in PERCENTILES.items()}
    if DataDirectory(directory).read_manifest().share == 0:
        sent = msgspec.structs.asdict(MeshClient(directory).get_status().transmission_counts)
        figures["transmission_counts"] = sent  # Since the mesh started.
        figures["dropped_share"] = sent["dropped"] / sum(sent.values())
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("scenario", nargs="?", default="thousand")
    parser.add_argument("--data-directory", type=Path, help="measure this running mesh instead")
    parser.add_argument("--cores", type=int, default=os.cpu_count())
    parser.add_argument("--warmup-s", type=float, default=60)
    parser.add_argument("--duration-s", type=float, default=120)
    arguments = parser.parse_args()
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[: arguments.cores])
    with contextlib.ExitStack() as stack:
        directory = arguments.data_directory or stack.enter_context(start_mesh(arguments.scenario))
        print(json.dumps(measure_lateness(directory, arguments.warmup_s, arguments.duration_s)))


if __name__ == "__main__":
    main()

"""Measure a running live mesh: frame lateness, and the time of each API call and command.

cellmesh up SCENARIO --data-directory DIR &
python benchmarks/live_mesh.py lateness DIR
python benchmarks/live_mesh.py calls DIR
"""

import statistics
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Callable
from functools import partial
from pathlib import Path

import click

from cellmesh.client import MeshClient, NodeClient, UnavailableError
from cellmesh.client.directory import DataDirectory

directory_argument = click.argument("directory", type=click.Path(path_type=Path))


@click.group()
def main() -> None:
    pass


def read_lateness_counts(directory: Path) -> Counter[int]:
    manifest = DataDirectory(directory).read_manifest()
    counts: Counter[int] = Counter()
    for address in manifest.list_share_addresses(manifest.share):
        try:
            with NodeClient(directory, manifest.node_names[address]) as client:
                counts.update(client.get_info().frame_lateness_counts)
        except UnavailableError:
            continue
    return counts


def find_percentile(counts: Counter[int], fraction: float) -> int:
    remaining_count = fraction * counts.total()
    for value in sorted(counts):
        remaining_count -= counts[value]
        if remaining_count <= 0:
            return value
    raise ValueError("no frame was received")


@main.command("lateness")
@directory_argument
@click.option("--duration-s", default=60.0)
def measure_lateness(directory: Path, duration_s: float) -> None:
    """Report the real time from a frame's last symbol until a node on this machine reads it."""
    earlier_counts = read_lateness_counts(directory)
    time.sleep(duration_s)
    counts = read_lateness_counts(directory) - earlier_counts
    percentiles = {"p50": 0.5, "p99": 0.99, "p99.9": 0.999, "max": 1}
    figures = [f"{name} {find_percentile(counts, q)} ms" for name, q in percentiles.items()]
    print(f"{counts.total()} receptions: {', '.join(figures)}")
    if DataDirectory(directory).read_manifest().share == 0:
        print(MeshClient(directory).get_status().transmission_counts)


def print_duration(name: str, run: Callable[[], object], repeat_count: int) -> None:
    durations_ms = []
    for _ in range(repeat_count):
        start_s = time.perf_counter()
        run()
        durations_ms.append((time.perf_counter() - start_s) * 1000)
    print(f"{name:28} {statistics.median(durations_ms):9.2f} {max(durations_ms):9.2f}")


@main.command("calls")
@directory_argument
def measure_calls(directory: Path) -> None:
    """Time calls on the mesh's last running node. This writes to the node and restarts it."""
    names = [node.name for node in MeshClient(directory).get_status().nodes if node.pid]
    name, recipient = names[-1], names[0]
    numbers = iter(range(10**9))
    print(f"{len(names)} nodes{'median ms':>29} {'max ms':>9}")
    with NodeClient(directory, name) as client:
        calls: dict[str, Callable[[], object]] = {
            "connect": lambda: NodeClient(directory, name).close(),
            "get_info": client.get_info,
            "list_nodes": client.list_nodes,
            "get_node": partial(client.get_node, name),
            "set_position": lambda: client.set_position(39 + next(numbers) / 1000, -121),
            "set_status": lambda: client.set_status(str(next(numbers))),
            "send_message": partial(client.send_message, recipient, "radio check"),
            "list_sent_messages": client.list_sent_messages,
            "read_inbox": client.read_inbox,
            "subscribe": lambda: client.subscribe().close(),
            "get_status": MeshClient(directory).get_status,
        }
        for call_name, call in calls.items():
            print_duration(call_name, call, 21)
        client.release_cell("position")

    def run_command(*arguments: str) -> None:
        command = [sys.executable, "-m", "cellmesh", *arguments, "--data-directory", str(directory)]
        subprocess.run([*command, "--node", name], check=True, stdout=subprocess.DEVNULL)

    for arguments in (
        ("nodes",),
        ("nodes", "--json"),
        ("send", recipient, "radio check"),
        ("inbox",),
        ("set", "status", "ready"),
        ("partition",),
        ("heal",),
    ):
        label = f"cellmesh {arguments[0]}" + (" --json" if "--json" in arguments else "")
        print_duration(label, partial(run_command, *arguments), 5)
    for verb in ("kill", "start", "stop", "start"):
        print_duration(f"cellmesh {verb}", partial(run_command, verb), 1)


if __name__ == "__main__":
    main()

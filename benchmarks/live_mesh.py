"""Measure a running live mesh: the time of each API call and command.

cellmesh up SCENARIO --data-directory DIR &
python benchmarks/live_mesh.py calls DIR
"""

import statistics
import subprocess
import sys
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

import click

from cellmesh.client import MeshClient, NodeClient

directory_argument = click.argument("directory", type=click.Path(path_type=Path))


@click.group()
def main() -> None:
    pass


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

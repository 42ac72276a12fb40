"""Time each API call and command on a running live mesh.

cellmesh up SCENARIO --data-directory DIR
python -m benchmarks.live_mesh DIR
"""

import itertools
import subprocess
import sys
from collections.abc import Callable
from functools import partial
from pathlib import Path

import click

from benchmarks.timing import time_operation
from cellmesh.client import MeshClient, NodeClient

CALL_REPEAT_COUNT = 21
IDLE_NODE_COUNT = 3


def measure_calls(directory: Path, name: str, recipient: str) -> None:
    numbers = itertools.count()
    with NodeClient(directory, name) as client:
        write, message = client.set_status("ready"), client.send_message(recipient, "radio check")
        calls: dict[str, Callable[[], object]] = {
            "connect": lambda: NodeClient(directory, name).close(),
            "get_info": client.get_info,
            "list_nodes": client.list_nodes,
            "get_node": partial(client.get_node, name),
            "set_position": lambda: client.set_position(39 + next(numbers) / 1000, -121),
            "set_telemetry": lambda: client.set_telemetry(next(numbers) % 100, 20),
            "set_status": lambda: client.set_status(str(next(numbers))),
            "set_display_name": lambda: client.set_display_name(str(next(numbers))),
            "release_cell": partial(client.release_cell, "position"),
            "get_cell_state": partial(client.get_cell_state, write),
            "send_message": partial(client.send_message, recipient, "radio check"),
            "get_sent_message": partial(client.get_sent_message, message.message_id),
            "list_sent_messages": client.list_sent_messages,
            "read_inbox": client.read_inbox,
            "subscribe": lambda: client.subscribe().close(),
            "MeshClient.get_status": MeshClient(directory).get_status,
        }
        for call_name, call in calls.items():
            time_operation(call_name, call, CALL_REPEAT_COUNT)
        client.release_cell("telemetry")


def run_command(directory: Path, name: str, *arguments: str) -> None:
    command = [sys.executable, "-m", "cellmesh", *arguments, "--data-directory", str(directory)]
    subprocess.run([*command, "--node", name], check=True, stdout=subprocess.DEVNULL)


def measure_commands(directory: Path, name: str, recipient: str) -> None:
    run = partial(run_command, directory, name)
    for arguments in (
        ("nodes",),
        ("nodes", "--json"),
        ("send", recipient, "radio check"),
        ("inbox",),
        ("set", "status", "ready"),
        ("partition",),
        ("heal",),
    ):
        time_operation(f"cellmesh {' '.join(arguments)}", partial(run, *arguments))
    for verb in ("kill", "start"):
        time_operation(f"cellmesh {verb}", partial(run, verb), 1)
    run("partition")
    time_operation("cellmesh stop, out of range", partial(run, "stop"), 1)
    run("heal")
    run("start")


@click.command()
@click.argument("directory", type=click.Path(path_type=Path))
def main(directory: Path) -> None:
    """Writes to the mesh's last running node, and restarts the last four."""
    mesh = MeshClient(directory)
    names = [node.name for node in mesh.get_status().nodes if node.pid]
    click.echo(f"{len(names)} nodes")
    # First, because a node stops only once its messages have left it, and the calls send many.
    name, idle_names = names[-1], names[-1 - IDLE_NODE_COUNT : -1]
    remaining_names = iter(idle_names)
    time_operation(
        "cellmesh stop, in range",
        lambda: run_command(directory, next(remaining_names), "stop"),
        len(idle_names),
    )
    mesh.run_drill("start", idle_names)
    measure_calls(directory, name, names[0])
    measure_commands(directory, name, names[0])


if __name__ == "__main__":
    main()

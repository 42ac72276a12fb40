"""The commands that stop, kill, start, partition and heal the nodes of a live mesh."""

from collections import Counter
from pathlib import Path

import click

from cellmesh.cli.live_options import data_directory_option, json_option, print_json
from cellmesh.client import MeshClient
from cellmesh.client.model import MeshStatus
from cellmesh.client.requests import DrillAction


def format_summary(status: MeshStatus) -> str:
    state_counts = Counter(node.state for node in status.nodes)
    parts = [f"{count} {state}" for state, count in sorted(state_counts.items())]
    partitioned_count = sum(node.partition != 0 for node in status.nodes)
    return f"{', '.join(parts)}; {partitioned_count} partitioned from the main group"


def create_drill_command(action: DrillAction, description: str) -> click.Command:
    @click.command(action, help=description)
    @click.argument("positional_names", metavar="[NAME]...", nargs=-1)
    @data_directory_option
    @click.option("--node", "names", metavar="NAME", multiple=True, help="May be repeated.")
    @json_option
    def run_drill(
        positional_names: tuple[str, ...],
        data_directory: Path,
        names: tuple[str, ...],
        as_json: bool,
    ) -> None:
        status = MeshClient(data_directory).run_drill(action, names + positional_names)
        if as_json:
            print_json(status)
        else:
            click.echo(format_summary(status))

    return run_drill


stop_command = create_drill_command(
    "stop",
    "Shut nodes of a live mesh down, ending their sessions.\n\n"
    "Each node first passes on its pending messages and its shutdown notice, which takes up to 30 "
    "mesh seconds. `cellmesh kill` returns at once.",
)
kill_command = create_drill_command("kill", "Kill node processes of a live mesh with SIGKILL.")
start_command = create_drill_command("start", "Boot stopped nodes of a live mesh.")
partition_command = create_drill_command(
    "partition", "Move live nodes into a group that hears no other."
)
heal_command = create_drill_command(
    "heal", "Return partitioned nodes to the main group.\n\nWithout names, all partitions end."
)

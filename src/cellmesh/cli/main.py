"""The entry point. Subcommands are imported on demand, so client commands start quickly."""

import importlib
import io
import os
import sys
from typing import Any

import click

from cellmesh.cli.run_output import INTERRUPTED_EXIT_STATUS, print_error
from cellmesh.errors import InputError

INPUT_ERROR_EXIT_STATUS = 2

# Subcommand name -> module in this package that defines `<name>_command`.
COMMAND_MODULES = {
    "run": "run",
    "check": "check",
    "report": "report",
    "trace": "trace",
    "compare": "compare",
    "capacity": "capacity",
    "coverage": "coverage",
    "sites": "sites",
    "import": "import_nodes",
    "generate": "generate",
    "soak": "soak",
    "host": "host",
    "up": "up",
    "nodes": "client",
    "send": "client",
    "inbox": "client",
    "set": "client",
    "sos": "client",
    "place": "place",
    "watch": "client",
    "roster": "roster",
    "stop": "drills",
    "kill": "drills",
    "start": "drills",
    "partition": "drills",
    "heal": "drills",
    "backup": "backup",
    "restore": "backup",
    "gateway": "gateway",
    "provision": "serial_node",
    "node": "serial_node",
}


class LazyGroup(click.Group):
    def list_commands(self, ctx: click.Context) -> list[str]:
        return list(COMMAND_MODULES)

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command | None:
        if cmd_name not in COMMAND_MODULES:
            return None
        module = importlib.import_module(f"cellmesh.cli.{COMMAND_MODULES[cmd_name]}")
        command: click.Command = getattr(module, f"{cmd_name}_command")
        return command

    def invoke(self, ctx: click.Context) -> Any:
        try:
            return super().invoke(ctx)
        except InputError as error:
            for line in str(error).split("\n"):
                print_error(f"error: {line}")
            ctx.exit(INPUT_ERROR_EXIT_STATUS)
        except click.ClickException as error:
            text = io.StringIO()
            error.show(text)
            print_error(text.getvalue().rstrip())
            ctx.exit(error.exit_code)
        except KeyboardInterrupt:  # click would exit with 1, which means a broken promise.
            print_error("Interrupted.")
            ctx.exit(INTERRUPTED_EXIT_STATUS)


@click.group(cls=LazyGroup)
@click.version_option(package_name="cellmesh")
def main() -> None:
    """Simulate and operate a LoRa mesh of replicated cells."""
    if isinstance(sys.stdout, io.TextIOWrapper):  # The locale may lack a character of a name.
        sys.stdout.reconfigure(errors="backslashreplace")
    # Parallel work uses processes. OpenBLAS's idle threads cost 2.7 CPU seconds on 32 cores.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

"""`cellmesh run`: play a scenario in virtual time."""

import contextlib
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import TYPE_CHECKING

import click

from cellmesh.cli.protocol_type import PROTOCOL_HELP, parse_protocol
from cellmesh.cli.run_output import exit_on_run_failure, output_option, select_output_directory
from cellmesh.cli.scenario_options import (
    assignments_option,
    duration_option,
    load_edited_scenario,
    seed_option,
    without_option,
)
from cellmesh.errors import InputError
from cellmesh.node.protocols import DEFAULT_PROTOCOL, parse_options

if TYPE_CHECKING:
    from cellmesh.scenario.model import Scenario
    from cellmesh.simulation.scheduler import Scheduler
    from cellmesh.simulation.transport import Connection

MAX_LISTED_NODE_COUNT = 5


@click.command("run")
@click.argument("scenario_source", metavar="[SCENARIO]", required=False)
@output_option
@click.option("--in-process", is_flag=True, help="Run the nodes as objects, on one core.")
@seed_option
@click.option(
    "--protocol",
    type=parse_protocol,
    default=DEFAULT_PROTOCOL,
    show_default=True,
    metavar="NAME",
    help=f"{PROTOCOL_HELP}.",
)
@assignments_option
@without_option
@duration_option
@click.option(
    "--radio-factor", type=float, metavar="F", help="Multiply the radios, with their messages."
)
@click.option("--message-factor", type=float, metavar="F", help="Multiply the messages.")
@click.option(
    "--listen",
    "listen_address",
    metavar="HOST:PORT",
    help="Share the nodes with machines that run `cellmesh host`. Needs CELLMESH_TOKEN.",
)
@click.option(
    "--hosts", "host_count", type=click.IntRange(min=1), help="How many such machines to wait for."
)
@click.option(
    "--node-timeout",
    "node_timeout_s",
    type=click.IntRange(1, 86_400),
    default=60,
    show_default=True,
    metavar="SECONDS",
    help="End the run if a node process does not answer for so long.",
)
@click.pass_context
@exit_on_run_failure()
def run_command(
    context: click.Context,
    scenario_source: str | None,
    output_directory: Path | None,
    in_process: bool,
    seed: int | None,
    protocol: str,
    assignments: tuple[str, ...],
    name_lists: tuple[str, ...],
    duration_s: float | None,
    radio_factor: float | None,
    message_factor: float | None,
    listen_address: str | None,
    host_count: int | None,
    node_timeout_s: int,
) -> None:
    """Play a scenario in virtual time and check the promises.

    SCENARIO is a directory, a node list or the name of a bundled example; by default, millbrook.

    The exit status is 0 if no promise was broken, 1 if one was, 2 for bad input, 3 if a node,
    a machine or a write failed, and 130 after Ctrl-C or SIGTERM. Status 0 includes missed promises:
    undelivered messages, stale or stuck copies, and late or no convergence. Read the verdicts.
    """
    started_at = time.monotonic()
    from cellmesh.scenario.scaling import scale_messages, scale_radios
    from cellmesh.simulation.forking import count_usable_cores
    from cellmesh.simulation.runner import ProcessMode, run_scenario
    from cellmesh.simulation.setup import RunSetup

    if (listen_address is None) != (host_count is None):
        raise InputError("--listen and --hosts must be given together")
    if in_process and host_count:
        raise InputError("--in-process cannot be combined with --hosts")
    scenario = load_edited_scenario(scenario_source, seed, name_lists, duration_s)
    if radio_factor is not None:
        scenario = scale_radios(scenario, radio_factor)
    if message_factor is not None:
        scenario = scale_messages(scenario, message_factor)
    setup = RunSetup(scenario, protocol, parse_options(assignments))
    with contextlib.ExitStack() as stack:
        process_mode = ProcessMode(node_timeout_s)
        if listen_address is not None and host_count:
            accept_hosts = stack.enter_context(_listen_for_hosts(listen_address, host_count))
            process_mode = ProcessMode(node_timeout_s, accept_hosts)
        directory = stack.enter_context(select_output_directory(output_directory, scenario.name))
        with _show_progress(scenario) as report_progress:
            result = run_scenario(
                setup,
                directory,
                process_mode=None if in_process else process_mode,
                job_count=1 if in_process else count_usable_cores(),
                report_progress=report_progress,
                started_at=started_at,
            )
    from cellmesh.analysis.summary_table import print_result
    from cellmesh.scenario.ground import describe_ground_caveat

    print_result(result)
    if caveat := describe_ground_caveat(scenario):
        click.echo(caveat)
    _warn_of_duty_cycles(**result.summary["duty_cycle_limit"])
    click.echo(f"Summary and history: {directory}")
    context.exit(result.exit_status)


def _warn_of_duty_cycles(limit: float, window_s: float, exceeding_nodes: dict[str, float]) -> None:
    if not exceeding_nodes:
        return
    shares = [f"{name} {share:.2%}" for name, share in exceeding_nodes.items()]
    if len(shares) > MAX_LISTED_NODE_COUNT:
        shares[MAX_LISTED_NODE_COUNT:] = [f"and {len(shares) - MAX_LISTED_NODE_COUNT} more"]
    click.echo(
        f"warning: airtime within {window_s:g} s exceeds max_duty_cycle={limit:g}: "
        + ", ".join(shares),
        err=True,
    )


@contextlib.contextmanager
def _listen_for_hosts(address: str, host_count: int) -> Iterator[Callable[[], list["Connection"]]]:
    from cellmesh.simulation import transport

    token = transport.read_token()
    with transport.open_listener(transport.parse_address(address)) as listener:

        def accept_hosts() -> list["Connection"]:
            bound_address = transport.Address(*listener.getsockname()[:2])
            click.echo(f"Waiting for {host_count} hosts on {bound_address}", err=True)
            connections = []
            for _ in range(host_count):
                connections.append(transport.accept_connection(listener, token))
                click.echo(f"Host {connections[-1].peer} joined", err=True)
            listener.close()
            return connections

        yield accept_hosts


@contextlib.contextmanager
def _show_progress(scenario: "Scenario") -> Iterator[Callable[["Scheduler"], None]]:
    """The bar's thread starts at the first report, which follows the forks."""
    from rich.console import Console
    from rich.progress import Progress, TimeElapsedColumn

    console = Console(stderr=True)
    progress = Progress(
        *Progress.get_default_columns(),
        TimeElapsedColumn(),
        console=console,
        transient=True,
        refresh_per_second=2,
        disable=not console.is_terminal,
    )
    end_s = scenario.settings.end_s
    task = progress.add_task("", total=end_s)

    def report_progress(scheduler: "Scheduler") -> None:
        now_s = scheduler.now_us / 1e6
        if now_s < end_s:
            description = f"{len(scenario.nodes)} nodes, {now_s:.0f} of {end_s:.0f} s"
            progress.update(task, completed=now_s, description=description)
        else:
            progress.update(task, completed=now_s, description="Checking the history")
        progress.start()

    try:
        yield report_progress
    finally:
        if progress.live.is_started:
            progress.stop()

"""What `cellmesh compare` and `cellmesh capacity` share: options, progress and exit status."""

import contextlib
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import TYPE_CHECKING

import click
from click.decorators import FC

from cellmesh.cli.protocol_type import PROTOCOL_HELP, parse_protocol
from cellmesh.cli.run_output import select_output_directory
from cellmesh.cli.terminal import escape_text
from cellmesh.node.protocols import PROTOCOLS

if TYPE_CHECKING:
    from cellmesh.planning.cases import CaseResult

TABLE_FILE_NAME = "table.txt"
CHART_FILE_NAME = "chart.png"
RESULTS_FILE_NAME = "results.json"


def create_protocol_option(default_help: str) -> Callable[[FC], FC]:
    return click.option(
        "--protocol",
        "protocols",
        type=parse_protocol,
        metavar="NAME",
        multiple=True,
        default=list(PROTOCOLS),
        help=f"Run only this protocol: {PROTOCOL_HELP}. Repeatable.  [default: {default_help}]",
    )


jobs_option = click.option(
    "--jobs", "job_count", type=click.IntRange(1, 1024), help="Parallel runs.  [default: all cores]"
)


@contextlib.contextmanager
def open_experiment(output_directory: Path | None, default_name: str) -> Iterator[Path]:
    """Yield an empty output directory."""
    from cellmesh.simulation.output import create_empty_directory

    with select_output_directory(output_directory, default_name) as directory:
        create_empty_directory(directory)
        yield directory


def print_progress(result: "CaseResult") -> None:
    description = escape_text(result.case.describe())
    click.echo(f"Ran {description} in {result.summary['wall_time_s']:.0f} s", err=True)


def finish_experiment(directory: Path, text: str, results: Iterable["CaseResult"]) -> None:
    """Print and save `text`. Exit with status 1 if a protocol that makes promises broke one."""
    from cellmesh.analysis.checker import BROKEN_PROMISE_EXIT_STATUS, PROMISE_KEYS

    broken_results = [result for result in results if result.exit_status]
    for case, _, summary, _ in broken_results:
        counts = ", ".join(f"{key}={summary[key]}" for key in PROMISE_KEYS if summary[key])
        text += f"\nA promise is broken by {escape_text(case.describe())}: {counts}"
    (directory / TABLE_FILE_NAME).write_text(text + "\n", encoding="utf-8")
    click.echo(f"{text}\n\nTable, chart, and each run's options and summary: {directory}")
    if broken_results:
        raise SystemExit(BROKEN_PROMISE_EXIT_STATUS)

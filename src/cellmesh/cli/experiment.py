"""What `cellmesh compare` and `cellmesh capacity` share: options, progress and exit status."""

import contextlib
import signal
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import TYPE_CHECKING

import click

from cellmesh.cli.client_text import escape_text
from cellmesh.cli.run import FAILED_RUN_EXIT_STATUS, INTERRUPTED_EXIT_STATUS
from cellmesh.node.protocols import PROTOCOLS

if TYPE_CHECKING:
    from cellmesh.planning.cases import CaseResult

TABLE_FILE_NAME = "table.txt"
CHART_FILE_NAME = "chart.png"
RESULTS_FILE_NAME = "results.json"

protocol_option = click.option(
    "--protocol",
    "protocols",
    type=click.Choice(list(PROTOCOLS)),
    multiple=True,
    default=list(PROTOCOLS),
    help="Run only this protocol; repeatable.  [default: all]",
)
jobs_option = click.option(
    "--jobs", "job_count", type=click.IntRange(1, 1024), help="Parallel runs.  [default: all cores]"
)
output_option = click.option(
    "--output",
    "output_directory",
    type=click.Path(path_type=Path),
    help="A new or empty directory.  [default: a new one under out/]",
)


@contextlib.contextmanager
def open_experiment(output_directory: Path | None, default_name: str) -> Iterator[Path]:
    """Yield the output directory, and turn a failed run or an interruption into an exit status."""
    from cellmesh.simulation.output import create_default_output_directory, create_empty_directory
    from cellmesh.simulation.scheduler import SimulationError

    directory = output_directory or create_default_output_directory(default_name)
    create_empty_directory(directory)
    previous_handler = signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        yield directory
    except (SimulationError, OSError) as error:
        click.echo(f"error: {escape_text(str(error))}", err=True)
        raise SystemExit(FAILED_RUN_EXIT_STATUS) from error
    except KeyboardInterrupt as error:
        click.echo("Interrupted.", err=True)
        raise SystemExit(INTERRUPTED_EXIT_STATUS) from error
    finally:
        signal.signal(signal.SIGTERM, previous_handler)
        if output_directory is None:
            with contextlib.suppress(OSError):
                directory.rmdir()  # Only if it is still empty.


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

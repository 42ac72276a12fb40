"""What `cellmesh compare`, `capacity` and `sites` share: options, progress and exit status."""

import contextlib
import shutil
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import TYPE_CHECKING, Any

import click
from click.decorators import FC

from cellmesh.cli.protocol_type import PROTOCOL_HELP, parse_protocol
from cellmesh.cli.run_output import select_output_directory
from cellmesh.cli.terminal import escape_text
from cellmesh.node.protocols import PROTOCOLS
from cellmesh.scenario.limits import MAX_SEED
from cellmesh.scenario.model import Scenario
from cellmesh.scenario.presets import resolve_preset_name

if TYPE_CHECKING:
    from cellmesh.planning.cases import CaseResult
    from cellmesh.sweep.executor import Executor

TABLE_FILE_NAME = "table.txt"
CHART_FILE_NAME = "chart.png"
RESULTS_FILE_NAME = "results.json"
STAGING_DIRECTORY_NAME = ".cellmesh-incomplete"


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


def create_list_parser(
    parse_item: Callable[[str], Any], description: str
) -> Callable[[click.Context, click.Parameter, str | None], list[Any]]:
    def parse_list(
        _context: click.Context, _option: click.Parameter, text: str | None
    ) -> list[Any]:
        try:
            return [] if text is None else sorted(set(map(parse_item, text.split(","))))
        except click.BadParameter:
            message = f"{text!r} is not a comma-separated list of {description}"
            raise click.BadParameter(message) from None

    return parse_list


def create_seeds_option(default: str | None, help_text: str) -> Callable[[FC], FC]:
    return click.option(
        "--seeds",
        default=default,
        callback=create_list_parser(click.IntRange(0, MAX_SEED), f"integers from 0 to {MAX_SEED}"),
        metavar="N[,N]",
        show_default=True,
        help=help_text,
    )


def _parse_presets(
    _context: click.Context, _option: click.Parameter, texts: tuple[str, ...]
) -> list[str]:
    names = (resolve_preset_name(name) for text in texts for name in text.split(","))
    return list(dict.fromkeys(names))


preset_option = click.option(
    "--preset",
    "preset_names",
    multiple=True,
    callback=_parse_presets,
    metavar="NAME[,NAME]",
    help="Also try these modem presets, such as LongFast.",
)


@contextlib.contextmanager
def open_experiment(
    output_directory: Path | None, default_name: str, job_count: int | None, scheduler: str | None
) -> Iterator[tuple[Path, "Executor"]]:
    """Yield an empty output directory. While it stays empty, the same command can resume."""
    from cellmesh.simulation.output import create_empty_directory
    from cellmesh.sweep.executor import open_executor

    with select_output_directory(output_directory, default_name) as directory:
        shutil.rmtree(directory / STAGING_DIRECTORY_NAME, ignore_errors=True)  # After a SIGKILL.
        create_empty_directory(directory)
        with open_executor(job_count, scheduler) as executor:
            yield directory, executor


@contextlib.contextmanager
def stage_output(directory: Path) -> Iterator[Path]:
    """Yield a directory whose files move to `directory` only once all of them are written."""
    staging_directory = directory / STAGING_DIRECTORY_NAME
    staging_directory.mkdir()
    try:
        yield staging_directory
        for path in list(staging_directory.iterdir()):
            path.rename(directory / path.name)
    finally:
        shutil.rmtree(staging_directory, ignore_errors=True)


def add_missing_messages(scenario: Scenario) -> Scenario:
    """Leave the radios where they are."""
    from cellmesh.scenario.generator import populate_scenario

    if scenario.messages:
        return scenario
    click.echo(
        "The scenario has no messages, so some are added as by `cellmesh generate`.", err=True
    )
    return populate_scenario(scenario, moving_share=0)


def print_progress(result: "CaseResult") -> None:
    description = escape_text(result.case.describe())
    click.echo(f"Ran {description} in {result.summary['wall_time_s']:.0f} s", err=True)


def list_broken_promises(results: Iterable["CaseResult"]) -> list[str]:
    """Only a protocol that makes promises has an exit status."""
    from cellmesh.analysis.checker import PROMISE_KEYS

    return [
        f"A promise is broken by {case.describe()}: "
        + ", ".join(f"{key}={summary[key]}" for key in PROMISE_KEYS if summary[key])
        for case, _, summary, exit_status in results
        if exit_status
    ]


def finish_experiment(
    directory: Path,
    text: str,
    results: Iterable["CaseResult"],
    contents: str = "Table, chart, and each run's options and summary",
) -> None:
    """Print and save `text`. Exit with status 1 if a protocol that makes promises broke one."""
    from cellmesh.analysis.checker import BROKEN_PROMISE_EXIT_STATUS

    broken_promises = list_broken_promises(results)
    text = "\n".join([text, *map(escape_text, broken_promises)])
    (directory / TABLE_FILE_NAME).write_text(text + "\n", encoding="utf-8")
    click.echo(f"{text}\n\n{contents}: {directory}")
    if broken_promises:
        raise SystemExit(BROKEN_PROMISE_EXIT_STATUS)

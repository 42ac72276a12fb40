"""`cellmesh soak`: the seeded fault search."""

import itertools
from collections import Counter
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import TYPE_CHECKING

import click

from cellmesh.cli.run_output import exit_on_run_failure
from cellmesh.cli.sweep_options import add_sweep_options
from cellmesh.errors import InputError
from cellmesh.scenario.limits import MAX_SEED

if TYPE_CHECKING:
    from cellmesh.soak.search import CaseOutcome

DEFAULT_SEED_COUNT = 200
FAILURE_EXIT_STATUS = 1


def parse_fault_numbers(text: str, fault_count: int) -> tuple[int, ...]:
    fields = [] if text == "none" else text.split(",")
    valid_fields = [str(number) for number in range(1, fault_count + 1)]
    if not set(fields) <= set(valid_fields):
        raise InputError(f"--faults {text!r} is not 'none' or a list of 1 to {fault_count}")
    return tuple(map(int, fields))


def iterate_seeds(first_seed: int, sizes: str | None) -> Iterator[int]:
    from cellmesh.soak.case import SIZE_CLASSES, draw_size_class

    valid_names = [size.name for size in SIZE_CLASSES]
    names = valid_names if sizes is None else sizes.split(",")
    if not set(names) <= set(valid_names):
        raise InputError(f"--sizes {sizes!r} is not a list of {', '.join(valid_names)}")
    return (seed for seed in itertools.count(first_seed) if draw_size_class(seed).name in names)


def format_failure(outcome: "CaseOutcome") -> str:
    lines = [f"FAILED seed {outcome.key.seed} ({outcome.description})"]
    for kind, count in Counter(finding.kind for finding in outcome.findings).items():
        first = next(finding for finding in outcome.findings if finding.kind == kind)
        lines.append(f"  {count} x {kind}: {first.description}")
    return "\n".join([*lines, f"  replay: {outcome.key.format_replay_command()}"])


def report_outcomes(
    outcomes: Iterable["CaseOutcome"], seed_count: int, max_failure_count: int
) -> int:
    """Print each failure and a summary, and return the number of failed seeds."""
    from rich.console import Console
    from rich.progress import track

    console = Console(stderr=True)
    run_count = failure_count = 0
    cpu_time_s = 0.0
    kind_counts: Counter[str] = Counter()
    for outcome in track(
        outcomes,
        "Seeds",
        seed_count,
        console=console,
        transient=True,
        disable=not console.is_terminal,
    ):
        run_count += 1
        cpu_time_s += outcome.cpu_time_s
        if outcome.findings:
            click.echo(format_failure(outcome))
            kind_counts.update({finding.kind for finding in outcome.findings})
            failure_count += 1
            if failure_count == max_failure_count:
                break
    for kind, count in kind_counts.most_common():
        click.echo(f"{kind}: {count} of {run_count} seeds")
    click.echo(f"Seeds run: {run_count}, failed: {failure_count}, CPU time: {cpu_time_s:.0f} s")
    return failure_count


@click.command()
@click.option("--seed", type=click.IntRange(0, MAX_SEED // 2), help="The first seed.  [default: 1]")
@click.option(
    "--seeds",
    "seed_count",
    type=click.IntRange(1, MAX_SEED // 2),
    help=f"How many seeds to run.  [default: {DEFAULT_SEED_COUNT}, or 1 with --seed]",
)
@click.option("--protocol", help="[default: cells]")
@click.option("--sizes", metavar="NAME,NAME", help="Skip the seeds of all other size classes.")
@add_sweep_options
@click.option(
    "--max-failures",
    "max_failure_count",
    type=click.IntRange(0),
    default=20,
    show_default=True,
    help="Stop after this many failed seeds; 0 for no limit.",
)
@click.option(
    "--fire-day",
    "is_fire_day",
    is_flag=True,
    help="Add urgent messages, confirmed orders, emergencies and places.",
)
@click.option("--roster", "has_roster_changes", is_flag=True, help="Add roster changes.")
@click.option(
    "--season",
    "is_season",
    is_flag=True,
    help="Add full rings, old backups, late walk-ins, nights off, clock leads and duty limits.",
)
@click.option("--reduce", "should_reduce", is_flag=True, help="Minimize each failure's faults.")
@click.option("--faults", metavar="N,N|none", help="For one seed: apply only these faults.")
@click.option(
    "--output",
    "output_directory",
    type=click.Path(path_type=Path),
    help="For one seed: keep its history and the log of its faults here.",
)
@exit_on_run_failure()
def soak_command(
    seed: int | None,
    seed_count: int | None,
    protocol: str | None,
    sizes: str | None,
    job_count: int | None,
    scheduler: str | None,
    max_failure_count: int,
    is_fire_day: bool,
    has_roster_changes: bool,
    is_season: bool,
    should_reduce: bool,
    faults: str | None,
    output_directory: Path | None,
) -> None:
    """Search for broken promises under random faults.

    The exit status is 1 if a seed fails, 3 if the search itself fails, and 130 after Ctrl-C or
    SIGTERM.
    """
    from cellmesh.node.protocols import get_node_factory
    from cellmesh.soak.search import CaseKey, evaluate_and_reduce, evaluate_case, search_cases
    from cellmesh.sweep.executor import open_executor

    if protocol is not None:
        get_node_factory(protocol)
    seed_count = seed_count or (DEFAULT_SEED_COUNT if seed is None else 1)
    first_seed = 1 if seed is None else seed
    if seed_count > 1 and (faults is not None or output_directory is not None):
        raise InputError("--faults and --output need a single --seed")
    fault_numbers, additions = None, (is_fire_day, has_roster_changes, is_season)
    if faults is not None:
        case = CaseKey(first_seed, None, None, *additions).create_case()
        fault_numbers = parse_fault_numbers(faults, len(case.faults))
    seeds = itertools.islice(iterate_seeds(first_seed, sizes), seed_count)
    keys = (CaseKey(each, protocol, fault_numbers, *additions) for each in seeds)
    if output_directory is not None:
        if scheduler is not None:
            raise InputError("--output keeps a run of this machine, so it excludes --scheduler")
        if should_reduce:
            keys = (evaluate_and_reduce(key, should_reduce).key for key in keys)
        outcomes = (evaluate_case(key, output_directory) for key in keys)
        failure_count = report_outcomes(outcomes, seed_count, max_failure_count)
    else:
        with open_executor(job_count, scheduler) as executor:
            searched_outcomes = search_cases(keys, executor, should_reduce)
            failure_count = report_outcomes(searched_outcomes, seed_count, max_failure_count)
    if failure_count:
        raise SystemExit(FAILURE_EXIT_STATUS)

"""Run scenarios on several seeds, and print each mark beside its worst figure as a Markdown table.

TARGETS is a TOML file with a table of limits for each scenario, keyed like `summary.json`. Its
tables `promises` and `all` apply to every scenario.
"""

import functools
import itertools
import math
import operator
import tomllib
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import click

from cellmesh.scenario.loading import load_scenario
from cellmesh.simulation.output import create_default_output_directory
from cellmesh.simulation.runner import run_scenario
from cellmesh.simulation.setup import RunSetup

LOWER_LIMIT_KEYS = {"message_delivery_ratio"}


def run_case(source, seed, output_directory):
    setup = RunSetup(load_scenario(source).replace_seed(seed))
    return run_scenario(setup, output_directory / f"{Path(source).name}-{seed}").summary


def get_metric(summary, key):
    value = functools.reduce(operator.getitem, key.split("."), summary)
    return math.inf if value is None else value


def format_row(name, key, limit, summaries):
    values = [get_metric(summary, key) for summary in summaries]
    worst = min(values) if key in LOWER_LIMIT_KEYS else max(values)
    is_met = worst >= limit if key in LOWER_LIMIT_KEYS else worst <= limit
    precision = ".5f" if key in LOWER_LIMIT_KEYS else ",.0f" if worst >= 100 else ".3g"
    figure = "never" if worst == math.inf else format(worst, precision)
    return f"| `{name}` | `{key}` | {limit} | {figure} | {'met' if is_met else '**missed**'} |"


@click.command(help=__doc__)
@click.argument("targets", type=click.File("rb"))
@click.argument("scenarios", nargs=-1, required=True)
@click.option("--seed", "seeds", type=int, multiple=True, default=(1, 2, 3), show_default=True)
def main(targets, scenarios, seeds):
    limits = tomllib.load(targets)
    output_directory = create_default_output_directory("marks")
    with ProcessPoolExecutor() as executor:
        futures = {
            case: executor.submit(run_case, *case, output_directory)
            for case in itertools.product(scenarios, seeds)
        }
    click.echo("| Scenario | Metric | Mark | Worst | Result |\n|---|---|---|---|---|")
    for source in scenarios:
        name, summaries = Path(source).name, [futures[source, seed].result() for seed in seeds]
        for key, limit in (limits["promises"] | limits["all"] | limits[name]).items():
            click.echo(format_row(name, key, limit, summaries))


if __name__ == "__main__":
    main()

"""The options of the commands that run many simulations."""

import click
from click.decorators import FC

_jobs_option = click.option(
    "--jobs", "job_count", type=click.IntRange(1, 1024), help="Parallel runs.  [default: all cores]"
)
_scheduler_option = click.option(
    "--scheduler",
    metavar="ADDRESS",
    help="Run on the workers of this Dask scheduler.  [default: local processes]",
)


def add_sweep_options(command: FC) -> FC:
    return _jobs_option(_scheduler_option(command))

"""`cellmesh check`: repeat the check of a finished run."""

from pathlib import Path

import click

from cellmesh.cli.run_output import exit_on_run_failure
from cellmesh.errors import InputError


@click.command("check")
@click.argument("output_directory", type=click.Path(exists=True, file_okay=False, path_type=Path))
@click.option(
    "--jobs",
    "job_count",
    type=click.IntRange(min=1),
    show_default="all cores",
    help="The most processes to use.",
)
@click.pass_context
@exit_on_run_failure()
def check_command(context: click.Context, output_directory: Path, job_count: int | None) -> None:
    """Check the promises and recompute the metrics of a finished run.

    Rewrites summary.json and details/ in OUTPUT_DIRECTORY. Exits with 0 if no promise is broken,
    1 if one is, 2 for bad input or a file that cannot be written, and 3 if the check fails.
    Status 0 includes missed promises, as for `cellmesh run`.
    """
    from cellmesh.analysis.checker import check_run
    from cellmesh.analysis.summary_table import print_result
    from cellmesh.simulation.forking import count_usable_cores

    try:
        result = check_run(output_directory, job_count or count_usable_cores())
    except OSError as error:
        raise InputError(f"{error.filename}: {error.strerror}") from error
    print_result(result)
    context.exit(result.exit_status)

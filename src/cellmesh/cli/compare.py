"""`cellmesh compare`: every protocol on one scenario."""

from pathlib import Path

import click

from cellmesh.cli import experiment
from cellmesh.cli.run_output import exit_on_run_failure, output_option
from cellmesh.cli.scenario_options import (
    duration_option,
    load_edited_scenario,
    seed_option,
    without_option,
)
from cellmesh.cli.terminal import escape_text, format_table


@click.command("compare")
@click.argument("scenario_source", metavar="[SCENARIO]", required=False)
@output_option
@experiment.create_protocol_option("all")
@click.option(
    "--variant",
    "variant_names",
    multiple=True,
    metavar="NAME",
    help="Try only this setting of the baselines; repeatable.  [default: all]",
)
@seed_option
@without_option
@duration_option
@experiment.jobs_option
@exit_on_run_failure()
def compare_command(
    scenario_source: str | None,
    output_directory: Path | None,
    protocols: tuple[str, ...],
    variant_names: tuple[str, ...],
    seed: int | None,
    name_lists: tuple[str, ...],
    duration_s: float | None,
    job_count: int | None,
) -> None:
    """Compare the protocols on a scenario.

    Each flooding baseline runs at several settings, and is shown at its best.

    SCENARIO is a directory, a nodes.csv or the name of a bundled example; by default, millbrook.

    The exit status is as for `cellmesh run`. The baselines' violations do not affect it.
    """
    from cellmesh.planning.cases import write_results
    from cellmesh.planning.charts import draw_comparison
    from cellmesh.planning.comparison import measure_variants, select_rows
    from cellmesh.planning.tables import list_comparison_conclusions, list_comparison_rows
    from cellmesh.planning.variants import select_comparison_variants
    from cellmesh.simulation.runner import count_usable_cores

    scenario = load_edited_scenario(scenario_source, seed, name_lists, duration_s)
    variants = select_comparison_variants(protocols, scenario, variant_names)
    with experiment.open_experiment(output_directory, f"compare-{scenario.name}") as directory:
        job_count = job_count or count_usable_cores()
        results = measure_variants(scenario, variants, job_count, experiment.print_progress)
        write_results(directory / experiment.RESULTS_FILE_NAME, results)

        rows = select_rows(results)
        title = (
            f"{escape_text(scenario.name)}: {len(scenario.nodes)} nodes, "
            f"{scenario.settings.duration_s:g} s, seed {scenario.settings.seed}"
        )
        draw_comparison(directory / experiment.CHART_FILE_NAME, title, rows)
        conclusions = map(escape_text, list_comparison_conclusions(rows))
        text = "\n".join([title, format_table(list_comparison_rows(rows)), *conclusions])
        experiment.finish_experiment(directory, text, results)

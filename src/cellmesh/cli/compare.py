"""`cellmesh compare`: every protocol on one scenario, or several plans for it."""

from pathlib import Path
from typing import TYPE_CHECKING

import click
from click.core import ParameterSource

from cellmesh.cli import experiment
from cellmesh.cli.run_output import exit_on_run_failure, output_option
from cellmesh.cli.scenario_options import (
    duration_option,
    load_edited_scenario,
    remove_listed_nodes,
    seed_option,
    without_option,
)
from cellmesh.cli.sweep_options import add_sweep_options
from cellmesh.cli.terminal import escape_text, format_table
from cellmesh.errors import InputError
from cellmesh.node.protocols import DEFAULT_PROTOCOL
from cellmesh.scenario.model import Scenario

if TYPE_CHECKING:
    from cellmesh.planning.plans import Plan
    from cellmesh.sweep.executor import Executor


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
@experiment.create_seeds_option(None, "Compare plans, with these seeds.  [default: 1,2,3]")
@experiment.preset_option
@click.option(
    "--failed",
    "failed_name_lists",
    multiple=True,
    metavar="NAME[,NAME]",
    help="Also try the scenario without these nodes; repeatable.",
)
@click.option(
    "--alternative",
    "alternative_sources",
    multiple=True,
    metavar="SCENARIO",
    help="Also try this scenario; repeatable.",
)
@without_option
@duration_option
@add_sweep_options
@exit_on_run_failure()
def compare_command(
    scenario_source: str | None,
    output_directory: Path | None,
    protocols: tuple[str, ...],
    variant_names: tuple[str, ...],
    seed: int | None,
    seeds: list[int],
    preset_names: list[str],
    failed_name_lists: tuple[str, ...],
    alternative_sources: tuple[str, ...],
    name_lists: tuple[str, ...],
    duration_s: float | None,
    job_count: int | None,
    scheduler: str | None,
) -> None:
    """Compare protocols, or plans, on a scenario.

    Each flooding baseline runs at several settings, and is shown at its best. With --seeds,
    --preset, --failed or --alternative, only cells runs, and each plan is shown with its range.

    SCENARIO is a directory, a nodes.csv or the name of a bundled example; by default, millbrook.

    The exit status is as for `cellmesh run`. The baselines' violations do not affect it.
    """
    from cellmesh.planning.cases import write_results
    from cellmesh.planning.charts import draw_comparison
    from cellmesh.planning.comparison import measure_variants, select_rows
    from cellmesh.planning.tables import list_comparison_conclusions, list_comparison_rows
    from cellmesh.planning.variants import select_comparison_variants

    scenario = load_edited_scenario(scenario_source, seed, name_lists, duration_s)
    sweep = experiment.open_experiment(
        output_directory, f"compare-{scenario.name}", job_count, scheduler
    )
    if seeds or preset_names or failed_name_lists or alternative_sources:
        get_source = click.get_current_context().get_parameter_source
        if get_source("protocols") is not ParameterSource.DEFAULT or variant_names:
            raise InputError("plans are compared with cells alone; omit --protocol and --variant")
        if seed is not None:
            raise InputError("plans are compared over --seeds; omit --seed")
        plans = _list_plans(scenario, failed_name_lists, alternative_sources, duration_s)
        with sweep as (directory, executor):
            _compare_plans(plans, preset_names, seeds or [1, 2, 3], directory, executor)
        return
    variants = select_comparison_variants(protocols, scenario, variant_names)
    with sweep as (directory, executor):
        results = measure_variants(scenario, variants, executor, experiment.print_progress)
        rows = select_rows(results)
        title = (
            f"{escape_text(scenario.name)}: {len(scenario.nodes)} nodes, "
            f"{scenario.settings.duration_s:g} s, seed {scenario.settings.seed}"
        )
        with experiment.stage_output(directory) as staging_directory:
            write_results(staging_directory / experiment.RESULTS_FILE_NAME, results)
            draw_comparison(staging_directory / experiment.CHART_FILE_NAME, title, rows)
        conclusions = map(escape_text, list_comparison_conclusions(rows))
        text = "\n".join([title, format_table(list_comparison_rows(rows)), *conclusions])
        experiment.finish_experiment(directory, text, results)


def _list_plans(
    scenario: Scenario,
    failed_name_lists: tuple[str, ...],
    alternative_sources: tuple[str, ...],
    duration_s: float | None,
) -> list["Plan"]:
    from cellmesh.planning.plans import Plan

    scenario = experiment.add_missing_messages(scenario)
    plans = [Plan("as given", scenario)]
    for text in dict.fromkeys(failed_name_lists):
        plans.append(Plan(f"without {text}", remove_listed_nodes(scenario, (text,))))
    for source in dict.fromkeys(alternative_sources):
        alternative = load_edited_scenario(source, None, (), duration_s)
        if alternative.is_near_nodes(scenario.grid_origin):  # Shared links get equal shadowing.
            alternative = alternative.pin_grid_origin(scenario.grid_origin)
        plans.append(Plan(f"as in {source}", experiment.add_missing_messages(alternative)))
    return plans


def _compare_plans(
    plans: list["Plan"],
    preset_names: list[str],
    seeds: list[int],
    directory: Path,
    executor: "Executor",
) -> None:
    from cellmesh.planning import plans as planning
    from cellmesh.planning.cases import write_results
    from cellmesh.scenario.ground import describe_ground

    scenario = plans[0].scenario
    plans = [
        each for plan in plans for each in (plan, *planning.list_preset_plans(plan, preset_names))
    ]
    outcomes = planning.measure_plans(
        plans, DEFAULT_PROTOCOL, seeds, executor, experiment.print_progress
    )
    results = [result for outcome in outcomes for result in outcome.results]
    with experiment.stage_output(directory) as staging_directory:
        write_results(staging_directory / experiment.RESULTS_FILE_NAME, results)
    title = (
        f"{scenario.name}, on {describe_ground(scenario)}: {scenario.settings.duration_s:g} s, "
        f"ranges over seeds {','.join(map(str, seeds))}"
    )
    rows = [list(map(escape_text, row)) for row in planning.list_plan_rows(outcomes)]
    conclusions = map(escape_text, planning.list_plan_conclusions(outcomes))
    text = "\n".join([escape_text(title), format_table(rows), *conclusions])
    experiment.finish_experiment(directory, text, results, "Table, and each run's summary")

"""`cellmesh capacity`: the most radios or messages that each protocol serves."""

from pathlib import Path
from typing import TYPE_CHECKING

import click
from click.core import ParameterSource

from cellmesh.cli import experiment
from cellmesh.cli.run_output import exit_on_run_failure, output_option
from cellmesh.cli.scenario_options import load_edited_scenario, without_option
from cellmesh.cli.sweep_options import add_sweep_options
from cellmesh.cli.terminal import escape_text, format_table
from cellmesh.errors import InputError
from cellmesh.node.protocols import DEFAULT_PROTOCOL
from cellmesh.scenario.model import Scenario, Settings

if TYPE_CHECKING:
    from cellmesh.planning.series import Series

# Steps of about a quarter, up to the most radios that fit in 1,024 nodes with their repeaters.
DEFAULT_RADIO_COUNTS = (
    *(10, 16, 20, 25, 32, 40, 50, 56, 64, 80, 100),
    *(128, 160, 200, 256, 320, 400, 500, 640, 800, 960),
)


@click.command("capacity")
@click.argument("scenario_source", metavar="[SCENARIO]", required=False)
@output_option
@experiment.create_protocol_option(f"{DEFAULT_PROTOCOL} with SCENARIO, and otherwise all")
@click.option(
    "--radios",
    "radio_counts",
    callback=experiment.create_list_parser(click.INT, "integers"),
    metavar="N[,N]",
    help="The sizes of the generated valleys.  [default: 21 sizes from 10 to 960]",
)
@click.option(
    "--radio-factors",
    callback=experiment.create_list_parser(click.FLOAT, "numbers"),
    metavar="F[,F]",
    help="The multiples of SCENARIO's radios to try.  [default: 0.5,1,1.5,2,3,4]",
)
@click.option(
    "--message-factors",
    callback=experiment.create_list_parser(click.FLOAT, "numbers"),
    metavar="F[,F]",
    help="Try these multiples of SCENARIO's messages instead.",
)
@experiment.create_seeds_option("1,2,3", "Each size runs once with each seed.")
@without_option
@click.option(
    "--duration",
    "duration_s",
    type=float,
    metavar="SECONDS",
    help=f"[default: that of SCENARIO, or {Settings().duration_s}]",
)
@add_sweep_options
@click.pass_context
@exit_on_run_failure()
def capacity_command(
    context: click.Context,
    scenario_source: str | None,
    output_directory: Path | None,
    protocols: tuple[str, ...],
    radio_counts: list[int],
    radio_factors: list[float],
    message_factors: list[float],
    seeds: list[int],
    name_lists: tuple[str, ...],
    duration_s: float | None,
    job_count: int | None,
    scheduler: str | None,
) -> None:
    """Find the most radios or messages that a mesh serves.

    With SCENARIO, its radios or messages are multiplied, its repeaters stay, and only cells runs
    unless --protocol is given. Without it, valleys of growing size are generated.

    The command finds the largest size at which 99% of all messages arrive; at which 99% of those
    between connected nodes arrive within 60 s and position staleness p95 is within 120 s; and at
    which no copy is more than 60 s stale.

    The exit status is as for `cellmesh run`. The baselines' violations do not affect it.
    """
    from cellmesh.analysis.conclusions import describe_removed_nodes
    from cellmesh.planning.capacity import CapacitySearch
    from cellmesh.planning.cases import write_results
    from cellmesh.planning.charts import draw_capacity
    from cellmesh.planning.tables import list_capacity_conclusions, list_capacity_rows
    from cellmesh.planning.variants import list_capacity_variants

    if scenario_source is None:
        if radio_factors or message_factors or name_lists:
            raise InputError("--radio-factors, --message-factors and --without need a SCENARIO")
        series = generate_series(radio_counts, seeds, duration_s)
        name = "Generated valleys"
    else:
        if radio_counts or (radio_factors and message_factors):
            raise InputError(
                "a SCENARIO takes either --radio-factors or --message-factors, and not --radios"
            )
        if context.get_parameter_source("protocols") is ParameterSource.DEFAULT:
            protocols = (DEFAULT_PROTOCOL,)
        scenario = load_edited_scenario(scenario_source, None, name_lists, duration_s)
        series = derive_series(scenario, radio_factors, message_factors, seeds)
        name = escape_text(scenario.name + describe_removed_nodes(scenario))
    search = CapacitySearch({each: list_capacity_variants(each) for each in protocols}, series)
    sweep = experiment.open_experiment(output_directory, "capacity", job_count, scheduler)
    with sweep as (directory, executor):
        curves = search.measure_curves(executor, experiment.print_progress)
        results = [result for curve in curves for result in curve.results]
        duration_s = results[0].case.scenario.settings.duration_s
        title = f"{name}: {duration_s:g} s, the worst of seeds {','.join(map(str, seeds))}"
        with experiment.stage_output(directory) as staging_directory:
            write_results(
                staging_directory / experiment.RESULTS_FILE_NAME,
                results,
                unit=series.unit,
                delivery_capacity={curve.protocol: curve.delivery_capacity for curve in curves},
                capacity={curve.protocol: curve.capacity for curve in curves},
                promise_capacity={curve.protocol: curve.promise_capacity for curve in curves},
            )
            draw_capacity(staging_directory / experiment.CHART_FILE_NAME, title, curves)
        table = format_table(list_capacity_rows(curves))
        text = "\n".join([title, table, "", *list_capacity_conclusions(curves)])
        experiment.finish_experiment(directory, text, results)


def generate_series(
    radio_counts: list[int], seeds: list[int], duration_s: float | None
) -> "Series":
    from cellmesh.planning.series import generate_valleys
    from cellmesh.scenario.generator import GeneratorSettings

    duration_s = Settings().duration_s if duration_s is None else duration_s
    warmup_s = min(Settings().warmup_s, duration_s / 2)
    settings = GeneratorSettings(warmup_s=warmup_s, duration_s=duration_s)
    return generate_valleys(settings, radio_counts or DEFAULT_RADIO_COUNTS, seeds)


def derive_series(
    scenario: Scenario, radio_factors: list[float], message_factors: list[float], seeds: list[int]
) -> "Series":
    from cellmesh.planning.series import vary_messages, vary_radios
    from cellmesh.scenario.generator import populate_scenario

    if not scenario.messages:
        click.echo(
            "The scenario has no messages, so movement and messages are added as by "
            "`cellmesh generate --nodes`.",
            err=True,
        )
        scenario = populate_scenario(scenario)
    if message_factors:
        return vary_messages(scenario, message_factors, seeds)
    return vary_radios(scenario, radio_factors, seeds)

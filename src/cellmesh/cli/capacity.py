"""`cellmesh capacity`: the most radios that each protocol serves."""

from pathlib import Path

import click

from cellmesh.cli import experiment
from cellmesh.cli.run_output import output_option
from cellmesh.cli.terminal import format_table
from cellmesh.scenario.model import Settings

# Steps of about a quarter, up to the most radios that fit in 1,024 nodes with their repeaters.
DEFAULT_RADIO_COUNTS = "10,16,20,25,32,40,50,56,64,80,100,128,160,200,256,320,400,500,640,800,960"


def parse_integers(_context: click.Context, _option: click.Parameter, text: str) -> list[int]:
    try:
        return sorted({int(field) for field in text.split(",")})
    except ValueError:
        raise click.BadParameter(f"{text!r} is not a comma-separated list of integers") from None


@click.command("capacity")
@output_option
@experiment.protocol_option
@click.option(
    "--radios",
    "radio_counts",
    default=DEFAULT_RADIO_COUNTS,
    callback=parse_integers,
    metavar="N[,N]",
    help="The sizes to try.  [default: 21 sizes from 10 to 960]",
)
@click.option(
    "--seeds",
    default="1,2,3",
    callback=parse_integers,
    metavar="N[,N]",
    show_default=True,
    help="Each seed generates another valley of each size.",
)
@click.option(
    "--duration",
    "duration_s",
    default=Settings().duration_s,
    type=float,
    metavar="SECONDS",
    show_default=True,
    help=f"The warm-up is {Settings().warmup_s} s of it, or half if that is less.",
)
@experiment.jobs_option
def capacity_command(
    output_directory: Path | None,
    protocols: tuple[str, ...],
    radio_counts: list[int],
    seeds: list[int],
    duration_s: float,
    job_count: int | None,
) -> None:
    """Find the most radios that each protocol serves.

    A generated valley is served if 99% of messages arrive within 60 s and position staleness p95 is
    within 120 s. The command also finds the most radios at which no copy is more than 60 s stale.

    The exit status is as for `cellmesh run`. The baselines' violations do not affect it.
    """
    from cellmesh.planning.capacity import CapacitySearch
    from cellmesh.planning.cases import write_results
    from cellmesh.planning.charts import draw_capacity
    from cellmesh.planning.tables import list_capacity_conclusions, list_capacity_rows
    from cellmesh.planning.variants import list_capacity_variants
    from cellmesh.scenario.generator import GeneratorSettings
    from cellmesh.simulation.runner import count_usable_cores

    warmup_s = min(Settings().warmup_s, duration_s / 2)
    search = CapacitySearch(
        {protocol: list_capacity_variants(protocol) for protocol in protocols},
        radio_counts,
        seeds,
        GeneratorSettings(warmup_s=warmup_s, duration_s=duration_s),
    )
    with experiment.open_experiment(output_directory, "capacity") as directory:
        curves = search.measure_curves(job_count or count_usable_cores(), experiment.print_progress)
        results = [result for curve in curves for result in curve.results]
        write_results(
            directory / experiment.RESULTS_FILE_NAME,
            results,
            capacity={curve.protocol: curve.capacity for curve in curves},
            promise_capacity={curve.protocol: curve.promise_capacity for curve in curves},
        )
        title = f"Generated valleys: {duration_s:g} s, seeds {','.join(map(str, seeds))}"
        draw_capacity(directory / experiment.CHART_FILE_NAME, title, curves)
        table = format_table(list_capacity_rows(curves))
        text = "\n".join([title, table, "", *list_capacity_conclusions(curves)])
        experiment.finish_experiment(directory, text, results)

"""`cellmesh sites`: where more repeaters gain the most."""

import textwrap
from dataclasses import asdict, replace
from pathlib import Path
from typing import TYPE_CHECKING

import click

from cellmesh.cli import experiment
from cellmesh.cli.run_output import exit_on_run_failure, output_option
from cellmesh.cli.scenario_options import duration_option, load_edited_scenario, without_option
from cellmesh.cli.sweep_options import add_sweep_options
from cellmesh.cli.terminal import escape_text, format_table
from cellmesh.errors import InputError
from cellmesh.node.protocols import DEFAULT_PROTOCOL
from cellmesh.scenario.limits import MAX_NODE_COUNT
from cellmesh.scenario.model import DEFAULT_ANTENNA_HEIGHTS_M, Node, NodeKind, Scenario

if TYPE_CHECKING:
    from cellmesh.planning.site_report import Section

MAX_SITE_COUNT = 20
MAP_FILE_NAME = "map.png"
PAGE_FILE_NAME = "report.html"
DEFAULT_ANTENNA_HEIGHT_M = DEFAULT_ANTENNA_HEIGHTS_M[NodeKind.REPEATER]


@click.command("sites")
@click.argument("scenario_source", metavar="SCENARIO")
@click.option(
    "--add",
    "site_count",
    type=click.IntRange(1, MAX_SITE_COUNT),
    default=3,
    show_default=True,
    help="The most repeaters to add.",
)
@click.option(
    "--candidates",
    "candidates_path",
    type=Path,
    metavar="FILE",
    help="Choose from this node list.  [default: the terrain's high points]",
)
@click.option(
    "--antenna-height",
    "antenna_height_m",
    type=float,
    metavar="METRES",
    help=f"Of the high points' antennas.  [default: {DEFAULT_ANTENNA_HEIGHT_M:g}]",
)
@click.option("--no-traffic", "skips_traffic", is_flag=True, help="Judge by the links alone.")
@experiment.preset_option
@experiment.create_seeds_option("1,2,3", "Verify the sites with each seed.")
@output_option
@without_option
@duration_option
@add_sweep_options
@exit_on_run_failure()
def sites_command(
    scenario_source: str,
    site_count: int,
    candidates_path: Path | None,
    antenna_height_m: float | None,
    skips_traffic: bool,
    preset_names: list[str],
    seeds: list[int],
    output_directory: Path | None,
    name_lists: tuple[str, ...],
    duration_s: float | None,
    job_count: int | None,
    scheduler: str | None,
) -> None:
    """Propose sites for more repeaters.

    Ranks sites by the radios that gain a repeater or a path, and then runs the scenario with and
    without the best. The output has a printable report, and the scenario with the new repeaters.

    The exit status is as for `cellmesh run`.
    """
    from cellmesh.analysis.conclusions import describe_removed_nodes
    from cellmesh.analysis.coverage import list_seeds
    from cellmesh.planning import site_report
    from cellmesh.planning.cases import write_results
    from cellmesh.planning.plans import (
        Plan,
        list_plan_conclusions,
        list_plan_rows,
        list_preset_plans,
        measure_plans,
    )
    from cellmesh.planning.site_candidates import iterate_site_names
    from cellmesh.planning.sites import add_sites, measure_shortfalls, select_sites
    from cellmesh.scenario.ground import describe_ground, describe_ground_caveat

    if skips_traffic and preset_names:
        raise InputError("--preset is judged by traffic, so it excludes --no-traffic")
    scenario = load_edited_scenario(scenario_source, None, name_lists, duration_s)
    if len(scenario.nodes) + site_count > MAX_NODE_COUNT:
        raise InputError(f"--add {site_count} exceeds the limit of {MAX_NODE_COUNT:,} nodes")
    candidates = _list_candidates(scenario, candidates_path, antenna_height_m)
    if not skips_traffic:
        scenario = experiment.add_missing_messages(scenario)
    with experiment.open_experiment(
        output_directory, f"sites-{scenario.name}", job_count, scheduler
    ) as (directory, executor):
        click.echo(f"Ranking {len(candidates)} candidates", err=True)
        sites, single_gains = select_sites(scenario, candidates, site_count)
        if not candidates_path:
            names = iterate_site_names(scenario)
            sites = [replace(site, name=next(names)) for site in sites]
        link_seeds = list_seeds(scenario)
        shortfalls = measure_shortfalls(scenario, sites, link_seeds)
        section = site_report.create_site_section(scenario, sites, shortfalls, link_seeds)
        if len(sites) < site_count:
            note = f"No {'further ' if sites else ''}candidate improves the radios' links."
            section = section._replace(notes=[note, *section.notes])
        sections = [section]
        if candidates_path:
            sections.append(
                site_report.create_candidate_section(scenario, candidates, single_gains)
            )
        title = f"Repeater sites for {scenario.name}, on {describe_ground(scenario)}"
        title += describe_removed_nodes(scenario)
        improved = add_sites(scenario, sites)
        outcomes = []
        if not skips_traffic:
            plans = [Plan("now", scenario)]
            if sites:
                plans.append(Plan(f"with {len(sites)} more", improved))
            plans += list_preset_plans(plans[-1], preset_names)
            click.echo(f"Verifying with {len(plans) * len(seeds)} runs", err=True)
            outcomes = measure_plans(
                plans, DEFAULT_PROTOCOL, seeds, executor, experiment.print_progress
            )
            sections.append(
                site_report.Section(
                    f"With traffic, over seeds {','.join(map(str, seeds))}",
                    list_plan_rows(outcomes),
                    list_plan_conclusions(outcomes),
                )
            )
        results = [result for outcome in outcomes for result in outcome.results]
        caveat = describe_ground_caveat(scenario)
        with experiment.stage_output(directory) as staging_directory:
            _write_scenario_and_map(
                staging_directory, escape_text(title), improved.pin_grid_origin()
            )
            write_results(
                staging_directory / experiment.RESULTS_FILE_NAME,
                results,
                sites=[
                    {"name": site.name, "latitude": site.latitude, "longitude": site.longitude}
                    for site in sites
                ],
                shortfalls=list(map(asdict, shortfalls)),
            )
            site_report.write_site_page(
                staging_directory / PAGE_FILE_NAME,
                title,
                [caveat, *experiment.list_broken_promises(results)],
                sections,
                staging_directory / MAP_FILE_NAME,
            )
        text = "\n\n".join(
            [escape_text(title), textwrap.fill(caveat, 100), *map(_format_section, sections)]
        )
        contents = f"{PAGE_FILE_NAME}, and the scenario with the new repeaters"
        experiment.finish_experiment(directory, text, results, contents)


def _list_candidates(
    scenario: Scenario, path: Path | None, antenna_height_m: float | None
) -> list[Node]:
    from cellmesh.planning.site_candidates import generate_candidates, read_candidates
    from cellmesh.scenario.generator import validate_range
    from cellmesh.scenario.node_file import ANTENNA_HEIGHT_RANGE_M

    if all(node.kind is NodeKind.REPEATER for node in scenario.nodes):
        raise InputError("the scenario has only repeaters; add the radios that they should serve")
    if path and antenna_height_m is not None:
        raise InputError("with --candidates, the column antenna_height_m replaces --antenna-height")
    if path:
        return read_candidates(path, scenario)
    height_m = DEFAULT_ANTENNA_HEIGHT_M if antenna_height_m is None else antenna_height_m
    validate_range("antenna_height_m", height_m, *ANTENNA_HEIGHT_RANGE_M)
    if not (candidates := generate_candidates(scenario, height_m)):
        raise InputError("no high point lies between the nodes and the voids; use --candidates")
    return candidates


def _write_scenario_and_map(directory: Path, title: str, scenario: Scenario) -> None:
    from cellmesh.analysis.coverage import compute_coverage, list_seeds
    from cellmesh.planning.coverage_map import draw_coverage_map
    from cellmesh.planning.repeater_links import list_repeater_links
    from cellmesh.scenario.writing import write_scenario

    write_scenario(scenario, directory / "scenario")
    seeds = list_seeds(scenario)
    coverage, links = compute_coverage(scenario, seeds), list_repeater_links(scenario, seeds)
    draw_coverage_map(directory / MAP_FILE_NAME, title, scenario, coverage, links)


def _format_section(section: "Section") -> str:
    table = format_table([list(map(escape_text, row)) for row in section.rows])
    return "\n".join([f"{section.title}:", table, *map(escape_text, section.notes)])

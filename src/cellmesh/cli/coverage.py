"""`cellmesh coverage`: which radios lack repeaters, and which repeater's loss matters most."""

import dataclasses
import json
import textwrap
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import TYPE_CHECKING

import click

from cellmesh.cli.scenario_options import load_edited_scenario, seed_option, without_option
from cellmesh.cli.terminal import escape_text, format_table
from cellmesh.errors import InputError
from cellmesh.scenario.ground import describe_ground, describe_ground_caveat
from cellmesh.scenario.model import COVERAGE_SEED_COUNT

if TYPE_CHECKING:
    from cellmesh.analysis.coverage import Coverage, RadioCoverage, RepeaterCoverage
    from cellmesh.planning.link_sources import RepeaterSources
    from cellmesh.planning.repeater_links import RepeaterLink

JSON_FORMAT_VERSION = 2
MAP_SUFFIXES = (".png", ".svg", ".pdf")
DEFAULT_ROW_COUNT = 10
LISTED_NAME_COUNT = 3


def _format_share(share: float) -> str:
    """Return 0% or 100% only for exactly that."""
    if 0 < share < 0.01:
        return "<1%"
    return ">99%" if 0.99 < share < 1 else f"{share:.0%}"


def _format_names(names: Sequence[str]) -> str:
    omitted_count = len(names) - LISTED_NAME_COUNT
    suffix = f" and {omitted_count} more" if omitted_count > 0 else ""
    return ", ".join(names[:LISTED_NAME_COUNT]) + suffix


def _format_section(
    title: str, header: Sequence[str], rows: Sequence[Sequence[str]], max_row_count: int | None
) -> str:
    if not rows:
        return f"{title}: none"
    listed_rows = [[escape_text(field) for field in row] for row in rows[:max_row_count]]
    lines = [f"{title}: {len(rows)}", format_table([header, *listed_rows])]
    if len(listed_rows) < len(rows):
        lines.append(f"... and {len(rows) - len(listed_rows)} more; --all lists them")
    return "\n".join(lines)


def _iterate_sections(coverage: "Coverage", max_row_count: int | None) -> Iterator[str]:
    nodes: list[RadioCoverage | RepeaterCoverage] = [*coverage.radios, *coverage.repeaters]
    yield _format_section(
        "Nodes with no path to the main group at some time",
        ("NODE", "NO PATH"),
        [
            (node.name, _format_share(node.disconnected_share))
            for node in sorted(nodes, key=lambda node: -node.disconnected_share)
            if node.disconnected_share
        ],
        max_row_count,
    )
    yield _format_section(
        "Radios with no repeater at some time",
        ("RADIO", "NO REPEATER", "ONLY ONE"),
        [
            (
                radio.name,
                _format_share(radio.no_repeater_share),
                _format_share(radio.one_repeater_share),
            )
            for radio in coverage.radios
            if radio.no_repeater_share
        ],
        max_row_count,
    )
    yield _format_section(
        "Other radios with only one repeater at some time",
        ("RADIO", "ONLY ONE", "USUALLY"),
        [
            (radio.name, _format_share(radio.one_repeater_share), radio.sole_repeater)
            for radio in coverage.radios
            if radio.sole_repeater and not radio.no_repeater_share
        ],
        max_row_count,
    )
    yield _format_section(
        "Repeaters whose loss cuts off radios, or leaves them without a repeater",
        (
            *("REPEATER", "RANK", "CUTS OFF", "AT WORST"),
            *("ONLY REPEATER OF", "IN RANGE", "RADIOS CUT OFF"),
        ),
        [
            (
                repeater.name,
                " to ".join(map(str, sorted({min(repeater.ranks), max(repeater.ranks)}))),
                f"{repeater.mean_cut_off_count:.2f}",
                str(repeater.max_cut_off_count),
                f"{repeater.mean_sole_radio_count:.2f}",
                f"{repeater.mean_radio_count:.0f}",
                _format_names(repeater.cut_off_radios),
            )
            for repeater in coverage.repeaters
            if repeater.max_cut_off_count or repeater.mean_sole_radio_count
        ],
        max_row_count,
    )


def _iterate_source_sections(
    sources: Sequence["RepeaterSources"], max_row_count: int | None
) -> Iterator[str]:
    if sources:
        yield _format_section(
            "Repeaters' radios at the start, by links.csv or only by the model",
            ("REPEATER", "LISTED", "MODELLED", "MODELLED, WITH NO LISTED REPEATER"),
            [
                (
                    *(each.name, str(each.listed_radio_count), str(each.modelled_radio_count)),
                    _format_names(each.dependent_radios),
                )
                for each in sources
            ],
            max_row_count,
        )


def _format_margin(margin_db: float | None) -> str:
    return "-" if margin_db is None else f"{margin_db:+.1f} dB"


def _format_links(title: str, links: Sequence["RepeaterLink"], max_row_count: int | None) -> str:
    return _format_section(
        title,
        ("REPEATER", "REPEATER", "DISTANCE", "MARGIN", "AT WORST", "LINKED", "SOURCE"),
        [
            (
                *(link.first, link.second, f"{link.distance_m / 1000:.1f} km"),
                *map(_format_margin, (link.margin_db, link.worst_margin_db)),
                *(_format_share(link.linked_share), link.source),
            )
            for link in links
        ],
        max_row_count,
    )


@click.command("coverage")
@click.argument("scenario_source", metavar="[SCENARIO]", required=False)
@seed_option
@click.option(
    "--seed-count",
    type=click.IntRange(1, 20),
    default=COVERAGE_SEED_COUNT,
    show_default=True,
    help="Combine so many consecutive seeds, each with other shadowing.",
)
@without_option
@click.option("--map", "map_path", type=Path, metavar="FILE", help="Draw a .png, .svg or .pdf map.")
@click.option("--all", "lists_all", is_flag=True, help=f"List more than {DEFAULT_ROW_COUNT} rows.")
@click.option("--json", "prints_json", is_flag=True, help="Print every node's figures as JSON.")
def coverage_command(
    scenario_source: str | None,
    seed: int | None,
    seed_count: int,
    name_lists: tuple[str, ...],
    map_path: Path | None,
    lists_all: bool,
    prints_json: bool,
) -> None:
    """Find weak repeater coverage in a scenario.

    Lists the radios with no repeater or only one, the repeaters whose loss cuts off the most, and
    the margins of the links between repeaters.

    SCENARIO is a directory, a node list or the name of a bundled example; by default, millbrook.
    """
    from cellmesh.analysis.conclusions import describe_removed_nodes
    from cellmesh.analysis.coverage import compute_coverage, list_seeds
    from cellmesh.planning.link_sources import list_repeater_sources
    from cellmesh.planning.repeater_links import list_repeater_links

    if map_path and map_path.suffix.lower() not in MAP_SUFFIXES:
        raise InputError(f"--map {map_path}: the suffix must be one of {', '.join(MAP_SUFFIXES)}")
    scenario = load_edited_scenario(scenario_source, seed, name_lists)
    seeds = list_seeds(scenario, seed_count)
    sources = list_repeater_sources(scenario, seeds)
    coverage = compute_coverage(scenario, seeds)
    links = list_repeater_links(scenario, seeds)
    terrain = scenario.settings.terrain
    seed_text = f"seeds {seeds[0]} to {seeds[-1]}" if seed_count > 1 else f"seed {seeds[0]}"
    title = (
        f"{escape_text(scenario.name)}, {seed_text}: "
        f"{len(coverage.radios)} radios, {len(coverage.repeaters)} repeaters, "
        f"on {escape_text(describe_ground(scenario) + describe_removed_nodes(scenario))}"
    )
    if map_path:
        from cellmesh.planning.coverage_map import draw_coverage_map

        draw_coverage_map(map_path, title, scenario, coverage, links)
    if prints_json:
        document = {
            "format_version": JSON_FORMAT_VERSION,
            "seeds": seeds,
            "elevation_file": terrain.name if terrain else None,
            **dataclasses.asdict(coverage),
            "repeater_links": list(map(dataclasses.asdict, links)),
            "repeater_sources": list(map(dataclasses.asdict, sources)),
        }
        click.echo(json.dumps(document, indent=2))
        return
    max_row_count = None if lists_all else DEFAULT_ROW_COUNT
    sections = [
        f"{title}, all running. Sampled times: {coverage.sample_count // seed_count}.",
        textwrap.fill(describe_ground_caveat(scenario), 100),
        *_iterate_sections(coverage, max_row_count),
        *_iterate_source_sections(sources, max_row_count),
        _format_links(
            "The best links that join all repeaters, the weakest first",
            [link for link in links if link.is_backbone],
            max_row_count,
        ),
        _format_links(
            "Other links between repeaters, the strongest first",
            [link for link in reversed(links) if not link.is_backbone],
            max_row_count,
        ),
        "Percentages are shares of the times and seeds, and repeaters' figures are mean counts of "
        "radios.\nA link needs a margin of 3 dB.",
    ]
    click.echo("\n\n".join(filter(None, sections)))

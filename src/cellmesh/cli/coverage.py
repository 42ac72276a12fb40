"""`cellmesh coverage`: which radios lack repeaters, and which repeater's loss matters most."""

import dataclasses
import json
from collections.abc import Iterator, Sequence
from typing import TYPE_CHECKING

import click

from cellmesh.cli.scenario_options import load_edited_scenario, seed_option, without_option
from cellmesh.cli.terminal import escape_text, format_table

if TYPE_CHECKING:
    from cellmesh.analysis.coverage import Coverage, RadioCoverage, RepeaterCoverage

JSON_FORMAT_VERSION = 1
DEFAULT_ROW_COUNT = 10
LISTED_NAME_COUNT = 3


def _format_share(share: float) -> str:
    return f"{share:.0%}"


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
        ("REPEATER", "CUTS OFF", "AT WORST", "ONLY REPEATER OF", "IN RANGE", "RADIOS CUT OFF"),
        [
            (
                repeater.name,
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


@click.command("coverage")
@click.argument("scenario_source", metavar="[SCENARIO]", required=False)
@seed_option
@without_option
@click.option("--all", "lists_all", is_flag=True, help=f"List more than {DEFAULT_ROW_COUNT} rows.")
@click.option("--json", "prints_json", is_flag=True, help="Print every node's figures as JSON.")
def coverage_command(
    scenario_source: str | None,
    seed: int | None,
    name_lists: tuple[str, ...],
    lists_all: bool,
    prints_json: bool,
) -> None:
    """Find weak repeater coverage in a scenario.

    Lists the radios with no repeater or only one, and the repeaters whose loss cuts off the most.

    SCENARIO is a directory, a nodes.csv or the name of a bundled example; by default, millbrook.
    """
    from cellmesh.analysis.coverage import compute_coverage

    scenario = load_edited_scenario(scenario_source, seed, name_lists)
    coverage = compute_coverage(scenario)
    seed = scenario.settings.seed
    if prints_json:
        fields = {"format_version": JSON_FORMAT_VERSION, "seed": seed}
        click.echo(json.dumps(fields | dataclasses.asdict(coverage), indent=2))
        return
    click.echo(
        f"{escape_text(scenario.name)}, seed {seed}: {len(coverage.radios)} radios, "
        f"{len(coverage.repeaters)} repeaters, all running. Sampled times: {coverage.sample_count}."
    )
    for section in _iterate_sections(coverage, None if lists_all else DEFAULT_ROW_COUNT):
        click.echo(f"\n{section}")
    click.echo(
        "\nPercentages are shares of the time, and repeaters' figures are mean counts of radios."
        "\nThe model has no terrain: shadowing is random, so compare several values of --seed."
    )

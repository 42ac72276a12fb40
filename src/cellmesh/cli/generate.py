"""`cellmesh generate`: write a scenario directory."""

from dataclasses import replace
from pathlib import Path
from typing import Any

import click

from cellmesh.errors import InputError
from cellmesh.scenario.generator import (
    GeneratorSettings,
    Shape,
    generate_scenario,
    populate_scenario,
)
from cellmesh.scenario.loading import load_scenario
from cellmesh.scenario.model import NodeKind, Scenario, Settings
from cellmesh.scenario.writing import write_scenario

DEFAULTS = GeneratorSettings()
LAYOUT_OPTIONS = {
    "radio_count": "--radios",
    "shape": "--shape",
    "hop_count": "--hops",
    "repeater_count": "--repeaters",
}


def apply_timing_options(settings: Settings, options: dict[str, Any]) -> Settings:
    """Move the seed, warm-up and duration out of `options`. A short run gets a shorter warm-up."""
    duration_s = options.pop("duration_s", settings.duration_s)
    warmup_s = settings.warmup_s if settings.warmup_s < duration_s else duration_s / 5
    return replace(
        settings,
        seed=options.pop("seed", settings.seed),
        warmup_s=options.pop("warmup_s", warmup_s),
        duration_s=duration_s,
    )


def create_from_parameters(options: dict[str, Any]) -> Scenario:
    shape = Shape(options.pop("shape", DEFAULTS.shape))
    if "hop_count" in options and shape is not Shape.CANYON:
        raise InputError("--hops applies only to --shape canyon")
    settings = apply_timing_options(Settings(), options)
    return generate_scenario(
        GeneratorSettings(
            shape=shape,
            seed=settings.seed,
            warmup_s=settings.warmup_s,
            duration_s=settings.duration_s,
            **options,
        )
    )


def create_from_nodes(source: str, options: dict[str, Any]) -> Scenario:
    for parameter, option in LAYOUT_OPTIONS.items():
        if parameter in options:
            raise InputError(f"{option} cannot be combined with --nodes, which gives the layout")
    scenario = load_scenario(source, options.get("duration_s"))
    if scenario.messages and "messages_per_hour" in options:
        raise InputError(f"--messages-per-hour does not apply: {source} has its own messages")
    settings = apply_timing_options(scenario.settings, options)
    return populate_scenario(replace(scenario, settings=settings), **options)


@click.command()
@click.argument("output_directory", type=click.Path(path_type=Path))
@click.option(
    "--nodes",
    "source",
    metavar="PATH",
    help="Use this node list or scenario, and generate the movement and messages that it lacks.",
)
@click.option(
    "--radios",
    "radio_count",
    type=int,
    help=f"Handhelds and vehicles.  [default: {DEFAULTS.radio_count}]",
)
@click.option(
    "--shape",
    type=click.Choice([shape.value for shape in Shape]),
    help=f"The layout.  [default: {DEFAULTS.shape}]",
)
@click.option(
    "--hops",
    "hop_count",
    type=int,
    help=f"Hops from a canyon's first repeater to its last.  [default: {DEFAULTS.hop_count}]",
)
@click.option("--repeaters", "repeater_count", type=int, help="[default: one per 15 radios]")
@click.option(
    "--moving-share",
    type=float,
    help=f"The share of time that crews and vehicles move.  [default: {DEFAULTS.moving_share}]",
)
@click.option(
    "--messages-per-hour",
    type=float,
    help="For the whole network.  [default: 0.69 per radio, at least 50]",
)
@click.option("--warmup-s", type=float, help=f"[default: {DEFAULTS.warmup_s}]")
@click.option("--duration-s", type=float, help=f"[default: {DEFAULTS.duration_s}]")
@click.option("--seed", type=int, help=f"[default: {DEFAULTS.seed}]")
def generate_command(output_directory: Path, source: str | None, **options: Any) -> None:
    """Generate a scenario, or complete one from a node list.

    OUTPUT_DIRECTORY must be new or empty.
    """
    options = {name: value for name, value in options.items() if value is not None}
    if source is None:
        scenario = create_from_parameters(options)
    else:
        scenario = create_from_nodes(source, options)
    write_scenario(scenario.pin_grid_origin(), output_directory)
    repeater_count = sum(node.kind is NodeKind.REPEATER for node in scenario.nodes)
    click.echo(
        f"Wrote {output_directory}: {len(scenario.nodes) - repeater_count} radios, "
        f"{repeater_count} repeaters, {len(scenario.messages)} messages, "
        f"{len(scenario.events)} events, {scenario.settings.duration_s:g} s"
    )

"""The options with which commands edit a scenario and set its protocol's options."""

from dataclasses import replace
from typing import TYPE_CHECKING

import click

from cellmesh.errors import InputError

if TYPE_CHECKING:
    from cellmesh.scenario.model import Scenario

seed_option = click.option(
    "--seed", type=click.IntRange(min=0), help="Replace the scenario's seed."
)
without_option = click.option(
    "--without", "name_lists", multiple=True, metavar="NAME[,NAME]", help="Remove these nodes."
)
duration_option = click.option(
    "--duration",
    "duration_s",
    type=float,
    metavar="SECONDS",
    help="Replace duration_s. A warmup_s that would not be shorter becomes half of it.",
)
assignments_option = click.option(
    "--option", "assignments", multiple=True, metavar="KEY=VALUE", help="Set a protocol option."
)


def load_edited_scenario(
    source: str | None,
    seed: int | None,
    name_lists: tuple[str, ...],
    duration_s: float | None = None,
) -> "Scenario":
    from cellmesh.scenario.limits import MAX_DURATION_S, MAX_SEED
    from cellmesh.scenario.loading import load_scenario

    if duration_s is not None and not 1 <= duration_s <= MAX_DURATION_S:
        raise InputError(f"--duration {duration_s:g} is outside 1 to {MAX_DURATION_S} s")
    scenario = load_scenario(source, duration_s)
    settings = scenario.settings
    if settings.warmup_s >= settings.duration_s:
        scenario = replace(scenario, settings=replace(settings, warmup_s=settings.duration_s / 2))
    if seed is not None:
        if seed > MAX_SEED:
            raise InputError(f"--seed {seed} exceeds {MAX_SEED}")
        scenario = scenario.replace_seed(seed)
    return remove_listed_nodes(scenario, name_lists) if name_lists else scenario


def remove_listed_nodes(scenario: "Scenario", name_lists: tuple[str, ...]) -> "Scenario":
    from cellmesh.scenario.editing import remove_nodes

    names = [
        name.strip()
        for text in name_lists
        for name in ([text] if text in scenario.node_index_by_name else text.split(","))
    ]
    return remove_nodes(scenario, names)

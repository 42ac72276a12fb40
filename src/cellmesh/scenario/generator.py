"""Scenarios from a few parameters, and movement and traffic for an existing node list."""

import random
from dataclasses import dataclass, replace

from cellmesh.errors import InputError
from cellmesh.scenario import limits
from cellmesh.scenario.elevation_grid import confine_nodes
from cellmesh.scenario.generation.canyon import site_repeaters
from cellmesh.scenario.generation.layout import PROJECTION, Shape, count_repeaters, create_layout
from cellmesh.scenario.generation.movement import LEG_DURATION_RANGE_S, add_tracks, infer_groups
from cellmesh.scenario.generation.traffic import (
    generate_messages,
    generate_status_writes,
    list_radio_indexes,
)
from cellmesh.scenario.model import Scenario, Settings

__all__ = ["GeneratorSettings", "Shape", "generate_scenario", "populate_scenario"]

DEFAULT_MOVING_SHARE = 0.6
MESSAGES_PER_RADIO_HOUR = 0.69
MIN_DEFAULT_MESSAGES_PER_HOUR = 50
MAX_HOP_COUNT = 40


@dataclass(frozen=True, slots=True)
class GeneratorSettings:
    radio_count: int = 150  # Handhelds and vehicles.
    shape: Shape = Shape.VALLEY
    moving_share: float = DEFAULT_MOVING_SHARE  # Of the time, for crews and vehicles.
    messages_per_hour: float | None = None  # For the whole network; None scales with the radios.
    seed: int = 1
    hop_count: int = 15  # From a canyon's first repeater to its last.
    repeater_count: int | None = None  # For a valley or a handheld chain; None scales.
    warmup_s: float = Settings().warmup_s
    duration_s: float = Settings().duration_s


def validate_range(parameter: str, value: float, minimum: float, maximum: float) -> None:
    if not minimum <= value <= maximum:
        raise InputError(f"{parameter}={value} is outside {minimum} to {maximum}")


def resolve_message_rate(radio_count: int, messages_per_hour: float | None) -> float:
    if messages_per_hour is not None:
        return messages_per_hour
    return max(MIN_DEFAULT_MESSAGES_PER_HOUR, radio_count * MESSAGES_PER_RADIO_HOUR)


def validate_workload(
    settings: Settings, radio_count: int, moving_share: float, messages_per_hour: float
) -> None:
    """Refuse parameters whose files `load_scenario` would refuse."""
    validate_range("seed", settings.seed, 0, limits.MAX_SEED)
    validate_range("duration_s", settings.duration_s, 1, limits.MAX_DURATION_S)
    validate_range("warmup_s", settings.warmup_s, 0, settings.duration_s - 1)
    validate_range("moving_share", moving_share, 0, 1)
    max_rate = int(limits.MAX_MESSAGE_COUNT * 3600 / settings.duration_s)
    validate_range("messages_per_hour", messages_per_hour, 0, max_rate)
    mean_leg_duration_s = sum(LEG_DURATION_RANGE_S) / 2
    waypoint_count = round(radio_count * (settings.end_s / mean_leg_duration_s + 2))
    if moving_share and waypoint_count > 0.98 * limits.MAX_WAYPOINT_COUNT:
        raise InputError(
            f"{radio_count} radios need about {waypoint_count:,} waypoints for "
            f"duration_s={settings.duration_s:g}; the limit is {limits.MAX_WAYPOINT_COUNT:,}"
        )


def create_rng(seed: int, component_name: str) -> random.Random:
    """Separate streams keep the layout and tracks fixed when only the message rate changes."""
    return random.Random(f"{seed}/generator/{component_name}")


def add_traffic(scenario: Scenario, messages_per_hour: float) -> Scenario:
    """Generate messages and events, unless the scenario has its own."""
    nodes, settings = scenario.nodes, scenario.settings
    message_rng, status_rng = (create_rng(settings.seed, name) for name in ("messages", "status"))
    return replace(
        scenario,
        messages=scenario.messages
        or generate_messages(message_rng, nodes, settings, messages_per_hour),
        events=scenario.events or generate_status_writes(status_rng, nodes, settings),
    )


def resolve_repeater_count(parameters: GeneratorSettings) -> int:
    validate_range("radio_count", parameters.radio_count, 2, limits.MAX_NODE_COUNT)
    validate_range("hop_count", parameters.hop_count, 1, MAX_HOP_COUNT)
    repeater_count = parameters.repeater_count
    if repeater_count is None:
        repeater_count = count_repeaters(
            parameters.shape, parameters.radio_count, parameters.hop_count
        )
    elif parameters.shape in (Shape.CANYON, Shape.NO_REPEATERS):
        raise InputError(f"repeater_count does not apply to shape={parameters.shape}")
    validate_range("repeater_count", repeater_count, 0, limits.MAX_NODE_COUNT)
    if parameters.radio_count + repeater_count > limits.MAX_NODE_COUNT:
        raise InputError(
            f"radio_count={parameters.radio_count} and repeater_count={repeater_count} exceed "
            f"the limit of {limits.MAX_NODE_COUNT:,} nodes"
        )
    return repeater_count


def generate_scenario(parameters: GeneratorSettings) -> Scenario:
    """Return a scenario determined only by `parameters`. Invalid ones raise `InputError`."""
    settings = Settings(parameters.seed, parameters.warmup_s, parameters.duration_s)
    repeater_count = resolve_repeater_count(parameters)
    message_rate = resolve_message_rate(parameters.radio_count, parameters.messages_per_hour)
    validate_workload(settings, parameters.radio_count, parameters.moving_share, message_rate)
    layout_rng = create_rng(settings.seed, "layout")
    layout = create_layout(layout_rng, parameters.shape, parameters.radio_count, repeater_count)
    nodes = layout.nodes
    if parameters.shape is Shape.CANYON:
        nodes = site_repeaters(layout_rng, settings, nodes, repeater_count)
    movement_rng = create_rng(settings.seed, "movement")
    scenario = Scenario(
        f"{parameters.shape}-{parameters.radio_count}",
        settings,
        add_tracks(
            movement_rng, nodes, layout.groups, PROJECTION, parameters.moving_share, settings.end_s
        ),
    )
    return add_traffic(scenario, message_rate)


def populate_scenario(
    scenario: Scenario,
    moving_share: float = DEFAULT_MOVING_SHARE,
    messages_per_hour: float | None = None,
) -> Scenario:
    """Generate the tracks, messages and events that `scenario` lacks, from its own seed."""
    settings = scenario.settings
    radio_count = len(list_radio_indexes(scenario.nodes))
    message_rate = resolve_message_rate(radio_count, messages_per_hour)
    validate_workload(settings, radio_count, moving_share, message_rate)
    groups, projection = infer_groups(scenario)
    rng = create_rng(settings.seed, "movement")
    nodes = add_tracks(rng, scenario.nodes, groups, projection, moving_share, settings.end_s)
    return add_traffic(replace(scenario, nodes=confine_nodes(nodes, scenario)), message_rate)

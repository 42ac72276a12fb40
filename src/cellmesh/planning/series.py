"""The scenarios of growing size on which the capacity is measured."""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, replace

from cellmesh.scenario.generation.traffic import list_radio_indexes
from cellmesh.scenario.generator import GeneratorSettings, generate_scenario
from cellmesh.scenario.limits import MAX_NODE_COUNT
from cellmesh.scenario.model import Scenario
from cellmesh.scenario.scaling import count_scaled_nodes, scale_messages, scale_radios

DEFAULT_RADIO_FACTORS = (0.5, 1, 1.5, 2, 3, 4)


@dataclass(frozen=True)
class Series:
    unit: str  # What a size counts: "radios" or "messages".
    scenarios: Mapping[int, Sequence[Scenario]]  # By ascending size, with one for each seed.
    stops_when_stale: bool = False  # See `capacity.STOP_SIZE_COUNT`.


def generate_valleys(
    settings: GeneratorSettings, radio_counts: Sequence[int], seeds: Sequence[int]
) -> Series:
    scenarios = {
        count: [
            generate_scenario(replace(settings, radio_count=count, seed=each)) for each in seeds
        ]
        for count in sorted(radio_counts)
    }
    return Series("radios", scenarios, stops_when_stale=True)


def vary_radios(scenario: Scenario, factors: Sequence[float], seeds: Sequence[int]) -> Series:
    """Without `factors`, use the default ones that give a valid number of nodes."""
    counts = {factor: count_scaled_nodes(scenario, factor) for factor in DEFAULT_RADIO_FACTORS}
    factors = factors or [
        factor
        for factor, (radio_count, node_count) in counts.items()
        if factor == 1 or (radio_count > 1 and node_count <= MAX_NODE_COUNT)
    ]
    scenarios = _scale_scenario(scenario, scale_radios, factors, seeds)
    return _create_series(
        "radios", {len(list_radio_indexes(each[0].nodes)): each for each in scenarios}
    )


def vary_messages(scenario: Scenario, factors: Sequence[float], seeds: Sequence[int]) -> Series:
    scenarios = _scale_scenario(scenario, scale_messages, factors, seeds)
    return _create_series("messages", {len(each[0].messages): each for each in scenarios})


def _scale_scenario(
    scenario: Scenario,
    apply_factor: Callable[[Scenario, float], Scenario],
    factors: Sequence[float],
    seeds: Sequence[int],
) -> list[list[Scenario]]:
    """Return the scenarios by ascending factor, then by seed."""
    return [
        [apply_factor(scenario.replace_seed(seed), factor) for seed in seeds]
        for factor in sorted(factors)
    ]


def _create_series(unit: str, scenarios: Mapping[int, Sequence[Scenario]]) -> Series:
    return Series(
        unit,
        {
            size: [replace(each, name=f"{each.name} with {size} {unit}") for each in by_seed]
            for size, by_seed in scenarios.items()
        },
    )

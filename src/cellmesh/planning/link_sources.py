"""Which links between repeaters and radios `links.csv` lists, and which the model only assumes."""

from collections.abc import Sequence
from dataclasses import dataclass, replace

import numpy as np

from cellmesh.channel.propagation import Propagation
from cellmesh.scenario.model import NodeKind, Scenario


@dataclass(frozen=True, slots=True)
class RepeaterSources:
    """The radios that have a link to the repeater at time 0, under at least half of the seeds."""

    name: str
    listed_radio_count: int
    modelled_radio_count: int
    dependent_radios: tuple[str, ...]  # The modelled ones without a listed link to any repeater.


def list_listed_radio_pairs(scenario: Scenario) -> list[tuple[int, int]]:
    """Return the pairs of `links.csv` that consist of a repeater and a radio."""
    is_repeater = [node.kind is NodeKind.REPEATER for node in scenario.nodes]
    pairs = ((link.first, link.second) for link in scenario.links)
    return [pair for pair in pairs if is_repeater[pair[0]] != is_repeater[pair[1]]]


def is_model_contradicted(scenario: Scenario) -> bool:
    """Return whether `links.csv` and the model disagree on a radio being in a repeater's range."""
    if not (pairs := list_listed_radio_pairs(scenario)):
        return False
    settings = scenario.settings
    settings = replace(settings, channel=replace(settings.channel, shadowing_db=0))
    listed, modelled = (
        Propagation(replace(scenario, settings=settings, links=links)).compute_links(0)
        for links in (scenario.links, ())
    )
    return any(listed[pair] != modelled[pair] for pair in pairs)


def list_repeater_sources(scenario: Scenario, seeds: Sequence[int]) -> list[RepeaterSources]:
    """The most modelled links first. Empty if all links to radios are modelled."""
    if not list_listed_radio_pairs(scenario):
        return []
    nodes = scenario.nodes
    is_repeater = np.array([node.kind is NodeKind.REPEATER for node in nodes])
    is_listed = np.zeros((len(nodes), len(nodes)), bool)
    for first, second, _ in scenario.links:
        is_listed[first, second] = is_listed[second, first] = True
    links_by_seed = [Propagation(scenario.replace_seed(seed)).compute_links(0) for seed in seeds]
    is_served = (np.mean(links_by_seed, axis=0) >= 0.5) & ~is_repeater
    listed, modelled = is_served & is_listed, is_served & ~is_listed
    is_dependent = modelled & ~listed[is_repeater].any(axis=0)
    rows = [
        RepeaterSources(
            nodes[repeater].name,
            int(listed[repeater].sum()),
            int(modelled[repeater].sum()),
            tuple(nodes[radio].name for radio in np.flatnonzero(is_dependent[repeater])),
        )
        for repeater in np.flatnonzero(is_repeater)
    ]
    return sorted(rows, key=lambda row: (-row.modelled_radio_count, row.name))

"""The choice of repeater sites from their links. See journal/site-choice.md."""

import itertools
from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from cellmesh.analysis.coverage import iterate_links, list_sample_times_s, merge_sample_times
from cellmesh.analysis.truth.components import label_components
from cellmesh.channel.draws import Floats, derive_key
from cellmesh.scenario.model import Node, NodeKind, Scenario

Booleans = NDArray[np.bool_]

SELECTION_SEED_COUNT = 40
MAX_SELECTION_TIME_COUNT = 120  # One radio's outage between two of them is below `MIN_GAIN`.
# A radio in the main group scores 1, and this much more with 0, 1, or 2 and more repeaters.
REPEATER_SCORES = np.array([0, 1, 1.1])
MIN_GAIN = 0.05  # Half of what one radio's second repeater adds.


class Selection(NamedTuple):
    sites: list[Node]  # Each gains the most once the earlier ones stand.
    single_gains: Floats  # By candidate, if it alone is added.


@dataclass(frozen=True, slots=True)
class Shortfall:
    """Numbers of radios as means over time, by seed."""

    no_repeater_counts: list[float]
    no_path_counts: list[float]


class _Mesh(NamedTuple):
    labels: NDArray[np.int64]  # By node: its connected group.
    repeater_counts: NDArray[np.int64]  # By node.
    main_label: int  # That of the group with the most radios.


def add_sites(scenario: Scenario, sites: Sequence[Node]) -> Scenario:
    return scenario.replace_nodes((*scenario.nodes, *sites))


def _list_radios(scenario: Scenario) -> Booleans:
    return np.array([node.kind is not NodeKind.REPEATER for node in scenario.nodes])


def _analyse_mesh(links: Booleans, is_radio: Booleans) -> _Mesh:
    labels = label_components(len(links), *np.nonzero(np.triu(links)))
    sizes = np.bincount(labels, is_radio * len(links) + 1)
    return _Mesh(labels, links[~is_radio].sum(axis=0), int(sizes.argmax()))


def _compute_gains(links: Booleans, is_present: Booleans, is_radio: Booleans) -> Floats:
    """Return how much each absent node, as a repeater, would raise the best group's score."""
    is_radio = is_radio[is_present]
    mesh = _analyse_mesh(links[np.ix_(is_present, is_present)], is_radio)
    scores, raised_scores = (
        is_radio * (1 + REPEATER_SCORES.take(mesh.repeater_counts + added_count, mode="clip"))
        for added_count in (0, 1)
    )
    group_scores = np.bincount(mesh.labels, scores)
    new_links = links[np.ix_(~is_present, is_present)]
    is_joined = np.zeros((len(new_links), len(group_scores)), bool)
    rows, nodes = np.nonzero(new_links)
    is_joined[rows, mesh.labels[nodes]] = True
    joined_scores = is_joined @ group_scores + new_links @ (raised_scores - scores)
    gains: Floats = np.maximum(0, joined_scores - group_scores.max())
    return gains


def select_sites(scenario: Scenario, candidates: Sequence[Node], site_count: int) -> Selection:
    """Choose greedily, and stop early if no candidate gains anything.

    Its seeds are not those of the reported figures, which lucky shadowing would otherwise inflate.
    """
    combined = add_sites(scenario, candidates)
    times_s = list_sample_times_s(scenario)
    times_s = times_s[:: -(-len(times_s) // MAX_SELECTION_TIME_COUNT)]
    seeds = [
        derive_key(scenario.settings.seed, "sites", index) for index in range(SELECTION_SEED_COUNT)
    ]
    repeated_times_s = sorted(times_s * max(1, len(seeds) // len(times_s)))
    samples = list(iterate_links(combined, zip(repeated_times_s, itertools.cycle(seeds))))
    is_radio = _list_radios(combined)
    is_present = np.arange(len(combined.nodes)) < len(scenario.nodes)
    sites, gains_by_step = [], []
    for _ in range(min(site_count, len(candidates))):
        gains = np.mean([_compute_gains(links, is_present, is_radio) for links in samples], axis=0)
        gains_by_step.append(gains)
        if gains.max() < MIN_GAIN:
            break
        best = np.flatnonzero(~is_present)[gains.argmax()]
        is_present[best] = True
        sites.append(combined.nodes[best])
    return Selection(sites, gains_by_step[0])


def measure_shortfalls(
    scenario: Scenario, sites: Sequence[Node], seeds: Sequence[int]
) -> list[Shortfall]:
    """Return the figures with none of `sites`, with the first, with the first two, and so on."""
    combined = add_sites(scenario, sites)
    node_counts = range(len(scenario.nodes), len(combined.nodes) + 1)
    is_radio = _list_radios(combined)
    weights = merge_sample_times(scenario)
    samples = []
    for links in iterate_links(combined, itertools.product(weights, seeds)):
        for count in node_counts:
            mesh = _analyse_mesh(links[:count, :count], is_radio[:count])
            is_short = np.stack([mesh.repeater_counts == 0, mesh.labels != mesh.main_label])
            samples.append((is_short & is_radio[:count]).sum(axis=1))
    counts = np.reshape(samples, (-1, len(seeds), len(node_counts), 2))
    means = np.average(counts, axis=0, weights=list(weights.values()))
    return [Shortfall(*means[:, index].T.tolist()) for index in range(len(node_counts))]

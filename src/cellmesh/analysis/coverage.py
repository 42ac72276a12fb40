"""Repeater coverage of a scenario, from its true links. No protocol runs and no event applies."""

import functools
import itertools
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from cellmesh.channel.mobility import Mobility
from cellmesh.channel.propagation import Propagation
from cellmesh.scenario.model import COVERAGE_SEED_COUNT, NodeKind, Scenario, to_microseconds

MAX_SAMPLE_PERIOD_S = 60

NodeSet = int  # Bit i stands for the node with index i.


@dataclass(frozen=True, slots=True)
class RadioCoverage:
    """Each share is of the samples: each sampled time under each seed."""

    name: str
    no_repeater_share: float
    one_repeater_share: float
    disconnected_share: float  # Outside the largest component, even through other radios.
    median_repeater_count: int
    sole_repeater: str | None  # The repeater that is most often its only one.


@dataclass(frozen=True, slots=True)
class RepeaterCoverage:
    """A radio is cut off if the repeater's loss parts it from the largest remaining group."""

    name: str
    mean_radio_count: float  # Radios with a link to it.
    mean_sole_radio_count: float  # Radios with a link to no other repeater.
    mean_cut_off_count: float
    max_cut_off_count: int
    cut_off_radios: tuple[str, ...]  # In any sample.
    disconnected_share: float
    ranks: tuple[int, ...]  # By seed. 1 is the most important, and equals share a rank.


@dataclass(frozen=True, slots=True)
class Coverage:
    sample_count: int
    radios: list[RadioCoverage]  # The least covered first.
    repeaters: list[RepeaterCoverage]  # The one whose loss cuts off the most first.


def _pack_nodes(is_member: NDArray[np.bool_]) -> NodeSet:
    return int.from_bytes(np.packbits(is_member, bitorder="little").tobytes(), "little")


def _unpack_nodes(nodes: NodeSet, node_count: int) -> NDArray[np.bool_]:
    packed = np.frombuffer(nodes.to_bytes(node_count // 8 + 1, "little"), np.uint8)
    return np.unpackbits(packed, count=node_count, bitorder="little").view(bool)


def _search_graph(neighbours: list[NodeSet]) -> tuple[list[NodeSet], list[list[NodeSet]]]:
    """Return the components, and for each node the depth-first subtrees that only it attaches."""
    subtrees = [1 << node for node in range(len(neighbours))]
    subtree_neighbours = neighbours.copy()
    dependent_subtrees: list[list[NodeSet]] = [[] for _ in neighbours]
    components = []
    unvisited = (1 << len(neighbours)) - 1
    stack: list[int] = []
    while stack or unvisited:
        if candidates := unvisited & neighbours[stack[-1]] if stack else unvisited:
            stack.append(candidates.bit_length() - 1)
            unvisited ^= 1 << stack[-1]
            continue
        node = stack.pop()
        if not stack:
            components.append(subtrees[node])
            continue
        parent = stack[-1]
        if subtree_neighbours[node] & ~subtrees[node] == 1 << parent:
            dependent_subtrees[parent].append(subtrees[node])
        subtrees[parent] |= subtrees[node]
        subtree_neighbours[parent] |= subtree_neighbours[node]
    return components, dependent_subtrees


def _analyse_graph(
    links: NDArray[np.bool_], is_repeater: NDArray[np.bool_]
) -> tuple[NDArray[np.bool_], NDArray[np.bool_]]:
    """Return which nodes are disconnected, and by [repeater, node] which a loss cuts off."""
    node_count = len(links)
    components, dependent_subtrees = _search_graph([_pack_nodes(row) for row in links])
    radios = _pack_nodes(~is_repeater)

    def compute_size(nodes: NodeSet) -> tuple[int, int]:
        return (nodes & radios).bit_count(), nodes.bit_count()

    is_cut_off = np.zeros((is_repeater.sum(), node_count), bool)
    for row, repeater in enumerate(np.flatnonzero(is_repeater).tolist()):
        others = next(nodes for nodes in components if nodes >> repeater & 1) ^ 1 << repeater
        parts = dependent_subtrees[repeater]
        largest = max([others - sum(parts), *parts], key=compute_size)
        is_cut_off[row] = _unpack_nodes((others ^ largest) & radios, node_count)
    return ~_unpack_nodes(max(components, key=compute_size), node_count), is_cut_off


def list_sample_times_s(scenario: Scenario) -> list[float]:
    """Return evenly spaced times from 0 to `duration_s`; only 0 if no node has a track."""
    if not any(node.track for node in scenario.nodes):
        return [0]
    duration_s = scenario.settings.duration_s
    count = int(duration_s // MAX_SAMPLE_PERIOD_S) + 2
    return [duration_s * index / (count - 1) for index in range(count)]


def merge_sample_times(scenario: Scenario) -> dict[float, int]:
    """Return by time how many samples it stands for: itself, and those until any node moves."""
    mobility = Mobility.from_nodes(scenario.nodes)
    weights: dict[float, int] = {}
    first_s, previous_m = 0.0, np.empty(0)
    for time_s in list_sample_times_s(scenario):
        positions_m = mobility.compute_positions_m(to_microseconds(time_s))
        if not np.array_equal(positions_m, previous_m):
            first_s, previous_m = time_s, positions_m
        weights[first_s] = weights.get(first_s, 0) + 1
    return weights


def _rank_repeaters(cut_off_counts: NDArray[np.int64], sole_counts: NDArray[np.int64]) -> list[int]:
    """Rank by the radios cut off, then by those with no other repeater."""
    scores = list(zip(cut_off_counts.tolist(), sole_counts.tolist(), strict=True))
    return [1 + sum(other > score for other in scores) for score in scores]


class _Survey:
    """Totals over the samples, whose size does not depend on their number."""

    def __init__(self, is_repeater: NDArray[np.bool_], seed_count: int) -> None:
        self._is_repeater = is_repeater
        node_count, repeater_count = len(is_repeater), int(is_repeater.sum())
        # [node, number of repeaters in range]
        self.repeater_histograms = np.zeros((node_count, repeater_count + 2), np.int64)
        self.disconnected_totals = np.zeros(node_count, np.int64)
        self.served_totals = np.zeros(repeater_count, np.int64)
        self.cut_off_totals = np.zeros((seed_count, repeater_count), np.int64)
        self.max_cut_off_counts = np.zeros(repeater_count, np.int64)
        self.sole_totals = np.zeros((seed_count, repeater_count, node_count), np.int64)
        self.is_ever_cut_off = np.zeros((repeater_count, node_count), bool)

    def add_sample(self, links: NDArray[np.bool_], seed_index: int, weight: int) -> None:
        is_served = links[self._is_repeater] & ~self._is_repeater
        is_disconnected, is_cut_off = _analyse_graph(links, self._is_repeater)
        repeater_counts, cut_off_counts = is_served.sum(axis=0), is_cut_off.sum(axis=1)
        self.repeater_histograms[np.arange(len(links)), repeater_counts] += weight
        self.disconnected_totals += weight * is_disconnected
        self.served_totals += weight * is_served.sum(axis=1)
        self.cut_off_totals[seed_index] += weight * cut_off_counts
        np.maximum(self.max_cut_off_counts, cut_off_counts, out=self.max_cut_off_counts)
        self.sole_totals[seed_index] += weight * (is_served & (repeater_counts == 1))
        self.is_ever_cut_off |= is_cut_off

    def compute_median_repeater_count(self, node: int) -> int:
        histogram = self.repeater_histograms[node]
        return int(np.median(np.arange(len(histogram)).repeat(histogram)))


def iterate_links(
    scenario: Scenario, samples: Iterable[tuple[float, int]]
) -> Iterator[NDArray[np.bool_]]:
    """Yield the links of each (time_s, seed). The seeds share one time's terrain paths."""
    terrain_source = Propagation(scenario)
    get_propagation = functools.cache(
        lambda seed: Propagation(scenario.replace_seed(seed), terrain_source)
    )
    for time_s, seed in samples:
        yield get_propagation(seed).compute_links(to_microseconds(time_s))


def list_seeds(scenario: Scenario, count: int = COVERAGE_SEED_COUNT) -> list[int]:
    return list(range(scenario.settings.seed, scenario.settings.seed + count))


def compute_coverage(scenario: Scenario, seeds: Sequence[int] = ()) -> Coverage:
    """Each seed draws other shadowing. Without `seeds`, use the scenario's own."""
    names = [node.name for node in scenario.nodes]
    is_repeater = np.array([node.kind is NodeKind.REPEATER for node in scenario.nodes])
    repeaters = np.flatnonzero(is_repeater)
    seeds = seeds or [scenario.settings.seed]
    weights = merge_sample_times(scenario)
    survey = _Survey(is_repeater, len(seeds))
    for (weight, seed_index), links in zip(
        itertools.product(weights.values(), range(len(seeds))),
        iterate_links(scenario, itertools.product(weights, seeds)),
        strict=True,
    ):
        survey.add_sample(links, seed_index, weight)
    sample_count = sum(weights.values()) * len(seeds)
    sole_shares = survey.sole_totals.sum(axis=0) / sample_count
    ranks_by_seed = list(
        map(_rank_repeaters, survey.cut_off_totals, survey.sole_totals.sum(axis=2))
    )
    radio_rows = [
        RadioCoverage(
            names[node],
            float(survey.repeater_histograms[node, 0] / sample_count),
            float(survey.repeater_histograms[node, 1] / sample_count),
            float(survey.disconnected_totals[node] / sample_count),
            survey.compute_median_repeater_count(int(node)),
            names[repeaters[sole_shares[:, node].argmax()]] if sole_shares[:, node].any() else None,
        )
        for node in np.flatnonzero(~is_repeater)
    ]
    repeater_rows = [
        RepeaterCoverage(
            names[node],
            float(survey.served_totals[row] / sample_count),
            float(sole_shares[row].sum()),
            float(survey.cut_off_totals[:, row].sum() / sample_count),
            int(survey.max_cut_off_counts[row]),
            tuple(names[radio] for radio in np.flatnonzero(survey.is_ever_cut_off[row])),
            float(survey.disconnected_totals[node] / sample_count),
            tuple(ranks[row] for ranks in ranks_by_seed),
        )
        for row, node in enumerate(repeaters)
    ]
    radio_rows.sort(key=lambda r: (-r.no_repeater_share, -r.one_repeater_share, r.name))
    repeater_rows.sort(key=lambda r: (-r.mean_cut_off_count, -r.mean_sole_radio_count, r.name))
    return Coverage(sample_count, radio_rows, repeater_rows)

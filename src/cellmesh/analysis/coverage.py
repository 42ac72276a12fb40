"""Repeater coverage of a scenario, from its true links. No protocol runs and no event applies."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from cellmesh.channel.propagation import Propagation
from cellmesh.scenario.model import COVERAGE_SEED_COUNT, NodeKind, Scenario, to_microseconds

MIN_SAMPLE_PERIOD_S = 60
MAX_SAMPLE_COUNT = 91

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
    count = min(MAX_SAMPLE_COUNT, int(duration_s // MIN_SAMPLE_PERIOD_S) + 2)
    return [duration_s * index / (count - 1) for index in range(count)]


def _rank_repeaters(cut_off_counts: NDArray[np.int64], sole_counts: NDArray[np.int64]) -> list[int]:
    """Rank by the radios cut off, then by those with no other repeater."""
    scores = list(zip(cut_off_counts.tolist(), sole_counts.tolist(), strict=True))
    return [1 + sum(other > score for other in scores) for score in scores]


class _Survey(NamedTuple):
    """The samples of one seed."""

    repeater_counts: NDArray[np.int64]  # [time, node]
    is_disconnected: NDArray[np.bool_]  # [time, node]
    served_counts: NDArray[np.int64]  # [time, repeater]
    cut_off_counts: NDArray[np.int64]  # [time, repeater]
    sole_time_counts: NDArray[np.int64]  # [repeater, node]
    is_ever_cut_off: NDArray[np.bool_]  # [repeater, node]


def iterate_links(
    scenario: Scenario, seeds: Sequence[int], times_s: Sequence[float]
) -> Iterator[NDArray[np.bool_]]:
    """Yield the links under each seed at each time. The seeds share one time's terrain paths."""
    terrain_source = Propagation(scenario)
    propagations = [Propagation(scenario.replace_seed(seed), terrain_source) for seed in seeds]
    for time_s in times_s:
        for propagation in propagations:
            yield propagation.compute_links(to_microseconds(time_s))


def _summarize_samples(samples: Sequence[tuple[NDArray[np.bool_], ...]]) -> _Survey:
    # The axes are [time, repeater, node], or [time, node].
    is_served, is_disconnected, is_cut_off = map(np.array, zip(*samples, strict=True))
    repeater_counts = is_served.sum(axis=1)
    return _Survey(
        repeater_counts,
        is_disconnected,
        is_served.sum(axis=2),
        is_cut_off.sum(axis=2),
        (is_served & (repeater_counts == 1)[:, None]).sum(axis=0),
        is_cut_off.max(axis=0),
    )


def list_seeds(scenario: Scenario, count: int = COVERAGE_SEED_COUNT) -> list[int]:
    return list(range(scenario.settings.seed, scenario.settings.seed + count))


def compute_coverage(scenario: Scenario, seeds: Sequence[int] = ()) -> Coverage:
    """Each seed draws other shadowing. Without `seeds`, use the scenario's own."""
    names = [node.name for node in scenario.nodes]
    is_repeater = np.array([node.kind is NodeKind.REPEATER for node in scenario.nodes])
    repeaters = np.flatnonzero(is_repeater)
    seeds = seeds or [scenario.settings.seed]
    samples = [
        (links[is_repeater] & ~is_repeater, *_analyse_graph(links, is_repeater))
        for links in iterate_links(scenario, seeds, list_sample_times_s(scenario))
    ]
    surveys = [_summarize_samples(samples[index :: len(seeds)]) for index in range(len(seeds))]
    repeater_counts = np.concatenate([survey.repeater_counts for survey in surveys])
    is_disconnected = np.concatenate([survey.is_disconnected for survey in surveys])
    served_counts = np.concatenate([survey.served_counts for survey in surveys])
    cut_off_counts = np.concatenate([survey.cut_off_counts for survey in surveys])
    sample_count = len(repeater_counts)
    sole_shares = np.sum([survey.sole_time_counts for survey in surveys], axis=0) / sample_count
    is_ever_cut_off = np.any([survey.is_ever_cut_off for survey in surveys], axis=0)
    ranks_by_seed = [
        _rank_repeaters(survey.cut_off_counts.sum(axis=0), survey.sole_time_counts.sum(axis=1))
        for survey in surveys
    ]
    radio_rows = [
        RadioCoverage(
            names[node],
            float(np.mean(repeater_counts[:, node] == 0)),
            float(np.mean(repeater_counts[:, node] == 1)),
            float(is_disconnected[:, node].mean()),
            int(np.median(repeater_counts[:, node])),
            names[repeaters[sole_shares[:, node].argmax()]] if sole_shares[:, node].any() else None,
        )
        for node in np.flatnonzero(~is_repeater)
    ]
    repeater_rows = [
        RepeaterCoverage(
            names[node],
            float(served_counts[:, row].mean()),
            float(sole_shares[row].sum()),
            float(cut_off_counts[:, row].mean()),
            int(cut_off_counts[:, row].max()),
            tuple(names[radio] for radio in np.flatnonzero(is_ever_cut_off[row])),
            float(is_disconnected[:, node].mean()),
            tuple(ranks[row] for ranks in ranks_by_seed),
        )
        for row, node in enumerate(repeaters)
    ]
    radio_rows.sort(key=lambda r: (-r.no_repeater_share, -r.one_repeater_share, r.name))
    repeater_rows.sort(key=lambda r: (-r.mean_cut_off_count, -r.mean_sole_radio_count, r.name))
    return Coverage(sample_count, radio_rows, repeater_rows)

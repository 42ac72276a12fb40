"""The links between repeaters, with their margins above the sensitivity."""

import itertools
import math
from collections.abc import Sequence
from dataclasses import dataclass, replace
from enum import StrEnum

import numpy as np

from cellmesh.channel.draws import Floats
from cellmesh.channel.propagation import CONNECTED_MARGIN_DB, Propagation
from cellmesh.scenario.model import NodeKind, Scenario


class LinkSource(StrEnum):
    MODEL = "model"
    MEASURED = "measured"
    BLOCKED = "blocked"


@dataclass(frozen=True, slots=True)
class RepeaterLink:
    """A margin is that of the weaker direction at time 0, and None for a blocked link."""

    first: str
    second: str
    distance_m: int
    margin_db: float | None  # Without shadowing.
    worst_margin_db: float | None  # The lowest of the seeds.
    linked_share: float  # Of the seeds: those with at least `CONNECTED_MARGIN_DB`.
    source: LinkSource
    is_backbone: bool  # In the spanning tree with the highest margins.


def compute_margins_db(
    scenario: Scenario, nodes: Sequence[int], terrain_source: Propagation | None = None
) -> Floats:
    power_mw = Propagation(scenario, terrain_source).compute_mean_power_mw(0)[np.ix_(nodes, nodes)]
    with np.errstate(divide="ignore"):
        power_dbm: Floats = 10 * np.log10(np.minimum(power_mw, power_mw.T))
    return power_dbm - scenario.settings.radio.sensitivity_dbm


def find_spanning_pairs(margins_db: Floats) -> set[tuple[int, int]]:
    """Return a maximum spanning tree, by Kruskal's algorithm. Blocked pairs are chosen last."""
    labels = np.arange(len(margins_db))
    pairs = itertools.combinations(range(len(margins_db)), 2)
    spanning_pairs = set()
    for first, second in sorted(pairs, key=lambda pair: -margins_db[pair]):
        if labels[first] != labels[second]:
            labels[labels == labels[second]] = labels[first]
            spanning_pairs.add((first, second))
    return spanning_pairs


def round_margin_db(margin_db: float) -> float | None:
    return round(float(margin_db), 1) if math.isfinite(margin_db) else None


def list_repeater_links(scenario: Scenario, seeds: Sequence[int]) -> list[RepeaterLink]:
    """Return the backbone, then the other known or possible links; each the weakest first."""
    nodes, settings = scenario.nodes, scenario.settings
    repeaters = [index for index, node in enumerate(nodes) if node.kind is NodeKind.REPEATER]
    propagation = Propagation(scenario)
    unshadowed = replace(settings, channel=replace(settings.channel, shadowing_db=0))
    margins_db = compute_margins_db(replace(scenario, settings=unshadowed), repeaters, propagation)
    by_seed_db = np.stack(
        [compute_margins_db(scenario.replace_seed(seed), repeaters, propagation) for seed in seeds]
    )
    worst_margins_db = by_seed_db.min(axis=0)
    linked_shares = (by_seed_db >= CONNECTED_MARGIN_DB).mean(axis=0)
    backbone = find_spanning_pairs(margins_db)
    positions_m = propagation.mobility.compute_positions_m(0).T.tolist()
    sources = {
        (first, second): LinkSource.BLOCKED if math.isinf(loss_db) else LinkSource.MEASURED
        for first, second, loss_db in scenario.links
    }
    links = []
    for pair in itertools.combinations(range(len(repeaters)), 2):
        first, second = (repeaters[row] for row in pair)
        is_possible = margins_db[pair] >= 0 or linked_shares[pair]
        if is_possible or pair in backbone or (first, second) in sources:
            links.append(
                RepeaterLink(
                    nodes[first].name,
                    nodes[second].name,
                    round(math.dist(positions_m[first], positions_m[second])),
                    round_margin_db(margins_db[pair]),
                    round_margin_db(worst_margins_db[pair]),
                    float(linked_shares[pair]),
                    sources.get((first, second), LinkSource.MODEL),
                    pair in backbone,
                )
            )
    return sorted(
        links,
        key=lambda link: (not link.is_backbone, link.margin_db is not None, link.margin_db or 0),
    )

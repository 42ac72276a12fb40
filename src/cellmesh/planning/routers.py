"""Which repeaters a baseline's operator would let relay, given a survey of the true links."""

import numpy as np

from cellmesh.channel.propagation import Propagation
from cellmesh.scenario.model import NodeKind, Scenario, to_microseconds

SURVEY_COUNT = 5
# The worth of one more router to a radio, relative to the previous one: about the share of frames
# that a link loses under load.
REDUNDANCY_DISCOUNT = 0.3


def rank_repeaters(scenario: Scenario) -> list[str]:
    """Return the repeaters' names in greedy order of added coverage.

    Each has a link to an earlier one where any remaining repeater does, so that a prefix of the
    list is a connected backbone.
    """
    nodes, settings = scenario.nodes, scenario.settings
    remaining = [index for index, node in enumerate(nodes) if node.kind is NodeKind.REPEATER]
    propagation = Propagation(scenario)
    times_s = np.linspace(settings.warmup_s, settings.duration_s, SURVEY_COUNT).tolist()
    links = np.stack([propagation.compute_links(to_microseconds(time_s)) for time_s in times_s])
    worth = np.ones((SURVEY_COUNT, len(nodes)))
    ranked: list[int] = []
    while remaining:
        candidates = [index for index in remaining if links[0, index, ranked].any()] or remaining
        best = max(candidates, key=lambda index: worth[links[:, index]].sum())
        worth[links[:, best]] *= REDUNDANCY_DISCOUNT
        remaining.remove(best)
        ranked.append(best)
    return [nodes[index].name for index in ranked]

"""Siting canyon repeaters so that, shadowing included, each links only to its two neighbours."""

import random
from dataclasses import replace

import numpy as np

from cellmesh.channel.propagation import Propagation
from cellmesh.errors import InputError
from cellmesh.scenario.generation.layout import CANYON_WIDTH_M, PROJECTION, get_canyon_site
from cellmesh.scenario.generation.plane import Rectangle, unproject_points
from cellmesh.scenario.model import Node, Scenario, Settings

MAX_SITING_ATTEMPT_COUNT = 2000
SITE_HALF_DIAGONAL_M = complex(750, CANYON_WIDTH_M / 2)  # Spans 24 shadowing squares.


def site_repeaters(
    rng: random.Random, settings: Settings, nodes: list[Node], repeater_count: int
) -> list[Node]:
    """Move one end of each wrong link to another shadowing square until no link is wrong."""
    nodes = list(nodes)
    indexes = np.arange(repeater_count)
    expected_links = abs(indexes[:, None] - indexes) == 1
    for _ in range(MAX_SITING_ATTEMPT_COUNT):
        links = Propagation(Scenario("", settings, tuple(nodes))).compute_links(0)
        wrong_links = np.triu(links[:repeater_count, :repeater_count] != expected_links)
        if not wrong_links.any():
            return nodes
        for pair in np.argwhere(wrong_links).tolist():
            index = rng.choice(pair)
            site = Rectangle.around(get_canyon_site(index, repeater_count), SITE_HALF_DIAGONAL_M)
            ((latitude, longitude),) = unproject_points(PROJECTION, [site.draw_point(rng)])
            nodes[index] = replace(nodes[index], latitude=latitude, longitude=longitude)
    raise InputError(f"no canyon with hop_count={repeater_count - 1} was found; use another seed")

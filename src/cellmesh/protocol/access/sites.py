"""The repeaters' turns, which every relay derives alike from the repeaters' sites.

Repeaters are numbered along the mesh's long axis, and those that are a lap apart in that order
share a turn. journal/turn-assignment.md compares this with colouring by RSSI, which radios use.
"""

import math
from functools import lru_cache

from cellmesh.protocol.core.records import Cell

GOLDEN_FRACTION = (3 - math.sqrt(5)) / 2  # Its multiples put successive turns far apart.


@lru_cache(maxsize=16)
def assign_colours(sites: tuple[Cell, ...], colour_count: int) -> dict[int, int]:
    points = [complex(*site.value) for site in sites]
    centre = sum(points) / len(points)
    axis = sum((point - centre) ** 2 for point in points) ** 0.5
    ordered = sorted(sites, key=lambda site: round((complex(*site.value) * axis.conjugate()).real))
    steps = (step for step in range(1, colour_count) if math.gcd(step, colour_count) == 1)
    step = min(steps, key=lambda each: abs(each / colour_count - GOLDEN_FRACTION))
    return {
        site.owner: rank * pow(step, -1, colour_count) % colour_count
        for rank, site in enumerate(ordered)
    }

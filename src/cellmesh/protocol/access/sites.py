"""The repeaters' turns, which every relay derives alike from the repeaters' sites.

Repeaters are numbered along the mesh's long axis, and those that are a lap apart in that order
share a turn. journal/turn-assignment.md compares this with colouring by RSSI, which radios use.
"""

import math
from functools import lru_cache

from cellmesh.protocol.entries import Site

GOLDEN_FRACTION = (3 - math.sqrt(5)) / 2  # Its multiples put successive turns far apart.


@lru_cache(maxsize=16)
def assign_colours(sites: tuple[Site, ...], colour_count: int) -> dict[int, tuple[int, int]]:
    """Return each repeater's colour, and that of the repeater half a lap further along the axis."""
    points = [complex(*site.point) for site in sites]
    centre = sum(points) / len(points)
    axis = sum((point - centre) ** 2 for point in points) ** 0.5
    ordered = sorted(sites, key=lambda site: round((complex(*site.point) * axis.conjugate()).real))
    by_time = sorted(range(colour_count), key=lambda rank: rank * GOLDEN_FRACTION % 1)
    return {
        site.owner: (
            by_time.index(rank % colour_count),
            by_time.index((rank + colour_count // 2) % colour_count),
        )
        for rank, site in enumerate(ordered)
    }

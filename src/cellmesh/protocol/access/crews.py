"""Crews: runs of adjacent addresses that the roster suggests are in one place.

That is only a guess. A member relies on its crew only while it hears the crew repeat its row.
"""

import math
from itertools import groupby, pairwise

from cellmesh.protocol.provisioning import Network, NodeKind
from cellmesh.protocol.wire.frames import CREW_PREDECESSOR_COUNT

MIN_CREW_SIZE = 4  # Two members always send at full power, and shorter runs arise by chance.


def list_crews(network: Network) -> list[range]:
    """Return the runs of radios with equal channels, one of which some other radio lacks."""
    radios = [each for _, each in sorted(network.roster.items()) if each.kind != NodeKind.REPEATER]
    crews: list[range] = []
    # Within a run of adjacent addresses, the address and the index differ by a constant.
    for (_, channels), run in groupby(
        enumerate(radios), lambda each: (each[1].address - each[0], set(each[1].channels))
    ):
        addresses = [member.address for _, member in run]
        size = len(addresses)
        if size >= MIN_CREW_SIZE and not all(channels <= set(each.channels) for each in radios):
            count = math.ceil(size / (CREW_PREDECESSOR_COUNT + 1))
            bounds = (addresses[0] + size * index // count for index in range(count + 1))
            crews += (range(*pair) for pair in pairwise(bounds))
    return crews

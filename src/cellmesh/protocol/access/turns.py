"""Owners report in turns by address, so that the members of a crew never share a slot.

The addresses are cut into lanes. Each report slot serves the next address of every lane, and the
root sets the report rate by the number of slots. The lanes' cycles differ in length, so that a
weak radio does not meet the same competitors in every turn.
"""

import math
from functools import lru_cache

from cellmesh.protocol.mesh_size import is_small_mesh
from cellmesh.protocol.provisioning import Network
from cellmesh.protocol.wire.frames import Schedule
from cellmesh.protocol.wire.header_codec import list_roster_repeaters

LANES_PER_ROOT_REPEATER_COUNT = 0.95  # Repeaters capture about this many frames in one slot.


@lru_cache(maxsize=4)
def get_lane_size(network: Network) -> int:
    lane_count = LANES_PER_ROOT_REPEATER_COUNT * math.sqrt(len(list_roster_repeaters(network)))
    address_count = max(network.roster, default=0) + 1
    return -(-address_count // (1 if is_small_mesh(network) else max(1, round(lane_count))))


def get_cycle_us(network: Network, schedule: Schedule) -> int:
    return schedule.period_us * get_lane_size(network) // schedule.turn_count


def find_turn_slot(network: Network, schedule: Schedule, address: int) -> int | None:
    """Return the slot of `address` in this round, or None if it is not its turn."""
    lane, index = divmod(address, get_lane_size(network))
    slot = (index - schedule.first_turn) % (get_lane_size(network) + lane)
    return slot if slot < schedule.turn_count else None

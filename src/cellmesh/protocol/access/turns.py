"""Owners report in turns by address, so that the members of a crew never share a slot.

An address's turn is its remainder by the cycle size. Each round serves the next few turns, and
the root sets the report rate by their number.
"""

from functools import lru_cache

from cellmesh.protocol.provisioning import Network
from cellmesh.protocol.wire.frames import Schedule

MAX_CYCLE_SIZE = 90


@lru_cache(maxsize=4)
def get_cycle_size(network: Network) -> int:
    """Return a size that divides the addresses into lanes of about equal length."""
    address_count = max(network.roster, default=0) + 1
    return -(-address_count // -(-address_count // MAX_CYCLE_SIZE))


def get_cycle_us(network: Network, schedule: Schedule) -> int:
    return schedule.period_us * get_cycle_size(network) // schedule.turn_count


def find_turn_slot(network: Network, schedule: Schedule, address: int) -> int | None:
    """Return the slot of `address` in this round, or None if it is not its turn."""
    index = (address - schedule.first_turn) % get_cycle_size(network)
    lane = address // get_cycle_size(network)
    slot = (index + lane * schedule.turn_count) % schedule.slot_count
    return slot if index < schedule.turn_count else None

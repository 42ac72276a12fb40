"""The radios in a relay's range that receive few other repeaters, by their own reports.

Terrain hides most repeaters from them, so the turns that the relay overhears do not serve them.
"""

from collections.abc import Iterable

from cellmesh.protocol.access.links import LinkTable
from cellmesh.protocol.access.neighbours import Neighbours
from cellmesh.protocol.access.slots import SlotGrid

MIN_REPEATER_COUNT = 6  # Those that a radio receives in a lap. Most radios get twice as many.
MARKER_TIMEOUT_CYCLES = 3.4  # Three reports and the shift of a lane. About half are captured.


def is_weak_reader(grid: SlotGrid, neighbours: Neighbours, links: LinkTable, now_us: int) -> bool:
    """Return whether this radio receives few repeaters, where distance does not say which."""
    if not links.are_published():
        return False
    relays = neighbours.list_relays(now_us)
    count = sum(relays[each].delivery_ratio for each in relays.keys() & grid.repeaters)
    return count < MIN_REPEATER_COUNT


class WeakReaders:
    def __init__(self, grid: SlotGrid) -> None:
        self._timeout_us = round(MARKER_TIMEOUT_CYCLES * grid.cycle_us)
        self._expiries_us: dict[int, int] = {}  # By address,
        self._topic_expiries_us: dict[int, int] = {}  # and by their topics.

    def note_marker(self, sender: int, topics: Iterable[int], now_us: int) -> None:
        self._expiries_us[sender] = expiry_us = now_us + self._timeout_us
        self._topic_expiries_us.update(dict.fromkeys(topics, expiry_us))

    def list_addresses(self, now_us: int) -> set[int]:
        return {address for address, expiry_us in self._expiries_us.items() if now_us < expiry_us}

    def has_reader(self, topics: Iterable[int], now_us: int) -> bool:
        return any(now_us < self._topic_expiries_us.get(each, 0) for each in topics)

"""When a relay looks for another group, whose turns may all coincide with those of its own.

Groups choose their colours independently while they are parted. If only relays of both are in range
after the heal, a report slot is the one place where their frames need not collide.
"""

from cellmesh.protocol.access.slots import SlotGrid
from cellmesh.protocol.cells.replica import Replica
from cellmesh.protocol.context import NodeContext
from cellmesh.protocol.provisioning import MAX_NODE_COUNT

MAX_PROBE_INTERVAL_LAPS = 2  # Probes then take at most 2% of the air.
MAX_ADVERTISEMENT_CYCLES = 5  # Advertisements then displace one row in three.


class GroupDiscovery:
    def __init__(self, context: NodeContext, grid: SlotGrid, replica: Replica) -> None:
        self._addresses = context.network.roster.keys() - {context.address}
        self._rng = context.rng
        self._max_interval_us = MAX_PROBE_INTERVAL_LAPS * grid.turn_interval_us
        self._replica = replica
        self._grid = grid
        self._due_us = self._advertisement_us = 0

    def claim_probe(self, now_us: int) -> bool:
        """Return whether to send a probe now: once in an interval, while an owner is overdue."""
        if now_us < self._due_us:
            return False
        # At a fixed interval, each probe could meet the same turn of a group on another clock.
        self._due_us = now_us + self._rng.randrange(self._max_interval_us)
        return self._count_overdue_owners(now_us) > 0

    def claim_advertisement(self, root_rank: int, has_row: bool, now_us: int) -> bool:
        """Return whether a radio uses its report slot to look for the rest of the mesh.

        A link between two radios that do not relay carries no route and no clock otherwise.
        """
        if now_us < self._advertisement_us:
            return False
        overdue_count = self._count_overdue_owners(now_us)
        is_minority = 2 * overdue_count > len(self._addresses)
        lacks_repeater = root_rank >= MAX_NODE_COUNT and bool(self._grid.repeaters)
        if has_row or self._grid.lane_count > 1:  # It displaces this radio's row, or another's.
            is_due = is_minority and lacks_repeater
            interval_us = max(self._max_interval_us, MAX_ADVERTISEMENT_CYCLES * self._grid.cycle_us)
        else:
            is_due = is_minority or (lacks_repeater and overdue_count > 0)
            interval_us = self._max_interval_us
        if is_due:
            self._advertisement_us = now_us + self._rng.randrange(interval_us)
        return is_due

    def _count_overdue_owners(self, now_us: int) -> int:
        heard_us, since_us = self._replica.heard_us, now_us - self._replica.catch_up_us
        return sum(max(0, heard_us[address]) < since_us for address in self._addresses)

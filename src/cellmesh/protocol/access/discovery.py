"""When a relay looks for another group, whose turns may all coincide with those of its own.

Groups choose their colours independently while they are parted. If only relays of both are in range
after the heal, a report slot is the one place where their frames need not collide.
"""

from cellmesh.protocol.access.slots import SlotGrid
from cellmesh.protocol.cells.replica import Replica
from cellmesh.protocol.context import NodeContext

MAX_PROBE_INTERVAL_LAPS = 2  # Probes then take at most 2% of the air.


class GroupDiscovery:
    def __init__(self, context: NodeContext, grid: SlotGrid, replica: Replica) -> None:
        self._addresses = context.network.roster.keys() - {context.address}
        self._rng = context.rng
        self._max_interval_us = MAX_PROBE_INTERVAL_LAPS * grid.turn_interval_us
        self._replica = replica
        self._due_us = 0

    def claim_probe(self, now_us: int) -> bool:
        """Return whether to send a probe now: once in an interval, while an owner is overdue."""
        if now_us < self._due_us:
            return False
        # At a fixed interval, each probe could meet the same turn of a group on another clock.
        self._due_us = now_us + self._rng.randrange(self._max_interval_us)
        heard_us, since_us = self._replica.heard_us, now_us - self._replica.catch_up_us
        return any(max(0, heard_us[address]) < since_us for address in self._addresses)

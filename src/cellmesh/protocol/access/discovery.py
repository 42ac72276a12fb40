"""When a relay looks for another group, whose turns may all coincide with those of its own.

Groups choose their colours independently while they are parted. If only relays of both are in range
after the heal, a report slot is the one place where their frames need not collide.
"""

from cellmesh.protocol.access.slots import SlotGrid, SlotKind
from cellmesh.protocol.context import NodeContext
from cellmesh.protocol.core.presence import Presence

MAX_PROBE_INTERVAL_LAPS = 2  # Probes then take at most 2% of the air.
MAX_GROUP_SIZE = 32  # A larger group has few idle slots, and its relays have many links.
EXTRA_ROUNDS = 2  # From whose report slots an advertisement draws, like any extra frame.


class GroupDiscovery:
    def __init__(self, context: NodeContext, grid: SlotGrid, presence: Presence) -> None:
        self._addresses = context.network.roster.keys() - {context.address}
        self._rng = context.rng
        self._max_interval_us = MAX_PROBE_INTERVAL_LAPS * grid.turn_interval_us
        self._presence = presence
        self._address = context.address
        self._grid = grid
        self.is_cut_off = False  # At the last `claim_advertisement`.
        self._due_us = self._advertisement_us = 0

    def claim_probe(self, now_us: int) -> bool:
        """Return whether to send a probe now: once in an interval, while an owner is overdue."""
        if now_us < self._due_us:
            return False
        # At a fixed interval, each probe could meet the same turn of a group on another clock.
        self._due_us = now_us + self._rng.randrange(self._max_interval_us)
        return len(self._list_heard_owners(now_us)) < len(self._addresses)

    def claim_advertisement(self, now_us: int) -> bool:
        """Return whether a radio of a small, cut-off group now looks for the rest of the mesh.

        A link between two radios that do not relay carries no route and no clock otherwise.
        """
        if now_us < self._advertisement_us:
            return False
        heard_count = len(heard := self._list_heard_owners(now_us))
        is_minority = 2 * heard_count < len(self._addresses)
        lacks_repeater = not set(heard).issuperset(self._grid.repeaters)
        is_incomplete = heard_count < min(len(self._addresses), MAX_GROUP_SIZE)
        self.is_cut_off = is_incomplete and (is_minority or lacks_repeater)
        if self.is_cut_off:
            self._advertisement_us = now_us + self._rng.randrange(self._max_interval_us)
        return self.is_cut_off

    def is_slot_idle(self, slot: int, now_us: int) -> bool:
        """Return whether no other owner of this group has the report `slot`."""
        addresses = self._list_heard_owners(now_us)
        return all(self._grid.find_report_slot(address, slot) != slot for address in addresses)

    def draw_idle_slot(self, first_slot: int, now_us: int) -> int | None:
        """Return one of the next report slots that no owner of this group has, if there is any."""
        grid = self._grid
        counts = range(EXTRA_ROUNDS * grid.report_count)
        slots = [grid.find_slot(SlotKind.REPORT, first_slot, each) for each in counts]
        own_slot = grid.find_report_slot(self._address, first_slot)
        slots = [each for each in slots if each != own_slot and self.is_slot_idle(each, now_us)]
        return self._rng.choice(slots) if slots else None

    def _list_heard_owners(self, now_us: int) -> list[int]:
        """Return the other owners of the roster that are not overdue."""
        heard_us, since_us = self._presence.heard_us, now_us - self._presence.catch_up_us
        return [each for each in self._addresses if max(0, heard_us[each]) >= since_us]

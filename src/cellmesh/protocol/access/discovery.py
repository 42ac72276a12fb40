"""When a node looks for another group, whose turns may all coincide with those of its own.

Groups choose their colours independently while they are parted. If only relays of both are in range
after the heal, a report slot is the one place where their frames need not collide. A link between
radios that do not relay carries no route and no clock at all. In a small group that lacks much of
the mesh, every radio therefore advertises those. A large group has no room for that, so only a
radio at its **boundary** does: one that has heard an owner whom the group lacks. That one relays.
"""

from collections.abc import Iterable

from cellmesh.protocol.access.slots import SlotGrid, SlotKind
from cellmesh.protocol.access.turns import MAX_SPARSE_COUNT
from cellmesh.protocol.context import NodeContext
from cellmesh.protocol.core.presence import GONE_TIMEOUT_US, Presence
from cellmesh.protocol.core.rows import Row

MAX_PROBE_INTERVAL_LAPS = 2  # Probes then take at most 2% of the air.
MAX_GROUP_SIZE = 32  # A larger group has few idle slots, and its relays have many links.
EXTRA_ROUNDS = 2  # From whose report slots an advertisement draws, like any extra frame.
MAX_OUTSIDER_COUNT = 3  # A node that hears more is one of many at the boundary, and relays meet.
BOUNDARY_TIMEOUT_US = 2 * GONE_TIMEOUT_US  # The owner may have joined without sending its route.
SHARED_SLOT_PROBABILITY = 0.6  # The colours that this group leaves idle may all be the other's.


class GroupDiscovery:
    def __init__(self, context: NodeContext, grid: SlotGrid, presence: Presence) -> None:
        self._addresses = context.network.roster.keys() - {context.address}
        self._rng = context.rng
        self._max_interval_us = MAX_PROBE_INTERVAL_LAPS * grid.turn_interval_us
        self._presence = presence
        self._address = context.address
        self._grid = grid
        self.relay_count = 0
        self.is_cut_off = self.may_be_at_boundary = False  # At the last `claim_advertisement`.
        self._outsiders_us: dict[int, int] = {}  # When a header first named each overdue owner.
        self._due_us = self._advertisement_us = 0

    def note_sender(self, address: int, now_us: int) -> None:
        """Take any frame, before its evidence. One of another clock cannot be authenticated."""
        if address in self._addresses and self._is_overdue(address, now_us):
            self._outsiders_us.setdefault(address, now_us)

    def note_relayed_rows(self, rows: Iterable[Row], now_us: int) -> None:
        """An owner whose row a relay has within a cycle has only returned to this group."""
        for row in rows if self._outsiders_us else ():
            if row.form and now_us < self._outsiders_us.get(row.address, 0) + self._grid.cycle_us:
                self._outsiders_us.pop(row.address, None)

    def note_same_tree(self, address: int) -> None:
        self._outsiders_us.pop(address, None)

    def is_at_boundary(self, now_us: int) -> bool:
        if not self._outsiders_us:
            return False
        self._outsiders_us = {
            address: first_us
            for address, first_us in self._outsiders_us.items()
            if self.may_be_at_boundary and now_us < first_us + BOUNDARY_TIMEOUT_US
        }
        since_us = now_us - self._grid.cycle_us
        is_lasting = any(first_us < since_us for first_us in self._outsiders_us.values())
        return is_lasting and len(self._outsiders_us) <= MAX_OUTSIDER_COUNT

    def draw_shared_slot(self, first_slot: int, now_us: int) -> int | None:
        """Return a window or any turn for a boundary's beacon, or None for an idle colour.

        It displaces frames of this group, so it ends after a gone timeout.
        """
        first_us = max(self._outsiders_us.values())
        if now_us > first_us + GONE_TIMEOUT_US or self._rng.random() > SHARED_SLOT_PROBABILITY:
            return None
        if self._rng.random() < 0.5:
            return self._grid.find_slot(SlotKind.WINDOW, first_slot)
        skip_count = self._rng.randrange(self._grid.colour_count)
        return self._grid.find_slot(SlotKind.TURN, first_slot, skip_count)

    def claim_repeater_probe(self, now_us: int) -> bool:
        """Return whether this repeater now sends its clock in an idle colour, for another."""
        if now_us < self._due_us or not self._grid.is_small:
            return False
        self._due_us = now_us + self._rng.randrange(self._max_interval_us)
        return any(self._is_overdue(x, now_us) for x in self._grid.repeaters if x != self._address)

    def claim_probe(self, now_us: int) -> bool:
        """Return whether to send a probe now: once in an interval, while an owner is overdue."""
        if now_us < self._due_us:
            return False
        # At a fixed interval, each probe could meet the same turn of a group on another clock.
        self._due_us = now_us + self._rng.randrange(self._max_interval_us)
        return len(self._list_heard_owners(now_us)) < len(self._addresses)

    def claim_advertisement(self, now_us: int) -> bool:
        """Return whether a radio of an incomplete group now looks for the rest of the mesh."""
        if now_us < self._advertisement_us:
            return False
        heard_count = len(heard := self._list_heard_owners(now_us))
        is_small = heard_count < MAX_GROUP_SIZE
        outsider_count = 0 if is_small else len(self._outsiders_us.keys() & heard)
        is_minority = 2 * (heard_count - outsider_count) < len(self._addresses)
        lacks_repeater = not set(heard).issuperset(self._grid.repeaters)
        is_incomplete = heard_count < len(self._addresses) and (is_minority or lacks_repeater)
        # In a large mesh, a repeater is often missing, and a returned owner's row is often late.
        self.may_be_at_boundary = (
            is_incomplete
            and (is_minority or self._grid.is_small)
            and self.relay_count < MAX_SPARSE_COUNT
            and not self._grid.are_turns_limited
        )
        self.is_cut_off = is_incomplete and (is_small or self.is_at_boundary(now_us))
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

    def _is_overdue(self, address: int, now_us: int) -> bool:
        return max(0, self._presence.heard_us[address]) < now_us - self._presence.catch_up_us

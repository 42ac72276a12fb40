"""When a node has heard no repeater, and whether it is among many of them.

A radio that returns would wait minutes for a summary of each of its topics. But it knows which keys
it has missed. It requests them only after a summary has shown that it lacks mail of that time,
because all radios return together when the mesh starts.
"""

from cellmesh.protocol.access.neighbours import NEIGHBOUR_TIMEOUT_LAPS
from cellmesh.protocol.access.slots import SlotGrid
from cellmesh.protocol.access.turns import MAX_SPARSE_COUNT
from cellmesh.protocol.context import SECOND_US
from cellmesh.protocol.core.clock import MIN_CLOCK_US, MeshClock
from cellmesh.protocol.core.presence import GONE_TIMEOUT_US
from cellmesh.protocol.sync.differences import Difference, KeyRange
from cellmesh.protocol.sync.index import choose_bound
from cellmesh.protocol.wire.frames import SUBSECOND_KEY_BITS

MIN_ABSENCE_LAPS = 3  # Without a summary. A radio has then missed all sends of some messages.


class Absences:
    def __init__(self, grid: SlotGrid, clock: MeshClock) -> None:
        self._grid = grid
        self._clock = clock
        self._min_duration_us = MIN_ABSENCE_LAPS * grid.turn_interval_us
        self._summary_us = clock.stored_us  # The mesh time of the last summary or sync.
        self._missed_range: KeyRange | None = None
        self._is_mail_missing = False
        self._dense_until_us = [0, 0]  # By the sign of a radio, and of a repeater.
        self.ended_us = 0  # When the last absence did.
        self.hears_dense_repeater = (
            False  # Only then it gives the sign, or radios would keep it up.
        )
        self.is_dense = False  # This node is among many repeaters, or was before an absence.

    def note_dense_relay(self, is_repeater: bool, now_us: int) -> None:
        """Take a sign that a relay in range is among many. Terrain may hide those from a radio."""
        timeout_us = NEIGHBOUR_TIMEOUT_LAPS * self._grid.turn_interval_us
        self._dense_until_us[is_repeater] = now_us + timeout_us

    def note_summary(self, mesh_us: int, now_us: int) -> None:
        """Take a repeater's."""
        since_us, self._summary_us = self._summary_us, mesh_us
        if mesh_us > since_us + self._min_duration_us:
            first, last, spread = (
                each // SECOND_US << SUBSECOND_KEY_BITS
                for each in (since_us, mesh_us, self._grid.spread_us + SECOND_US)
            )
            # Records that were on their way when the absence began are missing too.
            start = choose_bound(first - 4 * spread, first - 2 * spread)
            start *= since_us > MIN_CLOCK_US  # An empty disk. This bound has the shortest code.
            self._missed_range, self.ended_us = (start, choose_bound(last - spread, last)), now_us

    def note_repeater_count(self, count: int, now_us: int) -> None:
        """Take the number that this node hears. After an absence, it takes some laps to grow."""
        is_absent = now_us + self._clock.offset_us > self._summary_us + self._min_duration_us
        is_count_low = is_absent or now_us < self.ended_us + self._min_duration_us
        self.hears_dense_repeater = (
            count > MAX_SPARSE_COUNT
            or (self.hears_dense_repeater and is_count_low)
            or now_us < self._dense_until_us[True]
        )
        self.is_dense = self.hears_dense_repeater or now_us < self._dense_until_us[False]

    def note_differences(self, found: list[Difference]) -> None:
        """Take those of a topic of mail."""
        if missed := self._missed_range:
            self._is_mail_missing |= any(each.overlaps_range(*missed) for each in found)

    def take_missed_range(self, now_us: int) -> KeyRange | None:
        """Return the keys of the last absence, once, if mail of that time was seen missing."""
        if not self._is_mail_missing:
            return None
        missed, self._missed_range, self._is_mail_missing = self._missed_range, None, False
        return missed if now_us < self.ended_us + GONE_TIMEOUT_US else None

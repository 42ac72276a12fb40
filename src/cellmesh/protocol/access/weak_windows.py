"""One window in four is kept for the control frames of radios with a weak link.

Such a radio loses every slot that it shares, and under faults the other radios' rows and requests
fill most windows. Messages use any window. See journal/bug-weak-owner-reported-gone.md.
"""

from cellmesh.protocol.access.slots import SlotGrid, SlotKind

WEAK_WINDOW_ROUNDS = 4
MIN_LANE_COUNT = 4  # With fewer owners in a report slot, most windows are idle.
WEAK_MARGIN_DB = 10  # To the best repeater. Below this, under a tenth of the reports are captured.


class WeakWindows:
    def __init__(self, grid: SlotGrid) -> None:
        self._grid = grid
        self._is_enabled = grid.lane_count >= MIN_LANE_COUNT and not grid.are_turns_limited
        self.is_weak = self._is_yielding = False

    def update_class(self, margin_db: float | None) -> None:
        """`margin_db` is net of the estimated interference, and None for a relay."""
        self.is_weak = self._is_yielding = False
        if self._is_enabled and margin_db is not None:
            self.is_weak = margin_db < WEAK_MARGIN_DB
            self._is_yielding = not self.is_weak

    def is_kept(self, slot: int) -> bool:
        return self._grid.count_slots(SlotKind.WINDOW, slot) % WEAK_WINDOW_ROUNDS == 0

    def allows_control_frame(self, slot: int, is_expiring: bool) -> bool:
        """An owner that `is_expiring` has few attempts left, so a weak one waits for the best."""
        return not (self._is_yielding if self.is_kept(slot) else self.is_weak and is_expiring)

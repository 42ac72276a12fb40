"""The mesh clock: a logical clock that runs at the rate of real time and never goes back.

A node adopts any later clock that it hears. It starts from its wall clock only if it hears none, or
one that no wall clock has set, so a wrong wall clock moves no dated mesh in range. The clock
numbers slots and stamps writes.
Ages are kept on the monotonic clock, so a jump changes none.
"""

from cellmesh.protocol.context import SECOND_US, NodeContext

CLOCK_KEY = "clock"
MILLISECOND_US = 1_000
MIN_CLOCK_US = 1_735_689_600 * SECOND_US  # 2025-01-01 in Unix time. An earlier wall clock is unset.
MAX_UNDATED_US = MIN_CLOCK_US + 365 * 86_400 * SECOND_US  # A clock that starts there stays below.
MAX_WALL_CLOCK_US = 7_258_118_400 * SECOND_US  # 2200-01-01. So is a later one.
WALL_MARGIN_US = 5 * SECOND_US  # Two correct wall clocks differ by at most 4 s.


class MeshClock:
    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self.stored_us: int = context.load_record(CLOCK_KEY, MIN_CLOCK_US)
        # Mesh time minus monotonic time. Each stamp of an earlier boot on this disk is below it.
        self.offset_us: int = self.stored_us + MILLISECOND_US
        self.is_set = False  # Until then the node sends nothing.
        wall_us = round(context.boot_wall_clock_s * SECOND_US)
        self.boot_wall_us = wall_us if MIN_CLOCK_US <= wall_us < MAX_WALL_CLOCK_US else None
        self._max_stamp = 0

    def advance_to(self, mesh_us: int, now_us: int) -> int:
        """Make the clock read at least `mesh_us` at `now_us`; return the size of the jump."""
        jump_us = max(0, mesh_us - now_us - self.offset_us)
        self.offset_us += jump_us
        self.is_set = True
        return jump_us

    def choose_time(self, heard_us: int | None, now_us: int) -> int:
        """Return the mesh time to adopt at `now_us`. `heard_us` is another node's, if any."""
        wall_us = (self.boot_wall_us or 0) - WALL_MARGIN_US + now_us
        is_wall_better = heard_us is not None and heard_us < MAX_UNDATED_US <= wall_us
        return wall_us if heard_us is None or (is_wall_better and not self.is_set) else heard_us

    def compute_stamp(self, time_us: int, resolution_ms: int, boot_us: int = 0) -> int:
        """Return the stamp, in milliseconds, of a write at `time_us`. It is not before the boot."""
        stamp = (time_us + self.offset_us) // MILLISECOND_US // resolution_ms * resolution_ms
        boot_s = -(-(boot_us + self.offset_us) // SECOND_US)  # A whole second codes shorter.
        return max(stamp, boot_s * SECOND_US // MILLISECOND_US)

    def is_undated(self, stamp: int) -> bool:
        """Return whether `stamp` is from a clock that no wall clock had set, unlike this one."""
        return 0 <= stamp * MILLISECOND_US < MAX_UNDATED_US <= self.offset_us

    def note_stamp(self, stamp: int) -> int:
        """Return `stamp`, which the next boot's stamps will exceed."""
        self._max_stamp = max(self._max_stamp, stamp)
        return stamp

    def store_time(self, now_us: int) -> None:
        self.stored_us = max(now_us + self.offset_us, self._max_stamp * MILLISECOND_US)
        self._context.store_record(CLOCK_KEY, self.stored_us)

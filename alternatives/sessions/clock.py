"""The mesh clock: a logical clock that runs at the rate of real time and never goes back.

A node adopts any later clock that it hears, so connected nodes share the oldest one. The clock
numbers slots and cell versions. Ages are kept on the monotonic clock, so a jump changes none.
"""

from alternatives.sessions.context import SECOND_US, NodeContext

CLOCK_KEY = "clock"
MIN_SET_WALL_CLOCK_S = 1_577_836_800  # The year 2020. An unset clock starts at 1970.


class MeshClock:
    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self.stored_us: int = context.load_record(CLOCK_KEY, 0)
        self.offset_us: int = self.stored_us  # Mesh time minus monotonic time.

    def advance_to(self, mesh_us: int, now_us: int) -> int:
        """Make the clock read at least `mesh_us` at `now_us`; return the size of the jump."""
        jump_us = max(0, mesh_us - now_us - self.offset_us)
        self.offset_us += jump_us
        return jump_us

    def get_wall_offset_s(self) -> int | None:
        """Return the wall clock, if it is set, minus this one. It grows while all nodes are off."""
        if self._context.boot_wall_clock_s < MIN_SET_WALL_CLOCK_S:
            return None
        return round(self._context.boot_wall_clock_s - self.offset_us / SECOND_US)

    def store_time(self, now_us: int) -> None:
        self.stored_us = now_us + self.offset_us
        self._context.store_record(CLOCK_KEY, self.stored_us)

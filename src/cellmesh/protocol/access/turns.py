"""Orders the owners' reports after each block, so that hidden terminals do not collide.

A turn is a backoff that differs from every other owner's. The owner still senses the carrier, and
later retries, requests and messages contend at any time.
"""

from cellmesh.protocol.context import DISTANT_PAST_US, NEVER_US, NodeContext
from cellmesh.protocol.replication.pace import SMALL_ROSTER_SIZE
from cellmesh.protocol.wire.frames import BlockFrame, BlockRole

# Smaller rosters rarely collide; in larger ones a turn would come too seldom.
ORDERED_ROSTER_SIZES = range(20, SMALL_ROSTER_SIZE + 1)
MAX_TURN_COUNT = 16  # After one block.
REPORT_SIZE_BYTES = 11
TURN_GUARD_US = 45_000  # One carrier sense, a sync and the turnaround.
RELAY_GAP_US = 85_000  # From the end of a block to the start of a prompt relay.


class Turns:
    def __init__(self, context: NodeContext) -> None:
        roster = context.network.roster
        self.is_enabled = len(roster) in ORDERED_ROSTER_SIZES and context.address in roster
        self._group_count = 1 + len(roster) // (MAX_TURN_COUNT + 1)
        index = sum(address < context.address for address in roster)
        self._turn_index, self._group_index = divmod(index, self._group_count)
        self._turn_us = context.radio.airtime_us[REPORT_SIZE_BYTES] + TURN_GUARD_US
        self._turn_count = -(-len(roster) // self._group_count)
        self._start_us = DISTANT_PAST_US
        self._period_us = 0

    def get_block_interval_us(self, block_airtime_us: int) -> int:
        """Return the time that a block, its relay and the turns after it take."""
        return 2 * (block_airtime_us + RELAY_GAP_US) + self._turn_count * self._turn_us

    def note_block_frame(self, frame: BlockFrame, airtime_us: int, now_us: int) -> None:
        if frame.block.header.id.number % self._group_count == self._group_index:
            relay_us = (RELAY_GAP_US + airtime_us) * (frame.role is BlockRole.ORIGINAL)
            self._start_us = now_us + relay_us + TURN_GUARD_US + self._turn_index * self._turn_us
            self._period_us = self._group_count * self.get_block_interval_us(airtime_us)

    def get_turn_us(self, due_us: int, now_us: int) -> int:
        """Return the next turn from `due_us` on, if its block has arrived."""
        return self._start_us if max(due_us, now_us - TURN_GUARD_US) <= self._start_us else NEVER_US

    def get_overdue_us(self, due_us: int) -> int:
        """Return when a node that has had no turn since `due_us` contends instead."""
        return due_us + self._period_us + self._period_us // 16

"""Spreads new blocks to the nodes that the passes of rounds, or the relay slots of phases, miss.

Such a node takes a lease on a neighbour, which then relays every block for it.
"""

from cellmesh.protocol.context import NEVER_US
from cellmesh.protocol.provisioning import RadioSettings
from cellmesh.protocol.replication.neighbours import Neighbour
from cellmesh.protocol.replication.pace import RELAY_GUARD_US
from cellmesh.protocol.replication.replicator import Replicator
from cellmesh.protocol.replication.server import NO_OVERHEARD_LIMIT
from cellmesh.protocol.wire.frames import MAX_FRAME_SIZE_BYTES, BlockFrame, BlockRole

DEPENDENT_BLOCK_COUNT = 3  # After this many blocks without a flooded copy, a node takes a lease.
SOLICITED_ROLES = (BlockRole.LEASE, BlockRole.EXPIRING_LEASE, BlockRole.REPLY)
BLOCK_FRAME_OVERHEAD_BYTES = 16
MAX_CHAIN_NEIGHBOUR_COUNT = 5  # With more repeaters in range, others make up for a lost relay.


def estimate_airtime_us(radio: RadioSettings, frame: BlockFrame) -> int:
    size_bytes = len(frame.block.data) + BLOCK_FRAME_OVERHEAD_BYTES
    size_bytes += sum(len(earlier.block.data) + 2 for earlier in frame.earlier_blocks)
    return radio.airtime_us[min(size_bytes, MAX_FRAME_SIZE_BYTES)]


class BlockFlooding:
    def __init__(self, replicator: Replicator) -> None:
        self._state = replicator.state
        self._context = replicator.state.context
        self._server = replicator.server
        self._dependent_count = 0
        self._lessor: Neighbour | None = None
        self.renewal_us = NEVER_US
        self.slot_us = NEVER_US  # With phases: when this repeater relays the newest block.

    @property
    def is_dependent(self) -> bool:
        """A node in range of many repeaters was only unlucky, and takes no lease."""
        is_crowded = self._state.neighbours.repeater_count > MAX_CHAIN_NEIGHBOUR_COUNT
        return self._dependent_count >= DEPENDENT_BLOCK_COUNT and not is_crowded

    def take_renewal(self) -> Neighbour | None:
        lessor, self._lessor, self.renewal_us = self._lessor, None, NEVER_US
        return lessor

    def note_block_frame(
        self, frame: BlockFrame, sender: Neighbour, is_new: bool, now_us: int
    ) -> None:
        state, block_id = self._state, frame.block.header.id
        is_newest = (
            state.follower.log is not None and block_id == state.follower.log.newest_header.id
        )
        if frame.role not in SOLICITED_ROLES:
            self._dependent_count = 0
        elif is_new and is_newest:
            self._dependent_count += 1
        if frame.role is BlockRole.LEASE or not self.is_dependent:
            self.take_renewal()
        elif frame.role is BlockRole.EXPIRING_LEASE and is_new and self._lessor is None:
            self._lessor = sender
            self.renewal_us = now_us + self._context.draw_delay_us(
                1, 5 + len(state.neighbours.table)
            )
        if not (is_new and is_newest) or self._choose_slot(frame, now_us):
            return
        if (role := self._server.get_lease_role(now_us)) is not None:
            due_us = now_us + self._context.draw_delay_us(0.03, 0.4)
            self._server.schedule_block(block_id, role, due_us, NO_OVERHEARD_LIMIT)

    def _choose_slot(self, frame: BlockFrame, now_us: int) -> bool:
        """With phases every repeater relays, in a random slot; receivers capture the nearest."""
        lengths = self._state.pace.phase_lengths
        if lengths is None or not self._context.is_repeater:
            return False
        slot_length_us = estimate_airtime_us(self._context.radio, frame) + RELAY_GUARD_US
        past_count = 0 if frame.role is BlockRole.ORIGINAL else frame.age_us // slot_length_us
        if past_count >= lengths.relay_slot_count:
            return False
        slot_index = self._context.rng.randrange(lengths.relay_slot_count - past_count)
        self.slot_us = now_us + RELAY_GUARD_US + slot_index * slot_length_us
        return True

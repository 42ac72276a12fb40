"""Spreads new blocks where no schedule does.

Repeaters relay unless they overhear enough copies. A node that no flood reaches takes a lease on
a neighbour, which then relays every block for it.
"""

from cellmesh.protocol.context import NEVER_US, SECOND_US
from cellmesh.protocol.provisioning import RadioSettings
from cellmesh.protocol.replication.neighbours import Neighbour
from cellmesh.protocol.replication.pace import RELAY_GUARD_US
from cellmesh.protocol.replication.replicator import Replicator
from cellmesh.protocol.replication.server import Job
from cellmesh.protocol.wire.frames import MAX_FRAME_SIZE_BYTES, BlockFrame, BlockId, BlockRole

DEPENDENT_BLOCK_COUNT = 3  # After this many blocks without a flooded copy, a node takes a lease.
SOLICITED_ROLES = (BlockRole.LEASE, BlockRole.EXPIRING_LEASE, BlockRole.REPLY)
BLOCK_FRAME_OVERHEAD_BYTES = 16
MAX_REPEAT_COUNT = 2
MAX_CHAIN_NEIGHBOUR_COUNT = 5  # With more repeaters in range, others make up for a lost relay.
DOWNSTREAM_TIMEOUT_US = 60 * SECOND_US
NO_OVERHEARD_LIMIT = -1
RELAY_CANDIDATE_COUNT = 6  # About this many of the nodes in range contend to relay a block.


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
        self._downstream_heard_us = -NEVER_US
        self._confirmed_id: BlockId | None = None  # The last block that went on downstream.
        self._repeat_count = 0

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
        if is_newest and sender.is_repeater and frame.rank > state.get_rank(now_us):
            self._downstream_heard_us, self._confirmed_id = now_us, block_id
            self._server.jobs = [job for job in self._server.jobs if not job.is_repeat]
        if is_new and is_newest and not self._choose_slot(frame, now_us):
            self._schedule_relay(frame, sender, now_us)

    def note_job_done(self, job: Job, end_us: int) -> None:
        log = self._state.follower.log
        if log and job.role is not BlockRole.REPLY and job.request.start == log.newest_number:
            self.schedule_repeat(log.newest_header.id, end_us, job.is_repeat)

    def schedule_repeat(self, block_id: BlockId, end_us: int, is_repeat: bool = False) -> None:
        """In a chain of repeaters, send a block again until the next one is heard to relay it."""
        self._repeat_count = self._repeat_count + 1 if is_repeat else 0
        if (
            self._context.is_repeater
            and not self._state.pace.is_phased
            and self._repeat_count < MAX_REPEAT_COUNT
            and self._confirmed_id != block_id
            and end_us - self._downstream_heard_us < DOWNSTREAM_TIMEOUT_US
            and self._state.neighbours.repeater_count <= MAX_CHAIN_NEIGHBOUR_COUNT
            and self._state.duty.has_reserve(end_us)
        ):
            due_us = end_us + self._context.draw_delay_us(2, 3)
            job = self._server.schedule_block(block_id, BlockRole.FLOOD, due_us, NO_OVERHEARD_LIMIT)
            job.is_repeat = True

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

    def _schedule_relay(self, frame: BlockFrame, sender: Neighbour, now_us: int) -> None:
        state, neighbours = self._state, self._state.neighbours
        block_id = frame.block.header.id
        if (role := self._server.get_lease_role(now_us)) is not None:
            due_us = now_us + self._context.draw_delay_us(0.03, 0.4)
            self._server.schedule_block(block_id, role, due_us, NO_OVERHEARD_LIMIT)
            return
        if state.pace.is_polled:
            return
        is_chain = neighbours.repeater_count <= MAX_CHAIN_NEIGHBOUR_COUNT
        if self._context.is_repeater:
            if frame.role is BlockRole.REPLY and not is_chain:
                return
            window_s, overheard_limit = 0.2 + 0.06 * neighbours.repeater_count, 2
            peer_count = neighbours.repeater_count
            if peer_count == 1:  # Only the sender is in range, so no other relay can collide.
                window_s = 0
        elif neighbours.repeater_count or frame.role is BlockRole.REPLY:
            return
        else:
            window_s, overheard_limit = 0.4 + 0.08 * len(neighbours.table), 1
            peer_count = 2 * len(neighbours.table)
        is_candidate = self._context.rng.random() * peer_count < RELAY_CANDIDATE_COUNT
        if is_candidate and state.duty.has_reserve(now_us):
            # Weak, and so distant, receivers go first: they reach the most new nodes.
            nearness = min(max(sender.margin_db, 0), 40) / 40
            delay_us = self._context.draw_delay_us(nearness * window_s / 2, window_s)
            self._server.schedule_block(
                block_id, BlockRole.FLOOD, now_us + delay_us, overheard_limit
            )

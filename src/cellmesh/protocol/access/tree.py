"""Spreads blocks down the routing tree, where neither rounds nor phases do.

Repeaters relay, and so does a radio on which a child holds a lease. A node takes a lease only on
its parent, and only if no other relay reaches it, so few radios relay. A relay sends a block
again until it has heard its relaying children pass it on.
"""

from cellmesh.protocol.access.flooding import MAX_CHAIN_NEIGHBOUR_COUNT, estimate_airtime_us
from cellmesh.protocol.context import DISTANT_PAST_US, NEVER_US, SECOND_US
from cellmesh.protocol.replication.neighbours import Neighbour
from cellmesh.protocol.replication.replicator import Replicator
from cellmesh.protocol.replication.server import NO_OVERHEARD_LIMIT, Job
from cellmesh.protocol.wire.frames import BlockFrame, BlockId, BlockRole

MAX_REPEAT_COUNT = 2
MIN_SOURCE_MARGIN_DB = 5
CHILD_TIMEOUT_US = 150 * SECOND_US
RELAY_CANDIDATE_COUNT = 6  # About this many of the repeaters in range contend to relay a block.
SUFFICIENT_COPY_COUNT = 2


class TreeRelay:
    def __init__(self, replicator: Replicator) -> None:
        self._state = replicator.state
        self._context = replicator.state.context
        self._server = replicator.server
        self.renewal_us = NEVER_US
        self._lease_hold_us = DISTANT_PAST_US
        self._block_id: BlockId | None = None  # The newest block, and the nodes heard to send it.
        self._senders: set[int] = set()
        self._repeat_count = 0

    def is_relay(self, now_us: int) -> bool:
        return self._context.is_repeater or self._server.get_lease_role(now_us) is not None

    def get_lessor(self, now_us: int) -> Neighbour | None:
        """Return the parent, if this node gets blocks only while it holds a lease on it."""
        rank, parent = self._state.neighbours.get_route(now_us)
        if parent is None or parent.is_repeater or parent.rank == 0:
            return None
        since_us = now_us - 3 * self._state.pace.block_interval_us
        has_other_source = any(
            each.relayed_us > since_us
            and each.rank < rank
            and each.margin_db >= MIN_SOURCE_MARGIN_DB
            and (each.is_repeater or each.rank == 0 or each.leased_us > since_us)
            and each is not parent
            for each in self._state.neighbours.table.values()
        )
        return None if has_other_source else parent

    def note_lease_request(self, server: int, now_us: int) -> None:
        """One child's request, this node's or another's, serves all children of `server`."""
        _, parent = self._state.neighbours.get_route(now_us)
        if parent is not None and parent.address == server:
            self.renewal_us = NEVER_US
            self._lease_hold_us = now_us + self._state.pace.row_interval_us

    def note_block_frame(
        self, frame: BlockFrame, sender: Neighbour, is_new: bool, now_us: int
    ) -> None:
        log, block_id = self._state.follower.log, frame.block.header.id
        if frame.role is not BlockRole.REPLY:
            sender.relayed_us = now_us
            sender.leased_us = now_us if frame.role is BlockRole.LEASE else DISTANT_PAST_US
        if log is not None and block_id == log.newest_header.id:
            self._note_sender(block_id, sender.address)
            if frame.role is not BlockRole.REPLY and not self._is_repeat_needed(now_us):
                self._server.jobs = [job for job in self._server.jobs if not job.is_repeat]
        if not self._state.is_sequencer:
            self._plan_renewal(now_us)
            if is_new and log is not None and block_id == log.newest_header.id:
                self._schedule_relay(frame, sender, now_us)

    def note_job_done(self, job: Job, end_us: int, airtime_us: int) -> None:
        log = self._state.follower.log
        if log and job.role is not BlockRole.REPLY and job.request.start == log.newest_number:
            self.schedule_repeat(log.newest_header.id, end_us, airtime_us, job.is_repeat)

    def schedule_repeat(
        self, block_id: BlockId, end_us: int, airtime_us: int, is_repeat: bool = False
    ) -> None:
        self._note_sender(block_id, self._context.address)
        self._repeat_count = self._repeat_count + 1 if is_repeat else 0
        self._server.jobs = [job for job in self._server.jobs if not job.is_repeat]
        if (
            self._repeat_count < MAX_REPEAT_COUNT
            and self._is_repeat_needed(end_us)
            and self._state.duty.has_reserve(end_us)
        ):
            due_us = end_us + 2 * airtime_us + self._context.draw_delay_us(0.6, 1.4)
            role = self._server.get_lease_role(end_us) or BlockRole.FLOOD
            self._server.schedule_block(block_id, role, due_us, NO_OVERHEARD_LIMIT).is_repeat = True

    def _note_sender(self, block_id: BlockId, address: int) -> None:
        if block_id != self._block_id:
            self._block_id, self._senders = block_id, set()
        self._senders.add(address)

    def _is_repeat_needed(self, now_us: int) -> bool:
        neighbours = self._state.neighbours
        if neighbours.repeater_count > MAX_CHAIN_NEIGHBOUR_COUNT:
            return False
        since_us = now_us - 3 * self._state.pace.block_interval_us
        children = [
            each.address
            for each in neighbours.table.values()
            if now_us - each.child_us < CHILD_TIMEOUT_US
            and (each.relayed_us if each.is_repeater else each.leased_us) > since_us
        ]
        heard_count = len(self._senders.intersection(children))
        return heard_count < min(len(children), SUFFICIENT_COPY_COUNT)

    def _plan_renewal(self, now_us: int) -> None:
        lessor = self.get_lessor(now_us)
        if lessor is None or now_us - lessor.leased_us < 2 * self._state.pace.block_interval_us:
            self.renewal_us = NEVER_US
        elif self.renewal_us == NEVER_US and now_us >= self._lease_hold_us:
            spread_s = 3 + len(self._state.neighbours.table) / 2
            self.renewal_us = now_us + self._context.draw_delay_us(1, spread_s)

    def _schedule_relay(self, frame: BlockFrame, sender: Neighbour, now_us: int) -> None:
        peer_count, block_id = self._state.neighbours.repeater_count, frame.block.header.id
        if (role := self._server.get_lease_role(now_us)) is not None:
            due_us = now_us + self._context.draw_delay_us(0.03, 0.6)
            self._server.schedule_block(block_id, role, due_us, NO_OVERHEARD_LIMIT)
        elif (
            self._context.is_repeater
            and (frame.role is not BlockRole.REPLY or self._has_child(now_us))
            and self._context.rng.random() * peer_count < RELAY_CANDIDATE_COUNT
        ):
            # Weak, and so distant, receivers go first. The only repeater in range goes at once.
            window_s = 0.2 + 0.06 * peer_count if peer_count > 1 else 0
            if sender.rank == 0 and self._state.pace.is_large_tree and len(self._senders) == 1:
                # The sequencer's children may be hidden from each other; it must hear both.
                window_s += 2.5 * estimate_airtime_us(self._context.radio, frame) / SECOND_US
            nearness = min(max(sender.margin_db, 0), 40) / 40
            due_us = now_us + self._context.draw_delay_us(nearness * window_s / 2, window_s)
            limit = NO_OVERHEARD_LIMIT if self._has_child(now_us) else SUFFICIENT_COPY_COUNT
            self._server.schedule_block(block_id, BlockRole.FLOOD, due_us, limit)

    def _has_child(self, now_us: int) -> bool:
        table = self._state.neighbours.table
        return any(now_us - each.child_us < CHILD_TIMEOUT_US for each in table.values())

"""Routes each accepted frame to the component that handles it, and extends the log."""

from cellmesh.protocol.cells.rows import MAX_TICK_US, TICK_US, RowDelta
from cellmesh.protocol.context import SECOND_US
from cellmesh.protocol.replication.audit import Audit
from cellmesh.protocol.replication.follower import FRESH_BLOCK_AGE_US
from cellmesh.protocol.replication.intake import Intake
from cellmesh.protocol.replication.log import UNKNOWN, Log
from cellmesh.protocol.replication.neighbours import Neighbour
from cellmesh.protocol.replication.packing import drop_finished_tasks
from cellmesh.protocol.replication.requester import Requester
from cellmesh.protocol.replication.sequencer import Sequencer
from cellmesh.protocol.replication.server import NO_EVIDENCE_AGE_US, Server
from cellmesh.protocol.replication.state import NodeState
from cellmesh.protocol.replication.uplink import Uplink
from cellmesh.protocol.wire.envelope import COUNTER_UNIT_US, OpenedFrame
from cellmesh.protocol.wire.frame_codec import FrameBody, decode_block
from cellmesh.protocol.wire.frames import (
    MAX_FRAME_SIZE_BYTES,
    Batch,
    Block,
    BlockFrame,
    BlockRole,
    FrameType,
    Offer,
    ParityFrame,
    Request,
    RequestKind,
    Snapshot,
)

# The largest block leaves room for the frame header of any relay, at any age.
MAX_BLOCK_SIZE_BYTES = 232
BARE_PREFIX_SIZE_BYTES = 9  # Of a new block's frame, with a schedule but no relays or polls.
PUSH_INTERVAL_US = 8 * SECOND_US


class Replicator:
    def __init__(self, state: NodeState) -> None:
        self.state = state
        self._context = state.context
        self.intake = Intake(state)
        self.uplink = Uplink(state, self.intake)
        self.sequencer = Sequencer(state)
        self.requester = Requester(state)
        self.server = Server(state)
        self.audit = Audit(state, self.intake, self.uplink)
        self._pushed_us = -PUSH_INTERVAL_US

    def receive_body(
        self, frame: OpenedFrame, body: FrameBody, sender: Neighbour, sent_us: int, now_us: int
    ) -> bool:
        """Return whether the frame brought a new block of the followed log.

        `sent_us` is a lower bound of the time at which the sender built the frame.
        """
        state = self.state
        is_new_block = False
        if isinstance(body, RowDelta):
            if frame.report_base is not None:
                uptime_us = (frame.counter + 1) * COUNTER_UNIT_US * MAX_TICK_US // TICK_US
                self.uplink.receive_report(frame.report_base, body, sent_us - uptime_us, now_us)
        elif isinstance(body, Offer):
            if body.base is not None and body.base.log_id in state.follower.logs:
                state.follower.logs[body.base.log_id].note_activity(body.base.number, now_us)
            self.uplink.receive_offer(body, sender, sent_us, now_us)
        elif isinstance(body, BlockFrame):
            for block, age_us in body.earlier_blocks:
                earlier = BlockFrame(BlockRole.REPLY, body.rank, age_us, None, block)
                self._receive_block(earlier, sender, sent_us, now_us)
            is_new_block = self._receive_block(body, sender, sent_us, now_us)
        elif isinstance(body, Request):
            sender.needy_us = now_us
            if body.is_open or body.has_more or body.server == self._context.address:
                state.coverage_gap_us = now_us
            if body.kind is RequestKind.BLOCKS and not body.requests_lease:
                sender.struggling_us = now_us
            if (
                body.kind is not RequestKind.BLOCKS
                or body.is_open
                or body.has_more
                or state.directory.is_repeater(body.server)
            ):
                state.repair_demand_us = now_us
            self.requester.note_request(body, now_us)
            self.server.receive_request(body, sender.address, sender.margin_db, now_us)
        elif isinstance(body, Snapshot):
            self._receive_snapshot(body, sender, sent_us, now_us)
        elif isinstance(body, Batch):
            self._receive_entries(body, sender, now_us)
        if isinstance(body, BlockFrame | Snapshot):
            self.server.resume_parked_jobs(now_us)
        if state.is_sequencer and isinstance(body, RowDelta | Offer):
            self.sequencer.note_owner(sender.address, now_us)
            if not sender.is_repeater:
                is_escalated = isinstance(body, Offer) and body.header.is_escalated
                self.sequencer.note_attempt(
                    is_escalated or frame.frame_type == FrameType.LATE_REPORT
                )
        self.intake.send_replies(now_us)
        return is_new_block

    def recover_block_frames(self, frame: ParityFrame, sent_us: int) -> list[BlockFrame]:
        """Return the blocks that a parity frame yields, as if each had come in its own frame."""
        log = self.state.follower.logs.get(frame.id.log_id)
        frames = []
        for block in [] if log is None else log.recover_blocks(frame):
            if block.header.id == frame.id:
                role, age_us, schedule = BlockRole.SECOND_PASS, frame.age_us, frame.schedule
            else:
                created_us = (
                    None if log is None else log.get_creation_bound_us(block.header.id.number)
                )
                age_us = NO_EVIDENCE_AGE_US if created_us is None else sent_us - created_us
                role, schedule = BlockRole.REPLY, None
            frames.append(BlockFrame(role, frame.rank, age_us, schedule, block))
        return frames

    def extend_log(self, now_us: int, max_size_bytes: int) -> Log:
        """Write the next block as sequencer, and apply it like any other."""
        state = self.state
        overhead_bytes = state.envelope.get_overhead_bytes(is_short=False) + BARE_PREFIX_SIZE_BYTES
        limit_bytes = min(MAX_BLOCK_SIZE_BYTES, MAX_FRAME_SIZE_BYTES - overhead_bytes)
        writer = self.sequencer.write_block(now_us, min(max_size_bytes, limit_bytes))
        block = decode_block(self._context.network, writer.to_bytes())
        state.follower.add_block(block, now_us, now_us)
        log = state.follower.logs[block.header.id.log_id]
        if log is not state.follower.log:
            self._follow_log(log, now_us)
        for address in (
            *(d.address for d in block.batch.deltas),
            *(r.row.address for r in block.batch.rows),
        ):
            if (
                address != self._context.address
                and state.replica.heard_us[address] > self.sequencer.term_start_us
            ):
                self.sequencer.note_owner(address, now_us)
        self.intake.merge_block(block, now_us, now_us)
        self._apply_block(block, now_us, now_us)
        if block.header.id.number == 0:
            self.audit.audit_log(now_us)
        self.intake.send_replies(now_us)
        return log

    def _receive_block(
        self, frame: BlockFrame, sender: Neighbour, sent_us: int, now_us: int
    ) -> bool:
        state, follower = self.state, self.state.follower
        block, header = frame.block, frame.block.header
        created_us = sent_us - frame.age_us
        if header.id.log_id == state.own_log_id:
            is_new = False
        elif is_new := follower.add_block(block, created_us, now_us):
            self.intake.merge_block(block, created_us, now_us)
        log = follower.logs.get(header.id.log_id)
        if log is None:
            return False
        if (
            is_new
            and log is not follower.log
            and follower.should_follow(header, frame.age_us, now_us)
        ):
            self._follow_log(log, now_us)
        is_followed = log is follower.log
        if is_followed:
            state.neighbours.note_rank(sender, frame.rank, now_us)
            is_loud = sender.is_repeater and state.pace.round_us is None
            self.server.note_block_copy(header.id, is_loud)
        if not is_new:
            return False
        if is_followed or frame.role is BlockRole.REPLY:
            is_newest = header.id == log.newest_header.id and is_followed
            self.requester.note_answer(sender, now_us, is_bulk=not is_newest)
        elif frame.age_us < FRESH_BLOCK_AGE_US:
            self._push_followed_log(now_us)
        self._apply_block(block, created_us, now_us)
        return is_followed

    def _push_followed_log(self, now_us: int) -> None:
        """Show the followed log to a neighbour that follows a lesser one."""
        state, log = self.state, self.state.follower.log
        if log is not None and now_us - self._pushed_us > PUSH_INTERVAL_US:
            self._pushed_us = now_us
            due_us = now_us + min(state.neighbours.draw_volunteer_delay_us(), 30 * SECOND_US)
            self.server.schedule_block(log.newest_header.id, BlockRole.FLOOD, due_us, 1)

    def _follow_log(self, log: Log, now_us: int) -> None:
        state = self.state
        if log.log_id != state.own_log_id:
            state.own_log_id = None
        state.follower.log = log
        log.progress_us = now_us
        state.neighbours.forget_ranks()
        state.unaudited_senders.update(state.rings.streams)
        state.publisher.clear_retry()
        for task in state.custody.items.values():
            if task.is_own:
                task.due_us, task.attempt_count = now_us, 0

    def _apply_block(self, block: Block, created_us: int, now_us: int) -> None:
        state, log = self.state, self.state.follower.log
        if log is None:
            return
        dated_rows = state.follower.apply_blocks(now_us)
        self.intake.merge_logged_rows(dated_rows, now_us)
        header, deltas = block.header, block.batch.deltas
        if header.id.log_id != log.log_id or not (log.is_complete and log.is_current):
            for delta in deltas:
                state.replica.note_evidence(
                    delta.address, created_us - block.batch.delta_age_us, now_us
                )
        if header.id.log_id == log.log_id:
            if header.id == log.newest_header.id:
                state.publisher.note_report_delay(header.report_delay_us, now_us)
                state.pace.note_report_delay(header.report_delay_us)
            if now_us - created_us < FRESH_BLOCK_AGE_US:
                self.intake.answer_block(block, now_us)
        self._track_own_row(log, block, now_us)
        drop_finished_tasks(state, now_us)

    def _track_own_row(self, log: Log, block: Block | None, now_us: int) -> None:
        state, address = self.state, self._context.address
        row, publisher = log.rows[address], state.publisher
        if row is UNKNOWN or not log.is_current:
            # The delta cannot be decoded yet, but it is most likely the row that was last sent.
            is_new = block is not None and block.header.id == log.newest_header.id
            if block and is_new and any(delta.address == address for delta in block.batch.deltas):
                publisher.presume_logged(now_us)
            if row is UNKNOWN or row is None or not row.supersedes(publisher.logged_row):
                return
        if row is not publisher.logged_row or publisher.is_presumed:
            publisher.set_logged_row(row, now_us)
            if row is not None:
                is_foreign = log.has_recent_row(address) and log.newest_header.sequencer != address
                state.owner.note_own_row(now_us, row, is_foreign)

    def _receive_snapshot(
        self, snapshot: Snapshot, sender: Neighbour, sent_us: int, now_us: int
    ) -> None:
        log = self.state.follower.log
        if log is not None and log.is_complete and log.log_id == snapshot.id.log_id:
            return
        for row, age_us in snapshot.rows:
            self.intake.merge_row(row, sent_us - age_us, now_us)
        self.requester.catch_up_us = now_us
        for address, heads in snapshot.heads:
            self.intake.merge_heads(address, heads, now_us)
        if log is not None and log.log_id == snapshot.id.log_id:
            unknown_count = log.count_unknown_entries()
            self.intake.merge_logged_rows(log.apply_snapshot(snapshot), now_us)
            if log.count_unknown_entries() < unknown_count:
                self.requester.snapshot_us = now_us
                self.requester.note_answer(sender, now_us)
            self._track_own_row(log, None, now_us)

    def _receive_entries(self, batch: Batch, sender: Neighbour, now_us: int) -> None:
        missing_entries = self.state.inbox.missing_entries
        missing_ids = set(missing_entries)
        for item in batch.items:
            self.intake.merge_item(item, now_us)
        if missing_ids - missing_entries.keys():
            self.requester.catch_up_us = now_us
            self.requester.note_answer(sender, now_us)

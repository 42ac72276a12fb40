"""Merges rows and items into the node's state, whichever frame brought them."""

from collections.abc import Iterable
from dataclasses import replace

from cellmesh.protocol.cells.rows import Row
from cellmesh.protocol.context import SECOND_US
from cellmesh.protocol.interface import OwnerState
from cellmesh.protocol.replication.log import DatedRow
from cellmesh.protocol.replication.state import NodeState
from cellmesh.protocol.values import MessageId
from cellmesh.protocol.wire.frames import (
    Block,
    Correction,
    Entry,
    EpochFloor,
    Heads,
    Item,
    Notice,
    NoticeKind,
)

MAX_ECHO_RANK = 5  # In a large tree, only the sequencer's neighbours echo its row.
MAX_BACKFILL_COUNT = 6  # Entries supplied for one MISSING notice.


class Intake:
    def __init__(self, state: NodeState) -> None:
        self._state = state
        self._context = state.context

    def merge_row(
        self, row: Row, evidence_us: int, now_us: int, is_held_by_peer: bool = False
    ) -> bool:
        state = self._state
        if row.address == self._context.address:
            state.owner.note_own_row(now_us, row, is_held_by_peer)
            return False
        is_new = state.replica.merge_row(row, evidence_us, now_us)
        if is_new and row.member is not None:
            state.directory.add_member(row.member)
        return is_new

    def merge_logged_rows(self, dated_rows: Iterable[DatedRow], now_us: int) -> None:
        """Merge rows that deltas of the log yielded."""
        merge_row, address = self._state.replica.merge_row, self._context.address
        for row, evidence_us in dated_rows:
            if row.address == address or row.member is not None:
                self.merge_row(row, evidence_us, now_us)
            else:
                merge_row(row, evidence_us, now_us)

    def merge_heads(self, sender: int, heads: Heads, now_us: int) -> None:
        if [head for head in heads if self._state.rings.note_head(sender, head)]:
            self._settle_ring(sender, now_us)

    def merge_item(self, item: Item, now_us: int) -> None:
        """Apply what an item means for this node itself."""
        state, address = self._state, self._context.address
        if isinstance(item, Entry):
            if state.rings.add_entry(item):
                state.unaudited_senders.add(item.id.sender)
                self._settle_ring(item.id.sender, now_us)
            if self._context.is_repeater or state.is_sequencer:
                state.rings.sync_entry(item.id)
        elif isinstance(item, Notice):
            if item.kind is NoticeKind.RECEIPT:
                state.outbox.confirm_delivery(item.id)
            elif item.kind is NoticeKind.HELD:
                state.outbox.acknowledge_entry(item.id)
        elif item.address == address:
            if isinstance(item, EpochFloor):
                state.owner.note_session(now_us, item.epoch, item.session_id)
            elif item.stamp.session_id != state.owner.row.session_id:
                state.owner.note_session(now_us, item.stamp.epoch, item.stamp.session_id)
                state.owner.adopt_write(now_us, item.kind, item.stamp, item.value)

    def merge_offered_item(self, item: Item, now_us: int) -> None:
        state = self._state
        if (
            state.is_sequencer
            and isinstance(item, Entry)
            and state.rings.get_whole_entry(item.id) is None
            and state.is_entry_logged(item.id)
        ):  # A later entry overtook it, so the heads cover it although no block had it.
            state.custody.add_item(replace(item, is_backfill=True), now_us, now_us)
        self.merge_item(item, now_us)

    def accept_item(self, item: Item, now_us: int) -> None:
        """As sequencer, queue an item for the next block, or what answers it."""
        state = self._state
        if isinstance(item, Entry) and not item.is_backfill and state.is_entry_logged(item.id):
            # Its carriers missed the block, and retry until they get an answer.
            if item in state.custody.items or state.custody.is_recently_logged(item, now_us):
                return
            if item.id.sender == self._context.address or not state.rings.sync_entry(item.id):
                return
            item = Notice(NoticeKind.HELD, item.id)
        is_request = isinstance(item, Notice) and item.kind is NoticeKind.MISSING
        if isinstance(item, Notice) and is_request and self._supply_entries(item, 0, now_us):
            return
        state.custody.add_item(item, now_us, now_us)

    def merge_block(self, block: Block, created_us: int, now_us: int) -> None:
        """Merge the parts of a new block that do not depend on earlier blocks."""
        is_foreign = block.header.sequencer != self._context.address
        for row, age_us in block.batch.rows:
            self.merge_row(row, created_us - age_us, now_us, is_foreign)
        for item in block.batch.items:
            self.merge_item(item, now_us)
            if is_foreign and isinstance(item, Entry) and item.body is not None:
                self._state.outbox.acknowledge_entry(item.id)

    def answer_block(self, block: Block, now_us: int) -> None:
        """Do what a new block of the followed log asks of this node."""
        state, header = self._state, block.header
        if state.follower.log is not None and not state.follower.log.is_complete:
            state.inbox.forget_announcements()
        for item in block.batch.items:
            state.custody.note_logged(item, now_us)
            if isinstance(item, Notice):
                self._answer_notice(item, header.weight > 0, now_us)
            elif isinstance(item, Entry) and item.id.sender == header.sequencer:
                self._vouch_for_entry(item, now_us)
        if state.is_sequencer:
            return
        is_near = not state.pace.is_large_tree or state.get_rank(now_us) <= MAX_ECHO_RANK
        if is_near and header.requests_echo and state.replica.get_row(header.sequencer) is not None:
            if header.sequencer not in state.custody.rows:
                due_us = now_us + state.neighbours.draw_volunteer_delay_us()
                state.custody.add_row(header.sequencer, due_us, now_us).is_forced = True
        else:
            state.custody.rows.pop(header.sequencer, None)

    def _supply_entries(self, notice: Notice, due_us: int, now_us: int) -> bool:
        """Take custody of what a MISSING notice asks for; return whether any of it is held."""
        state = self._state
        stream = state.rings.get_stream(notice.id)
        is_held = False
        for number in range(notice.id.number, notice.id.number + MAX_BACKFILL_COUNT):
            entry = None if stream is None else stream.get_entry_or_stub(number)
            if stream is None or entry is None:
                break
            if entry.body is None and (entry.recipient >= 0 or stream.last_evictable_number < 1):
                break
            state.custody.add_item(replace(entry, is_backfill=True), due_us, now_us)
            is_held = True
        if stream is not None and not is_held and notice.kind is NoticeKind.LOST:
            # The reader is about to abandon its whole missing range, so show where that ends.
            later_numbers = [
                n for n, e in stream.entries.items() if n > notice.id.number and e.body is not None
            ]
            if later_numbers:
                entry = stream.entries[min(later_numbers)]
                state.custody.add_item(replace(entry, is_backfill=True), due_us, now_us)
        return is_held

    def send_replies(self, now_us: int) -> None:
        """Take custody of the receipts and epoch floors that merging produced."""
        state = self._state
        while state.inbox.receipts:
            due_us = now_us + self._context.draw_delay_us(1.5, 4)
            state.custody.add_item(state.inbox.receipts.pop(), due_us, now_us)
        while state.replica.epoch_floors:
            _, floor = state.replica.epoch_floors.popitem()
            self.volunteer_item(floor, now_us)

    def volunteer_item(self, item: Entry | Notice | EpochFloor | Correction, now_us: int) -> None:
        state = self._state
        if item not in state.custody.items:
            delay_us = 0 if state.is_sequencer else state.neighbours.draw_volunteer_delay_us()
            state.custody.add_item(item, now_us + delay_us, now_us)

    def _settle_ring(self, sender: int, now_us: int) -> None:
        state = self._state
        if sender == self._context.address:
            state.rings.save_streams(sender, is_deferred=True)
            state.outbox.evict_entries()
        else:
            state.inbox.deliver_entries(sender, now_us)
            state.rings.evict_entries(sender)

    def _vouch_for_entry(self, entry: Entry, now_us: int) -> None:
        """The sequencer's own entries need a second holder. Repeaters suffice where they exist."""
        state = self._state
        is_needed = self._context.is_repeater or state.neighbours.repeater_count < 4
        if is_needed and not state.is_sequencer and state.rings.sync_entry(entry.id):
            self.volunteer_item(Notice(NoticeKind.HELD, entry.id), now_us)

    def _answer_notice(self, notice: Notice, has_audience: bool, now_us: int) -> None:
        state = self._state
        if notice.kind is NoticeKind.QUERY:
            state.outbox.note_query(notice.id, now_us)
            state.inbox.repeat_receipt(notice.id)
        elif notice.kind is NoticeKind.HELD:
            state.inbox.repeat_receipt(notice.id)
            if (entry := state.rings.get_whole_entry(notice.id)) is not None:
                state.custody.note_logged(entry, now_us)
        elif notice.kind in (NoticeKind.MISSING, NoticeKind.LOST):
            is_own = notice.id.sender == self._context.address
            delay_us = SECOND_US if is_own else state.neighbours.draw_volunteer_delay_us()
            is_supplier = is_own or state.should_volunteer()
            is_held = is_supplier and self._supply_entries(notice, now_us + delay_us, now_us)
            if (
                notice.kind is NoticeKind.MISSING
                and not is_held
                and (is_own or self._is_presumed_lost(notice.id, now_us))
            ):
                state.custody.add_item(Notice(NoticeKind.LOST, notice.id), now_us, now_us)
            log = state.follower.log
            is_informed = log is not None and log.is_current and log.is_complete
            state.inbox.note_announcement(notice, has_audience and is_informed, now_us)

    def _is_presumed_lost(self, message_id: MessageId, now_us: int) -> bool:
        """The sequencer answers in place of a sender that is gone."""
        state = self._state
        missing = state.inbox.missing_entries.get(message_id)
        is_gone = state.replica.get_state(message_id.sender, now_us) is OwnerState.GONE
        return state.is_sequencer and is_gone and (missing is None or missing.is_unanswered)

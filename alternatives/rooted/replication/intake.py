"""Merges the content of a frame into the node's state, and reports what was new."""

from typing import NamedTuple

from alternatives.rooted.cells.records import (
    Form,
    Record,
    apply_fix,
    is_record_outdated,
    restore_row,
)
from alternatives.rooted.cells.rows import MAX_TICK_US, MIN_TICK_US, TICK_US
from alternatives.rooted.context import DISTANT_PAST_US, SECOND_US
from alternatives.rooted.replication.state import NodeState
from alternatives.rooted.wire.envelope import Frame
from alternatives.rooted.wire.frames import (
    Entry,
    EpochFloor,
    Item,
    Notice,
    NoticeKind,
    Role,
    StreamHead,
)

YOUNG_SESSION_S = 180  # By then a restarted sender has usually heard of its earlier streams.


class RowNews(NamedTuple):
    record: Record
    is_urgent: bool  # A text changed, or the session ended.
    is_change: bool = True  # More than the tick is new.


class Intake:
    def __init__(self, state: NodeState) -> None:
        self._state = state
        self._context = state.context
        self.unresolved_us: dict[int, int] = {}  # Since when each owner's records lack a base.
        self.head_sources: dict[int, int] = {}  # The neighbour that last extended each ring.
        self.ring_changed_us: dict[int, int] = {}
        self.backfilled_us: dict[int, int] = {}  # When repair last extended each ring.
        self.repaired_us = DISTANT_PAST_US  # When repair last brought an entry or a session.
        self.backfill_heard_us = DISTANT_PAST_US  # New to this node or not.
        self.row_changed_us = self.row_change_count = 0
        self.is_own_data_confirmed = False  # Set by an acknowledgement; the caller clears it.

    def merge_records(self, frame: Frame, sent_us: int, now_us: int) -> list[RowNews]:
        """`sent_us` is a lower bound of the time at which the content was built."""
        news: list[RowNews] = []
        if (record := frame.content.own_record) is not None:
            uptime_us = (frame.counter + 1) * SECOND_US * MAX_TICK_US // TICK_US
            evidence_us = min(sent_us - uptime_us + record.tick * MIN_TICK_US, now_us)
            self._merge_record(record, frame.session, evidence_us, now_us, news)
        records, address = self._state.replica.records, self._context.address
        role, route = frame.header.role, frame.header.route
        is_own_content = role is Role.PASS and route is not None and route.root == address
        for record in frame.content.records:
            session, evidence_us = record.session, sent_us - record.age_us
            if session is None and not frame.is_on_time:
                continue  # A replayed age could prove the wrong session.
            if record.address == address:
                # A relay passes the root's own short record on even if it cannot resolve it.
                if session is not None or not is_own_content:
                    self._merge_own_record(record, role, evidence_us, now_us)
                continue
            if session is None:
                held = records[record.address]
                if held is None or not held.is_same_session(record.tick, evidence_us, now_us):
                    self.unresolved_us.setdefault(record.address, now_us)
                    self._state.replica.note_evidence(record.address, evidence_us, now_us)
                    continue
                session = held.row.epoch, held.row.session_id
            self._merge_record(record, session, evidence_us, now_us, news)
        return news

    def order_items(self, frame: Frame, now_us: int) -> tuple[Item, ...]:
        """Return the frame's items, with each message after the first entry of its stream.

        A message that comes before that entry waits for it, so whoever holds, relays or
        acknowledges a message also knows which streams precede it.
        """
        rings = self._state.rings
        items: list[Item] = []
        opened_streams = set()
        for item in frame.content.items:
            if not isinstance(item, Entry):
                items.append(item)
            elif item.id.number == 1:
                opened_streams.add(item.id[:2])
                if item.id.sender == frame.sender and self._may_have_lost_disk(frame, item):
                    # A relay's copy names the earlier streams.
                    self._state.inbox.defer_stream(item.id, self._state.router.is_relay, now_us)
                items += (item, *rings.take_early_entries(item.id))
            elif item.id[:2] in opened_streams or not rings.defer_entry(item):
                items.append(item)
            else:
                self.head_sources[item.id.sender] = frame.sender
                self.settle_ring(item.id.sender, now_us)
        return tuple(items)

    def merge_item(self, item: Item, source: int, now_us: int) -> bool:
        """Apply what an item means for this node itself; return whether it extended a ring."""
        state, address = self._state, self._context.address
        is_new = False
        if isinstance(item, Entry):
            is_new = state.rings.add_entry(item)
            if source != item.id.sender:
                state.inbox.release_stream(item.id, now_us)
            if item.is_backfill:
                self.backfill_heard_us = now_us
                if is_new:
                    self.backfilled_us[item.id.sender] = self.repaired_us = now_us
            if item.body is not None:  # A node syncs an entry before it sends it.
                self._acknowledge_entry(item)
            # Under carrier sense any node may be the only link to a reader, after a restart too.
            if self._context.is_repeater or state.schedule is None:
                state.rings.sync_entry(item.id)
        elif isinstance(item, Notice):
            if item.kind is NoticeKind.HEAD:
                head = StreamHead(item.id.session_id, item.id.number)
                is_new = state.rings.note_head(item.id.sender, head)
            elif item.kind is NoticeKind.RECEIPT:
                state.outbox.confirm_delivery(item.id)
            elif item.kind is NoticeKind.HELD:
                self._acknowledge_entry(item)
        elif item.address == address:
            if isinstance(item, EpochFloor):
                state.owner.note_session(now_us, item.epoch, item.session_id)
            elif item.stamp.session_id != state.owner.row.session_id:
                state.owner.note_session(now_us, item.stamp.epoch, item.stamp.session_id)
                state.owner.adopt_write(now_us, item.kind, item.stamp, item.value)
        if isinstance(item, EpochFloor) and state.rings.note_heads(item.address, item.heads):
            self.settle_ring(item.address, now_us)
        if is_new and isinstance(item, Entry | Notice):
            self.head_sources[item.id.sender] = source
            self.settle_ring(item.id.sender, now_us)
        return is_new

    def settle_ring(self, sender: int, now_us: int) -> None:
        state = self._state
        if sender == self._context.address:
            state.inbox.track_own_entries(now_us)
            state.rings.save_streams(sender, is_deferred=True)
            state.outbox.evict_entries()
        else:
            state.inbox.deliver_entries(sender, now_us)
            state.rings.evict_entries(sender)
        state.digests.update_heads(sender)
        self.ring_changed_us[sender] = now_us

    def _may_have_lost_disk(self, frame: Frame, entry: Entry) -> bool:
        """Return whether the sender's session is new to this node, or to a leaf still young."""
        held, (epoch, session_id) = self._state.replica.records[frame.sender], frame.session
        if held is None or held.row.session_id != session_id:
            return True
        is_young = epoch > 1 and frame.counter < YOUNG_SESSION_S
        return (is_young or entry.id.session_id != session_id) and not self._state.router.is_relay

    def _acknowledge_entry(self, item: Entry | Notice) -> None:
        if self._state.outbox.is_pending(item.id):
            self._state.outbox.acknowledge_entry(item.id)
            self.is_own_data_confirmed = True

    def _merge_record(
        self,
        record: Record,
        session: tuple[int, int],
        evidence_us: int,
        now_us: int,
        news: list[RowNews],
    ) -> None:
        state, network, address = self._state, self._context.network, record.address
        held = state.replica.records[address]
        if held is not None and held.row.session_id != session[1]:
            held = None
        base = None if held is None else held.whole_row
        if record.form is not Form.FIX:
            if base is not None and is_record_outdated(record, base):
                return
            if (row := restore_row(network, record, session, base)) is not None:
                is_new = state.replica.merge_row(row, evidence_us, now_us)
                # Under carrier sense, a holder of the same old row may answer first.
                if is_new or state.schedule is not None or record.form is Form.BRIEF:
                    self.unresolved_us.pop(address, None)
                if is_new:
                    is_urgent = row.is_ended if base is None else row.has_urgent_change(base)
                    is_change = base is None or base.order[1:] != row.order[1:]
                    news.append(RowNews(record, is_urgent, is_change))
                    if base is None:
                        self.repaired_us = now_us
                    if is_change:
                        self.row_change_count += 1
                        self.row_changed_us = now_us
                    if row.member is not None:
                        state.directory.add_member(row.member)
                return
        if held is None or record.form is not Form.FIX:
            self.unresolved_us.setdefault(address, now_us)
        if held is None or record.tick < held.row.tick or held.row.is_ended or record.is_ended:
            return
        row = apply_fix(network, record, held.row)
        is_new = state.replica.merge_row(row, evidence_us, now_us, is_whole=False)
        if is_new and record.form is Form.FIX:
            news.append(RowNews(record, False))

    def _merge_own_record(self, record: Record, role: Role, evidence_us: int, now_us: int) -> None:
        state = self._state
        if record.session is None:
            is_current = evidence_us > state.owner.session_start_us
        else:
            is_current = record.session[1] == state.owner.row.session_id
        if is_current:
            self.is_own_data_confirmed |= state.publisher.note_echo(record)
            if role.is_downlink:
                state.publisher.note_broadcast(record, state.router.root)
        elif record.session is not None:
            row = restore_row(self._context.network, record, record.session, None)
            assert row is not None
            state.owner.note_other_session(now_us, row)

"""Originates and answers control items: receipts, searches for lost entries, and corrections."""

from collections import deque
from dataclasses import replace

from alternatives.rooted.cells.rows import POSITION, TELEMETRY
from alternatives.rooted.context import DISTANT_PAST_US, NEVER_US, SECOND_US
from alternatives.rooted.mail.missing import MissingEntry
from alternatives.rooted.mesh_size import is_small_mesh
from alternatives.rooted.replication.backlog import Priority
from alternatives.rooted.replication.duty import AirtimeBudget
from alternatives.rooted.replication.intake import Intake
from alternatives.rooted.replication.neighbours import Neighbour
from alternatives.rooted.replication.relaying import Relaying, is_message_burst
from alternatives.rooted.replication.repair_lag import RepairLag
from alternatives.rooted.replication.state import NodeState
from alternatives.rooted.wire.frames import EpochFloor, Item, Notice, NoticeKind
from cellmesh.protocol.interface import OwnerState
from cellmesh.protocol.values import MessageId

MAX_BACKFILL_COUNT = 6  # Entries supplied for one MISSING notice.
MAX_ANNOUNCEMENT_COUNT = 8  # In one review.
BACKFILL_STALL_S = 8  # No search starts while repair of the ring has progressed within this time.
SEARCH_COST_PER_MEMBER_S = 0.2  # The mean interval between searches, under carrier sense.
SEARCH_BURST_S = 30
SEARCH_DELAY_S = 15
QUERY_INTERVAL_PER_MEMBER_S = 0.4
QUERY_CALM_S = 30
MAX_QUERY_DEFERRAL_S = 180
MAX_QUERY_COUNT = 4  # In one query interval.
QUERY_INTERVAL_S = 30
RECEIPT_TIMEOUT_US = 60 * SECOND_US  # From the acknowledgement to the first query.
RECEIPT_TIMEOUT_ROUNDS = 4
MAX_RECEIPT_COUNT = 256  # That a repeater remembers.
REWRITE_TICK_COUNT = 5  # A restarted owner writes position and telemetry again within these.
CORRECTION_INTERVAL_S = 25
UNPROVEN_FLOOR_INTERVAL_S = 30
STABLE_ROOT_US = 20 * SECOND_US


class Control:
    def __init__(self, state: NodeState, intake: Intake, relaying: Relaying) -> None:
        self._state = state
        self._context = state.context
        self._intake = intake
        self._relaying = relaying
        self._lag = RepairLag(state, intake)
        self._root: int | None = None  # At the last review.
        self._correction_us = 0
        self._query_us = 0
        self._receipt_ids: deque[MessageId] = deque(maxlen=MAX_RECEIPT_COUNT)
        self._search_cost_us = self._context.scale_delay_us(
            SEARCH_COST_PER_MEMBER_S * len(self._context.network.roster)
        )
        self._search_budget = AirtimeBudget(1, self._context.scale_delay_us(SEARCH_BURST_S))

    def send_replies(self, now_us: int) -> None:
        """Queue the receipts and epoch floors that merging produced."""
        state = self._state
        while state.inbox.receipts:
            due_us = now_us + self._context.draw_delay_us(1.5, 4)
            self._relaying.originate_item(state.inbox.receipts.pop(), due_us, now_us)
        while state.replica.epoch_floors:
            floor = state.replica.epoch_floors.popitem()[1]
            if not self._is_floor_redundant(floor, now_us):
                self._volunteer_item(floor, now_us)

    def review_state(self, now_us: int) -> None:
        state = self._state
        state.inbox.release_overdue_streams(now_us)
        self._lag.review_repair(now_us)
        if state.router.root != self._root:
            self._root = state.router.root
            if not state.router.is_root:
                self._relaying.end_backoff(now_us)
        stalled_us = now_us - self._context.scale_delay_us(BACKFILL_STALL_S)
        overdue = [
            missing
            for missing in state.inbox.missing_entries.values()
            if missing.id.sender != self._context.address
            and missing.is_announcement_due(now_us, state.router.is_root)
            and self._intake.backfilled_us.get(missing.id.sender, DISTANT_PAST_US) < stalled_us
            and (state.schedule is not None or self._needs_search(missing, now_us))
        ]
        overdue.sort(key=lambda missing: (not missing.is_blocking, missing.announced_us))
        for missing in overdue[:MAX_ANNOUNCEMENT_COUNT]:
            if self._is_open and not self._reserve_search(missing.is_blocking, now_us):
                break
            notice = Notice(NoticeKind.LOST if missing.is_lost else NoticeKind.MISSING, missing.id)
            if state.router.is_root and state.neighbours.table:
                self.answer_notice(notice, now_us)
            missing.announced_us = now_us
            if self._is_open or state.router.is_root or missing.is_blocking:
                self._volunteer_item(notice, now_us, is_needed=True)
        if now_us >= self._query_us:
            self._send_queries(now_us)
        if now_us >= self._correction_us:
            self._send_corrections(now_us)

    def answer_notice(self, notice: Notice, now_us: int, source: Neighbour | None = None) -> None:
        """`source` is the neighbour that sent the notice; None if this node originates it."""
        state = self._state
        if notice.kind is NoticeKind.RECEIPT and state.can_collect:
            self._receipt_ids.append(notice.id)
        elif notice.kind is NoticeKind.QUERY:
            state.inbox.repeat_receipt(notice.id)
            is_direct = source is not None and source.address == notice.id.sender
            if state.schedule and (state.router.is_root or (state.is_core and is_direct)):
                self._answer_query(notice, source, now_us)
            if state.schedule is None:  # Every query floods the mesh, so the senders take turns.
                interval_s = QUERY_INTERVAL_PER_MEMBER_S * len(self._context.network.roster)
                delay_us = self._context.draw_delay_us(interval_s, 2 * interval_s)
                self._query_us = max(self._query_us, now_us + delay_us)
        elif notice.kind is NoticeKind.FOUND:
            state.inbox.note_found_entry(notice.id)
        elif notice.kind in (NoticeKind.MISSING, NoticeKind.LOST):
            if source is not None:
                self._search_budget.charge_airtime(self._search_cost_us, now_us)
            is_own = notice.id.sender == self._context.address
            # A relay that lacks the entry repeats a leaf's notice; only then do leaves answer.
            is_left_to_relay = (
                notice.kind is NoticeKind.MISSING
                and not (is_own or state.router.is_relay or (state.schedule and state.can_collect))
                and source is not None
                and not (source.is_repeater or (source.route and source.route.is_relay))
            )
            is_held = not is_left_to_relay and self._supply_entries(notice, is_own, now_us)
            if is_held:  # The search ends at a holder.
                state.backlog.items.pop(notice, None)
            elif notice.kind is NoticeKind.MISSING and (
                is_own or self._is_presumed_lost(notice.id, now_us)
            ):
                lost = Notice(NoticeKind.LOST, notice.id)
                self._relaying.originate_item(lost, now_us, now_us)
                notice = lost
            if now_us - state.router.root_since_us < STABLE_ROOT_US:
                state.inbox.forget_announcements()
            can_abandon = self._can_abandon(notice.id, now_us)
            extension_us = self._lag.get_path_delay_us() if can_abandon else NEVER_US
            held = state.replica.records[notice.id.sender]
            state.inbox.note_announcement(
                notice, None if held is None else held.row.session_id, extension_us, now_us
            )

    @property
    def _is_open(self) -> bool:
        """Whether every node may search and supply. Larger rounds leave that to the repeaters."""
        return self._state.schedule is None or is_small_mesh(self._context.network)

    def _is_floor_redundant(self, floor: EpochFloor, now_us: int) -> bool:
        """A floor above the held row often names the current session, and so changes nothing."""
        held = self._state.replica.records[floor.address]
        since_us = now_us - self._context.scale_delay_us(UNPROVEN_FLOOR_INTERVAL_S)
        return (
            held is not None
            and floor.epoch > held.row.epoch
            and self._relaying.was_heard_since(floor, since_us)
        )

    def _answer_query(self, query: Notice, source: Neighbour | None, now_us: int) -> None:
        """Repeat the receipt if this repeater has seen one. If not, the root repeats the entry."""
        state = self._state
        if query.id in self._receipt_ids:
            state.backlog.items.pop(query, None)
            self._relaying.originate_item(Notice(NoticeKind.RECEIPT, query.id), now_us, now_us)
        elif not state.router.is_root:
            return
        elif (entry := state.rings.get_whole_entry(query.id)) is not None:
            self._relaying.originate_item(replace(entry, is_backfill=True), now_us, now_us)
        elif source is not None:
            self._intake.merge_item(Notice(NoticeKind.HEAD, query.id), source.address, now_us)

    def _can_abandon(self, message_id: MessageId, now_us: int) -> bool:
        missing = self._state.inbox.missing_entries.get(message_id)
        if missing is None:
            return False
        if self._lag.is_search_inconclusive(message_id.sender, now_us):
            missing.restart_timeout()
            return False
        # Repair that is still under way may follow a heal, and bring a holder with it.
        calm_us = self._intake.repaired_us + self._context.scale_delay_us(SEARCH_DELAY_S)
        is_calm = now_us >= calm_us and not self._lag.is_repair_active(missing, now_us)
        return is_calm or not self._is_open

    def _needs_search(self, missing: MissingEntry, now_us: int) -> bool:
        """Under carrier sense, open requests find held entries, so a search is the last resort."""
        since_us = now_us - self._context.scale_delay_us(SEARCH_DELAY_S)
        return (
            missing.is_blocking
            and max(missing.since_us, self._intake.repaired_us) < since_us
            and not self._lag.is_repair_active(missing, now_us)
        )

    def _reserve_search(self, is_blocking: bool, now_us: int) -> bool:
        """Every search floods the mesh, so all nodes' searches draw on one budget."""
        budget = self._search_budget
        is_preferred = is_blocking or self._state.router.is_root
        if budget.get_balance_us(now_us) <= (0 if is_preferred else budget.burst_us // 2):
            return False
        budget.charge_airtime(self._search_cost_us, now_us)
        return True

    def _send_queries(self, now_us: int) -> None:
        """A receipt is the least urgent data, so its queries wait while other items are queued."""
        state = self._state
        entries = state.outbox.list_unconfirmed_entries(self._get_receipt_timeout_us(), now_us)
        if len(state.backlog.items) >= MAX_QUERY_COUNT or not state.duty.has_reserve(now_us):
            return
        if state.schedule is not None and is_message_burst(state.schedule):
            return
        scale_delay_us = self._context.scale_delay_us
        is_repairing = now_us - self._intake.backfill_heard_us < scale_delay_us(QUERY_CALM_S)
        if (
            state.schedule is None
            and is_repairing
            and now_us < self._query_us + scale_delay_us(MAX_QUERY_DEFERRAL_S)
        ):
            return
        if not entries:
            self._query_us = now_us
        entries = [entry for entry in entries if self._may_answer(entry.recipient, now_us)]
        for entry in entries[:MAX_QUERY_COUNT]:
            state.outbox.note_query(entry.id, now_us)
            self._relaying.originate_item(Notice(NoticeKind.QUERY, entry.id), now_us, now_us)
            self._query_us = now_us + self._context.scale_delay_us(QUERY_INTERVAL_S)

    def _get_receipt_timeout_us(self) -> int:
        if (schedule := self._state.schedule) is not None:
            return max(RECEIPT_TIMEOUT_US, RECEIPT_TIMEOUT_ROUNDS * schedule.period_us)
        return RECEIPT_TIMEOUT_US + len(self._context.network.roster) * SECOND_US // 2

    def _may_answer(self, address: int, now_us: int) -> bool:
        """Rounds bring the rows slowly, so there an owner that is not yet shown counts too."""
        replica = self._state.replica
        if self._state.schedule is None:
            return replica.is_alive(address)
        return replica.get_state(address, now_us) is not OwnerState.GONE

    def _send_corrections(self, now_us: int) -> None:
        state = self._state
        interval_s = CORRECTION_INTERVAL_S + len(self._context.network.roster) / 4
        self._correction_us = now_us + self._context.draw_delay_us(interval_s, 1.5 * interval_s)
        for record in state.replica.known_records:
            if record.retained:
                is_rewritten = record.row.tick < REWRITE_TICK_COUNT
                for correction in state.replica.list_corrections(record.row.address):
                    if not (is_rewritten and correction.kind in (POSITION, TELEMETRY)):
                        self._volunteer_item(
                            correction,
                            now_us,
                            is_needed=state.schedule is not None
                            and self._context.rng.random() * len(state.neighbours.table) < 1,
                        )

    def _volunteer_item(
        self, item: Item, now_us: int, is_needed: bool = False, priority: Priority = Priority.NORMAL
    ) -> None:
        """Queue an item that many nodes could send, so that few of them do."""
        state, context = self._state, self._context
        crowd_size = len(state.neighbours.table)
        if state.router.is_root or (state.router.is_relay and state.schedule is None):
            delay_us = context.draw_delay_us(0.1, 1)
        elif state.schedule is None or state.can_collect or is_needed:
            delay_us = context.draw_delay_us(1, 3 + min(crowd_size, 30))
        else:
            return
        self._relaying.originate_item(item, now_us + delay_us, now_us, priority)

    def _supply_entries(self, notice: Notice, is_own: bool, now_us: int) -> bool:
        """Queue what a search asks for; return whether its first entry is held."""
        stream = self._state.rings.get_stream(notice.id)
        if stream is None:
            return False
        entries = []
        for number in range(notice.id.number, notice.id.number + MAX_BACKFILL_COUNT):
            entry = stream.get_entry_or_stub(number)
            if entry is None:
                break
            if entry.body is None and (entry.recipient >= 0 or stream.last_evictable_number < 1):
                break
            entries.append(entry)
        is_held = bool(entries)
        if not is_held and notice.kind is NoticeKind.LOST:
            # The reader is about to abandon its whole missing range, so show where that ends.
            later_numbers = [
                number
                for number, entry in stream.entries.items()
                if number > notice.id.number and entry.body is not None
            ]
            entries = [stream.entries[number] for number in sorted(later_numbers)[:1]]
        is_lost = notice.kind is NoticeKind.LOST
        if is_lost and entries and self._is_open:
            # A short notice crosses a weak or busy link long before a long entry does.
            found = Notice(NoticeKind.FOUND, entries[0].id)
            self._volunteer_item(
                found, now_us, True, Priority.URGENT if is_held else Priority.NORMAL
            )
        for entry in entries:
            # Only the first entry's arrival prevents a gap notice, so it must not wait in a queue.
            priority = Priority.URGENT if is_lost and entry.id == notice.id else Priority.NORMAL
            self._volunteer_item(
                replace(entry, is_backfill=True),
                now_us,
                is_own or is_lost or self._is_open,
                priority,
            )
        return is_held

    def _is_presumed_lost(self, message_id: MessageId, now_us: int) -> bool:
        """The root answers in place of a sender that is gone."""
        state = self._state
        missing = state.inbox.missing_entries.get(message_id)
        is_gone = state.replica.get_state(message_id.sender, now_us) is OwnerState.GONE
        return (
            state.router.is_root
            and is_gone
            and (missing is None or missing.is_unanswered)
            and not self._lag.is_search_inconclusive(message_id.sender, now_us)
        )

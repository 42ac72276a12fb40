"""What a relay sends in its turn: acknowledgements, liveness, pushed records, repair and rows."""

from collections import deque
from itertools import chain

from cellmesh.protocol.access.contention import WindowGrants
from cellmesh.protocol.access.coverage import Coverage
from cellmesh.protocol.access.slots import SlotGrid, SlotKind
from cellmesh.protocol.context import DISTANT_PAST_US, NodeContext
from cellmesh.protocol.core.node_state import NodeState
from cellmesh.protocol.core.presence import GONE_TIMEOUT_US, SHUTDOWN_NOTICE_US
from cellmesh.protocol.core.recipients import is_direct, map_recipient_names
from cellmesh.protocol.core.records import (
    END,
    MEMBER,
    REVOCATION,
    ROW_KINDS,
    SITE,
    Cell,
    Key,
    Message,
    Receipt,
    Record,
    is_end,
    is_links,
    is_urgent,
)
from cellmesh.protocol.core.roster import MAX_SWITCH_DELAY_US
from cellmesh.protocol.core.store import RecordStore
from cellmesh.protocol.effects import Purpose
from cellmesh.protocol.sync.acknowledgements import PendingAcknowledgements
from cellmesh.protocol.sync.bulletins import BulletinBudget, is_bulletin, is_signed, list_offsets
from cellmesh.protocol.sync.fragments import Fragmenter
from cellmesh.protocol.sync.framing import Frame
from cellmesh.protocol.sync.index import list_topics
from cellmesh.protocol.sync.liveness import Liveness
from cellmesh.protocol.sync.missed_changes import list_missed_changes
from cellmesh.protocol.sync.queue import (
    FRESH_ROUNDS,
    URGENT_EXPOSURE,
    GossipQueue,
    QueuedItem,
    sort_messages,
)
from cellmesh.protocol.sync.record_spread import create_repeater_spread, create_spread
from cellmesh.protocol.sync.repair import Repair
from cellmesh.protocol.sync.row_selection import MIN_ROW_SIZE_BITS, RowSelector, count_row_bits
from cellmesh.protocol.sync.summaries import RECENT_AGE_US
from cellmesh.protocol.sync.urgency import list_predecessors
from cellmesh.protocol.sync.weak_readers import WeakReaders
from cellmesh.protocol.values import PLACE_KINDS
from cellmesh.protocol.wire.frame_codec import FrameBody
from cellmesh.protocol.wire.frames import (
    ALL_TOPIC,
    CELLS_TOPIC,
    LAST_ROWS_TOPIC,
    ROWS_TOPIC,
    Reservation,
    Rows,
    Update,
)

MIN_RECORD_SIZE_BITS = 24  # A header that follows another of its session.
READER_TIMEOUT_CYCLES = 8  # A reader whose reports arrive half the time is then rarely forgotten.
# Exposure limits. They are tuned, not derived: journal/exposure.md has the measurements.
MESSAGE_EXPOSURE = 3.0
TRANSIT_EXPOSURE = 1.7  # Of a message of which this relay hears no reader, or one that was delayed.
RECEIPT_EXPOSURE = 1.5
CALL_RECEIPT_EXPOSURE = 2.5  # It stops the repeats of an urgent message, which is thrice as long.
CALL_DEMAND = 2.0  # Of `call_repeats.py`. A radio that has just booted misses many turns.
OLD_EXPOSURE = 1.0  # An old record came by repair, so most neighbours have it.
CELL_EXPOSURE = 2.0
# Every reader must have an end within 120 s, and a revocation before the network key changes.
KIND_EXPOSURES = {END: 6.0, SITE: 4.0, MEMBER: 1.5, REVOCATION: 4.0}
KIND_EXPOSURES |= dict.fromkeys(PLACE_KINDS, 3.5)  # A reader needs each fragment of a polygon.
END_REPEAT_INTERVAL_US = SHUTDOWN_NOTICE_US // 3  # The first sends share their losses.
END_SHARE = 0.75  # Of a turn: the most that new shutdown notices take ahead of messages.
OVERDUE_SHARE = 0.15  # Of any turn: the most that overdue evidence takes ahead of messages.
# Shares of the room that is left, while rows are due. They are also the least that repair gets.
MAIL_ANSWER_SHARE = 0.8
CELL_ANSWER_SHARE = 0.35
MAX_IDLE_CELL_COUNT = 2  # Of waiting answers. With more, summaries would only add to them.
REQUEST_SHARE = 0.4
EARLY_SUMMARY_SCORE = 3  # Of the cells in a backlog. At 1, nearly every turn has their summary.
# Among many relays, answers that displace rows spend a budget. A heal fits into its capacity, and a
# stream of new radios, each of which lacks all earlier mail, gets only its rate.
ANSWER_RATE_SHARE = 0.22  # Of each turn.
ANSWER_CAPACITY_TURNS = 3.0
MAX_PARALLEL_DEMAND = 0.3  # One answer of a near repeater then stops the others.
IDENTITY_INTERVAL_LAPS = 4  # Between two answers with it. It takes 40% of a turn.
MAX_HEADER_COUNT = 8  # With an answer.
PUSHED_HEADER_SHARE = 0.5  # Of the pushes, for each further header.
REPAIR_FIRST_SHARE = 0.15  # Of the turns: those in which repair precedes the pushed records.
MAX_WHOLE_SHARE = 0.45  # Of a turn. A longer record may be sent in fragments.
RECENT_SUMMARY_SHARE = 0.5  # Of the turns, where readers hear many repeaters.
ROW_SUMMARY_SHARE = 0.5  # The same while no row changes. Each has about a hundred owners.
LOSSY_SUMMARY_SHARE = 0.5  # Of the turns without answers: those with all records, for a lossy peer.
DUE_SWEEP_SHARE = 1 / 3  # Of the turns without answers, while a pass is due.
IDLE_SUMMARY_COUNT = 4
IDLE_SUMMARY_SCORE = 0.25
PARALLEL_SUMMARY_SCORE = 16  # Among many relays, a summary of this score goes in every turn.
OWN_FIRST_SHARE = 0.75  # Of a busy relay's turns. The others keep its children's records moving.
OWN_RECORD_COUNT = 8  # So many of this node's unacknowledged records are queued at a time.


class Relay:
    queue_type = GossipQueue
    own_retry_laps = 1

    def __init__(
        self,
        context: NodeContext,
        grid: SlotGrid,
        state: NodeState,
        repair: Repair,
        fragmenter: Fragmenter,
        liveness: Liveness,
        now_us: int,
    ) -> None:
        self._start_us = now_us
        self._context = context
        self._grid = grid
        self._state = state
        self._repair = repair
        self._liveness = liveness
        self._fragmenter = fragmenter
        self._readers: dict[int, tuple[int, int]] = {}  # By address: the boot's id, and when heard.
        self._topics_us: dict[int, int] = {}  # When this relay last heard a reader of each.
        self._sent_turns: deque[tuple[int, list[Key]]] = deque(maxlen=grid.colour_count)
        self._identities_sent_us: dict[int, int] = {}  # By walk-in, on the mesh clock.
        self._own_queued_us: dict[Key, int] = {}
        self._end_repeats_us: dict[Cell, int] = {}
        self._end_exposures: dict[Record, float] = {}  # Of each of those, before its last repeat.
        self._turn_bits = 8 * grid.sizes_bytes[SlotKind.TURN]
        self._answer_budget_bits = ANSWER_CAPACITY_TURNS * self._turn_bits
        self._bulletin_budget = BulletinBudget(self._turn_bits)
        self._relay_count = 0  # The others that this one hears.
        self._unsent_message_count = 0  # Those that the last turn left.
        self.queue = self.queue_type(context.address, grid)
        self.is_leaf = False  # Then the repeaters reach all its readers, and it does no repair.
        self.is_provisional = False  # See `Backbone.is_provisional`.
        self.acknowledgements = PendingAcknowledgements(state.store)
        self.grants = WindowGrants(grid)
        self.coverage = Coverage(context, grid, state.store)
        self.weak_readers = WeakReaders(grid)
        self.rows = RowSelector(context, grid, state, self.coverage)

    @property
    def is_busy(self) -> bool:
        """It takes turns for its own backlog, and leaves the acknowledgements to the repeaters."""
        return (self.is_leaf or self.is_provisional) and len(
            self._state.unacknowledged
        ) >= OWN_RECORD_COUNT

    def has_backlog(self) -> bool:
        """A repeater's radios also wait for the messages that all its peers already hold."""
        return self.queue.has_backlog() or (
            self._context.is_repeater and self._unsent_message_count > 0
        )

    def set_peers(self, peers: set[int], relay_count: int, radio_count: int) -> None:
        self.queue.set_peers(peers, relay_count, radio_count)
        self._relay_count = relay_count
        self._liveness.has_parallel_paths = self.queue.has_parallel_paths()
        self.rows.is_single_path = not self.queue.has_parallel_paths()

    def note_sender(self, sender: int, session_id: int, now_us: int) -> None:
        """A node that has booted, or returned, may lack anything of its topics."""
        last_session_id, heard_us = self._readers.get(sender, (None, 0))
        self._readers[sender] = (session_id, now_us)
        if self.queue.has_parallel_paths():  # Distant relays seldom capture a running radio.
            heard_us = self._state.presence.heard_us[sender]
            last_session_id = session_id if last_session_id is None else last_session_id
        is_returned = (
            session_id != last_session_id or now_us > heard_us + self._state.presence.catch_up_us
        )
        if is_returned:
            self.rows.note_returned_reader(now_us)
            self._repair.cursor.note_return()
        self._repair.call_repeats.note_return(self._state.presence.returned_us.get(sender, 0))
        if not self.queue.has_parallel_paths():  # A backlog delays the summaries that show them.
            for cell in list_missed_changes(self._grid, self._state, sender, now_us):
                self.queue.request_record(cell, 1, now_us)
        if (member := self._state.directory.get_member(sender)) is None:
            return
        for topic in map_recipient_names(self._context.network, member):
            self._topics_us[topic] = now_us
            if is_returned:
                self._repair.summarizer.note_need(topic, False, now_us)
        for topic in (CELLS_TOPIC, ALL_TOPIC) if is_returned else ():
            self._repair.summarizer.note_need(topic, False, now_us)

    def note_weak_reader(self, sender: int, now_us: int) -> None:
        if (member := self._state.directory.get_member(sender)) is not None:
            topics = map_recipient_names(self._context.network, member)
            self.weak_readers.note_marker(sender, topics, now_us)

    def note_heard_turn(self, frame: Frame, exposure: float) -> None:
        if self.queue.has_parallel_paths():
            self._liveness.risks.note_turn(frame.items, exposure, frame.origin.time_us)

    def note_sent_turn(self, body: FrameBody, slot: int) -> None:
        row_items = [item for item in body.items if isinstance(item, Rows)]
        self._liveness.risks.note_sent_items(row_items, body.origin.time_us)
        self.queue.note_load(body.purpose_sizes_bits[Purpose.MESSAGES] / self._turn_bits)
        contents = [item.content for item in body.items if isinstance(item, Update)]
        keys = [each.key for each in contents if isinstance(each, Record)]
        self._sent_turns.append((self._grid.count_slots(SlotKind.TURN, slot), keys))

    def note_peer_turns(self, received_mask: int, lost_mask: int, peer: int, slot: int) -> None:
        """A peer that received a turn holds its records. This only ends retries: it is no proof."""
        colour_count = self._grid.colour_count
        first_turn = self._grid.count_slots(SlotKind.TURN, slot) - colour_count
        for turn, keys in self._sent_turns:
            for key in keys if turn >= first_turn else ():
                if received_mask >> turn % colour_count & 1:
                    self.queue.note_holder(key, peer)
            if turn >= first_turn and lost_mask >> turn % colour_count & 1:
                while keys:  # Several usages report the same turn.
                    self.queue.note_loss(keys.pop())

    def push_record(self, record: Record, now_us: int) -> None:
        """Take a record that is new to this node."""
        store, queue = self._state.store, self.queue
        if not (topics := list_topics(record)):
            return
        if (
            self.is_leaf
            and self.is_busy
            and not (record.key in self._state.unacknowledged or is_urgent(record))
        ):
            return
        created_us = now_us if isinstance(record, Receipt) else store.get_created_us(record)
        settled_us = now_us + self._grid.spread_us
        for topic in (topics[0], ALL_TOPIC):
            if topic >= 0 and queue.has_parallel_paths() and created_us > now_us - RECENT_AGE_US:
                self._repair.summarizer.note_recent_record(topic, settled_us)
            else:
                self._repair.summarizer.note_change(topic, settled_us)
        limit, ends_call = self._get_exposure_limit(record, now_us), False
        if isinstance(record, Receipt):
            for message in filter(
                record.covers_message, store.rings.get(record.owner, {}).values()
            ):
                ends_call |= queue.is_urgent(message.key) and queue.has_parallel_paths()
                queue.note_delivery(message.key)
            self._repair.summarizer.note_change(record.recipient, DISTANT_PAST_US)
        elif isinstance(record, Cell) and is_end(record):
            self._end_repeats_us[record] = created_us + END_REPEAT_INTERVAL_US
        if created_us < now_us - FRESH_ROUNDS * self._grid.round_us:
            # If this relay was running when it was made, its readers probably lack it too.
            is_needed = is_bulletin(record) and created_us > now_us - GONE_TIMEOUT_US
            limit = limit if is_needed and queue.has_parallel_paths() else TRANSIT_EXPOSURE
            limit = limit if created_us > self._start_us else OLD_EXPOSURE
        elif ends_call:
            limit = CALL_RECEIPT_EXPOSURE
        elif is_urgent(record) and limit > OLD_EXPOSURE:  # Or its receipt came first.
            for each in list_predecessors(store, record, now_us):
                queue.push_record(each, URGENT_EXPOSURE, now_us, now_us, has_priority=True)
            limit = URGENT_EXPOSURE
        # An earlier message may arrive after the urgent one, whose readers then wait for it.
        if has_priority := queue.has_urgent_successor(record):
            limit = URGENT_EXPOSURE
        has_priority |= is_urgent(record) or ends_call
        has_priority |= self._is_key_change_near(record, created_us, now_us)
        item = queue.push_record(record, limit, created_us, now_us, has_priority)
        is_estimated = self.coverage.zones and limit > OLD_EXPOSURE and not has_priority
        if is_estimated and not isinstance(record, Cell):
            weak_readers = self.weak_readers.list_addresses(now_us)
            item.spread = create_spread(self._context, store, self.coverage, record, weak_readers)
        elif is_estimated and self.coverage.is_measured and is_links(record):
            item.spread = create_repeater_spread(self.coverage)

    def offer_record(self, record: Record, demand: float, now_us: int) -> None:
        if (
            isinstance(record, Cell)
            and record.kind in ROW_KINDS
            and self.rows.offer_cell(record, now_us)
        ):
            return
        if self.coverage.zones:
            demand = min(demand, MAX_PARALLEL_DEMAND)
        self.queue.request_record(record, demand, now_us)

    def repeat_own_records(self, now_us: int) -> None:
        """Keep the oldest of this node's unacknowledged records queued."""
        queued_us, self._own_queued_us = self._own_queued_us, {}
        for key, record in list(self._state.unacknowledged.items())[:OWN_RECORD_COUNT]:
            self._own_queued_us[key] = queued_us.get(key, now_us)
            if (
                now_us
                > self._own_queued_us[key] + self.own_retry_laps * self._grid.turn_interval_us
            ):
                self._own_queued_us[key] = now_us
                self.queue.request_record(record, 1, now_us)

    def add_urgent_records(self, body: FrameBody, now_us: int) -> None:
        """They go by exposure alone: in a round robin of owners, a call would yield to all."""
        self._repeat_ends(now_us)
        self._repeat_calls(now_us)
        due_items = list(chain(*self.queue.list_due_items(now_us)))
        items = sorted(
            filter(self._is_first, due_items),
            key=lambda item: (is_bulletin(item.record), item.exposure),
        )
        # A relay that stops has one or two turns left. Its notice yields only to its own call.
        state = self._state
        end = state.store.cells[END][self._context.address] if state.is_ended else None
        update = create_update(state, end) if end else None
        if update and not state.has_pending_call:
            body.add_item(update)
        self._add_items(body, items, 0)
        if update and state.has_pending_call:
            body.add_item(update)
        ends = [x for x in due_items if x.record != end and self._is_end_first(x)]
        ends.sort(key=lambda item: item.exposure + self._end_exposures.get(item.record, 0))
        self._add_items(body, ends, round(body.free_bits * (1 - END_SHARE)))

    def add_bulletins(self, body: FrameBody, now_us: int) -> None:
        """Add the new and the requested ones, and whole if they fit.

        On a single path only roster changes precede the messages, and an old one too.
        """
        (budget := self._bulletin_budget).start_turn()
        queue = self.queue
        is_parallel = queue.has_parallel_paths()
        is_selected = is_bulletin if is_parallel else is_signed
        if not any(map(is_selected, queue.list_records())):
            return
        items = [x for x in chain(*queue.list_due_items(now_us)) if is_selected(x.record)]
        for item in sorted(items, key=lambda item: item.exposure):
            size_bits = body.count_bits(create_update(self._state, item.record))
            if is_long := size_bits > body.free_bits + body.writer.size_bits:
                size_bits = body.free_bits
            if is_parallel:
                is_due = item.limit > OLD_EXPOSURE or item.demand > 0
            else:
                is_due = not (item.is_urgent or item.is_repeat)
            if is_due and size_bits <= min(body.free_bits, budget.balance_bits):
                # Or all relays would send the same part. The second pass has the earlier parts.
                if is_long and is_parallel and not (item.offset or item.is_sent):
                    offsets = list_offsets(self._context, item.record, size_bits)
                    item.offset = self._context.rng.choice(offsets)
                self._add_items(body, [item], 0, None if item.is_pushed else Purpose.REPAIR)
                budget.balance_bits -= size_bits

    def fill_turn(self, body: FrameBody, slot: int, has_spare_airtime: bool, now_us: int) -> None:
        """Call `add_urgent_records` first."""
        if (address := self.grants.grant_window(slot, now_us)) is not None:
            body.add_item(Reservation(address))
        added_records = [each.content for each in body.items if isinstance(each, Update)]
        fresh_items, answers = (
            [item for item in items if not (self._is_first(item) or item.record in added_records)]
            for items in self.queue.list_due_items(now_us)
        )
        repeats = [item for item in fresh_items if item.is_repeat] if answers else []
        fresh_items = fresh_items[: len(fresh_items) - len(repeats)]
        # No other node can supply this relay's own backlog.
        fresh_items += [item for item in answers if item.record.key in self._state.unacknowledged]
        if self.is_busy and self._context.rng.random() < OWN_FIRST_SHARE:
            fresh_items.sort(key=lambda item: item.record.key not in self._state.unacknowledged)
        fresh_items = sort_messages(fresh_items)  # A later one would only make its readers request.
        answers = [item for item in answers if item.record.key not in self._state.unacknowledged]
        sizes_bits = self._list_message_sizes(body, fresh_items + answers)
        self._liveness.add_set(body, now_us, sum(sizes_bits))
        if self.queue.has_parallel_paths():
            self.rows.set_evidence_gains(self._liveness.compute_gains(now_us))
        overdue_bits = self.rows.count_overdue_owners() * MIN_ROW_SIZE_BITS
        overdue_bits = min(overdue_bits, int(body.free_bits * OVERDUE_SHARE))
        reserved_bits = overdue_bits + self.acknowledgements.count_bits(body)
        rows, due_count = self.rows.list_rows(body.free_bits // MIN_ROW_SIZE_BITS, now_us)
        due_bits = count_row_bits(body, rows[:due_count])
        is_repair_first = self._context.rng.random() < REPAIR_FIRST_SHARE
        if not is_repair_first:
            self._add_items(body, fresh_items, reserved_bits)
            self.acknowledgements.flush_items(body)
        is_idle = has_spare_airtime and not answers and 2 * due_bits < body.free_bits
        self._add_repair(
            body,
            answers,
            body.free_bits if is_repair_first and fresh_items else due_bits,
            is_idle,
            now_us,
        )
        if is_repair_first:
            self._add_items(body, fresh_items, reserved_bits)
            self.acknowledgements.flush_items(body)
        self._add_items(body, repeats, overdue_bits)
        self._unsent_message_count = sum(
            not item.is_sent and isinstance(item.record, Message) for item in fresh_items + answers
        )
        self.rows.add_rows(body, rows if has_spare_airtime else rows[:due_count], slot, now_us)

    def fill_window(self, body: FrameBody, now_us: int) -> bool:
        """Return whether to send `body`. A window is contended, so that counts as no exposure."""
        items = [] if self.is_leaf else self.queue.list_window_items(now_us)
        for item in items:
            item.has_had_window = True
            body.add_item(create_update(self._state, item.record))
        # A frame would not shorten a backlog, and would keep this relay from receiving radios.
        return 0 < len(items) == len(body.items) and not self.grants.is_contended(now_us)

    def _is_first(self, item: QueuedItem) -> bool:
        """In a small mesh, few readers lack a call after a message's exposure. It then waits."""
        is_spread = item.is_repeat and item.exposure >= MESSAGE_EXPOSURE
        return item.is_urgent and not (is_spread and self._grid.is_small)

    def _is_end_first(self, item: QueuedItem) -> bool:
        """Return whether `item` is a shutdown notice within its deadline, and few have sent it."""
        return item.record in self._end_repeats_us and (
            item.exposure < CELL_EXPOSURE or self.queue.is_needed_on_path(item)
        )

    def _add_repair(
        self, body: FrameBody, answers: list[QueuedItem], due_bits: int, is_idle: bool, now_us: int
    ) -> None:
        """`due_bits` is the size of what waits behind. It keeps the room beyond repair's share."""
        repair, rng = self._repair, self._context.rng
        # Known differences mostly go first: finding more of them does not shorten a backlog.
        are_answers_first = self.is_leaf or rng.random() > REPAIR_FIRST_SHARE
        mail = [item for item in answers if not isinstance(item.record, Cell)]
        cells = [item for item in answers if isinstance(item.record, Cell)]
        # On a single path no other relay sends a cell, and a long one needs whole turns.
        is_single_path = not self.queue.has_parallel_paths()
        cell_share = MAIL_ANSWER_SHARE if is_single_path else CELL_ANSWER_SHARE
        cell_count = sum(item.demand > 0 or not item.is_sent for item in cells)
        has_cell_backlog = is_single_path and cell_count > MAX_IDLE_CELL_COUNT
        classes = [(mail, MAIL_ANSWER_SHARE), (cells, cell_share)]
        if rng.random() < CELL_ANSWER_SHARE:
            classes.reverse()
        # A call or a cell may be missing.
        if mail and self._grid.is_small and not (self.is_leaf or has_cell_backlog):
            repair.summarizer.add_summaries(body, [CELLS_TOPIC], 1, EARLY_SUMMARY_SCORE, now_us)
        if are_answers_first:
            self._add_answers(body, classes, due_bits)
        repair.add_requests(
            body, int(body.free_bits * (1 - REQUEST_SHARE)) if due_bits else 0, now_us
        )
        repair.summarizer.add_splits(body, int(body.free_bits * (1 - REQUEST_SHARE)))
        has_backlog = has_cell_backlog or any(item.demand > 0 for item in mail[1:])
        if are_answers_first and (self.is_leaf or has_backlog):
            return
        summary_count, min_score = (IDLE_SUMMARY_COUNT, IDLE_SUMMARY_SCORE) if is_idle else (1, 1.0)
        # Under a legal limit a repeater never has spare airtime, but one summary adds little.
        if self._grid.is_small and self._context.is_repeater and not answers:
            min_score = IDLE_SUMMARY_SCORE if 2 * due_bits < body.free_bits else min_score
        if self.queue.has_parallel_paths() and not is_idle:
            min_score = PARALLEL_SUMMARY_SCORE * rng.random()
        topics = self._list_topics(now_us)
        if not self.coverage.zones or rng.random() < RECENT_SUMMARY_SHARE:
            repair.summarizer.add_recent_summary(body, topics, now_us)
        if ROWS_TOPIC in topics and repair.absences.is_dense and rng.random() < ROW_SUMMARY_SHARE:
            repair.summarizer.add_summaries(body, [ROWS_TOPIC], 1, 0, now_us)
        if repair.has_lossy_peer and not answers and rng.random() < LOSSY_SUMMARY_SHARE:
            repair.summarizer.add_summaries(body, [ALL_TOPIC], 1, 0, now_us)
        repair.summarizer.add_summaries(body, topics, summary_count, min_score, now_us)
        sweep_share = (1 if is_idle else 0.25) / (1 + self._relay_count)
        if is_single_path and repair.cursor.due_pass_count and not answers:
            sweep_share = max(sweep_share, DUE_SWEEP_SHARE)
        if rng.random() < sweep_share:
            reserved_bits = min(due_bits, int(body.free_bits * (1 - REQUEST_SHARE)))
            repair.add_sweep(body, reserved_bits, is_ordered=is_single_path)
        if not are_answers_first:
            self._add_answers(body, classes, due_bits)

    def _add_answers(
        self, body: FrameBody, classes: list[tuple[list[QueuedItem], float]], due_bits: int
    ) -> None:
        self._answer_budget_bits = min(
            self._answer_budget_bits + ANSWER_RATE_SHARE * self._turn_bits,
            ANSWER_CAPACITY_TURNS * self._turn_bits,
        )
        is_budgeted = self.queue.has_parallel_paths() and due_bits >= body.free_bits
        for items, share in classes:
            answer_bits = share * body.free_bits
            if is_budgeted and not any(item.is_pushed and not item.is_sent for item in items):
                answer_bits = min(answer_bits, self._answer_budget_bits)
            if answer_bits > 0:
                repair_bits = body.purpose_sizes_bits[Purpose.REPAIR]
                reserved_bits = min(due_bits, int(body.free_bits - answer_bits))
                self._add_items(body, items, reserved_bits, Purpose.REPAIR)
                spent_bits = body.purpose_sizes_bits[Purpose.REPAIR] - repair_bits
                self._answer_budget_bits -= spent_bits * is_budgeted

    def _list_topics(self, now_us: int) -> list[int]:
        """Return the topics of the readers in range. Rows are compared only while none changes."""
        since_us = now_us - self._get_reader_timeout_us()
        topics = [
            topic
            for topic, heard_us in self._topics_us.items()
            if heard_us > since_us and self._repair.index.count_records(topic)
        ]
        changed_us = max(self.rows.changed_us, self._state.presence.row_written_us)
        is_quiet = now_us > changed_us + self._grid.spread_us
        if is_quiet:
            self._repair.summarizer.note_change(ROWS_TOPIC, changed_us)
        return [ALL_TOPIC, CELLS_TOPIC, ROWS_TOPIC if is_quiet else LAST_ROWS_TOPIC, *topics]

    def _get_reader_timeout_us(self) -> int:
        interval_us = self._grid.get_report_interval_us(self._state.directory.count_members())
        return max(READER_TIMEOUT_CYCLES * interval_us, 2 * self._state.presence.catch_up_us)

    def _get_exposure_limit(self, record: Record, now_us: int) -> float:
        if isinstance(record, Cell):
            return KIND_EXPOSURES.get(record.kind, CELL_EXPOSURE)
        if isinstance(record, Receipt):
            return RECEIPT_EXPOSURE
        heard_us = self._topics_us.get(record.recipient, DISTANT_PAST_US)
        is_transit = heard_us < now_us - self._get_reader_timeout_us()
        if is_direct(record.recipient) and self._state.store.has_receipt(record):
            return OLD_EXPOSURE
        return (
            TRANSIT_EXPOSURE if is_transit and self.queue.has_parallel_paths() else MESSAGE_EXPOSURE
        )

    def _is_key_change_near(self, record: Record, created_us: int, now_us: int) -> bool:
        """A single path is cut where the revocation is then. Parallel ones have `add_bulletins`."""
        return (
            isinstance(record, Cell)
            and record.kind == REVOCATION
            and now_us < created_us + MAX_SWITCH_DELAY_US
            and not self.queue.has_parallel_paths()
        )

    def _repeat_calls(self, now_us: int) -> None:
        """A repeat waits for the shutdown notices, which have a deadline and would follow it."""
        is_single_path = not (self.queue.has_parallel_paths() or self._grid.are_turns_limited)
        if is_single_path and not (self.is_leaf or self._end_repeats_us or self._state.is_ended):
            for call in self._repair.call_repeats.list_due_calls(now_us):
                self.queue.request_record(call, CALL_DEMAND, now_us)

    def _repeat_ends(self, now_us: int) -> None:
        store = self._state.store
        for end, due_us in list(self._end_repeats_us.items()):
            created_us = store.get_created_us(end)
            if store.get_record(end.key) != end or now_us >= created_us + SHUTDOWN_NOTICE_US:
                del self._end_repeats_us[end]
                self._end_exposures.pop(end, None)
            elif now_us >= due_us:
                self._end_repeats_us[end] += END_REPEAT_INTERVAL_US
                exposure = self.queue.get_exposure(end.key, CELL_EXPOSURE)
                self._end_exposures[end] = self._end_exposures.get(end, 0) + exposure
                for cell in (*list_last_texts(store, end), end):
                    self.queue.push_record(cell, CELL_EXPOSURE, now_us, now_us)

    def _list_message_sizes(self, body: FrameBody, items: list[QueuedItem]) -> list[int]:
        """Return the bits of each message among `items`, or of enough of them to fill `body`."""
        sizes_bits: list[int] = []
        for item in items:
            if isinstance(item.record, Message) and sum(sizes_bits) < body.free_bits:
                sizes_bits.append(body.count_bits(create_update(self._state, item.record)))
        return sizes_bits

    def _add_headers(
        self, body: FrameBody, message: Message, purpose: Purpose | None, reserved_bits: int
    ) -> None:
        if not (purpose or self.queue.has_parallel_paths()):
            return
        rng = self._context.rng
        for header in list_linked_headers(self._state.store, message):
            # A reader hears a pushed message several times, and mostly lacks only the last header.
            if not (purpose or message.is_urgent) and rng.random() > PUSHED_HEADER_SHARE:
                return
            is_present = any(
                isinstance(each, Update) and each.content[:3] == header.key for each in body.items
            )
            update = create_update(self._state, header)
            if is_present or not body.add_item(update, purpose, reserved_bits):
                return

    def _attach_identity(
        self, body: FrameBody, update: Update, is_answer: bool = False
    ) -> tuple[Update, ...]:
        """A reader shows a channel's or an urgent message at once, if need be under a placeholder.

        One that has missed a message may well have missed the name.
        """
        record = update.content
        if not isinstance(record, Message) or record.body is None:
            return ()
        interval_us = IDENTITY_INTERVAL_LAPS * self._grid.turn_interval_us
        sent_us = self._identities_sent_us.get(record.owner, DISTANT_PAST_US)
        is_due = is_answer and body.origin.time_us > sent_us + interval_us
        if not (record.is_urgent or (is_due and not is_direct(record.recipient))):
            return ()
        identity = self._state.store.cells[MEMBER][record.owner]
        updates = (each for each in body.items if isinstance(each, Update))
        if identity is None or any(identity in (x.content, *x.attachments) for x in updates):
            return ()
        return (update._replace(attachments=(identity, *update.attachments)),)

    def _add_items(
        self,
        body: FrameBody,
        items: list[QueuedItem],
        reserved_bits: int,
        purpose: Purpose | None = None,
    ) -> None:
        """The first answer may use the reserve, so that a long one cannot block the queue."""
        max_whole_bits = MAX_WHOLE_SHARE * (body.free_bits + body.writer.size_bits)
        for index, item in enumerate(items):
            if index and body.free_bits - reserved_bits < MIN_RECORD_SIZE_BITS:
                break
            update = create_update(self._state, item.record)
            item_reserve_bits = 0 if purpose and not index else reserved_bits
            item_purpose = None if item.is_pushed else purpose
            if any(
                body.add_item(each, item_purpose, item_reserve_bits)
                for each in (*self._attach_identity(body, update, item_purpose is not None), update)
            ):
                item.offset = 0
                if body.items[-1] != update:  # It has the identity.
                    self._identities_sent_us[item.record.owner] = body.origin.time_us
                self._note_send(item, 1, body)
                if isinstance(item.record, Message):
                    self._add_headers(body, item.record, item_purpose, item_reserve_bits)
            elif body.count_bits(update) > max_whole_bits and (
                fragment := self._fragmenter.add_fragment(
                    body, update, item.offset, item_purpose, item_reserve_bits
                )
            ):
                item.offset = (fragment.offset + len(fragment.data)) % fragment.size_bytes
                self._note_send(item, len(fragment.data) / fragment.size_bytes, body)

    def _note_send(self, item: QueuedItem, share: float, body: FrameBody) -> None:
        self.queue.note_send(item, share)
        if not item.offset:
            sent_us = body.origin.time_us - self._state.clock.offset_us
            self._repair.call_repeats.note_send(item.record, sent_us)


def list_last_texts(store: RecordStore, end: Cell) -> list[Cell]:
    """Return the text cells that the owner wrote shortly before `end`, which readers may lack."""
    texts = filter(None, store.list_text_cells(end.owner))
    return [each for each in texts if each.stamp > end.stamp - SHUTDOWN_NOTICE_US // 1000]


def list_linked_headers(store: RecordStore, message: Message) -> list[Message]:
    """A channel's readers wait to learn that the messages before it are for others."""
    if message.body is None or is_direct(message.recipient):
        return []
    ring, link = store.rings[message.owner], next(iter(message.links), None)
    headers: list[Message] = []
    while link in ring and ring[link].recipient != message.recipient:
        headers.append(header := ring[link]._replace(body=None))
        previous = (header.session_id, header.number - 1)
        link = previous if header.skip_count else next(iter(header.links), None)
        if len(headers) == MAX_HEADER_COUNT:
            break
    return headers


def create_update(state: NodeState, record: Record) -> Update:
    """A header needs no age, and an age is known only of the held version."""
    held, attachments = state.store.get_record(record.key), state.list_attachments(record)
    if held != record:
        return Update(record, DISTANT_PAST_US, attachments)
    return Update(record, state.store.get_created_us(record) + state.clock.offset_us, attachments)

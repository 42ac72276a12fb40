"""Which records a node sends in the message window: its unacknowledged ones, and its offers."""

from collections.abc import Iterator

from cellmesh.protocol.access.contention import BUSY_ROUNDS, WindowBackoff
from cellmesh.protocol.access.slots import SlotGrid
from cellmesh.protocol.context import DISTANT_PAST_US, NodeContext
from cellmesh.protocol.core.node_state import NodeState
from cellmesh.protocol.core.records import (
    END,
    RELAY_KINDS,
    Cell,
    Key,
    Message,
    Receipt,
    Record,
    is_end,
    is_urgent,
)
from cellmesh.protocol.effects import Purpose
from cellmesh.protocol.sync.fragments import Fragmenter
from cellmesh.protocol.sync.in_flight import InFlightRecords
from cellmesh.protocol.sync.offers import SETTLE_ROUNDS, Offers
from cellmesh.protocol.sync.relay import create_update
from cellmesh.protocol.sync.urgency import UrgentCalls
from cellmesh.protocol.wire.frame_codec import FrameBody
from cellmesh.protocol.wire.frames import Fragment, Reservation, Update

BACKLOG_RECORD_COUNT = 8  # Four windows, which is as long as it takes to get a turn.
BACKLOG_RECEIPT_COUNT = 3  # A report has room for one receipt, and a window for this many.
MAX_BUSY_COUNT = 2  # Of the last ten windows. With more, messages are waiting for them.
LOADED_RETRY_PROBABILITY = 0.6  # Or the senders of one window would meet again after their timeout.
YIELDING_PROBABILITY = 0.2  # Of receipts and offers after a call, which has delayed messages.
CONTROL_PROBABILITY = 0.5  # Of a claim or a request. One event often gives two nodes one each.


class Window:
    def __init__(
        self,
        context: NodeContext,
        grid: SlotGrid,
        state: NodeState,
        fragmenter: Fragmenter,
        offers: Offers,
    ) -> None:
        self._context = context
        self._grid = grid
        self._state = state
        self._fragmenter = fragmenter
        self._offers = offers
        self._settle_us = SETTLE_ROUNDS * grid.round_us
        self.backoff = WindowBackoff(grid)
        self._pending_us: dict[Key, int] = {}  # Since when each own record waits.
        self._offsets: dict[Key, int] = {}  # A long record's fragments are sent in rotation.
        self._sent_keys: set[Key] = set()  # In this node's last window.
        self._in_flight = InFlightRecords(grid, state)
        self._echoed_us = DISTANT_PAST_US
        self.calls = UrgentCalls(context, grid, state)
        self._is_record_displaced = False  # The last window's claim or route left it no room.
        self.is_echo_unlikely = False  # Own records wait, and this relay shares a repeater's turn.
        self.are_turns_lost = False  # Then a relay sends its records as any radio does.

    def has_due_records(self, is_relay: bool, now_us: int) -> bool:
        """A relay uses the window only until its turn, and never for a backlog or a stream."""
        records = self._state.unacknowledged
        is_relay &= not (self.are_turns_lost or self.is_echo_unlikely or self._state.is_ended)
        if not records and (is_relay or now_us < self._offers.due_us):
            return False
        is_streaming = now_us < self._echoed_us + self._grid.lap_us
        if is_relay and (is_streaming or len(records) >= BACKLOG_RECORD_COUNT):
            return False
        since_us = now_us - self._grid.lap_us if is_relay else 0
        return any(each >= since_us for each in self._iterate_pending_times_us(now_us))

    def has_backlog(self, now_us: int) -> bool:
        """Return whether many records wait although a relay hears this radio."""
        record_count = len(self._state.unacknowledged)
        if not self._grid.is_small:  # There, the windows carry as many offers as a turn would.
            record_count += len(self._offers.list_due_records(now_us))
        return record_count >= BACKLOG_RECORD_COUNT and now_us < self._echoed_us + self._settle_us

    def are_windows_idle(self, now_us: int) -> bool:
        slot = self._grid.find_next_slot(now_us + self._state.clock.offset_us)
        return self.backoff.count_busy_windows(slot, BUSY_ROUNDS) <= MAX_BUSY_COUNT

    def count_own_messages(self) -> int:
        return sum(isinstance(each, Message) for each in self._state.unacknowledged.values())

    def note_record(self, record: Record, now_us: int) -> None:
        """Take a record that is new to this node."""
        self.calls.note_record(record, now_us)
        self._in_flight.note_new_record(record, now_us)

    def note_turn(self, margin_db: float, now_us: int) -> None:
        """Take a turn. A repeater has more power, so those near the best link count too."""
        self.calls.note_turn()
        if margin_db > self.calls.margin_db:
            self._in_flight.note_near_turn(now_us)

    def note_echo(self, record: Record, now_us: int) -> bool:
        """Take proof that a relay holds `record`; return whether that is this node's success."""
        if record.key not in self._sent_keys:
            self._offers.note_other_supplier(record)
        is_offered = self._offers.note_echo(record, now_us)
        is_pending = self._state.unacknowledged.get(record.key) == record
        if not (is_offered or is_pending):
            return False
        self._offsets.pop(record.key, None)
        self._pending_us.pop(record.key, None)
        if is_answer := self._in_flight.note_echo(record) or record.key in self._sent_keys:
            self.backoff.reset_probability()
        if is_answer or is_pending:
            self._echoed_us, self.calls.attempt_count = now_us, 0
        return is_answer or is_pending

    def is_reserved_for_records(self, slot: int) -> bool:
        """Return whether a claim or a route has to wait for a later window than `slot`."""
        return self._is_record_displaced or self.backoff.has_grant(slot)

    def note_attempt(self, body: FrameBody, slot: int) -> None:
        self.calls.attempt_count += self.calls.has_own_call()
        if self._is_record_displaced:
            return  # The next window has the same order of records.
        contents = (item.content for item in body.items if isinstance(item, Update))
        size_bytes = (body.free_bits + body.writer.size_bits) // 8
        counts = (
            each.size_bytes // size_bytes + 2 for each in contents if isinstance(each, Fragment)
        )
        self.backoff.note_attempt(part_count := max(counts, default=1), slot)
        self._offers.note_attempts(self.backoff.attempt_count // part_count)

    def draw_access(self, slot: int, is_relay: bool, now_us: int) -> bool:
        share = 1.0
        if not (is_fresh := self.has_due_records(is_relay, now_us)):
            self.backoff.reset_probability()
            share = CONTROL_PROBABILITY
        is_fresh &= not self.backoff.attempt_count and now_us > self._echoed_us + self._settle_us
        is_fresh &= bool(self._state.unacknowledged)  # An offer always defers to a grant.
        own_records = [record for record, _ in self._iterate_own_records(now_us) if share == 1]
        in_flight, margin_db = self._in_flight, self.calls.margin_db
        # A node that stops has no time for a timeout.
        is_loaded = bool(own_records) and in_flight.is_loaded(now_us) and not self._state.is_ended
        is_pipelining = bool(own_records) and self._is_pipelining(now_us)
        probability = share * self.backoff.get_probability(
            slot, is_fresh, is_loaded or is_pipelining
        )
        if is_loaded and not (is_fresh or is_pipelining):
            is_early = all(in_flight.is_retry_early(x, margin_db, now_us) for x in own_records)
            is_certain = self.backoff.has_grant(slot) or not self.backoff.attempt_count
            max_probability = 1 if is_certain else LOADED_RETRY_PROBABILITY
            probability = 0 if is_early else min(probability, max_probability)
        if share == 1 and self._yields_to_messages(own_records, slot, now_us):
            probability *= YIELDING_PROBABILITY
        return self._context.rng.random() < max(probability, self.calls.get_probability())

    def add_reservation(self, body: FrameBody, now_us: int) -> None:
        """In a report, request a window if a record has had its chance in one."""
        since_us = now_us - self._grid.round_us
        if any(each < since_us for each in self._iterate_pending_times_us(now_us)):
            body.add_item(Reservation(self._context.address))

    def add_records(self, body: FrameBody, now_us: int) -> None:
        """Messages go in order, without those whose echo is due while others wait."""
        attempt_count = self.backoff.attempt_count
        own_records = list(self._state.unacknowledged.values())
        if self._is_pipelining(now_us):
            own_records = [x for x in own_records if not self._in_flight.is_in_flight(x, now_us)]
        # The order alternates, or one record could block another that needs the room.
        own_records.sort(key=lambda each: isinstance(each, Message) != bool(attempt_count % 2))
        own_records.sort(key=lambda each: isinstance(each, Receipt))
        offers = [record for record, _ in self._offers.list_due_records(now_us)]
        if self.calls.has_own_call():  # Messages keep their order, so the earlier ones go with it.
            kinds = {type(each) for each in own_records if is_urgent(each)}
            own_records.sort(key=lambda each: not (is_urgent(each) or type(each) in kinds - {Cell}))
            offers = []
        offers = [each for each in offers if each.key not in self._state.unacknowledged]
        records = own_records + offers if attempt_count % 3 < 2 else offers + own_records
        if self._state.is_ended:  # Notices also have reports and idle turns; last writes do not.
            records = sorted(own_records + offers, key=is_end)
        has_prefix, blocked_owners, added_count = bool(body.items), set(), 0
        for index, record in enumerate(records):
            is_message = isinstance(record, Message)
            if is_message and record.owner in blocked_owners:
                continue
            purpose = None if record.key in self._state.unacknowledged else Purpose.REPAIR
            is_whole = self._add_record(body, record, purpose, not added_count, now_us)
            added_count += is_whole is not None
            if is_message and not is_whole:
                blocked_owners.add(record.owner)
            if not index:
                self._is_record_displaced = has_prefix and is_whole is None

    def _yields_to_messages(self, own_records: list[Record], slot: int, now_us: int) -> bool:
        """Return whether only receipts and routine offers are due, soon after a call."""
        return (
            self.calls.was_window_reserved(now_us - self._settle_us)
            and not self.backoff.has_grant(slot)
            and all(isinstance(each, Receipt) for each in own_records)
            and not any(is_urgent(x) or is_end(x) for x, _ in self._offers.list_due_records(now_us))
        )

    def _is_pipelining(self, now_us: int) -> bool:
        """Return whether echoes come, and a record waits behind some that are in flight.

        Without echoes, a later message would only leave the readers that overhear it with a hole.
        """
        if self.calls.has_own_call() or now_us >= self._echoed_us + self._settle_us:
            return False
        records = (record for record, _ in self._iterate_own_records(now_us))
        return len({self._in_flight.is_in_flight(each, now_us) for each in records}) == 2

    def _iterate_pending_times_us(self, now_us: int) -> Iterator[int]:
        """Yield since when each record that needs a window waits."""
        yield from (since_us for _, since_us in self._iterate_own_records(now_us))
        yield from (due_us for _, due_us in self._offers.list_due_records(now_us))

    def _iterate_own_records(self, now_us: int) -> Iterator[tuple[Record, int]]:
        """Yield those that need a window, and since when. The others fit into reports."""
        receipt_count = 0
        for key, record in self._state.unacknowledged.items():
            since_us = self._pending_us.setdefault(key, now_us)
            if isinstance(record, Receipt):
                # An extra frame shares its slot with a report, so a receipt gets a lap for those.
                receipt_count += 1
                is_overdue = now_us > since_us + self._grid.lap_us + self._grid.round_us
                is_due = is_overdue or receipt_count >= BACKLOG_RECEIPT_COUNT
                # A burst of messages to one node makes as many receipts, which must not delay it.
                if is_due and (
                    self.are_windows_idle(now_us) or now_us > since_us + self._grid.catch_up_us
                ):
                    yield record, since_us
            elif not (isinstance(record, Cell) and record.kind in RELAY_KINDS):
                is_notice = isinstance(record, Cell) and record.kind == END
                yield record, now_us if is_notice else since_us

    def _add_record(
        self, body: FrameBody, record: Record, purpose: Purpose | None, is_first: bool, now_us: int
    ) -> bool | None:
        """Return True if all of `record` is added, False if a fragment is, and otherwise None."""
        update, is_whole, is_last = create_update(self._state, record), True, True
        if not body.add_item(update, purpose):
            if not is_first or body.count_bits(update) <= body.free_bits + body.writer.size_bits:
                return None
            offset = self._offsets.get(record.key, 0)
            if (fragment := self._fragmenter.add_fragment(body, update, offset, purpose)) is None:
                return None
            self._offsets[record.key], is_whole = fragment.offset + len(fragment.data), False
            is_last = self._offsets[record.key] == fragment.size_bytes
        if is_last and purpose is None:
            self._in_flight.note_send(record, now_us)
        if is_first:
            self._sent_keys.clear()
        self._sent_keys.add(record.key)
        return is_whole

"""How a call for help crosses a mesh whose windows and turns are full.

Call frames are sent outside a node's own slots, so each jams other frames, other calls included.
They are few: the owner's, until a relay has the call, and then the first relay's, until another has
it. A turn without the call shows that it has not spread, and prompts more. For a while after a
call, routine records leave the window to it. See journal/urgent-and-confirmations.md.
"""

from dataclasses import dataclass, field

from cellmesh.protocol.access.slots import SlotGrid, SlotKind
from cellmesh.protocol.context import DISTANT_PAST_US, SECOND_US, NodeContext
from cellmesh.protocol.core.node_state import NodeState
from cellmesh.protocol.core.presence import GONE_TIMEOUT_US
from cellmesh.protocol.core.recipients import is_direct
from cellmesh.protocol.core.records import Key, Message, Receipt, Record, is_urgent
from cellmesh.protocol.core.store import RecordStore
from cellmesh.protocol.sync.repair import Reception
from cellmesh.protocol.wire.frames import Item, Update

EAGER_ATTEMPT_COUNT = 6  # So many successive windows have an attempt of the owner.
MAX_CALL_AGE_US = 120 * SECOND_US  # Then repair has taken over.
CALL_ROUNDS = 7  # A node sends frames for a call for so long.
RESERVED_ROUNDS = (4, 8)  # Each node draws its own, or all that waited would take one window.
MAX_RESERVED_SHARE = 1 / 3  # Of the windows in the long run, so routine records keep the rest.
MAX_RESERVED_ROUNDS = 40  # In succession.
MAX_HEADER_COUNT = 8
# The weights of the probability of a frame, by role. A model has tuned them: see the journal.
OWNER_WEIGHTS = {SlotKind.REPORT: 9, SlotKind.WINDOW: 100, SlotKind.TURN: 5}
CARRIER_WEIGHTS = {SlotKind.REPORT: 0, SlotKind.WINDOW: 0.02, SlotKind.TURN: 0.01}
FIRST_RELAY_WEIGHTS = {SlotKind.REPORT: 1, SlotKind.WINDOW: 1, SlotKind.TURN: 2}
RELAY_WEIGHTS = {SlotKind.REPORT: 0, SlotKind.WINDOW: 0.03, SlotKind.TURN: 0.005}
RECEIPT_WEIGHTS = {SlotKind.REPORT: 0, SlotKind.WINDOW: 6, SlotKind.TURN: 0}
FIRST_LACK_COUNT = 0.4  # The first relay needs no turn to know that the others lack the call.
CARRIER_MARGIN_DB = 25  # At this link to a repeater, a carrier has its plain weight,
CARRIER_DOUBLING_DB = 5  # and each this much more doubles it,
MAX_CARRIER_MARGIN_DB = 40  # up to a link that only a nearby sender drowns.


def list_predecessors(store: RecordStore, record: Record, now_us: int) -> list[Message]:
    """Return the recent messages that the readers of `record` must have first, newest first."""
    messages = []
    while isinstance(record, Message) and record.links:
        previous = store.rings[record.owner].get(record.links[0])
        if previous is None:
            break
        # Without a receipt, a direct message may still be queued at a distant relay.
        max_age_us = GONE_TIMEOUT_US if is_direct(previous.recipient) else MAX_CALL_AGE_US
        if store.get_created_us(previous) < now_us - max_age_us:
            break
        if previous.body is not None and not store.has_receipt(previous):
            messages.append(previous)
        record = previous
    return messages


def list_headers(store: RecordStore, record: Record) -> list[Message]:
    """Return the headers before `record`, newest first. A reader waits for any that it lacks."""
    if not isinstance(record, Message):
        return []
    ring, numbers = store.rings[record.owner], range(record.number - 1, 0, -1)[:MAX_HEADER_COUNT]
    messages = (ring.get((record.session_id, number)) for number in numbers)
    return [each._replace(body=None) for each in messages if each is not None]


@dataclass(slots=True)
class _Call:
    record: Record
    end_us: int
    send_count: int = 0
    radio_copy_count: int = 0
    relays: set[int] = field(default_factory=set)  # Those that were heard with it.
    turn_copy_count: int = 0
    lack_count: int = 0  # The turns that were heard without it, since this node last sent it.


class UrgentCalls:
    def __init__(self, context: NodeContext, grid: SlotGrid, state: NodeState) -> None:
        self._context = context
        self._grid = grid
        self._state = state
        self._calls: dict[Key, _Call] = {}  # The newest is last.
        self._reserved_until_us = self._repaid_us = DISTANT_PAST_US
        self.margin_db = 0.0  # Of this radio's best link to a repeater.
        self.attempt_count = 0  # In windows, since the last echo of an own record.
        for record in filter(is_urgent, state.unacknowledged.values()):
            self._add_call(record, 0)

    def has_calls(self) -> bool:
        return bool(self._calls)

    def has_own_call(self) -> bool:
        return self._state.has_pending_call

    def is_window_reserved(self, now_us: int) -> bool:
        return now_us < self._reserved_until_us and not self.has_own_call()

    def was_window_reserved(self, since_us: int) -> bool:
        return since_us < self._reserved_until_us

    def get_probability(self) -> float:
        """That of an own window. It falls with the failures, so that calls cannot jam others."""
        ratio = EAGER_ATTEMPT_COUNT / max(EAGER_ATTEMPT_COUNT, self.attempt_count)
        return ratio**2 * self.has_own_call()

    def note_record(self, record: Record, now_us: int) -> None:
        """Take a record that is new to this node."""
        state, store = self._state, self._state.store
        if is_urgent(record) and store.get_created_us(record) > now_us - MAX_CALL_AGE_US:
            for each in reversed(list_predecessors(store, record, now_us)):
                if each.key not in self._calls:
                    call = self._add_call(each, now_us)
                    if each.key not in state.unacknowledged:  # Many relays may have it.
                        call.relays.add(self._context.address)
            self._add_call(record, now_us)
            self._reserve_windows(now_us)
        elif isinstance(record, Receipt):
            if record.key in state.unacknowledged and self._is_call_ended_by(record):
                self._add_call(record, now_us)
        elif self._calls and any(
            record in list_predecessors(store, each.record, now_us) for each in self._calls.values()
        ):
            self._add_call(record, now_us)

    def note_return(self) -> None:
        """Take the first turn after a long time without one, in which the attempts were futile."""
        self.attempt_count = 0
        for call in self._calls.values():
            call.send_count = 0

    def note_turn(self) -> None:
        """Call this before `note_copy` takes the turn's records."""
        for call in self._calls.values():
            call.lack_count += 1

    def note_copy(self, record: Record, reception: Reception) -> None:
        call = self._calls.get(record.key) if self._calls else None
        if call is None or record != call.record:
            return
        if reception.origin.is_turn and not reception.is_local:
            call.relays.add(reception.origin.sender)
        else:
            call.radio_copy_count += 1
        if reception.exposure:  # A call frame has none.
            call.turn_copy_count += 1
            call.lack_count = max(0, call.lack_count - 1)

    def note_sent_items(self, items: list[Item]) -> None:
        for call in self._calls.values():
            if any(isinstance(each, Update) and each.content == call.record for each in items):
                call.send_count, call.lack_count = call.send_count + 1, 0

    def draw_records(self, kind: SlotKind, now_us: int) -> list[Record]:
        """Return the records of a call frame in a slot of `kind`, if any. The first must fit."""
        store = self._state.store
        for key, call in list(self._calls.items()):
            is_over = now_us > call.end_us and key not in self._state.unacknowledged
            is_over |= isinstance(call.record, Message) and store.has_receipt(call.record)
            if is_over or store.get_record(key) != call.record:
                del self._calls[key]
        calls = list(reversed(self._calls.values()))
        probabilities = [self._compute_probability(each, kind) for each in calls]
        if not any(probabilities) or self._context.rng.random() >= max(probabilities):
            return []
        first = calls[probabilities.index(max(probabilities))]
        calls.sort(key=lambda each: (each is not first, each.record.owner != first.record.owner))
        if not self._context.is_repeater:  # Its neighbours would carry what the relays have.
            calls = [x for x in calls if not x.relays or x.record.owner == first.record.owner]
        return [each.record for each in calls] + list_headers(store, first.record)

    def _is_call_ended_by(self, receipt: Receipt) -> bool:
        """Among many relays, each repeats a call until it has the receipt, so that cannot wait."""
        records = (call.record for call in self._calls.values())
        return self._grid.lane_count >= 2 and any(
            isinstance(each, Message)
            and each.owner == receipt.owner
            and receipt.covers_message(each)
            for each in records
        )

    def _add_call(self, record: Record, now_us: int) -> _Call:
        self._calls.pop(record.key, None)
        self._calls[record.key] = call = _Call(record, now_us + CALL_ROUNDS * self._grid.round_us)
        return call

    def _reserve_windows(self, now_us: int) -> None:
        """A token bucket bounds the reservations. It is full again at `_repaid_us`."""
        round_us = self._grid.round_us
        start_us, repaid_us = max(self._reserved_until_us, now_us), max(self._repaid_us, now_us)
        balance_us = MAX_RESERVED_ROUNDS * round_us - (repaid_us - now_us) * MAX_RESERVED_SHARE
        end_us = now_us + self._context.rng.uniform(*RESERVED_ROUNDS) * round_us
        duration_us = int(max(0, min(end_us - start_us, balance_us)))
        self._reserved_until_us = start_us + duration_us
        self._repaid_us = repaid_us + round(duration_us / MAX_RESERVED_SHARE)

    def _compute_probability(self, call: _Call, kind: SlotKind) -> float:
        send_count, lack_count = call.send_count, call.lack_count
        if isinstance(call.record, Receipt):
            return 0 if call.relays else float(RECEIPT_WEIGHTS[kind] / (1 + send_count) ** 2.5)
        if self._context.is_repeater:
            if call.relays:
                copy_weight = len(call.relays) ** 2 * (1 + call.turn_copy_count)
                probability = (
                    RELAY_WEIGHTS[kind] * (lack_count / copy_weight) ** 2 / (1 + send_count)
                )
            else:
                lack_weight = FIRST_LACK_COUNT + lack_count
                probability = FIRST_RELAY_WEIGHTS[kind] * lack_weight / (1 + send_count) ** 3
            # The turns carry the other calls, which a frame in their slot would jam.
            return probability / (1 if kind is SlotKind.WINDOW else len(self._calls) ** 3)
        if call.relays:
            return 0
        if call.record.owner == self._context.address:
            return float(OWNER_WEIGHTS[kind] / (1 + send_count) ** 2.5)
        margin_db = min(self.margin_db, MAX_CARRIER_MARGIN_DB) - CARRIER_MARGIN_DB
        weight = CARRIER_WEIGHTS[kind] * 2 ** (margin_db / CARRIER_DOUBLING_DB)
        # One that has heard the call often is near its senders, and shares their interference.
        return weight * lack_count / max(1, call.radio_copy_count + send_count) ** 4

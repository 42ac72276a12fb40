"""When a limited radio sends a window, and what it holds: records, sets, its route and requests."""

from dataclasses import dataclass

from cellmesh.protocol.access.backbone import Backbone
from cellmesh.protocol.access.duty import AirtimeBudget, Priority
from cellmesh.protocol.access.slots import SlotGrid
from cellmesh.protocol.context import DISTANT_PAST_US, NodeContext
from cellmesh.protocol.core.node_state import NodeState
from cellmesh.protocol.core.records import Record
from cellmesh.protocol.effects import Purpose
from cellmesh.protocol.sync.framing import Framer, OutgoingFrame
from cellmesh.protocol.sync.limited.airtime import FrameAllowance
from cellmesh.protocol.sync.limited.filters import add_own_filters
from cellmesh.protocol.sync.limited.last_positions import list_last_positions
from cellmesh.protocol.sync.limited.liveness import LimitedLiveness
from cellmesh.protocol.sync.limited.sweep import SWEEP_PERIOD_US
from cellmesh.protocol.sync.limited.turns import CLOCK_INTERVAL_US, FILTER_BITS, TurnBuilder
from cellmesh.protocol.sync.limited.window import LimitedWindow, is_pressing
from cellmesh.protocol.sync.relay import create_update
from cellmesh.protocol.sync.repair import Repair
from cellmesh.protocol.wire.frame_codec import FrameBody

EAGER_CALL_COUNT = 2  # The attempts of a call that may use the whole balance.
ACCESS_PROBABILITY = 0.4  # Of a frame that one event may give many radios.
ANSWER_BITS = 500  # An awaited record waits for no more airtime. The preamble takes half as much.
NAMING_PERIODS = 4  # A parent forgets its child after ten.


@dataclass
class WindowBuilder:
    _context: NodeContext
    _grid: SlotGrid
    _state: NodeState
    _framer: Framer
    _budget: AirtimeBudget
    _backbone: Backbone
    _liveness: LimitedLiveness
    _repair: Repair
    _window: LimitedWindow
    _turns: TurnBuilder
    sent_us: int = DISTANT_PAST_US
    _request_us: int = DISTANT_PAST_US
    _clock_us: int = DISTANT_PAST_US
    _named_parent: tuple[int | None, int] = (None, DISTANT_PAST_US)  # And when.

    def has_control_items(self, now_us: int) -> bool:
        return self._needs_requests(now_us) or self._needs_sets(now_us) or self._needs_route(now_us)

    def build_window(self, slot: int, now_us: int) -> OutgoingFrame | None:
        context, backbone = self._context, self._backbone
        # A root without a neighbour may be on another clock.
        has_clock = backbone.is_root and backbone.get_parent() is None
        has_clock |= now_us > self._clock_us + CLOCK_INTERVAL_US and not self._state.is_ended
        frame = self._framer.create_frame(slot, has_clock)
        body, allowance = frame.body, FrameAllowance(frame, self._budget, context.radio, now_us)
        if records := self._window.list_due_records(self._backbone.is_relay, now_us):
            self._add_window_records(allowance, records)
        if not body.items and context.rng.random() > ACCESS_PROBABILITY:
            return None
        if self._needs_sets(now_us):
            sets = self._liveness.build_sets(body, True, now_us)
            if allowance.can_afford(sum(map(body.count_bits, sets)), Priority.EVIDENCE):
                self._liveness.add_sets(body, sets, now_us)
        if self._needs_route(now_us) and allowance.can_afford(0, Priority.EVIDENCE):
            self._add_route(body, now_us)
        request_bits = FILTER_BITS * (1 + self._needs_filters(now_us))
        if self._needs_requests(now_us) and allowance.can_afford(request_bits, Priority.LOCAL):
            self._add_window_requests(allowance)
        if not body.items:
            return None
        if not backbone.is_relay and backbone.has_radio_parent():  # The last one may be lost.
            self._add_route(body, now_us)
        self.sent_us, self._clock_us = now_us, now_us if has_clock else self._clock_us
        return frame

    def _needs_sets(self, now_us: int) -> bool:
        return not self._context.is_repeater and self._liveness.is_window_due(now_us)

    def _needs_route(self, now_us: int) -> bool:
        """A radio that relays forwards nothing at once unless a child names it."""
        route, (parent, named_us) = self._backbone.route, self._named_parent
        if self._backbone.is_relay or route is None or not self._backbone.has_radio_parent():
            return False
        period_count = NAMING_PERIODS if route.parent == parent else 1 / NAMING_PERIODS
        return now_us > named_us + period_count * SWEEP_PERIOD_US

    def _needs_requests(self, now_us: int) -> bool:
        """A relay's requests go in its turns."""
        is_early = now_us < self._request_us + self._grid.turn_interval_us
        if is_early or self._context.is_repeater or self._state.is_ended:
            return False
        is_due = not self._repair.is_relay and now_us >= self._repair.get_due_us(True)
        return is_due or self._needs_filters(now_us)

    def _needs_filters(self, now_us: int) -> bool:
        filters = self._turns.filters
        if now_us < filters.due_us:
            return False
        if self._repair.is_relay:  # One in a turn costs no preamble, but few nodes may hear that.
            return filters.is_weak and not self._has_backlog(now_us)
        return filters.is_overdue(now_us) or not self._has_backlog(now_us)

    def _has_backlog(self, now_us: int) -> bool:
        """Filters would take the airtime of the records for which other nodes wait."""
        if self._backbone.is_relay:
            return self._turns.has_backlog
        return self._window.has_due_records(False, now_us)

    def _add_window_records(self, allowance: FrameAllowance, records: list[Record]) -> None:
        """Add `records` once the balance pays for all of them, or for a whole window."""
        body, now_us, backbone = allowance.frame.body, allowance.now_us, self._backbone
        calls = list(filter(is_pressing, records))
        attempt_count = min(map(self._window.count_attempts, calls or records))
        priority, first, max_bits = Priority.LOCAL, records, body.free_bits
        if (call := next(filter(self._is_new_call, calls), None)) or self._state.is_ended:
            priority, first = Priority.CALL, records[: records.index(call or records[0]) + 1]
        elif calls:
            first = records[: records.index(calls[-1]) + 1]
        elif self._window.is_awaited(records[0]):
            max_bits = max(ANSWER_BITS, body.count_bits(create_update(self._state, records[0])))
        elif attempt_count and now_us < self.sent_us + SWEEP_PERIOD_US:
            priority = Priority.MAIL
        elif all(map(self._is_answer, records)):
            priority = Priority.TRANSIT
        size_bits = 0
        for record in first:
            if size_bits < max_bits:
                size_bits += body.count_bits(create_update(self._state, record))
        if not (self._state.is_ended or allowance.can_afford(min(size_bits, max_bits), priority)):
            return
        slot_bits = body.free_bits
        allowance.limit_size(priority)
        self._window.add_due_records(body, records, slot_bits, now_us)
        needs_route = backbone.needs_advertisement(now_us) or backbone.has_one_way_parent()
        if attempt_count and needs_route:
            self._add_route(body, now_us)

    def _add_route(self, body: FrameBody, now_us: int) -> None:
        route = self._backbone.get_advertisement(now_us)
        if route is not None and route not in body.items and body.add_item(route):
            self._backbone.note_advertisement(False, now_us)
            self._named_parent = (route.parent, now_us)

    def _is_answer(self, record: Record) -> bool:
        return record.key not in self._state.unacknowledged

    def _is_new_call(self, record: Record) -> bool:
        is_own = record.key in self._state.unacknowledged
        return is_own and self._window.count_attempts(record) < EAGER_CALL_COUNT

    def _add_window_requests(self, allowance: FrameAllowance) -> None:
        body, now_us = allowance.frame.body, allowance.now_us
        allowance.limit_size(Priority.LOCAL)
        item_count = len(body.items)
        self._repair.add_message_requests(body, 0, now_us)
        free_bits, has_backlog = body.free_bits, self._has_backlog(now_us)
        allowance.limit_size(Priority.MAIL)
        body.free_bits = max(body.free_bits * (not has_backlog), min(free_bits, 2 * FILTER_BITS))
        if not has_backlog:
            self._repair.add_requests(body, 0, now_us)
        if self._needs_filters(now_us):
            if self._turns.filters.is_after_absence:
                for cell in list_last_positions(self._state, self._context.address, now_us):
                    body.add_item(create_update(self._state, cell), Purpose.REPAIR, FILTER_BITS)
            self._turns.filters.note_send(now_us)
            add_own_filters(self._repair, self._state, body, self._context.rng)
        if len(body.items) > item_count or not item_count:
            self._request_us = now_us

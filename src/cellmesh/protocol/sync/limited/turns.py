"""When a limited relay sends a turn, and what the turn holds.

A call for help, a stage of the sweep and a renewal may use the whole balance, and waiting records
go along. Those start a turn of their own only from a higher balance, because each turn costs a
preamble. Rows come last. See `Priority`.
"""

from dataclasses import dataclass, field

from cellmesh.protocol.access.backbone import Backbone
from cellmesh.protocol.access.duty import AirtimeBudget, Priority
from cellmesh.protocol.access.neighbours import Neighbours
from cellmesh.protocol.access.slots import SlotGrid, SlotKind
from cellmesh.protocol.access.turns import TurnScheduler
from cellmesh.protocol.context import DISTANT_PAST_US, NodeContext
from cellmesh.protocol.core.records import Key, is_end
from cellmesh.protocol.sync.confirmations import ConfirmationExchange
from cellmesh.protocol.sync.framing import Framer, OutgoingFrame
from cellmesh.protocol.sync.limited.airtime import FrameAllowance
from cellmesh.protocol.sync.limited.filters import FilterTimer
from cellmesh.protocol.sync.limited.liveness import LimitedLiveness
from cellmesh.protocol.sync.limited.queue import Rank, get_item_rank, is_new_call
from cellmesh.protocol.sync.limited.relay import LimitedRelay
from cellmesh.protocol.sync.limited.sweep import SWEEP_PERIOD_US, Stage, Sweep
from cellmesh.protocol.sync.limited.turn_log import TurnLog
from cellmesh.protocol.sync.queue import QueuedItem
from cellmesh.protocol.sync.relay import REPAIR_FIRST_SHARE
from cellmesh.protocol.sync.repair import Repair
from cellmesh.protocol.wire.frame_codec import FrameBody
from cellmesh.protocol.wire.frames import Item, Phase, Route, Rows

CLOCK_INTERVAL_US = SWEEP_PERIOD_US * 3 // 4  # A node without the clock or key needs such a frame.
# In intervals between whole turns:
ROUTE_LAPS = 3
OVERDUE_LAPS = 2  # Without a turn for so long, waiting records need only the lower balance.
SHORT_SET_BITS = 50  # Any turn has such a set.
REQUEST_BITS = 60
FILTER_RECORD_COUNT = 24
FILTER_BITS = 200
OVERDUE_ROW_BITS = 320
MIN_MAIL_BITS = 256  # After the next time without mail, so much needs only the balance of evidence.
MAX_MAIL_WAIT_US = SWEEP_PERIOD_US // 2


def _is_new_end(item: QueuedItem) -> bool:
    return is_end(item.record) and item.is_pushed and not item.is_sent


@dataclass
class TurnBuilder:
    _context: NodeContext
    _grid: SlotGrid
    _framer: Framer
    _budget: AirtimeBudget
    _neighbours: Neighbours
    _backbone: Backbone
    _scheduler: TurnScheduler
    _liveness: LimitedLiveness
    _repair: Repair
    _confirmations: ConfirmationExchange
    sweep: Sweep
    log: TurnLog = field(default_factory=TurnLog)
    filters: FilterTimer = field(default_factory=FilterTimer)
    has_backlog: bool = False  # Records waited at the last chance of a turn.
    _turn_us: int = DISTANT_PAST_US
    _clock_us: int = DISTANT_PAST_US
    _rows_us: int = DISTANT_PAST_US
    _route_us: int = DISTANT_PAST_US
    _sets_us: int = 0
    _mail_us: int = 0  # Of the last turn that had mail, or left none.
    _parent: tuple[int | None, int] = (None, 0)  # The advertised one, and since when.
    _is_resigning: bool = False  # In the last turn.

    def build_turn(self, relay: LimitedRelay, slot: int, now_us: int) -> OutgoingFrame | None:
        grid, budget, queue = self._grid, self._budget, relay.queue
        airtime_us = grid.airtimes_us[SlotKind.TURN] + budget.turn_jitter_us
        is_routine = budget.can_afford(airtime_us, Priority.ROUTINE, now_us)
        frame = self._framer.create_frame(slot, self._needs_clock(is_routine, now_us))
        body, allowance = frame.body, FrameAllowance(frame, budget, self._context.radio, now_us)
        stage = self._find_stage(body, now_us) if queue.is_forwarding else None
        header = self._list_header_items(body, slot, stage, is_routine, now_us)
        header_bits = sum(map(body.count_bits, header))
        items = queue.list_waiting_items(now_us)
        self.has_backlog = bool(items)
        # A second send that no loss calls for takes no airtime from waiting records.
        calls = list(filter(is_new_call, items or self._list_call_retries(relay, now_us)))
        sets = self._liveness.build_sets(
            body, not items and allowance.can_afford(0, Priority.ROUTINE), now_us
        )
        sets_bits = sum(map(body.count_bits, sets))
        needs_sets = is_routine or stage is not None or self._liveness.is_renewal_due(now_us)
        # All evidence beyond this repeater waits for its turn, which outweighs its own notice.
        is_retry = stage == self.sweep.sent and not self._liveness.renewals.is_deep
        is_first = self._has_sweep and not (is_retry or budget.is_saving_before_evidence)
        priority = Priority.CALL if is_first else Priority.EVIDENCE
        if needs_sets and self._liveness.is_renewal_minor(now_us):
            priority = Priority.CELL
        is_due = needs_sets and allowance.can_afford(header_bits + sets_bits, priority)
        if calls:  # Evidence takes the airtime for which it waits only if that is old.
            is_due &= now_us > self._turn_us + SWEEP_PERIOD_US
            call_bits = body.count_bits(header[0]) + relay.count_item_bits(body, calls[0])
            if needs_sets and now_us > self._sets_us + 2 * SWEEP_PERIOD_US:
                call_bits, priority = call_bits + sets_bits, Priority.CALL  # Or calls starve them.
            is_due |= allowance.can_afford(call_bits, Priority.CALL)
        if not (is_due or (not calls and self._is_mail_due(relay, allowance, items, header_bits))):
            return None
        if stage is not None:
            for key in self.log.list_last_keys() if stage == self.sweep.sent else ():
                queue.note_loss(key)
            self.sweep.note_sent_turn(stage, now_us)
            self._liveness.note_sent_stage(stage)
        allowance.limit_size(Priority.CALL if calls else priority)
        body.add_item(header[0])
        keys = relay.add_records(body, calls, now_us)
        free_bits, size_bits = body.free_bits, body.writer.size_bits
        allowance.limit_size(priority)
        items = queue.list_waiting_items(now_us)
        if needs_sets or sets_bits < SHORT_SET_BITS:
            self._liveness.add_sets(body, sets, now_us)
            self._sets_us = now_us if sets[-1] in body.items else self._sets_us
        for item in header[1:]:
            if body.add_item(item) and isinstance(item, Route):
                self._note_sent_route(item, now_us)
        # Calls may leave no balance for evidence.
        if now_us > self._mail_us + 2 * MAX_MAIL_WAIT_US and not budget.is_saving_before_evidence:
            body.free_bits = free_bits - (body.writer.size_bits - size_bits)
        else:
            allowance.limit_size(Priority.EVIDENCE)
        keys += self._fill_turn(
            relay, allowance, [x for x in items if x.record.key not in keys], slot
        )
        self.log.note_sent_turn(grid.count_slots(SlotKind.TURN, slot), keys)
        budget.draw_turn_jitter()
        self._turn_us, self._is_resigning = now_us, self._backbone.needs_children(now_us)
        self._clock_us = now_us if frame.has_clock else self._clock_us
        return frame

    def _fill_turn(
        self, relay: LimitedRelay, allowance: FrameAllowance, items: list[QueuedItem], slot: int
    ) -> list[Key]:
        """Add `items`, repair and rows, each from the balance of its priority; return the keys."""
        body, now_us, queue = allowance.frame.body, allowance.now_us, relay.queue
        is_routine = allowance.can_afford(body.free_bits, Priority.ROUTINE)
        cells = [each for each in items if get_item_rank(each, now_us) is Rank.CELL]
        mail = [each for each in items if get_item_rank(each, now_us) is not Rank.CELL]
        free_bits = body.free_bits
        allowance.limit_size(priority := self._get_mail_priority())
        is_starved = body.free_bits < MIN_MAIL_BITS and now_us > self._mail_us + MAX_MAIL_WAIT_US
        if is_starved:
            body.free_bits = min(free_bits, MIN_MAIL_BITS)
        for item in () if is_starved else self._list_call_retries(relay, now_us):
            is_first = item.send_count == 1 and queue.peers - item.holders
            mail.insert(0 if is_first else len(mail), item)
        first = [*filter(_is_new_end, mail), *filter(queue.is_awaited, mail)]
        keys = relay.add_records(body, first, now_us, is_starved)
        mail = [each for each in mail if each.record.key not in keys]
        self._repair.add_message_requests(body, max(0, body.free_bits - 2 * REQUEST_BITS), now_us)
        is_filter_due = queue.is_forwarding and now_us >= self.filters.due_us
        if is_filter_due and body.free_bits > FILTER_BITS + MIN_MAIL_BITS:
            self._repair.add_sweep(body, body.free_bits - FILTER_BITS, FILTER_RECORD_COUNT)
            self.filters.note_send(now_us)
        if is_repair_first := not is_starved and self._context.rng.random() < REPAIR_FIRST_SHARE:
            body.free_bits -= (withheld_bits := max(0, body.free_bits - FILTER_BITS) * bool(mail))
            relay.add_repair(body, False, now_us)
            body.free_bits += withheld_bits
        reserved_bits = relay.acknowledgements.count_bits(body)
        reserved_bits = min(reserved_bits, body.free_bits // 2)
        body.free_bits -= reserved_bits
        keys += relay.add_records(body, mail, now_us, may_skip=is_starved)
        body.free_bits += reserved_bits
        relay.acknowledgements.flush_items(body)
        if not mail or any(not queue.is_urgent(each) for each in keys):
            self._mail_us = now_us
        if mail and not keys:
            return keys
        self._repair.add_message_requests(body, 0, now_us)
        if all(each.record.key in keys for each in mail):
            self._repair.add_requests(body, 0, now_us, is_mail_only=True)
        allowance.limit_size(Priority.CELL if priority is Priority.TRANSIT else priority)
        keys += relay.add_records(body, cells, now_us)
        if not queue.list_waiting_items(now_us):
            self._confirmations.fill_turn(body, now_us)
            if not is_repair_first and (is_routine or priority is not Priority.TRANSIT):
                relay.add_repair(body, is_routine, now_us)
            if not (is_routine or self._liveness.renewals.is_deep):
                self._add_overdue_rows(relay, allowance, slot)
            allowance.limit_size(Priority.ROUTINE)
            keys += relay.add_records(body, queue.list_waiting_items(now_us, False), now_us)
            if not any(isinstance(each, Rows) for each in body.items):
                self._add_rows(relay, body, slot, now_us)
            keys += relay.add_records(body, queue.list_repeats(now_us), now_us)
        return keys

    def _add_overdue_rows(self, relay: LimitedRelay, allowance: FrameAllowance, slot: int) -> None:
        """A relay that pays for sweeps seldom has the balance for routine rows."""
        body, now_us = allowance.frame.body, allowance.now_us
        if now_us > self._rows_us + OVERDUE_LAPS * self._grid.turn_interval_us:
            allowance.limit_size(Priority.MAIL if self._has_sweep else Priority.CELL)
            body.free_bits = min(body.free_bits, OVERDUE_ROW_BITS)
            self._add_rows(relay, body, slot, now_us)

    def _add_rows(self, relay: LimitedRelay, body: FrameBody, slot: int, now_us: int) -> None:
        free_bits = body.free_bits
        relay.add_due_rows(body, slot, now_us)
        if free_bits - body.free_bits > OVERDUE_ROW_BITS // 2:
            self._rows_us = now_us

    def _is_mail_due(
        self,
        relay: LimitedRelay,
        allowance: FrameAllowance,
        items: list[QueuedItem],
        header_bits: int,
    ) -> bool:
        """Return whether the balance pays for all that waits, or for a whole turn of it."""
        body, now_us = allowance.frame.body, allowance.now_us
        idle_laps = (now_us - self._turn_us) / self._grid.turn_interval_us
        size_bits = relay.acknowledgements.count_bits(body)
        if idle_laps >= 1 and now_us >= self._repair.get_due_us(is_mail_only=True):
            size_bits += REQUEST_BITS
        retries = self._list_call_retries(relay, now_us)
        pressing = [x for x in retries if relay.queue.peers - x.holders and x.send_count == 1]
        pressing += filter(_is_new_end, items)
        for item in pressing or (*retries, *items):
            size_bits += relay.count_item_bits(body, item) if size_bits < body.free_bits else 0
        is_early = not (pressing or idle_laps >= OVERDUE_LAPS)
        priority = Priority.MAIL if is_early else self._get_mail_priority()
        return size_bits > 0 and allowance.can_afford(
            header_bits + SHORT_SET_BITS + size_bits, priority
        )

    @property
    def _has_sweep(self) -> bool:
        """A sweep among repeaters takes two turns and their retries within a minute or two."""
        return self._context.is_repeater and len(self._grid.repeaters) > 1

    def _get_mail_priority(self) -> Priority:
        return Priority.TRANSIT if self._has_sweep else Priority.LOCAL

    def _list_call_retries(self, relay: LimitedRelay, now_us: int) -> list[QueuedItem]:
        return relay.queue.list_unconfirmed_calls(now_us - self._grid.lap_us)

    def _find_stage(self, body: FrameBody, now_us: int) -> Stage | None:
        route = self._backbone.route
        self.sweep.parent = None if route is None or self._backbone.is_root else route.parent
        sweep, liveness = self.sweep, self._liveness
        stage = sweep.find_due_stage(body.origin.time_us, now_us)
        if stage == sweep.sent:  # In a shallow mesh, the next sweep mostly comes in time.
            is_needed = liveness.is_retry_needed(sweep.list_silent_relays(), now_us)
        else:
            is_last = stage and stage.phase is Phase.DOWN and sweep.is_leaf
            is_needed = not is_last or liveness.has_news(now_us)
        return stage if is_needed else None

    def _needs_clock(self, is_routine: bool, now_us: int) -> bool:
        interval_us = self._grid.turn_interval_us if is_routine else CLOCK_INTERVAL_US
        return (
            self._framer.has_lagging_neighbour
            or now_us > self._clock_us + interval_us
            or not self._neighbours.list_relays(now_us)
            or self._may_be_retry(now_us)
        )

    def _may_be_retry(self, now_us: int) -> bool:
        """A relay that has not followed the last stage may have restarted without the clock."""
        return self.sweep.has_retried and bool(self.sweep.list_silent_relays())

    def _list_header_items(
        self, body: FrameBody, slot: int, stage: Stage | None, is_routine: bool, now_us: int
    ) -> list[Item]:
        """Return the turn report, and the route and the turn usage if they are due."""
        report = self.log.build_report(self._grid.count_slots(SlotKind.TURN, slot))
        if stage is not None:
            is_late = stage.number < body.origin.time_us // SWEEP_PERIOD_US
            report = report._replace(phase=stage.phase, is_late=is_late)
        sweep = self.sweep
        items: list[Item] = [report._replace(height=sweep.height, has_branches=sweep.has_branches)]
        route, (parent, parent_us) = self._backbone.get_advertisement(now_us), self._parent
        if route is not None and (
            is_routine
            or report.phase is Phase.DOWN  # It brings the root's tick.
            or route.parent != parent
            or now_us < parent_us + SWEEP_PERIOD_US
            or now_us > self._route_us + ROUTE_LAPS * self._grid.turn_interval_us
            or self._backbone.needs_advertisement(now_us)
        ):
            items.append(route)
        if (is_resigning := self._backbone.needs_children(now_us)) or self._is_resigning:
            items.append(self._scheduler.build_usage(slot, is_resigning, now_us))
        return items

    def _note_sent_route(self, route: Route, now_us: int) -> None:
        self._backbone.note_advertisement(True, now_us)
        self._route_us = now_us
        if route.parent != self._parent[0]:
            self._parent = (route.parent, now_us)

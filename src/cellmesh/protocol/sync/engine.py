"""Slotted gossip: passes received items to the components, and sends in this node's slots."""

from enum import Enum, auto

from cellmesh.protocol.access.backbone import Backbone
from cellmesh.protocol.access.borrowing import TurnBorrower
from cellmesh.protocol.access.discovery import GroupDiscovery
from cellmesh.protocol.access.duty import AirtimeBudget, Priority
from cellmesh.protocol.access.neighbours import MIN_NEARNESS, SINGLE_PATH_EXPOSURE, Neighbours
from cellmesh.protocol.access.slots import CLOCK_LEASE_ROUNDS, SlotKind, get_slot_grid
from cellmesh.protocol.access.turns import MAX_SPARSE_COUNT, TurnScheduler
from cellmesh.protocol.context import DISTANT_PAST_US, NEVER_US, SYNC_DURATION_US, NodeContext
from cellmesh.protocol.core.gaps import MissingMessages
from cellmesh.protocol.core.node_state import NodeState
from cellmesh.protocol.core.records import FORK, ROW_KINDS, SITE, Cell, is_newer_cell
from cellmesh.protocol.core.rows import Row
from cellmesh.protocol.sync.fragments import Fragmenter
from cellmesh.protocol.sync.framing import Frame, Framer, OutgoingFrame
from cellmesh.protocol.sync.liveness import Liveness
from cellmesh.protocol.sync.offers import SETTLE_ROUNDS, Offers
from cellmesh.protocol.sync.queue import FRONT_EXPOSURE
from cellmesh.protocol.sync.reception import RecordReceiver
from cellmesh.protocol.sync.relay import Relay
from cellmesh.protocol.sync.repair import Reception, Repair
from cellmesh.protocol.sync.uplink import Uplink
from cellmesh.protocol.sync.urgency import URGENT_SLOT_COUNT
from cellmesh.protocol.sync.window import BACKLOG_RECORD_COUNT, Window
from cellmesh.protocol.wire.envelope import HIGH_SLOT_SIZE_BYTES
from cellmesh.protocol.wire.frames import (
    LIVENESS_STEP_US,
    Acknowledgement,
    Confirmations,
    Congestion,
    Filter,
    Item,
    LivenessSet,
    Reservation,
    Route,
    Rows,
    Summary,
    TurnUsage,
    Update,
)

ABSENCE_LAPS = 3  # A relay sends a record in about this many turns, so all may have been missed.
MAX_LISTEN_LAPS = 4  # For a clock, by a node that receives frames which it cannot open.
DEPENDENT_EXPOSURE = 0.01  # Of a repeater's turn, at a radio whose child hears no repeater well.
FULL_DEMAND_MARGIN_DB = 25  # A relay that hears a radio this well answers it whatever others do.
URGENT_RELAY_COUNT = 5  # If all relays in range were at the front, so many would send at once.
FIRST_RELAY_PROBABILITY = 0.6  # In a storm, one or two relays capture a frame.
BEACON_RELAY_COUNT = 1.5  # A node hears about this many beacons in a lap,
MIN_BEACON_PROBABILITY = 0.1  # and one from each relay within a neighbour timeout.


class Activity(Enum):
    REPORT = auto()
    EXTRA_REPORT = auto()
    WINDOW = auto()
    TURN = auto()
    BORROWED_TURN = auto()
    URGENT_REPORT = auto()  # It takes two report slots, which a storm of messages leaves alone.
    URGENT_TURN = auto()  # Out of turn.
    ADVERTISEMENT = auto()
    CLOCK_TURN = auto()  # An empty frame with the clock. It does not make its sender a relay.


def _has_cell(item: Item, kind: int) -> bool:
    return isinstance(item, Update) and isinstance(item.content, Cell) and item.content.kind == kind


class Gossip:
    def __init__(self, context: NodeContext, state: NodeState) -> None:
        self._context = context
        self._clock = clock = state.clock
        self._state = state
        self.grid = grid = get_slot_grid(context.network)
        self._framer = Framer(context, grid, clock)
        self._budget = AirtimeBudget(context)
        self._neighbours = Neighbours(grid.turn_interval_us)
        self._backbone = Backbone(context, grid, clock, self._neighbours)
        self._turns = TurnScheduler(context, grid, self._neighbours, state.store)
        self._fragmenter = Fragmenter(context.network)
        self._liveness = Liveness(context, state)
        self._discovery = GroupDiscovery(context, grid, state.presence)
        self._offers = Offers(context, grid)
        self._repair = Repair(
            context, grid, state, self._offers, lambda *offer: self._records.offer_record(*offer)
        )
        self._borrower = TurnBorrower(context, grid)
        self._window = Window(context, grid, state, self._fragmenter, self._offers)
        self.uplink = Uplink(
            context, grid, state, self._framer, self._backbone, self._repair, self._window
        )
        self._records: RecordReceiver = RecordReceiver(
            context, state, self._repair, self._fragmenter, self._offers, self.uplink
        )
        self.relay: Relay | None = None
        self._slots: dict[Activity, int] = {}
        self._last_slot = -1  # In which this node was due to send.
        self._store_clock_us = self._sense_us = NEVER_US
        if self._budget.is_record_exact:
            self._store_clock_us = grid.round_us
        self._turn_us = 0  # When this node last heard a turn.
        self._beacon_due_us = self._report_us = DISTANT_PAST_US
        self._free_colours: list[int] = []  # To borrow, if this relay's last turn left a backlog.
        # A repeater starts a mesh of its own sooner than a radio does.
        listen_us = CLOCK_LEASE_ROUNDS * grid.round_us * (1 if context.is_repeater else 2)
        self._review_us = round(listen_us * context.rng.uniform(1, 2))
        self._needs_lease = False  # For a row that only a turn of this radio can bring to a relay.
        self._listen_us, self._has_free_window = self._review_us, False

    def plan_slots(self, earliest_us: int, now_us: int) -> int:
        """Choose slots that start at or after `earliest_us`; return the time of the next timer."""
        grid, slots, offset_us = self.grid, self._slots, self._clock.offset_us
        self._records.spread_changes(now_us)
        if not self._clock.is_set:
            return self._review_us
        first_slot = max(grid.find_next_slot(earliest_us + offset_us), self._last_slot + 1)
        if Activity.REPORT not in slots:
            slots[Activity.REPORT] = self.uplink.find_report_slot(first_slot)
        if Activity.WINDOW not in slots and (slot := self.uplink.find_window(first_slot, now_us)):
            slots[Activity.WINDOW] = slot
        if (
            self.relay
            and Activity.WINDOW not in slots
            and self.relay.queue.list_window_items(now_us)
        ):
            slots[Activity.WINDOW] = grid.find_slot(SlotKind.WINDOW, first_slot)
        if self.relay is not None and Activity.TURN not in slots:
            slots[Activity.TURN] = self._turns.find_turn(first_slot, now_us)
        if Activity.BORROWED_TURN not in slots and self._may_borrow(now_us):
            slots[Activity.BORROWED_TURN] = grid.find_slot(SlotKind.TURN, first_slot)
        if Activity.URGENT_REPORT not in slots and self._needs_urgent_report(now_us):
            slots[Activity.URGENT_REPORT] = (
                grid.find_slot(SlotKind.WINDOW, first_slot + URGENT_SLOT_COUNT) - URGENT_SLOT_COUNT
            )
        if Activity.URGENT_TURN not in slots and self._needs_urgent_turn():
            slots[Activity.URGENT_TURN] = grid.find_slot(SlotKind.TURN, first_slot)
        # On another clock, a relay's turns may always collide with its neighbours' turns.
        needs_reports = (
            self.relay is None
            or self._framer.has_lagging_neighbour
            or self._needs_recruiting_report(now_us)
        )
        if (
            needs_reports
            and Activity.EXTRA_REPORT not in slots
            and (slot := self.uplink.draw_extra_slot(first_slot, now_us))
        ):
            slots[Activity.EXTRA_REPORT] = slot
        slot_us = grid.get_start_us(min(slots.values())) - offset_us
        return min(slot_us, self._review_us, self._store_clock_us, self._sense_us)

    def handle_timer(self, now_us: int) -> None:
        grid, mesh_us = self.grid, now_us + self._clock.offset_us
        for activity, slot in list(self._slots.items()):
            if grid.get_start_us(slot) <= mesh_us:
                del self._slots[activity]
                if slot > self._last_slot and mesh_us <= grid.get_deadline_us(slot):
                    self._use_slot(activity, slot, now_us)
        if self._context.effects.transmission is not None:
            return  # A sync would delay it.
        if now_us >= self._sense_us:
            is_on_time, self._sense_us = now_us <= self._sense_us + SYNC_DURATION_US, NEVER_US
            self._context.effects.sense_carrier = is_on_time
        if now_us >= self._store_clock_us:
            is_accruing = self._budget.store_accrued_balance(now_us)
            self._store_clock_us = now_us + grid.round_us if is_accruing else NEVER_US
            self._clock.store_time(now_us)
        if now_us >= self._review_us:
            self._review_role(now_us)

    def receive_frame(self, arrival_us: int, payload: bytes, rssi_dbm: int, now_us: int) -> bool:
        """Return whether the frame is accepted. Raises MalformedFrameError."""
        state, radio = self._state, self._context.radio
        request_us = arrival_us - radio.airtime_us[len(payload)] - radio.turnaround_us
        if (frame := self._framer.open_payload(request_us, payload)) is None:
            if not self._clock.is_set:  # A mesh is running, and this wall clock may be wrong.
                max_listen_us = self._listen_us + MAX_LISTEN_LAPS * self.grid.turn_interval_us
                self._review_us = min(now_us + self._listen_us, max_listen_us)
            return False
        if not self._synchronize_clock(frame.slot, request_us, now_us):
            return False
        origin, sender = frame.origin, frame.origin.sender
        if frame.items or not origin.is_turn or sender in self.grid.initial_colours:
            self._receive_items(frame, rssi_dbm - radio.sensitivity_dbm, now_us)
        state.note_contact(sender, origin.session_id, request_us, now_us)
        return True

    def _receive_items(self, frame: Frame, margin_db: float, now_us: int) -> None:
        reception = self._note_sender(frame, margin_db, now_us)
        # Any item may complete a shutdown notice from an earlier boot of the sender.
        sent_us = self.grid.get_start_us(frame.slot) - self._clock.offset_us
        self._state.note_alive((frame.origin.sender,), sent_us, now_us)
        # A reset notice precedes the message that has revealed the fork.
        for item in sorted(frame.items, key=lambda each: not _has_cell(each, FORK)):
            if isinstance(item, Rows):
                self._receive_rows(item.rows, frame, reception, now_us)
            elif isinstance(item, Update):
                self._records.receive_update(item, reception, now_us)
            elif isinstance(item, Summary):
                self._repair.receive_summary(item, reception, now_us)
            elif isinstance(item, LivenessSet):
                self._receive_liveness_set(item, frame, now_us)
            elif isinstance(item, Acknowledgement):
                self._records.receive_acknowledgement(item, reception, now_us)
            elif isinstance(item, Confirmations):
                self.uplink.confirmations.receive_item(
                    item, frame.origin, reception.exposure, now_us
                )
            elif isinstance(item, Reservation):
                self._receive_reservation(item.address, frame, now_us)
            elif isinstance(item, Filter):
                self.uplink.note_request(frame.slot, now_us)
                self._repair.receive_filter(item, reception, now_us)
            elif isinstance(item, MissingMessages):
                self.uplink.note_request(frame.slot, now_us)
                self._repair.receive_request(item, reception, now_us)
            elif not isinstance(item, Congestion):
                self._receive_beacon_item(item, frame, margin_db, now_us)
        if frame.origin.is_turn and self.relay is not None:
            self.relay.note_heard_turn(frame, reception.exposure)
        if not frame.origin.is_turn and self._is_sparse_relay():
            self._answer_hidden_relay(frame, now_us)

    def _note_sender(self, frame: Frame, margin_db: float, now_us: int) -> Reception:
        neighbours, origin, sender = self._neighbours, frame.origin, frame.origin.sender
        exposure = demand = 0.0
        if origin.is_turn:
            neighbour = neighbours.note_frame(sender, margin_db, now_us)
            if now_us > self._turn_us + ABSENCE_LAPS * self.grid.turn_interval_us:
                self._window.backoff.reset_probability()
            if now_us > self._turn_us + self.grid.catch_up_us:
                self._repair.returned_us = now_us
            neighbour.turn_us = self._turn_us = now_us
            if self.relay is not None:
                self._borrower.note_heard_turn(frame.slot)
            self._turns.note_heard_turn(frame.slot, sender)
            if self._is_local_turn(sender):
                self.uplink.voucher.note_neighbour(sender)
            else:
                self.uplink.voucher.note_relayed_evidence(sender, origin.time_us)
            self.uplink.admission.note_turn(Congestion in map(type, frame.items))
            exposure = 1.0 if self.relay is None else neighbours.compute_nearness(neighbour)
            if sender in self.grid.initial_colours and self._backbone.has_dependent_radio(now_us):
                exposure = DEPENDENT_EXPOSURE
            if self.relay is not None or neighbour is self._backbone.get_parent():
                demand = MIN_NEARNESS
        else:
            self.uplink.voucher.note_neighbour(sender)
            item_types = set(map(type, frame.items))  # A frame with other items needs no admission.
            is_request = bool(item_types) and item_types <= {Filter, MissingMessages}
            # Advertisements take idle slots, so they must not hold back the other extra frames.
            is_advertisement = self._discovery.is_cut_off and item_types <= {Route}
            if not is_advertisement or self.grid.get_kind(frame.slot) is SlotKind.WINDOW:
                self.uplink.note_report(sender, frame.slot, is_request)
            is_cut_off = now_us > self._turn_us + ABSENCE_LAPS * self.grid.turn_interval_us
            needs_candidates = self._backbone.is_root or self._backbone.may_recruit_without_offer()
            if sender in neighbours or needs_candidates or is_cut_off:
                neighbours.note_frame(sender, margin_db, now_us)
            if self.relay is not None:
                demand = min(max(margin_db / FULL_DEMAND_MARGIN_DB, MIN_NEARNESS), 1)
                if self.grid.get_kind(frame.slot) is SlotKind.WINDOW:
                    self.relay.grants.cancel_request(sender)
        if self.relay is not None:
            self.relay.note_sender(sender, origin.session_id, now_us)
        return Reception(origin, exposure, demand)

    def _is_local_turn(self, sender: int) -> bool:
        """A radio's turn may reach no repeater. Where those are heard, only theirs are proof."""
        return self._backbone.hears_repeater and sender not in self.grid.initial_colours

    def _receive_liveness_set(self, item: LivenessSet, frame: Frame, now_us: int) -> None:
        uplink = self.uplink
        if not frame.origin.is_turn:  # A radio vouches for owners whose evidence no turn brings.
            rows = uplink.voucher.receive_vouched_set(item)
            if self.relay is not None:
                self.relay.rows.note_rows(rows, (), 0, now_us)
        self._liveness.merge_set(item, now_us)
        if frame.origin.is_turn:
            if not (is_local := self._is_local_turn(frame.origin.sender)):
                uplink.voucher.note_set(item)
            uplink.reporter.note_set(item, is_local)
            if uplink.reporter.count_unheard_cycles(now_us) >= 1:
                uplink.note_exceptions(item, frame.origin.time_us)

    def _receive_reservation(self, address: int, frame: Frame, now_us: int) -> None:
        if frame.origin.is_turn:
            self._window.backoff.note_grant(frame.slot, address == self._context.address)
            if address == self._context.address and now_us >= self._offers.due_us:
                self.uplink.add_token()
            if self.relay is not None:
                self.relay.grants.note_grant(address, frame.slot)
        elif self.relay is not None:
            self.relay.grants.note_request(address, now_us)

    def _receive_beacon_item(
        self, item: Route | TurnUsage, frame: Frame, margin_db: float, now_us: int
    ) -> None:
        neighbours, relay, sender = self._neighbours, self.relay, frame.origin.sender
        neighbour = neighbours.get(sender) or neighbours.note_frame(sender, margin_db, now_us)
        if isinstance(item, Route):
            if self._backbone.note_route(sender, neighbour, item, now_us):
                self._review_us = now_us
            return
        neighbour.usage, neighbour.usage_us = item, now_us
        self._turns.note_usage(item, now_us)
        if frame.origin.is_turn and relay is not None and sender in relay.queue.peers:
            received_mask, lost_mask = self._turns.note_peer_usage(item, sender, frame.slot)
            neighbour.missed_turn_count = self._turns.get_missed_count(sender)
            if self._window.are_turns_lost and not self._turns.are_turns_lost():
                self.uplink.announce_usage(None, now_us)
            self._window.are_turns_lost = self._turns.are_turns_lost()
            self._borrower.release_colours(lost_mask)
            relay.note_peer_turns(received_mask, lost_mask, sender, frame.slot)
            if not relay.queue.has_parallel_paths():
                relay.rows.note_lost_turns(lost_mask)

    def _synchronize_clock(self, slot: int, request_us: int, now_us: int) -> bool:
        """Return whether the frame was on time. One that sets the clock may be a replay."""
        if not self._clock.is_set:
            self._review_us = now_us + (0 if self._context.is_repeater else self.grid.lap_us)
        start_us = self.grid.get_start_us(slot)
        jump_us = self._state.note_clock(start_us, request_us)
        return jump_us <= self.grid.get_deadline_us(slot) - start_us

    def _review_role(self, now_us: int) -> None:
        context, grid, state = self._context, self.grid, self._state
        if not self._clock.is_set:
            state.note_clock(None, now_us)
        self._review_us = now_us + round(grid.lap_us * context.rng.uniform(0.5, 1))
        needs_lease, self._needs_lease = self._needs_lease, False
        if (needs_lease or self._window.has_backlog(now_us)) and self._draw_lease(now_us):
            self._backbone.renew_lease(now_us)
        self.uplink.review_parent(self._turn_us, now_us)
        self.uplink.review_evidence(now_us)
        self._backbone.choose_route(now_us)
        self._offers.relay_count = len(self._neighbours.list_relays(now_us))
        self.uplink.confirmations.relay_count = self._offers.relay_count
        repeaters = self._neighbours.list_relays(now_us).keys() & grid.repeaters
        is_dense = len(repeaters) > MAX_SPARSE_COUNT
        self.uplink.reporter.has_many_repeaters = self._liveness.has_many_repeaters = is_dense
        self._offers.expire_records(now_us)
        # A radio that was cut off relays until it has a route, but needs no other node's mail.
        backbone = self._backbone
        is_leaf = is_dense and not (context.is_repeater or backbone.has_dependent_radio(now_us))
        self._repair.set_role(backbone.is_relay and not is_leaf, now_us)
        if not self._backbone.is_relay:
            self.relay, self._window.are_turns_lost = None, False
        elif self.relay is None:
            self.relay = relay = Relay(
                context, grid, state, self._repair, self._fragmenter, self._liveness, now_us
            )
            self._turns.start_relaying()
            self._update_peers(relay, now_us)
            for record in state.unacknowledged.values():
                relay.push_record(record, now_us)
            for record in self._offers.list_records():
                relay.offer_record(record, 1, now_us)
            self._offers.clear_records()
        self._records.relay = self.relay

    def _draw_lease(self, now_us: int) -> bool:
        """Only radios that have just won a window have a backlog. They share the free colours."""
        relays = set(self._neighbours.list_relays(now_us))
        weight = self._window.count_own_messages() / BACKLOG_RECORD_COUNT
        if weight >= 1:  # Unlike offers, those are not supplied by a radio that already relays.
            relays.intersection_update(self.grid.repeaters)
        if len(relays) >= MAX_SPARSE_COUNT:
            return False
        winner_count = SETTLE_ROUNDS * self.grid.lane_count / max(1, weight)
        return self._context.rng.random() * winner_count < len(
            self._turns.list_free_colours(now_us)
        )

    def _use_slot(self, activity: Activity, slot: int, now_us: int) -> None:
        context, grid, uplink = self._context, self.grid, self.uplink
        airtime_us = context.radio.airtime_us
        frame, is_probe, is_advertisement = None, False, activity is Activity.ADVERTISEMENT
        if activity is Activity.REPORT:
            if self._is_report_early(now_us):
                return
            self._report_us = now_us
            row = uplink.start_report(slot, now_us)
            if self.relay is not None:
                if row is not None:
                    self.relay.rows.note_rows([row], [row], 0, now_us)
                is_probe = not self._needs_own_report(now_us)
                if is_probe and not self._claim_probe(now_us):
                    is_advertisement = self._claim_advertisement(slot, False, now_us)
                    if not is_advertisement:
                        return
            else:
                is_advertisement = self._claim_advertisement(slot, row is not None, now_us)
        if self._state.has_lost_disk and not self._state.is_ended:
            self._budget.revoke_initial_balance(now_us)
        if self._budget.get_balance_us(now_us) < self._compute_min_balance_us(slot, now_us):
            if activity is Activity.TURN and self.relay is not None and grid.are_turns_limited:
                frame = self._build_liveness_turn(slot, now_us)
        elif is_advertisement:
            frame = self._build_advertisement(slot, now_us)
        elif is_probe or activity is Activity.CLOCK_TURN:
            frame = self._framer.create_frame(slot, has_clock=True)
        elif activity in (Activity.REPORT, Activity.EXTRA_REPORT):
            frame = uplink.build_report(slot, activity is Activity.EXTRA_REPORT, now_us)
        elif activity is Activity.URGENT_REPORT:
            frame = self._framer.create_frame(slot, False, URGENT_SLOT_COUNT)
            if not self._window.add_calls(frame.body, now_us):
                return
        elif activity is Activity.URGENT_TURN:
            probability = URGENT_RELAY_COUNT / (1 + self._offers.relay_count)
            if self.relay and not self.relay.queue.get_urgent_exposure():
                probability = FIRST_RELAY_PROBABILITY
            if self.relay and self._needs_urgent_turn() and context.rng.random() < probability:
                frame = self._framer.create_frame(slot)
                self.relay.add_urgent_records(frame.body, now_us)
        elif activity is Activity.WINDOW:
            frame = self._build_window(slot, now_us)
            if frame is None:
                self._sense_us = now_us + airtime_us[0] // 2
        elif self.relay is not None and (
            (activity is Activity.TURN and not self._is_turn_needless(self.relay, now_us))
            or (self._may_borrow(now_us) and self._borrower.borrow_turn(slot, self._free_colours))
        ):
            frame = self._build_turn(self.relay, slot, now_us)
        if frame is None:
            return
        self._last_slot, body = slot + (activity is Activity.URGENT_REPORT), frame.body
        if grid.get_kind(slot) is not SlotKind.REPORT:
            self._has_free_window = body.origin.is_turn and not context.is_repeater
        message_ids = self._fragmenter.list_message_ids(body.items)
        is_shared = activity is Activity.REPORT and Route not in map(type, body.items)
        backoff_db = self._backbone.compute_backoff_db(now_us) if is_shared else 0
        transmission = self._framer.create_transmission(frame, slot, message_ids, backoff_db)
        context.effects.transmission = transmission
        lease_end_us = self._clock.stored_us + CLOCK_LEASE_ROUNDS * grid.round_us
        if grid.get_start_us(slot) >= lease_end_us or self._budget.is_record_exact:
            self._store_clock_us = now_us
        self._budget.spend_airtime(now_us, airtime_us[len(transmission.payload)])

    def _compute_min_balance_us(self, slot: int, now_us: int) -> int:
        """A frame must leave airtime for the longer ones that carry messages, and for a stop."""
        airtimes_us, kind = self.grid.airtimes_us, self.grid.get_kind(slot)
        if self._state.is_ended:
            return airtimes_us[kind]
        balance_us = airtimes_us[kind] + self._budget.notice_reserve_us
        if self.relay is not None:
            balance_us += self._budget.turn_jitter_us
            if self.grid.are_turns_limited:
                return self._budget.add_reserve(
                    balance_us, self._get_priority(self.relay, kind, now_us)
                )
        # A radio's turns may reach no relay, so it can use one window between any two of them.
        has_free_window = kind is SlotKind.WINDOW and self._has_free_window
        if self.relay is not None and kind is not SlotKind.TURN and not has_free_window:
            return balance_us + airtimes_us[SlotKind.TURN]
        if kind is SlotKind.REPORT and self._window.has_due_records(False, now_us):
            return balance_us + airtimes_us[SlotKind.WINDOW]
        return balance_us

    def _get_priority(self, relay: Relay, kind: SlotKind, now_us: int) -> Priority:
        if kind is SlotKind.TURN:
            return Priority.MAIL if relay.queue.has_waiting_message() else Priority.ROUTINE
        if kind is SlotKind.WINDOW and (
            self._window.has_due_records(True, now_us) or relay.queue.list_window_items(now_us)
        ):
            return Priority.MAIL
        return Priority.ROUTINE if self._has_free_window else Priority.SPARE

    def _is_report_early(self, now_us: int) -> bool:
        """An echo takes a turn. Reports in every shorter cycle would use the backlog's reserve."""
        return (
            now_us < self._report_us + self.grid.turn_interval_us
            and not self._budget.has_surplus(now_us)
            and not self._state.is_ended
        )

    def _is_turn_needless(self, relay: Relay, now_us: int) -> bool:
        """An isolated radio saves its airtime for the heal: a probe stands for one idle turn."""
        return self._backbone.has_probed(now_us) and not relay.queue.list_records()

    def _is_sparse_relay(self) -> bool:
        relay = self.relay
        return (
            relay is not None and bool(relay.queue.peers) and not relay.queue.has_parallel_paths()
        )

    def _claim_probe(self, now_us: int) -> bool:
        """A repeater sends none, because it would destroy the reports that share its slot."""
        may_probe = self._is_sparse_relay() and not self._context.is_repeater
        return may_probe and self._discovery.claim_probe(now_us)

    def _claim_advertisement(self, slot: int, has_row: bool, now_us: int) -> bool:
        """Return whether to advertise in the own report `slot`. If it is needed, plan another.

        A radio without a parent already looks for one, and a pending record needs the airtime.
        """
        route = self._backbone.route
        is_due = (
            not self._context.is_repeater
            and route is not None
            and route.parent is not None
            and not self._state.unacknowledged
            and self._budget.has_surplus(now_us)
            and not self._backbone.needs_recruitment(now_us)
            and self._discovery.claim_advertisement(now_us)
        )
        if not is_due or (not has_row and self._discovery.is_slot_idle(slot, now_us)):
            return is_due
        if (idle_slot := self._discovery.draw_idle_slot(slot + 1, now_us)) is not None:
            self._slots[Activity.ADVERTISEMENT] = idle_slot
        return False

    def _build_advertisement(self, slot: int, now_us: int) -> OutgoingFrame:
        """A report has room for the clock or for the route. Another group may need either."""
        route = self._backbone.get_advertisement(now_us)
        frame = self._framer.create_frame(slot)
        if route is not None and self._context.rng.random() < 0.5 and frame.body.add_item(route):
            return frame
        # On another clock, all report slots may coincide with that group's turns.
        if (turn := self._turns.draw_idle_turn(slot, now_us)) is not None:
            self._slots[Activity.CLOCK_TURN] = turn
        return self._framer.create_frame(slot, has_clock=True)

    def _answer_hidden_relay(self, frame: Frame, now_us: int) -> None:
        """Send the own claim in a window if the sender is a relay whose turns are not heard."""
        is_probe_or_claim = not frame.items or TurnUsage in map(type, frame.items)
        if is_probe_or_claim and frame.origin.sender not in self._neighbours.list_relays(now_us):
            usage = self._turns.build_usage(frame.slot, self._backbone.is_resigning(now_us), now_us)
            self.uplink.announce_usage(usage, now_us)

    def _needs_recruiting_report(self, now_us: int) -> bool:
        return not self._context.is_repeater and self._backbone.needs_recruitment(now_us)

    def _needs_own_report(self, now_us: int) -> bool:
        """A radio that relays also reports while no relay is known to receive its turns."""
        return self._needs_recruiting_report(now_us) or (
            not self._context.is_repeater
            and (
                self._window.are_turns_lost
                or self.uplink.reporter.count_unheard_cycles(now_us) >= 1
            )
            and bool(self._neighbours.list_relays(now_us))
        )

    def _may_borrow(self, now_us: int) -> bool:
        """A relay that hears no other may be cut off, so it saves its airtime."""
        return (
            self.relay is not None
            and bool(self._free_colours)
            and now_us < self._turn_us + ABSENCE_LAPS * self.grid.lap_us
            and self.relay.has_backlog()
            and self._budget.has_reserve(now_us)
        )

    def _needs_urgent_report(self, now_us: int) -> bool:
        return (
            self.relay is None
            and self._window.calls.has_call()
            and now_us < self._turn_us + ABSENCE_LAPS * self.grid.turn_interval_us
            and self._budget.has_reserve(now_us)
        )

    def _needs_urgent_turn(self) -> bool:
        """A relay on a single path borrows turns and uses windows for any message."""
        relay = self.relay
        return (
            relay is not None
            and self._liveness.has_many_repeaters
            and relay.queue.get_urgent_exposure() < FRONT_EXPOSURE
        )

    def _build_window(self, slot: int, now_us: int) -> OutgoingFrame | None:
        uplink, window, relay = self.uplink, self._window, self.relay
        if (
            uplink.find_window(slot, now_us)
            and window.draw_access(slot, relay is not None, now_us)
            and (frame := uplink.build_window(slot, now_us))
        ):
            if window.are_turns_lost:  # They were the only path for its subtree's evidence.
                self._liveness.add_window_set(frame.body, now_us)
            # A root without a neighbour may be on another clock, and its turns may all collide.
            is_isolated = self._backbone.is_root and self._backbone.get_parent() is None
            has_room = frame.body.free_bits >= 8 * HIGH_SLOT_SIZE_BYTES
            return frame._replace(has_clock=is_isolated and has_room)
        if relay is None:
            return None
        frame = self._framer.create_frame(slot)
        return frame if relay.fill_window(frame.body, now_us) else None

    def _update_peers(self, relay: Relay, now_us: int) -> None:
        self._turns.peers = peers = self._backbone.list_peers(now_us)
        relays = self._neighbours.list_relays(now_us)
        relay.set_peers(peers, len(relays), len(relays.keys() - self.grid.repeaters), now_us)
        self._turns.is_site_pending = (self._context.address, SITE) in self._state.unacknowledged
        if relays:  # Only a relay can echo.
            relay.repeat_own_records(now_us)
        self._window.is_echo_unlikely = (
            not self._context.is_repeater
            and len(relays.keys() & self.grid.repeaters) >= MAX_SPARSE_COUNT
            and bool(self._state.unacknowledged)
        )
        self._window.are_turns_lost = self._turns.are_turns_lost()

    def _build_turn(self, relay: Relay, slot: int, now_us: int) -> OutgoingFrame:
        backbone, turns = self._backbone, self._turns
        relay_count = len(self._neighbours.list_relays(now_us))
        probability = max(BEACON_RELAY_COUNT / (1 + relay_count), MIN_BEACON_PROBABILITY)
        turns.note_sent_turn(slot)
        self._budget.draw_turn_jitter()
        self._update_peers(relay, now_us)
        is_resigning = backbone.is_resigning(now_us)
        # Beside a backlog, one beacon in a lap is enough: a turn usage covers a whole lap.
        has_room = now_us > self._beacon_due_us or not relay.queue.has_backlog()
        is_beacon = (
            turns.needs_beacon
            or is_resigning
            or self._framer.has_lagging_neighbour
            or not relay_count
            or backbone.needs_advertisement(now_us)
            or (has_room and (backbone.is_root or self._context.rng.random() < probability))
        )
        frame = self._framer.create_frame(slot, has_clock=is_beacon)
        body = frame.body
        relay.add_urgent_records(body, now_us)
        # On a single path, the root's tick must cross every hop before the root times out.
        needs_topology = is_beacon or (has_room and not relay.queue.has_parallel_paths())
        if needs_topology:
            self._beacon_due_us = now_us + self.grid.lap_us - self.grid.round_us
            body.add_item(turns.build_usage(slot, is_resigning, now_us))
        if self._window.are_turns_lost:
            self.uplink.announce_usage(turns.build_usage(slot, is_resigning, now_us), now_us)
        if is_beacon:
            turns.needs_beacon = is_resigning
        if needs_topology and (route := backbone.get_advertisement(now_us)) is not None:
            body.add_item(route)
            backbone.note_advertisement(True, now_us)
        if relay.queue.has_parallel_paths() and self.uplink.admission.is_congested():
            body.add_item(Congestion())
        may_repeat = self._budget.has_surplus(now_us) and backbone.get_parent() is not None
        self.uplink.confirmations.fill_turn(body, now_us)
        relay.fill_turn(body, slot, may_repeat, now_us)
        relay.note_sent_turn(body, slot)
        if Reservation in map(type, body.items):  # This relay must listen in that window.
            self._window.backoff.note_grant(slot, False)
        # Among many relays, a colour that seems free is one whose senders collide here.
        may_borrow = relay.has_backlog() and not relay.queue.has_parallel_paths()
        self._free_colours = turns.list_free_colours(now_us) if may_borrow else []
        return frame

    def _build_liveness_turn(self, slot: int, now_us: int) -> OutgoingFrame | None:
        """Return a short turn for evidence that cannot wait for the airtime of a whole one."""
        if not self._liveness.is_renewal_due(now_us):
            return None
        backbone, framer, radio = self._backbone, self._framer, self._context.radio
        route = backbone.get_advertisement(now_us) if backbone.needs_advertisement(now_us) else None
        frame = framer.create_frame(slot, route is not None or framer.has_lagging_neighbour)
        if route is not None:
            frame.body.add_item(route)
        balance_us = int(self._budget.get_balance_us(now_us)) - self._budget.notice_reserve_us
        reserved_bits = 8 * (self.grid.get_size_bytes(slot) - radio.get_max_size_bytes(balance_us))
        if not self._liveness.add_exact_set(frame.body, reserved_bits, now_us):
            return None
        if route is not None:
            backbone.note_advertisement(True, now_us)
        self._turns.note_sent_turn(slot)
        return frame

    def _receive_rows(
        self, rows: tuple[Row, ...], frame: Frame, reception: Reception, now_us: int
    ) -> None:
        state, (origin, exposure, demand) = self._state, reception
        if origin.is_turn:
            if not (is_local := self._is_local_turn(origin.sender)):
                self.uplink.voucher.note_rows(rows)
            self.uplink.reporter.note_relayed_rows(len(rows))
        else:
            self.uplink.note_rows(rows, frame.slot, now_us)
        new_rows = state.merge_rows(rows, now_us)
        if origin.is_turn and self.relay is None and self._offers.relay_count < MAX_SPARSE_COUNT:
            self._needs_lease |= self._has_unshared_row(rows, origin.sender, now_us)
        if self._offers.has_records():
            for row in rows if origin.is_turn else new_rows:
                for cell in filter(None, (row.position, row.telemetry)):
                    if cell == state.store.cells[cell.kind][cell.owner]:
                        self._offers.note_echo(cell, now_us)
        for row in rows:
            if row.address == self._context.address and origin.is_turn:
                self.uplink.reporter.note_echo(row, is_local)
                for cell in filter(None, (row.position, row.telemetry)):
                    state.note_held_elsewhere(cell)
            elif row.address == origin.sender and row.form and self.relay is not None:
                self._return_lost_cells(row, demand, now_us)
        for cell in state.list_disowned_cells():
            if origin.is_turn and self.relay is None:
                self._records.offer_record(cell, demand, now_us)
        if self.relay is not None:
            if not self.relay.queue.has_parallel_paths():
                exposure *= SINGLE_PATH_EXPOSURE
            self.relay.rows.note_rows(rows, new_rows, exposure, now_us)

    def _has_unshared_row(self, rows: tuple[Row, ...], sender: int, now_us: int) -> bool:
        """Return whether the parent lacks a held row whose owner can no longer supply it."""
        route, state = self._backbone.route, self._state
        if route is None or route.parent != sender:
            return False
        since_us = now_us - LIVENESS_STEP_US - self.grid.cycle_us
        return any(
            state.get_row(row.address, row.form, now_us).tick > row.tick + 1
            for row in rows
            if row.form and 0 < state.presence.heard_us[row.address] < since_us
        )

    def _return_lost_cells(self, row: Row, demand: float, now_us: int) -> None:
        """Take an owner's own row. A cell that is older than the held one is from an old disk."""
        for kind, cell in zip(ROW_KINDS[: row.form], (row.position, row.telemetry), strict=False):
            held = self._state.store.cells[kind][row.address]
            if held is not None and is_newer_cell(held, cell) and self.relay is not None:
                self.relay.queue.request_record(held, demand, now_us)

"""Slotted gossip: wires the components, chooses this node's role, and sends in its slots."""

from enum import Enum, auto

from cellmesh.protocol.access.backbone import Backbone
from cellmesh.protocol.access.borrowing import TurnBorrower
from cellmesh.protocol.access.discovery import GroupDiscovery
from cellmesh.protocol.access.duty import AirtimeBudget
from cellmesh.protocol.access.neighbours import Neighbours
from cellmesh.protocol.access.slots import CLOCK_LEASE_ROUNDS, SlotKind, get_slot_grid
from cellmesh.protocol.access.turns import MAX_SPARSE_COUNT, TurnScheduler
from cellmesh.protocol.access.weak_windows import WeakWindows
from cellmesh.protocol.context import DISTANT_PAST_US, NEVER_US, SYNC_DURATION_US, NodeContext
from cellmesh.protocol.core.node_state import NodeState
from cellmesh.protocol.core.records import SITE
from cellmesh.protocol.core.rows import Row
from cellmesh.protocol.sync.announcements import KeyAnnouncer
from cellmesh.protocol.sync.bulletins import BulletinUplink
from cellmesh.protocol.sync.dispatch import ABSENCE_LAPS, FrameDispatcher
from cellmesh.protocol.sync.evidence_requests import EvidenceRequests
from cellmesh.protocol.sync.fragments import Fragmenter
from cellmesh.protocol.sync.framing import Frame, Framer, OutgoingFrame
from cellmesh.protocol.sync.liveness import Liveness
from cellmesh.protocol.sync.offers import SETTLE_ROUNDS, Offers
from cellmesh.protocol.sync.peer_evidence import PeerEvidence
from cellmesh.protocol.sync.peers import PeerRepair
from cellmesh.protocol.sync.reception import RecordReceiver
from cellmesh.protocol.sync.relay import Relay, create_update
from cellmesh.protocol.sync.repair import Repair
from cellmesh.protocol.sync.shutdown_notices import ShutdownNotices
from cellmesh.protocol.sync.uplink import Uplink
from cellmesh.protocol.sync.weak_readers import is_weak_reader
from cellmesh.protocol.sync.window import BACKLOG_RECORD_COUNT, Window
from cellmesh.protocol.wire.envelope import HIGH_SLOT_SIZE_BYTES, read_sender
from cellmesh.protocol.wire.frames import (
    CallMarker,
    Congestion,
    PeerMarker,
    Reservation,
    Route,
    Rows,
    WeakReaderMarker,
)

MIN_RELIABLE_RATIO = 0.7  # Of a peer's turns. Below it, three in a row arrive one time in three.
MAX_LISTEN_LAPS = 4  # For a clock, by a node that receives frames which it cannot open.
CALL_REPORT_COUNT = 2  # The report slots that a call frame takes. They precede the window.
BEACON_RELAY_COUNT = 1.5  # A node hears about this many beacons in a lap,
MIN_BEACON_PROBABILITY = 0.1  # and one from each relay within a neighbour timeout.


class Activity(Enum):
    REPORT = auto()
    EXTRA_REPORT = auto()
    WINDOW = auto()
    TURN = auto()
    BORROWED_TURN = auto()
    CALL = auto()  # Urgent records or bulletins, outside this node's own slots.
    NOTICES = auto()  # Of shutdowns, in an idle turn.
    ADVERTISEMENT = auto()
    PEER_FRAME = auto()
    CLOCK_TURN = auto()  # An empty frame with the clock. It does not make its sender a relay.

    __hash__ = object.__hash__  # That of `Enum` is a Python function.


class Gossip:
    liveness_type, offers_type, relay_type, window_type = Liveness, Offers, Relay, Window

    def __init__(self, context: NodeContext, state: NodeState) -> None:
        self._context = context
        self._clock = clock = state.clock
        self._state = state
        self.grid = grid = get_slot_grid(context.network)
        # Turns are planned a lap ahead and filled when they start, so this delays no relaying.
        self.reaction_delay_us = grid.round_us // 2
        self._framer = Framer(context, grid, state)
        self._announcer = KeyAnnouncer(context, grid, state, self._framer)
        self._budget = AirtimeBudget(context)
        self._neighbours = Neighbours(grid.turn_interval_us)
        self._backbone = Backbone(context, grid, clock, self._neighbours)
        self._turns = TurnScheduler(context, grid, self._neighbours, state.store)
        self._fragmenter = Fragmenter(context.network)
        self._liveness = self.liveness_type(context, state)
        self._discovery = GroupDiscovery(context, grid, state.presence)
        self._offers = self.offers_type(context, grid)
        self._repair = Repair(
            context, grid, state, self._offers, lambda *offer: self._records.offer_record(*offer)
        )
        evidence = PeerEvidence(context, grid, state.presence, self._liveness)
        self._peers = PeerRepair(context, grid, state, self._repair, evidence)
        self._bulletins = BulletinUplink(context, grid, state)
        self._borrower = TurnBorrower(context, grid)
        self._weak_windows = WeakWindows(grid)
        self._evidence_requests = EvidenceRequests(
            context, grid, state.presence, self._liveness, self._weak_windows
        )
        self._window = self.window_type(context, grid, state, self._fragmenter, self._offers)
        self.uplink = Uplink(
            context, grid, state, self._framer, self._backbone, self._repair, self._window
        )
        self.notices = ShutdownNotices(context, grid, state, self._neighbours)
        self._records: RecordReceiver = RecordReceiver(
            context, state, self._repair, self._fragmenter, self._offers, self.uplink, self.notices
        )
        self._dispatcher = FrameDispatcher(
            context,
            grid,
            state,
            self._neighbours,
            self._backbone,
            self._turns,
            self._borrower,
            self._discovery,
            self._liveness,
            self._offers,
            self._repair,
            self._records,
            self.uplink,
        )
        self.relay: Relay | None = None
        self._slots: dict[Activity, int] = {}
        self._last_slot = -1  # In which this node was due to send.
        self._store_clock_us = self._sense_us = NEVER_US
        if self._budget.is_record_exact:
            self._store_clock_us = grid.round_us
        self._beacon_due_us = self._report_us = DISTANT_PAST_US
        self._own_row: Row | None = None  # Of this repeater's last report slot, until its turn.
        self._free_colours: list[int] = []  # To borrow, if this relay's last turn left a backlog.
        # A repeater starts a mesh of its own sooner than a radio does.
        listen_us = CLOCK_LEASE_ROUNDS * grid.round_us * (1 if context.is_repeater else 2)
        self._review_us = round(listen_us * context.rng.uniform(1, 2))
        self._listen_us, self._has_free_window = self._review_us, False

    @property
    def key_frame_us(self) -> int:
        """The time of the next request or answer for the network key. They are in no own slot."""
        announcer = self._announcer
        return announcer.answer_us if self._clock.is_set else announcer.requester.due_us

    def plan_slots(self, earliest_us: int, now_us: int) -> int:
        """Choose slots that start at or after `earliest_us`; return the time of the next timer."""
        grid, slots, offset_us = self.grid, self._slots, self._clock.offset_us
        self._records.spread_changes(now_us)
        if not self._clock.is_set:
            return min(self._review_us, self.key_frame_us)
        first_slot = max(grid.find_next_slot(earliest_us + offset_us), self._last_slot + 1)
        if Activity.REPORT not in slots:
            slots[Activity.REPORT] = self.uplink.find_report_slot(first_slot)
        if Activity.PEER_FRAME not in slots and (slot := self._peers.find_slot(first_slot, now_us)):
            slots[Activity.PEER_FRAME] = slot
        if Activity.WINDOW not in slots and (slot := self._find_window(first_slot, now_us)):
            slots[Activity.WINDOW] = slot
        if (
            self.relay
            and Activity.WINDOW not in slots
            and self.relay.queue.list_window_items(now_us)
        ):
            slots[Activity.WINDOW] = grid.find_slot(SlotKind.WINDOW, first_slot)
        if self.relay is not None and Activity.TURN not in slots:
            slots[Activity.TURN] = self._find_turn(first_slot, now_us)
        if Activity.BORROWED_TURN not in slots and self._may_borrow(now_us):
            slots[Activity.BORROWED_TURN] = grid.find_slot(SlotKind.TURN, first_slot)
        if self._has_calls() and Activity.CALL not in slots:
            slots[Activity.CALL] = self._find_call_slot(first_slot)
        if Activity.NOTICES not in slots and self.notices.has_unspread_notices(now_us):
            slots[Activity.NOTICES] = grid.find_slot(SlotKind.TURN, first_slot)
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
        slot_us = min(slot_us, self.key_frame_us)
        return min(slot_us, self._review_us, self._store_clock_us, self._sense_us)

    def handle_timer(self, now_us: int) -> None:
        grid, mesh_us = self.grid, now_us + self._clock.offset_us
        for activity, slot in sorted(self._slots.items(), key=lambda x: x[0] is not Activity.CALL):
            if grid.get_start_us(slot) <= mesh_us:
                del self._slots[activity]
                is_usable = slot > self._last_slot and mesh_us <= grid.get_deadline_us(slot)
                if is_usable and not self._is_left_to_reply(activity, slot, now_us):
                    self._use_slot(activity, slot, now_us)
        if now_us >= self.key_frame_us:
            (self._announce_key if self._clock.is_set else self._request_key)(now_us)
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
        if state.is_revoked:
            return False
        request_us = arrival_us - radio.airtime_us[len(payload)] - radio.turnaround_us
        if self._discovery.may_be_at_boundary:
            address = read_sender(payload)
            if not state.directory.is_revoked(address):
                self._discovery.note_sender(address, now_us)
        if (frame := self._framer.open_payload(request_us, payload)) is None:
            margin_db = rssi_dbm - radio.sensitivity_dbm
            self._announcer.receive_refused_frame(payload, margin_db, request_us, now_us)
            if not self._clock.is_set:  # A mesh is running, and this wall clock may be wrong.
                max_listen_us = self._listen_us + MAX_LISTEN_LAPS * self.grid.turn_interval_us
                self._review_us = min(now_us + self._listen_us, max_listen_us)
            return False
        if not self._synchronize_clock(frame.slot, request_us, now_us):
            return False
        origin, sender = frame.origin, frame.origin.sender
        margin_db = rssi_dbm - radio.sensitivity_dbm
        if frame.items and type(frame.items[0]) is PeerMarker:
            sent_us = self.grid.get_start_us(frame.slot) - self._clock.offset_us
            state.note_alive((sender,), sent_us, now_us)
            self._peers.receive_frame(frame, margin_db, now_us)
            self._records.spread_changes(now_us)
        elif frame.items or not origin.is_turn or sender in self.grid.initial_colours:
            self._peers.note_sender(sender, margin_db, now_us)
            self._evidence_requests.note_frame(frame, now_us)
            if (
                origin.is_turn
                and not self._context.is_repeater
                and self._dispatcher.is_cut_off(now_us)
            ):
                self._peers.evidence.note_return(now_us)
            self._receive_items(frame, margin_db, now_us)
            if self._dispatcher.needs_review:
                self._dispatcher.needs_review, self._review_us = False, now_us
        state.note_contact(sender, origin.session_id, request_us, now_us)
        return True

    def _receive_items(self, frame: Frame, margin_db: float, now_us: int) -> None:
        self._dispatcher.receive_items(frame, margin_db, now_us)

    def _find_window(self, first_slot: int, now_us: int) -> int | None:
        return self.uplink.find_window(first_slot, now_us) or self._evidence_requests.find_window(
            first_slot, now_us
        )

    def _find_turn(self, first_slot: int, now_us: int) -> int:
        return self._turns.find_turn(first_slot, now_us)

    def _has_calls(self) -> bool:
        return self._window.calls.has_calls() or self._bulletins.has_records()

    def _request_key(self, now_us: int) -> None:
        requester, airtime_us = self._announcer.requester, self.grid.airtimes_us[SlotKind.REPORT]
        is_on_time = now_us <= requester.due_us + SYNC_DURATION_US and not self._state.is_revoked
        if is_on_time and self._budget.get_balance_us(now_us) >= airtime_us:
            self._context.effects.transmission = requester.create_transmission()
            self._budget.spend_airtime(now_us, airtime_us)
            self._review_us = max(self._review_us, now_us + self.grid.round_us)
        requester.note_request(now_us)

    def _announce_key(self, now_us: int) -> None:
        context, grid, mesh_us = self._context, self.grid, now_us + self._clock.offset_us
        slot = grid.find_next_slot(mesh_us - SYNC_DURATION_US)
        is_idle = context.effects.transmission is None and not self._state.is_revoked
        is_idle &= grid.get_start_us(self._last_slot + 1) <= mesh_us + SYNC_DURATION_US
        balance_us = self._budget.get_balance_us(now_us) - self._budget.notice_reserve_us
        if frame := self._announcer.build_answer(slot, balance_us * is_idle, now_us):
            self._send_announcement(frame, slot, now_us)

    def _send_announcement(self, frame: OutgoingFrame, slot: int, now_us: int) -> None:
        context, radio = self._context, self._context.radio
        context.effects.transmission = sent = self._framer.create_transmission(frame, slot, ())
        airtime_us = radio.airtime_us[len(sent.payload)]
        end_us = now_us + self._clock.offset_us + airtime_us + 2 * radio.turnaround_us
        self._last_slot, self._sense_us = max(slot, self.grid.find_next_slot(end_us) - 1), NEVER_US
        self._budget.spend_airtime(now_us, airtime_us)
        self._store_clock_us = now_us

    def _is_left_to_reply(self, activity: Activity, slot: int, now_us: int) -> bool:
        """Return whether a key query has reserved `slot`. A call or a shutdown does not wait."""
        end_us = now_us + self.grid.airtimes_us[self.grid.get_kind(slot)]
        return self._announcer.queries.is_reserved(now_us, end_us) and not (
            activity is Activity.CALL or self._state.is_ended or self._state.has_pending_call
        )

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
        needs_lease, self._dispatcher.needs_lease = self._dispatcher.needs_lease, False
        needs_lease |= self._window.has_backlog(now_us)
        if (needs_lease and self._draw_lease(now_us)) or self._discovery.is_at_boundary(now_us):
            self._backbone.renew_lease(now_us)
        self.uplink.review_parent(self._dispatcher.turn_us, now_us)
        self.uplink.review_evidence(now_us)
        self._backbone.choose_route(now_us)
        self._offers.relay_count = len(self._neighbours.list_relays(now_us))
        self._announcer.relay_count = self._discovery.relay_count = self._offers.relay_count
        self.uplink.confirmations.relay_count = self._offers.relay_count
        margins_db = self._backbone.list_repeater_margins(now_us)
        self._window.calls.margin_db = self.uplink.reporter.best_margin_db = max(
            margins_db, default=0
        )
        is_dense = len(margins_db) > MAX_SPARSE_COUNT
        self.uplink.reporter.has_many_repeaters = self._liveness.has_many_repeaters = is_dense
        self._offers.expire_records(now_us)
        # A radio that was cut off relays until it has a route, but needs no other node's mail.
        backbone = self._backbone
        repair = self._repair
        repair.note_repeater_count(len(margins_db), now_us)
        is_leaf = repair.absences.is_dense and not (
            context.is_repeater or backbone.has_dependent_radio(now_us)
        )
        is_quiet = not is_dense and self._is_leaf(now_us)
        repair.set_role(backbone.is_relay and not (is_leaf or is_quiet), now_us)
        repair.handover.are_turns_local = (
            repair.is_relay
            and backbone.hears_repeater
            and not (context.is_repeater or backbone.has_radio_parent() or grid.are_turns_limited)
            and (repair.absences.is_dense or self._window.are_turns_lost)
        )
        self._peers.is_enabled = repair.absences.is_dense and not repair.is_relay
        margin_db = max(margins_db, default=0) - backbone.interference_db
        self._weak_windows.update_class(None if backbone.is_relay else margin_db)
        self._evidence_requests.review_evidence(repair.absences.is_dense, now_us)
        self.uplink.reporter.is_weak = self._weak_windows.is_weak
        if not self._backbone.is_relay:
            self.relay, self._window.are_turns_lost = None, False
        elif self.relay is None:
            self.relay = relay = self.relay_type(
                context, grid, state, self._repair, self._fragmenter, self._liveness, now_us
            )
            repair.note_requester = relay.queue.note_requester
            self._turns.start_relaying()
            self._update_peers(relay, now_us)
            for record in (*state.unacknowledged.values(), *self.notices.list_ends(now_us)):
                relay.push_record(record, now_us)
            for record in self._offers.list_records():  # Its echo acknowledges each to its sender.
                repair.custody.add_record(record)
                relay.offer_record(record, 1, now_us)
            self._offers.clear_records()
        if self.relay is not None:
            self.relay.is_leaf, self.relay.is_provisional = is_quiet, backbone.is_provisional()
        self._records.relay = self._dispatcher.relay = self.relay
        if self.relay is not None and self._discovery.is_at_boundary(now_us):
            slot = grid.find_next_slot(now_us + self._clock.offset_us) + 1
            self._plan_clock_turn(slot, now_us, self._discovery.draw_shared_slot(slot, now_us))

    def _plan_clock_turn(self, first_slot: int, now_us: int, slot: int | None = None) -> None:
        """By default take an idle colour. This node's own slots may all meet another group's."""
        if Activity.CLOCK_TURN in self._slots or not self._budget.has_surplus(now_us):
            return
        if (slot := slot or self._turns.draw_idle_turn(first_slot, now_us)) is not None:
            self._slots[Activity.CLOCK_TURN] = slot

    def _is_leaf(self, now_us: int) -> bool:
        return self._backbone.is_leaf(now_us)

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
        slot_count = 1
        frame, is_probe, is_advertisement = None, False, activity is Activity.ADVERTISEMENT
        if activity is Activity.REPORT:
            if self._is_report_early(now_us):
                return
            self._report_us = now_us
            row = uplink.start_report(slot, now_us)
            if self.relay is not None:
                if row is not None:
                    self.relay.rows.note_rows([row], [row], 0, now_us)
                    self._own_row = row if context.is_repeater else None
                is_probe = not self._needs_own_report(now_us)
                if is_probe and not self._claim_probe(now_us):
                    is_advertisement = self._claim_advertisement(slot, False, now_us)
                    if not is_advertisement:
                        return
            else:
                is_advertisement = self._claim_advertisement(slot, row is not None, now_us)
        if self._state.has_lost_disk and not self._state.is_ended:
            self._budget.revoke_initial_balance(now_us)
        if not self._can_afford_slot(activity, slot, now_us):
            return
        if activity is Activity.TURN and self._claim_announcement(now_us):
            balance_us = self._budget.get_balance_us(now_us) - self._budget.notice_reserve_us
            announcement = self._announcer.build_turn(slot, balance_us, now_us)
            if not self._state.is_revoked:
                self._send_announcement(announcement, slot, now_us)
        elif is_advertisement:
            frame = self._build_advertisement(slot, now_us)
        elif is_probe or activity is Activity.CLOCK_TURN:
            frame = self._framer.create_frame(slot, has_clock=True)
            is_beacon = not is_probe and self.relay and self._discovery.is_at_boundary(now_us)
            if is_beacon and (route := self._backbone.get_advertisement(now_us)) is not None:
                frame.body.add_item(route)
        elif activity in (Activity.REPORT, Activity.EXTRA_REPORT):
            frame = uplink.build_report(slot, activity is Activity.EXTRA_REPORT, now_us)
            if frame and is_weak_reader(grid, self._neighbours, self._turns.links, now_us):
                frame.body.add_item(WeakReaderMarker())
        elif activity is Activity.CALL:
            if grid.get_kind(slot) is SlotKind.REPORT:
                slot_count = grid.find_slot(SlotKind.WINDOW, slot) - slot
            frame = self._build_call(slot, slot_count, now_us)
        elif activity is Activity.NOTICES:
            frame = self._build_notices(slot, now_us)
        elif activity is Activity.PEER_FRAME:
            window = grid.find_slot(SlotKind.WINDOW, slot)
            frame = self._framer.create_frame(slot, False, slot_count := window - slot + 1)
            is_free = min(self._slots.values(), default=0) >= slot + slot_count
            is_free &= not self._is_window_reserved(window, now_us)
            if not (
                is_free
                and self._budget.has_reserve(now_us)
                and self._peers.fill_frame(frame.body, slot, now_us)
            ):
                return
        elif activity is Activity.WINDOW:
            if self._is_window_reserved(slot, now_us):
                return
            frame = self._build_window(slot, now_us)
            if frame is None:
                self._sense_us = now_us + airtime_us[0] // 2
        elif self.relay is not None and (
            (activity is Activity.TURN and not self._is_turn_needless(self.relay, now_us))
            or (self._may_borrow(now_us) and self._borrower.borrow_turn(slot, self._free_colours))
        ):
            frame = self._build_turn(self.relay, slot, now_us)
        if frame is None or self._state.is_revoked:
            return
        self._last_slot, body = slot + slot_count - 1, frame.body
        if grid.get_kind(slot) is not SlotKind.REPORT:
            self._has_free_window = body.origin.is_turn and not context.is_repeater
        message_ids = self._fragmenter.list_message_ids(body.items)
        self._window.calls.note_sent_items(body.items)
        is_shared = activity is Activity.REPORT and Route not in map(type, body.items)
        backoff_db = self._backbone.compute_backoff_db(now_us) if is_shared else 0
        if activity is Activity.PEER_FRAME:
            backoff_db = self._peers.backoff_db
        transmission = self._framer.create_transmission(frame, slot, message_ids, backoff_db)
        context.effects.transmission = transmission
        uplink.reporter.note_sent_frame(body.origin.time_us)
        lease_end_us = self._clock.stored_us + CLOCK_LEASE_ROUNDS * grid.round_us
        if grid.get_start_us(slot) >= lease_end_us or self._budget.is_record_exact:
            self._store_clock_us = now_us
        self._budget.spend_airtime(now_us, airtime_us[len(transmission.payload)])

    def _can_afford_slot(self, activity: Activity, slot: int, now_us: int) -> bool:
        return self._budget.get_balance_us(now_us) >= self._compute_min_balance_us(slot, now_us)

    def _claim_announcement(self, now_us: int) -> bool:
        return not (self.relay and self.relay.is_leaf) and self._announcer.claim_turn(now_us)

    def _compute_min_balance_us(self, slot: int, now_us: int) -> int:
        """A frame must leave airtime for the longer ones that carry messages, and for a stop."""
        airtimes_us, kind = self.grid.airtimes_us, self.grid.get_kind(slot)
        if self._state.is_ended:
            return airtimes_us[kind]
        balance_us = airtimes_us[kind] + self._budget.notice_reserve_us
        # A radio's turns may reach no relay, so it can use one window between any two of them.
        has_free_window = kind is SlotKind.WINDOW and self._has_free_window
        if self.relay is not None and kind is not SlotKind.TURN and not has_free_window:
            return balance_us + airtimes_us[SlotKind.TURN]
        if kind is SlotKind.REPORT and self._window.has_due_records(False, now_us):
            return balance_us + airtimes_us[SlotKind.WINDOW]
        return balance_us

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

    def _claim_probe(self, now_us: int) -> bool:
        """A repeater sends none, because it would destroy the reports that share its slot."""
        may_probe = self._dispatcher.is_sparse_relay() and not self._context.is_repeater
        return may_probe and self._discovery.claim_probe(now_us)

    def _claim_advertisement(self, slot: int, has_row: bool, now_us: int) -> bool:
        """Return whether to advertise in the own report `slot`. If it is needed, plan another.

        A radio without a parent already looks for one, and a pending record needs the airtime.
        """
        if self._context.is_repeater:
            if self._discovery.claim_repeater_probe(now_us):
                self._plan_clock_turn(slot, now_us)
            return False
        route = self._backbone.route
        is_due = (
            route is not None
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
        self._plan_clock_turn(slot, now_us)
        return self._framer.create_frame(slot, has_clock=True)

    def _needs_recruiting_report(self, now_us: int) -> bool:
        return not self._context.is_repeater and self._backbone.needs_recruitment(now_us)

    def _needs_own_report(self, now_us: int) -> bool:
        """A radio that relays also reports while no relay is known to receive its turns.

        So does any relay that stops, until another has its notice.
        """
        if self._state.is_ended and self.notices.has_unrelayed_notices(now_us):
            return True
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
            and now_us < self._dispatcher.turn_us + ABSENCE_LAPS * self.grid.lap_us
            and self.relay.has_backlog()
            and self._budget.has_reserve(now_us)
        )

    def _find_call_slot(self, first_slot: int) -> int:
        grid = self.grid
        report_count = CALL_REPORT_COUNT if self._window.calls.has_calls() else grid.report_count
        window = grid.find_slot(SlotKind.WINDOW, first_slot + report_count)
        kinds = (SlotKind.WINDOW, SlotKind.TURN)
        return min(window - report_count, *(grid.find_slot(x, first_slot) for x in kinds))

    def _build_call(self, slot: int, slot_count: int, now_us: int) -> OutgoingFrame | None:
        """A relay on a single path borrows turns and uses windows for any message instead."""
        source = self._window.calls if self._window.calls.has_calls() else self._bulletins
        records = source.draw_records(self.grid.get_kind(slot), now_us)
        if self._context.is_repeater:
            may_send = self._liveness.has_many_repeaters
        else:
            absence_us = ABSENCE_LAPS * self.grid.turn_interval_us
            may_send = now_us < self._dispatcher.turn_us + absence_us
            may_send &= self.relay is None or self._backbone.hears_repeater
        is_free = slot != self._slots.get(Activity.TURN) and self._budget.has_reserve(now_us)
        if not (records and may_send and is_free):
            return None
        frame = self._framer.create_frame(slot, False, slot_count)
        frame.body.add_item(CallMarker())
        update = create_update(self._state, records[0])
        if source is self._bulletins and frame.body.count_bits(update) > frame.body.free_bits:
            offset = self._bulletins.choose_offset(records[0], frame.body.free_bits)
            return frame if self._fragmenter.add_fragment(frame.body, update, offset) else None
        added_keys = set()
        for record in records:  # A header is needless after its message.
            update = create_update(self._state, record)
            if record.key not in added_keys and frame.body.add_item(update):
                added_keys.add(record.key)
        return frame if records[0].key in added_keys else None

    def _build_notices(self, slot: int, now_us: int) -> OutgoingFrame | None:
        """Among many repeaters, a turn that seems idle is one whose senders collide here."""
        if slot == self._slots.get(Activity.TURN):
            return None
        relays = self.notices.list_running_relays(now_us)
        is_idle = len(relays.intersection(self.grid.repeaters)) <= MAX_SPARSE_COUNT
        is_idle &= self._turns.is_turn_idle(slot, relays)
        frame = self._framer.create_frame(slot)
        return frame if self.notices.fill_frame(frame.body, is_idle, now_us) else None

    def _is_window_reserved(self, slot: int, now_us: int) -> bool:
        """A shutdown notice cannot wait, and a relay's window extends a single path."""
        return self._window.calls.is_window_reserved(now_us) and not (
            self._state.is_ended
            or self._dispatcher.is_sparse_relay()
            or self._window.backoff.has_grant(slot)
        )

    def _build_window(self, slot: int, now_us: int) -> OutgoingFrame | None:
        uplink, window, relay = self.uplink, self._window, self.relay
        has_due_records = window.has_due_records(relay is not None, now_us)
        if not has_due_records and self._evidence_requests.draw_access(slot, now_us):
            request = self._framer.create_frame(slot)
            self._evidence_requests.fill_window(request.body, now_us)
            return request if request.body.items else None
        is_expiring = uplink.reporter.is_expiring(now_us)
        if (
            uplink.find_window(slot, now_us)
            and (has_due_records or self._weak_windows.allows_control_frame(slot, is_expiring))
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
        relay.set_peers(peers, len(relays), len(relays.keys() - self.grid.repeaters))
        self._repair.has_lossy_peer = not (
            relay.queue.has_parallel_paths() or self.grid.are_turns_limited
        ) and any(relays[each].delivery_ratio < MIN_RELIABLE_RATIO for each in peers)
        state, links = self._state, self._turns.links
        if not state.is_ended and (levels := links.claim_levels(state.presence.heard_us, now_us)):
            state.write_links(levels, now_us)
            self._records.spread_changes(now_us)
        relay.coverage.update_shares(relays if relay.queue.has_parallel_paths() else {}, links)
        self._turns.is_site_pending = (self._context.address, SITE) in self._state.unacknowledged
        if relays:  # Only a relay can echo.
            relay.repeat_own_records(now_us)
        self._window.is_echo_unlikely = self._repair.handover.needs_window(now_us) or (
            not self._context.is_repeater
            and len(relays.keys() & self.grid.repeaters) >= MAX_SPARSE_COUNT
            and bool(self._state.unacknowledged)
        )
        self._window.are_turns_lost = self._turns.are_turns_lost()

    def _build_turn(self, relay: Relay, slot: int, now_us: int) -> OutgoingFrame | None:
        backbone, turns = self._backbone, self._turns
        relay_count = len(self._neighbours.list_relays(now_us))
        probability = max(BEACON_RELAY_COUNT / (1 + relay_count), MIN_BEACON_PROBABILITY)
        turns.note_sent_turn(slot)
        self._update_peers(relay, now_us)
        is_resigning = backbone.needs_children(now_us)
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
        if checks := turns.links.draw_checks(body.origin.salt, self._context.rng, now_us):
            body.add_item(checks)
        may_repeat = self._budget.has_surplus(now_us) and backbone.get_parent() is not None
        relay.add_bulletins(body, now_us)
        self.uplink.confirmations.fill_turn(body, now_us)
        own_row, self._own_row = self._own_row, None
        if own_row and relay.queue.has_backlog() and not relay.queue.has_parallel_paths():
            body.add_item(Rows((own_row,)))  # A repeater has no report, and answers fill its turns.
        relay.fill_turn(body, slot, may_repeat, now_us)
        relay.note_sent_turn(body, slot)
        if Reservation in map(type, body.items):  # This relay must listen in that window.
            self._window.backoff.note_grant(slot, False)
        # Among many relays, a colour that seems free is one whose senders collide here.
        may_borrow = relay.has_backlog() and not relay.queue.has_parallel_paths()
        if backbone.is_provisional():  # It would collide with the repeaters, which reach more.
            may_borrow &= self._window.count_own_messages() >= BACKLOG_RECORD_COUNT // 2
        may_borrow &= not (turns.is_settling() and self._context.is_repeater)
        self._free_colours = turns.list_free_colours(now_us) if may_borrow else []
        return frame

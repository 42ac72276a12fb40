"""Passes the items of each accepted frame to the components that they concern."""

from dataclasses import dataclass

from cellmesh.protocol.access.backbone import Backbone
from cellmesh.protocol.access.borrowing import TurnBorrower
from cellmesh.protocol.access.discovery import GroupDiscovery
from cellmesh.protocol.access.neighbours import MIN_NEARNESS, SINGLE_PATH_EXPOSURE, Neighbours
from cellmesh.protocol.access.slots import SlotGrid, SlotKind
from cellmesh.protocol.access.turns import MAX_SPARSE_COUNT, TurnScheduler
from cellmesh.protocol.context import NodeContext
from cellmesh.protocol.core.gaps import MissingMessages
from cellmesh.protocol.core.node_state import NodeState
from cellmesh.protocol.core.records import FORK, ROW_KINDS, Cell, is_newer_cell
from cellmesh.protocol.core.rows import Row
from cellmesh.protocol.sync.framing import Frame
from cellmesh.protocol.sync.liveness import Liveness
from cellmesh.protocol.sync.offers import Offers
from cellmesh.protocol.sync.reception import RecordReceiver
from cellmesh.protocol.sync.relay import Relay
from cellmesh.protocol.sync.repair import Reception, Repair
from cellmesh.protocol.sync.uplink import Uplink
from cellmesh.protocol.wire.frames import (
    LIVENESS_STEP_US,
    Acknowledgement,
    CallMarker,
    Confirmations,
    Congestion,
    Filter,
    Item,
    JointConfirmations,
    LinkChecks,
    LivenessSet,
    PeerMarker,
    Reservation,
    Route,
    Rows,
    Summary,
    TurnReport,
    TurnUsage,
    Update,
    WeakReaderMarker,
)

ABSENCE_LAPS = 3  # A relay sends a record in about this many turns, so all may have been missed.
DEPENDENT_EXPOSURE = 0.01  # Of a repeater's turn, at a radio whose child hears no repeater well.
FULL_DEMAND_MARGIN_DB = 25  # A relay that hears a radio this well answers it whatever others do.


def _is_not_fork(item: Item) -> bool:
    return not (type(item) is Update and type(item.content) is Cell and item.content.kind == FORK)


@dataclass
class FrameDispatcher:
    _context: NodeContext
    _grid: SlotGrid
    _state: NodeState
    _neighbours: Neighbours
    _backbone: Backbone
    _turns: TurnScheduler
    _borrower: TurnBorrower
    _discovery: GroupDiscovery
    _liveness: Liveness
    _offers: Offers
    _repair: Repair
    _records: RecordReceiver
    _uplink: Uplink
    relay: Relay | None = None
    turn_us: int = 0  # When this node last heard a turn.
    needs_lease: bool = False  # For a row that only a turn of this radio can bring to a relay.
    needs_review: bool = False  # A route calls for a new choice of the parent.

    def receive_items(self, frame: Frame, margin_db: float, now_us: int) -> None:
        if frame.items and type(frame.items[0]) is CallMarker:
            self._receive_calls(frame, now_us)
            return
        reception = self._note_sender(frame, margin_db, now_us)
        # Any item may complete a shutdown notice from an earlier boot of the sender.
        sent_us = self._grid.get_start_us(frame.slot) - self._state.clock.offset_us
        self._state.note_alive((frame.origin.sender,), sent_us, now_us)
        # A reset notice precedes the message that has revealed the fork.
        for item in sorted(frame.items, key=_is_not_fork):
            if isinstance(item, Rows):
                self._receive_rows(item.rows, frame, reception, now_us)
            elif isinstance(item, Update):
                self._records.receive_update(item, reception, now_us)
            elif isinstance(item, Summary):
                self._receive_summary(item, self._discount_exposure(reception), now_us)
            elif isinstance(item, LivenessSet):
                self._receive_liveness_set(item, frame, now_us)
            elif isinstance(item, Acknowledgement):
                self._records.receive_acknowledgement(item, reception, now_us)
            elif isinstance(item, Confirmations | JointConfirmations):
                self._uplink.confirmations.receive_item(
                    item, frame.origin, reception.exposure, now_us
                )
            elif isinstance(item, Reservation):
                self._receive_reservation(item.address, frame, now_us)
            elif isinstance(item, Filter | MissingMessages):
                self._receive_request(item, frame, reception, now_us)
            elif isinstance(item, LinkChecks):
                for cell in self._turns.links.list_differing_cells(item, frame.origin.salt, now_us):
                    self._records.offer_record(cell, 1, now_us)
            elif isinstance(item, WeakReaderMarker):
                if self.relay is not None:
                    self.relay.note_weak_reader(frame.origin.sender, now_us)
            elif not isinstance(item, Congestion | PeerMarker | CallMarker | TurnReport):
                self._receive_beacon_item(item, frame, margin_db, now_us)
        if frame.origin.is_turn and self.relay is not None:
            self.relay.note_heard_turn(frame, reception.exposure)
        if not frame.origin.is_turn and self.is_sparse_relay():
            self._answer_hidden_relay(frame, now_us)

    def _receive_calls(self, frame: Frame, now_us: int) -> None:
        """A call frame's slot says nothing of its sender's role. A repeater's is an echo."""
        sender = frame.origin.sender
        sent_us = self._grid.get_start_us(frame.slot) - self._state.clock.offset_us
        self._state.note_alive((sender,), sent_us, now_us)
        origin = frame.origin._replace(is_turn=sender in self._grid.initial_colours)
        reception = Reception(origin, 0, 0 if self.relay is None or origin.is_turn else 1)
        for item in frame.items:
            if isinstance(item, Update):
                self._records.receive_update(item, reception, now_us)

    def _note_sender(self, frame: Frame, margin_db: float, now_us: int) -> Reception:
        neighbours, origin, sender = self._neighbours, frame.origin, frame.origin.sender
        exposure = demand = 0.0
        if origin.is_turn:
            neighbour = neighbours.note_frame(sender, margin_db, now_us)
            if self.is_cut_off(now_us):
                self._uplink.window.backoff.reset_probability()
                self._uplink.window.calls.note_return()
            if now_us > self.turn_us + self._grid.catch_up_us:
                self._repair.returned_us = now_us
            neighbour.turn_us = self.turn_us = now_us
            if self.relay is not None:
                self._borrower.note_heard_turn(frame.slot)
            self._turns.note_heard_turn(frame.slot, sender)
            self._uplink.window.note_turn(neighbour.margin_db, now_us)
            if self._is_local_turn(sender):
                self._uplink.voucher.note_neighbour(sender)
            elif sender in self._grid.initial_colours:
                self._uplink.voucher.note_repeater(sender, now_us)
            else:
                self._uplink.voucher.note_relayed_evidence(sender, origin.time_us)
            self._uplink.admission.note_turn(Congestion in map(type, frame.items))
            exposure = 1.0 if self.relay is None else neighbours.compute_nearness(neighbour)
            if sender in self._grid.initial_colours and self._backbone.has_dependent_radio(now_us):
                exposure = DEPENDENT_EXPOSURE
            if self.relay is not None or neighbour is self._backbone.get_parent():
                demand = MIN_NEARNESS
        else:
            self._uplink.voucher.note_neighbour(sender)
            item_types = set(map(type, frame.items))  # A frame with other items needs no admission.
            is_request = bool(item_types) and item_types <= {Filter, MissingMessages}
            # Advertisements take idle slots, so they must not hold back the other extra frames.
            is_advertisement = self._discovery.is_cut_off and item_types <= {Route}
            if not is_advertisement or self._grid.get_kind(frame.slot) is SlotKind.WINDOW:
                self._uplink.note_report(sender, frame.slot, is_request)
            needs_candidates = self._backbone.is_root or self._backbone.may_recruit_without_offer()
            if sender in neighbours or needs_candidates or self.is_cut_off(now_us):
                neighbours.note_frame(sender, margin_db, now_us)
            if self.relay is not None:
                demand = min(max(margin_db / FULL_DEMAND_MARGIN_DB, MIN_NEARNESS), 1)
                if self._grid.get_kind(frame.slot) is SlotKind.WINDOW:
                    self.relay.grants.cancel_request(sender)
        if self.relay is not None:
            self.relay.note_sender(sender, origin.session_id, now_us)
        return Reception(origin, exposure, demand, origin.is_turn and self._is_local_turn(sender))

    def _receive_request(
        self, item: Filter | MissingMessages, frame: Frame, reception: Reception, now_us: int
    ) -> None:
        self._uplink.note_request(frame.slot, now_us)
        if reception.is_local and not reception.demand:
            return  # The repeaters supply a radio that relays, and request what they lack too.
        if isinstance(item, Filter):
            self._repair.receive_filter(item, reception, now_us)
            return
        self._repair.receive_request(item, reception, now_us)
        if self.relay is not None:
            self.relay.queue.note_request(item, frame.origin.sender)

    def _discount_exposure(self, reception: Reception) -> Reception:
        """On a single path, another relay's frame reaches few of this relay's readers."""
        if self.relay is None or self.relay.queue.has_parallel_paths():
            return reception
        return reception._replace(exposure=reception.exposure * SINGLE_PATH_EXPOSURE)

    def _is_local_turn(self, sender: int) -> bool:
        """A radio's turn may reach no repeater. Where those are heard, only theirs are proof."""
        return self._backbone.hears_repeater and sender not in self._grid.initial_colours

    def _receive_summary(self, item: Summary, reception: Reception, now_us: int) -> None:
        """Another relay's summary does not replace this one's for a weak reader."""
        if self.relay is not None and self.relay.weak_readers.has_reader(item.topics, now_us):
            reception = reception._replace(exposure=0)
        self._repair.receive_summary(item, reception, now_us)

    def _receive_liveness_set(self, item: LivenessSet, frame: Frame, now_us: int) -> None:
        uplink = self._uplink
        if not frame.origin.is_turn:  # A radio vouches for owners whose evidence no turn brings.
            rows = uplink.voucher.receive_vouched_set(item, now_us)
            if self.relay is not None:
                self.relay.rows.note_rows(rows, (), 0, now_us)
        self._liveness.merge_set(item, now_us)
        if frame.origin.is_turn:
            if not (is_local := self._is_local_turn(frame.origin.sender)):
                uplink.voucher.note_set(item, frame.origin.sender, now_us)
            margin_db = self._neighbours[frame.origin.sender].margin_db
            uplink.reporter.note_set(item, is_local, margin_db, frame.origin.time_us)

    def _receive_reservation(self, address: int, frame: Frame, now_us: int) -> None:
        if frame.origin.is_turn:
            self._uplink.window.backoff.note_grant(frame.slot, address == self._context.address)
            if address == self._context.address and now_us >= self._offers.due_us:
                self._uplink.add_token()
            if self.relay is not None:
                self.relay.grants.note_grant(address, frame.slot)
        else:
            self._uplink.window.backoff.note_contender(address, frame.slot)
            if self.relay is not None:
                self.relay.grants.note_request(address, now_us)

    def _receive_beacon_item(
        self, item: Route | TurnUsage, frame: Frame, margin_db: float, now_us: int
    ) -> None:
        neighbours, relay, sender = self._neighbours, self.relay, frame.origin.sender
        neighbour = neighbours.get(sender) or neighbours.note_frame(sender, margin_db, now_us)
        if isinstance(item, Route):
            if self._backbone.route and self._backbone.route.root_rank == item.root_rank:
                self._discovery.note_same_tree(sender)
            if self._backbone.note_route(sender, neighbour, item, now_us):
                self.needs_review = True
            return
        neighbour.usage, neighbour.usage_us = item, now_us
        self._turns.note_usage(item, now_us)
        if frame.origin.is_turn and relay is not None and sender in relay.queue.peers:
            received_mask, lost_mask = self._turns.note_peer_usage(item, sender, frame.slot)
            neighbour.missed_turn_count = self._turns.get_missed_count(sender)
            if self._uplink.window.are_turns_lost and not self._turns.are_turns_lost():
                self._uplink.announce_usage(None, now_us)
            self._uplink.window.are_turns_lost = self._turns.are_turns_lost()
            self._borrower.release_colours(lost_mask)
            relay.note_peer_turns(received_mask, lost_mask, sender, frame.slot)
            if not relay.queue.has_parallel_paths():
                relay.rows.note_lost_turns(lost_mask)

    def _answer_hidden_relay(self, frame: Frame, now_us: int) -> None:
        """Send the own claim in a window if the sender is a relay whose turns are not heard."""
        is_probe_or_claim = not frame.items or TurnUsage in map(type, frame.items)
        if is_probe_or_claim and frame.origin.sender not in self._neighbours.list_relays(now_us):
            usage = self._turns.build_usage(
                frame.slot, self._backbone.needs_children(now_us), now_us
            )
            self._uplink.announce_usage(usage, now_us)

    def _receive_rows(
        self, rows: tuple[Row, ...], frame: Frame, reception: Reception, now_us: int
    ) -> None:
        state, (origin, exposure, demand, _) = self._state, reception
        if origin.is_turn:
            if not (is_local := self._is_local_turn(origin.sender)):
                self._uplink.voucher.note_rows(rows, origin.sender)
            self._uplink.reporter.note_relayed_rows(len(rows))
            self._discovery.note_relayed_rows(rows, now_us)
        else:
            self._uplink.note_rows(rows, frame.slot, now_us)
        new_rows = state.merge_rows(rows, now_us)
        if origin.is_turn and self.relay is None and self._offers.relay_count < MAX_SPARSE_COUNT:
            self.needs_lease |= self._has_unshared_row(rows, origin.sender, now_us)
        if self._offers.has_records():
            for row in rows if origin.is_turn else new_rows:
                for cell in filter(None, (row.position, row.telemetry)):
                    if cell == state.store.cells[cell.kind][cell.owner]:
                        self._offers.note_echo(cell, now_us)
        own_address = self._context.address
        for row in rows:
            if row.address == own_address and origin.is_turn:
                self._uplink.reporter.note_echo(row, is_local)
                for cell in filter(None, (row.position, row.telemetry)):
                    state.note_held_elsewhere(cell, (origin.sender, origin.session_id))
            elif row.address == origin.sender and row.form and self.relay is not None:
                self._return_lost_cells(row, demand, now_us)
        for cell in state.list_disowned_cells():
            if origin.is_turn and self.relay is None:
                self._records.offer_record(cell, demand, now_us)
        if self.relay is not None:
            exposure = self._discount_exposure(reception).exposure
            is_window = self._grid.get_kind(frame.slot) is SlotKind.WINDOW
            if is_window and self.relay.queue.has_parallel_paths():
                self.relay.rows.unechoed_addresses.add(origin.sender)
            self.relay.rows.note_rows(rows, new_rows, exposure, now_us, origin.sender)

    def _has_unshared_row(self, rows: tuple[Row, ...], sender: int, now_us: int) -> bool:
        """Return whether the parent lacks a held row whose owner can no longer supply it."""
        route, state = self._backbone.route, self._state
        if route is None or route.parent != sender:
            return False
        since_us = now_us - LIVENESS_STEP_US - self._grid.cycle_us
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
        for text in self._state.presence.list_unnamed_texts(row, now_us):
            self._records.offer_record(text, demand, now_us)

    def is_cut_off(self, now_us: int) -> bool:
        return now_us > self.turn_us + ABSENCE_LAPS * self._grid.turn_interval_us

    def is_sparse_relay(self) -> bool:
        relay = self.relay
        return (
            relay is not None and bool(relay.queue.peers) and not relay.queue.has_parallel_paths()
        )

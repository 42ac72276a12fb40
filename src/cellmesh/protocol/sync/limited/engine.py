"""Slotted gossip under a duty cycle limit: which slots a node takes, and which it pays for."""

from enum import Enum, auto

from cellmesh.protocol.access.backbone import RENEWAL_MARGIN_DB
from cellmesh.protocol.access.contention import BUSY_ROUNDS
from cellmesh.protocol.access.duty import Priority
from cellmesh.protocol.access.neighbours import GOOD_MARGIN_DB
from cellmesh.protocol.access.slots import LIMITED_TURN_COUNT, SlotKind
from cellmesh.protocol.context import DISTANT_PAST_US, SECOND_US, NodeContext
from cellmesh.protocol.core.gaps import MissingMessages
from cellmesh.protocol.core.node_state import NodeState
from cellmesh.protocol.core.presence import GONE_TIMEOUT_US
from cellmesh.protocol.core.recipients import map_recipient_names
from cellmesh.protocol.core.records import Key, Message, Receipt, Record, is_end
from cellmesh.protocol.sync.engine import Activity, Gossip
from cellmesh.protocol.sync.framing import Frame, OutgoingFrame
from cellmesh.protocol.sync.index import list_topics
from cellmesh.protocol.sync.limited.awaited import AwaitedRecords
from cellmesh.protocol.sync.limited.directions import UNKNOWN_HOP, Directions
from cellmesh.protocol.sync.limited.frame_acknowledgements import FrameAcknowledgements, FrameLog
from cellmesh.protocol.sync.limited.last_positions import list_last_positions
from cellmesh.protocol.sync.limited.liveness import LimitedLiveness
from cellmesh.protocol.sync.limited.relay import LimitedRelay
from cellmesh.protocol.sync.limited.renewals import ANSWER_NODE_COUNT
from cellmesh.protocol.sync.limited.sweep import GATHERING_US, SWEEP_PERIOD_US, Stage, Sweep
from cellmesh.protocol.sync.limited.turns import (
    OVERDUE_LAPS,
    TurnBuilder,
)
from cellmesh.protocol.sync.limited.window import LimitedOffers, LimitedWindow, is_pressing
from cellmesh.protocol.sync.limited.window_frames import ACCESS_PROBABILITY, WindowBuilder
from cellmesh.protocol.sync.relay import Relay
from cellmesh.protocol.wire.frames import (
    CELLS_TOPIC,
    ROW_TOPICS,
    Filter,
    FrameOrigin,
    LivenessSet,
    Phase,
    TurnReport,
    Update,
)

LATE_GATHERING_US = 20 * SECOND_US  # The first turns of a sweep follow its start by about this.
MIN_REPORT_INTERVAL_US = GATHERING_US // 3
FILTER_ROUNDS = 6  # For each node in range, between the routine filters of a radio.
MIN_NOTICE_SHARE = 2 / 3  # Of its airtime, which relayed calls leave.
CHAIN_NEIGHBOUR_COUNT = 2
RADIO_TURN_INDEX = LIMITED_TURN_COUNT - 1  # The turns before it in a round are the repeaters'.


class Trigger(Enum):
    """Why a relay takes the next turn."""

    CALL = auto()  # Each relay that has heard it does so.
    STAGE = auto()  # Of the relay at the next height.
    OTHER_STAGE = auto()  # Two relays of one height may follow it, as after a restart between them.


class LimitedGossip(Gossip):
    liveness_type, offers_type = LimitedLiveness, LimitedOffers
    relay_type, window_type = LimitedRelay, LimitedWindow
    _liveness: LimitedLiveness
    _offers: LimitedOffers
    _window: LimitedWindow

    def __init__(self, context: NodeContext, state: NodeState) -> None:
        super().__init__(context, state)
        self.reaction_delay_us = self.grid.airtimes_us[SlotKind.REPORT]
        self._directions = Directions(context, state)
        self._repair.is_answer_needed = self._is_answer_needed
        self._builder = TurnBuilder(
            context,
            self.grid,
            self._framer,
            self._budget,
            self._neighbours,
            self._backbone,
            self._turns,
            self._liveness,
            self._repair,
            self.uplink.confirmations,
            Sweep(self.grid.round_us, context.is_repeater, context.rng),
        )
        self._windows = WindowBuilder(
            context,
            self.grid,
            state,
            self._framer,
            self._budget,
            self._backbone,
            self._liveness,
            self._repair,
            self._window,
            self._builder,
        )
        self._frame_log = FrameLog()
        self._awaited = self._window.awaited = AwaitedRecords(state.store)
        self._repeated_keys: set[Key] = set()  # Those that the last frame has requested again.
        self._session_ids: dict[int, int] = {}  # By relay.
        self._heard_phase = Phase.NONE
        self._trigger: Trigger | None = None
        self._control_us = DISTANT_PAST_US

    def _receive_items(self, frame: Frame, margin_db: float, now_us: int) -> None:
        origin, neighbour = frame.origin, self._neighbours.get(frame.origin.sender)
        since_us = now_us - 3 * SWEEP_PERIOD_US // 2
        is_returned = neighbour is None or neighbour.turn_us < since_us
        is_alone = not self._session_ids or self._dispatcher.turn_us < since_us
        items = frame.items
        pending = set(self.relay.acknowledgements.list_records() if self.relay else ())
        requests = [each for each in items if isinstance(each, MissingMessages)]
        self._repeated_keys = {x for each in requests for x in self._awaited.note_request(each)}
        super()._receive_items(
            frame._replace(items=self._frame_log.expand_items(items)), margin_db, now_us
        )
        self._note_records(frame, pending, now_us)
        has_requests = bool(requests) or Filter in map(type, items)
        if has_requests and not (
            self._repair.is_relay or origin.sender in self.grid.initial_colours
        ):
            self._answer_neighbour(frame, now_us)
        report = next((each for each in items if isinstance(each, TurnReport)), None)
        # A relay that has restarted has lost its queue and its evidence.
        is_absence = self._session_ids.get(origin.sender, origin.session_id) != origin.session_id
        if is_absence and origin.is_turn:
            self._liveness.renewals.note_restart(origin)
        self._liveness.note_sets(origin, [x for x in items if isinstance(x, LivenessSet)], now_us)
        if self.relay is not None:
            self._directions.note_frame(origin.sender)
            contents = (each.content for each in items if isinstance(each, Update))
            if any(isinstance(each, Record) and is_pressing(each) for each in contents):
                self._trigger_turn(Trigger.CALL)
        if report is None or not origin.is_turn or origin.sender not in self._neighbours:
            return
        builder, turn = self._builder, self.grid.count_slots(SlotKind.TURN, frame.slot)
        is_missed = builder.log.note_heard_turn(
            origin.sender, turn, report, Update in map(type, items)
        )
        self._session_ids[origin.sender] = origin.session_id
        neighbour = self._neighbours[origin.sender]
        is_parent, is_near = (
            neighbour is self._backbone.get_parent(),
            neighbour.margin_db > GOOD_MARGIN_DB,
        )
        is_absence |= is_returned and (is_parent or is_alone or is_near)
        # A repeater's peers repeat what it reports as lost.
        if is_absence or (is_missed and is_parent and not self._context.is_repeater):
            builder.filters.note_missed_turn(is_absence, now_us)
        self._note_stage(origin, report, now_us)
        if isinstance(self.relay, LimitedRelay):
            if is_absence:
                self.relay.last_positions = frozenset()
            builder.log.apply_report(self.relay.queue, origin.sender, turn, report)

    def _note_records(self, frame: Frame, pending: set[Record], now_us: int) -> None:
        """`pending` has the acknowledgements that were due before `frame`."""
        contents = (each.content for each in frame.items if isinstance(each, Update))
        records = [each for each in contents if isinstance(each, Record)]
        own_records = [x for x in records if self._records.is_author(frame.origin.sender, x)]
        if own_records:
            self._frame_log.note_frame(frame.items)
        if not isinstance(self.relay, LimitedRelay):
            store, is_repeater = self._state.store, frame.origin.sender in self.grid.initial_colours
            for record in filter(is_pressing, records):
                is_held = store.get_record(record.key) == record
                if is_held and store.get_created_us(record) > now_us - SWEEP_PERIOD_US:
                    is_author = record in own_records
                    is_echo = is_repeater and not (is_author and is_end(record))
                    carrier = None if is_author else frame.origin.sender
                    self._offers.note_call(record, carrier, is_echo, now_us)
            return
        for record in records:
            if record not in own_records and record not in pending:  # Only its author repeats it.
                self.relay.acknowledgements.add_exposure(record, 1)
            if not frame.origin.is_turn:
                self.relay.queue.note_answer(record)

    def _answer_neighbour(self, frame: Frame, now_us: int) -> None:
        """The radios together have far more airtime than their relay, so each answers too."""
        origin = frame.origin._replace(is_turn=False)
        # Answers that collide stop no others, so among many nodes only a few holders answer.
        share = ANSWER_NODE_COUNT / self._framer.count_senders()
        busy_count = self._window.backoff.count_busy_windows(frame.slot, BUSY_ROUNDS)
        is_drawn = self._context.rng.random() < share ** (1 + (2 * busy_count > BUSY_ROUNDS))
        for item in frame.items:
            if isinstance(item, MissingMessages) or (
                isinstance(item, Filter) and item.topic not in ROW_TOPICS
            ):
                for record in self._repair.list_peer_answers(item, origin):
                    is_header = isinstance(record, Message) and record.body is None
                    if (is_drawn or self._records.is_author(self._context.address, record)) and (
                        is_header or self._is_answer_needed(origin, record, now_us)
                    ):
                        self._records.offer_record(record, 1, now_us)

    def _note_stage(self, origin: FrameOrigin, report: TurnReport, now_us: int) -> None:
        sweep, route = self._builder.sweep, self._neighbours[origin.sender].route
        is_child = route is not None and route.parent == self._context.address and route.cost > 0
        stage = Stage(origin.time_us // SWEEP_PERIOD_US - report.is_late, report.phase)
        sweep.note_turn(origin.sender, stage, report.height, is_child, now_us)
        self._heard_phase = report.phase or self._heard_phase
        if origin.sender == sweep.parent:
            sweep.has_siblings = report.has_branches
        if self.relay and sweep.find_due_stage(origin.time_us, now_us) not in (None, sweep.sent):
            is_next = abs(report.height - sweep.height) == 1
            self._trigger_turn(Trigger.STAGE if is_next else Trigger.OTHER_STAGE)

    def _trigger_turn(self, trigger: Trigger) -> None:
        self._slots.pop(Activity.TURN, None)
        self._trigger = trigger

    def _is_answer_needed(self, origin: FrameOrigin, record: Record, now_us: int) -> bool:
        """Return whether the sender of a filter or request gets `record`, which it lacks."""
        if (member := self._state.directory.get_member(origin.sender)) is None:
            return True
        topics = {CELLS_TOPIC, *map_recipient_names(self._context.network, member)}
        if not topics.isdisjoint(list_topics(record)):
            return True
        airtime_us = self.grid.airtimes_us[SlotKind.TURN] // 2  # Of a turn with the answer.
        return origin.is_turn and (
            self.relay is None
            or record.key in self._repeated_keys  # Its header was not enough.
            or self._budget.can_afford(airtime_us, Priority.ROUTINE, now_us)
            or not self._directions.list_next_hops(record).isdisjoint((origin.sender, UNKNOWN_HOP))
        )

    def _find_turn(self, first_slot: int, now_us: int) -> int:
        """Rare turns need no colours. In a chain, successive hops take successive turns."""
        grid, sweep = self.grid, self._builder.sweep
        relays = self._neighbours.list_relays(now_us)
        near = [key for key, each in relays.items() if each.margin_db > RENEWAL_MARGIN_DB]
        rival_count = sum((x in grid.initial_colours) == self._context.is_repeater for x in near)
        if not self._context.is_repeater:
            indexes = range(RADIO_TURN_INDEX * self._backbone.hears_repeater, LIMITED_TURN_COUNT)
        elif self._liveness.renewals.is_deep and self._context.address in grid.repeaters:
            # Heights often change there. A roster mostly lists a chain's repeaters in order.
            index = grid.repeaters.index(self._context.address) % RADIO_TURN_INDEX
            indexes = range(index, index + 1)
            rival_count = rival_count * sweep.has_siblings // RADIO_TURN_INDEX
        elif sweep.has_siblings or not (
            self._trigger is Trigger.STAGE
            or (self._trigger is Trigger.CALL and rival_count <= CHAIN_NEIGHBOUR_COUNT)
        ):
            indexes = range(RADIO_TURN_INDEX)
        else:
            index = (1 if self._heard_phase is Phase.UP else -1) * sweep.height % RADIO_TURN_INDEX
            indexes, rival_count = range(index, index + 1), 0
        count = max(1 + rival_count * 3 // 2, 1 if self._trigger else 2 * len(indexes))
        self._trigger, first = None, grid.count_slots(SlotKind.TURN, first_slot)
        turns = range(first, first + LIMITED_TURN_COUNT * count)
        own_turns = [each for each in turns if each % LIMITED_TURN_COUNT in indexes][:count]
        return grid.get_slot(SlotKind.TURN, self._context.rng.choice(own_turns))

    def _find_window(self, first_slot: int, now_us: int) -> int | None:
        if self._windows.has_control_items(now_us):
            return self.grid.find_slot(SlotKind.WINDOW, first_slot)
        return super()._find_window(first_slot, now_us)

    def _review_role(self, now_us: int) -> None:
        relay = self.relay
        super()._review_role(now_us)
        if self.relay is not None and self.relay is not relay:
            self.relay.acknowledgements = FrameAcknowledgements(self._state.store, self._frame_log)
        if not self._context.is_repeater:
            interval_us = FILTER_ROUNDS * self._framer.count_senders() * self.grid.round_us
            parent = self._backbone.get_parent()
            is_weak = parent is not None and parent.margin_db < RENEWAL_MARGIN_DB
            self._builder.filters.review_interval(interval_us, is_weak, now_us)
        self._peers.is_enabled = False  # A peer frame takes half of the bucket.

    def _is_leaf(self, now_us: int) -> bool:
        """The parent of a radio without a child may be another radio."""
        backbone = self._backbone
        return not (
            self._context.is_repeater
            or backbone.has_child(now_us)
            or (backbone.is_root and not backbone.hears_repeater)
        )

    def _has_calls(self) -> bool:
        """A call goes first in the next window or turn, so it needs no frames of its own."""
        return False

    def _may_borrow(self, now_us: int) -> bool:
        return False

    def _is_report_early(self, now_us: int) -> bool:
        """Without spare airtime, a node reports only while the next sweep gathers evidence."""
        gathered_us = (now_us + self._clock.offset_us + GATHERING_US) % SWEEP_PERIOD_US
        is_gathering = gathered_us < GATHERING_US + LATE_GATHERING_US
        interval_us = MIN_REPORT_INTERVAL_US if is_gathering else SWEEP_PERIOD_US
        return not (
            now_us >= self._report_us + interval_us
            or self._state.is_ended
            or self._budget.can_afford(
                self.grid.airtimes_us[SlotKind.REPORT], Priority.SPARE, now_us
            )
        )

    def _can_afford_slot(self, activity: Activity, slot: int, now_us: int) -> bool:
        budget, grid, kind = self._budget, self.grid, self.grid.get_kind(slot)
        budget.is_ending, airtime_us = self._state.is_ended, grid.airtimes_us[SlotKind.REPORT]
        # The rest of one notice accrues during the shutdown. An own call does not wait for that.
        keeps_notice = now_us > SWEEP_PERIOD_US and not self._state.has_pending_call
        keeps_notice &= not self._liveness.renewals.is_deep
        budget.min_reserve_us = keeps_notice * round(MIN_NOTICE_SHARE * airtime_us)
        # Shorter frames would take the airtime for which an announcement of the key waits.
        end_us = now_us + OVERDUE_LAPS * grid.turn_interval_us
        is_saving = self._announcer.is_due_before(end_us, self.relay is not None)
        # A call under a key that no relay is heard with may reach nobody.
        budget.is_saving_first = self._dispatcher.is_cut_off(now_us) or not self._dispatcher.turn_us
        budget.saved_us = self._announcer.compute_airtime_us() if is_saving else 0
        # The evidence of a member that lacks the key expires meanwhile.
        budget.is_saving_before_evidence = is_saving and self._announcer.has_refused_member(
            now_us - GONE_TIMEOUT_US, now_us - grid.turn_interval_us
        )
        if activity in (Activity.TURN, Activity.WINDOW):  # Those frames are cut to the balance.
            return budget.get_balance_us(now_us) >= airtime_us
        if self._state.is_ended and kind is SlotKind.REPORT:
            return budget.can_afford(airtime_us, Priority.CALL, now_us)
        if activity is Activity.REPORT and self.relay is None:
            # A window is evidence too, so a report takes no airtime for which a record waits.
            is_heard = now_us < self._windows.sent_us + SWEEP_PERIOD_US
            is_needless = is_heard and self._window.has_due_records(False, now_us)
            return not is_needless and budget.can_afford(airtime_us, Priority.EVIDENCE, now_us)
        return self._claim_control_frame(grid.airtimes_us[kind], now_us)

    def _claim_control_frame(self, airtime_us: int, now_us: int) -> bool:
        """Return whether to send an extra report, a probe, or a window without records."""
        idle_laps = (now_us - self._control_us) / self.grid.turn_interval_us
        is_overdue = idle_laps >= OVERDUE_LAPS * (2 if self._state.unacknowledged else 1)
        priority = Priority.LOCAL if is_overdue else Priority.MAIL
        if not is_overdue and (self._state.unacknowledged or now_us >= self._offers.due_us):
            priority = Priority.ROUTINE  # Those wait for the airtime of a window.
        if is_due := 2 * idle_laps >= 1 and self._budget.can_afford(airtime_us, priority, now_us):
            self._control_us = now_us
        return is_due

    def _claim_announcement(self, now_us: int) -> bool:
        airtime_us = self._announcer.compute_airtime_us() + self._budget.notice_reserve_us
        is_affordable = self._budget.get_balance_us(now_us) >= airtime_us
        return is_affordable and super()._claim_announcement(now_us)

    def _build_window(self, slot: int, now_us: int) -> OutgoingFrame | None:
        has_records = self._window.has_due_records(self.relay is not None, now_us)
        if (frame := self._windows.build_window(slot, now_us)) is not None:
            self._frame_log.note_frame(frame.body.items)
            return frame
        if (
            has_records
            or self._context.is_repeater
            or self._context.rng.random() > ACCESS_PROBABILITY
        ):
            return None
        airtime_us = self.grid.airtimes_us[SlotKind.WINDOW]
        is_due = self.uplink.find_window(slot, now_us) and self._claim_control_frame(
            airtime_us, now_us
        )
        return self.uplink.build_window(slot, now_us) if is_due else None

    def _update_peers(self, relay: Relay, now_us: int) -> None:
        assert isinstance(relay, LimitedRelay)
        backbone, queue, relays = self._backbone, relay.queue, self._neighbours.list_relays(now_us)
        self._turns.peers = backbone.list_renewal_peers(now_us)
        self._liveness.renewals.peers = self._turns.peers.intersection(self.grid.repeaters)
        relay.set_peers(self._turns.peers, len(relays), len(relays.keys() - self.grid.repeaters))
        if relays:  # Only a relay can echo.
            relay.repeat_own_records(now_us)
        if not self._is_leaf(now_us):
            positions = list_last_positions(self._state, self._context.address, now_us)
            relay.push_last_positions(positions, now_us)
        self._directions.update_readers()
        queue.directions, queue.awaited = self._directions, self._awaited
        queue.is_forwarding = not self._is_leaf(now_us)
        self._liveness.renewals.is_forwarding = queue.is_forwarding
        # A radio that would not forward a record leaves its acknowledgement to those that do.
        for record in () if queue.is_forwarding else relay.acknowledgements.list_records():
            if (record.recipient if isinstance(record, Receipt) else record.owner) not in relays:
                relay.acknowledgements.add_exposure(record, 1)

    def _build_turn(self, relay: Relay, slot: int, now_us: int) -> OutgoingFrame | None:
        assert isinstance(relay, LimitedRelay)
        self._update_peers(relay, now_us)
        frame = self._builder.build_turn(relay, slot, now_us)
        if frame is not None and self._state.unacknowledged:
            self._frame_log.note_frame(frame.body.items)
        return frame

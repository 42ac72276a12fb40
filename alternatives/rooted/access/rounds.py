"""Rounds: every frame starts on a slot boundary that the root's schedule fixes.

A receiver decodes the strongest of several frames that start together, but a weak frame that
starts first blocks it. Rounds vary in length, so a node that misses a schedule skips that round.
"""

from alternatives.rooted.access.agenda import Agenda
from alternatives.rooted.access.broadcasting import Broadcasting
from alternatives.rooted.access.conductor import Conductor
from alternatives.rooted.access.gathering import Gathering
from alternatives.rooted.access.layout import (
    PASS_GAP_US,
    PASS_PITCH_US,
    Layout,
    compute_layout,
)
from alternatives.rooted.access.local_repair import LocalRepair
from alternatives.rooted.access.message_windows import WindowMonitor
from alternatives.rooted.access.sequence import SequenceMember, SequenceMonitor
from alternatives.rooted.access.shutdown_reports import ShutdownReports
from alternatives.rooted.access.transmitter import Transmitter
from alternatives.rooted.access.uplink import Uplink
from alternatives.rooted.context import DISTANT_PAST_US, NEVER_US
from alternatives.rooted.mesh_size import is_large_mesh
from alternatives.rooted.replication.backlog import Backlog
from alternatives.rooted.replication.neighbours import Neighbour
from alternatives.rooted.replication.replicator import Replicator
from alternatives.rooted.wire.envelope import Frame
from alternatives.rooted.wire.frames import Role, Schedule

SCHEDULE_TIMEOUT_ROUNDS = 16

UPLINK_REQUEST_WEIGHT = 1.5  # A request to a repeater takes a slot that others share.
SAME_ROUND_US = 100_000

TAKEOVER_ROUNDS = 1.7
TAKEOVER_SCORE_PER_ROUND = 12  # A repeater waits one round more for each such deficit in score.
PERIPHERAL_TAKEOVER_ROUNDS = 3
MAX_TAKEOVER_ROUNDS = 12

LEAF_BEACON_ROUNDS = 12


class RoundAccess:
    def __init__(self, replicator: Replicator, transmitter: Transmitter) -> None:
        self._replicator = replicator
        self._state = replicator.state
        self._context = replicator.state.context
        self._transmitter = transmitter
        self._agenda = Agenda(transmitter)
        self.windows = WindowMonitor(self._context, self._agenda)
        self.conductor = Conductor(self._state, self.windows)
        self._uplink = Uplink(replicator, transmitter, self._agenda)
        self._repair = LocalRepair(replicator, transmitter, self._agenda)
        self._shutdown_reports = ShutdownReports(self._state, transmitter, self._agenda)
        self._gathering = Gathering(replicator, transmitter, self._agenda)
        self._member = SequenceMember(
            self._context, self._agenda, self._gathering.has_forward, self._gathering.send_forward
        )
        self._broadcasting = Broadcasting(replicator, transmitter, self._agenda, self.conductor)
        self._monitor = SequenceMonitor(
            self._context, self._agenda, self._broadcasting.send_region_start, self._send_broadcast
        )
        self._sensors = (self._member, self._monitor, self.windows, self._repair.calls)
        self._layout: Layout | None = None
        self._next_round_us = NEVER_US
        self._start_us = DISTANT_PAST_US  # Of the last round that was announced.
        self._timeout_us = NEVER_US  # When to give up on the root.
        self._timeout_round_count = 0.0

    @property
    def is_sensing(self) -> bool:
        return any(each.is_sensing for each in self._sensors)

    def get_deadline_us(self) -> int:
        return min(self._next_round_us, self._agenda.next_us, self._timeout_us)

    def start_as_root(self, now_us: int) -> None:
        self._send_broadcast(now_us)

    def note_frame(self, frame: Frame, start_us: int, arrival_us: int) -> None:
        """`start_us` is the time of the frame's first symbol."""
        state, header, address = self._state, frame.header, self._context.address
        if state.router.is_root:
            self.conductor.note_frame(frame, arrival_us)
            self._monitor.note_frame(frame.sender, start_us, arrival_us)
            self.windows.note_frame(start_us, arrival_us)
        elif header.role.is_downlink:
            self._member.leave_sequence()
            self._monitor.leave_sequence()
        elif header.role is Role.GATHER and self._layout and arrival_us > self._layout.forward_us:
            if frame.sender == state.router.root and state.is_core:
                self._gathering.note_region_start(frame, arrival_us)
                self._member.start_region(header.region, arrival_us)
            else:
                self._member.note_frame(frame.sender, arrival_us)
        if state.can_collect and state.schedule and not state.router.is_root:
            self._gathering.note_frame(frame, state.schedule, arrival_us)
        if state.schedule and (header.role is Role.GATHER or header.role.is_downlink):
            self._note_activity(frame, state.schedule, arrival_us)
        schedule, route = header.schedule, header.route
        if route is None and header.role is Role.OFFER and state.router.parent is not None:
            self._repair.links.note_direct_radio(frame.sender, arrival_us)
        if (
            header.role is Role.PASS
            and route
            and route.root == address
            and schedule
            and not state.router.is_root
        ):
            state.router.become_root(arrival_us)  # It missed the broadcast that handed over to it.
        if route is None or route.root != state.router.root:
            return
        if self._context.options.access != "rounds":
            return
        is_new_root = state.router.root_since_us == arrival_us
        if state.router.is_root and header.role is not Role.BROADCAST and not is_new_root:
            return
        if schedule is not None:
            offset_us = schedule.start_offset_us
            round_us = start_us + (-offset_us if header.role is Role.REPLY else offset_us)
            if abs(round_us - self._start_us) > SAME_ROUND_US or state.schedule is None:
                self._set_schedule(schedule, round_us, arrival_us)
        if header.role is not Role.BROADCAST or not state.can_collect or state.schedule is None:
            return
        self.conductor.follow_schedule(state.schedule)
        for index, relays in enumerate(header.passes):
            if address in relays:
                time_us = arrival_us + PASS_GAP_US + index * (arrival_us - start_us + PASS_PITCH_US)
                self._gathering.plan_pass(frame, index, time_us, self._start_us)

    def _note_activity(self, frame: Frame, schedule: Schedule, now_us: int) -> None:
        """A repeater that has missed a schedule does not take over while the rounds go on."""
        state, route = self._state, frame.header.route
        if (
            state.can_collect
            and not state.router.is_root
            and (route is None or route.root == state.router.root)
        ):
            limit_us = self._start_us + SCHEDULE_TIMEOUT_ROUNDS * schedule.period_us
            timeout_us = now_us + int(self._timeout_round_count * schedule.period_us)
            self._timeout_us = max(self._timeout_us, min(timeout_us, limit_us))

    def note_lesser_root(self, sender: Neighbour, now_us: int) -> None:
        if self._state.schedule is not None:
            self._repair.links.note_lesser_root(sender, self._state.schedule.period_us, now_us)

    def note_write(self, now_us: int) -> None:
        if self._layout is not None and not self._state.can_collect:
            self._uplink.plan_frame(self._layout, now_us)
        if self._state.owner.row.is_ended:
            self._shutdown_reports.note_shutdown(now_us)
            if self._layout is not None and not self._state.router.is_root:
                self._shutdown_reports.plan_reports(self._layout, now_us)

    def handle_timer(self, now_us: int) -> None:
        if self._agenda.next_us <= min(now_us, self._next_round_us):
            self._agenda.run_next_action(now_us)
        elif self._next_round_us <= now_us:
            self._begin_round(now_us)
        elif self._timeout_us <= now_us:
            self._handle_timeout(now_us)

    def handle_carrier_sense(self, now_us: int, is_busy: bool) -> None:
        next(each for each in self._sensors if each.is_sensing).handle_carrier_sense(
            now_us, is_busy
        )

    def _set_schedule(self, schedule: Schedule, start_us: int, now_us: int) -> None:
        state = self._state
        if state.schedule is None and not state.router.is_root:
            state.backlog.rows.clear()  # What it queued as a relay would now go to the root.
            state.router.children.clear()
        if state.schedule is not None and not schedule.tiers:
            schedule = schedule._replace(tiers=state.schedule.tiers)
        state.schedule, self._layout = schedule, None
        self._next_round_us = self._start_us = start_us
        forward_us = compute_layout(self._context, schedule, start_us).forward_us
        round_us = max(schedule.period_us, forward_us - now_us)
        self._timeout_round_count = self._count_timeout_rounds()
        self._timeout_us = forward_us + int(self._timeout_round_count * round_us)
        state.publisher.report_delay_us = schedule.cycle_round_count * schedule.period_us
        state.publisher.uses_fixes = is_large_mesh(self._context.network)

    def leave_rounds(self) -> None:
        self._state.schedule = self._layout = None
        self._state.replies = Backlog()
        self._next_round_us = self._timeout_us = NEVER_US
        self._member.leave_sequence()
        self._monitor.leave_sequence()
        self._agenda.clear_actions()

    def _send_broadcast(self, now_us: int) -> None:
        schedule, start_us = self._broadcasting.send_broadcast(self._repair.calls.is_called, now_us)
        self._set_schedule(schedule, start_us, now_us)

    def _begin_round(self, now_us: int) -> None:
        state, schedule, router = self._state, self._state.schedule, self._state.router
        assert schedule is not None
        if router.is_root and not self.conductor.is_mesh_suitable(now_us):
            self.leave_rounds()
            return
        layout = self._layout = compute_layout(self._context, schedule, self._start_us)
        self._next_round_us = NEVER_US
        state.open_span_us = range(
            layout.get_slot_start_us(schedule.turn_count) + 1, layout.forward_us + layout.slot_us
        )
        self._agenda.clear_actions()
        self._member.leave_sequence()
        self._monitor.leave_sequence()
        state.shutdowns.begin_round(now_us)
        self._replicator.requester.absence.note_round(layout.forward_us, schedule.period_us)
        order = tuple(each for each in schedule.core if each != router.root)
        if router.is_root:
            self._repair.calls.plan_sensing(layout)
            self._monitor.join_sequence(order, layout.forward_us)
            self.windows.begin_round(layout)
            return
        self._shutdown_reports.plan_reports(layout, now_us)
        # In a large mesh, frames for neighbours would often occupy the slot of its own message.
        is_sending = (
            is_large_mesh(self._context.network)
            and bool(state.backlog.list_unacknowledged_tasks())
            and not (state.can_collect or router.children)
        )
        needs_server = not is_sending and self._repair.begin_round(layout, schedule, now_us)
        self._uplink.request_server = None
        if state.can_collect:
            gathering = self._gathering
            gathering.should_request |= needs_server
            gathering.begin_round(layout, schedule)
            if state.is_core:
                self._member.join_sequence(order, layout.forward_us)
                if schedule.find_slot(self._context.address) is None:
                    return
        elif (
            needs_server
            and self._context.rng.random() * 4**schedule.repair_level < UPLINK_REQUEST_WEIGHT
        ):
            self._uplink.request_server = (
                self._uplink.find_repeater(now_us, router.root)
                or self._uplink.find_repeater(now_us)
                or router.parent
            )
        if self._uplink.find_repeater(now_us) is None:
            router.choose_parent(now_us)
            route = router.parent and router.parent.route
            if route and not (route.is_relay and route.parent is not None):
                self._uplink.beacon_us = 0  # The parent relays only once it is named.
        if router.parent is not None and self._uplink.beacon_us == NEVER_US:
            if self._uplink.find_repeater(now_us) is None:
                self._uplink.beacon_us = now_us + LEAF_BEACON_ROUNDS * schedule.period_us
            else:
                router.parent = None
        self._uplink.plan_report(layout, schedule)
        self._uplink.begin_round(schedule, now_us)
        self._uplink.plan_frame(layout, now_us)

    def _count_timeout_rounds(self) -> float:
        """The repeaters that would make the best roots take over first."""
        state = self._state
        if not state.can_collect:
            return SCHEDULE_TIMEOUT_ROUNDS
        if state.router.is_root:
            return TAKEOVER_ROUNDS
        deficit = max(0, state.router.root_score - state.neighbours.compute_score())
        count = TAKEOVER_ROUNDS + deficit / TAKEOVER_SCORE_PER_ROUND
        count += PERIPHERAL_TAKEOVER_ROUNDS * (not state.is_core)
        return min(count, MAX_TAKEOVER_ROUNDS) + self._context.rng.random()

    def _handle_timeout(self, now_us: int) -> None:
        state = self._state
        if state.can_collect:
            state.router.become_root(now_us)
        if state.can_collect and self.conductor.is_mesh_suitable(now_us):
            if now_us >= self._transmitter.idle_us:
                self._send_broadcast(now_us)
            else:
                self._timeout_us = self._transmitter.idle_us
        else:
            self.leave_rounds()

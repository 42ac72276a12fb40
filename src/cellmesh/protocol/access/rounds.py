"""Rounds: every frame starts on a slot boundary that the root's schedule fixes.

A receiver decodes the strongest of several frames that start together, but a weak frame that
starts first blocks it. Rounds vary in length, so a node that misses a schedule skips that round.
"""

from cellmesh.protocol.access import gathering
from cellmesh.protocol.access.agenda import Agenda
from cellmesh.protocol.access.broadcasting import Broadcasting
from cellmesh.protocol.access.conductor import Conductor
from cellmesh.protocol.access.gathering import Gathering
from cellmesh.protocol.access.layout import (
    PASS_GAP_US,
    PASS_PITCH_US,
    Layout,
    compute_layout,
)
from cellmesh.protocol.access.local_repair import LocalRepair
from cellmesh.protocol.access.transmitter import Transmitter
from cellmesh.protocol.access.turns import get_cycle_us, is_small_mesh
from cellmesh.protocol.access.uplink import Uplink
from cellmesh.protocol.context import DISTANT_PAST_US, NEVER_US
from cellmesh.protocol.replication.backlog import Backlog
from cellmesh.protocol.replication.replicator import Replicator
from cellmesh.protocol.wire.envelope import Frame
from cellmesh.protocol.wire.frames import Role, Schedule

SCHEDULE_TIMEOUT_ROUNDS = 16

SAME_ROUND_US = 100_000
CYCLE_SMOOTHING = 0.2
TAKEOVER_ROUNDS = 2.5
TAKEOVER_SCORE_PER_ROUND = 6  # A repeater waits one round more for each such deficit in score.
PERIPHERAL_TAKEOVER_ROUNDS = 3
MAX_TAKEOVER_ROUNDS = 12
MAX_FORWARD_WAIT_S = 4
MIN_ROOT_MARGIN_DB = 2
UNPOLLED_TIMEOUT_S = 100  # After this long without a link to the root, a repeater sends in the uplink slots like a radio.
LEAF_BEACON_ROUNDS = 12


class RoundAccess:
    def __init__(self, replicator: Replicator, transmitter: Transmitter) -> None:
        self._replicator = replicator
        self._state = replicator.state
        self._context = replicator.state.context
        self._transmitter = transmitter
        self._agenda = Agenda(transmitter)
        self.conductor = Conductor(self._state)
        self._uplink = Uplink(replicator, transmitter, self._agenda)
        self._repair = LocalRepair(replicator, transmitter, self._agenda)
        self._gathering = Gathering(replicator, transmitter, self._agenda, self._uplink)
        self._broadcasting = Broadcasting(replicator, transmitter, self.conductor)
        self._layout: Layout | None = None
        self._next_round_us = NEVER_US
        self._start_us = DISTANT_PAST_US  # Of the last round that was announced.
        self._timeout_us = NEVER_US  # When to give up on the root.
        self._linked_us = 0
        self._sense_count = 0  # Idle carrier senses still to wait for in the forward window.
        self._idle_count = 0
        self._is_backup = False
        self.is_sensing = False

    def get_deadline_us(self) -> int:
        return min(self._next_round_us, self._agenda.next_us, self._timeout_us)

    def start_as_root(self, now_us: int) -> None:
        self._send_broadcast(now_us)

    def note_frame(self, frame: Frame, start_us: int, arrival_us: int) -> None:
        """`start_us` is the time of the frame's first symbol."""
        state, header, address = self._state, frame.header, self._context.address
        if header.role is Role.GATHER and state.router.is_root:
            self.conductor.note_poll(frame)
        elif header.forwarder == address:
            self._gathering.is_named = True
        schedule, route = header.schedule, header.route
        if schedule is None or route is None or route.root != state.router.root:
            return
        if self._context.options.access != "rounds":
            return
        if state.router.is_root and header.role is not Role.BROADCAST:
            return
        offset_us = schedule.start_offset_us
        round_us = start_us + (-offset_us if header.role is Role.REPLY else offset_us)
        if abs(round_us - self._start_us) > SAME_ROUND_US or state.schedule is None:
            self._set_schedule(schedule, round_us, arrival_us)
        if header.role is not Role.BROADCAST or not state.can_collect:
            return
        cycle_us = get_cycle_us(self._context.network, schedule)
        self.conductor.cycle_us += CYCLE_SMOOTHING * (cycle_us - self.conductor.cycle_us)
        for index, relays in enumerate(schedule.passes):
            if address in relays:
                time_us = arrival_us + PASS_GAP_US + index * (arrival_us - start_us + PASS_PITCH_US)
                self._gathering.plan_pass(frame, index, time_us, round_us)

    def note_lesser_root(self, now_us: int) -> None:
        """A neighbour does not hear the rounds. Few of those that hear it need to answer."""
        state = self._state
        if not state.can_collect and self._context.rng.random() * len(state.neighbours.table) < 8:
            self._repair.offer_schedule()

    def note_write(self, now_us: int) -> None:
        if self._layout is not None and not self._state.can_collect:
            self._uplink.plan_frame(self._layout, now_us)
            self._plan_direct_forward(self._layout, now_us)

    def handle_timer(self, now_us: int) -> None:
        if self._agenda.next_us <= min(now_us, self._next_round_us):
            self._agenda.run_next_action(now_us)
        elif self._next_round_us <= now_us:
            self._begin_round(now_us)
        elif self._timeout_us <= now_us:
            self._handle_timeout(now_us)

    def handle_carrier_sense(self, now_us: int, is_busy: bool) -> None:
        state, layout, context = self._state, self._layout, self._context
        self.is_sensing = False
        if state.schedule is None or layout is None:
            return
        is_root, waited_us = state.router.is_root, now_us - layout.forward_us
        if not is_root and not (
            waited_us < context.scale_delay_us(gathering.FORWARD_WINDOW_S)
            and self._gathering.has_forward(now_us)
        ):
            return
        self._idle_count = 0 if is_busy else self._idle_count + 1
        if is_busy and self._is_backup and not is_root:
            return
        # The countdown freezes during a frame, which one carrier sense can miss.
        self._sense_count -= self._idle_count >= gathering.MIN_IDLE_COUNT
        if self._sense_count > 0 and waited_us < context.scale_delay_us(MAX_FORWARD_WAIT_S):
            context.effects.sense_carrier = self.is_sensing = True
        elif is_root:
            self._send_broadcast(now_us)
        else:
            self._gathering.send_forward(now_us)

    def _set_schedule(self, schedule: Schedule, start_us: int, now_us: int) -> None:
        state = self._state
        if state.schedule is None:
            self._linked_us = now_us
            if not state.router.is_root:  # What it queued as a relay would now go to the root.
                state.backlog.rows.clear()
                state.router.children.clear()
        state.schedule, self._layout = schedule, None
        self._next_round_us = self._start_us = start_us
        self._timeout_us = start_us + int(self._count_timeout_rounds() * schedule.period_us)
        state.publisher.report_delay_us = get_cycle_us(self._context.network, schedule)
        state.publisher.uses_fixes = not is_small_mesh(self._context.network)

    def _leave_rounds(self) -> None:
        self._state.schedule = self._layout = None
        self._state.replies = Backlog()
        self._next_round_us = self._timeout_us = NEVER_US
        self._agenda.clear_actions()

    def _send_broadcast(self, now_us: int) -> None:
        schedule, start_us = self._broadcasting.send_broadcast(now_us)
        self._set_schedule(schedule, start_us, now_us)

    def _begin_round(self, now_us: int) -> None:
        state, schedule, router = self._state, self._state.schedule, self._state.router
        assert schedule is not None
        if router.is_root and not self.conductor.is_mesh_suitable(now_us):
            self._leave_rounds()
            return
        layout = self._layout = compute_layout(self._context, schedule, self._start_us)
        self._next_round_us = NEVER_US
        self._agenda.clear_actions()
        if state.can_collect:
            self._agenda.plan_action(layout.forward_us, self._begin_forwards)
        if router.is_root:
            return
        is_repairing = self._repair.plan_reply(layout, now_us)
        needs_server = (
            not is_repairing
            and self._repair.admit_request(schedule, now_us)
            and not self._repair.plan_request(layout, now_us)
        )
        self._uplink.request_server = None
        if state.can_collect:
            address = self._context.address
            addresses = [poll.address for poll in schedule.polls]
            is_polled = address in addresses
            self._gathering.plan_poll(layout, addresses.index(address) if is_polled else None)
            self._gathering.should_request |= needs_server
            if state.get_root_margin_db() > MIN_ROOT_MARGIN_DB:
                self._linked_us = now_us
            if now_us - self._linked_us < self._context.scale_delay_us(UNPOLLED_TIMEOUT_S):
                return
        elif needs_server:
            self._uplink.request_server = (
                self._uplink.find_repeater(now_us, router.root) or router.parent
            )
        if router.parent is not None and self._uplink.beacon_us == NEVER_US:
            if self._uplink.find_repeater(now_us) is None:
                self._uplink.beacon_us = now_us + LEAF_BEACON_ROUNDS * schedule.period_us
            else:
                router.parent = None
        self._uplink.begin_round(schedule, now_us)
        self._uplink.plan_frame(layout, now_us)
        if not state.can_collect:
            self._plan_direct_forward(layout, now_us)

    def _plan_direct_forward(self, layout: Layout, now_us: int) -> None:
        if (
            now_us < layout.forward_us
            and self._gathering.has_forward(layout.forward_us)
            and self._uplink.is_root_near(now_us)
        ):
            self._gathering.plan_poll(layout, None)
            self._gathering.is_named = True
            self._agenda.plan_action(layout.forward_us, self._begin_forwards)

    def _count_timeout_rounds(self) -> float:
        """The repeaters that would make the best roots take over first."""
        state = self._state
        if not state.can_collect:
            return SCHEDULE_TIMEOUT_ROUNDS
        if state.router.is_root:
            return TAKEOVER_ROUNDS
        deficit = max(0, state.router.root_score - state.neighbours.compute_score())
        count = TAKEOVER_ROUNDS + deficit / TAKEOVER_SCORE_PER_ROUND
        count += PERIPHERAL_TAKEOVER_ROUNDS * (not state.is_central)
        return min(count, MAX_TAKEOVER_ROUNDS) + 1 + self._context.rng.random()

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
            self._leave_rounds()

    def _begin_forwards(self, now_us: int) -> None:
        rng = self._context.rng
        if self._state.router.is_root:
            self._sense_count = gathering.ROOT_SENSE_COUNT
        elif not self._gathering.has_forward(now_us):
            return
        elif self._gathering.is_named or self._gathering.has_retry(now_us):
            self._sense_count = rng.randint(*gathering.NAMED_SENSE_COUNTS)
        elif rng.random() < gathering.BACKUP_PROBABILITY:
            self._sense_count = rng.randint(*gathering.BACKUP_SENSE_COUNTS)
        else:
            return
        self._is_backup = self._sense_count >= gathering.BACKUP_SENSE_COUNTS[0]
        self._idle_count = 1
        self._context.effects.sense_carrier = self.is_sensing = True

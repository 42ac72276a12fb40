"""Chooses between rounds and carrier sense, from the schedule in the root's frames."""

from alternatives.rooted.access.contention import ContentionAccess
from alternatives.rooted.access.rounds import RoundAccess
from alternatives.rooted.access.transmitter import Transmitter
from alternatives.rooted.context import DISTANT_PAST_US, NEVER_US
from alternatives.rooted.mesh_size import is_small_mesh
from alternatives.rooted.replication.neighbours import Neighbour
from alternatives.rooted.replication.replicator import Replicator
from alternatives.rooted.wire.envelope import Frame
from alternatives.rooted.wire.frames import Entry, Notice, NoticeKind, Role

PROMPT_REACTION_US = 20_000
ROUND_RADIO_REACTION_US = 400_000  # In rounds a radio acts only at times that it has planned.
STALE_ROOT_ROUNDS = 2.5
# Rounds have little room for repair, so a small mesh suspends them while many nodes ask for it.
# Each request that the root hears adds its weight to a demand that falls by one in each second.
REQUEST_WEIGHT_S = 25
RETURN_WEIGHT_S = 35  # A node that is back, and so has much to repair.
COLLISION_WEIGHT_S = 10  # A message window in which the root has decoded nothing.
ABSENCE_S = 150  # It was unheard for this long,
PARTITION_S = 60  # or for this long, and follows another root.
MAX_REPAIR_DEMAND_S = 70
JOINING_S = 25  # Until then, many nodes still follow carrier sense, and beacon seldom.
SUSPENSION_S = 200
CALM_S = 20  # A suspension goes on until no entry has been repaired for this long,
MAX_EXTENSION_S = 400  # but at most for this long.


class Access:
    """Decides when the node transmits. It puts its requests into the node's effects."""

    def __init__(self, replicator: Replicator, transmitter: Transmitter) -> None:
        self._state = replicator.state
        self._intake = replicator.intake
        self._absence = replicator.requester.absence
        self._transmitter = transmitter
        self._contention = ContentionAccess(replicator, transmitter)
        self._rounds = RoundAccess(replicator, transmitter)
        self._contention.start_access(0)
        self._demand_end_us = 0
        self._resumed_us = 0  # When this node last started rounds.
        self._suspension_end_us = DISTANT_PAST_US

    @property
    def reaction_delay_us(self) -> int:
        is_planned = self._state.schedule is not None and not self._state.can_collect
        return ROUND_RADIO_REACTION_US if is_planned else PROMPT_REACTION_US

    def get_deadline_us(self) -> int:
        if self._contention.is_sensing or self._rounds.is_sensing:
            return NEVER_US
        if self._state.schedule is not None:
            return self._rounds.get_deadline_us()
        election_us = self._state.router.get_election_us()
        return min(self._contention.get_deadline_us(), election_us or NEVER_US)

    def handle_timer(self, now_us: int) -> None:
        state, router = self._state, self._state.router
        if self._contention.is_sensing or self._rounds.is_sensing:
            return
        state.publisher.is_broadcaster = router.is_root and state.schedule is not None
        if state.schedule is not None:
            self._rounds.handle_timer(now_us)
            if state.schedule is None:
                self._contention.start_access(now_us)
            return
        if now_us >= (router.get_election_us() or NEVER_US):
            router.become_root(now_us)
            self._contention.schedule_route_news(now_us)
        if (
            router.is_root
            and now_us >= max(self._transmitter.idle_us, self._get_resumption_us())
            and self._rounds.conductor.is_mesh_suitable(now_us)
        ):
            self._rounds.start_as_root(now_us)
            self._resumed_us = now_us
        else:
            self._contention.handle_timer(now_us)

    def handle_carrier_sense(self, now_us: int, is_busy: bool) -> None:
        method = self._rounds if self._rounds.is_sensing else self._contention
        method.handle_carrier_sense(now_us, is_busy)

    def review_route(self, now_us: int) -> None:
        if self._state.schedule is None:
            self._state.router.challenge_root(now_us)
            self._state.router.choose_parent(now_us, is_beaconing=True)
            self._contention.review_load(now_us)
            self._contention.schedule_route_news(now_us)

    def note_write(self, now_us: int) -> None:
        if self._state.schedule is not None:
            self._rounds.note_write(now_us)
        self._contention.note_write(now_us)

    def note_frame(self, frame: Frame, sender: Neighbour, start_us: int, arrival_us: int) -> None:
        """`start_us` is the time of the frame's first symbol."""
        state, route = self._state, frame.header.route
        if state.schedule is not None and self._should_suspend_rounds(frame, arrival_us):
            self._suspension_end_us = arrival_us + state.context.scale_delay_us(SUSPENSION_S)
            self._rounds.leave_rounds()
            self._contention.start_access(arrival_us)
            state.router.has_news = state.router.is_root
            self._contention.schedule_route_news(arrival_us)
        if state.schedule is None:
            state.load.note_airtime(
                arrival_us - start_us, route is not None and route.is_relay, arrival_us
            )
            if route is not None and route.is_relay and state.router.is_relay:
                state.load.congestion.note_relay_frame(arrival_us - start_us)
        if route is not None:
            schedule, router = state.schedule, state.router
            stale_us = NEVER_US
            if schedule is not None and frame.header.schedule is not None:
                stale_us = int(STALE_ROOT_ROUNDS * schedule.period_us)
            is_lesser = router.note_route(sender, route, start_us, arrival_us, stale_us)
            if schedule is None:
                if router.parent is None or sender is router.parent or route.is_relay:
                    router.choose_parent(arrival_us, is_beaconing=True)
                self._contention.note_route(is_lesser, arrival_us)
            elif is_lesser and frame.header.schedule is None and not sender.is_repeater:
                self._rounds.note_lesser_root(sender, arrival_us)
        self._rounds.note_frame(frame, start_us, arrival_us)

    def note_content(self, frame: Frame, sender: Neighbour, now_us: int) -> None:
        """Take a frame again, after its content has been merged."""
        if self._state.schedule is None:
            self._contention.note_content(frame, sender, now_us)
            if frame.sender == self._state.router.root and frame.header.role is Role.OFFER:
                self._absence.note_suspension(now_us)

    def _get_resumption_us(self) -> int:
        scale_delay_us, end_us = self._state.context.scale_delay_us, self._suspension_end_us
        repair_us = max(self._intake.backfill_heard_us, self._contention.get_repair_us())
        calm_us = repair_us + scale_delay_us(CALM_S)
        return min(max(end_us, calm_us), end_us + scale_delay_us(MAX_EXTENSION_S))

    def _should_suspend_rounds(self, frame: Frame, now_us: int) -> bool:
        state, context, header = self._state, self._state.context, frame.header
        if not is_small_mesh(context.network) or self._rounds.is_sensing:
            return False
        if not state.router.is_root:
            is_unscheduled = header.role is Role.OFFER and header.route is not None
            return is_unscheduled and frame.sender == state.router.root
        if header.role.is_downlink or header.role is Role.REPLY:
            return False
        weight_us = context.scale_delay_us(self._weigh_demand_s(frame, now_us))
        self._demand_end_us = max(self._demand_end_us, now_us) + weight_us
        return self._demand_end_us - now_us > context.scale_delay_us(MAX_REPAIR_DEMAND_S)

    def _weigh_demand_s(self, frame: Frame, now_us: int) -> int:
        state, content, route = self._state, frame.content, frame.header.route
        if now_us < self._resumed_us + state.context.scale_delay_us(JOINING_S):
            return 0
        is_repair = content.request is not None or any(
            item.is_backfill
            if isinstance(item, Entry)
            else isinstance(item, Notice) and item.kind is NoticeKind.MISSING
            for item in content.items
        )
        has_other_root = route is not None and route.root != state.context.address
        absence_us = state.context.scale_delay_us(PARTITION_S if has_other_root else ABSENCE_S)
        heard_us = state.replica.heard_us[frame.sender]
        has_returned = heard_us > 0 and max(heard_us, self._resumed_us) < now_us - absence_us
        return (
            REQUEST_WEIGHT_S * is_repair
            + RETURN_WEIGHT_S * has_returned
            + COLLISION_WEIGHT_S * self._rounds.windows.take_past_collision_count()
        )

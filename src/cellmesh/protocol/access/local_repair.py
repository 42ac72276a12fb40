"""Repair between near neighbours in rounds, at low power, during the report slots.

Only repeaters must listen then, and a frame for a near neighbour is too weak to disturb them.
"""

from cellmesh.protocol.access.agenda import Agenda
from cellmesh.protocol.access.layout import GUARD_US, Layout
from cellmesh.protocol.access.transmitter import Transmitter
from cellmesh.protocol.context import SECOND_US
from cellmesh.protocol.mesh_size import is_large_mesh, is_small_mesh
from cellmesh.protocol.replication.neighbours import Neighbour
from cellmesh.protocol.replication.packing import Packer
from cellmesh.protocol.replication.replicator import Replicator
from cellmesh.protocol.wire.frames import Header, Role, Schedule, Topic

NEAR_MEMORY_S = 400
TARGET_MARGIN_DB = 26  # At the neighbour: above most reports of radios that are not in its crew.
MAX_REPEATER_MARGIN_DB = 8  # At any repeater: below most reports that it captures.
NEAR_ATTEMPT_COUNT = 1  # Of every three requests; two in a large mesh. Repeaters get the rest.
REQUEST_INTERVAL_ROUNDS = 1.6

REQUESTS_PER_ROUND = 24  # Of all nodes together, in the long run.
MAX_TOKEN_COUNT = 6  # The last token is kept for messages.
LATE_REFILL = 0.15  # In each round, for a late joiner that lacks messages.
MESSAGE_WEIGHT = 4  # A node that lacks messages asks this many times sooner.
LATE_START_US = 180 * SECOND_US


class LocalRepair:
    def __init__(self, replicator: Replicator, transmitter: Transmitter, agenda: Agenda) -> None:
        self._replicator = replicator
        self._state = replicator.state
        self._context = replicator.state.context
        self._transmitter = transmitter
        self._agenda = agenda
        self._layout: Layout | None = None
        self._server: Neighbour | None = None
        self._token_count = 1 + self._context.rng.random()
        self._progress_count = 0
        self._has_asked = False
        self._is_large = is_large_mesh(self._context.network)
        self._offers_schedule = False

    def offer_schedule(self) -> None:
        self._offers_schedule = True

    def plan_reply(self, layout: Layout, now_us: int) -> bool:
        state = self._state
        self._layout = layout
        has_children = bool(state.router.children) and not state.can_collect
        if (
            not (
                state.replies
                or self._offers_schedule
                or self._replicator.requester.mutual_request
                or has_children
            )
            or state.duty.get_balance_us(now_us) < 0
        ):
            return False
        self._agenda.plan_action(layout.uplink_us, self._send_reply)
        return True

    def admit_request(self, schedule: Schedule, now_us: int) -> bool:
        """Return whether to ask in this round. All nodes together get a few requests a round."""
        requester = self._replicator.requester
        is_rewarded = requester.progress_count > self._progress_count
        self._progress_count = requester.progress_count
        member_count = len(self._context.network.roster)
        refill = REQUESTS_PER_ROUND / member_count + (
            is_rewarded and self._has_asked and self._is_late_joiner(now_us)
        )
        if requester.lacks_messages:
            refill += LATE_REFILL if self._is_late_joiner(now_us) else refill
        self._has_asked &= not is_rewarded
        self._token_count = min(MAX_TOKEN_COUNT, self._token_count + refill)
        if self._token_count < 1 or requester.get_due_us() > now_us:
            return False
        weight = MESSAGE_WEIGHT if requester.lacks_messages else self._token_count >= 2
        if self._context.rng.random() * 2**schedule.repair_level >= weight:
            return False
        self._token_count -= 1
        self._has_asked = True
        return True

    def _is_late_joiner(self, now_us: int) -> bool:
        """Such a node lacks much that its neighbours hold, and few nodes are in that state."""
        state = self._state
        root = None if state.router.root is None else state.replica.records[state.router.root]
        return root is not None and root.started_by_us < -LATE_START_US

    def plan_request(self, layout: Layout, now_us: int) -> bool:
        """Return whether a near radio is asked in this round."""
        state, rng = self._state, self._context.rng
        if self._replicator.requester.attempt_count % 3 >= NEAR_ATTEMPT_COUNT + self._is_large:
            return False
        since_us = now_us - self._context.scale_delay_us(NEAR_MEMORY_S)
        least_margin_db = TARGET_MARGIN_DB + self._get_least_reduction_db()
        candidates = [
            each
            for each in state.neighbours.table.values()
            if not each.is_repeater
            and each.heard_us > since_us
            and each.margin_db - 8 * each.failure_count >= least_margin_db
        ]
        if not candidates or state.can_collect or is_small_mesh(self._context.network):
            return False
        candidates.sort(key=lambda each: -each.margin_db)
        self._server = rng.choice(candidates[:5])
        # The message slots are the quietest, but in a large mesh the requests are too many.
        time_us = layout.get_slot_start_us(
            rng.randrange(2) if self._is_large else layout.message_slot
        )
        self._agenda.plan_action(time_us, self._send_request)
        return True

    def _get_power_reduction_db(self, target: Neighbour) -> int:
        neighbours = self._state.neighbours
        reduction_db = neighbours.get_power_reduction_db(target, TARGET_MARGIN_DB)
        if self._state.can_collect or target.is_repeater:
            return reduction_db
        return max(reduction_db, self._get_least_reduction_db())

    def _get_least_reduction_db(self) -> int:
        neighbours = self._state.neighbours
        return max(
            (
                neighbours.get_power_reduction_db(each, MAX_REPEATER_MARGIN_DB)
                for each in neighbours.table.values()
                if each.is_repeater
            ),
            default=0,
        )

    def _send_request(self, now_us: int) -> None:
        state, requester, server = self._state, self._replicator.requester, self._server
        assert server is not None and self._layout is not None
        header = Header(Role.REPLY, self._get_power_reduction_db(server))
        self._server = None
        packer = Packer(state, state.replies, header, 0, now_us)
        request = requester.build_request(server.address)
        if packer.add_fields(can_overflow=True, request=request):
            period_us = self._layout.period_us
            server.failure_count += 1
            requester.note_request_sent(request, int(REQUEST_INTERVAL_ROUNDS * period_us), now_us)
            self._transmitter.transmit(packer.seal_frame(lambda task: 0), now_us)

    def _send_reply(self, now_us: int) -> None:
        state, layout, requester = self._state, self._layout, self._replicator.requester
        target, radio = self._replicator.reply_target, self._context.radio
        assert layout is not None and state.schedule is not None
        header = Header(Role.REPLY, self._get_power_reduction_db(target) if target else 0)
        if self._offers_schedule or (state.router.children and not state.can_collect):
            self._offers_schedule = False
            state.router.choose_parent(now_us)
            schedule = state.schedule._replace(
                start_offset_us=now_us + radio.turnaround_us - layout.start_us
            )
            header = Header(
                Role.REPLY,
                0,
                state.router.describe_route(now_us),
                schedule,
            )
        end_us = layout.get_slot_start_us(state.schedule.turn_count)
        size_bytes = radio.get_max_size_bytes(end_us - now_us - GUARD_US)
        packer = Packer(state, state.replies, header, size_bytes, now_us)
        packer.add_items(lambda task: True)
        request = requester.build_mutual_request()
        if request is not None and (packer.add_fields(request=request) or packer.is_empty):
            requester.mutual_request = None
        packer.add_rows(lambda task: True)
        if packer.is_empty and state.replies:  # The largest content leaves no room for a schedule.
            packer.header = header._replace(schedule=None)
            packer.add_items(lambda task: True)
            packer.add_rows(lambda task: True)
        if header.route is not None:
            packer.add_digests([Topic.HEADS])
        self._transmitter.transmit(packer.seal_frame(lambda task: 0), now_us)

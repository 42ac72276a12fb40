"""Requests to neighbours in rounds, beside the scheduled frames (`side_channel.py`).

A request goes in the slots of one round, and its reply in the polls of the next. If near
neighbours do not help, a node asks a repeater in an uplink slot, which is rationed.
"""

from cellmesh.protocol.access.agenda import Agenda
from cellmesh.protocol.access.layout import Layout
from cellmesh.protocol.access.local_replies import LocalReplies
from cellmesh.protocol.access.side_channel import SideChannel, Window
from cellmesh.protocol.access.transmitter import Transmitter
from cellmesh.protocol.context import SECOND_US
from cellmesh.protocol.replication.neighbours import Neighbour
from cellmesh.protocol.replication.packing import Packer
from cellmesh.protocol.replication.replicator import Replicator
from cellmesh.protocol.tune import T
from cellmesh.protocol.wire.frames import Header, Role, Schedule

NEAR_ATTEMPT_COUNT = 4  # After each such number of requests, one goes in an uplink slot.
CANDIDATE_COUNT = 4
ABSENT_INTERVAL_ROUNDS = 8
FAILURE_PENALTY_DB = 15
DECAY_DB_PER_S = 0.1  # Either end may have moved since a neighbour was heard.
MAX_RATED_MARGIN_DB = 60
SERVER_SPREAD_DB = 8  # The choice among the strongest neighbours is random within this range.
WINDOW_SPREAD_DB = 10
POLL_PENALTY_DB = 6  # A request in a poll competes with replies, and waits longer for its own.

UPLINK_REQUESTS_PER_ROUND = 24  # Of all nodes together, in the long run.
MAX_TOKEN_COUNT = 6  # The last token is kept for messages.
MESSAGE_WEIGHT = 4  # A node that lacks messages asks this many times sooner.


class LocalRepair:
    def __init__(self, replicator: Replicator, transmitter: Transmitter, agenda: Agenda) -> None:
        self._requester = replicator.requester
        self._state = replicator.state
        self._context = replicator.state.context
        self._transmitter = transmitter
        self._agenda = agenda
        self.replies = LocalReplies(replicator, transmitter, agenda)
        self._plan: tuple[Neighbour, Window, Layout] | None = None
        self._token_count = 1 + self._context.rng.random()

    def begin_round(self, layout: Layout, schedule: Schedule, now_us: int) -> bool:
        """Plan this round's reply and request. Return whether to ask in an uplink slot instead."""
        requester = self._requester
        refill = UPLINK_REQUESTS_PER_ROUND / len(self._context.network.roster)
        self._token_count = min(MAX_TOKEN_COUNT, self._token_count + refill)
        self.replies.begin_round(layout, schedule, now_us)
        parent = self._state.router.parent
        is_child = parent is not None and not parent.is_repeater and not self._state.can_collect
        if is_child and self._context.rng.random() * ABSENT_INTERVAL_ROUNDS < 1:
            requester.add_absent_owners(now_us)
        requester.begin_round(layout.uplink_us)
        if requester.get_due_us() > layout.uplink_us or T("norep", 0):
            return False
        if not requester.is_urgent and self._context.rng.random() * 2**schedule.repair_level >= 1:
            return False
        is_near = requester.attempt_count % (NEAR_ATTEMPT_COUNT + 1) < NEAR_ATTEMPT_COUNT
        if is_near and self._plan_request(layout, schedule, now_us):
            return False
        weight = MESSAGE_WEIGHT if requester.lacks_messages else self._token_count >= 2
        if self._token_count < 1 or self._context.rng.random() * 2**schedule.repair_level >= weight:
            return False
        self._token_count -= 1
        return True

    def _plan_request(self, layout: Layout, schedule: Schedule, now_us: int) -> bool:
        """Return whether a near neighbour is within reach in this round."""
        state, rng = self._state, self._context.rng
        channel = SideChannel(state, layout, schedule)
        servers = [
            each for each in state.neighbours.table.values() if each.address != state.router.root
        ]

        def rate_server(server: Neighbour) -> float:
            age_s = (now_us - server.heard_us) / SECOND_US
            penalty_db = FAILURE_PENALTY_DB * server.failure_count + DECAY_DB_PER_S * age_s
            return (
                min(server.margin_db, MAX_RATED_MARGIN_DB)
                - penalty_db
                + SERVER_SPREAD_DB * rng.random()
            )

        servers.sort(key=rate_server, reverse=True)

        def rate_window(window: Window) -> float:
            penalty_db = POLL_PENALTY_DB * (window.start_us < layout.uplink_us)
            return window.clearance_db - penalty_db + WINDOW_SPREAD_DB * rng.random()

        for server in servers[:CANDIDATE_COUNT]:
            windows = channel.list_slot_windows(server) + channel.list_poll_windows(server)
            if not windows:
                continue
            window = max(windows, key=rate_window)
            # The reply to the last round's request comes in this round's polls.
            if self._requester.get_due_us() <= now_us or window.start_us >= layout.uplink_us:
                self._plan = (server, window, layout)
                self._agenda.plan_action(window.start_us, self._send_request)
            return True
        return False

    def _send_request(self, now_us: int) -> None:
        state, requester = self._state, self._requester
        assert self._plan is not None
        server, window, layout = self._plan
        if requester.get_due_us() > now_us:
            return
        packer = Packer(
            state, state.replies, Header(Role.REPLY, window.power_reduction_db), 0, now_us
        )
        request = requester.build_request(server.address, now_us=now_us)
        if packer.add_fields(can_overflow=True, request=request):
            server.failure_count += 1
            requester.note_request_sent(request, layout.period_us, now_us, is_near=True)
            self._transmitter.transmit(packer.seal_frame(lambda task: 0), now_us)

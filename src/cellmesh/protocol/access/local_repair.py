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
from cellmesh.protocol.wire.frames import Header, Role, Schedule

NEAR_ATTEMPT_COUNT = 4  # After each such number of requests, one goes in an uplink slot.
CANDIDATE_COUNT = 4
FAILURE_PENALTY_DB = 15
DECAY_DB_PER_S = 0.1  # Either end may have moved since a neighbour was heard.
MAX_RATED_MARGIN_DB = 60
SERVER_SPREAD_DB = 8  # The choice among the strongest neighbours is random within this range.
WINDOW_SPREAD_DB = 10
POLL_PENALTY_DB = 6  # A request in a poll competes with replies, and waits longer for its own.

UPLINK_REQUESTS_PER_ROUND = 12  # Of all radios together, in the long run.
MAX_TOKEN_COUNT = 3  # All but one are kept for messages.
UPLINK_WEIGHT = 2


class LocalRepair:
    def __init__(self, replicator: Replicator, transmitter: Transmitter, agenda: Agenda) -> None:
        self._requester = replicator.requester
        self._state = replicator.state
        self._context = replicator.state.context
        self._transmitter = transmitter
        self._agenda = agenda
        self.replies = LocalReplies(replicator, transmitter, agenda)
        self._plan: tuple[Neighbour, Window, Layout] | None = None
        self._token_count = float(MAX_TOKEN_COUNT)

    def begin_round(self, layout: Layout, schedule: Schedule, now_us: int) -> bool:
        """Plan this round's reply and request. Return whether to ask in an uplink slot instead."""
        state, requester, rng = self._state, self._requester, self._context.rng
        refill = UPLINK_REQUESTS_PER_ROUND / len(self._context.network.roster)
        self._token_count = min(MAX_TOKEN_COUNT, self._token_count + refill)
        self.replies.begin_round(layout, schedule, now_us)
        requester.begin_round(layout.uplink_us, now_us)
        if requester.get_due_us() > layout.uplink_us or rng.random() >= requester.get_urgency():
            return False
        if state.can_collect:  # Its request to the root goes in a poll, and disturbs nothing.
            is_near = requester.attempt_count % 2 == 0 and not requester.is_mismatch_shared
            return not (is_near and self._plan_request(layout, schedule, now_us))
        is_near = requester.attempt_count % (NEAR_ATTEMPT_COUNT + 1) < NEAR_ATTEMPT_COUNT
        is_rationed = self._token_count < (1 if requester.lacks_messages else MAX_TOKEN_COUNT)
        if (
            (is_near or is_rationed) and self._plan_request(layout, schedule, now_us)
        ) or is_rationed:
            return False
        if rng.random() * 2**schedule.repair_level >= UPLINK_WEIGHT:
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

        duration_us = 0
        for server in servers[:CANDIDATE_COUNT]:
            windows = channel.list_slot_windows(server) + channel.list_poll_windows(server)
            duration_us = duration_us or self._measure_request_us(server, now_us)
            windows = [each for each in windows if each.end_us - each.start_us >= duration_us]
            if not windows:
                continue
            window = max(
                {each.start_us: each for each in reversed(windows)}.values(), key=rate_window
            )
            # The reply to the last round's request comes in this round's polls.
            if self._requester.get_due_us() <= now_us or window.start_us >= layout.uplink_us:
                self._plan = (server, window, layout)
                self._agenda.plan_action(window.start_us, self._send_request)
            return True
        return False

    def _measure_request_us(self, server: Neighbour, now_us: int) -> int:
        packer = Packer(self._state, self._state.replies, Header(Role.REPLY, 4), 0, now_us)
        request = self._requester.build_near_request(server.address, now_us)
        packer.add_fields(can_overflow=True, request=request)
        return self._context.radio.airtime_us[packer.size_bytes]

    def _send_request(self, now_us: int) -> None:
        state, requester = self._state, self._requester
        assert self._plan is not None
        server, window, layout = self._plan
        if requester.get_due_us() > now_us:
            return
        packer = Packer(
            state, state.replies, Header(Role.REPLY, window.power_reduction_db), 0, now_us
        )
        request = requester.build_near_request(server.address, now_us)
        if packer.add_fields(can_overflow=True, request=request):
            server.failure_count += 1
            requester.note_request_sent(request, layout.period_us, now_us, is_near=True)
            self._transmitter.transmit(packer.seal_frame(lambda task: 0), now_us)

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
from cellmesh.protocol.mesh_size import is_large_mesh, is_small_mesh
from cellmesh.protocol.replication.neighbours import Neighbour
from cellmesh.protocol.replication.packing import Packer
from cellmesh.protocol.replication.replicator import Replicator
from cellmesh.protocol.wire.frames import Header, Role, Schedule
from cellmesh.protocol.wire.header_codec import list_roster_repeaters

NEAR_ATTEMPT_COUNT = 4  # After each such number of requests, one goes in an uplink slot.
RETRY_PROBABILITY = 0.7  # In each round, so that requests that collided do not meet again.
CANDIDATE_COUNT = 4
FAILURE_PENALTY_DB = 15
SUCCESS_BONUS_DB = 6  # A server that is still replying would collide with another.
REPEATER_PENALTY_DB = 10  # It must be weak at the root, and so has few windows for a reply.
DECAY_DB_PER_S = 0.1  # Either end may have moved since a neighbour was heard.
MAX_RATED_MARGIN_DB = 60
SERVER_SPREAD_DB = 8  # The choice among the strongest neighbours is random within this range.
WINDOW_SPREAD_DB = 10
EARLY_PENALTY_DB = 6  # A request before the message slots competes with replies.

COMPARISON_COUNT = 3  # In one round, if all repeaters differ from the root.
COMPARISON_MARGIN_DB = 14
UPLINK_REQUESTS_PER_ROUND = 12  # Of all radios together, in the long run.
MAX_TOKEN_COUNT = 3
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
        if requester.attempt_count > 1 and rng.random() >= RETRY_PROBABILITY:
            return False
        if state.can_collect:  # Its request to the root goes in a poll, and disturbs nothing.
            if requester.needs_comparison and self._plan_comparison(layout):
                return False
            needs_root = requester.needs_root and (
                requester.attempt_count % 2 == 1 or requester.message_needs.is_mismatch_shared
            )
            is_planned = not needs_root and self._plan_request(layout, schedule, now_us)
            return requester.needs_root and not is_planned
        is_near = requester.attempt_count % (NEAR_ATTEMPT_COUNT + 1) < NEAR_ATTEMPT_COUNT
        is_rationed = self._token_count < 1 or not (
            requester.lacks_messages
            or requester.absence.times_us
            or is_small_mesh(self._context.network)
        )
        if (
            (is_near or is_rationed) and self._plan_request(layout, schedule, now_us)
        ) or is_rationed:
            return False
        if rng.random() * 2**schedule.repair_level >= UPLINK_WEIGHT:
            return False
        self._token_count -= 1
        return True

    def _plan_comparison(self, layout: Layout) -> bool:
        """After a heal, hashes fit no poll. A few repeaters send them in the message slots."""
        state = self._state
        root = None if state.router.root is None else state.neighbours.table.get(state.router.root)
        draw = self._context.rng.random() * len(list_roster_repeaters(self._context.network))
        if root is None or not state.is_core or draw >= COMPARISON_COUNT:
            return False
        reduction_db = state.neighbours.get_power_reduction_db(root, COMPARISON_MARGIN_DB)
        start_us = layout.get_slot_start_us(layout.message_slot)
        self._plan = (root, Window(start_us, layout.forward_us, reduction_db), layout)
        self._agenda.plan_action(start_us, self._send_request)
        return True

    def _plan_request(self, layout: Layout, schedule: Schedule, now_us: int) -> bool:
        """Return whether a near neighbour is within reach in this round."""
        state, rng = self._state, self._context.rng
        channel = SideChannel(state, layout, schedule)
        servers = [
            each for each in state.neighbours.table.values() if each.address != state.router.root
        ]

        lacks_messages = self._requester.lacks_messages
        # Only repeaters keep the body of every message.
        prefers_repeater = lacks_messages and self._requester.attempt_count % 2 == 1
        repeater_penalty_db = REPEATER_PENALTY_DB * (-2 if prefers_repeater else 1)
        last, parent = self._plan and self._plan[0], state.router.parent

        def rate_server(server: Neighbour) -> float:
            age_s = (now_us - server.heard_us) / SECOND_US
            penalty_db = FAILURE_PENALTY_DB * server.failure_count + DECAY_DB_PER_S * age_s
            penalty_db += repeater_penalty_db * server.is_repeater
            penalty_db += FAILURE_PENALTY_DB * (server is parent and server is last)
            penalty_db -= SUCCESS_BONUS_DB * (server is last and not server.failure_count)
            return (
                min(server.margin_db, MAX_RATED_MARGIN_DB)
                - penalty_db
                + SERVER_SPREAD_DB * rng.random()
            )

        servers.sort(key=rate_server, reverse=True)

        message_us = layout.get_slot_start_us(layout.message_slot)

        def rate_window(window: Window) -> float:
            should_be_early = server.is_repeater or lacks_messages
            penalty_db = EARLY_PENALTY_DB * ((window.start_us < message_us) != should_be_early)
            return window.clearance_db - penalty_db + WINDOW_SPREAD_DB * rng.random()

        duration_us = 0
        for server in servers[:CANDIDATE_COUNT]:
            windows = channel.list_slot_windows(server) + channel.list_poll_windows(server)
            if server.is_repeater and not (windows or is_large_mesh(self._context.network)):
                windows = channel.list_message_windows(server)
            duration_us = duration_us or self._measure_request_us(server, now_us)
            windows = [each for each in windows if each.end_us - each.start_us >= duration_us]
            if not windows:
                continue
            if self._requester.get_due_us() > now_us:  # The last request's reply is in the polls.
                windows = [each for each in windows if each.start_us >= layout.uplink_us]
                if not windows:
                    return True
            window = max(
                {each.start_us: each for each in reversed(windows)}.values(), key=rate_window
            )
            self._plan = (server, window, layout)
            self._agenda.plan_action(window.start_us, self._send_request)
            return True
        return False

    def _measure_request_us(self, server: Neighbour, now_us: int) -> int:
        packer = Packer(self._state, self._state.replies, Header(Role.REPLY, 4), 0, now_us)
        request = self._requester.build_request(server.address)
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
        request = requester.build_request(server.address)
        if packer.add_fields(can_overflow=True, request=request):
            server.failure_count += server is not state.router.parent
            requester.note_request_sent(request, layout.period_us, now_us, is_near=True)
            self._transmitter.transmit(packer.seal_frame(lambda task: 0), now_us)

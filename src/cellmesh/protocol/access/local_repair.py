"""Requests to neighbours in rounds, beside the scheduled frames (`side_channel.py`).

A reply with entries comes in the same round if a window is left, and any other in the next.
Requests that repeaters can hear are rationed.
"""

from cellmesh.protocol.access.agenda import Agenda
from cellmesh.protocol.access.exchange import Calls, get_power_reduction_db, list_request_windows
from cellmesh.protocol.access.layout import GUARD_US, Layout
from cellmesh.protocol.access.local_replies import LocalReplies
from cellmesh.protocol.access.side_channel import SideChannel, Window
from cellmesh.protocol.access.transmitter import Transmitter
from cellmesh.protocol.context import SECOND_US
from cellmesh.protocol.mesh_size import is_large_mesh, is_small_mesh
from cellmesh.protocol.replication.neighbours import Neighbour
from cellmesh.protocol.replication.packing import Packer
from cellmesh.protocol.replication.replicator import Replicator
from cellmesh.protocol.wire.frames import (
    MAX_REPAIR_LEVEL,
    POWER_STEP_DB,
    Header,
    Request,
    Role,
    Schedule,
)
from cellmesh.protocol.wire.header_codec import list_roster_repeaters

NEAR_ATTEMPT_COUNT = 3  # After so many requests in vain, some go in an uplink slot.
MAX_NEAR_ROW_COUNT = 5  # A near reply holds few complete records; a small mesh's root has room.
RETRY_PROBABILITY = 0.7  # In each round, so that requests that collided do not meet again.
CANDIDATE_COUNT = 4
REPEATER_CANDIDATE_COUNT = 2
FAILURE_PENALTY_DB = 15
SUCCESS_BONUS_DB = 6  # A server that is still replying would collide with another.
REPEATER_PENALTY_DB = 10  # It must be weak at the root, and so has few windows for a reply.
EXCHANGE_REPEATER_PENALTY_DB = 18  # Its antenna hears all the other requests better too.
DECAY_DB_PER_S = 0.1  # Either end may have moved since a neighbour was heard.
MAX_RATED_MARGIN_DB = 60
SERVER_SPREAD_DB = 8  # The choice among the strongest neighbours is random within this range.
WINDOW_SPREAD_DB = 10
EARLY_PENALTY_DB = 6  # A request before the message slots competes with replies.

COMPARISON_COUNT = 3  # In one round, if all repeaters differ from the root.
OUTAGE_PROBABILITY = 0.6
ROOT_MARGIN_DB = 26
MIN_ROOT_MARGIN_DB = 6
ROOT_ADDRESS_COUNT = 8
AUDIBLE_REQUESTS_PER_ROUND = 12  # Of all radios together, in the long run.
LARGE_AUDIBLE_REQUESTS_PER_ROUND = 6  # The message slots of a large mesh are busier.
MAX_TOKEN_COUNT = 4
UPLINK_PROBABILITY = 0.35


class LocalRepair:
    def __init__(self, replicator: Replicator, transmitter: Transmitter, agenda: Agenda) -> None:
        self._requester = replicator.requester
        self._outage = replicator.repair.outage
        self._intake = replicator.intake
        self._state = replicator.state
        self._context = replicator.state.context
        self._transmitter = transmitter
        self._agenda = agenda
        self._replies = LocalReplies(replicator, transmitter, agenda)
        self.links = self._replies.links
        self.calls = Calls(replicator.state, transmitter, agenda)
        self._plan: tuple[Neighbour, Window, Layout] | None = None
        self._is_large = is_large_mesh(self._context.network)
        self._token_count = float(MAX_TOKEN_COUNT)

    def begin_round(self, layout: Layout, schedule: Schedule, now_us: int) -> bool:
        """Plan this round's reply and request. Return whether to ask in an uplink slot instead."""
        state, requester, rng = self._state, self._requester, self._context.rng
        count = LARGE_AUDIBLE_REQUESTS_PER_ROUND if self._is_large else AUDIBLE_REQUESTS_PER_ROUND
        refill = count / len(self._context.network.roster)
        self._token_count = min(MAX_TOKEN_COUNT, self._token_count + refill)
        self._replies.begin_round(layout, schedule, now_us)
        requester.begin_round(layout.uplink_us, now_us)
        if layout.has_call and requester.needs_exchange:
            self._agenda.plan_action(layout.call_us, self._send_call)
        if state.can_collect and self._plan_root_request(layout, schedule, now_us):
            return False
        if requester.get_due_us() > layout.uplink_us or rng.random() >= requester.get_urgency():
            return False
        if requester.attempt_count > 1 and rng.random() >= RETRY_PROBABILITY:
            return False
        uses_exchange = schedule.has_exchange and requester.needs_exchange
        if uses_exchange and self._plan_exchange_request(layout, now_us):
            return False
        if state.can_collect:  # Its request to the root goes in a poll, and disturbs nothing.
            needs_root = requester.needs_root and (
                requester.attempt_count % 2 == 1 or requester.message_needs.is_mismatch_shared
            )
            is_planned = not needs_root and self._plan_request(layout, schedule, now_us)
            return requester.needs_root and not is_planned
        may_use_uplink = (
            self._token_count >= 1
            and schedule.repair_level < MAX_REPAIR_LEVEL
            and (
                requester.lacks_messages
                or bool(requester.absence.times_us)
                or is_small_mesh(self._context.network)
            )
        )
        prefers_uplink = (
            requester.attempt_count >= NEAR_ATTEMPT_COUNT and rng.random() < UPLINK_PROBABILITY
        ) or (
            is_small_mesh(self._context.network)
            and len(self._intake.unresolved_us) > MAX_NEAR_ROW_COUNT
        )
        if not (may_use_uplink and prefers_uplink) and self._plan_request(layout, schedule, now_us):
            return False
        self._token_count -= may_use_uplink
        return may_use_uplink

    def _send_call(self, now_us: int) -> None:
        if self._context.rng.random() < self._requester.get_call_probability():
            self.calls.send_call(now_us)

    def _plan_exchange_request(self, layout: Layout, now_us: int) -> bool:
        if not (servers := self._list_servers(EXCHANGE_REPEATER_PENALTY_DB, now_us)):
            return False
        duration_us = self._measure_request_us(servers[0], now_us)
        *halves, whole = list_request_windows(
            layout, get_power_reduction_db(self._state, servers[0])
        )
        half = self._context.rng.choice(halves)
        for window in (half, whole):
            if duration_us <= window.end_us - window.start_us:
                self._requester.cancel_wait()
                self._plan = (servers[0], window, layout)
                self._agenda.plan_action(window.start_us, self._send_request)
                return True
        return False

    def _plan_root_request(self, layout: Layout, schedule: Schedule, now_us: int) -> bool:
        """A few repeaters tell the root of an outage, or of their rings after a heal."""
        state, rng = self._state, self._context.rng
        root = None if state.router.root is None else state.neighbours.table.get(state.router.root)
        if root is None or root.margin_db < MIN_ROOT_MARGIN_DB:
            return False
        reduction_db = state.neighbours.get_power_reduction_db(root, ROOT_MARGIN_DB)
        start_us = layout.get_slot_start_us(layout.message_slot)
        window = Window(start_us, layout.forward_us, reduction_db)
        draw = rng.random() * len(list_roster_repeaters(self._context.network))
        if self._outage.build_request(root.address, layout.period_us, now_us):
            action, is_chosen = self._send_outage_request, rng.random() < OUTAGE_PROBABILITY
        else:
            action = self._send_comparison
            is_chosen = self._requester.needs_comparison and draw < COMPARISON_COUNT
            if schedule.has_exchange:  # The reply slot holds a vector of all the senders.
                window = Window(layout.reply_us, layout.call_us - GUARD_US, 0)
        if is_chosen:
            self._plan = (root, window, layout)
            self._agenda.plan_action(window.start_us, action)
        return is_chosen

    def _send_outage_request(self, now_us: int) -> None:
        assert self._plan is not None
        root, window, layout = self._plan
        if request := self._outage.build_request(root.address, layout.period_us, now_us):
            self._transmit_request(request, window, now_us)

    def _send_comparison(self, now_us: int) -> None:
        assert self._plan is not None
        requester, (root, window, layout) = self._requester, self._plan
        size_bytes = self._context.radio.get_max_size_bytes(window.end_us - window.start_us)
        request = requester.build_request(root.address, ROOT_ADDRESS_COUNT, size_bytes)
        requester.note_request_sent(request, layout.period_us, now_us, is_near=True)
        self._transmit_request(request, window, now_us)

    def _pack_request(self, request: Request, reduction_db: int, now_us: int) -> Packer:
        header = Header(Role.REPLY, reduction_db)
        packer = Packer(self._state, self._state.replies, header, 0, now_us)
        packer.add_fields(can_overflow=True, request=request)
        return packer

    def _transmit_request(self, request: Request, window: Window, now_us: int) -> None:
        packer = self._pack_request(request, window.power_reduction_db, now_us)
        if not packer.is_empty:
            self._transmitter.transmit(packer.seal_frame(lambda task: 0), now_us)

    def _list_servers(self, repeater_penalty_db: int, now_us: int) -> list[Neighbour]:
        """Return the neighbours to ask, in the order of preference."""
        state, requester = self._state, self._requester
        last, parent = self._plan and self._plan[0], state.router.parent

        def rate_server(server: Neighbour) -> float:
            age_s = (now_us - server.heard_us) / SECOND_US
            penalty_db = FAILURE_PENALTY_DB * server.failure_count + DECAY_DB_PER_S * age_s
            penalty_db += repeater_penalty_db * server.is_repeater
            penalty_db += FAILURE_PENALTY_DB * (server is parent and server is last)
            penalty_db -= SUCCESS_BONUS_DB * (server is last and not server.failure_count)
            spread_db = SERVER_SPREAD_DB * self._context.rng.random()
            return min(server.margin_db, MAX_RATED_MARGIN_DB) - penalty_db + spread_db

        servers = [
            each for each in state.neighbours.table.values() if each.address != state.router.root
        ]
        servers.sort(key=rate_server, reverse=True)
        repeaters = [each for each in servers if each.is_repeater][:REPEATER_CANDIDATE_COUNT]
        # A whole crew may lack a message, and only repeaters keep every body.
        is_near_held = self._is_large and not requester.message_needs.lacks_body
        if requester.lacks_messages and requester.attempt_count % 2 == 1 and not is_near_held:
            return repeaters + servers[:CANDIDATE_COUNT]
        return servers[:CANDIDATE_COUNT] + repeaters

    def _plan_request(self, layout: Layout, schedule: Schedule, now_us: int) -> bool:
        """Return whether a near neighbour is within reach in this round."""
        rng, lacks_messages = self._context.rng, self._requester.lacks_messages
        channel, needs = SideChannel(self._state, layout, schedule), self._requester.message_needs
        message_us = layout.get_slot_start_us(layout.message_slot)

        def rate_window(window: Window) -> float:
            should_be_early = server.is_repeater or lacks_messages
            penalty_db = EARLY_PENALTY_DB * ((window.start_us < message_us) != should_be_early)
            return window.clearance_db - penalty_db + WINDOW_SPREAD_DB * rng.random()

        duration_us = 0
        for server in self._list_servers(REPEATER_PENALTY_DB, now_us):
            windows = channel.list_poll_windows(server)
            is_rationed = server.is_repeater and self._is_large
            # Many requests to repeaters in the message slots would drown the messages.
            if not is_rationed or (self._token_count >= 1 and needs.has_own_need):
                windows = channel.list_slot_windows(server) + windows
                if server.is_repeater and not windows:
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
            self._token_count -= is_rationed and window.start_us >= layout.uplink_us
            self._plan = (server, window, layout)
            self._agenda.plan_action(window.start_us, self._send_request)
            return True
        return False

    def _measure_request_us(self, server: Neighbour, now_us: int) -> int:
        request = self._requester.build_request(server.address)
        packer = self._pack_request(request, POWER_STEP_DB, now_us)
        return self._context.radio.airtime_us[packer.size_bytes]

    def _send_request(self, now_us: int) -> None:
        assert self._plan is not None
        requester, (server, window, layout) = self._requester, self._plan
        if requester.get_due_us() <= now_us:
            request = requester.build_request(server.address)
            server.failure_count += server is not self._state.router.parent
            requester.note_request_sent(request, layout.period_us, now_us, is_near=True)
            if now_us < layout.reply_us:
                requester.expect_prompt_reply()
            self._transmit_request(request, window, now_us)

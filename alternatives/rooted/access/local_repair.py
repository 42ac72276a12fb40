"""Requests to neighbours in rounds, in an exchange or beside the scheduled frames.

A reply with entries comes in the same round if a window is left, and any other in the next.
Requests that repeaters can hear are rationed.
"""

from alternatives.rooted.access.agenda import Agenda
from alternatives.rooted.access.exchange import (
    Calls,
    get_power_reduction_db,
    get_reply_window,
    get_request_window,
)
from alternatives.rooted.access.layout import REQUEST_SLOT_COUNT, Layout
from alternatives.rooted.access.local_replies import LocalReplies
from alternatives.rooted.access.root_requests import RootRequests
from alternatives.rooted.access.server_choice import draw_peer, list_servers
from alternatives.rooted.access.side_channel import SideChannel, Window
from alternatives.rooted.access.transmitter import Transmitter
from alternatives.rooted.context import DISTANT_PAST_US
from alternatives.rooted.mesh_size import is_large_mesh, is_small_mesh
from alternatives.rooted.replication.neighbours import Neighbour
from alternatives.rooted.replication.packing import Packer
from alternatives.rooted.replication.replicator import Replicator
from alternatives.rooted.replication.requester import MAX_ADDRESS_COUNT, REQUEST_SIZE_BYTES
from alternatives.rooted.wire.frames import (
    MAX_REPAIR_LEVEL,
    POWER_STEP_DB,
    Header,
    Request,
    Role,
    Schedule,
)

NEAR_ATTEMPT_COUNT = 3  # After so many requests in vain, some go in an uplink slot.
MAX_NEAR_ROW_COUNT = 5  # A near reply holds few complete records; a small mesh's root has room.
RETRY_PROBABILITY = 0.7  # In each round, so that requests that collided do not meet again.
BUSY_ROW_PROBABILITY = 0.25  # Replies to an exchange go on beside the polls.
BOOST_DB_PER_ATTEMPT = 2 * POWER_STEP_DB
ROOT_ADDRESS_COUNT = 8
LISTENING_ROUNDS = 1.4
REPEATER_PENALTY_DB = 10  # It must be weak at the root, and so has few windows for a reply.
EXCHANGE_REPEATER_PENALTY_DB = 18  # Its antenna hears all the other requests better too.
WINDOW_SPREAD_DB = 10
EARLY_PENALTY_DB = 6  # A request before the message slots competes with replies.

STALLED_ROUND_COUNT = 6  # Without the root's answer. A repeater then compares with any other.
AUDIBLE_REQUESTS_PER_ROUND = 12  # Of all radios together, in the long run.
LARGE_AUDIBLE_REQUESTS_PER_ROUND = 6  # The message slots of a large mesh are busier.
MAX_TOKEN_COUNT = 4
MIN_ROOT_MARGIN_DB = 10
UPLINK_PROBABILITY = 0.35


class LocalRepair:
    def __init__(self, replicator: Replicator, transmitter: Transmitter, agenda: Agenda) -> None:
        self._replicator = replicator
        self._requester = replicator.requester
        self._intake = replicator.intake
        self._state = replicator.state
        self._context = replicator.state.context
        self._transmitter = transmitter
        self._agenda = agenda
        self._replies = LocalReplies(replicator, transmitter, agenda)
        self.links = self._replies.links
        self._root_requests = RootRequests(replicator, agenda, self._transmit_request)
        self.calls = Calls(replicator.state, transmitter, agenda)
        self._plan: tuple[Neighbour, Window, Layout] | None = None
        self._bulk_us = DISTANT_PAST_US  # The last round with a request in the reply slot.
        self._is_large = is_large_mesh(self._context.network)
        self._token_count = float(MAX_TOKEN_COUNT)

    def begin_round(self, layout: Layout, schedule: Schedule, now_us: int) -> bool:
        """Plan this round's reply and request. Return whether to ask in an uplink slot instead."""
        state, requester, rng = self._state, self._requester, self._context.rng
        count = LARGE_AUDIBLE_REQUESTS_PER_ROUND if self._is_large else AUDIBLE_REQUESTS_PER_ROUND
        refill = count / len(self._context.network.roster)
        self._token_count = min(MAX_TOKEN_COUNT, self._token_count + refill)
        if state.owner.row.is_ended and not state.router.children:
            return False
        self._replies.begin_round(layout, schedule, now_us)
        requester.begin_round(layout.uplink_us, now_us)
        if layout.has_call and requester.needs_exchange:
            self._agenda.plan_action(layout.call_us, self._send_call)
        if state.can_collect and self._root_requests.plan_request(layout, now_us):
            return False
        if requester.get_due_us() > layout.uplink_us or rng.random() >= requester.get_urgency():
            return False
        if requester.attempt_count > 1 and rng.random() >= RETRY_PROBABILITY:
            return False
        uses_exchange = schedule.has_exchange and requester.needs_exchange
        if schedule.has_exchange and not uses_exchange and rng.random() >= BUSY_ROW_PROBABILITY:
            return False
        if uses_exchange:
            self._plan_exchange_request(layout, now_us)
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
        if not (may_use_uplink or self._is_large or is_small_mesh(self._context.network)):
            self._plan_row_request(layout, schedule)
        self._token_count -= may_use_uplink
        return may_use_uplink

    def _plan_row_request(self, layout: Layout, schedule: Schedule) -> None:
        """A radio near the root may never have a window, so it asks the root in the open slot."""
        state, root_db = self._state, self._state.get_root_margin_db()
        is_overdue = self._requester.note_missing_window()
        if is_overdue and self._token_count >= 1 and root_db >= MIN_ROOT_MARGIN_DB:
            assert state.router.root is not None
            self._token_count -= 1
            slots = (schedule.turn_count, layout.message_slot)
            start_us, end_us = map(layout.get_slot_start_us, slots)
            window = Window(start_us, end_us, 0)
            self._plan = (state.neighbours.table[state.router.root], window, layout)
            self._agenda.plan_action(window.start_us, self._send_request)

    def _send_call(self, now_us: int) -> None:
        if self._context.rng.random() < self._requester.get_call_probability():
            self.calls.send_call(self._requester.build_call_request(), now_us)

    def _plan_exchange_request(self, layout: Layout, now_us: int) -> None:
        """A node that lacks much lists it all in the reply slot, and then listens for rounds."""
        requester, server = self._requester, self._choose_exchange_server(now_us)
        listening_us = max(self._bulk_us, requester.streamed_us)
        if server is None or now_us < listening_us + LISTENING_ROUNDS * layout.period_us:
            return
        boost_db = BOOST_DB_PER_ATTEMPT * requester.attempt_count
        reduction_db = max(0, get_power_reduction_db(self._state, server) - boost_db)
        index = self._context.rng.randrange(REQUEST_SLOT_COUNT)
        window = get_request_window(layout, index, reduction_db)
        if requester.lacks_much:
            window, self._bulk_us = get_reply_window(layout, reduction_db), now_us
        requester.cancel_wait()
        self._plan = (server, window, layout)
        self._agenda.plan_action(window.start_us, self._send_request)

    def _choose_exchange_server(self, now_us: int) -> Neighbour | None:
        """After a heal a repeater waits for the root, unless none of its side can reach it."""
        needs, servers = (
            self._requester.message_needs,
            self._list_servers(EXCHANGE_REPEATER_PENALTY_DB, now_us),
        )
        if self._state.can_collect and needs.is_mismatch_shared:
            if self._root_requests.unanswered_count >= STALLED_ROUND_COUNT:
                return draw_peer(self._state)
            if needs.has_new_root:
                return None
        return next(iter(servers), None)

    def _list_servers(self, repeater_penalty_db: int, now_us: int) -> list[Neighbour]:
        last = None if self._plan is None else self._plan[0]
        return list_servers(self._replicator, last, repeater_penalty_db, now_us)

    def _pack_request(self, request: Request, reduction_db: int, now_us: int) -> Packer:
        header = Header(Role.REPLY, reduction_db)
        packer = Packer(self._state, self._state.replies, header, 0, now_us)
        packer.add_fields(can_overflow=True, request=request)
        return packer

    def _transmit_request(self, request: Request, window: Window, now_us: int) -> None:
        packer = self._pack_request(request, window.power_reduction_db, now_us)
        if not packer.is_empty:
            self._transmitter.transmit(packer.seal_frame(lambda task: 0), now_us)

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
            is_root, size_bytes = server.address == self._state.router.root, REQUEST_SIZE_BYTES
            if now_us < layout.call_us or is_root:
                size_bytes = self._context.radio.get_max_size_bytes(window.end_us - window.start_us)
            address_count = ROOT_ADDRESS_COUNT if is_root else MAX_ADDRESS_COUNT
            request = requester.build_request(server.address, address_count, size_bytes)
            server.failure_count += server is not self._state.router.parent
            requester.note_request_sent(request, layout.period_us, now_us, is_near=True)
            if now_us < layout.reply_us:
                requester.expect_prompt_reply()
            self._transmit_request(request, window, now_us)

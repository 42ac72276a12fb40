"""Asks one neighbour at a time for what this node lacks: blocks, table snapshots and entries."""

from dataclasses import replace

from cellmesh.protocol.context import DISTANT_PAST_US, NEVER_US, SECOND_US
from cellmesh.protocol.effects import Transmission
from cellmesh.protocol.mail.missing import MissingEntry
from cellmesh.protocol.mail.recipients import list_team_mates
from cellmesh.protocol.replication.log import UNKNOWN, Log
from cellmesh.protocol.replication.neighbours import Neighbour
from cellmesh.protocol.replication.state import NodeState
from cellmesh.protocol.wire.frame_codec import encode_request
from cellmesh.protocol.wire.frames import (
    BLOCK_NUMBER_BITS,
    LOG_TAG_BITS,
    SESSION_TAG_BITS,
    FrameType,
    MissingRange,
    Request,
    RequestKind,
)

MAX_RANGE_COUNT = 12
# A missing entry is first left to the log, which usually brings it within this time.
ENTRY_GRACE_US = 8 * SECOND_US
ENTRY_RETRY_US = 6 * SECOND_US
MAX_ENTRY_RETRY_US = 120 * SECOND_US
# A neighbour that has just asked for a block probably lacks the same ones.
NEEDY_PENALTY_DB = 20
NEEDY_TIMEOUT_US = 20 * SECOND_US
SCHEDULED_USEFUL_MARGIN_DB = 40
GUESSED_MARGIN_DB = 25
USEFUL_MARGIN_DB = 15  # Without concurrent senders, a stronger link is no better.
PHASED_REPEATER_PENALTY_DB = 15
OWN_RANGE_LEAD = 6  # Adjacent addresses tend to be crew mates, whose frames the rows unlock.
REPEATER_SERVER_PENALTY_DB = 5


def get_log_tag(log_id: int) -> int:
    return log_id % (1 << LOG_TAG_BITS)


def get_session_tag(session_id: int) -> int:
    return session_id % (1 << SESSION_TAG_BITS)


class Requester:
    def __init__(self, state: NodeState) -> None:
        self._state = state
        self._context = state.context
        self.awaited_server: int | None = None
        self._is_bulk_awaited = False
        self._shared_gap_grace_us = self._context.draw_delay_us(90, 400)
        self.catch_up_us = 0  # When a snapshot or a reply last brought heads or entries.
        self._request_count = self._context.address
        self._team_addresses = list_team_mates(self._context.network, self._context.member)
        self._is_stream_awaited = False
        self.snapshot_us = DISTANT_PAST_US  # When a snapshot last filled table entries.
        self.stream_us = DISTANT_PAST_US  # When a frame of a requested stream last arrived.
        self.failure_count = 0  # Consecutive unanswered requests.
        self.overheard_us = DISTANT_PAST_US  # When another node last asked for the same.

    @property
    def is_awaiting(self) -> bool:
        return self.awaited_server is not None

    def note_request(self, request: Request, now_us: int) -> None:
        if self._state.pace.is_routed and request.server == self._context.address:
            return  # A child's request must not hold back the one that would answer it.
        follower = self._state.follower
        if request.kind is RequestKind.BLOCKS and follower.log is not None:
            missing = follower.list_missing_blocks()
            if request.start == (missing[0].number if missing else follower.log.newest_number + 1):
                self.overheard_us = now_us

    def note_answer(self, server: Neighbour, now_us: int, is_bulk: bool = True) -> None:
        """Take note of a frame that brought something that this node lacked."""
        if is_bulk:
            self.stream_us = now_us if self._is_stream_awaited else DISTANT_PAST_US
        elif self._is_bulk_awaited:
            return
        if server.address == self.awaited_server:
            server.failure_count = 0
        self.awaited_server = None
        self.failure_count = 0

    def get_need_us(self) -> int:
        """Return since when the node has lacked something that a neighbour may have."""
        state, log = self._state, self._state.follower.log
        if log is None:
            return NEVER_US
        if not (log.is_current and log.is_complete):
            return 0
        missing_entries = state.inbox.missing_entries.values()
        return min(map(self._get_entry_due_us, missing_entries), default=NEVER_US)

    def build_request(
        self,
        now_us: int,
        *,
        is_next_block_due: bool = False,
        requests_lease: bool = False,
        server: Neighbour | None = None,
    ) -> Transmission | None:
        state, log = self._state, self._state.follower.log
        if log is None:
            return None
        if self.awaited_server is not None:
            state.neighbours.note_failure(self.awaited_server)
            self.failure_count += 1
            self.awaited_server = None
        server = server or self.choose_server(now_us)
        if server is None:
            return None
        request = self._choose_request(
            log, server.address, is_next_block_due, requests_lease, now_us
        )
        if request is None:
            if not requests_lease:
                return None
            request = self._request_next_block(log, server.address, requests_lease)
        else:
            self.awaited_server = server.address
            self._request_count += 1
            is_next_block = request.kind is RequestKind.BLOCKS and request.start > log.newest_number
            self._is_bulk_awaited = not is_next_block
            self._is_stream_awaited = request.has_more
        is_short = state.can_use_short_header(now_us) and self.failure_count % 3 != 2
        if request.kind is not RequestKind.ENTRIES and self.failure_count >= 2:
            request = replace(request, is_open=True)
        body = encode_request(request)
        return state.envelope.seal_frame(now_us, FrameType.REQUEST, body, is_short)

    def choose_server(self, now_us: int, needs_repeater: bool = False) -> Neighbour | None:
        """Prefer a strong link, and without rounds a neighbour that is nearer the sequencer."""
        neighbours, is_scheduled = self._state.neighbours, self._state.pace.is_polled
        _, parent = neighbours.get_route(now_us)

        def rate_server(neighbour: Neighbour) -> float:
            margin_db = neighbours.estimate_margin_db(neighbour, now_us)
            is_parent = self._state.pace.is_routed and neighbour is parent  # It parks requests.
            margin_db -= (
                NEEDY_PENALTY_DB
                * (not is_parent)
                * (now_us - neighbour.needy_us < NEEDY_TIMEOUT_US)
            )
            if is_scheduled:
                surplus_db = max(0, neighbour.margin_db - SCHEDULED_USEFUL_MARGIN_DB)
                margin_db -= 0.8 * surplus_db + 5 * neighbour.failure_count
                return margin_db - REPEATER_SERVER_PENALTY_DB * neighbour.is_repeater
            if self._state.pace.is_phased and not self._context.is_repeater:
                # A radio's reply disturbs few nodes; a repeater's disturbs all other repeaters.
                return margin_db - PHASED_REPEATER_PENALTY_DB * neighbour.is_repeater
            if self._prefers_near_radio(now_us) and not neighbour.is_repeater:
                return margin_db
            return (
                min(margin_db, USEFUL_MARGIN_DB)
                + 6 * neighbour.is_repeater
                + 20 * (neighbour is parent and self.failure_count % 4 != 3)
            )

        if needs_repeater and neighbours.repeater_count:
            return max(
                (each for each in neighbours.table.values() if each.is_repeater), key=rate_server
            )
        server = max(neighbours.table.values(), key=rate_server, default=None)
        if is_scheduled and (server is None or rate_server(server) < GUESSED_MARGIN_DB):
            return self._guess_team_mate(now_us) or server
        return server

    def _prefers_near_radio(self, now_us: int) -> bool:
        """A near radio answers at low power, unless it too lacks what this node lacks."""
        return self.failure_count % 2 == (now_us - self.overheard_us < NEEDY_TIMEOUT_US) and (
            not self._context.is_repeater
        )

    def _guess_team_mate(self, now_us: int) -> Neighbour | None:
        """Members of a small channel are often close, before this node has heard from them."""
        addresses = [a for a in self._team_addresses if a not in self._state.neighbours.table]
        if not addresses or self.failure_count % 2:
            return None
        if sum(a in self._state.neighbours.table for a in self._team_addresses) > len(addresses):
            return None
        address = addresses[self._request_count % len(addresses)]
        return Neighbour(address, False, GUESSED_MARGIN_DB, now_us)

    def _choose_request(
        self, log: Log, server: int, is_next_block_due: bool, requests_lease: bool, now_us: int
    ) -> Request | None:
        if missing := self._state.follower.list_missing_blocks():
            log_id, number = missing[0]
            has_more = (len(missing) > 2 or self._state.pace.is_routed) and (
                log_id,
                number + 1,
            ) in missing
            return Request(
                server, RequestKind.BLOCKS, get_log_tag(log_id), number, has_more, requests_lease
            )
        if is_next_block_due:
            return self._request_next_block(log, server, requests_lease)
        first_address = max(0, self._context.address - OWN_RANGE_LEAD)
        if log.rows[self._context.address] is UNKNOWN or (
            log.rows[first_address] is UNKNOWN and self.failure_count < 2
        ):
            start = log.rows.index(UNKNOWN, first_address)
            return Request(server, RequestKind.ROWS, get_log_tag(log.log_id), start, True)
        if UNKNOWN in log.heads:
            start = log.heads.index(UNKNOWN)
            return Request(server, RequestKind.HEADS, get_log_tag(log.log_id), start, True)
        if request := self._request_entries(server, now_us):
            return request
        if UNKNOWN in log.rows:
            start = log.rows.index(UNKNOWN)
            return Request(server, RequestKind.ROWS, get_log_tag(log.log_id), start, True)
        return None

    @staticmethod
    def _request_next_block(log: Log, server: int, requests_lease: bool) -> Request:
        number = (log.newest_number + 1) % (1 << BLOCK_NUMBER_BITS)
        tag = get_log_tag(log.log_id)
        return Request(server, RequestKind.BLOCKS, tag, number, False, requests_lease)

    def _request_entries(self, server: int, now_us: int) -> Request | None:
        by_sender: dict[int, MissingEntry] = {}  # A request has one range for each sender.
        for missing in sorted(
            self._state.inbox.missing_entries.values(),
            key=lambda missing: (missing.request_count, missing.id.sender),
        ):
            if self._get_entry_due_us(missing) <= now_us:
                by_sender.setdefault(missing.id.sender, missing)
        due_entries = list(by_sender.values())[:MAX_RANGE_COUNT]
        for missing in due_entries:
            missing.request_count += 1
            missing.requested_us = now_us
        ranges = tuple(
            MissingRange(sender, get_session_tag(session_id), number)
            for sender, session_id, number in sorted(missing.id for missing in due_entries)
        )
        if not ranges:
            return None
        needs_all_bodies = self._context.is_repeater
        return Request(
            server, RequestKind.ENTRIES, ranges=ranges, needs_all_bodies=needs_all_bodies
        )

    def _get_entry_due_us(self, missing: MissingEntry) -> int:
        if not missing.should_request:
            return NEVER_US
        retry_us = min(
            ENTRY_RETRY_US << min(max(0, missing.request_count - 2), 8), MAX_ENTRY_RETRY_US
        )
        pace = self._state.pace
        grace_us = 3 * pace.block_interval_us if pace.is_phased else ENTRY_GRACE_US
        if self._state.pace.is_polled and missing.since_us > self.catch_up_us + ENTRY_GRACE_US:
            # The node has missed no block, so its neighbours lack the entry too.
            if missing.announcement_count:
                return NEVER_US
            grace_us = self._shared_gap_grace_us
        return max(missing.since_us + grace_us, missing.requested_us + retry_us)

"""Requests for missing messages and receipts, which reach a holder at any distance.

A digest is compared over one hop, so a relay that lacks a message too does not forward the request.
"""

from collections.abc import Callable

import msgspec

from alternatives.sessions.cells.rows import TICK_US
from alternatives.sessions.clock import MeshClock
from alternatives.sessions.context import DISTANT_PAST_US, NodeContext
from alternatives.sessions.entries import Link, Message, MessageRequest
from alternatives.sessions.gossip.repair import Repair
from alternatives.sessions.mail.recipients import list_recipients
from alternatives.sessions.state import ReplicatedState
from alternatives.sessions.store import HeldEntry
from cellmesh.protocol.values import RING_SIZE, MessageId

MAX_REQUEST_COUNT = 8  # Of all readers together, in one gap timeout.
BACKOFF_SHARE = 0.25  # Of the time for which a message has been awaited, between two requests.


class MessageRequester:
    def __init__(
        self,
        context: NodeContext,
        clock: MeshClock,
        state: ReplicatedState,
        repair: Repair,
        offer_entry: Callable[[HeldEntry, float, int], None],
    ) -> None:
        self._context = context
        self._clock = clock
        self._state = state
        self._repair = repair
        self._offer_entry = offer_entry
        self._requested_us: dict[MessageId, int] = {}  # By this or another reader.
        self._last_request_us = DISTANT_PAST_US  # Of any reader.
        self._expired_ids: list[MessageId] = []  # At the last request for receipts.
        self._receipts_requested_us = self._receipt_interval_us = 0

    def request_messages(self, now_us: int, is_overloaded: bool = False) -> None:
        """Publish at most one request, for the session that is the most overdue.

        A relay that `is_overloaded` requests only the messages whose gap timeout runs.
        """
        state, timeout_us = self._state, self._repair.gap_timer.timeout_us
        self._release_requests(now_us - timeout_us)
        self._request_receipts(now_us)
        if not state.inbox.blocked_messages:
            self._requested_us.clear()
        if now_us < self._last_request_us + timeout_us // MAX_REQUEST_COUNT:
            return
        candidates = [
            (self._compute_probability(message, link, since_us, now_us), -since_us, sender, link)
            for sender in state.inbox.blocked_messages
            for link, (message, since_us) in self._list_absent_links(sender).items()
            if not is_overloaded or self._is_timeout_running(message, since_us, now_us)
        ]
        if candidates:
            probability, _, sender, link = max(candidates, key=lambda each: each[:2])
            if probability and self._context.rng.random() < probability:
                request = self._create_request(sender, link, now_us)
                if state.store.is_new(request):
                    self._publish_entry(request, now_us)
                    self._note_request(request, now_us)

    def receive_request(self, request: MessageRequest, is_relayed: bool, now_us: int) -> None:
        """Take a new entry. Send the held messages, after an answer with their numbers."""
        state = self._state
        if request.is_answer:
            if request.owner == self._context.address:
                self._repair.gap_timer.note_held_messages(request.message_ids, now_us)
            else:
                self._repair.gap_timer.note_held_messages(self._list_shared_ids(request), now_us)
            return
        if request.owner == request.sender:
            for receipt in filter(None, map(state.store.get_receipt, request.message_ids)):
                self._offer_entry(state.store.entries[receipt.key], 1, now_us)
            return
        self._note_request(request, now_us)
        messages = [
            message
            for message in filter(None, map(state.store.get_message, request.message_ids))
            if state.directory.is_addressed_to(message.recipient, request.owner)
        ]
        if messages and request.owner != self._context.address:
            numbers = tuple(message.number for message in messages)
            answer = msgspec.structs.replace(request, numbers=numbers, is_answer=True)
            self._publish_entry(answer, now_us)
            for message in messages:
                if is_relayed and not self._repair.is_relay:  # That relay holds none of them.
                    state.take_custody(message)
                else:
                    self._offer_entry(state.store.entries[message.key], 1, now_us)

    def _compute_probability(
        self, message: Message, link: Link, since_us: int, now_us: int
    ) -> float:
        """Return the probability of a request for `link`, which exceeds 1 if that is overdue.

        It grows exponentially in an interval's second half, so that few readers request at once.
        """
        repair, sender = self._repair, message.owner
        topics = self._state.inbox.recipient_names if link.recipient == sender else [link.recipient]
        if min(map(repair.get_match_us, topics)) < since_us:
            return 0  # A relay in range may have the message.
        if self._state.inbox.has_left_ring(sender, link):
            return 0
        timeout_us = repair.gap_timer.timeout_us
        interval_us = timeout_us / 2  # While the timeout runs, so that an answer precedes its end.
        if not self._is_timeout_running(message, since_us, now_us):
            if any(map(repair.has_unsolved_digest, topics)):
                return 0  # The match is outdated, and every holder would answer in a window.
            interval_us = max(timeout_us, BACKOFF_SHARE * (now_us - since_us))
        idle_since_us = max(
            self._requested_us.get(link.get_message_id(sender), since_us),
            self._state.inbox.get_arrival_us(sender, link.session_id),
        )
        exponent = 2 * (now_us - idle_since_us) / interval_us - 2
        if exponent >= 0:
            return 1 + exponent
        reader_count = max(1, len(list_recipients(self._context.network, link.recipient)))
        return float(reader_count**exponent) if exponent >= -1 else 0

    def _is_timeout_running(self, message: Message, since_us: int, now_us: int) -> bool:
        gap_timer = self._repair.gap_timer
        return now_us + gap_timer.timeout_us > gap_timer.get_deadline_us(message, since_us)

    def _list_absent_links(self, sender: int) -> dict[Link, tuple[Message, int]]:
        """Map each link to an unstored message to (a message that it blocks, its arrival)."""
        inbox, store = self._state.inbox, self._state.store
        return {
            link: (message, received_us)
            for message, _, received_us in reversed(inbox.blocked_messages.get(sender, []))
            for link in inbox.list_missing_links(message)
            if store.get_message(link.get_message_id(sender)) is None
        }

    def _list_shared_ids(self, request: MessageRequest) -> list[MessageId]:
        """Return the messages of `request` that both its reader and this one are known to await."""
        return [
            link.get_message_id(request.sender)
            for link in self._list_absent_links(request.sender)
            if link.session_id == request.session_id
            and link.number in request.numbers
            and (
                request.owner == self._context.address
                or self._state.directory.is_addressed_to(link.recipient, request.owner)
            )
        ]

    def _note_request(self, request: MessageRequest, now_us: int) -> None:
        self._last_request_us = now_us
        self._requested_us |= dict.fromkeys(self._list_shared_ids(request), now_us)

    def _create_request(self, sender: int, link: Link, now_us: int) -> MessageRequest:
        """Name each unstored number after the cursor, because a link names only a gap's last."""
        state, session_id = self._state, link.session_id
        last_number = max(
            each.number
            for each in self._list_absent_links(sender)
            if each.session_id == session_id and each.number < link.number + RING_SIZE
        )
        cursor = max(state.inbox.get_cursor(sender, session_id), last_number - RING_SIZE)
        numbers = tuple(
            number
            for number in range(cursor + 1, last_number + 1)
            if state.store.get_message(MessageId(sender, session_id, number)) is None
        )
        return MessageRequest(
            self._context.address, sender, session_id, numbers, self._get_tick(now_us)
        )

    def _request_receipts(self, now_us: int) -> None:
        """No audit covers an evicted message. Each retry doubles the interval."""
        state, timeout_us = self._state, self._repair.gap_timer.timeout_us
        ids = [each for each in state.outbox.expired_ids if state.store.get_message(each) is None]
        interval_us = 2 * self._receipt_interval_us if ids == self._expired_ids else timeout_us
        if not ids or now_us < self._receipts_requested_us + interval_us:
            return
        self._expired_ids = ids
        self._receipts_requested_us, self._receipt_interval_us = now_us, interval_us
        address, session_id, number = self._context.rng.choice(ids)
        numbers = tuple(
            each.number
            for each in ids
            if (each.session_id, each.number // RING_SIZE) == (session_id, number // RING_SIZE)
        )
        request = MessageRequest(address, address, session_id, numbers, self._get_tick(now_us))
        self._publish_entry(request, now_us)

    def _get_tick(self, now_us: int) -> int:
        return (now_us + self._clock.offset_us) // TICK_US

    def _publish_entry(self, request: MessageRequest, now_us: int) -> None:
        self._state.merge_entry(request, now_us, now_us)
        self._state.take_custody(request)

    def _release_requests(self, before_us: int) -> None:
        """Stop repeating the requests and answers that were stored before `before_us`."""
        state = self._state
        for key, entry in list(state.unacknowledged_entries.items()):
            if type(entry) is MessageRequest and state.store.entries[key].received_us < before_us:
                del state.unacknowledged_entries[key]

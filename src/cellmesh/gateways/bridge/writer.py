"""Passes queued requests to the node, and follows each message to its final state."""

import contextlib
import logging
import threading

from msgspec.structs import replace

from cellmesh.client import NodeClient, RequestRefusedError, UnavailableError
from cellmesh.client.model import Position, SentMessage
from cellmesh.gateways.bridge.feed import Feed
from cellmesh.gateways.bridge.items import Message, PlaceDeletion, PlaceWrite, Request
from cellmesh.gateways.follower import NodeLocator

RETRY_INTERVAL_S = 1.0
MAX_QUEUED_COUNT = 1000
# The API has one error code for all refusals. These two end by themselves.
RING_FULL_TEXT = "the ring is full"
URGENT_LIMIT_TEXT = "this one is allowed in"

logger = logging.getLogger(__name__)


class NodeWriter:
    def __init__(self, locator: NodeLocator, feed: Feed) -> None:
        self._locator = locator
        self._feed = feed
        self._wake_event = threading.Event()
        self._position: Position | None = None

    def start(self) -> None:
        threading.Thread(target=self._write_forever, daemon=True).start()

    def wake(self) -> None:
        self._wake_event.set()

    def add_request(self, request: Request) -> None:
        """Ignore a repeat, unless it was refused. It is durable after the store's next flush."""
        with self._feed.lock:
            earlier = self._feed.get_item(Request, request.key)
            if earlier and earlier.state != "refused":
                return
            requests = self._feed.list_items(Request)
            queued_count = sum(each.state == "queued" for each in requests)
            if request.error:
                request = _refuse_request(request, request.error)
            elif queued_count >= MAX_QUEUED_COUNT and not _is_urgent(request):
                request = _refuse_request(request, f"{MAX_QUEUED_COUNT} requests are queued")
            self._feed.set_item(request)
        self.wake()

    def set_position(self, position: Position) -> None:
        """It is dropped if the node is down: a later write would date it wrongly."""
        self._position = position
        self.wake()

    def _write_forever(self) -> None:
        while True:
            self._wake_event.wait(RETRY_INTERVAL_S)
            self._wake_event.clear()
            with self._feed.lock:
                position, self._position = self._position, None
                requests = [each for each in self._feed.list_items(Request) if not each.is_finished]
            if not (position or requests):
                continue
            try:
                with contextlib.suppress(UnavailableError), self._locator.connect() as node:
                    self._advance_requests(node, requests)
                    if position:
                        node.set_position(position.latitude, position.longitude)
            except Exception:  # If this thread ended, requests would stay queued.
                logger.exception("Cannot write to node %r", self._locator.node_name)

    def _advance_requests(self, node: NodeClient, requests: list[Request]) -> None:
        is_ring_full = False
        for request in sorted(requests, key=lambda each: not _is_urgent(each)):
            if isinstance(request.action, PlaceWrite | PlaceDeletion):
                self._feed.set_item(_write_place(node, request, request.action))
                continue
            if request.message_id:
                request = _follow_request(node, request)
            if request.state == "queued" and not is_ring_full:
                try:
                    request = _apply_state(request, _send_message(node, request))
                except RequestRefusedError as error:
                    is_ring_full = str(error).startswith(RING_FULL_TEXT)
                    if not is_ring_full:
                        request = _refuse_request(request, str(error))
            self._feed.set_item(request)


def _is_urgent(request: Request) -> bool:
    return isinstance(request.action, Message) and request.action.urgent


def _refuse_request(request: Request, reason: str) -> Request:
    logger.warning("Refused a request from %r: %r", request.reply_to[-1], reason)
    return replace(request, state="refused", error=reason, is_finished=True)


def _write_place(node: NodeClient, request: Request, action: PlaceWrite | PlaceDeletion) -> Request:
    try:
        if isinstance(action, PlaceWrite):
            node.set_place(action.name, action.points, note=action.note, place_id=action.place_id)
        else:
            node.delete_place(action.name, action.place_id)
    except RequestRefusedError as error:
        return _refuse_request(request, str(error))
    return replace(request, state="pending", is_finished=True)


def _send_message(node: NodeClient, request: Request) -> SentMessage:
    """Over the node's limit on urgent messages, send an ordinary one."""
    message = request.action
    assert isinstance(message, Message)
    arguments = (message.recipient, message.text, request.request_id)
    try:
        return node.send_message(*arguments, urgent=message.urgent, confirm=message.confirm)
    except RequestRefusedError as error:
        # An attempt whose response was lost may have sent it as an ordinary one.
        is_limited = URGENT_LIMIT_TEXT in str(error) or str(error).startswith("idempotency_key=")
        if not (message.urgent and is_limited):
            raise
    return node.send_message(*arguments, confirm=message.confirm)


def _follow_request(node: NodeClient, request: Request) -> Request:
    """Queue a message again if the node has lost its only copy with its disk."""
    assert request.message_id is not None
    try:
        return _apply_state(request, node.get_sent_message(request.message_id))
    except RequestRefusedError:
        if request.state == "pending":
            return replace(request, state="queued", message_id=None)
        return replace(request, is_finished=True)


def _apply_state(request: Request, message: SentMessage) -> Request:
    has_receipt = message.confirmation is not None or not message.recipient.startswith("#")
    final_states = ("delivered",) if has_receipt else ("acknowledged", "delivered")
    assert isinstance(request.action, Message)
    return replace(
        request,
        action=replace(request.action, urgent=message.urgent),
        state="expired" if message.is_expired else message.state,
        message_id=message.message_id,
        is_finished=message.is_expired or message.state in final_states,
    )

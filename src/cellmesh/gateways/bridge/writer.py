"""Passes queued requests to the node in each author's order, and follows them to a final state."""

import contextlib
import logging
import threading
import time
from collections.abc import Callable

from msgspec.structs import replace

from cellmesh.client import NodeClient, RequestRefusedError, UnavailableError
from cellmesh.client.model import Position
from cellmesh.gateways.bridge.actions import (
    execute_request,
    follow_request,
    is_temporary_refusal,
    prepare_attempt,
)
from cellmesh.gateways.bridge.feed import Feed
from cellmesh.gateways.bridge.items import Marker, Message, PlaceDeletion, Request
from cellmesh.gateways.follower import NodeLocator
from cellmesh.scenario.names import get_lookup_key

RETRY_INTERVAL_S = 1.0
MAX_QUEUED_COUNT = 1000
# In mesh seconds from a boot. By then a node has heard, or reported gone, every other.
MAX_RECOVERY_DURATION_S = 900

logger = logging.getLogger(__name__)


class NodeWriter:
    def __init__(self, locator: NodeLocator, feed: Feed, save_state: Callable[[], object]) -> None:
        self._locator = locator
        self._feed = feed
        self._save_state = save_state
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
            request = replace(
                request,
                sequence=1 + max((each.sequence for each in requests), default=0),
                queued_at=request.queued_at or self._feed.contact_time,
                received_at=time.time(),
            )
            if request.error:
                request = _refuse_request(request, request.error)
            elif queued_count >= MAX_QUEUED_COUNT and not request.is_urgent:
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
        queued_requests, info = [], node.get_info()
        for request in requests:
            if request.state != "queued":
                self._feed.set_item(request := follow_request(node, info, request))
            if request.state == "queued":
                queued_requests.append(request)
        waiting_requests: list[Request] = []
        for request in _sort_requests(queued_requests):
            if any(_is_ordered_pair(each, request) for each in waiting_requests):
                continue
            if (attempt := prepare_attempt(info, request)) != request:
                self._feed.set_item(request := attempt)
                self._save_state()
            try:
                self._feed.set_item(execute_request(node, request))
            except RequestRefusedError as error:
                if is_temporary_refusal(error):  # No author may take the room that appears next.
                    waiting_requests.append(replace(request, reply_to=()))
                elif info.uptime_s < MAX_RECOVERY_DURATION_S and self._was_known(request, error):
                    waiting_requests.append(request)
                else:
                    self._feed.set_item(_refuse_request(request, str(error)))

    def _was_known(self, request: Request, error: RequestRefusedError) -> bool:
        """Return whether the node lacks something that it had, and may get back from the mesh."""
        match request.action:
            case Message(recipient=recipient) if str(error).startswith("unknown "):
                return get_lookup_key(recipient) in self._feed.recipient_keys
            case PlaceDeletion(name=name, place_id=place_id):
                return request.write is not None or any(
                    each.is_active
                    and each.logged.owner_address == self._locator.address
                    and (each.logged.place.place_id == place_id or each.logged.place.name == name)
                    for each in self._feed.list_items(Marker)
                )
        return False


def _sort_requests(requests: list[Request]) -> list[Request]:
    """An urgent message overtakes other authors' requests, behind its own author's earlier ones."""
    urgent_requests: dict[frozenset[str], Request] = {}  # The newest of each author.
    requests = sorted(requests, key=lambda each: each.sequence)
    ranks = {}
    for request in reversed(requests):
        if request.is_urgent:
            urgent_requests.setdefault(request.author_names, request)
        is_promoted = any(_is_ordered_pair(request, each) for each in urgent_requests.values())
        ranks[request.key] = not is_promoted
    return sorted(requests, key=lambda each: ranks[each.key])


def _is_ordered_pair(first: Request, second: Request) -> bool:
    """Return whether they may have one author, and both are messages or both concern places."""
    names = (first.author_names, second.author_names)
    is_same_kind = isinstance(first.action, Message) == isinstance(second.action, Message)
    return is_same_kind and not (all(names) and names[0].isdisjoint(names[1]))


def _refuse_request(request: Request, reason: str) -> Request:
    logger.warning("Refused a request from %r: %r", request.reply_to[-1], reason)
    return replace(request, state="refused", error=reason, is_finished=True)

"""Queues the requests that the broker delivers, and acknowledges each once it is on disk."""

import logging
import math
import time

import msgspec
from paho.mqtt.subscribeoptions import SubscribeOptions

from cellmesh.client.model import Version
from cellmesh.errors import InputError
from cellmesh.gateways.bridge.bridge import PING_INTERVAL_S, Bridge, compute_identifier
from cellmesh.gateways.bridge.items import Delivery, Message, Request, RetainedRequest
from cellmesh.gateways.mqtt.connection import BrokerConnection, Publication
from cellmesh.gateways.mqtt.deliveries import DeliveryLog

MAX_REQUEST_SIZE_BYTES = 4096
# A retained request without an ID would be carried out again at each connection.
_LIVE_ONLY = SubscribeOptions(qos=1, retainHandling=SubscribeOptions.RETAIN_DO_NOT_SEND)
REQUEST_OPTIONS = {"send": _LIVE_ONLY, "dismiss": _LIVE_ONLY, "send/+": SubscribeOptions(qos=1)}

logger = logging.getLogger(__name__)


class Dismissal(msgspec.Struct, forbid_unknown_fields=True):
    name: str
    version: Version | None = None
    call_id: str | None = None


class RequestReceiver:
    """Serves one connection. The feed's lock guards its attributes."""

    def __init__(
        self, bridge: Bridge, connection: BrokerConnection, delivery_log: DeliveryLog
    ) -> None:
        self._bridge = bridge
        self._feed = bridge.feed
        self._connection = connection
        self._delivery_log = delivery_log
        self._unstored: list[tuple[Publication, Delivery | None]] = []
        # Those of earlier connections too, unless the broker repeats them.
        self._acknowledged_deliveries = delivery_log.list_deliveries()
        self._request_ids: dict[str, str] = {}  # By the topics that are yet to be cleared.
        self._ping_time_s = -math.inf
        self.is_live = False  # The broker has sent the requests that it had queued.

    def handle_request(self, publication: Publication) -> None:
        with self._feed.lock:  # The writer sees a request only once it is stored.
            delivery = None
            if publication.payload and "/" in publication.topic:  # The ID may be empty.
                self._handle_identified_request(publication)
            elif publication.payload:
                delivery, is_repeat = self._delivery_log.record_publication(publication)
                if delivery in self._acknowledged_deliveries and is_repeat:
                    self._acknowledged_deliveries.remove(delivery)
                if not is_repeat:
                    self._handle_anonymous_request(publication, delivery)
            self._unstored.append((publication, delivery))
            if not self._acknowledge_requests():
                logger.warning("The broker keeps a copy, since a request could not be stored")

    def settle_requests(self) -> bool:
        """Clear stored requests' topics, and ping the broker. Return whether all are stored."""
        with self._feed.lock:
            is_stored = self._acknowledge_requests()
            deliveries, self._acknowledged_deliveries = self._acknowledged_deliveries, []
            request_ids = {}
            if is_stored:
                request_ids, self._request_ids = self._request_ids, {}
        refused_topics = self._connection.clear_topics(list(request_ids))
        for topic in refused_topics:
            self._feed.set_record(RetainedRequest(topic, request_ids[topic]))
        if deliveries or time.monotonic() >= self._ping_time_s:
            self._ping_time_s, start_time = time.monotonic() + PING_INTERVAL_S, time.time()
            self._connection.complete_round_trip()  # paho offers no other round trip.
            self._delivery_log.remove_deliveries(deliveries)
            self._feed.record_contact(start_time)
        return is_stored

    def _acknowledge_requests(self) -> bool:
        """Return whether every request is stored."""
        if self._unstored and not self._bridge.save_state():
            return False
        for publication, delivery in self._unstored:
            self._connection.acknowledge_message(publication)
            if delivery:
                self._acknowledged_deliveries.append(delivery)
        self._unstored.clear()
        return True

    def _handle_identified_request(self, publication: Publication) -> None:
        client_request_id = publication.topic.partition("/")[2]
        request = _parse_request(client_request_id, publication.payload)
        # Format 1 of the store identifies a request by the bytes of its payload.
        stored_id = compute_identifier("mqtt", client_request_id, publication.payload)
        if self._feed.get_item(Request, f"request/{stored_id}"):
            request = msgspec.structs.replace(request, request_id=stored_id)
        retained = RetainedRequest(publication.topic, request.request_id)
        if not (
            publication.is_retained
            and self._feed.get_item(RetainedRequest, retained.key) == retained
        ):
            self._bridge.writer.add_request(request)
        self._request_ids[publication.topic] = request.request_id

    def _handle_anonymous_request(self, publication: Publication, delivery: Delivery) -> None:
        if publication.topic != "dismiss":
            request = _parse_request(delivery.request_id, publication.payload)
            self._bridge.writer.add_request(self._mark_possible_repeat(request, delivery.digest))
            return
        try:
            dismissal = _parse_dismissal(publication.payload)
            self._bridge.dismiss_last_known(dismissal.name, dismissal.version, dismissal.call_id)
        except InputError as error:
            logger.warning("Refused a dismissal: %s", error)

    def _mark_possible_repeat(self, request: Request, digest: str) -> Request:
        """A broker that crashes restores an earlier queue, with deliveries that were acknowledged.

        It also reuses packet identifiers then, so an equal delivery may be a new request.
        """
        candidates = () if self.is_live else self._feed.list_items(Request)
        earlier = next((each for each in candidates if each.delivery_digest == digest), None)
        return msgspec.structs.replace(
            request,
            delivery_digest=digest or None,
            may_be_repeat=earlier is not None,
            queued_at=earlier.queued_at if earlier else None,
        )


def _parse_request(client_request_id: str, payload: bytes) -> Request:
    """Payloads that differ only in their form give one `request_id`."""
    try:
        if len(payload) > MAX_REQUEST_SIZE_BYTES:
            raise ValueError(f"it has {len(payload)} bytes; the limit is {MAX_REQUEST_SIZE_BYTES}")
        message, error = msgspec.json.decode(payload, type=Message), None
    except (ValueError, msgspec.DecodeError, RecursionError) as cause:
        message, error = None, f"invalid request: {cause}"
    content = msgspec.json.encode(message) if message else payload
    request_id = compute_identifier("mqtt", client_request_id, content)
    return Request(request_id, (client_request_id,), message, error=error)


def _parse_dismissal(payload: bytes) -> Dismissal:
    try:
        if payload.startswith(b"{"):
            return msgspec.json.decode(payload, type=Dismissal)
    except (msgspec.ValidationError, RecursionError) as error:
        raise InputError(f"invalid request: {error}") from error
    except (ValueError, msgspec.DecodeError):
        pass  # A name may start with a brace.
    return Dismissal(payload.decode(errors="replace"))
